//! Stopping one thread, and asking the kernel about it.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{mem, ptr};

use crate::watch::with_flags;

/// What `SIGSEGV` did before: the standard library's report of a stack overflow.
static EARLIER: OnceLock<libc::sigaction> = OnceLock::new();

/// A thread of this process.
pub(crate) struct Thread {
    id: libc::pid_t,
    clock: libc::clockid_t,
}

impl Thread {
    pub fn current() -> Arc<Self> {
        thread_local!(static CURRENT: Arc<Thread> = {
            let mut clock = 0;
            // SAFETY: both ask about the calling thread, and `clock` can be written.
            let id = unsafe {
                libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock);
                libc::gettid()
            };
            Arc::new(Thread { id, clock })
        });
        CURRENT.with(Arc::clone)
    }

    pub fn processor_time(&self) -> Duration {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: `time` can be written.
        unsafe { libc::clock_gettime(self.clock, &mut time) };
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

    /// Whether it waits for another thread or a timer, as opposed to a processor or a disk.
    pub fn is_asleep(&self) -> bool {
        let stat = std::fs::read_to_string(format!("/proc/self/task/{}/stat", self.id)).unwrap_or_default();
        stat.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with('S'))
    }

    /// Puts it to sleep for good, if it is inside work that has been given up.
    pub fn interrupt(&self) {
        // SAFETY: the signal has a handler, and goes to no other process.
        unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), self.id, libc::SIGRTMAX()) };
    }
}

pub(crate) fn install() {
    EARLIER.get_or_init(|| {
        // SAFETY: the handlers do only what a handler may. The standard library gives each thread a stack for them.
        unsafe {
            let (mut action, mut earlier): (libc::sigaction, libc::sigaction) =
                (mem::zeroed(), mem::zeroed());
            action.sa_sigaction = handle as *const () as usize;
            action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART;
            libc::sigaction(libc::SIGRTMAX(), &action, ptr::null_mut());
            libc::sigaction(libc::SIGSEGV, &action, &mut earlier);
            earlier
        }
    });
}

extern "C" fn handle(signal: c_int, _: *mut libc::siginfo_t, _: *mut c_void) {
    let is_overflow = signal == libc::SIGSEGV;
    let is_inside = with_flags(|flags| {
        // In safe code the only page that faults is the one that guards the stack.
        if is_overflow {
            flags.has_overflowed.store(true, Relaxed);
        }
        if is_overflow || flags.is_given_up.load(Relaxed) {
            sleep_for_good();
        }
    });
    // On return the same instruction faults again.
    if let Some(earlier) = EARLIER.get().filter(|_| is_overflow && is_inside.is_none()) {
        // SAFETY: it is what the kernel gave back.
        unsafe { libc::sigaction(signal, earlier, ptr::null_mut()) };
    }
}

/// With every signal blocked, so that those for the process go to other threads.
fn sleep_for_good() -> ! {
    // SAFETY: both may be called in a handler, and `all` can be written.
    unsafe {
        let mut all = mem::zeroed();
        libc::sigfillset(&mut all);
        loop {
            libc::sigsuspend(&all);
        }
    }
}
