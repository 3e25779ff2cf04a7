//! Edits that have followed a move which was really half of a save.
//!
//! An edit follows a concurrent move of its file. That is right if drawings were renumbered. But a slow editor's rename to its
//! backup is sealed as a move too, and the edit then lies where nobody looks, and where the next save destroys it. The log says
//! which versions have [strayed](hawser_rules::Trail) like that. Such a version gets a conflict copy where it was saved:
//!
//! - at once, if a program here had read the file at that place, and has put a new one there, whatever has become of that;
//! - otherwise when a program that has not read it replaces or deletes it, and that place has, or soon gets, another file.
//!
//! A call only takes notes. The copy is made by [a command of its own](Tree::copy_strays), so that `rm -r` can finish first.

use hawser_model::{Action, ObjectId, Op, Place, Seen, Time};
use hawser_rules::is_backup_of;
use serde::{Deserialize, Serialize};

use super::{Journal, Unseen};
use crate::shown::face::Face;
use crate::shown::record::Record;
use crate::storage::{Key, Table};
use crate::view::Thing;
use crate::{At, Call, Ino, Manner, Tree, View};

/// This begins the rows of `Table::Meta` that list the records for which [`Record::has_stray`] is true.
const ROW: &[u8] = b"stray";

/// How long a deleted stray waits for the site's other deletes to end, and for a file to come back to its place.
const LONGEST_DELETING_SECONDS: u64 = 60;
const LONGEST_VACANCY_SECONDS: u64 = 600;

/// See [`Record::stray`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stray {
    /// The file has left this place to make way for its next version.
    MadeWay(Place),
    /// The record's [unseen](Record::unseen) version had strayed from a place, and was destroyed unread. That place `was_in_use` then.
    Destroyed { from: Place, was_in_use: bool, at: Time },
}

impl Record {
    pub fn has_stray(&self) -> bool {
        match self.stray.as_deref() {
            Some(Stray::MadeWay(_)) => self.living().any(|branch| branch.strayed_from().is_some()),
            other => other.is_some(),
        }
    }
}

impl View<'_> {
    /// The records that are ready for [`Tree::copy_strays`].
    pub fn strays(&self, now: Time) -> Vec<ObjectId> {
        let is_due = |id: &ObjectId| !self.due_copies(*id).is_empty() || self.has_expired(*id, now);
        let is_settled = |id: &ObjectId| !self.may_be_amid_deletes(*id, now);
        self.records_with_strays().into_iter().filter(is_due).filter(is_settled).collect()
    }

    /// Whether a version has followed a move by somebody who had not seen it.
    pub fn has_strayed(&self, version: Seen) -> bool {
        let record = self.record(version.object);
        record.living().any(|branch| branch.head.id == version.version && branch.strayed_from().is_some())
    }

    fn records_with_strays(&self) -> Vec<ObjectId> {
        let rows = self.rows.scan(Table::Meta, ROW, ROW);
        rows.map(|(key, _)| Key::split_object(&key[ROW.len()..]).0).collect()
    }

    /// The versions of a record that need a copy now, each with its place.
    fn due_copies(&self, id: ObjectId) -> Vec<(Unseen, Place)> {
        let record = self.record(id);
        match (record.stray.as_deref(), record.unseen.clone()) {
            (Some(Stray::MadeWay(place)), _) if self.directory_of(place.parent).is_some() => {
                let is_due = |face: &Face| {
                    self.strayed_from(face).is_some_and(|from| self.is_same_place(&from, place))
                };
                let faces = record.faces(id).into_iter().filter(is_due);
                faces.map(|face| (self.unseen(face), place.clone())).collect()
            }
            (Some(Stray::Destroyed { from, was_in_use, .. }), Some(unseen))
                if self.directory_of(from.parent).is_some()
                    && (self.is_taken(from) || *was_in_use && self.file_at(&unseen.face.place).is_some()) =>
            {
                vec![(*unseen, from.clone())]
            }
            _ => Vec::new(),
        }
    }

    /// Whether a stray was destroyed along with the document that it belonged to.
    fn has_expired(&self, id: ObjectId, now: Time) -> bool {
        let Some(Stray::Destroyed { from, at, .. }) = self.record(id).stray.map(|it| *it) else {
            return false;
        };
        self.directory_of(from.parent).is_none() || seconds_between(at, now) >= LONGEST_VACANCY_SECONDS
    }

    /// Whether a stray has just been deleted, and its document may be next.
    fn may_be_amid_deletes(&self, id: ObjectId, now: Time) -> bool {
        let Record { stray, unseen, .. } = self.record(id);
        let Some((Stray::Destroyed { at, .. }, unseen)) = stray.as_deref().zip(unseen) else { return false };
        self.totals().timed_drafts > 0
            && self.file_at(&unseen.face.place).is_none()
            && seconds_between(*at, now) < LONGEST_DELETING_SECONDS
    }

    /// The strays that `call` may destroy unread, each with its place and whether that is in use. Ask before it is made.
    pub(super) fn strays_at_risk(&self, call: &Call) -> Vec<(Unseen, Place, bool)> {
        let named = |at: &At| self.thing_named(&self.directory(at.dir).ok()?, &at.name);
        let mut files = match call {
            Call::Unlink(at, by) => vec![(named(at), by.map(|by| by.read))],
            Call::Rename { from, to, basis, remover, .. } => {
                vec![(named(from), remover.map(|by| by.read)), (named(to), basis.map(|basis| basis.seen))]
            }
            Call::Save(save) if save.is_blind && save.manner != Manner::Append => {
                vec![(self.thing(save.ino).ok(), None)]
            }
            _ => Vec::new(),
        };
        // A file that has just been renamed goes on as another object, with no trail, if a new one takes its name.
        if let Call::Create { at, basis, .. } | Call::Rename { to: at, basis, .. } = call
            && let Ok(dir) = self.directory(at.dir)
        {
            let faces = self.left_name(&dir, &at.name).into_iter().flat_map(|id| self.record(id).faces(id));
            files.extend(faces.map(|face| (self.thing(face.ino).ok(), basis.map(|basis| basis.seen))));
        }
        let at_risk = |(file, read): (Option<Thing>, Option<Seen>)| {
            // A conflict copy is in plain sight, and whoever deletes it means to.
            let file = file.filter(|file| !file.is_directory() && !file.is_copy())?;
            let (face, from) = file.faces.iter().find_map(|face| Some((face, self.strayed_from(face)?)))?;
            let is_read = file.faces.iter().any(|face| Some(face.seen) == read);
            let dir = self.directory_of(from.parent)?;
            let is_in_use =
                self.thing_named(&dir, &from.name).is_some() || !self.left_name(&dir, &from.name).is_empty();
            (!is_read).then(|| (self.unseen(Face { attrs: file.attrs(), ..face.clone() }), from, is_in_use))
        };
        files.into_iter().filter_map(at_risk).collect()
    }

    /// What the caller has read under the name that it is about to give to a file of its own making. Ask before the call is made.
    pub(super) fn replaced_by(&self, uid: u32, call: &Call) -> Option<Seen> {
        let basis = match call {
            Call::Create { basis, .. } => (*basis)?,
            Call::Rename { from, basis: Some(basis), .. } => {
                let file = self.thing_named(&self.directory(from.dir).ok()?, &from.name)?;
                let makers = self.record(file.leader().seen.object).makers;
                makers.iter().any(|maker| (maker.ino, maker.uid) == (file.ino(), uid)).then_some(*basis)?
            }
            _ => return None,
        };
        Some(self.reissued(basis.seen))
    }

    fn strayed_from(&self, face: &Face) -> Option<Place> {
        let record = self.record(face.seen.object);
        let branch = record.living().find(|branch| branch.head.id == face.seen.version)?;
        branch.strayed_from().filter(|from| !self.is_same_place(from, &face.place)).cloned()
    }

    fn is_taken(&self, place: &Place) -> bool {
        self.directory_of(place.parent).is_some_and(|dir| self.thing_named(&dir, &place.name).is_some())
    }

    fn is_same_place(&self, a: &Place, b: &Place) -> bool {
        self.header.names.same(&a.name, &b.name)
            && (a.parent == b.parent
                || self.directory_of(a.parent).is_some_and(|dir| dir.members.contains(&b.parent)))
    }
}

