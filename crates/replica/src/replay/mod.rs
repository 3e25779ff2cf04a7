//! Rollback and replay, one object at a time.
//!
//! An object's state is a fold of the operations that name it. So for each object with tentative
//! operations we keep its committed state, its *base*, and the queue of those operations. Then:
//!
//! - an operation that sorts last is applied on top, and nothing is redone;
//! - an operation that commits from the front of its queue had that effect already, and is retired;
//! - anything else makes the object *stale*: it is folded again from its base, once for the batch.
//!
//! The exception is a directory's move, which depends on the moves of other directories. Those have
//! one more queue in common, and when that is disturbed, the directories in it are folded together.
//!
//! Readers see only the result, since it is stored in the command's one transaction.

mod queue;

use std::collections::BTreeMap;

use hawser_model::{Action, Csn, Entry, ObjectId, Op, Seen};
use hawser_tree::rules::{self, Context, Inapplicable, Surroundings};
use hawser_tree::storage::{Key, Rows, Table, load};
use hawser_tree::{Object, OldVersion, Tree, View};
use serde::{Deserialize, Serialize};

use queue::{Line, Queue, Rank};

const MOVES_KEY: &[u8] = b"moves";

/// One row of `Table::Bases`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Base {
    /// `None` if its creation is tentative too.
    object: Option<Object>,
    queue: Queue,
}

/// The objects that a command has touched, until they are settled.
#[derive(Default)]
pub(crate) struct Replay {
    work: BTreeMap<ObjectId, Work>,
    /// The queue of directory moves, once it has been read.
    moves: Option<Queue>,
    moves_stale: bool,
}

struct Work {
    /// The state after all entries held, unless it is stale.
    shown: Option<Object>,
    /// `None` if it has no tentative operations, so that `shown` is also its committed state.
    base: Option<Base>,
    had_base: bool,
    stale: bool,
}

/// Which of an object's two states an operation goes to.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Layer {
    Committed,
    Shown,
}

impl Replay {
    /// Adds a tentative entry at its place in timestamp order.
    pub fn add_tentative(&mut self, tree: &mut Tree, entry: &Entry) {
        for (index, op) in entry.ops.iter().enumerate() {
            let (id, context) = (op.seen.object, Context::new(entry, index, None));
            let (rank, pending) = (Rank::of(&context), (op.clone(), context));
            let work = self.work(tree, id);
            let base =
                work.base.get_or_insert_with(|| Base { object: work.shown.clone(), queue: Queue::default() });
            work.stale |= !base.queue.insert(tree.txn(), Line::Object(id), rank, &pending);
            if self.moves_directory(op) {
                self.moves_stale |= !self.moves(tree).insert(tree.txn(), Line::Moves, rank, &id);
                self.moves_stale |= self.work(tree, id).stale;
                self.work(tree, id).stale |= self.moves_stale;
            }
            if !self.work(tree, id).stale {
                self.redo(tree, op, &context);
            }
        }
    }

    /// Adds an entry at the end of the committed order, taking it out of the tentative one if it was there.
    pub fn commit(
        &mut self,
        tree: &mut Tree,
        entry: &Entry,
        csn: Csn,
        was_tentative: bool,
    ) -> Result<(), Inapplicable> {
        for (index, op) in entry.ops.iter().enumerate() {
            let (id, context) = (op.seen.object, Context::new(entry, index, Some(csn)));
            let rank = Rank::of(&context);
            self.work(tree, id);
            self.apply(tree, Layer::Committed, op, &context)?;

            if self.moves_directory(op) {
                let in_order = was_tentative && self.moves(tree).remove(tree.txn(), Line::Moves, rank);
                self.moves_stale |= !in_order;
            }
            let (is_move, moves_stale) = (self.moves_directory(op), self.moves_stale);
            let work = self.work(tree, id);
            let Some(base) = &mut work.base else { continue };
            let in_order = was_tentative && base.queue.remove(tree.txn(), Line::Object(id), rank);
            work.stale |= !in_order || is_move && moves_stale;
            let moved_differently = is_move && work.stale;
            if base.queue.is_empty() {
                (work.shown, work.stale) = (work.base.take().and_then(|base| base.object), false);
            } else if let Some(shown) = &mut work.shown {
                shown.mark_committed(&context.arrival);
            }
            self.moves_stale |= moved_differently;
        }
        Ok(())
    }

    /// Folds the stale objects again, and has the tree show the result.
    pub fn settle(&mut self, tree: &mut Tree) {
        let is_stale_directory = |work: &Work| work.stale && work.is_directory();
        let mut moved: Vec<ObjectId> = Vec::new();
        if self.moves_stale || self.work.values().any(is_stale_directory) {
            moved = self.moves(tree).read(tree.rows(), Line::Moves).collect();
            moved.sort();
            moved.dedup();
            if !self.moves_stale && !moved.iter().any(|id| self.work.get(id).is_some_and(|work| work.stale)) {
                moved.clear();
            }
        }
        let stale = self.work.iter().filter(|(id, work)| work.stale && moved.binary_search(id).is_err());
        for id in stale.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.fold(tree, &[id]);
        }
        self.fold(tree, &moved);

