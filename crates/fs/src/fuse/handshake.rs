//! What the node asks of the kernel as it mounts. A kernel on which it could not be right is refused.

use std::io;
use std::sync::atomic::Ordering;

use fuser::{InitFlags, KernelConfig};

use crate::FileSystem;

/// The most reads ahead, write-backs and releases in progress at once.
const MAX_BACKGROUND: u16 = 1024;

/// Without these the mount would give wrong answers. Linux has had them all since 5.11.
const REQUIRED: InitFlags = InitFlags::FUSE_POSIX_LOCKS
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_POSIX_ACL)
    .union(InitFlags::FUSE_DONT_MASK)
    .union(InitFlags::FUSE_ATOMIC_O_TRUNC)
    .union(InitFlags::FUSE_AUTO_INVAL_DATA)
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2);
const WELCOME: InitFlags = InitFlags::FUSE_PARALLEL_DIROPS
    .union(InitFlags::FUSE_EXPORT_SUPPORT)
    .union(InitFlags::FUSE_HAS_SYNCFS)
    .union(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);

pub(super) fn agree(fs: &FileSystem, config: &mut KernelConfig) -> io::Result<()> {
    let too_old =
        |missing| io::Error::other(format!("the kernel lacks {missing:?}; use Linux 5.11 or later"));
    config.add_capabilities(REQUIRED | (WELCOME & config.capabilities())).map_err(too_old)?;
    // The kernel would send all parts of a long append at once, and they would be staged in any order.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
    let can_bypass = config.capabilities().contains(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);
    fs.0.can_bypass.store(can_bypass, Ordering::Relaxed);
    if !config.capabilities().contains(InitFlags::FUSE_HAS_SYNCFS) {
        tracing::info!("this kernel does not pass syncfs on to the mount, so only fsync hastens a save");
    }
    config.set_max_background(MAX_BACKGROUND).expect("any limit but zero is taken");
    Ok(())
}
