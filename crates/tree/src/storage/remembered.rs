//! Rows that are read from the store only once.

use std::cell::RefCell;
use std::collections::HashMap;

use super::{Rows, Scan, Table};

/// Some rows, with a memory of those read. A command reads the same few many times over, so it is
/// simpler to make that cheap than to hand each row from step to step.
pub struct Remembered<'a> {
    rows: &'a dyn Rows,
    read: RefCell<[Values; Table::ALL.len()]>,
}

type Values = HashMap<Vec<u8>, Option<Vec<u8>>>;

impl<'a> Remembered<'a> {
    /// Its memory grows with what is read, so use it for one bounded piece of work.
    pub fn new(rows: &'a dyn Rows) -> Self {
        Self { rows, read: RefCell::default() }
    }
}

impl Rows for Remembered<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        let read = &mut self.read.borrow_mut()[table as usize];
        read.get(key).cloned().unwrap_or_else(|| {
            let value = self.rows.get(table, key);
            read.insert(key.to_vec(), value.clone());
            value
        })
    }

    fn get_all(&self, keys: &[(Table, &[u8])]) -> Vec<Option<Vec<u8>>> {
        let mut unread = keys.to_vec();
        unread.retain(|(table, key)| !self.read.borrow()[*table as usize].contains_key(*key));
        unread.sort_unstable();
        unread.dedup();
        for (value, (table, key)) in self.rows.get_all(&unread).into_iter().zip(unread) {
            self.read.borrow_mut()[table as usize].insert(key.to_vec(), value);
        }
        keys.iter().map(|(table, key)| self.get(*table, key)).collect()
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        self.rows.scan(table, prefix, from)
    }
}
