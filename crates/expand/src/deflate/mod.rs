//! Finds out how to make a deflate stream again from its text: by zlib's settings, or else by corrections.

mod bits;
mod blocks;
pub mod corrections;
mod huffman;
pub mod long;
mod matcher;
mod writers;
pub mod zlib;

use corrections::{Corrections, Parsed};
use writers::WRITERS;
use zlib::{Deflater, Settings};

use crate::codec::Codec;

/// How many tokens tell one writer from another.
const SAMPLE: usize = 4000;

/// Learns from one file's streams what to try first on the next.
#[derive(Default)]
pub struct Guesser {
    writer: u8,
    settings: Option<Settings>,
}

impl Guesser {
    /// If the stream `has_no_base`, many corrections would cost more than unpacking gains.
    pub fn explain(&mut self, packed: &[u8], text: &[u8], has_no_base: bool) -> Option<Codec> {
        let fits = |settings: &Settings| reproduces(*settings, packed, text);
        self.settings = self.settings.filter(fits);
        if let Some(settings) = self.settings {
            return Some(Codec::Zlib(settings));
        }
        let corrections = self.corrections(&Parsed::new(packed, 0, &[], usize::MAX, text.len())?)?;
        let zlib = WRITERS[usize::from(self.writer)].1.filter(|_| corrections.looks_like_zlib());
        self.settings = zlib.map(|(level, strategy)| Settings { level, memory: 8, strategy }).filter(fits);
        match self.settings {
            Some(settings) => Some(Codec::Zlib(settings)),
            None if has_no_base && corrections.miss_count() > packed.len() / 10 => None,
            None => Codec::Deflate(corrections).checked(text, packed),
        }
    }

    /// By the writer that misses least in a sample. The search ends at one that hardly misses.
    fn corrections(&mut self, parsed: &Parsed) -> Option<Corrections> {
        let sample = SAMPLE.max(parsed.token_count() / 32);
        let misses = |writer: u8, most| parsed.misses(WRITERS[usize::from(writer)].0, sample, most);
        let (last, mut fewest) = (self.writer, misses(self.writer, usize::MAX));
        for writer in (0..WRITERS.len() as u8).filter(|writer| *writer != last) {
            if fewest <= 1 + sample.min(parsed.token_count()) / 500 {
                break;
            }
            let missed = misses(writer, fewest);
            if missed < fewest {
                (fewest, self.writer) = (missed, writer);
            }
        }
        parsed.corrections(self.writer)
    }
}

/// Gives up as soon as zlib makes something else.
fn reproduces(settings: Settings, mut packed: &[u8], text: &[u8]) -> bool {
    let (Some(mut deflater), mut made) = (Deflater::new(settings), Vec::new()) else { return false };
    let mut pieces = text.chunks(16 << 10).map(|piece| (piece, false)).chain([(&[][..], true)]);
    pieces.all(|(piece, last)| {
        made.clear();
        deflater.deflate(piece, last, &mut made);
        packed.split_off(..made.len()) == Some(&made)
    }) && packed.is_empty()
}
