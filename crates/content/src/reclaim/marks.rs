//! What a sweep must keep, in memory that does not grow with the store beyond a bound.
//!
//! These are Bloom filters: they never forget a mark, but may imagine one. That only keeps a blob for
//! longer, and the next sweep, with another seed, imagines others.

use std::ops::RangeInclusive;

use fastbloom::AtomicBloomFilter;

use crate::BlobId;

/// Imagines one mark in 5,000, for as long as the bounds allow it.
const BYTES_PER_BLOB: usize = 4;
/// Imagines one in 85.
const LEAST_BITS_PER_CHUNK: usize = 10;
/// Only a store that would else need several slices takes more for its chunks.
const AMPLE_BYTES: usize = 256 << 20;
const HASHES: u32 = 4;

/// At 30 million files, this imagines about one mark in 200.
const TOPS_BYTES: RangeInclusive<usize> = 1 << 20..=64 << 20;
pub const LEAVES_BYTES: RangeInclusive<usize> = 1 << 20..=768 << 20;

fn filter(blobs: usize, bytes: &RangeInclusive<usize>) -> AtomicBloomFilter {
    let bytes = blobs.saturating_mul(BYTES_PER_BLOB).clamp(*bytes.start(), *bytes.end());
    AtomicBloomFilter::with_num_bits(bytes * 8).hashes(HASHES)
}

/// All that may be a list. An imagined mark on one keeps all that is under it, so these few are
/// kept apart from the crowd.
pub struct Marks(AtomicBloomFilter);

impl Marks {
    /// For a store of about that many blobs.
    pub fn new(blobs: usize) -> Self {
        Self(filter(blobs, &TOPS_BYTES))
    }

    /// Marks a blob of any level, by its [prefix](BlobId::prefix).
    pub fn mark(&self, prefix: u64) {
        self.0.insert(&prefix);
    }

    pub fn keeps(&self, id: BlobId) -> bool {
        self.0.contains(&id.prefix())
    }
}

/// Chunks that lists name. A large store has too many for one filter, so their names are divided into
/// consecutive *slices*, and this holds the marks of one at a time.
pub struct Leaves {
    marks: AtomicBloomFilter,
    slice: usize,
    slices: usize,
}

impl Leaves {
    /// For a store of about that many blobs. It begins at the first slice.
    pub fn new(blobs: usize, bytes: &RangeInclusive<usize>) -> Self {
        let least_bytes = blobs.saturating_mul(LEAST_BITS_PER_CHUNK) / 8;
        let slices = least_bytes.div_ceil(*bytes.end()).clamp(1, 256);
        let most_bytes = AMPLE_BYTES.max(least_bytes).min(*bytes.end());
        Self { marks: filter(blobs, &(*bytes.start()..=most_bytes)), slice: 0, slices }
    }

    pub fn slice_of(&self, first_byte: u8) -> usize {
        usize::from(first_byte) * self.slices / 256
    }

    fn covers(&self, prefix: u64) -> bool {
        self.slice_of(prefix.to_le_bytes()[0]) == self.slice
    }

    /// Forgets all marks, and turns to the slice of the names that begin so.
    pub fn turn_to(&mut self, first_byte: u8) {
        self.marks.clear();
        self.slice = self.slice_of(first_byte);
    }

    pub fn mark(&self, prefix: u64) {
        if self.covers(prefix) {
            self.marks.insert(&prefix);
        }
    }

    /// True of all that is in another slice.
    pub fn keeps(&self, id: BlobId) -> bool {
        !self.covers(id.prefix()) || self.marks.contains(&id.prefix())
    }
}
