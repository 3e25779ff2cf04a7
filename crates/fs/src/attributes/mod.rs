//! Sizes, modes, owners, times and extended attributes.

pub(crate) mod change_times;
mod membership;
pub(crate) mod opening_up;

use hawser_model::{
    ACCESS_ACL, Acl, AttrChange, Attrs, Body, CAPABILITY_XATTR, DEFAULT_ACL, Kind, Seen, Time, is_linux_xattr,
};
use hawser_site::{Family, Lock, Mode, View};
use hawser_tree::{Call, CallError, Ino, Item};

use crate::callers::inquiry::DESCRIPTORS_KNOWN_WITHIN;
use crate::callers::inquiry::Inquiry;
use crate::callers::process::Process;
use crate::editors::{Address, Editor, Tie};
use crate::error::Cause;
use crate::file_system::now;
use crate::locks::lost::Program;
use crate::open::file::OpenFile;
use crate::samba::streams::is_of_stream;
use crate::{Access, Caller, Edit, Errno, FileSystem, HandleId, Result};

/// Reads as `tentative` or `committed`. It is not listed, so copies do not carry it.
pub const STATE_XATTR: &[u8] = b"user.hawser.state";

const SET_UID: u16 = 0o4000;
pub(crate) const SET_GID: u16 = 0o2000;
pub(crate) const STICKY: u16 = 0o1000;
const GROUP_EXECUTES: u16 = 0o010;

/// What `stat` reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Metadata {
    /// The inode.
    pub ino: Ino,
    /// What it is.
    pub kind: Kind,
    /// Its length, counting unsaved writes on this node.
    pub size: u64,
    /// Permission bits.
    pub mode: u16,
    /// The owner.
    pub uid: u32,
    /// The group.
    pub gid: u32,
    /// The access time that was last set. Reading does not change it.
    pub atime: Time,
    /// When its bytes last changed.
    pub mtime: Time,
    /// When anything about it last changed.
    pub ctime: Time,
    /// Whether it still has a name.
    pub linked: bool,
}

impl Metadata {
    pub(crate) fn of(item: &Item, linked: bool) -> Self {
        let size = length_of(&item.body);
        let Item { ino, atime, mtime, ctime, attrs: Attrs { mode, uid, gid, .. }, .. } = *item;
        Self { ino, kind: item.body.kind(), size, mode, uid, gid, atime, mtime, ctime, linked }
    }
}

/// What `chmod`, `chown`, `truncate` and `utimensat` change.
#[derive(Clone, Copy, Debug, Default)]
pub struct SetMetadata {
    /// New permission bits.
    pub mode: Option<u16>,
    /// A new owner.
    pub uid: Option<u32>,
    /// A new group.
    pub gid: Option<u32>,
    /// A new length.
    pub size: Option<u64>,
    /// A new access time.
    pub atime: Option<Time>,
    /// A new modification time.
    pub mtime: Option<Time>,
    /// As in [`Access`]; a change of owner always sets it.
    pub drop_set_id: bool,
}

impl FileSystem {
    /// `stat`, counting every call that has returned on any node of the site.
    pub async fn metadata(&self, ino: Ino) -> Result<Metadata> {
        let rows = self.0.site.fresh().await;
        match self.0.files.get(ino) {
            Some(file) => Ok(self.observed(&file, &rows).await),
            // Not `rows`: this node may have saved and closed the file since.
            None => self
                .item(&self.0.site.view(), ino)
                .map(|(item, shown)| self.as_seen_here(Metadata::of(&item, shown))),
        }
    }

    /// `item`, which is from `rows`, with the writes that programs on this node have made to it.
    pub(crate) async fn with_unsaved(&self, rows: &View, item: &Item) -> Metadata {
        if let Some(file) = self.0.files.get(item.ino) {
            return self.observed(&file, rows).await;
        }
        let latest = self.0.site.view();
        let newer = (latest.position() != rows.position()).then(|| latest.stat(item.ino).ok());
        self.as_seen_here(Metadata::of(newer.flatten().as_ref().unwrap_or(item), true))
    }

    pub(crate) fn as_seen_here(&self, metadata: Metadata) -> Metadata {
        self.0.change_times.lock().as_seen_here(metadata)
    }

