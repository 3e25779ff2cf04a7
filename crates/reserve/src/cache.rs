//! Making the kernel's cache of a file agree with the disk, and reading past it.
//!
//! After a failed sync Linux keeps the pages and marks them clean. They can still be read, and later syncs succeed without
//! writing them. A process cannot tell that an earlier one met such a failure, so at its start it applies
//! [`forget_cache`] or [`write_anew`] to every file whose end it is about to rely on.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::{Advice, OFlags};
use rustix::io::Errno;

const PAGE_BYTES: usize = 4096;

/// Somebody's read or save waits behind no more than this.
const REQUEST_BYTES: usize = 1 << 20;

/// What the disk has of a file within `range`. It leaves the kernel's cache alone, which may have the last good copy.
/// Only on a file system that has no such reads does it answer from there.
pub fn read_past_cache(path: &Path, range: Range<u64>) -> io::Result<Vec<u8>> {
    match read_pages(path, &range, OFlags::DIRECT) {
        Err(error) if Errno::from_io_error(&error) != Some(Errno::IO) => {
            read_pages(path, &range, OFlags::empty())
        }
        read => read,
    }
}

fn read_pages(path: &Path, range: &Range<u64>, flags: OFlags) -> io::Result<Vec<u8>> {
    let file = File::options().read(true).custom_flags(flags.bits() as i32).open(path)?;
    let wanted @ 1.. = file.metadata()?.len().min(range.end).saturating_sub(range.start) as usize else {
        return Ok(Vec::new());
    };
    let lead = (range.start % PAGE_BYTES as u64) as usize;
    let (offset, length) = (range.start - lead as u64, (lead + wanted).next_multiple_of(PAGE_BYTES));
    let mut buffer = vec![0; length + PAGE_BYTES];
    let (start, mut done) = (buffer.as_ptr().align_offset(PAGE_BYTES), 0);
    while done < lead + wanted {
        let request = &mut buffer[start..][done..length.min(done + REQUEST_BYTES)];
        match file.read_at(request, offset + done as u64)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => done += count,
        }
    }
    buffer.truncate(start + lead + wanted);
    buffer.drain(..start + lead);
    Ok(buffer)
}

/// Has later reads come from the disk. What never reached it is then missing.
pub fn forget_cache(file: &File) -> io::Result<()> {
    // The first may report a failure from before the file was opened, if nobody has been told of it.
    file.sync_data().or_else(|_| file.sync_data())?;
    Ok(rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?)
}

/// Makes durable what reads of the file give now, by writing it again. Nothing else may write to it meanwhile.
///
/// It is for a file that is written once, over zeros or holes. So pages of zeros are left alone, and it takes no more room.
pub fn write_anew(path: &Path) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let (modified, mut block, mut offset) = (file.metadata()?.modified()?, vec![0; 256 * PAGE_BYTES], 0);
    while let length @ 1.. = file.read_at(&mut block, offset)? {
        for page in block[..length].chunks(PAGE_BYTES) {
            if *page != [0; PAGE_BYTES][..page.len()] {
                file.write_all_at(page, offset)?;
            }
            offset += page.len() as u64;
        }
    }
    // Only its owner may, and nothing depends on it.
    file.set_modified(modified).ok();
    file.sync_data()
}
