//! A node's life: be admitted, run Raft, and start over whenever the state machine fails.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_model::NodeId;
use openraft::async_runtime::WatchReceiver;
use openraft::{ServerState, SnapshotPolicy};
use tokio::sync::mpsc;

use crate::admission::{self, Floors, Standing};
use crate::link::Network;
use crate::node::Node;
use crate::recovery::Order;
use crate::sequencer::{self, Proposed};
use crate::types::{Raft, Vote};
use crate::wal::Record;
use crate::{fitness, upkeep};

const PERIOD: Duration = Duration::from_millis(10);
const REOPEN_AFTER: Duration = Duration::from_millis(500);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);
/// How long a node listens first, if it hears none that is running already. The disks of all that it knows may be
/// copies from before the site grew, and then the others are calling. Toward a machine that was off, their attempts come once a second.
pub const LISTEN_ALONE: Duration = Duration::from_millis(2500);
/// The same for a site that has only just been founded.
const LISTEN_NEW: Duration = Duration::from_millis(400);
/// How long a majority that [trusts its disks](crate::trust) still waits for the rest, whose word is the better one.
const WAIT_FOR_ALL: Duration = Duration::from_secs(5);

fn raft_config() -> Arc<openraft::Config> {
    let config = openraft::Config {
        cluster_name: "site".into(),
        // A follower waits out a lease of the maximum and then one timeout: 0.8 to 1 s of silence.
        // That leaves room for a second round within two seconds.
        heartbeat_interval: 100,
        election_timeout_min: 300,
        election_timeout_max: 500,
        enable_pre_vote: Some(true),
        // Turned on once the node is trusted.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // Safe here because of the restart rule.
        allow_log_reversion: Some(true),
        // Installing a snapshot must not stop the node from answering heartbeats. The backlog is
        // ranges of a log that is in memory anyway.
        enable_unbounded_state_machine_buffer: Some(true),
        backoff: Some("20ms 40ms ...200ms".into()),
        // `upkeep` purges, by bytes.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        ..Default::default()
    };
    Arc::new(config.validate().expect("the settings are constants"))
}

/// Never returns.
pub(crate) async fn run(
    node: Arc<Node>,
    mut orders: mpsc::Receiver<Order>,
    mut proposed: mpsc::Receiver<Proposed>,
) {
    let mut order: Option<Order> = None;
    loop {
        let outcome = async {
            if node.machine.is_astray().await? || node.is_at_odds_with_leader() {
                node.borrow_leaders_snapshot().await?;
            }
            node.align_log().await?;
            node.drop_applied_commands().await?;
            if let Some(Order { plan, done }) = order.take() {
                node.take_over(&plan).await?;
                done.send(()).ok();
            }
            tokio::select! {
                Some(order) = orders.recv() => Ok(Some(order)),
                () = node.give_way.notified() => node.stand_aside(&mut orders).await,
                ended = node.take_part(&mut proposed) => ended.map(|()| None),
            }
        };
        let outcome: io::Result<Option<Order>> = outcome.await;
        node.stop_raft().await;
        match outcome {
            Ok(next) => order = next,
            Err(error) => {
                tracing::error!("this node has stopped applying the site log, and will keep trying: {error}");
                node.write_failed.notify_waiters();
                tokio::time::sleep(REOPEN_AFTER).await;
            }
        }
        while let Err(error) = node.machine.open().await {
            tracing::debug!("cannot reopen the state machine yet: {error}");
            node.write_failed.notify_waiters();
            tokio::time::sleep(REOPEN_AFTER).await;
        }
        node.ready.send_replace(false);
    }
}

impl Node {
    /// Keeps a history that the site has gone on without, until the owner has got its commands out or a recovery chooses it.
    async fn stand_aside(&self, orders: &mut mpsc::Receiver<Order>) -> io::Result<Option<Order>> {
        *self.standing.lock() = Standing::Asking;
        self.stop_raft().await;
        // Nobody is left to say which of the last entries a majority had acknowledged.
        self.apply_whole_log().await?;
        // If there was nothing left to apply, the owner would see no rows, and so nothing to deliver.
        self.machine.commit_nothing().await?;
        self.is_contradicted.send_replace(true);
        let mut is_contradicted = self.is_contradicted.subscribe();
        let order = tokio::select! {
            Some(order) = orders.recv() => Some(order),
            _ = is_contradicted.wait_for(|it| !it) => None,
        };
        self.is_contradicted.send_replace(false);
        if order.is_none() {
            self.drop_history().await?;
        }
        Ok(order)
    }

    /// Makes this a node with an empty disk, but for its vote. After a crash half-way it is still a rival.
    async fn drop_history(&self) -> io::Result<()> {
        tracing::warn!("this node drops what it has applied, and will catch up from the others");
        self.store.write(vec![Record::Incomplete(true), Record::Reset(None)]).await?;
        self.machine.clear().await?;
        self.machine.open().await?;
        self.link.peers.lock().forget_reports();
        Ok(())
    }

    /// Makes the log one that the state machine can carry on from.
    async fn align_log(&self) -> io::Result<()> {
        self.machine.clear_if_new().await?;
        let applied = self.machine.progress.borrow().applied;
        let (continues, last) = {
            let log = self.store.log();
            (log.continues(applied), log.last())
        };
        let mut records = Vec::new();
        if !continues {
            self.machine.sync().await?;
            records.push(Record::Reset(applied));
            if last > applied {
                tracing::warn!("the state machine has lost entries that the log no longer holds");
                *self.standing.lock() = Standing::Asking;
                records.push(Record::Incomplete(true));
            }
        }
        // A log that was set aside took the vote with it.
        if let Some(applied) = applied
            && self.store.log().head.vote.is_none_or(|vote| vote.leader_id < applied.leader_id)
        {
            records.push(Record::Vote(Vote::new(applied.leader_id.term, applied.leader_id.node_id)));
        }
        // Written even if empty, since a new Raft takes all that it finds in the log for durable.
        self.store.write(records).await
    }

