//! Looking up, making, moving and removing names.

pub(crate) mod listing;
pub(crate) mod nameless;
pub(crate) mod respelling;
pub(crate) mod staged;

use std::sync::atomic::Ordering;

use bytes::Bytes;
use hawser_file_state::{Event, Write};
use hawser_model::{Attrs, Body, Content, Kind, Name, Seen};
use hawser_site::Found;
use hawser_tree::{At, Basis, Call, CallError, Ino, Item, RenameMode, is_lock_name};

use crate::attributes::SET_GID;
use crate::callers::process::{Process, groups_of};
use crate::editors::{Address, Editor, Moved};
use crate::error::Cause;
use crate::locks::claims::Use;
use crate::locks::lost::Maker;
use crate::open::opening::Way;
use crate::samba::share_modes::ShareMode;
use crate::{Access, Caller, Edit, Errno, FileSystem, Metadata, Opened, Result};

/// About what a new name adds to the metadata.
const NAME_BYTES: u64 = 4096;

/// How often `O_CREAT` starts again by itself when another site's changes take the file away.
const TRIES_TO_CREATE: usize = 8;

/// As many symbolic links as Linux follows in one path.
const MOST_LINKS: usize = 40;

/// False leaves it to the kernel, which also knows of capabilities.
fn surely_may_open(caller: Caller, attrs: &Attrs, access: Access) -> bool {
    let wanted = (u16::from(access.read) * 0o4) | (u16::from(access.write || access.truncate) * 0o2);
    let grants = |groups: &[u32]| attrs.grants(caller.uid, &[groups, &[caller.gid]].concat(), wanted);
    if caller.uid == 0 || caller.uid == attrs.uid {
        return caller.uid == 0 || grants(&[]);
    }
    match groups_of(caller.thread) {
        Some(groups) => grants(&groups),
        // It may be in the file's group, or in any that a list names.
        None => attrs.acl().is_none() && grants(&[]) && grants(&[attrs.gid]),
    }
}

/// On `ESTALE` the kernel looks the names up again.
fn stale_if_changed(error: CallError) -> Errno {
    if error == CallError::Changed { Errno::STALE } else { error.errno() }
}

/// Why a directory was found by a name that is not its own.
pub(crate) enum OtherName {
    /// It is spelt like this.
    Spelt(Name),
    /// An NFS server has been listed that name, and it has moved since.
    Moved,
}

impl FileSystem {
    /// What `name` is in `dir`, counting every call that has returned on any node of the site.
    pub async fn lookup(&self, dir: Ino, name: &[u8]) -> Result<Metadata> {
        Ok(self.lookup_for(None, dir, name).await?.0)
    }

    /// Like [`Self::lookup`], but hides the name from a `caller` that is about to respell it.
    /// It also says if a directory has another name than that.
    pub(crate) async fn lookup_for(
        &self,
        caller: Option<Caller>,
        dir: Ino,
        name: &[u8],
    ) -> Result<(Metadata, Option<OtherName>)> {
        let name = caller.map_or(name.into(), |caller| self.name_from(caller, name));
        let at = At { dir, name: Name::new(name).map_err(Cause::errno)? };
        let rows = self.0.site.fresh().await;
        let found = rows.lookup(dir, &at.name).map_err(Cause::errno);
        if found.is_err()
            && let Some(gone) = caller.and_then(|caller| self.as_listed_for(caller, &at))
        {
            let has_moved = gone.body.is_directory() && rows.stat(gone.ino).is_ok();
            return Ok((self.with_unsaved(&rows, &gone).await, has_moved.then_some(OtherName::Moved)));
        }
        let item = found?;
        if let Some(caller) = caller
            && self.needs_true_spelling(caller, &rows, &at, &item).await
        {
            return Err(Errno::NOENT);
        }
        let true_name =
            item.body.is_directory().then(|| respelling::spelling(&rows, &item)).filter(|it| *it != at.name);
        self.remember(rows.position(), &item, at);
        Ok((self.with_unsaved(&rows, &item).await, true_name.map(OtherName::Spelt)))
    }

