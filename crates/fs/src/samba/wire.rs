//! The messages between Samba's module, `samba/vfs_hawser.c`, and the node. The module asks, and waits for each answer.
//!
//! Invariant: a request has a bounded length, and one that is not exactly as described here is an error.
//!
//! | Bytes | A request, with numbers in little-endian order |
//! |---|---|
//! | 1, 1 | The verb, and its flags |
//! | 2 | The length of the text |
//! | 4 | The user for whom Samba is acting |
//! | 8 | The client's handle, by a number that the module gives it |
//! | 8 | A file's inode number, or 0 for none |
//! | 4, 4 | SMB's access mask and share mode |
//! | The rest | The text |
//!
//! An answer has two bytes for its kind, two for the length of a text, and that text. The node says only [one thing](Answer::HasNews) unasked.

use std::net::IpAddr;

use fuser::INodeNo;
use hawser_tree::Ino;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

use super::departures::Word;
use super::news::News;
use super::streams::folded;
use crate::fuse::node_ids::ino;

/// It is in the flags of a greeting. Raise it with any change to the messages.
const PROTOCOL: u8 = 2;
const HEAD_BYTES: usize = 32;
/// Enough for a name of 255 UTF-16 units.
const MAX_TEXT_BYTES: usize = 1024;

const OVERWRITES: u8 = 1;
const MAY_CREATE: u8 = 2;
const MUST_CREATE: u8 = 4;
/// The flag of a handle's end.
const DELETES: u8 = 1;
/// The flag that makes [`Request::Acts`] a [`Request::Reads`].
const READS: u8 = 1;

/// A client's computer. Windows keeps its id across connections, also if its address changes, but not across a reboot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Machine {
    /// 0 if the client has none.
    pub id: u64,
    pub address: Option<IpAddr>,
}

impl Machine {
    pub fn may_be(self, other: Self) -> bool {
        self.id != 0 && self.id == other.id || self.address == other.address
    }
}

/// What a client asks for in an open.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Wish {
    pub access: u32,
    pub share: u32,
    pub overwrites: bool,
    pub may_create: bool,
    pub must_create: bool,
    /// As in `:notes:$DATA`, or empty.
    pub stream: Vec<u8>,
}

impl Wish {
    /// `None` if it is for the file's own bytes.
    pub fn stream_name(&self) -> Option<&[u8]> {
        self.stream.split(|byte| *byte == b':').nth(1).filter(|name| !name.is_empty())
    }