    async fn observed(&self, file: &OpenFile, rows: &View) -> Metadata {
        let mut state = file.state.lock().await;
        state.observe(&self.0.site, rows);
        self.as_seen_here(state.metadata(file.ino))
    }

    /// As the site shows it, or as its handles keep it.
    pub(crate) async fn current(&self, rows: &View, ino: Ino) -> Result<Item> {
        let Some(file) = self.0.files.get(ino) else { return Ok(self.item(rows, ino)?.0) };
        let mut state = file.state.lock().await;
        state.observe(&self.0.site, rows);
        Ok(state.item.clone())
    }

    /// The target of a symbolic link.
    pub async fn read_link(&self, caller: Caller, ino: Ino) -> Result<Vec<u8>> {
        let rows = self.0.site.fresh().await;
        let link = self.item(&rows, ino)?.0;
        let Body::Symlink(target) = link.body else { return Err(Errno::INVAL) };
        self.note_reading_of_link(caller, &rows, ino, link.seen).await;
        Ok(target)
    }

    /// A program that has made a link under this name sees another by reading it. One that follows the link, or has read
    /// a file there, has seen nothing new.
    async fn note_reading_of_link(&self, caller: Caller, rows: &hawser_site::View, ino: Ino, seen: Seen) {
        let Some((at, _)) = self.reached_by(rows, ino) else { return };
        let name = Address::new(rows, &at);
        let editor = Editor::new(self.0.threads.process_of(caller.thread), caller.uid);
        let basis = self.0.editors.lock().basis(editor, name).filter(|it| it.seen != seen);
        let earlier = basis.and_then(|it| rows.tree().branch_of(it.seen));
        if earlier.is_some_and(|it| matches!(it.head.body, Body::Symlink(_)))
            && self.ask(Inquiry::IsReadingLink { thread: caller.thread }, DESCRIPTORS_KNOWN_WITHIN).await
                == Some(true)
        {
            self.0.editors.lock().saw(editor, name, seen, Tie::Link);
        }
    }

    /// A new size through a `handle` is staged, and one by name is saved at once. A new modification
    /// time joins any unsaved writes, since their save would otherwise undo it.
    pub async fn set_metadata(
        &self,
        caller: Caller,
        ino: Ino,
        handle: Option<HandleId>,
        set: SetMetadata,
    ) -> Result<Metadata> {
        self.refuse_samba_without_module(caller)?;
        let resized = set.size.and_then(|_| self.0.files.get(ino));
        let resizing = match &resized {
            Some(file) => Some(file.resizing.write().await),
            None => None,
        };
        match (set.size, handle) {
            (Some(size), Some(handle)) => {
                self.write_as(caller, handle);
                let cut = async {
                    let _resizing = resizing;
                    self.edit(handle, Edit::Truncate(size), set.drop_set_id).await
                };
                self.saving_commits(&*self.0.handles.get(handle)?, &Edit::Truncate(size), cut).await?
            }
            (Some(size), None) => {
                let handle =
                    self.open(caller, ino, Access { write: true, ..Access::default() }).await?.handle;
                self.0.handles.get(handle)?.is_not_the_kernels();
                let edited = self.edit(handle, Edit::Truncate(size), set.drop_set_id).await;
                drop(resizing);
                edited.and(self.release(handle).await)?;
            }
            (None, _) => drop(resizing),
        }
        drop(resized);

        let mut changes = Vec::new();
        if set.uid.is_some() || set.gid.is_some() {
            let rows = self.0.site.fresh().await;
            let Item { body, attrs, place, .. } = self.current(&rows, ino).await?;
            if !body.is_directory() {
                changes = without_privileges(&attrs, set.drop_set_id);
            }
            // Run as root, SQLite sets a companion's owner at every open: a hundred times while it waits for an index.
            let is_same = (set.uid, set.gid) == (Some(attrs.uid), Some(attrs.gid));
            if !(is_same && rows.tree().is_companion_in_use(&place)) {
                changes.extend(set.uid.map(AttrChange::Uid).into_iter().chain(set.gid.map(AttrChange::Gid)));
            }
        }
        changes.extend(set.mode.map(AttrChange::Mode));

        let file = self.0.files.get(ino);
        let mut mtime = set.mtime;
        // Pages that came later would pass for new writes, and undo the time. The kernel sends none during a truncation.
        if let Some(file) = file.as_ref().filter(|_| mtime.is_some() && set.size.is_none()) {
            self.collect_mapped_pages(file).await;
        }
        if let Some(file) = &file
            && let Some(unsaved) = &mut file.state.lock().await.unsaved
            && let Some(time) = mtime
        {
            (unsaved.mtime, unsaved.ctime) = (time, now());
            // A writer has its save still to come. Anybody else has no other way to make the time durable.
            let id = self.0.threads.process_of(caller.thread).map_or(0, Process::pid);
            mtime.take_if(|_| unsaved.programs.contains(&Program { uid: caller.uid, id }));
        }
        changes.extend(mtime.map(AttrChange::Mtime));
        if !changes.is_empty() || set.atime.is_some() {
            self.change_attrs(caller, ino, changes, set.atime).await?;
        }
        let rows = self.0.site.view();
        match &file {
            Some(file) => Ok(self.observed(file, &rows).await),
            None => self.metadata(ino).await,
        }
    }

