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
    /// For a directory whose creation is tentative, the one that it was made in.
    pub made_in: Option<ObjectId>,
    pub marks: Marks,
}

/// What the operations in a queue have done, including those that have been retired since the last fold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Marks {
    /// The branches that they have named, other than to fork from them.
    edited: Vec<usize>,
    dropped: bool,
}

impl Base {
    pub fn new(object: Option<Object>, first: &Op) -> Self {
        let made_in = match &first.action {
            Action::Create { place, body, .. } if body.is_directory() => Some(place.parent),
            _ => None,
        };
        Self { object, made_in, ..Self::default() }
    }

    pub fn load(rows: &dyn Rows, id: ObjectId) -> Option<Self> {
        load(rows, Table::Bases, Key::of(id))
    }

    /// A directory's parent before any tentative move.
    pub fn parent(&self) -> Option<ObjectId> {
        self.object.as_ref().map(|object| object.trunk().place.parent).or(self.made_in)
    }
}

impl Marks {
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
