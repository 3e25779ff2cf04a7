//! Storing a long run of bytes on several threads.
//!
//! Only finding the cuts has to be done in order. So a [`Cutter`] does that alone, and hands out
//! [`Chunks`] which any thread can store as a file of their own. Joining those files with
//! [`crate::Writer::copy`] makes no new chunks, since each ends where the whole would have been cut.

use bytes::Bytes;

use crate::cut::{self, MAX_CHUNK_BYTES};
use crate::list::Child;
use crate::{Blob, BlobId, Purpose, Result, Saved, Store};

/// So many chunks are appended together: few calls to the kernel, and a short wait for a small save.
const CHUNKS_PER_APPEND: usize = 16;

/// Finds the cuts in a stream.
#[derive(Default)]
pub struct Cutter {
    /// The bytes since the last cut.
    rest: Vec<u8>,
}

/// Consecutive whole chunks.
pub struct Chunks(Vec<Bytes>);

impl Chunks {
    /// How many bytes they have.
    pub fn size(&self) -> u64 {
        self.0.iter().map(|chunk| chunk.len() as u64).sum()
    }
}

impl Cutter {
    /// Takes the next bytes of the stream, and returns the chunks that are now certain.
    pub fn cut(&mut self, parts: impl IntoIterator<Item = Bytes>) -> Chunks {
        let mut chunks = Vec::new();
        for mut part in parts {
            // Only a chunk that lies across parts is copied.
            while !self.rest.is_empty() && !part.is_empty() {
                let earlier = self.rest.len();
                let more = part.len().min(MAX_CHUNK_BYTES - earlier);
                self.rest.extend_from_slice(&part[..more]);
                let is_full = self.rest.len() == MAX_CHUNK_BYTES;
                let Some(end) = is_full.then(|| cut::chunk_end(&self.rest)).flatten() else {
                    part.clear();
                    break;
                };
                chunks.push(Bytes::copy_from_slice(&self.rest[..end]));
                self.rest.truncate(earlier.max(end));
                self.rest.drain(..end);
                part = part.slice(end.saturating_sub(earlier)..);
            }
            while let Some(end) = cut::chunk_end(&part) {
                chunks.push(part.split_to(end));
            }
            self.rest.extend_from_slice(&part);
        }
        Chunks(chunks)
    }
}

impl Store {
    /// Stores `chunks` as a file. Also returns the chunks that were new to this node.
    pub fn save_chunks(&self, chunks: &Chunks) -> Result<(Saved, Vec<Blob>)> {
        let (mut writer, mut fresh) = (self.writer(Purpose::Save), Vec::<Blob>::new());
        let ends = [chunks.0.first(), chunks.0.last()];
        for batch in chunks.0.chunks(CHUNKS_PER_APPEND) {
            let (first, mut pinned) = (fresh.len(), Vec::new());
            for chunk in batch {
                let id = BlobId::of(0, chunk);
                pinned.push((Child { id, size: chunk.len() as u64 }, self.pin_blob(id)));
                let is_end = ends.iter().flatten().any(|end| std::ptr::eq(*end, chunk));
                let is_here = if is_end { Self::has_copy_at_hand } else { Self::has_sound_copy };
                if fresh[first..].iter().all(|blob| blob.id != id) && !is_here(self, id)? {
                    fresh.push(Blob::seal_shared(id, 0, chunk));
                }
            }
            self.keep_pace()?;
            self.append(&fresh[first..], Purpose::Save)?;
            pinned.into_iter().try_for_each(|(child, pin)| writer.push(0, child, pin))?;
        }
        Ok((writer.finish()?, fresh))
    }
}
