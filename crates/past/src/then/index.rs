//! What the tree's rows do not say of the past: moves, changes of attributes, and when anything reached this site.
//!
//! Invariant: it has all of those from [`Index::earliest`] on, up to the last update. It reads each entry of the log once,
//! so that to look one name up at sixty times, as Windows does, reads the log not at all.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::ops::RangeBounds;

use hawser_model::{Action, Entry, EntryId, Lamport, Name, NameRules, ObjectId, SiteId, Time};
use hawser_replica::{Log, Vector};
use hawser_tree::{Object, Stamp, View};

use super::gaps::Gaps;
use crate::changes::{Change, What};

/// At some 150 bytes each. Beyond that the older half is dropped, and with it the times that it served.
const MAX_MENTIONS: usize = 1_000_000;

/// So many of the fleet's latest seconds with a change are listed, and of each user's.
const LATEST: usize = 16;
const QUARTER: i64 = 900;
const HOUR: i64 = 3600;
const DAY: i64 = 24 * HOUR;
/// Up to each age, the step between listed times.
const STEPS: [(i64, i64); 4] = [(4 * HOUR, QUARTER), (2 * DAY, HOUR), (90 * DAY, DAY), (i64::MAX, 28 * DAY)];
/// Windows shows no more than 500.
const MAX_TIMES: usize = 400;

/// A move or a change of attributes in the log.
#[derive(Clone, Copy)]
struct Mention {
    entry: EntryId,
    op: usize,
    /// For a move, its entry's timestamp.
    move_at: Option<Lamport>,
    second: i64,
}

/// Follows the log for [`super::Then`].
#[derive(Default)]
pub struct Index {
    read: Vector,
    mentions: HashMap<ObjectId, Vec<Mention>>,
    /// When other sites' entries came. By a site and the first timestamp of a run that came in one second: its last, and that second.
    arrivals: BTreeMap<(SiteId, Lamport), (Lamport, i64)>,
    /// Of mentions and arrivals.
    count: usize,
    /// What has been moved from or to each name, by directory and the name's hash.
    passers: BTreeMap<(ObjectId, u64), BTreeSet<ObjectId>>,
    hasher: RandomState,
    /// The start of each quarter of an hour with a change.
    quarters: BTreeSet<i64>,
    /// For each user, and under `None` for all.
    latest: HashMap<Option<u32>, BTreeSet<i64>>,
    /// Of the oldest entry.
    first_second: Option<i64>,
    /// Changes up to then may be missing, here or in the log.
    complete_from: i64,
    gaps: Gaps,
    truncated: hawser_model::Csn,
}

impl Index {
    /// Takes in the entries that are new.
    pub fn update(&mut self, log: &Log, view: &View, now: Time) {
        log.stops().for_each(|second| self.gaps.note_stop(second));
        for (entry, time, arrived) in log.entries_beyond(&self.read.clone(), now) {
            let is_foreign = entry.id.origin.site != view.site();
            if let Some(arrived) = arrived {
                self.gaps.note_entry(arrived, is_foreign.then_some(time.parts().0));
            }
            let second = match arrived {
                Some(second) if is_foreign => self.note_arrival(&entry, second),
                _ => time.parts().0,
            };
            // It came with a whole state, so nothing says what this site showed before.
            if arrived.is_none() {
                self.complete_from = self.complete_from.max(second);
            }
            self.add(&entry, second, view.genesis().names);
        }
        self.read = log.held();
        self.complete_from = self.complete_from.max(log.last_state_arrived().unwrap_or(0));
        if std::mem::replace(&mut self.truncated, log.truncated().csn) != self.truncated
            && let Some(first) = log.first_after_truncation()
        {
            let by = Stamp { site: first.id.origin.site, uid: first.uid, seconds: first.time().parts().0 };
            self.complete_from = self.complete_from.max(self.second_here(by, first.lamport));
        }
    }

    fn note_arrival(&mut self, entry: &Entry, second: i64) -> i64 {
        let site = entry.id.origin.site;
        match self.arrivals.range_mut((site, Lamport(0))..(site, entry.lamport)).next_back() {
            Some((_, (last, came))) if *came == second => *last = entry.lamport.max(*last),
            _ => {
                self.arrivals.insert((site, entry.lamport), (entry.lamport, second));
                self.count += 1;
            }
        }
        second
    }

    /// When a change was made at this site, or came to it.
    pub(super) fn second_here(&self, by: Stamp, lamport: Lamport) -> i64 {
        let run = self.arrivals.range((by.site, Lamport(0))..=(by.site, lamport)).next_back();
        run.filter(|(_, (last, _))| lamport <= *last).map_or(by.seconds, |(_, (_, came))| *came)
    }

    /// When a change that has been held was admitted. A stamp does not say which life of its site has made it.
    pub(super) fn admission(&self, log: &Log, by: Stamp, lamport: Lamport) -> Option<i64> {
        let lives = self.read.heads().map(|head| head.origin).filter(|origin| origin.site == by.site);
        lives.filter_map(|origin| log.admission(origin, lamport)).max()
    }

