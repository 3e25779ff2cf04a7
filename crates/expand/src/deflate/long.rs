//! Deflate streams that do not fit in memory, a few blocks at a time. One may be given up after any piece.

use serde::{Deserialize, Serialize};

use super::Guesser;
use super::corrections::{Corrections, Parsed};
use super::matcher::WINDOW;
use super::zlib::{Inflater, Stop};
use crate::{guarded, limits};

const PIECE_BYTES: usize = 8 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub struct Piece {
    is_first: bool,
    corrections: Corrections,
}

/// Packs the pieces of one stream after another.
#[derive(Default)]
pub struct Packer {
    history: Vec<u8>,
}

impl Packer {
    /// For a stream whose text so far ends with `history`.
    pub fn after(history: &[u8]) -> Self {
        Self { history: history[history.len().saturating_sub(WINDOW)..].to_vec() }
    }

    pub fn pack(&mut self, piece: &Piece, text: &[u8]) -> Option<Vec<u8>> {
        let history = if piece.is_first { &[][..] } else { &self.history };
        let (start, text) = (history.len(), [history, text].concat());
        *self = Self::after(&text);
        guarded(|| piece.corrections.pack(&text, start))
    }
}

/// One piece, unpacked.
pub struct Unpacked {
    pub text: Vec<u8>,
    /// How to pack it, if that was asked for.
    pub piece: Option<Piece>,
    /// How much of the input it accounts for.
    pub used: usize,
}

/// Each call's `input` starts after all that earlier pieces have used.
pub struct Unpacker {
    /// Made at first use.
    inflater: Option<Inflater>,
    checker: Packer,
    /// How many bits of the next byte belong to the piece before.
    skipped: u8,
    has_ended: bool,
}

impl Unpacker {
    /// The stream's text so far ends with `history`.
    pub fn new(history: &[u8], skipped: u8) -> Self {
        Self { inflater: None, checker: Packer::after(history), skipped: skipped % 8, has_ended: false }
    }

    pub fn next_text(&mut self, input: &[u8]) -> Option<Unpacked> {
        let (mut text, mut rest) = (Vec::new(), Some(input).filter(|_| !self.has_ended)?);
        if self.inflater.is_none() {
            let first = *rest.split_off_first()?;
            self.inflater.insert(Inflater::new()).resume(&self.checker.history, first, self.skipped);
        }
        self.has_ended = self.inflater.as_mut()?.inflate(&mut rest, &mut text, PIECE_BYTES) != Stop::More;
        (!text.is_empty()).then(|| Unpacked { text, piece: None, used: input.len() - rest.len() })
    }

    pub fn next_piece(&mut self, input: &[u8], guesser: &mut Guesser) -> Option<Unpacked> {
        let history = Some(&self.checker.history).filter(|_| !self.has_ended)?;
        let mut parsed = Parsed::new(input, self.skipped, history, PIECE_BYTES, limits::TEXT_BYTES)?;
        let piece = Piece { is_first: history.is_empty(), corrections: guesser.corrections(&parsed)? };
        let text = parsed.text.split_off(parsed.start);
        (self.skipped, self.has_ended) = ((parsed.end % 8) as u8, parsed.is_last());
        let used = if self.has_ended { parsed.end.div_ceil(8) } else { parsed.end / 8 };
        (used > 0 && self.checker.pack(&piece, &text)? == input[..used]).then_some(Unpacked {
            text,
            piece: Some(piece),
            used,
        })
    }
}
