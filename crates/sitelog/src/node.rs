//! What all of one node's tasks share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use hawser_model::NodeId;
use openraft::BasicNode;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

use crate::admission::{Report, Standing};
use crate::applier::Machine;
use crate::clock::Clock;
use crate::delay::Delay;
use crate::error::Stopped;
use crate::group::{Group, Member};
use crate::handler::Ticket;
use crate::link::Link;
use crate::loan::Loan;
use crate::recovery::Order;
use crate::sequencer::Proposed;
use crate::sitelog::Config;
use crate::snapshot::Spool;
use crate::store::Store;
use crate::types::{LeaderId, Raft, Roster};
use crate::wire::{Request, Response};

/// The pause before asking a leader again.
const RETRY_AFTER: Duration = Duration::from_millis(20);

pub(crate) struct Node {
    pub config: Config,
    /// Random, and new at each start.
    pub run: u64,
    pub store: Store,
    pub machine: Machine,
    pub link: Arc<Link>,

    pub standing: Mutex<Standing>,
    /// Whether its disk has the mark of [`crate::trust`].
    pub is_marked: AtomicBool,
    /// Tells the supervisor that the site has gone on with another history.
    pub give_way: tokio::sync::Notify,
    /// See [`SiteLog::contradicted`](crate::SiteLog::contradicted).
    pub is_contradicted: watch::Sender<bool>,
    /// See [`SiteLog::later_start_at`](crate::SiteLog::later_start_at).
    pub later_start_at: Mutex<Option<String>>,
    /// See [`SiteLog::outdated_by`](crate::SiteLog::outdated_by).
    pub outdated_by: watch::Sender<Option<Vec<String>>>,
    /// `None` until the node is admitted, and while its state machine is failing.
    pub raft: Mutex<Option<Raft>>,
    /// The leader that the running Raft follows, or is.
    pub leader: watch::Sender<Option<LeaderId>>,
    /// Whether the state machine holds all that this run has acknowledged, and all before that.
    pub ready: watch::Sender<bool>,
    /// Whether it has been ready at any time in this run.
    pub was_ready: AtomicBool,
    /// Set by [`SiteLog::serve`](crate::SiteLog::serve).
    pub serves: AtomicBool,
    /// Each call of [`SiteLog::promote`](crate::SiteLog::promote) that is waiting holds a clone.
    pub promotions: Arc<()>,
    /// Set by [`SiteLog::note_disk_wait`](crate::SiteLog::note_disk_wait).
    pub owner_waited: Mutex<Duration>,
    /// Set by [`SiteLog::note_snapshot_cost`](crate::SiteLog::note_snapshot_cost).
    pub snapshot_cost: AtomicU64,
    pub group: watch::Sender<Group>,
    pub stopped: watch::Sender<Option<Stopped>>,

    pub ticket: tokio::sync::RwLock<Ticket>,
    pub proposals: mpsc::Sender<Proposed>,
    /// Times the batches that this node executes.
    pub executing: Arc<Delay>,
    pub clock: parking_lot::Mutex<Clock>,
    pub spool: Arc<tokio::sync::Mutex<Spool>>,
    /// See [`SiteLog::write_failed`](crate::SiteLog::write_failed).
    pub write_failed: tokio::sync::Notify,
    pub loan: tokio::sync::Mutex<Option<Loan>>,
    /// Held by the leader for the length of a change of membership.
    pub changing: tokio::sync::Mutex<()>,
    pub recoveries: mpsc::Sender<Order>,
}

pub(crate) fn member((&id, node): (&u64, &BasicNode)) -> Member {
    Member { id: NodeId(id), address: node.addr.clone() }
}

impl Node {
    pub fn id(&self) -> u64 {
        self.config.me.id.0
    }

    pub fn raft(&self) -> Option<Raft> {
        self.raft.lock().clone()
    }

    pub fn standing(&self) -> Standing {
        *self.standing.lock()
    }

    pub fn is_outdated(&self) -> bool {
        self.outdated_by.borrow().is_some()
    }

    pub fn is_leading(&self) -> bool {
        self.leader.borrow().is_some_and(|leader| leader.node_id == self.id())
    }

    /// The newest membership, committed or not.
    pub fn roster(&self) -> Roster {
        let members = self.machine.members();
        self.store.log().roster(&members.roster).clone()
    }

