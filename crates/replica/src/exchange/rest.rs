//! Which links are worth polling.
//!
//! A link whose last poll found nothing *rests*, until something that the poll went by has changed. So when the log
//! grows at an office with 99 links, only the primary's is polled: the other peers hear the news from the primary too.
//!
//! Whatever is in no hurry, such as an audit, is left to a poll that each link gets once a second.

use std::time::Duration;

use hawser_model::SiteId;

use super::{Exchange, Peer};
use crate::log::Head;
use crate::{Log, Term};

const LONGEST_REST: Duration = Duration::from_secs(1);

/// What ends a link's rest, besides the time, a message from its peer, and a change in this site's [`Role`].
#[derive(Clone, Copy, Default)]
pub(super) enum Heeds {
    Nothing,
    Log,
    /// It waits for other links, or for a rift to close.
    #[default]
    Everything,
}

pub(super) struct Rest {
    until: Duration,
    role: Role,
    head: Head,
}

/// What every peer is told of.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Role {
    reaches_primary: bool,
    hub: Option<SiteId>,
    committing: bool,
    term: Term,
    has_diverged: bool,
    fence: Term,
}

impl Exchange {
    /// The peers for which [`Self::poll_message`] may have something. Ask when the log or a link has changed,
    /// and ten times a second.
    pub fn due(&mut self, now: Duration, log: &Log) -> Vec<SiteId> {
        if self.is_silent(log) {
            return Vec::new();
        }
        let role = self.role(now, log);
        let is_due = |peer: &Peer| {
            let Some(rest) = &peer.rest else { return true };
            let has_news = match peer.heeds {
                Heeds::Nothing => false,
                Heeds::Log => rest.head != log.head,
                Heeds::Everything => true,
            };
            has_news || rest.role != role || now >= rest.until
        };
        self.peers.iter().filter(|(_, peer)| is_due(peer)).map(|(site, _)| *site).collect()
    }

    /// A poll has found nothing for `site`.
    pub(super) fn let_rest(&mut self, now: Duration, log: &Log, site: SiteId) {
        let role = self.role(now, log);
        let Some(peer) = self.peers.get_mut(&site) else { return };
        let timers = [peer.announce_at(), peer.pull_at()].into_iter();
        let until = timers.filter(|at| *at > now).fold(now + LONGEST_REST, Duration::min);
        peer.rest = Some(Rest { until, role, head: log.head });
    }

    fn role(&mut self, now: Duration, log: &Log) -> Role {
        let Head { term, has_diverged, fence, .. } = log.head;
        let (reaches_primary, committing) = (self.reaches_primary(now, log), log.is_committing());
        Role {
            reaches_primary,
            hub: self.hub_in_use(now, reaches_primary, log),
            committing,
            term,
            has_diverged,
            fence,
        }
    }
}
