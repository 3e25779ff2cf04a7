//! Changes that are read back before they are made, and made all together or not at all.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use hawser_model::codec;
use serde::Serialize;

use super::{Key, Reads, Rows, Scan, Table};

/// Rows to put and to delete, atomically.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Changes([BTreeMap<Key, Option<Vec<u8>>>; Table::ALL.len()]);

impl Default for Changes {
    fn default() -> Self {
        Self([const { BTreeMap::new() }; Table::ALL.len()])
    }
}

impl Changes {
    /// Whether nothing changes.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(BTreeMap::is_empty)
    }

    /// Drops the changes to all other tables.
    pub fn only(mut self, tables: &[Table]) -> Self {
        let others = Table::ALL.into_iter().filter(|table| !tables.contains(table));
        others.for_each(|table| self.0[table as usize].clear());
        self
    }

    /// Adds changes that were made on top of these.
    pub fn absorb(&mut self, later: Self) {
        for (rows, later) in self.0.iter_mut().zip(later.0) {
            if rows.is_empty() { *rows = later } else { rows.extend(later) }
        }
    }

    /// Each row, with its new value or `None` if it goes.
    pub fn into_rows(self) -> impl Iterator<Item = (Table, Vec<u8>, Option<Vec<u8>>)> {
        let tables = Table::ALL.into_iter().zip(self.0);
        tables.flat_map(|(table, rows)| {
            rows.into_iter().map(move |(key, value)| (table, key.as_ref().to_vec(), value))
        })
    }
}

/// Some rows as they would be after some changes, which it owns or borrows.
pub struct Changed<'a, C> {
    below: &'a dyn Rows,
    changes: C,
}

/// Changes that are being made. Dropping it undoes them.
pub type Txn<'a> = Changed<'a, Changes>;

impl<'a, C> Changed<'a, C> {
    /// Goes on from changes that have not been made to `below` yet.
    pub fn resume(below: &'a dyn Rows, changes: C) -> Self {
        Self { below, changes }
    }
}

impl<'a> Txn<'a> {
    /// No changes yet.
    pub fn new(below: &'a dyn Rows) -> Self {
        Self { below, changes: Changes::default() }
    }

    /// The rows without the changes.
    pub(crate) fn below(&self) -> &'a dyn Rows {
        self.below
    }

    /// Encodes and puts one row.
    pub fn put<T: Serialize>(&mut self, table: Table, key: impl AsRef<[u8]>, value: &T) {
        self.put_bytes(table, key, codec::encode(value));
    }

    pub(super) fn put_bytes(&mut self, table: Table, key: impl AsRef<[u8]>, value: Vec<u8>) {
        self.changes.0[table as usize].insert(key.as_ref().into(), Some(value));
    }

    /// Deletes one row, if it is there.
    pub fn delete(&mut self, table: Table, key: impl AsRef<[u8]>) {
        self.changes.0[table as usize].insert(key.as_ref().into(), None);
    }

    /// Whether a row has been put or deleted.
    pub fn changes(&self, table: Table, key: &[u8]) -> bool {
        self.changes.0[table as usize].contains_key(key)
    }

    /// Adds changes that were made on top of this transaction.
    pub fn absorb(&mut self, later: Changes) {
        self.changes.absorb(later);
    }

    /// The changes, for the store to make.
    pub fn into_changes(self) -> Changes {
        self.changes
    }
}

impl<C: Borrow<Changes> + Sync> Rows for Changed<'_, C> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        self.changes.borrow().0[table as usize]
            .get(key)
            .cloned()
            .unwrap_or_else(|| self.below.get(table, key))
    }

    fn get_shared(&self, table: Table, key: &[u8]) -> Option<Arc<[u8]>> {
        match self.changes.borrow().0[table as usize].get(key) {
            Some(changed) => changed.as_deref().map(Arc::from),
            None => self.below.get_shared(table, key),
        }
    }

    fn expect(&self, keys: Vec<(Table, Key)>) {
        self.below.expect(keys);
    }

    fn begin(&self, reads: &Arc<Reads>) {
        reads.answer(|table, key| self.changes.borrow().0[table as usize].get(key).cloned());
        self.below.begin(reads);
    }

    fn share_out(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
        self.below.share_out(count, job);
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        let mut below = self.below.scan(table, prefix, from).peekable();
        let prefix = prefix.to_vec();
        let changed = self.changes.borrow().0[table as usize]
            .range::<[u8], _>((Bound::Included(from), Bound::Unbounded));
        let mut changed = changed.take_while(move |(key, _)| key.as_ref().starts_with(&prefix)).peekable();
        Box::new(std::iter::from_fn(move || {
            while let Some((key, value)) = changed
                .next_if(|(key, _)| below.peek().is_none_or(|(unchanged, _)| key.as_ref() <= &unchanged[..]))
            {
                below.next_if(|(replaced, _)| replaced == key.as_ref());
                if let Some(value) = value {
                    return Some((key.as_ref().to_vec(), value.clone()));
                }
            }
            below.next()
        }))
    }
}
