//! The history that a full disk must keep. [`Guarantee::protection`] is the whole rule.
//!
//! **For a week, no user's writing or deleting gives up another user's versions, or one that is over a day old.**
//!
//! For example, Alice saves over her drawing, and Carol then writes until the disk is full. Carol is refused, and the
//! earlier drawing stays. If Carol deletes what she has just written, that is her own to give up.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, SystemTime};

use hawser_model::Time;
use hawser_replica::Frontier;
use hawser_tree::storage::{Rows, Table, Txn, load};
use hawser_tree::{Past, Stamp};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::order::{Order, Row};
use crate::{Site, View, blocking};

const DAY_SECONDS: u64 = 86_400;
const WEEK: Duration = Duration::from_secs(7 * DAY_SECONDS);
pub(super) const ROOT: u32 = 0;

/// Clocks that differ by less than this count as agreeing.
const CLOCK_SLACK_SECONDS: i64 = 600;

/// How many frontiers a [`Diary`] notes in one period.
const NOTES: u32 = 32;

/// For whose sake a version may be given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Protection {
    /// Anybody's.
    None,
    /// Only this user's, who saved it within a day and has replaced or deleted it.
    Own(u32),
    /// Nobody's.
    Full,
}

/// What an administrator has released: of one user's versions, or of everybody's.
type Released = BTreeMap<Option<u32>, Frontier>;

/// The rule, as of one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Guarantee {
    now_seconds: i64,
    period: Duration,
    /// What has been here for the period. A stamp alone does not say, since any site's clock may be wrong.
    expired: Frontier,
    released: Released,
    /// What may be over a day old, whatever this node's clock says.
    #[serde(skip)]
    aged: Frontier,
    /// Whose bursts of destruction have raised the alarm, and when each began.
    #[serde(skip)]
    bursts: Vec<Stamp>,
}

impl Guarantee {
    /// `expired` and `aged` are what a [`Diary`] knows to be so.
    fn new(view: &View, expired: &Frontier, aged: Frontier, bursts: Vec<Stamp>) -> Self {
        let (now, period) = (Time::from(SystemTime::now()), period(view));
        let expired = view.log().frontier_before(period, now).join(expired);
        Self { now_seconds: now.parts().0, period, expired, released: released(view), aged, bursts }
    }

    pub fn protection(&self, past: &Past) -> Protection {
        let Past { saved, ended, .. } = *past;
        let is_before = |frontier: &Frontier| frontier.covers(ended.site, past.ended_at);
        let has_expired = is_before(&self.expired) && !self.is_recent(ended.seconds);
        let is_released =
            [None, Some(saved.uid)].iter().filter_map(|whose| self.released.get(whose)).any(is_before);
        let is_age_known = !self.aged.covers(saved.site, past.saved_at)
            && saved.seconds.max(ended.seconds) < self.now_seconds.saturating_add(CLOCK_SLACK_SECONDS);
        let is_new = is_age_known
            && self.now_seconds.saturating_sub(saved.seconds) < DAY_SECONDS as i64
            && ended.seconds.abs_diff(saved.seconds) < DAY_SECONDS;
        // Root may be deleting what ransomware has left, so the versions before that keep their protection.
        let is_deleted_by_root = past.deleter == Some(ROOT);
        // What a burst has written itself stays its user's to give up.
        let is_destroyed = self.bursts.iter().any(|began| {
            (began.site, began.uid) == (ended.site, ended.uid)
                && saved.seconds < began.seconds
                && began.seconds <= ended.seconds
        });
        if has_expired || is_released || is_deleted_by_root && ended.uid == ROOT {
            Protection::None
        } else if !is_new || ended.uid != saved.uid || is_destroyed {
            Protection::Full
        } else if is_deleted_by_root {
            Protection::None
        } else {
            Protection::Own(saved.uid)
        }
    }

