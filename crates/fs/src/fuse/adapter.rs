//! Translates each FUSE request into one call on the [`FileSystem`], and decides nothing.

use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use fuser::{
    FallocateFlags, FileHandle, FileType, INodeNo, InitFlags, KernelConfig, LockOwner, LockType, Mode,
    OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry,
    ReplyLock, ReplyLseek, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr, Request, RequestId,
    SecurityContext, SetAttr, Whence, WriteFlags, XattrFlags,
};
use hawser_model::{Body, MAX_NAME_BYTES};
use hawser_site::Family;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::annex;
use super::cache::KernelCache;
use super::calls::Nature::{Change, Query, Write};
use super::calls::begin_call;
use super::calls::{Calls, Nature};
use super::convert::{self, bytes, caller, errno};
use super::detours::DetourLinks;
use super::handshake;
use super::node_ids::{Directories, ino};
use super::pulse::Pulse;
use super::replies::{Reply, attributes, done};
use crate::locks::directories::DirectoryLocks;
use crate::{Access, Edit, Errno, FileSystem, Gate, HandleId, LockRequest, Result, Seek};

const BLOCK_BYTES: u32 = 4096;

pub(super) struct Adapter {
    pub fs: FileSystem,
    pub calls: Calls,
    pub cache: Arc<KernelCache>,
    pub directories: Arc<Mutex<Directories>>,
    pub detour_links: Arc<Mutex<DetourLinks>>,
    pub data_dir: PathBuf,
    pub directory_locks: Arc<DirectoryLocks>,
    pub ended: watch::Sender<bool>,
    pub gate: Arc<Gate>,
    pub pulse: Arc<Pulse>,
    /// The gate has been put up, or cannot be.
    pub guarded: watch::Receiver<bool>,
    /// What the kernel has offered, as far as the node wants it.
    pub agreed: Arc<OnceLock<InitFlags>>,
}

impl Adapter {
    /// Runs `work`, and if it succeeds has `answer` make the reply.
    pub fn run<T: Send + 'static, R: Reply>(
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
}

