//! Rows that will be wanted soon, which any thread may read meanwhile.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::{Key, Rows, Table};

type Value = Option<Vec<u8>>;

/// Some rows to read, each once. See [`Rows::begin`].
pub struct Reads {
    rows: Vec<(Table, Key, OnceLock<Value>)>,
    /// How many have been taken on by some thread.
    taken: AtomicUsize,
}

impl Reads {
    pub(super) fn new(keys: Vec<(Table, Key)>) -> Self {
        let rows = keys.into_iter().map(|(table, key)| (table, key, OnceLock::new())).collect();
        Self { rows, taken: AtomicUsize::new(0) }
    }

    /// How many rows there are.
    pub fn count(&self) -> usize {
        self.rows.len()
    }

    /// Reads the next row that nobody has taken on. Returns whether there was one.
    pub fn read_next(&self, rows: &dyn Rows) -> bool {
        let Some((table, key, value)) = self.rows.get(self.taken.fetch_add(1, Relaxed)) else { return false };
        if value.get().is_none() {
            _ = value.set(rows.get(*table, key.as_ref()));
        }
        true
    }

    /// Answers those that `known` can, before anything beneath it is asked.
    pub(super) fn answer(&self, known: impl Fn(Table, &Key) -> Option<Value>) {
        for (table, key, value) in &self.rows {
            known(*table, key).into_iter().for_each(|known| _ = value.set(known));
        }
    }

    /// One row. It never waits for another thread, so on a busy machine this is no slower than reading alone.
    pub(super) fn get(&self, index: usize, rows: &dyn Rows) -> Value {
        let (table, key, value) = &self.rows[index];
        while value.get().is_none() && self.read_next(rows) {}
        value.get_or_init(|| rows.get(*table, key.as_ref())).clone()
    }
}
