//! Puts a QUIC stream's bytes in order.
//!
//! Quinn would, but it closes a connection once a stream has over 1,024 gaps, and a long, fast link that
//! loses packets has more. So each piece is taken from it on arrival.

use std::collections::BTreeMap;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, ReadBuf};

use crate::violation;

/// The most memory for pieces that wait. A lane's window lets an honest sender fill about half.
const MOST_BYTES: usize = 2 * super::carry::WINDOW_BYTES;
/// What a piece takes beside its bytes.
const PIECE_OVERHEAD_BYTES: usize = 64;

pub(super) struct InOrder {
    stream: quinn::RecvStream,
    /// The offset of the next byte to give out.
    next: u64,
    /// By their offsets. Quinn gives no byte twice.
    pieces: BTreeMap<u64, Bytes>,
    waiting_bytes: usize,
}

impl InOrder {
    /// Nothing must have been read from `stream`.
    pub(super) fn new(stream: quinn::RecvStream) -> Self {
        Self { stream, next: 0, pieces: BTreeMap::new(), waiting_bytes: 0 }
    }
}

impl AsyncRead for InOrder {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        loop {
            if let Some(mut piece) = this.pieces.remove(&this.next) {
                let length = piece.len().min(buffer.remaining());
                buffer.put_slice(&piece[..length]);
                piece.advance(length);
                this.next += length as u64;
                this.waiting_bytes -= length;
                if !piece.is_empty() {
                    this.pieces.insert(this.next, piece);
                }
                return Poll::Ready(Ok(()));
            }
            let arrived = ready!(pin!(this.stream.read_chunk(usize::MAX, false)).poll(cx))?;
            let Some(quinn::Chunk { offset, bytes }) = arrived else { return Poll::Ready(Ok(())) };
            this.waiting_bytes += bytes.len();
            // A piece that waits must not keep the whole batch of packets that it came in.
            let piece = if offset == this.next { bytes } else { Bytes::copy_from_slice(&bytes) };
            this.pieces.insert(offset, piece);
            if this.waiting_bytes + this.pieces.len() * PIECE_OVERHEAD_BYTES > MOST_BYTES {
                return Poll::Ready(Err(violation("too much was sent beyond a gap")));
            }
        }
    }
}
