//! Wanted versions of one class that wait their turn, in the order in which they were saved.
//!
//! What was saved together is alike, as a drawing and its backup are, and so compresses well together.
//! And a version that is asked for at the last moment may turn out to be superseded first, and cost
//! nothing. So only as many are let go as have lately arrived in a few seconds.
//!
//! Each author has a line of its own, so that one whose bytes come slowly holds up no other.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_model::{Seen, SiteId};

use super::job::Wanted;

/// 64 MB. Any more are left for a walk of the tree's list to find.
const MAX_WAITING: usize = 1 << 21;

/// How much of an author's may be on its way: this at least, and so much more for each byte that came lately.
const LEAST_LOAD_BYTES: f64 = 1e6;
const LOAD_PER_ARRIVAL: f64 = 3.0;
const LATELY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Backlog {
    lines: BTreeMap<SiteId, Line>,
    waiting: usize,
}

#[derive(Default)]
struct Line {
    waiting: VecDeque<Seen>,
    load_bytes: u64,
    /// A sum of bytes that fades with time, as of when it last grew.
    arrivals: (f64, Duration),
}

impl Line {
    fn arrivals(&self, now: Duration) -> f64 {
        let (count, at) = self.arrivals;
        count * (-now.saturating_sub(at).div_duration_f64(LATELY)).exp()
    }
}

impl Backlog {
    pub fn len(&self) -> usize {
        self.waiting
    }

    /// Returns whether there was room.
    pub fn push(&mut self, author: SiteId, seen: Seen) -> bool {
        let has_room = self.waiting < MAX_WAITING;
        if has_room {
            self.lines.entry(author).or_default().waiting.push_back(seen);
            self.waiting += 1;
        }
        has_room
    }

    /// The head of the line that has the least on its way, if it may have more.
    pub fn next(&self, now: Duration) -> Option<(SiteId, Seen)> {
        let open = self.lines.iter().filter(|(_, line)| {
            !line.waiting.is_empty()
                && (line.load_bytes as f64) < LEAST_LOAD_BYTES + LOAD_PER_ARRIVAL * line.arrivals(now)
        });
        open.min_by_key(|(_, line)| line.load_bytes).map(|(&author, line)| (author, line.waiting[0]))
    }

    pub fn pop(&mut self, author: SiteId) {
        let Some(Line { waiting, .. }) = self.lines.get_mut(&author) else { return };
        self.waiting -= waiting.pop_front().iter().len();
        if waiting.len() < waiting.capacity() / 4 {
            waiting.shrink_to_fit();
        }
    }

    /// A job of this class has begun, whether or not it came from here.
    pub fn handle_started(&mut self, wanted: &Wanted) {
        self.lines.entry(wanted.author).or_default().load_bytes += least_bytes(wanted);
    }

    pub fn handle_ended(&mut self, wanted: &Wanted) {
        self.lines.entry(wanted.author).or_default().load_bytes -= least_bytes(wanted);
    }

    pub fn handle_fetched(&mut self, now: Duration, wanted: &Wanted) {
        let line = self.lines.entry(wanted.author).or_default();
        line.arrivals = (line.arrivals(now) + least_bytes(wanted) as f64, now);
    }
}

/// A cautious guess at what a version will cost the link: however large, it may be a small edit.
fn least_bytes(wanted: &Wanted) -> u64 {
    wanted.content.size.clamp(100, 2000)
}
