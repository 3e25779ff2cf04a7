//! A compressed stream that is large only while it has a backlog to carry.
//!
//! A site may have a hundred links, and most carry a few small messages a second. So a stream begins small, and
//! grows with the first long message. It changes size by ending its zstd frame, which the other end needs no word of.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::compress::{MESSAGES, Packer, TRICKLE};

/// A backlog's batches are four times as long.
const LONG_BYTES: usize = 4 << 10;

/// How long a stream stays large after its last long message.
pub(crate) const STAYS_LARGE: Duration = Duration::from_secs(15);

/// How many streams of the whole node may be large. One burst of saves gives the primary a long message for every site.
static LARGE_STREAMS: Semaphore = Semaphore::const_new(16);

#[derive(Default)]
pub(crate) struct Elastic {
    packer: Option<Packer>,
    /// While it is large.
    last_long: Option<(Instant, SemaphorePermit<'static>)>,
    /// The end of the last frame, which goes with the next message.
    unsent: Vec<u8>,
}

impl Elastic {
    /// As [`Packer::pack`].
    pub(crate) fn pack(&mut self, now: Instant, parts: &[Vec<u8>]) -> io::Result<Bytes> {
        if parts.iter().map(Vec::len).sum::<usize>() >= LONG_BYTES {
            if let Some((at, _)) = &mut self.last_long {
                *at = now;
            } else if let Ok(permit) = LARGE_STREAMS.try_acquire() {
                self.last_long = Some((now, permit));
                self.end_frame()?;
            }
        }
        self.pack_without_growing(now, parts)
    }

    /// For a message that would gain nothing from a large stream, however long it is.
    pub(crate) fn pack_without_growing(&mut self, now: Instant, parts: &[Vec<u8>]) -> io::Result<Bytes> {
        self.shrink_if_calm(now)?;
        let packer = match &mut self.packer {
            Some(packer) => packer,
            none => none.insert(Packer::with(if self.last_long.is_some() { &MESSAGES } else { &TRICKLE })?),
        };
        let packed = packer.pack(parts)?;
        let unsent = std::mem::take(&mut self.unsent);
        Ok(if unsent.is_empty() { packed } else { [&unsent[..], &packed].concat().into() })
    }

    /// Lets go of the large tables, if no long message has come for a while.
    pub(crate) fn shrink_if_calm(&mut self, now: Instant) -> io::Result<()> {
        match self.last_long.take_if(|(at, _)| now >= *at + STAYS_LARGE) {
            Some(_) => self.end_frame(),
            None => Ok(()),
        }
    }

    pub(crate) fn is_large(&self) -> bool {
        self.last_long.is_some()
    }

    fn end_frame(&mut self) -> io::Result<()> {
        if let Some(packer) = self.packer.take() {
            self.unsent = packer.finish()?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::compress::Unpacker;
    use super::*;

    #[test]
    fn it_is_large_only_around_long_messages_and_all_come_back_whole() {
        let (mut stream, mut unpacker) = (Elastic::default(), Unpacker::new().unwrap());
        let (noise, mut now) = (Vec::<u8>::from_iter((0..300_000).map(|_| rand::random())), Instant::now());
        let steps = [(0, 300_000, true), (14, 9, true), (1, 4095, false), (0, 4096, true)];
        for (seconds, length, is_large) in steps.into_iter().cycle().take(12) {
            now += Duration::from_secs(seconds);
            let packed = stream.pack(now, &[noise[..length].to_vec()]).unwrap();
            assert_eq!(unpacker.unpack(&packed, length).unwrap(), noise[..length]);
            assert_eq!(stream.is_large(), is_large);
        }
        stream.shrink_if_calm(now + STAYS_LARGE).unwrap();
        assert!(stream.packer.is_none());
        let packed = stream.pack(now + STAYS_LARGE, std::slice::from_ref(&noise)).unwrap();
        assert_eq!(unpacker.unpack(&packed, noise.len()).unwrap(), noise);
        assert!(
            stream.pack(now + STAYS_LARGE, &[noise[..5000].to_vec()]).unwrap().len() < 50,
            "a far repeat"
        );
    }
}
