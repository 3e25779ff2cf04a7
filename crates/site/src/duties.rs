//! What the leader does: keep time for drafts, give up dead nodes, and publish addresses.
//!
//! All of it runs on the monotonic clock, and none of it does harm if the node has in fact been
//! deposed.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hawser_model::{FleetChange, NodeId};
use hawser_replica::Command;
use hawser_sitelog::Handling;
use hawser_tree::{Call, DraftInfo};
use tokio::time::{sleep, timeout};

use crate::leases::tenants;
use crate::order::{self, Life, Order, Row};
use crate::{Cargo, Site, or_wait};

/// While drafts are waiting, the log goes no longer than this without bringing time.
const TICK: Duration = Duration::from_millis(50);

const ROLL_CALL: Duration = Duration::from_millis(250);

/// A node is given up after missing this many roll calls in a row: with the time that it takes to count
/// as down, about 10 s. That costs its programs their locks, so it is far longer than an election.
/// Counting rather than timing means that a leader which was itself paused does not find everyone dead.
const MISSED_ROLL_CALLS: u32 = 32;

/// A new leader calls the roll this often itself, whatever it had counted before. So many are also
/// enough for a node that is no longer a member.
const OWN_ROLL_CALLS: u32 = 4;

/// With the time that it takes to give a node up, and to change the leader, this stays within the ten minutes that are promised.
const SHARE_SILENT_AFTER: Duration = Duration::from_secs(300);

/// A flush of content can be of many megabytes, so it may take as long as this many syncs of the log.
const SYNCS_PER_FLUSH: u32 = 3;

/// A node applies about so much of the log in the time that one file adds to a snapshot, and to the sweep that follows it.
const LOG_BYTES_PER_ITEM: u64 = 2048;

impl Site {
    /// Stops waiting for other sites' word on the drafts [in doubt](hawser_tree::DraftInfo::is_in_doubt), if one of them
    /// `matters` to somebody who needs it in the log now.
    pub async fn stop_doubting(&self, matters: impl Fn(&DraftInfo) -> bool) {
        let drafts = self.fresh().await.tree().drafts();
        if drafts.iter().any(|draft| draft.is_in_doubt && matters(draft)) {
            _ = self.execute(Command::ReviewDrafts { has_heard: true }).await;
        }
    }

    pub(crate) async fn do_duties(&self) {
        tokio::join!(
            self.lead_when_elected(),
            self.call_the_roll(),
            self.watch_flushes(),
            self.weigh_snapshots()
        );
    }

    /// Every node's duty, so that one which cannot store bytes does not lead.
    async fn watch_flushes(&self) {
        loop {
            self.0.log.note_disk_wait(self.content().flushing_for() / SYNCS_PER_FLUSH);
            sleep(ROLL_CALL).await;
        }
    }

    /// Also every node's, since any may be leading when one that is away comes back.
    async fn weigh_snapshots(&self) {
        loop {
            let started = Some(self.view()).filter(|view| hawser_replica::is_started(view));
            let items = started.map_or(0, |view| view.tree().totals().items);
            self.0.log.note_snapshot_cost(items.saturating_mul(LOG_BYTES_PER_ITEM));
            sleep(ROLL_CALL).await;
        }
    }

    async fn lead_when_elected(&self) {
        let mut group = self.0.log.group();
        let leads = |leader| leader == Some(self.node());
        loop {
            let elected = group.wait_for(|group| leads(group.leader)).await.map(|group| group.term);
            let term = or_wait(elected).await;
            tokio::select! {
                () = self.lead() => {}
                _ = group.wait_for(|group| !leads(group.leader) || group.term != term) => {}
            }
            self.0.leading.send_replace(false);
        }
    }

    async fn lead(&self) {
        self.submit(Order::Nothing).await;
        self.0.leading.send_replace(true);
        tokio::join!(
            self.tick_drafts(),
            self.look_after_suspended_holds(),
            self.publish_addresses(),
            self.publish_release(),
            self.do_chores(),
            self.watch_for_missing_bytes()
        );
    }

    async fn tick_drafts(&self) {
        loop {
            let rest = TICK.saturating_sub(self.0.published.time_passed_at.lock().elapsed());
            if rest.is_zero() && self.view().tree().needs_ticks() {
                self.submit_as(Order::Nothing, Cargo::default(), Handling::Background).await;
            }
            sleep(if rest.is_zero() { TICK } else { rest }).await;
        }
    }