    /// Makes a directory, link or other file, without opening it.
    pub async fn make(
        &self,
        caller: Caller,
        dir: Ino,
        name: &[u8],
        body: Body,
        mode: u16,
    ) -> Result<Metadata> {
        let process = (!body.is_directory()).then(|| self.0.threads.process_of(caller.thread)).flatten();
        let item = self.make_item(caller, process, self.at(caller, dir, name)?, body, mode, false).await?;
        Ok(Metadata::of(&item, true))
    }

    /// Makes a regular file under a free name, and opens it. The whole site has the name at once,
    /// and other sites hear of it once it is synced or released.
    pub async fn create(
        &self,
        caller: Caller,
        dir: Ino,
        name: &[u8],
        mode: u16,
        access: Access,
    ) -> Result<Opened> {
        let opened = self.create_file(caller, dir, name, mode, access).await?;
        let (handle, at) = (self.0.handles.get(opened.handle)?, self.at(caller, dir, name)?);
        *handle.file.maker.lock() = Some(Maker { handle: handle.id, program: handle.opener(), at });
        Ok(opened)
    }

    async fn create_file(
        &self,
        caller: Caller,
        dir: Ino,
        name: &[u8],
        mode: u16,
        access: Access,
    ) -> Result<Opened> {
        let (site, process) = (&self.0.site, self.0.threads.process_of(caller.thread));
        let wanted = Use::of(access);
        let _creating = self.0.creating.read().await;
        let before = site.view().position();
        let at = self.at(caller, dir, name)?;
        let name = self.address(&at);
        let item = self.make_item(caller, process, at, Body::File(Content::EMPTY), mode, true).await?;
        let way = Way::to_new(name, &item);
        let file = self.0.files.get_or_open(site, item, before);
        let _turn = file.turn.lock().await;
        let mut state = file.state.lock().await;
        state.observe(site, &site.view());
        // Creating a file writes it, whatever the handle may do later.
        let handle =
            self.add_handle(caller, process, &file, &state, Access { truncate: true, ..access }, way);
        *handle.claim.lock() = wanted.map(|wanted| self.0.claims.record(file.ino, wanted, handle.opener()));
        let replaces = !access.append && state.item.seen.version != state.item.seen.object.0;
        state.note(Event::Write(handle.id, Write::Create { replaces }, 0));
        // Only a save makes the file outlive this node, so its close must save even if nothing is
        // written. Not as a truncation: another node may write to it first.
        let nothing = if access.append { Edit::Append(Bytes::new()) } else { Edit::Grow(0) };
        if state.unsaved.is_none() {
            self.stage(&handle, &mut state, &nothing).expect("nothing needs no room");
            handle.has_just_made.store(access.truncate && !access.append, Ordering::Relaxed);
        }
        Ok(handle.opened(&state, false))
    }

    /// `O_CREAT` without `O_EXCL`, for a name that was free when the kernel looked it up.
    ///
    /// If another node has taken it since, the kernel has not checked the caller's right to that file.
    /// `ESTALE` makes it start again, but only once, so that is kept for when the caller seems to lack it,
    /// or for a link that only the kernel can follow.
    pub async fn create_or_open(
        &self,
        caller: Caller,
        dir: Ino,
        name: &[u8],
        mode: u16,
        access: Access,
    ) -> Result<Opened> {
        let (mut name, mut tries, mut links) = (name.to_vec(), 1..TRIES_TO_CREATE, 0..MOST_LINKS);
        loop {
            match self.create_file(caller, dir, &name, mode, access).await {
                Err(Errno::EXIST) => {}
                Err(Errno::STALE) if tries.next().is_some() => continue,
                result => return result,
            }
            let file = match self.lookup(dir, &self.name_from(caller, &name)).await {
                Ok(file) if file.kind == Kind::Directory => return Err(Errno::ISDIR),
                Err(Errno::NOENT) => continue,
                found => found?,
            };
            // The kernel's checks hold for any name in this directory, and a caller may always follow its own links.
            if file.kind == Kind::Symlink && file.uid == caller.uid {
                links.next().filter(|_| !access.no_follow).ok_or(Errno::LOOP)?;
                name = self.read_link(caller, file.ino).await?;
                Name::new(&name[..]).map_err(|_| Errno::STALE)?;
                continue;
            }
            let attrs = self.current(&self.0.site.view(), file.ino).await?.attrs;
            if file.kind != Kind::File || !surely_may_open(caller, &attrs, access) {
                return Err(Errno::STALE);
            }
            match self.open(caller, file.ino, access).await {
                Err(Errno::STALE) if tries.next().is_some() => {}
                opened => return opened,
            }
        }
    }

