//! Who should lead, and how long to wait for disks.
//!
//! Raft keeps a leader for as long as its heartbeats reach a majority, and they need no disk. So each node
//! reports its [`Fitness`], and a leader hands over to one that is fitter. The measure is the same whoever
//! leads, so the lead does not pass back and forth.
//!
//! No fixed time tells a slow disk from a hung one. A disk is judged by the site's *pace*: the delay of the
//! quickest majority, which is what any decision has to wait for. Storage that the nodes share may stall while
//! only one of them is writing, so the others then try their disks too.
//!
//! None of this bears on safety. It only says when to ask Raft for an election, and when to ask again.

use std::cmp::Ordering;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use hawser_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::admission::{Report, Standing};
use crate::delay::LONGEST_REMEMBERED;
use crate::membership::is_voter;
use crate::node::Node;
use crate::types::Raft;

const PERIOD: Duration = Duration::from_millis(100);

/// A step of the protocol may need a sync on each of two nodes, and each may have to wait for one before it.
pub(crate) const SYNCS_PER_STEP: u32 = 4;

/// A node is stuck once its disk has kept it waiting this much longer than a step takes at the site's pace.
const STUCK_AFTER: Duration = Duration::from_secs(5);

/// Nodes try their disks this often while another's wait grows, from this length on.
const TRY_DISK_EVERY: Duration = Duration::from_secs(1);
/// A longer wait than this has been judged, and the other disks are left in peace.
const TRY_DISK_UNTIL: Duration = Duration::from_secs(60);

/// Nodes learn of a change at different times, so a difference counts once it has been seen this often in a
/// row. Counting rather than timing means that a pause of this node adds nothing.
const LOOKS_TO_GIVE_WAY: i32 = 30;
const LOOKS_TO_PASS_OVER: i32 = 10;

/// How well a node could lead. The first field counts most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Fitness {
    /// Its disk neither refuses writes nor hangs.
    pub writes: bool,
    /// How many other members it hears, and is heard by. Only those can be served by it.
    pub in_touch: usize,
}

/// The pace of a site with so many `voters`, given the `delays` of those that can vote now.
fn pace(mut delays: Vec<Duration>, voters: usize) -> Duration {
    delays.sort();
    delays.get(voters / 2).or(delays.last()).copied().unwrap_or_default()
}

fn is_stuck(waited: Duration, pace: Duration) -> bool {
    waited > STUCK_AFTER + SYNCS_PER_STEP * pace
}

/// For how many looks in a row another node has been fitter than this one or, if negative, less fit.
fn extend(streak: i32, other: Ordering) -> i32 {
    match other {
        Ordering::Greater => streak.max(0).saturating_add(1),
        Ordering::Equal => 0,
        Ordering::Less => streak.min(0).saturating_sub(1),
    }
}

/// Decides when a trusted node may campaign, and when it hands the lead over.
pub(crate) async fn watch(node: &Node, raft: &Raft) -> Infallible {
    let (mut vote, mut voted_at) = (node.report().vote, None);
    loop {
        let own = node.report();
        if std::mem::replace(&mut vote, own.vote) != own.vote {
            voted_at = Some(Instant::now());
        }
        // Raft's own timer would begin a new election before slow disks had finished the last.
        let pace = node.link.peers.lock().pace;
        let is_electing = voted_at.is_some_and(|at| at.elapsed() < SYNCS_PER_STEP * pace);
        raft.runtime_config().elect(own.fitness.writes && !is_electing);

        let streaks = {
            let mut peers = node.link.peers.lock();
            let streak = |(id, report): (u64, Report)| {
                let earlier = peers.streaks.get(&id).copied().unwrap_or(0);
                (id, extend(earlier, report.fitness.cmp(&own.fitness)))
            };
            peers.streaks = peers.reports().into_iter().map(streak).collect();
            peers.streaks.clone()
        };
        let is_fitter = |id| !own.fitness.writes || streaks.get(&id) >= Some(&LOOKS_TO_GIVE_WAY);
        if own.leading
            && let Some(heir) = node.hand_over(is_fitter).await
        {
            let why = if own.fitness.writes { "reaches more of the site" } else { "can write its disk" };
            tracing::warn!("handing the lead over to node {heir}, which {why}");
            node.link.peers.lock().streaks.clear();
        }
        tokio::time::sleep(PERIOD).await;
    }
}

