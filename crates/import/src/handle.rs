//! Reaching files by descriptor. Whoever owns a directory of the source can change what a path leads
//! to at any moment, but not what a descriptor does.

use std::ffi::OsStr;
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxAttributes, StatxFlags};

const MAX_SYMLINKS: usize = 40;

/// One file, directory or link, which is held but not opened.
pub(crate) struct Handle {
    file: File,
    /// As it was when the handle was made.
    pub stat: Metadata,
}

impl Handle {
    /// Follows only the links that root or this user made. Anybody else's could lead anywhere.
    pub fn resolve(path: &Path) -> io::Result<Self> {
        Self::new(CWD, OsStr::new("."))?.walk(path, &mut { MAX_SYMLINKS })
    }

    fn walk(self, path: &Path, links_left: &mut usize) -> io::Result<Self> {
        path.components().try_fold(self, |dir, part| {
            let next = dir.child(part.as_os_str())?;
            if !next.stat.is_symlink() {
                return Ok(next);
            } else if ![0, rustix::process::geteuid().as_raw()].contains(&next.stat.uid()) {
                let name = part.as_os_str().display();
                return Err(io::Error::other(format!("`{name}` is another user's link; give the real path")));
            }
            *links_left = links_left.checked_sub(1).ok_or(rustix::io::Errno::LOOP)?;
            dir.walk(&next.target()?, links_left)
        })
    }

    /// What has this name in the directory. A link is not followed.
    pub fn child(&self, name: &OsStr) -> io::Result<Self> {
        Self::new(&self.file, name)
    }

    fn new(dir: impl std::os::fd::AsFd, name: &OsStr) -> io::Result<Self> {
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::openat(dir, name, flags, Mode::empty())?);
        Ok(Self { stat: file.metadata()?, file })
    }

    /// A path that leads to this very thing, even if it is a link, for as long as the handle lasts.
    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.file.as_raw_fd()).into()
    }

    pub fn stat_now(&self) -> io::Result<Metadata> {
        self.file.metadata()
    }

    /// Those of its `chattr` flags that say what may be done with it. The others only tune how its disk stores it.
    pub fn flags(&self) -> io::Result<Vec<&'static str>> {
        let known = [
            (StatxAttributes::IMMUTABLE, "immutable"),
            (StatxAttributes::APPEND, "append-only"),
            (StatxAttributes::NODUMP, "no-dump"),
        ];
        let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let set = rustix::fs::statx(&self.file, "", how, StatxFlags::empty())?.stx_attributes;
        Ok(known.into_iter().filter(|(flag, _)| set.contains(*flag)).map(|(_, name)| name).collect())
    }

    /// Whether it has further names, inside the source or not.
    pub fn is_hard_link(&self) -> bool {
        !self.stat.is_dir() && self.stat.nlink() > 1
    }

    /// Where a link points.
    pub fn target(&self) -> io::Result<PathBuf> {
        let target = rustix::fs::readlinkat(&self.file, "", Vec::new())?;
        Ok(std::ffi::OsString::from_vec(target.into_bytes()).into())
    }

    /// Tells it from every other file on the machine.
    pub fn id(&self) -> (u64, u64) {
        (self.stat.dev(), self.stat.ino())
    }
}
