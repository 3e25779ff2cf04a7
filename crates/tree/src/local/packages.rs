//! Saves in which no call fills the name that an [unseen](super::unseen) version has left.
//!
//! A document may be a directory. The name counts as filled once the same user's directory has taken the place of one above it,
//! and has a file at the same path. That may come before the removal, or after.
//!
//! Or the version has followed a file that an editor had moved aside, and is deleted there once the new file has the name.

use hawser_model::{Name, ObjectId, Place, Seen, Time};
use hawser_rules::{Stamp, is_backup_of};

use super::{Journal, Removal};
use crate::view::Thing;
use crate::{Ascent, Call, RenameMode, Tree, View};

/// How many of the places that a directory has been moved from are remembered.
const MAX_LEFT: usize = 4;

/// How many of a user's latest removals the move of a directory looks at. The others are [found later](View::is_succeeded).
const MAX_PARTS: usize = 1024;

impl View<'_> {
    /// Whether a directory that its user has replaced since `removal` has a file where the version was. To [let go](Tree::let_go_of_unseen) then makes the copy.
    pub fn is_succeeded(&self, removal: &Removal) -> bool {
        self.place_of_successor(removal).is_some()
    }

    pub(super) fn place_of_successor(&self, removal: &Removal) -> Option<Place> {
        let place = self.record(removal.record).unseen?.face.place;
        Some(self.counterpart(removal.uid, place, Some(removal.at))?.leader().place.clone())
    }

    /// The file that `uid` has put where one at `place` used to be found, by replacing a directory, `since` some time or ever.
    fn counterpart(&self, uid: u32, mut place: Place, since: Option<Time>) -> Option<Thing> {
        let (mut below, mut ascent) = (Vec::new(), Ascent::default());
        while place.parent != ObjectId::ROOT {
            let id = ascent.pass(place.parent);
            let record = self.record(id);
            let branch = record.object.as_ref()?.trunk();
            below.push(std::mem::replace(&mut place, branch.place.clone()).name);
            let left = record.moved_from.iter().filter(|(by, _)| *by == uid).map(|(_, left)| left);
            let mut vacated = left.chain(branch.removal().map(|_| &place));
            let found = vacated.find_map(|left| self.file_in_successor(uid, id, left, &below, since));
            if found.is_some() {
                return found;
            }
        }
        None
    }

    /// The file that `uid` has saved under a name from which they had moved the file of `version` aside.
    fn successor_at_former_place(&self, uid: u32, version: Seen) -> Option<Thing> {
        let branch = self.branch_of(version)?;
        let is_callers = |by: Stamp| (by.site, by.uid) == (self.site(), uid);
        if branch.mover().is_some_and(|by| !is_callers(by)) {
            return None;
        }
        // A temporary file or a backup that gets a proper name has been put in place, and not aside.
        let name = &branch.place.name;
        let was_put_in_place = |from: &Name| is_backup_of(name, from) && !is_backup_of(from, name);
        let left = branch.former_places.iter().rev().map(|former| &former.place);
        let mut files = left.filter(|place| !was_put_in_place(&place.name)).filter_map(|it| self.file_at(it));
        files.find(|file| is_callers(file.leader().author))
    }

    /// `below` leads up from the file.
    fn file_in_successor(
        &self,
        uid: u32,
        old: ObjectId,
        left: &Place,
        below: &[Name],
        since: Option<Time>,
    ) -> Option<Thing> {
        let mut thing = self.thing_named(&self.directory_of(left.parent)?, &left.name)?;
        let by = thing.leader().arrival.by;
        if (by.site, by.uid) != (self.site(), uid)
            || thing.faces.iter().any(|face| face.seen.object == old)
            || since.is_some_and(|since| by.seconds < since.parts().0)
        {
            return None;
        }
        for name in below.iter().rev() {
            thing = self.thing_named(&thing.is_directory().then(|| thing.as_directory())?, name)?;
        }
        (!thing.is_directory()).then_some(thing)
    }
}

impl Tree<'_> {
    /// Call it before `call` is made. Returns whether that moves a directory.
    pub(super) fn note_moved_directories(&mut self, uid: u32, call: &Call) -> bool {
        let Call::Rename { from, to, mode, .. } = call else { return false };
        let view = self.view();
        let ends = [from].into_iter().chain((*mode == RenameMode::Exchange).then_some(to));
        let things = ends.filter_map(|at| view.thing_named(&view.directory(at.dir).ok()?, &at.name));
        let moved = Vec::from_iter(things.filter(Thing::is_directory).flat_map(|thing| thing.faces));
        for face in &moved {
            let mut record = self.view().record(face.seen.object);
            record.moved_from.drain(..record.moved_from.len().saturating_sub(MAX_LEFT - 1));
            record.moved_from.push((uid, face.place.clone()));
            self.store(face.seen.object, record);
        }
        !moved.is_empty()
    }

    /// Call it after `call`, which may have `moved_directory`.
    pub(super) fn copy_unseen_elsewhere(
        &mut self,
        uid: u32,
        call: &Call,
        moved_directory: bool,
        journal: &mut dyn Journal,
    ) {
        let mut removals: Vec<Removal> = match call {
            Call::Unlink(_, Some(by)) => self.view().removals_after(by.read),
            _ if moved_directory => self.view().removals(),
            _ => return,
        };
        removals.retain(|removal| removal.uid == uid);
        removals.sort_by_key(|removal| removal.at);
        for removal in removals.into_iter().rev().take(MAX_PARTS) {
            let view = self.view();
            let Some(unseen) = view.record(removal.record).unseen else { continue };
            // A conflict copy has left its original's name too, but no editor has moved it aside.
            let may_be_aside = !moved_directory && unseen.face.pinned_from.is_none();
            let successor = || view.successor_at_former_place(uid, unseen.face.seen).filter(|_| may_be_aside);
            if let Some(file) = view.counterpart(uid, unseen.face.place.clone(), None).or_else(successor) {
                self.add_copy(uid, *unseen, &file.leader().place, journal);
                self.end_removal(&removal);
            }
        }
    }
}
