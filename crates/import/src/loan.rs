//! Root's right to read a source, lent to a node that runs as another user.
//!
//! The command line reaches and opens each thing for the node, and passes it the descriptor. So the right ends with the command.
//!
//! Invariant: whatever the node asks, it gets only what is at or beneath the source, and only for reading.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, ErrorKind, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use hawser_model::codec;
use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::handle::Handle;

/// More than any name takes.
const MAX_QUESTION_BYTES: u32 = 4096;

/// Names one of the lender's handles.
pub(crate) type Ticket = u64;

/// Each stands for the [`Handle`]'s method of that name.
#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    Top,
    Child(Ticket, Vec<u8>),
    Open(Ticket),
    Names(Ticket),
    Xattrs(Ticket),
    IdsAbove(Ticket),
    /// This one has no answer.
    Drop(Ticket),
}

/// The encoded value, or an error's number and text.
type Answer = Result<Vec<u8>, (Option<i32>, String)>;

/// The node's end.
pub struct Loan {
    channel: Mutex<UnixStream>,
    has_ended: AtomicBool,
}

impl Loan {
    /// Takes what [`lend`] has sent over `stream`.
    pub fn receive(stream: impl AsFd) -> io::Result<Self> {
        let channel = receive_byte(stream)?.ok_or_else(|| io::Error::other("no descriptor has come"))?;
        Ok(Self { channel: Mutex::new(channel.into()), has_ended: false.into() })
    }

    pub(crate) fn ask<T: DeserializeOwned>(&self, question: &Question) -> io::Result<(T, Option<File>)> {
        let channel = self.channel.lock().expect("nothing panics with it");
        let exchange = || {
            write_frame(&channel, question)?;
            let file = receive_byte(&*channel)?.map(File::from);
            io::Result::Ok((read_frame::<Answer>(&channel, u32::MAX)?, file))
        };
        match exchange().inspect_err(|_| self.has_ended.store(true, Ordering::Relaxed))? {
            (Ok(value), file) => Ok((codec::decode(&value).map_err(io::Error::other)?, file)),
            (Err((Some(number), _)), _) => Err(io::Error::from_raw_os_error(number)),
            (Err((None, text)), _) => Err(io::Error::other(text)),
        }
    }

    pub(crate) fn give_back(&self, ticket: Ticket) {
        _ = write_frame(&self.channel.lock().expect("nothing panics with it"), &Question::Drop(ticket));
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.has_ended.load(Ordering::Relaxed)
    }
}

/// Sends a [`Loan`] of `source` over `stream`, and answers for it in the background until the node lets go.
pub fn lend(source: &Path, stream: &UnixStream) -> io::Result<()> {
    let (top, (ours, theirs)) = (Handle::resolve(source, None)?, UnixStream::pair()?);
    send_byte(stream, Some(theirs.as_fd()))?;
    std::thread::spawn(move || Lender { top, handles: HashMap::new(), issued: 0 }.answer_all(&ours));
    Ok(())
}

struct Lender {
    top: Handle,
    handles: HashMap<Ticket, Handle>,
    issued: Ticket,
}

impl Lender {
    fn answer_all(mut self, channel: &UnixStream) -> io::Result<()> {
        loop {
            let question = read_frame(channel, MAX_QUESTION_BYTES)?;
            if let Question::Drop(ticket) = question {
                self.handles.remove(&ticket);
                continue;
            }
            let (answer, file): (Answer, _) = match self.answer(question) {
                Ok((value, file)) => (Ok(value), file),
                Err(error) => (Err((error.raw_os_error(), error.to_string())), None),
            };
            send_byte(channel, file.as_ref().map(AsFd::as_fd))?;
            write_frame(channel, &answer)?;
        }
    }

