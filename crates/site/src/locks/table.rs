//! The replicated table of locks, and the arithmetic of byte ranges.

use std::ops::RangeInclusive;

use hawser_model::{NodeId, Place};
use hawser_tree::storage::{Rows, Table, Txn, load};
use hawser_tree::{Companion, Ino};
use serde::{Deserialize, Serialize};

use super::{Family, Holder, Lock, LostLock, Mode};
use crate::order::Row;

/// All that one owner holds of one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub node: NodeId,
    pub family: Family,
    pub owner: u64,
    pub pid: u32,
    pub uid: u32,
    /// In order and disjoint. Ranges that touch differ in mode.
    pub ranges: Vec<(RangeInclusive<u64>, Mode)>,
}

impl Holding {
    /// This with `range` locked in `mode`, or unlocked.
    pub fn with(&self, range: &RangeInclusive<u64>, mode: Option<Mode>) -> Self {
        let (&first, &last) = (range.start(), range.end());
        let mut pieces = Vec::from_iter(mode.map(|mode| (range.clone(), mode)));
        for (held, mode) in &self.ranges {
            if *held.start() < first {
                pieces.push((*held.start()..=(first - 1).min(*held.end()), *mode));
            }
            if *held.end() > last {
                pieces.push(((last + 1).max(*held.start())..=*held.end(), *mode));
            }
        }
        pieces.sort_by_key(|(range, _)| *range.start());
        pieces.dedup_by(|(next, next_mode), (range, mode)| {
            let joins = mode == next_mode && range.end() + 1 == *next.start();
            if joins {
                *range = *range.start()..=*next.end();
            }
            joins
        });
        Self { ranges: pieces, ..*self }
    }

    /// Whether one [change](Self::with) that made this of `before` has only given something up.
    pub(super) fn is_within(&self, before: &Self) -> bool {
        let bytes = |holding: &Self, only: Option<Mode>| -> u128 {
            let ranges = holding.ranges.iter().filter(|(_, mode)| only.is_none_or(|only| only == *mode));
            ranges.map(|(range, _)| u128::from(range.end() - range.start()) + 1).sum()
        };
        [None, Some(Mode::Exclusive)].into_iter().all(|only| bytes(self, only) <= bytes(before, only))
    }

    fn has_owner_of(&self, other: &Self) -> bool {
        (self.node, self.family, self.owner) == (other.node, other.family, other.owner)
    }

    pub(super) fn blocks(&self, wanted: &Self) -> Option<&(RangeInclusive<u64>, Mode)> {
        let others = self.family == wanted.family && !self.has_owner_of(wanted);
        self.ranges.iter().filter(|_| others).find(|(held, held_mode)| {
            let after =
                &wanted.ranges[wanted.ranges.partition_point(|(range, _)| range.end() < held.start())..];
            let mut overlapping = after.iter().take_while(|(range, _)| range.start() <= held.end());
            overlapping.any(|(_, mode)| *mode == Mode::Exclusive || *held_mode == Mode::Exclusive)
        })
    }
}

/// A holding, in the row of a file that it counts for.
#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    holding: Holding,
    /// The inode that it was taken on.
    file: Ino,
    /// Another site had replaced that by then, or it had merged with an equal file and taken its number. So it counts
    /// for the new one too. Otherwise a program that waited for a lock and one that came later could both have it.
    successor: Option<Ino>,
}

fn entries(rows: &dyn Rows, file: Ino) -> Vec<Entry> {
    load(rows, Table::Host, Row::Locks.key().number(file.0)).unwrap_or_default()
}

/// All that counts for `file`.
pub(super) fn holdings(rows: &dyn Rows, file: Ino) -> Vec<Holding> {
    entries(rows, file).into_iter().map(|entry| entry.holding).collect()
}

/// Returns whether any program holds a lock on the file.
fn write(txn: &mut Txn, file: Ino, entries: &[Entry]) -> bool {
    match entries {
        [] => txn.delete(Table::Host, Row::Locks.key().number(file.0)),
        _ => txn.put(Table::Host, Row::Locks.key().number(file.0), &entries),
    }
    entries.iter().any(|entry| entry.holding.family < Family::RightOfWay)
}

/// See [`Entry::successor`]. It stays the same for as long as the owner holds anything.
fn successor(rows: &dyn Rows, file: Ino, place: Option<&Place>, wanted: &Holding) -> Option<Ino> {
    match entries(rows, file).iter().find(|held| held.file == file && held.holding.has_owner_of(wanted)) {
        Some(held) => held.successor,
        None => {
            let view = hawser_tree::View::new(rows);
            let merged = || view.stat(file).ok().map(|it| it.ino).filter(|ino| *ino != file);
            let merged = (wanted.family <= Family::Flock).then(merged).flatten();
            merged.or_else(|| view.successor_of(file, place?))
        }
    }
}

/// The other owners' locks that `wanted` cannot be held beside.
pub(super) fn in_the_way(
    rows: &dyn Rows,
    file: Ino,
    place: Option<&Place>,
    wanted: &Holding,
) -> impl Iterator<Item = Lock> {
    // SQLite's programs share this file through memory, which two nodes do not have in common.
    let is_index =
        place.and_then(|place| Companion::of(&place.name)).is_some_and(|it| it.0 == Companion::Index);
    let files = [file].into_iter().chain(successor(rows, file, place, wanted));
    let database = place.filter(|_| is_index).and_then(|it| hawser_tree::View::new(rows).database_of(it));
    let of_database = database.into_iter().flat_map(|(_, database)| entries(rows, database.ino));
    let unsaved = of_database.filter(|entry| entry.holding.family == Family::Unsaved);
    files.flat_map(move |file| entries(rows, file)).chain(unsaved).filter_map(
        move |Entry { holding: held, .. }| {
            let keeps_other_nodes_out = match held.family {
                Family::Unsaved => matches!(wanted.family, Family::Posix | Family::Flock),
                Family::Posix => is_index && wanted.family == Family::Posix && !wanted.ranges.is_empty(),
                _ => false,
            };
            let (range, mode) = match keeps_other_nodes_out && held.node != wanted.node {
                true => (0..=i64::MAX as u64, Mode::Exclusive),
                false => held.blocks(wanted)?.clone(),
            };
            // A process id means nothing on another machine.
            let pid = if held.node == wanted.node { held.pid } else { 0 };
            let Holding { family, owner, uid, .. } = held;
            Some(Lock { file, place: None, family, owner, pid, uid, range, mode })
        },
    )
}

