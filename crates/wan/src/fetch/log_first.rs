//! Whose entries are still pouring in, so that their backlog of content had better wait.
//!
//! A drawing that was saved forty times is wanted forty times as a long log arrives. On a narrow link, each version that is
//! fetched before its successor is known takes time from the log, and is wasted. Nothing waits for a log that has stopped coming.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::{Lamport, Origin, SiteId};

/// Longer than a lost packet holds up a satellite link.
const STOPPED_AFTER: Duration = Duration::from_secs(3);

/// How far the log has come, for each origin whose backlog is not all here.
pub type Shortfall = BTreeMap<Origin, Lamport>;

#[derive(Default)]
pub struct LogFirst {
    shortfall: Shortfall,
    advanced_at: Duration,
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
}
