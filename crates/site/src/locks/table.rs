//! The replicated table of locks, and the arithmetic of byte ranges.

use std::ops::RangeInclusive;

use hawser_model::NodeId;
use hawser_tree::Ino;
use hawser_tree::storage::{Rows, Table, Txn, load};
use serde::{Deserialize, Serialize};

use super::{Family, Lock, Mode};
use crate::order::Row;

/// All that one owner holds of one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub node: NodeId,
    pub family: Family,
    pub owner: u64,
    pub pid: u32,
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

    fn has_owner_of(&self, other: &Self) -> bool {
        (self.node, self.family, self.owner) == (other.node, other.family, other.owner)
    }

    fn blocks(&self, wanted: &Self) -> Option<&(RangeInclusive<u64>, Mode)> {
        let others = self.family == wanted.family && !self.has_owner_of(wanted);
        self.ranges.iter().filter(|_| others).find(|(held, held_mode)| {
            wanted.ranges.iter().any(|(range, mode)| {
                let overlap = range.start() <= held.end() && held.start() <= range.end();
                overlap && (*mode == Mode::Exclusive || *held_mode == Mode::Exclusive)
            })
        })
    }
}

fn holdings(rows: &dyn Rows, file: Ino) -> Vec<Holding> {
    load(rows, Table::Host, Row::Locks.key().number(file.0)).unwrap_or_default()
}

fn write(txn: &mut Txn, file: Ino, holdings: &[Holding]) {
    match holdings {
        [] => txn.delete(Table::Host, Row::Locks.key().number(file.0)),
        _ => txn.put(Table::Host, Row::Locks.key().number(file.0), &holdings),
    }
}

/// Another owner's lock that `wanted` cannot be held beside.
pub(super) fn in_the_way(rows: &dyn Rows, file: Ino, wanted: &Holding) -> Option<Lock> {
    holdings(rows, file).iter().find_map(|held| {
        let (range, mode) = held.blocks(wanted)?.clone();
        // A process id means nothing on another machine.
        let pid = if held.node == wanted.node { held.pid } else { 0 };
        Some(Lock { file, family: held.family, owner: held.owner, pid, range, mode })
    })
}

/// Makes `wanted` all that its owner holds of `file`.
pub(crate) fn replace(txn: &mut Txn, file: Ino, wanted: Holding) -> Result<(), Lock> {
    if let Some(lock) = in_the_way(txn, file, &wanted) {
        return Err(lock);
    }
    let mut all = holdings(txn, file);
    all.retain(|held| !held.has_owner_of(&wanted));
    all.extend(Some(wanted).filter(|wanted| !wanted.ranges.is_empty()));
    write(txn, file, &all);
    Ok(())
}

/// Releases every lock that was taken on `node`.
pub(crate) fn release_all(txn: &mut Txn, node: NodeId) {
    for (file, mut all) in Row::Locks.all::<Vec<Holding>>(txn) {
        if all.extract_if(.., |held| held.node == node).count() > 0 {
            write(txn, Ino(file), &all);
        }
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
            Holding { node: NodeId(1), family: Family::Posix, owner: 1, pid: 1, ranges: vec![] };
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