    pub fn is_for_stream(&self, name: &[u8]) -> bool {
        self.stream_name().is_some_and(|own| folded(own) == folded(name))
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Request {
    /// The first request, and only that.
    Hello(Machine),
    /// Samba is about to open a file. After [`Answer::Later`] it asks again, or says [`Self::Gone`].
    Open { handle: u64, file: Option<Ino>, wish: Wish },
    /// That has worked, for this file and with this access. If it is refused, Samba closes it again.
    Opened { handle: u64, file: Ino, access: u32 },
    /// Samba is about to close the handle, because the client has, or unasked. If it `deletes`, the file goes with its last handle.
    /// [`Answer::No`] says that its stream could not be saved.
    Ended { handle: u64, word: Word, deletes: bool },
    /// It has done so, or the open has failed.
    Gone(u64),
    /// Samba is about to rename or delete this file, by a path that may lead to another by now.
    Means(Option<Ino>),
    /// How is this name spelt in this directory?
    Spell(Ino, Vec<u8>),
    /// Says who the user is. If Samba is about to set an attribute or write to a stream, it also says through which handle, which is otherwise 0.
    Acts(u64),
    /// The client is about to read this handle's stream from its start. The number of bytes is in place of the access mask.
    Reads { handle: u64, bytes: u32 },
    /// Samba is answering a search for this name, which this directory has in another Unicode form. It would not take that for a match.
    Seeks(Ino, Vec<u8>),
    /// What is the next change in a directory that the client has open? [`Answer::No`] if there is none.
    News,
    /// The client flushes this handle on a stream, of which the mount hears nothing. It is answered as a close is.
    Flushes(u64),
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Answer {
    Yes,
    Spelt(Vec<u8>),
    No,
    Later,
    /// Samba has to find out for itself.
    Unknown,
    /// Its text has eight bytes for the handle, four for SMB's action, four for the bits of SMB's filter that it matches, and the name.
    News(News),
    /// It is no answer, and may come before one. The module then asks for news until there is none.
    HasNews,
}

/// Why a connection is ended.
#[derive(Debug, thiserror::Error)]
pub(super) enum Fault {
    #[error("it has gone")]
    Gone(#[from] std::io::Error),
    #[error(
        "it speaks protocol {0}, and this node {PROTOCOL}. Install the same release of hawser-samba as of hawser"
    )]
    OtherProtocol(u8),
    #[error("{0}")]
    Broken(&'static str),
}

impl Request {
    /// The next request, and its user.
    pub async fn read(from: &mut (impl AsyncRead + Unpin)) -> Result<(u32, Self), Fault> {
        let mut head = [0; HEAD_BYTES];
        from.read_exact(&mut head).await?;
        let mut fields = &head[..];
        let (verb, flags, text_bytes) =
            (fields.read_u8().await?, fields.read_u8().await?, fields.read_u16_le().await?);
        let (user, handle, number) =
            (fields.read_u32_le().await?, fields.read_u64_le().await?, fields.read_u64_le().await?);
        let (access, share) = (fields.read_u32_le().await?, fields.read_u32_le().await?);
        if usize::from(text_bytes) > MAX_TEXT_BYTES {
            return Err(Fault::Broken("a request is too long"));
        }
        let mut text = vec![0; text_bytes.into()];
        from.read_exact(&mut text).await?;
        let file = (number != 0).then(|| ino(INodeNo(number)));
        let is_bare = flags == 0 && text.is_empty();
        let request = match (verb, file) {
            (1, _) if flags != PROTOCOL => return Err(Fault::OtherProtocol(flags)),
            (1, _) => {
                let address = str::from_utf8(&text).ok().and_then(|text| text.parse::<IpAddr>().ok());
                Self::Hello(Machine { id: number, address: address.map(|it| it.to_canonical()) })
            }
            (2, _) if flags & !(OVERWRITES | MAY_CREATE | MUST_CREATE) == 0 => {
                let [overwrites, may_create, must_create] =
                    [OVERWRITES, MAY_CREATE, MUST_CREATE].map(|it| flags & it != 0);
                Self::Open {
                    handle,
                    file,
                    wish: Wish { access, share, overwrites, may_create, must_create, stream: text },
                }
            }
            (3, Some(file)) if is_bare => Self::Opened { handle, file, access },
            (4 | 5, _) if flags & !DELETES == 0 && text.is_empty() => {
                let word = if verb == 4 { Word::Closed } else { Word::Dropped };
                Self::Ended { handle, word, deletes: flags == DELETES }
            }
            (6, _) if is_bare => Self::Gone(handle),
            (7, _) if is_bare => Self::Means(file),
            (8, Some(dir)) if flags == 0 => Self::Spell(dir, text),
            (9, _) if is_bare => Self::Acts(handle),
            (9, _) if flags == READS && text.is_empty() => Self::Reads { handle, bytes: access },
            (10, Some(dir)) if flags == 0 => Self::Seeks(dir, text),
            (11, _) if is_bare => Self::News,
            (12, _) if is_bare => Self::Flushes(handle),
            _ => return Err(Fault::Broken("a request is not in the protocol")),
        };
        Ok((user, request))
    }
}

impl Answer {
    pub fn encode(self) -> Vec<u8> {
        let (kind, text): (u16, Vec<u8>) = match self {
            Self::Yes => (0, Vec::new()),
            Self::Spelt(name) => (0, name),
            Self::News(News { handle, change, name }) => {
                let [action, filter] = change.action_and_filter().map(u32::to_le_bytes);
                (0, [&handle.to_le_bytes()[..], &action, &filter, &name].concat())
            }
            Self::No => (1, Vec::new()),
            Self::Later => (2, Vec::new()),
            Self::Unknown => (3, Vec::new()),
            Self::HasNews => (4, Vec::new()),
        };
        [&kind.to_le_bytes()[..], &(text.len() as u16).to_le_bytes(), &text].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn message(verb: u8, flags: u8, file: u64, text: &[u8]) -> Vec<u8> {
        let numbers =
            [&7001u32.to_le_bytes()[..], &5u64.to_le_bytes(), &file.to_le_bytes(), &[2, 0, 0, 0, 1, 0, 0, 0]];
        [&[verb, flags][..], &(text.len() as u16).to_le_bytes(), &numbers.concat(), text].concat()
    }

    async fn read(bytes: &[u8]) -> Result<(u32, Request), Fault> {
        Request::read(&mut &bytes[..]).await
    }

    #[tokio::test]
    async fn an_open_is_read_as_the_module_writes_it() {
        let wish = Wish {
            access: 2,
            share: 1,
            overwrites: true,
            may_create: false,
            must_create: false,
            stream: b":a:$DATA".into(),
        };
        let open = Request::Open { handle: 5, file: Some(Ino(9)), wish };
        assert_eq!(read(&message(2, OVERWRITES, 9, b":a:$DATA")).await.unwrap(), (7001, open));
    }

    #[tokio::test]
    async fn what_is_not_in_the_protocol_is_an_error() {
        let too_long = message(8, 0, 9, &[b'a'; MAX_TEXT_BYTES + 1]);
        let unknown = [message(0, 0, 9, b""), message(13, 0, 9, b""), message(2, 8, 9, b"")];
        for bytes in [too_long, message(3, 0, 0, b""), message(4, 0, 9, b"text")].iter().chain(&unknown) {
            assert!(matches!(read(bytes).await, Err(Fault::Broken(_))), "{:?}", &bytes[..4]);
        }
        assert!(matches!(read(&message(1, 1, 0, b"")).await, Err(Fault::OtherProtocol(1))));
        let whole = message(8, 0, 9, b"name");
        for cut in 0..whole.len() {
            assert!(matches!(read(&whole[..cut]).await, Err(Fault::Gone(_))));
        }
    }
}
