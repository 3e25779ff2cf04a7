//! Translates each FUSE request into one call on the [`FileSystem`], and decides nothing.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::{
    FallocateFlags, FileAttr, FileHandle, FileType, FopenFlags, Generation, INodeNo, InitFlags, KernelConfig,
    LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData,
    ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyLock, ReplyLseek, ReplyOpen, ReplyStatfs, ReplyWrite,
    ReplyXattr, Request, RequestId, SecurityContext, SetAttr, Whence, WriteFlags, XattrFlags,
};
use hawser_model::{Body, Kind, MAX_NAME_BYTES, Time};
use hawser_site::{Family, Found};
use hawser_tree::{Ino, RenameMode};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::cache::{KernelCache, PROBE_XATTR};
use super::calls::Nature::{Change, Irrevocable, LockWait, Paging, Query};
use super::calls::{Calls, Nature};
use super::convert::{self, attr, bytes, caller, errno, maker};
use super::node_ids::{Answer, BY_NUMBER, Directories, HIDDEN_THREAD, Outcome, Place, ino};
use crate::locks::directories::DirectoryLocks;
use crate::samba::long_names::LongNames;
use crate::{
    Access, Caller, Edit, Errno, FileSystem, Gate, HandleId, LockRequest, Metadata, Opened, Result, Seek,
};

/// The timeout of every name and attribute in the tree: see [`KernelCache`].
const TTL: Duration = Duration::ZERO;
const FOR_EVER: Duration = Duration::from_secs(1 << 24);
/// A site never reuses an inode number.
const GENERATION: Generation = Generation(0);
/// The handle of each file that the kernel opens for the gate, which never reads it. No other has this number.
const GATES_HANDLE: FileHandle = FileHandle(0);
const BLOCK_BYTES: u32 = 4096;
/// The most reads ahead, write-backs and releases in progress at once.
const MAX_BACKGROUND: u16 = 1024;

/// Without these the mount would give wrong answers. Linux has had them all since 5.11.
const REQUIRED: InitFlags = InitFlags::FUSE_POSIX_LOCKS
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_POSIX_ACL)
    .union(InitFlags::FUSE_DONT_MASK)
    .union(InitFlags::FUSE_ATOMIC_O_TRUNC)
    .union(InitFlags::FUSE_AUTO_INVAL_DATA)
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2);
const WELCOME: InitFlags = InitFlags::FUSE_PARALLEL_DIROPS
    .union(InitFlags::FUSE_HAS_SYNCFS)
    .union(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);

pub(super) struct Adapter {
    pub fs: FileSystem,
    pub calls: Calls,
    pub cache: Arc<KernelCache>,
    pub directories: Arc<Mutex<Directories>>,
    pub long_names: Arc<Mutex<LongNames>>,
    pub directory_locks: Arc<DirectoryLocks>,
    pub ended: watch::Sender<bool>,
    pub gate: Arc<Gate>,
    /// The gate has been put up, or cannot be.
    pub guarded: watch::Receiver<bool>,
}

/// A reply that can carry an error instead, as all of fuser's can.
trait Reply: Send + 'static {
    fn fail(self, error: Errno);
}

macro_rules! replies {
    { $($type:ty),* } => {
        $(impl Reply for $type {
            fn fail(self, error: Errno) {
                self.error(errno(error))
            }
        })*
    };
}

replies! {
    ReplyAttr, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyLock, ReplyLseek,
    ReplyOpen, ReplyWrite, ReplyXattr
}

