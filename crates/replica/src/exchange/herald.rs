//! Choosing what to preview to one peer.
//!
//! A peer gets previews only while it lacks many entries. What has been sent proves nothing, since a link
//! can hold 300,000. They are for fresh small saves, and for whatever later becomes of those files. A user who floods gets next to none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::{Action, Entry, EntryId, ObjectId, Op, SiteId};
use hawser_tree::MAX_PREVIEW_BYTES;

use super::{Exchange, Horizon};
use crate::log::segment::Entries;
use crate::{Log, Vector};

/// A peer that lacks more entries than this is behind. They take a second at 2 Mbit/s.
const FAR_ENTRIES: u64 = 4096;

/// How long a peer must seem behind before it is asked, and then between two questions. A fast link needs no longer.
const ASK_AFTER: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_secs(5);

/// How many of an origin's latest entries one poll looks at.
const MOST_READ: u64 = 1024;

/// The most objects of an entry that is previewed, and the most that are remembered as having been.
const MAX_SUBJECTS: usize = 8;
const MAX_REMEMBERED: usize = 16_384;

/// A user earns a preview in this time, and can save up so many.
const ONE_EVERY: Duration = Duration::from_millis(100);
const BURST: u32 = 128;

/// So many at the end of a sudden flood are previewed, since those may be saves that followed it.
const AFTER_FLOOD: usize = 8;

/// What is known of a peer that takes entries from this site.
pub struct Audience {
    /// The entries that it has made, or said that it holds.
    holds: Vector,
    /// Those that are a backlog to it.
    backlog: Horizon,
}

/// The sender's state, for one link.
#[derive(Default)]
pub struct Herald {
    /// What the log held when the peer was last asked, and how many of those entries it lacked.
    asked: Vector,
    lacked: u64,
    /// By its last answer.
    is_behind: bool,
    /// When to ask next, while it seems behind.
    next_question: Option<Duration>,
    /// The entries that have been looked at, and the number of the last such step.
    read: Vector,
    last_step: u64,
    previewed: BTreeSet<ObjectId>,
    /// For each user at each site, when the previews so far will have been earned.
    earned_by: BTreeMap<(SiteId, u32), Duration>,
}

impl Exchange {
    /// Whether some peer has announced many entries that have yet to come.
    pub fn is_far_behind(&self, log: &Log) -> bool {
        let held = log.held();
        let mut announced =
            self.peers.values().filter(|peer| peer.rift.is_none()).flat_map(|peer| &peer.heard);
        announced.any(|status| status.held.count_beyond(&held) > FAR_ENTRIES)
    }

    /// See [`Audience`].
    pub fn audience(&self, log: &Log, site: SiteId) -> Option<Audience> {
        let peer = self.peers.get(&site).filter(|peer| peer.rift.is_none() && peer.notice.is_given())?;
        let mut backlog = peer.notice.known.clone();
        backlog.merge(&self.horizon);
        Some(Audience { holds: self.arrears(log, site)?.confirmed, backlog })
    }
}

fn only_deletes(entry: &Entry) -> bool {
    entry.ops.iter().any(|op| matches!(op.action, Action::Delete { .. }))
        && entry
            .ops
            .iter()
            .all(|op| matches!(op.action, Action::Delete { .. } | Action::Conceal(_) | Action::Overrule(_)))
}

impl Herald {
    /// A peer that `is_distant` and seems behind is taken to be, until it answers.
    pub fn new(is_distant: bool) -> Self {
        Self { is_behind: is_distant, ..Self::default() }
    }

    /// Whether two entries may be parts of one draft, which is cut around another user's deletes. Those are previewed
    /// together, since one part may delete a file whose bytes go on in a later one.
    pub fn may_be_one_draft(first: &Entry, next: &Entry) -> bool {
        (first.id.origin, first.wall_seconds) == (next.id.origin, next.wall_seconds)
            && next.lamport.0.checked_sub(first.lamport.0) == Some(1)
            && first.uid != next.uid
            && (only_deletes(first) || only_deletes(next))
    }

    /// The entries of which the peer is to say how many it lacks, if it is time to ask.
    pub fn poll_question(&mut self, now: Duration, log: &Log, audience: &Audience) -> Option<Vector> {
        let held = log.held();
        self.asked.merge(&audience.holds);
        if self.lacked.saturating_add(held.count_beyond(&self.asked)) <= FAR_ENTRIES {
            (self.read, self.next_question) = (held, None);
            self.earned_by.retain(|_, at| *at > now);
            self.previewed.retain(|_| log.view.lead().steps > 0);
            return None;
        } else if now < *self.next_question.get_or_insert(now + ASK_AFTER) {
            return None;
        }
        self.next_question = Some(now + ASK_EVERY);
        // One that has not answered the last is still busy with previews, and more would only keep it from answering.
        self.is_behind &= self.lacked != u64::MAX;
        // Until it answers, it goes on seeming behind.
        self.lacked = u64::MAX;
        let question = held.beyond(&audience.holds).collect();
        self.asked = held;
        Some(question)
    }