impl Tree<'_> {
    /// Call it after a call, with what [`View::strays_at_risk`] said before.
    pub(super) fn hold_strays(&mut self, strays: Vec<(Unseen, Place, bool)>) {
        for (unseen, from, was_in_use) in strays {
            let (view, was) = (self.view(), &unseen.face);
            // A backup goes on as another object, of which the log knows no trail.
            let goes_on = |is: &Face| is.place == was.place || !is_backup_of(&was.place.name, &is.place.name);
            let faces = view.record(was.seen.object).faces(was.seen.object);
            let is_kept = faces.iter().any(|is| is.seen == was.seen && goes_on(is));
            // Somebody may also have put it back themselves.
            let is_back = view.file_at(&from).is_some_and(|file| file.leader().body == was.body);
            if !is_kept && !is_back {
                let stray = Some(Box::new(Stray::Destroyed { from, was_in_use, at: self.now }));
                let id = ObjectId(self.header.next_version());
                self.store(id, Record { stray, unseen: Some(Box::new(unseen)), ..Record::default() });
            }
        }
    }

    /// Notes that the file `ino` is meant to succeed `version`, in case that has been moved away.
    pub(super) fn note_made_way(&mut self, version: Seen, ino: Ino) {
        let (view, id) = (self.view(), version.object);
        let Ok(file) = view.thing(ino) else { return };
        let (record, place) = (view.record(id), &file.leader().place);
        let is_succeeded = file.faces.iter().any(|face| face.seen.object == id);
        if record.object.is_some() && !file.is_directory() && !is_succeeded {
            self.store(id, Record { stray: Some(Box::new(Stray::MadeWay(place.clone()))), ..record });
        }
    }

    /// Makes the copies that one of [`View::strays`] is waiting for, or gives it up.
    pub fn copy_strays(&mut self, id: ObjectId, journal: &mut dyn Journal) {
        let (copies, has_expired) = (self.view().due_copies(id), self.view().has_expired(id, self.now));
        let is_destroyed = self.view().record(id).unseen.is_some();
        if is_destroyed && (has_expired || !copies.is_empty()) {
            self.store(id, Record::default());
        }
        for (unseen, place) in copies {
            let (view, Face { seen, author, .. }) = (self.view(), unseen.face.clone());
            let Some(dir) = view.directory_of(place.parent) else { continue };
            let mut there = view.copies(&dir, &place.name).into_iter().chain(view.file_at(&place));
            if there.all(|file| file.leader().body != unseen.face.body) {
                self.add_copy(author.uid, unseen, &dir, &place, journal);
            }
            if !is_destroyed {
                journal.append(self, author.uid, vec![Op { seen, action: Action::CopiedBack }]);
            }
        }
    }

    /// For a copy of the rows that is to be another site's.
    pub(super) fn forget_strays(&mut self) {
        for id in self.view().records_with_strays() {
            self.store(id, Record { stray: None, unseen: None, ..self.view().record(id) });
        }
    }
}

pub(crate) fn stray_key(id: ObjectId) -> Key {
    Key::new().bytes(ROW).version(id.0)
}

fn seconds_between(a: Time, b: Time) -> u64 {
    a.parts().0.abs_diff(b.parts().0)
}
