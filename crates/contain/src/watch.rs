//! What the threads of one piece of work and their caller know of each other.

use std::cell::Cell;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;

use crate::signals::Thread;
use crate::{Fault, STACK_BYTES};

/// The stack that is left for what is done outside.
const RESERVE_BYTES: usize = 1 << 20;

/// Progress is remembered as one bit for each thing, in this many words.
const SEEN_WORDS: usize = 1 << 21;

thread_local! {
    /// That of the work which this thread is inside, or null. Signal handlers read it, so it has no destructor.
    static INSIDE: Cell<*const Flags> = const { Cell::new(std::ptr::null()) };
    /// Where this thread's stack was when it joined.
    static STACK_TOP: Cell<usize> = const { Cell::new(0) };
}

/// What a signal handler and the panic hook may touch.
#[derive(Default)]
pub(crate) struct Flags {
    pub has_overflowed: AtomicBool,
    pub is_given_up: AtomicBool,
    panic: OnceLock<String>,
}

/// One piece of work, as it sees whoever is watching.
#[derive(Default)]
pub struct Watch {
    flags: Flags,
    /// Each thread that takes part, and the processor time that it had used at the last look.
    threads: Mutex<Vec<(Arc<Thread>, Option<Duration>)>>,
    /// How many of those are outside.
    outside: AtomicU64,
    /// How long it has run since it last made progress.
    stalled_us: AtomicU64,
    /// Empty until the work has taken long enough to be looked at.
    seen: OnceLock<Vec<AtomicU64>>,
}

/// A panic inside goes to the watch, and any other where it went before. Printing would take locks.
pub(crate) fn install_panic_hook() {
    let earlier = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !crate::IS_CATCHING.get() && with_flags(|flags| _ = flags.panic.set(panic.to_string())).is_none() {
            earlier(panic);
        }
    }));
}

/// Calls `act` if this thread is inside some work.
#[allow(unsafe_code)]
pub(crate) fn with_flags<T>(act: impl FnOnce(&Flags) -> T) -> Option<T> {
    // SAFETY: the pointer is set only while this thread borrows the watch that it points into.
    unsafe { INSIDE.get().as_ref() }.map(act)
}

/// Puts a thread back inside or outside, also when it unwinds.
struct Return<F: FnMut()>(*const Flags, F);

impl<F: FnMut()> Drop for Return<F> {
    fn drop(&mut self) {
        INSIDE.set(std::ptr::null());
        (self.1)();
        INSIDE.set(self.0);
    }
}

impl Watch {
    /// Runs trusted code, which may take locks and wait for a disk. Work that has failed unwinds from here.
    pub fn outside<T>(&self, trusted: impl FnOnce() -> T) -> T {
        if STACK_TOP.get().saturating_sub(stack_pointer()) > STACK_BYTES - RESERVE_BYTES {
            self.flags.has_overflowed.store(true, Relaxed);
        }
        self.unwind_if_failed();
        let result = {
            self.outside.fetch_add(1, Relaxed);
            let _back = Return(INSIDE.replace(std::ptr::null()), || _ = self.outside.fetch_sub(1, Relaxed));
            trusted()
        };
        self.unwind_if_failed();
        result
    }

    /// Has the present thread do a part of the work. It must be outside, or be another thread.
    pub fn join<T>(&self, part: impl FnOnce() -> T) -> T {
        let me = Thread::current();
        let is_new = self.threads.lock().iter().all(|(thread, _)| !Arc::ptr_eq(thread, &me));
        if is_new {
            self.threads.lock().push((me.clone(), None));
            STACK_TOP.set(stack_pointer());
        } else {
            self.outside.fetch_sub(1, Relaxed);
        }
        let leave = || match is_new {
            true => self.threads.lock().retain(|(thread, _)| !Arc::ptr_eq(thread, &me)),
            false => _ = self.outside.fetch_add(1, Relaxed),
        };
        let _back = Return(INSIDE.replace(&self.flags), leave);
        part()
    }

    /// Says that the work has come to one of finitely many things, such as a stored row. Each that is
    /// new gives it all its patience again, so long work is told from endless work.
    pub fn note_progress(&self, thing: impl Hash) {
        let Some(seen) = self.seen.get() else { return };
        let mut hasher = DefaultHasher::new();
        thing.hash(&mut hasher);
        let (word, bit) = ((hasher.finish() >> 6) as usize % SEEN_WORDS, 1 << (hasher.finish() % 64));
        if seen[word].fetch_or(bit, Relaxed) & bit == 0 {
            self.stalled_us.store(0, Relaxed);
        }
    }

    pub(crate) fn catch<T>(&self, work: impl FnOnce() -> T) -> Result<T, Fault> {
        catch_unwind(AssertUnwindSafe(|| self.join(work))).map_err(|_| {
            self.fault().unwrap_or_else(|| Fault::Panic(self.flags.panic.get().cloned().unwrap_or_default()))
        })
    }

    /// Counts up to `tick` against the work, and gives it up if it has failed. However long it was since the
    /// last look, no more counts: this machine may have been paused.
    pub(crate) fn look(&self, tick: Duration, patience: Duration) -> Option<Fault> {
        let ran = self.time_run().min(tick);
        // Pure work has nothing to wait for, so one that sleeps is stuck.
        let ran = if self.outside.load(Relaxed) == 0 && self.is_asleep() { tick } else { ran };
        let stalled = Duration::from_micros(self.stalled_us.fetch_add(ran.as_micros() as u64, Relaxed));
        if stalled > patience / 4 {
            self.seen.get_or_init(|| Vec::from_iter((0..SEEN_WORDS).map(|_| AtomicU64::new(0))));
        }
        let fault = self.fault().or((stalled > patience).then_some(Fault::Endless))?;
        self.flags.is_given_up.store(true, Relaxed);
        Some(fault)
    }

    /// The most processor time that any of its threads has used since the last call.
    pub(crate) fn time_run(&self) -> Duration {
        let mut ran = Duration::ZERO;
        for (thread, before) in self.threads.lock().iter_mut() {
            let now = thread.processor_time();
            ran = ran.max(now.saturating_sub(before.replace(now).unwrap_or(now)));
        }
        ran
    }

    /// Whether it has threads, and none of them wants a processor or a disk.
    pub(crate) fn is_asleep(&self) -> bool {
        let threads = self.threads.lock();
        !threads.is_empty() && threads.iter().all(|(it, _)| it.is_asleep())
    }

    /// Puts the threads that are inside to sleep for good.
    pub(crate) fn stop_threads(&self) {
        self.threads.lock().iter().for_each(|(thread, _)| thread.interrupt());
    }

    fn fault(&self) -> Option<Fault> {
        match (self.flags.has_overflowed.load(Relaxed), self.flags.is_given_up.load(Relaxed)) {
            (true, _) => Some(Fault::Overflow),
            (false, true) => Some(Fault::Endless),
            (false, false) => None,
        }
    }

    fn unwind_if_failed(&self) {
        if self.fault().is_some() && !std::thread::panicking() {
            resume_unwind(Box::new(()));
        }
    }
}

fn stack_pointer() -> usize {
    let mark = 0u8;
    std::hint::black_box(&raw const mark).addr()
}
