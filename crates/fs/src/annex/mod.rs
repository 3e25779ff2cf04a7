//! The *annex*: `.hawser` at the top of the mount, which is read-only, is no part of the tree, and is in no listing.
//!
//! `.hawser/past/2027-01-04_10.30.00Z/` is the tree as it was then. Samba's `shadow_copy2` offers those as Previous Versions.
//! `.hawser/status.txt` tells whoever reads it what is not yet ashore, what has conflicts and what is in use.
//! `.hawser/unread/` has the versions that lasting records of unread work keep.
//!
//! Invariant: the kernel checks the rights that a thing had then. Each lookup, open and attribute here checks those that it has now.

pub(crate) mod inodes;
mod past;
mod reports;
mod unread;

use std::pin::Pin;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use hawser_model::{ACCESS_ACL, Attrs, Body, Content, Kind, Name, NameRules, Time};
use hawser_tree::Ino;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use self::inodes::{Exhibit, Inodes, NUMBERS};
use self::past::Past;
use self::reports::Reports;
pub use self::unread::{UnreadEntry, UnreadFile};
use crate::attributes::{length_of, xattr_names_of};
use crate::callers::process::groups_of;
use crate::error::{Cause, broken};
use crate::file_system::now;
use crate::open::handles::Handles;
use crate::{Caller, Errno, FileSystem, HandleId, Metadata, Result};

const TOP: &[u8] = b".hawser";
const TIMES: &[u8] = b"past";
const STATUS: &[u8] = b"status.txt";
const UNREAD: &[u8] = b"unread";

/// Work that the node does for the annex.
pub type Errand<T> = Pin<Box<dyn Future<Output = Result<T, String>> + Send>>;

/// What the annex needs of the node.
pub trait Steward: Send + Sync {
    /// Gets an old version's bytes to this node, from another site if need be.
    fn recall(&self, content: Content) -> Errand<hawser_content::Pin>;
    /// The text of `status.txt` for a user who is in these groups.
    fn status(&self, uid: u32, groups: Vec<u32>) -> Errand<String>;
    /// What such a user has in a folder of `unread`.
    fn unread_names(&self, uid: u32, groups: Vec<u32>, folder: Vec<Name>) -> Errand<Vec<(Name, Kind)>>;
    /// What they have at a path there.
    fn unread_entry(&self, uid: u32, groups: Vec<u32>, path: Vec<Name>) -> Errand<Option<UnreadEntry>>;
}

pub(crate) struct Annex {
    steward: OnceLock<Box<dyn Steward>>,
    past: Past,
    inodes: Mutex<Inodes>,
    handles: Handles<Opened>,
    statuses: Reports<u32, Exhibit>,
}

pub(crate) enum Opened {
    Names(Vec<(Vec<u8>, Kind)>),
    Text(Bytes),
    /// Its bytes are fetched at the first read, since Windows opens every version that it lists.
    Version(Content, OnceCell<hawser_content::Pin>),
}

pub(crate) fn is_in_annex(ino: Ino) -> bool {
    NUMBERS.contains(&ino.0)
}

fn all_groups(caller: Caller) -> Vec<u32> {
    groups_of(caller.thread).into_iter().flatten().chain([caller.gid]).collect()
}

impl FileSystem {
    /// Until this is called, nothing in `.hawser` can be read.
    pub fn set_steward(&self, steward: Box<dyn Steward>) {
        self.0.annex.steward.get_or_init(|| steward);
    }

    /// Whether a name stands for the annex. If the tree has something there, from before the name was taken, that comes first.
    pub(crate) fn names_annex(&self, dir: Ino, name: &[u8]) -> bool {
        dir == Ino::ROOT
            && name.eq_ignore_ascii_case(TOP)
            && self.0.annex.is_same(name, TOP)
            && Name::new(name).is_ok_and(|name| self.0.site.view().lookup(dir, &name).is_err())
    }
}

impl Annex {
    pub fn new(site: hawser_site::Site) -> Self {
        Self {
            steward: OnceLock::new(),
            past: Past::new(site),
            inodes: Mutex::default(),
            handles: Handles::new(),
            statuses: Reports::new(),
        }
    }

    /// `dir` is in the annex, or is the root. It counts as one of the kernel's lookups.
    pub async fn lookup(&self, caller: Caller, dir: Ino, name: &[u8]) -> Result<Metadata> {
        let exhibit = self.find(caller, dir, name).await?;
        Ok(exhibit.metadata(self.inodes.lock().found(dir, exhibit.clone())))
    }

