//! Living through one history, so that a panic or an endless loop is a failure like any other.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Condvar, LazyLock, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};

use crate::history::{History, Setup, Step};
use crate::{Checked, Promise, World};

/// Most seeds take less than a second, and the longest some tens. Time spent waiting for a processor does not count.
pub const TIME_LIMIT: Duration = Duration::from_secs(120);

/// The budget of any command in a history, which has a handful of files.
const READS_PER_COMMAND: u64 = 4_096;

static FREE_CORES: LazyLock<Mutex<usize>> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from).into());
static CORE_FREED: Condvar = Condvar::new();

/// A history's turn. A dozen tests each run seeds on all cores, and waiting for those must be on no history's clock.
struct Core;

impl Core {
    fn wait() -> Self {
        let free = FREE_CORES.lock().expect("counting does not panic");
        *CORE_FREED.wait_while(free, |free| *free == 0).expect("counting does not panic") -= 1;
        Self
    }
}

impl Drop for Core {
    fn drop(&mut self) {
        *FREE_CORES.lock().expect("counting does not panic") += 1;
        CORE_FREED.notify_one();
    }
}

/// How long a thread has been ready to run while others had the processors. Nothing, if the kernel does not say.
fn time_in_queue(thread: &Path) -> Duration {
    let figures = fs::read_to_string(Path::new("/proc").join(thread).join("schedstat")).unwrap_or_default();
    Duration::from_nanos(figures.split(' ').nth(1).and_then(|it| it.parse().ok()).unwrap_or(0))
}

/// Whether a thread runs or sleeps for longer than `limit`. It sends its path in `/proc`, and hangs up when it ends.
fn outlasts(limit: Duration, life: &Receiver<PathBuf>) -> bool {
    let (thread, began) = (life.recv().unwrap_or_default(), Instant::now());
    let mut left = limit;
    while life.recv_timeout(left) == Err(RecvTimeoutError::Timeout) {
        left = (limit + time_in_queue(&thread)).saturating_sub(began.elapsed());
        if left.is_zero() {
            return life.try_recv() == Err(mpsc::TryRecvError::Empty);
        }
    }
    false
}

/// Takes steps from `next` until it has none, and settles. Returns the steps begun, and the outcome.
///
/// A thread cannot be stopped, so one that passes `limit` is left to spin until the process ends.
/// One that overflows its stack ends the process, whose last words then give its `name`.
pub fn live(
    name: String,
    setup: Setup,
    limit: Duration,
    mut next: impl FnMut(&World) -> Option<Step> + Send + 'static,
) -> (History, Checked<World>) {
    let _core = Core::wait();
    // The steps pile up unread. `ended` is dropped when the thread returns or panics.
    let ((begin, begun), (ended, end)) = (mpsc::channel(), mpsc::channel());
    let life = thread::Builder::new().name(name).spawn(move || {
        _ = ended.send(fs::read_link("/proc/thread-self").unwrap_or_default());
        let mut world = World::new(setup)?;
        world.reads_per_command = READS_PER_COMMAND;
        while let Some(step) = next(&world) {
            _ = begin.send(step.clone());
            world.step(&step)?;
        }
        world.step(&Step::Settle)?;
        world.step(&Step::Unearth(world.living().pop().expect("two sites are left")))?;
        Ok(world)
    });
    let life = life.expect("a thread can be started");
    let outcome = if outlasts(limit, &end) {
        Err(Promise::Terminates.broken(format!("it is still running after {limit:?}")))
    } else {
        life.join().unwrap_or_else(|panic| {
            let message =
                panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            Err(Promise::NoPanic.broken(message.unwrap_or_default()))
        })
    };
    (History { setup, steps: begun.try_iter().collect() }, outcome)
}

#[cfg(test)]
mod tests {
    use hawser_model::NameRules;

    use super::*;

    #[test]
    fn a_history_that_hangs_fails() {
        let (_release, blocked) = mpsc::channel::<Step>();
        let setup = Setup::new(2, NameRules::Exact);
        let (_, outcome) =
            live("a test".into(), setup, Duration::from_millis(100), move |_| blocked.recv().ok());
        assert_eq!(outcome.err().map(|violation| violation.promise), Some(Promise::Terminates));
    }

    #[test]
    fn so_does_one_that_spins() {
        let (_release, blocked) = mpsc::channel::<Step>();
        let spin = move |_: &World| {
            while blocked.try_recv() == Err(mpsc::TryRecvError::Empty) {}
            None
        };
        let (_, outcome) =
            live("a test".into(), Setup::new(2, NameRules::Exact), Duration::from_millis(100), spin);
        assert_eq!(outcome.err().map(|violation| violation.promise), Some(Promise::Terminates));
    }
}
