//! New files that were made a second time, because the site could not wait to find out.
//!
//! When a draft [in doubt](super::doubt) is sealed, the site notes its new files, with the ids that they had before. Word may yet
//! come that the draft could have been dropped, and that such a file has since been deleted. The site then deletes the
//! repeat too, by an ordinary operation, which gives way to any concurrent change.
//!
//! It goes by the signed word of the life that made the draft, and by what became of the very same file. It leaves
//! a repeat that anybody has touched, or whose file has gone to another name: somebody who saw both names may have
//! deleted that one for its sake. It also leaves one whose file lives on, since other sites may lack the newer bytes.

use hawser_model::{Lamport, Moment, ObjectId, Op, Origin};
use hawser_rules::Branch;
use serde::{Deserialize, Serialize};

use super::{Draft, Hindsight, Journal};
use crate::shown::face::Face;
use crate::storage::{Table, load};
use crate::{Tree, View};

const REPEATS_KEY: &[u8] = b"repeats";

/// They are one row, so only the latest are noted. Any others stay as needless copies.
const MAX_REPEATS: usize = 256;

/// A new file that may turn out to be a repeat.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Repeat {
    /// As it was in the draft.
    face: Face,
    /// The id that the file had in the life that last changed the draft.
    original: ObjectId,
    /// These are as in [`super::DraftInDoubt`].
    changed: Moment,
    was_open: bool,
    since: Lamport,
}

impl Repeat {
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
            record.draft().is_some() || record.incoming().next().is_some() || self.is_under_lock(id)
        };
        repeat.is_proven(hindsight) && ![repeat.face.seen.object, repeat.original].into_iter().any(is_busy)
    }

    /// Whether it is as it was made, and its original is gone.
    fn is_needless(&self, Repeat { face: was, original, .. }: &Repeat, hindsight: &Hindsight) -> bool {
        let is_untouched = |it: &Branch| {
            (&it.place, &it.attrs) == (&was.place, &was.attrs)
                && (it.head.id, &it.head.body, it.head.mtime) == (was.seen.version, &was.body, was.mtime)
                && it.arrival.lamport == it.head.lamport
                && it.keepers.is_empty()
                && it.removal().is_none()
        };
        let is_gone = match self.object(*original) {
            Some(object) => object.branches.iter().all(|it| it.place == was.place && it.removal().is_some()),
            // It was a temporary file, or was deleted at once.
            None => !hindsight.may_have_forgotten(original.0),
        };
        is_gone && self.object(was.seen.object).is_some_and(|it| it.branches.iter().all(is_untouched))
    }
}

impl Tree<'_> {
    /// Call it when a draft stops being in doubt, and is not dropped.
    pub(super) fn note_repeats(&mut self, draft: &Draft) {
        let (view, &Draft { changed, was_open, .. }) = (self.view(), draft);
        let (mut repeats, since) = (view.repeats(), view.in_doubt_since());
        let slots = draft.objects.iter().flat_map(|id| view.record(*id).sketch).flat_map(|it| it.slots);
        for slot in slots.filter(|slot| slot.hold.is_none()) {
            if let (Some(face), Some(original)) = (slot.now, slot.former_id) {
                repeats.push(Repeat { face, original, changed, was_open, since });
            }
        }
        repeats.drain(..repeats.len().saturating_sub(MAX_REPEATS));
        self.put_repeats(&repeats);
    }

    /// Call it once all of this site's own files that are going to come back are shown.
    pub(super) fn settle_repeats(&mut self, hindsight: &Hindsight, journal: &mut dyn Journal) {
        let view = self.view();
        let (mut due, later): (Vec<_>, Vec<_>) =
            view.repeats().into_iter().partition(|repeat| view.can_settle(repeat, hindsight));
        let may_be_needed = |repeat: &Repeat| hindsight.last_loss > repeat.since;
        due.retain(|repeat| !may_be_needed(repeat) && view.is_needless(repeat, hindsight));
        self.put_repeats(&later);
        for Repeat { face, .. } in due {
            let ops =
                self.view().concealment(&face).into_iter().chain(Op::delete(face.seen, &face.place, &[]));
            journal.append(self, face.author.uid, ops.collect());
        }
    }

    /// Once all members have acknowledged the life that sealed a draft, they have passed on what they held of earlier ones.
    pub fn forget_repeats(&mut self, is_acknowledged: impl Fn(Origin) -> bool) {
        let mut repeats = self.view().repeats();
        if repeats.extract_if(.., |it| is_acknowledged(it.face.seen.version.origin)).count() > 0 {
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
