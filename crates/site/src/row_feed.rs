//! Tells what is kept in memory about the rows which of them have changed.
//!
//! Invariant: a feed gives a view together with every change that has led to it. One that is not read stays small, and says that
//! anything may have changed.

use std::sync::{Arc, Weak};

use hawser_tree::ChangedKeys;
use parking_lot::Mutex;

use crate::{Site, View};

/// Enough for about a million changed rows. The feeds share them.
const MAX_BYTES: usize = 64 << 20;

/// `None` stands for all rows.
pub type ChangedRows = Option<Vec<Arc<ChangedKeys>>>;

/// One reader's changes.
pub struct RowFeed {
    site: Site,
    queue: Arc<Mutex<Queue>>,
}

#[derive(Default)]
struct Queue {
    changed: ChangedRows,
    bytes: usize,
}

#[derive(Default)]
pub(crate) struct RowFeeds {
    view: View,
    queues: Vec<Weak<Mutex<Queue>>>,
}

impl RowFeeds {
    /// Returns the view before, which is best dropped outside the lock.
    pub fn publish(&mut self, view: View, changed: &ChangedRows) -> View {
        let bytes: usize = changed.iter().flatten().map(|keys| keys.size()).sum();
        self.queues.retain(|queue| queue.strong_count() > 0);
        for queue in self.queues.iter().filter_map(Weak::upgrade) {
            let queue = &mut *queue.lock();
            queue.bytes = queue.bytes.saturating_add(bytes);
            match queue.changed.as_mut().zip(changed.as_ref()).filter(|_| queue.bytes <= MAX_BYTES) {
                Some((earlier, later)) => earlier.extend_from_slice(later),
                None => queue.changed = None,
            }
        }
        std::mem::replace(&mut self.view, view)
    }
}

impl Site {
    /// A new feed, to which all rows are new.
    pub fn row_feed(&self) -> RowFeed {
        let queue = Arc::default();
        self.0.published.row_feeds.lock().queues.push(Arc::downgrade(&queue));
        RowFeed { site: self.clone(), queue }
    }
}

impl RowFeed {
    /// A view that is no older than [`Site::view`], and the rows in which it differs from the last that was given here.
    pub fn take(&self) -> (View, ChangedRows) {
        let feeds = self.site.0.published.row_feeds.lock();
        let empty = Queue { changed: Some(Vec::new()), bytes: 0 };
        (feeds.view.clone(), std::mem::replace(&mut *self.queue.lock(), empty).changed)
    }
}
