//! The files that this node has written and not closed, or has only just closed.
//!
//! Only such a file can be the temporary file of a save. The tree knows when a file was last saved, but
//! a program may call `fsync` and close it much later. And only this node knows for how long it has kept
//! the program waiting since: all times here are [readings of its stopwatch](hawser_site::Site::stopwatch).

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use hawser_tree::Ino;

use crate::recent::Recent;

/// The tree's 2 s, and the time that a call takes to get here.
const JUST_CLOSED: Duration = Duration::from_millis(2_250);
const REMEMBERED: usize = 8192;

/// A call that takes less counts as the program's own time.
const LEAST_WAIT: Duration = Duration::from_millis(5);
/// Enough for the last steps of a save, with a request for each directory of each path.
const WAITS_PER_THREAD: usize = 64;
const THREADS: usize = 1024;

pub(crate) struct Writers {
    /// When each file was closed, if it has been.
    closed: Recent<Ino, Option<Duration>>,
    /// Each thread's last calls that had to wait.
    waits: Recent<u32, VecDeque<Range<Duration>>>,
}

impl Writers {
    pub fn new() -> Self {
        Self { closed: Recent::new(REMEMBERED), waits: Recent::new(THREADS) }
    }

    pub fn began(&mut self, file: Ino) {
        self.closed.insert(file, None);
    }

    pub fn closed(&mut self, file: Ino, now: Duration) {
        self.closed.insert(file, Some(now));
    }

    pub fn kept_waiting(&mut self, thread: u32, wait: Range<Duration>) {
        if thread != 0 && wait.end >= wait.start + LEAST_WAIT {
            let mut waits = self.waits.remove(&thread).unwrap_or_default();
            waits.truncate(WAITS_PER_THREAD - 1);
            waits.push_front(wait);
            self.waits.insert(thread, waits);
        }
    }

    /// As it seems to `thread`, which has had to itself only the time between its calls.
    pub fn has_just_closed(&self, file: Ino, thread: u32, now: Duration) -> bool {
        let waited_since = |at: Duration| -> Duration {
            let waits = self.waits.get(&thread).into_iter().flatten();
            waits.map(|wait| wait.end.saturating_sub(wait.start.max(at))).sum()
        };
        let is_recent = |at| now < at + waited_since(at) + JUST_CLOSED;
        self.closed.get(&file).is_some_and(|closed| closed.is_none_or(is_recent))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_threads_own_waits_since_the_close_do_not_count() {
        let (mut writers, second) = (Writers::new(), Duration::from_secs);
        writers.kept_waiting(7, second(0)..second(9));
        writers.closed(Ino(1), second(10));
        writers.kept_waiting(7, second(10)..second(12));
        writers.kept_waiting(7, second(13)..second(15));
        assert!(writers.has_just_closed(Ino(1), 7, second(16)));
        assert!(!writers.has_just_closed(Ino(1), 7, second(17)));
        assert!(!writers.has_just_closed(Ino(1), 8, second(13)));
    }
}
