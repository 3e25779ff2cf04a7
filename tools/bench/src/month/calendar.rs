//! What happens to each site, and when. A site does one thing at a time, so an event that runs long delays its next.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use hawser_lab::Profile;

pub const WEEK: u32 = 7;
pub const DAYS: u32 = 4 * WEEK;

/// The first is away for three weeks, the last is never away, and the others make two short voyages each.
pub const FEWEST_VESSELS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    /// Its nodes are restarted one by one, with the next release if there is one.
    Upgrade,
    /// The primary is cut off.
    Outage { days: u32 },
    /// A vessel is cut off, and returns on this link. Voyage 0 is the long one.
    Voyage { number: usize, days: u32, link: Profile },
}

/// Each site's events with their days, the offices first.
pub fn plan(offices: usize, vessels: usize) -> Vec<Vec<(u32, Event)>> {
    let mut plan = Vec::from_iter((0..offices + vessels).map(|n| vec![(n as u32 % 3, Event::Upgrade)]));
    plan[0].push((12, Event::Outage { days: 3 }));
    // It comes back on the old release, to a fleet that has the new.
    let long = Event::Voyage { number: 0, days: 3 * WEEK, link: Profile::Geostationary };
    plan[offices] = vec![(0, long), (3 * WEEK, Event::Upgrade)];
    let (links, sailing) = ([Profile::LowOrbit, Profile::Port, Profile::Geostationary], vessels - 2);
    for n in 0..2 * sailing {
        let day = [3, 14][n / sailing] + (n % sailing % 4) as u32;
        let voyage = Event::Voyage { number: n + 1, days: 3, link: links[n % links.len()] };
        plan[offices + 1 + n % sailing].push((day, voyage));
    }
    plan
}

/// Compressed time, which can be ended from any thread.
pub struct Clock {
    start: Instant,
    day: Duration,
    is_over: AtomicBool,
}

impl Clock {
    pub fn start(day: Duration) -> Self {
        Self { start: Instant::now(), day, is_over: false.into() }
    }

    /// In days.
    pub fn now(&self) -> f64 {
        self.start.elapsed().div_duration_f64(self.day)
    }

    /// Sleeps until `day`. False if time has been ended.
    pub fn reaches(&self, day: impl Into<f64>) -> bool {
        let due = self.start + self.day.mul_f64(day.into());
        while !self.is_over.load(Relaxed) {
            let Some(left) = due.checked_duration_since(Instant::now()) else { return true };
            thread::sleep(left.min(Duration::from_millis(200)));
        }
        false
    }

    pub fn end(&self) {
        self.is_over.store(true, Relaxed);
    }

    /// A failure is told at once, and ends everybody's month.
    pub fn heed<T>(&self, result: Result<T>) -> Result<T> {
        result.inspect_err(|error| {
            println!("day {:.1}: FAILED: {error:#}", self.now());
            self.end();
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_site_is_upgraded_and_vessels_return_on_every_link() {
        for vessels in FEWEST_VESSELS..10 {
            let plan = plan(2, vessels);
            assert!(plan.iter().all(|events| events.iter().any(|(_, event)| *event == Event::Upgrade)));
            assert!(plan.iter().all(|events| events.is_sorted_by_key(|(day, _)| day)));
            for kind in [Profile::Geostationary, Profile::LowOrbit, Profile::Port] {
                let mut events = plan.iter().flatten();
                assert!(
                    events.any(|(_, event)| matches!(event, Event::Voyage { link, .. } if *link == kind))
                );
            }
        }
    }
}
