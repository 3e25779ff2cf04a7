//! Two processes that run as one node, from copies of its disk.
//!
//! **The later start is the node, and the earlier one stops.** A start's number is the serial of its first batch, which is above
//! all that earlier runs have used. From then on the log takes no batch from those: see [`crate::state`].
//!
//! Say that node 1 is cut off, and a copy of its disk starts on a spare machine. Nothing tells that from a move. When the cut heals,
//! the others answer the original's probes with an order to stop. It gets no ticket to campaign with, and nothing is sent to its address.

use hawser_model::{Level, NodeId};

use crate::applier::Progress;
use crate::error::Stopped;
use crate::node::Node;
use crate::wire::Probe;

impl Progress {
    /// Whether `node` has started again since the run that sent `probe`.
    pub fn fences(&self, node: u64, probe: &Probe) -> bool {
        let has_passed =
            probe.point.zip(self.applied).is_some_and(|(point, applied)| point.index <= applied.index);
        probe.is_latest_start
            && has_passed
            && !self.contradicts(probe.point)
            && self.latest_runs.get(&node).is_some_and(|run| *run != probe.run)
    }
}

impl Node {
    /// The value of [`Probe::is_latest_start`] for a probe to `receiver`.
    ///
    /// A site's only voter commits by itself, so two of them make [two histories](crate::history), and neither may just stop.
    pub fn claims_latest_start(&self, progress: &Progress, receiver: NodeId) -> bool {
        progress.latest_runs.get(&self.id()) == Some(&self.run)
            && !progress.members.roster.voter_ids().eq([self.id()])
            && self.link.transport.knows(receiver, Level::FENCED_STARTS)
    }

    /// Returns once this node has applied a later start's batch, as it may if both have one address.
    pub async fn until_started_again(&self) {
        let is_own = |progress: &Progress| progress.latest_runs.get(&self.id()) == Some(&self.run);
        let began = self.until_applied(is_own).await.applied.map(|it| it.index);
        let is_taken = |progress: &Progress| {
            progress.applied.map(|it| it.index) > began
                && progress.latest_runs.get(&self.id()).is_some_and(|run| *run != self.run)
        };
        self.until_applied(is_taken).await;
    }

    /// Stops this run for a later one, which is at `address` if that is known.
    pub fn yield_to_later_start(&self, address: Option<String>) {
        *self.later_start_at.lock() = address;
        self.stop(Stopped::Fenced);
    }
}
