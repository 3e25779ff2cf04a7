//! Rows in memory, for simulations and tests.

use std::collections::BTreeMap;
use std::ops::Bound;

use super::{Changes, Rows, Scan, Table};

/// Rows in memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemoryRows([BTreeMap<Vec<u8>, Vec<u8>>; Table::ALL.len()]);

impl Default for MemoryRows {
    fn default() -> Self {
        Self([const { BTreeMap::new() }; Table::ALL.len()])
    }
}

impl MemoryRows {
    /// Makes `changes`.
    pub fn apply(&mut self, changes: Changes) {
        for (table, key, value) in changes.into_rows() {
            match value {
                Some(value) => self.0[table as usize].insert(key, value),
                None => self.0[table as usize].remove(&key),
            };
        }
    }
}

impl Rows for MemoryRows {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        self.0[table as usize].get(key).cloned()
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        let prefix = prefix.to_vec();
        let rows = self.0[table as usize].range::<[u8], _>((Bound::Included(from), Bound::Unbounded));
        Box::new(
            rows.take_while(move |(key, _)| key.starts_with(&prefix)).map(|(k, v)| (k.clone(), v.clone())),
        )
    }
}