    fn add(&mut self, entry: &Entry, second: i64, rules: NameRules) {
        self.first_second = Some(self.first_second.map_or(second, |first| first.min(second)));
        for (index, op) in entry.ops.iter().enumerate() {
            let is_mentioned = match &op.action {
                Action::Move { from, to, .. } => {
                    for place in [from, to] {
                        let key = (place.parent, self.hash(rules, &place.name));
                        self.passers.entry(key).or_default().insert(op.seen.object);
                    }
                    true
                }
                Action::Create { .. } | Action::Write { .. } | Action::Delete { .. } => false,
                Action::Respell { .. } => true,
                action if action.changes_attributes() => true,
                _ => continue,
            };
            if is_mentioned {
                let mentions = self.mentions.entry(op.seen.object).or_insert_with(|| Vec::with_capacity(1));
                let move_at = matches!(op.action, Action::Move { .. }).then_some(entry.lamport);
                mentions.push(Mention { entry: entry.id, op: index, move_at, second });
                self.count += 1;
            }
            self.quarters.insert(second.saturating_sub(second.rem_euclid(QUARTER)));
            for who in [None, Some(entry.uid)] {
                let seconds = self.latest.entry(who).or_default();
                if seconds.insert(second) && seconds.len() > LATEST {
                    seconds.pop_first();
                }
            }
        }
        if self.count > MAX_MENTIONS {
            self.drop_older_half();
        }
    }

    fn drop_older_half(&mut self) {
        let mut seconds = Vec::from_iter(self.mentions.values().flatten().map(|it| it.second));
        seconds.extend(self.arrivals.values().map(|(_, came)| *came));
        let middle = *seconds.select_nth_unstable(self.count / 2).1;
        self.mentions.values_mut().for_each(|mentions| mentions.retain(|it| it.second > middle));
        self.mentions.retain(|_, mentions| !mentions.is_empty());
        self.passers.values_mut().for_each(|objects| objects.retain(|it| self.mentions.contains_key(it)));
        self.passers.retain(|_, objects| !objects.is_empty());
        self.arrivals.retain(|_, (_, came)| *came > middle);
        self.count = self.mentions.values().map(Vec::len).sum::<usize>() + self.arrivals.len();
        self.complete_from = self.complete_from.max(middle);
    }

    /// The first second at which the tree can be shown.
    pub fn earliest(&self, view: &View, now: Time) -> i64 {
        self.complete_from.max(now.parts().0.saturating_sub_unsigned(view.retention().as_secs()))
    }

    /// Whether the tree can be shown as it was at `second`.
    pub fn reaches(&self, view: &View, now: Time, second: i64) -> bool {
        (self.earliest(view, now)..=now.parts().0).contains(&second) && !self.gaps.contains(second)
    }

    /// The seconds that are worth offering to a user: just before the latest changes and their own, and round times further back.
    pub fn times(&self, view: &View, now: Time, uid: u32) -> Vec<i64> {
        let (earliest, now) = (self.earliest(view, now).max(self.first_second.unwrap_or(0)), now.parts().0);
        let round = self.quarters.range(earliest..).filter_map(|start| {
            STEPS.iter().find(|(age, _)| now - start <= *age).map(|(_, step)| start - start % step)
        });
        let latest = [None, Some(uid)].into_iter().filter_map(|who| self.latest.get(&who)).flatten();
        let times = BTreeSet::from_iter(latest.map(|second| second.saturating_sub(1)).chain(round));
        let is_known = |time: &i64| (earliest..=now).contains(time) && !self.gaps.contains(*time);
        times.into_iter().rev().filter(is_known).take(MAX_TIMES).collect()
    }

    /// What has been moved into or out of a directory, under one name or any.
    pub(super) fn passers(&self, rules: NameRules, dir: ObjectId, name: Option<&Name>) -> Vec<ObjectId> {
        let hash = name.map(|name| self.hash(rules, name));
        let range = (dir, hash.unwrap_or(0))..=(dir, hash.unwrap_or(u64::MAX));
        self.passers.range(range).flat_map(|(_, objects)| objects).copied().collect()
    }

    /// An object's moves and changes of attributes that were first shown here in these `seconds`, newest first.
    pub(super) fn changes(
        &self,
        log: &Log,
        id: ObjectId,
        object: &Object,
        seconds: impl RangeBounds<i64>,
    ) -> Vec<Change> {
        let read = |mention: &Mention| {
            let may_be_held = mention.move_at.filter(|_| !object.is_directory());
            let admitted = may_be_held.and_then(|lamport| log.admission(mention.entry.origin, lamport));
            let second = Some(admitted.unwrap_or(mention.second)).filter(|it| seconds.contains(it))?;
            let entry = log.entry(mention.entry)?;
            Some(Change {
                order: (entry.lamport, entry.id.origin, mention.op),
                by: Stamp { site: entry.id.origin.site, uid: entry.uid, seconds: second },
                seen: entry.ops.get(mention.op)?.seen,
                what: What::of(log, &entry, mention.op)?,
            })
        };
        let mut changes = Vec::from_iter(self.mentions.get(&id).into_iter().flatten().filter_map(read));
        changes.sort_unstable_by_key(|change| std::cmp::Reverse(change.order));
        changes
    }

    fn hash(&self, rules: NameRules, name: &Name) -> u64 {
        self.hasher.hash_one(rules.key(name.as_bytes()))
    }
}
