//! Periodic work: probing the other nodes, publishing their roles, and keeping the log and restarts short.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use hawser_model::NodeId;
use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use tokio::task::JoinSet;

use crate::admission::Standing;
use crate::error::Stopped;
use crate::group::{Group, Member, NodeStatus, Role, is_majority};
use crate::history::{self, Verdict};
use crate::link::QUICK;
use crate::node::{Node, member};
use crate::outdated;
use crate::peers::DOWN_AFTER;
use crate::types::{Raft, Roster, entry_bytes, founding_of};
use crate::wire::{Probe, Request, Response};

const PERIOD: Duration = Duration::from_millis(100);
/// A leader that no majority has answered for this long falls silent.
const DEAF_AFTER: Duration = Duration::from_millis(900);

/// How many times its usual length the log may grow for a node that lags. The most is a minute of 10,000 saves a second.
const FOR_LAGGARD: RangeInclusive<u64> = 16..=64;
/// Covers the gaps in a transfer, and the time until the receiver's reports show its new position.
const SNAPSHOT_LINGERS: Duration = Duration::from_secs(5);

/// A newcomer is sent a snapshot rather than more entries than this.
const MOST_FOR_NEWCOMER: usize = 500;
const SYNC_PATIENCE: Duration = Duration::from_secs(2);

/// After a power cut, a node applies again what it did in about this long.
const CHECKPOINT_EVERY: Duration = Duration::from_secs(1);

/// Bounds the work of a restart. Purging syncs too, but goes by bytes:
/// a log that is too short to purge can hold hours of changes. Never returns.
pub(crate) async fn keep_checkpoints(node: Arc<Node>) {
    let mut applied = node.machine.index.clone();
    while applied.changed().await.is_ok() {
        tokio::time::sleep(CHECKPOINT_EVERY).await;
        applied.mark_unchanged();
        // The log goes first. A machine that outlives the end of its log has to start that afresh.
        if node.store.mark_end().await.is_ok()
            && let Err(error) = node.machine.checkpoint().await
        {
            // The disk may now lack some of what was applied. A sync meets the same error, and has the machine opened again.
            tracing::warn!("cannot make a checkpoint: {error}");
            if let Some(raft) = node.raft() {
                raft.trigger().snapshot().await.ok();
            }
        }
    }
}

/// Never returns.
pub(crate) async fn watch_peers(node: Arc<Node>) {
    let (mut probes, mut probing) = (JoinSet::new(), BTreeSet::new());
    loop {
        while let Some(Ok(id)) = probes.try_join_next() {
            probing.remove(&id);
        }
        for (id, contact) in node.contacts() {
            if !node.is_outdated() && probing.insert(id) {
                probes.spawn(probe(node.clone(), contact));
            }
        }
        let removed = node.machine.members().removed.contains(&node.id());
        if removed && !node.is_leading() {
            node.stop(Stopped::Removed);
        }
        if let Ok(mut spool) = node.spool.try_lock() {
            spool.drop_if_abandoned();
        }
        if let Ok(mut loan) = node.loan.try_lock() {
            loan.take_if(|loan| loan.is_abandoned());
        }
        node.link.deaf.store(!node.hears_majority(DEAF_AFTER), Ordering::Relaxed);
        if node.store.writer().is_stalled() {
            node.write_failed.notify_waiters();
        }
        node.measure_pace();
        node.publish_group();
        tokio::time::sleep(if node.standing() == Standing::Trusted { PERIOD } else { PERIOD / 4 }).await;
    }
}

