//! The committed state of an object that has tentative operations.

use hawser_model::{Action, ObjectId, Op};
use hawser_tree::Object;
use hawser_tree::rules::Outcome;
use hawser_tree::storage::{Key, Rows, Table, load};
use serde::{Deserialize, Serialize};

use super::Step;
use super::queue::Queue;

/// One row of `Table::Bases`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Base {
    /// `None` if its creation is tentative too.
    pub object: Option<Object>,
    pub queue: Queue,
    /// How many operations in the queue are moves of this directory.
    pub moves: u64,
    /// The branches that operations in the queue have named, other than to fork from them. Like the
    /// next field, it also counts those that have been retired since the last fold.
    edited: Vec<usize>,
    dropped: bool,
}

impl Base {
    pub fn new(object: Option<Object>) -> Self {
        Self { object, ..Self::default() }
    }

    pub fn load(rows: &dyn Rows, id: ObjectId) -> Option<Self> {
        load(rows, Table::Bases, Key::of(id))
    }

    /// Begins a fold.
    pub fn roll_back(&mut self) -> Option<Object> {
        (self.edited, self.dropped) = (Vec::new(), false);
        self.object.clone()
    }

    /// Notes what an operation in the queue did.
    pub fn note(&mut self, op: &Op, step: &Step) {
        self.dropped |= op.action == Action::Dropped;
        if step.outcome != Outcome::Forked && !self.edited.contains(&step.branch) {
            self.edited.push(step.branch);
        }
    }

    /// Whether a commit, which came to `step` on the base, has the same effect after the queue.
    ///
    /// These are the two kinds that a file can get by the thousand while its queue is long: saves
    /// from the other side of a conflict, and the primary's word that it holds this side's.
    pub fn commutes_with(&self, op: &Op, step: &Step) -> bool {
        match op.action {
            Action::Write { .. } | Action::Claim => {
                step.outcome == Outcome::Applied && !self.edited.contains(&step.branch)
            }
            Action::Stored => !self.dropped,
            _ => false,
        }
    }
}
