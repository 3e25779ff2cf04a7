//! The requests that open, read and close a file.

use std::ffi::OsStr;

use fuser::{
    FileHandle, FopenFlags, INodeNo, LockOwner, Mode, OpenFlags, ReplyCreate, ReplyData, ReplyEmpty,
    ReplyOpen, Request,
};

use super::adapter::Adapter;
use super::annex;
use super::calls::Nature::{Change, Irrevocable, Paging, Query};
use super::convert::{self, attr, bytes, caller, errno, maker};
use super::node_ids::{HIDDEN_THREAD, ino};
use super::replies::{GENERATION, Reply, TTL, done};
use crate::{Access, Errno, HandleId, Opened, Result};

/// The handle of each file that is opened but not to be read, as for the gate. No other has this number.
const BLIND_HANDLE: FileHandle = FileHandle(0);

impl Adapter {
    pub fn create_file(
        &self,
        req: &Request,
        parent: INodeNo,
        name: &OsStr,
        (mode, umask): (Mode, Mode),
        (flags, drop_set_id): (OpenFlags, bool),
        reply: ReplyCreate,
    ) {
        if self.is_annexed(parent, name) {
            return reply.fail(Errno::ROFS);
        }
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

    pub fn open_file(
        &self,
        req: &Request,
        id: INodeNo,
        flags: OpenFlags,
        drop_set_id: bool,
        reply: ReplyOpen,
    ) {
        if self.gate.has_thread(req.pid()) {
            return self.calls.answer_now(|| open_blind(reply));
        }
        let (fs, caller, access) = (self.fs.clone(), caller(req), convert::access(flags, drop_set_id));
        if annex::has(id) {
            return self.open_in_annex(req, id, access, reply);
        }
        // The kernel keeps no name, so an open by name follows its own lookup.
        let by_name =
            req.pid() == HIDDEN_THREAD || self.cache.just_found.lock().remove(&req.pid()) == Some(ino(id));
        let access = Access { by_descriptor: !by_name, ..access };
        let work = async move {
            match fs.open(caller, ino(id), access).await {
                // An NFS server opens each file that it lists, and one refusal would fail the whole listing.
                Err(Errno::ACCESS)
                    if !access.write && !access.truncate && fs.acts_for_workstations(caller) =>
                {
                    Ok(None)
                }
                opened => opened.map(Some),
            }
        };
        // Dropped when interrupted, or it would go on to truncate a file for a caller that has left.
        self.run(req, Query, work, reply, move |reply, opened| {
            let Some(opened) = opened else { return open_blind(reply) };
            let flags = convert::open_flags(&opened, access);
            reply.opened(FileHandle(opened.handle.0), flags)
        })
    }

    pub fn read_file(
        &self,
        req: &Request,
        (id, fh): (INodeNo, FileHandle),
        (offset, size): (u64, u32),
        owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        if annex::has(id) {
            return self.read_in_annex(req, fh, offset, size, reply);
        } else if fh == BLIND_HANDLE {
            return reply.fail(Errno::ACCESS);
        }
        let (fs, handle, caller) = (self.fs.clone(), HandleId(fh.0), caller(req));
        let (cache, pulse) = (self.cache.clone(), self.pulse.clone());
        // The kernel names an owner only for a read or write that bypasses its cache.
        let work = async move {
            match owner {
                Some(_) => cache.once_storable(ino(id), fs.read(handle, offset, size as usize)).await,
                None => {
                    let pages = fs.read_pages_for(caller, handle, offset, size as usize).await;
                    pulse.before_paging(ino(id)).await;
                    pages
                }
            }
        };
        let nature = if owner.is_some() { Query } else { Paging };
        self.run(req, nature, work, reply, move |reply, data| reply.data(&data))
    }

    pub fn close_file(
        &self,
        req: &Request,
        id: INodeNo,
        fh: FileHandle,
        owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        if annex::has(id) {
            return reply.ok();
        }
        // The gate also borrows programs' descriptors.
        if fh == BLIND_HANDLE || self.gate.has_thread(req.pid()) {
            return self.calls.answer_now(|| reply.ok());
        }
        let (fs, caller) = (self.fs.clone(), caller(req));
        let work = async move { fs.close_descriptor(caller.thread, HandleId(fh.0), owner.0).await };
        self.run(req, Irrevocable, work, reply, done)
    }

    pub fn release_file(&self, req: &Request, id: INodeNo, fh: FileHandle, reply: ReplyEmpty) {
        if annex::has(id) {
            self.fs.0.annex.release(HandleId(fh.0));
            return reply.ok();
        }
        if fh == BLIND_HANDLE {
            return self.calls.answer_now(|| reply.ok());
        }
        let fs = self.fs.clone();
        let work = async move { fs.release_descriptor(HandleId(fh.0)).await };
        self.run(req, Irrevocable, work, reply, done)
    }

    /// Closes a handle that the kernel never heard of, because its open was interrupted.
    fn discard(&self) -> impl FnOnce(Opened) + Send + 'static {
        let fs = self.fs.clone();
        move |opened| drop(tokio::spawn(async move { fs.release(opened.handle).await }))
    }
}

fn open_blind(reply: ReplyOpen) {
    let how = FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
    reply.opened(BLIND_HANDLE, how)
}
