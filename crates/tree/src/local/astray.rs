//! Edits that have followed a move which was really half of a save.
//!
//! An edit follows a concurrent move of its file. That is right if drawings were renumbered. But a slow editor's rename to its
//! backup is sealed as a move too, and the edit then lies where nobody looks, and where the next save destroys it. The log says
//! which versions have [strayed](hawser_rules::Trail) like that. Such a version gets a conflict copy where it was saved:
//!
//! - at once, if a program here had read the file at that place, and has put a new one there or had one ready, whatever has become of that;
//! - when a program that knew another version deletes it, taking it for its own backup;
//! - otherwise when a program that has not read it replaces or deletes it, and that place has, or soon gets, another file.
//!
//! One that is destroyed has [a lasting record](super::unread) until then, and keeps that if it gets no copy.
//!
//! A call only takes notes. The copy is made by [a command of its own](Tree::copy_strays), so that `rm -r` can finish first.
//! That also brings back a conflict copy which has given way to [an empty file](Stray::Emptied).

use hawser_model::{Action, Body, Content, Level, ObjectId, Op, Place, Seen, Time};
use hawser_rules::ends_like_a_backup;
use serde::{Deserialize, Serialize};

use super::unread::Gone;
use super::{Journal, Unseen};
use crate::shown::face::Face;
use crate::shown::record::Record;
use crate::storage::{Key, Table};
use crate::{Call, Ino, Tree, View};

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
    /// If the version has been given that place again, it gets its copy whether or not a file comes there.
    Destroyed { from: Place, was_in_use: bool, at: Time },
    /// The record's version was a conflict copy, and has given way to this file, which was empty. It returns unless that gets bytes.
    Emptied(Ino),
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
        self.records_with_strays()
            .into_iter()
            .filter(is_due)
            .filter(is_settled)
            .chain(self.removed_unseen())
            .collect()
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
                    && (self.is_taken(from)
                        || unseen.face.place == *from
                        || *was_in_use && self.file_at(&unseen.face.place).is_some()) =>
            {
                vec![(*unseen, from.clone())]
            }
            // It has no lasting record, and its directory may have been one document that has been replaced.
            (Some(Stray::Destroyed { from, .. }), Some(unseen))
                if unseen.face.place == *from && self.level() < Level::LASTING_RECORDS =>
            {
                let above = self.nearest_shown(from.clone()).and_then(|at| self.directory(at.dir).ok());
                Vec::from_iter(above.map(|dir| (*unseen, Place { parent: dir.members[0], ..from.clone() })))
            }
            (Some(Stray::Emptied(ino)), Some(unseen)) => {
                let place = unseen.face.place.clone();
                let may_get_bytes = self.is_being_written(*ino) || self.awaits_refill(&place);
                Vec::from_iter((!may_get_bytes && !self.has_bytes(*ino, &place)).then_some((*unseen, place)))
            }
            _ => Vec::new(),
        }
    }

    /// Whether the file `ino` has any bytes, or if it has gone, the one at `place`.
    fn has_bytes(&self, ino: Ino, place: &Place) -> bool {
        let file = self.thing(ino).ok().or_else(|| self.file_at(place));
        file.is_some_and(|file| file.leader().body != Body::File(Content::EMPTY))
    }

    /// Whether a destroyed version will never need a copy.
    fn has_expired(&self, id: ObjectId, now: Time) -> bool {
        let Record { stray, unseen, .. } = self.record(id);
        match stray.as_deref().zip(unseen) {
            Some((Stray::Destroyed { from, at, .. }, _)) => {
                self.directory_of(from.parent).is_none()
                    || seconds_between(*at, now) >= LONGEST_VACANCY_SECONDS
            }
            Some((Stray::Emptied(ino), unseen)) => self.has_bytes(*ino, &unseen.face.place),
            _ => false,
        }
    }

    /// Whether a stray has just been deleted, and its document may be next.
    fn may_be_amid_deletes(&self, id: ObjectId, now: Time) -> bool {
        let Record { stray, unseen, .. } = self.record(id);
        let Some((Stray::Destroyed { from, at, .. }, unseen)) = stray.as_deref().zip(unseen) else {
            return false;
        };
        self.totals().timed_drafts > 0
            && (unseen.face.place == *from || self.file_at(&unseen.face.place).is_none())
            && seconds_between(*at, now) < LONGEST_DELETING_SECONDS
    }

    /// The strays among `files`, each with its place and whether that is in use.
    pub(super) fn strays_among(&self, files: &[Gone]) -> Vec<(Unseen, Place, bool)> {
        let stray = |face: Face| {
            let from = self.strayed_from(&face)?;
            // A conflict copy is in plain sight, and whoever deletes it means to.
            let file = self.thing(face.ino).ok().filter(|file| !file.is_copy())?;
            let is_in_use = self.is_taken(&from) || self.awaits_refill(&from);
            Some((self.unseen(Face { attrs: file.attrs(), ..face }), from, is_in_use))
        };
        files.iter().map(|it| it.face.clone()).filter_map(stray).collect()
    }

    /// What the caller has read under the name that it is about to give to a file of its own making. Ask before the call is made.
    pub(super) fn replaced_by(&self, uid: u32, call: &Call) -> Option<Seen> {
        let basis = match call {
            Call::Create { basis, .. } => (*basis)?,
            Call::Rename { from, basis: Some(basis), .. } => {
                let file = self.file_named(from)?;
                let makers = self.record(file.leader().seen.object).makers;
                makers.iter().any(|maker| (maker.ino, maker.uid) == (file.ino(), uid)).then_some(*basis)?
            }
            _ => return None,
        };
        Some(self.reissued(basis.seen))
    }

    pub(super) fn strayed_from(&self, face: &Face) -> Option<Place> {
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
    /// Holds on to the [strays](View::strays_among) that `call` has destroyed. An editor's cannot wait for a file to come to their place,
    /// since the save that emptied that may have broken off.
    pub(super) fn keep_strays(
        &mut self,
        (uid, call): (u32, &Call),
        strays: Vec<(Unseen, Place, bool)>,
        journal: &mut dyn Journal,
    ) {
        for (mut unseen, from, was_in_use) in strays {
            let (view, face) = (self.view(), &mut unseen.face);
            let has_made_way =
                matches!(view.record(face.seen.object).stray.as_deref(), Some(Stray::MadeWay(_)));
            let (is_stale_delete, holder) = (matches!(call, Call::Unlink(_, Some(_))), view.file_at(&from));
            // Somebody may also have put it back themselves.
            if holder.as_ref().is_some_and(|file| file.leader().body == face.body) {
                continue;
            }
            let is_editors = (has_made_way || is_stale_delete) && !ends_like_a_backup(&from.name);
            if is_editors {
                (face.place, face.arrival.by) = (from.clone(), face.author);
            }
            // An editor that clears up after its save is no `rm -r`. In one entry with its delete, the copy never leaves its author's sight.
            let mover = view.branch_of(face.seen).and_then(|it| it.mover());
            let has_moved_it = mover.is_none_or(|by| (by.site, by.uid) == (view.site(), uid));
            if is_editors && has_moved_it && is_stale_delete && holder.is_some() {
                self.add_copy(uid, unseen, &from, journal);
            } else {
                self.keep_unseen(unseen, Stray::Destroyed { from, was_in_use, at: self.now });
            }
        }
    }

    /// Has a version that has left its place get a copy there, as soon as the site has stopped deleting.
    pub(super) fn hold_for_copy(&mut self, unseen: Unseen) {
        let from = unseen.face.place.clone();
        self.keep_unseen(unseen, Stray::Destroyed { from, was_in_use: true, at: self.now });
    }

    /// Notes that the file `ino` is meant to succeed `version`, in case that has been moved away.
    pub(super) fn note_made_way(&mut self, version: Seen, ino: Ino) {
        let (view, id) = (self.view(), version.object);
        let Ok(file) = view.thing(ino) else { return };
        let (record, place) = (view.record(id), &file.leader().place);
        let is_succeeded = file.faces.iter().any(|face| face.seen.object == id);
        if !is_succeeded && !file.is_directory() {
            self.note_way_made_at(id, place);
        } else if record.stray.as_deref() == Some(&Stray::MadeWay(place.clone()))
            && record.living().all(|branch| branch.trail.is_none())
        {
            // The save was quick enough to be one, so nothing has moved.
            self.store(id, Record { stray: None, ..record });
        }
    }

    pub(super) fn note_way_made_at(&mut self, id: ObjectId, place: &Place) {
        let record = self.view().record(id);
        if record.object.is_some() {
            self.store(id, Record { stray: Some(Box::new(Stray::MadeWay(place.clone()))), ..record });
        }
    }

    /// Makes the copies that one of [`View::strays`] is waiting for, or gives it up.
    pub fn copy_strays(&mut self, id: ObjectId, journal: &mut dyn Journal) {
        self.take_over_removals();
        let (copies, has_expired) = (self.view().due_copies(id), self.view().has_expired(id, self.now));
        let is_destroyed = self.view().record(id).unseen.is_some();
        if is_destroyed && (has_expired || !copies.is_empty()) {
            self.store(id, Record::default());
        }
        for (unseen, place) in copies {
            let Face { seen, author, .. } = unseen.face;
            self.add_copy(author.uid, unseen, &place, journal);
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
