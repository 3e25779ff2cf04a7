//! Rows that count how many of them are read.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hawser_tree::storage::{Rows, Scan, Table};

/// No command in a simulated fleet reads nearly so many.
const MAX_READS: u64 = 200_000;

/// Counts reads, and turns a walk round a cycle into a failure that has a seed.
pub struct Metered<'a> {
    rows: &'a dyn Rows,
    reads: AtomicU64,
}

impl<'a> Metered<'a> {
    /// Nothing has been read yet.
    pub fn new(rows: &'a dyn Rows) -> Self {
        Self { rows, reads: 0.into() }
    }

    /// How many rows have been looked up or scanned.
    pub fn reads(&self) -> u64 {
        self.reads.load(Relaxed)
    }

    fn count(&self) {
        self.reads.fetch_add(1, Relaxed);
        assert!(self.reads() <= MAX_READS, "a command never stops reading rows");
    }
}

impl Rows for Metered<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        self.count();
        self.rows.get(table, key)
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        Box::new(self.rows.scan(table, prefix, from).inspect(|_| self.count()))
    }
}
