//! Executing steps so that a bug in one changes nothing, and costs none of those before it.
//!
//! They go to the watched thread together, since waking it takes about as long as a step. Each is added to
//! [`Ended`] as it ends. So if the third of five never does, that has the first two, and the fault.

use std::mem::take;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_contain::{Fault, Watch, Worker};
use hawser_tree::Allotment;
use hawser_tree::storage::{Changed, Changes, Remembered, Rows, Scan, Table, Txn, side_by_side};
use parking_lot::Mutex;

use super::Neighbours;
use crate::ahead::Ahead;
use crate::guesses::{self, Done, Guess};
use crate::order::{Answer, Effects, Executor, Step};

/// How long a step may compute without coming to a row that it has not read before. Most take a millisecond in all.
pub(crate) const PATIENCE: Duration = Duration::from_secs(2);

/// An attempt begins no more steps after this long, so that none pays for the slowness of another.
const LONGEST_ATTEMPT: Duration = Duration::from_millis(50);

/// Fewer steps are not worth waking other threads for. Each takes so many at a time.
const CROWD: usize = 8;
const STEPS_PER_JOB: usize = 4;

/// Some steps, and the rows that they are to be executed on.
pub(crate) struct Attempt {
    pub rows: Ahead,
    pub steps: Vec<Arc<Step>>,
    /// See [`Executor::skips_replica`].
    pub skips_replica: bool,
    /// It runs beside the site log, and so must leave the store's threads to that.
    pub is_trial: bool,
    #[cfg_attr(not(debug_assertions), expect(dead_code, reason = "only tests plant bugs"))]
    pub neighbours: Arc<Neighbours>,
}

/// What the steps that have ended came to.
#[derive(Default)]
pub(crate) struct Ended {
    /// One for each, in order.
    pub answers: Vec<Answer>,
    /// On top of those that the attempt was given.
    pub changes: Arc<Changes>,
    pub effects: Effects,
    /// Whether the attempt has stopped of its own accord.
    is_over: bool,
}

impl Attempt {
    /// Executes the first step, and as a rule all. `changes` are what earlier steps have done to the snapshot.
    /// A fault is that of the first step without an answer.
    pub fn run(
        self,
        changes: Arc<Changes>,
        worker: &mut Worker,
        patience: Duration,
    ) -> (Ended, Option<Fault>) {
        let (is_trial, outcome) =
            (self.is_trial, Arc::new(Mutex::new(Ended { changes, ..Ended::default() })));
        let (shared, this) = (outcome.clone(), Arc::new(self));
        let is_crowd = this.steps.len() >= CROWD && hawser_store::reader_count() > 2;
        // A fault here could be any step's. It will come again in that one's turn.
        let guesses = (is_crowd && outcome.lock().changes.is_empty()).then(|| {
            let this = this.clone();
            let guesses = worker.run(patience, move |watch| this.rows.read(|rows| this.guess(watch, rows)));
            if worker.is_lost() {
                hawser_store::replace_readers();
            }
            guesses.unwrap_or_default()
        });
        let guesses = guesses.unwrap_or_default();
        let ended = worker.run(patience, move |watch| {
            // A crowd's calls read the same directories, and in the store every reader of the node contends for those.
            this.rows.read(|rows| match this.steps.len() {
                ..=2 => this.execute_all(watch, rows, guesses, &shared),
                _ => this.execute_all(watch, &Remembered::new(rows), guesses, &shared),
            });
            watch.outside(|| drop(this));
        });
        if worker.is_lost() && !is_trial {
            hawser_store::replace_readers();
        }
        let outcome = take(&mut *outcome.lock());
        let fault = ended.err().filter(|_| !outcome.is_over);
        (outcome, fault)
    }

