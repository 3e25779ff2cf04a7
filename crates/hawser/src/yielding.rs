//! No thread of this program yields its processor.
//!
//! Channels, locks and thread pools call `sched_yield` a few times before they sleep. On a busy machine, Linux can
//! then leave such a thread waiting for seconds, even beside idle processors. If that is the thread which applies
//! the site log, the whole node waits. The libraries have no setting for it, so the program has its own
//! `sched_yield`, which the linker prefers to the C library's.

#[cfg(test)]
thread_local!(static CALLS: std::cell::Cell<u32> = const { std::cell::Cell::new(0) });

#[expect(unsafe_code, reason = "it must have the C function's name")]
// SAFETY: it has the C function's signature, and that function may always return at once.
#[unsafe(no_mangle)]
extern "C" fn sched_yield() -> std::ffi::c_int {
    #[cfg(test)]
    CALLS.set(CALLS.get() + 1);
    std::hint::spin_loop();
    0
}

#[test]
fn a_yield_does_not_reach_the_kernel() {
    let before = CALLS.get();
    std::thread::yield_now();
    assert_eq!(CALLS.get(), before + 1);
}
