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
pub use matcher::WINDOW;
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

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Words of uneven frequency, so that some codes reach their limit of length.
    fn text() -> Vec<u8> {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut word = || (random.random_range(1..1u32 << 24).trailing_zeros(), random.random_range(0..900));
        (0..30_000)
            .map(|_| word())
            .flat_map(|(rare, number)| format!("{}{number} ", char::from(65 + rare as u8)).into_bytes())
            .collect()
    }

    #[test]
    fn each_of_zlibs_settings_is_found_and_also_predicted() {
        let text = text();
        for (index, (_, zlib)) in WRITERS.iter().enumerate() {
            let Some((level, strategy)) = *zlib else { continue };
            let packed = Codec::Zlib(Settings { level, memory: 8, strategy }).pack(&text).unwrap();
            let parsed = Parsed::new(&packed, 0, &[], usize::MAX, text.len()).unwrap();
            let corrections = parsed.corrections(index as u8).unwrap();
            assert!(postcard::to_stdvec(&corrections).unwrap().len() < 50, "{level}: {corrections:?}");
            assert!(corrections.pack(&text, 0).unwrap() == packed);
            let mut guesser = Guesser { writer: index as u8, settings: None };
            let codec = guesser.explain(&packed, &text, true);
            assert!(matches!(codec, Some(Codec::Zlib(_))), "{level}: {codec:?}");
        }
    }

    #[test]
    fn any_stream_comes_back_whichever_writer_is_assumed() {
        let text = &text()[..30_000];
        for (level, memory, strategy) in [(0, 8, 0), (1, 1, 0), (6, 3, 2), (6, 9, 3), (9, 8, 4)] {
            let packed = Codec::Zlib(Settings { level, memory, strategy }).pack(text).unwrap();
            let parsed = Parsed::new(&packed, 0, &[], usize::MAX, text.len()).unwrap();
            for writer in 0..WRITERS.len() as u8 {
                assert!(parsed.corrections(writer).unwrap().pack(text, 0).unwrap() == packed);
            }
        }
    }
}
