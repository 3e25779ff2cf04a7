//! Has a `copy_file_range` made again if it took an old size for the end of its file.
//!
//! The kernel cuts that call's length to the size that it has before it asks the gate, and the length never grows
//! back. A short copy is no wrong answer, but an empty one says that the file ends there. No answer to `fanotify`
//! restarts a call, so the gate stops the thread on its way out, as a debugger would, and has the kernel restart it.
//! Where it cannot, the call is refused, and programs then copy with `read`.

use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::FileExt;

use crate::callers::system_call::SystemCall;

/// The usual number of a call that copies, for the one by which a 32-bit x86 program makes it. None of those stops at the gate otherwise,
/// but `finit_module`, whose file is its first argument too.
pub(super) fn native(number: libc::c_long) -> libc::c_long {
    match number {
        187 | 239 if cfg!(target_arch = "x86_64") => libc::SYS_sendfile,
        313 if cfg!(target_arch = "x86_64") => libc::SYS_splice,
        377 if cfg!(target_arch = "x86_64") => libc::SYS_copy_file_range,
        _ => number,
    }
}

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

/// `thread` waits in that call until `let_pass`, which is told whether it can be made again. If it then copies nothing, it is.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "no crate that we use offers these calls safely")]
pub(super) fn repeat_if_empty(thread: u32, let_pass: impl FnOnce(bool)) -> io::Result<()> {
    /// The kernel's `ERESTARTNOINTR`, which it acts on after such a stop. No program ever sees it.
    const START_AGAIN: i64 = -513;
    let check = |result: libc::c_long| if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) };
    // SAFETY: the only requests below that take an address are given that of `registers`, which has the type that they need.
    let trace = |request, data: usize| check(unsafe { libc::ptrace(request, thread, 0usize, data) });

    let stopping = trace(libc::PTRACE_SEIZE, 0).and_then(|()| trace(libc::PTRACE_INTERRUPT, 0));
    let_pass(stopping.is_ok());
    let mut status = 0;
    // SAFETY: `status` outlives the call.
    stopping
        .and_then(|()| check(unsafe { libc::waitpid(thread as i32, &mut status, libc::__WALL) }.into()))?;

    // SAFETY: they are all integers.
    let mut registers: libc::user_regs_struct = unsafe { std::mem::zeroed() };
    let restarted = trace(libc::PTRACE_GETREGS, &raw mut registers as usize).and_then(|()| {
        if native(registers.orig_rax as libc::c_long) == libc::SYS_copy_file_range && registers.rax == 0 {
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
pub(super) fn repeat_if_empty(_: u32, let_pass: impl FnOnce(bool)) -> io::Result<()> {
    let_pass(false);
    Err(io::ErrorKind::Unsupported.into())
}
