//! Telling a backlog from fresh saves, with no clock.
//!
//! What a site held shortly before a link came up is a backlog to its peer, and stays one at every site that it is passed on to.
//! That is always said before the entries are sent. It steers only the order in which bytes are fetched.
//!
//! A vessel returns with its entries up to timestamp 900, and tells its hub so. The hub tells each office. A save
//! made on board a second later has timestamp 901, and is fresh everywhere.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_model::{Lamport, Origin, SiteId};
use serde::{Deserialize, Serialize};

use crate::{Log, Vector};

/// So few entries are no backlog. A link that opens while people work, or drops for a moment, finds as many.
const FEW_ENTRIES: u64 = 64;

/// Nor are so many, when a link reopens in the middle of a catch-up. They were saved after the link-up that counts.
const FEW_ENTRIES_AFTER_A_BLIP: u64 = 512;

/// A link opens some seconds after the network is back. What was saved in between is fresh, up to so many entries of each origin.
const LEAD: Duration = Duration::from_secs(15);
const LEAD_ENTRIES: u64 = 32;
const MARK_EVERY: Duration = Duration::from_secs(1);

/// For each origin, the timestamp of the last entry that is not fresh.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon(BTreeMap<Origin, Lamport>);

impl Horizon {
    /// All that `log` holds.
    pub fn of(log: &Log) -> Self {
        log.origins().map(|(origin, row)| (origin, row.tip.lamport)).collect()
    }

    /// Whether the entry that `origin` made at `lamport` is not fresh.
    pub fn covers(&self, origin: Origin, lamport: Lamport) -> bool {
        self.0.get(&origin).is_some_and(|last| lamport <= *last)
    }

    /// The origins of which `log` lacks some of this, each with the timestamp of the last entry that it holds.
    pub fn shortfall_of(&self, log: &Log) -> BTreeMap<Origin, Lamport> {
        let held = Self::of(log);
        let tip = |origin| (origin, held.0.get(&origin).copied().unwrap_or(Lamport(0)));
        self.beyond(&held).0.into_keys().map(tip).collect()
    }

    /// By how many timestamps it lies beyond an entry that `origin` made at `lamport`. No more of its entries lie between.
    pub fn lead_over(&self, origin: Origin, lamport: Lamport) -> u64 {
        self.0.get(&origin).map_or(0, |last| last.0.saturating_sub(lamport.0))
    }

    /// Adds all of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.0.extend(other.beyond(self).0);
    }

    /// The part that `other` does not cover.
    pub(super) fn beyond(&self, other: &Self) -> Self {
        self.0.iter().map(|(&origin, &last)| (origin, last)).filter(|it| !other.covers(it.0, it.1)).collect()
    }

    pub(super) fn origins(&self) -> usize {
        self.0.len()
    }
}

impl FromIterator<(Origin, Lamport)> for Horizon {
    fn from_iter<I: IntoIterator<Item = (Origin, Lamport)>>(lasts: I) -> Self {
        Self(lasts.into_iter().collect())
    }
}

/// How many entries of each origin a log held, and the timestamp of the last.
type Tips = BTreeMap<Origin, (u64, Lamport)>;

fn tips(log: &Log) -> Tips {
    log.origins().map(|(origin, row)| (origin, (row.held, row.tip.lamport))).collect()
}

/// Where the log has stood during the last [`LEAD`], oldest first.
#[derive(Default)]
pub(super) struct Marks(VecDeque<(Duration, Tips)>);

impl Marks {
    pub fn handle_tick(&mut self, now: Duration, log: &Log) {
        self.mark(now, || tips(log));
    }

    fn mark(&mut self, now: Duration, tips: impl FnOnce() -> Tips) {
        if self.0.back().is_none_or(|(at, _)| now >= *at + MARK_EVERY) {
            self.0.retain(|(at, _)| now <= *at + LEAD);
            self.0.push_back((now, tips()));
        }
    }

    /// For a link that opens with the log at `tips`. Each origin's is at the oldest mark that is near enough.
    fn horizon(&self, tips: Tips) -> Horizon {
        let drawn_back = |(origin, (held, last)): (Origin, (u64, Lamport))| {
            let mut marks = self.0.iter().map(|(_, tips)| tips.get(&origin).copied().unwrap_or_default());
            let mark = marks.find(|(held_then, _)| held <= held_then + LEAD_ENTRIES);
            (origin, mark.map_or(last, |(_, last_then)| last_then.min(last)))
        };
        tips.into_iter().map(drawn_back).collect()
    }
}

/// What one peer has been told of it.
#[derive(Default)]
pub(super) struct Notice {
    /// What this site held when the link came up, until the peer first pulls.
    at_link_up: Option<(Vector, Horizon)>,
    /// That of a link which this one has replaced in mid-catch-up, likewise.
    earlier: Option<Box<Notice>>,
    /// What it held when the line was drawn.
    behind_line: Vector,
    pub known: Horizon,
}

