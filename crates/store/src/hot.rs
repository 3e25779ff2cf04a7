//! The rows that were read lately, for all snapshots to share.
//!
//! Every call reads the directories on its path. In an LSM store a row that has not changed for long is the
//! dearest to find, below every level, and a larger tree has more levels. Here it costs the same in any tree.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::quality::RandomState;
use parking_lot::Mutex;

/// A key has one slot, and takes it from whichever row is there.
const SLOTS: usize = 1 << 16;

/// With its key. So all of them take about 36 MB at most.
const MAX_ROW_BYTES: usize = 512;

/// Counts a generation's commits since it was opened.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Commit(u64);

pub(crate) struct Hot {
    slots: Box<[Mutex<Slot>]>,
    hasher: RandomState,
    last: AtomicU64,
}

#[derive(Default)]
struct Slot {
    /// The last commit to write any key of this slot.
    changed: Commit,
    /// The row is right from this one on.
    since: Commit,
    /// Empty if there is no row here.
    key: Vec<u8>,
    value: Option<Vec<u8>>,
}

impl Slot {
    fn keep(&mut self, key: &[u8], value: &Option<Vec<u8>>) {
        if key.len() + value.as_ref().map_or(0, Vec::len) <= MAX_ROW_BYTES {
            key.clone_into(&mut self.key);
            self.value.clone_from(value);
            self.since = self.changed;
        }
    }
}

impl Hot {
    pub fn new() -> Self {
        Self {
            slots: (0..SLOTS).map(|_| Mutex::default()).collect(),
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
            let mut slot = self.slot(key).lock();
            slot.changed = commit;
            if slot.key == *key {
                slot.key.clear();
                slot.keep(key, value);
            }
        }
    }

    pub fn clear(&self) {
        self.slots.iter().for_each(|slot| slot.lock().key.clear());
    }

    /// A row as of the commit `at`, which `read` finds in the store.
    pub fn get(&self, key: &[u8], at: Commit, read: impl FnOnce() -> Option<Vec<u8>>) -> Option<Vec<u8>> {
        let slot = self.slot(key);
        if let known = slot.lock()
            && known.since <= at
            && known.key == key
        {
            return known.value.clone();
        }
        let (value, mut slot) = (read(), slot.lock());
        if slot.changed <= at {
            slot.keep(key, &value);
        }
        value
    }

    fn slot(&self, key: &[u8]) -> &Mutex<Slot> {
        &self.slots[self.hasher.hash_one(key) as usize % SLOTS]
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
}