impl Adapter {
    /// Runs `work`, and if it succeeds has `answer` make the reply.
    fn run<T: Send + 'static, R: Reply>(
        &self,
        req: &Request,
        nature: Nature,
        work: impl Future<Output = Result<T>> + Send + 'static,
        reply: R,
        answer: impl FnOnce(R, T) + Send + 'static,
    ) {
        self.calls.run(req, nature, work, drop, move |result| match result {
            Ok(value) => answer(reply, value),
            Err(error) => reply.fail(error),
        })
    }

    fn make(
        &self,
        req: &Request,
        parent: INodeNo,
        name: &OsStr,
        body: Result<Body>,
        (mode, umask): (u16, Mode),
        reply: ReplyEntry,
    ) {
        let (fs, caller, name) = (self.fs.clone(), maker(req, umask), bytes(name));
        let (cache, place) = (self.cache.clone(), (parent, name.clone()));
        let work = async move { fs.make(caller, ino(parent), &name, body?, mode).await };
        self.run(req, Change, work, reply, move |reply, made| introduce(reply, &cache, caller, place, &made))
    }

    /// What a `rename` or `rmdir` must fit. At its second try it goes ahead even if the directory to be `removed` has moved away
    /// again, which then costs that directory its id.
    fn found(&self, caller: Caller, checked: Vec<Ino>, removed: Option<INodeNo>) -> Found {
        let is_last_try = self.directories.lock().is_second_try(caller.thread);
        Found { checked, removed: removed.filter(|_| !is_last_try).map(ino) }
    }

    /// Runs a `rename` or `rmdir`, with what the kernel will do to the directories that it found if that succeeds.
    fn change_names<const N: usize>(
        &self,
        req: &Request,
        work: impl Future<Output = Result<()>> + Send + 'static,
        target: Place,
        outcomes: [(Answer, Outcome); N],
        reply: ReplyEmpty,
    ) {
        let (directories, cache, thread) = (self.directories.clone(), self.cache.clone(), req.pid());
        self.calls.run(req, Change, work, drop, move |result| {
            for (found, outcome) in &outcomes {
                directories.lock().end_change(found, result.map_or(Outcome::Unchanged, |()| *outcome));
            }
            if result == Err(Errno::STALE) {
                directories.lock().note_refusal(thread, target);
            }
            match result {
                Ok(()) => reply.ok(),
                Err(error) => reply.fail(error),
            }
            // The site may have done something else with them.
            outcomes.iter().flat_map(|(found, _)| found.ids()).for_each(|id| cache.follow_move(ino(id)));
        })
    }

    /// The kernel decides as it opens a file whether its reads go through the gate. Each open begins with a lookup.
    fn gate_is_up(&self) -> impl Future<Output = ()> + Send + 'static {
        let waiting = (!*self.guarded.borrow()).then(|| self.guarded.clone());
        async {
            if let Some(mut guarded) = waiting {
                drop(guarded.wait_for(|guarded| *guarded).await);
            }
        }
    }

    /// Closes a handle that the kernel never heard of, because its open was interrupted.
    fn discard(&self) -> impl FnOnce(Opened) + Send + 'static {
        let fs = self.fs.clone();
        move |opened| drop(tokio::spawn(async move { fs.release(opened.handle).await }))
    }

    fn lock(
        &self,
        req: &Request,
        id: INodeNo,
        lock: LockRequest,
        kind: LockType,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        let Some(mode) = convert::lock_mode(kind) else {
            let fs = self.fs.clone();
            let work = async move { fs.unlock(lock).await };
            return self.run(req, Change, work, reply, done);
        };
        let cache = self.cache.clone();
        let drop_cache_and_answer = move |reply: ReplyEmpty| {
            // It waits for reads and write-backs in progress, so not on a thread that serves those.
            drop(tokio::task::spawn_blocking(move || match cache.drop_pages(id) {
                Ok(()) => reply.ok(),
                Err(error) => reply.error(error.into()),
            }))
        };
        let fs = self.fs.clone();
        let work = async move { fs.lock(lock, mode, wait).await };
        self.run(req, if wait { LockWait } else { Query }, work, reply, move |reply, changed| {
            if changed { drop_cache_and_answer(reply) } else { reply.ok() }
        })
    }
}

fn done(reply: ReplyEmpty, (): ()) {
    reply.ok()
}

/// Introduces an inode to the kernel. Here, and only here, the inode number is the node id.
fn introduce(reply: ReplyEntry, cache: &KernelCache, by: Caller, place: Place, metadata: &Metadata) {
    let directories = &cache.mover.directories;
    if metadata.kind != Kind::Directory {
        directories.lock().found_none(by.thread, place);
        cache.note_lookup(metadata.ino);
        cache.just_found.lock().insert(by.thread, metadata.ino);
        return reply.entry(&TTL, &attr(metadata), GENERATION);
    }
    let (id, is_new) = directories.lock().found(by.thread, place, metadata.ino);
    cache.note_lookup(ino(id));
    reply.entry(&TTL, &FileAttr { ino: id, ..attr(metadata) }, GENERATION);
    directories.lock().sent(by.thread, id);
    // It may have moved since it was found.
    if is_new {
        cache.follow_move(metadata.ino);
    }
}