async fn probe(node: Arc<Node>, to: Member) -> u64 {
    let asked = Instant::now();
    let (own, progress) = (node.report(), node.machine.progress.borrow().clone());
    let request = Request::Probe(Probe {
        address: node.config.me.address.clone(),
        run: node.run,
        point: progress.point(),
        founding: own.last.and(own.promise()).map(founding_of),
        knows_you: own.roster.get_node(&to.id.0).is_some(),
        is_latest_start: node.claims_latest_start(&progress, to.id),
    });
    let response = node.link.call(&to, &request, QUICK).await;
    if let Some(Response::Fenced(address)) = response {
        node.yield_to_later_start(address);
    } else if let Some(Response::Report { report, ticket, contradicts, removed }) = response {
        let is_rival = contradicts || node.machine.progress.borrow().contradicts(report.point);
        let is_later = report.founding.number() > own.founding.number();
        let (was_rival, rivals) = {
            let mut peers = node.link.peers.lock();
            let was_rival = peers.is_rival(to.id.0);
            peers.note_ticket(to.id.0, ticket);
            peers.note_report(to.id.0, *report, is_rival, asked);
            (was_rival, peers.rivals())
        };
        if is_rival && !was_rival {
            tracing::error!(
                "node {} at {} has applied another history than this one, so one of them has a disk from an earlier \
                 life of the site; if neither gives way by itself, run `hawser recover` on the one to keep",
                to.id,
                to.address
            );
        }
        // In another history it may have been removed, and still belong to this one.
        let verdict =
            if is_rival { history::judge(node.id(), &node.report(), &rivals) } else { Verdict::CarryOn };
        match verdict {
            Verdict::RanApart => {
                let nodes = rivals.values().flat_map(|rival| rival.applied_roster.nodes()).map(member);
                let mut addresses = BTreeSet::from_iter(nodes.chain([to.clone()]).map(|node| node.address));
                addresses.remove(&node.config.me.address);
                let addresses = Vec::from_iter(addresses);
                if let Err(error) = outdated::mark(&node.config.dir, &addresses) {
                    tracing::error!("cannot mark the site log as outdated: {error}");
                }
                node.outdated_by.send_replace(Some(addresses));
            }
            _ if node.is_outdated() => {}
            _ if removed && (!is_rival || is_later || verdict != Verdict::CarryOn) => {
                node.stop(Stopped::Removed)
            }
            // Programs may hold files that the site's history does not have.
            Verdict::GiveWay if node.was_ready.load(Ordering::Acquire) => node.stop(Stopped::Forked),
            Verdict::GiveWay => node.give_way.notify_waiters(),
            Verdict::CarryOn | Verdict::Overlooked => {}
        }
    }
    to.id.0
}

/// The chores of a node that is trusted.
pub(crate) async fn tend(node: &Node, raft: &Raft) -> Infallible {
    loop {
        tokio::time::sleep(PERIOD).await;
        if node.is_leading() {
            node.finish_change(raft).await;
        }
        if let Some(index) = node.purgeable()
            && node.machine.can_sync().await
        {
            // The first syncs the state machine. Raft purges only what that covers, so the second
            // may come to nothing until the next round.
            let synced = raft.metrics().borrow_watched().snapshot.index();
            if synced < Some(index) {
                raft.trigger().snapshot().await.ok();
            }
            raft.trigger().purge_log(index).await.ok();
        }
    }
}

impl Node {
    fn hears_majority(&self, within: Duration) -> bool {
        let roster = self.roster();
        let peers = self.link.peers.lock();
        let answers = |id| id == self.id() || peers.answered_within(id, within);
        roster.get_joint_config().iter().all(|voters| is_majority(voters, answers))
    }

    pub fn publish_group(&self) {
        // Inside the watch's lock, so that an older opinion cannot overwrite a newer one.
        self.group.send_if_modified(|published| {
            let group = self.observe_group();
            group != *published && {
                *published = group;
                true
            }
        });
    }

    fn observe_group(&self) -> Group {
        let own = self.report();
        let leader = self.leader.borrow().map(|leader| leader.node_id);
        // A Raft that waits for its disk does not say that it has been deposed, but its vote does.
        let leader = leader.filter(|&id| id != self.id() || own.leading && self.hears_majority(DOWN_AFTER));
        let peers = self.link.peers.lock();
        let status = |mut member: Member| {
            let id = member.id.0;
            let voter = own.roster.voter_ids().any(|voter| voter == id);
            let report = if id == self.id() { Some(&own) } else { peers.report(id) };
            let role = match report {
                None => Role::Down,
                Some(_) if leader == Some(id) => Role::Leader,
                Some(report)
                    if has_seat([&own.applied_roster, &own.roster], id)
                        && report.is_sound()
                        && report.serves =>
                {
                    Role::Follower
                }
                Some(_) => Role::CatchingUp,
            };
            member.address = peers.address(id).unwrap_or(member.address);
            NodeStatus { member, role, voter, applying: report.is_some_and(|report| report.ready) }
        };
        Group {
            leader: leader.map(NodeId),
            term: own.promise().map_or(0, |promise| promise.term),
            nodes: own.roster.nodes().map(member).map(status).collect(),
            voters: own.roster.get_joint_config().clone(),
        }
    }

