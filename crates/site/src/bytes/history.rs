//! How much of the history that is not [guaranteed](super::guarantee) a node has given up, and for whom.
//!
//! Bytes are kept for as long as the tree remembers their versions, so the retention needs no clock here. What has no
//! protection gives way on a tight disk, oldest first. A user's own new versions go only by that user's doing: when she
//! replaces or deletes them while the disk is tight, or when a save of hers needs the room. Root's go likewise, but until the disk
//! is pressed its oldest go in place of those that it has just replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_content::{Space, Store};
use hawser_replica::Frontier;
use hawser_tree::Past;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::guarantee::{Guarantee, Protection, ROOT};
use super::usage::Usage;
use crate::View;

/// A horizon is chosen from no more versions than this.
const MAX_SAMPLES: usize = 1 << 16;

/// Whoever frees a full disk goes on deleting for a while, and expects to see all the space come back.
pub(super) const CLEARING_UP_LASTS: Duration = Duration::from_secs(600);

/// The line between the history that this node keeps and what it gives up. The default keeps all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Horizon {
    pub guarantee: Guarantee,
    /// For each protection but the full one, what ended in this second or before is given up.
    given_up: BTreeMap<Protection, i64>,
    shortage: Option<Shortage>,
    /// The last look at which the disk was not tight, and how far from it it was.
    #[serde(skip)]
    last_ease: Option<(Frontier, u64)>,
}

/// The latest time for which the disk was tight.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Shortage {
    began: Frontier,
    is_over: bool,
    #[serde(skip)]
    over_since: Option<Instant>,
    /// Who has ended new versions of their own during it. They are likely to go on for a while after it.
    clearing_up: BTreeSet<u32>,
    /// How much of what root has replaced during it has been made up for with root's oldest versions.
    settled_bytes: u64,
}

impl Horizon {
    pub fn keeps(&self, past: &Past) -> bool {
        let protection = self.guarantee.protection(past);
        let is_oldest_first = protection == Protection::Own(ROOT) && self.keeps_unprotected();
        (is_oldest_first || !self.is_cleared_up(past))
            && self.given_up.get(&protection).is_none_or(|last| past.ended.seconds > *last)
    }

    pub fn keeps_all(&self) -> bool {
        self.given_up.is_empty() && self.shortage.is_none()
    }

    /// Whether its author has replaced or deleted it while room was short.
    pub fn is_cleared_up(&self, past: &Past) -> bool {
        self.shortage.as_ref().is_some_and(|shortage| {
            matches!(self.guarantee.protection(past), Protection::Own(_))
                && !shortage.began.covers(past.ended.site, past.ended_at)
                && (!shortage.is_over || shortage.clearing_up.contains(&past.saved.uid))
        })
    }

    /// Whether root has replaced it, as its own, since the disk was last seen not to be tight.
    pub fn is_roots_turnover(&self, past: &Past) -> bool {
        self.last_ease.as_ref().is_some_and(|(then, _)| !then.covers(past.ended.site, past.ended_at))
            && self.guarantee.protection(past) == Protection::Own(ROOT)
    }

    pub fn note_ease(&mut self, now: Frontier, space: &Space) {
        self.last_ease = Some((now, space.incoming_bytes.saturating_sub(margin(space))));
    }

    /// Notes whether the disk is tight.
    pub fn follow(&mut self, is_tight: bool, now: impl FnOnce() -> Frontier) {
        match &mut self.shortage {
            Some(shortage) if !shortage.is_over => {
                (shortage.is_over, shortage.over_since) = (!is_tight, (!is_tight).then(Instant::now));
            }
            shortage if is_tight => {
                *shortage = Some(Shortage { began: now(), ..Shortage::default() });
            }
            shortage => {
                shortage.take_if(|it| it.over_since.is_some_and(|at| at.elapsed() >= CLEARING_UP_LASTS));
            }
        }
    }

    /// Notes who is clearing up. Whoever turns over more than the disk's margin is what keeps it tight, and gives up
    /// their earlier new versions too.
    pub fn learn(&mut self, usage: &Usage, space: &Space) {
        let Some(shortage) = &mut self.shortage else { return };
        for (uid, user) in &usage.users {
            let Some(last) = user.last_cleared else { continue };
            shortage.clearing_up.insert(*uid);
            if user.cleared_bytes > margin(space) {
                self.given_up
                    .entry(Protection::Own(*uid))
                    .and_modify(|it| *it = last.max(*it))
                    .or_insert(last);
            }
        }
    }

    /// How many bytes of its own new versions root has replaced during this shortage, since the last call. The saves
    /// just before it count if they were large enough to bring it about.
    pub fn take_roots_turnover(&mut self, usage: &Usage) -> u64 {
        let Some(shortage) = &mut self.shortage else { return 0 };
        let bytes = match self.last_ease {
            Some((_, slack_bytes)) if usage.roots_turnover_bytes >= slack_bytes / 2 => {
                usage.roots_turnover_bytes
            }
            _ => usage.users.get(&ROOT).map_or(0, |root| root.cleared_bytes),
        };
        bytes.saturating_sub(std::mem::replace(&mut shortage.settled_bytes, bytes))
    }

    /// Whether this is `earlier`, moved on.
    pub fn follows_from(&self, earlier: &Self) -> bool {
        let began = |it: &Self| it.shortage.as_ref().map(|shortage| shortage.began.clone());
        began(self) == began(earlier)
            && earlier.given_up.iter().all(|(of, last)| self.given_up.get(of) >= Some(last))
    }

