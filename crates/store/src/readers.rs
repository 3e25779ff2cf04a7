//! Threads that help whoever has many rows to read, such as the one that executes commands.
//!
//! Invariant: nobody waits for a helper that has not begun. If all processors are busy, the caller does the jobs alone.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

use parking_lot::{Mutex, RwLock};
use rayon::{ThreadPool, ThreadPoolBuilder};

const MAX_READERS: usize = 8;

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

/// How many threads share a piece of work, at most.
pub fn reader_count() -> usize {
    POOL.read().as_ref().map_or(1, |pool| pool.current_num_threads())
}

/// Work that helpers may join until this is dropped, which waits for those that have.
struct Invitation(Arc<RwLock<Option<&'static (dyn Fn() + Sync)>>>);

impl Drop for Invitation {
    fn drop(&mut self) {
        *self.0.write() = None;
    }
}

pub(crate) fn share_out(count: usize, job: &(dyn Fn(usize) + Sync)) {
    let pool = POOL.read().clone().filter(|_| count > 1);
    match pool {
        Some(pool) => share_among(&pool, count, job),
        None => (0..count).for_each(job),
    }
}

/// Rayon's own scopes wait until every helper has had its turn, even if there is nothing left for it.
fn share_among(pool: &ThreadPool, count: usize, job: &(dyn Fn(usize) + Sync)) {
    let (taken, panic) = (AtomicUsize::new(0), Mutex::new(None));
    let work = || {
        let numbers = std::iter::repeat_with(|| taken.fetch_add(1, Relaxed)).take_while(|&n| n < count);
        if let Err(payload) = catch_unwind(AssertUnwindSafe(|| numbers.for_each(job))) {
            panic.lock().get_or_insert(payload);
        }
    };
    // SAFETY: a helper uses the reference only under the invitation's lock. That is dropped before `work`, even by a panic.
    #[expect(unsafe_code, reason = "the helpers outlive the work")]
    let lent = unsafe { std::mem::transmute::<&(dyn Fn() + Sync), &'static (dyn Fn() + Sync)>(&work) };
    let invitation = Invitation(Arc::new(RwLock::new(Some(lent))));
    for _ in 1..pool.current_num_threads().min(count) {
        let invitation = Arc::clone(&invitation.0);
        pool.spawn_fifo(move || invitation.read().iter().for_each(|work| work()));
    }
    work();
    drop(invitation);
    if let Some(payload) = panic.into_inner() {
        resume_unwind(payload);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn work_ends_though_every_helper_is_busy() {
        let (pool, sum) = (ThreadPoolBuilder::new().num_threads(2).build().unwrap(), AtomicUsize::new(0));
        let _holding = [(); 2].map(|()| {
            let (hold, held) = mpsc::channel::<()>();
            pool.spawn_fifo(move || _ = held.recv());
            hold
        });
        share_among(&pool, 100, &|number| _ = sum.fetch_add(number, Relaxed));
        assert_eq!(sum.into_inner(), 4950);
    }

    #[test]
    #[should_panic(expected = "in a helper")]
    fn a_helpers_panic_reaches_the_caller() {
        let (pool, both) = (ThreadPoolBuilder::new().num_threads(2).build().unwrap(), Barrier::new(2));
        share_among(&pool, 2, &|_| {
            both.wait();
            assert!(pool.current_thread_index().is_none(), "in a helper");
        });
    }
}
