//! Two sites that have the same commits must have the same tree.
//!
//! Every site compares its committed state with the one that a primary has signed, as commits arrive, and says
//! in its status if they differ. That goes on however busy it is.
//!
//! What is shown can be compared only between sites that have nothing besides those commits. Every status of
//! such a site has its tree's digest. A site and the primary seldom need a status, so they also send one when
//! the commits have rested for a while.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_model::SiteId;
use hawser_tree::Digest;

use super::{Exchange, Peer};
use crate::Log;

/// By then the last commit has been at both ends for some time, and most likely its bytes too.
const REST: Duration = Duration::from_secs(30);

/// A status is some 150 bytes on the wire, so this costs a vessel at most 20 kB a day each way.
const AUDIT_EVERY: Duration = Duration::from_secs(600);

impl Log<'_> {
    /// The tree's digest, unless something tentative, drafted or incoming makes it differ from other sites'.
    pub fn settled_digest(&self) -> Option<Digest> {
        let totals = self.view.totals();
        let is_settled = self.head.tentative_entries == 0
            && totals.incoming_files == 0
            // A missing version is not incoming, and yet one site may have it, or lack its stand-in.
            && totals.unstored_files + totals.owed_files == 0
            && totals.frozen + totals.held_entries == 0
            && !self.view.has_drafts()
            && !self.is_adopting();
        is_settled.then_some(totals.digest)
    }
}

impl Exchange {
    /// The sites that had another tree than this one, when both last had the same commits.
    pub fn diverged(&self, log: &Log) -> BTreeSet<SiteId> {
        let has_said_so =
            |peer: &Peer| log.is_primary() && peer.heard.as_ref().is_some_and(|heard| heard.has_diverged);
        let others = self.peers.iter().filter(|(_, peer)| has_said_so(peer)).map(|(site, _)| *site);
        others
            .chain(log.head.has_diverged.then(|| log.view.primary()))
            .chain(self.diverged.iter().copied())
            .collect()
    }
}

impl Peer {
    pub(super) fn audit(&mut self, now: Duration, log: &Log, site: SiteId, diverged: &mut BTreeSet<SiteId>) {
        if self.resting.0 != log.csn() {
            self.resting = (log.csn(), now);
        }
        let heard =
            self.heard.as_ref().filter(|heard| (heard.csn, heard.chain) == (log.csn(), log.head.chain));
        match heard.and_then(|heard| heard.digest).and_then(|theirs| Some(theirs == log.settled_digest()?)) {
            Some(true) => _ = diverged.remove(&site),
            Some(false) => _ = diverged.insert(site),
            None => {}
        }
    }

    pub(super) fn has_digest_to_tell(&self, now: Duration, log: &Log) -> bool {
        self.serving.is_some_and(|pull| pull.follow)
            && self.told.as_ref().is_some_and(|(told, _)| told.csn < log.csn() || told.digest.is_none())
            && now >= self.resting.1 + REST
            && self.audited.is_none_or(|at| now >= at + AUDIT_EVERY)
            && log.settled_digest().is_some()
    }
}
