//! Long reads of a pack's file, which go on past a bad sector, and long writes.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::Path;

use bytes::Bytes;
pub(crate) use hawser_reserve::SECTOR_BYTES;
use hawser_reserve::{is_bad_sector, read_past_cache};

/// What the file has within `range`. Where it can, it goes past the kernel's cache, which would hide rot, and from which
/// a pass over all packs would push everything that people use.
pub(crate) fn read_in_passing(path: &Path, range: Range<u64>) -> io::Result<Bytes> {
    if let Ok(bytes) = read_past_cache(path, range.clone()) {
        return Ok(bytes.into());
    }
    let mut bytes = vec![0; length_within(&File::open(path)?, &range)?];
    let (mut offset, end) = (range.start, range.start + bytes.len() as u64);
    while offset < end {
        let next = end.min((offset + 1).next_multiple_of(SECTOR_BYTES));
        match read_past_cache(path, offset..next) {
            Ok(sector) => bytes[(offset - range.start) as usize..][..sector.len()].copy_from_slice(&sector),
            Err(error) if is_lost_data(&error) => {}
            Err(error) => return Err(error),
        }
        offset = next;
    }
    Ok(bytes.into())
}

fn length_within(file: &File, range: &Range<u64>) -> io::Result<usize> {
    Ok(file.metadata()?.len().min(range.end).saturating_sub(range.start) as usize)
}

/// Waits until the disk has taken these bytes. They are not durable yet.
#[expect(unsafe_code, reason = "no library here has a safe call for it")]
pub(crate) fn write_out(file: &File, offset: u32, bytes: u32) {
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: it takes no pointer, and the descriptor is open.
    unsafe { libc::sync_file_range(file.as_raw_fd(), offset.into(), bytes.into(), flags) };
}

/// A missing or short file, or a bad sector: another copy of the blob is the cure for each.
pub(crate) fn is_lost_data(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) || is_bad_sector(error)
}
