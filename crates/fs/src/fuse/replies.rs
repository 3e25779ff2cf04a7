//! The answers that several requests share.

use std::time::Duration;

use fuser::{
    Generation, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyLock,
    ReplyLseek, ReplyOpen, ReplyWrite, ReplyXattr,
};

use super::convert::{attr, errno};
use crate::{Errno, Metadata};

/// The timeout of every name and attribute.
pub(super) const TTL: Duration = Duration::ZERO;
/// A site never reuses an inode number.
pub(super) const GENERATION: Generation = Generation(0);

/// A reply that can carry an error instead, as all of fuser's can.
pub(super) trait Reply: Send + 'static {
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
    ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyLock, ReplyLseek,
    ReplyOpen, ReplyWrite, ReplyXattr
}

pub(super) fn done(reply: ReplyEmpty, (): ()) {
    reply.ok()
}

pub(super) fn attributes(reply: ReplyAttr, metadata: Metadata) {
    reply.attr(&TTL, &attr(&metadata))
}

pub(super) fn answer_xattr(value: &[u8], room: u32, reply: ReplyXattr) {
    match room {
        0 => reply.size(value.len() as u32),
        _ if value.len() > room as usize => reply.error(fuser::Errno::ERANGE),
        _ => reply.data(value),
    }
}
