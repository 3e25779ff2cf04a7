//! The commands that releases up to ffea39cb left in the log, where there are now outcomes.
//!
//! **All nodes change from the old release's results to this one's at the same entry**, since a command may do something else now.
//! So a node drops from its log the commands that it has applied, and never sends them on. Before it takes part, it
//! [borrows](crate::loan) the rows of a voter that has applied more of them. And if the site has changed over without it, at another
//! entry, it borrows the leader's.
//!
//! For example, a power cut leaves three nodes with 100 entries each, of which they have applied 90, 95 and 97. After the upgrade
//! the first two copy the third's rows, and all execute the last three entries alike.

use std::io;
use std::time::Duration;

use openraft::LogIdOptionExt;

use crate::admission::{Report, electorates};
use crate::node::Node;
use crate::types::has_commands;
use crate::wal::Record;

const COMPARE_EVERY: Duration = Duration::from_millis(500);

impl Node {
    /// Runs while Raft does not, on a log that continues from what has been applied.
    pub async fn drop_applied_commands(&self) -> io::Result<()> {
        let next = self.machine.progress.borrow().applied.next_index();
        let last =
            self.store.log().entries.range(..next).rfind(|(_, it)| has_commands(it)).map(|(_, it)| it.log_id);
        // A full disk must not keep the node from serving. Its next start tries again.
        if let Some(last) = last
            && self.machine.can_sync().await
        {
            self.machine.sync().await?;
            self.store.write(vec![Record::Purge(last)]).await?;
        }
        Ok(())
    }

    /// The node whose rows this one must take before it is admitted, if any.
    pub fn lender(&self) -> Option<u64> {
        self.further_in_commands().or_else(|| self.leader_that_upgraded_elsewhere())
    }

    pub fn is_at_odds_with_leader(&self) -> bool {
        self.leader_that_upgraded_elsewhere().is_some()
    }

    /// For a node that was admitted before the site had a leader.
    pub async fn until_at_odds_with_leader(&self) {
        tokio::time::sleep(COMPARE_EVERY).await;
        while !self.is_at_odds_with_leader() {
            tokio::time::sleep(COMPARE_EVERY).await;
        }
    }

    /// The voter that has applied most, if that includes commands which this node has yet to execute.
    fn further_in_commands(&self) -> Option<u64> {
        let next = self.machine.progress.borrow().applied.next_index();
        let first = *self.store.log().entries.range(next..).find(|(_, entry)| has_commands(entry))?.0;
        let reports = self.all_reports();
        let voters = electorates(&reports).into_iter().flatten();
        let (applied, id) = voters.filter_map(|id| Some((reports.get(id)?.point?.index, *id))).max()?;
        (applied >= first).then_some(id)
    }

    fn leader_that_upgraded_elsewhere(&self) -> Option<u64> {
        let (own, reports) = (self.report(), self.link.peers.lock().reports());
        let differs = |leader: &Report| {
            let first = own.upgraded_at.into_iter().chain(leader.upgraded_at).min();
            let has_passed = |report: &Report| report.point.map(|point| point.index) >= first;
            own.upgraded_at != leader.upgraded_at && has_passed(&own) && has_passed(leader)
        };
        reports.iter().find(|(_, report)| report.leading && differs(report)).map(|(id, _)| *id)
    }
}
