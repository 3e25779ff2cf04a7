//! Redoing the tentative operations of stale objects from their bases.
//!
//! One command may redo only so many. If that is not enough, the folds run again as a
//! [`crate::rehearsal`], where each leaves its progress in `Table::Folds` for the next command.

use std::collections::{BTreeSet, VecDeque};

use hawser_model::{Lamport, ObjectId, Op};
use hawser_rules::Context;
use hawser_tree::storage::{Key, Table, load};
use hawser_tree::{Object, Tree};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::above::Above;
use super::base::{Base, Marks};
use super::queue::{Line, Rank};
use super::tail::Tail;
use super::{Layer, Replay, Work};

/// The row of `Table::Folds` that has the [`Joint`] fold. No object's key is so short.
const JOINT_KEY: &[u8] = b"joint";

/// How many operations of a queue are read at a time.
const READ_AHEAD: usize = 128;

/// A command may spend so many times its effort on the directories [`Above`] its own, for each of which it reads a few.
const EFFORTS_FOR_ABOVE: u64 = 4;

/// What one command may spend on folds.
#[derive(Clone, Copy)]
pub(crate) struct Effort {
    /// How many more operations it may redo.
    pub operations: u64,
    /// In a rehearsal, the greatest timestamp held without its batch. Local entries may yet come
    /// anywhere after this, so progress is kept only up to here. What lies beyond is in the batch.
    pub horizon: Option<Lamport>,
}

/// The effort was not enough. Of what the command has changed, only a rehearsal's rows may be kept.
pub(crate) struct Unfinished;

enum Halt {
    Unfinished,
    /// A directory that was folded alone has read one that has moves of its own.
    Entangled,
}

/// One object's fold.
pub(super) struct Fold {
    progress: Progress,
    ahead: VecDeque<(Op, Context)>,
    /// It is ahead of its row in `Table::Folds`, and has not passed the horizon.
    unsaved: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    object: Option<Object>,
    marks: Marks,
    /// The last operation redone, how many have been, and how many of those moved a directory.
    last: Option<Rank>,
    operations: u64,
    moves: u64,
    /// It is part of the [`Joint`] fold.
    joint: bool,
}

/// The fold of all directories with tentative moves, in the order of those moves.
#[derive(Default, Serialize, Deserialize)]
struct Joint {
    /// The last move redone.
    last: Option<Rank>,
    /// The directories that have come out otherwise than they are shown, or may yet.
    changed: BTreeSet<ObjectId>,
}

impl Replay {
    /// Folds the stale objects again, none of which is a directory.
    pub(super) fn fold_files(&mut self, tree: &mut Tree, mut effort: Effort) -> Result<(), Unfinished> {
        effort.begin(tree);
        let outcome = self.fold_alone(tree, &self.stale(), &mut effort);
        self.end_folds(tree, outcome)
    }

    /// Folds the stale objects again, and the directories that depend on them. That ends any rehearsal.
    pub(super) fn fold(&mut self, tree: &mut Tree, mut effort: Effort) -> Result<(), Unfinished> {
        effort.begin(tree);
        let (moved, unmoved): (Vec<_>, Vec<_>) =
            self.stale().into_iter().partition(|id| self.work[id].has_moves());
        let mut joint: Option<Joint> = saved(tree, JOINT_KEY);
        let limit = effort.operations.saturating_mul(EFFORTS_FOR_ABOVE);

        let mut outcome = self.fold_alone(tree, &unmoved, &mut effort);
        if outcome.is_ok() {
            // Most moved directories have nothing to do with each other, which shows as they are folded.
            let apart = joint.is_none() && !self.moves.disturbs_others(tree);
            outcome = if apart { self.fold_alone(tree, &moved, &mut effort) } else { Err(Halt::Entangled) };
        }
        if let Err(Halt::Entangled) = outcome {
            self.work.values_mut().filter(|work| work.has_moves()).for_each(|work| work.fold = None);
            // Between a rehearsal's slices, local moves may put other directories above these.
            let above = effort.horizon.is_none().then(|| self.above_disturbed(tree, limit)).flatten();
            outcome = match above {
                Some(above) => self.fold_above(tree, above),
                None => self.fold_jointly(tree, joint.get_or_insert_default(), &mut effort),
            };
        }

        if outcome.is_err() {
            joint.inspect(|joint| tree.txn().put(Table::Folds, JOINT_KEY, joint));
        } else if tree.is_rehearsing() {
            tree.end_rehearsal();
        }
        self.end_folds(tree, outcome)
    }

