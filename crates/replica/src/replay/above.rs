//! Which tentative moves a change to some directories can reach.
//!
//! A move depends on other directories for one thing only: whether its target lies inside what it moves. If `b` comes to be
//! somewhere else, that answer changes only for directories that are above `b`, in its old history or its new. So:
//!
//! Invariant: **a directory's moves come out as before, unless it is a disturbed one or was at some time above one.**
//! And the moves of those that are read no others, so they can be folded by themselves.

use std::collections::BTreeSet;

use hawser_model::{Action, ObjectId, Op};
use hawser_rules::Context;
use hawser_tree::Tree;

use super::Replay;
use super::queue::{Line, Rank};

/// The disturbed directories, and all that are above them at any point of the order.
#[derive(Default)]
pub(super) struct Above {
    pub directories: BTreeSet<ObjectId>,
    /// Their tentative moves, in order.
    pub moves: Vec<(Rank, ObjectId)>,
}

impl Replay {
    /// `None` if that takes more than `limit` directories and operations.
    pub(super) fn above_disturbed(&self, tree: &Tree, mut limit: u64) -> Option<Above> {
        let (mut above, mut due) = (Above::default(), self.moves.starts()?);
        while let Some(id) = due.pop() {
            if id == ObjectId::ROOT || !above.directories.insert(id) {
                continue;
            }
            self.inspect(tree, id, |work| {
                due.extend(work.first_parent());
                let queue = work.base.as_ref().filter(|_| work.has_moves()).map(|base| base.queue);
                let length = queue.map_or(0, |it| it.length());
                limit = limit.checked_sub(1 + length)?;
                let operations = queue.iter().flat_map(|it| it.after(tree.rows(), Line::Object(id), None));
                for (op, context) in operations.take(length as usize) {
                    if work.is_moved_by(&op) {
                        due.extend(targets_of(&op));
                        above.moves.push((Rank::of(&context as &Context), id));
                    }
                }
                Some(())
            })?;
        }
        above.moves.sort_unstable();
        Some(above)
    }
}

/// The directories into which `op` may take its object.
pub(super) fn targets_of(op: &Op) -> Vec<ObjectId> {
    match &op.action {
        Action::Move { to, .. } => vec![to.parent],
        Action::Guard { place, .. } => vec![place.parent, ObjectId::QUARANTINE],
        _ => Vec::new(),
    }
}
