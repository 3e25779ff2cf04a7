//! Keeps a read and a truncation apart before Linux 6.6, where reads go through the kernel's cache.
//!
//! The kernel fills a short answer up with zeros, and shows them as far as the size that it has. So a short answer is held
//! back until that size is no greater than the file's. For example, the node has emptied a file of 512 bytes, and the
//! program that asked for that has yet to wake up: a reader now waits, and then finds an empty file.
//!
//! The kernel always takes a new size before it waits for the pages that are being read, so the wait ends.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;

use crate::callers::inquiry::Inquiry;
use crate::{Caller, Errno, FileSystem, HandleId, Result};

/// The kernel does not say when it has taken a size.
const LOOK_EVERY: Duration = Duration::from_millis(1);
/// After so many the read fails, which lets go of its pages. The kernel asks once more before it tells the program.
const MOST_LOOKS: usize = 1000;
/// `/proc` can wait for a process that is in `exec`, and that for this very read.
const LONGEST_LOOK: Duration = Duration::from_secs(1);

impl FileSystem {
    /// Like [`Self::read_pages`], with no answer that would show `caller` zeros.
    pub(super) async fn read_pages_for(
        &self,
        caller: Caller,
        handle: HandleId,
        offset: u64,
        len: usize,
    ) -> Result<Bytes> {
        for _ in 0..MOST_LOOKS {
            let bytes = self.read_pages(handle, offset, len).await?;
            if bytes.len() == len
                || self.0.can_bypass.load(Relaxed)
                || self
                    .size_in_kernel(caller, handle)
                    .await
                    .is_none_or(|size| size <= offset + bytes.len() as u64)
            {
                return Ok(bytes);
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
        Err(Errno::IO)
    }

    /// `None` if the caller has no descriptor for the file, and so is not in `read`, or is hidden.
    async fn size_in_kernel(&self, caller: Caller, handle: HandleId) -> Option<u64> {
        let (shared, inode) = (self.0.clone(), self.0.handles.get(handle).ok()?.file.ino.0);
        let inquiry = Inquiry::CachedSize { pid: caller.thread, device: *shared.device.get()?, inode };
        tokio::time::timeout(LONGEST_LOOK, hawser_site::blocking(move || shared.inquire(inquiry)))
            .await
            .ok()?
    }
}
