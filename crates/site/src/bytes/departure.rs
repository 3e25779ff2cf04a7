//! The writes that programs have staged on a node that is being removed.
//!
//! **A running node is removed only after it has saved them, and takes no more until the removal is made or called off.**
//! Once it is no member it could save nothing.

use std::time::Duration;

use hawser_model::{NodeId, codec};
use hawser_net::Service;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::RETRY;
use super::serve::Give;
use crate::voters::{Change, Proposal};
use crate::{Site, address_of};

/// How long a node has to save them.
const SAVE_DEADLINE: Duration = Duration::from_secs(60);

/// A proposer that is interrupted may leave its request to Raft on the way.
const LINGER: Duration = Duration::from_secs(1);

/// Says that this node is about to be removed.
pub struct Departure {
    site: Site,
    proposal: u64,
    answer: oneshot::Sender<bool>,
}

impl Departure {
    /// Says whether all writes are saved. It returns if the node stays after all, and only then may writes go on.
    pub async fn answer(self, has_saved: bool) {
        let Self { site, proposal, answer } = self;
        _ = answer.send(has_saved);
        while Proposal::load(&site.confirmed().await).is_some_and(|it| it.id == proposal) {
            sleep(RETRY).await;
        }
        sleep(LINGER).await;
        site.confirmed().await;
        site.0.log.refresh_group();
        while site.nodes().iter().all(|node| node.member.id != site.node()) {
            sleep(RETRY).await;
        }
    }
}

impl Site {
    /// For whoever stages programs' writes on this node. No removal of it goes ahead without an answer.
    pub fn departures(&self) -> mpsc::Receiver<Departure> {
        let (sender, departures) = mpsc::channel(1);
        *self.0.keeper.departures.lock() = Some(sender);
        departures
    }

    /// Whether `leaver` has said that all its programs' writes are saved.
    pub(crate) async fn ask_for_last_writes(&self, leaver: NodeId, proposal: u64) -> bool {
        let ask = async {
            if leaver == self.node() {
                return Some(self.save_last_writes(proposal).await);
            }
            let to = self.nodes().iter().find(|node| node.member.id == leaver).map(address_of)?;
            self.ask(&to, Service::Content, codec::encode(&Give::LastWrites(proposal)).into()).await
        };
        timeout(SAVE_DEADLINE, ask).await == Ok(Some(true))
    }

    /// Whether the node that is to be removed is down for this one's neighbours too.
    pub(crate) async fn is_leaver_down_for_all(&self, proposal: u64) -> bool {
        self.ask_all::<bool>(&Give::LastWrites(proposal))
            .await
            .is_some_and(|answers| !answers.contains(&false))
    }

    /// Whether the removal drops no writes that could be saved. A node that stays says so only if it cannot hear the one that goes.
    pub(super) async fn save_last_writes(&self, proposal: u64) -> bool {
        let present = Proposal::load(&self.confirmed().await).filter(|it| it.id == proposal);
        // One that has ended removes nobody.
        let Some(Proposal { change: Change::Remove(leaver), .. }) = present else { return true };
        if leaver != self.node() {
            return !self.nodes_up().contains(&leaver);
        }
        // Then it has no mount that takes writes.
        let Some(departures) = self.0.keeper.departures.lock().clone() else { return true };
        let (answer, answered) = oneshot::channel();
        _ = departures.send(Departure { site: self.clone(), proposal, answer }).await;
        answered.await == Ok(true)
    }
}
