//! Deflate streams that do not fit in memory, piece by piece. One may be given up after any piece.

use preflate_rs::{PreflateConfig, PreflateStreamProcessor, RecreateStreamProcessor};
use serde::{Deserialize, Serialize};

use crate::deflate::{Guesser, agreed};
use crate::zlib::{Deflater, Inflater, Settings, Stop};
use crate::{guarded, limits};

const PIECE_BYTES: usize = 4 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub enum Piece {
    /// The first of a stream has the settings.
    Zlib {
        settings: Option<Settings>,
        last: bool,
    },
    Preflate {
        first: bool,
        corrections: Vec<u8>,
    },
}

/// Packs the pieces of one stream after another.
#[derive(Default)]
pub struct Packer {
    zlib: Option<Deflater>,
    preflate: Option<RecreateStreamProcessor>,
}

impl Packer {
    pub fn pack(&mut self, piece: &Piece, mut text: &[u8]) -> Option<Vec<u8>> {
        guarded(|| match piece {
            Piece::Zlib { settings, last } => {
                if let Some(settings) = settings {
                    self.zlib = Deflater::new(*settings);
                }
                let mut packed = Vec::new();
                self.zlib.as_mut()?.deflate(text, *last, &mut packed);
                Some(packed)
            }
            Piece::Preflate { first, corrections } => {
                if *first {
                    self.preflate = Some(RecreateStreamProcessor::new());
                }
                Some(self.preflate.as_mut()?.recompress(&mut text, corrections).ok()?.0)
            }
        })
    }
}

enum Parser {
    Plain(Inflater),
    Zlib(Inflater, Settings),
    Preflate(Box<PreflateStreamProcessor>),
}

/// One piece, unpacked.
pub struct Unpacked {
    pub text: Vec<u8>,
    /// How to pack it, if that was asked for.
    pub piece: Option<Piece>,
    /// How much of the input it accounts for.
    pub used: usize,
}

pub struct Unpacker {
    parser: Parser,
    checker: Packer,
    /// How far the parser is ahead of the checker, since zlib holds back a block.
    ahead: usize,
    first: bool,
    last: bool,
}

impl Unpacker {
    /// For the stream at the start of `input`. Without a `guesser`, it gives the text alone.
    pub fn new(input: &[u8], guesser: Option<&mut Guesser>) -> Self {
        let parser = guesser.map_or_else(
            || Parser::Plain(Inflater::new()),
            |guesser| {
                let mut text = Vec::new();
                Inflater::new().inflate(&mut &input[..], &mut text, PIECE_BYTES);
                let plain_text_limit = limits::TEXT_BYTES / 2;
                let config =
                    PreflateConfig { plain_text_limit, verify_compression: false, ..Default::default() };
                match guesser.settings(|settings| agreed(settings, input, &text, false) > 0) {
                    Some(settings) => Parser::Zlib(Inflater::new(), settings),
                    None => Parser::Preflate(Box::new(PreflateStreamProcessor::new(&config))),
                }
            },
        );
        Self { parser, checker: Packer::default(), ahead: 0, first: true, last: false }
    }

    /// `input` starts after all that earlier pieces have used.
    pub fn next(&mut self, input: &[u8]) -> Option<Unpacked> {
        let (mut text, mut rest) = (Vec::new(), input.get(self.ahead..).filter(|_| !self.last)?);
        let first = std::mem::take(&mut self.first);
        let piece = match &mut self.parser {
            Parser::Plain(inflater) | Parser::Zlib(inflater, _) => {
                self.last = inflater.inflate(&mut rest, &mut text, PIECE_BYTES) != Stop::More;
                let Parser::Zlib(_, settings) = self.parser else {
                    return (!text.is_empty()).then(|| Unpacked {
                        text,
                        piece: None,
                        used: input.len() - rest.len(),
                    });
                };
                Piece::Zlib { settings: first.then_some(settings), last: self.last }
            }
            Parser::Preflate(parser) => {
                let parsed = guarded(|| parser.decompress(&rest[..rest.len().min(PIECE_BYTES)]).ok())?;
                rest = rest.get(parsed.compressed_size..)?;
                text = parser.plain_text().text().to_vec();
                parser.shrink_to_dictionary();
                self.last = parser.is_done();
                Piece::Preflate { first, corrections: parsed.corrections }
            }
        };
        let packed = self.checker.pack(&piece, &text).filter(|packed| input.starts_with(packed))?;
        self.ahead = (input.len() - rest.len()).checked_sub(packed.len())?;
        (!text.is_empty() || !packed.is_empty()).then_some(Unpacked {
            text,
            piece: Some(piece),
            used: packed.len(),
        })
    }
}