    /// Followers count too, or each change of leader would give a dead node's locks another ten seconds.
    async fn call_the_roll(&self) {
        let mut missed = HashMap::<NodeId, u32>::new();
        loop {
            sleep(ROLL_CALL).await;
            let (nodes, leads) = (self.nodes(), *self.0.leading.borrow());
            let (lives, tenants, era) = {
                let view = self.view();
                (Row::Life.all::<Life>(&view), tenants(&view), order::era(&view))
            };
            let status = |id: NodeId| nodes.iter().find(|node| node.member.id == id);
            // A follower that cannot hear a tenant is the one with the fault: the leader still renews it.
            let present = |id: NodeId| {
                status(id).is_some_and(|node| node.applying) || !leads && tenants.contains_key(&id)
            };
            missed.retain(|&node, _| !present(node));
            for node in lives.into_iter().map(|(node, _)| NodeId(node)).filter(|&node| !present(node)) {
                tenants.get(&node).into_iter().for_each(|(tenancy, _)| self.evict(*tenancy));
                let count = missed.entry(node).or_default();
                *count = (*count + 1).min(if leads {
                    MISSED_ROLL_CALLS
                } else {
                    MISSED_ROLL_CALLS - OWN_ROLL_CALLS
                });
                let patience = if status(node).is_some() { MISSED_ROLL_CALLS } else { OWN_ROLL_CALLS };
                if leads && *count >= patience {
                    tracing::warn!(%node, "a node is down, stuck or removed: releasing its locks and open files");
                    self.submit(Order::GiveUp { node, era }).await;
                    missed.remove(&node);
                }
            }
        }
    }

    /// Lets other sites have what a node has left unfinished, once it has been silent for long or has been removed.
    async fn look_after_suspended_holds(&self) {
        let mut silent_since = HashMap::<NodeId, Instant>::new();
        loop {
            sleep(4 * ROLL_CALL).await;
            let silent = self.view().tree().silent_writers();
            silent_since.retain(|node, _| silent.contains(node));
            for node in silent {
                if self.nodes().iter().all(|it| it.member.id != node) {
                    self.submit(Order::Replica(Command::NodeGone(node))).await;
                } else if silent_since.entry(node).or_insert_with(Instant::now).elapsed()
                    >= SHARE_SILENT_AFTER
                {
                    self.share_files_of(node).await;
                }
            }
        }
    }

    /// Shares the files of all silent nodes, once each node that holds any has answered or been given up. Returns whether there were any.
    pub async fn share_files_of_absent_nodes(&self) -> bool {
        let is_awaited = |node: NodeId| {
            let view = self.view();
            !view.tree().held_by(node).is_empty() && !view.tree().silent_writers().contains(&node)
        };
        let is_heard_or_given_up = |node| async move {
            while is_awaited(node) && self.answers_in_time(node, self.view().position()).await == Some(false)
            {
                sleep(ROLL_CALL).await;
            }
        };
        let others = self.nodes().into_iter().map(|it| it.member.id).filter(|id| *id != self.node());
        // One that only this node cannot reach is never given up.
        _ = timeout(2 * MISSED_ROLL_CALLS * ROLL_CALL, join_all(others.map(is_heard_or_given_up))).await;
        let (silent, mut has_shared) = (self.fresh().await.tree().silent_writers(), false);
        for node in silent {
            has_shared |= !self.view().tree().held_by(node).is_empty();
            self.share_files_of(node).await;
        }
        has_shared
    }

    /// [Shares](Call::Share) the files that a silent node holds.
    async fn share_files_of(&self, node: NodeId) {
        let held = self.view().tree().held_by(node);
        for ino in held {
            // It can fail only if the file is gone, and its hold with it.
            drop(self.call(0, Call::Share(ino)).await);
        }
    }

    async fn publish_addresses(&self) {
        loop {
            let mut addresses: Vec<_> = self.nodes().into_iter().map(|node| node.member.address).collect();
            addresses.sort();
            addresses.dedup();
            let published = {
                let view = self.view();
                view.tree().member(view.tree().site()).map(|site| site.addresses)
            };
            if published.is_none_or(|published| published != addresses) {
                self.submit(Order::Replica(Command::Fleet(FleetChange::Addresses(addresses)))).await;
            }
            sleep(ROLL_CALL).await;
        }
    }
}