    async fn change_attrs(
        &self,
        caller: Caller,
        ino: Ino,
        mut changes: Vec<AttrChange>,
        atime: Option<Time>,
    ) -> Result<()> {
        changes.extend(self.membership_after(caller, ino, &changes));
        self.save_before_opening_up(ino, &changes).await?;
        self.set_attrs(caller.into(), ino, changes, atime).await
    }

    pub(crate) async fn set_attrs(
        &self,
        by: Program,
        ino: Ino,
        changes: Vec<AttrChange>,
        atime: Option<Time>,
    ) -> Result<()> {
        self.admit_attrs(by.uid, self.shown_as(ino).await, &changes).await?;
        self.set_admitted_attrs(by, ino, changes, atime).await
    }

    /// A save may have brought an open file back under another number.
    async fn shown_as(&self, ino: Ino) -> Ino {
        match self.0.files.get(ino) {
            Some(file) => file.state.lock().await.item.ino,
            None => ino,
        }
    }

    /// Like [`Self::set_attrs`], for changes that [have their room](Self::admit_attrs).
    pub(crate) async fn set_admitted_attrs(
        &self,
        by: Program,
        ino: Ino,
        changes: Vec<AttrChange>,
        atime: Option<Time>,
    ) -> Result<()> {
        let (site, shown_as) = (&self.0.site, self.shown_as(ino).await);
        let called =
            self.call_for(by, Call::SetAttrs { ino: shown_as, changes: changes.clone(), atime }).await?;
        match (called, self.0.files.get(ino)) {
            (Ok(_), Some(file)) => file.state.lock().await.observe(site, &site.view()),
            (Ok(Some(item)), None) if changes.iter().any(is_of_stream) => self.remember_streams(&item),
            (Ok(_), None) => {}
            (Err(CallError::NotFound), _) if changes.iter().any(is_of_stream) => {
                return self.change_stream_of_replaced(by, ino, changes).await;
            }
            // It has no name any more, so only its handles can tell, until a save brings it back.
            (Err(CallError::NotFound), Some(file)) => file.state.lock().await.change_unshown(changes, atime),
            // As on a local disk, the call counts as made just before the file went.
            (Err(CallError::NotFound), None) if site.view().tree().was_unlinked(ino) => {}
            // So does one through a descriptor, which the kernel cannot make again.
            (Err(CallError::NotFound), None) if self.opened_dir(ino).is_some() => {}
            // Another site replaced it since the lookup. The kernel would try again, but only once.
            (Err(CallError::NotFound), None) => {
                let next = self.next_version_with_same_access(ino)?;
                return Box::pin(self.set_attrs(by, next, changes, atime)).await;
            }
            (Err(error), _) => return Err(error.errno()),
        }
        Ok(())
    }

