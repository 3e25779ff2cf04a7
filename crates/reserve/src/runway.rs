//! Blocks allocated ahead of the end of a database's journal.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{Advice, SeekFrom};

use crate::{Ballast, FAR_FROM_FULL_BYTES, PIECE_BYTES, allocate, allocated_bytes, is_full, write_anew};

/// The blocks of a file include a few that say where the others are.
const SLACK_BYTES: u64 = 64 << 10;

const RACES_PER_PIECE: u64 = 16;

/// The journal that a fjall database is writing: the one with the highest number.
pub struct Runway(File);

impl Runway {
    /// Finds the journal in the database's directory. The database may move on to another at any write.
    pub fn of(database: &Path) -> io::Result<Self> {
        Ok(Self(File::options().write(true).open(Self::path(database)?)?))
    }

    fn path(database: &Path) -> io::Result<PathBuf> {
        let names = fs::read_dir(database)?.filter_map(|entry| entry.ok()?.file_name().into_string().ok());
        let numbers = names.filter_map(|name| name.strip_suffix(".jnl")?.parse::<u64>().ok());
        let number = numbers.max().ok_or(io::ErrorKind::NotFound)?;
        Ok(database.join(format!("{number}.jnl")))
    }

    /// For a database that has just been opened, before anything writes to it.
    ///
    /// What the database has just read from its journal may be in the kernel's cache alone, so it is [written anew](write_anew).
    /// Older journals were synced before this one was begun.
    ///
    /// The next opening would cut off the hole that a new journal is, and the runway with it. So on a
    /// disk that may soon be full, this cuts it now.
    pub fn prepare(database: &Path) -> io::Result<()> {
        write_anew(&Self::path(database)?)?;
        let journal = Self::of(database)?;
        let disk = rustix::fs::fstatvfs(&journal.0)?;
        let is_small = disk.f_bavail.saturating_mul(disk.f_frsize) < FAR_FROM_FULL_BYTES;
        let file = journal.0.metadata()?;
        if is_small && file.len() > 0 && allocated_bytes(&file) == 0 && journal.end()? == 0 {
            journal.0.set_len(0)?;
        }
        Ok(())
    }

    /// Where the next write goes. A new journal is a long hole, and a reopened one is cut to its length.
    fn end(&self) -> io::Result<u64> {
        match rustix::fs::seek(&self.0, SeekFrom::Hole(0)) {
            Err(rustix::io::Errno::NXIO) => Ok(0),
            end => Ok(end?),
        }
    }

    /// What can be written without a free block on the disk.
    pub fn bytes(&self) -> io::Result<u64> {
        Ok(allocated_bytes(&self.0.metadata()?).saturating_sub(self.end()? + SLACK_BYTES))
    }

    /// Makes it `bytes` long.
    pub fn extend(&self, bytes: u64) -> io::Result<()> {
        // Unwritten blocks that a backup has read would pass for data while they are cached.
        rustix::fs::fadvise(&self.0, 0, None, Advice::DontNeed)?;
        allocate(&self.0, self.end()?, bytes + SLACK_BYTES)
    }

    /// Makes sure that a write of `bytes` will not fail for lack of space, since the database would then
    /// refuse all writes until it is reopened. If the runway has run out, `ballast` is the last resort.
    pub fn claim(&self, bytes: u64, ballast: &Ballast) -> io::Result<()> {
        while self.bytes()? < bytes {
            // Most of a piece, if it can be had, so that the next writes need not race for the rest.
            let wanted = bytes.max(PIECE_BYTES / 4 * 3);
            match self.extend(wanted).or_else(|_| self.extend(bytes)) {
                Err(error) if is_full(&error) && bytes > ballast.bytes() => return Err(error),
                Err(error) if is_full(&error) => {
                    // What a failed allocation did get stays with the file.
                    ballast.release_in(RACES_PER_PIECE, || _ = self.extend(wanted))?
                }
                Err(_cannot_allocate_ahead) => return self.expect_room(bytes),
                Ok(()) => break,
            }
        }
        Ok(())
    }

    fn expect_room(&self, bytes: u64) -> io::Result<()> {
        let disk = rustix::fs::fstatvfs(&self.0)?;
        let has_room = disk.f_bavail.saturating_mul(disk.f_frsize) >= bytes + PIECE_BYTES;
        if has_room { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }
}
