//! Whose entries are still pouring in, so that their backlog of content had better wait.
//!
//! A drawing that was saved forty times is wanted forty times as a long log arrives. On a narrow link, each version that is
//! fetched before its successor is known takes time from the log, and is wasted. Nothing waits for a log that has stopped coming.
//!
//! On a wide link the processors are the limit instead, and a small file costs them more to land than its entry does to replay.
//! So behind a very long log small files wait there too, and each lands once. Larger ones keep the link busy meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::{Lamport, Origin, SiteId};
use hawser_replica::Horizon;

/// Longer than a lost packet holds up a satellite link.
const STOPPED_AFTER: Duration = Duration::from_secs(3);

/// A log is very long if it lacks so many timestamps, which take a second or more to replay.
const LONG_FROM: u64 = 50_000;

/// How far the log has come, for each origin whose backlog is not all here.
pub type Shortfall = BTreeMap<Origin, Lamport>;

#[derive(Default)]
pub struct LogFirst {
    shortfall: Shortfall,
    advanced_at: Duration,
    long: BTreeSet<SiteId>,
}

impl LogFirst {
    pub fn is_short(&self) -> bool {
        !self.shortfall.is_empty()
    }

    /// Returns the authors to wait for.
    pub fn handle_shortfall(&mut self, now: Duration, shortfall: Shortfall) -> BTreeSet<SiteId> {
        if shortfall != self.shortfall {
            (self.shortfall, self.advanced_at) = (shortfall, now);
        }
        let is_coming = now < self.advanced_at + STOPPED_AFTER;
        self.shortfall.keys().filter(|_| is_coming).map(|origin| origin.site).collect()
    }

    /// Those of the awaited `authors` whose logs are very long, or were at first.
    pub fn long_among(&mut self, authors: &BTreeSet<SiteId>, horizon: &Horizon) -> BTreeSet<SiteId> {
        let long =
            self.shortfall.iter().filter(|(origin, tip)| horizon.lead_over(**origin, **tip) >= LONG_FROM);
        self.long.extend(long.map(|(origin, _)| origin.site));
        self.long.retain(|author| authors.contains(author));
        self.long.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_author_is_waited_for_only_while_its_entries_keep_coming() {
        let (mut log_first, origin) = (LogFirst::default(), Origin { site: SiteId(1), nonce: 0 });
        let steps = [(10, Some(1)), (12, Some(1)), (13, Some(1)), (20, Some(2)), (21, None)];
        let awaited = steps.map(|(seconds, tip)| {
            let shortfall = tip.map(|tip| (origin, Lamport(tip))).into_iter().collect();
            log_first.handle_shortfall(Duration::from_secs(seconds), shortfall).len()
        });
        assert_eq!(awaited, [1, 1, 0, 1, 0]);
    }

    #[test]
    fn a_log_that_was_very_long_counts_as_that_to_its_end() {
        let origin = Origin { site: SiteId(1), nonce: 0 };
        let horizon = Horizon::from_iter([(origin, Lamport(LONG_FROM + 10))]);
        let mut log_first = LogFirst::default();
        let long = [Some(20), Some(10), Some(LONG_FROM), None, Some(20)].map(|tip| {
            let shortfall = tip.map(|tip| (origin, Lamport(tip))).into_iter().collect();
            let authors = log_first.handle_shortfall(Duration::ZERO, shortfall);
            log_first.long_among(&authors, &horizon).len()
        });
        assert_eq!(long, [0, 1, 1, 0, 0]);
    }
}
