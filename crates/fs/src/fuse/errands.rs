//! Calls that the node makes on its own mount, for what they cause the kernel to do.
//!
//! None depends on the rights of the node's user: where those do not suffice, the [gate](crate::gate) makes the call as root.
//! So a node that runs as `hawser` can refresh a file although the tree's root has mode 770.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use hawser_model::{MAX_NAME_BYTES, Name, Time};
use hawser_tree::Ino;
use serde::{Deserialize, Serialize};

use super::cache::{PROBE_XATTR, look_up, on_own_mount};
use crate::Gate;

/// A `secret` is the name of the directory in which each inode [goes by its number](super::cache).
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Errand {
    /// Looks up `file`, or else only the directory. True if the kernel then has that time for it.
    HasTime { secret: String, file: Option<Ino>, stamp: Time },
    /// Causes a request that the kernel makes only between two writes to `file`.
    Probe { secret: String, file: Ino },
    /// Looks up a path from the root.
    LookUp(Vec<Name>),
}

impl Errand {
    /// It blocks.
    pub fn run(self, mountpoint: &Path, gate: Option<&Gate>) -> io::Result<bool> {
        match (self.run_here(mountpoint), gate) {
            (Err(error), Some(gate)) if error.kind() == io::ErrorKind::PermissionDenied => gate.run(self),
            (outcome, _) => outcome,
        }
    }

    fn run_here(&self, mountpoint: &Path) -> io::Result<bool> {
        let by_number = |secret: &str, file: Option<Ino>| {
            // No real file has such a name.
            if secret.len() <= MAX_NAME_BYTES || secret.contains('/') {
                return Err(io::ErrorKind::InvalidInput);
            }
            let mut path = mountpoint.join(secret);
            path.extend(file.map(|file| file.0.to_string()));
            Ok(path)
        };
        match self {
            Self::HasTime { secret, file, stamp } => {
                let time = look_up(&by_number(secret, *file)?, |_| {})?.stx_mtime;
                Ok(stamp.parts() == (time.tv_sec, time.tv_nsec))
            }
            Self::Probe { secret, file } => {
                let path = by_number(secret, Some(*file))?;
                on_own_mount(|| Ok(rustix::fs::lremovexattr(&path, PROBE_XATTR)?)).map(|()| true)
            }
            Self::LookUp(path) => look_up(&beneath(mountpoint, path), |_| {}).map(|_| true),
        }
    }
}

pub(crate) fn beneath(mountpoint: &Path, path: &[Name]) -> PathBuf {
    mountpoint.join(PathBuf::from_iter(path.iter().map(|name| OsStr::from_bytes(name.as_bytes()))))
}
