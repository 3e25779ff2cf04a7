//! Groups of entries that need each other, and are too large for one command.
//!
//! A part of a group cannot be shown alone, since nobody had that state. But a group exists only because superseded versions
//! are not fetched. So a large one is taken apart: the versions that were the newest after its first *stage* of entries are
//! [pinned](super::cut), and once those are here, that stage needs no later entry.
//!
//! Say that an index is saved, then 100,000 parts, and then the index again. The first save needs the last, which follows all the
//! parts. With the first index fetched too, each entry is admitted by itself.
//!
//! Invariant: **no stage waits for its pins alone for longer than [`PATIENCE_MS`].** Perhaps no site in reach has those versions.
//! The group is then admitted in one command after all.

use std::collections::BTreeSet;

use hawser_model::{EntryRef, Lamport, Level, SiteId};

use super::watch::Blocker;
use super::{HeldEntry, Step};
use crate::storage::{Key, Table, load};
use crate::{Tree, View};

/// This begins the rows of `Table::Locked` that say up to which of a site's entries a group may be of any size.
const WHOLE_ROW: &[u8] = b"G";

/// A stage is taken from the entries that have a site's next so many steps.
const STAGE_STEPS: usize = 512;

/// A search gives up after so many steps. Any stage is well within that.
const SEARCH_STEPS: usize = 2 * STAGE_STEPS;

/// How long a stage waits for its pinned versions, by the ticks' clock.
const PATIENCE_MS: u64 = 30_000;

impl View<'_> {
    /// How many steps the search for an entry's group may meet.
    pub(super) fn search_limit(&self, at: EntryRef) -> usize {
        let is_whole = self.whole_until(at.origin.site).is_some_and(|last| at.lamport <= last);
        if is_whole || self.level() < Level::STAGED_GROUPS { usize::MAX } else { SEARCH_STEPS }
    }

    fn whole_until(&self, site: SiteId) -> Option<Lamport> {
        load(self.rows, Table::Locked, whole_key(site))
    }

    /// `first`, and those of its site's next entries that follow it.
    fn stage_from(&self, first: EntryRef) -> Vec<HeldEntry> {
        let (mut stage, mut members, mut steps) = (Vec::new(), BTreeSet::from([first]), 0);
        for held in self.held_of(first.origin.site, first.lamport) {
            let is_first = held.at == first;
            steps += if is_first { 0 } else { held.steps.len() };
            if steps > STAGE_STEPS {
                break;
            }
            if is_first || held.follows.iter().any(|earlier| members.contains(earlier)) {
                members.insert(held.at);
                stage.push(held);
            }
        }
        stage
    }
}

impl Tree<'_> {
    /// Pins what the stage from `first` lacks, and returns what that entry is to watch. Its row is the caller's to store.
    /// Its search has given up, and has `met` these entries.
    pub(super) fn begin_stage(&mut self, first: &mut HeldEntry, met: &BTreeSet<EntryRef>) -> Vec<Blocker> {
        let stage = self.view().stage_from(first.at);
        let members = BTreeSet::from_iter(stage.iter().map(|held| held.at));
        let ends = |step: &&Step| matches!(step, Step::Saves(..) | Step::Removes(..));
        let ended = BTreeSet::from_iter(stage.iter().flat_map(|it| &it.steps).filter(ends).map(Step::seen));
        let reached = met.iter().filter(|it| it.origin == first.at.origin).max().copied();

        let (units, mut own) = (first.after.units.clone(), BTreeSet::new());
        let (mut incoming, mut lacking) = (None, None);
        for mut held in stage {
            // All that lies in the unit before an entry which the search has met is in the group too.
            let is_in_group =
                Some(held.at) <= reached && held.after.units.iter().any(|it| units.contains(it));
            let (is_first, pins) = (held.at == first.at, held.pins.len());
            for (seen, ways) in self.view().unmet_needs(&held) {
                own.extend(is_first.then_some(seen.object));
                if ended.contains(&seen) || ways.iter().any(|way| members.contains(way)) {
                    continue;
                }
                let record = self.view().decoded(seen.object);
                if record.incoming().all(|branch| branch.head.id != seen.version) {
                    self.pin(seen, if is_first { first } else { &mut held });
                } else if is_in_group {
                    incoming = Some(seen.object);
                }
                if record.landed.iter().all(|it| it.version != seen.version) {
                    lacking.get_or_insert(seen.object);
                }
            }
            if held.pins.len() > pins {
                self.put_held(&held);
            }
        }
        own.extend(incoming.or(lacking));
        let mut blockers = Vec::from_iter(own.into_iter().map(Blocker::Object));
        // While the whole group lacks bytes too, the pins keep nobody waiting.
        if incoming.is_none() {
            let deadline = first.blockers.iter().find(|it| matches!(it, Blocker::Deadline(_)));
            blockers.push(deadline.copied().unwrap_or(Blocker::Deadline(self.header.clock_ms + PATIENCE_MS)));
            // The search may only have run into a long line of entries that are being admitted.
            blockers.extend(met.iter().find(|it| !members.contains(it)).map(|it| Blocker::Entry(*it)));
        }
        blockers
    }

    /// Has an entry whose patience is over, and all that are held behind it by now, be admitted in groups of any size.
    pub(super) fn give_up_stages(&mut self, at: EntryRef) {
        let view = self.view();
        let Some(held) = view.held_entry(at) else { return };
        let lanes = view.lanes_of(&held.steps, &held.after.units);
        let tips = lanes.iter().filter_map(|lane| Some(view.tip(lane, at.origin)?.last));
        let last = tips.chain(view.whole_until(at.origin.site)).fold(at.lamport, Lamport::max);
        self.txn.put(Table::Locked, whole_key(at.origin.site), &last);
    }
}

fn whole_key(site: SiteId) -> Key {
    Key::new().bytes(WHOLE_ROW).bytes(&site.0.to_be_bytes())
}