    /// Whether the site has no other node, not even one in an entry that is still uncommitted.
    pub fn is_alone(&self) -> bool {
        let members = self.machine.members();
        let only_me = |roster: &Roster| roster.nodes().map(|(id, _)| *id).eq([self.id()]);
        only_me(&members.roster)
            && self.store.log().roster(&members.roster).log_id() == members.roster.log_id()
    }

    /// Read from the store and not from Raft, which may be stopped, or stuck behind a full disk.
    pub fn report(&self) -> Report {
        // First, because what follows is only as good as the standing that the node already had.
        let (standing, leader, ready) = (self.standing(), *self.leader.borrow(), *self.ready.borrow());
        let (cold_from, kin) = {
            let peers = self.link.peers.lock();
            (peers.cold_from, peers.kin())
        };
        let (fitness, delay) = (self.fitness(), self.delay());
        let progress = self.machine.progress.borrow().clone();
        let members = &progress.members;
        let log = self.store.log();
        Report {
            run: self.run,
            standing,
            incomplete: log.head.incomplete,
            ready: ready && fitness.writes,
            serves: self.serves.load(Ordering::Relaxed),
            leading: log.head.vote.is_some_and(|vote| {
                vote.committed && Some(vote.leader_id) == leader && vote.leader_id.node_id == self.id()
            }),
            vote: log.head.vote,
            last: log.last(),
            roster: log.roster(&members.roster).clone(),
            applied_roster: members.roster.clone(),
            cold_from,
            founding: progress.founding(),
            point: progress.point(),
            kin,
            fitness,
            delay,
            upgraded_at: progress.upgraded_at,
            trusts_disk: self.is_marked.load(Ordering::Relaxed),
        }
    }

    /// The address of every other node that this one knows of, or has been told of.
    pub fn contacts(&self) -> BTreeMap<u64, Member> {
        let (members, roster) = (self.machine.members(), self.roster());
        let mut contacts = self.link.transport.strays();
        if !self.was_ready.load(Ordering::Relaxed) {
            contacts.extend(self.config.seeds.iter().cloned());
        }
        let peers = self.link.peers.lock();
        for report in peers.reports().values() {
            contacts.extend(report.applied_roster.nodes().chain(report.roster.nodes()).map(member));
        }
        contacts.extend(members.roster.nodes().chain(roster.nodes()).map(member));
        contacts.extend(peers.addresses().map(|(id, address)| Member { id: NodeId(id), address }));
        contacts.retain(|contact| contact.id.0 != self.id() && !members.removed.contains(&contact.id.0));
        contacts.into_iter().map(|contact| (contact.id.0, contact)).collect()
    }

    /// Keeps the first reason.
    pub fn stop(&self, reason: Stopped) {
        self.stopped.send_if_modified(|stopped| stopped.is_none() && stopped.replace(reason).is_none());
    }

    pub async fn until_stopped(&self) -> Stopped {
        let mut stopped = self.stopped.subscribe();
        stopped.wait_for(Option::is_some).await.ok().and_then(|reason| *reason).unwrap_or(Stopped::ShutDown)
    }

    pub async fn unless_stopped<T>(&self, work: impl Future<Output = T>) -> Result<T, Stopped> {
        tokio::select! {
            biased;
            reason = self.until_stopped() => Err(reason),
            outcome = work => Ok(outcome),
        }
    }

    /// Asks whoever leads, for as long as it takes. A new leader is asked at once, without waiting
    /// for the old one to answer.
    pub async fn ask_leader(self: &Arc<Self>, request: &Request) -> Response {
        let mut leaders = self.leader.subscribe();
        loop {
            let leader = *leaders.borrow_and_update();
            let attempt = async {
                let response = match leader {
                    None => std::future::pending().await,
                    Some(leader) if leader.node_id == self.id() => {
                        self.lead(self.id(), request.clone()).await
                    }
                    Some(leader) => match self.roster().get_node(&leader.node_id) {
                        Some(node) => self.link.call_slow(&member((&leader.node_id, node)), request).await,
                        None => None,
                    },
                };
                match response {
                    None | Some(Response::Busy | Response::Removed) => {
                        tokio::time::sleep(RETRY_AFTER).await;
                        None
                    }
                    response => response,
                }
            };
            tokio::select! {
                response = attempt => if let Some(response) = response { return response },
                _ = leaders.changed() => {}
            }
        }
    }
}

#[cfg(test)]
mod tests;
