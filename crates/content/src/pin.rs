//! Pins: what is in use, or on its way into the tree, and so must not be reclaimed.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::BlobId;
use crate::marks::Marks;

/// Keeps a blob, and all that is under it, from being reclaimed until dropped. Lives in memory only.
#[must_use = "what is not pinned may be reclaimed"]
pub struct Pin {
    id: BlobId,
    pins: Arc<Mutex<Pins>>,
}

#[derive(Default)]
pub(crate) struct Pins {
    counts: HashMap<BlobId, usize>,
    /// During a sweep, whatever is pinned is marked, however briefly: it may enter the tree after the
    /// tree was read.
    marks: Option<Arc<Marks>>,
}

impl Pins {
    pub fn start_marking(&mut self, marks: &Arc<Marks>) {
        self.counts.keys().for_each(|&id| marks.mark(id));
        self.marks = Some(marks.clone());
    }

    pub fn contains(&self, id: BlobId) -> bool {
        self.counts.contains_key(&id)
    }

    pub fn stop_marking(&mut self) {
        self.marks = None;
    }
}

impl Pin {
    pub(crate) fn new(pins: &Arc<Mutex<Pins>>, id: BlobId) -> Self {
        let mut table = pins.lock();
        *table.counts.entry(id).or_default() += 1;
        if let Some(marks) = &table.marks {
            marks.mark(id);
        }
        Self { id, pins: Arc::clone(pins) }
    }

    /// What it keeps.
    pub fn id(&self) -> BlobId {
        self.id
    }
}

impl Clone for Pin {
    fn clone(&self) -> Self {
        Self::new(&self.pins, self.id)
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        if let Entry::Occupied(mut count) = self.pins.lock().counts.entry(self.id) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

impl fmt::Debug for Pin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "pin on {}", self.id)
    }
}
