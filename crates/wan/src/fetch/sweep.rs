//! When to walk the list of wanted versions.
//!
//! That list is on disk and may be millions long, so only what is being fetched is in memory. A want
//! that finds no room or no source is simply forgotten, and a later walk finds it again.

use std::time::Duration;

use hawser_model::ObjectId;

const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const MAX_PATIENCE: Duration = Duration::from_secs(600);

/// The wait that each miss adds before the next walk. It bounds what asking in vain costs the link.
const PAUSE_PER_MISS: Duration = Duration::from_millis(10);

pub struct Sweep {
    /// While walking: the last object that has been looked at.
    cursor: Option<Option<ObjectId>>,
    /// Another walk is needed as soon as this one ends.
    again: bool,
    /// Wants that no peer could supply since the last walk began, and when the first was.
    misses: u32,
    missed_at: Duration,
    /// A peer has said that it has more than it had.
    news: bool,
    /// How long to wait without news. It doubles with each walk that nothing prompted.
    patience: Duration,
}

impl Default for Sweep {
    fn default() -> Self {
        let (missed_at, patience) = (Duration::ZERO, FIRST_PATIENCE);
        Self { cursor: None, again: true, misses: 0, missed_at, news: false, patience }
    }
}

impl Sweep {
    /// Something may be wanted that is not being fetched.
    pub fn restart(&mut self) {
        self.again = true;
        self.patience = FIRST_PATIENCE;
    }

    /// Asks for a walk, unless misses will lead to one in their own time.
    pub fn look_over(&mut self) {
        self.again |= self.misses == 0 && self.cursor.is_none();
    }

    /// There is a new peer to ask for what has been missed.
    pub fn handle_new_source(&mut self) {
        self.again |= self.misses > 0;
        self.patience = FIRST_PATIENCE;
    }

    pub fn handle_miss(&mut self, now: Duration) {
        if self.misses == 0 {
            self.missed_at = now;
        }
        self.misses = self.misses.saturating_add(1);
    }

    pub fn handle_news(&mut self) {
        self.news = true;
    }

    /// Whether a walk is under way, or about to be.
    pub fn is_due(&self) -> bool {
        self.cursor.is_some() || self.again
    }

    pub fn has_misses(&self) -> bool {
        self.misses > 0
    }

    /// Where to go on from, if it is time to walk.
    pub fn poll(&mut self, now: Duration) -> Option<Option<ObjectId>> {
        let pause = (PAUSE_PER_MISS * self.misses).min(MAX_PATIENCE);
        let wait = if self.news { pause } else { pause.max(self.patience) };
        let retry = self.misses > 0 && now >= self.missed_at + wait;
        if self.cursor.is_none() && (self.again || retry) {
            if !self.again && !self.news {
                self.patience = (self.patience * 2).min(MAX_PATIENCE);
            }
            (self.cursor, self.again, self.misses, self.news) = (Some(None), false, 0, false);
        }
        self.cursor
    }

    /// The walk has got as far as `object`, or to the end.
    pub fn advance(&mut self, object: Option<ObjectId>) {
        self.cursor = object.map(Some);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Counts the walks in a day, each of which misses `misses` wants.
    fn walks_in_a_day(misses: u32, news: bool) -> usize {
        let mut sweep = Sweep::default();
        let walks_at = |&now: &Duration| {
            if news {
                sweep.handle_news();
            }
            let walks = sweep.poll(now).is_some();
            if walks {
                sweep.advance(None);
                (0..misses).for_each(|_| sweep.handle_miss(now));
            }
            walks
        };
        (0..86_400).map(Duration::from_secs).filter(walks_at).count()
    }

    #[test]
    fn with_nothing_missing_one_walk_is_enough() {
        assert_eq!(walks_in_a_day(0, true), 1);
    }

    #[test]
    fn asking_in_vain_slows_down_but_never_stops() {
        assert!((140..160).contains(&walks_in_a_day(1, false)));
    }

    #[test]
    fn news_brings_a_walk_forward_only_as_far_as_the_link_can_afford() {
        assert_eq!(walks_in_a_day(1, true), 86_400);
        assert_eq!(walks_in_a_day(10_000, true), 864);
    }
}
