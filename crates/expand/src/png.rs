//! A PNG's one stream is cut into chunks.

use crate::order::Order;

pub const MAGIC: &[u8] = b"\x89PNG\r\n\x1a\n";

/// How long the picture at the start of `data` is, up to its last pixel, and how to join its chunks.
pub fn order(data: &[u8], work: &mut u64) -> Option<(usize, Order)> {
    let (mut at, mut pieces) = (MAGIC.len(), Vec::new());
    // No real picture has more chunks ahead of its pixels.
    for _ in 0..64 {
        while let Some(body) = chunk(data, at).filter(|_| data[at + 4..].starts_with(b"IDAT")) {
            pieces.push(if pieces.is_empty() { 0..body.end } else { body.clone() });
            at = body.end + 4;
            *work += 16;
        }
        if !pieces.is_empty() {
            break;
        }
        at = chunk(data, at)?.end + 4;
    }
    (pieces.len() > 1).then(|| (at, Order::new(pieces)))
}

fn chunk(data: &[u8], at: usize) -> Option<std::ops::Range<usize>> {
    let end = at + 8 + u32::from_be_bytes(*data.get(at..)?.first_chunk()?) as usize;
    (end + 4 <= data.len()).then_some(at + 8..end)
}
