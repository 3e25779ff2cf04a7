//! Wanted versions of one class that wait their turn, in the order in which they were saved.
//!
//! What was saved together is alike, as a drawing and its backup are, and so compresses well together.
//! And a version that is asked for at the last moment may turn out to be superseded first, and cost
//! nothing. So only as many are let go as have lately arrived in a few seconds.
//!
//! Each author has a line of its own, so that one whose bytes come slowly holds up no other.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use hawser_model::{ObjectId, Seen, SiteId};

use super::job::Wanted;

/// 64 MB. Any more are left for a walk of the tree's list to find.
const MAX_WAITING: usize = 1 << 21;

/// How much of an author's may be on its way: this at least, and so much more for each byte that came lately.
const LEAST_LOAD_BYTES: f64 = 1e6;
const LOAD_PER_ARRIVAL: f64 = 3.0;
const LATELY: Duration = Duration::from_secs(2);

/// See [`least_bytes`].
const LARGEST_GUESS_BYTES: u64 = 2000;

/// So many versions go even from lines that are held back. They keep the link busy while the first asks afterwards cross it.
const EARLY_VERSIONS: usize = 128;

#[derive(Default)]
pub struct Backlog {
    lines: BTreeMap<SiteId, Line>,
    waiting: usize,
    held_back: BTreeSet<SiteId>,
    /// How many have begun since lines were first held back.
    early: usize,
    /// All lines come over one narrow link, so together they may have only as much on their way as one alone.
    pub shares_a_link: bool,
}

#[derive(Default)]
struct Line {
    waiting: VecDeque<Seen>,
    load_bytes: u64,
    /// A sum of bytes that fades with time, as of when it last grew.
    arrivals: (f64, Duration),
}

impl Line {
    fn room_bytes(&self, now: Duration, sharers: usize) -> f64 {
        LEAST_LOAD_BYTES / sharers as f64 + LOAD_PER_ARRIVAL * self.arrivals(now) - self.load_bytes as f64
    }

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

    /// Has the lines of these authors wait, and no others.
    pub fn hold_back(&mut self, authors: BTreeSet<SiteId>) {
        if self.held_back.is_empty() {
            self.early = 0;
        }
        self.held_back = authors;
    }

    /// Puts an author's line in the order of the store's rows, which are then read and written block by block.
    /// A file's versions come together, so it is looked up once for all that have been superseded.
    pub fn sort_by_object(&mut self, author: SiteId) {
        if let Some(line) = self.lines.get_mut(&author) {
            line.waiting.make_contiguous().sort_unstable();
        }
    }

    /// The head of the line that has the least on its way, if it may have more.
    pub fn next(&self, now: Duration) -> Option<(SiteId, Seen)> {
        let sharers = self.sharers();
        let open = self
            .lines
            .iter()
            .filter(|(_, line)| !line.waiting.is_empty() && line.room_bytes(now, sharers) > 0.0);
        let open = open.filter(|(author, _)| self.early < EARLY_VERSIONS || !self.held_back.contains(author));
        open.min_by_key(|(_, line)| line.load_bytes).map(|(&author, line)| (author, line.waiting[0]))
    }

    /// The head of an author's line, and those that are likely to follow at once if all authors together may have `room` more.
    pub fn upcoming(&self, now: Duration, author: SiteId, room: usize) -> Vec<ObjectId> {
        let Some(line) = self.lines.get(&author) else { return Vec::new() };
        let count = (room / self.authors())
            .min(line.room_bytes(now, self.sharers()) as usize / LARGEST_GUESS_BYTES as usize);
        let mut objects = Vec::from_iter(line.waiting.iter().take(count.max(1)).map(|seen| seen.object));
        objects.dedup();
        objects
    }

    fn authors(&self) -> usize {
        self.lines.values().filter(|line| !line.waiting.is_empty()).count().max(1)
    }

    fn sharers(&self) -> usize {
        if self.shares_a_link { self.authors() } else { 1 }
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
        self.early += usize::from(self.held_back.contains(&wanted.author));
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
    wanted.content.size.clamp(100, LARGEST_GUESS_BYTES)
}

#[cfg(test)]
mod tests {
    use hawser_model::{Content, ContentId, Lamport, Origin, VersionId};

    use super::*;

    #[test]
    fn many_authors_behind_one_link_have_little_more_on_its_way_than_one_and_each_has_some() {
        for authors in [1, 14, 70] {
            let (mut backlog, mut begun) =
                (Backlog { shares_a_link: true, ..Backlog::default() }, Vec::new());
            let version = VersionId { origin: Origin { site: SiteId(0), nonce: 0 }, serial: 1 };
            let seen = Seen { object: ObjectId(version), version };
            (0..1000 * authors).for_each(|n| assert!(backlog.push(SiteId(n % authors), seen)));
            while let Some((author, _)) = backlog.next(Duration::ZERO) {
                let (content, folder) = (Content { id: ContentId([0; 32]), size: 9000 }, seen.object);
                let wanted = Wanted {
                    seen,
                    content,
                    base: None,
                    author,
                    user: 0,
                    lamport: Lamport(1),
                    folder,
                    stored: true,
                };
                backlog.pop(author);
                backlog.handle_started(&wanted);
                begun.push(author);
            }
            assert!((500..600).contains(&begun.len()), "{}", begun.len());
            assert_eq!(BTreeSet::from_iter(begun).len(), authors as usize);
        }
    }
}
