//! Reading the site's metadata.

use hawser_model::Tenure;
use hawser_store::Snapshot;
use hawser_tree::storage::{Rows, Scan, Table, load};
use hawser_tree::{CallError, Ino};

use crate::Position;
use crate::order::Row;

/// The site's metadata at one position of its log. Cheap to clone; do not keep one for minutes,
/// since the store cannot free what it still shows.
#[derive(Clone, Default)]
pub struct View {
    pub(crate) rows: Snapshot,
    pub(crate) position: Position,
}

impl View {
    /// Orders views: one with a later position includes all that this does.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Random, and new whenever the site as a whole may have forgotten something: a restore looks like any restart.
    pub fn cold_start(&self) -> u64 {
        load(self, Table::Host, Row::ColdStart.key()).unwrap_or_default()
    }

    /// What the site shows.
    pub fn tree(&self) -> hawser_tree::View<'_> {
        hawser_tree::View::new(&self.rows)
    }

    /// The entries that the site holds, and their commit order.
    pub fn log(&self) -> hawser_replica::Log<'_> {
        hawser_replica::Log::new(&self.rows)
    }

    /// Like [`hawser_replica::Log::may_give_way`]. A retired site hears of a later primary only by being refused.
    pub fn may_give_way(&self) -> bool {
        self.retired_in() > Some(self.tree().regime().tenure) || self.log().may_give_way()
    }

    /// Like [`hawser_replica::Log::is_committed`], and likewise.
    pub fn is_committed(&self, ino: Ino) -> Result<bool, CallError> {
        Ok(self.log().is_committed(ino)? && !self.may_give_way())
    }

    /// See [`crate::Site::trust_disks`].
    pub fn trusts_disks(&self) -> bool {
        load(self, Table::Host, Row::TrustDisks.key()).unwrap_or_default()
    }

    /// The tenure known to whoever told this site that it is retired.
    pub(crate) fn retired_in(&self) -> Option<Tenure> {
        load(self, Table::Host, Row::Retired.key()).flatten()
    }
}

impl Rows for View {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        self.rows.get(table, key)
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        self.rows.scan(table, prefix, from)
    }
}
