//! Changes that were made a second time, because the site could not wait to find out.
//!
//! **Once word comes that a draft [in doubt](super::doubt) could have been dropped, the site takes back what sealing it has added.**
//! A backup has caught `hull.dwg` half-way. The restored site is cut off, and logs that save again. When the finished one comes
//! back beside it, the site deletes the repeat, by an ordinary operation, which gives way to any concurrent change or choice.
//!
//! It goes by the signed word of the life that made the draft, and by what became of the very same file. It leaves
//! a repeat that anybody has touched. One whose file has gone to another name is moved there. The two then show as one file,
//! or as a listed conflict. If that file has been deleted, so is the repeat, unless its deleter [saw both](super::originals).

use hawser_model::{Action, Added, Lamport, Moment, ObjectId, Op, Origin, Passage, Place, Seen};
use hawser_rules::{Branch, Note, NoteKind, Object};
use serde::{Deserialize, Serialize};

use super::last_bytes::Caught;
use super::{Draft, Hindsight, Journal};
use crate::shown::face::{DRAFT, Face};
use crate::storage::{Table, load};
use crate::{Tree, View};

const REPEATS_KEY: &[u8] = b"repeats";

/// They are one row, so only the latest are noted. Any others stay as needless copies.
const MAX_REPEATS: usize = 256;

/// A change to a file that may turn out to be a repeat.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Repeat {
    /// As it was in the draft, or before that deleted it.
    pub face: Face,
    /// The id that the file had in the life that last changed the draft.
    original: ObjectId,
    /// These are as in [`super::DraftInDoubt`].
    changed: Moment,
    was_open: bool,
    since: Lamport,
    /// For a file that existed, the life that noted this, and the file's place before the draft.
    #[serde(with = "Added::<6391>")]
    before: Option<(Origin, Place)>,
    /// The timestamp of the file's arrival just after the draft was sealed, if that was done at once.
    #[serde(with = "Added::<6392>")]
    arrived: Option<Lamport>,
}

impl Repeat {
    fn is_new_file(&self) -> bool {
        self.before.is_none()
    }

    /// Later lives do not count, since they include the one that made the repeat.
    fn is_proven(&self, hindsight: &Hindsight) -> bool {
        let mut words = hindsight.sealed.iter().filter(|(origin, _)| *origin == self.changed.origin);
        words.any(|(origin, sealed)| sealed.covers(*origin, self.changed, self.was_open))
    }
}

