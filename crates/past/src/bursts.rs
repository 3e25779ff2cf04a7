//! Noticing that one user overwrites or deletes far more than usual.
//!
//! Invariant: following the log only counts. The tree is read just for a sample of a run that is long enough to matter, so
//! catching up pays next to nothing. Of a run of 5,000 saves, 200 might be looked at. If a fifth of those ended somebody's
//! work, and that has not been put back, it is a burst of 1,000 files.

use std::collections::{BTreeMap, HashMap, HashSet};

use hawser_model::{Action, Entry, Name, ObjectId, Seen, SiteId};
use hawser_tree::{Stamp, View};

use crate::worth;

/// The fewest files that make a burst.
const LEAST_FILES: u64 = 500;
/// A burst is also this many times the user's longest run on a typical day, once there are some days to go by.
const TIMES_USUAL: u64 = 4;
const DAYS_TO_GO_BY: usize = 3;

/// A longer pause ends a run.
const PAUSE_S: i64 = 60;
const DAY_S: i64 = 86_400;
const MAX_SAMPLE: usize = 256;
/// Beyond this many files, one that comes again counts again.
const MAX_TOLD_APART: usize = 4096;

/// For how long a run is remembered, in seconds.
pub const MEMORY_S: i64 = 8 * DAY_S;

/// A run that has destroyed much.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Burst {
    /// Whose it is, and when it began.
    pub by: Stamp,
    /// About how many files have not been put back.
    pub files: u64,
    /// The directory that has all of the sample under it.
    pub under: Vec<Name>,
}

/// One user's saves and deletes, with no long pause between them.
struct Run {
    first: Stamp,
    last_s: i64,
    /// When this site heard of its last change.
    heard_s: i64,
    files: u64,
    /// It cannot be a burst before it has this many.
    next_look: u64,
    /// What every `stride`th of them has saved over or deleted.
    sample: Vec<Seen>,
    stride: u64,
    counted: HashSet<ObjectId>,
}

/// The runs that go on, and the long ones of the last days.
#[derive(Default)]
pub struct Runs {
    open: HashMap<(SiteId, u32), Run>,
    ended: Vec<Run>,
}

impl Runs {
    /// Counts the next entry of some origin, which came here at `heard_s`.
    pub fn note(&mut self, entry: &Entry, heard_s: i64) {
        let by = Stamp { site: entry.id.origin.site, uid: entry.uid, seconds: entry.wall_seconds };
        for op in
            entry.ops.iter().filter(|op| matches!(op.action, Action::Write { .. } | Action::Delete { .. }))
        {
            let run = self.open.entry((by.site, by.uid)).or_insert_with(|| Run::new(by));
            if run.last_s.abs_diff(by.seconds) > PAUSE_S.unsigned_abs() {
                self.ended.extend(std::mem::replace(run, Run::new(by)).end());
            }
            (run.last_s, run.heard_s) = (by.seconds, heard_s);
            run.count(op.seen);
        }
    }

    /// Those that this site has heard of in the day before `now_s`, oldest first.
    pub fn bursts(&mut self, view: &View, now_s: i64) -> Vec<Burst> {
        self.ended.extend(
            self.open.extract_if(|_, run| run.heard_s < now_s - DAY_S).filter_map(|(_, run)| run.end()),
        );
        self.ended.retain(|run| run.heard_s > now_s - MEMORY_S);
        let is_due = |run: &Run| {
            run.files >= run.next_look
                && run.heard_s >= now_s - DAY_S
                && run.files >= TIMES_USUAL * self.usual(run.first)
        };
        let due = Vec::from_iter(self.ended.iter().chain(self.open.values()).map(is_due));
        let runs = self.ended.iter_mut().chain(self.open.values_mut()).zip(due);
        let mut runs = Vec::from_iter(runs.filter_map(|(run, is_due)| is_due.then_some(run)));
        runs.sort_by_key(|run| run.first.seconds);
        let (mut bursts, mut harmful) = (Vec::new(), Vec::<&Run>::new());
        for run in runs {
            // To replace what a burst has left is to clear up after it.
            let work = run.sample.iter().filter_map(|seen| worth::work(view, *seen, run.first));
            let mut work =
                Vec::from_iter(work.filter(|it| !harmful.iter().any(|burst| burst.includes(it.saved))));
            let destroyed = run.scale(work.len());
            if destroyed < LEAST_FILES {
                run.next_look = run.files + LEAST_FILES - destroyed;
                continue;
            }
            work.retain(|it| !it.is_back);
            if let files @ LEAST_FILES.. = run.scale(work.len()) {
                let under = crate::shared_start(work.iter().map(|it| it.dir.as_slice())).to_vec();
                bursts.push(Burst { by: run.first, files, under });
            }
            harmful.push(run);
        }
        bursts
    }

    /// The median of a user's longest runs on the days before this one.
    fn usual(&self, by: Stamp) -> u64 {
        let mut days = BTreeMap::new();
        for run in self.ended.iter().filter(|run| (run.first.site, run.first.uid) == (by.site, by.uid)) {
            let longest = days.entry(run.first.seconds / DAY_S).or_insert(0);
            *longest = run.files.max(*longest);
        }
        let mut longest = Vec::from_iter(days.range(..by.seconds / DAY_S).map(|(_, files)| *files));
        longest.sort_unstable();
        if longest.len() < DAYS_TO_GO_BY { 0 } else { longest[longest.len() / 2] }
    }
}

impl Run {
    fn new(first: Stamp) -> Self {
        let (sample, counted) = Default::default();
        Self {
            first,
            last_s: first.seconds,
            heard_s: 0,
            files: 0,
            next_look: LEAST_FILES,
            sample,
            stride: 1,
            counted,
        }
    }

    fn count(&mut self, ended: Seen) {
        if self.counted.len() == MAX_TOLD_APART {
            self.counted.clear();
        }
        if !self.counted.insert(ended.object) {
            return;
        }
        self.sample.extend(self.files.is_multiple_of(self.stride).then_some(ended));
        self.files += 1;
        if self.sample.len() == MAX_SAMPLE {
            (self.sample, self.stride) = (self.sample.iter().copied().step_by(2).collect(), self.stride * 2);
        }
    }

    /// How many files this many of the sample stand for.
    fn scale(&self, sampled: usize) -> u64 {
        self.files * sampled as u64 / self.sample.len() as u64
    }

    /// What is worth remembering of it.
    fn end(self) -> Option<Self> {
        (self.files >= LEAST_FILES).then(|| Self { counted: HashSet::new(), ..self })
    }

    fn includes(&self, change: Stamp) -> bool {
        (change.site, change.uid) == (self.first.site, self.first.uid)
            && (self.first.seconds.saturating_sub(PAUSE_S)..=self.last_s).contains(&change.seconds)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nightly_job_becomes_usual_and_one_bad_day_does_not() {
        let on = |day| Stamp { site: SiteId(1), uid: 7, seconds: day * DAY_S };
        let ended = [(1, 900), (2, 90_000), (3, 1000), (3, 600)]
            .map(|(day, files)| Run { files, ..Run::new(on(day)) });
        let runs = Runs { ended: ended.into(), ..Runs::default() };
        assert_eq!(
            [runs.usual(on(3)), runs.usual(on(4)), runs.usual(Stamp { uid: 8, ..on(4) })],
            [0, 1000, 0]
        );
    }
}
