//! The directory that the mount covers.
//!
//! While no node runs it is an ordinary directory, and what a program saves there is in no tree. The node keeps it open
//! from before it mounts, so that it can tell the administrator of such files for as long as they are there.

use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{Dir, Mode, OFlags};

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

    /// Whether the mount hides anything.
    pub fn has_files(&self) -> bool {
        let mut directory = self.directory.lock();
        directory.rewind();
        directory.by_ref().flatten().any(|entry| ![c".", c"..", c"lost+found"].contains(&entry.file_name()))
    }
}
