//! Rollback and replay, one object at a time.
//!
//! An object's state is a fold of the operations that name it. So for each object with tentative
//! operations we keep its committed state, its [`base`], and the [`queue`] of those operations. Then:
//!
//! - an operation that sorts last is applied on top, and nothing is redone;
//! - an operation that commits from the front of its queue had that effect already, and is retired;
//! - a save that commutes with all that it passes, either way, is treated like those two;
//! - anything else makes the object *stale*: it is folded again from its base, once for the batch, and if possible only up to its [`tail`].
//!
//! Only the [`moves`] of directories depend on other objects, and may have to be folded together. All else
//! on a command's [`agenda`] can be done side by side.
//!
//! An entry whose bytes are late may be held, and its objects are then shown by a [`detour`] around it.
//!
//! Readers see only the result, since it is stored in one transaction. A [`fold`] that is too long
//! for one command is rehearsed beside what they see.

mod above;
mod adopter;
mod agenda;
mod base;
mod detour;
mod fold;
mod moves;
mod queue;
mod tail;

use foldhash::HashMap;
use hawser_model::{Action, ObjectId, Op, Seen};
use hawser_rules::{self as rules, Context, Inapplicable, Outcome, Surroundings};
use hawser_tree::storage::{Forked, Rows, Table};
use hawser_tree::{Object, OldVersion, Tree, View};

pub(crate) use adopter::{Adopter, Queued, TakenBack};
pub(crate) use agenda::{Agenda, Expect};
use base::Base;
use detour::Admitted;
use fold::Fold;
pub(crate) use fold::{Effort, Unfinished};
use moves::Moves;
use queue::{Line, Rank};
use tail::Tail;

use crate::log::former::Former;
use crate::sum::{Addend, Sum};

/// The objects that a command has touched, until they are shown.
#[derive(Default)]
pub(crate) struct Replay {
    work: HashMap<ObjectId, Work>,
    moves: Moves,
    /// Less the old committed state of each object that a commit has touched.
    sum: Sum,
}

#[derive(Default)]
struct Work {
    /// The state after all entries held, unless it is stale.
    shown: Option<Object>,
    /// `None` if it has no tentative operations, so that `shown` is also its committed state.
    base: Option<Base>,
    had_base: bool,
    admitted: Admitted,
    /// It has not only been read.
    changed: bool,
    /// A commit has touched it.
    is_committed: bool,
    stale: bool,
    fold: Option<Box<Fold>>,
}

/// Which of an object's states an operation goes to.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Layer {
    Committed,
    Shown,
    /// Its fold, by itself. A directory that has tentative moves cannot be read:
    /// its place at that point is not known, and its present one may even be part of a cycle.
    Alone,
    /// Its fold, in step with those of all directories that have tentative moves.
    Joint,
}

/// What applying an operation came to.
struct Step {
    outcome: Outcome,
    /// The branch that it named.
    branch: usize,
    /// How many branches there are.
    branches: usize,
    /// The directories whose places it read.
    walked: Vec<ObjectId>,
}

impl Replay {
    /// Adds a tentative operation at its place in timestamp order.
    fn add_tentative(&mut self, tree: &mut Tree, op: &Op, context: &Context) {
        let (id, rank) = (op.seen.object, Rank::of(context));
        let work = self.work.entry(id).or_insert_with(|| Work::load(tree, id));
        work.changed = true;
        let is_move = work.is_moved_by(op);
        let base = work.base.get_or_insert_with(|| Base::new(work.shown.clone(), op));
        let is_last = base.queue.insert(tree.txn(), Line::Object(id), rank, &(op, context));
        work.stale |= !is_last && !base.marks.allow_on_top(work.shown.as_ref(), op, &context.arrival);
        if is_move {
            base.moves += 1;
            work.stale |= !self.moves.insert(tree, rank, id);
        }
        let tail = base.marks.tail.take();
        base.marks.tail = match (work.stale, is_last) {
            (true, _) => tail.filter(|it| is_last || it.follows(rank)),
            (false, true) => {
                Tail::with(tail, &tree.view(), (work.shown.as_ref(), base.queue.length() - 1), (op, context))
            }
            (false, false) => None,
        };
        work.follow(tree, op, context, is_last);
        if work.stale {
            self.note_stale(id);
        } else {
            self.apply_on_top(tree, op, context);
        }
    }

