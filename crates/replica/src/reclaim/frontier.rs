//! A moment in a site's life, told without a clock.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{EntryId, Lamport, SiteId, Time};
use serde::{Deserialize, Serialize};

use super::Now;
use crate::Log;

/// For each site, the timestamp up to which its entries came before that moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frontier(BTreeMap<SiteId, Lamport>);

impl Frontier {
    /// Whether that entry of that site came before.
    pub fn covers(&self, site: SiteId, entry: Lamport) -> bool {
        self.0.get(&site).is_some_and(|last| entry <= *last)
    }

    /// Covers all that either does.
    pub fn join(self, other: &Self) -> Self {
        self.0.into_iter().chain(other.0.clone()).collect()
    }
}

impl FromIterator<(SiteId, Lamport)> for Frontier {
    fn from_iter<I: IntoIterator<Item = (SiteId, Lamport)>>(entries: I) -> Self {
        let mut lasts = BTreeMap::new();
        for (site, entry) in entries {
            lasts.entry(site).and_modify(|last| *last = entry.max(*last)).or_insert(entry);
        }
        Self(lasts)
    }
}

impl Log<'_> {
    /// Covers every entry that is here now.
    pub fn frontier(&self) -> Frontier {
        self.origins().map(|(origin, row)| (origin.site, row.tip.lamport)).collect()
    }

    /// Covers only entries that this site has known as committed for `span`, and has run for that long since.
    pub fn frontier_before(&self, span: Duration, now: Time) -> Frontier {
        let young = self.first_commits_after(self.aged(span, Now { time: now, elapsed_ms: 0 }));
        let mut frontier = self.frontier();
        for (origin, row) in self.origins() {
            let seq = young.get(&origin).copied().unwrap_or(row.committed + 1);
            if let Some(first) = self.entry(EntryId { origin, seq }) {
                let before = Lamport(first.lamport.0.saturating_sub(1));
                frontier.0.entry(origin.site).and_modify(|last| *last = before.min(*last));
            }
        }
        frontier
    }
}
