//! Which sites a node could link to, if it were its site's gateway.
//!
//! It finds out by knocking. A site behind a NAT answers no knock, so one that has long been without a link
//! *hails* the nodes that keep refusing it, and they take note.
//! So does one whose links keep closing at once: the answer tells it if it has been retired.

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use hawser_model::SiteId;
use hawser_trust::Peer;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::Keeper;
use super::dial::CONNECT_LIMIT;
use super::thrift::knock;
use crate::greeting::{self, Purpose, Refusal};
use crate::socket::Dial;
use crate::{Net, within};

/// When each site last got through to this node and had no lasting link for it, and with which keys.
#[derive(Default)]
pub(crate) struct Visits(Mutex<HashMap<(SiteId, u32), Instant>>);

impl Visits {
    pub(crate) fn note(&self, peer: Peer) {
        self.0.lock().insert((peer.site, peer.generation), Instant::now());
    }
}

impl Net {
    /// Whether `site` has hailed this node within `period`, or had a link to it that closed at once.
    /// Keys that are [distrusted](Self::distrust) do not count.
    pub fn was_visited_by(&self, site: SiteId, period: Duration) -> bool {
        let oldest_keys = self.shared.distrusted.lock().get(&site).copied().unwrap_or(0);
        let visits = self.shared.visits.0.lock();
        visits.iter().any(|(&(by, keys), at)| by == site && keys >= oldest_keys && at.elapsed() < period)
    }

    /// Whether a node answers at any of `addresses`, be it a gateway or not.
    pub async fn is_answered_at(&self, addresses: Vec<String>) -> bool {
        let ask = |address: String| {
            let names = self.shared.names.clone();
            async move { knock(names.connect(&address, Dial::within(CONNECT_LIMIT)).await?).await }
        };
        let mut answers = JoinSet::from_iter(addresses.into_iter().map(ask));
        while let Some(answer) = answers.join_next().await {
            if matches!(answer, Ok(Ok(_))) {
                return true;
            }
        }
        false
    }
}

impl Keeper {
    pub(super) async fn hail(&self, site: SiteId, address: &str) -> io::Result<()> {
        let connected = self.names.connect(address, self.prompt_dial(site)).await?;
        within(connected.greeting_limit(), async {
            let mut stream = greeting::secure(self.identity.client.clone(), site, connected.tcp).await?;
            greeting::greet(&mut stream, Purpose::Hail).await?;
            let answer = greeting::welcome(&mut stream).await;
            if let Err(error) = &answer
                && let Some(&Refusal::Retired(tenure)) =
                    error.get_ref().and_then(|cause| cause.downcast_ref())
                && Peer::of(stream.get_ref().1).is_some_and(|node| self.trusts(&node))
            {
                let mut known = self.retirement.lock();
                *known = (*known).max(Some(tenure));
            }
            answer
        })
        .await
    }
}