    fn answer(&mut self, question: Question) -> io::Result<(Vec<u8>, Option<File>)> {
        let handle = |ticket| self.handles.get(&ticket).ok_or(ErrorKind::InvalidInput);
        let reached = match question {
            Question::Top => self.top.child(OsStr::new("."))?,
            Question::Child(_, name) if name == b".." || name.contains(&b'/') => {
                return Err(ErrorKind::InvalidInput.into());
            }
            Question::Child(ticket, _) if handle(ticket)?.id().0 != self.top.id().0 => {
                return Err(ErrorKind::CrossesDevices.into());
            }
            Question::Child(ticket, name) => handle(ticket)?.child(OsStr::from_bytes(&name))?,
            Question::Open(ticket) if handle(ticket)?.stat.is_file() => {
                return Ok((codec::encode(&()), Some(handle(ticket)?.open()?)));
            }
            Question::Open(_) | Question::Drop(_) => return Err(ErrorKind::InvalidInput.into()),
            Question::Names(ticket) if handle(ticket)?.stat.is_dir() => {
                return Ok((codec::encode(&handle(ticket)?.names()?), None));
            }
            Question::Names(_) => return Err(ErrorKind::NotADirectory.into()),
            Question::Xattrs(ticket) => return Ok((codec::encode(&handle(ticket)?.xattrs()?), None)),
            Question::IdsAbove(ticket) => return Ok((codec::encode(&handle(ticket)?.ids_above()?), None)),
        };
        let file = reached.duplicate()?;
        self.issued += 1;
        self.handles.insert(self.issued, reached);
        Ok((codec::encode(&self.issued), Some(file)))
    }
}

fn write_frame(mut channel: &UnixStream, value: &impl Serialize) -> io::Result<()> {
    let bytes = codec::encode(value);
    let length = u32::try_from(bytes.len()).map_err(io::Error::other)?;
    channel.write_all(&[&length.to_be_bytes()[..], &bytes].concat())
}

fn read_frame<T: DeserializeOwned>(mut channel: &UnixStream, most_bytes: u32) -> io::Result<T> {
    let mut length = [0; 4];
    channel.read_exact(&mut length)?;
    let mut bytes = vec![0; u32::from_be_bytes(length).min(most_bytes) as usize];
    channel.read_exact(&mut bytes)?;
    codec::decode(&bytes).map_err(io::Error::other)
}

/// A descriptor cannot be sent without a byte.
fn send_byte(channel: &UnixStream, file: Option<BorrowedFd>) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(file.as_slice()));
    retry_on_intr(|| sendmsg(channel, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL))?;
    Ok(())
}

fn receive_byte(channel: impl AsFd) -> io::Result<Option<OwnedFd>> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let (mut control, flags) = (RecvAncillaryBuffer::new(&mut space), RecvFlags::CMSG_CLOEXEC);
    if retry_on_intr(|| recvmsg(&channel, &mut [IoSliceMut::new(&mut [0])], &mut control, flags))?.bytes == 0
    {
        return Err(io::Error::other("the command has ended"));
    }
    Ok(control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut files) => files.next(),
        _ => None,
    }))
}

#[test]
fn a_loan_reaches_nothing_outside_its_source() {
    let dir = tempfile::tempdir().unwrap();
    let (source, secret) = (dir.path().join("source"), dir.path().join("secret"));
    std::fs::create_dir(&source).unwrap();
    std::fs::write(source.join("file"), "lent").unwrap();
    std::fs::write(&secret, "kept").unwrap();
    std::os::unix::fs::symlink(&secret, source.join("link")).unwrap();
    std::os::unix::fs::symlink(dir.path(), source.join("up")).unwrap();
    let (ours, theirs) = UnixStream::pair().unwrap();
    lend(&source, &ours).unwrap();
    let top = Handle::resolve(&secret, Some(Loan::receive(theirs).unwrap())).unwrap();
    let child = |name: &str| top.child(OsStr::new(name));
    assert_eq!(io::read_to_string(child("file").unwrap().open().unwrap()).unwrap(), "lent");
    assert_eq!(child("none").err().unwrap().kind(), ErrorKind::NotFound);
    assert!(["..", "../secret", secret.to_str().unwrap()].iter().all(|name| child(name).is_err()));
    assert!(child("link").unwrap().open().is_err());
    let up = child("up").unwrap();
    assert!(up.names().is_err() && up.child(OsStr::new("secret")).is_err());
}
