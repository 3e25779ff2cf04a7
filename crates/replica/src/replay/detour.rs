//! What is shown of an object while some of its moves or removals are [held](hawser_tree::View::is_held).
//!
//! Invariant: that is the fold of all its other operations, in their order. Saves are always among those, so it has the
//! same versions on the same branches as the object itself, and differs only in where they are and which are deleted.
//!
//! From the first held operation that commits, the committed ones are kept as a *detour*, with the state before them.
//! The tentative ones are in the object's queue in any case.

use hawser_model::{Action, EntryRef, Lamport, ObjectId, Op, Seen};
use hawser_rules::{self as rules, Arrival, Context, Surroundings};
use hawser_tree::storage::{Key, Table, load};
use hawser_tree::{Branch, Object, OldVersion, Tree, View};
use serde::{Deserialize, Serialize};

use super::queue::Line;
use super::{Replay, Work};

/// This begins the rows of `Table::Locked` that have the detours. Each operation's row follows that of its own.
const ROW: &[u8] = b"O";

/// A directory that is about to go ranks after any that has come to its name. A draft's timestamp is later still.
const LEAVING: Lamport = Lamport(u64::MAX - 1);

#[derive(Serialize, Deserialize)]
struct Detour {
    /// The committed state before the first of the operations.
    start: Option<Object>,
    /// Their numbers.
    operations: std::ops::Range<u64>,
}

/// One of a detour's operations, with the superseded version that it named. That may be forgotten later.
type Committed = (Op, Context, Option<OldVersion>);

/// What one command knows of the state that is shown.
#[derive(Default)]
pub(super) struct Admitted {
    /// `None` if none of its operations is held.
    object: Option<Object>,
    /// It must be folded again.
    is_stale: bool,
}

impl Admitted {
    pub fn new(object: Option<Object>) -> Self {
        Self { object, is_stale: false }
    }

    /// The order of its operations has changed.
    pub fn disturb(&mut self) {
        self.is_stale |= self.object.is_some();
    }

    /// The first of its tentative operations has been committed.
    pub fn mark_committed(&mut self, entry: &Arrival) {
        self.object.iter_mut().for_each(|object| object.mark_committed(entry));
    }

    fn is_apart(&self) -> bool {
        self.object.is_some() || self.is_stale
    }
}

impl Work {
    /// Call it before `op` is added to those of the object. It `is_last` if it sorts after all the others.
    pub(super) fn follow(&mut self, tree: &Tree, op: &Op, context: &Context, is_last: bool) {
        let (view, admitted) = (tree.view(), &mut self.admitted);
        let is_held = is_held(&view, op, context, admitted.is_apart());
        if !is_held && !admitted.is_apart() {
            return;
        }
        admitted.is_stale |= !is_last || self.stale || self.shown.as_ref().is_none_or(Object::is_directory);
        if admitted.is_stale {
        } else if is_held {
            admitted.object = admitted.object.take().or_else(|| self.shown.clone());
        } else {
            _ = rules::apply(&mut admitted.object, op, context, &mut Unchanging(view.old_version(op.seen)));
        }
    }

    /// Call it before `op` is applied to the committed state.
    pub(super) fn note_commit(&mut self, tree: &mut Tree, op: &Op, context: &Context) {
        let id = op.seen.object;
        // Only a site that has been restored can hold a delete until the fleet forgets the file. That may end a branch.
        // So may the forgetting of an old version, whose record has kept a branch that was due.
        let may_end = |it: &Branch| {
            it.head.id == op.seen.version
                || it.removal().is_some_and(|removal| removal.forgotten)
                    && tree.view().old_version(op.seen).is_some()
        };
        if op.action == Action::Forget
            && self.admitted.is_apart()
            && self.committed().is_some_and(|it| it.branches.iter().any(may_end))
        {
            self.admitted.is_stale = true;
            return end(tree, id);
        }
        let earlier = self.admitted.is_apart().then(|| load(tree.rows(), Table::Locked, key(id))).flatten();
        let begin = || Detour { start: self.committed().cloned(), operations: 0..0 };
        let Some(mut detour) = earlier.or_else(|| is_held(&tree.view(), op, context, false).then(begin))
        else {
            return;
        };
        let row = (op, context, tree.view().old_version(op.seen));
        tree.txn().put(Table::Locked, key(id).number(detour.operations.end), &row);
        detour.operations.end += 1;
        tree.txn().put(Table::Locked, key(id), &detour);
    }

    /// The state to show, if it is not the object's own. That must have been folded.
    pub(super) fn take_admitted(&mut self, tree: &mut Tree, id: ObjectId) -> Option<Object> {
        let Admitted { mut object, is_stale } = std::mem::take(&mut self.admitted);
        if object.is_none() && !is_stale {
            return None;
        }
        if is_stale || self.shown.as_ref().is_some_and(Object::is_directory) {
            object = self.fold_admitted(tree, id);
        }
        let heads = |object: &Object| Vec::from_iter(object.branches.iter().map(|it| (it.head.id, it.fork)));
        debug_assert!(
            object.is_none() || self.shown.as_ref().map(heads) == object.as_ref().map(heads),
            "{id}"
        );
        if object.is_none() {
            end(tree, id);
        }
        object
    }

