//! The rows as the leader's log will leave them.
//!
//! **They are a snapshot of the store, under the changes of every later entry.** For example, the store has applied entry 10 and the
//! log ends at 12, so there are two layers. Once the store has come to 11, its new snapshot replaces the old one and the lower layer.

use std::collections::VecDeque;
use std::sync::Arc;

use hawser_tree::storage::{Changed, Changes, Rows};

use crate::{Position, View, order};

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Ahead {
    pub base: View,
    /// Oldest first.
    layers: VecDeque<(Position, Arc<Changes>)>,
}

impl Ahead {
    pub fn of(base: View) -> Self {
        Self { base, layers: VecDeque::new() }
    }

    pub fn push(&mut self, position: Position, changes: Arc<Changes>) {
        self.layers.push_back((position, changes));
    }

    /// Drops the layers that `applied` includes. In another era it has another leader's entries in their places.
    pub fn rebase(&mut self, applied: View) {
        let included = self.layers.partition_point(|(position, _)| *position <= applied.position);
        if included > 0 && order::era(&applied) == self.read(order::era) {
            self.layers.drain(..included);
            self.base = applied;
        }
    }

    pub fn read<T>(&self, reader: impl FnOnce(&dyn Rows) -> T) -> T {
        self.read_from(0, &self.base.rows, reader)
    }

    fn read_from<T>(&self, layer: usize, below: &dyn Rows, reader: impl FnOnce(&dyn Rows) -> T) -> T {
        match self.layers.get(layer) {
            Some((_, changes)) => self.read_from(layer + 1, &Changed::resume(below, &**changes), reader),
            None => reader(below),
        }
    }

    /// All layers as one.
    pub fn flatten(&self) -> Changes {
        let mut all = Changes::default();
        self.layers.iter().for_each(|(_, changes)| all.absorb(Changes::clone(changes)));
        all
    }
}
