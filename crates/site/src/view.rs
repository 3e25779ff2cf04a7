//! Reading the site's metadata.

use hawser_store::Snapshot;
use hawser_tree::storage::{Rows, Scan, Table, load};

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
}

impl Rows for View {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        self.rows.get(table, key)
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        self.rows.scan(table, prefix, from)
    }
}
