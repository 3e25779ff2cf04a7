//! The pages of a DWG drawing, of 2004 and of 2010 on, as the Open Design Alliance's specification describes them.
//!
//! A page is literals and copies. Writers are greedy: where a token starts with the same bytes as an earlier one, they
//! copy from there as much as they can. The *corrections* list where a page does otherwise. They are plain
//! bytes at the end of the text, so those of two versions are as alike as their pages.

use std::mem::take;

use crate::find::u32_at;
use crate::{common_length, copy_back};

pub const MAGICS: [&[u8]; 4] = [b"AC1018", b"AC1024", b"AC1027", b"AC1032"];

const DATA_PAGE: u32 = 0x4163_043b;
const MASK: u32 = 0x4164_536b;
const END: u8 = 0x11;

/// Pages have 29,696 bytes, except for the two maps.
pub const MOST_TEXT: usize = u16::MAX as usize;

/// Takes the mask off each page's header, or puts it back. It depends on where the page lies.
pub fn toggle_masks(file: &[u8]) -> Vec<u8> {
    let mut file = file.to_vec();
    for (index, header) in file.as_chunks_mut::<32>().0.iter_mut().enumerate().skip(8) {
        let (mask, words) = (MASK ^ (32 * index) as u32, header.as_chunks_mut().0);
        if [DATA_PAGE, DATA_PAGE ^ mask].contains(&u32::from_le_bytes(words[0])) {
            words.iter_mut().for_each(|word| *word = (u32::from_le_bytes(*word) ^ mask).to_le_bytes());
        }
    }
    file
}

