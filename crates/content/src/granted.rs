//! Disk space that is set aside for writes which have been accepted, and are not stored yet.
//!
//! **Nothing else can take it, not even another program.** It is kept in empty files with blocks allocated, and each becomes
//! a pack once the disk has no other room. A disk that is [far from full](FAR_FROM_FULL_BYTES) only counts it.

use hawser_reserve::{FAR_FROM_FULL_BYTES, PIECE_BYTES, is_full};

use crate::cut::MAX_CHUNK_BYTES;
use crate::packs::Backlog;
use crate::{Blob, Error, Purpose, Result, Store, parity};

impl Store {
    /// Keeps room for `bytes` of [granted](crate::Purpose::Granted) writes, and frees the rest. It takes only what saves could.
    /// Returns how much there is, which may be more or less.
    pub fn set_aside(&self, bytes: u64) -> Result<u64> {
        let pieces = &self.0.granted;
        let is_far_from_full =
            self.space()?.free_bytes + pieces.bytes() >= FAR_FROM_FULL_BYTES + bytes && !self.lacks_inodes();
        let wanted =
            if is_far_from_full { 0 } else { bytes.div_ceil(self.usable(PIECE_BYTES)) * PIECE_BYTES };
        while pieces.bytes() > wanted {
            pieces.remove()?;
        }
        while pieces.bytes() < wanted && self.space()?.free_bytes > PIECE_BYTES {
            match pieces.lay() {
                Ok(()) => {}
                Err(error) if is_full(&error) => break,
                Err(_cannot_allocate_ahead) => {
                    return Ok(self.bytes_set_aside() + self.less_parity(self.space()?.free_bytes));
                }
            }
        }
        Ok(if is_far_from_full { bytes } else { self.bytes_set_aside() })
    }

    /// Appends in the room that there is for `purpose`. Granted writes use free space first, then what was set aside.
    pub(crate) fn append_for(&self, blobs: &[Blob], bytes: u64, purpose: Purpose) -> Result<Backlog> {
        let append = |purpose| {
            self.admit(self.0.packs.room_for(bytes), purpose)?;
            let ballast = matches!(purpose, Purpose::Logged | Purpose::Last).then(|| self.ballast());
            Ok(self.0.packs.append(blobs, ballast)?)
        };
        if !matches!(purpose, Purpose::Granted | Purpose::Last) {
            return append(purpose);
        }
        match append(Purpose::Save) {
            Err(Error::Full) => {
                self.0.packs.append_to_piece(blobs, &self.0.granted)?.map_or_else(|| append(purpose), Ok)
            }
            appended => appended,
        }
    }

    /// What granted writes can store without a free block on the disk.
    pub fn bytes_set_aside(&self) -> u64 {
        let begun = self.usable(self.0.packs.allocated_ahead());
        self.0.granted.bytes() / PIECE_BYTES * self.usable(PIECE_BYTES) + begun
    }

    /// What surely fits in so much of a piece. A chunk is never split between two.
    fn usable(&self, bytes: u64) -> u64 {
        self.less_parity(bytes).saturating_sub(MAX_CHUNK_BYTES as u64)
    }

    fn less_parity(&self, bytes: u64) -> u64 {
        if self.0.packs.has_parity() { parity::without_seals(bytes) } else { bytes }
    }

    /// The free space that it takes to set `bytes` more aside.
    pub fn cost_of_setting_aside(&self, bytes: u64) -> u64 {
        bytes.div_ceil(self.usable(PIECE_BYTES)) * PIECE_BYTES + 1
    }
}
