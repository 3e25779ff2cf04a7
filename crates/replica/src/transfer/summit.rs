//! All that the commits give, apart from the objects.

use hawser_model::{Csn, EntryId, Lamport, Member, Origin, Tenure};
use hawser_tree::storage::{Key, Table};
use hawser_tree::{Office, Tree};
use serde::{Deserialize, Serialize};

use super::TransferError;
use crate::chain::Statement;
use crate::log::segment::{Commits, Entries};
use crate::log::{Head, OriginRow, RunRow};
use crate::reclaim::{Agreed, Floor};
use crate::writer::Writer;
use crate::{Log, Signature, Term};

/// As for an entry, so that adding to one needs no check.
const MAX_COUNTER: u64 = 1 << 61;

/// Where a site's commits end, and what they say of the fleet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summit {
    head: Head,
    /// The primary's, on the last commit. A site that can sign keeps none, and adds it with [`crate::Exchange::vouch`].
    pub(crate) signature: Option<(Signature, Term)>,
    /// As they would be without the tentative entries.
    origins: Vec<(Origin, OriginRow)>,
    members: Vec<Member>,
    office: (Tenure, Office),
    agreed: Agreed,
    retention_seconds: u64,
}

impl Summit {
    pub(super) fn of(log: &Log) -> Self {
        let committed = |(origin, row): (Origin, OriginRow)| {
            if row.held == row.committed {
                return (origin, row);
            }
            let chain = Entries::chain_before(log.rows, EntryId { origin, seq: row.committed + 1 });
            // The timestamp only ever serves as a lower bound.
            (origin, OriginRow { held: row.committed, chain, lamport: Lamport(0), ..row })
        };
        Self {
            head: log.head,
            signature: Commits::ending_at(log.rows, log.csn())
                .and_then(|segment| segment.signature)
                .or(Floor::load(log.rows).signature.filter(|_| log.floor() == log.csn())),
            origins: log.origins().map(committed).filter(|(_, row)| row.committed > 0).collect(),
            members: log.view.members_ever(),
            office: (log.view.regime().tenure, log.view.office()),
            agreed: Agreed::load(log.rows),
            retention_seconds: log.view.retention().as_secs(),
        }
    }

    /// The last commit.
    pub fn csn(&self) -> Csn {
        self.head.csn
    }

    /// Any member can say that it is ahead of a primary that has just started. So a primary believes that only
    /// of commits which bear its own signature, and which it can lack only by having been restored.
    pub(super) fn is_credible(&self, log: &Log) -> bool {
        let (genesis, Head { csn, chain, committed_lamport, .. }) = (log.view.genesis(), self.head);
        let is_signed = |(signature, term)| {
            Statement::Commits(csn, chain, term).is_signed(genesis.fleet, &genesis.primary.key, signature)
        };
        let counters = self.origins.iter().flat_map(|(_, row)| [row.held, row.committed]);
        counters.chain([csn.0, committed_lamport.0]).all(|counter| counter < MAX_COUNTER)
            && (!log.is_primary() || csn > log.csn() && self.signature.is_some_and(is_signed))
    }

    /// Whether `log` has committed entries that are not among these commits.
    pub(super) fn leaves_out(&self, log: &Log) -> bool {
        !self.committed().covers(&log.committed())
    }

    fn committed(&self) -> crate::Vector {
        self.origins.iter().map(|&(origin, row)| EntryId { origin, seq: row.committed }).collect()
    }

    /// Makes the logs end here, followed by those of this site's tentative entries that are not among
    /// the commits. For each origin that has some which are, it returns the timestamp of the last.
    pub(super) fn take_over(
        &self,
        tree: &mut Tree,
        writer: &mut Writer,
    ) -> Result<Vec<(Origin, Lamport)>, TransferError> {
        let committed = self.committed();
        if self.leaves_out(&Log::new(tree.rows())) || writer.head.committing {
            return Err(TransferError::Forked);
        } else if self.head.csn <= writer.head.csn {
            return Err(TransferError::Overtaken);
        }

        let mut retired = Vec::new();
        for &(origin, theirs) in &self.origins {
            let ours = OriginRow::load(tree.rows(), origin);
            let last = EntryId { origin, seq: theirs.committed.min(ours.held) };
            if last.seq > ours.committed {
                let entry = Log::new(tree.rows()).entry(last).expect("a tentative entry is held");
                retired.push((origin, entry.lamport));
                let count = last.seq - ours.committed;
                Entries::delete(tree.txn(), EntryId { seq: ours.committed + 1, ..last }, count);
                writer.head.tentative_entries -= count;
            }
            let newest = if ours.held >= theirs.held { ours } else { theirs };
            let row = OriginRow { committed: theirs.committed, forgotten: theirs.forgotten, ..newest };
            tree.txn().put(Table::Origins, Key::new().origin(origin), &row);
        }
        let (ended, left): (Vec<_>, Vec<_>) = RunRow::scan(tree.rows(), writer.head.first_run)
            .partition(|(_, run)| run.last.seq <= committed.get(run.last.origin));
        ended.iter().for_each(|(number, _)| tree.txn().delete(Table::Runs, Key::new().number(*number)));

        for member in &self.members {
            // An entry that is still tentative here may have given newer addresses.
            let has_news = left.iter().any(|(_, run)| run.last.origin.site == member.id);
            if !has_news {
                tree.put_member(member);
            }
        }
        tree.merge_office(self.office.0, &self.office.1);
        self.agreed.store(tree.txn());
        tree.set_retention(self.retention_seconds);
        let Head { csn, chain, committed_lamport, .. } = self.head;
        Floor { csn, chain, signature: self.signature, ..Floor::load(tree.rows()) }.store(tree.txn());
        let ours = writer.head;
        writer.head = Head {
            committing: false,
            lamport: ours.lamport.max(committed_lamport),
            tentative_entries: ours.tentative_entries,
            first_run: left.first().map_or(ours.next_run, |(number, _)| *number),
            next_run: ours.next_run,
            fence: ours.fence,
            retreat: None,
            taken_back: ours.taken_back,
            surveyed: None,
            ..self.head
        };
        Ok(retired)
    }
}
