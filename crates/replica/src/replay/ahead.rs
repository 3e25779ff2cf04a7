//! Asking for what a batch will need some batches before its turn, so that the store can read meanwhile.
//!
//! This only guesses. A row that it misses is read when it is wanted.

use foldhash::HashSet;
use hawser_model::{ObjectId, Op, Seen};
use hawser_tree::Tree;
use hawser_tree::storage::{Key, Table};

use super::base::Base;
use super::queue::Line;
use super::{Replay, Work};

/// How many batches pass between asking for a row and using it.
const LEAD: usize = 3;

/// Each batch goes through three stages, since each row says what else to read.
pub(crate) struct Ahead<'o> {
    /// Each batch's operations, and whether they are held already.
    batches: Vec<Vec<(&'o Op, bool)>>,
    /// Each batch's tentative objects, while their bases are being read.
    waiting: Vec<Vec<(ObjectId, Work)>>,
    made: HashSet<Seen>,
    step: usize,
}

impl<'o> Ahead<'o> {
    pub fn new(batches: Vec<Vec<(&'o Op, bool)>>) -> Self {
        Self { batches, waiting: Vec::new(), made: HashSet::default(), step: 0 }
    }

    /// Gets ready for the batch at `index`.
    pub fn prepare(&mut self, tree: &Tree, replay: &mut Replay, index: usize) {
        while self.step <= index + 2 * LEAD {
            self.batches.get(self.step).inspect(|ops| tree.read_ahead(ops));
            if let Some(batch) = self.step.checked_sub(LEAD).filter(|batch| *batch < self.batches.len()) {
                self.take_objects(tree, replay, batch);
            }
            self.step += 1;
        }
        let mut queues = Vec::new();
        for (id, work) in std::mem::take(&mut self.waiting[index]) {
            let work =
                replay.work.entry(id).or_insert_with(|| Work { base: Base::load(tree.rows(), id), ..work });
            queues.extend(work.base.as_ref().and_then(|base| base.queue.only_row(Line::Object(id))));
        }
        // A queue is read only if something overtakes it.
        if self.batches[index].iter().any(|(_, is_held)| !is_held) {
            tree.rows().expect(queues);
        }
    }

    fn take_objects(&mut self, tree: &Tree, replay: &mut Replay, batch: usize) {
        let (view, mut rows, mut waiting) = (tree.view(), Vec::new(), Vec::new());
        for &(op, is_held) in &self.batches[batch] {
            let (id, is_new) = (op.seen.object, self.made.contains(&op.seen));
            self.made.extend(op.made());
            if is_new || replay.work.contains_key(&id) {
                continue;
            }
            let (shown, had_base) = view.object_and_status(id);
            let work = Work { shown, had_base, ..Work::default() };
            let may_fork = work.shown.as_ref().filter(|object| !is_held || object.has_forked());
            if let Some(object) = may_fork.filter(|_| had_base || work.head(op.seen.version).is_none()) {
                rows.extend([Tree::old_version_row(op.seen), tree.name_row(&object.trunk().place)]);
            }
            if had_base {
                rows.push((Table::Bases, Key::of(id)));
                waiting.push((id, work));
            } else {
                replay.work.insert(id, work);
            }
        }
        tree.rows().expect(rows);
        self.waiting.push(waiting);
    }
}
