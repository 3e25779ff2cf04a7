//! The size that the kernel has for a file, as seen through a caller's descriptor.

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::gate::Device;

/// `None` unless that process has the file open, and is not hidden.
pub(crate) fn cached_size(pid: u32, device: Device, inode: u64) -> Option<u64> {
    let descriptors = Vec::from_iter(std::fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten());
    // What is being read has mostly been opened last.
    descriptors.iter().rev().find_map(|descriptor| {
        // With these flags the kernel asks no file system.
        let file =
            statx(CWD, descriptor.path(), AtFlags::STATX_DONT_SYNC, StatxFlags::INO | StatxFlags::SIZE)
                .ok()?;
        (((file.stx_dev_major, file.stx_dev_minor), file.stx_ino) == (device, inode)).then_some(file.stx_size)
    })
}
