//! Where staged bytes are kept: in memory up to a limit, and beyond it in the content store.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use hawser_content::{Blob, Chunks, Result, Saved, Store};

/// The most memory that all of a node's stages hold together.
const NODE_BYTES: usize = 256 << 20;
/// The most memory that one stage holds.
const FILE_BYTES: usize = 48 << 20;
/// How many pieces of a long run fit in that, and so can be stored at the same time.
const PIECES_PER_FILE: usize = 12;
/// Charged for each write beside its bytes, so that tiny writes cannot get round the limits.
const WRITE_OVERHEAD_BYTES: usize = 128;
/// About as many as there are threads to take the kernel's requests.
const WRITES_AT_ONCE: usize = 16;

/// The memory and the store that a node's stages share.
#[derive(Clone)]
pub(crate) struct StagingSpace(Arc<Shared>);

/// Sends a piece and its new chunks to the other nodes, and returns whether a majority has it.
type SendAhead = Box<dyn Fn(&Saved, Vec<Blob>) -> bool + Send + Sync>;

struct Shared {
    store: Store,
    send_ahead: SendAhead,
    file_bytes: usize,
    free_bytes: AtomicUsize,
}

impl StagingSpace {
    pub fn new(store: Store, send_ahead: SendAhead) -> Self {
        Self(Arc::new(Shared { store, send_ahead, file_bytes: FILE_BYTES, free_bytes: NODE_BYTES.into() }))
    }

    #[cfg(test)]
    pub(super) fn with_limits(store: Store, node_bytes: usize, file_bytes: usize) -> Self {
        Self(Arc::new(Shared {
            store,
            send_ahead: Box::new(|_, _| true),
            file_bytes,
            free_bytes: node_bytes.into(),
        }))
    }

    /// Also returns whether a majority of the site has it.
    pub(super) fn store_piece(&self, chunks: &Chunks) -> Result<(Saved, bool)> {
        let (saved, fresh) = self.0.store.save_chunks(chunks)?;
        let is_shared = (self.0.send_ahead)(&saved, fresh);
        Ok((Saved { fresh: Vec::new(), ..saved }, is_shared))
    }

    pub(super) fn allowance(&self) -> Allowance {
        Allowance { space: self.0.clone(), taken_bytes: 0 }
    }
}

/// What a write of `len` bytes is charged.
pub(super) fn cost_of(len: usize) -> usize {
    len + WRITE_OVERHEAD_BYTES
}

/// One stage's share of the memory. Overwriting frees none, since a part of the old buffer may live on.
pub(super) struct Allowance {
    space: Arc<Shared>,
    taken_bytes: usize,
}

impl Allowance {
    /// Makes room for one write, if the limits allow it.
    pub fn take(&mut self, len: usize) -> bool {
        let cost = cost_of(len);
        let spend = |free: usize| free.checked_sub(cost);
        let granted = self.taken_bytes + cost <= self.space.file_bytes
            && self.space.free_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, spend).is_ok();
        if granted {
            self.taken_bytes += cost;
        }
        granted
    }

    /// Whether [`Self::take`] is sure to succeed, or nearly: it leaves a margin for other stages' writes meanwhile.
    pub fn has_ample_room_for(&self, len: usize) -> bool {
        self.taken_bytes + cost_of(len) <= self.space.file_bytes
            && self.space.free_bytes.load(Ordering::Relaxed) >= cost_of(len) * WRITES_AT_ONCE
    }

    pub fn taken_bytes(&self) -> usize {
        self.taken_bytes
    }

    pub fn give_back(&mut self, bytes: usize) {
        self.taken_bytes -= bytes;
        self.space.free_bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    pub fn give_all_back(&mut self) {
        self.give_back(self.taken_bytes);
    }

    pub fn piece_bytes(&self) -> u64 {
        (self.space.file_bytes / PIECES_PER_FILE) as u64
    }

    pub fn space(&self) -> StagingSpace {
        StagingSpace(self.space.clone())
    }

    pub fn store(&self) -> &Store {
        &self.space.store
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.give_all_back();
    }
}
