//! Cutting the log into batches of what one peer lacks.
//!
//! Commits go first, then tentative runs in the order in which they arrived here. Both orders put
//! each entry after all that its author had seen, so a peer that stops anywhere has a sound log.

use ed25519_dalek::SigningKey;
use hawser_model::{Csn, Entry, EntryId, codec};

use crate::batch::{Batch, CommitRun, Commits, Run, TARGET_BYTES, TARGET_ENTRIES};
use crate::chain::Statement;
use crate::log::{CommitRow, EntryRow, OriginRow, RunRow};
use crate::{Log, Vector};

/// What a peer has, or has been sent.
#[derive(Debug, Default)]
pub(super) struct Feed {
    pub csn: Csn,
    pub held: Vector,
    /// It has all runs before this one.
    next_run: u64,
}

/// How full the batch is.
#[derive(Default)]
struct Load {
    entries: u64,
    bytes: usize,
}

impl Feed {
    /// Notes that the peer has all of `batch`, because it sent it.
    pub fn has(&mut self, batch: &Batch) {
        if let Some(commits) = &batch.commits {
            self.csn = self.csn.max(commits.last());
            commits.runs.iter().for_each(|run| self.held.insert(run.last()));
        }
        batch
            .tentative
            .iter()
            .filter_map(|run| run.entries.last())
            .for_each(|entry| self.held.insert(entry.id));
    }

    /// The next batch, unless the peer has everything.
    pub fn next(&mut self, log: &Log, key: &SigningKey) -> Option<Batch> {
        let mut load = Load::default();
        let commits = self.commits(log, key, &mut load);
        let tentative = if self.csn >= log.csn() { self.tentative(log, key, &mut load) } else { Vec::new() };
        (load.entries > 0).then_some(Batch { commits, tentative })
    }

    fn commits(&mut self, log: &Log, key: &SigningKey, load: &mut Load) -> Option<Commits> {
        let (first, mut runs) = (Csn(self.csn.0.checked_add(1)?), Vec::<CommitRun>::new());
        // The receiver keeps only a batch's last signature. A relay that went past the target to reach
        // one would leave a longer gap for the next relay, so it stops short instead, if it can.
        let target = Csn(self.csn.0.saturating_add(TARGET_ENTRIES)).min(log.csn());
        let is_signed = |csn: &Csn| {
            log.is_primary() || CommitRow::load(log.rows, *csn).is_some_and(|row| row.signature.is_some())
        };
        let end = (first.0..=target.0).rev().map(Csn).find(is_signed).unwrap_or(log.csn());
        while let Some(row) = CommitRow::load(log.rows, self.csn.next()) {
            let id = row.entry;
            self.csn = self.csn.next();
            if runs.last().is_none_or(|run| run.first.origin != id.origin) {
                runs.push(CommitRun { first: id, held: 0, entries: Vec::new() });
            }
            let run = runs.last_mut().expect("just pushed");
            if id.seq <= self.held.get(id.origin) {
                run.held += 1;
                load.entries += 1;
            } else {
                run.entries.push(load.add(EntryRow::held(log.rows, id).entry));
                self.held.insert(id);
            }
            if load.is_full() || self.csn == end {
                let own = || Statement::Commits(self.csn, row.chain).sign(log.view.genesis().fleet, key);
                if let Some(signature) = row.signature.or_else(|| log.is_primary().then(own)) {
                    return Some(Commits { first, runs, signature });
                }
            }
        }
        assert!(runs.is_empty(), "the last commit held came with a signature");
        None
    }

    fn tentative(&mut self, log: &Log, key: &SigningKey, load: &mut Load) -> Vec<Run> {
        let mut runs = Vec::new();
        for (number, RunRow { last, signature }) in
            RunRow::scan(log.rows, self.next_run.max(log.head.first_run))
        {
            if load.is_full() {
                break;
            }
            // It stays on the newest run, which grows if this site makes more entries.
            self.next_run = number;
            let origin = last.origin;
            let has = self.held.get(origin).max(OriginRow::load(log.rows, origin).committed);
            let mut entries = Vec::new();
            for seq in has.saturating_add(1)..=last.seq {
                let (id, row) = (EntryId { origin, seq }, EntryRow::held(log.rows, EntryId { origin, seq }));
                entries.push(load.add(row.entry));
                if id == last || load.is_full() && signature.is_none() {
                    let own = || Statement::Entries(id, row.chain).sign(log.view.genesis().fleet, key);
                    runs.push(Run { entries, signature: signature.unwrap_or_else(own) });
                    self.held.insert(id);
                    break;
                }
            }
        }
        runs
    }
}

impl Load {
    fn add(&mut self, entry: Entry) -> Entry {
        self.entries += 1;
        self.bytes += codec::encode(&entry).len();
        entry
    }

    fn is_full(&self) -> bool {
        self.entries >= TARGET_ENTRIES || self.bytes >= TARGET_BYTES
    }
}
