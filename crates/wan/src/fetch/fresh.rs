//! Telling a fresh save from a backlog, without trusting another site's clock.
//!
//! A backlog is announced in a flood. So a save is fresh if it is among the last that its author has
//! announced, and that author has paused. One site's flood does not count against another's saves.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_model::SiteId;

use super::job::Wanted;

/// How many of an author's saves wait for a fast lane, and for how long, before they join the backlog.
const MAX_WAITING: usize = 64;
const FRESH_FOR: Duration = Duration::from_secs(3);

/// A flood is over once no save has been pushed out for this long.
const EBB: Duration = Duration::from_millis(200);

/// The saves that wait for one fast lane.
#[derive(Default)]
pub struct Fresh(BTreeMap<SiteId, Author>);

#[derive(Default)]
struct Author {
    /// Newest last.
    waiting: VecDeque<(Duration, Wanted)>,
    floods_until: Duration,
}

impl Fresh {
    /// Returns a save that this one has pushed out.
    pub fn push(&mut self, now: Duration, wanted: Wanted) -> Option<Wanted> {
        let author = self.0.entry(wanted.author).or_default();
        author.waiting.push_back((now, wanted));
        if author.waiting.len() <= MAX_WAITING {
            return None;
        }
        author.floods_until = now + EBB;
        author.waiting.pop_front().map(|(_, wanted)| wanted)
    }

    /// The newest save of the author that has the fewest waiting.
    pub fn pop_freshest(&mut self, now: Duration) -> Option<Wanted> {
        let calm =
            self.0.values_mut().filter(|author| now >= author.floods_until && !author.waiting.is_empty());
        calm.min_by_key(|author| author.waiting.len())?.waiting.pop_back().map(|(_, wanted)| wanted)
    }

    /// A save that has waited too long, or with `any`, one that has waited at all.
    pub fn pop_stale(&mut self, now: Duration, any: bool) -> Option<Wanted> {
        let is_stale = |(since, _): &mut (Duration, Wanted)| any || now >= *since + FRESH_FOR;
        self.0.values_mut().find_map(|author| author.waiting.pop_front_if(is_stale)).map(|(_, wanted)| wanted)
    }
}
