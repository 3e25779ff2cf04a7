//! What the entries of one command ask of objects, and sharing that out among threads.
//!
//! An operation on a file reads no other object. So the logs are extended first, without looking at any,
//! and the files are then replayed in independent *parts*. Directories, whose moves read each other,
//! come last and in log order. How the work is cut depends on the command alone, never on the machine.

use hawser_model::{Action, Csn, Entry, EntryId, Lamport, ObjectId, Op, Seen};
use hawser_rules::{Context, Inapplicable};
use hawser_tree::{Tree, Version, part_size};

use super::{Effort, Replay, Unfinished, Work};
use crate::{BatchError, Sum};

/// About two to an operation.
const LEAST_PART_ITEMS: usize = 32;

/// In log order.
#[derive(Default)]
pub(crate) struct Agenda(Vec<Item>);

struct Item {
    entry: EntryId,
    object: ObjectId,
    task: Task,
}

enum Task {
    /// With whether the version may have been forgotten, as far as its id tells.
    Check(Seen, Expect, bool),
    Add(Op, Context),
    Commit {
        op: Op,
        context: Context,
        was_tentative: bool,
    },
}

/// What an entry takes for granted about a version.
#[derive(Clone, Copy)]
pub(crate) enum Expect {
    /// Nothing has made it.
    New,
    /// An entry before this timestamp made it, and if it matters, as a directory or not.
    Before(Lamport, Option<bool>),
}

/// What became of one part.
struct Replayed {
    /// The items that it has left, by their places in the agenda.
    on_directories: Vec<usize>,
    folded: Result<Sum, Unfinished>,
}

/// The place of an item in the agenda, and what is wrong with it.
type Fault = (usize, Inapplicable);

impl Expect {
    /// `found` says whether the version is a directory, and gives the timestamp of its entry.
    pub fn check(self, found: Option<(bool, Lamport)>) -> Result<(), Inapplicable> {
        match (self, found) {
            (Self::New, None) => Ok(()),
            (Self::New, Some(_)) => Err(Inapplicable::Duplicate),
            (Self::Before(limit, wanted), Some((directory, lamport))) if lamport < limit => {
                wanted.is_none_or(|wanted| wanted == directory).then_some(()).ok_or(Inapplicable::WrongKind)
            }
            (Self::Before(..), _) => Err(Inapplicable::Unknown),
        }
    }
}

impl Agenda {
    /// Has `entry` refused unless `seen` was as expected before this command.
    pub fn check(&mut self, entry: EntryId, seen: Seen, expect: Expect, may_be_forgotten: bool) {
        self.0.push(Item { entry, object: seen.object, task: Task::Check(seen, expect, may_be_forgotten) });
    }

    /// Adds a tentative entry at its place in timestamp order.
    pub fn add_tentative(&mut self, entry: &Entry) {
        self.add(entry, None, Task::Add);
    }

    /// Adds an entry at the end of the committed order, taking it out of the tentative one if it was there.
    pub fn commit(&mut self, entry: &Entry, csn: Csn, was_tentative: bool) {
        self.add(entry, Some(csn), |op, context| Task::Commit { op, context, was_tentative });
    }

    fn add(&mut self, entry: &Entry, csn: Option<Csn>, task: impl Fn(Op, Context) -> Task) {
        self.0.extend(entry.changes().map(|(index, op)| Item {
            entry: entry.id,
            object: op.seen.object,
            task: task(op.clone(), Context::new(entry, index, csn)),
        }));
    }

    /// Shows an entry that was made here. It sorts after all that is held, so there is nothing to redo.
    pub fn show_own(self, tree: &mut Tree) -> Sum {
        let mut replay = Replay::default();
        let applied = self.0.iter().try_for_each(|item| replay.take(tree, &item.task));
        applied.expect("an entry made from what is shown applies to it");
        replay.show(tree)
    }