/// The directory in which the [`KernelCache`] looks inodes up.
fn by_number() -> FileAttr {
    let (uid, time) = (rustix::process::geteuid().as_raw(), Time::default());
    let (ino, kind, [atime, mtime, ctime]) = (Ino(BY_NUMBER.0), Kind::Directory, [time; 3]);
    attr(&Metadata { ino, kind, size: 0, mode: 0o100, uid, gid: 0, atime, mtime, ctime, linked: true })
}

fn attributes(reply: ReplyAttr, metadata: Metadata) {
    reply.attr(&TTL, &attr(&metadata))
}

fn answer_xattr(value: &[u8], room: u32, reply: ReplyXattr) {
    match room {
        0 => reply.size(value.len() as u32),
        _ if value.len() > room as usize => reply.error(fuser::Errno::ERANGE),
        _ => reply.data(value),
    }
}

impl fuser::Filesystem for Adapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let too_old =
            |missing| io::Error::other(format!("the kernel lacks {missing:?}; use Linux 5.11 or later"));
        config.add_capabilities(REQUIRED | (WELCOME & config.capabilities())).map_err(too_old)?;
        // The kernel would send all parts of a long append at once, and they would be staged in any order.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
        let can_bypass = config.capabilities().contains(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);
        self.fs.0.can_bypass.store(can_bypass, Ordering::Relaxed);
        if !config.capabilities().contains(InitFlags::FUSE_HAS_SYNCFS) {
            tracing::info!("this kernel does not pass syncfs on to the mount, so only fsync hastens a save");
        }
        config.set_max_background(MAX_BACKGROUND).expect("any limit but zero is taken");
        Ok(())
    }

    fn destroy(&self) {
        self.ended.send_replace(true);
    }

    fn interrupt(&self, _: &Request, id: RequestId) -> Result<(), fuser::Errno> {
        if self.calls.interrupt(id) { Ok(()) } else { Err(fuser::Errno::EAGAIN) }
    }

    fn lookup(&self, req: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (fs, caller, name) = (self.fs.clone(), caller(req), bytes(name));
        if parent == INodeNo::ROOT && self.cache.is_secret(&name) {
            return reply.entry(&FOR_EVER, &by_number(), GENERATION);
        }
        let (cache, gate_is_up) = (self.cache.clone(), self.gate_is_up());
        if parent == BY_NUMBER {
            let number = str::from_utf8(&name).ok().and_then(|name| name.parse().ok());
            let kernel = cache.clone();
            let work = async move { cache.answer_refresh(Ino(number.ok_or(Errno::NOENT)?)).await };
            return self.run(req, Query, work, reply, move |reply, file| {
                kernel.note_lookup(file.ino);
                reply.entry(&TTL, &attr(&file), GENERATION)
            });
        }
        let (kernel, place) = (self.cache.clone(), (parent, name.clone()));
        let work = async move {
            gate_is_up.await;
            let found = fs.lookup_for(Some(caller), ino(parent), &name).await?;
            cache.up_to_date(found.ino).await;
            Ok(found)
        };
        let (long_names, arrived) = (self.long_names.clone(), Instant::now());
        self.calls.run(req, Query, work, drop, move |found: Result<Metadata>| {
            match found {
                Ok(metadata) => introduce(reply, &kernel, caller, place.clone(), &metadata),
                Err(error) => {
                    long_names.lock().note_miss(caller.thread, ino(parent), &place.1);
                    kernel.mover.directories.lock().found_none(caller.thread, place.clone());
                    reply.fail(error)
                }
            }
            kernel.vacated.note_answer(caller.thread, &place, arrived, found.ok().map(|it| it.ino));
        })
    }

    fn forget(&self, _: &Request, id: INodeNo, lookups: u64) {
        self.directories.lock().forget(id, lookups);
        self.fs.0.nameless.lock().forget(ino(id), lookups);
    }

    fn getattr(&self, req: &Request, id: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        if id == BY_NUMBER {
            return reply.attr(&FOR_EVER, &by_number());
        }
        let (directories, thread) = (self.directories.clone(), req.pid());
        directories.lock().heard_from(thread);
        let is_stale = directories.lock().is_stale(id);
        let (fs, cache, caller) = (self.fs.clone(), self.cache.clone(), caller(req));
        let work = async move {
            let metadata = fs.metadata(ino(id)).await?;
            // The kernel asks this before each step from a directory.
            if is_stale && metadata.linked {
                directories.lock().note_refusal(thread, (id, Vec::new()));
                return Err(Errno::STALE);
            }
            cache.up_to_date(ino(id)).await;
            Ok(fs.metadata_for(caller, metadata))
        };
        self.run(req, Query, work, reply, attributes)
    }

    fn setattr(
        &self,
        req: &Request,
        id: INodeNo,
        changes: SetAttr,
        fh: Option<FileHandle>,
        drop_set_id: bool,
        reply: ReplyAttr,
    ) {
        let (caller, changes) = (caller(req), convert::changes(&changes, drop_set_id));
        let handle = fh.map(|fh| HandleId(fh.0));
        let fs = self.fs.clone();
        fs.note_no_write_under_way(ino(id));
        let work = async move { fs.set_metadata(caller, ino(id), handle, changes).await };
        self.run(req, Change, work, reply, attributes)
    }

    fn readlink(&self, req: &Request, id: INodeNo, reply: ReplyData) {
        let (fs, caller) = (self.fs.clone(), caller(req));
        let work = async move { fs.read_link(caller, ino(id)).await };
        self.run(req, Query, work, reply, move |reply, target| reply.data(&target))
    }

    fn mknod(
        &self,
        req: &Request,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        umask: Mode,
        device: u32,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        self.make(req, parent, name, convert::body(kind, device), (mode.bits(), umask), reply)
    }

    fn mkdir(
        &self,
        req: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        umask: Mode,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        self.make(req, parent, name, Ok(Body::Directory), (mode.bits(), umask), reply)
    }

    fn symlink(
        &self,
        req: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        self.make(
            req,
            parent,
            name,
            Ok(Body::Symlink(bytes(target.as_os_str()))),
            (0o777, Mode::empty()),
            reply,
        )
    }

    fn unlink(&self, req: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (fs, caller, name) = (self.fs.clone(), caller(req), bytes(name));
        let work = async move { fs.unlink(caller, ino(parent), &name).await };
        self.run(req, Change, work, reply, done)
    }

    fn rmdir(&self, req: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (fs, caller, name) = (self.fs.clone(), caller(req), bytes(name));
        let target = (parent, name.clone());
        let removed = self.directories.lock().begin_change(caller.thread, &target);
        let found = self.found(caller, Vec::new(), removed.id);
        let work = async move { fs.remove_dir_checked(caller, ino(parent), &name, Some(found)).await };
        self.change_names(req, work, target, [(removed, Outcome::Removed)], reply)
    }

    fn rename(
        &self,
        req: &Request,
        parent: INodeNo,
        name: &OsStr,
        to: INodeNo,
        to_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let mode = match flags {
            _ if flags.is_empty() => RenameMode::Replace,
            RenameFlags::RENAME_NOREPLACE => RenameMode::NoReplace,
            RenameFlags::RENAME_EXCHANGE => RenameMode::Exchange,
            _ => return reply.error(fuser::Errno::EINVAL),
        };
        let (fs, caller) = (self.fs.clone(), caller(req));
        let (from, to) = ((parent, bytes(name)), (to, bytes(to_name)));
        // If both are one name, the last answer was for the target.
        let [displaced, moved] =
            [&to, &from].map(|at| self.directories.lock().begin_change(caller.thread, at));
        let is_exchange = mode == RenameMode::Exchange;
        let checked = [moved.id, displaced.id.filter(|_| is_exchange)];
        let checked = checked.into_iter().flatten().map(ino).collect();
        let found = self.found(caller, checked, displaced.id.filter(|_| !is_exchange));
        let target = to.clone();
        let outcome = if is_exchange { Outcome::MovedTo(from.0) } else { Outcome::Removed };
        let leaving = [(&from, moved.id), (&to, displaced.id.filter(|_| is_exchange))];
        let leaving =
            leaving.map(|(place, id)| Some(self.cache.vacated.begin_rename(caller.thread, place, ino(id?))));
        let outcomes = [(moved, Outcome::MovedTo(to.0)), (displaced, outcome)];
        let work = async move {
            let _leaving = leaving;
            fs.rename_checked(caller, (ino(from.0), &from.1), (ino(to.0), &to.1), mode, Some(found)).await
        };
        self.change_names(req, work, target, outcomes, reply)
    }

    /// `EPERM` is how Linux says that a file system has no hard links. Git then renames instead.
    fn link(&self, _: &Request, _: INodeNo, _: INodeNo, _: &OsStr, reply: ReplyEntry) {
        reply.error(fuser::Errno::EPERM)
    }

    fn create(
        &self,
        req: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        umask: Mode,
        flags: OpenFlags,
        drop_set_id: bool,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyCreate,
    ) {
        let (fs, caller, name) = (self.fs.clone(), maker(req, umask), bytes(name));
        let access = convert::access(flags, drop_set_id);
        let work = async move {
            match flags.0 & libc::O_EXCL {
                0 => fs.create_or_open(caller, ino(parent), &name, mode.bits(), access).await,
                _ => fs.create(caller, ino(parent), &name, mode.bits(), access).await,
            }
        };
        let cache = self.cache.clone();
        let answer = move |result: Result<Opened>| match result {
            Ok(opened) => {
                cache.note_lookup(opened.metadata.ino);
                let (handle, flags) = (FileHandle(opened.handle.0), convert::open_flags(&opened, access));
                reply.created(&TTL, &attr(&opened.metadata), GENERATION, handle, flags)
            }
            Err(error) => reply.error(errno(error)),
        };
        self.calls.run(req, Change, work, self.discard(), answer)
    }

    fn open(&self, req: &Request, id: INodeNo, flags: OpenFlags, drop_set_id: bool, reply: ReplyOpen) {
        if self.gate.has_thread(req.pid()) {
            let untouched = FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_KEEP_CACHE;
            return reply.opened(GATES_HANDLE, untouched | FopenFlags::FOPEN_NOFLUSH);
        }
        let (fs, caller, access) = (self.fs.clone(), caller(req), convert::access(flags, drop_set_id));
        // The kernel keeps no name, so an open by name follows its own lookup.
        let by_name =
            req.pid() == HIDDEN_THREAD || self.cache.just_found.lock().remove(&req.pid()) == Some(ino(id));
        let access = Access { by_descriptor: !by_name, ..access };
        let work = async move { fs.open(caller, ino(id), access).await };
        // Dropped when interrupted, or it would go on to truncate a file for a caller that has left.
        self.run(req, Query, work, reply, move |reply, opened| {
            reply.opened(FileHandle(opened.handle.0), convert::open_flags(&opened, access))
        })
    }

    fn read(
        &self,
        req: &Request,
        _: INodeNo,
        fh: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let (fs, handle, caller) = (self.fs.clone(), HandleId(fh.0), caller(req));
        // The kernel names an owner only for a read or write that bypasses its cache.
        let work = async move {
            match owner {
                Some(_) => fs.read(handle, offset, size as usize).await,
                None => fs.read_pages_for(caller, handle, offset, size as usize).await,
            }
        };
        let nature = if owner.is_some() { Query } else { Paging };
        self.run(req, nature, work, reply, move |reply, data| reply.data(&data))
    }

    fn write(
        &self,
        req: &Request,
        _: INodeNo,
        fh: FileHandle,
        offset: u64,
        data: &[u8],
        how: WriteFlags,
        flags: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (len, data) = (data.len() as u32, Bytes::copy_from_slice(data));
        let append = flags.0 & libc::O_APPEND != 0 && !how.contains(WriteFlags::FUSE_WRITE_CACHE);
        let edit = if append { Edit::Append(data) } else { Edit::Write { offset, data } };
        let drop_set_id = how.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID);
        // For `O_SYNC` the kernel follows a write with an `fsync`, but only one that it has cached.
        let sync = owner.is_some() && flags.0 & libc::O_DSYNC != 0;
        let (fs, caller, handle) = (self.fs.clone(), caller(req), HandleId(fh.0));
        let work = async move {
            if how.contains(WriteFlags::FUSE_WRITE_CACHE) {
                fs.write_back(handle, edit).await?;
                return if sync { fs.sync(handle).await } else { Ok(()) };
            }
            fs.write_as(caller, handle);
            fs.write_part(caller, handle, offset, edit, drop_set_id, sync).await
        };
        self.run(req, Irrevocable, work, reply, move |reply, ()| reply.written(len))
    }

    fn fallocate(
        &self,
        req: &Request,
        _: INodeNo,
        fh: FileHandle,
        offset: u64,
        len: u64,
        how: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let (caller, range) = (caller(req), offset..offset + len);
        let keep_size = how.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE);
        let zero =
            how.intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE);
        let fs = self.fs.clone();
        let work = async move { fs.allocate(caller, HandleId(fh.0), range, zero, keep_size).await };
        self.run(req, Change, work, reply, done)
    }

    fn lseek(
        &self,
        req: &Request,
        _: INodeNo,
        fh: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        let seek = if whence == Whence::Data { Seek::Data } else { Seek::Hole };
        let fs = self.fs.clone();
        let work = async move { fs.seek(HandleId(fh.0), offset, seek).await };
        self.run(req, Query, work, reply, move |reply, found| reply.offset(found))
    }

    fn flush(&self, req: &Request, _: INodeNo, fh: FileHandle, owner: LockOwner, reply: ReplyEmpty) {
        // The gate also borrows programs' descriptors.
        if fh == GATES_HANDLE || self.gate.has_thread(req.pid()) {
            return reply.ok();
        }
        let (fs, thread) = (self.fs.clone(), req.pid());
        let work = async move { fs.close_by(Some(thread), HandleId(fh.0), owner.0).await };
        self.run(req, Irrevocable, work, reply, done)
    }

    fn fsync(&self, req: &Request, id: INodeNo, fh: FileHandle, _data_only: bool, reply: ReplyEmpty) {
        let fs = self.fs.clone();
        fs.note_no_write_under_way(ino(id));
        let work = async move { fs.sync(HandleId(fh.0)).await };
        self.run(req, Change, work, reply, done)
    }

    fn syncfs(&self, req: &Request, _: INodeNo, reply: ReplyEmpty) {
        let fs = self.fs.clone();
        self.run(req, Query, async move { fs.save_all().await }, reply, done)
    }

    fn release(
        &self,
        req: &Request,
        _: INodeNo,
        fh: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        if fh == GATES_HANDLE {
            return reply.ok();
        }
        let fs = self.fs.clone();
        let work = async move { fs.release(HandleId(fh.0)).await };
        self.run(req, Irrevocable, work, reply, done)
    }

    fn opendir(&self, req: &Request, id: INodeNo, flags: OpenFlags, reply: ReplyOpen) {
        let asks_in_vain = self.long_names.lock().is_about_to_ask(req.pid(), ino(id), flags.0);
        if asks_in_vain && self.fs.is_samba(caller(req)) {
            return reply.fail(Errno::OPNOTSUPP);
        }
        let (dir, handle) = (ino(id), self.fs.open_dir(ino(id)));
        if flags.0 & libc::O_DIRECTORY != 0 || !self.fs.has_neighbours() {
            return reply.opened(FileHandle(handle.0), FopenFlags::empty());
        }
        let (locks, caller) = (self.directory_locks.clone(), caller(req));
        let work = async move {
            locks.opened(caller, dir, handle).await;
            Ok(())
        };
        let (fs, locks) = (self.fs.clone(), self.directory_locks.clone());
        self.calls.run(req, Query, work, drop, move |opened| match opened {
            Ok(()) => reply.opened(FileHandle(handle.0), FopenFlags::empty()),
            Err(error) => {
                locks.released(dir, handle);
                fs.release_dir(handle);
                reply.fail(error)
            }
        })
    }

    fn readdir(&self, req: &Request, _: INodeNo, fh: FileHandle, offset: u64, reply: ReplyDirectory) {
        let (fs, caller) = (self.fs.clone(), caller(req));
        let work = async move { Ok((fs.read_dir(caller, HandleId(fh.0), offset).await?, fs)) };
        self.run(req, Query, work, reply, move |mut reply, (page, fs)| {
            for (next, item) in page.items() {
                if reply.add(
                    INodeNo(item.ino.0),
                    next,
                    convert::file_type(item.kind),
                    OsStr::from_bytes(&fs.name_for(caller, &item.name)),
                ) {
                    break;
                }
            }
            reply.ok()
        })
    }

    fn releasedir(&self, _: &Request, id: INodeNo, fh: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.directory_locks.released(ino(id), HandleId(fh.0));
        self.fs.release_dir(HandleId(fh.0));
        reply.ok()
    }

    /// Every change to a directory was durable when it returned, but for a new file, which is so with its first save.
    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok()
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        match self.fs.space() {
            Ok(space) => {
                let (total, free) =
                    (space.total_bytes / u64::from(BLOCK_BYTES), space.free_bytes / u64::from(BLOCK_BYTES));
                // There is no limit on files but space, so say that one fits in each block.
                reply.statfs(total, free, free, total, free, BLOCK_BYTES, MAX_NAME_BYTES as u32, BLOCK_BYTES)
            }
            Err(error) => reply.error(errno(error)),
        }
    }

    fn getxattr(&self, req: &Request, id: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        let (fs, name) = (self.fs.clone(), bytes(name));
        let work = async move { fs.xattr(ino(id), &name).await };
        self.run(req, Query, work, reply, move |reply, value| answer_xattr(&value, room, reply))
    }

    fn listxattr(&self, req: &Request, id: INodeNo, room: u32, reply: ReplyXattr) {
        let (fs, caller) = (self.fs.clone(), caller(req));
        let work = async move { fs.xattr_names(caller, ino(id)).await };
        self.run(req, Query, work, reply, move |reply, names| answer_xattr(&names, room, reply))
    }

    fn setxattr(
        &self,
        req: &Request,
        id: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
        _: u32,
        drop_set_gid: bool,
        reply: ReplyEmpty,
    ) {
        let (caller, name, value) = (caller(req), bytes(name), value.to_vec());
        let must_exist = (!flags.is_empty()).then(|| flags.contains(XattrFlags::XATTR_REPLACE));
        let fs = self.fs.clone();
        let work = async move {
            // The kernel asks for that only with an access list.
            match drop_set_gid {
                true => fs.set_acl(caller, ino(id), name, Some(value), true).await,
                false => fs.set_xattr(caller, ino(id), name, Some(value), must_exist).await,
            }
        };
        self.run(req, Change, work, reply, done)
    }

    fn removexattr(&self, req: &Request, id: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (fs, caller, name) = (self.fs.clone(), caller(req), bytes(name));
        if name == PROBE_XATTR.as_bytes() {
            let work = async move {
                fs.answer_probe(ino(id)).await;
                Err(Errno::NODATA)
            };
            return self.run(req, Query, work, reply, done);
        }
        let work = async move { fs.set_xattr(caller, ino(id), name, None, Some(true)).await };
        self.run(req, Change, work, reply, done)
    }

    fn getlk(
        &self,
        req: &Request,
        _: INodeNo,
        fh: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        kind: LockType,
        reply: ReplyLock,
    ) {
        let lock = LockRequest {
            handle: HandleId(fh.0),
            family: Family::Posix,
            owner: owner.0,
            pid: 0,
            range: start..=end,
        };
        let mode = convert::lock_mode(kind).ok_or(Errno::INVAL);
        let fs = self.fs.clone();
        let work = async move { fs.test_lock(lock, mode?).await };
        self.run(req, Query, work, reply, move |reply, held| match held {
            Some(held) => {
                reply.locked(*held.range.start(), *held.range.end(), convert::lock_type(held.mode), held.pid)
            }
            None => reply.locked(start, end, LockType::Unlock, 0),
        })
    }

    fn setlk(
        &self,
        req: &Request,
        id: INodeNo,
        fh: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        kind: LockType,
        pid: u32,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        let lock = LockRequest {
            handle: HandleId(fh.0),
            family: Family::Posix,
            owner: owner.0,
            pid,
            range: start..=end,
        };
        self.lock(req, id, lock, kind, wait, reply)
    }

    fn flock(
        &self,
        req: &Request,
        id: INodeNo,
        fh: FileHandle,
        _: LockOwner,
        kind: LockType,
        pid: u32,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        let lock = LockRequest {
            handle: HandleId(fh.0),
            family: Family::Flock,
            // The kernel's name for the owner is soon used again.
            owner: fh.0,
            pid,
            range: 0..=u64::MAX,
        };
        self.lock(req, id, lock, kind, wait, reply)
    }
}
