//! Frames: what one round of writing adds to a segment, and how to tell where they end.
//!
//! ```text
//! length and a flag: u32 | check of those: u32 | body, padded to 8 bytes | parity: 2 × u64 | check of all: u64
//! ```
//!
//! Both checks also cover the frame's address. A segment is filled with zeros before it is used, and
//! the flag says whether all earlier frames had been synced. So a crash can spoil only the frames
//! from the last such one on, and only by leaving some of their sectors zero. Anything else is damage.
//!
//! A site's only node has no other copy of a frame, so the parity lets it mend any one damaged word.

const AFTER_UNSYNCED: u32 = 1 << 31;
const HEADER_BYTES: usize = 8;
const PARITY_BYTES: usize = 16;
const TRAILER_BYTES: usize = 8;
const ALIGN: usize = 8;
const SECTOR_BYTES: usize = 512;

/// How a segment's run of frames ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum End {
    /// Only zeros follow.
    Clean,
    /// A write was interrupted. It was never acknowledged.
    Torn,
    /// Something that was written whole has changed.
    Damaged,
}

fn check(segment: u64, offset: usize, bytes: &[u8]) -> [u8; 8] {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&segment.to_le_bytes()).update(&(offset as u64).to_le_bytes()).update(bytes);
    let mut check = [0; 8];
    hasher.finalize_xof().fill(&mut check);
    // A frame's last sector must not look unwritten.
    check[0] |= 1;
    check
}

/// Multiplies by x in GF(2^64).
fn shift(word: u64) -> u64 {
    (word << 1) ^ ((word >> 63) * 0x1b)
}

/// As in RAID 6: the sum of the words, and their sum with each shifted once for every word that follows it.
fn parity(padded: &[u8]) -> [u64; 2] {
    let words = padded.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
    words.fold([0, 0], |[plain, weighted], word| [plain ^ word, shift(weighted) ^ word])
}

/// The length of the frame around a body.
pub(super) fn length(body_bytes: usize) -> usize {
    HEADER_BYTES + body_bytes.next_multiple_of(ALIGN) + PARITY_BYTES + TRAILER_BYTES
}

/// Frames `body`, which must not be empty, for one place in one segment.
pub(super) fn encode(segment: u64, offset: usize, body: &[u8], after_unsynced: bool) -> Vec<u8> {
    let body_bytes = i32::try_from(body.len()).expect("a round is far below 2 GiB") as u32;
    let first = (body_bytes | if after_unsynced { AFTER_UNSYNCED } else { 0 }).to_le_bytes();
    let mut frame = Vec::with_capacity(length(body.len()));
    frame.extend(first);
    frame.extend(&check(segment, offset, &first)[..4]);
    frame.extend(body);
    frame.resize(HEADER_BYTES + body.len().next_multiple_of(ALIGN), 0);
    frame.extend(parity(&frame[HEADER_BYTES..]).map(u64::to_le_bytes).as_flattened());
    frame.extend(check(segment, offset, &frame));
    frame
}

/// The length of the body at `offset`, if a sound header is there.
fn header(segment: u64, bytes: &[u8], offset: usize) -> Option<usize> {
    let (length_bytes, stored) = bytes.get(offset..offset + HEADER_BYTES)?.split_first_chunk::<4>()?;
    let body_bytes = (u32::from_le_bytes(*length_bytes) & !AFTER_UNSYNCED) as usize;
    let fits = body_bytes > 0 && offset + length(body_bytes) <= bytes.len();
    (fits && stored == &check(segment, offset, length_bytes)[..4]).then_some(body_bytes)
}

/// The body of the frame at `offset`, if a sound one is there.
pub(super) fn decode(segment: u64, bytes: &[u8], offset: usize) -> Option<&[u8]> {
    let body_bytes = header(segment, bytes, offset)?;
    let (covered, stored) = bytes[offset..][..length(body_bytes)].split_last_chunk::<TRAILER_BYTES>()?;
    (*stored == check(segment, offset, covered)).then(|| &covered[HEADER_BYTES..][..body_bytes])
}

/// The frame that was written at `offset`, if what is there differs from it in one word. Of the four bytes
/// that give its length, only one may be wrong.
pub(super) fn mend(segment: u64, bytes: &[u8], offset: usize) -> Option<Vec<u8>> {
    let (stored_first, stored_check) = bytes.get(offset..offset + HEADER_BYTES)?.split_first_chunk::<4>()?;
    let with_byte = |(place, byte)| {
        let mut first = *stored_first;
        first[place] = byte;
        first
    };
    let mut firsts =
        (0..4usize).flat_map(|place| (0..=u8::MAX).map(move |byte| (place, byte))).map(with_byte);
    let first = firsts.find(|first| check(segment, offset, first)[..4] == *stored_check);
    let first = u32::from_le_bytes(first.unwrap_or(*stored_first));
    let body_bytes = (first & !AFTER_UNSYNCED) as usize;
    let stored = bytes.get(offset..offset + length(body_bytes)).filter(|_| body_bytes > 0)?;

    let (padded, rest) = stored[HEADER_BYTES..].split_at(body_bytes.next_multiple_of(ALIGN));
    let sums = parity(padded);
    let [error, weighted] = [0, 1].map(|n| sums[n] ^ u64::from_le_bytes(rest.as_chunks().0[n]));
    let mut body = padded.to_vec();
    let shifted = std::iter::successors(Some(error), |error| Some(shift(*error)));
    if let Some((word, _)) =
        body.as_chunks_mut().0.iter_mut().rev().zip(shifted).find(|(_, it)| *it == weighted)
    {
        *word = (u64::from_le_bytes(*word) ^ error).to_le_bytes();
    }
    let frame = encode(segment, offset, &body[..body_bytes], first & AFTER_UNSYNCED != 0);
    (frame.chunks(ALIGN).zip(stored.chunks(ALIGN)).filter(|(a, b)| a != b).count() == 1).then_some(frame)
}

