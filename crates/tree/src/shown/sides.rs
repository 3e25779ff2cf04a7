//! What an entry says of the sides of a conflict, besides what its author has done to them.
//!
//! Invariant: that changes nothing that this site shows. It tells other sites what they cannot know from the log.

use hawser_model::{Action, Level, Op};

use crate::View;

impl View<'_> {
    /// A draft's `ops`, which have yet to be applied, with that word.
    pub fn with_word_on_forks(&self, ops: Vec<Op>) -> Vec<Op> {
        if !ops.iter().any(|op| op.action.heeds_fork()) || self.level() < Level::WORD_ON_FORKS {
            return ops;
        }
        ops.into_iter().flat_map(|op| self.naming_of_fork(&op).into_iter().chain([op])).collect()
    }

    /// These rows may be an old backup, and the fleet may have forgotten which side the version was on.
    fn naming_of_fork(&self, op: &Op) -> Option<Op> {
        let (first, _) = op.action.heeds_fork().then(|| self.branch_of(op.seen))??.fork?;
        Some(Op { seen: op.seen, action: Action::OnFork(first) })
    }
}
