//! A directory of empty files, each with blocks allocated to it.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::{allocate, allocated_bytes};

/// What can be written to one piece without a free block on the disk.
pub const PIECE_BYTES: u64 = 2 << 20;

/// Clones share the pieces. The default has none, and can get none.
#[derive(Clone, Debug, Default)]
pub struct Ballast(Option<Arc<Pieces>>);

#[derive(Debug)]
struct Pieces {
    dir: PathBuf,
    /// They are numbered from zero.
    count: AtomicU64,
    /// Held to change the count. Every save reads it, and must not wait for the disk here.
    changing: Mutex<()>,
}

impl Pieces {
    fn path(&self, number: u64) -> PathBuf {
        self.dir.join(number.to_string())
    }
}

impl Ballast {
    /// Opens the ballast in `dir`, and removes whatever there is not a whole piece, as in a copy.
    pub fn open(dir: &Path) -> io::Result<Self> {
        if dir.is_file() {
            fs::remove_file(dir)?;
        }
        let pieces = Pieces { dir: dir.to_owned(), count: 0.into(), changing: Mutex::default() };
        let is_whole = |number: &u64| {
            let piece = fs::metadata(pieces.path(*number));
            piece.is_ok_and(|piece| piece.len() == 0 && allocated_bytes(&piece) >= PIECE_BYTES)
        };
        let count = (0..).take_while(is_whole).count() as u64;
        for entry in fs::read_dir(dir).into_iter().flatten() {
            let entry = entry?;
            let number = entry.file_name().to_str().and_then(|name| name.parse::<u64>().ok());
            if number.is_some_and(|number| number >= count) {
                fs::remove_file(entry.path())?;
            }
        }
        pieces.count.store(count, Relaxed);
        Ok(Self(Some(Arc::new(pieces))))
    }

    /// The space that it holds.
    pub fn bytes(&self) -> u64 {
        self.0.as_ref().map_or(0, |pieces| pieces.count.load(Relaxed) * PIECE_BYTES)
    }

    /// Adds a piece.
    pub fn lay(&self) -> io::Result<()> {
        let pieces = self.0.as_ref().ok_or(io::ErrorKind::Unsupported)?;
        let _changing = pieces.changing.lock();
        let path = pieces.path(pieces.count.load(Relaxed));
        let made = fs::create_dir_all(&pieces.dir).and_then(|()| File::create(&path));
        made.and_then(|piece| allocate(&piece, 0, PIECE_BYTES))
            .inspect_err(|_| _ = fs::remove_file(&path))?;
        pieces.count.fetch_add(1, Relaxed);
        Ok(())
    }

    /// Makes a piece the empty file at `path`, and opens it for writing. Truncating it would free its blocks.
    pub fn hand_over(&self, path: &Path) -> io::Result<File> {
        self.take(|piece| {
            let file = File::options().write(true).open(piece)?;
            fs::rename(piece, path).map(|()| file)
        })
    }

    /// Deletes a piece that is no longer needed.
    pub fn remove(&self) -> io::Result<()> {
        self.take(|piece| fs::remove_file(piece))
    }

    /// Gives a piece back to the file system, where another program may be the first to take it.
    pub fn release(&self) -> io::Result<()> {
        self.release_in(1, || {})
    }

    /// Like [`Self::release`], a part at a time, with a call to `seize` after each. Another program may win
    /// any one of those races, but hardly all.
    pub(crate) fn release_in(&self, parts: u64, mut seize: impl FnMut()) -> io::Result<()> {
        self.take(|piece| {
            tracing::warn!("the disk is completely full; releasing some of the space kept for this");
            let file = File::options().write(true).open(piece)?;
            file.set_len(PIECE_BYTES)?;
            for left in (0..parts).rev() {
                file.set_len(PIECE_BYTES / parts * left)?;
                seize();
                // Some file systems reuse freed blocks only once that is on the disk.
                file.sync_all()?;
                seize();
            }
            fs::remove_file(piece)
        })
    }

    fn take<T>(&self, with: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        let pieces = self.0.as_ref().ok_or(io::ErrorKind::StorageFull)?;
        let _changing = pieces.changing.lock();
        let last = pieces.count.load(Relaxed).checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        // Even if it fails: a piece that somebody has deleted must not hide the rest.
        pieces.count.store(last, Relaxed);
        with(&pieces.path(last))
    }
}
