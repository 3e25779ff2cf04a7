//! Mounting before the node starts, so that it can give up root before it reads anything.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;

use super::connection::Connection;
use super::{Covered, MountError, clear_dead_mounts, read_ahead_setting};
use crate::callers::dead_files::{DeadFile, dead_files};
use crate::editors::editors_file;

/// A mount that nothing serves yet. Calls on it wait, and fail once this process has ended.
#[derive(Debug)]
pub struct EarlyMount {
    pub(super) connection: Connection,
    pub(super) covered: Arc<Covered>,
    /// It can be opened only by root, and set only once the mount is served.
    read_ahead: Option<File>,
    /// Only root can find other users'.
    pub(super) dead_files: Mutex<Option<Vec<DeadFile>>>,
    /// Only root can open it.
    pub(super) editors: Mutex<Option<editors_file::Opened>>,
}

impl EarlyMount {
    /// Needs `CAP_SYS_ADMIN`. The options are those of an ordinary [`super::mount`] by root.
    pub fn new(mountpoint: &Path, data_dir: &Path, uid: u32, gid: u32) -> Result<Self, MountError> {
        let source = data_dir.canonicalize().map_err(|error| MountError::DataDir(data_dir.into(), error))?;
        clear_dead_mounts(mountpoint)?;
        let dead_files = Mutex::new(Some(dead_files()));
        let editors = Mutex::new(editors_file::Opened::new(mountpoint, &source).ok());
        let mount = || {
            let covered = Arc::new(Covered::open(mountpoint)?);
            let connection = Connection::mount(mountpoint, &source, uid, gid)?;
            covered.close();
            let read_ahead = read_ahead_setting(mountpoint).ok();
            Ok(Self { connection, covered, dead_files, editors, read_ahead })
        };
        mount().map_err(|error| MountError::Mount(mountpoint.into(), error))
    }

    pub(super) fn read_ahead_setting(&self) -> io::Result<File> {
        self.read_ahead.as_ref().ok_or(io::ErrorKind::PermissionDenied)?.try_clone()
    }
}