    /// Shows any entries. Returns the change in the committed state.
    pub fn show(self, tree: &mut Tree, effort: Effort) -> Result<Result<Sum, Unfinished>, BatchError> {
        let refuse = |(place, error): Fault| BatchError::Inapplicable(self.0[place].entry, error);
        let mut order: Vec<(ObjectId, usize)> = self.0.iter().map(|item| item.object).zip(0..).collect();
        order.sort_unstable();
        let parts = cut(&order, part_size(order.len()).max(LEAST_PART_ITEMS).min(effort.operations as usize));

        let alone = parts.len() == 1;
        // One long queue should not need a rehearsal, and many must not add up to a long step.
        let share = Effort { operations: effort.operations.div_ceil(if alone { 1 } else { 4 }), ..effort };
        let (mut on_directories, mut folded) = (Vec::new(), Ok(Sum::default()));
        for outcome in tree.in_parts(&parts, |tree, items| self.replay_files(tree, items, share)) {
            let replayed = outcome.map_err(refuse)?;
            on_directories.extend(replayed.on_directories);
            folded = folded.and_then(|sum| Ok(sum.plus(replayed.folded?)));
        }

        let mut replay = Replay::default();
        on_directories.sort_unstable();
        for place in on_directories {
            replay.take(tree, &self.0[place].task).map_err(|error| refuse((place, error)))?;
        }
        Ok(folded.and_then(|sum| replay.fold(tree, effort).map(|()| sum.plus(replay.show(tree)))))
    }

    fn replay_files(
        &self,
        tree: &mut Tree,
        items: &[(ObjectId, usize)],
        effort: Effort,
    ) -> Result<Replayed, Fault> {
        let (mut replay, mut on_directories) = (Replay::default(), Vec::new());
        for items in items.chunk_by(|a, b| a.0 == b.0) {
            let (id, tasks) = (items[0].0, items.iter().map(|&(_, place)| (place, &self.0[place].task)));
            let work = Work::load(tree, id);
            let mut is_directory = work.shown.as_ref().is_some_and(|object| object.is_directory());
            for (place, task) in tasks.clone() {
                match task {
                    Task::Check(seen, expect, may_be_forgotten) => {
                        let forgotten = (*may_be_forgotten && !is_directory).then_some((false, Lamport(0)));
                        expect.check(work.find(tree, *seen).or(forgotten)).map_err(|error| (place, error))?
                    }
                    Task::Add(op, _) | Task::Commit { op, .. } => {
                        is_directory |=
                            matches!(&op.action, Action::Create { body, .. } if body.is_directory());
                    }
                }
            }
            let mut changes = tasks.filter(|(_, task)| !matches!(task, Task::Check(..)));
            if is_directory {
                on_directories.extend(changes.map(|(place, _)| place));
            } else {
                replay.work.insert(id, work);
                changes
                    .try_for_each(|(place, task)| replay.take(tree, task).map_err(|error| (place, error)))?;
            }
        }
        let folded = replay.fold_files(tree, effort).map(|()| replay.show(tree));
        Ok(Replayed { on_directories, folded })
    }
}

impl Replay {
    fn take(&mut self, tree: &mut Tree, task: &Task) -> Result<(), Inapplicable> {
        match task {
            Task::Check(..) => {}
            Task::Add(op, context) => self.add_tentative(tree, op, context),
            Task::Commit { op, context, was_tentative } => self.commit(tree, op, context, *was_tentative)?,
        }
        Ok(())
    }
}

impl Work {
    /// For [`Expect::check`].
    fn find(&self, tree: &Tree, seen: Seen) -> Option<(bool, Lamport)> {
        let describe = |version: &Version| (version.body.is_directory(), version.lamport);
        let states =
            std::iter::once(self.shown.as_ref()?).chain(self.base.iter().flat_map(|base| &base.object));
        let mut heads = states.flat_map(|object| &object.branches).map(|branch| &branch.head);
        let head = heads.find(|head| head.id == seen.version).map(describe);
        head.or_else(|| Some(describe(&tree.view().old_version(seen)?.version)))
    }
}

/// Cuts `items` between objects, into stretches of at least `size`, and a last one.
fn cut(mut items: &[(ObjectId, usize)], size: usize) -> Vec<&[(ObjectId, usize)]> {
    let mut parts = Vec::new();
    while let Some((last, _)) = items.get(size - 1).or(items.last()) {
        let part;
        (part, items) = items.split_at(items.partition_point(|(object, _)| object <= last));
        parts.push(part);
    }
    parts
}