impl View<'_> {
    pub(super) fn repeats(&self) -> Vec<Repeat> {
        load(self.rows, Table::Meta, REPEATS_KEY).unwrap_or_default()
    }

    /// Whether it is known to be one, and nothing more is to come of it or of its original.
    pub(super) fn can_settle(&self, repeat: &Repeat, hindsight: &Hindsight) -> bool {
        let is_busy = |id| {
            let record = self.record(id);
            // What comes of two changes to one file depends on their order.
            record.tentative && !repeat.is_new_file()
                || record.draft().is_some()
                || record.incoming().next().is_some()
                || record.is_held_back()
                || self.is_under_lock(id)
        };
        // Equal files show as one, until a site that has only the original changes that.
        let is_merged = || {
            self.beside_original(repeat)
                .is_some_and(|it| it.removal().is_none() && it.head.body == repeat.face.body)
        };
        repeat.is_proven(hindsight)
            && ![repeat.face.seen.object, repeat.original].into_iter().any(is_busy)
            && !is_merged()
    }

    /// The branch of a repeated save, if that is as it was made.
    fn untouched_save(&self, Repeat { face: was, .. }: &Repeat) -> Option<Branch> {
        self.branch_of(was.seen).filter(|it| {
            (it.head.id, &it.head.body, it.head.mtime, &it.attrs)
                == (was.seen.version, &was.body, was.mtime, &was.attrs)
                && was.saved_at == DRAFT
                && it.arrival.lamport <= it.head.lamport
                && it.removal().is_none()
        })
    }

    /// The branch on which the forgotten future went on, if an untouched repeat of a save has the same place.
    fn beside_original(&self, repeat: &Repeat) -> Option<Branch> {
        let (own, file) = (self.untouched_save(repeat)?, self.object(repeat.original)?);
        let is_original = |index: &usize| {
            let it = &file.branches[*index];
            it.head.id != own.head.id
                && it.place == own.place
                && (repeat.is_new_file() || self.has_forgotten_save(repeat, &file, *index))
        };
        let index = (0..file.branches.len()).find(is_original)?;
        Some(file.branches[index].clone())
    }

    /// Whether a branch goes on from a save that the life which made the draft went on to log.
    fn has_forgotten_save(&self, repeat: &Repeat, file: &Object, index: usize) -> bool {
        let head = file.head(index);
        let old = self.superseded(repeat.original).filter_map(|seen| self.find(file, seen));
        old.chain([head.clone()]).any(|it| {
            it.version.id.origin == repeat.changed.origin
                && it.version.lamport > repeat.since
                && self.has_returned(Seen { object: repeat.original, version: it.version.id })
                && file.descends(head.position(), it.position())
        })
    }

    /// Whether the file would not be there without the repeat.
    fn is_needless(
        &self,
        repeat @ Repeat { face: was, original, .. }: &Repeat,
        hindsight: &Hindsight,
    ) -> bool {
        let new_notes = |it: &Branch, kind| {
            Vec::from_iter(
                it.notes
                    .iter()
                    .filter(|note| note.kind == kind && !was.notes.contains(note))
                    .map(|note| note.by.site),
            )
        };
        let has_own = |it: &Branch, kind| new_notes(it, kind).contains(&self.site());
        match (self.untouched_save(repeat), self.object(*original)) {
            // It was a temporary file, or was deleted at once.
            (Some(own), None) => own.place == was.place && !hindsight.may_have_forgotten(original.0),
            (Some(own), Some(file)) => {
                // Whoever has deleted the original for its sake has kept it.
                let is_left_over = own.head.repeat_of.is_some()
                    && own.place == was.place
                    && file.branches.iter().all(|it| it.deletion().is_some());
                is_left_over
                    || self.beside_original(repeat).is_some()
                    || !file.has_forked() && has_own(&own, NoteKind::DeleteMetEdit)
            }
            (None, _) => self.untouched_move(repeat).is_some_and(|own| {
                // Another site's delete counts only if the file had gone on, and the repeat has revived it there.
                let left = own.former_places.last().zip(repeat.before.as_ref());
                let had_gone_on = repeat.arrived.is_some()
                    && left.is_some_and(|(left, (_, from))| left.place != *from)
                    && own.former_places.iter().any(|it| it.place == own.place);
                has_own(&own, NoteKind::DeleteMetMove)
                    || had_gone_on && !new_notes(&own, NoteKind::DeleteMetMove).is_empty()
            }),
        }
    }

    /// The branch that a repeated move has brought to its place, if nobody has changed it since.
    fn untouched_move(&self, Repeat { face: was, before, arrived, .. }: &Repeat) -> Option<Branch> {
        let (life, _) = before.as_ref()?;
        self.branch_of(was.seen).filter(|it| {
            (it.head.id, &it.place, it.arrival.origin) == (was.seen.version, &was.place, *life)
                && arrived.is_none_or(|at| at == it.arrival.lamport)
                && was.arrival.lamport == DRAFT
                && was.saved_at != DRAFT
                && it.removal().is_none()
        })
    }

    /// Takes an untouched new file to where the file that it repeats has been moved.
    fn move_to_original(&self, repeat @ Repeat { face: was, .. }: &Repeat) -> Vec<Op> {
        let own = self.untouched_save(repeat).filter(|own| repeat.is_new_file() && own.place == was.place);
        let Some((own, file)) = own.zip(self.object(repeat.original)) else { return Vec::new() };
        let (from, original) = (own.place, file.trunk());
        let to = original.place.clone();
        // Bytes that the original no longer has must not come within more people's reach.
        let is_safe = own.head.body == original.head.body
            || self.barriers_needed(from.parent).is_subset(&self.barriers_needed(to.parent));
        if original.removal().is_some() || from == to || !is_safe {
            return Vec::new();
        }
        let passage = self.passage_of(&self.barriers_left(None, from.parent), &from, &to);
        let moved = Action::Move { from, to, pin: false, passage };
        let guard = self.guard_for_move(was.seen, &moved);
        [moved].into_iter().chain(guard).map(|action| Op { seen: was.seen, action }).collect()
    }

    /// For a file that stays: makes a rename that the repeat has kept from it, and closes the records of this site meeting itself.
    fn corrections(&self, repeat @ Repeat { face: was, .. }: &Repeat) -> Vec<Op> {
        let Some(file) = self.branch_of(was.seen).filter(|it| it.removal().is_none()) else {
            return Vec::new();
        };
        let is_own = |site| site == self.site();
        let own = || file.notes.iter().filter(|note| is_own(note.by.site));
        let skipped = own().find_map(|note| match &note.kind {
            NoteKind::MoveMetMove(to) if !was.notes.contains(note) => {
                self.untouched_move(repeat).map(|_| to.clone())
            }
            _ => None,
        });
        let renamed = skipped.filter(|to| to.parent == file.place.parent && *to != file.place);
        let is_needless = |note: &Note| match &note.kind {
            _ if was.notes.contains(note) => false,
            NoteKind::MoveMetMove(to) if *to == was.place => {
                is_own(file.arrival.by.site) || file.former_places.iter().any(|it| it.place == *to)
            }
            NoteKind::MoveMetMove(to) => Some(to) == renamed.as_ref(),
            NoteKind::DeleteMetEdit => file.head.id.origin == repeat.changed.origin,
            _ => false,
        };
        // One operation closes all that a site has left in one second.
        let closed =
            own().filter(|note| own().filter(|it| it.by.seconds == note.by.seconds).all(is_needless));
        let mut actions =
            Vec::from_iter(closed.map(|it| Action::Close { site: it.by.site, seconds: it.by.seconds }));
        let from = file.place.clone();
        actions.extend(renamed.map(|to| Action::Move { from, to, pin: false, passage: Passage::default() }));
        let seen = Seen { version: file.head.id, ..was.seen };
        actions.into_iter().map(|action| Op { seen, action }).collect()
    }
}

