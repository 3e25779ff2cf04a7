//! Saves that are deleted or replaced while they are still only in a draft.
//!
//! **They reach the history, and no other site ever shows them.** Each is logged as a file of its own, which one entry both
//! makes and removes. Nobody has seen that file, so no concurrent change can bring it back, and it may be half-written.

use std::ops::Range;

use hawser_model::{Action, Added, Body, Content, Level, ObjectId, Op, Place, Seen};
use serde::{Deserialize, Serialize};

use super::edit::Edit;
use super::sketch::{Before, Hold, LastClose, Slot};
use crate::history::FLEETING_S;
use crate::shown::face::Face;
use crate::{
    At, Call, Companion, Fate, Item, Overwrites, RenameMode, Tree, UNFINISHED_XATTR, View, is_lock_name,
};

/// Of one file. Beyond that, it counts as having stayed at the last of them.
const MAX_STAYS: usize = 16;

/// A place that a file has left, the seconds at whose end it was there, and the user who moved it on.
pub(crate) type Stay = (Place, Range<i64>, u32);

/// A file as it was last saved, which the log lacks, or has only in another directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LastSave {
    face: Face,
    /// The user who did away with it.
    pub remover: u32,
    /// By the barriers that it was behind then.
    concealment: Option<Action>,
    #[serde(with = "Added::<8264>")]
    stays: Vec<Stay>,
}

impl View<'_> {
    /// The save that the log lacks, and that the user's `call` would do away with. A user's own changes to a part of a file
    /// count as one save, and another user's do not.
    pub(super) fn save_ended_by(&self, uid: u32, call: &Call) -> Option<(Item, LastSave)> {
        let file = self.file_changed_by(call)?;
        let last = self.unlogged_save(&file, uid)?;
        let is_ended = match call {
            Call::Unlink(..) => true,
            // An empty file that gives way to another has only kept the name for that, as those of `mktemp` do.
            _ if last.face.body == Body::File(Content::EMPTY) => false,
            Call::Save(save) if save.overwrites == Overwrites::Part => {
                // The users of a database write it together.
                let is_saved = |hold: Hold| hold.is_awaited() && hold.writing.fate != Fate::Kept;
                last.face.author.uid != uid && self.hold_on(file.ino).is_none_or(is_saved)
            }
            _ => true,
        };
        is_ended.then_some((file, last))
    }

    fn file_changed_by(&self, call: &Call) -> Option<Item> {
        match call {
            Call::Unlink(at, _) | Call::Rename { to: at, mode: RenameMode::Replace, .. } => {
                self.lookup(at.dir, &at.name).ok()
            }
            Call::Save(save) if save.overwrites != Overwrites::Nothing => self.stat(save.ino).ok(),
            _ => None,
        }
    }

    /// Lock files, and what SQLite keeps beside a database, are nobody's work. But a log that names its version is a part of that.
    pub(super) fn unlogged_save(&self, file: &Item, remover: u32) -> Option<LastSave> {
        let record = self.decoded(file.seen.object);
        let mut slots = record.sketch.as_ref().filter(|it| it.draft.is_some())?.slots.iter();
        let slot = slots.find(|slot| slot.now.as_ref().is_some_and(|now| now.seen == file.seen))?;
        let mut face = self.as_last_saved(slot)?;
        if slot.before != Before::New {
            // Until this save, the version in the log stands for the file.
            face.arrival.by.seconds = face.arrival.by.seconds.max(face.author.seconds);
        }
        let is_companion = Companion::of(&face.place.name).is_some()
            && !face.log_note().is_some_and(|note| note.is_exact())
            && (slot.hold.is_some() || self.database_of(&face.place).is_some());
        // What has been emptied, in order to be written again, comes back with the bytes that it had.
        let is_emptied = face.body == Body::File(Content::EMPTY)
            && slot.shown_before().is_some_and(|it| it.body != face.body);
        let is_work = !is_emptied && !is_companion && !is_lock_name(&face.place.name);
        let differs = |before: &Face| (&before.body, before.place.parent) != (&face.body, face.place.parent);
        let stays = || self.draft(record.draft()?).map(|draft| draft.stays);
        (is_work && slot.shown_before().is_none_or(differs)).then(|| LastSave {
            concealment: self.concealment(&face).map(|op| op.action),
            stays: stays().into_iter().flatten().filter(|it| it.0 == face.ino).map(|it| it.1).collect(),
            face,
            remover,
        })
    }

    fn as_last_saved(&self, slot: &Slot) -> Option<Face> {
        let mut face = slot.now.clone()?;
        let Some(hold) = &slot.hold else { return Some(face) };
        match (hold.writing.fate, &hold.last_close) {
            // A database that is in use is whole only together with its log.
            (Fate::Dropped | Fate::Kept, _) => return slot.public(),
            (Fate::SetAside, LastClose::None) if !hold.is_awaited() => return slot.public(),
            (_, LastClose::Overwritten(closed)) => {
                face.attrs = face.attrs.no_wider_than(&self.attrs_of_copy(closed, face.place.parent));
                (face.body, face.mtime) = (closed.face.body.clone(), closed.face.mtime);
            }
            _ => {}
        }
        if hold.writing.fate.is_half() {
            face.attrs.xattrs.insert(UNFINISHED_XATTR.into(), Vec::new());
        }
        Some(face)
    }
}

