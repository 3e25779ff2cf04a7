//! How the bytes of old versions and deleted files give way on a disk that is getting tight.
//!
//! They are kept for as long as the tree remembers their versions, so the retention needs no clock here.
//! A tight disk gives up what ended longest ago, a part at a time, until it is tight no more.

use hawser_content::{Space, Store};
use hawser_tree::Past;

use crate::View;

/// A horizon is chosen from no more versions than this.
const MAX_SAMPLES: usize = 1 << 16;

/// What was superseded or deleted at this time or before is given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Horizon(i64);

impl Horizon {
    pub const KEEP_ALL: Self = Self(i64::MIN);
    pub const KEEP_NONE: Self = Self(i64::MAX);

    pub fn keeps(self, past: &Past) -> bool {
        past.ended > self.0
    }

    /// A later one, to free about `bytes`. `None` if no history is left.
    pub fn advance(self, view: &View, store: &Store, bytes: u64) -> Option<Self> {
        Self::freeing(self.held(&view.tree(), store), bytes)
    }

    /// The most that giving up all the rest could free.
    pub fn held_bytes(self, view: &View, store: &Store) -> u64 {
        self.held(&view.tree(), store).fold(0, |sum, past| past.content.size.saturating_add(sum))
    }

    fn held(self, tree: &hawser_tree::View, store: &Store) -> impl Iterator<Item = Past> {
        let past = tree.retained_and_past(None).flat_map(|(_, _, past)| past);
        past.filter(move |past| self.keeps(past) && store.holds(past.content).unwrap_or(false))
    }

    /// Versions share chunks, so they may free far less than their size. Taking a quarter of them at the
    /// least bounds the number of rounds.
    fn freeing(held: impl Iterator<Item = Past>, bytes: u64) -> Option<Self> {
        let (mut samples, mut stride) = (Vec::new(), 1);
        for (number, past) in held.enumerate() {
            samples.extend((number % stride == 0).then_some(past));
            if samples.len() == MAX_SAMPLES {
                (samples, stride) = (samples.into_iter().step_by(2).collect(), stride * 2);
            }
        }
        samples.sort_by_key(|past| past.ended);
        let mut left = bytes / stride as u64;
        let enough = samples.iter().position(|past| {
            left = left.saturating_sub(past.content.size);
            left == 0
        });
        let last = enough.unwrap_or(samples.len().checked_sub(1)?).max(samples.len() / 4);
        Some(Self(samples[last].ended))
    }
}

/// How much a tight disk should free, or `None` if it is not tight. It aims for twice the margin, so that
/// it is not tight again at once.
pub(super) fn shortfall(space: &Space) -> Option<u64> {
    (space.incoming_bytes < margin(space)).then(|| 2 * margin(space) - space.incoming_bytes)
}

/// How much more history a disk can take, and not have to give it up again soon.
pub(super) fn room_for_history(space: &Space) -> u64 {
    space.incoming_bytes.saturating_sub(2 * margin(space))
}

fn margin(space: &Space) -> u64 {
    space.headroom_bytes.max(space.total_bytes / 20)
}

#[cfg(test)]
mod tests {
    use hawser_model::Content;

    use super::*;

    fn newest_first(count: i64) -> impl Iterator<Item = Past> {
        (0..count).rev().map(|ended| Past { content: Content { size: 10, ..Content::EMPTY }, ended })
    }

    #[test]
    fn the_oldest_go_until_there_is_enough_and_never_under_a_quarter() {
        assert_eq!(Horizon::freeing(newest_first(100), 600), Some(Horizon(59)));
        assert_eq!(Horizon::freeing(newest_first(100), 1), Some(Horizon(25)));
        assert_eq!(Horizon::freeing(newest_first(100), 5000), Some(Horizon(99)));
        assert_eq!(Horizon::freeing(newest_first(0), 1), None);
    }

    #[test]
    fn a_sample_of_a_long_history_gives_about_the_same_horizon() {
        let Horizon(ended) = Horizon::freeing(newest_first(1_000_000), 5_000_000).unwrap();
        assert!((499_000..501_000).contains(&ended), "{ended}");
    }
}
