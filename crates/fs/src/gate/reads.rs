//! Makes `sendfile`, `splice` and `copy_file_range` ask the node first, as `read` does.
//!
//! The kernel answers those from its own pages and its own idea of the size, whatever a handle's flags say. A node
//! that is paused or cut off cannot withdraw them in time. But `fanotify` can stop every read of a file system
//! until a listener lets it pass. The gate lets such a call pass only after an `fstat`, which the node answers once
//! it has brought the kernel up to date.
//!
//! That is not enough while the file changes: the kernel takes the size and the pages at different moments, and can
//! send zeros that no version had. So the gate also sets `O_DIRECT` on the descriptor, which keeps such a call from both.
//! A worker of `io_uring` does not show which descriptor it has, and may have none. So its `splice` is refused.

use std::mem::offset_of;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{fs, io, ptr, thread};

use libc::fanotify_event_metadata as Event;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::fanotify::{
    EventFFlags, Fanotify, FanotifyResponse, InitFlags, MarkFlags, MaskFlags, Response,
};
use parking_lot::Mutex;
use rustix::fs::{Advice, AtFlags, CWD, Mode, OFlags, StatxFlags, fadvise, fcntl_getfl, fcntl_setfl, statx};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::copies::{native, offset_of_copy, repeat_if_empty};
use super::{Device, alarm, identity};
use crate::Errno;
use crate::callers::process::Process;
use crate::callers::system_call::SystemCall;
use crate::crew::Crew;

/// These come to the node by themselves, where a signal can end their wait.
const PLAIN_READS: [libc::c_long; 5] =
    [libc::SYS_read, libc::SYS_pread64, libc::SYS_readv, libc::SYS_preadv, libc::SYS_preadv2];

/// The kernel discards an answer if it has taken another meanwhile, which may be older.
const TRIES_TO_STAT: usize = 4;

/// `/proc` can wait for a process that is in `exec`.
const LONGEST_SEARCH: Duration = Duration::from_secs(5);

/// The node shares a service's limit on threads, and stops if it gets none.
const MOST_THREADS: usize = 1024;
const MOST_SPARE_THREADS: usize = 8;

/// So many reads may wait for write leases. Any further one that would is refused, so that threads are left for other files.
const MOST_LEASED_READS: usize = 256;
const REFUSED_AFTER: Duration = Duration::from_millis(10);

/// A thread always stands by for the next read, since any step can wait. Even taking it does: the kernel then opens its file
/// for the gate, and first waits for whoever has a lease on that.
pub(super) struct Reads {
    device: Device,
    stopped: Fanotify,
    /// The mount's handles bypass the cache already, so `O_DIRECT` changes nothing about other calls.
    may_bypass: bool,
    /// Held by the thread that waits for the next read.
    turn: Mutex<()>,
    crew: Crew,
    spare_threads: AtomicUsize,
    being_taken: AtomicUsize,
}

/// On return it guards every file that is opened on the mount.
pub(super) fn guard(mountpoint: &Path, device: Device, may_bypass: bool) -> io::Result<Arc<Reads>> {
    let top = rustix::fs::open(mountpoint, OFlags::PATH, Mode::empty())?;
    let path = PathBuf::from(format!("/proc/self/fd/{}", top.as_raw_fd()));
    if !is_on(&path, device) {
        return Err(io::Error::other(format!("{} is no longer the mount", mountpoint.display())));
    }
    let stopped = listen()?;
    let whole = MarkFlags::FAN_MARK_ADD | MarkFlags::FAN_MARK_FILESYSTEM;
    stopped.mark(whole, MaskFlags::FAN_ACCESS_PERM, CWD, Some(&path))?;
    let (crew, (turn, spare_threads, being_taken)) = (Crew::new(stopped.as_fd(), 0)?, Default::default());
    let reads = Arc::new(Reads { device, stopped, may_bypass, turn, crew, spare_threads, being_taken });
    reads.add_thread().map(|()| reads)
}

/// A listener that may stop reads, and stops none yet.
pub(super) fn listen() -> io::Result<Fanotify> {
    let how = InitFlags::FAN_CLASS_CONTENT
        | InitFlags::FAN_NONBLOCK
        | InitFlags::FAN_REPORT_TID
        | InitFlags::FAN_UNLIMITED_QUEUE;
    Ok(Fanotify::init(how, EventFFlags::O_RDONLY | EventFFlags::O_LARGEFILE)?)
}

