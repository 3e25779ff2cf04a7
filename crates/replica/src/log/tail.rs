//! The ends of the logs while one command adds to them.

use std::collections::BTreeMap;

use hawser_model::{Csn, Entry, EntryId, Op, Origin, Time, VersionId, codec};
use hawser_tree::storage::{Key, Rows, Table, Txn};

use super::OriginRow;
use super::segment::{Commits, Entries, Held};
use crate::batch::Load;
use crate::{Chain, Signature, Term};

/// What has been added since the last [`Self::flush`]. Until then it is not in the rows.
#[derive(Default)]
pub(crate) struct Tail {
    origins: BTreeMap<Origin, Growth>,
    commits: Option<(Commits, Load, Csn)>,
}

struct Growth {
    row: OriginRow,
    entries: Option<(Entries, Load)>,
}

impl Tail {
    pub fn origin(&self, rows: &dyn Rows, origin: Origin) -> OriginRow {
        self.origins.get(&origin).map_or_else(|| OriginRow::load(rows, origin), |growth| growth.row)
    }

    /// Adds the next entry of its origin.
    pub fn hold(&mut self, txn: &mut Txn, entry: &Entry, run: Option<u64>) -> Held {
        let (id, encoded) = (entry.id, bytes::Bytes::from(codec::encode(entry)));
        let Growth { row, entries } = self.growth(txn, id.origin);
        if let Some((ended, _)) = entries.take_if(|(entries, load)| entries.run != run || load.is_full()) {
            ended.store(txn, EntryId { seq: row.held, ..id });
        }
        let begin = || (Entries { chain: row.chain, run, encoded: Vec::new() }, Load::default());
        let (entries, load) = entries.get_or_insert_with(begin);
        load.add(&encoded);
        entries.encoded.push(encoded.clone());

        let serials = entry.ops.iter().filter_map(Op::made).map(|made| made.version.serial);
        let (chain, serial) = (row.chain.with_entry(&encoded), serials.fold(row.serial, u64::max));
        *row = OriginRow { held: id.seq, lamport: entry.lamport, chain, serial, ..*row };
        Held { id, encoded, chain, run }
    }

    /// Adds the next commit, after which the commit chain is `chain`.
    pub fn commit(&mut self, txn: &mut Txn, held: &Held, csn: Csn, chain: Chain, now: Time) {
        self.growth(txn, held.id.origin).row.committed = held.id.seq;
        // The primary ends its batches only between segments, so one may not be larger than a batch.
        if let Some((ended, _, last)) = self.commits.take_if(|(_, load, _)| load.is_full()) {
            ended.store(txn, last);
        }
        let (commits, load, last) = self.commits.get_or_insert_default();
        commits.push(held.id, chain);
        load.add(&held.encoded);
        (*last, commits.seconds) = (csn, now.parts().0);
    }

    /// Notes that a commit has `version` forgotten.
    pub fn forget(&mut self, rows: &dyn Rows, version: VersionId) {
        let row = &mut self.growth(rows, version.origin).row;
        row.forgotten = row.forgotten.max(version.serial);
    }

    /// Notes that an entry, and all later ones of its origin, are no longer committed.
    pub fn uncommit(&mut self, rows: &dyn Rows, id: EntryId) {
        self.growth(rows, id.origin).row.committed = id.seq - 1;
    }

    /// Keeps the primary's signature on the last commit added.
    pub fn sign(&mut self, signature: Signature, term: Term) {
        self.commits.as_mut().expect("something has been committed").0.signature = Some((signature, term));
    }

    pub fn flush(&mut self, txn: &mut Txn) {
        let Self { origins, commits } = std::mem::take(self);
        commits.into_iter().for_each(|(commits, _, last)| commits.store(txn, last));
        for (origin, Growth { row, entries }) in origins {
            txn.put(Table::Origins, Key::new().origin(origin), &row);
            entries
                .into_iter()
                .for_each(|(entries, _)| entries.store(txn, EntryId { origin, seq: row.held }));
        }
    }

    fn growth(&mut self, rows: &dyn Rows, origin: Origin) -> &mut Growth {
        self.origins
            .entry(origin)
            .or_insert_with(|| Growth { row: OriginRow::load(rows, origin), entries: None })
    }
}
