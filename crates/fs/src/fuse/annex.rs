//! The requests about inodes in the [annex](crate::annex), where a node id is just the inode number.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use fuser::{
    FileHandle, FopenFlags, INodeNo, ReplyAttr, ReplyData, ReplyDirectory, ReplyEntry, ReplyLseek, ReplyOpen,
    ReplyXattr, Request, Whence,
};
use hawser_model::Kind;

use super::adapter::Adapter;
use super::calls::Nature::{Paging, Query};
use super::convert::{attr, caller, file_type};
use super::node_ids::ino;
use super::replies::{GENERATION, Reply, TTL, answer_xattr};
use crate::annex::{Opened, is_in_annex};
use crate::{Access, Errno, HandleId};

/// What a listing gives for a name that has no number until it is looked up.
const UNKNOWN_NUMBER: INodeNo = INodeNo(0xffff_ffff);

/// The past stays as it is. Names in it are not kept, since each lookup checks the present too.
const KEPT_FOR: Duration = Duration::from_secs(1);

pub(super) fn has(id: INodeNo) -> bool {
    is_in_annex(ino(id))
}

impl Adapter {
    /// Whether a name is in the annex or is its own, and so cannot be made, moved or removed.
    pub fn is_annexed(&self, parent: INodeNo, name: &OsStr) -> bool {
        has(parent) || self.fs.names_annex(ino(parent), name.as_bytes())
    }

    pub fn find_in_annex(&self, req: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (fs, caller) = (self.fs.clone(), caller(req));
        // The rights that things have now could not be checked.
        if fs.acts_for_workstations(caller) {
            return reply.fail(Errno::ACCESS);
        }
        let name = fs.name_from(caller, name.as_bytes()).into_owned();
        let work = async move { fs.0.annex.lookup(caller, ino(parent), &name).await };
        let is_public = self.fs.0.annex.is_public(ino(parent));
        self.run(req, Query, work, reply, move |reply, found| {
            let term = if is_public && found.kind == Kind::Directory { KEPT_FOR } else { TTL };
            reply.entry_with_ttls(&KEPT_FOR, &term, &attr(&found), GENERATION)
        })
    }

    pub fn examine_in_annex(&self, id: INodeNo, reply: ReplyAttr) {
        match self.fs.0.annex.metadata(ino(id)) {
            Ok(metadata) => reply.attr(&KEPT_FOR, &attr(&metadata)),
            Err(error) => reply.fail(error),
        }
    }

    pub fn open_in_annex(&self, req: &Request, id: INodeNo, access: Access, reply: ReplyOpen) {
        if access.write || access.truncate {
            return reply.fail(Errno::ROFS);
        }
        let (fs, caller) = (self.fs.clone(), caller(req));
        let work = async move { fs.0.annex.open(caller, ino(id)).await };
        self.run(req, Query, work, reply, |reply, it| reply.opened(FileHandle(it.0), FopenFlags::empty()))
    }

    pub fn read_in_annex(&self, req: &Request, fh: FileHandle, offset: u64, size: u32, reply: ReplyData) {
        let fs = self.fs.clone();
        let work = async move { fs.0.annex.read(HandleId(fh.0), offset, size as usize).await };
        self.run(req, Paging, work, reply, |reply, data| reply.data(&data))
    }

    pub fn read_link_in_annex(&self, req: &Request, id: INodeNo, reply: ReplyData) {
        let (fs, caller) = (self.fs.clone(), caller(req));
        let work = async move { fs.0.annex.read_link(caller, ino(id)).await };
        self.run(req, Query, work, reply, |reply, target| reply.data(&target))
    }

    /// Its files have no holes.
    pub fn seek_in_annex(&self, id: INodeNo, offset: u64, whence: Whence, reply: ReplyLseek) {
        match self.fs.0.annex.metadata(ino(id)) {
            Ok(file) if offset < file.size => {
                reply.offset(if whence == Whence::Data { offset } else { file.size })
            }
            _ => reply.fail(Errno::NXIO),
        }
    }

    pub fn list_in_annex(&self, req: &Request, fh: FileHandle, offset: u64, mut reply: ReplyDirectory) {
        let opened = self.fs.0.annex.opened(HandleId(fh.0));
        let Ok(Opened::Names(names)) = opened.as_deref() else { return reply.fail(Errno::BADF) };
        let dots = [".", ".."].map(|name| (name.into(), Kind::Directory));
        for (index, (name, kind)) in dots.iter().chain(names).enumerate().skip(offset as usize) {
            let name = self.fs.name_for(caller(req), name);
            if reply.add(UNKNOWN_NUMBER, index as u64 + 1, file_type(*kind), OsStr::from_bytes(&name)) {
                break;
            }
        }
        reply.ok()
    }

    /// One attribute's value, or the names of all.
    pub fn xattr_in_annex(
        &self,
        req: &Request,
        id: INodeNo,
        name: Option<Vec<u8>>,
        room: u32,
        reply: ReplyXattr,
    ) {
        let (fs, caller) = (self.fs.clone(), caller(req));
        let work = async move {
            match name {
                Some(name) => fs.0.annex.xattr(caller, ino(id), &name).await,
                None => fs.0.annex.xattr_names(caller, ino(id)),
            }
        };
        self.run(req, Query, work, reply, move |reply, value| answer_xattr(&value, room, reply))
    }
}