    /// Adds an operation at the end of the committed order, taking it out of the tentative one if it was there.
    fn commit(
        &mut self,
        tree: &mut Tree,
        op: &Op,
        context: &Context,
        was_tentative: bool,
    ) -> Result<(), Inapplicable> {
        let id = op.seen.object;
        let work = self.work.entry(id).or_insert_with(|| Work::load(tree, id));
        work.changed = true;
        if !std::mem::replace(&mut work.is_committed, true) {
            self.sum.subtract(Addend::object(id, work.committed()));
        }
        work.note_commit(tree, op, context);
        if work.is_moved_by(op) {
            self.moves.note_passed(work.first_parent().into_iter().chain(above::targets_of(op)));
        }
        // The primary's word on bytes is in nothing that is shown, so its place in the order does not matter there.
        if !was_tentative && op.action != Action::Stored {
            work.follow(tree, op, context, work.base.is_none());
        }
        let step = self.apply(tree, Layer::Committed, op, context)?;
        if let (Action::Replace { replaced, .. }, Outcome::ReplaceMetMove) = (&op.action, step.outcome) {
            tree.note_skipped_replacement(*replaced, context.arrival);
        }
        let work = self.work.get_mut(&id).expect("just read");
        let is_move = work.is_moved_by(op);
        match &mut work.base {
            Some(base) if was_tentative => {
                let may_overtake = base.marks.allow_to_overtake(op, &context.arrival, &step);
                // It had no effect while it was tentative.
                work.stale |= op.action == Action::Forget;
                self.retire(tree, op, context, is_move, may_overtake);
            }
            Some(base) if !work.stale && base.marks.commutes_with(op, &step) => {
                base.marks.tail = base.marks.tail.take().and_then(|it| it.after(&tree.view(), (op, context)));
                self.apply(tree, Layer::Shown, op, context)?;
            }
            Some(_) => self.note_stale(id),
            None => {}
        }
        if is_move && !was_tentative {
            self.moves.disturb(id);
        }
        Ok(())
    }

    /// Takes an operation that has just been applied to its object's base out of the queues.
    fn retire(&mut self, tree: &mut Tree, op: &Op, context: &Context, is_move: bool, may_overtake: bool) {
        let id = op.seen.object;
        let (work, rank) = (self.work.get_mut(&id).expect("just read"), Rank::of(context));
        let base = work.base.as_mut().expect("it has a tentative operation");
        let was_first = base.queue.remove(tree.txn(), Line::Object(id), rank);
        work.stale |= !was_first && !may_overtake;
        let tail = base.marks.tail.take();
        base.marks.tail = tail.and_then(|it| it.without(&tree.view(), (op, context), was_first));
        work.admitted.mark_committed(&context.arrival);
        if work.stale || !was_first {
            work.admitted.disturb();
        }
        if is_move {
            base.moves -= 1;
            work.stale |= !self.moves.remove(tree, rank);
        }
        if work.stale && (is_move || base.moves > 0) {
            self.moves.disturb(id);
        }
        if base.queue.is_empty() {
            (work.shown, work.stale) = (work.base.take().and_then(|base| base.object), false);
        } else if let Some(shown) = &mut work.shown {
            shown.mark_committed(&context.arrival);
        }
    }

    fn note_stale(&mut self, id: ObjectId) {
        let work = self.work.get_mut(&id).expect("just read");
        work.stale = true;
        if work.has_moves() {
            self.moves.disturb(id);
        }
    }

    /// Has the tree show the result. Stale objects must have been folded.
    /// Returns the change in the committed state.
    fn show(self, tree: &mut Tree) -> Sum {
        let Self { work, moves, mut sum } = self;
        moves.finish(tree);
        let mut work: Vec<_> = work.into_iter().filter(|(_, work)| work.changed).collect();
        work.sort_by_cached_key(|(id, _)| *id);
        let admitted = Vec::from_iter(work.iter_mut().map(|(id, work)| {
            assert!(!work.stale, "{id} has not been folded");
            work.take_admitted(tree, *id).map(|object| tree.view().admitted_as(*id, object))
        }));
        for ((id, work), admitted) in work.into_iter().zip(admitted) {
            if work.had_base || work.base.is_some() {
                let after = work.base.iter().flat_map(|base| &base.object).any(Object::has_forked);
                let forked = Forked { before: work.had_base, after };
                tree.txn().set_object_row(Table::Bases, id, work.base.as_ref(), forked);
            }
            sum.add(Addend::object(id, work.committed().filter(|_| work.is_committed)));
            tree.replace(id, work.shown, admitted, work.base.is_some());
        }
        sum
    }

    fn apply_on_top(&mut self, tree: &mut Tree, op: &Op, context: &Context) {
        let step = self.apply(tree, Layer::Shown, op, context).expect("all that it names sorts before it");
        let base = self.work.get_mut(&op.seen.object).and_then(|work| work.base.as_mut());
        base.expect("it has a tentative operation").marks.note(op, &context.arrival, &step);
        self.moves.cross(tree, &step.walked);
    }