impl Reads {
    /// For when the node has ended. Reads go on waiting until the gate ends too, and must then find no pages.
    /// Nor must a mapping, which would go on showing them after other nodes' saves.
    pub fn drop_all_pages(&self) -> io::Result<()> {
        let device = self.device;
        let (done, is_done) = mpsc::channel();
        thread::spawn(move || done.send(descriptors().filter_map(|it| drop_pages(it, device).ok()).count()));
        is_done.recv_timeout(LONGEST_SEARCH).map(drop).map_err(io::Error::other)
    }

    fn add_thread(self: &Arc<Self>) -> io::Result<()> {
        let reads = self.clone();
        self.spare_threads.fetch_add(1, Relaxed);
        let added = thread::Builder::new().spawn(move || reads.serve());
        added.map(drop).inspect_err(|_| _ = self.spare_threads.fetch_sub(1, Relaxed))
    }

    fn serve(self: Arc<Self>) {
        loop {
            self.crew.stand_by();
            self.spare_threads.fetch_sub(1, Relaxed);
            self.serve_while_needed();
            let one_more = |spare| (spare < MOST_SPARE_THREADS).then_some(spare + 1);
            if self.spare_threads.fetch_update(Relaxed, Relaxed, one_more).is_err() {
                return;
            }
        }
    }

    fn serve_while_needed(self: &Arc<Self>) {
        loop {
            self.wait_for_read();
            if self.spare_threads.load(Relaxed) == 0 && Arc::strong_count(self) < MOST_THREADS {
                // Failing that, the next read waits for this one.
                let _ = self.add_thread();
            }
            if let Some((caller, file)) = self.take_read() {
                self.answer(caller, file.as_fd());
            }
            if self.crew.can_spare_one() {
                return;
            }
        }
    }

    fn answer(&self, caller: u32, file: BorrowedFd) {
        // It fails only if the caller has been killed.
        let respond = |response| _ = self.stopped.write_response(FanotifyResponse::new(file, response));
        // First, since the node may be bringing the kernel up to date at this moment.
        let size_before = cached_size(file);
        let call = SystemCall::of(caller);
        if call.is_some_and(|call| PLAIN_READS.contains(&call.number)) {
            return respond(Response::FAN_ALLOW);
        }
        let mut copies_from = None;
        if let Some((call, source)) = call.and_then(|call| Some((call, source_of(caller, call, file)?))) {
            if self.may_bypass {
                // Failing that, the call has the kernel's pages.
                let _ = bypass_cache(source.as_fd());
            }
            if native(call.number) == libc::SYS_copy_file_range {
                copies_from = offset_of_copy(call, source.as_fd());
            }
        }
        if call.is_none() && self.may_bypass && is_splicing_for_ring(caller) {
            return respond(Response::FAN_DENY);
        }
        if catch_up(file).is_err() {
            return respond(Response::FAN_DENY);
        }
        match (copies_from, size_before, cached_size(file)) {
            (Some(offset), Ok(before), Ok(now)) if (before..now).contains(&offset) => {
                // It fails if a debugger has the thread.
                let _ = repeat_if_empty(caller, |is_repeatable| {
                    respond(if is_repeatable { Response::FAN_ALLOW } else { Response::FAN_DENY })
                });
            }
            _ => respond(Response::FAN_ALLOW),
        }
    }

    /// Once the node has ended it waits for ever. To take a read then would fail it with `EPERM`.
    fn wait_for_read(&self) {
        let (_turn, node) = (self.turn.lock(), io::stdin());
        let has_ended = PollFd::new(node.as_fd(), PollFlags::empty());
        let mut sources = [has_ended, PollFd::new(self.stopped.as_fd(), PollFlags::POLLIN)];
        let _ = poll(&mut sources, PollTimeout::NONE);
        while sources[0].any() != Some(false) {
            thread::park();
        }
    }

    /// Its thread and its file, unless another thread has been quicker.
    #[expect(unsafe_code, reason = "no crate takes only one event")]
    fn take_read(&self) -> Option<(u32, OwnedFd)> {
        let mut event = [0; size_of::<Event>()];
        // Of the waits in this call, a signal ends only that for a lease. The kernel then fails the read with `EPERM`.
        let is_too_many = self.being_taken.fetch_add(1, Relaxed) >= MOST_LEASED_READS;
        let _alarm = is_too_many.then(|| alarm::interrupt(REFUSED_AFTER));
        let taken = rustix::io::read(&self.stopped, &mut event);
        self.being_taken.fetch_sub(1, Relaxed);
        taken.ok().filter(|len| *len == event.len())?;
        let field = |offset: usize| event[offset..].first_chunk().copied().map(i32::from_ne_bytes);
        let (caller, file) = (field(offset_of!(Event, pid))?, field(offset_of!(Event, fd))?);
        // SAFETY: the kernel has opened it for this event alone.
        (file >= 0).then(|| (caller as u32, unsafe { OwnedFd::from_raw_fd(file) }))
    }
}