    async fn find(&self, caller: Caller, dir: Ino, name: &[u8]) -> Result<Arc<Exhibit>> {
        if dir == Ino::ROOT {
            return Ok(Exhibit::Top.into());
        }
        match &*self.get(dir)? {
            Exhibit::Top if self.is_same(name, TIMES) => Ok(Exhibit::Times.into()),
            Exhibit::Top if self.is_same(name, STATUS) => self.status(caller).await,
            Exhibit::Top if self.is_same(name, UNREAD) => Ok(Exhibit::UnreadFolder(Vec::new()).into()),
            Exhibit::UnreadFolder(path) => {
                let name = Name::new(name).map_err(|_| Errno::NOENT)?;
                Ok(match self.unread(caller, [&path[..], &[name]].concat()).await? {
                    UnreadEntry::Folder(path) => Exhibit::UnreadFolder(path).into(),
                    UnreadEntry::File(file) => Exhibit::UnreadFile(caller.uid, file.into()).into(),
                })
            }
            Exhibit::Times => Ok(self.past.root(caller, name).await?.into()),
            Exhibit::Former(second, dir) => Ok(self.past.lookup(caller, *second, dir, name).await?.into()),
            Exhibit::Top | Exhibit::Status { .. } | Exhibit::UnreadFile(..) => Err(Errno::NOENT),
        }
    }

    async fn status(&self, caller: Caller) -> Result<Arc<Exhibit>> {
        let make = async {
            let text = self.steward()?.status(caller.uid, all_groups(caller)).await.map_err(broken)?;
            Ok(Exhibit::Status { uid: caller.uid, text: text.into(), at: now() })
        };
        self.statuses.get(caller.uid, make).await
    }

    async fn unread(&self, caller: Caller, path: Vec<Name>) -> Result<UnreadEntry> {
        let entry = self.steward()?.unread_entry(caller.uid, all_groups(caller), path);
        entry.await.map_err(broken)?.ok_or(Errno::NOENT)
    }

    /// Whether the directories in `dir` are the same for everybody, and open to them.
    pub fn is_public(&self, dir: Ino) -> bool {
        !self.get(dir).is_ok_and(|it| matches!(*it, Exhibit::Former(..) | Exhibit::UnreadFolder(_)))
    }

    pub fn forget(&self, ino: Ino, lookups: u64) {
        self.inodes.lock().forget(ino, lookups)
    }

    pub fn metadata(&self, ino: Ino) -> Result<Metadata> {
        Ok(self.get(ino)?.metadata(ino))
    }

    /// A file or a directory, for reading.
    pub async fn open(&self, caller: Caller, ino: Ino) -> Result<HandleId> {
        let opened = match &*self.readable(caller, ino).await? {
            Exhibit::Top => Opened::Names(vec![
                (TIMES.into(), Kind::Directory),
                (STATUS.into(), Kind::File),
                (UNREAD.into(), Kind::Directory),
            ]),
            Exhibit::UnreadFolder(path) => {
                let names = self.steward()?.unread_names(caller.uid, all_groups(caller), path.clone());
                let names = names.await.map_err(broken)?.into_iter();
                Opened::Names(names.map(|(name, kind)| (name.as_bytes().to_vec(), kind)).collect())
            }
            Exhibit::UnreadFile(_, file) => match self.unread(caller, file.path.clone()).await? {
                UnreadEntry::File(now) if now == **file => Opened::Version(file.content, OnceCell::new()),
                _ => return Err(Errno::NOENT),
            },
            Exhibit::Times => Opened::Names(self.past.times(caller).await),
            Exhibit::Status { text, .. } => Opened::Text(text.clone()),
            Exhibit::Former(second, former) => match former.version.body {
                Body::File(content) => Opened::Version(content, OnceCell::new()),
                _ => Opened::Names(self.past.list(caller, *second, former).await?),
            },
        };
        Ok(self.handles.add(|_| opened).0)
    }

    pub fn opened(&self, handle: HandleId) -> Result<Arc<Opened>> {
        self.handles.get(handle)
    }

    pub fn release(&self, handle: HandleId) {
        drop(self.handles.remove(handle));
    }

