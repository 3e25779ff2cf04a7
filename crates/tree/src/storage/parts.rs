//! The rows that hold a whole object, with all its forks.
//!
//! Once it has forked, its [large values](hawser_model::bulky) are in `Table::Parts`, and are written only when they
//! change. Such a row begins with a list of them, and a part lasts for as long as some row of its object lists it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, PoisonError};

use hawser_model::bulky::{self, PartId};
use hawser_model::{ObjectId, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Key, Rows, Table, Txn, decode_row};

/// The tables that have such rows.
const OWNERS: [Table; 2] = [Table::Objects, Table::Bases];

/// A shorter part costs little to copy.
const SHARED_FROM_BYTES: usize = 16 << 10;
const MOST_SHARED: usize = 128;

/// The long parts that were last read, oldest first. A part's key has its hash, so none can be stale.
static SHARED: Mutex<VecDeque<(Key, Arc<[u8]>)>> = Mutex::new(VecDeque::new());

/// Each part with its length. `None` for a row that has not been split.
type List = Option<Vec<(PartId, usize)>>;

/// Whether a row's object may have had forks, and whether it has any now.
#[derive(Clone, Copy)]
pub struct Forked {
    /// In the row as it is.
    pub before: bool,
    /// In the row as it will be.
    pub after: bool,
}

/// Reads an object's row.
pub fn load_object_row<T: DeserializeOwned>(rows: &dyn Rows, table: Table, id: ObjectId) -> Option<T> {
    rows.get(table, Key::of(id).as_ref()).map(|row| decode_object_row(rows, table, id, &row))
}

/// Like [`decode_row`], for an object's row.
pub(crate) fn decode_object_row<T: DeserializeOwned>(
    rows: &dyn Rows,
    table: Table,
    id: ObjectId,
    row: &[u8],
) -> T {
    let (Some(list), rest) = take_list(table, row) else { return decode_row::<(List, T)>(table, row).1 };
    let part = |(part, length)| Some((part, read_part(rows, part_key(id, &part), length)?));
    bulky::join(rest, list.into_iter().filter_map(part).collect())
        .unwrap_or_else(|error| panic!("a row of {table:?} cannot be read: {error}"))
}

/// Like [`decode_object_row`], for a row that may have been replaced since. `None` if it has parts, which may have gone with it.
pub(crate) fn decode_unsplit_row<T: DeserializeOwned>(table: Table, row: &[u8]) -> Option<T> {
    take_list(table, row).0.is_none().then(|| decode_row::<(List, T)>(table, row).1)
}

fn read_part(rows: &dyn Rows, key: Key, length: usize) -> Option<Arc<[u8]>> {
    if length < SHARED_FROM_BYTES {
        return rows.get_shared(Table::Parts, key.as_ref());
    }
    let lock = || SHARED.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some((_, bytes)) = lock().iter().find(|(known, _)| *known == key) {
        return Some(bytes.clone());
    }
    let bytes = rows.get_shared(Table::Parts, key.as_ref())?;
    let mut shared = lock();
    if shared.len() == MOST_SHARED {
        shared.pop_front();
    }
    shared.push_back((key, bytes.clone()));
    Some(bytes)
}

/// The length of an object's row, with its parts.
pub(crate) fn object_row_bytes(rows: &dyn Rows, table: Table, id: ObjectId) -> usize {
    rows.get(table, Key::of(id).as_ref()).map_or(0, |row| length_with_parts(table, &row))
}

/// Likewise, for a row that has been read. It is empty if there is none.
pub(crate) fn length_with_parts(table: Table, row: &[u8]) -> usize {
    if row.is_empty() {
        return 0;
    }
    row.len() + take_list(table, row).0.into_iter().flatten().map(|(_, bytes)| bytes).sum::<usize>()
}

impl Txn<'_> {
    /// Puts an object's row, or deletes it.
    pub fn set_object_row<T: Serialize>(
        &mut self,
        table: Table,
        id: ObjectId,
        value: Option<&T>,
        forked: Forked,
    ) {
        let (before, mut parts) = (forked.before.then(|| self.listed(table, id)), bulky::Parts::new());
        match value {
            None => self.delete(table, Key::of(id)),
            Some(value) if !forked.after => self.put(table, Key::of(id), &(List::None, value)),
            Some(value) => {
                let rest;
                (rest, parts) = bulky::split(value);
                let list: List = Some(parts.iter().map(|(part, bytes)| (*part, bytes.len())).collect());
                self.put_bytes(table, Key::of(id), [codec::encode(&list), rest].concat());
            }
        }
        let mut gone = before.unwrap_or_default();
        gone.retain(|part| parts.remove(part).is_none());
        if gone.is_empty() && parts.is_empty() {
            return;
        }
        for other in OWNERS.into_iter().filter(|other| *other != table) {
            for part in self.listed(other, id) {
                gone.remove(&part);
                parts.remove(&part);
            }
        }
        gone.iter().for_each(|part| self.delete(Table::Parts, part_key(id, part)));
        parts
            .iter()
            .for_each(|(part, bytes)| self.put_bytes(Table::Parts, part_key(id, part), bytes.to_vec()));
    }

    fn listed(&self, table: Table, id: ObjectId) -> BTreeSet<PartId> {
        let list = self.get(table, Key::of(id).as_ref()).and_then(|row| take_list(table, &row).0);
        list.into_iter().flatten().map(|(part, _)| part).collect()
    }
}

/// The list that follows a row's label, and the rest of the row.
fn take_list(table: Table, row: &[u8]) -> (List, &[u8]) {
    let mut rest = row.strip_prefix(&[codec::LABEL]).unwrap_or_default();
    let list = codec::take_field(&mut rest);
    (list.unwrap_or_else(|error| panic!("a row of {table:?} cannot be read: {error}")), rest)
}

fn part_key(id: ObjectId, part: &PartId) -> Key {
    Key::of(id).bytes(part)
}

#[cfg(test)]
mod tests {
    use hawser_model::bulky::Bulky;

    use super::*;
    use crate::storage::MemoryRows;

    #[test]
    fn a_part_lasts_for_as_long_as_a_row_of_its_object_lists_it() {
        let (rows, id) = (MemoryRows::default(), ObjectId::ROOT);
        let mut txn = Txn::new(&rows);
        let mut set = |table, values: Option<&[u8]>, after| {
            let row =
                values.map(|values| Vec::from_iter(values.iter().map(|it| Bulky::from(vec![*it; 999]))));
            txn.set_object_row(table, id, row.as_ref(), Forked { before: true, after });
            assert_eq!(load_object_row(&txn, table, id), row);
            OWNERS.into_iter().for_each(|it| _ = load_object_row::<Vec<Bulky<Vec<u8>>>>(&txn, it, id));
            txn.scan(Table::Parts, &[], &[]).count()
        };
        assert_eq!(set(Table::Objects, Some(&[1, 1, 2]), true), 2);
        assert_eq!(set(Table::Bases, Some(&[1, 3]), true), 3);
        assert_eq!(set(Table::Objects, Some(&[4]), true), 3);
        assert_eq!(set(Table::Bases, None, false), 1);
        assert_eq!(set(Table::Objects, Some(&[4]), false), 0);
    }
}
