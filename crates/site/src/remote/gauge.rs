//! How much of other sites' work goes in one slice.
//!
//! A slice takes a round of the site log, and the time to execute it. Only the second does any work, and a call that
//! comes just after it has begun waits for both. So while people are at work, executing may take twice as long as
//! the rest of a round: two thirds of the time is then useful, on any disk and processor, and a save at worst
//! doubles. If a round takes 3 ms and an entry 10 µs, a slice has 600 entries.

use std::time::Duration;

/// The bounds on executing a slice while people are at work. The upper one always holds.
const SHORTEST: Duration = Duration::from_millis(4);
const LONGEST: Duration = Duration::from_millis(40);

const WORK_PER_ROUND: u32 = 2;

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
    /// What a round has lately taken, beside executing.
    round: Duration,
    /// What one unit of each [`Work`] has lately taken to execute.
    costs: [Option<Duration>; 2],
}

impl Gauge {
    /// Notes that a slice of `size` took so long to execute, and so long `in_all`.
    pub fn note(&mut self, work: Work, size: u64, executing: Duration, in_all: Duration) {
        // One stall of the disk says little of the next round.
        let round = in_all.saturating_sub(executing).min(2 * self.round + SHORTEST);
        self.round = (7 * self.round + round) / 8;
        // The time of a smaller one is mostly what any command takes.
        if 2 * size >= work.least() {
            let (cost, now) = (&mut self.costs[work as usize], executing / size as u32);
            *cost = Some(cost.map_or(now, |before| (3 * before + now) / 4));
        }
    }

    /// How much `work` the next slice may hold.
    pub fn size(&self, work: Work, people_are_at_work: bool) -> u64 {
        let time = match people_are_at_work {
            true => (WORK_PER_ROUND * self.round).clamp(SHORTEST, LONGEST),
            false => LONGEST,
        };
        match self.costs[work as usize] {
            Some(cost) => {
                ((time.as_nanos() / cost.as_nanos().max(1)) as u64).clamp(work.least(), work.most())
            }
            None if people_are_at_work => work.least(),
            None => work.most() / 2,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The size that slices settle at, where a round and an entry take so many microseconds.
    fn settled(round_us: u64, entry_us: u64, people_are_at_work: bool) -> u64 {
        let mut gauge = Gauge::default();
        for _ in 0..200 {
            let size = gauge.size(Work::Entries, people_are_at_work);
            let executing = Duration::from_micros(size * entry_us);
            gauge.note(Work::Entries, size, executing, executing + Duration::from_micros(round_us));
        }
        gauge.size(Work::Entries, people_are_at_work)
    }

    #[test]
    fn a_slice_takes_its_time_whatever_an_entry_costs() {
        assert_eq!([5, 10, 40].map(|entry_us| settled(500, entry_us, true)), [800, 400, 100]);
        assert_eq!([5, 40].map(|entry_us| settled(500, entry_us, false)), [2048, 1000]);
        assert_eq!(settled(500, 5000, true), 64, "it always gets on");
    }

    #[test]
    fn slow_rounds_make_longer_slices_but_no_long_waits() {
        assert!((599..=600).contains(&settled(3_000, 10, true)));
        assert_eq!(settled(2_000_000, 40, true), 1000);
    }
}
