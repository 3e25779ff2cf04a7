//! Reads and writes deflate's blocks (RFC 1951) as tokens, and loses nothing that a writer was free to choose.

use serde::{Deserialize, Serialize};

use super::bits::{Reader, Writer};
use super::huffman::{Header, fixed_codes};

const END: usize = 256;

/// A copy or, with no distance, one literal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Token {
    pub length: u16,
    pub distance: u16,
}

pub const LITERAL: Token = Token { length: 1, distance: 0 };

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Stored,
    Fixed,
    /// With the header that [`Header::predict`] gives.
    Usual,
    Unusual(Box<Header>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block {
    pub kind: Kind,
    /// A stored byte counts as a literal.
    pub tokens: usize,
}

/// Lengths and distances are coded alike: `2 << shift` symbols for one value each, then `1 << shift` for each
/// power of two. Gives the symbol, the count of extra bits, and those bits.
#[inline]
fn split(value: usize, shift: u32) -> (usize, u8, usize) {
    let extra = (value | 1 << shift).ilog2() - shift;
    (((extra as usize) << shift) + (value >> extra), extra as u8, value & ((1 << extra) - 1))
}

#[inline]
fn join(symbol: usize, shift: u32, bits: &mut Reader) -> usize {
    let extra = (symbol >> shift).saturating_sub(1);
    ((symbol - (extra << shift)) << extra) + bits.take(extra as u8)
}

#[inline]
fn split_length(length: u16) -> (usize, u8, usize) {
    let (symbol, extra, bits) = if length == 258 { (28, 0, 0) } else { split(usize::from(length) - 3, 2) };
    (END + 1 + symbol, extra, bits)
}

fn usual_header(tokens: &[Token], text: &[u8]) -> Header {
    let (mut literals, mut distances, mut at) = ([0; 286], [0; 32], 0);
    for token in tokens {
        if token.distance == 0 {
            literals[usize::from(text[at])] += 1;
        } else {
            literals[split_length(token.length).0] += 1;
            distances[split(usize::from(token.distance) - 1, 1).0] += 1;
        }
        at += usize::from(token.length);
    }
    literals[END] = 1;
    Header::predict(&literals, &distances)
}

/// Appends one block's tokens and text, unless that would pass `limit`. Also says whether it was the last.
pub fn read(
    bits: &mut Reader,
    tokens: &mut Vec<Token>,
    text: &mut Vec<u8>,
    limit: usize,
) -> Option<(Block, bool)> {
    let (is_last, first_token, first_byte) = (bits.take(1) == 1, tokens.len(), text.len());
    let header = match bits.take(2) {
        0 => {
            let length = crate::find::u16_at(bits.take_bytes(4)?, 0)?;
            text.extend_from_slice(bits.take_bytes(length)?);
            tokens.resize(first_token + length, LITERAL);
            return Some((Block { kind: Kind::Stored, tokens: length }, is_last));
        }
        1 => None,
        2 => Some(Header::read(bits)?),
        _ => return None,
    };
    let [literals, distances] =
        header.as_ref().map_or_else(|| Some(fixed_codes()), Header::codes)?.map(|code| code.table());
    loop {
        match literals.take(bits).filter(|_| text.len() <= limit && !bits.is_past_end())? {
            END => break,
            byte @ 0..END => {
                text.push(byte as u8);
                tokens.push(LITERAL);
            }
            symbol @ ..286 => {
                let length = if symbol == 285 { 258 } else { 3 + join(symbol - END - 1, 2, bits) };
                let distance = 1 + join(distances.take(bits).filter(|symbol| *symbol < 30)?, 1, bits);
                crate::copy_back(text, distance, length)?;
                tokens.push(Token { length: length as u16, distance: distance as u16 });
            }
            _ => return None,
        }
    }
    let kind = match header {
        None => Kind::Fixed,
        Some(header) if header == usual_header(&tokens[first_token..], &text[first_byte..]) => Kind::Usual,
        Some(header) => Kind::Unusual(Box::new(header)),
    };
    Some((Block { kind, tokens: tokens.len() - first_token }, is_last))
}

/// `tokens` must make up `text`.
pub fn write(kind: &Kind, is_last: bool, tokens: &[Token], text: &[u8], out: &mut Writer) -> Option<()> {
    out.put(is_last.into(), 1);
    let header = match kind {
        Kind::Stored => {
            out.put(0, 2);
            let length = u16::try_from(text.len()).ok()?;
            [&length.to_le_bytes(), &(!length).to_le_bytes(), text]
                .into_iter()
                .for_each(|part| out.put_bytes(part));
            return Some(());
        }
        Kind::Fixed => None,
        Kind::Usual => Some(&usual_header(tokens, text)),
        Kind::Unusual(header) => Some(&**header),
    };
    out.put(1 + usize::from(header.is_some()), 2);
    let [literals, distances] =
        header.map_or_else(|| Some(fixed_codes()), |header| header.write(out).and(header.codes()))?;
    let mut at = 0;
    for token in tokens {
        if token.distance == 0 {
            literals.put(text[at].into(), out)?;
        } else {
            let distance = split(usize::from(token.distance) - 1, 1);
            for (code, (symbol, extra, bits)) in
                [(&literals, split_length(token.length)), (&distances, distance)]
            {
                code.put(symbol, out)?;
                out.put(bits, extra);
            }
        }
        at += usize::from(token.length);
    }
    literals.put(END, out)
}
