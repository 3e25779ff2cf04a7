//! Keeps the counts and lists that reports need, so that a report costs what it prints.
//!
//! Invariant: a reader first brings what it asks for up to date, so no answer is old. Readers take turns at that, and each finds
//! the last one's work done. A node that has time to spare does it before anybody asks.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use hawser_site::{RowFeed, Site, View, blocking};
use hawser_tree::Refresh;
use hawser_tree::storage::{Rows, Scan, Table};
use parking_lot::Mutex;

use crate::serve::Node;

/// For somebody who waits. They are its own, since the store's readers are for whoever executes commands.
const MAX_THREADS: usize = 8;
/// Fewer pages are not worth a thread.
const PAGES_PER_THREAD: usize = 4;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Work ahead takes so much of each such time, on one thread.
const WORK_AHEAD: Duration = Duration::from_millis(250);
/// More changed keys than this in that time are a catch-up or an import, which would only outdate the work again.
const CALM_BYTES: usize = 256 << 10;

/// Something that follows the site's rows.
pub(crate) struct Kept<T> {
    feed: RowFeed,
    value: Mutex<T>,
    new: fn() -> T,
}

impl<T: Refresh> Kept<T> {
    pub fn new(site: &Site, new: fn() -> T) -> Self {
        Self { feed: site.row_feed(), value: new().into(), new }
    }

    /// What `look` finds, and the view that this is true of. It blocks, and other readers wait for `look`.
    pub fn read<U>(&self, look: impl FnOnce(&T, &hawser_tree::View) -> U) -> (View, U) {
        let value = &mut *self.value.lock();
        let (rows, _) = self.hear(value);
        while !value.step(&Threaded(&rows)) {}
        let found = look(value, &rows.tree());
        (rows, found)
    }

    /// Returns the latest view, and how much has changed.
    fn hear(&self, value: &mut T) -> (View, usize) {
        let (rows, changed) = self.feed.take();
        let Some(changed) = changed else {
            *value = (self.new)();
            return (rows, usize::MAX);
        };
        changed.iter().for_each(|keys| value.note(keys));
        (rows, changed.iter().map(|keys| keys.size()).sum())
    }

    /// `None` if it has met a bug. That must not stop a node of which nothing was asked, at every start.
    fn work_until(&self, end: Instant) -> Option<()> {
        let Some(mut value) = self.value.try_lock() else { return Some(()) };
        let work = || {
            let (rows, changed_bytes) = self.hear(&mut value);
            while changed_bytes < CALM_BYTES && Instant::now() < end && !value.step(&rows) {}
        };
        let outcome = hawser_contain::catch(work);
        if outcome.is_none() {
            *value = (self.new)();
        }
        outcome
    }
}

impl Node {
    pub(crate) async fn keep_ahead(self: Arc<Self>) {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let (node, end) = (self.clone(), Instant::now() + WORK_AHEAD);
            let work = move || {
                node.conflicts.work_until(end)?;
                node.unread_count.work_until(end)?;
                node.unread.work_until(end)
            };
            if blocking(work).await.is_none() {
                return tracing::error!(
                    "preparing reports has met a bug, so each is now made when it is asked for"
                );
            }
        }
    }
}

/// Rows that share work out among new threads.
struct Threaded<'a>(&'a View);

impl Rows for Threaded<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(table, key)
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        self.0.scan(table, prefix, from)
    }

    fn share_out(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
        let threads = match count / PAGES_PER_THREAD {
            0 | 1 => 1,
            many => std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS).min(many),
        };
        let taken = AtomicUsize::new(0);
        let work = || {
            std::iter::repeat_with(|| taken.fetch_add(1, Relaxed)).take_while(|n| *n < count).for_each(job)
        };
        std::thread::scope(|scope| {
            // What a thread that cannot be started would have done is left to the others.
            (1..threads).for_each(|_| drop(std::thread::Builder::new().spawn_scoped(scope, work)));
            work();
        });
    }
}
