//! Reads, checks and decompresses the next part of a saved file while its program is busy with the last.
//!
//! Pieces go by their content's hash, so none is ever out of date. They come only from this node's store: if one cannot
//! be had, the read is made in the ordinary way, which knows what to do about that.
//!
//! Say a program has read the first megabyte in order. The next three pieces are then ready or being made on other
//! threads, and its next read is answered on the thread that took the request.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_content::Store;
use hawser_model::Content;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

const PIECE_BYTES: u64 = 512 << 10;
/// A handle is read ahead of by as much as it has read in order, from this much on.
const SHORTEST_RUN_BYTES: u64 = 128 << 10;
const LONGEST_LEAD_BYTES: u64 = 4 << 20;
/// For the whole node.
const MOST_PIECES: usize = 64;
/// A piece that has not been read to its end by then makes room for others.
const KEPT_FOR: Duration = Duration::from_secs(2);

type Piece = Arc<SetOnce<Option<Bytes>>>;

/// By content and offset, with when each was begun.
#[derive(Default)]
pub(crate) struct ReadAhead(Mutex<HashMap<(Content, u64), (Piece, Instant)>>);

/// The latest reads through one handle that have followed on each other.
#[derive(Default)]
pub(crate) struct Run {
    start: u64,
    end: u64,
}

impl Run {
    /// Returns how much had been read in order before.
    pub fn note(&mut self, offset: u64, len: usize) -> u64 {
        if offset != self.end {
            self.start = offset;
        }
        self.end = offset + len as u64;
        offset - self.start
    }
}

impl ReadAhead {
    /// The range is inside `content`, and `run` bytes before it have just been read.
    pub async fn read(
        &self,
        store: &Store,
        content: Content,
        offset: u64,
        len: usize,
        run: u64,
    ) -> Option<Bytes> {
        if run < SHORTEST_RUN_BYTES {
            return None;
        }
        let end = offset + len as u64;
        let starts = |end: u64| (offset - offset % PIECE_BYTES..end).step_by(PIECE_BYTES as usize);
        self.begin(store, content, starts(content.size.min(end + run.min(LONGEST_LEAD_BYTES))));
        let mut parts = Vec::new();
        for start in starts(end) {
            let is_last_use = end >= content.size.min(start + PIECE_BYTES);
            let (piece, _) = match is_last_use {
                true => self.0.lock().remove(&(content, start))?,
                false => self.0.lock().get(&(content, start))?.clone(),
            };
            let bytes = piece.wait().await.as_ref()?;
            parts.push(
                bytes.slice(offset.saturating_sub(start) as usize..bytes.len().min((end - start) as usize)),
            );
        }
        if parts.len() == 1 { parts.pop() } else { Some(parts.concat().into()) }
    }

    fn begin(&self, store: &Store, content: Content, starts: impl Iterator<Item = u64>) {
        let mut pieces = self.0.lock();
        for start in starts {
            if pieces.contains_key(&(content, start)) {
                continue;
            }
            // One that waits for a disk keeps its place, which bounds the threads too.
            pieces.retain(|_, (piece, began)| began.elapsed() < KEPT_FOR || !piece.initialized());
            if pieces.len() >= MOST_PIECES {
                return;
            }
            let (piece, store) = (Piece::default(), store.clone());
            pieces.insert((content, start), (piece.clone(), Instant::now()));
            tokio::task::spawn_blocking(move || {
                let bytes = store.without_waiting().read(content, start, PIECE_BYTES as usize);
                drop(piece.set(bytes.ok().map(Bytes::from)));
            });
        }
    }
}
