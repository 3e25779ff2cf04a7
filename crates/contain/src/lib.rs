//! Runs pure work so that a panic, a stack overflow or an endless loop costs only that work.
//!
//! The work runs on a thread of its own, while the caller watches. A panic unwinds. A thread that overflows its
//! stack or never ends cannot be made to unwind, so it is put to sleep for good, and what it holds is leaked.
//! That is safe only for work which takes no lock that anything else needs. So the work must reach all
//! shared state through [`Watch::outside`], where it is never stopped.
//!
//! Only time in which the work could run counts against it. A machine that is paused or overloaded, or
//! that has a slow disk, never makes it fail.

mod signals;
mod watch;

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Once};
use std::thread;
use std::time::Duration;

use crossbeam_channel::{RecvTimeoutError, Sender, bounded};

pub use watch::Watch;

/// The stack that a thread must have in order to [join](Watch::join) some work.
pub const STACK_BYTES: usize = 4 << 20;

/// How often the caller looks at the work.
const TICK: Duration = Duration::from_millis(50);

/// Why some work has no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// With the panic's place and message.
    #[error("it {0}")]
    Panic(String),
    /// It recursed too deeply.
    #[error("it overflowed the stack")]
    Overflow,
    /// It used up its patience without [progress](Watch::note_progress).
    #[error("it did not end")]
    Endless,
}

type Job = Box<dyn FnOnce() + Send>;

/// A thread for contained work. It is started when needed, and replaced if it is lost.
#[derive(Default)]
pub struct Worker(Option<Sender<Job>>);

impl Worker {
    /// Runs `work`, and gives it up once it has run for `patience` without progress.
    pub fn run<T: Send + 'static>(
        &mut self,
        patience: Duration,
        work: impl FnOnce(&Watch) -> T + Send + 'static,
    ) -> Result<T, Fault> {
        let (watch, (done, result)) = (Arc::new(Watch::default()), bounded(1));
        let watched = watch.clone();
        let job = Box::new(move || _ = done.send(watched.catch(|| work(&watched))));
        self.0.get_or_insert_with(start).send(job).expect("a worker runs until it is dropped");
        let fault = loop {
            match result.recv_timeout(TICK) {
                Ok(outcome) => return outcome,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => unreachable!("a job always sends its outcome"),
            }
            if let Some(fault) = watch.look(TICK, patience) {
                break fault;
            }
        };
        // Work that comes outside before it has run for this long unwinds, and leaks nothing. A full stack unwinds slowly.
        let mut grace = if fault == Fault::Overflow { patience } else { TICK };
        while result.recv_timeout(TICK).is_err() {
            grace = grace.saturating_sub(watch.time_run().min(TICK));
            if grace.is_zero() || watch.is_asleep() {
                watch.stop_threads();
                self.0 = None;
                break;
            }
        }
        Err(fault)
    }

    /// Whether the last work cost a thread. Any that had joined it may be lost too.
    pub fn is_lost(&self) -> bool {
        self.0.is_none()
    }
}

thread_local! {
    static IS_CATCHING: Cell<bool> = const { Cell::new(false) };
}

/// Runs pure work on this thread, and gives nothing if it panics. A bare `catch_unwind` would not do, since a node
/// aborts on any panic that is not contained. It costs nearly nothing, but does not see overflows or endless loops.
pub fn catch<T>(work: impl FnOnce() -> T) -> Option<T> {
    install_panic_hook();
    let was_catching = IS_CATCHING.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_CATCHING.set(was_catching);
    outcome.ok()
}

fn install_panic_hook() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(watch::install_panic_hook);
}

