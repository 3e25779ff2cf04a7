//! Where staged bytes are kept: in memory up to a limit, and beyond it in the content store.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use hawser_content::Store;

/// The most memory that all of a node's stages hold together.
const NODE_BYTES: usize = 256 << 20;
/// The most memory that one stage holds.
const FILE_BYTES: usize = 16 << 20;
/// Charged for each write beside its bytes, so that tiny writes cannot get round the limits.
const WRITE_OVERHEAD_BYTES: usize = 128;

/// The memory and the store that a node's stages share.
#[derive(Clone)]
pub(crate) struct StagingSpace(Arc<Shared>);

struct Shared {
    store: Store,
    file_bytes: usize,
    free_bytes: AtomicUsize,
}

impl StagingSpace {
    pub fn new(store: Store) -> Self {
        Self::with_limits(store, NODE_BYTES, FILE_BYTES)
    }

    pub(super) fn with_limits(store: Store, node_bytes: usize, file_bytes: usize) -> Self {
        Self(Arc::new(Shared { store, file_bytes, free_bytes: node_bytes.into() }))
    }

    pub(super) fn allowance(&self) -> Allowance {
        Allowance { space: self.0.clone(), taken_bytes: 0 }
    }
}

/// One stage's share of the memory. Overwriting frees none, since a part of the old buffer may live on.
pub(super) struct Allowance {
    space: Arc<Shared>,
    taken_bytes: usize,
}

impl Allowance {
    /// Makes room for one write, if the limits allow it.
    pub fn take(&mut self, len: usize) -> bool {
        let cost = len + WRITE_OVERHEAD_BYTES;
        let spend = |free: usize| free.checked_sub(cost);
        let granted = self.taken_bytes + cost <= self.space.file_bytes
            && self.space.free_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, spend).is_ok();
        if granted {
            self.taken_bytes += cost;
        }
        granted
    }

    pub fn taken_bytes(&self) -> usize {
        self.taken_bytes
    }

    pub fn give_back(&mut self) {
        self.space.free_bytes.fetch_add(std::mem::take(&mut self.taken_bytes), Ordering::Relaxed);
    }

    pub fn store(&self) -> &Store {
        &self.space.store
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.give_back();
    }
}