    /// Whether the peer seems to be behind.
    pub fn is_busy(&self) -> bool {
        self.next_question.is_some()
    }

    /// The peer has answered that it lacks so many entries.
    pub fn handle_answer(&mut self, lacked: u64) {
        (self.lacked, self.is_behind) = (lacked, lacked > FAR_ENTRIES);
    }

    /// The sets of objects to preview now. This site's steps are previewed to any peer, since no log has them.
    pub fn poll_subjects(&mut self, now: Duration, log: &Log, audience: &Audience) -> Vec<Vec<ObjectId>> {
        let mut changes = Vec::new();
        self.read.merge(&audience.holds);
        let unread = Vec::from_iter(log.held().beyond(&self.read).filter(|_| self.is_behind));
        for last in unread {
            let first = self.read.get(last.origin).max(last.seq.saturating_sub(MOST_READ)) + 1;
            let entries =
                Entries::scan(log.rows, EntryId { seq: first, ..last }).flatten().map(|held| held.entry());
            let fresh = entries.filter(|entry| !audience.backlog.covers(last.origin, entry.lamport));
            for parts in Vec::from_iter(fresh).chunk_by(Self::may_be_one_draft) {
                let main = parts.iter().find(|it| !only_deletes(it)).unwrap_or(&parts[0]);
                let ops = Vec::from_iter(parts.iter().flat_map(|it| it.ops.iter().cloned()));
                changes.push((main.lamport.0, (last.origin.site, main.uid), ops));
            }
            self.read.insert(last);
        }
        changes.sort_by_key(|(lamport, ..)| *lamport);
        for (number, uid, ops) in log.view.steps_after(self.last_step) {
            changes.push((number, (log.view.site(), uid), ops));
            self.last_step = number;
        }
        let mut by_user = BTreeMap::<_, Vec<_>>::new();
        for (_, user, ops) in changes {
            let sets = by_user.entry(user).or_default();
            let is_new = |it: &_| !sets.iter().rev().take(BURST as usize).any(|(_, old)| old == it);
            let serial = ops.iter().filter_map(Op::made).map(|made| made.version.serial).max();
            sets.extend(self.subjects_of(&ops).filter(is_new).map(|subjects| (serial, subjects)));
        }
        for (user, sets) in &mut by_user {
            let refused = sets.len() - ration(self.earned_by.entry(*user).or_default(), now, sets.len());
            if refused > 0 {
                // A flood's entries can come after that of a later save.
                sets.sort_by_key(|(serial, _)| *serial);
                sets.drain(..refused);
            }
        }
        let sets = Vec::from_iter(by_user.into_values().flatten().map(|(_, subjects)| subjects));
        let room = MAX_REMEMBERED.saturating_sub(self.previewed.len());
        self.previewed.extend(sets.iter().flatten().take(room));
        sets
    }

    fn subjects_of(&self, ops: &[Op]) -> Option<Vec<ObjectId>> {
        let size = |op: &Op| match &op.action {
            Action::Create { body, .. } | Action::Write { body, .. } => {
                Some(body.bytes_apart().map_or(0, |it| it.size))
            }
            _ => None,
        };
        let follows_up = |op: &Op| op.action != Action::Stored && self.previewed.contains(&op.seen.object);
        let is_worth_it = ops
            .iter()
            .filter_map(size)
            .max()
            .map_or_else(|| ops.iter().any(follows_up), |it| it <= MAX_PREVIEW_BYTES);
        let subjects = BTreeSet::from_iter(ops.iter().map(|op| op.seen.object).filter(|_| is_worth_it));
        (1..=MAX_SUBJECTS).contains(&subjects.len()).then(|| subjects.into_iter().collect())
    }
}

/// How many of the latest of a user's `changes` are previewed.
fn ration(earned_by: &mut Duration, now: Duration, changes: usize) -> usize {
    let (due, limit) = (now.max(*earned_by) + ONE_EVERY * changes as u32, now + ONE_EVERY * BURST);
    let was_idle = std::mem::replace(earned_by, due.min(limit)) <= now;
    match due <= limit {
        true => changes,
        false if was_idle => AFTER_FLOOD,
        false => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_save_just_after_a_flood_is_previewed_and_a_lasting_flood_is_not() {
        let mut earned_by = Duration::ZERO;
        let seconds = (0..).map(Duration::from_secs).zip([200, 200, 200, 1, 5]);
        let granted = seconds.map(|(now, changes)| ration(&mut earned_by, now, changes));
        assert_eq!(Vec::from_iter(granted), [AFTER_FLOOD, 0, 0, 1, 5]);
    }
}
