//! Squeezes messages one after another, each against those before it.
//!
//! They can be restored only in the same order, and all of them. A thousand edits of a hundred bytes each then cost
//! what one text of that length would. Both ends forget everything at the same points, which bounds their memory.

use crate::Memory;
use crate::coder::{Numbers, Reader, Writer};
use crate::copies::Finder;
use crate::model::Matter;

const FORGET_AFTER_BYTES: usize = 8 << 20;

/// The sending end. It takes up to 30 MB.
pub struct Squeezer {
    past: Past,
    finder: Finder,
}

/// The receiving end.
#[derive(Default)]
pub struct Restorer(Past);

struct Past {
    text: Vec<u8>,
    memory: Memory,
    lengths: Box<Numbers>,
}

impl Default for Past {
    fn default() -> Self {
        Self {
            text: Vec::new(),
            memory: Memory::new(Matter::Cuttings, &[], FORGET_AFTER_BYTES),
            lengths: Numbers::new().into(),
        }
    }
}

impl Default for Squeezer {
    fn default() -> Self {
        Self { past: Past::default(), finder: Finder::new(FORGET_AFTER_BYTES) }
    }
}

impl Squeezer {
    /// `message` must be shorter than 2 GiB.
    pub fn squeeze(&mut self, message: &[u8]) -> Vec<u8> {
        if self.past.text.len() >= FORGET_AFTER_BYTES {
            *self = Self::default();
        }
        let (Past { text, memory, lengths }, mut coder) = (&mut self.past, Writer::new());
        let start = text.len();
        text.extend_from_slice(message);
        lengths.code(&mut coder, message.len());
        memory.write(&mut coder, &mut self.finder, text, start, || true);
        coder.finish()
    }
}

impl Restorer {
    /// The next message. `None` if it is malformed or longer than `most_bytes`, and then no later one can be restored.
    pub fn restore(&mut self, squeezed: &[u8], most_bytes: usize) -> Option<&[u8]> {
        if self.0.text.len() >= FORGET_AFTER_BYTES {
            *self = Self::default();
        }
        let (Past { text, memory, lengths }, mut coder) = (&mut self.0, Reader::new(squeezed)?);
        let (start, bytes) = (text.len(), lengths.code(&mut coder, 0));
        (bytes <= most_bytes).then_some(())?;
        memory.read(&mut coder, text, bytes)?;
        Some(&text[start..])
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn messages_of_any_length_come_back_also_after_both_ends_have_forgotten() {
        let (mut squeezer, mut restorer) = (Squeezer::default(), Restorer::default());
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let noise = Vec::<u8>::from_iter((0..100_000).map(|_| random.random()));
        let mut costs = Vec::new();
        for length in (0..100).flat_map(|short| [short, noise.len()]) {
            let squeezed = squeezer.squeeze(&noise[..length]);
            assert!(restorer.restore(&squeezed, length) == Some(&noise[..length]));
            costs.push(squeezed.len());
        }
        assert_eq!(costs.iter().filter(|&&bytes| bytes > 200).count(), 2, "a repeat is nearly free");
    }

    /// If this changes, so must `VERSION`.
    #[test]
    fn the_bytes_are_those_of_this_version() {
        let mut squeezer = Squeezer::default();
        let squeeze = |n: u32| squeezer.squeeze(format!("#{n}=Point('p{}', {});", n % 7, n * n).as_bytes());
        let hash = blake3::hash(&Vec::from_iter((0..500).flat_map(squeeze)));
        assert_eq!((crate::VERSION, &hash.to_hex()[..16]), (1, "9b0ac4c5ad89c1f3"));
    }

    #[test]
    fn damage_neither_panics_nor_swells() {
        let mut random = ChaCha8Rng::seed_from_u64(2);
        for _ in 0..10 {
            let (mut squeezer, mut restorer) = (Squeezer::default(), Restorer::default());
            for number in 0..100 {
                let mut squeezed = squeezer.squeeze(format!("point {number} ").repeat(number).as_bytes());
                if number > 10 {
                    let at = random.random_range(0..squeezed.len());
                    squeezed[at] = random.random();
                }
                assert!(restorer.restore(&squeezed, 2000).is_none_or(|message| message.len() <= 2000));
            }
        }
    }
}
