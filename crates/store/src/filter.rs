//! A Bloom filter of one table's keys, so that asking for a row that is not there seldom searches the store.
//!
//! **A key is added before its row is written, and is never taken out.** So the filter is right for every snapshot. Rows that come
//! and go only make it less useful, until the store is next opened.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use fjall::Keyspace;
use foldhash::quality::RandomState;
use hawser_tree::storage::Table;

/// While any entry is held, each that arrives asks it for two or three rows, and hardly ever finds one. It has a few hundred
/// thousand rows, beside those of the entries that are held.
const TABLE: u8 = Table::Locked as u8;

/// They take 1 MB.
const WORDS: usize = 1 << 17;

pub(crate) struct Filter {
    words: Box<[AtomicU64]>,
    hasher: RandomState,
}

impl Filter {
    pub fn new() -> Self {
        Self { words: (0..WORDS).map(|_| 0.into()).collect(), hasher: RandomState::default() }
    }

    /// Adds the rows that are there already. It must come before the first snapshot.
    pub fn fill(&self, rows: &Keyspace) -> fjall::Result<()> {
        rows.prefix([TABLE]).try_for_each(|row| row.key().map(|key| self.add(&key)))
    }

    /// Takes any row's full key. The commit that follows makes this known to the row's readers.
    pub fn add(&self, key: &[u8]) {
        if let Some((word, bits)) = self.place_of(key) {
            word.fetch_or(bits, Relaxed);
        }
    }

    /// True only if there is no such row.
    pub fn rules_out(&self, key: &[u8]) -> bool {
        self.place_of(key).is_some_and(|(word, bits)| word.load(Relaxed) & bits != bits)
    }

    /// A key has three bits of one word. `None` if it is another table's.
    fn place_of(&self, key: &[u8]) -> Option<(&AtomicU64, u64)> {
        let hash = (key[0] == TABLE).then(|| self.hasher.hash_one(key))?;
        let bit = |shift: u32| 1 << ((hash >> shift) % 64);
        Some((&self.words[hash as usize % WORDS], bit(40) | bit(46) | bit(52)))
    }
}

#[cfg(test)]
mod tests {
    use hawser_tree::storage::{Changes, Rows};

    use super::*;
    use crate::{Store, full_key};

    #[test]
    fn it_rules_out_most_rows_that_are_not_there_and_none_that_is() {
        let dir = tempfile::tempdir().unwrap();
        let mut store = Store::open(dir.path()).unwrap();
        let check = |store: &Store, written: u32| {
            let rows = store.snapshot();
            assert!((0..written).all(|n| rows.get(Table::Locked, &n.to_be_bytes()).is_some()));
            let filter = &rows.parts().unwrap().0.filter;
            let absent = (written..written + 1000).map(|n| full_key(TABLE, &n.to_be_bytes()));
            assert!(absent.filter(|key| filter.rules_out(key)).count() > 900);
        };
        // The large one is written by another thread.
        for keys in [0..10u32, 10..5000, 5000..5010] {
            let (mut changes, written) = (Changes::default(), keys.end);
            keys.for_each(|n| changes.set(Table::Locked, &n.to_be_bytes(), Some(Vec::new())));
            store.commit(changes, &[]).unwrap();
            check(&store, written);
        }
        drop(store);
        check(&Store::open(dir.path()).unwrap(), 5010);
    }
}
