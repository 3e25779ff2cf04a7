//! Why two sites that have a link trade nothing. Both ends know it.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::SiteId;
use serde::{Deserialize, Serialize};

use super::{Exchange, Message};
use crate::Log;

/// A link that was dropped is opened again well within this, unless the site has gone out of reach.
const REMEMBERED_FOR: Duration = Duration::from_secs(300);

/// A peer's reason is shown to people, so it is cut to this many characters.
const MAX_REASON: usize = 400;

/// Why nothing is traded with a site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Impasse {
    /// See the message.
    #[error("its commit log has forked from ours, and one of the two has yet to adopt the other's state")]
    Fork,
    /// See the message.
    #[error(
        "one of the two sites is older than the log that the other keeps, and has yet to adopt its state"
    )]
    Gap,
    /// See the message.
    #[error("this site refuses what it sends, since {0}")]
    RefusedHere(String),
    /// See the message.
    #[error("it refuses what this site sends, and says: {0}")]
    RefusedThere(String),
}

/// The last reason for which a link between two sites was dropped. It outlasts the link.
pub(super) struct Refusal {
    is_ours: bool,
    reason: String,
    at: Duration,
}

impl Exchange {
    /// The sites with which nothing is traded, although they can be reached.
    pub fn impasses(&self, now: Duration) -> BTreeMap<SiteId, Impasse> {
        let recent = |(site, refusal): &(&SiteId, &Refusal)| {
            self.peers.contains_key(site) || now < refusal.at + REMEMBERED_FOR
        };
        let refusals = self.refusals.iter().filter(recent).map(|(site, Refusal { is_ours, reason, .. })| {
            (
                *site,
                if *is_ours {
                    Impasse::RefusedHere(reason.clone())
                } else {
                    Impasse::RefusedThere(reason.clone())
                },
            )
        });
        let rifts = self.peers.iter().filter_map(|(site, peer)| {
            Some((*site, if peer.rift.as_ref()?.is_fork { Impasse::Fork } else { Impasse::Gap }))
        });
        rifts.chain(refusals).collect()
    }

    /// The link to `site` is being dropped because of something that it sent. The next link will say so.
    pub fn handle_refusal(&mut self, now: Duration, site: SiteId, reason: String) {
        self.refusals.insert(site, Refusal { is_ours: true, reason, at: now });
        self.peers.entry(site).and_modify(|peer| peer.rest = None);
    }

    /// Like a refusal, but the link stays up. Its batches will be ignored for as long as it does.
    pub fn handle_pause(&mut self, now: Duration, site: SiteId, reason: String) {
        self.peers.get_mut(&site).into_iter().for_each(|peer| peer.is_paused = true);
        self.handle_refusal(now, site, reason);
    }

    pub(super) fn handle_complaint(&mut self, site: SiteId, reason: Option<String>) {
        let Some(peer) = self.peers.get_mut(&site) else { return };
        peer.has_complained = reason.is_some();
        if let Some(reason) = reason.filter(|_| self.refusals.get(&site).is_none_or(|it| !it.is_ours)) {
            let reason = reason.chars().filter(|char| !char.is_control()).take(MAX_REASON).collect();
            self.refusals.insert(site, Refusal { is_ours: false, reason, at: peer.connected });
        }
    }

    /// A refusal is over once the site that made it has all that the other has offered since.
    pub(super) fn poll_complaint(&mut self, log: &Log, site: SiteId) -> Option<Message> {
        let peer = self.peers.get_mut(&site)?;
        if let Some((refusal, heard)) = self.refusals.get(&site).zip(peer.heard.as_ref()) {
            let has_all = || !peer.is_paused && heard.csn <= log.csn() && log.held().covers(&heard.held);
            if if refusal.is_ours { has_all() } else { !peer.has_complained } {
                self.refusals.remove(&site);
            }
        }
        let reason = self.refusals.get(&site).filter(|it| it.is_ours).map(|it| it.reason.clone());
        (std::mem::replace(&mut peer.knows_complaint, reason.is_some()) != reason.is_some())
            .then_some(Message::Refused(reason))
    }
}
