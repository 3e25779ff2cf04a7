//! Tells the node that a script is about to lock a directory which it has had open for a while.
//!
//! A shell cannot lock by itself: it starts `flock`. So while there is a [stand-in](super::stand_ins), and only then, `fanotify`
//! stops each start of that program. If its last argument is a descriptor for such a directory, the gate first opens
//! the directory, and that open fetches the [permit](crate::locks::directories) as the script's own did. Other starts go on at once.
//!
//! Say a script ran `exec 3<DIR`, and another node has taken the permit since. `flock -n 3` would meet the stand-in
//! and fail without a trace. Instead it starts a moment later, with the permit here unless the lock is really held.

use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;
use std::{env, io, thread};

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::fanotify::{
    EventFFlags, Fanotify, FanotifyEvent, FanotifyResponse, InitFlags, MarkFlags, MaskFlags, Response,
};
use rustix::fd::AsFd;
use rustix::fs::{CWD, Mode, OFlags};

use super::{Device, identity};
use crate::callers::system_call::{SystemCall, as_owner_if_refused};

/// A node that does not answer delays a start for no longer.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
const MOST_ARGUMENTS: u64 = 16;

/// Watches until it is dropped.
pub(super) struct FlockStarts {
    _starts: Arc<Fanotify>,
    _wakes_the_watcher: io::PipeWriter,
}

impl FlockStarts {
    /// Watches the first `flock` on this process's `PATH`.
    pub fn watch(device: Device) -> io::Result<Self> {
        let path = env::var_os("PATH").unwrap_or_else(|| "/usr/bin:/bin".into());
        let program = env::split_paths(&path).map(|dir| dir.join("flock")).find(|it| it.exists());
        let program = program.ok_or(io::ErrorKind::NotFound)?;
        let how = InitFlags::FAN_CLASS_CONTENT | InitFlags::FAN_NONBLOCK | InitFlags::FAN_REPORT_TID;
        let starts = Arc::new(Fanotify::init(how, EventFFlags::O_RDONLY)?);
        starts.mark(MarkFlags::FAN_MARK_ADD, MaskFlags::FAN_OPEN_EXEC_PERM, CWD, Some(&program))?;
        let ((dropped, waker), watched) = (io::pipe()?, Arc::downgrade(&starts));
        thread::Builder::new().spawn(move || serve(&watched, &dropped, device))?;
        Ok(Self { _starts: starts, _wakes_the_watcher: waker })
    }
}

/// The kernel lets every start pass once `starts` is closed.
fn serve(starts: &Weak<Fanotify>, dropped: &io::PipeReader, device: Device) {
    while let Some(starts) = starts.upgrade() {
        let mut sources = [dropped.as_fd(), starts.as_fd()].map(|it| PollFd::new(it, PollFlags::POLLIN));
        let _ = poll(&mut sources, PollTimeout::NONE);
        let is_last = sources[0].any() != Some(false);
        if is_last {
            // A start that still waits keeps it open.
            let _ = starts.mark(MarkFlags::FAN_MARK_FLUSH, MaskFlags::empty(), CWD, None::<&str>);
        }
        for start in std::iter::from_fn(|| starts.read_events().ok()).flatten().map(Arc::new) {
            let (group, event) = (starts.clone(), start.clone());
            if thread::Builder::new().spawn(move || hold_up(&group, &event, device)).is_err() {
                let_pass(&starts, &start);
            }
        }
        if is_last {
            return;
        }
    }
}

fn hold_up(starts: &Fanotify, start: &FanotifyEvent, device: Device) {
    let (caller, (done, is_done)) = (start.pid() as u32, mpsc::channel());
    let fetch_permit = move || {
        let reopen = |dir: OwnedFd| std::fs::File::open(format!("/proc/self/fd/{}", dir.as_raw_fd()));
        done.send(directory_to_lock(caller, device).map(reopen).is_some())
    };
    drop(thread::Builder::new().spawn(fetch_permit));
    let _ = is_done.recv_timeout(LONGEST_WAIT);
    let_pass(starts, start);
}

fn let_pass(starts: &Fanotify, start: &FanotifyEvent) {
    // It fails only if the caller has been killed.
    start.fd().inspect(|it| _ = starts.write_response(FanotifyResponse::new(*it, Response::FAN_ALLOW)));
}

/// `thread` is in `execve`.
fn directory_to_lock(thread: u32, device: Device) -> Option<OwnedFd> {
    let call = SystemCall::of(thread).filter(|call| call.number == libc::SYS_execve)?;
    let memory = call.memory()?;
    let argument = |index: u64| {
        let mut address = [0; size_of::<usize>()];
        let at = call.arguments[1].checked_add(index * address.len() as u64)?;
        memory.read_exact_at(&mut address, at).ok()?;
        Some(usize::from_ne_bytes(address) as u64).filter(|address| *address != 0)
    };
    let mut text = [0; 12];
    memory.read_at(&mut text, (0..MOST_ARGUMENTS).map_while(argument).last()?).ok()?;
    let descriptor: u32 = std::ffi::CStr::from_bytes_until_nul(&text).ok()?.to_str().ok()?.parse().ok()?;
    let dir = as_owner_if_refused(&format!("/proc/{thread}/fd/{descriptor}"), |path| {
        Ok(rustix::fs::open(path, OFlags::PATH | OFlags::DIRECTORY, Mode::empty())?)
    })?;
    (identity(&dir, "").ok()?.0 == device).then_some(dir)
}