    /// What has replaced an inode that was looked up, if the kernel's check of a caller's rights holds for that too.
    pub(crate) fn next_version_with_same_access(&self, ino: Ino) -> Result<Ino> {
        let rows = self.0.site.view();
        let ((old, _), (at, _)) = (self.item(&rows, ino)?, self.reached_by(&rows, ino).ok_or(Errno::STALE)?);
        let new = rows.lookup(at.dir, &at.name).map_err(Cause::errno)?;
        self.remember(rows.position(), &new, at);
        let is_alike = new.body.kind() == old.body.kind() && new.attrs.same_access(&old.attrs);
        (is_alike && new.ino != ino).then_some(new.ino).ok_or(Errno::STALE)
    }

    /// Extended attributes take room as bytes do, except for those that say who may use the file.
    pub(crate) async fn admit_attrs(&self, uid: u32, ino: Ino, changes: &[AttrChange]) -> Result<()> {
        let site = &self.0.site;
        let Ok(Item { mut attrs, .. }) = site.view().stat(ino) else { return Ok(()) };
        let before = attrs.xattr_bytes();
        changes.iter().for_each(|change| _ = attrs.apply(change));
        let is_of_data = |change: &AttrChange| matches!(change, AttrChange::Xattr { name, .. } if name.starts_with(b"user."));
        if attrs.xattr_bytes() > before && changes.iter().any(is_of_data) {
            site.admit(uid, (attrs.xattr_bytes() - before) as u64).await.map_err(Cause::errno)?;
        }
        site.admit_change(uid, attrs.xattr_bytes()).map_err(Cause::errno)?;
        site.admit_rewrite(uid, attrs.xattr_bytes(), attrs.xattr_bytes()).await.map_err(Cause::errno)
    }

    /// A program that is about to change must not keep the rights that were given to the old one.
    pub(crate) async fn drop_privileges(
        &self,
        by: Program,
        file: &OpenFile,
        drop_set_id: bool,
    ) -> Result<()> {
        let changes = without_privileges(&file.state.lock().await.item.attrs, drop_set_id);
        if changes.is_empty() { Ok(()) } else { self.set_attrs(by, file.ino, changes, None).await }
    }

    /// The value of an extended attribute.
    pub async fn xattr(&self, ino: Ino, name: &[u8]) -> Result<Vec<u8>> {
        check_namespace(name)?;
        if name != STATE_XATTR {
            let mut attrs = self.attrs_with_staged(ino).await?;
            let acl = (name == ACCESS_ACL).then(|| attrs.acl()).flatten();
            return acl.map(|acl| acl.encode()).or_else(|| attrs.xattrs.remove(name)).ok_or(Errno::NODATA);
        }
        // Once any node has said `committed`, none may say otherwise.
        self.0.site.confirmed().await;
        let unsaved = match self.0.files.get(ino) {
            Some(file) => file.state.lock().await.unsaved.is_some(),
            None => false,
        } || self.has_staged_attrs(ino).await;
        // A version that is no longer shown may or may not have been committed; never claim that it was.
        let rows = self.0.site.view();
        let state = match rows.is_committed(ino) {
            Ok(true) if !unsaved => "committed",
            _ if !unsaved && rows.log().is_rejoining() => "unknown",
            _ => "tentative",
        };
        Ok(state.into())
    }

    /// The names of the extended attributes that `caller` may know of, each followed by a NUL.
    pub async fn xattr_names(&self, caller: Caller, ino: Ino) -> Result<Vec<u8>> {
        Ok(xattr_names_of(caller, &self.attrs_with_staged(ino).await?))
    }

