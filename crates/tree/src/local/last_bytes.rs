//! Whether a save that a backup has caught may have the newest bytes that are left of a lost one.
//!
//! **After a loss, such a save is given up only if the log shows that it has come to no harm.**
//! A site that loses its disks nearly always loses its last few saves. Those are seldom of the files that its backup has caught,
//! and a [repeat](super::repeat) of any other file is a needless copy.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};

use hawser_model::{Content, Lamport, Moment, ObjectId, Seen};
use hawser_rules::{Branch, Version};

use super::Hindsight;
use crate::View;
use crate::shown::face::{DRAFT, Face};

/// A file as it was in a draft [in doubt](super::doubt).
pub(super) struct Caught<'a> {
    pub face: &'a Face,
    /// The file that it was to be a version of, by its id in the life that made the draft.
    pub original: ObjectId,
    /// These are as in [`super::DraftInDoubt`].
    pub changed: Moment,
    pub since: Lamport,
}

/// The missing versions, and the earlier ones that would stand in for them.
#[derive(Default)]
struct Losses {
    bytes: HashSet<Content>,
    /// The timestamps of the entries that made them.
    entries: HashSet<Lamport>,
    /// For each directory that has any of their files, when the first of those came there.
    oldest_arrivals: HashMap<ObjectId, Lamport>,
}

impl View<'_> {
    /// Tells whether a file may make up for a loss. A later version that is still incoming is not lost,
    /// so act on a no only when none is.
    pub(super) fn may_make_up_for_loss(&self, hindsight: &Hindsight) -> impl Fn(Caught) -> bool {
        let losses = LazyCell::new(|| self.losses());
        move |caught| {
            let Some(bytes) = caught.face.body.bytes_apart().filter(|_| hindsight.last_loss > caught.since)
            else {
                return false;
            };
            // A rename over another file takes the bytes there.
            if losses.bytes.contains(&bytes) || self.has_lost_a_version(caught.original) {
                return true;
            }
            let saves = self.later_saves(&caught);
            if saves.is_empty() {
                // Nothing tells where they went. Once history from after the backup has expired, so have they,
                // unless they went over a neighbour whose save is missing.
                let last = self.last_id_of(caught.changed.origin);
                let has_expired = last.is_some_and(|id| hindsight.may_have_forgotten(id));
                let oldest = losses.oldest_arrivals.get(&caught.face.place.parent);
                return caught.face.saved_at == DRAFT
                    && (!has_expired || oldest.is_some_and(|it| *it <= caught.since));
            }
            // With any of those they may have gone on to another file, as a log does that is rotated, and been changed there.
            saves.iter().any(|it| {
                losses.entries.contains(&it.lamport)
                    || it.body.bytes_apart().is_some_and(|it| losses.bytes.contains(&it))
            })
        }
    }

    fn losses(&self) -> Losses {
        let mut losses = Losses::default();
        for (seen, bytes) in self.missing_versions() {
            losses.bytes.insert(bytes);
            let found = self.object(seen.object).and_then(|file| self.find(&file, seen));
            losses.entries.extend(found.map(|it| it.version.lamport));
            for Branch { place, arrival, .. } in
                self.object(seen.object).into_iter().flat_map(|it| it.branches)
            {
                let oldest = losses.oldest_arrivals.entry(place.parent).or_insert(arrival.lamport);
                *oldest = arrival.lamport.min(*oldest);
            }
        }
        losses
    }

    /// That includes one which was deleted before the primary had it.
    fn has_lost_a_version(&self, id: ObjectId) -> bool {
        let is_lost = |it: &Branch| it.is_missing() || it.removal().is_some() && !it.head.stored;
        self.object(id).is_some_and(|file| file.branches.iter().any(is_lost))
            || !self.once_missing(id).is_empty()
    }

    /// The original's saves in the future that this site has forgotten.
    fn later_saves(&self, &Caught { original, since, .. }: &Caught) -> Vec<Version> {
        let Some(file) = self.object(original) else { return Vec::new() };
        let heads = (0..file.branches.len()).map(|index| file.head(index));
        let old = self.superseded(original).filter_map(|seen| self.find(&file, seen));
        let own = heads.chain(old).map(|it| it.version).filter(|it| it.id.origin.site == self.site());
        own.filter(|it| it.lamport > since && self.has_returned(Seen { object: original, version: it.id }))
            .collect()
    }
}
