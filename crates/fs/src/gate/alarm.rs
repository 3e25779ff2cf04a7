//! Breaks off the waits of one thread in the kernel, as far as a signal can.

use std::time::Duration;

use nix::sys::signal::{SaFlags, SigAction, SigEvent, SigHandler, SigSet, SigevNotify, Signal, sigaction};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;
use nix::unistd::gettid;

/// Until the timer is dropped, this thread gets a signal `every` so often.
#[expect(unsafe_code, reason = "no crate offers this call safely")]
pub(super) fn interrupt(every: Duration) -> nix::Result<Timer> {
    extern "C" fn do_nothing(_: libc::c_int) {}
    let signal = Signal::SIGALRM;
    let action = SigAction::new(SigHandler::Handler(do_nothing), SaFlags::empty(), SigSet::empty());
    // SAFETY: the handler does nothing, and the gate has no other use for that signal.
    unsafe { sigaction(signal, &action) }?;
    let to_this_thread = SigevNotify::SigevThreadId { signal, thread_id: gettid().as_raw(), si_value: 0 };
    let mut timer = Timer::new(ClockId::CLOCK_MONOTONIC, SigEvent::new(to_this_thread))?;
    timer.set(Expiration::Interval(every.into()), TimerSetTimeFlags::empty())?;
    Ok(timer)
}