    fn guess(&self, watch: &Watch, rows: &dyn Rows) -> Vec<Option<Guess>> {
        let stored = Watched { rows, watch, is_alone: false };
        if !hawser_replica::is_started(&stored) {
            return Vec::new();
        }
        let allotted = guesses::allot(&stored, self.steps.iter().map(|step| &**step));
        // The first is as a rule a tick, which takes longest.
        let jobs = Vec::from_iter(allotted[..1].chunks(1).chain(allotted[1..].chunks(STEPS_PER_JOB)));
        let guesses = side_by_side(&stored, &jobs, |job| {
            let rows = Remembered::new(&stored);
            let guess =
                |(step, allotment)| Guess::make(&rows, allotment, |rows| self.execute(watch, rows, step));
            Vec::from_iter(job.iter().map(|it| it.map(guess)))
        });
        guesses.into_iter().flatten().collect()
    }

    fn execute_all(
        &self,
        watch: &Watch,
        rows: &dyn Rows,
        guesses: Vec<Option<Guess>>,
        outcome: &Mutex<Ended>,
    ) {
        let (began, mut guesses) = (watch.outside(Instant::now), guesses.into_iter());
        let stored = Watched { rows, watch, is_alone: self.is_trial };
        for step in &self.steps {
            let earlier = watch.outside(|| outcome.lock().changes.clone());
            let rows = Changed::resume(&stored, &*earlier);
            let guessed = guesses.next().flatten().and_then(|guess| {
                let (allotment, done) = (guess.allotment, guess.confirm(&rows, &earlier)?);
                let skipped = || allotment.skipped_to(&Allotment::next_on(&rows)).as_changes();
                debug_assert_eq!(done.1, self.execute(watch, &Changed::resume(&rows, skipped()), step).1);
                Some(done)
            });
            let (answer, changes, effects) = guessed.unwrap_or_else(|| self.execute(watch, &rows, step));
            drop(earlier);
            let is_over = watch.outside(|| {
                let mut outcome = outcome.lock();
                outcome.answers.push(answer);
                Arc::make_mut(&mut outcome.changes).absorb(changes);
                outcome.is_over =
                    outcome.answers.len() == self.steps.len() || began.elapsed() > LONGEST_ATTEMPT;
                outcome.effects.absorb(effects);
                outcome.is_over
            });
            if is_over {
                return;
            }
        }
    }

    #[cfg_attr(not(debug_assertions), expect(unused_variables, reason = "only tests plant bugs"))]
    fn execute(&self, watch: &Watch, rows: &dyn Rows, step: &Step) -> Done {
        let mut effects = Effects::default();
        let mut executor =
            Executor { txn: Txn::new(rows), effects: &mut effects, skips_replica: self.skips_replica };
        let answer = executor.step(step);
        let changes = executor.txn.into_changes();
        #[cfg(debug_assertions)]
        super::planted::strike(watch, &self.neighbours.dir, &changes);
        (answer, changes, effects)
    }
}

/// The store, which has locks and a disk, is outside what is watched. Damage that it finds stops the node as ever.
struct Watched<'a> {
    rows: &'a dyn Rows,
    watch: &'a Watch,
    is_alone: bool,
}

struct WatchedScan<'a> {
    table: Table,
    rows: Option<Scan<'a>>,
    watch: &'a Watch,
}

impl Iterator for WatchedScan<'_> {
    type Item = (Vec<u8>, Vec<u8>);

    fn next(&mut self) -> Option<Self::Item> {
        let row = self.watch.outside(|| self.rows.as_mut()?.next());
        row.inspect(|(key, _)| self.watch.note_progress((self.table, &key[..])))
    }
}

impl Drop for WatchedScan<'_> {
    fn drop(&mut self) {
        self.watch.outside(|| self.rows = None);
    }
}

impl Rows for Watched<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        self.watch.outside(|| self.rows.get(table, key)).inspect(|_| self.watch.note_progress((table, key)))
    }

    fn share_out(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
        if self.is_alone {
            return (0..count).for_each(job);
        }
        self.watch.outside(|| self.rows.share_out(count, &|index| self.watch.join(|| job(index))));
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        let rows = Some(self.watch.outside(|| self.rows.scan(table, prefix, from)));
        Box::new(WatchedScan { table, rows, watch: self.watch })
    }
}
