//! Executing one step so that a bug in it changes nothing.

use std::sync::Arc;
use std::time::Duration;

use hawser_contain::{Fault, Watch, Worker};
use hawser_store::Snapshot;
use hawser_tree::storage::{Changed, Changes, Key, Reads, Rows, Scan, Table, Txn};

use super::Jury;
use crate::order::{Answer, Effects, Executor, Step};

/// How long a step may compute without coming to a row that it has not read before. Most take a millisecond in all.
pub(crate) const PATIENCE: Duration = Duration::from_secs(2);

/// A step, and the rows that it is to be executed on.
pub(crate) struct Attempt {
    pub snapshot: Snapshot,
    /// What earlier steps have changed since.
    pub changes: Arc<Changes>,
    pub step: Arc<Step>,
    /// See [`Executor::skips_replica`].
    pub skips_replica: bool,
    /// It runs beside the site log, and so must leave the store's threads to that.
    pub is_trial: bool,
    #[cfg_attr(not(debug_assertions), expect(dead_code, reason = "only tests plant bugs"))]
    pub jury: Arc<Jury>,
}

/// What a step came to.
pub(crate) struct Outcome {
    pub answer: Answer,
    pub changes: Changes,
    pub effects: Effects,
}

impl Attempt {
    pub fn run(self, worker: &mut Worker, patience: Duration) -> Result<Outcome, Fault> {
        let is_trial = self.is_trial;
        let outcome = worker.run(patience, move |watch| {
            let outcome = self.execute(watch);
            watch.outside(|| drop(self));
            outcome
        });
        if worker.is_lost() && !is_trial {
            hawser_store::replace_readers();
        }
        outcome
    }

    fn execute(&self, watch: &Watch) -> Outcome {
        let stored = Watched { rows: &self.snapshot, watch, is_alone: self.is_trial };
        let (rows, mut effects) = (Changed::resume(&stored, &*self.changes), Effects::default());
        let mut executor =
            Executor { txn: Txn::new(&rows), effects: &mut effects, skips_replica: self.skips_replica };
        let answer = executor.step(&self.step);
        let changes = executor.txn.into_changes();
        #[cfg(debug_assertions)]
        super::planted::strike(watch, &self.jury.dir, &changes);
        Outcome { answer, changes, effects }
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
