//! Sharing out upkeep among a few threads.

use std::thread;

use parking_lot::Mutex;

use crate::Result;

const MAX_THREADS: usize = 4;

/// How many threads upkeep may use. It leaves a processor to people's calls.
pub(crate) fn size() -> usize {
    thread::available_parallelism().map_or(1, |cores| (cores.get() - 1).clamp(1, MAX_THREADS))
}

/// Does `work` on each of `items`, until one fails. The caller is one of the `threads`. Items are made one at a time, in order.
pub(crate) fn share<T>(
    threads: usize,
    items: impl Iterator<Item = T> + Send,
    work: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    let (items, outcome) = (Mutex::new(items.fuse()), Mutex::new(Ok(())));
    let next = || {
        let has_failed = outcome.lock().is_err();
        if has_failed { None } else { items.lock().next() }
    };
    let run = || {
        if let failure @ Err(_) = std::iter::from_fn(next).try_for_each(&work) {
            *outcome.lock() = failure;
        }
    };
    thread::scope(|scope| {
        // The others do the share of one that cannot be started.
        (1..threads).for_each(|_| drop(thread::Builder::new().spawn_scoped(scope, run)));
        run();
    });
    outcome.into_inner()
}
