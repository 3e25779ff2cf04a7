//! How far each node is behind its site, and so why this one cannot answer when it cannot.
//!
//! Invariant: a node is *behind* if it has yet to apply what another had applied [`BEHIND_AFTER`] ago. That goes by time,
//! since one entry can be a second's work, and a busy site applies thousands in one. A node that was paused for 20 s hears
//! its neighbours at once, and is behind until it has worked those 20 s off.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant, SystemTime};

use hawser_model::NodeId;
use hawser_site::Role;

use crate::serve::Node;
use crate::{Alarm, AlarmKind};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Less than a report waits for a majority, so that a node which is too far behind for that is known to be.
const BEHIND_AFTER: Duration = Duration::from_secs(3);

/// Longer than a restart takes.
const DOWN_AFTER: Duration = Duration::from_secs(30);

/// The index that the site's foremost node had applied at some moment.
#[derive(Clone, Copy)]
struct Front {
    index: u64,
    at: Instant,
}

/// What this node has seen of its site's progress.
#[derive(Default)]
pub(crate) struct Lag {
    /// Oldest first. Only the first is older than [`BEHIND_AFTER`].
    fronts: VecDeque<Front>,
    /// The next that this node is to reach.
    goal: Option<Front>,
    /// The moment of the last that it did.
    reached: Option<SystemTime>,
    /// The addresses of the nodes that do not answer, and since when.
    down: BTreeMap<String, Instant>,
}

impl Lag {
    fn note(&mut self, front: Front, applied_here: u64) {
        self.fronts.push_back(front);
        while self.fronts.get(1).is_some_and(|next| front.at - next.at >= BEHIND_AFTER) {
            self.fronts.pop_front();
        }
        let is_reached = |it: &mut Front| it.index <= applied_here;
        if let Some(reached) = Some(front).take_if(is_reached).or(self.goal.take_if(is_reached)) {
            self.reached = Some(SystemTime::now() - reached.at.elapsed());
        }
        self.goal.get_or_insert(front);
    }

    fn note_down(&mut self, nodes: impl Iterator<Item = String>) {
        let since = |node: &String| self.down.get(node).copied().unwrap_or_else(Instant::now);
        self.down = nodes.map(|node| (node.clone(), since(&node))).collect();
    }

    fn is_behind(&self, applied: u64, now: Instant) -> bool {
        self.fronts.iter().any(|front| now - front.at >= BEHIND_AFTER && applied < front.index)
    }

    /// The latest moment of which this node is known to show all that the site had.
    pub(crate) fn current_at(&self) -> Option<SystemTime> {
        self.reached
    }
}

impl Node {
    /// Never returns.
    pub(crate) async fn watch_lag(&self) {
        loop {
            let applied = self.site.log().applied_by_each();
            if self.site.leader().is_some()
                && let Some((&index, &here)) = applied.values().max().zip(applied.get(&self.identity.node))
            {
                self.lag.lock().note(Front { index, at: Instant::now() }, here);
            }
            let down = self.site.nodes().into_iter().filter(|node| node.role == hawser_site::Role::Down);
            self.lag.lock().note_down(down.map(|node| node.member.address));
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    pub(crate) fn down_alarms(&self) -> Vec<Alarm> {
        let lag = self.lag.lock();
        let down = lag.down.iter().filter(|(_, since)| since.elapsed() >= DOWN_AFTER);
        let message =
            |node| format!("the node {node} is down. Start it, or replace it and run `hawser node remove`");
        down.map(|(node, _)| AlarmKind::NodeDown.because(message(node))).collect()
    }

    /// The nodes that are behind, each with the number of entries.
    pub(crate) fn nodes_behind(&self) -> BTreeMap<NodeId, u64> {
        let (applied, lag) = (self.site.log().applied_by_each(), self.lag.lock());
        let front = applied.values().copied().max().unwrap_or(0);
        let behind =
            applied.into_iter().filter(|(_, index)| *index < front && lag.is_behind(*index, Instant::now()));
        behind.map(|(node, index)| (node, front - index)).collect()
    }

    /// Why the site has not confirmed that this node is current.
    pub(crate) fn why_unusable(&self) -> Alarm {
        let up = self.site.nodes().into_iter().filter(|node| node.role != Role::Down);
        if !self.site.log().is_majority(&Vec::from_iter(up.map(|node| node.member.id))) {
            AlarmKind::NoMajority.because("this node cannot reach a majority of its site")
        } else if let Some(entries) = self.nodes_behind().get(&self.identity.node)
            && self.site.leader().is_some()
        {
            AlarmKind::Behind.because(format!(
                "this node reaches a majority of its site, but is {entries} log entries behind"
            ))
        } else {
            AlarmKind::NoMajority.because("this site's nodes answer, but no majority of them is working")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_behind_by_time_and_not_by_count() {
        let (mut lag, start) = (Lag::default(), Instant::now());
        let at = |second| start + Duration::from_secs(second);
        (1..=20).for_each(|second| lag.note(Front { index: second * 10_000, at: at(second) }, 0));
        assert!(!lag.is_behind(170_000, at(20)) && lag.is_behind(169_999, at(20)));
        assert!(lag.is_behind(199_999, at(23)) && !lag.is_behind(200_000, at(23)));
        assert!(lag.fronts.len() == 4 && lag.current_at().is_none());
        lag.note(Front { index: 210_000, at: at(21) }, 10_000);
        assert!(lag.current_at().is_some());
    }
}