    /// Whether nothing has expired or been released between the two.
    pub fn is_like(&self, other: &Self) -> bool {
        *self == Self { now_seconds: self.now_seconds, aged: self.aged.clone(), ..other.clone() }
    }

    fn is_recent(&self, seconds: i64) -> bool {
        !self.period.is_zero() && self.now_seconds.saturating_sub(seconds) < self.period.as_secs() as i64
    }

    /// Whether a stamp is from the last seven days.
    pub fn is_this_week(&self, seconds: i64) -> bool {
        self.now_seconds.saturating_sub(seconds) < WEEK.as_secs() as i64
    }
}

fn period(view: &View) -> Duration {
    view.tree().retention().min(WEEK)
}

/// Since when this node has had each entry. The log dates only commits, and a vessel may be without those for weeks.
#[derive(Default)]
pub(super) struct Diary {
    notes: VecDeque<(Instant, Frontier)>,
    expired: Frontier,
    /// What has been here for a day, or since before the clock last went back.
    aged: Frontier,
    clock_seconds: i64,
}

impl Diary {
    pub fn update(&mut self, view: &View) {
        let period = period(view);
        if self.notes.back().is_none_or(|(at, _)| at.elapsed() >= period / NOTES) {
            self.notes.push_back((Instant::now(), view.log().frontier()));
        }
        let (now_seconds, _) = Time::from(SystemTime::now()).parts();
        if std::mem::replace(&mut self.clock_seconds, now_seconds) > now_seconds + CLOCK_SLACK_SECONDS {
            self.aged = view.log().frontier();
        } else if let Some((_, then)) =
            self.notes.iter().rfind(|(at, _)| at.elapsed().as_secs() >= DAY_SECONDS)
        {
            self.aged = self.aged.clone().join(then);
        }
        while let Some((_, frontier)) = self.notes.pop_front_if(|(at, _)| at.elapsed() >= period) {
            self.expired = frontier;
        }
    }
}

fn released(rows: &dyn Rows) -> Released {
    load(rows, Table::Host, Row::ReleasedHistory.key()).unwrap_or_default()
}

/// Executes [`Order::ReleaseHistory`].
pub(crate) fn release_history(txn: &mut Txn, user: Option<u32>, up_to: &Frontier) {
    let mut released = released(txn);
    released.insert(user, up_to.clone());
    txn.put(Table::Host, Row::ReleasedHistory.key(), &released);
}

impl Site {
    pub(super) async fn guarantee(&self) -> Guarantee {
        let (view, site) = (self.view(), self.clone());
        blocking(move || {
            let mut diary = site.0.keeper.room.diary.lock();
            diary.update(&view);
            let (expired, aged) = (diary.expired.clone(), diary.aged.clone());
            drop(diary);
            let bursts = site.0.keeper.room.bursts.lock().clone();
            Guarantee::new(&view, &expired, aged, bursts)
        })
        .await
    }

    /// Keeps what those bursts of destruction have replaced or deleted, even their own users' new versions.
    pub fn protect_from(&self, bursts: Vec<Stamp>) {
        *self.0.keeper.room.bursts.lock() = bursts;
    }

    /// Lets this site's disks give up, as they need room, the versions that have been replaced or deleted so far: those
    /// that `user` saved, or all.
    pub async fn release_history(&self, user: Option<u32>) {
        let up_to = self.confirmed().await.log().frontier();
        self.submit(Order::ReleaseHistory { user, up_to }).await;
    }
}

#[cfg(test)]
pub(super) mod tests {
    use hawser_model::{Content, Lamport, SiteId};

    use super::*;

    pub const SITE: SiteId = SiteId(1);
    const ALICE: u32 = 7001;
    const CAROL: u32 = 7003;

    /// Saved, and ended by entry 5, by these users so many hours before 1970.
    pub fn past(saved: (u32, i64), ended: (u32, i64)) -> Past {
        let [saved, ended] =
            [saved, ended].map(|(uid, hours)| Stamp { site: SITE, uid, seconds: -3600 * hours });
        Past {
            content: Content { size: 10, ..Content::EMPTY },
            saved,
            ended,
            saved_at: Lamport(3),
            ended_at: Lamport(5),
            deleter: None,
        }
    }