/// Makes `wanted` all that its owner holds of `file`. Returns the files affected, and whether each is locked.
pub(crate) fn replace(
    txn: &mut Txn,
    file: Ino,
    place: Option<&Place>,
    wanted: Holding,
) -> Result<Vec<(Ino, bool)>, Lock> {
    let held = entries(txn, file).into_iter().find(|it| it.file == file && it.holding.has_owner_of(&wanted));
    let is_less = held.map_or(wanted.ranges.is_empty(), |held| wanted.is_within(&held.holding));
    if let Some(lock) =
        in_the_way(txn, file, place, &wanted).next().filter(|it| !is_less || it.family != Family::Unsaved)
    {
        return Err(lock);
    }
    let entry = Entry { file, successor: successor(txn, file, place, &wanted), holding: wanted };
    let replace_in = |row: Ino| {
        let mut all = entries(txn, row);
        all.retain(|held| held.file != file || !held.holding.has_owner_of(&entry.holding));
        all.extend((!entry.holding.ranges.is_empty()).then(|| entry.clone()));
        (row, write(txn, row, &all))
    };
    Ok([file].into_iter().chain(entry.successor).map(replace_in).collect())
}

/// The locks that programs on the chosen nodes hold.
pub(crate) fn held_on(rows: &dyn Rows, is_chosen: impl Fn(NodeId) -> bool) -> Vec<LostLock> {
    let entries = Row::Locks.all::<Vec<Entry>>(rows).into_iter().flat_map(|(_, entries)| entries);
    let of_programs = entries.filter(|it| is_chosen(it.holding.node) && it.holding.family <= Family::Flock);
    let lock = |Entry { file, holding: Holding { family, owner, pid, uid, .. }, .. }| LostLock {
        file,
        family,
        owner,
        pid,
        uid,
    };
    of_programs.map(lock).collect()
}

/// Releases the locks of some families that were taken on `node`. Returns what [`replace`] does.
pub(crate) fn release(txn: &mut Txn, node: NodeId, of: impl Fn(Family) -> bool) -> Vec<(Ino, bool)> {
    let mut affected = Vec::new();
    for (file, mut all) in Row::Locks.all::<Vec<Entry>>(txn) {
        if all.extract_if(.., |held| held.holding.node == node && of(held.holding.family)).count() > 0 {
            affected.push((Ino(file), write(txn, Ino(file), &all)));
        }
    }
    affected
}

impl crate::View {
    /// The node of each lock of that family on `file`.
    pub fn nodes_holding(&self, file: Ino, family: Family) -> Vec<NodeId> {
        entries(self, file)
            .iter()
            .filter(|it| it.holding.family == family)
            .map(|it| it.holding.node)
            .collect()
    }

    /// The node whose `fcntl` lock on `file` has gone unchanged for longest.
    pub fn first_to_lock(&self, file: Ino) -> Option<NodeId> {
        self.nodes_holding(file, Family::Posix).first().copied()
    }

    /// The files that have a [`Family::Overwrite`], and on which node.
    pub fn being_overwritten(&self) -> Vec<(Ino, NodeId)> {
        let entries = Row::Locks.all::<Vec<Entry>>(self).into_iter().flat_map(|(_, entries)| entries);
        entries
            .filter(|it| it.holding.family == Family::Overwrite)
            .map(|it| (it.file, it.holding.node))
            .collect()
    }

    /// The programs that hold locks on `file`, each once.
    pub fn lock_holders(&self, file: Ino) -> Vec<Holder> {
        let of_programs = holdings(self, file).into_iter().filter(|held| held.family < Family::RightOfWay);
        let mut holders: Vec<_> =
            of_programs.map(|Holding { node, uid, pid, .. }| Holder { node, uid, pid }).collect();
        holders.sort();
        holders.dedup();
        holders
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn ranges_equal_a_mode_for_each_byte_and_stay_merged() {
        const BASE: u64 = u64::MAX - 11;
        let mut rng = StdRng::seed_from_u64(1);
        let mut holding =
            Holding { node: NodeId(1), family: Family::Posix, owner: 1, pid: 1, uid: 0, ranges: vec![] };
        let mut model = [None; 12];
        for _ in 0..10_000 {
            let first = rng.random_range(0..12);
            let last = rng.random_range(first..12);
            let mode = [None, Some(Mode::Shared), Some(Mode::Exclusive)][rng.random_range(0..3)];
            holding = holding.with(&(BASE + first as u64..=BASE + last as u64), mode);
            model[first..=last].fill(mode);

            let (mut expected, mut offset) = (Vec::new(), 0);
            for run in model.chunk_by(|a, b| a == b) {
                let range = BASE + offset..=BASE + (offset + run.len() as u64 - 1);
                expected.extend(run[0].map(|mode| (range, mode)));
                offset += run.len() as u64;
            }
            assert_eq!(holding.ranges, expected);
        }
    }
}