    fn apply(
        &mut self,
        tree: &mut Tree,
        layer: Layer,
        op: &Op,
        context: &Context,
    ) -> Result<Step, Inapplicable> {
        let mut state = self.state(op.seen.object, layer).take();
        let forked = state.as_ref().filter(|object| object.branches.len() > 1);
        let branch = forked
            .and_then(|object| match tree.view().find(object, op.seen) {
                Some(found) => Some(found.branch),
                None => object.fork_from(context.fork?),
            })
            .unwrap_or(0);
        let is_repeat = layer == Layer::Shown && context.arrival.csn.is_some();
        let former = Former::of(tree, state.as_ref().filter(|_| !is_repeat), op);
        let mut around = Around { tree, replay: self, layer, is_repeat, walked: Vec::new() };
        let outcome = rules::apply(&mut state, op, context, &mut around);
        let walked = around.walked;
        if let Some(former) = former {
            former.store(tree, state.as_ref(), op, &context.arrival);
        }
        let branches = state.as_ref().map_or(0, |object| object.branches.len());
        *self.state(op.seen.object, layer) = state;
        Ok(Step { outcome: outcome?, branch, branches, walked })
    }

    fn state(&mut self, id: ObjectId, layer: Layer) -> &mut Option<Object> {
        let work = self.work.get_mut(&id).expect("an object is read before it is changed");
        match (layer, &mut work.base, &mut work.fold) {
            (Layer::Committed, Some(base), _) => &mut base.object,
            (Layer::Alone | Layer::Joint, _, Some(fold)) => fold.object(),
            _ => &mut work.shown,
        }
    }

    /// Looks at an object without taking it into the work.
    fn inspect<T>(&self, tree: &Tree, id: ObjectId, look: impl FnOnce(&Work) -> T) -> T {
        match self.work.get(&id) {
            Some(work) => look(work),
            None => look(&Work::load(tree, id)),
        }
    }
}

/// The state of an object after the committed entries alone.
pub(crate) fn committed_state(view: &View, rows: &dyn Rows, id: ObjectId) -> Option<Object> {
    Base::load(rows, id).map_or_else(|| view.object(id), |base| base.object)
}

impl Work {
    fn load(tree: &Tree, id: ObjectId) -> Self {
        let (shown, tentative, admitted) = tree.view().states_of(id);
        let base = tentative.then(|| Base::load(tree.rows(), id).expect("what is tentative has a base"));
        Self {
            shown,
            had_base: tentative,
            admitted: Admitted::new(admitted),
            base,
            changed: false,
            is_committed: false,
            stale: false,
            fold: None,
        }
    }

    fn committed(&self) -> Option<&Object> {
        self.base.as_ref().map_or(self.shown.as_ref(), |base| base.object.as_ref())
    }

    /// A directory's parent before any tentative move.
    fn first_parent(&self) -> Option<ObjectId> {
        match &self.base {
            Some(base) => base.parent(),
            None => self.shown.as_ref().map(|object| object.trunk().place.parent),
        }
    }

    /// Whether `op` moves this, and so could close a cycle.
    fn is_moved_by(&self, op: &Op) -> bool {
        let may_move = match &op.action {
            Action::Move { from, to, .. } => from != to,
            other => matches!(other, Action::Guard { .. }),
        };
        may_move && self.shown.as_ref().is_some_and(Object::is_directory)
    }

    fn has_moves(&self) -> bool {
        self.base.as_ref().is_some_and(|base| base.moves > 0)
    }
}

struct Around<'t, 'a> {
    tree: &'t mut Tree<'a>,
    replay: &'t Replay,
    layer: Layer,
    /// A commit is being applied again, on top of tentative operations. Its old versions stay as the commit left them.
    is_repeat: bool,
    walked: Vec<ObjectId>,
}

impl Surroundings for Around<'_, '_> {
    fn old_version(&self, seen: Seen) -> Option<OldVersion> {
        self.tree.view().old_version(seen)
    }

    fn keep_old_version(&mut self, object: ObjectId, old: OldVersion) {
        if !self.is_repeat {
            self.tree.keep_old_version(object, &old);
        }
    }

    fn forget_old_version(&mut self, seen: Seen) {
        self.tree.forget_old_version(seen);
        self.tree.forget_unread(seen);
    }

    fn parent_of(&mut self, directory: ObjectId) -> Option<ObjectId> {
        self.walked.push(directory);
        self.replay.inspect(self.tree, directory, |work| match (self.layer, &work.base) {
            (Layer::Shown, _) | (_, None) => work.shown.as_ref().map(|object| object.trunk().place.parent),
            (Layer::Alone, _) if work.has_moves() => None,
            (Layer::Joint, Some(base)) if work.has_moves() => {
                work.folded_parent(self.tree, directory).or(base.parent())
            }
            (Layer::Committed, Some(base)) if base.object.is_none() => None,
            (_, Some(base)) => base.parent(),
        })
    }
}
