//! All that the commits give, apart from the objects.

use std::collections::BTreeSet;

use ed25519_dalek::SigningKey;
use hawser_model::{Csn, EntryId, FleetChange, Lamport, Origin, SiteId, Tenure};
use hawser_tree::Tree;
use hawser_tree::storage::{Key, Table};
use serde::{Deserialize, Serialize};

use super::TransferError;
use crate::charter::Charter;
use crate::log::segment::Entries;
use crate::log::{OriginRow, RunRow};
use crate::reclaim::{Agreed, Floor};
use crate::sum::{Addend, Sum};
use crate::writer::Writer;
use crate::{Claim, Log, Point, Stance, Vector, office};

/// As for an entry, so that adding to one needs no check.
const MAX_COUNTER: u64 = 1 << 61;

/// Where a site's commits end, and what they say of the fleet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summit {
    pub(super) end: Claim,
    /// The asker needs its log from here on: the last commit that the two are known to share, or else its floor.
    pub(super) since: Point,
    /// See [`Stance::accepts`].
    accepts: Option<Csn>,
    epoch: u64,
    opened_in: Option<Tenure>,
    last_change: Csn,
    /// As they would be without the tentative entries.
    origins: Vec<(Origin, OriginRow)>,
    pub(super) charter: Charter,
    /// Only hints, since a link proves who is at its other end.
    addresses: Vec<(SiteId, Vec<String>)>,
    agreed: Agreed,
}

impl Summit {
    /// For an asker whose log has `landmarks`, newest first, and is `truncated` there.
    pub(super) fn of(
        log: &Log,
        authority: Option<&SigningKey>,
        landmarks: &[Point],
        truncated: Point,
    ) -> Option<Self> {
        let committed = log.origins().map(|(origin, row)| (origin, row.as_committed()));
        let shared = landmarks.iter().copied().find(|landmark| log.has(*landmark));
        Some(Self {
            end: log.claim(authority)?,
            since: shared.unwrap_or_else(|| Floor::load(log.rows).point),
            accepts: log.accepts(truncated),
            epoch: log.head.epoch,
            opened_in: log.head.opened_in,
            last_change: log.head.last_change,
            origins: committed.filter(|(_, row)| *row != OriginRow::default()).collect(),
            charter: Charter::load(log.rows),
            addresses: log
                .view
                .members_ever()
                .into_iter()
                .map(|member| (member.id, member.addresses))
                .collect(),
            agreed: Agreed { truncated: log.truncated(), ..Agreed::load(log.rows) },
        })
    }

    /// The last commit.
    pub fn csn(&self) -> Csn {
        self.end.point.csn
    }

    /// Any member can say that it prevails. So a site believes that only of a log that ends in a commit which
    /// a primary has signed, and which this site lacks.
    ///
    /// The signature should cover the state too. It does not if a link broke in the middle of what the primary
    /// committed in one step. That will do only where no primary can be waited for: at the primary itself, and
    /// against a log of a lower term, which nobody continues.
    pub(super) fn check(&self, log: &Log) -> Result<(), TransferError> {
        let counters = self.origins.iter().flat_map(|(_, row)| [row.committed, row.tip.lamport.0]);
        let stance = Stance {
            term: self.end.term,
            truncated: self.agreed.truncated,
            accepts: self.accepts,
            committed: self.committed(),
        };
        if counters.chain([self.csn().0]).any(|counter| counter >= MAX_COUNTER)
            || stance.truncated.csn.max(self.since.csn) > self.csn()
            || !self.origins.is_sorted_by(|a, b| a.0 < b.0)
            || self.origins.iter().any(|(_, row)| *row != row.as_committed())
            || !self.end.is_signed(log.view.genesis())
        {
            Err(TransferError::Unproven)
        } else if self.charter.level() > Some(log.view.known_level()) {
            Err(TransferError::UnknownLevel)
        } else if log.has(self.end.point)
            || self.csn() < log.floor() && stance.term <= log.head.term
            || self.end.state.is_none() && !log.is_primary() && stance.term >= log.head.term
        {
            Err(TransferError::Overtaken)
        } else {
            log.gives_way_to(&stance).then_some(()).ok_or(TransferError::Overtaken)
        }
    }

    /// Adds its part of the committed state.
    pub(super) fn add_to(&self, sum: &mut Sum) {
        sum.add(
            self.origins
                .iter()
                .filter_map(|(origin, row)| Addend::origin(*origin, *row))
                .chain(self.charter.addends()),
        );
    }

    pub(super) fn origin(&self, origin: Origin) -> OriginRow {
        let found = self.origins.binary_search_by_key(&origin, |(origin, _)| *origin);
        found.map(|index| self.origins[index].1).unwrap_or_default()
    }

    pub(super) fn committed(&self) -> Vector {
        self.origins.iter().map(|&(origin, row)| EntryId { origin, seq: row.committed }).collect()
    }

    /// Takes on what it says of the origins and the fleet, at a site that has taken back all other commits.
    /// Those of that site's tentative entries that are among these commits leave its log.
    pub(super) fn take_over(&self, tree: &mut Tree, writer: &mut Writer) {
        let ours = Vec::from_iter(Log::new(tree.rows()).origins().map(|(origin, _)| origin));
        for origin in BTreeSet::from_iter(self.origins.iter().map(|(origin, _)| *origin).chain(ours)) {
            let (ours, theirs) = (OriginRow::load(tree.rows(), origin), self.origin(origin));
            if theirs.held > ours.held && origin.site == tree.view().site() {
                crate::log::note_own_entries_returned(tree.txn());
            }
            let first_tentative = EntryId { origin, seq: ours.committed + 1 };
            writer.head.tentative_entries -= Entries::remove(tree.txn(), first_tentative, theirs.held);
            let OriginRow { held, tip, .. } = if ours.held > theirs.held { ours } else { theirs };
            tree.txn().put(Table::Origins, Key::new().origin(origin), &OriginRow { held, tip, ..theirs });
            writer.head.lamport = writer.head.lamport.max(tip.lamport);
        }
        let committed = self.committed();
        let (ended, left): (Vec<_>, Vec<_>) = RunRow::scan(tree.rows(), writer.head.first_run)
            .partition(|(_, run)| run.last.seq <= committed.get(run.last.origin));
        ended.iter().for_each(|(number, _)| tree.txn().delete(Table::Runs, Key::new().number(*number)));

        self.charter.adopt(tree);
        for (site, addresses) in &self.addresses {
            // An entry that is still tentative here may have given newer ones.
            let change = FleetChange::Addresses(addresses.clone());
            if change.is_valid() && left.iter().all(|(_, run)| run.last.origin.site != *site) {
                office::note(tree, *site, Lamport(0), &change);
            }
        }
        self.agreed.store(tree.txn());
        let head = &mut writer.head;
        head.first_run = left.first().map_or(head.next_run, |(number, _)| *number);
        (head.has_diverged, head.surveyed, head.opened_in) = (false, None, self.opened_in);
        (head.term, head.epoch, head.last_change) = (self.end.term, self.epoch, self.last_change);
    }
}
