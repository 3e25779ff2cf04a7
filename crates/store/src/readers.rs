//! Reading many rows side by side.
//!
//! In a large tree a read decompresses a block as a rule, and one thread's reads would limit catching
//! up. The caller reads from the front and helpers from the back. It never waits for them, so on a
//! busy machine this is no slower than reading alone.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock};

use hawser_tree::storage::{Key, Rows, Table};
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::Snapshot;

const HELPERS: usize = 4;

/// Fewer are not worth waking a thread for.
const KEYS_FOR_A_HELPER: usize = 24;

static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    ThreadPoolBuilder::new().num_threads(HELPERS).thread_name(|_| "reader".into()).build().ok()
});

type Value = Option<Vec<u8>>;

struct Job {
    rows: Snapshot,
    reads: Vec<(Table, Key, OnceLock<Value>)>,
    /// How many reads, counting from the front, no helper has begun.
    left: AtomicUsize,
}

pub(crate) fn get_all(rows: &Snapshot, keys: &[(Table, &[u8])]) -> Vec<Value> {
    let reads = keys.iter().map(|&(table, key)| (table, key.into(), OnceLock::new())).collect();
    let job = Arc::new(Job { rows: rows.clone(), reads, left: keys.len().into() });
    for pool in (0..HELPERS.min(keys.len() / KEYS_FOR_A_HELPER)).flat_map(|_| POOL.as_ref()) {
        // A helper that starts late must not keep the store open.
        let job = Arc::downgrade(&job);
        pool.spawn(move || while job.upgrade().is_some_and(|job| job.help()) {});
    }
    let read = |(table, key, value): &(Table, Key, OnceLock<Value>)| match value.get() {
        Some(value) => value.clone(),
        None => rows.get(*table, key.as_ref()),
    };
    job.reads.iter().map(read).collect()
}

impl Job {
    /// Makes one read, and returns whether there may be more.
    fn help(&self) -> bool {
        let Ok(left) = self.left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)) else {
            return false;
        };
        let (table, key, value) = &self.reads[left - 1];
        value.set(self.rows.get(*table, key.as_ref())).is_ok()
    }
}
