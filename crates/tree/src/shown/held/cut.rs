//! Superseded versions that are fetched all the same, because held entries need them.
//!
//! Files that are saved faster than they cross would never all be here in versions that belong together: those of a unit,
//! or a drawing and its backup. So once an entry's bytes have landed in vain, the latest entry in each of its lanes becomes
//! that lane's *cut*, and later entries carry it into their other lanes. A version from before the cut is *pinned* when
//! such an entry supersedes it, and stays wanted until that entry is admitted. After the cut comes the next.

use std::collections::BTreeSet;

use hawser_model::{EntryRef, Lamport, Origin, Seen};

use super::lanes::{Lane, Tip};
use super::{HeldEntry, Step};
use crate::storage::Table;
use crate::{Tree, View};

impl View<'_> {
    /// Whether a held entry has pinned a version.
    pub fn is_pinned(&self, seen: Seen) -> bool {
        self.decoded(seen.object).pinned.contains(&seen.version)
    }

    /// The latest of an origin's cuts in `lanes` that has not been admitted.
    pub(super) fn cut_of<'l>(
        &self,
        lanes: impl IntoIterator<Item = &'l Lane>,
        origin: Origin,
    ) -> Option<Lamport> {
        let cuts = lanes.into_iter().filter_map(|lane| self.tip(lane, origin)?.cut);
        cuts.filter(|cut| self.is_held(EntryRef { lamport: *cut, origin })).max()
    }
}

impl Tree<'_> {
    /// For the end of a command, by which some entries have `arrived`, and the bytes of those that are `stocked`.
    pub(super) fn keep_cuts(&mut self, arrived: &[EntryRef], stocked: &BTreeSet<EntryRef>) {
        for at in arrived {
            let view = self.view();
            let Some(mut held) = view.held_entry(*at) else { continue };
            let Some(cut) = view.cut_of(&view.lanes_of(&held.steps, &held.after.units), at.origin) else {
                continue;
            };
            let ended = held.steps.iter().filter(|step| matches!(step, Step::Saves(..) | Step::Removes(..)));
            let is_in_cut = |seen: &Seen| {
                let found =
                    view.decoded(seen.object).object.as_ref().and_then(|object| view.find(object, *seen));
                found.is_some_and(|found| found.version.lamport <= cut)
            };
            for seen in Vec::from_iter(ended.map(Step::seen).filter(is_in_cut)) {
                self.pin(seen, &mut held);
                self.put_held(&held);
            }
        }
        for at in stocked {
            let Some(held) = self.view().held_entry(*at) else { continue };
            for lane in self.view().lanes_of(&held.steps, &held.after.units) {
                if let (Some(Tip { last, .. }), None) =
                    (self.view().tip(&lane, at.origin), self.view().cut_of([&lane], at.origin))
                {
                    self.txn.put(Table::Locked, lane.tip_key(at.origin), &Tip { last, cut: Some(last) });
                }
            }
        }
    }

    /// Keeps a version wanted, or in stock, until `held` is admitted. That entry's row is the caller's to store.
    pub(super) fn pin(&mut self, seen: Seen, held: &mut HeldEntry) {
        if held.pins.contains(&seen)
            || self.view().content_of(seen).is_none()
            || self.view().is_plainly_there(seen)
        {
            return;
        }
        held.pins.push(seen);
        let mut record = self.view().record(seen.object);
        record.pinned.push(seen.version);
        self.store(seen.object, record);
    }

    pub(super) fn unpin(&mut self, held: &HeldEntry) {
        for seen in &held.pins {
            let mut record = self.view().record(seen.object);
            if let Some(at) = record.pinned.iter().position(|version| *version == seen.version) {
                record.pinned.remove(at);
                self.store(seen.object, record);
            }
        }
    }
}
