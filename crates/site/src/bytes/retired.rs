//! How much a sweep of a full disk could find that the last one did not.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hawser_content::Store;
use hawser_model::Body;
use hawser_replica::is_started;
use hawser_tree::Event;

use super::room::is_pressed;
use crate::{Change, View};

/// Stands for any amount that has not been counted.
const UNCOUNTED_BYTES: u64 = 1 << 30;

/// The size of the versions that have been deleted or replaced, and that no sweep has yet looked for.
#[derive(Default)]
pub(crate) struct Retired(AtomicU64);

impl Retired {
    /// Takes in a `change` between two views. It goes to the trouble of counting only while the disk is pressed.
    pub fn count(&self, change: &Change, [before, after]: [&View; 2], store: &Store) {
        let bytes_of = |(_, event): &(_, Event)| {
            let Event::Inode(ino) = *event else { return None };
            let Body::File(old) = before.tree().stat(ino).ok()?.body else { return None };
            let is_kept = after.tree().stat(ino).is_ok_and(|item| item.body == Body::File(old));
            (!is_kept).then_some(old.size.min(UNCOUNTED_BYTES))
        };
        // A new node's first views have no tree yet.
        let is_counted = || store.space().is_ok_and(|space| is_pressed(&space)) && is_started(before);
        let bytes = match change {
            Change::Applied(applied) if is_counted() => applied.events.iter().filter_map(bytes_of).sum(),
            _ => UNCOUNTED_BYTES,
        };
        self.0.fetch_add(bytes, Relaxed);
    }

    pub(super) fn bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }

    /// Runs a `sweep` for all that the disk can give. It will not find what the drafts in `view` still keep.
    pub(super) async fn during<T>(&self, view: impl FnOnce() -> View, sweep: impl Future<Output = T>) -> T {
        let mut bytes = self.bytes();
        for draft in view().tree().drafts() {
            bytes = bytes.saturating_sub(draft.retired_bytes);
        }
        let outcome = sweep.await;
        self.0.fetch_sub(bytes, Relaxed);
        outcome
    }
}
