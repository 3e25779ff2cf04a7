//! Pins: what is in use, or on its way into the tree, and so must not be reclaimed.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::fmt;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

use crate::BlobId;
use crate::reclaim::marks::Marks;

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
    /// What a sweep is removing just now. A pin on one of these waits until it has gone.
    condemned: HashSet<BlobId>,
    gone: Arc<Condvar>,
}

/// Blobs that nobody can pin until this is dropped. So whoever pins a blob finds it either gone or safe.
pub(crate) struct Condemned<'a> {
    pins: &'a Mutex<Pins>,
    pub ids: Vec<BlobId>,
}

impl<'a> Condemned<'a> {
    /// No pin is made while `choose` runs.
    pub fn new(pins: &'a Mutex<Pins>, choose: impl FnOnce() -> Vec<BlobId>) -> Self {
        let mut table = pins.lock();
        let ids = choose();
        table.condemned.extend(&ids);
        Self { pins, ids }
    }
}

impl Drop for Condemned<'_> {
    fn drop(&mut self) {
        let mut table = self.pins.lock();
        self.ids.iter().for_each(|id| _ = table.condemned.remove(id));
        table.gone.notify_all();
    }
}

impl Pins {
    pub fn start_marking(&mut self, marks: &Arc<Marks>) {
        self.counts.keys().for_each(|id| marks.mark(id.prefix()));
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
        while table.condemned.contains(&id) {
            table.gone.clone().wait(&mut table);
        }
        *table.counts.entry(id).or_default() += 1;
        if let Some(marks) = &table.marks {
            marks.mark(id.prefix());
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_pin_on_what_is_being_removed_waits() {
        let (pins, [dead, other]) = (Arc::default(), [1, 2].map(|byte| BlobId([byte; 32])));
        std::thread::scope(|scope| {
            let _condemned = Condemned::new(Arc::as_ref(&pins), || vec![dead]);
            let waiter = scope.spawn(|| Pin::new(&pins, dead));
            drop(Pin::new(&pins, other));
            std::thread::sleep(std::time::Duration::from_millis(100));
            assert!(!waiter.is_finished());
        });
    }
}
