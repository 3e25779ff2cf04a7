//! Long reads of a pack's file, which go on past a bad sector, and long writes.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use bytes::Bytes;
use rustix::fs::OFlags;

const SECTOR_BYTES: u64 = 4096;

/// Somebody's read or save waits behind no more than this.
const REQUEST_BYTES: usize = 1 << 20;

/// What the file has within `range`. Where it can, it goes past the kernel's cache, which would hide rot, and from which
/// a pass over all packs would push everything that people use.
pub(crate) fn read_in_passing(path: &Path, range: Range<u64>) -> io::Result<Bytes> {
    read_directly(path, range.clone())
        .or_else(|_| Ok(read_around_bad_sectors(&File::open(path)?, range)?.0.into()))
}

fn read_directly(path: &Path, range: Range<u64>) -> io::Result<Bytes> {
    let file = File::options().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path)?;
    let (length, sector) = (length_within(&file, &range)?, SECTOR_BYTES as usize);
    let mut buffer = vec![0; length.next_multiple_of(sector) + sector];
    let (start, mut done) = (buffer.as_ptr().align_offset(sector), 0);
    let aligned = &mut buffer[start..][..length.next_multiple_of(sector)];
    while done < length {
        let end = aligned.len().min(done + REQUEST_BYTES);
        match file.read_at(&mut aligned[done..end], range.start + done as u64)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => done += count,
        }
    }
    Ok(Bytes::from(buffer).slice(start..start + length))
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
