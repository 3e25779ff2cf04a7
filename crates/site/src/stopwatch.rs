//! The time that this node's programs have had to themselves.
//!
//! A program that lets seconds pass between two calls is not in the middle of a save. One that waits seconds
//! for a slow, paused or cut-off node may well be, so that time must not count against it.
//!
//! The node times one of its requests to the site after another, and it always has some, for its lease. Neither
//! such a request nor the gap before the next counts for more than [`LONGEST_LAP`]. So the stopwatch keeps true time
//! while the node is quick, runs slow while it is slow, and stands still while it does not answer.

use std::time::{Duration, Instant};

use hawser_replica::Command;
use hawser_sitelog::Handling;
use hawser_tree::LEAST_REFILL_MS;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::order::Order;
use crate::{Cargo, Site};

/// A little more than the time between two renewals of a lease.
const LONGEST_LAP: Duration = Duration::from_millis(100);

pub(crate) struct Stopwatch(Mutex<Laps>);

struct Laps {
    /// What the laps before this one have counted for.
    counted: Duration,
    began: Instant,
    /// This lap is a request.
    is_waiting: bool,
}

/// Ends the lap of a request when it is dropped.
pub(crate) struct Lap<'a>(&'a Stopwatch);

impl Site {
    /// The names that this node's programs have vacated wait until the site has heard that they had their time.
    pub(crate) async fn report_stopwatch(self) {
        let (mut vacated_at, owed) = (self.0.vacated_at.subscribe(), Duration::from_millis(LEAST_REFILL_MS));
        let mut reported = Duration::ZERO;
        while vacated_at.wait_for(|at| !at.is_zero() && reported < *at + owed).await.is_ok() {
            sleep(owed / 2).await;
            reported = self.stopwatch();
            let tick = Order::Replica(Command::Tick { elapsed_ms: 0 });
            self.submit_as(tick, Cargo::default(), Handling::Background).await;
        }
    }
}

impl Stopwatch {
    pub fn new() -> Self {
        Self(Mutex::new(Laps { counted: Duration::ZERO, began: Instant::now(), is_waiting: false }))
    }

    pub fn read(&self) -> Duration {
        self.0.lock().read(Instant::now())
    }

    /// Times a request, unless another is being timed.
    pub fn time_request(&self) -> Option<Lap<'_>> {
        self.0.lock().switch(true, Instant::now()).then(|| Lap(self))
    }
}

impl Drop for Lap<'_> {
    fn drop(&mut self) {
        self.0.0.lock().switch(false, Instant::now());
    }
}

impl Laps {
    fn read(&self, now: Instant) -> Duration {
        self.counted + now.duration_since(self.began).min(LONGEST_LAP)
    }

    /// Returns whether a new lap begins.
    fn switch(&mut self, is_waiting: bool, now: Instant) -> bool {
        let changes = self.is_waiting != is_waiting;
        if changes {
            *self = Self { counted: self.read(now), began: now, is_waiting };
        }
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The reading after requests that each took the first time, and were followed by a gap of the second.
    fn after(requests: &[(u64, u64)]) -> u128 {
        let mut now = Instant::now();
        let mut laps = Laps { counted: Duration::ZERO, began: now, is_waiting: false };
        for &(wait_ms, gap_ms) in requests {
            assert!(laps.switch(true, now));
            now += Duration::from_millis(wait_ms);
            assert!(!laps.switch(true, now) && laps.switch(false, now));
            now += Duration::from_millis(gap_ms);
        }
        laps.read(now).as_millis()
    }

    #[test]
    fn only_time_in_which_the_node_answers_counts_in_full() {
        assert_eq!(after(&[(2, 73); 40]), 3_000);
        assert_eq!(after(&[(750, 0); 4]), 400);
        assert_eq!(after(&[(2, 73), (30_000, 73), (2, 30_000)]), 350);
    }
}
