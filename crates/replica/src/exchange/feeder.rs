//! Taking commits from another site than the primary, whose link cannot carry each to a hundred sites.
//!
//! A site that has a *feeder* follows it, and says so to both. The primary still takes that site's entries, but only announces
//! its own news. A feeder that passes none of that on is done without for a while, so a wrong one costs only time.
//!
//! A vessel brings 3 MB of entries. The primary sends them to eight offices, and each of those to eight more and to its wards.

use std::time::Duration;

use hawser_model::{Csn, SiteId};

use super::{Exchange, Peer};
use crate::Log;

/// How often the primary announces to a site that another feeds.
pub(super) const ANNOUNCE_TO_FED_EVERY: Duration = Duration::from_secs(3);
/// Together with that, less than the site needs to think that the primary has stalled.
const STARVED_AFTER: Duration = Duration::from_secs(5);
const SHUNNED_FOR: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Feeder {
    site: Option<SiteId>,
    /// The CSN at which this site has been behind the primary, and since when.
    behind: Option<(Csn, Duration)>,
    shunned_until: Duration,
}

impl Exchange {
    /// Says which site is to pass commits on to this one, if not the primary.
    pub fn handle_feeder(&mut self, feeder: Option<SiteId>) {
        self.feeder.site = feeder;
    }

    /// For a site that reaches the primary.
    pub(super) fn feeder_in_use(&mut self, now: Duration, log: &Log) -> Option<SiteId> {
        let (feeder, csn) = (&mut self.feeder, log.csn());
        let primary = self.peers.get(&log.view.primary())?.heard.as_ref()?;
        let site = feeder.site.filter(|_| primary.committing && now >= feeder.shunned_until);
        let behind = feeder.behind.filter(|(at, _)| *at == csn).unwrap_or((csn, now));
        feeder.behind = Some(behind).filter(|_| site.is_some() && primary.csn > csn);
        if feeder.behind.take_if(|(_, since)| now >= *since + STARVED_AFTER).is_some() {
            feeder.shunned_until = now + SHUNNED_FOR;
            return None;
        }
        site
    }
}

impl Peer {
    /// Its feeder. Only that and the primary are told.
    pub(super) fn feeder(&self) -> Option<SiteId> {
        self.heard.as_ref().filter(|heard| heard.reaches_primary)?.hub
    }
}