    async fn make_item(
        &self,
        caller: Caller,
        process: Option<Process>,
        at: At,
        body: Body,
        mode: u16,
        held: bool,
    ) -> Result<Item> {
        let site = &self.0.site;
        self.admit_samba_as_maker(caller)?;
        // A name takes room too, and the reserve is kept for deleting.
        site.admit(caller.uid, NAME_BYTES).await.map_err(Cause::errno)?;
        let mut attrs = Attrs::new(mode, caller.uid, caller.gid);
        let parent = site.view().stat(at.dir).map(|parent| parent.attrs).unwrap_or_default();
        if body.kind() != Kind::Symlink {
            attrs.inherit(&parent, caller.umask, body.is_directory());
        }
        if parent.mode & SET_GID != 0 {
            attrs.gid = parent.gid;
            attrs.mode |= if body.is_directory() { SET_GID } else { 0 };
        }
        if body.is_directory() {
            attrs.apply_all(self.membership(caller, &attrs, &parent).as_slice());
        }
        site.admit_change(caller.uid, attrs.xattr_bytes()).map_err(Cause::errno)?;
        site.admit_rewrite(caller.uid, attrs.xattr_bytes(), attrs.xattr_bytes())
            .await
            .map_err(Cause::errno)?;
        let name = self.address(&at);
        let editor = Editor::new(process, caller.uid);
        let basis = self.0.editors.lock().basis(editor, name);
        // A link is not made from any file that its program has read.
        let basis =
            basis.map(|it| Basis { may_be_outdated: it.may_be_outdated || body.kind() != Kind::File, ..it });
        let call = Call::Create { at: at.clone(), body, attrs, held_by: held.then(|| site.node()), basis };
        let before = site.view().position();
        // If another site's change has already displaced it, the kernel starts the call again.
        let item = self.call_for(caller.into(), call).await?.map_err(Cause::errno)?.ok_or(Errno::STALE)?;
        self.0.lock_files.note_made(&at, &item, caller.uid, process);
        self.remember(before, &item, at);
        self.0.editors.lock().made(editor, name, &item);
        Ok(item)
    }

    /// Removes anything but a directory. Its handles go on working.
    pub async fn unlink(&self, caller: Caller, dir: Ino, name: &[u8]) -> Result<()> {
        let at = self.at(caller, dir, name)?;
        self.check_locks_of(caller.into(), None)?;
        if self.deletes_earlier_version(caller, &at).await? && !is_lock_name(&at.name) {
            return Ok(());
        }
        let _claim = self.claim_for_removal(caller, &at, ShareMode::REMOVAL).await?;
        self.admit_rewrite_at(caller, &at).await?;
        self.check_removal_by_connection(caller, &at)?;
        let removal = self.remove_name(caller, &at);
        match self.keep_commits(caller, &at).await? {
            true => removal.await,
            false => self.completing_database(&at, removal).await,
        }
    }

