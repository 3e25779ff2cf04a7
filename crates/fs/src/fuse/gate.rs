//! Makes `sendfile`, `splice` and `copy_file_range` ask the node first, as `read` does.
//!
//! The kernel answers those from its own pages and its own idea of the size, whatever a handle's flags say. A node
//! that is paused or cut off cannot withdraw them in time. But `fanotify` can stop every read of a file system
//! until a listener lets it pass. The *gate* is that listener: it lets such a call pass only after an `fstat`, which
//! the node answers once it has [brought the kernel up to date](super::cache).
//!
//! It is a process of its own, because it must stay root, and has work to do when the node has died.

use std::fs;
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::fanotify::{
    EventFFlags, Fanotify, FanotifyEvent, FanotifyResponse, InitFlags, MarkFlags, MaskFlags, Response,
};
use nix::sys::signal::{SigSet, Signal};
use parking_lot::Mutex;
use rustix::fs::{Advice, AtFlags, CWD, Mode, OFlags, Statx, StatxFlags, fadvise, statx};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::Errno;
use crate::system_call::SystemCall;

/// These come to the node by themselves, where a signal can end their wait.
const PLAIN_READS: [libc::c_long; 5] =
    [libc::SYS_read, libc::SYS_pread64, libc::SYS_readv, libc::SYS_preadv, libc::SYS_preadv2];

/// The kernel discards an answer if it has taken another meanwhile, which may be older.
const TRIES_TO_STAT: usize = 4;

/// `/proc` can wait for a process that is in `exec`.
const LONGEST_SEARCH: Duration = Duration::from_secs(5);

/// The gate, as the node has it. It ends when the node does.
#[derive(Debug)]
pub struct Gate {
    pub(super) pid: u32,
    process: Mutex<Child>,
}

impl Gate {
    /// Starts `program`, which must call [`keep_gate`]. It does nothing until the site has several nodes.
    pub fn start(mut program: Command) -> io::Result<Self> {
        let program = program.current_dir("/").stdin(Stdio::piped()).stdout(Stdio::piped());
        let process = program.stderr(Stdio::null()).spawn()?;
        Ok(Self { pid: process.id(), process: process.into() })
    }

    /// On return it guards every file that is opened on the mount, whose device this is. It blocks.
    pub(super) fn guard(&self, (major, minor): (u32, u32)) -> io::Result<()> {
        let (Child { stdin, stdout, .. }, mut complaint) = (&mut *self.process.lock(), String::new());
        writeln!(stdin.as_mut().expect("it is piped"), "{major}:{minor}")?;
        BufReader::new(stdout.as_mut().expect("it is piped")).read_line(&mut complaint)?;
        match complaint.as_str() {
            "\n" => Ok(()),
            "" => Err(io::Error::other("the gate's process has ended")),
            complaint => Err(io::Error::other(complaint.trim_end())),
        }
    }
}

/// The life of the gate's process.
pub fn keep_gate(mountpoint: &Path) -> io::Result<()> {
    // The signals that ask a node to stop may come to all of its processes.
    SigSet::from_iter([Signal::SIGHUP, Signal::SIGINT, Signal::SIGQUIT, Signal::SIGTERM]).thread_block()?;
    let Some(device) = io::stdin().lines().next().transpose()? else { return Ok(()) };
    let reads = listen(mountpoint, &device);
    writeln!(io::stdout(), "{}", reads.as_ref().err().map_or(String::new(), ToString::to_string))?;
    let reads = Arc::new(reads?);
    while let Some(events) = next_events(&reads) {
        events.into_iter().for_each(|event| handle(&reads, event));
    }
    // Calls go on waiting until this process ends, and must then find no pages.
    let (done, is_done) = mpsc::channel();
    thread::spawn(move || done.send(descriptors().filter_map(|it| drop_pages(it, &device).ok()).count()));
    is_done.recv_timeout(LONGEST_SEARCH).map(drop).map_err(io::Error::other)
}

