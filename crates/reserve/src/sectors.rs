//! Reading a file that has sectors which the disk cannot give.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rustix::io::Errno;

/// What a disk loses at a time.
pub const SECTOR_BYTES: u64 = 4096;

/// Whether the disk could not give what was asked for.
pub fn is_bad_sector(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// What the file has within `range`, and the places in that which cannot be read, and are left as zeros.
pub fn read_around_bad_sectors(file: &File, range: Range<u64>) -> io::Result<(Vec<u8>, Vec<Range<usize>>)> {
    let length = file.metadata()?.len().min(range.end).saturating_sub(range.start) as usize;
    let (mut bytes, mut gaps, mut done) = (vec![0; length], Vec::new(), 0);
    if file.read_exact_at(&mut bytes, range.start).is_ok() {
        return Ok((bytes, gaps));
    }
    while done < length {
        let offset = range.start + done as u64;
        let sector = done..length.min(done + (SECTOR_BYTES - offset % SECTOR_BYTES) as usize);
        done = sector.end;
        match file.read_exact_at(&mut bytes[sector.clone()], offset) {
            Err(error) if is_bad_sector(&error) || error.kind() == io::ErrorKind::UnexpectedEof => {
                gaps.push(sector)
            }
            other => other?,
        }
    }
    Ok((bytes, gaps))
}
