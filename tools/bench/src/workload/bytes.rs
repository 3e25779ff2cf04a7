//! What files hold: text that compresses about as source and exchange formats do, or noise.

use std::io::Write;

use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, LogNormal, Zipf};

const WORDS: usize = 5_000;

/// Makes content. Its vocabulary is new on each run, so nothing can be tuned to it.
pub struct Writer {
    words: Vec<String>,
}

impl Writer {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut word = |_| (0..rng.random_range(3..11)).map(|_| rng.random_range('a'..='z')).collect();
        Self { words: (0..WORDS).map(&mut word).collect() }
    }

    /// A word. A few are common and most are rare.
    pub fn word(&self, rng: &mut impl Rng) -> &str {
        let rank: f64 = Zipf::new(WORDS as f64, 1.1).expect("valid parameters").sample(rng);
        &self.words[rank as usize - 1]
    }

    /// `size` bytes, the same ones for the same seed.
    pub fn content(&self, seed: u64, size: usize, text: bool) -> Vec<u8> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut bytes = vec![0; if text { 0 } else { size }];
        rng.fill_bytes(&mut bytes);
        while bytes.len() < size {
            let [a, b, c] = [(); 3].map(|()| self.word(&mut rng));
            let (n, x) = (rng.random_range(1..2_000), f64::from(rng.random_range(0..40_000)) / 8.0);
            let written = match rng.random_range(0..3) {
                0 => writeln!(bytes, "    {a}_{b} = {c}({x}, {n})"),
                1 => writeln!(bytes, "#{n}={}('{b}',({x},0.,0.));", a.to_uppercase()),
                _ => writeln!(bytes, "{a} {b} {c} {}.", self.word(&mut rng)),
            };
            written.expect("a Vec takes all that is written");
        }
        bytes.truncate(size);
        bytes
    }
}

/// A size with this median and a long tail.
pub fn size(rng: &mut impl Rng, median: f64, spread: f64, most: usize) -> usize {
    let size: f64 = LogNormal::new(median.ln(), spread).expect("valid parameters").sample(rng);
    (size as usize).clamp(1, most)
}
