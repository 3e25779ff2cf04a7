//! How often each rule fired and each fault struck. A check that nothing reaches proves nothing.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::reference::Rule;

/// Counts, by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally(BTreeMap<Cow<'static, str>, u64>);

impl Tally {
    /// All that must happen in a few thousand seeds, besides the rules.
    const NAMES: &[&str] = &[
        "bytes: reclaimed",
        "call: failed as POSIX says",
        "call: save through an old handle",
        "call: stale editor",
        "call: succeeded",
        "draft: sealing let another site's change through",
        "fault: batch ingested twice",
        "fault: bytes landed after they were superseded",
        "fault: duplicated message",
        "fault: exchange broken half-way",
        "fault: node died",
        "fault: one-way cut",
        "fault: primary destroyed",
        "fault: primary restarted",
        "fault: primary restored from an old disk",
        "fault: site restarted",
        "fault: site restored from an old disk",
        "fault: wrong clock",
        "log: epoch opened",
        "log: swept",
        "names: copy of a 255-byte name",
        "names: directories merged",
        "names: directory shown as a copy",
        "names: equal files merged",
        "names: file shown as a copy",
        "office: handed over",
        "office: site retired",
        "office: taken over",
        "office: commits taken back",
        "replay: a local entry between two slices",
        "replay: switched after a rehearsal",
        "shown: a file as it was, until it is unlocked",
        "shown: a name as it was, until other bytes land",
        "shown: an older version, until bytes land",
        "seeds without concurrency",
        "transfer: a local entry between two slices",
        "transfer: a state is adopted",
        "transfer: from a site that was never the primary",
        "transfer: the greater term gives way",
        "transfer: with tentative entries",
    ];

    pub(crate) fn of_one_seed() -> Self {
        Self([("seeds".into(), 1)].into())
    }

    pub(crate) fn count(&mut self, name: &'static str) {
        self.count_if(true, name);
    }

    pub(crate) fn count_if(&mut self, happened: bool, name: &'static str) {
        *self.0.entry(name.into()).or_default() += u64::from(happened);
    }

    /// Counts all of `other` too.
    pub fn add(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, count)| *self.0.entry(name.clone()).or_default() += count);
    }

    /// How many seeds are counted.
    pub fn seeds(&self) -> u64 {
        self.get("seeds")
    }

    /// What never happened.
    pub fn unreached(&self) -> Vec<&'static str> {
        Self::NAMES.iter().chain(Rule::NAMES).copied().filter(|name| self.get(name) == 0).collect()
    }

    /// How often something happened.
    pub fn get(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or_default()
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(name, count)| writeln!(f, "{count:>12}  {name}"))
    }
}
