//! How much of the reserve the node holds in its own files, and when it lets go of some.
//!
//! Refusing saves protects the reserve only from Hawser itself. So half of it is held: a quarter of
//! that as runways, and the rest as ballast. Half of the ballast is *loose*, and is released when
//! the disk is completely full, for the writes that cannot be handed a file: tables, mostly. A program
//! that is still filling the disk may get that. It cannot get the rest.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use hawser_reserve::{Ballast, FAR_FROM_FULL_BYTES, PIECE_BYTES, Runway};

use crate::Space;

/// With less than this available, a database could not write a table.
const LOW_BYTES: u64 = 5 << 20;
const MAX_BYTES: u64 = 256 << 20;

pub struct Reserve {
    pub ballast: Ballast,
    /// As they were last measured.
    runway_bytes: AtomicU64,
    was_low: AtomicBool,
}

/// A share of what is held, in sixteenths.
fn share(space: &Space, sixteenths: u64) -> u64 {
    (space.reserve_bytes / 2).min(MAX_BYTES) / 16 * sixteenths
}

const ROWS_RUNWAY: u64 = 3;
const INDEX_RUNWAY: u64 = 1;
const BALLAST: u64 = 12;
const FIRM_BALLAST: u64 = 6;
/// The part of the firm ballast that compaction leaves to the site log.
const LOG_BALLAST: u64 = 4;

impl Reserve {
    pub fn open(dir: &Path) -> io::Result<Self> {
        Ok(Self { ballast: Ballast::open(dir)?, runway_bytes: 0.into(), was_low: false.into() })
    }

    pub fn held_bytes(&self) -> u64 {
        self.ballast.bytes() + self.runway_bytes.load(Relaxed)
    }

    /// The ballast that may become packs, for the copies that compaction makes in order to free `dead_bytes`.
    pub fn bytes_for_compaction(&self, space: &Space, dead_bytes: u64) -> u64 {
        if dead_bytes < PIECE_BYTES / 4 {
            return 0;
        }
        self.spare_ballast(space)
    }

    /// What the site log can do without.
    pub fn spare_ballast(&self, space: &Space) -> u64 {
        self.ballast.bytes().saturating_sub(share(space, LOG_BALLAST)) / PIECE_BYTES * PIECE_BYTES
    }

    /// `index` and `rows` are the directories of the two databases.
    pub fn tend(&self, space: &Space, index: &Path, rows: Option<&Path>) -> io::Result<()> {
        // Waiting one turn lets most programs that fill a disk fail first.
        if self.was_low.swap(space.available_bytes < LOW_BYTES, Relaxed) {
            self.give_way(space)?;
        }
        if space.free_bytes >= FAR_FROM_FULL_BYTES {
            return Ok(());
        }
        let mut spare_bytes = space.available_bytes.saturating_sub(LOW_BYTES.max(space.reserve_bytes / 4));
        let mut affords =
            |bytes: u64| spare_bytes.checked_sub(bytes).map(|rest| spare_bytes = rest).is_some();
        let mut runway_bytes = 0;
        for (database, sixteenths) in [(rows, ROWS_RUNWAY), (Some(index), INDEX_RUNWAY)] {
            // A database that is being replaced has its turn next time.
            let Some(Ok(runway)) = database.map(Runway::of) else { continue };
            let (whole, left) = (share(space, sixteenths), runway.bytes()?);
            if left < whole / 4 * 3 && affords(whole - left) {
                runway.extend(whole).ok();
            }
            runway_bytes += runway.bytes()?;
        }
        self.runway_bytes.store(runway_bytes, Relaxed);
        while self.ballast.bytes() + PIECE_BYTES <= share(space, BALLAST)
            && affords(PIECE_BYTES)
            && self.ballast.lay().is_ok()
        {}
        Ok(())
    }

    /// Releases loose ballast if the disk is completely full.
    pub fn give_way(&self, space: &Space) -> io::Result<()> {
        for _ in 0..LOW_BYTES.saturating_sub(space.available_bytes).div_ceil(PIECE_BYTES) {
            if self.ballast.bytes() >= share(space, FIRM_BALLAST) + PIECE_BYTES {
                self.ballast.release()?;
            }
        }
        Ok(())
    }
}
