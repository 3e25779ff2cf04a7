//! How a blob lies in a pack.
//!
//! ```text
//! magic 3 | version 1 | level 1 | compressed 1 | length 4 | id 32 | crc 4 | data
//! ```
//!
//! The checksum covers the header, the data and the record's own position. So a scan can find its
//! way past a torn or damaged record, and is not misled by a pack that somebody saved as a file.

use std::ops::Range;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

use crate::{Blob, BlobId, MAX_BLOB_BYTES};

/// The magic and the format version.
const START: [u8; 4] = *b"\xb1Hb\x01";
const CHECKED_BYTES: usize = 42;
const HEADER_BYTES: usize = CHECKED_BYTES + 4;
pub const MAX_BYTES: u32 = (HEADER_BYTES + MAX_BLOB_BYTES) as u32;

/// Numbers the packs in the order in which they were begun.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackId(pub u32);

/// A place in the sequence of packs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub pack: PackId,
    pub offset: u32,
}

/// Where a blob's record is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    pub at: Position,
    /// The length of the whole record.
    pub bytes: u32,
    pub level: u8,
}

impl Location {
    pub fn of(blob: &Blob, at: Position) -> Self {
        Self { at, bytes: length(blob), level: blob.level }
    }

    /// For a blob that belongs with this one, and of which no record has been found.
    pub fn nowhere(self) -> Self {
        Self { bytes: 0, ..self }
    }

    /// The offsets that it takes in its pack.
    pub fn place(self) -> Range<u32> {
        self.at.offset..self.at.offset + self.bytes
    }

    pub fn is_nowhere(self) -> bool {
        self.bytes == 0
    }
}

pub fn length(blob: &Blob) -> u32 {
    (HEADER_BYTES + blob.len()) as u32
}

/// What comes before the blob's data, in a record written at `at`.
pub fn header(blob: &Blob, at: Position) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..4].copy_from_slice(&START);
    (header[4], header[5]) = (blob.level, blob.compressed.into());
    header[6..10].copy_from_slice(&(blob.len() as u32).to_le_bytes());
    header[10..CHECKED_BYTES].copy_from_slice(&blob.id.0);
    let sum = checksum(at, &header[..CHECKED_BYTES], &blob.data);
    header[CHECKED_BYTES..].copy_from_slice(&sum);
    header
}

/// The blob at the start of `bytes`, if a sound record written at `at` is there.
pub fn decode(bytes: &Bytes, at: Position) -> Option<Blob> {
    let header = bytes.get(..HEADER_BYTES).filter(|header| header.starts_with(&START))?;
    let length = u32::from_le_bytes(header[6..10].try_into().ok()?) as usize;
    let data = bytes[HEADER_BYTES..].get(..length).filter(|_| length <= MAX_BLOB_BYTES)?;
    let (checked, sum) = header.split_at(CHECKED_BYTES);
    let id = BlobId(checked[10..].try_into().ok()?);
    let blob = || Blob { id, level: header[4], compressed: header[5] == 1, data: bytes.slice_ref(data) };
    (checksum(at, checked, data) == sum).then(blob)
}

/// The name and level that the start of `bytes` claims. Nothing is checked.
pub fn claim(bytes: &[u8]) -> Option<(BlobId, u8)> {
    let header = bytes.get(..CHECKED_BYTES).filter(|header| header.starts_with(&START))?;
    Some((BlobId(header[10..].try_into().ok()?), header[4]))
}

/// Every sound record in `bytes`, which were read from `at`.
pub fn scan(mut bytes: Bytes, mut at: Position) -> impl Iterator<Item = (Location, Blob)> {
    std::iter::from_fn(move || {
        while !bytes.is_empty() {
            let found = decode(&bytes, at).map(|blob| (Location::of(&blob, at), blob));
            let to_next = || 1 + memchr::memchr(START[0], &bytes[1..]).unwrap_or(bytes.len() - 1) as u32;
            let step = found.as_ref().map_or_else(to_next, |(location, _)| location.bytes);
            bytes.advance(step as usize);
            at.offset += step;
            if found.is_some() {
                return found;
            }
        }
        None
    })
}

fn checksum(at: Position, header: &[u8], data: &[u8]) -> [u8; 4] {
    let mut crc = crc32fast::Hasher::new();
    for part in [&at.pack.0.to_le_bytes(), &at.offset.to_le_bytes(), header, data] {
        crc.update(part);
    }
    crc.finalize().to_le_bytes()
}