impl fuser::Filesystem for Adapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        handshake::agree(&self.fs, config).map(|flags| _ = self.agreed.set(flags))
    }

    fn destroy(&self) {
        self.ended.send_replace(true);
    }

    fn interrupt(&self, _: &Request, id: RequestId) -> Result<(), fuser::Errno> {
        if self.calls.interrupt(id) { Ok(()) } else { Err(fuser::Errno::EAGAIN) }
    }

    fn lookup(&self, req: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        begin_call("lookup", ino(parent));
        if self.is_annexed(parent, name) {
            return self.find_in_annex(req, parent, name, reply);
        }
        self.find(req, parent, name, reply)
    }

    fn forget(&self, _: &Request, id: INodeNo, lookups: u64) {
        if annex::has(id) {
            return self.fs.0.annex.forget(ino(id), lookups);
        }
        self.detour_links.lock().forget(id, lookups);
        self.directories.lock().forget(id, lookups);
        self.fs.0.nameless.lock().forget(ino(id), lookups);
    }

    fn getattr(&self, req: &Request, id: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        begin_call("getattr", ino(id));
        if annex::has(id) {
            return self.examine_in_annex(id, reply);
        }
        self.examine(req, id, reply)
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
        begin_call("setattr", ino(id));
        if annex::has(id) {
            return reply.fail(Errno::ROFS);
        }
        let (caller, changes) = (caller(req), convert::changes(&changes, drop_set_id));
        let handle = fh.map(|fh| HandleId(fh.0));
        let fs = self.fs.clone();
        fs.note_no_write_under_way(ino(id));
        let work = async move { fs.set_metadata(caller, ino(id), handle, changes).await };
        self.run(req, Change, work, reply, attributes)
    }

    fn readlink(&self, req: &Request, id: INodeNo, reply: ReplyData) {
        begin_call("readlink", ino(id));
        if annex::has(id) {
            return self.read_link_in_annex(req, id, reply);
        }
        let detour = self.detour_links.lock().target(id);
        if let Some(target) = detour {
            return self.calls.answer_now(|| reply.data(target.as_bytes()));
        }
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
        begin_call("mknod", ino(parent));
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
        begin_call("mkdir", ino(parent));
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
        begin_call("symlink", ino(parent));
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
        begin_call("unlink", ino(parent));
        if self.is_annexed(parent, name) {
            return reply.fail(Errno::ROFS);
        }
        let (fs, caller, name) = (self.fs.clone(), caller(req), bytes(name));
        let work = async move { fs.unlink(caller, ino(parent), &name).await };
        self.run(req, Change, work, reply, done)
    }

    fn rmdir(&self, req: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        begin_call("rmdir", ino(parent));
        if self.is_annexed(parent, name) {
            return reply.fail(Errno::ROFS);
        }
        self.remove_dir(req, parent, name, reply)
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
        begin_call("rename", ino(parent));
        if self.is_annexed(parent, name) || self.is_annexed(to, to_name) {
            return reply.fail(Errno::ROFS);
        }
        self.move_name(req, (parent, bytes(name)), (to, bytes(to_name)), flags, reply)
    }

    /// `EPERM` is how Linux says that a file system has no hard links. Git then renames instead.
    fn link(&self, _: &Request, _: INodeNo, _: INodeNo, _: &OsStr, reply: ReplyEntry) {
        self.calls.answer_now(|| reply.error(fuser::Errno::EPERM))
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
        begin_call("create", ino(parent));
        self.create_file(req, parent, name, (mode, umask), (flags, drop_set_id), reply)
    }

    fn open(&self, req: &Request, id: INodeNo, flags: OpenFlags, drop_set_id: bool, reply: ReplyOpen) {
        begin_call("open", ino(id));
        self.open_file(req, id, flags, drop_set_id, reply)
    }

    fn read(
        &self,
        req: &Request,
        id: INodeNo,
        fh: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        begin_call("read", ino(id));
        self.read_file(req, (id, fh), (offset, size), owner, reply)
    }

    fn write(
        &self,
        req: &Request,
        id: INodeNo,
        fh: FileHandle,
        offset: u64,
        data: &[u8],
        how: WriteFlags,
        flags: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        begin_call("write", ino(id));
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
        self.run(req, Write { appends: append }, work, reply, move |reply, ()| reply.written(len))
    }

    fn fallocate(
        &self,
        req: &Request,
        id: INodeNo,
        fh: FileHandle,
        offset: u64,
        len: u64,
        how: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        begin_call("fallocate", ino(id));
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
        id: INodeNo,
        fh: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        begin_call("lseek", ino(id));
        if annex::has(id) {
            return self.seek_in_annex(id, offset, whence, reply);
        }
        let seek = if whence == Whence::Data { Seek::Data } else { Seek::Hole };
        let (fs, cache) = (self.fs.clone(), self.cache.clone());
        let work = async move { cache.once_storable(ino(id), fs.seek(HandleId(fh.0), offset, seek)).await };
        self.run(req, Query, work, reply, move |reply, found| reply.offset(found))
    }

    fn flush(&self, req: &Request, id: INodeNo, fh: FileHandle, owner: LockOwner, reply: ReplyEmpty) {
        begin_call("flush", ino(id));
        self.close_file(req, id, fh, owner, reply)
    }

    fn fsync(&self, req: &Request, id: INodeNo, fh: FileHandle, _data_only: bool, reply: ReplyEmpty) {
        begin_call("fsync", ino(id));
        if annex::has(id) {
            return reply.ok();
        }
        let (fs, user) = (self.fs.clone(), caller(req).uid);
        fs.note_no_write_under_way(ino(id));
        let work = async move { fs.sync_descriptor(user, HandleId(fh.0)).await };
        self.run(req, Change, work, reply, done)
    }

    fn syncfs(&self, req: &Request, id: INodeNo, reply: ReplyEmpty) {
        begin_call("syncfs", ino(id));
        let fs = self.fs.clone();
        self.run(req, Query, async move { fs.save_all().await }, reply, done)
    }

    fn release(
        &self,
        req: &Request,
        id: INodeNo,
        fh: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        begin_call("release", ino(id));
        self.release_file(req, id, fh, reply)
    }

    fn opendir(&self, req: &Request, id: INodeNo, flags: OpenFlags, reply: ReplyOpen) {
        begin_call("opendir", ino(id));
        if annex::has(id) {
            return self.open_in_annex(req, id, Access::default(), reply);
        }
        self.open_dir(req, id, flags, reply)
    }

    fn readdir(&self, req: &Request, id: INodeNo, fh: FileHandle, offset: u64, reply: ReplyDirectory) {
        begin_call("readdir", ino(id));
        if annex::has(id) {
            return self.list_in_annex(req, fh, offset, reply);
        }
        self.list(req, fh, offset, reply)
    }

    fn releasedir(&self, _: &Request, id: INodeNo, fh: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        if annex::has(id) {
            self.fs.0.annex.release(HandleId(fh.0));
            return reply.ok();
        }
        self.directory_locks.released(ino(id), HandleId(fh.0));
        self.fs.release_dir(HandleId(fh.0));
        self.calls.answer_now(|| reply.ok())
    }

    /// Every change to a directory was durable when it returned, but for a new file, which is so with its first save.
    fn fsyncdir(&self, req: &Request, id: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        begin_call("fsyncdir", ino(id));
        if annex::has(id) {
            return reply.ok();
        }
        let (fs, caller) = (self.fs.clone(), caller(req));
        self.run(req, Change, async move { fs.sync_dir(caller, ino(id)).await }, reply, done)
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
        begin_call("getxattr", ino(id));
        self.get_xattr(req, id, name, room, reply)
    }

    fn listxattr(&self, req: &Request, id: INodeNo, room: u32, reply: ReplyXattr) {
        begin_call("listxattr", ino(id));
        self.list_xattrs(req, id, room, reply)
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
        begin_call("setxattr", ino(id));
        self.set_xattr(req, id, (name, value), flags, drop_set_gid, reply)
    }

    fn removexattr(&self, req: &Request, id: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        begin_call("removexattr", ino(id));
        self.remove_xattr(req, id, name, reply)
    }

    fn getlk(
        &self,
        req: &Request,
        id: INodeNo,
        fh: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        kind: LockType,
        reply: ReplyLock,
    ) {
        begin_call("getlk", ino(id));
        let lock = LockRequest {
            handle: HandleId(fh.0),
            family: Family::Posix,
            owner: owner.0,
            pid: 0,
            range: start..=end,
        };
        self.test_lock(req, id, lock, kind, reply)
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
        begin_call("setlk", ino(id));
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
        begin_call("flock", ino(id));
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
