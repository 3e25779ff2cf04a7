//! Some of a command's changes to files, made on a tree of their own so that several threads can share the work.
//!
//! Invariant: a part writes no row that two objects share. It leaves those changes to the command's own tree.
//!
//! So when a thousand files land, the parts write their records and work out their rows of names. The command's tree
//! only puts those, and dates each of their directories once.

use foldhash::{HashSet, HashSetExt};
use hawser_model::{ObjectId, Seen};

use crate::shown::index::Touched;
use crate::shown::record::Record;
use crate::shown::shared::Refacing;
use crate::storage::{Remembered, Txn, side_by_side};
use crate::{Ino, Object, Tree};

/// How many of `count` objects or operations go to one thread at a time. Fewer are not worth waking it for.
pub fn part_size(count: usize) -> usize {
    count.div_ceil(16).clamp(16, 256)
}

/// What a part has left to the command's tree.
#[derive(Default)]
pub(crate) struct Leftovers {
    pub refacings: Vec<Refacing>,
    /// Records that do not [stand alone](Record::stands_alone), as they are and as they will be.
    pub records: Vec<(ObjectId, Record, Record)>,
}

impl Record {
    /// Whether storing it touches no shared row but those of a [`Refacing`].
    pub(crate) fn stands_alone(&self) -> bool {
        self.sketch.is_none() && !self.object.as_ref().is_some_and(Object::is_directory)
    }
}

impl Tree<'_> {
    /// Runs `job` for each of `parts`, side by side. No two may change the same object, and each may store one only once.
    pub fn in_parts<T: Sync, U: Send + Sync>(
        &mut self,
        parts: &[T],
        job: impl Fn(&mut Tree, &T) -> U + Sync,
    ) -> Vec<U> {
        let outcomes = side_by_side(&self.txn, parts, |part| {
            let rows = Remembered::new(&self.txn);
            let (txn, touched, leftovers) = (Txn::new(&rows), Touched::default(), Some(Leftovers::default()));
            let Tree { header, now, caller, recovering, backdated, .. } = *self;
            let mut tree = Tree { txn, header, now, touched, caller, recovering, leftovers, backdated };
            let result = job(&mut tree, part);
            (
                result,
                tree.txn.into_changes(),
                tree.touched,
                tree.header.totals,
                tree.leftovers.unwrap_or_default(),
            )
        });
        let (before, mut results, mut left) = (self.header.totals, Vec::new(), Leftovers::default());
        for (result, changes, touched, totals, leftovers) in outcomes {
            results.push(result);
            self.txn.absorb(changes);
            self.touched.absorb(touched);
            self.header.totals.exchange(&before, &totals);
            left.refacings.extend(leftovers.refacings);
            left.records.extend(leftovers.records);
        }
        self.store_shared(left.refacings);
        left.records.into_iter().for_each(|(id, old, new)| self.exchange(id, &old, new));
        results
    }

    /// Like [`Self::land`] for each of `versions`. Returns those whose bytes the primary is not known to hold.
    pub fn land_all(&mut self, versions: &[Seen]) -> Vec<Seen> {
        let mut objects = HashSet::with_capacity(versions.len());
        let numbered = versions.iter().map(|seen| (*seen, self.header.next_ino()));
        let (firsts, others): (Vec<(Seen, Ino)>, _) =
            numbered.partition(|(seen, _)| objects.insert(seen.object));
        let land = |tree: &mut Tree, (seen, ino), record| {
            tree.land_in(record, seen, Some(ino)).filter(|found| !found.version.stored).map(|_| seen)
        };
        let parts = Vec::from_iter(firsts.chunks(part_size(firsts.len())));
        let outcomes = self.in_parts(&parts, |tree, versions| {
            let (mut unstored, mut left) = (Vec::new(), Vec::new());
            for &version in *versions {
                match tree.view().record(version.0.object) {
                    record if record.stands_alone() => unstored.extend(land(tree, version, record)),
                    _ => left.push(version),
                }
            }
            (unstored, left)
        });
        let (unstored, left): (Vec<_>, Vec<_>) = outcomes.into_iter().unzip();
        let mut unstored = unstored.concat();
        for version in left.into_iter().flatten().chain(others) {
            let record = self.view().record(version.0.object);
            unstored.extend(land(self, version, record));
        }
        unstored
    }
}