    fn up_to(entry: u64) -> Frontier {
        Frontier::from_iter([(SITE, Lamport(entry))])
    }

    fn guarantee(expired: u64) -> Guarantee {
        Guarantee { period: WEEK, expired: up_to(expired), ..Guarantee::default() }
    }

    #[test]
    fn a_user_can_give_up_only_her_own_new_versions() {
        let protection = |saved, ended| guarantee(0).protection(&past(saved, ended));
        assert_eq!(protection((CAROL, 23), (CAROL, 1)), Protection::Own(CAROL));
        assert_eq!(protection((CAROL, 25), (CAROL, 2)), Protection::Full);
        assert_eq!(protection((ALICE, 2), (CAROL, 1)), Protection::Full);
        assert_eq!(protection((ALICE, 2), (ROOT, 1)), Protection::Full);
        assert_eq!(protection((ROOT, 23), (ROOT, 1)), Protection::Own(ROOT));
        assert_eq!(protection((ROOT, 25), (ROOT, 1)), Protection::Full);
    }

    #[test]
    fn a_burst_of_destruction_gives_up_only_what_it_wrote_itself() {
        let began = Stamp { site: SITE, uid: CAROL, seconds: -3600 * 3 };
        let protection = |uid, saved, ended| {
            Guarantee { bursts: vec![began], ..guarantee(0) }.protection(&past((uid, saved), (uid, ended)))
        };
        assert_eq!(protection(CAROL, 5, 2), Protection::Full);
        assert_eq!([protection(CAROL, 2, 1), protection(CAROL, 5, 4)], [Protection::Own(CAROL); 2]);
        assert_eq!(protection(ALICE, 5, 2), Protection::Own(ALICE));
    }

    #[test]
    fn roots_delete_frees_a_file_but_not_the_version_that_another_user_saved_over() {
        let protection =
            |saved, ended| guarantee(0).protection(&Past { deleter: Some(ROOT), ..past(saved, ended) });
        assert_eq!(protection((ALICE, 900), (ROOT, 1)), Protection::None);
        assert_eq!(protection((CAROL, 2), (CAROL, 1)), Protection::None);
        assert_eq!(protection((ALICE, 2), (CAROL, 1)), Protection::Full);
    }

    #[test]
    fn the_week_is_over_only_if_both_the_stamp_and_this_site_say_so() {
        let protection = |expired, hours| guarantee(expired).protection(&past((ALICE, 900), (CAROL, hours)));
        assert_eq!(protection(5, 169), Protection::None);
        assert_eq!(protection(5, 167), Protection::Full);
        assert_eq!(protection(4, 169), Protection::Full);
    }

    #[test]
    fn a_version_is_new_only_if_the_clock_has_not_gone_back() {
        let protection = |aged, saved, ended| {
            Guarantee { aged: up_to(aged), ..guarantee(0) }.protection(&past((ALICE, saved), (ALICE, ended)))
        };
        assert_eq!(protection(2, 2, 1), Protection::Own(ALICE));
        assert_eq!([protection(3, 2, 1), protection(0, 2, -1), protection(0, -2, -3)], [Protection::Full; 3]);
    }

    #[test]
    fn a_release_is_for_one_author_and_for_what_had_ended() {
        let protection = |user, entry| {
            let guarantee = Guarantee { released: [(user, up_to(entry))].into(), ..guarantee(0) };
            guarantee.protection(&past((ALICE, 2), (CAROL, 1)))
        };
        assert_eq!([protection(None, 5), protection(Some(ALICE), 5)], [Protection::None; 2]);
        assert_eq!([protection(None, 4), protection(Some(CAROL), 5)], [Protection::Full; 2]);
    }
}
