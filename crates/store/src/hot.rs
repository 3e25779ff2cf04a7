//! The rows that were read lately, for all snapshots to share.
//!
//! Every call reads the directories on its path. In an LSM store a row that has not changed for long is the
//! dearest to find, below every level, and a larger tree has more levels. Here it costs the same in any tree.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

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
    /// The last commit to write any key of this slot. The row is right from then on.
    changed: Commit,
    /// Empty if there is no row here.
    key: Vec<u8>,
    value: Option<Vec<u8>>,
}

impl Hot {
    pub fn new() -> Self {
        Self {
            slots: (0..SLOTS).map(|_| Mutex::default()).collect(),
            hasher: RandomState::new(),
            last: 0.into(),
        }
    }

    /// The last commit to have been announced.
    pub fn last(&self) -> Commit {
        Commit(self.last.load(Relaxed))
    }

    /// Announces the keys of the next commit, which no snapshot may show yet.
    pub fn announce<'k>(&self, keys: impl Iterator<Item = &'k [u8]>) {
        let commit = Commit(self.last.fetch_add(1, Relaxed) + 1);
        for key in keys {
            let mut slot = self.slot(key).lock();
            slot.changed = commit;
            slot.key.clear();
        }
    }

    /// A row as of the commit `at`, which `read` finds in the store.
    pub fn get(&self, key: &[u8], at: Commit, read: impl FnOnce() -> Option<Vec<u8>>) -> Option<Vec<u8>> {
        let slot = self.slot(key);
        if let known = slot.lock()
            && known.changed <= at
            && known.key == key
        {
            return known.value.clone();
        }
        let (value, mut slot) = (read(), slot.lock());
        if slot.changed <= at && key.len() + value.as_ref().map_or(0, Vec::len) <= MAX_ROW_BYTES {
            key.clone_into(&mut slot.key);
            slot.value.clone_from(&value);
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
        let commit = |key: &[u8]| {
            hot.announce([key].into_iter());
            hot.last()
        };
        let first = commit(b"row");
        assert_eq!(hot.get(b"row", first, || value(1)), value(1));
        assert_eq!(hot.get(b"row", first, || panic!("it was read before")), value(1));

        // Neither a later snapshot nor an earlier one is given the other's, whichever reads first.
        let second = commit(b"row");
        for (at, expected) in [(first, 1), (second, 2), (first, 1), (second, 2)] {
            assert_eq!(hot.get(b"row", at, || value(expected)), value(expected));
        }

        // A commit may come in the middle of a read.
        let third = commit(b"row");
        let overtaken = || {
            commit(b"row");
            value(3)
        };
        assert_eq!(hot.get(b"row", third, overtaken), value(3));
        assert_eq!(hot.get(b"row", hot.last(), || None), None);
    }
}
