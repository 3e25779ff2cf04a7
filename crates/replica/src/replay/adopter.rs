//! Giving objects a committed state that did not come from this site's log.

use hawser_model::{Entry, ObjectId, Op};
use hawser_rules::Context;
use hawser_tree::storage::{Key, Rows, Table, Txn, decode_row};
use hawser_tree::{Object, Tree};

use super::base::Base;
use super::queue::{Line, Rank};
use super::{Effort, Replay, Work};
use crate::log::OriginRow;

/// The objects that one command adopts.
#[derive(Default)]
pub(crate) struct Adopter(Replay);

/// What becomes of the operations that an object's new state does not have.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Queued {
    /// They stay tentative.
    Keep,
    /// And so become those that have been [taken back](TakenBack).
    Restore,
    /// They go, like their entries.
    Drop,
}

/// Operations whose commits have been taken back, until their object is adopted. Its old state has their effect.
pub(crate) struct TakenBack;

impl TakenBack {
    pub fn store(txn: &mut Txn, entry: &Entry) {
        for (index, op) in entry.changes() {
            let context = Context::new(entry, index, None);
            txn.put(Table::TakenBack, Line::Object(op.seen.object).key(Rank::of(&context)), &(op, context));
        }
    }

    /// For a directory whose creation has been taken back, the one that it was made in.
    pub fn made_in(rows: &dyn Rows, id: ObjectId) -> Option<ObjectId> {
        Base::new(None, &Self::of(rows, id).next()?.0).made_in
    }

    fn of(rows: &dyn Rows, id: ObjectId) -> impl Iterator<Item = (Op, Context)> {
        let rows = rows.scan(Table::TakenBack, Key::of(id).as_ref(), Key::of(id).as_ref());
        rows.map(|(_, value)| decode_row(Table::TakenBack, &value))
    }
}

impl Adopter {
    /// The operations that are part of `committed` leave the object's queue.
    pub fn adopt(&mut self, tree: &mut Tree, id: ObjectId, committed: Option<Object>, others: Queued) {
        let Replay { work, moves, .. } = &mut self.0;
        let work = work.entry(id).or_insert_with(|| Work::load(tree, id));
        work.changed = true;
        if committed.iter().chain(&work.shown).any(Object::is_directory) {
            moves.disturb_unseen(id);
        }
        let (mut base, line) = (work.base.take().unwrap_or_default(), Line::Object(id));
        let leaves = |(_, Context { arrival, .. }): &(Op, Context)| {
            others == Queued::Drop
                || arrival.lamport <= OriginRow::load(tree.rows(), arrival.origin).committed_tip.lamport
        };
        let queued = base.queue.after(tree.rows(), line, None).take(base.queue.length() as usize);
        for (op, context) in queued.filter(leaves).collect::<Vec<_>>() {
            base.queue.remove(tree.txn(), line, Rank::of(&context));
            if work.is_moved_by(&op) {
                base.moves -= 1;
                moves.retire(tree, Rank::of(&context));
            }
        }
        let taken_back = Vec::from_iter(
            (others == Queued::Restore).then(|| TakenBack::of(tree.rows(), id)).into_iter().flatten(),
        );
        for (op, context) in taken_back {
            let rank = Rank::of(&context);
            tree.txn().delete(Table::TakenBack, line.key(rank));
            base.queue.insert(tree.txn(), line, rank, &(&op, context));
            base.made_in = base.made_in.or(Base::new(None, &op).made_in);
            if work.is_moved_by(&op) {
                base.moves += 1;
                moves.insert(tree, rank, id);
            }
        }
        if base.queue.is_empty() {
            work.shown = committed;
        } else {
            (base.object, base.marks.tail) = (committed, None);
            (work.base, work.stale) = (Some(base), true);
        }
    }

    /// Redoes what is still tentative, however long that takes, and shows the result.
    pub fn show(mut self, tree: &mut Tree) {
        let folded = self.0.fold(tree, Effort { operations: u64::MAX, horizon: None });
        assert!(folded.is_ok(), "no queue is that long");
        self.0.show(tree);
    }
}
