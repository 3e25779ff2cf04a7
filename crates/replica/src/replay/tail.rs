//! The end of a long queue, which a fold may skip.
//!
//! Invariant: each operation in a *tail* has read and changed nothing but the newest version of one branch, and that branch.
//! So a fold that reaches the tail with those branches as they were would leave them as they are shown.
//!
//! Say that a vessel has saved a file 30,000 times, and the office has saved it too. The vessel's first save forks, and
//! all the others are the tail. Whatever the office goes on to do to its own side, only that first save is redone.

use std::collections::BTreeSet;

use hawser_model::{Action, Level, Op};
use hawser_rules::{self as rules, Arrival, Context};
use hawser_tree::{Object, View};
use serde::{Deserialize, Serialize};

use super::detour::Unchanging;
use super::queue::Rank;

/// So many operations are always redone, unless the file has forked. Most queues are no longer, and so need no tail.
const BEFORE_TAIL: u64 = 8;

/// Operations that are next to each other in a file's queue.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tail {
    /// None of them lies before the one or after the other.
    first: Rank,
    last: Rank,
    length: u64,
    /// The branches that they name.
    branches: BTreeSet<usize>,
    /// The state before them.
    start: Object,
}

impl Tail {
    /// What becomes of `tail` if `op` is applied to `object`, after so many `others`.
    pub fn with(
        tail: Option<Box<Self>>,
        view: &View,
        (object, others): (Option<&Object>, u64),
        (op, context): (&Op, &Context),
    ) -> Option<Box<Self>> {
        let (object, rank) = (object.filter(|it| !it.is_directory())?, Rank::of(context));
        let branch = object.branches.iter().position(|it| it.head.id == op.seen.version);
        let is_inert = matches!(op.action, Action::OnFork(_));
        if !is_inert && (branch.is_none() || reads_further(&op.action)) {
            return None;
        }
        let mut tail = tail.or_else(|| {
            let is_due = (others >= BEFORE_TAIL || object.has_forked()) && view.level() >= Level::QUEUE_TAILS;
            let (first, last, branches) = (rank, rank, BTreeSet::new());
            is_due.then(|| Box::new(Self { first, last, length: 0, branches, start: object.clone() }))
        })?;
        if let Some(branch) = branch.filter(|it| !is_inert && tail.branches.insert(*it)) {
            *tail.start.branches.get_mut(branch)? = object.branches[branch].clone();
        }
        (tail.last, tail.length) = (rank, tail.length + 1);
        Some(tail)
    }

    /// Whether an operation comes before it.
    pub fn follows(&self, rank: Rank) -> bool {
        rank < self.first
    }

    /// What is left of it once the queue's operation `op` has been committed, which perhaps `was_first` in there.
    pub fn without(
        mut self: Box<Self>,
        view: &View,
        (op, context): (&Op, &Context),
        was_first: bool,
    ) -> Option<Box<Self>> {
        let rank = Rank::of(context);
        if !self.follows(rank) {
            if !was_first || self.length == 1 {
                return None;
            }
            (self.first, self.length) = (rank.successor(), self.length - 1);
            self = self.after(view, (op, context))?;
        }
        self.mark_committed(&context.arrival);
        Some(self)
    }

    /// The same, if `op` had come just before it.
    pub fn after(mut self: Box<Self>, view: &View, (op, context): (&Op, &Context)) -> Option<Box<Self>> {
        let mut start = Some(self.start);
        rules::apply(&mut start, op, context, &mut Unchanging(view.old_version(op.seen))).ok()?;
        self.start = start?;
        Some(self)
    }

    fn mark_committed(&mut self, entry: &Arrival) {
        self.start.mark_committed(entry);
    }

    /// Whether a fold may skip it, that has come to `folded` by the operation at `last`, and would go on at `next`.
    pub fn is_as_before(&self, folded: &Object, last: Option<Rank>, next: Rank) -> bool {
        // A change of rights asks this of the whole file.
        let is_entrusted = |object: &Object| object.branches.iter().any(|it| it.withheld.is_some());
        last.is_none_or(|last| self.follows(last))
            && !self.follows(next)
            && is_entrusted(folded) == is_entrusted(&self.start)
            && self.branches.iter().all(|it| folded.branches.get(*it) == Some(&self.start.branches[*it]))
    }

    /// Takes a fold past it, whose `own` tail it becomes a part of. Returns its last operation, and how many it has.
    pub fn skip(&self, folded: &mut Object, own: &mut Option<Box<Self>>, shown: &Object) -> (Rank, u64) {
        let begin = || Box::new(Self { length: 0, start: folded.clone(), ..self.clone() });
        let own = own.get_or_insert_with(begin);
        (own.last, own.length) = (self.last, own.length + self.length);
        for &branch in &self.branches {
            own.branches.insert(branch);
            folded.branches[branch] = shown.branches[branch].clone();
        }
        (self.last, self.length)
    }

    /// Whether one of its operations names a branch.
    pub fn names(&self, branch: usize) -> bool {
        self.branches.contains(&branch)
    }
}

/// Whether an action on a branch's newest version depends on other branches, or on being committed.
fn reads_further(action: &Action) -> bool {
    matches!(action, Action::Create { .. } | Action::SameAs { .. } | Action::Entrust(_) | Action::Forget)
}