    async fn remove_name(&self, caller: Caller, at: &At) -> Result<()> {
        if is_lock_name(&at.name) {
            self.remove_copies_of_lock(caller.uid, at).await;
        }
        self.outwait_release_of(at).await;
        let editor = Editor::new(self.0.threads.process_of(caller.thread), caller.uid);
        let remover = self.remover(editor, at, self.address(at)).await;
        let call = self.call_for(caller.into(), Call::Unlink(at.clone(), remover));
        self.removing(at, call).await?.map(drop).map_err(Cause::errno)
    }

    pub(crate) fn version_at(&self, at: &At) -> Option<Seen> {
        self.item_at(at).map(|item| item.seen)
    }

    /// Removes an empty directory.
    pub async fn remove_dir(&self, caller: Caller, dir: Ino, name: &[u8]) -> Result<()> {
        self.remove_dir_checked(caller, dir, name, None).await
    }

    /// The same, if that fits what the kernel has `found` under the name.
    pub(crate) async fn remove_dir_checked(
        &self,
        caller: Caller,
        dir: Ino,
        name: &[u8],
        found: Option<Found>,
    ) -> Result<()> {
        let at = self.at(caller, dir, name)?;
        self.check_sambas_path(caller, &at).await?;
        self.admit_rewrite_at(caller, &at).await?;
        self.call_checked(caller.into(), Call::RemoveDir(at), found)
            .await?
            .map(drop)
            .map_err(stale_if_changed)
    }

    /// Moves or renames, atomically for the whole site.
    pub async fn rename(
        &self,
        caller: Caller,
        from: (Ino, &[u8]),
        to: (Ino, &[u8]),
        mode: RenameMode,
    ) -> Result<()> {
        self.rename_checked(caller, from, to, mode, None).await
    }

    /// The same, if that fits what the kernel has `found` under those names.
    pub(crate) async fn rename_checked(
        &self,
        caller: Caller,
        from: (Ino, &[u8]),
        to: (Ino, &[u8]),
        mode: RenameMode,
        found: Option<Found>,
    ) -> Result<()> {
        let (from, to) = (self.at(caller, from.0, from.1)?, self.at(caller, to.0, to.1)?);
        self.check_sambas_path(caller, &from).await?;
        let _claims = self.claim_for_rename(caller, &from, &to).await?;
        // An exchange is the same either way round, and the tree takes the second name for the one that is saved.
        let is_reversed = mode == RenameMode::Exchange
            && !self.has_just_closed(caller, &from)
            && self.has_just_closed(caller, &to);
        let (from, to) = if is_reversed { (to, from) } else { (from, to) };
        self.outwait_release_of(&from).await;
        self.bring_bytes_along(caller, &from, &to).await?;
        if mode == RenameMode::Exchange {
            self.bring_bytes_along(caller, &to, &from).await?;
        }
        let moving = self.0.site.view().lookup(from.dir, &from.name);
        let attrs_bytes = moving.map_or(0, |item| item.attrs.xattr_bytes());
        self.0.site.admit_change(caller.uid, attrs_bytes).map_err(Cause::errno)?;
        self.admit_rewrite_at(caller, &from).await?;
        self.admit_rewrite_at(caller, &to).await?;
        self.admit_rename(&from, &to, mode).await?;
        if mode == RenameMode::Replace {
            self.keep_commits(caller, &to).await?;
        }
        let (source_name, target_name) = (self.address(&from), self.address(&to));
        let rules = self.0.site.view().tree().genesis().names;
        let respells = from.dir == to.dir && from.name != to.name && rules.same(&from.name, &to.name);
        let mode = if respells && mode == RenameMode::NoReplace { RenameMode::Replace } else { mode };
        let (source, target) = (self.item_at(&from), self.item_at(&to));
        let exchanged = target.iter().filter(|_| mode == RenameMode::Exchange);
        if source.iter().chain(exchanged).any(|file| self.would_uncover(caller, file)) {
            return Err(Errno::ACCESS);
        }
        let present = target.as_ref().map(|it| it.seen);
        let mover = Editor::new(self.0.threads.process_of(caller.thread), caller.uid).zip(source.as_ref());
        let editor = mover.map(|(mover, file)| {
            self.0.editors.lock().saver(mover, file.ino, target_name, present.is_some())
        });
        if let Some(editor) = editor {
            self.review_rereading(editor, target_name).await;
            self.announce_successor(editor, [&from, &to], source_name).await;
        }
        let basis = editor.zip(source.as_ref()).and_then(|(editor, file)| {
            let is_backup = hawser_rules::is_backup_of(&from.name, &to.name);
            self.0.editors.lock().basis_of_move(editor, file, target_name, present, is_backup)
        });
        let remover = self.remover(editor, &from, source_name).await;
        self.save_before_moving(&from, to.dir).await?;
        if mode == RenameMode::Exchange {
            self.save_before_moving(&to, from.dir).await?;
        }
        let just_closed = self.has_just_closed(caller, &from);
        let (source, vacated) = (self.item_at(&from), from.clone());
        let call = Call::Rename { from, to: to.clone(), mode, basis, remover, just_closed };
        let moved = self
            .removing(&to, self.call_checked(caller.into(), call, found))
            .await?
            .map_err(stale_if_changed)?;
        let Some(moved) = moved else { return Ok(()) };
        self.0.site.note_logs(caller.uid, &moved).await;
        let Some(editor) = editor else { return Ok(()) };
        let describe = |from, to, file: &Item, after| {
            let is_foreign = self.0.site.view().tree().may_hold_foreign_work(file);
            Moved { from, to, ino: file.ino, before: file.seen, after, is_foreign }
        };
        let mut files =
            vec![describe(source_name, target_name, source.as_ref().unwrap_or(&moved), moved.seen)];
        if let Some(target) = target.filter(|_| mode == RenameMode::Exchange) {
            files.extend(
                self.version_at(&vacated).map(|after| describe(target_name, source_name, &target, after)),
            );
        }
        if let Some(client) = self.0.threads.process_of(caller.thread).filter(|it| it.is_samba()) {
            self.0.documents.lock().renamed(client, &files[0]);
        }
        self.0.editors.lock().renamed(editor, &files);
        Ok(())
    }

