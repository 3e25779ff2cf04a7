//! What a site lacks, said once and briefly, for a sender that will hear nothing back: a disk.

use std::collections::BTreeMap;

use hawser_model::{Action, Content, Csn, Op, Origin, Seen};
use hawser_tree::View;
use serde::{Deserialize, Serialize};

use super::feed::{Feed, Keys};
use crate::{Batch, Log};

/// As many as fit in one small message.
const MAX_NAMED: usize = 4096;

/// A site's missing entries and bytes. It may overstate them. By default, everything.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Lacking {
    feed: Feed,
    /// Versions whose bytes it wants, each with what it has of that file.
    named: BTreeMap<Seen, Option<Content>>,
    /// It may also lack any version with this serial or a greater one.
    from: BTreeMap<Origin, u64>,
    /// It lacks entries that have been dropped here, so nothing is known of its files.
    is_below_floor: bool,
}

impl Lacking {
    /// What the site with this log lacks. It reads every version that is incoming.
    pub fn of(log: &Log) -> Self {
        let mut lacking = Self::after(log.csn());
        lacking.feed.held = log.held();
        for want in log.view.sought(None) {
            match lacking.named.len() < MAX_NAMED {
                true => _ = lacking.named.insert(want.seen, want.base),
                false => lacking.include(want.seen),
            }
        }
        lacking
    }

    /// For a site that cannot be asked, and that waits for no bytes up to `csn`. Nobody waits for a missing version, and
    /// any that the primary is not known to hold may have been declared so.
    pub fn guessed(csn: Csn, view: &View) -> Self {
        let mut lacking = Self::after(csn);
        for newest in view.unstored() {
            let shown = view.readable_of(newest.object).into_iter().map(|(seen, _)| seen);
            shown.filter(|seen| !view.is_stored(*seen)).for_each(|seen| lacking.include(seen));
        }
        lacking
    }

    /// For a site that has all entries up to `csn`, with their bytes.
    pub fn after(csn: Csn) -> Self {
        let mut lacking = Self::default();
        lacking.feed.csn = csn;
        lacking
    }

    /// The next entries that it lacks. From now on it lacks only their bytes.
    pub fn next_batch(&mut self, log: &Log, keys: Keys) -> Option<Batch> {
        self.is_below_floor |= self.feed.csn < log.floor();
        let batch = self.feed.next(log, keys)?;
        batch.entries().flat_map(|entry| &entry.ops).filter_map(Op::made).for_each(|seen| self.include(seen));
        // A version that was missing, or its stand-in, has been found long after its own entry.
        for Op { seen, action } in batch.entries().flat_map(|entry| &entry.ops) {
            if *action == Action::Stored && !log.view.once_missing(seen.object).is_empty() {
                self.named.entry(*seen).or_default();
            }
        }
        Some(batch)
    }

    /// Whether it may lack the bytes of a version, once [`Self::next_batch`] has given all that it can.
    pub fn may_lack(&self, seen: Seen) -> bool {
        self.is_below_floor
            || self.named.contains_key(&seen)
            || self.from.get(&seen.version.origin).is_some_and(|from| seen.version.serial >= *from)
    }

    /// The versions whose bytes it wants, unless they were too many to name.
    pub fn versions(&self) -> Option<impl Iterator<Item = Seen>> {
        self.from.is_empty().then(|| self.named.keys().copied())
    }

    /// Whether it needs entries that only a transfer of the tree can stand in for.
    pub fn is_below_floor(&self) -> bool {
        self.is_below_floor
    }

    /// What it probably has of the file that `seen` is a version of.
    pub fn base(&self, view: &View, seen: Seen) -> Option<Content> {
        let is_same_file = |(named, _): &(&Seen, _)| named.object == seen.object;
        let (before, after) = (self.named.range(..seen).next_back(), self.named.range(seen..).next());
        if let Some((_, base)) = after.filter(is_same_file).or(before.filter(is_same_file)) {
            return *base;
        }
        let had = view.superseded(seen.object).filter(|old| !self.may_lack(*old));
        let newest = had.filter_map(|old| view.old_version(old)).max_by_key(|old| old.version.depth);
        newest?.version.body.bytes_apart()
    }

    fn include(&mut self, Seen { version, .. }: Seen) {
        let from = self.from.entry(version.origin).or_insert(u64::MAX);
        *from = version.serial.min(*from);
    }
}
