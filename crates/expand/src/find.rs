//! Says where a stream may start. It only guesses: unpacking decides.

use crate::deflate::zlib::{Inflater, Stop};
use crate::{dwg, ole, png};

/// What may start at some place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    /// After a header of this length.
    Deflate(usize),
    Png,
    Jpeg,
    Ole,
    Dwg,
    DwgPage,
}

/// Whether a file that starts so is likely to hold streams.
pub fn is_known(head: &[u8]) -> bool {
    const MAGICS: [&[u8]; 3] = [b"PK\x03\x04", b"%PDF-", b"3D Geometry File"];
    MAGICS.iter().any(|magic| head.starts_with(magic)) || sign(head).is_some() || has_bare_streams(head)
}

/// Whether the file that starts so is unpacked only if all of it is in memory.
pub fn is_container(head: &[u8]) -> bool {
    matches!(sign(head), Some(Sign::Ole | Sign::Dwg))
}

/// Whether streams with no header that we know are worth looking for, which is slow. SolidWorks has them.
pub fn has_bare_streams(head: &[u8]) -> bool {
    let head = &head[..head.len().min(crate::HEAD_BYTES)];
    let inflates = |mut data: &[u8]| {
        let mut text = Vec::new();
        let stop = Inflater::new().inflate(&mut data, &mut text, 1);
        stop != Stop::Invalid && text.len() > 64
    };
    !head.starts_with(b"PK")
        && sign(head).is_none()
        && (0..head.len()).any(|at| is_dynamic_block(&head[at..]) && inflates(&head[at..]))
}

/// The first sign in `data` that starts within `range`.
pub fn next(data: &[u8], range: std::ops::Range<usize>, bare: bool) -> Option<(usize, Sign)> {
    if bare {
        let bare_sign = |data| is_dynamic_block(data).then_some(Sign::Deflate(0));
        return range
            .into_iter()
            .find_map(|at| Some((at, sign(&data[at..]).or_else(|| bare_sign(&data[at..]))?)));
    }
    range
        .clone()
        .step_by(BLOCK)
        .filter(|start| data[*start..].first_chunk().is_none_or(may_have_sign))
        .find_map(|start| (start..range.end.min(start + BLOCK)).find_map(|at| Some((at, sign(&data[at..])?))))
}

const BLOCK: usize = 64;

/// Looks at the first two bytes of each sign, in a way that the compiler turns into vector instructions.
fn may_have_sign(block: &[u8; BLOCK + 1]) -> bool {
    let mut found = false;
    for at in 0..BLOCK {
        let (first, second) = (block[at], block[at + 1]);
        found |= (first == b'P') & (second == b'K')
            | (first == 0x1f) & (second == 0x8b)
            | (first == 0x78) & ((second == 0x01) | (second == 0x5e) | (second == 0x9c) | (second == 0xda))
            | (first == 0x89) & (second == b'P')
            | (first == 0xff) & (second == 0xd8)
            | (first == 0xd0) & (second == 0xcf)
            | (first == b'A') & (second == b'C')
            | (first == 0x3b) & (second < 0x0f);
    }
    found
}

#[inline]
fn sign(data: &[u8]) -> Option<Sign> {
    match data {
        [b'P', b'K', 3, 4, _, _, _, _, 8, 0, ..] => {
            Some(Sign::Deflate(30 + u16_at(data, 26)? + u16_at(data, 28)?))
        }
        [0x1f, 0x8b, 8, flags @ 0..32, ..] => gzip_header(data, *flags).map(Sign::Deflate),
        [0x78, 0x01 | 0x5e | 0x9c | 0xda, ..] => Some(Sign::Deflate(2)),
        [0xff, 0xd8, 0xff, 0xc0..=0xfe, ..] => Some(Sign::Jpeg),
        [0x89, ..] if data.starts_with(png::MAGIC) => Some(Sign::Png),
        [0xd0, ..] if data.starts_with(ole::MAGIC) => Some(Sign::Ole),
        [b'A', b'C', ..] if dwg::MAGICS.iter().any(|magic| data.starts_with(magic)) => Some(Sign::Dwg),
        [0x3b, ..] if dwg::body(data).is_some() => Some(Sign::DwgPage),
        _ => None,
    }
}

/// The checksum and sizes in the header that `data` starts with, and the member's length, if they are stated there.
pub fn zip_member(data: &[u8]) -> Option<(&[u8], usize)> {
    let length =
        u32_at(data, 18).filter(|length| data.starts_with(b"PK") && (1..0xffff_ffff).contains(length))?;
    Some((data.get(14..26)?, length))
}

/// The name in the header of a zip's member, if `data` starts with one.
pub fn zip_name(data: &[u8]) -> Option<&[u8]> {
    data.get(30..30 + u16_at(data, 26)?).filter(|_| data.starts_with(b"PK"))
}

pub fn u32_at(data: &[u8], at: usize) -> Option<usize> {
    Some(u32::from_le_bytes(*data.get(at..)?.first_chunk()?) as usize)
}

pub fn u16_at(data: &[u8], at: usize) -> Option<usize> {
    Some(u16::from_le_bytes(*data.get(at..)?.first_chunk()?).into())
}

fn gzip_header(data: &[u8], flags: u8) -> Option<usize> {
    let mut at = if flags & 4 == 0 { 10 } else { 12 + u16_at(data, 10)? };
    for _name_or_comment in 0..(flags & 24).count_ones() {
        at += 1 + data.get(at..)?.iter().take(1024).position(|byte| *byte == 0)?;
    }
    Some(at + usize::from(flags & 2))
}

/// Whether a block with its own codes starts here: the code for the codes' lengths must be complete.
#[inline]
fn is_dynamic_block(data: &[u8]) -> bool {
    /// The share of the code space, in 128ths, that four lengths of three bits take.
    static SHARE: [u16; 4096] = {
        let (mut table, mut lengths) = ([0; 4096], 1);
        while lengths < 4096 {
            table[lengths] = table[lengths >> 3] + ((128 >> (lengths & 7)) & 127);
            lengths += 1;
        }
        table
    };
    let Some(bits) = data.first_chunk().map(|bytes| u128::from_le_bytes(*bytes)) else { return false };
    let (head, lengths) = (bits as u32, (bits >> 17) as u64);
    let lengths = lengths & ((1 << (3 * (4 + (head >> 13 & 15)))) - 1);
    let share: u16 = [0, 12, 24, 36, 48].iter().map(|shift| SHARE[(lengths >> shift & 4095) as usize]).sum();
    (share == 128) & (head & 6 == 4) & (head >> 3 & 31 < 30) & (head >> 8 & 31 < 30)
}
