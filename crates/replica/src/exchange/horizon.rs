//! Telling a backlog from fresh saves, with no clock.
//!
//! What a site held when a link came up is a backlog to its peer, and stays one at every site that it is passed on to.
//! That is always said before the entries are sent. It steers only the order in which bytes are fetched.
//!
//! A vessel returns with its entries up to timestamp 900, and tells its hub so. The hub tells each office. A save
//! made on board a second later has timestamp 901, and is fresh everywhere.

use std::collections::BTreeMap;

use hawser_model::{Lamport, Origin};
use serde::{Deserialize, Serialize};

use crate::{Log, Vector};

/// So few entries are no backlog. A link that opens while people work, or drops for a moment, finds as many.
const FEW_ENTRIES: u64 = 64;

/// For each origin, the timestamp of the last entry that is not fresh.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon(BTreeMap<Origin, Lamport>);

impl Horizon {
    /// All that `log` holds.
    pub fn of(log: &Log) -> Self {
        log.origins().map(|(origin, row)| (origin, row.tip.lamport)).collect()
    }

    /// Whether the entry that `origin` made at `lamport` is not fresh.
    pub fn covers(&self, origin: Origin, lamport: Lamport) -> bool {
        self.0.get(&origin).is_some_and(|last| lamport <= *last)
    }

    /// Adds all of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.0.extend(other.beyond(self).0);
    }

    /// The part that `other` does not cover.
    pub(super) fn beyond(&self, other: &Self) -> Self {
        self.0.iter().map(|(&origin, &last)| (origin, last)).filter(|it| !other.covers(it.0, it.1)).collect()
    }

    pub(super) fn origins(&self) -> usize {
        self.0.len()
    }
}

impl FromIterator<(Origin, Lamport)> for Horizon {
    fn from_iter<I: IntoIterator<Item = (Origin, Lamport)>>(lasts: I) -> Self {
        Self(lasts.into_iter().collect())
    }
}

/// What one peer has been told of it.
#[derive(Default)]
pub(super) struct Notice {
    /// What this site held when the link came up, until the peer first pulls.
    at_link_up: Option<(Vector, Horizon)>,
    pub known: Horizon,
}

impl Notice {
    pub fn handle_link_up(&mut self, log: &Log) {
        self.at_link_up = Some((log.held(), Horizon::of(log)));
    }

    /// What to tell a peer that `has` those entries, before it is sent any more. `own` is this site's horizon.
    pub fn poll(&mut self, has: &Vector, own: &Horizon) -> Option<Horizon> {
        let mut news = own.beyond(&self.known);
        if let Some((held, horizon)) = self.at_link_up.take()
            && held.count_beyond(has) > FEW_ENTRIES
        {
            news.merge(&horizon);
        }
        self.known.merge(&news);
        (news.origins() > 0).then_some(news)
    }
}