    /// Returns only if something fails, or this node must take the leader's rows.
    async fn take_part(self: &Arc<Self>, proposed: &mut mpsc::Receiver<Proposed>) -> io::Result<()> {
        if self.standing() == Standing::Asking {
            self.be_admitted().await?;
        }
        let network = Network(self.link.clone());
        let raft = Raft::new(self.id(), raft_config(), network, self.store.clone(), self.machine.clone());
        let raft = raft.await.map_err(io::Error::other)?;
        *self.raft.lock() = Some(raft.clone());
        let chores = async {
            self.catch_up().await;
            if self.roster().voter_ids().eq([self.id()]) {
                raft.trigger().elect(false).await.ok();
            }
            tokio::join!(fitness::watch(self, &raft), fitness::try_disk(self), upkeep::tend(self, &raft)).0
        };
        tokio::select! {
            never = chores => match never {},
            error = self.follow_leadership(&raft) => Err(error),
            error = sequencer::run(self, &raft, proposed) => Err(error),
            () = self.until_at_odds_with_leader() => Ok(()),
        }
    }

    fn floors(&self, started: Instant) -> Option<Floors> {
        let mut reports = self.link.peers.lock().settled_reports();
        reports.insert(self.id(), self.report());
        admission::speak_for_replaced(&mut reports, |id| match id == self.id() {
            true => Some(self.config.me.address.clone()),
            false => self.link.peers.lock().address(id),
        });
        admission::floors(self.id(), &reports, started.elapsed() > WAIT_FOR_ALL)
    }

    async fn be_admitted(&self) -> io::Result<()> {
        let (started, mut complained) = (Instant::now(), Instant::now());
        let floors = loop {
            let unheard = || {
                let (mut contacts, reports) = (self.contacts(), self.link.peers.lock().settled_reports());
                contacts.retain(|id, _| !reports.contains_key(id));
                contacts.into_keys().map(NodeId).collect::<Vec<_>>()
            };
            let reports = self.link.peers.lock().settled_reports();
            let is_first = self.roster().voter_ids().eq([self.id()])
                || reports.values().all(|report| report.standing == Standing::Asking);
            let is_new = self.store.log().last().is_some_and(|last| last.index == 0);
            let listen = if is_new && unheard().is_empty() { LISTEN_NEW } else { LISTEN_ALONE };
            if let Some(floors) = self.floors(started).filter(|_| !is_first || started.elapsed() > listen) {
                let Some(lender) = self.lender() else { break floors };
                self.borrow_snapshot(lender).await?;
                self.align_log().await?;
                self.drop_applied_commands().await?;
                continue;
            }
            if complained.elapsed() > COMPLAIN_EVERY {
                complained = Instant::now();
                tracing::warn!(
                    "this node cannot yet be sure that its disk is up to date, and has not heard from {:?}; \
                     start the missing nodes or, if they or their data are lost for good, run `hawser recover`",
                    unheard()
                );
            }
            tokio::time::sleep(PERIOD).await;
        };
        tracing::info!("admitted: {floors:?}");
        self.link.peers.lock().note_cold(floors.cold_from);
        if let Some(promise) = floors.promise.filter(|_| floors.promise > self.report().promise()) {
            self.store.write(vec![Record::Vote(Vote::new(promise.term, promise.node_id))]).await?;
        }
        *self.standing.lock() = Standing::CatchingUp { floor: floors.log };
        Ok(())
    }

    async fn catch_up(&self) {
        let started = Instant::now();
        while let Standing::CatchingUp { floor } = self.standing() {
            // Any floor will do. The first may be an entry that died with its leader.
            let floor = self.floors(started).map_or(floor, |floors| floors.log.min(floor));
            if self.store.log().last() >= floor
                && self.store.write(vec![Record::Incomplete(false)]).await.is_ok()
            {
                *self.standing.lock() = Standing::Trusted;
            } else {
                *self.standing.lock() = Standing::CatchingUp { floor };
                tokio::time::sleep(PERIOD).await;
            }
        }
    }

    async fn follow_leadership(&self, raft: &Raft) -> io::Error {
        let mut changes = raft.server_metrics();
        loop {
            let metrics = changes.borrow_watched().clone();
            let (vote, leads) = (metrics.vote, metrics.state == ServerState::Leader);
            let leader =
                (vote.committed && (leads || vote.leader_id.node_id != self.id())).then_some(vote.leader_id);
            if self.leader.send_if_modified(|known| std::mem::replace(known, leader) != leader) {
                if let Some(leader) = leader {
                    tracing::info!("node {} leads the site in term {}", NodeId(leader.node_id), leader.term);
                }
                self.publish_group();
            }
            if changes.changed().await.is_err() {
                let state = raft.metrics().borrow_watched().running_state.clone();
                return state.map_or_else(io::Error::other, |()| io::Error::other("Raft stopped"));
            }
        }
    }

    pub async fn stop_raft(&self) {
        let raft = self.raft.lock().take();
        self.ready.send_replace(false);
        self.leader.send_replace(None);
        if let Some(raft) = raft {
            raft.shutdown().await.ok();
        }
    }
}
