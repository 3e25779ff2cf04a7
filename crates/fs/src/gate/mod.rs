//! The *gate*: a second process, which stays root and ends with the node.
//!
//! It [stops the reads](reads) that the kernel would answer by itself. And for a node that has given up root, it
//! answers [inquiries](Inquiry) about the programs that use the mount, and runs the [errands](Errand) that the node's user may not.
//! It also has the [sentry], and the [stand-ins](stand_ins) for other nodes' locks.

mod alarm;
mod copies;
mod flock_starts;
mod powers;
mod reads;
pub(crate) mod sentry;
pub(crate) mod stand_ins;

use std::collections::HashMap;
use std::io::{self, BufReader, Read, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::{ChildStdin, Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;

use hawser_model::{Name, codec};
use hawser_tree::Ino;
use nix::sys::signal::{SigSet, Signal};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, StatxFlags, statx};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use self::reads::Reads;
use self::sentry::{Beat, Posts, Sentry};
use self::stand_ins::StandIns;
use crate::Errno;
use crate::callers::inquiry::Inquiry;
use crate::fuse::errands::{Errand, beneath};
use crate::fuse::risks::Finding;
use crate::locks::directories::Permit;

/// The major and minor number of a mount.
pub(crate) type Device = (u32, u32);

const MAX_MESSAGE_BYTES: usize = 1 << 24;

#[derive(Serialize, Deserialize)]
enum Request {
    /// The reply is `Vec<Finding>`.
    TryPowers,
    /// The reply is `Result<(), Finding>`.
    Guard {
        device: Device,
        may_bypass: bool,
    },
    /// The reply is `Result<(), String>`.
    StartSentry {
        device: Device,
        posts: Posts,
    },
    Beat(Beat),
    Inquire(Inquiry),
    /// The reply is `Result<bool, i32>`, with an error number.
    Run(Errand),
    /// The reply is `Option<Permit>`.
    Limit(Vec<Name>, Ino, Permit),
    /// The reply is `bool`.
    Ping {
        asks_mount: bool,
    },
}

/// Who waits for the reply to each request. `None` once the gate has ended.
type Askers = Mutex<Option<HashMap<u64, mpsc::Sender<Vec<u8>>>>>;

/// The gate, as the node has it.
#[derive(Debug)]
pub struct Gate {
    pid: u32,
    requests: Mutex<ChildStdin>,
    next_request: AtomicU64,
    askers: Arc<Askers>,
    /// It is closed when the gate ends.
    lives: watch::Receiver<()>,
}

impl Gate {
    /// Starts `program`, which must call [`keep_gate`].
    pub fn start(mut program: Command) -> io::Result<Self> {
        let program = program.current_dir("/").stdin(Stdio::piped()).stdout(Stdio::piped());
        // It is never waited for, so that no other process can get its number.
        let mut process = program.stderr(Stdio::null()).spawn()?;
        let (requests, replies) = process.stdin.take().zip(process.stdout.take()).expect("they are piped");
        let (askers, (life, lives)) = (Arc::new(Mutex::new(Some(HashMap::new()))), watch::channel(()));
        let (pid, requests, next_request) = (process.id(), requests.into(), 0.into());
        let gate = Self { pid, requests, next_request, askers: askers.clone(), lives };
        thread::Builder::new().spawn(move || {
            let (mut replies, _life) = (BufReader::new(replies), life);
            while let Ok((id, reply)) = receive(&mut replies) {
                let asker = askers.lock().as_mut().and_then(|askers| askers.remove(&id));
                drop(asker.map(|asker| asker.send(reply)));
            }
            askers.lock().take();
        })?;
        Ok(gate)
    }

    /// Resolves if its process ends, which it does only if it is killed.
    pub async fn ended(&self) {
        drop(self.lives.clone().changed().await);
    }

    /// Whether it runs and, if it `asks_mount`, a call that it makes there is answered. It blocks while either hangs.
    pub fn answers(&self, asks_mount: bool) -> bool {
        self.ask(&Request::Ping { asks_mount }) == Some(true)
    }

    /// What it cannot do on this machine. It blocks.
    pub(crate) fn shortcomings(&self) -> io::Result<Vec<Finding>> {
        self.ask(&Request::TryPowers).ok_or_else(|| io::Error::other("the gate has ended"))
    }

    /// On return it guards every file that is opened on the mount, whose device this is. `None` if it has ended. It blocks.
    pub(crate) fn guard(&self, device: Device, may_bypass: bool) -> Option<Result<(), Finding>> {
        self.ask(&Request::Guard { device, may_bypass })
    }

    /// See [`Sentry::start`]. It blocks.
    pub(crate) fn start_sentry(&self, device: Device, posts: Posts) -> Option<Result<(), String>> {
        self.ask(&Request::StartSentry { device, posts })
    }

    /// It blocks.
    pub(crate) fn beat(&self, beat: Beat) {
        self.ask::<()>(&Request::Beat(beat));
    }

    /// It blocks.
    pub(crate) fn inquire<T: DeserializeOwned>(&self, inquiry: Inquiry) -> Option<T> {
        self.ask(&Request::Inquire(inquiry))?
    }

    /// It blocks.
    pub(crate) fn run(&self, errand: Errand) -> io::Result<bool> {
        let reply = self.ask(&Request::Run(errand));
        reply.unwrap_or(Err(libc::EACCES)).map_err(io::Error::from_raw_os_error)
    }

    /// See [`StandIns::limit`]. It blocks.
    pub(crate) fn limit(&self, path: Vec<Name>, dir: Ino, permit: Permit) -> Option<Permit> {
        self.ask(&Request::Limit(path, dir, permit))?
    }

    #[expect(unsafe_code, reason = "no crate offers this call safely")]
    pub(crate) fn has_thread(&self, thread: u32) -> bool {
        // SAFETY: signal 0 is not sent. The kernel only looks for that thread in that process.
        let found = unsafe { libc::syscall(libc::SYS_tgkill, self.pid, thread, 0) };
        found == 0 || io::Error::last_os_error().raw_os_error() == Some(libc::EPERM)
    }

    fn ask<T: DeserializeOwned>(&self, request: &Request) -> Option<T> {
        let (id, (asker, reply)) = (self.next_request.fetch_add(1, Ordering::Relaxed), mpsc::channel());
        self.askers.lock().as_mut()?.insert(id, asker);
        send(&mut *self.requests.lock(), id, codec::encode(request)).ok()?;
        codec::decode(&reply.recv().ok()?).ok()
    }
}

/// The life of the gate's process.
pub fn keep_gate(mountpoint: &Path) -> io::Result<()> {
    // The signals that ask a node to stop may come to all of its processes.
    SigSet::from_iter([Signal::SIGHUP, Signal::SIGINT, Signal::SIGQUIT, Signal::SIGTERM]).thread_block()?;
    let duties = Arc::new(Duties { mountpoint: mountpoint.into(), ..Duties::default() });
    while let Ok((id, request)) = receive(&mut io::stdin().lock()) {
        let duties = duties.clone();
        let answer = move || {
            let reply = codec::decode(&request).map(|request| duties.answer(request)).unwrap_or_default();
            // It fails only if the node has ended.
            let _ = send(&mut io::stdout().lock(), id, reply);
        };
        // Any may wait for the node, and that for the reply to another.
        if thread::Builder::new().spawn(answer.clone()).is_err() {
            answer()
        }
    }
    duties.sentry.get().inspect(|sentry| sentry.end_connection());
    duties.reads.get().map_or(Ok(()), |reads| reads.drop_all_pages())
}

/// The gate, as its own process has it.
#[derive(Default)]
struct Duties {
    mountpoint: PathBuf,
    device: OnceLock<Device>,
    reads: OnceLock<Arc<Reads>>,
    sentry: OnceLock<Sentry>,
    stand_ins: StandIns,
}

impl Duties {
    fn answer(&self, request: Request) -> Vec<u8> {
        match request {
            Request::TryPowers => codec::encode(&powers::shortcomings()),
            Request::Guard { device, may_bypass } => {
                self.device.get_or_init(|| device);
                let guarding =
                    reads::guard(&self.mountpoint, device, may_bypass).map(|it| _ = self.reads.set(it));
                codec::encode(&guarding.map_err(|error| powers::unguarded(&error)))
            }
            Request::StartSentry { device, posts } => {
                let started = Sentry::start(device, posts).map(|it| _ = self.sentry.set(it));
                codec::encode(&started.map_err(|error| error.to_string()))
            }
            Request::Beat(beat) => {
                if let Some(sentry) = self.sentry.get() {
                    sentry.hear(beat)
                }
                codec::encode(&())
            }
            Request::Inquire(inquiry) => inquiry.answer(),
            Request::Run(errand) => {
                let found = errand.run(&self.mountpoint, None);
                codec::encode(&found.map_err(|error| error.raw_os_error().unwrap_or(libc::EIO)))
            }
            Request::Limit(path, dir, permit) => {
                let path = beneath(&self.mountpoint, &path);
                let limit = |device: &Device| self.stand_ins.limit(&path, *device, dir, permit).ok();
                codec::encode(&self.device.get().and_then(limit))
            }
            // The kernel never answers this call from its cache.
            Request::Ping { asks_mount } => {
                codec::encode(&(!asks_mount || rustix::fs::statfs(&self.mountpoint).is_ok()))
            }
        }
    }
}

fn send(to: &mut impl Write, id: u64, message: Vec<u8>) -> io::Result<()> {
    to.write_all(&[&id.to_ne_bytes()[..], &message.len().to_ne_bytes(), &message].concat())?;
    to.flush()
}

fn receive(from: &mut impl Read) -> io::Result<(u64, Vec<u8>)> {
    let (mut id, mut len) = ([0; size_of::<u64>()], [0; size_of::<usize>()]);
    from.read_exact(&mut id).and_then(|()| from.read_exact(&mut len))?;
    let len = Some(usize::from_ne_bytes(len)).filter(|len| *len <= MAX_MESSAGE_BYTES);
    let mut message = vec![0; len.ok_or(io::ErrorKind::InvalidData)?];
    from.read_exact(&mut message)?;
    Ok((u64::from_ne_bytes(id), message))
}

/// A file's device and inode number.
fn identity(from: impl AsFd, path: impl AsRef<Path>) -> Result<(Device, u64), Errno> {
    // With these flags the kernel asks no file system.
    let file = statx(from, path.as_ref(), AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
    Ok(((file.stx_dev_major, file.stx_dev_minor), file.stx_ino))
}
