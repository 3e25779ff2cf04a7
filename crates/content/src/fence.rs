//! Which disk may change a node's objects in its bucket.
//!
//! A copy of a data directory has the prefix of the original, and an older tree. If it reclaimed what that tree does
//! not name, it would delete the original's later files. So **only the owner deletes or replaces an object**, and a
//! copy becomes the owner only by an administrator's command.
//!
//! The bucket names its owner by what copying changes: the machine, the path and the directory's inode. An image of a
//! whole machine keeps all three. So a disk that finds a pack which it did not write marks itself as a copy too.
//!
//! Where there are packs and no owner is named, nothing tells the original from a copy, so every disk only reads.
//!
//! For example, a backup that is tried on a spare machine finds another machine named, and only reads.

use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::UNIX_EPOCH;

use parking_lot::Mutex;

use crate::{RemoteOptions, forgotten};

const OWNER: &str = "owner";
const MARK: &str = "copy";

/// What a store may do in its bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BucketAccess {
    /// It may add, replace and delete.
    Owner,
    /// A copy that lies where the owner lay, as after a restore. It may add packs.
    AddOnly,
    /// A disk that may be a copy elsewhere, beside which the owner may be running. Its new packs stay on its disk.
    ReadOnly,
}

pub(crate) struct Fence {
    options: RemoteOptions,
    dir: PathBuf,
    /// The two lines of the owner's object, as this disk would write them.
    place: String,
    directory: String,
    is_marked: AtomicBool,
    last_access: Mutex<Option<BucketAccess>>,
}

/// Records that the store in `dir` is a copy, so that it deletes nothing from its bucket.
pub fn mark_as_copy(dir: &Path) -> io::Result<()> {
    File::create(dir.join(MARK))?.sync_all()?;
    File::open(dir)?.sync_all()
}

impl Fence {
    /// For the store in `dir`.
    pub fn new(options: RemoteOptions, dir: &Path) -> io::Result<Self> {
        let (dir, machine) = (dir.canonicalize()?, fs::read("/etc/machine-id").unwrap_or_default());
        // A machine's id is not to be shown to others.
        let place = blake3::hash(&[&machine, dir.as_os_str().as_bytes()].concat());
        let metadata = fs::metadata(&dir)?;
        let born = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Ok(Self {
            options,
            place: format!("place {place}\n"),
            directory: format!("directory {} {}\n", metadata.ino(), born.unwrap_or_default().as_nanos()),
            is_marked: dir.join(MARK).try_exists()?.into(),
            dir,
            last_access: Mutex::default(),
        })
    }

    /// What [`Self::ask`] last found.
    pub fn last_access(&self) -> Option<BucketAccess> {
        *self.last_access.lock()
    }

    /// Asks the bucket, since another disk may have taken it over. `is_unused` says that this disk has moved nothing there.
    pub fn ask(&self, is_unused: bool) -> io::Result<BucketAccess> {
        let mut owner = self.options.bucket.get(&self.key(), None)?;
        if !owner.as_deref().is_some_and(names_a_disk) && is_unused && !self.has_packs()? {
            owner = Some(self.claim(owner.is_none())?);
        }
        let access = match owner.as_ref().and_then(|text| text.strip_prefix(self.place.as_bytes())) {
            None => BucketAccess::ReadOnly,
            Some(directory) if directory == self.directory.as_bytes() && !self.is_marked.load(Relaxed) => {
                BucketAccess::Owner
            }
            Some(_) => BucketAccess::AddOnly,
        };
        *self.last_access.lock() = Some(access);
        Ok(access)
    }

    /// For a disk that has found another's packs.
    pub fn step_down(&self) -> io::Result<()> {
        self.is_marked.store(true, Relaxed);
        *self.last_access.lock() = None;
        mark_as_copy(&self.dir)
    }

    /// Makes this disk the owner.
    pub fn take_over(&self) -> io::Result<()> {
        self.claim(false)?;
        match fs::remove_file(self.dir.join(MARK)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => File::open(&self.dir)?.sync_all()?,
        }
        self.is_marked.store(false, Relaxed);
        match self.ask(false)? {
            BucketAccess::Owner => Ok(()),
            _ => Err(io::Error::other("the bucket still names another owner")),
        }
    }

    fn has_packs(&self) -> io::Result<bool> {
        Ok(!forgotten::listed(&self.options)?.is_empty())
    }

    /// Returns whom the bucket names afterwards. A claim that `is_first` gives way to one that came between.
    fn claim(&self, is_first: bool) -> io::Result<Vec<u8>> {
        let (bucket, key) = (&self.options.bucket, self.key());
        let text = format!("{}{}", self.place, self.directory).into_bytes();
        if is_first { bucket.put_new(&key, &text) } else { bucket.put(&key, &text) }?;
        let named = bucket.get(&key, None)?.filter(|text| names_a_disk(text));
        named.ok_or_else(|| io::Error::other(format!("{key} does not read back")))
    }

    fn key(&self) -> String {
        format!("{}/{OWNER}", self.options.prefix)
    }
}

fn names_a_disk(text: &[u8]) -> bool {
    text.starts_with(b"place ")
}
