//! How much of other sites' work goes in one command.
//!
//! A call waits for the slices that are ahead of it. So while people are at work, slices are sized by the time that the last
//! ones took. A node that is through with one in 15 ms makes the next a quarter larger, and one that needed 80 ms halves it.

use std::time::Duration;

use hawser_model::codec;
use hawser_replica::{Batch, EFFORT, MAX_BATCHES};

/// What a slice may take from being submitted to being shown, which is about what a call waits behind it.
const SLICE_TIME: Duration = Duration::from_millis(40);

/// A batch has a signature to check, however little is in it.
const LEAST_WEIGHT: u64 = 4;

const BYTES_PER_WEIGHT: u64 = 256;

/// How much goes in one command.
#[derive(Clone, Copy)]
pub(super) struct Slice {
    /// Entries and notices.
    pub weight: u64,
    pub versions: usize,
    pub effort: u64,
}

impl Slice {
    /// For one thread: see [`Self::for_threads`].
    pub const SMALL: Self = Self { weight: 64, versions: 24, effort: EFFORT / 8 };
    pub const LARGE: Self = Self { weight: 32 * 64, versions: 2048, effort: EFFORT };

    /// One that takes not much longer when so many share it. Less of the work on entries can be shared.
    pub fn for_threads(self, threads: usize) -> Self {
        Self { weight: self.weight * threads.div_ceil(2) as u64, versions: self.versions * threads, ..self }
    }

    /// This one, or as much more as has lately gone in time.
    pub fn grown_to(self, entries: Pace, versions: Pace) -> Self {
        let weight = entries.size.clamp(self.weight, Self::LARGE.weight);
        Self {
            weight,
            versions: (versions.size as usize).clamp(self.versions, Self::LARGE.versions),
            effort: self.effort.max(Self::LARGE.effort * weight / Self::LARGE.weight),
        }
    }

    /// How many of `batches` it takes. A peer that commits as fast as people here save sends many small
    /// ones, and with one to a slice a busy site would fall ever further behind.
    pub fn takes(&self, batches: &[Batch]) -> usize {
        let mut weight = 0;
        let fits = |batch: &&Batch| {
            weight += weight_of(batch);
            weight <= self.weight
        };
        batches.iter().take(MAX_BATCHES).take_while(fits).count().max(1)
    }
}

/// A peer may claim any number of notices.
pub(super) fn weight_of(batch: &Batch) -> u64 {
    match batch.weight() {
        full if full >= Slice::SMALL.weight => full.min(Slice::LARGE.weight),
        entries => entries.max(LEAST_WEIGHT).max(codec::encode(batch).len() as u64 / BYTES_PER_WEIGHT),
    }
}

/// How much of one kind of work goes in [`SLICE_TIME`].
#[derive(Clone, Copy, Default)]
pub(super) struct Pace {
    size: u64,
}

impl Pace {
    /// Notes that a slice of `size` took so long. One that was small and quick says nothing of large ones.
    pub fn note(&mut self, size: u64, took: Duration) {
        let fitting = (size as f64 * SLICE_TIME.div_duration_f64(took)) as u64;
        self.size = match took <= SLICE_TIME {
            true => self.size.max(fitting.min(size + size / 4 + Slice::SMALL.weight)),
            false => self.size.min(fitting),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_batches_share_a_slice() {
        let batches = vec![Batch::default(); 100];
        assert_eq!([Slice::SMALL.takes(&batches), Slice::LARGE.takes(&batches)], [16, MAX_BATCHES]);
    }

    #[test]
    fn slices_grow_step_by_step_to_what_goes_in_time_and_shrink_at_once() {
        let mut pace = Pace::default();
        let mut weight_after = |slices, micros_each| {
            let weight = |pace| Slice::SMALL.grown_to(pace, Pace::default()).weight;
            for _ in 0..slices {
                pace.note(weight(pace), Duration::from_micros(weight(pace) * micros_each));
            }
            weight(pace)
        };
        assert_eq!(weight_after(1, 1), 144);
        assert_eq!(weight_after(20, 1), Slice::LARGE.weight);
        assert!((499..=500).contains(&weight_after(1, 80)));
        assert!((999..=1000).contains(&weight_after(20, 40)));
        assert_eq!(weight_after(1, 5000), Slice::SMALL.weight);
    }
}
