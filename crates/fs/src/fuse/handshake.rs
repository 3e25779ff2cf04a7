//! What the node asks of the kernel as it mounts. A kernel on which it could not be right is refused.

use std::io;
use std::sync::atomic::Ordering;

use fuser::{InitFlags, KernelConfig};

use super::risks::{Finding, Risk};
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

pub(super) fn agree(fs: &FileSystem, config: &mut KernelConfig) -> io::Result<InitFlags> {
    let too_old =
        |missing| io::Error::other(format!("the kernel lacks {missing:?}; use Linux 5.11 or later"));
    let agreed = REQUIRED | (WELCOME & config.capabilities());
    config.add_capabilities(agreed).map_err(too_old)?;
    // The kernel would send all parts of a long append at once, and they would be staged in any order.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
    let can_bypass = agreed.contains(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);
    fs.0.can_bypass.store(can_bypass, Ordering::Relaxed);
    config.set_max_background(MAX_BACKGROUND).expect("any limit but zero is taken");
    Ok(agreed)
}

/// What follows from the flags that have been `agreed` on. `why_plain` is as in a [connection](super::connection).
pub(super) fn shortcomings(agreed: InitFlags, why_plain: Option<String>) -> Vec<Finding> {
    let lost_sync = why_plain.filter(|_| !agreed.contains(InitFlags::FUSE_HAS_SYNCFS));
    let mixed_reads = (!agreed.contains(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP))
        .then(|| (Risk::MixedReads, "this kernel cannot map a file that is read past its cache".into()));
    lost_sync.map(|why| (Risk::LostSync, why)).into_iter().chain(mixed_reads).collect()
}
