//! The *herald*: the one thread whose calls the node only [pretends](crate::fuse) to carry out, so that the kernel tells watchers of them.
//!
//! Anywhere else those calls would be real, and root's. So it makes them only in a directory whose node has shown that it knows this thread.

use std::ffi::OsStr;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use hawser_tree::At;
use nix::unistd::setfsuid;
use rustix::fs::{
    AtFlags, FileType, Mode, OFlags, fstat, getxattr, lremovexattr, mkdirat, mknodat, unlinkat,
};
use serde::{Deserialize, Serialize};

use super::{Device, identity};
use crate::Errno;

/// No file has this attribute. Only a node's own herald is told that it is there, and that it has removed it.
pub(crate) const HERALDS_XATTR: &str = "system.hawser.herald";

/// What has happened to a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum News {
    Made { is_directory: bool },
    Removed { is_directory: bool },
    Changed,
}

/// `path` is that of the directory. It fails if that has just moved or gone, or the node has ended.
pub(super) fn act_out(path: &Path, device: Device, at: &At, news: News) -> Option<()> {
    let dir = rustix::fs::open(path, OFlags::PATH | OFlags::DIRECTORY, Mode::empty()).ok()?;
    let path = PathBuf::from(format!("/proc/self/fd/{}", dir.as_raw_fd()));
    identity(&dir, "").ok().filter(|found| *found == (device, at.dir.0))?;
    getxattr(&path, HERALDS_XATTR, &mut [0u8; 0]).ok()?;
    let name = OsStr::from_bytes(at.name.as_bytes());
    let change = || lremovexattr(path.join(name), HERALDS_XATTR);
    // The service may not override rights. This is for this thread alone.
    let root = setfsuid(fstat(&dir).ok()?.st_uid.into());
    let acted = match news {
        News::Made { is_directory: true } => mkdirat(&dir, name, Mode::empty()),
        News::Made { is_directory: false } => mknodat(&dir, name, FileType::RegularFile, Mode::empty(), 0),
        News::Removed { is_directory: true } => unlinkat(&dir, name, AtFlags::REMOVEDIR),
        News::Removed { is_directory: false } => unlinkat(&dir, name, AtFlags::empty()),
        News::Changed => Err(Errno::EXIST),
    };
    setfsuid(root);
    acted.or_else(|_| change()).ok()
}