    /// Sets an extended attribute, or removes it. Fails unless its being there matches `must_exist`.
    pub async fn set_xattr(
        &self,
        caller: Caller,
        ino: Ino,
        name: Vec<u8>,
        value: Option<Vec<u8>>,
        must_exist: Option<bool>,
    ) -> Result<()> {
        check_namespace(&name)?;
        if name == STATE_XATTR {
            return Err(Errno::PERM);
        }
        // The mark has everybody's saves beneath a folder wait for each other.
        if name == hawser_model::UNIT_XATTR
            && ![0, self.current(&self.0.site.fresh().await, ino).await?.attrs.uid].contains(&caller.uid)
        {
            return Err(Errno::PERM);
        }
        if is_acl(&name) {
            return self.set_acl(caller, ino, name, value, false).await;
        }
        self.refuse_samba_without_module(caller)?;
        if self.stage_flags(caller, ino, &name, value.as_deref())
            || self.stage_stream(caller, ino, (&name, value.as_deref()), must_exist).await?
        {
            return Ok(());
        }
        let Some(must_exist) = must_exist else {
            return self.change_attrs(caller, ino, vec![AttrChange::Xattr { name, value }], None).await;
        };
        // The kernel has such calls take turns on one node. Owner 0 is a save's.
        let (site, family, mode, owner) = (&self.0.site, Family::RightOfWay, Mode::Exclusive, 1);
        if self.has_neighbours() {
            site.lock(Lock { file: ino, place: None, family, owner, pid: 0, uid: 0, range: 1..=1, mode })
                .await;
        }
        let set = match self.current(&site.fresh().await, ino).await {
            Ok(item) if item.attrs.xattrs.contains_key(&name) == must_exist => {
                self.put_xattr(caller, ino, name, value).await
            }
            Ok(_) => Err(if must_exist { Errno::NODATA } else { Errno::EXIST }),
            Err(error) => Err(error),
        };
        site.unlock(ino, family, owner, 1..=1).await;
        set
    }

    async fn put_xattr(&self, caller: Caller, ino: Ino, name: Vec<u8>, value: Option<Vec<u8>>) -> Result<()> {
        let changes = vec![AttrChange::Xattr { name, value }];
        // Samba's access lists are ordinary attributes.
        self.save_before_opening_up(ino, &changes).await?;
        self.set_attrs(caller.into(), ino, changes, None).await
    }

    /// Sets or removes an access control list, and the mode with it. The kernel enforces them.
    pub(crate) async fn set_acl(
        &self,
        caller: Caller,
        ino: Ino,
        name: Vec<u8>,
        value: Option<Vec<u8>>,
        drop_set_gid: bool,
    ) -> Result<()> {
        self.refuse_samba_without_module(caller)?;
        let acl = value.as_deref().map(|value| Acl::decode(value).ok_or(Errno::INVAL)).transpose()?;
        let attrs = self.current(&self.0.site.fresh().await, ino).await?.attrs;
        let changes = match acl {
            Some(acl) if name == ACCESS_ACL => {
                acl.changes(if drop_set_gid { attrs.mode & !SET_GID } else { attrs.mode }).into()
            }
            None if !attrs.xattrs.contains_key(&name) => return Ok(()),
            _ => vec![AttrChange::Xattr { name, value }],
        };
        self.change_attrs(caller, ino, changes, None).await
    }
}

pub(crate) fn length_of(body: &Body) -> u64 {
    match body {
        Body::File(content) => content.size,
        Body::Symlink(target) => target.len() as u64,
        Body::Directory | Body::Special(_) => 0,
    }
}

pub(crate) fn xattr_names_of(caller: Caller, attrs: &Attrs) -> Vec<u8> {
    let is_known =
        |name: &&Vec<u8>| is_linux_xattr(name) && (caller.uid == 0 || !name.starts_with(b"trusted."));
    attrs.xattrs.keys().filter(is_known).flat_map(|name| name.iter().copied().chain([0])).collect()
}

fn is_acl(name: &[u8]) -> bool {
    [ACCESS_ACL, DEFAULT_ACL].contains(&name)
}

fn check_namespace(name: &[u8]) -> Result<()> {
    is_linux_xattr(name).then_some(()).ok_or(Errno::OPNOTSUPP)
}

fn without_privileges(attrs: &Attrs, drop_set_id: bool) -> Vec<AttrChange> {
    let mut changes = Vec::new();
    // Set-group-id on a file that its group cannot run grants nothing, and stays.
    let set_id = if attrs.mode & GROUP_EXECUTES == 0 { SET_UID } else { SET_UID | SET_GID };
    if drop_set_id && attrs.mode & set_id != 0 {
        changes.push(AttrChange::Mode(attrs.mode & !set_id));
    }
    if attrs.xattrs.contains_key(CAPABILITY_XATTR) {
        changes.push(AttrChange::Xattr { name: CAPABILITY_XATTR.to_vec(), value: None });
    }
    changes
}