/// Keeps the pace true while a node is being judged by it. An idle disk would pass for a quick one.
///
/// A batch that takes long to execute is not held against the leader, since it would on any node. But the disk may be the cause, so that is tried.
pub(crate) async fn try_disk(node: &Node) -> Infallible {
    let mut earlier = Duration::ZERO;
    loop {
        tokio::time::sleep(TRY_DISK_EVERY).await;
        let delays = node.link.peers.lock().reports().into_values().map(|report| report.delay);
        let longest = delays.filter(|delay| *delay < TRY_DISK_UNTIL).max().unwrap_or_default();
        let is_in_doubt = longest > earlier.max(TRY_DISK_EVERY) || node.executing.so_far() > TRY_DISK_EVERY;
        if is_in_doubt && node.delay() < TRY_DISK_EVERY {
            node.store.mark_end().await.ok();
        }
        earlier = longest;
    }
}

impl Node {
    /// How long this node has been waiting for its disk, to write the log, to apply it, or for anything else.
    fn waited(&self) -> Duration {
        self.store.writer().delay().so_far().max(self.machine.delay.so_far()).max(*self.owner_waited.lock())
    }

    /// How long a request that needs this node's disk must expect to wait.
    pub fn delay(&self) -> Duration {
        self.waited().max(self.store.writer().delay().usual())
    }

    pub fn fitness(&self) -> Fitness {
        let (roster, waited) = (self.roster(), self.waited());
        let peers = self.link.peers.lock();
        let hears_me = |id: u64| peers.report(id).is_some_and(|report| report.kin.contains(&self.id()));
        Fitness {
            writes: !self.store.writer().is_stalled() && !is_stuck(waited, peers.pace.max(peers.worst_pace)),
            in_touch: roster.nodes().filter(|(id, _)| hears_me(**id)).count(),
        }
    }

    pub fn measure_pace(&self) {
        let (roster, own, is_waiting) = (self.roster(), self.delay(), self.waited() >= PERIOD);
        let mut peers = self.link.peers.lock();
        let delay = |id| match id == self.id() {
            true => Some(own),
            false => peers.report(id).filter(|it| it.standing == Standing::Trusted).map(|it| it.delay),
        };
        let now = pace(roster.voter_ids().filter_map(delay).collect(), roster.voter_ids().count());
        // The last to come out of a stall that all shared is not stuck. Its own wait is no excuse, though.
        let others = roster.voter_ids().filter(|id| *id != self.id()).filter_map(delay).max();
        let shared = now.min(others.unwrap_or_default()).min(LONGEST_REMEMBERED);
        peers.worst_pace = if is_waiting { peers.worst_pace.max(shared) } else { Duration::ZERO };
        peers.pace = now;
    }

    /// Whether that node would soon hand the lead back.
    pub fn is_less_fit(&self, id: u64) -> bool {
        self.link.peers.lock().streaks.get(&id).is_some_and(|streak| *streak <= -LOOKS_TO_PASS_OVER)
    }

    /// If this node leads, asks the fittest `eligible` voter to. Returns whom it asked.
    pub async fn hand_over(&self, eligible: impl Fn(u64) -> bool) -> Option<NodeId> {
        let raft = self.raft().filter(|_| self.is_leading())?;
        let (roster, purged) = (self.roster(), { self.store.log().head.purged });
        let mut heirs = self.link.peers.lock().reports();
        // One that is being sent a snapshot cannot take over, and an election would start that afresh.
        heirs.retain(|id, it| eligible(*id) && is_voter(&roster, *id) && it.is_sound() && it.last >= purged);
        let (heir, _) = heirs.into_iter().max_by_key(|(_, report)| (report.fitness, report.last))?;
        raft.trigger().transfer_leader(heir).await.ok().map(|()| NodeId(heir))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the first of some nodes, which have waited so many seconds, is stuck.
    fn is_first_stuck(seconds: &[u64], voters: usize) -> bool {
        let delays = Vec::from_iter(seconds.iter().map(|&seconds| Duration::from_secs(seconds)));
        is_stuck(delays[0], pace(delays, voters))
    }

    #[test]
    fn a_node_is_stuck_only_if_a_majority_is_far_quicker() {
        assert!(is_first_stuck(&[6, 0, 0], 3) && is_first_stuck(&[60, 3, 3], 3));
        assert!(is_first_stuck(&[6, 6, 0, 0, 0], 5));
        assert!(!is_first_stuck(&[4, 0, 0], 3), "a hiccup");
        assert!(!is_first_stuck(&[60, 50, 0], 3), "the storage that they share is slow");
        assert!(!is_first_stuck(&[60, 0], 3) && !is_first_stuck(&[60], 1), "the site needs it");
    }

    #[test]
    fn a_difference_counts_only_while_it_lasts() {
        use Ordering::{Equal, Greater, Less};
        let after = |looks: &[Ordering]| looks.iter().copied().fold(0, extend);
        assert_eq!(after(&[Greater, Greater, Equal, Greater]), 1);
        assert_eq!(after(&[Greater, Greater, Less, Less]), -2);
    }
}
