//! Stores a long run of consecutive writes while it is still being written.
//!
//! The run is handed out in pieces, a thread for each. The threads take turns to find the cuts, and do
//! all else side by side. A piece's bytes stay in the stage until it is stored, so a piece that fails
//! loses nothing.

use std::collections::VecDeque;
use std::thread::{self, JoinHandle};

use bytes::Bytes;
use hawser_content::{Cutter, Saved};
use tokio::sync::oneshot;

use super::space::{Allowance, cost_of};

/// One run, and its pieces that are on their way to the store.
#[derive(Default)]
pub(super) struct Stream {
    /// The offset at which a write continues the run.
    end: u64,
    /// The writes that no piece has taken yet, and where the first begins.
    gathered: Vec<Bytes>,
    gathered_from: u64,
    /// Yields the cutter and the offset of its last cut, once the latest piece is done with it.
    cutter: Option<oneshot::Receiver<(Cutter, u64)>>,
    /// Oldest first. The stage's allowance bounds their number.
    pieces: VecDeque<JoinHandle<Option<Stored>>>,
}

/// A piece that is in the store.
pub(super) struct Stored {
    pub offset: u64,
    pub saved: Saved,
    /// A majority of the site has it too.
    pub is_shared: bool,
    /// It begins at a cut that the piece before it made.
    pub is_sequel: bool,
    /// What its writes were charged.
    pub cost_bytes: usize,
}

impl Stream {
    pub fn continues_at(&self, offset: u64) -> bool {
        self.end == offset
    }

    /// Ends the run. Its pieces must have been taken.
    pub fn restart_at(&mut self, offset: u64) {
        debug_assert!(self.pieces.is_empty());
        *self = Self { end: offset, gathered_from: offset, ..Self::default() };
    }

    /// Adds a write that [`Self::continues_at`] the end.
    pub fn push(&mut self, data: Bytes, allowance: &Allowance) {
        self.end += data.len() as u64;
        self.gathered.push(data);
        if self.end - self.gathered_from < allowance.piece_bytes() {
            return;
        }
        let (parts, from) =
            (std::mem::take(&mut self.gathered), std::mem::replace(&mut self.gathered_from, self.end));
        let (hand_on, next) = oneshot::channel();
        let (earlier, space) = (self.cutter.replace(next), allowance.space());
        let work = move || {
            let (is_sequel, cost_bytes) =
                (earlier.is_some(), parts.iter().map(|part| cost_of(part.len())).sum());
            let (mut cutter, offset) =
                earlier.map_or(Some((Cutter::default(), from)), |turn| turn.blocking_recv().ok())?;
            let chunks = cutter.cut(parts);
            let _ = hand_on.send((cutter, offset + chunks.size()));
            let (saved, is_shared) = space.store_piece(&chunks).ok()?;
            Some(Stored { offset, saved, is_shared, is_sequel, cost_bytes })
        };
        self.pieces.extend(thread::Builder::new().name("stage".into()).spawn(work).ok());
    }

    /// Whether a piece is on its way, or has yet to be taken.
    pub fn is_busy(&self) -> bool {
        !self.pieces.is_empty()
    }

    /// Whether [`Self::take`] would return at once.
    pub fn has_finished_one(&self) -> bool {
        self.pieces.front().is_some_and(JoinHandle::is_finished)
    }

    /// Waits for the oldest piece. `None` if it could not be stored.
    pub fn take(&mut self) -> Option<Stored> {
        let piece = self.pieces.pop_front()?;
        let stored =
            if piece.is_finished() { piece.join() } else { tokio::task::block_in_place(|| piece.join()) };
        stored.expect("storing does not panic")
    }
}
