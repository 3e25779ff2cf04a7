//! How closely two sites trade logs while one of them does not reach the primary.
//!
//! A slow site and its hub then follow each other, as each would the primary. Its other links only repair: they tell their news
//! seldom, and pull what has still not come some seconds later. So a vessel sends next to nothing for the fleet's entries,
//! and still gets them all if its hub is cut off from the other offices.

use std::time::Duration;

use hawser_model::SiteId;

use super::feeder::ANNOUNCE_TO_FED_EVERY;
use super::{ANNOUNCE_EVERY, ANNOUNCE_TO_MANY_EVERY, Exchange, PRIMARY_FIRST, Peer};
use crate::Log;

/// How often a loose link announces, and how long it leaves news to come another way.
const REPAIR_EVERY: Duration = Duration::from_secs(6);
const REPAIR_AFTER: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Bond {
    /// One is the primary, or the other's hub.
    Follow,
    #[default]
    Announce,
    /// One has another hub.
    Loose,
}

impl Exchange {
    /// Says which office this site trades with, if it is a slow one.
    pub fn handle_hub(&mut self, hub: Option<SiteId>) {
        self.hub = hub;
    }

    /// The hub that stands in for the primary, or the feeder that relieves it, if any does.
    pub(super) fn hub_in_use(&mut self, now: Duration, reaches_primary: bool, log: &Log) -> Option<SiteId> {
        let hub = if reaches_primary { self.feeder_in_use(now, log) } else { self.hub };
        let is_sound =
            |hub: &SiteId| self.peers.get(hub).is_some_and(|it| it.heard.is_some() && it.rift.is_none());
        hub.filter(|hub| !log.is_primary() && *hub != log.view.primary() && is_sound(hub))
    }
}

impl Peer {
    /// Notes how this site, which has that `hub` in use, stands with the peer `site`.
    pub(super) fn update_bond(&mut self, now: Duration, log: &Log, site: SiteId, hub: Option<SiteId>) {
        let (number, its_hub) = self.heard.as_ref().map_or((0, None), |heard| (heard.number, heard.hub));
        let its_hub = its_hub.filter(|_| self.feeder().is_none());
        if self.last_heard.0 != number {
            self.last_heard = (number, now);
        }
        let has_primary = site == log.view.primary() || log.is_primary();
        self.bond = match (hub, its_hub) {
            _ if has_primary || hub == Some(site) || its_hub == Some(log.view.site()) => Bond::Follow,
            (None, None) => Bond::Announce,
            _ => Bond::Loose,
        };
    }

    /// From when this site may announce to it again.
    pub(super) fn announce_at(&self) -> Duration {
        let pause = match self.bond {
            Bond::Loose => REPAIR_EVERY,
            Bond::Follow if self.feeder().is_some() => ANNOUNCE_TO_FED_EVERY,
            _ if self.is_one_of_many => ANNOUNCE_TO_MANY_EVERY,
            _ => ANNOUNCE_EVERY,
        };
        self.told.as_ref().map_or(Duration::ZERO, |(_, at)| *at + pause)
    }

    /// From when this site may pull from it.
    pub(super) fn pull_at(&self) -> Duration {
        match self.bond {
            Bond::Follow => Duration::ZERO,
            Bond::Announce => self.connected + PRIMARY_FIRST,
            Bond::Loose => self.last_heard.1 + REPAIR_AFTER,
        }
    }
}