    pub async fn read(&self, handle: HandleId, offset: u64, len: usize) -> Result<Bytes> {
        match &*self.opened(handle)? {
            Opened::Names(_) => Err(Errno::ISDIR),
            Opened::Text(text) => {
                let rest = text.slice(text.len().min(offset as usize)..);
                Ok(rest.slice(..len.min(rest.len())))
            }
            Opened::Version(content, _) if offset >= content.size => Ok(Bytes::new()),
            Opened::Version(content, pin) => {
                let steward = self.steward()?;
                pin.get_or_try_init(|| steward.recall(*content)).await.map_err(|error| {
                    tracing::warn!(error, "an old version cannot be read");
                    Errno::IO
                })?;
                let len = len.min((content.size - offset) as usize);
                self.past.site.read(*content, offset, len).await.map_err(Cause::errno)
            }
        }
    }

    pub async fn read_link(&self, caller: Caller, ino: Ino) -> Result<Vec<u8>> {
        match self.readable(caller, ino).await?.former().map(|it| &it.version.body) {
            Some(Body::Symlink(target)) => Ok(target.clone()),
            _ => Err(Errno::INVAL),
        }
    }

    pub async fn xattr(&self, caller: Caller, ino: Ino, name: &[u8]) -> Result<Vec<u8>> {
        // Those hold data, such as Windows' streams. The others say who may use the file.
        let exhibit =
            if name.starts_with(b"user.") { self.readable(caller, ino).await } else { self.get(ino) }?;
        let attrs = &exhibit.former().ok_or(Errno::NODATA)?.attrs;
        let acl = (name == ACCESS_ACL).then(|| attrs.acl()).flatten();
        acl.map(|acl| acl.encode()).or_else(|| attrs.xattrs.get(name).cloned()).ok_or(Errno::NODATA)
    }

    pub fn xattr_names(&self, caller: Caller, ino: Ino) -> Result<Vec<u8>> {
        Ok(self.get(ino)?.former().map(|it| xattr_names_of(caller, &it.attrs)).unwrap_or_default())
    }

    /// How `name` is spelt in `dir`.
    pub async fn spelling(&self, caller: Caller, dir: Ino, name: &[u8]) -> Result<Vec<u8>> {
        let found = self.find(caller, dir, name).await.map_err(|_| Errno::NOENT)?;
        Ok(found.name().map_or(name, Name::as_bytes).to_vec())
    }

    async fn readable(&self, caller: Caller, ino: Ino) -> Result<Arc<Exhibit>> {
        let exhibit = self.get(ino)?;
        if let Exhibit::Former(second, former) = &*exhibit {
            self.past.check_reading(caller, *second, former).await?;
        }
        Ok(exhibit)
    }

    fn get(&self, ino: Ino) -> Result<Arc<Exhibit>> {
        self.inodes.lock().get(ino)
    }

    fn steward(&self) -> Result<&dyn Steward> {
        self.steward.get().map(Box::as_ref).ok_or(Errno::AGAIN)
    }

    fn rules(&self) -> NameRules {
        self.past.site.view().tree().genesis().names
    }

    fn is_same(&self, one: &[u8], other: &[u8]) -> bool {
        let rules = self.rules();
        rules.key(one) == rules.key(other)
    }
}

impl Exhibit {
    /// Its name, if that comes from the tree.
    fn name(&self) -> Option<&Name> {
        match self {
            Self::Former(_, it) => Some(&it.place.name),
            Self::UnreadFolder(path) => path.last(),
            Self::UnreadFile(_, it) => it.path.last(),
            Self::Top | Self::Times | Self::Status { .. } => None,
        }
    }

    fn former(&self) -> Option<&hawser_past::Former> {
        if let Self::Former(_, former) = self { Some(former) } else { None }
    }

    fn metadata(&self, ino: Ino) -> Metadata {
        let (kind, size, time, Attrs { mode, uid, gid, .. }) = match self {
            Self::Top | Self::Times | Self::UnreadFolder(_) => {
                (Kind::Directory, 0, Time::default(), Attrs::new(0o555, 0, 0))
            }
            Self::UnreadFile(uid, it) => (Kind::File, it.content.size, it.mtime, Attrs::new(0o400, *uid, 0)),
            Self::Status { uid, text, at } => {
                (Kind::File, text.len() as u64, *at, Attrs::new(0o400, *uid, 0))
            }
            Self::Former(_, it) => {
                let (body, attrs) = (&it.version.body, Attrs::new(it.attrs.mode, it.attrs.uid, it.attrs.gid));
                (body.kind(), length_of(body), it.version.mtime, attrs)
            }
        };
        Metadata { ino, kind, size, mode, uid, gid, atime: time, mtime: time, ctime: time, linked: true }
    }
}
