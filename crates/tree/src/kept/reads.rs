//! Which rows a piece of work has read, and which a command has changed.
//!
//! A read is remembered as a short hash. Two rows may share one, which only costs a needless refresh.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use parking_lot::Mutex;

use crate::storage::{Changes, Rows, Scan, Table};

/// The log's own, which are busy, and which a view of the tree never reads.
const UNWATCHED: [Table; 8] = {
    use Table::*;
    [Log, Commits, Origins, Runs, Pending, Bases, Stamps, Host]
};

/// The keys of some rows that have been put or deleted.
#[derive(Default)]
pub struct ChangedKeys {
    /// Each key's table, and where the key ends in `bytes`.
    ends: Vec<(Table, u32)>,
    bytes: Vec<u8>,
}

impl ChangedKeys {
    /// Those that can bear on what is kept.
    pub fn of(changes: &Changes) -> Self {
        let mut keys = Self::default();
        for (table, key, _) in changes.rows().filter(|(table, ..)| !UNWATCHED.contains(table)) {
            keys.bytes.extend_from_slice(key);
            keys.ends.push((table, keys.bytes.len() as u32));
        }
        keys
    }

    /// The memory that they take, in bytes.
    pub fn size(&self) -> usize {
        size_of::<Self>() + self.bytes.capacity() + self.ends.capacity() * size_of::<(Table, u32)>()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Table, &[u8])> {
        let mut start = 0;
        self.ends.iter().map(move |&(table, end)| {
            (table, &self.bytes[std::mem::replace(&mut start, end) as usize..end as usize])
        })
    }
}

/// A rehearsed version takes the place of the real one, so to read or change either is the same.
pub(super) fn watched_as(table: Table) -> Table {
    if table == Table::Rehearsed { Table::Versions } else { table }
}

/// Stands for one row, or for all whose keys begin so.
pub(super) fn mark(table: Table, key: &[u8]) -> u32 {
    FixedState::default().hash_one((table, key)) as u32
}

#[derive(Default)]
pub(super) struct Reads {
    /// The [`mark`] of each row that was looked up, and of each prefix that was scanned.
    pub marks: Vec<u32>,
    /// The lengths of those prefixes.
    pub scans: Vec<(Table, usize)>,
}

/// Rows that note what is read of them.
pub(super) struct Watched<'a> {
    rows: &'a dyn Rows,
    reads: Mutex<Reads>,
}

impl<'a> Watched<'a> {
    pub fn new(rows: &'a dyn Rows) -> Self {
        Self { rows, reads: Mutex::default() }
    }

    /// Each is listed once.
    pub fn into_reads(self) -> Reads {
        let mut reads = self.reads.into_inner();
        reads.marks.sort_unstable();
        reads.marks.dedup();
        reads.marks.shrink_to_fit();
        reads.scans.sort_unstable();
        reads.scans.dedup();
        reads
    }

    fn note(&self, table: Table, key: &[u8]) {
        assert!(!UNWATCHED.contains(&table), "nothing that is kept may depend on {table:?}");
        // Every `stat` of a directory reads when its listing changed, and no such time is kept.
        if table != Table::Listed {
            self.reads.lock().marks.push(mark(watched_as(table), key));
        }
    }
}

impl Rows for Watched<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        self.note(table, key);
        self.rows.get(table, key)
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        self.note(table, prefix);
        self.reads.lock().scans.push((watched_as(table), prefix.len()));
        self.rows.scan(table, prefix, from)
    }
}