    fn stale(&self) -> Vec<ObjectId> {
        sorted(self.work.iter().filter(|(_, work)| work.stale).map(|(id, _)| *id))
    }

    fn end_folds(&mut self, tree: &mut Tree, outcome: Result<(), Halt>) -> Result<(), Unfinished> {
        // Even folds that have ended leave their progress, since another part of the command may not have.
        if tree.is_rehearsing() {
            for (id, work) in &mut self.work {
                work.fold.iter_mut().for_each(|fold| fold.save(tree, *id));
            }
        }
        outcome.map_err(|_| Unfinished)?;
        for work in self.work.values_mut() {
            if let (Some(fold), Some(base)) = (work.fold.take(), &mut work.base) {
                let progress = fold.progress;
                (work.shown, work.stale, base.marks) = (progress.object, false, progress.marks);
            }
        }
        Ok(())
    }

    fn fold_alone(&mut self, tree: &mut Tree, objects: &[ObjectId], effort: &mut Effort) -> Result<(), Halt> {
        objects.iter().try_for_each(|id| self.advance(tree, *id, Layer::Alone, None, effort))
    }

    fn fold_above(&mut self, tree: &mut Tree, Above { directories, moves }: Above) -> Result<(), Halt> {
        // Moves that are not redone may now read any of these.
        self.moves.cross(tree, &Vec::from_iter(directories));
        let effort = &mut Effort { operations: u64::MAX, horizon: None };
        moves.iter().try_for_each(|&(rank, id)| self.advance(tree, id, Layer::Joint, Some(rank), effort))?;
        moves.iter().try_for_each(|&(_, id)| self.advance(tree, id, Layer::Joint, None, effort))
    }

    fn fold_jointly(&mut self, tree: &mut Tree, joint: &mut Joint, effort: &mut Effort) -> Result<(), Halt> {
        let mut last = joint.last;
        loop {
            let moves = self.moves.after(tree, last, READ_AHEAD);
            for &(rank, id) in &moves {
                self.advance(tree, id, Layer::Joint, Some(rank), effort)?;
                let work = &self.work[&id];
                if work.folded().moves == work.queued().moves {
                    self.advance(tree, id, Layer::Joint, None, effort)?;
                    let work = &self.work[&id];
                    // If it is as shown, it stays so: only a move can tell the two apart, and is redone here.
                    joint.changed.extend((work.folded().object != work.shown).then_some(id));
                }
                last = Some(rank);
                joint.last = if effort.can_keep(rank) { last } else { joint.last };
            }
            if moves.len() < READ_AHEAD {
                break;
            }
        }
        let touched = self.work.iter().filter(|(_, work)| work.has_moves()).map(|(id, _)| *id);
        let all: Vec<ObjectId> = sorted(touched.chain(joint.changed.iter().copied()));
        all.into_iter().try_for_each(|id| self.advance(tree, id, Layer::Joint, None, effort))
    }

    /// Takes an object's fold as far as the operation at `end`, or to the end of its queue.
    fn advance(
        &mut self,
        tree: &mut Tree,
        id: ObjectId,
        layer: Layer,
        end: Option<Rank>,
        effort: &mut Effort,
    ) -> Result<(), Halt> {
        loop {
            let work = self.work.entry(id).or_insert_with(|| Work::load(tree, id));
            work.changed = true;
            let base = work.base.as_ref().expect("only an object with tentative operations is folded");
            let fold = work.fold.get_or_insert_with(|| Box::new(Fold::resume(tree, id, base, layer)));
            let Some((op, context)) = fold.next(tree, id, base, end) else { return Ok(()) };
            let rank = Rank::of(&context);
            // A rehearsal keeps its progress, and not the rows that its batch has written for the tail.
            if effort.horizon.is_none() && fold.skip_tail(base, work.shown.as_ref(), rank) {
                continue;
            }
            if effort.can_keep(rank) {
                effort.operations = effort.operations.checked_sub(1).ok_or(Halt::Unfinished)?;
            } else {
                fold.save(tree, id);
            }
            let Progress { object, marks, operations, .. } = &mut fold.progress;
            marks.tail =
                Tail::with(marks.tail.take(), &tree.view(), (object.as_ref(), *operations), (&op, &context));
            let is_move = work.is_moved_by(&op);
            // All that an operation names sorts before it, so it fails only for a place that it may not read.
            let step = self.apply(tree, layer, &op, &context);
            let step = step.map_err(|_| Halt::Entangled)?;
            self.moves.cross(tree, &step.walked);

            let fold = self.work.get_mut(&id).and_then(|work| work.fold.as_mut()).expect("just begun");
            fold.progress.marks.note(&op, &context.arrival, &step);
            fold.progress.last = Some(rank);
            fold.progress.operations += 1;
            fold.progress.moves += u64::from(is_move);
            fold.unsaved = effort.horizon.is_some() && effort.can_keep(rank);
        }
    }
}