/// Where the first sound frame after `offset` is.
pub(super) fn next_sound(segment: u64, bytes: &[u8], offset: usize) -> Option<usize> {
    (offset + ALIGN..bytes.len()).step_by(ALIGN).find(|later| decode(segment, bytes, *later).is_some())
}

/// Explains why there is no sound frame at `offset`.
pub(super) fn diagnose(segment: u64, bytes: &[u8], offset: usize) -> End {
    let is_zero = |bytes: &[u8]| bytes.iter().all(|&byte| byte == 0);
    if is_zero(&bytes[offset..]) {
        return End::Clean;
    }
    let was_synced = (offset..bytes.len()).step_by(ALIGN).any(|later| {
        let flagged = |first: &[u8; 4]| u32::from_le_bytes(*first) & AFTER_UNSYNCED != 0;
        decode(segment, bytes, later).is_some() && !bytes[later..].first_chunk().is_some_and(flagged)
    });
    let end = bytes.len().min(offset + header(segment, bytes, offset).map_or(HEADER_BYTES, length));
    let unwritten = (offset / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES)).any(|sector| {
        is_zero(&bytes[offset.max(sector * SECTOR_BYTES)..end.min((sector + 1) * SECTOR_BYTES)])
    });
    if unwritten && !was_synced { End::Torn } else { End::Damaged }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// A segment of two frames, and where the second starts and ends.
    fn segment(first: usize, second: usize) -> (Vec<u8>, usize, usize) {
        let mut bytes = encode(7, 0, &vec![0xa5; first], false);
        let start = bytes.len();
        bytes.extend(encode(7, start, &vec![0x5a; second], false));
        let end = bytes.len();
        bytes.resize(16 << 10, 0);
        (bytes, start, end)
    }

    fn read(bytes: &[u8]) -> (usize, End) {
        let mut offset = 0;
        while let Some(body) = decode(7, bytes, offset) {
            offset += length(body.len());
        }
        (offset, diagnose(7, bytes, offset))
    }

    proptest! {
        #[test]
        fn any_flipped_bit_is_damage(first in 1..3000usize, second in 1..3000usize, bit: usize) {
            let (mut bytes, _, end) = segment(first, second);
            prop_assert_eq!(read(&bytes), (end, End::Clean));
            bytes[bit / 8 % end] ^= 1 << (bit % 8);
            prop_assert_eq!(read(&bytes).1, End::Damaged);
        }

        #[test]
        fn any_damaged_byte_is_mended_and_two_words_never_wrongly(
            first in 1..300usize, second in 1..3000usize, at: usize, other: usize, wrong in 1..=u8::MAX,
        ) {
            let (sound, start, end) = segment(first, second);
            let (mut bytes, at, other) = (sound.clone(), at % (end - start), other % (end - start));
            bytes[start + at] ^= wrong;
            prop_assert_eq!(mend(7, &bytes, start), Some(sound[start..end].to_vec()));
            bytes[start + other] ^= wrong;
            prop_assert!(at / ALIGN == other / ALIGN || mend(7, &bytes, start).is_none());
        }

        #[test]
        fn any_unwritten_sectors_of_the_last_frame_are_not(
            first in 1..3000usize, second in 1..3000usize, unwritten: u8,
        ) {
            let (mut bytes, start, end) = segment(first, second);
            for (at, byte) in (start..end).zip(&mut bytes[start..end]) {
                if unwritten >> (at / SECTOR_BYTES - start / SECTOR_BYTES) & 1 == 1 {
                    *byte = 0;
                }
            }
            let (offset, found) = read(&bytes);
            prop_assert!(offset >= start && found != End::Damaged);
        }
    }

    #[test]
    fn a_zeroed_sector_before_the_last_frame_is_damage() {
        let (mut bytes, ..) = segment(2000, 10);
        bytes[512..1024].fill(0);
        assert_eq!(read(&bytes), (0, End::Damaged));
    }

    #[test]
    fn frames_that_were_not_synced_may_be_lost_in_any_order_until_one_follows_a_sync() {
        let mut bytes = encode(7, 0, &[0xa5; 2000], false);
        bytes.extend(encode(7, bytes.len(), &[0x5a; 10], true));
        bytes[512..1024].fill(0);
        assert_eq!(read(&bytes), (0, End::Torn));
        bytes.extend(encode(7, bytes.len(), &[0x5a; 10], false));
        assert_eq!(read(&bytes), (0, End::Damaged));
    }

    #[test]
    fn a_frame_is_sound_only_where_it_was_written() {
        let frame = encode(7, 0, b"body", false);
        assert_eq!(decode(7, &frame, 0), Some(&b"body"[..]));
        assert_eq!(decode(8, &frame, 0), None);
    }
}
