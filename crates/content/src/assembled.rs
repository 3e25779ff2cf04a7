//! The large files that have only just been assembled, whose new chunks need not be read back.
//!
//! Each of those was hashed on its way in, under a minute ago, and would be read from memory. What the file shares
//! with older ones is still read. So of a model of 2 GB that arrived in three seconds, only the unchanged chunks are.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::BlobId;
use crate::record::Position;

/// A smaller file is soon read.
pub const LEAST_BYTES: u64 = 64 << 20;
const TRUSTED_FOR: Duration = Duration::from_secs(60);

/// When an assembly began, and where the packs then ended.
pub type Beginning = (Instant, Position);

#[derive(Default)]
pub struct Assembled(Mutex<Vec<(BlobId, Beginning)>>);

impl Assembled {
    pub fn note(&self, top: BlobId, beginning: Beginning) {
        let mut files = self.0.lock();
        files.push((top, beginning));
        files.retain(|(_, (at, _))| at.elapsed() < TRUSTED_FOR);
    }

    /// From where on the packs need not be read for this file. It is said only once.
    pub fn take(&self, top: BlobId) -> Option<Position> {
        let (_, (at, position)) = self.0.lock().extract_if(.., |(id, _)| *id == top).last()?;
        (at.elapsed() < TRUSTED_FOR).then_some(position)
    }
}
