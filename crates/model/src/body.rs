//! What a version holds.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The longest target of a symbolic link.
pub const MAX_SYMLINK_BYTES: usize = 4095;

/// A hash that names a file's bytes. Equal bytes have equal ids, however they were written.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ContentId(pub [u8; 32]);

crate::id::formatted_as!(ContentId, |id| "{}", &blake3::Hash::from_bytes(id.0).to_hex()[..16]);

/// The bytes of a regular file, by name. They travel apart from the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Content {
    /// Names the bytes.
    pub id: ContentId,
    /// Their length.
    pub size: u64,
}

impl Content {
    /// No bytes. Every site has them, so an empty file is never incoming.
    pub const EMPTY: Self = Self { id: ContentId([0; 32]), size: 0 };
}

/// A file that is only a name: the kernel supplies its behaviour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Special {
    /// A named pipe.
    Fifo,
    /// A Unix socket.
    Socket,
    /// A character device, with its number.
    CharDevice(u32),
    /// A block device, with its number.
    BlockDevice(u32),
}

/// What a version holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Body {
    /// A directory. What is in it is recorded with the children.
    Directory,
    /// A regular file.
    File(Content),
    /// A symbolic link, with its target.
    Symlink(Vec<u8>),
    /// A pipe, socket or device.
    Special(Special),
}

/// What a listing needs to know of a [`Body`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// A directory.
    Directory,
    /// A regular file.
    File,
    /// A symbolic link.
    Symlink,
    /// A pipe, socket or device.
    Special(Special),
}

impl Body {
    /// The kind of thing that this is.
    pub fn kind(&self) -> Kind {
        match self {
            Self::Directory => Kind::Directory,
            Self::File(_) => Kind::File,
            Self::Symlink(_) => Kind::Symlink,
            Self::Special(special) => Kind::Special(*special),
        }
    }

    /// Whether this is a directory.
    pub fn is_directory(&self) -> bool {
        *self == Self::Directory
    }

    /// The bytes that a site needs, beyond the log, before it can show this.
    pub fn bytes_apart(&self) -> Option<Content> {
        match self {
            Self::File(content) if content.size > 0 => Some(*content),
            _ => None,
        }
    }
}
