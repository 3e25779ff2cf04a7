//! Rows that are read from the store only once.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use foldhash::{HashMap, HashMapExt};
use parking_lot::{Mutex, MutexGuard};

use super::{Key, Rows, Scan, Table};

/// Some rows, with a memory of those read. A command reads the same few many times over, so it is
/// simpler to make that cheap than to hand each row from step to step.
pub struct Remembered<'a> {
    rows: &'a dyn Rows,
    known: Mutex<Memory>,
    /// How much work is being shared out. Its threads would queue for the memory, so they do without.
    shared_out: AtomicUsize,
}

type Memory = HashMap<(Table, Key), Known>;

/// More than most calls read.
const USUAL_ROWS: usize = 28;

enum Known {
    Read(Option<Vec<u8>>),
    Shared(Option<Arc<[u8]>>),
}

impl<'a> Remembered<'a> {
    /// Its memory grows with what is read, so use it for one bounded piece of work.
    pub fn new(rows: &'a dyn Rows) -> Self {
        Self { rows, known: Mutex::new(Memory::with_capacity(USUAL_ROWS)), shared_out: 0.into() }
    }

    fn memory(&self) -> Option<MutexGuard<'_, Memory>> {
        (self.shared_out.load(Relaxed) == 0).then(|| self.known.lock())
    }
}

impl Rows for Remembered<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        let Some(mut memory) = self.memory() else { return self.rows.get(table, key) };
        match memory.entry((table, key.into())).or_insert_with(|| Known::Read(self.rows.get(table, key))) {
            Known::Read(value) => value.clone(),
            Known::Shared(value) => value.as_deref().map(Vec::from),
        }
    }

    fn get_shared(&self, table: Table, key: &[u8]) -> Option<Arc<[u8]>> {
        let Some(mut memory) = self.memory() else { return self.rows.get_shared(table, key) };
        if let Some(Known::Shared(value)) = memory.get(&(table, key.into())) {
            return value.clone();
        }
        let value = self.rows.get_shared(table, key);
        memory.insert((table, key.into()), Known::Shared(value.clone()));
        value
    }

    fn share_out(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
        self.shared_out.fetch_add(1, Relaxed);
        self.rows.share_out(count, job);
        self.shared_out.fetch_sub(1, Relaxed);
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        self.rows.scan(table, prefix, from)
    }
}