fn start() -> Sender<Job> {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(signals::install);
    install_panic_hook();
    let (sender, jobs) = bounded::<Job>(1);
    let builder = thread::Builder::new().name("contained".into()).stack_size(STACK_BYTES);
    builder.spawn(move || jobs.into_iter().for_each(|job| job())).expect("a thread can be started");
    sender
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    use std::time::Instant;

    use super::*;

    const PATIENCE: Duration = Duration::from_millis(300);

    fn recurse(step: &dyn Fn()) -> u64 {
        step();
        if black_box(true) { black_box(recurse(step)) + 1 } else { 0 }
    }

    fn spin(step: &dyn Fn()) {
        while black_box(true) {
            step();
        }
    }

    /// The fault, and whether it cost the thread. The worker must serve again in either case.
    fn fault_of(work: impl FnOnce(&Watch) + Send + 'static) -> (Fault, bool) {
        let mut worker = Worker::default();
        let outcome = (worker.run(PATIENCE, work).unwrap_err(), worker.is_lost());
        assert_eq!(worker.run(PATIENCE, |_| 7), Ok(7));
        outcome
    }

    #[test]
    fn each_kind_of_fault_costs_only_its_work() {
        let panic = fault_of(|_| panic!("a bug"));
        assert!(
            matches!(&panic, (Fault::Panic(why), false) if why.contains("lib.rs") && why.ends_with("a bug"))
        );
        assert_eq!(fault_of(|_| _ = recurse(&|| ())), (Fault::Overflow, true));
        assert_eq!(fault_of(|_| spin(&|| ())), (Fault::Endless, true));
        assert_eq!(fault_of(|_| spin(&thread::park)), (Fault::Endless, true));
    }

    #[test]
    fn work_is_never_stopped_while_it_is_outside() {
        static SHARED: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
        let visit = |watch: &Watch| watch.outside(|| drop(black_box((SHARED.lock(), [0u8; 4096]))));
        assert_eq!(fault_of(move |watch| _ = recurse(&|| visit(watch))), (Fault::Overflow, false));
        assert_eq!(fault_of(move |watch| spin(&|| visit(watch))).0, Fault::Endless);
        drop(SHARED.lock());
    }

    #[test]
    fn work_that_is_slow_to_unwind_keeps_its_thread() {
        struct Slow;
        impl Drop for Slow {
            fn drop(&mut self) {
                let began = Instant::now();
                while began.elapsed() < 6 * TICK {}
            }
        }
        let mut worker = Worker::default();
        let outcome = worker.run(100 * PATIENCE, |watch| {
            let _slow = Slow;
            recurse(&|| watch.outside(|| ()))
        });
        assert_eq!((outcome, worker.is_lost()), (Err(Fault::Overflow), false));
    }

    #[test]
    fn a_thread_that_has_joined_is_watched_too() {
        let helped = |work: fn()| {
            move |watch: &Watch| {
                let helper = thread::Builder::new().stack_size(STACK_BYTES);
                watch.outside(|| thread::scope(|scope| drop(helper.spawn_scoped(scope, || watch.join(work)))))
            }
        };
        assert_eq!(fault_of(helped(|| _ = recurse(&|| ()))).0, Fault::Overflow);
        assert_eq!(fault_of(helped(|| spin(&|| ()))).0, Fault::Endless);
    }

    #[test]
    fn a_loop_that_is_given_up_stops() {
        static TURNS: AtomicU64 = AtomicU64::new(0);
        fault_of(|_| spin(&|| _ = TURNS.fetch_add(1, Relaxed)));
        let is_still = || (TURNS.load(Relaxed), thread::sleep(PATIENCE), TURNS.load(Relaxed));
        assert!(std::iter::repeat_with(is_still).take(100).any(|(before, (), after)| before == after));
    }

    #[test]
    fn neither_waiting_for_a_disk_nor_long_work_is_a_fault() {
        let mut worker = Worker::default();
        assert_eq!(worker.run(PATIENCE, |watch| watch.outside(|| thread::sleep(4 * PATIENCE))), Ok(()));
        let long = |watch: &Watch| {
            let began = Instant::now();
            while began.elapsed() < 4 * PATIENCE {
                watch.note_progress(began.elapsed().as_millis());
            }
        };
        assert_eq!(worker.run(PATIENCE, long), Ok(()));
        assert_eq!(fault_of(|watch| spin(&|| watch.note_progress("the same row"))).0, Fault::Endless);
    }
}
