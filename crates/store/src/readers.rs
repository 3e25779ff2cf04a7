//! Threads that help the one that executes commands: they read rows before they are wanted, and take parts of its work.
//!
//! A read passes several levels and often decompresses a block, and one thread's would limit catching up.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

use hawser_tree::storage::Reads;
use parking_lot::RwLock;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::Snapshot;

const MAX_READERS: usize = 8;

/// Fewer are not worth waking a thread for.
const ROWS_FOR_A_READER: usize = 12;

static POOL: LazyLock<RwLock<Option<Arc<ThreadPool>>>> = LazyLock::new(|| RwLock::new(new_pool()));

fn new_pool() -> Option<Arc<ThreadPool>> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_READERS);
    let builder = ThreadPoolBuilder::new().num_threads(threads).stack_size(hawser_contain::STACK_BYTES);
    builder.thread_name(|_| "reader".into()).build().ok().map(Arc::new)
}

/// Starts new threads for [`Rows::share_out`](hawser_tree::storage::Rows::share_out), because a job has been
/// given up that may never let go of the old ones.
pub fn replace_readers() {
    *POOL.write() = new_pool();
}

pub(crate) fn begin(rows: &Snapshot, reads: &Arc<Reads>) {
    let Some(pool) = POOL.read().clone() else { return };
    for _ in 0..pool.current_num_threads().min(reads.count() / ROWS_FOR_A_READER) {
        // One that starts late must not keep the store open.
        let (rows, reads) = (rows.downgrade(), Arc::downgrade(reads));
        pool.spawn_fifo(move || {
            if let Some((reads, rows)) = reads.upgrade().zip(rows()) {
                while reads.read_next(&rows) {}
            }
        });
    }
}

pub(crate) fn share_out(count: usize, job: &(dyn Fn(usize) + Sync)) {
    let Some(pool) = POOL.read().clone().filter(|_| count > 1) else { return (0..count).for_each(job) };
    let taken = AtomicUsize::new(0);
    let work =
        || std::iter::repeat_with(|| taken.fetch_add(1, Relaxed)).take_while(|&n| n < count).for_each(job);
    pool.in_place_scope(|scope| {
        (1..pool.current_num_threads().min(count)).for_each(|_| scope.spawn(|_| work()));
        work();
    });
}