impl Notice {
    pub fn handle_link_up(&mut self, log: &Log, marks: &Marks) {
        self.at_link_up = Some((log.held(), marks.horizon(tips(log))));
    }

    /// What to tell a peer that `has` those entries, before it is sent any more. `own` is this site's horizon.
    pub fn poll(&mut self, has: &Vector, own: &Horizon) -> Option<Horizon> {
        let mut news = own.beyond(&self.known);
        if let Some(line) = self.draw_line(has) {
            news.merge(&line);
        }
        self.known.merge(&news);
        (news.origins() > 0).then_some(news)
    }

    fn draw_line(&mut self, has: &Vector) -> Option<Horizon> {
        let (held, horizon) = self.at_link_up.take()?;
        let still_stands = |earlier: &Notice| {
            let mut accounted_for = earlier.behind_line.clone();
            accounted_for.merge(has);
            held.count_beyond(&accounted_for) <= FEW_ENTRIES_AFTER_A_BLIP
        };
        let (behind_line, line) = match self.earlier.take().filter(|it| still_stands(it)) {
            Some(earlier) => (earlier.behind_line, earlier.known),
            None if held.count_beyond(has) > FEW_ENTRIES => (held, horizon),
            None => return None,
        };
        self.behind_line = behind_line;
        Some(line)
    }
}

/// The notices of links that had a backlog to tell of, and were lost within the last [`LEAD`].
#[derive(Default)]
pub(super) struct Interrupted(BTreeMap<SiteId, (Duration, Notice)>);

impl Interrupted {
    pub fn keep(&mut self, marks: &Marks, peer: SiteId, mut notice: Notice) {
        let notice = notice.earlier.take().map_or(notice, |earlier| *earlier);
        if let Some((now, _)) = marks.0.back().filter(|_| notice.known.origins() > 0) {
            self.0.insert(peer, (*now, notice));
        }
    }

    /// The notice for a new link.
    pub fn resume(&mut self, now: Duration, peer: SiteId) -> Notice {
        self.0.retain(|_, (lost_at, _)| now <= *lost_at + LEAD);
        Notice { earlier: self.0.remove(&peer).map(|(_, notice)| notice.into()), ..Notice::default() }
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::EntryId;

    use super::*;

    /// How many entries are fresh when a link opens, if so many were made in each of the seconds before.
    fn fresh(each_second: &[u64]) -> usize {
        let origin = Origin { site: SiteId(1), nonce: 0 };
        let (mut marks, mut held) = (Marks::default(), 1000);
        let tips = |held| Tips::from([(origin, (held, Lamport(held)))]);
        for (second, made) in (0..).zip(each_second) {
            marks.mark(Duration::from_secs(second), || tips(held));
            held += made;
        }
        let horizon = marks.horizon(tips(held));
        (1..=held).filter(|last| !horizon.covers(origin, Lamport(*last))).count()
    }

    /// Where the line is on a second link, which opens so long after the first was lost, and so many entries later.
    fn second_line(seconds: u64, made: u64) -> u64 {
        let (origin, peer) = (Origin { site: SiteId(1), nonce: 0 }, SiteId(2));
        let (mut marks, mut interrupted, mut line) = (Marks::default(), Interrupted::default(), None);
        marks.mark(Duration::ZERO, Tips::new);
        for (seconds, seq) in [(0, 10_000), (seconds, 10_000 + made)] {
            let mut notice = interrupted.resume(Duration::from_secs(seconds), peer);
            let held = Vector::from_iter([EntryId { origin, seq }]);
            notice.at_link_up = Some((held, Horizon::from_iter([(origin, Lamport(seq))])));
            line = notice.poll(&Vector::default(), &Horizon::default());
            interrupted.keep(&marks, peer, notice);
        }
        line.unwrap().0[&origin].0
    }

    #[test]
    fn a_link_that_reopens_in_mid_catch_up_leaves_the_line_where_it_was() {
        assert_eq!(second_line(2, 300), 10_000);
        assert_eq!(second_line(2, 900), 10_900, "but for a flood");
        assert_eq!(second_line(600, 300), 10_300, "or a real absence");
    }

    #[test]
    fn a_few_saves_from_just_before_link_up_are_fresh() {
        assert_eq!(fresh(&[0, 1, 0, 1, 0]), 2);
        assert_eq!(fresh(&[1; 100]), 16, "only those of the last seconds");
        assert_eq!(fresh(&[10; 100]), 30, "and only so many");
        assert_eq!(fresh(&[5000, 0, 1]), 1, "a save after a flood");
        assert_eq!(fresh(&[0, 5000]), 0, "the flood itself");
        assert_eq!(fresh(&[]), 0, "a gateway that has just started");
    }
}