impl Effort {
    fn begin(&self, tree: &mut Tree) {
        self.horizon.inspect(|_| tree.begin_rehearsal());
    }

    fn can_keep(&self, rank: Rank) -> bool {
        self.horizon.is_none_or(|horizon| rank.lamport() <= horizon)
    }
}

impl Work {
    fn folded(&self) -> &Progress {
        &self.fold.as_ref().expect("it is being folded").progress
    }

    fn queued(&self) -> &Base {
        self.base.as_ref().expect("it has tentative operations")
    }

    /// A directory's parent at the point that the joint fold has reached, if it has been redone at all.
    pub(super) fn folded_parent(&self, tree: &Tree, id: ObjectId) -> Option<ObjectId> {
        let parent = |progress: &Progress| Some(progress.object.as_ref()?.trunk().place.parent);
        match &self.fold {
            Some(fold) => parent(&fold.progress),
            None => parent(&Progress::load(tree, id, Layer::Joint)?),
        }
    }
}

impl Fold {
    pub fn object(&mut self) -> &mut Option<Object> {
        &mut self.progress.object
    }

    fn resume(tree: &Tree, id: ObjectId, base: &Base, layer: Layer) -> Self {
        let begin =
            || Progress { object: base.object.clone(), joint: layer == Layer::Joint, ..Progress::default() };
        let progress = Progress::load(tree, id, layer).unwrap_or_else(begin);
        Self { progress, ahead: VecDeque::new(), unsaved: false }
    }

    fn next(&mut self, tree: &Tree, id: ObjectId, base: &Base, end: Option<Rank>) -> Option<(Op, Context)> {
        let left = base.queue.length() - self.progress.operations;
        if let Some((table, key)) =
            base.queue.only_row(Line::Object(id)).filter(|_| self.ahead.is_empty() && left > 0)
        {
            self.ahead.extend(load::<(Op, Context)>(tree.rows(), table, key));
        } else if self.ahead.is_empty() && left > 0 {
            let rest = base.queue.after(tree.rows(), Line::Object(id), self.progress.last);
            self.ahead.extend(rest.take(READ_AHEAD.min(left as usize)));
        }
        self.ahead.pop_front_if(|(_, context)| end.is_none_or(|end| Rank::of(context) <= end))
    }

    /// Goes past the queue's tail, if that begins at `next` and would come out as it is `shown`.
    fn skip_tail(&mut self, base: &Base, shown: Option<&Object>, next: Rank) -> bool {
        let Progress { object, marks, last, operations, .. } = &mut self.progress;
        let (Some(tail), Some(folded), Some(shown)) = (&base.marks.tail, object, shown) else { return false };
        if !tail.is_as_before(folded, *last, next) {
            return false;
        }
        let (end, length) = tail.skip(folded, &mut marks.tail, shown);
        marks.note_skipped(&base.marks, tail);
        (*last, *operations) = (Some(end), *operations + length);
        self.ahead.clear();
        true
    }

    fn save(&mut self, tree: &mut Tree, id: ObjectId) {
        if std::mem::take(&mut self.unsaved) {
            tree.txn().put(Table::Folds, Key::of(id), &self.progress);
        }
    }
}

impl Progress {
    fn load(tree: &Tree, id: ObjectId, layer: Layer) -> Option<Self> {
        saved(tree, Key::of(id)).filter(|saved: &Self| saved.joint == (layer == Layer::Joint))
    }
}

/// What an earlier slice has left.
fn saved<T: DeserializeOwned>(tree: &Tree, key: impl AsRef<[u8]>) -> Option<T> {
    tree.is_rehearsing().then(|| load(tree.rows(), Table::Folds, key))?
}

/// Every node must spend its effort on the same objects, and a hash table's order is its own.
fn sorted(objects: impl Iterator<Item = ObjectId>) -> Vec<ObjectId> {
    let mut objects: Vec<_> = objects.collect();
    objects.sort_unstable();
    objects
}
