//! Giving objects a committed state that did not come from this site's log.

use hawser_model::{Lamport, ObjectId, Op, Origin};
use hawser_tree::rules::Context;
use hawser_tree::{Object, Tree};

use super::queue::{Line, Rank};
use super::{Effort, Replay, Work};

/// The objects that one command adopts.
pub(crate) struct Adopter {
    replay: Replay,
    retired: Vec<(Origin, Lamport)>,
}

impl Adopter {
    /// Each origin's operations up to the timestamp in `retired` are part of the new states.
    pub fn new(retired: &[(Origin, Lamport)]) -> Self {
        Self { replay: Replay::default(), retired: retired.to_vec() }
    }

    pub fn adopt(&mut self, tree: &mut Tree, id: ObjectId, committed: Option<Object>) {
        let Replay { work, moves, .. } = &mut self.replay;
        let work = work.entry(id).or_insert_with(|| Work::load(tree, id));
        work.changed = true;
        if committed.iter().chain(&work.shown).any(Object::is_directory) {
            moves.disturb(id);
        }
        let Some(mut base) = work.base.take() else { return work.shown = committed };
        let is_retired = |(_, Context { arrival, .. }): &(Op, Context)| {
            self.retired.iter().any(|&(origin, last)| origin == arrival.origin && arrival.lamport <= last)
        };
        let queued = base.queue.after(tree.rows(), Line::Object(id), None).take(base.queue.length() as usize);
        for (op, context) in queued.filter(is_retired).collect::<Vec<_>>() {
            base.queue.remove(tree.txn(), Line::Object(id), Rank::of(&context));
            if work.is_moved_by(&op) {
                base.moves -= 1;
                moves.remove(tree, Rank::of(&context));
            }
        }
        if base.queue.is_empty() {
            work.shown = committed;
        } else {
            base.object = committed;
            (work.base, work.stale) = (Some(base), true);
        }
    }

    /// Redoes what is still tentative, however long that takes, and shows the result.
    pub fn show(mut self, tree: &mut Tree) {
        let folded = self.replay.fold(tree, Effort { operations: u64::MAX, horizon: None });
        assert!(folded.is_ok(), "no queue is that long");
        self.replay.show(tree, Tree::replace);
    }
}
