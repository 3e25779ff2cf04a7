//! Disk space that a node holds in its own files, where no other program can take it.
//!
//! A node must follow its site's log and record deletes even while something else takes every free
//! block of its disk. Space that is given back to the file system goes to whoever writes next, so
//! this space reaches its user without ever being free:
//!
//! - A writer that makes its own files is handed a piece of the [`Ballast`], by a rename.
//! - A database's journal has a [`Runway`]: blocks that are allocated beyond its last byte.
//!
//! A file system that cannot allocate ahead goes without both.
//!
//! The stores also share two ways of getting over a sync that failed in an earlier run: [`forget_cache`] and [`write_anew`].

mod ballast;
mod cache;
mod runway;
mod sectors;

pub use ballast::{Ballast, PIECE_BYTES};
pub use cache::{forget_cache, read_past_cache, write_anew};
pub use runway::Runway;
pub use sectors::{SECTOR_BYTES, is_bad_sector, read_around_bad_sectors};

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;

/// With more than this free, there will be time to take hold of the reserve when the disk begins to fill.
pub const FAR_FROM_FULL_BYTES: u64 = 4 << 30;

/// Whether the disk that has `dir` is known to have [`FAR_FROM_FULL_BYTES`] free.
pub fn is_far_from_full(dir: &std::path::Path) -> bool {
    rustix::fs::statvfs(dir)
        .is_ok_and(|disk| disk.f_bavail.saturating_mul(disk.f_frsize) > FAR_FROM_FULL_BYTES)
}

/// Leaves the file's length and bytes as they are.
fn allocate(file: &File, offset: u64, bytes: u64) -> io::Result<()> {
    let ahead = rustix::fs::FallocateFlags::KEEP_SIZE;
    Ok(rustix::io::retry_on_intr(|| rustix::fs::fallocate(file, ahead, offset, bytes))?)
}

/// Frees the blocks that a file has beyond its last byte, as one has that began as a piece of the [`Ballast`].
pub fn trim(file: &File) -> io::Result<()> {
    let metadata = file.metadata()?;
    let may_be_piece = metadata.len() < PIECE_BYTES && allocated_bytes(&metadata) >= PIECE_BYTES;
    if may_be_piece { file.set_len(metadata.len()) } else { Ok(()) }
}

fn allocated_bytes(metadata: &Metadata) -> u64 {
    metadata.blocks() * 512
}

/// Whether a write failed for lack of space.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
