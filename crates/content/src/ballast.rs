//! Part of the reserve, held in a file that no other program can take it from.
//!
//! Refusing saves protects the reserve only from Hawser itself. If something else fills the disk,
//! the ballast is given up piece by piece, so that the site log can still record deletes.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use rustix::fs::FallocateFlags;

use crate::Space;

/// With less than this available, the site log or the metadata would soon be stuck.
const LOW_BYTES: u64 = 5 << 20;
const PIECE_BYTES: u64 = 8 << 20;
const MAX_BYTES: u64 = 256 << 20;

/// With more than this free, there will be time to lay the ballast when the disk begins to fill.
const FAR_FROM_FULL_BYTES: u64 = 4 << 30;

pub struct Ballast {
    file: File,
    bytes: AtomicU64,
    was_low: AtomicBool,
}

impl Ballast {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        Ok(Self { bytes: file.metadata()?.len().into(), file, was_low: false.into() })
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn tend(&self, space: &Space) -> io::Result<()> {
        // Waiting one turn lets a program that is filling the disk fail, rather than take this too.
        if self.was_low.swap(space.available_bytes < LOW_BYTES, Relaxed) {
            return self.give_way(space.available_bytes);
        }
        let whole = (space.reserve_bytes / 2).min(MAX_BYTES);
        if self.bytes() < whole && (1..FAR_FROM_FULL_BYTES).contains(&space.free_bytes) {
            // A file system that cannot allocate ahead goes without.
            if rustix::fs::fallocate(&self.file, FallocateFlags::empty(), 0, whole).is_ok() {
                self.bytes.store(whole, Relaxed);
            }
        }
        Ok(())
    }

    /// Gives up a piece if the disk is that full.
    pub fn give_way(&self, available_bytes: u64) -> io::Result<()> {
        if available_bytes < LOW_BYTES && self.bytes() > 0 {
            tracing::warn!("the disk is completely full; releasing some of the space kept for this");
            let rest = self.bytes().saturating_sub(PIECE_BYTES);
            self.bytes.store(rest, Relaxed);
            self.file.set_len(rest)?;
            // Some file systems reuse freed blocks only once that is on the disk.
            self.file.sync_all()?;
        }
        Ok(())
    }
}
