//! Changes that are read back before they are made, and made all together or not at all.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use hawser_model::codec;
use serde::Serialize;

use super::{Key, Rows, Scan, Table};

/// Rows to put and to delete, atomically.
#[derive(Clone, Debug, Default, Eq)]
pub struct Changes {
    /// A bit for each table that is listed. A command changes few, and is merged with others several times.
    listed: u64,
    /// In order.
    tables: Vec<(Table, TableChanges)>,
}

type TableChanges = BTreeMap<Key, Option<Vec<u8>>>;

const _: () = assert!(Table::ALL.len() <= u64::BITS as usize);

impl PartialEq for Changes {
    fn eq(&self, other: &Self) -> bool {
        self.rows().eq(other.rows())
    }
}

impl Changes {
    /// Whether nothing changes.
    pub fn is_empty(&self) -> bool {
        self.tables.iter().all(|(_, rows)| rows.is_empty())
    }

    /// Drops the changes to all other tables.
    pub fn only(mut self, tables: &[Table]) -> Self {
        self.tables
            .iter_mut()
            .filter(|(table, _)| !tables.contains(table))
            .for_each(|(_, rows)| rows.clear());
        self
    }

    /// Adds changes that were made on top of these.
    pub fn absorb(&mut self, later: Self) {
        for (table, later) in later.tables {
            let rows = self.table_mut(table);
            if rows.is_empty() { *rows = later } else { rows.extend(later) }
        }
    }

    /// Puts a row, or with `None` deletes it.
    pub fn set(&mut self, table: Table, key: &[u8], value: Option<Vec<u8>>) {
        self.table_mut(table).insert(key.into(), value);
    }

    /// Where a table is listed, or else would be.
    fn place_of(&self, table: Table) -> Result<usize, usize> {
        let bit = 1 << table as u8;
        let place = (self.listed & (bit - 1)).count_ones() as usize;
        if self.listed & bit == 0 { Err(place) } else { Ok(place) }
    }

    fn table(&self, table: Table) -> Option<&TableChanges> {
        Some(&self.tables[self.place_of(table).ok()?].1)
    }

    fn table_mut(&mut self, table: Table) -> &mut TableChanges {
        let place = self.place_of(table).unwrap_or_else(|place| {
            self.listed |= 1 << table as u8;
            self.tables.insert(place, (table, TableChanges::new()));
            place
        });
        &mut self.tables[place].1
    }

    /// Whether any row whose key starts with `prefix` has been put or deleted.
    pub fn touches(&self, table: Table, prefix: &[u8]) -> bool {
        let rest = (Bound::Included(prefix), Bound::Unbounded);
        let first = self.table(table).and_then(|rows| rows.range::<[u8], _>(rest).next());
        first.is_some_and(|(key, _)| key.as_ref().starts_with(prefix))
    }

    /// What has become of a row, if it has been put or deleted.
    pub fn get(&self, table: Table, key: &[u8]) -> Option<&Option<Vec<u8>>> {
        self.table(table)?.get(key)
    }

    /// The keys of one table's rows that change, in order.
    pub fn keys(&self, table: Table) -> impl Iterator<Item = &[u8]> {
        self.table(table).into_iter().flat_map(BTreeMap::keys).map(Key::as_ref)
    }

    /// Each row, with its new value or `None` if it goes.
    pub fn rows(&self) -> impl Iterator<Item = (Table, &[u8], Option<&[u8]>)> {
        self.tables.iter().flat_map(|(table, rows)| {
            rows.iter().map(move |(key, value)| (*table, key.as_ref(), value.as_deref()))
        })
    }

    /// Like [`Self::rows`].
    pub fn into_rows(self) -> impl Iterator<Item = (Table, Vec<u8>, Option<Vec<u8>>)> {
        self.into_keyed().map(|(table, key, value)| (table, key.as_ref().to_vec(), value))
    }

    /// Likewise, without copying the keys.
    pub fn into_keyed(self) -> impl Iterator<Item = (Table, Key, Option<Vec<u8>>)> {
        let tables = self.tables.into_iter();
        tables.flat_map(|(table, rows)| rows.into_iter().map(move |(key, value)| (table, key, value)))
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

    pub(crate) fn put_bytes(&mut self, table: Table, key: impl AsRef<[u8]>, value: Vec<u8>) {
        self.changes.set(table, key.as_ref(), Some(value));
    }

    /// Deletes one row, if it is there.
    pub fn delete(&mut self, table: Table, key: impl AsRef<[u8]>) {
        self.changes.set(table, key.as_ref(), None);
    }

    /// Like [`Self::delete`], but leaves no trace of a row that only this transaction has put.
    pub(crate) fn retract(&mut self, table: Table, key: &[u8]) {
        if self.adds(table, key) {
            self.changes.table_mut(table).remove(key);
        } else {
            self.delete(table, key);
        }
    }

    /// Whether a row has been put or deleted that was not there before.
    pub(crate) fn adds(&self, table: Table, key: &[u8]) -> bool {
        self.changes(table, key) && self.below.get(table, key).is_none()
    }

    /// Whether a row has been put or deleted.
    pub fn changes(&self, table: Table, key: &[u8]) -> bool {
        self.changes.get(table, key).is_some()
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
        self.changes.borrow().get(table, key).cloned().unwrap_or_else(|| self.below.get(table, key))
    }

    fn get_shared(&self, table: Table, key: &[u8]) -> Option<Arc<[u8]>> {
        match self.changes.borrow().get(table, key) {
            Some(changed) => changed.as_deref().map(Arc::from),
            None => self.below.get_shared(table, key),
        }
    }

    fn share_out(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
        self.below.share_out(count, job);
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        let below = self.below.scan(table, prefix, from);
        let rest = (Bound::Included(from), Bound::Unbounded);
        let changed = self.changes.borrow().table(table).map(|rows| rows.range::<[u8], _>(rest));
        let Some(changed) =
            changed.filter(|it| it.clone().next().is_some_and(|(key, _)| key.as_ref().starts_with(prefix)))
        else {
            return below;
        };
        let (mut below, prefix) = (below.peekable(), prefix.to_vec());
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