    pub fn keeps_unprotected(&self) -> bool {
        self.given_up.get(&Protection::None) != Some(&i64::MAX)
    }

    /// Gives up all that has no protection.
    pub fn give_up_unprotected(&mut self) {
        self.given_up.insert(Protection::None, i64::MAX);
    }

    /// Gives up the oldest of what has this protection, to free about `bytes`. False if there is none, or less than
    /// `least_bytes`, which it would take to be of any use.
    pub fn advance(
        &mut self,
        of: Protection,
        view: &View,
        store: &Store,
        bytes: u64,
        least_bytes: u64,
    ) -> bool {
        let (tree, mut held_bytes) = (view.tree(), 0u64);
        let held = tree.holdings(None).flat_map(|holding| holding.past).filter(|past| {
            self.guarantee.protection(past) == of
                && self.keeps(past)
                && store.holds(past.content).unwrap_or(false)
        });
        let last =
            freeing(held.inspect(|past| held_bytes = held_bytes.saturating_add(past.content.size)), bytes);
        let last = last.filter(|_| of != Protection::Full && held_bytes >= least_bytes);
        self.given_up.extend(last.map(|last| (of, last)));
        last.is_some()
    }
}

/// Versions share chunks, so they may free far less than their size. Taking a quarter of them at the
/// least bounds the number of rounds.
fn freeing(held: impl Iterator<Item = Past>, bytes: u64) -> Option<i64> {
    let (mut samples, mut stride) = (Vec::new(), 1);
    for (number, past) in held.enumerate() {
        samples.extend((number % stride == 0).then_some((past.ended.seconds, past.content.size)));
        if samples.len() == MAX_SAMPLES {
            (samples, stride) = (samples.into_iter().step_by(2).collect(), stride * 2);
        }
    }
    samples.sort_unstable();
    let mut left = bytes / stride as u64;
    let enough = samples.iter().position(|(_, size)| {
        left = left.saturating_sub(*size);
        left == 0
    });
    Some(samples[enough.unwrap_or(samples.len().checked_sub(1)?).max(samples.len() / 4)].0)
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

/// The same for a new disk, which must take as much as an old one of its size keeps.
pub(super) fn room_until_tight(space: &Space) -> u64 {
    space.incoming_bytes.saturating_sub(margin(space))
}

/// The same for history that it will not give up. That may make it tight, but leaves it fit to lead.
pub(super) fn room_for_protected_history(space: &Space) -> u64 {
    space.incoming_bytes.saturating_sub(space.headroom_bytes / 2)
}

pub(super) fn margin(space: &Space) -> u64 {
    space.headroom_bytes.max(space.total_bytes / 20)
}

#[cfg(test)]
mod tests {
    use hawser_model::Lamport;

    use super::super::guarantee::tests::{SITE, past};
    use super::*;

    fn newest_first(count: i64) -> impl Iterator<Item = Past> {
        (0..count).rev().map(|seconds| {
            let mut past = past((0, 0), (0, 0));
            past.ended.seconds = seconds;
            past
        })
    }

    #[test]
    fn the_oldest_go_until_there_is_enough_and_never_under_a_quarter() {
        assert_eq!(freeing(newest_first(100), 600), Some(59));
        assert_eq!(freeing(newest_first(100), 1), Some(25));
        assert_eq!(freeing(newest_first(100), 5000), Some(99));
        assert_eq!(freeing(newest_first(0), 1), None);
    }

    #[test]
    fn a_sample_of_a_long_history_gives_about_the_same_horizon() {
        let ended = freeing(newest_first(1_000_000), 5_000_000).unwrap();
        assert!((499_000..501_000).contains(&ended), "{ended}");
    }

    #[test]
    fn after_a_shortage_only_those_who_were_clearing_up_go_on_giving_up() {
        let keeps = |uid, began, is_over: bool| {
            let began = Frontier::from_iter([(SITE, Lamport(began))]);
            let shortage =
                Some(Shortage { began, is_over, clearing_up: [7003].into(), ..Shortage::default() });
            Horizon { shortage, ..Horizon::default() }.keeps(&past((uid, 2), (uid, 1)))
        };
        assert!(keeps(7001, 5, false) && !keeps(7001, 4, false));
        assert!(keeps(7001, 4, true) && !keeps(7003, 4, true));
    }

    #[test]
    fn roots_saves_just_before_a_shortage_count_only_if_they_can_have_caused_it() {
        let turnover = |slack_bytes| {
            let last_ease = Some((Frontier::default(), slack_bytes));
            let (mut horizon, mut usage) = (Horizon { last_ease, ..Horizon::default() }, Usage::default());
            horizon.follow(true, || Frontier::from_iter([(SITE, Lamport(5))]));
            assert!(horizon.is_roots_turnover(&past((ROOT, 2), (ROOT, 1))));
            usage.roots_turnover_bytes = 10;
            [(); 2].map(|()| horizon.take_roots_turnover(&usage))
        };
        assert_eq!([turnover(8), turnover(1000)], [[10, 0], [0, 0]]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_user_who_saved_during_a_shortage_has_her_history_again_some_minutes_after_it() {
        let (mut horizon, version) = (Horizon::default(), past((7001, 2), (7001, 1)));
        horizon.follow(true, Frontier::default);
        horizon.shortage.as_mut().unwrap().clearing_up.insert(7001);
        horizon.follow(false, Frontier::default);
        for is_kept in [false, true] {
            tokio::time::advance(CLEARING_UP_LASTS / 2).await;
            horizon.follow(false, Frontier::default);
            assert_eq!(horizon.keeps(&version), is_kept);
        }
    }
}
