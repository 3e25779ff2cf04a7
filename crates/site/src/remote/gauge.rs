//! How much of other sites' work goes in one slice.
//!
//! Every slice costs a round of the site log, a sync, and a look at this site's tentative operations, so large ones
//! are several times as fast. But a call that comes just after one has begun waits for all of it. So a slice holds what
//! can be executed in a set time, going by the last ones: at 20 µs an entry, 800 while people are at work.

use std::time::Duration;

/// How long a slice is to take while people are at work, and otherwise.
const SHORT: Duration = Duration::from_millis(16);
pub(super) const LONG: Duration = Duration::from_millis(48);

/// On a slow machine the fixed costs alone would fill a short slice. It may be long, up to this many times the least size.
const WORTHWHILE: u64 = 8;

/// What a slice holds.
#[derive(Clone, Copy)]
pub(super) enum Work {
    /// Entries and notices, by weight.
    Entries,
    /// Versions whose bytes have come.
    Landing,
}

impl Work {
    /// A slice may always hold this much.
    pub fn least(self) -> u64 {
        match self {
            Self::Entries => 64,
            Self::Landing => 24,
        }
    }

    fn most(self) -> u64 {
        match self {
            Self::Entries => 2048,
            Self::Landing => 1024,
        }
    }
}

#[derive(Default)]
pub(super) struct Gauge {
    /// What one unit of each [`Work`] has lately taken to execute.
    costs: [Option<Duration>; 2],
}

impl Gauge {
    /// Notes that a slice of `size` took so long to execute.
    pub fn note(&mut self, work: Work, size: u64, executing: Duration) {
        // The time of a smaller one is mostly what any command takes.
        if 2 * size >= work.least() {
            let (cost, now) = (&mut self.costs[work as usize], executing / size as u32);
            *cost = Some(cost.map_or(now, |before| (3 * before + now) / 4));
        }
    }

    /// How much `work` the next slice may hold.
    pub fn size(&self, work: Work, people_are_at_work: bool) -> u64 {
        let Some(cost) = self.costs[work as usize] else {
            return if people_are_at_work { work.least() } else { work.most() / 2 };
        };
        let fits_in = |time: Duration| (time.as_nanos() / cost.as_nanos().max(1)) as u64;
        let wanted =
            if people_are_at_work { fits_in(SHORT).max(WORTHWHILE * work.least()) } else { u64::MAX };
        wanted.min(fits_in(LONG)).clamp(work.least(), work.most())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The size that slices settle at, where each takes so many microseconds, and so many more for each entry.
    fn settled(fixed_us: u64, entry_us: u64, people_are_at_work: bool) -> u64 {
        let mut gauge = Gauge::default();
        for _ in 0..200 {
            let size = gauge.size(Work::Entries, people_are_at_work);
            gauge.note(Work::Entries, size, Duration::from_micros(fixed_us + size * entry_us));
        }
        gauge.size(Work::Entries, people_are_at_work)
    }

    #[test]
    fn a_slice_takes_its_time_whatever_an_entry_costs() {
        assert_eq!([5, 20, 50, 160].map(|entry_us| settled(0, entry_us, true)), [2048, 800, 512, 300]);
        assert_eq!([5, 50].map(|entry_us| settled(0, entry_us, false)), [2048, 960]);
        assert_eq!(settled(0, 5000, true), 64, "it always gets on");
        assert_eq!(settled(20_000, 20, true), 512, "a fixed cost does not keep slices small");
    }
}
