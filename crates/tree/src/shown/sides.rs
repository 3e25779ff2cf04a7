//! What an entry says of the sides of a conflict, besides what its author has done to them.
//!
//! Invariant: that changes nothing that this site shows. It tells other sites what they cannot know from the log.

use std::collections::BTreeSet;

use hawser_model::{Action, Level, Op, Seen};

use crate::View;

impl View<'_> {
    /// A draft's `ops`, which have yet to be applied, with that word.
    pub fn with_word_on_forks(&self, ops: Vec<Op>) -> Vec<Op> {
        if !ops.iter().any(|op| op.action.heeds_fork()) || self.level() < Level::WORD_ON_FORKS {
            return ops;
        }
        let held = self.sides_held(&ops).into_iter().map(|seen| Op { seen, action: Action::Holds });
        held.chain(ops.into_iter().flat_map(|op| self.naming_of_fork(&op).into_iter().chain([op]))).collect()
    }

    /// These rows may be an old backup, and the fleet may have forgotten which side the version was on.
    fn naming_of_fork(&self, op: &Op) -> Option<Op> {
        let (first, _) = op.action.heeds_fork().then(|| self.branch_of(op.seen))??.fork?;
        Some(Op { seen: op.seen, action: Action::OnFork(first) })
    }

    /// Other sites' versions that are here, of the files from which `ops` take a side away. Since the bytes
    /// can be had from here, a site that lacks them [may wait](super::record::Record::has_left_regardless), and not show the name empty.
    fn sides_held(&self, ops: &[Op]) -> Vec<Seen> {
        let takes_away =
            |op: &&Op| matches!(op.action, Action::Delete { .. } | Action::Move { pin: false, .. });
        let (taken, mut held) =
            (BTreeSet::from_iter(ops.iter().filter(takes_away).map(|op| op.seen)), Vec::new());
        for object in BTreeSet::from_iter(taken.iter().map(|seen| seen.object)) {
            let record = self.decoded(object);
            let foreign = record.living().filter(|it| it.head.by.site != self.site());
            let heads = foreign.map(|it| Seen { object, version: it.head.id });
            held.extend(heads.filter(|head| !taken.contains(head) && self.holds_bytes_of(*head)));
        }
        held
    }
}
