//! The requests about extended attributes. The node's own threads use two names as signals.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use fuser::{INodeNo, ReplyEmpty, ReplyXattr, Request, XattrFlags};

use super::adapter::Adapter;
use super::annex;
use super::cache::PROBE_XATTR;
use super::calls::Nature::{Change, Query};
use super::convert::{bytes, caller};
use super::node_ids::ino;
use super::replies::{Reply, answer_xattr, done};
use crate::Errno;
use crate::samba::socket::HOME_XATTR;

impl Adapter {
    pub fn get_xattr(&self, req: &Request, id: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        if annex::has(id) {
            return self.xattr_in_annex(req, id, Some(bytes(name)), room, reply);
        }
        let (fs, name) = (self.fs.clone(), bytes(name));
        if name == HOME_XATTR {
            return answer_xattr(self.data_dir.as_os_str().as_bytes(), room, reply);
        }
        let work = async move { fs.xattr(ino(id), &name).await };
        self.run(req, Query, work, reply, move |reply, value| answer_xattr(&value, room, reply))
    }

    pub fn list_xattrs(&self, req: &Request, id: INodeNo, room: u32, reply: ReplyXattr) {
        if annex::has(id) {
            return self.xattr_in_annex(req, id, None, room, reply);
        }
        let (fs, caller) = (self.fs.clone(), caller(req));
        let work = async move { fs.xattr_names(caller, ino(id)).await };
        self.run(req, Query, work, reply, move |reply, names| answer_xattr(&names, room, reply))
    }

    pub fn set_xattr(
        &self,
        req: &Request,
        id: INodeNo,
        (name, value): (&OsStr, &[u8]),
        flags: XattrFlags,
        drop_set_gid: bool,
        reply: ReplyEmpty,
    ) {
        if annex::has(id) {
            return reply.fail(Errno::ROFS);
        }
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

    pub fn remove_xattr(&self, req: &Request, id: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        if annex::has(id) {
            return reply.fail(Errno::ROFS);
        }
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
}
