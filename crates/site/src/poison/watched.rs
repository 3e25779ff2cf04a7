//! Executing steps so that a bug in one changes nothing, and costs none of those before it.
//!
//! They go to the watched thread together, since waking it takes about as long as a step. Each is added to the
//! [`Outcome`] as it ends. So if the third of five never does, the outcome has the first two, and the fault.

use std::mem::take;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_contain::{Fault, Watch, Worker};
use hawser_store::Snapshot;
use hawser_tree::storage::{Changed, Changes, Key, Reads, Rows, Scan, Table, Txn};
use parking_lot::Mutex;

use super::Jury;
use crate::order::{Answer, Effects, Executor, Step};

/// How long a step may compute without coming to a row that it has not read before. Most take a millisecond in all.
pub(crate) const PATIENCE: Duration = Duration::from_secs(2);

/// An attempt begins no more steps after this long, so that none pays for the slowness of another.
const LONGEST_ATTEMPT: Duration = Duration::from_millis(50);

/// Some steps, and the rows that they are to be executed on.
pub(crate) struct Attempt {
    pub snapshot: Snapshot,
    pub steps: Vec<Arc<Step>>,
    /// See [`Executor::skips_replica`].
    pub skips_replica: bool,
    /// It runs beside the site log, and so must leave the store's threads to that.
    pub is_trial: bool,
    #[cfg_attr(not(debug_assertions), expect(dead_code, reason = "only tests plant bugs"))]
    pub jury: Arc<Jury>,
}

/// What the steps that have ended came to.
#[derive(Default)]
pub(crate) struct Outcome {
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
    ) -> (Outcome, Option<Fault>) {
        let (is_trial, outcome) =
            (self.is_trial, Arc::new(Mutex::new(Outcome { changes, ..Outcome::default() })));
        let shared = outcome.clone();
        let ended = worker.run(patience, move |watch| {
            self.execute_all(watch, &shared);
            watch.outside(|| drop(self));
        });
        if worker.is_lost() && !is_trial {
            hawser_store::replace_readers();
        }
        let outcome = take(&mut *outcome.lock());
        let fault = ended.err().filter(|_| !outcome.is_over);
        (outcome, fault)
    }

    fn execute_all(&self, watch: &Watch, outcome: &Mutex<Outcome>) {
        let began = watch.outside(Instant::now);
        for step in &self.steps {
            let (answer, changes, effects) =
                self.execute(watch, step, watch.outside(|| outcome.lock().changes.clone()));
            let is_over = watch.outside(|| {
                let mut outcome = outcome.lock();
                outcome.answers.push(answer);
                Arc::make_mut(&mut outcome.changes).absorb(changes);
                outcome.is_over = outcome.answers.len() == self.steps.len()
                    || effects.misstep.is_some()
                    || began.elapsed() > LONGEST_ATTEMPT;
                outcome.effects.misstep = effects.misstep;
                outcome.effects.absorb(effects);
                outcome.is_over
            });
            if is_over {
                return;
            }
        }
    }

    fn execute(&self, watch: &Watch, step: &Step, earlier: Arc<Changes>) -> (Answer, Changes, Effects) {
        let stored = Watched { rows: &self.snapshot, watch, is_alone: self.is_trial };
        let (rows, mut effects) = (Changed::resume(&stored, &*earlier), Effects::default());
        let mut executor =
            Executor { txn: Txn::new(&rows), effects: &mut effects, skips_replica: self.skips_replica };
        let answer = executor.step(step);
        let changes = executor.txn.into_changes();
        #[cfg(debug_assertions)]
        super::planted::strike(watch, &self.jury.dir, &changes);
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

    fn expect(&self, keys: Vec<(Table, Key)>) {
        self.watch.outside(|| self.rows.expect(keys));
    }

    fn begin(&self, reads: &Arc<Reads>) {
        self.watch.outside(|| self.rows.begin(reads));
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
