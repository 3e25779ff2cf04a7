//! A directory that behaves as a bucket does: an object is there whole and durable, or not at all.

use std::fmt;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use hawser_content::Bucket;
use rustix::fs::{Advice, CWD, Mode, OFlags, RenameFlags};
use rustix::io::Errno;

use crate::{Error, Result, at};

/// Where backups lie on a disk. Only their owner can read them.
///
/// It holds the directory open and works beneath that, so it stays on one disk whatever is mounted or unmounted meanwhile.
pub struct Directory {
    /// As it was given.
    name: PathBuf,
    /// Leads to the open directory.
    root: PathBuf,
    _descriptor: OwnedFd,
}

impl Directory {
    /// Opens one that exists.
    pub fn open(name: PathBuf) -> Result<Self> {
        match rustix::fs::open(&name, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()) {
            Err(Errno::NOENT) => {
                Err(Error::Refused(format!("there is no backup in {}", name.join("").display())))
            }
            opened => {
                let descriptor = opened.map_err(at(&name))?;
                let root = PathBuf::from(format!("/proc/self/fd/{}", descriptor.as_raw_fd()));
                // Without `/proc`, as on a rescue system, the descriptor still keeps the disk busy.
                let root = if root.exists() { root } else { name.clone() };
                Ok(Self { name, root, _descriptor: descriptor })
            }
        }
    }

    /// Whether backups have been begun in `dir`.
    pub fn is_begun(dir: &Path) -> bool {
        dir.join(crate::vault::MARKER).exists()
    }

    /// Refuses one that has other things than backups in it.
    pub fn for_writing(dir: PathBuf) -> Result<Self> {
        if !Self::is_begun(&dir) {
            make_empty(&dir)?;
        }
        Self::open(dir)
    }

    fn write(&self, key: &str, bytes: &[u8], flags: RenameFlags) -> io::Result<()> {
        let path = self.root.join(key);
        let partial = path.with_extension(partial_name());
        let write = || {
            DirBuilder::new().recursive(true).mode(0o700).create(path.parent().unwrap_or(&self.root))?;
            let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&partial)?;
            file.write_all(bytes)?;
            file.sync_all()?;
            // Reading it back must then go to the disk.
            let _ = rustix::fs::fadvise(&file, 0, None, Advice::DontNeed);
            rename(&partial, &path, flags)?;
            let mut above = path.ancestors().skip(1).take_while(|dir| dir.starts_with(&self.root));
            above.try_for_each(|dir| File::open(dir)?.sync_all())
        };
        write().inspect_err(|_| drop(fs::remove_file(&partial)))
    }
}

/// Ends the name of a file that is still being written.
pub(crate) const PARTIAL: &str = ".hawser-partial";

/// A new file system has this, and counts as empty.
pub(crate) const LOST_AND_FOUND: &str = "lost+found";

pub(crate) fn partial_name() -> String {
    format!("{:08x}{PARTIAL}", rand::random::<u32>())
}

pub(crate) fn rename(from: &Path, to: &Path, flags: RenameFlags) -> io::Result<()> {
    match rustix::fs::renameat_with(CWD, from, CWD, to, flags) {
        // NFS has no such flag.
        Err(Errno::INVAL) if to.symlink_metadata().is_err() => fs::rename(from, to),
        renamed => Ok(renamed?),
    }
}

/// Makes a private directory, unless there is one with nothing in it.
pub(crate) fn make_empty(dir: &Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir).map_err(at(dir))?;
    for entry in fs::read_dir(dir).map_err(at(dir))? {
        let name = entry.map_err(at(dir))?.file_name();
        if name != LOST_AND_FOUND && !name.to_string_lossy().ends_with(PARTIAL) {
            return Err(Error::Refused(format!(
                "{} is not empty\nhint: name a new directory",
                dir.display()
            )));
        }
    }
    Ok(())
}

impl Bucket for Directory {
    fn put(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        self.write(key, bytes, RenameFlags::empty())
    }

    fn put_new(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        self.write(key, bytes, RenameFlags::NOREPLACE)
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>> {
        let Some(mut file) = if_found(File::open(self.root.join(key)))? else { return Ok(None) };
        let Range { start, end } = range.unwrap_or(0..crate::vault::MAX_OBJECT_BYTES);
        let length = end.min(file.metadata()?.len()).saturating_sub(start);
        let mut bytes = Vec::with_capacity(length as usize);
        file.seek(SeekFrom::Start(start))?;
        file.take(length).read_to_end(&mut bytes).map(|_| Some(bytes))
    }

    /// The prefix must be a whole key, or a directory with its `/`.
    fn list(&self, prefix: &str) -> io::Result<Vec<(String, u64)>> {
        let path = self.root.join(prefix);
        let Some(metadata) = if_found(path.metadata())? else { return Ok(Vec::new()) };
        if !metadata.is_dir() {
            return Ok(vec![(prefix.to_owned(), metadata.len())]);
        }
        let mut found = Vec::new();
        for entry in fs::read_dir(path)? {
            found.extend(self.list(&Path::new(prefix).join(entry?.file_name()).to_string_lossy())?);
        }
        Ok(found)
    }

    fn delete(&self, key: &str) -> io::Result<()> {
        let path = self.root.join(key);
        let removed = if_found(fs::remove_file(&path))?;
        removed.and(path.parent()).map_or(Ok(()), |dir| File::open(dir)?.sync_all())
    }
}

fn if_found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

impl fmt::Debug for Directory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.name.join("").display())
    }
}