        let Self { work, moves, .. } = std::mem::take(self);
        if let Some(moves) = moves {
            tree.txn().put(Table::Meta, MOVES_KEY, &moves);
        }
        for (id, work) in work {
            match &work.base {
                Some(base) => tree.txn().put(Table::Bases, Key::of(id), base),
                None if work.had_base => tree.txn().delete(Table::Bases, Key::of(id)),
                None => {}
            }
            if let Some(object) = work.shown {
                tree.replace(id, object);
            }
        }
    }

    /// Rolls `objects` back to their bases, and redoes their tentative operations in one order.
    fn fold(&mut self, tree: &mut Tree, objects: &[ObjectId]) {
        let mut pending: Vec<(Op, Context)> = Vec::new();
        for id in objects {
            let work = self.work(tree, *id);
            let base = work.base.as_ref().expect("only an object with tentative operations is folded");
            (work.shown, work.stale) = (base.object.clone(), false);
            pending.extend(base.queue.read::<(Op, Context)>(tree.rows(), Line::Object(*id)));
        }
        pending.sort_by_key(|(_, context)| Rank::of(context));
        pending.iter().for_each(|(op, context)| self.redo(tree, op, context));
    }

    fn redo(&mut self, tree: &mut Tree, op: &Op, context: &Context) {
        let applied = self.apply(tree, Layer::Shown, op, context);
        debug_assert_eq!(applied, Ok(()), "all that an entry names is held, and sorts before it");
    }

    fn apply(
        &mut self,
        tree: &mut Tree,
        layer: Layer,
        op: &Op,
        context: &Context,
    ) -> Result<(), Inapplicable> {
        let mut work = self.work.remove(&op.seen.object).expect("an object is read before it is changed");
        let outcome =
            rules::apply(work.state(layer), op, context, &mut Around { tree, others: &self.work, layer });
        self.work.insert(op.seen.object, work);
        outcome.map(drop)
    }

    /// Whether `op`, whose object has been read, could close a cycle.
    fn moves_directory(&self, op: &Op) -> bool {
        matches!(&op.action, Action::Move { from, to, .. } if from != to)
            && self.work[&op.seen.object].is_directory()
    }

    fn work(&mut self, tree: &Tree, id: ObjectId) -> &mut Work {
        self.work.entry(id).or_insert_with(|| Work::load(tree, id))
    }

    fn moves(&mut self, tree: &Tree) -> &mut Queue {
        self.moves.get_or_insert_with(|| load(tree.rows(), Table::Meta, MOVES_KEY).unwrap_or_default())
    }
}

/// The state of an object after the committed entries alone.
pub(crate) fn committed_state(view: &View, rows: &dyn Rows, id: ObjectId) -> Option<Object> {
    Base::load(rows, id).map_or_else(|| view.object(id), |base| base.object)
}

impl Base {
    fn load(rows: &dyn Rows, id: ObjectId) -> Option<Self> {
        load(rows, Table::Bases, Key::of(id))
    }
}

impl Work {
    fn load(tree: &Tree, id: ObjectId) -> Self {
        let base = Base::load(tree.rows(), id);
        Self { shown: tree.view().object(id), had_base: base.is_some(), base, stale: false }
    }

    fn state(&mut self, layer: Layer) -> &mut Option<Object> {
        match &mut self.base {
            Some(base) if layer == Layer::Committed => &mut base.object,
            _ => &mut self.shown,
        }
    }

    fn parent(&self, layer: Layer) -> Option<ObjectId> {
        let base = self.base.as_ref().filter(|_| layer == Layer::Committed);
        base.map_or(&self.shown, |base| &base.object).as_ref().map(|object| object.trunk().place.parent)
    }

    fn is_directory(&self) -> bool {
        self.shown.as_ref().is_some_and(Object::is_directory)
    }
}

struct Around<'t, 'a> {
    tree: &'t mut Tree<'a>,
    others: &'t BTreeMap<ObjectId, Work>,
    layer: Layer,
}

impl Surroundings for Around<'_, '_> {
    fn old_version(&self, seen: Seen) -> Option<OldVersion> {
        self.tree.view().old_version(seen)
    }

    fn keep_old_version(&mut self, object: ObjectId, old: OldVersion) {
        self.tree.keep_old_version(object, &old);
    }

    fn parent_of(&self, directory: ObjectId) -> Option<ObjectId> {
        match self.others.get(&directory) {
            Some(work) => work.parent(self.layer),
            None => Work::load(self.tree, directory).parent(self.layer),
        }
    }
}