impl Edit<'_, '_> {
    /// Ends a `call` that may have done away with the save `last`.
    pub fn keep_for_history(&mut self, call: &Call, last: Option<LastSave>) {
        if let Call::Rename { from, to, mode, .. } = call {
            self.note_stay(from);
            if *mode == RenameMode::Exchange {
                self.note_stay(to);
            }
        }
        let slots = || self.records.iter().flat_map(|(_, record)| &record.sketch).flat_map(|it| &it.slots);
        let awaits_delete = |last: &LastSave| slots().any(|slot| slot.was_deleted_with(last));
        for id in self.drafts() {
            // A name that has been refilled may be held for days.
            if self.tree.view().draft(id).is_some_and(|draft| !draft.last_saves.iter().all(awaits_delete)) {
                let mut draft = self.tree.take_draft(id);
                for earlier in draft.last_saves.extract_if(.., |it| !awaits_delete(it)) {
                    let is_deleted = slots()
                        .flat_map(|slot| &slot.now)
                        .all(|it| it.place.parent != earlier.face.place.parent);
                    self.first
                        .extend(self.tree.bury(LastSave { remover: self.by.uid, ..earlier }, is_deleted));
                }
                self.tree.put_draft(id, &draft);
            }
        }
        // A conflict copy may have the bytes now, and those of a backup are an old version already.
        // But what is deleted is restored by its name.
        let faces = || slots().flat_map(|slot| slot.now.iter().chain(slot.shown_before()));
        let is_deleted = matches!(call, Call::Unlink(..));
        let is_kept =
            |last: &Face| faces().any(|it| it.body == last.body && (!is_deleted || it.place == last.place));
        match last.filter(|last| !is_kept(&last.face)) {
            Some(last) if awaits_delete(&last) => {
                let id = self.tree.view().decoded(last.face.seen.object).draft().expect("it was in a draft");
                let mut draft = self.tree.take_draft(id);
                draft.last_saves.push(last);
                self.tree.put_draft(id, &draft);
            }
            Some(last) => self.first.extend(self.tree.bury(last, is_deleted)),
            None => {}
        }
    }

    /// Remembers that a new file, which is still open, was `at` a name until this call. No move of it is ever logged.
    fn note_stay(&mut self, at: &At) -> Option<()> {
        let view = self.tree.view();
        let file = view.lookup(at.dir, &at.name).ok().filter(|_| view.level() >= Level::BACKDATING)?;
        let record = view.record(file.seen.object);
        let id = record.draft()?;
        let slot =
            record.sketch?.slots.into_iter().find(|it| it.before == Before::New && it.hold.is_some())?;
        let face = slot.now.filter(|it| it.seen == file.seen && it.arrival.by.seconds < self.by.seconds)?;

        let mut draft = self.tree.take_draft(id);
        let slots = || self.records.iter().flat_map(|(_, record)| &record.sketch).flat_map(|it| &it.slots);
        draft
            .stays
            .retain(|(ino, _)| *ino == face.ino || slots().flat_map(|it| &it.now).any(|it| it.ino == *ino));
        match draft.stays.iter_mut().filter(|(ino, _)| *ino == face.ino).nth(MAX_STAYS - 1) {
            Some((_, (_, seconds, _))) => seconds.end = self.by.seconds,
            None => draft
                .stays
                .push((face.ino, (face.place, face.arrival.by.seconds..self.by.seconds, self.by.uid))),
        }
        self.tree.put_draft(id, &draft);
        Some(())
    }
}

impl Slot {
    /// Whether its own move and delete say all that `last` would.
    pub(super) fn tells_of(&self, last: &LastSave) -> bool {
        self.moved_before_removal().is_some_and(|it| it.place == last.face.place)
            && self.shown_before().is_some_and(|it| it.body == last.face.body)
    }

    /// If so, it keeps those bytes at the site.
    pub(super) fn was_deleted_with(&self, last: &LastSave) -> bool {
        let mut faces = self.vacancies.iter().flat_map(|left| left.whole.iter().chain([&left.face]));
        self.now.is_none() && faces.any(|it| (&it.place, &it.body) == (&last.face.place, &last.face.body))
    }
}

impl Tree<'_> {
    /// The operations by which an entry of its remover's puts a save into the history, as deleted or else as saved over.
    pub(super) fn bury(&mut self, last: LastSave, is_deleted: bool) -> Vec<Op> {
        let Face { place, pinned_from, body, mtime, attrs, author, arrival, .. } = last.face;
        let place = Place { name: pinned_from.unwrap_or(place.name), ..place };
        let (came, saved) = (arrival.by.seconds, author.seconds);
        let first = last.stays.iter().map(|(_, seconds, _)| seconds.start).fold(came.min(saved), i64::min);
        let is_late = first < self.entry_date() - FLEETING_S && self.view().level() >= Level::BACKDATING;
        let actions = [
            Some(Action::Create { place: place.clone(), body, mtime, attrs }),
            (author.uid != last.remover).then_some(Action::SavedBy(author.uid)),
            is_late.then_some(Action::Backdate { came, saved, earlier: last.stays }),
            last.concealment,
            Some(if is_deleted { Action::Delete { from: place } } else { Action::Absorb }),
        ];
        let version = self.header.next_version();
        let seen = Seen { object: ObjectId(version), version };
        actions.into_iter().flatten().map(|action| Op { seen, action }).collect()
    }
}