    fn fold_admitted(&self, tree: &mut Tree, id: ObjectId) -> Option<Object> {
        let detour = shorten(tree, id);
        let (view, rows) = (tree.view(), tree.rows());
        let committed =
            detour.iter().flat_map(|it| it.operations.clone()).map(|number| operation(tree, id, number));
        let queue = self.base.iter().map(|base| base.queue);
        let tentative =
            queue.flat_map(|it| it.after(rows, Line::Object(id), None).take(it.length() as usize));
        let operations = committed.chain(tentative.map(|(op, context): (Op, _)| {
            let old = view.old_version(op.seen);
            (op, context, old)
        }));
        if let Some(directory) = self.shown.as_ref().filter(|it| it.is_directory()) {
            return unless_removed_early(&view, directory, operations);
        }
        let mut object = detour.as_ref().map_or(self.committed(), |it| it.start.as_ref()).cloned();
        let mut is_apart = false;
        for (op, context, old) in operations {
            match is_held(&view, &op, &context, is_apart) {
                true => is_apart = true,
                false => _ = rules::apply(&mut object, &op, &context, &mut Unchanging(old)),
            }
        }
        object.filter(|_| is_apart)
    }
}

impl Replay {
    /// Shows the moves and removals of `objects` that have been admitted.
    pub(crate) fn show_admitted(tree: &mut Tree, objects: impl IntoIterator<Item = ObjectId>) {
        let mut replay = Self::default();
        for id in objects {
            let mut work = Work::load(tree, id);
            work.admitted.disturb();
            work.changed = work.admitted.is_apart();
            replay.work.insert(id, work);
        }
        replay.show(tree);
    }
}

/// Whether an operation is left out. A guard is only if the object `is_apart`: it would else redo the move before it.
fn is_held(view: &View, op: &Op, Context { arrival, .. }: &Context, is_apart: bool) -> bool {
    let may_wait = match op.action {
        Action::Move { .. } | Action::Delete { .. } | Action::Absorb => true,
        Action::Guard { .. } => is_apart,
        _ => false,
    };
    may_wait && view.is_held(EntryRef { lamport: arrival.lamport, origin: arrival.origin })
}

/// A directory moves at once, or it could come to be inside itself. It stays only while the removal that took it is held,
/// and nobody else has removed it since. In a unit it does not while its making is held too.
fn unless_removed_early(
    view: &View,
    directory: &Object,
    operations: impl Iterator<Item = Committed>,
) -> Option<Object> {
    let (removal, mut is_apart, mut stays) = (directory.trunk().removal(), false, false);
    for (op, context, _) in operations.filter(|(op, ..)| matches!(op.action, Action::Delete { .. })) {
        let (Arrival { lamport, by, .. }, is_held) = (context.arrival, is_held(view, &op, &context, false));
        is_apart |= is_held;
        stays =
            is_held && (stays || removal.is_some_and(|it| (it.lamport, it.by.site) == (lamport, by.site)));
    }
    let mut object = directory.clone();
    if stays && !view.is_held_in_unit(directory.trunk().head.entry()) {
        let branch = &mut object.branches[0];
        branch.undelete();
        branch.arrival = Arrival {
            csn: None,
            lamport: LEAVING,
            origin: ObjectId::ROOT.0.origin,
            index: 0,
            ..branch.arrival
        };
    }
    is_apart.then_some(object)
}

/// Takes the operations that are no longer held off the front of a detour, and returns what is left of it.
fn shorten(tree: &mut Tree, id: ObjectId) -> Option<Detour> {
    let mut detour: Detour = load(tree.rows(), Table::Locked, key(id))?;
    for number in detour.operations.clone() {
        let (view, (op, context, old)) = (tree.view(), operation(tree, id, number));
        if is_held(&view, &op, &context, false) {
            tree.txn().put(Table::Locked, key(id), &detour);
            return Some(detour);
        }
        _ = rules::apply(&mut detour.start, &op, &context, &mut Unchanging(old));
        tree.txn().delete(Table::Locked, key(id).number(number));
        detour.operations.start += 1;
    }
    tree.txn().delete(Table::Locked, key(id));
    None
}

fn end(tree: &mut Tree, id: ObjectId) {
    if let Some(Detour { operations, .. }) = load(tree.rows(), Table::Locked, key(id)) {
        operations.for_each(|number| tree.txn().delete(Table::Locked, key(id).number(number)));
        tree.txn().delete(Table::Locked, key(id));
    }
}

fn operation(tree: &Tree, id: ObjectId, number: u64) -> Committed {
    load(tree.rows(), Table::Locked, key(id).number(number)).expect("a detour has all its operations")
}

fn key(id: ObjectId) -> Key {
    Key::new().bytes(ROW).version(id.0)
}

/// The old version that an operation names. Those are the object's own, and this fold leaves them alone.
pub(super) struct Unchanging(pub Option<OldVersion>);

impl Surroundings for Unchanging {
    fn old_version(&self, _: Seen) -> Option<OldVersion> {
        self.0.clone()
    }

    fn keep_old_version(&mut self, _: ObjectId, _: OldVersion) {}

    fn forget_old_version(&mut self, _: Seen) {}

    /// No directory is shown where this fold has it.
    fn parent_of(&mut self, _: ObjectId) -> Option<ObjectId> {
        Some(ObjectId::ROOT)
    }
}
