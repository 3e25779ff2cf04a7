//! The directory that the mount covers.
//!
//! What a program saves there while no node runs is in no tree. So the node makes it immutable, where it may. It also keeps it open
//! from before it mounts, so that it can tell the administrator of such files for as long as they are there.

use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{Dir, IFlags, Mode, OFlags, ioctl_getflags, ioctl_setflags};

/// A mount point, from beneath the mount.
#[derive(Debug)]
pub struct Covered {
    /// The mount point, without links: the way that was typed may close or move.
    pub path: PathBuf,
    directory: Mutex<Dir>,
}

impl Covered {
    /// Makes the directory if it is missing. Nothing may be mounted on it yet.
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        std::fs::create_dir_all(path)?;
        let directory = rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
        Ok(Self { path: path.canonicalize()?, directory: Dir::new(directory)?.into() })
    }

    /// Lets nobody save in it, not even root, as `chattr +i` does. One that has files stays open, so that they can be moved away.
    pub(super) fn close(&self) {
        if self.has_files() {
            return;
        }
        let closed = self.directory.lock().fd().and_then(|directory| match ioctl_getflags(directory)? {
            flags if flags.contains(IFlags::IMMUTABLE) => Ok(()),
            flags => ioctl_setflags(directory, flags | IFlags::IMMUTABLE),
        });
        if let Err(error) = closed {
            let path = self.path.display();
            tracing::warn!(%error, %path, "cannot make the mount point immutable, so it will take files while no node runs");
        }
    }

    /// Whether the mount hides anything.
    pub fn has_files(&self) -> bool {
        let mut directory = self.directory.lock();
        directory.rewind();
        directory.by_ref().flatten().any(|entry| ![c".", c"..", c"lost+found"].contains(&entry.file_name()))
    }
}