impl Tree<'_> {
    /// Call it when a draft stops being in doubt, and is not dropped.
    pub(super) fn note_repeats(&mut self, draft: &Draft) {
        let (view, &Draft { changed, was_open, .. }) = (self.view(), draft);
        let (mut repeats, since) = (view.repeats(), view.in_doubt_since());
        let slots = draft.objects.iter().flat_map(|id| view.record(*id).sketch).flat_map(|it| it.slots);
        for slot in slots.filter(|slot| slot.hold.is_none() && slot.is_ripe()) {
            let existing = slot.shown_before().map(|it| it.seen.object);
            let face = slot.now.as_ref().or(slot.shown_before()).cloned();
            if let Some((face, original)) = face.zip(slot.former_id.or(existing)) {
                let before = slot.shown_before().map(|it| (view.origin(), it.place.clone()));
                repeats.push(Repeat { face, original, changed, was_open, since, before, arrived: None });
            }
        }
        repeats.drain(..repeats.len().saturating_sub(MAX_REPEATS));
        self.put_repeats(&repeats);
    }

    /// Call it when a draft in doubt has been logged.
    pub(super) fn note_arrivals(&mut self, objects: &[ObjectId]) {
        let mut repeats = self.view().repeats();
        for repeat in repeats.iter_mut().filter(|it| it.arrived.is_none() && objects.contains(&it.original)) {
            repeat.arrived = self.view().branch_of(repeat.face.seen).map(|it| it.arrival.lamport);
        }
        self.put_repeats(&repeats);
    }

    /// Call it once all of this site's own files that are going to come back are shown.
    pub(super) fn settle_repeats(&mut self, hindsight: &Hindsight, journal: &mut dyn Journal) {
        let view = self.view();
        let (mut due, later): (Vec<_>, Vec<_>) =
            view.repeats().into_iter().partition(|repeat| view.can_settle(repeat, hindsight));
        {
            let is_needed = view.may_make_up_for_loss(hindsight);
            due.retain(|&Repeat { ref face, original, changed, since, .. }| {
                !is_needed(Caught { face, original, changed, since })
            });
        }
        self.put_repeats(&later);
        for repeat in due {
            let corrections =
                [self.view().corrections(&repeat), self.view().move_to_original(&repeat)].concat();
            if self.view().is_needless(&repeat, hindsight) {
                self.take_back(repeat.face.seen, journal);
            } else if !corrections.is_empty() {
                journal.append(self, repeat.face.arrival.by.uid, corrections);
            }
        }
    }

    /// Deletes a file that is shown in this version, unless somebody has kept it in a conflict.
    pub(super) fn take_back(&mut self, seen: Seen, journal: &mut dyn Journal) {
        let mut faces = self.view().record(seen.object).sealed_faces(seen.object).into_iter();
        if let Some(face) = faces.find(|it| it.seen == seen && it.keepers.is_empty() && !it.is_directory()) {
            let ops = self.view().concealment(&face).into_iter().chain(Op::delete(seen, &face.place, &[]));
            journal.append(self, face.author.uid, ops.collect());
        }
    }

    /// Once all members have acknowledged the life that sealed a draft, they have passed on what they held of earlier ones.
    pub fn forget_repeats(&mut self, is_acknowledged: impl Fn(Origin) -> bool) {
        self.forget_halves(&is_acknowledged);
        let mut repeats = self.view().repeats();
        let life = |it: &Repeat| it.before.as_ref().map_or(it.face.seen.version.origin, |(life, _)| *life);
        if repeats.extract_if(.., |it| is_acknowledged(life(it))).count() > 0 {
            self.put_repeats(&repeats);
        }
    }

    fn put_repeats(&mut self, repeats: &Vec<Repeat>) {
        match repeats.is_empty() {
            true => self.txn.delete(Table::Meta, REPEATS_KEY),
            false => self.txn.put(Table::Meta, REPEATS_KEY, repeats),
        }
    }
}