/// The descriptor that a call of `thread` copies from, if that is for `file`.
fn source_of(thread: u32, call: SystemCall, file: BorrowedFd) -> Option<OwnedFd> {
    let descriptor = match native(call.number) {
        libc::SYS_sendfile => call.arguments[1],
        libc::SYS_splice | libc::SYS_copy_file_range => call.arguments[0],
        _ => return None,
    };
    let source = borrow(Process::of_thread(thread)?.pid() as i32, descriptor as i32).ok()?;
    (identity(&source, "").ok()? == identity(file, "").ok()?).then_some(source)
}

/// Only the kernel's own stack tells that from a read.
fn is_splicing_for_ring(thread: u32) -> bool {
    fs::read_to_string(format!("/proc/{thread}/stack")).is_ok_and(|stack| stack.contains(" io_splice+"))
}

/// The kernel looks at the flag only once the call may pass.
fn bypass_cache(source: BorrowedFd) -> Result<(), Errno> {
    let flags = fcntl_getfl(source)?;
    if flags.contains(OFlags::DIRECT) { Ok(()) } else { fcntl_setfl(source, flags | OFlags::DIRECT) }
}

/// Leaves the kernel with nothing of the file that is older than this call.
fn catch_up(file: BorrowedFd) -> Result<(), Errno> {
    for _ in 0..TRIES_TO_STAT {
        match size(file, AtFlags::STATX_FORCE_SYNC) {
            Ok(answer) if answer == cached_size(file)? => break,
            Ok(_) => {}
            // The call then meets that error itself.
            Err(_) => return fadvise(file, 0, None, Advice::DontNeed),
        }
    }
    Ok(())
}

fn cached_size(file: BorrowedFd) -> Result<u64, Errno> {
    size(file, AtFlags::STATX_DONT_SYNC)
}

fn size(file: BorrowedFd, how: AtFlags) -> Result<u64, Errno> {
    statx(file, "", AtFlags::EMPTY_PATH | how, StatxFlags::SIZE).map(|it| it.stx_size)
}

/// Every descriptor of every process.
fn descriptors() -> impl Iterator<Item = (i32, i32)> {
    fn numbers_in(directory: String) -> impl Iterator<Item = i32> {
        let entries = fs::read_dir(directory).into_iter().flatten().flatten();
        entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
    }
    numbers_in("/proc".into()).flat_map(|pid| numbers_in(format!("/proc/{pid}/fd")).map(move |fd| (pid, fd)))
}

fn drop_pages((pid, descriptor): (i32, i32), device: Device) -> Result<(), Errno> {
    let path = PathBuf::from(format!("/proc/{pid}/fd/{descriptor}"));
    // A mount that answers is a new one, which has been given the same number.
    if !is_on(&path, device) || statx(CWD, &path, AtFlags::STATX_FORCE_SYNC, StatxFlags::SIZE).is_ok() {
        return Ok(());
    }
    let file = borrow(pid, descriptor)?;
    drop_mapped_pages(file.as_fd());
    fadvise(file, 0, None, Advice::DontNeed)
}

/// FUSE drops all of a file's pages when a handle that bypasses the cache is mapped, and does not ask the node.
#[expect(unsafe_code, reason = "no crate offers this call safely")]
fn drop_mapped_pages(file: BorrowedFd) {
    // SAFETY: the kernel chooses the address, and nothing can use the mapping.
    unsafe {
        let page = libc::mmap(ptr::null_mut(), 1, libc::PROT_NONE, libc::MAP_PRIVATE, file.as_raw_fd(), 0);
        if page != libc::MAP_FAILED {
            libc::munmap(page, 1);
        }
    }
}

/// A duplicate of another process's descriptor. The node ignores the gate's close of it.
pub(super) fn borrow(pid: i32, descriptor: i32) -> Result<OwnedFd, Errno> {
    let process = pidfd_open(Pid::from_raw(pid).ok_or(Errno::SRCH)?, PidfdFlags::empty())?;
    pidfd_getfd(process, descriptor, PidfdGetfdFlags::empty())
}

fn is_on(path: &Path, device: Device) -> bool {
    identity(CWD, path).is_ok_and(|(found, _)| found == device)
}
