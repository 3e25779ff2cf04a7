//! Reading everything now and then, so that rot is found while there is still a good copy elsewhere.

use crate::{BlobId, Error, Result, Store};

const PAGE_ENTRIES: usize = 64;

/// A walk over all of a store's blobs. What it finds appears in [`Store::damaged`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Scrub {
    after: Option<BlobId>,
}

impl Scrub {
    /// A walk that skips the names up to `id`. A node that starts each at random covers everything
    /// in the end, however often it is restarted.
    pub fn after(id: BlobId) -> Self {
        Self { after: Some(id) }
    }

    /// Checks about `bytes` more. Returns false, and begins again, once it has reached the end.
    pub fn step(&mut self, store: &Store, bytes: u64) -> Result<bool> {
        /// What a seek is worth, so that many small blobs do not take all of the disk's time.
        const LEAST_BYTES: u64 = 16 << 10;
        // On a full disk the newest blobs stay out of the index, and are left for another time.
        drop(store.sync_index());
        let mut checked = 0;
        while checked < bytes {
            let page = store.0.index.read(&store.0.packs, |index| index.page(self.after, PAGE_ENTRIES))?;
            self.after = page.last().map(|&(id, _)| id);
            if page.is_empty() {
                return Ok(false);
            }
            for (id, location) in page {
                checked += LEAST_BYTES.max(location.bytes.into());
                if let Err(error @ Error::Io(_)) = store.get(id) {
                    return Err(error);
                }
            }
        }
        Ok(true)
    }
}
