//! Has a `copy_file_range` made again if it took an old size for the end of its file.
//!
//! The kernel cuts that call's length to the size that it has before it asks the gate, and the length never grows
//! back. A short copy is no wrong answer, but an empty one says that the file ends there. No answer to `fanotify`
//! restarts a call, so the gate stops the thread on its way out, as a debugger would, and has the kernel restart it.

use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::FileExt;

use crate::callers::system_call::SystemCall;

/// Where in its `source` the call begins.
pub(super) fn offset_of_copy(call: SystemCall, source: BorrowedFd) -> Option<u64> {
    match call.arguments[1] {
        0 => rustix::fs::tell(source).ok(),
        address => {
            let mut offset = [0; size_of::<u64>()];
            call.memory()?.read_exact_at(&mut offset, address).ok()?;
            Some(u64::from_ne_bytes(offset))
        }
    }
}

/// `thread` waits in that call until `let_pass`, which is called whatever goes wrong. If it then copies nothing, it starts again.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "no crate that we use offers these calls safely")]
pub(super) fn repeat_if_empty(thread: u32, let_pass: impl FnOnce()) -> io::Result<()> {
    /// The kernel's `ERESTARTNOINTR`, which it acts on after such a stop. No program ever sees it.
    const START_AGAIN: i64 = -513;
    let check = |result: libc::c_long| if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) };
    // SAFETY: the only requests below that take an address are given that of `registers`, which has the type that they need.
    let trace = |request, data: usize| check(unsafe { libc::ptrace(request, thread, 0usize, data) });

    let stopping = trace(libc::PTRACE_SEIZE, 0).and_then(|()| trace(libc::PTRACE_INTERRUPT, 0));
    let_pass();
    let mut status = 0;
    // SAFETY: `status` outlives the call.
    stopping
        .and_then(|()| check(unsafe { libc::waitpid(thread as i32, &mut status, libc::__WALL) }.into()))?;

    // SAFETY: they are all integers.
    let mut registers: libc::user_regs_struct = unsafe { std::mem::zeroed() };
    let restarted = trace(libc::PTRACE_GETREGS, &raw mut registers as usize).and_then(|()| {
        if (registers.orig_rax, registers.rax) == (libc::SYS_copy_file_range as u64, 0) {
            registers.rax = START_AGAIN as u64;
        }
        trace(libc::PTRACE_SETREGS, &raw const registers as usize)
    });
    // If a signal has stopped it first, it must still get that.
    let signal = if status >> 16 == libc::PTRACE_EVENT_STOP { 0 } else { libc::WSTOPSIG(status) };
    trace(libc::PTRACE_DETACH, signal as usize).and(restarted)
}

/// Each kind of processor restarts a call in its own way.
#[cfg(not(target_arch = "x86_64"))]
pub(super) fn repeat_if_empty(_: u32, let_pass: impl FnOnce()) -> io::Result<()> {
    let_pass();
    Err(io::ErrorKind::Unsupported.into())
}
