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

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::MetadataExt;
    use std::path::Path;

    use super::*;
    use crate::{BlobId, Options};

    fn open(dir: &Path) -> Store {
        Store::open(dir, Options { cache_bytes: 0, reserve_bytes: Some(32 << 20) }).unwrap()
    }

    fn chunk(seed: u8) -> Blob {
        let mut bytes = vec![0; MAX_CHUNK_BYTES];
        blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
        Blob::seal(BlobId::of(0, &bytes), 0, &bytes)
    }

    /// As a granted write does when the disk has no other room.
    fn begin_piece(store: &Store) {
        store.0.granted.lay().unwrap();
        store.0.packs.append_to_piece(&[chunk(0)], &store.0.granted).unwrap().unwrap();
    }

    fn bytes_beyond_the_packs_ends(dir: &Path) -> u64 {
        let packs = fs::read_dir(dir.join("packs")).unwrap().map(|pack| pack.unwrap().metadata().unwrap());
        packs.map(|pack| (pack.blocks() * 512).saturating_sub(pack.len())).sum()
    }

    #[test]
    fn the_rest_of_a_piece_is_freed_when_a_long_write_does_not_fit_in_it() {
        let dir = tempfile::tempdir().unwrap();
        let store = open(dir.path());
        begin_piece(&store);
        assert!(bytes_beyond_the_packs_ends(dir.path()) > PIECE_BYTES / 2);
        let chunks = Vec::from_iter((1..=(PIECE_BYTES / MAX_CHUNK_BYTES as u64) as u8).map(chunk));
        store.append(&chunks, Purpose::Save).unwrap();
        assert!(bytes_beyond_the_packs_ends(dir.path()) < PIECE_BYTES / 32);
        assert!(store.has_sound_copy(chunk(0).id).unwrap());
    }

    #[test]
    fn the_rest_of_a_piece_is_freed_at_the_next_start() {
        let dir = tempfile::tempdir().unwrap();
        let store = open(dir.path());
        begin_piece(&store);
        store.sync().unwrap();
        drop(store);
        let store = open(dir.path());
        assert!(bytes_beyond_the_packs_ends(dir.path()) < PIECE_BYTES / 32);
        assert!(store.has_sound_copy(chunk(0).id).unwrap());
    }
}
