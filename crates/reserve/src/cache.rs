//! Making the kernel's cache of a file agree with the disk.
//!
//! After a failed sync Linux keeps the pages and marks them clean. They can still be read, and later syncs succeed without
//! writing them. A process cannot tell that an earlier one met such a failure, so at its start it does one of these two
//! things to every file whose end it is about to rely on.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::Advice;

const PAGE_BYTES: usize = 4096;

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
