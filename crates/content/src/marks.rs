//! What a sweep must keep, in memory that does not grow with the store beyond a bound.
//!
//! These are Bloom filters: they never forget a mark, but may imagine one. That only keeps a blob for
//! longer, and the next sweep, with another seed, imagines others.

use std::ops::RangeInclusive;

use fastbloom::AtomicBloomFilter;

use crate::BlobId;

/// Imagines one mark in 5,000, for as long as the bounds allow it.
const BYTES_PER_BLOB: usize = 4;
/// Imagines one in 400.
const LEAST_BYTES_PER_CHUNK: usize = 2;
const HASHES: u32 = 4;

/// At 30 million files, this imagines about one mark in 200.
const TOPS_BYTES: RangeInclusive<usize> = 1 << 20..=64 << 20;
pub const LEAVES_BYTES: RangeInclusive<usize> = 1 << 20..=256 << 20;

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

    /// Marks a blob of any level.
    pub fn mark(&self, id: BlobId) {
        self.0.insert(&id.0);
    }

    pub fn keeps(&self, id: BlobId) -> bool {
        self.0.contains(&id.0)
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
        let slices = blobs.saturating_mul(LEAST_BYTES_PER_CHUNK).div_ceil(*bytes.end()).clamp(1, 256);
        Self { marks: filter(blobs, bytes), slice: 0, slices }
    }

    fn slice_of(&self, id: BlobId) -> usize {
        usize::from(id.0[0]) * self.slices / 256
    }

    pub fn covers(&self, id: BlobId) -> bool {
        self.slice_of(id) == self.slice
    }

    /// Forgets all marks, and turns to the slice that has `id`.
    pub fn turn_to(&mut self, id: BlobId) {
        self.marks.clear();
        self.slice = self.slice_of(id);
    }

    pub fn mark(&self, id: BlobId) {
        if self.covers(id) {
            self.marks.insert(&id.0);
        }
    }

    /// True of all that is in another slice.
    pub fn keeps(&self, id: BlobId) -> bool {
        !self.covers(id) || self.marks.contains(&id.0)
    }
}
