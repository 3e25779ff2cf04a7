//! Time for the state machine, which has no clock: the leader writes it on batches as they pass.
//!
//! So a busy site keeps time without a round of its own, and what falls due comes a little at a time.

use std::time::{Duration, Instant};

/// While the site stalls, so do its programs. No one round counts for more than this against them.
const LONGEST_ROUND: Duration = Duration::from_millis(250);

/// How far this node has counted. Locked until the batch that carries the count has been applied.
pub(crate) struct Clock(Instant);

impl Clock {
    pub fn new() -> Self {
        Self(Instant::now())
    }

    /// The whole milliseconds that have not been counted yet.
    pub fn take_elapsed_ms(&mut self) -> u64 {
        let elapsed_ms = self.0.elapsed().as_millis() as u64;
        self.0 += Duration::from_millis(elapsed_ms);
        elapsed_ms.min(LONGEST_ROUND.as_millis() as u64)
    }
}
