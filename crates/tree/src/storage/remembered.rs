//! Rows that are read from the store only once.

use std::cell::RefCell;
use std::collections::hash_map::Entry;

use foldhash::HashMap;

use super::{Key, Rows, Scan, Table};

/// Some rows, with a memory of those read. A command reads the same few many times over, so it is
/// simpler to make that cheap than to hand each row from step to step.
pub struct Remembered<'a> {
    rows: &'a dyn Rows,
    read: RefCell<[Values; Table::ALL.len()]>,
}

type Values = HashMap<Key, Option<Vec<u8>>>;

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
            read.insert(key.into(), value.clone());
            value
        })
    }

    fn expect(&self, keys: &[(Table, Key)]) {
        let mut read = self.read.borrow_mut();
        let is_new = |(table, key): &&(Table, Key)| match read[*table as usize].entry(key.clone()) {
            Entry::Occupied(_) => false,
            Entry::Vacant(slot) => slot.insert(None).is_none(),
        };
        let unread: Vec<_> = keys.iter().filter(is_new).map(|(table, key)| (*table, key.as_ref())).collect();
        for (value, (table, key)) in self.rows.get_all(&unread).into_iter().zip(unread) {
            *read[table as usize].get_mut(key).expect("just entered") = value;
        }
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        self.rows.scan(table, prefix, from)
    }
}
