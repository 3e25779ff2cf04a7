//! Puts scattered pieces of a container side by side, so that the streams in them are whole.
//!
//! The text is the pieces in turn, then all that lay between them. With the piece `2..4`, "abCDef" becomes "CDabef".

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// For each piece, how far it starts from the end of the one before, and its length.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Order(Vec<(i32, u32)>);

impl Order {
    pub fn new(pieces: impl IntoIterator<Item = Range<usize>>) -> Self {
        let (mut order, mut end) = (Vec::<(i32, u32)>::new(), 0);
        for piece in pieces {
            match order.last_mut() {
                Some((_, length)) if piece.start == end => *length += piece.len() as u32,
                _ => order.push((piece.start.wrapping_sub(end) as i32, piece.len() as u32)),
            }
            end = piece.end;
        }
        Self(order)
    }

    /// The pieces and then the gaps. Nothing unless they cover `0..size` once.
    fn ranges(&self, size: usize) -> Option<Vec<Range<usize>>> {
        let (mut ranges, mut end) = (Vec::new(), 0usize);
        for (jump, length) in &self.0 {
            let start = end.checked_add_signed(*jump as isize)?;
            end = start + *length as usize;
            ranges.push(start..end);
        }
        let mut sorted = ranges.clone();
        sorted.sort_by_key(|range| range.start);
        end = 0;
        for range in sorted.into_iter().chain(std::iter::once(size..size)) {
            ranges.push((end <= range.start).then_some(end..range.start)?);
            end = range.end;
        }
        Some(ranges)
    }

    pub fn gather(&self, container: &[u8]) -> Option<Vec<u8>> {
        let pieces: Vec<_> =
            self.ranges(container.len())?.into_iter().map(|range| &container[range]).collect();
        Some(pieces.concat())
    }

    pub fn scatter(&self, mut text: &[u8]) -> Option<Vec<u8>> {
        let mut container = vec![0; text.len()];
        for range in self.ranges(text.len())? {
            container[range.clone()].copy_from_slice(text.split_off(..range.len())?);
        }
        Some(container)
    }
}
