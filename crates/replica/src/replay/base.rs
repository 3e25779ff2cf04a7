//! The committed state of an object that has tentative operations.

use hawser_model::{Action, Added, Lamport, ObjectId, Op, Origin};
use hawser_rules::Outcome;
use hawser_tree::storage::{Rows, Table, load_object_row};
use hawser_tree::{Arrival, Object};
use serde::{Deserialize, Serialize};

use super::Step;
use super::queue::Queue;
use super::tail::Tail;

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
    /// The branches on which they do not commute with a save: by whom, and when last.
    edited: Vec<(usize, Origin, Lamport)>,
    dropped: bool,
    #[serde(with = "Added::<4382>")]
    pub tail: Option<Box<Tail>>,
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
        load_object_row(rows, Table::Bases, id)
    }

    /// A directory's parent before any tentative move.
    pub fn parent(&self) -> Option<ObjectId> {
        self.object.as_ref().map(|object| object.trunk().place.parent).or(self.made_in)
    }
}

impl Marks {
    /// Notes what an operation in the queue did.
    pub fn note(&mut self, op: &Op, arrival: &Arrival, step: &Step) {
        self.dropped |= matches!(op.action, Action::Dropped | Action::Missing | Action::Lapsed);
        // These neither make nor name a branch's head, and come out the same whatever is saved on it.
        let is_aside = matches!(
            (&op.action, step.outcome),
            (_, Outcome::Forked | Outcome::MoveMetMove | Outcome::DeleteMetEdit | Outcome::DeleteMetMove)
                | (Action::Move { .. } | Action::OnFork(_) | Action::Besides(_), Outcome::Applied)
                | (Action::Replace { .. }, _)
        );
        let edited = match step.outcome {
            _ if is_aside => 0..0,
            // A record is of one version, whatever has been saved since.
            _ if matches!(op.action, Action::Unread | Action::Reviewed) => 0..0,
            Outcome::ChangedLate | Outcome::ForkedFromForgotten => 0..step.branches,
            _ => step.branch..step.branch + 1,
        };
        self.edited.retain(|(branch, origin, _)| !edited.contains(branch) || *origin != arrival.origin);
        self.edited.extend(edited.map(|branch| (branch, arrival.origin, arrival.lamport)));
    }

    /// Notes what the operations in the `tail` of the marks `earlier` did, which a fold has skipped.
    pub fn note_skipped(&mut self, earlier: &Self, tail: &Tail) {
        self.dropped |= earlier.dropped;
        for &(branch, origin, lamport) in earlier.edited.iter().filter(|it| tail.names(it.0)) {
            match self.edited.iter_mut().find(|it| (it.0, it.1) == (branch, origin)) {
                Some((.., last)) => *last = lamport.max(*last),
                None => self.edited.push((branch, origin, lamport)),
            }
        }
    }

    /// Whether a save that sorts before some of the queue has the same effect on top of `shown`.
    ///
    /// With the next, this is for a busy file that another site has touched too, while neither could commit.
    pub fn allow_on_top(&self, shown: Option<&Object>, op: &Op, arrival: &Arrival) -> bool {
        let mut branches = shown.iter().flat_map(|object| &object.branches);
        let named =
            branches.position(|branch| branch.head.id == op.seen.version && branch.removal().is_none());
        let is_later = |&(branch, origin, lamport): &(usize, Origin, Lamport)| {
            Some(branch) == named && (lamport, origin) > (arrival.lamport, arrival.origin)
        };
        matches!(op.action, Action::Write { .. }) && named.is_some() && !self.edited.iter().any(is_later)
    }

    /// Whether a save in the queue, which came to `step` on the base, had that effect behind others too.
    pub fn allow_to_overtake(&self, op: &Op, arrival: &Arrival, step: &Step) -> bool {
        let is_rival = |&(branch, origin, _): &(usize, Origin, Lamport)| {
            branch == step.branch && origin != arrival.origin
        };
        matches!(op.action, Action::Write { .. })
            && step.outcome == Outcome::Applied
            && !self.edited.iter().any(is_rival)
    }

    /// Whether a commit, which came to `step` on the base, has the same effect after the queue.
    ///
    /// These are the two kinds that a file can get by the thousand while its queue is long: saves
    /// from the other side of a conflict, and the primary's word that it holds this side's.
    pub fn commutes_with(&self, op: &Op, step: &Step) -> bool {
        match op.action {
            Action::Write { .. } | Action::Claim { .. } | Action::InLayer(_) => {
                step.outcome == Outcome::Applied
                    && self.edited.iter().all(|(branch, ..)| *branch != step.branch)
            }
            Action::Stored => !self.dropped,
            _ => false,
        }
    }
}
