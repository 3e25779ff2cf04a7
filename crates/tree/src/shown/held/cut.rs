//! Superseded versions that are fetched all the same, because held entries need them.
//!
//! A unit whose files are saved faster than they cross would never have all of them here in versions that belong together.
//! So once some of its bytes have landed in vain, its latest entry becomes its *cut*. A version that the unit had then is
//! *pinned* when a later entry supersedes it, and stays wanted until that entry is admitted. After the cut comes the next.

use std::collections::BTreeSet;

use hawser_model::{EntryRef, Lamport, Seen, Unit};

use super::lanes::{Lane, Tip};
use super::{HeldEntry, Step};
use crate::storage::Table;
use crate::{Tree, View};

impl View<'_> {
    /// Whether a held entry has pinned a version.
    pub fn is_pinned(&self, seen: Seen) -> bool {
        self.decoded(seen.object).pinned.contains(&seen.version)
    }

    /// The cut of one of `held`'s units, unless that has been admitted.
    fn cut_of(&self, unit: Unit, held: &HeldEntry) -> Option<Lamport> {
        let cut = self.tip(&Lane::Unit(unit), held.at.origin)?.cut?;
        self.is_held(EntryRef { lamport: cut, ..held.at }).then_some(cut)
    }
}

impl Tree<'_> {
    /// For the end of a command, by which some entries have `arrived`, and the bytes of those that are `stocked`.
    pub(super) fn keep_cuts(&mut self, arrived: &[EntryRef], stocked: &BTreeSet<EntryRef>) {
        for at in arrived {
            let view = self.view();
            let Some(mut held) = view.held_entry(*at) else { continue };
            let Some(cut) = held.after.units.iter().filter_map(|unit| view.cut_of(*unit, &held)).max() else {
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
            for unit in &held.after.units {
                let lane = Lane::Unit(*unit);
                if let (Some(Tip { last, .. }), None) =
                    (self.view().tip(&lane, at.origin), self.view().cut_of(*unit, &held))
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
