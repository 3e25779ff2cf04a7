//! What a sweep must keep, in memory that does not grow with the store beyond a bound.
//!
//! These are Bloom filters: they never forget a mark, but may imagine one. That only keeps a blob for
//! longer, and the next sweep, with another seed, imagines others.

use std::ops::RangeInclusive;

use fastbloom::AtomicBloomFilter;

use crate::BlobId;

/// Imagines one mark in 5,000, for as long as the bounds allow it.
const BYTES_PER_BLOB: usize = 4;
const HASHES: u32 = 4;

/// At 30 million files and 40 TB, these imagine about one mark in 200 and one in five.
const TOPS_BYTES: RangeInclusive<usize> = 1 << 20..=64 << 20;
const LEAVES_BYTES: RangeInclusive<usize> = 1 << 20..=256 << 20;

pub struct Marks {
    /// All that may be a list. An imagined mark on one keeps all that is under it, so these few are
    /// kept apart from the crowd.
    tops: AtomicBloomFilter,
    /// Chunks that lists name.
    leaves: AtomicBloomFilter,
}

impl Marks {
    /// For a store of about that many blobs.
    pub fn new(blobs: usize) -> Self {
        let filter = |bytes: RangeInclusive<usize>| {
            let bytes = blobs.saturating_mul(BYTES_PER_BLOB).clamp(*bytes.start(), *bytes.end());
            AtomicBloomFilter::with_num_bits(bytes * 8).hashes(HASHES)
        };
        Self { tops: filter(TOPS_BYTES), leaves: filter(LEAVES_BYTES) }
    }

    /// Marks a blob of any level.
    pub fn mark(&self, id: BlobId) {
        self.tops.insert(&id.0);
    }

    pub fn mark_chunk(&self, id: BlobId) {
        self.leaves.insert(&id.0);
    }

    pub fn keeps(&self, id: BlobId, level: u8) -> bool {
        level == 0 && self.leaves.contains(&id.0) || self.tops.contains(&id.0)
    }
}