/// Where the body lies, if `data` starts with a page's header that has no mask.
pub fn body(data: &[u8]) -> Option<std::ops::Range<usize>> {
    let start = match data {
        [0x3b, 0x04, 0x63, 0x41, ..] => 32,
        [0x3b, 0x00 | 0x0e, 0x63, 0x41, ..] => 20,
        _ => return None,
    };
    Some(start..start + u32_at(data, 8)?).filter(|body| body.end <= data.len() && body.len() < MOST_TEXT)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Match {
    length: usize,
    distance: usize,
}

/// Where each copy starts.
type Matches = Vec<(usize, Match)>;

/// A length that starts in the bits of `field` and, if they are zero, goes on in further bytes.
fn read_length(code: u8, field: u8, body: &mut &[u8]) -> Option<usize> {
    if code & field != 0 {
        return Some((code & field).into());
    }
    let zeros = body.iter().position(|byte| *byte != 0)?;
    Some(usize::from(field) + 255 * zeros + usize::from(body.split_off(..=zeros)?[zeros]))
}

fn write_length(code: u8, field: u8, length: usize, body: &mut Vec<u8>) {
    match length.checked_sub(usize::from(field) + 1) {
        None => body.push(code | length as u8),
        Some(more) => {
            body.push(code);
            body.resize(body.len() + more / 255, 0);
            body.push((more % 255 + 1) as u8);
        }
    }
}

fn decode(mut body: &[u8], text: &mut Vec<u8>) -> Option<Matches> {
    let (body, mut matches) = (&mut body, Vec::new());
    loop {
        let code = *body.split_off_first()?;
        let (length, distance, literals) = match code {
            END => return Some(matches),
            0..0x10 => (0, 0, 3 + read_length(code, 15, body)?),
            0x10..0x40 => {
                let (field, least) =
                    if code < 0x20 { (7, 0x4000 + (usize::from(code & 8) << 11)) } else { (31, 1) };
                let length = 2 + read_length(code, field, body)?;
                let word = usize::from(u16::from_le_bytes(*body.split_off(..2)?.first_chunk()?));
                (length, least + (word >> 2), word & 3)
            }
            0x40.. => {
                let (code, high) = (usize::from(code), usize::from(*body.split_off_first()?));
                ((code >> 4) - 1, 1 + (high << 2 | code >> 2 & 3), code & 3)
            }
        };
        if length > 0 {
            matches
                .push((Some(text.len()).filter(|at| at + length <= MOST_TEXT)?, Match { length, distance }));
            copy_back(text, distance, length)?;
        }
        text.extend_from_slice(body.split_off(..literals).filter(|_| text.len() + literals <= MOST_TEXT)?);
    }
}

fn encode(text: &[u8], matches: &[(usize, Match)]) -> Option<Vec<u8>> {
    let (mut body, mut at) = (Vec::new(), 0);
    let literals = |literals: &[u8], body: &mut Vec<u8>| {
        match literals.len() {
            0 => {}
            few @ 1..4 => *body.iter_mut().nth_back(1)? |= few as u8,
            many => write_length(0, 15, many - 3, body),
        }
        body.extend_from_slice(literals);
        Some(())
    };
    for &(start, Match { length, distance }) in matches {
        text.get(start..start + length)?;
        literals(text.get(at..start)?, &mut body)?;
        if length <= 14 && distance <= 0x400 {
            body.extend([((length + 1) << 4 | ((distance - 1) & 3) << 2) as u8, ((distance - 1) >> 2) as u8]);
        } else {
            let (code, field, offset) = if distance <= 0x4000 {
                (0x20, 31, distance - 1)
            } else {
                (0x10 | (distance >> 12 & 8) as u8, 7, distance)
            };
            write_length(code, field, length - 2, &mut body);
            body.extend(((offset << 2) as u16).to_le_bytes());
        }
        at = start + length;
    }
    literals(text.get(at..)?, &mut body)?;
    body.extend([END, 0, 0]);
    Some(body)
}

/// Goes through `text` token by token. `choose` is told the place, the predicted copy and the second best.
fn play(
    text: &[u8],
    has_triples: bool,
    mut choose: impl FnMut(usize, Option<Match>, Option<Match>) -> Option<Match>,
) {
    let slot = |word: u32| (word.wrapping_mul(0x9e37_79b1) >> 16) as usize;
    // Where tokens have started, plus one: the latest two by four bytes, and the latest by three.
    let (mut starts, mut triples, mut at) = (vec![[0u16; 2]; 1 << 16], vec![0u16; 1 << 12], 0);
    while at < text.len() {
        let copy = |start: u16, least: usize| {
            let from = usize::from(start).checked_sub(1)?;
            let length = common_length(&text[from..], &text[at..]);
            (length >= least).then_some(Match { length, distance: at - from })
        };
        let (mut best, mut second) = (None, None);
        if let Some(word) = u32_at(text, at).map(|word| word as u32) {
            let [latest, earlier] = starts[slot(word)];
            starts[slot(word)] = [at as u16 + 1, latest];
            (best, second) = (copy(latest, 4), copy(earlier, 4));
            best = best.or_else(|| second.take());
            if has_triples {
                let triple = std::mem::replace(&mut triples[slot(word << 8) >> 4], at as u16 + 1);
                best = best.or_else(|| copy(triple, 3).filter(|copy| copy.distance <= 0x400));
            }
        }
        at += choose(at, best, second).map_or(1, |copy| copy.length);
    }
}

/// A correction starts with a count and, in the low two bits, one of these. The first two count predicted copies
/// since the last correction. The third counts bytes since the last of its kind, and has a length and a distance.
const LITERAL: usize = 0;
const SECOND: usize = 1;
const OTHER: usize = 2;

/// The page, its corrections, and two bytes for the page's length.
pub fn unpack(body: &[u8]) -> Option<Vec<u8>> {
    let mut text = Vec::new();
    let matches = decode(body, &mut text)?;
    let has_triples = matches.iter().any(|(_, copy)| copy.length == 3);
    let (mut corrections, mut matches) = (vec![usize::from(has_triples)], matches.into_iter().peekable());
    let (mut run, mut last_other) = (0, 0);
    play(&text, has_triples, |at, best, second| {
        let actual = matches.next_if(|(start, _)| *start == at).map(|(_, copy)| copy);
        match actual {
            _ if actual == best => run += usize::from(best.is_some()),
            None => corrections.push(take(&mut run) << 2 | LITERAL),
            _ if actual == second => corrections.push(take(&mut run) << 2 | SECOND),
            Some(copy) => {
                corrections.extend([(at - last_other) << 2 | OTHER, copy.length, copy.distance]);
                (run, last_other) = (0, at);
            }
        }
        actual
    });
    let length = text.len() as u16;
    for number in corrections {
        postcard::to_io(&number, &mut text).ok()?;
    }
    text.extend(length.to_le_bytes());
    Some(text)
}

pub fn pack(text: &[u8]) -> Option<Vec<u8>> {
    let (text, length) = text.split_last_chunk()?;
    let (text, mut corrections) = text.split_at_checked(u16::from_le_bytes(*length).into())?;
    let mut next = || {
        let number: u32;
        (number, corrections) = postcard::take_from_bytes(corrections).ok()?;
        Some(number as usize)
    };
    let (has_triples, mut correction) = (next()? == 1, next());
    let (mut matches, mut run, mut last_other) = (Vec::new(), 0, 0);
    play(text, has_triples, |at, best, second| {
        let chosen = match correction.map(|correction| (correction & 3, correction >> 2)) {
            Some((OTHER, count)) if at == last_other + count => {
                last_other = at;
                let copy = next().zip(next()).map(|(length, distance)| Match { length, distance });
                Some(copy.filter(|copy| copy.length >= 3 && copy.distance > 0))
            }
            Some((LITERAL, count)) if best.is_some() && run == count => Some(None),
            Some((SECOND, count)) if best.is_some() && run == count => Some(second),
            _ => None,
        };
        (run, correction) =
            if chosen.is_some() { (0, next()) } else { (run + usize::from(best.is_some()), correction) };
        chosen.unwrap_or(best).inspect(|copy| matches.push((at, *copy)))
    });
    encode(text, &matches)
}
