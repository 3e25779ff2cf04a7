//! Threads that read rows before they are wanted.
//!
//! A read passes several levels and often decompresses a block, and one thread's would limit catching up.

use std::sync::{Arc, LazyLock};

use hawser_tree::storage::Reads;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::Snapshot;

const READERS: usize = 4;

/// Fewer are not worth waking a thread for.
const ROWS_FOR_A_READER: usize = 12;

static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    ThreadPoolBuilder::new().num_threads(READERS).thread_name(|_| "reader".into()).build().ok()
});

pub(crate) fn begin(rows: &Snapshot, reads: &Arc<Reads>) {
    for pool in (0..READERS.min(reads.count() / ROWS_FOR_A_READER)).flat_map(|_| POOL.as_ref()) {
        // One that starts late must not keep the store open.
        let (rows, reads) = (rows.downgrade(), Arc::downgrade(reads));
        pool.spawn_fifo(move || {
            if let Some((reads, rows)) = reads.upgrade().zip(rows()) {
                while reads.read_next(&rows) {}
            }
        });
    }
}
