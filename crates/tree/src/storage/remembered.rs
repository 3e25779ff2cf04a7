//! Rows that are read from the store only once.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;

use super::{Key, Reads, Rows, Scan, Table};

/// Some rows, with a memory of those read. A command reads the same few many times over, so it is
/// simpler to make that cheap than to hand each row from step to step.
pub struct Remembered<'a> {
    rows: &'a dyn Rows,
    known: Mutex<[HashMap<Key, Known>; Table::ALL.len()]>,
    expected: Mutex<Vec<Arc<Reads>>>,
}

enum Known {
    Read(Option<Vec<u8>>),
    Shared(Option<Arc<[u8]>>),
    /// Which of the expected reads, and which row of those.
    Expected(usize, usize),
}

impl<'a> Remembered<'a> {
    /// Its memory grows with what is read, so use it for one bounded piece of work.
    pub fn new(rows: &'a dyn Rows) -> Self {
        Self { rows, known: Mutex::new(Table::ALL.map(|_| HashMap::default())), expected: Mutex::default() }
    }
}

impl Rows for Remembered<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        let known = &mut self.known.lock()[table as usize];
        match known.get(key) {
            Some(Known::Read(value)) => value.clone(),
            Some(Known::Shared(value)) => value.as_deref().map(Vec::from),
            Some(&Known::Expected(reads, row)) => self.expected.lock()[reads].get(row, self.rows),
            None => {
                let value = self.rows.get(table, key);
                known.insert(key.into(), Known::Read(value.clone()));
                value
            }
        }
    }

    fn get_shared(&self, table: Table, key: &[u8]) -> Option<Arc<[u8]>> {
        let known = &mut self.known.lock()[table as usize];
        if let Some(Known::Shared(value)) = known.get(key) {
            return value.clone();
        }
        let value = self.rows.get_shared(table, key);
        known.insert(key.into(), Known::Shared(value.clone()));
        value
    }

    fn expect(&self, keys: Vec<(Table, Key)>) {
        let (mut known, mut expected, mut new) = (self.known.lock(), self.expected.lock(), Vec::new());
        for (table, key) in keys {
            if let Entry::Vacant(row) = known[table as usize].entry(key.clone()) {
                row.insert(Known::Expected(expected.len(), new.len()));
                new.push((table, key));
            }
        }
        let reads = Arc::new(Reads::new(new));
        self.rows.begin(&reads);
        expected.push(reads);
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        self.rows.scan(table, prefix, from)
    }
}
