//! Copies that were set aside from a draft [in doubt](super::doubt).
//!
//! **Once word comes that their writer went on, in a future that the site has forgotten, the site deletes them.**
//! A backup has caught `command > plan.dwg` with the file emptied. To the restored site that is a crash, so it leaves an empty copy.
//! If it cannot wait for other sites, it logs that copy. The finished save then comes back, and the copy keeps nobody's work.
//!
//! As with a [repeat](super::repeat), it goes by what the life that made the draft has signed, and leaves a copy that anybody has touched.

use hawser_model::{Body, Lamport, Level, Moment, ObjectId, Origin, Seen};
use serde::{Deserialize, Serialize};

use super::edit::Edit;
use super::last_bytes::Caught;
use super::unfinished::SetAside;
use super::{Hindsight, Journal};
use crate::shown::face::Face;
use crate::storage::{Table, load};
use crate::{Tree, View};

const HALVES_KEY: &[u8] = b"halves in doubt";

/// They are one row, so only the latest are noted. Any others stay as needless copies.
const MAX_HALVES: usize = 256;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Half {
    /// As it was made.
    copy: Face,
    /// The file that it was to be a version of, with its last finished bytes.
    of: Option<(ObjectId, Body)>,
    /// These are as in [`super::DraftInDoubt`].
    changed: Moment,
    since: Lamport,
}

impl View<'_> {
    pub(super) fn halves(&self) -> Vec<Half> {
        load(self.rows, Table::Meta, HALVES_KEY).unwrap_or_default()
    }

    /// Whether it is known to be needless, and nothing more is to come of it or of its file.
    pub(super) fn can_take_back(&self, half: &Half, hindsight: &Hindsight) -> bool {
        let is_empty = half.copy.body.bytes_apart().is_none();
        let mut words = hindsight.sealed.iter().filter(|(origin, _)| *origin == half.changed.origin);
        let was_closed = words.any(|(origin, sealed)| sealed.covers(*origin, half.changed, true));
        // That word waits for every file that was open. An empty copy has no bytes to lose, so its own file's next save will do.
        let is_needless = match is_empty {
            true => was_closed || self.was_saved_since(half),
            false => was_closed && !self.may_be_all_that_is_left(half, hindsight),
        };
        let is_coming = |id| self.record(id).incoming().next().is_some() || self.record(id).is_held_back();
        let copy = self.reissued(half.copy.seen).object;
        is_needless
            && self.record(copy).draft().is_none()
            && !self.is_under_lock(copy)
            && !half.of.iter().map(|(file, _)| *file).chain([copy]).any(is_coming)
    }

    fn may_be_all_that_is_left(&self, half: &Half, hindsight: &Hindsight) -> bool {
        let &Half { copy: ref face, changed, since, .. } = half;
        match half.of {
            Some((original, _)) => {
                self.may_make_up_for_loss(hindsight)(Caught { face, original, changed, since })
            }
            None => hindsight.last_loss > since,
        }
    }

    /// Whether the life that was writing the file went on to log other bytes for it.
    fn was_saved_since(&self, half: &Half) -> bool {
        let Some((id, finished)) = &half.of else { return false };
        let Some(file) = self.object(*id) else { return false };
        let heads = (0..file.branches.len()).map(|index| file.head(index));
        self.superseded(*id).filter_map(|seen| self.find(&file, seen)).chain(heads).any(|it| {
            it.version.id.origin == half.changed.origin
                && it.version.lamport > half.since
                && it.version.body != *finished
        })
    }

    /// The copy's only version, unless somebody has changed, moved or removed it.
    fn untouched_copy(&self, Half { copy, .. }: &Half) -> Option<Seen> {
        let seen = self.reissued(copy.seen);
        let now = self.branch_of(seen)?;
        let is_as_made = (now.head.id, &now.head.body, &now.place, &now.attrs)
            == (seen.version, &copy.body, &copy.place, &copy.attrs);
        (is_as_made && now.removal().is_none()).then_some(seen)
    }
}

impl Edit<'_, '_> {
    /// Call it when a file has been set aside. It notes the copies, if that was to clear up after a cold start.
    pub(super) fn note_halves(&mut self, SetAside { copy, stand_in, closes, .. }: &SetAside) {
        let view = self.tree.view();
        let Some(changed) = self.tree.recovering.filter(|_| view.level() >= Level::HALVES_IN_DOUBT) else {
            return;
        };
        let (mut halves, since) = (view.halves(), view.in_doubt_since());
        let of = stand_in.as_ref().map(|file| (file.seen.object, file.body.clone()));
        for slot in copy.iter().chain(closes) {
            halves.push(Half { copy: self.face(*slot).clone(), of: of.clone(), changed, since });
        }
        halves.drain(..halves.len().saturating_sub(MAX_HALVES));
        self.tree.put_halves(&halves);
    }
}

impl Tree<'_> {
    /// Call it once all of this site's own files that are going to come back are shown.
    pub(super) fn take_back_halves(&mut self, hindsight: &Hindsight, journal: &mut dyn Journal) {
        let view = self.view();
        let (due, later): (Vec<_>, Vec<_>) =
            view.halves().into_iter().partition(|half| view.can_take_back(half, hindsight));
        self.put_halves(&later);
        for half in due {
            if let Some(seen) = self.view().untouched_copy(&half) {
                self.take_back(seen, journal);
            }
        }
    }

    /// See [`Self::forget_repeats`].
    pub(super) fn forget_halves(&mut self, is_acknowledged: impl Fn(Origin) -> bool) {
        let mut halves = self.view().halves();
        if halves.extract_if(.., |it| is_acknowledged(it.copy.seen.version.origin)).count() > 0 {
            self.put_halves(&halves);
        }
    }

    fn put_halves(&mut self, halves: &Vec<Half>) {
        match halves.is_empty() {
            true => self.txn.delete(Table::Meta, HALVES_KEY),
            false => self.txn.put(Table::Meta, HALVES_KEY, halves),
        }
    }
}
