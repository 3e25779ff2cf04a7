//! How fast a backlog shrinks.
//!
//! The estimate comes from the backlog itself, and not from the link's rate: deltas, compression and
//! superseded versions make the bytes on the wire a poor guide, and new work keeps arriving.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// How many readings, a second apart, an estimate rests on.
const READINGS: usize = 60;

/// A backlog that has not shrunk for this many is stalled.
const STALLED_AFTER: usize = 15;

/// An estimate needs this many readings of a shrinking backlog, or one part in this many of it gone. A link's first
/// seconds move next to nothing.
const EVIDENCE: usize = 20;

/// One that has been there for this many is more than a file in passing.
const LASTING_FROM: usize = 3;

/// A backlog, of bytes or of entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drain {
    /// What is left.
    pub left: u64,
    /// How long that will take, if it is shrinking. What a rule keeps waiting takes no time.
    pub seconds: Option<u64>,
    /// It has not moved for a quarter of a minute.
    pub is_stalled: bool,
}

impl Drain {
    /// How long until all of `drains` are gone, if that can be told.
    pub fn seconds_for_all(drains: impl IntoIterator<Item = Self>) -> Option<u64> {
        let mut waiting = drains.into_iter().filter(|drain| drain.left > 0);
        waiting.try_fold(0, |longest, drain| Some(drain.seconds?.max(longest)))
    }
}

/// The latest readings of one backlog, newest first.
#[derive(Default)]
pub(crate) struct Meter(VecDeque<u64>);

impl Meter {
    /// Whether there has been a backlog for more than a moment.
    pub fn has_lasted(&self) -> bool {
        self.0.len() >= LASTING_FROM
    }

    /// Like [`Self::read`], if so much of what is `left` has been `put_off`.
    pub fn read_without(&mut self, left: u64, put_off: u64) -> Drain {
        let moving = self.read(left.saturating_sub(put_off));
        Drain { left, seconds: moving.seconds.or((moving.left == 0 && left > 0).then_some(0)), ..moving }
    }

    /// Takes this second's reading.
    pub fn read(&mut self, left: u64) -> Drain {
        if left == 0 {
            self.0.clear();
            return Drain::default();
        }
        self.0.truncate(READINGS - 1);
        self.0.push_front(left);
        let recent = || self.0.iter().take(STALLED_AFTER);
        let is_stalled = self.0.len() >= STALLED_AFTER
            && recent().zip(recent().skip(1)).all(|(later, earlier)| later >= earlier);
        // Names arrive before bytes, so a backlog grows before it shrinks. Only the way down counts.
        let peak = self.0.iter().enumerate().rev().max_by_key(|(_, left)| **left);
        let is_telling = |&(age, &peak): &(usize, &u64)| {
            peak > left && (age >= EVIDENCE || peak - left >= peak / EVIDENCE as u64)
        };
        let seconds = peak.filter(|peak| is_telling(peak) && !is_stalled).map(|(age, peak)| {
            (u128::from(left) * age as u128).div_ceil((peak - left).into()).try_into().unwrap_or(u64::MAX)
        });
        Drain { left, seconds, is_stalled }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(readings: impl IntoIterator<Item = u64>) -> Drain {
        let mut meter = Meter::default();
        readings.into_iter().map(|left| meter.read(left)).fold(Drain::default(), |_, last| last)
    }

    #[test]
    fn the_estimate_counts_from_the_peak() {
        assert_eq!(after([10, 500, 1000, 1000, 900, 800]).seconds, Some(8));
        assert_eq!(after([10, 500, 1000]).seconds, None);
        assert_eq!(after([12_000_000, 11_999_980]).seconds, None);
        assert_eq!(after((0..=20).map(|gone| u64::MAX - gone)).seconds, Some(u64::MAX - 20));
    }

    #[test]
    fn what_has_been_put_off_is_left_and_takes_no_time() {
        let mut meter = Meter::default();
        let seconds = [5300, 5200, 5100, 5000].map(|left| meter.read_without(left, 5000).seconds);
        assert_eq!(seconds, [None, Some(2), Some(1), Some(0)]);
        assert_eq!(meter.read_without(5000, 5000).left, 5000);
    }

    #[test]
    fn a_backlog_that_stands_or_only_grows_is_stalled_and_has_no_estimate() {
        let stalled = |left| Drain { left, seconds: None, is_stalled: true };
        assert_eq!(after([1000].into_iter().chain([900; STALLED_AFTER])), stalled(900));
        assert_eq!(after(1..=100), stalled(100));
        assert!(!after([900; 40].into_iter().chain([899])).is_stalled);
        assert_eq!(after([900; 40].into_iter().chain([0])), Drain::default());
    }
}
