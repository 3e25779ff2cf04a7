//! Time for the state machine, which has no clock: the leader writes it on batches as they pass.
//!
//! So a busy site keeps time without a round of its own, and what falls due comes a little at a time.

use std::time::{Duration, Instant};

/// While the site stalls, so do its programs. No one gap between batches counts for more than this against them.
const LONGEST_GAP: Duration = Duration::from_millis(250);

/// Less than this is left for a later batch, since passing time is work.
const LEAST_STEP: Duration = Duration::from_millis(5);

/// How far this node has counted.
pub(crate) struct Clock(Instant);

impl Clock {
    pub fn new() -> Self {
        Self(Instant::now())
    }

    /// The whole milliseconds that have not been counted yet.
    pub fn take_elapsed_ms(&mut self) -> u64 {
        let elapsed = Duration::from_millis(self.0.elapsed().as_millis() as u64);
        if elapsed < LEAST_STEP {
            return 0;
        }
        self.0 += elapsed;
        elapsed.min(LONGEST_GAP).as_millis() as u64
    }
}
