//! The rows that were read lately, for all snapshots to share.
//!
//! Every call reads the directories on its path. In an LSM store a row that has not changed for long is the
//! dearest to find, below every level, and a larger tree has more levels. Here it costs the same in any tree.

use std::hash::BuildHasher;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::quality::RandomState;
use parking_lot::Mutex;

/// Each has a lock of its own.
const SHARDS: usize = 1 << 10;

/// A key has one slot in its shard, and takes it from whichever row is there. A shard doubles its slots whenever it has lost as many
/// rows that way as it has slots. So a quiet node stays small, and in a long replay a file's row is still here when its bytes land.
const SLOTS: RangeInclusive<usize> = 64..=512;

/// With its key. So all of them take 290 MB at most, and about 100 MB as rows are.
const MAX_ROW_BYTES: usize = 512;

/// Counts a generation's commits since it was opened.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Commit(u64);

pub(crate) struct Hot {
    shards: Box<[Mutex<Shard>]>,
    hasher: RandomState,
    last: AtomicU64,
}

struct Shard {
    slots: Vec<Slot>,
    /// Since it last grew.
    evictions: usize,
}

#[derive(Default)]
struct Slot {
    /// The last commit to write any key of this slot.
    changed: Commit,
    /// The row is right from this one on.
    since: Commit,
    row: Option<Row>,
}

struct Row {
    /// The key, and then the value.
    bytes: Box<[u8]>,
    key_length: u16,
    exists: bool,
    /// The part of the key's hash that chooses a slot.
    hash: u32,
}

impl Row {
    /// `None` if it is too long to keep.
    fn new(hash: u32, key: &[u8], value: Option<&[u8]>) -> Option<Self> {
        let (exists, value) = (value.is_some(), value.unwrap_or_default());
        (key.len() + value.len() <= MAX_ROW_BYTES).then(|| Self {
            bytes: [key, value].concat().into(),
            key_length: key.len() as u16,
            exists,
            hash,
        })
    }

    fn is_of(&self, hash: u32, key: &[u8]) -> bool {
        self.hash == hash && self.bytes[..self.key_length.into()] == *key
    }

    fn value(&self) -> Option<Vec<u8>> {
        self.exists.then(|| self.bytes[self.key_length.into()..].to_vec())
    }
}

impl Shard {
    fn slot(&mut self, hash: u32) -> &mut Slot {
        let count = self.slots.len();
        &mut self.slots[hash as usize % count]
    }

    /// Keeps a row that was read as of `at`, unless it may have been written since.
    fn keep(&mut self, row: Row, at: Commit) {
        let slot = self.slot(row.hash);
        if slot.changed <= at {
            slot.since = slot.changed;
            self.evictions += usize::from(slot.row.replace(row).is_some());
        }
        if self.evictions >= self.slots.len() && self.slots.len() < *SLOTS.end() {
            self.grow();
        }
    }

    /// Each slot becomes two, which share out its keys.
    fn grow(&mut self) {
        let count = self.slots.len();
        let split = |Slot { changed, since, row }: &mut Slot| Slot {
            changed: *changed,
            since: *since,
            row: row.take_if(|row| row.hash as usize % (2 * count) >= count),
        };
        let upper = Vec::from_iter(self.slots.iter_mut().map(split));
        self.slots.extend(upper);
        self.evictions = 0;
    }
}

impl Hot {
    pub fn new() -> Self {
        let shard = |_| Shard { slots: (0..*SLOTS.start()).map(|_| Slot::default()).collect(), evictions: 0 };
        Self {
            shards: (0..SHARDS).map(shard).map(Mutex::new).collect(),
            hasher: RandomState::default(),
            last: 0.into(),
        }
    }

    /// The last commit to have been announced.
    pub fn last(&self) -> Commit {
        Commit(self.last.load(Relaxed))
    }

    /// Announces the next commit, which no snapshot may show yet. If it is then not made, call [`Self::clear`].
    pub fn announce(&self, rows: &[(Vec<u8>, Option<Vec<u8>>)]) {
        let commit = Commit(self.last.fetch_add(1, Relaxed) + 1);
        for (key, value) in rows {
            let (shard, hash) = self.place_of(key);
            let mut shard = shard.lock();
            let slot = shard.slot(hash);
            slot.changed = commit;
            if slot.row.as_ref().is_some_and(|row| row.is_of(hash, key)) {
                (slot.row, slot.since) = (Row::new(hash, key, value.as_deref()), commit);
            }
        }
    }

    pub fn clear(&self) {
        for shard in &self.shards {
            shard.lock().slots.iter_mut().for_each(|slot| slot.row = None);
        }
    }

    /// A row as of the commit `at`, which `read` finds in the store.
    pub fn get(&self, key: &[u8], at: Commit, read: impl FnOnce() -> Option<Vec<u8>>) -> Option<Vec<u8>> {
        let (shard, hash) = self.place_of(key);
        if let Slot { since, row: Some(row), .. } = shard.lock().slot(hash)
            && *since <= at
            && row.is_of(hash, key)
        {
            return row.value();
        }
        let value = read();
        if let Some(row) = Row::new(hash, key, value.as_deref()) {
            shard.lock().keep(row, at);
        }
        value
    }

    fn place_of(&self, key: &[u8]) -> (&Mutex<Shard>, u32) {
        let hash = self.hasher.hash_one(key);
        (&self.shards[(hash >> 32) as usize % SHARDS], hash as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_is_shared_only_among_snapshots_that_agree_on_it() {
        let (hot, value) = (Hot::new(), |byte| Some(vec![byte]));
        let commit = |value| {
            hot.announce(&[(b"row".into(), value)]);
            hot.last()
        };
        let first = commit(value(1));
        assert_eq!(hot.get(b"row", first, || value(1)), value(1));
        assert_eq!(hot.get(b"row", first, || panic!("it was read before")), value(1));

        // Neither a later snapshot nor an earlier one is given the other's, whichever reads first.
        let second = commit(value(2));
        for (at, expected) in [(first, 1), (second, 2), (first, 1), (second, 2)] {
            assert_eq!(hot.get(b"row", at, || value(expected)), value(expected));
        }

        let third = commit(value(3));
        assert_eq!(hot.get(b"row", third, || panic!("it was written over one that was read")), value(3));

        // A commit may come in the middle of a read.
        hot.clear();
        let overtaken = || {
            commit(None);
            value(3)
        };
        assert_eq!(hot.get(b"row", third, overtaken), value(3));
        assert_eq!(hot.get(b"row", hot.last(), || None), None);
    }

    #[test]
    fn it_grows_to_hold_many_rows_and_still_knows_which_have_changed() {
        let (hot, keys) = (Hot::new(), || (0..100_000u32).map(u32::to_be_bytes));
        let old = hot.last();
        hot.announce(&Vec::from_iter(keys().step_by(100).map(|key| (key.to_vec(), Some(key.to_vec())))));
        // Reads all rows as of one commit, and counts those that come from the store.
        let misses = |at: Commit| {
            let mut misses = 0;
            for (number, key) in keys().enumerate() {
                let value = (at != old && number % 100 == 0).then(|| key.to_vec());
                let read = || {
                    misses += 1;
                    value.clone()
                };
                assert_eq!(hot.get(&key, at, read), value);
            }
            misses
        };
        for _ in 0..8 {
            misses(old);
            misses(hot.last());
        }
        // With the slots that it began with, four in five would.
        assert!(misses(hot.last()) < 40_000);
    }
}
