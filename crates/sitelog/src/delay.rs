//! How long a node's disk keeps it waiting.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// So that what a disk did long ago, at its worst, holds nothing up for long.
pub(crate) const LONGEST_REMEMBERED: Duration = Duration::from_secs(15);

/// Times pieces of work that are done one after another.
#[derive(Default)]
pub(crate) struct Delay {
    began: Mutex<Option<Instant>>,
    last_two: Mutex<[Duration; 2]>,
}

impl Delay {
    /// Does `work`. It says something of the next piece only if it `is_typical`.
    pub fn time<T>(&self, is_typical: bool, work: impl FnOnce() -> T) -> T {
        let began = *self.began.lock().insert(Instant::now());
        let outcome = work();
        if is_typical {
            let mut last_two = self.last_two.lock();
            *last_two = [last_two[1], began.elapsed()];
        }
        *self.began.lock() = None;
        outcome
    }

    /// How long the piece that is under way has taken.
    pub fn so_far(&self) -> Duration {
        self.began.lock().map_or(Duration::ZERO, |began| began.elapsed())
    }

    /// How long the next may take. One slow piece proves nothing: the process may have been paused.
    pub fn usual(&self) -> Duration {
        let [first, second] = *self.last_two.lock();
        first.min(second).min(LONGEST_REMEMBERED)
    }
}
