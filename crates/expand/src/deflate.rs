//! Finds out how to make a deflate stream again from its text: by zlib's settings, or else by corrections.

use preflate_rs::{PreflateConfig, preflate_whole_deflate_stream};

use crate::codec::Codec;
use crate::limits;
use crate::zlib::{Deflater, Settings};

/// Level, memory and strategy, the commonest first.
const USUAL: [(u8, u8, u8); 14] = [
    (6, 8, 0),
    (1, 8, 0),
    (9, 8, 0),
    (6, 9, 0),
    (9, 9, 0),
    (6, 8, 1),
    (9, 8, 1),
    (9, 9, 1),
    (5, 8, 0),
    (2, 8, 0),
    (3, 8, 0),
    (4, 8, 0),
    (7, 8, 0),
    (8, 8, 0),
];

/// Learns from one file's streams which settings to try on the next.
pub struct Guesser {
    /// The latest to succeed come first.
    settings: Vec<Settings>,
    successes: usize,
    /// How many streams no setting has fitted.
    misses: u32,
}

impl Guesser {
    pub fn new() -> Self {
        let settings = USUAL.map(|(level, memory, strategy)| Settings { level, memory, strategy }).to_vec();
        Self { settings, successes: 0, misses: 0 }
    }

    /// The first settings that `fit`. The more streams have had none, the more rarely all are tried.
    pub fn settings(&mut self, fit: impl Fn(Settings) -> bool) -> Option<Settings> {
        let all = (self.misses + 1).is_power_of_two();
        let tried = if all { self.settings.len() } else { self.successes };
        let Some(index) = self.settings[..tried].iter().position(|settings| fit(*settings)) else {
            self.misses += 1;
            return None;
        };
        self.successes += usize::from(index >= self.successes);
        self.settings[..=index].rotate_right(1);
        Some(self.settings[0])
    }

    pub fn explain(&mut self, packed: &[u8], text: &[u8]) -> Option<Codec> {
        if let Some(settings) = self.settings(|settings| agreed(settings, packed, text, true) == packed.len())
        {
            return Some(Codec::Zlib(settings));
        }
        let config = PreflateConfig {
            plain_text_limit: 2 * limits::TEXT_BYTES,
            verify_compression: false,
            ..Default::default()
        };
        let corrections = preflate_whole_deflate_stream(packed, &config).ok()?.0.corrections;
        Codec::Preflate(corrections).checked(text, packed)
    }
}

/// How much of `packed` zlib makes from `text`, or nothing as soon as it makes something else.
pub fn agreed(settings: Settings, packed: &[u8], text: &[u8], is_whole: bool) -> usize {
    let Some(mut deflater) = Deflater::new(settings) else { return 0 };
    let (mut made, mut at) = (Vec::new(), 0);
    for (piece, last) in text.chunks(16 << 10).map(|piece| (piece, false)).chain([(&[][..], is_whole)]) {
        made.clear();
        deflater.deflate(piece, last, &mut made);
        if !packed[at..].starts_with(&made) {
            return 0;
        }
        at += made.len();
    }
    at
}
