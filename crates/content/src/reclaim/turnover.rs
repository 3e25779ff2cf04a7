//! Whether the tree has let go of enough to be worth a sweep.
//!
//! A sweep costs in proportion to what is stored. So a large store with room to spare sweeps only when a hundredth of
//! it may have become waste, and over time it pays in proportion to what is deleted. **This only ever puts a sweep off.**
//!
//! It goes by a sample of the roots. In 40 TB that has every file of 2.4 GB, and one in ten of 240 MB, each standing for ten.

use std::collections::HashMap;

use hawser_model::Content;

use crate::BlobId;

const SAMPLES: u64 = 1 << 14;
const MAX_SAMPLES: usize = 1 << 20;
const WORTHWHILE_SHARE: u64 = 100;

/// Some waste was never named, such as that of a save which was broken off.
const MOST_PUT_OFF: u32 = 30;

/// The roots that have been seen since the last sweep began.
pub(crate) struct Turnover {
    stored_bytes: u64,
    /// What each stands for, by its prefix.
    sample: HashMap<u64, u64>,
    put_off: u32,
}

impl Turnover {
    pub fn new(stored_bytes: u64) -> Self {
        Self { stored_bytes, sample: HashMap::new(), put_off: 0 }
    }

    /// An empty one that picks the same roots.
    pub fn blank(&self) -> Self {
        Self::new(self.stored_bytes)
    }

    pub fn note(&mut self, root: Content) {
        let (prefix, unit) = (BlobId::from(root).prefix(), (self.stored_bytes / SAMPLES).max(1));
        if prefix % unit < root.size && self.sample.len() < MAX_SAMPLES {
            self.sample.insert(prefix, root.size.max(unit));
        }
    }

    /// Takes in the roots as they are `now`. `None` if a sweep is due.
    pub fn put_off(mut self, now: Self) -> Option<Self> {
        let gone = self.sample.iter().filter(|(prefix, _)| !now.sample.contains_key(prefix));
        let gone_bytes = gone.fold(0, |sum, (_, bytes)| bytes.saturating_add(sum));
        self.sample.extend(now.sample);
        self.put_off += 1;
        let may_wait = self.put_off <= MOST_PUT_OFF && self.sample.len() < MAX_SAMPLES;
        (may_wait && gone_bytes < self.stored_bytes / WORTHWHILE_SHARE).then_some(self)
    }
}