    /// Raft sends a newcomer the whole log if it still has the first entry. That has every row as often
    /// as it has changed. Without that entry, it sends a snapshot.
    pub async fn spare_newcomer_the_log(&self, raft: &Raft) {
        let is_whole_and_long = {
            let log = self.store.log();
            log.head.purged.is_none() && log.entries.len() > MOST_FOR_NEWCOMER
        };
        if is_whole_and_long && raft.trigger().snapshot().await.is_ok() {
            let wait = raft.wait(Some(SYNC_PATIENCE));
            wait.metrics(|metrics| metrics.snapshot.index() >= Some(1), "a snapshot").await.ok();
            raft.trigger().purge_log(1).await.ok();
        }
    }

    /// The index up to which to purge, once the log is twice as long as it should be.
    fn purgeable(&self) -> Option<u64> {
        let retain = self.config.retain_bytes;
        if (self.store.log().bytes() as u64) < 2 * retain {
            return None;
        }
        let (roster, applied) = (self.roster(), self.machine.progress.borrow().applied.index()?);
        let peers = self.link.peers.lock();
        let others = roster.nodes().filter(|(id, _)| **id != self.id());
        let needed = others.map(|(id, _)| peers.last_known(*id).next_index()).min().unwrap_or(u64::MAX);
        let sending = peers.snapshot_active.is_some_and(|at| at.elapsed() < SNAPSHOT_LINGERS);
        drop(peers);
        let worth = match sending {
            // The receiver will need all that came since.
            true => u64::MAX,
            false if hawser_reserve::is_far_from_full(&self.config.dir) => {
                self.snapshot_cost.load(Ordering::Relaxed)
            }
            false => 0,
        };
        let limit = worth.clamp(retain * FOR_LAGGARD.start(), retain * FOR_LAGGARD.end());

        let (log, mut kept) = (self.store.log(), 0);
        let (&spare, _) = log.entries.range(..=applied).rev().find(|(_, entry)| {
            kept += entry_bytes(entry) as u64;
            kept > retain
        })?;
        let first = log.head.purged.next_index();
        match (sending || needed >= first) && (log.bytes() as u64) < limit {
            true => (needed > first).then(|| spare.min(needed - 1)),
            false => Some(spare),
        }
    }
}

/// Whether `id` votes before, during and after any change that is under way. Until a newcomer does,
/// a restart of the site would still wait for the node that it replaces.
fn has_seat(rosters: [&Roster; 2], id: u64) -> bool {
    let mut electorates = rosters.into_iter().flat_map(Roster::get_joint_config).peekable();
    electorates.peek().is_some() && electorates.all(|voters| voters.contains(&id))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Membership;

    #[test]
    fn a_replacement_is_no_follower_until_its_predecessor_is_gone_for_good() {
        let roster = |electorates: &[[u64; 3]]| {
            Roster::new(
                None,
                Membership::new_with_defaults(electorates.iter().map(|&ids| ids.into()).collect(), []),
            )
        };
        let (old, joint, new) = (roster(&[[1, 2, 3]]), roster(&[[1, 2, 3], [1, 2, 4]]), roster(&[[1, 2, 4]]));
        let steps = [[&old, &joint], [&joint, &joint], [&joint, &new], [&new, &new]];
        assert_eq!(steps.map(|rosters| has_seat(rosters, 4)), [false, false, false, true]);
        assert_eq!(steps.map(|rosters| has_seat(rosters, 2)), [true; 4]);
    }
}
