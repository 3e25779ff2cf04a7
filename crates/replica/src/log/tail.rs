//! The ends of the logs while one command adds to them.

use std::collections::BTreeMap;

use hawser_model::{Csn, Entry, EntryId, ObjectId, Origin, Time, VersionId, codec};
use hawser_tree::storage::{Key, Rows, Table, Txn};

use super::OriginRow;
use super::segment::{Commits, Entries, Held};
use crate::batch::Load;
use crate::charter::Charter;
use crate::sum::Addend;
use crate::transfer::stamps;
use crate::{Chain, Claim, Point, Sum};

/// What has been added since the last [`Self::flush`]. Until then it is not in the rows.
#[derive(Default)]
pub(crate) struct Tail {
    origins: BTreeMap<Origin, Growth>,
    commits: Option<(Commits, Load, Csn)>,
    /// The next commit goes in the same segment as the last.
    is_joined: bool,
    /// The commit chain at the last commit in each bucket of objects.
    stamps: BTreeMap<ObjectId, Chain>,
    /// What the commits have changed. It is left for [`crate::writer::Writer::finish`].
    pub sum: Sum,
}

struct Growth {
    stored: OriginRow,
    row: OriginRow,
    entries: Option<(Entries, Load)>,
}

impl Tail {
    pub fn origin(&self, rows: &dyn Rows, origin: Origin) -> OriginRow {
        self.origins.get(&origin).map_or_else(|| OriginRow::load(rows, origin), |growth| growth.row)
    }

    /// Adds the next entry of its origin.
    pub fn hold(&mut self, txn: &mut Txn, entry: &Entry, run: Option<u64>, now: Time) -> Held {
        let (id, encoded) = (entry.id, bytes::Bytes::from(codec::encode(entry)));
        let Growth { row, entries, .. } = self.growth(txn, id.origin);
        if let Some((ended, _)) = entries.take_if(|(entries, load)| entries.run != run || load.is_full()) {
            ended.store(txn, EntryId { seq: row.held, ..id });
        }
        let arrived = Some(now.parts().0);
        let begin = || (Entries { chain: row.tip.chain, run, arrived, encoded: Vec::new() }, Load::default());
        let (entries, load) = entries.get_or_insert_with(begin);
        load.add(&encoded);
        entries.encoded.push(encoded.clone());

        let (before, chain) = (row.tip.chain, row.tip.chain.with_entry(&encoded));
        (row.held, row.tip) = (id.seq, row.tip.with(entry, chain));
        Held { id, encoded, before, chain, run }
    }

    /// Adds the next commit, after which the commits end at `end`.
    pub fn commit(&mut self, txn: &mut Txn, entry: &Entry, held: &Held, end: Point) {
        let row = &mut self.growth(txn, held.id.origin).row;
        (row.committed, row.committed_tip) = (held.id.seq, row.committed_tip.with(entry, held.chain));
        self.stamps.extend(entry.ops.iter().map(|op| (stamps::bucket_of(op.seen.object), end.chain)));
        Charter::note_commit(txn, &mut self.sum, entry);
        // The primary ends its batches only between segments, so one may not be larger than a batch.
        let may_end = !std::mem::take(&mut self.is_joined);
        if let Some((ended, _, last)) = self.commits.take_if(|(_, load, _)| may_end && load.is_full()) {
            ended.store(txn, last);
        }
        let (commits, load, last) = self.commits.get_or_insert_default();
        commits.push(held.id, end.chain);
        load.add(&held.encoded);
        *last = end.csn;
    }

    /// Lets no segment, and so no batch, end before the next commit.
    pub fn keep_with_next(&mut self) {
        self.is_joined = true;
    }

    /// Notes that a commit has `version` forgotten.
    pub fn forget(&mut self, rows: &dyn Rows, version: VersionId) {
        let row = &mut self.growth(rows, version.origin).row;
        row.forgotten = row.forgotten.max(version.serial);
    }

    /// Keeps the primary's signature on the last commit added.
    pub fn sign(&mut self, Claim { state, term, signature, .. }: Claim) {
        let (last, ..) = self.commits.as_mut().expect("something has been committed");
        (last.signature, last.state) = (Some((signature, term)), state);
    }

    /// Makes sure that the commit at `csn` can be read.
    pub fn flush_up_to(&mut self, txn: &mut Txn, csn: Csn) {
        if self.commits.as_ref().is_some_and(|(commits, _, last)| csn.0 > last.0 - commits.count()) {
            self.flush(txn);
        }
    }

    pub fn flush(&mut self, txn: &mut Txn) {
        self.commits.take().into_iter().for_each(|(commits, _, last)| commits.store(txn, last));
        std::mem::take(&mut self.stamps)
            .into_iter()
            .for_each(|(bucket, chain)| stamps::store(txn, bucket, chain));
        for (origin, Growth { stored, row, entries }) in std::mem::take(&mut self.origins) {
            if stored.as_committed() != row.as_committed() {
                self.sum.subtract(Addend::origin(origin, stored));
                self.sum.add(Addend::origin(origin, row));
            }
            txn.put(Table::Origins, Key::new().origin(origin), &row);
            entries
                .into_iter()
                .for_each(|(entries, _)| entries.store(txn, EntryId { origin, seq: row.held }));
        }
    }

    fn growth(&mut self, rows: &dyn Rows, origin: Origin) -> &mut Growth {
        self.origins.entry(origin).or_insert_with(|| {
            let row = OriginRow::load(rows, origin);
            Growth { stored: row, row, entries: None }
        })
    }
}