fn listen(mountpoint: &Path, device: &str) -> io::Result<Fanotify> {
    let top = rustix::fs::open(mountpoint, OFlags::PATH, Mode::empty())?;
    let path = PathBuf::from(format!("/proc/self/fd/{}", top.as_raw_fd()));
    if !is_on(&path, device) {
        return Err(io::Error::other(format!("{} is no longer the mount", mountpoint.display())));
    }
    let how = InitFlags::FAN_CLASS_CONTENT
        | InitFlags::FAN_NONBLOCK
        | InitFlags::FAN_REPORT_TID
        | InitFlags::FAN_UNLIMITED_QUEUE;
    let reads = Fanotify::init(how, EventFFlags::O_RDONLY | EventFFlags::O_LARGEFILE)?;
    let whole = MarkFlags::FAN_MARK_ADD | MarkFlags::FAN_MARK_FILESYSTEM;
    reads.mark(whole, MaskFlags::FAN_ACCESS_PERM, CWD, Some(&path))?;
    Ok(reads)
}

/// The kernel opens each event's file for the gate, so this waits while the node is paused. `None` once it has ended.
fn next_events(reads: &Fanotify) -> Option<Vec<FanotifyEvent>> {
    let node = io::stdin();
    let mut sources = [node.as_fd(), reads.as_fd()].map(|source| PollFd::new(source, PollFlags::POLLIN));
    let _ = poll(&mut sources, PollTimeout::NONE);
    if sources[0].any() != Some(false) {
        return None;
    }
    match reads.read_events() {
        Err(nix::Error::ENOTCONN | nix::Error::ECONNABORTED) => None,
        events => Some(events.unwrap_or_default()),
    }
}

/// Lets the call pass, at once or on a thread that can wait for the node.
fn handle(reads: &Arc<Fanotify>, event: FanotifyEvent) {
    let is_plain = |call: Option<SystemCall>| call.is_some_and(|call| PLAIN_READS.contains(&call.number));
    let answer = |reads: &Fanotify, file: BorrowedFd, response| {
        // It fails only if the caller has been killed.
        let _ = reads.write_response(FanotifyResponse::new(file, response));
    };
    let (Some(file), caller) = (event.fd(), event.pid() as u32) else { return };
    if is_plain(SystemCall::of_sleeping(caller)) {
        return answer(reads, file, Response::FAN_ALLOW);
    }
    let shared = Arc::new((reads.clone(), event));
    let later = shared.clone();
    let ask_first = move || {
        let (reads, file) = (&later.0, later.1.fd().expect("it had one"));
        let may_pass = is_plain(SystemCall::of(caller)) || catch_up(file).is_ok();
        answer(reads, file, if may_pass { Response::FAN_ALLOW } else { Response::FAN_DENY })
    };
    if thread::Builder::new().spawn(ask_first.clone()).is_err() {
        ask_first()
    }
}

/// Leaves the kernel with nothing of the file that is older than this call.
fn catch_up(file: BorrowedFd) -> Result<(), Errno> {
    let size = |how| statx(file, "", AtFlags::EMPTY_PATH | how, StatxFlags::SIZE).map(|it| it.stx_size);
    for _ in 0..TRIES_TO_STAT {
        match size(AtFlags::STATX_FORCE_SYNC) {
            Ok(answer) if answer == size(AtFlags::STATX_DONT_SYNC)? => break,
            Ok(_) => {}
            // The call then meets that error itself.
            Err(_) => return fadvise(file, 0, None, Advice::DontNeed),
        }
    }
    Ok(())
}

/// Every descriptor of every process.
fn descriptors() -> impl Iterator<Item = (i32, i32)> {
    fn numbers_in(directory: String) -> impl Iterator<Item = i32> {
        let entries = fs::read_dir(directory).into_iter().flatten().flatten();
        entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
    }
    numbers_in("/proc".into()).flat_map(|pid| numbers_in(format!("/proc/{pid}/fd")).map(move |fd| (pid, fd)))
}

fn drop_pages((pid, descriptor): (i32, i32), device: &str) -> Result<(), Errno> {
    if !is_on(Path::new(&format!("/proc/{pid}/fd/{descriptor}")), device) {
        return Ok(());
    }
    let process = pidfd_open(Pid::from_raw(pid).ok_or(Errno::SRCH)?, PidfdFlags::empty())?;
    let file = pidfd_getfd(process, descriptor, PidfdGetfdFlags::empty())?;
    fadvise(file.as_fd(), 0, None, Advice::DontNeed)
}

fn is_on(path: &Path, device: &str) -> bool {
    let is_there = |file: Statx| format!("{}:{}", file.stx_dev_major, file.stx_dev_minor) == device;
    // With these flags the kernel asks no file system.
    statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).is_ok_and(is_there)
}
