//! What a request does not say about the system call behind it, as `/proc` has it.
//!
//! Only a process that may trace the caller is told, or one that acts as its user. The caller can forge all of it, so it must grant nothing.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use nix::unistd::{setfsgid, setfsuid};

/// A thread that has just sent its request may not be asleep yet, and until then `/proc` will not say.
/// On a busy machine it may first have to wait for a processor.
const QUICK_TRIES: usize = 100;
const SLOW_TRIES: usize = 10_000;
const PAUSE: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Hash)]
pub(crate) struct SystemCall {
    thread: u32,
    pub number: libc::c_long,
    pub arguments: [u64; 6],
}

impl SystemCall {
    /// The call that `thread`, which waits for an answer from this node, is in. It blocks.
    pub fn of(thread: u32) -> Option<Self> {
        let read = |tries: usize| {
            match tries {
                0 => {}
                1..QUICK_TRIES => std::thread::yield_now(),
                _ => std::thread::sleep(PAUSE),
            }
            describe(thread)
        };
        let call = (0..QUICK_TRIES + SLOW_TRIES).map_while(read).find(|call| !call.starts_with("running"))?;
        Self::parse(thread, &call)
    }

    fn parse(thread: u32, call: &str) -> Option<Self> {
        let mut words = call.split_whitespace();
        let number = words.next()?.parse().ok()?;
        let arguments: Vec<u64> =
            words.map_while(|word| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok()).collect();
        // A worker of `io_uring` has no place in the program, and shows the call of the thread that started it.
        arguments.last().filter(|instruction| **instruction != 0)?;
        Some(Self { thread, number, arguments: *arguments.first_chunk()? })
    }

    /// What its arguments point into.
    pub fn memory(self) -> Option<File> {
        as_owner_if_refused(&format!("/proc/{}/mem", self.thread), |path| File::open(path))
    }
}

fn describe(thread: u32) -> Option<String> {
    as_owner_if_refused(&format!("/proc/{thread}/syscall"), |path| fs::read_to_string(path))
}

/// Root lacks `CAP_SYS_PTRACE` in most containers. Like any file server it may still act as its caller, who may look at its own programs.
pub(crate) fn as_owner_if_refused<T>(path: &str, read: impl Fn(&str) -> io::Result<T>) -> Option<T> {
    match read(path) {
        Err(error)
            if error.kind() == io::ErrorKind::PermissionDenied && rustix::process::geteuid().is_root() =>
        {
            let owner = fs::symlink_metadata(path).ok()?;
            // Both are for this thread alone.
            let (group, user) = (setfsgid(owner.gid().into()), setfsuid(owner.uid().into()));
            let outcome = read(path);
            setfsuid(user);
            setfsgid(group);
            outcome.ok()
        }
        outcome => outcome.ok(),
    }
}
