//! Compresses a lane as one stream, so that each message is coded against those before it.
//!
//! Entries are small and much alike: compressed singly they would grow.

use std::io::{self, Write};

use bytes::Bytes;
use zstd::stream::raw::{CParameter, DParameter, Decoder, InBuffer, Operation, OutBuffer};
use zstd::stream::write::Encoder;

/// How hard a stream is compressed. The receiver's window must be at least the sender's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Strength {
    level: i32,
    window_log: u32,
    table_log: u32,
    seeks_long_repeats: bool,
}

impl Strength {
    const fn new(level: i32, window_log: u32, table_log: u32) -> Self {
        Self { level, window_log, table_log, seeks_long_repeats: false }
    }

    /// The same effort in under a megabyte at each end.
    pub(crate) fn modest(self) -> Self {
        Self::new(self.level, self.window_log.min(17), self.table_log.min(14))
    }

    /// For content, when [`STRONG`] is too slow. From level 12 down to 2 it is 8 to 80 times as fast, for
    /// a tenth to a third more bytes.
    pub(crate) const fn quick(level: i32) -> Self {
        Self::new(
            level,
            22,
            match level {
                7.. => 20,
                4.. => 18,
                _ => 16,
            },
        )
    }
}

/// Far faster than any link, and a few megabytes of memory for each.
pub(super) const MESSAGES: Strength = Strength::new(12, 20, 18);

/// For the same messages when they come singly, in a tenth of the memory.
pub(super) const TRICKLE: Strength = Strength::new(12, 14, 11);

/// For what is said about content: small numbers, which repeat only by chance.
pub(crate) const LIGHT: Strength = Strength::new(6, 16, 14);

/// For content: keeps up with the slower links, in some 30 MB for each.
pub(crate) const STRONG: Strength = Strength::new(17, 23, 21);

/// The same for a link's first few kilobytes, in a fiftieth of the memory.
pub(crate) const STRONG_START: Strength = Strength::new(17, 17, 15);

/// For fresh saves, which are few and must not wait.
pub(crate) const EXPRESS: Strength = Strength::new(9, 21, 17);

/// The same in a tenth of the memory.
pub(crate) const LEAN: Strength = Strength::new(6, 14, 11);

/// For content that does not compress, but may repeat another file's. It costs next to no time.
pub(crate) const REPEATS: Strength = Strength { seeks_long_repeats: true, ..Strength::new(1, 22, 14) };

const OWN_BLOCK_BYTES: usize = 200;

pub(crate) struct Packer(Encoder<'static, Vec<u8>>);

pub(crate) struct Unpacker {
    decoder: Decoder<'static>,
    strength: Strength,
}

impl Packer {
    pub(crate) fn with(strength: &Strength) -> io::Result<Self> {
        let mut encoder = Encoder::new(Vec::new(), strength.level)?;
        encoder.set_parameter(CParameter::WindowLog(strength.window_log))?;
        encoder.set_parameter(CParameter::HashLog(strength.table_log))?;
        encoder.set_parameter(CParameter::ChainLog(strength.table_log))?;
        encoder.long_distance_matching(strength.seeks_long_repeats)?;
        Ok(Self(encoder))
    }

    /// Packs one message. Each of its parts that is long enough to repay it gets its own statistics.
    pub(crate) fn pack(&mut self, parts: &[Vec<u8>]) -> io::Result<Bytes> {
        for part in parts {
            self.0.write_all(part)?;
            if part.len() >= OWN_BLOCK_BYTES {
                self.0.flush()?;
            }
        }
        self.0.flush()?;
        Ok(std::mem::take(self.0.get_mut()).into())
    }

    /// Ends the frame. Another packer's messages may follow these bytes.
    pub(super) fn finish(self) -> io::Result<Vec<u8>> {
        self.0.finish()
    }
}

impl Unpacker {
    pub(crate) fn new() -> io::Result<Self> {
        Self::with(&MESSAGES)
    }

    pub(crate) fn with(strength: &Strength) -> io::Result<Self> {
        let mut decoder = Decoder::new()?;
        decoder.set_parameter(DParameter::WindowLogMax(strength.window_log))?;
        Ok(Self { decoder, strength: *strength })
    }

    /// Gives up as soon as the message passes `limit` bytes.
    pub(crate) fn unpack(&mut self, packed: &[u8], limit: usize) -> io::Result<Vec<u8>> {
        let (mut input, mut message) = (InBuffer::around(packed), Vec::new());
        loop {
            message.reserve(message.len().max(4096));
            let filled = message.len();
            if self.decoder.run(&mut input, &mut OutBuffer::around_pos(&mut message, filled))? == 0 {
                // A frame has ended, and the next may need a far smaller window.
                *self = Self::with(&self.strength)?;
            }
            if message.len() > limit {
                return Err(io::Error::other(format!("a message is longer than {limit} bytes")));
            }
            if input.pos() == packed.len() && message.len() < message.capacity() {
                return Ok(message);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_come_back_whole_and_a_repeat_is_nearly_free() {
        let (mut packer, mut unpacker) = (Packer::with(&MESSAGES).unwrap(), Unpacker::new().unwrap());
        let noise: Vec<u8> = (0..300_000).map(|_| rand::random()).collect();
        for length in [1, 4096, 8192, 300_000, 17] {
            let packed = packer.pack(&[noise[..length].to_vec()]).unwrap();
            assert_eq!(unpacker.unpack(&packed, 300_000).unwrap(), noise[..length]);
        }
        assert!(packer.pack(&[noise[299_000..].to_vec()]).unwrap().len() < 50);
    }

    #[test]
    fn a_small_message_cannot_unpack_into_a_huge_one() {
        let bomb = Packer::with(&MESSAGES).unwrap().pack(&[vec![0; 10 << 20]]).unwrap();
        assert!(Unpacker::new().unwrap().unpack(&bomb, 1 << 20).is_err());
    }
}
