//! Long reads of a pack's file, which go on past a bad sector, and long writes.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use hawser_reserve::read_past_cache;

pub(crate) const SECTOR_BYTES: u64 = 4096;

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

/// What the file has within `range`, leaving a gap for each sector that cannot be read, and whether there was none such.
pub(crate) fn read_around_bad_sectors(file: &File, range: Range<u64>) -> io::Result<(Vec<u8>, bool)> {
    let (mut bytes, mut offset) = (vec![0; length_within(file, &range)?], range.start);
    if file.read_exact_at(&mut bytes, offset).is_ok() {
        return Ok((bytes, true));
    }
    let (mut rest, mut is_whole) = (&mut bytes[..], true);
    while !rest.is_empty() {
        let length = rest.len().min((SECTOR_BYTES - offset % SECTOR_BYTES) as usize);
        let (sector, later) = rest.split_at_mut(length);
        match file.read_exact_at(sector, offset) {
            Err(error) if is_lost_data(&error) => is_whole = false,
            other => other?,
        }
        (rest, offset) = (later, offset + length as u64);
    }
    Ok((bytes, is_whole))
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
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
        || error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error())
}