    /// Waits for room to write again the attributes of whatever has a name. A rename or a delete writes them only to
    /// the rows, which are compressed.
    async fn admit_rewrite_at(&self, caller: Caller, at: &At) -> Result<()> {
        let site = &self.0.site;
        let Ok(item) = site.view().lookup(at.dir, &at.name) else { return Ok(()) };
        let compressed = |(name, value): (&Vec<u8>, &Vec<u8>)| name.len() + lz4_flex::compress(value).len();
        let bytes = item.attrs.xattr_bytes();
        let stored_bytes = bytes.min(item.attrs.xattrs.iter().map(compressed).sum());
        site.admit_rewrite(caller.uid, bytes, stored_bytes).await.map_err(Cause::errno)
    }

    /// The site takes a file that has just been saved for half-written until its release. If it left its name before
    /// that, and the save that follows were broken off, an older version would come back.
    async fn outwait_release_of(&self, at: &At) {
        let item = self.0.site.view().lookup(at.dir, &at.name).ok();
        // A file that has only one version is as likely a temporary one, and has no older.
        let item = item.filter(|item| item.seen.version != item.seen.object.0);
        if let Some(file) = item.and_then(|item| self.0.files.get(item.ino)) {
            file.outwait_release().await;
        }
    }

    fn has_just_closed(&self, caller: Caller, at: &At) -> bool {
        let (file, now) = (self.0.site.view().lookup(at.dir, &at.name), self.0.site.stopwatch());
        file.is_ok_and(|file| self.0.writers.lock().has_just_closed(file.ino, caller.thread, now))
    }

    fn at(&self, caller: Caller, dir: Ino, name: &[u8]) -> Result<At> {
        Ok(At { dir, name: Name::new(self.name_from(caller, name)).map_err(Cause::errno)? })
    }

    fn address(&self, at: &At) -> Address {
        Address::new(&self.0.site.view(), at)
    }
}
