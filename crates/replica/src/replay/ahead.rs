//! Reading what a command will need before it needs it, so that the store can read side by side.
//!
//! This only guesses. A row that it misses is read when it is wanted.

use foldhash::HashSet;
use hawser_model::{Op, Seen};
use hawser_tree::Tree;
use hawser_tree::storage::{Key, Table};

use super::base::Base;
use super::queue::Line;
use super::{Replay, Work};

impl Replay {
    /// For operations that have been `sent`, and ones that are `held` and about to be committed.
    pub fn read_ahead<'o>(
        &mut self,
        tree: &Tree,
        sent: impl Iterator<Item = &'o Op>,
        held: impl Iterator<Item = &'o Op>,
    ) {
        let ops: Vec<(&Op, bool)> = sent.map(|op| (op, false)).chain(held.map(|op| (op, true))).collect();
        tree.read_ahead(ops.iter().copied());

        let (view, mut tentative) = (tree.view(), Vec::new());
        self.work.reserve(ops.len());
        for id in ops.iter().map(|(op, _)| op.seen.object) {
            self.work.entry(id).or_insert_with(|| {
                let (shown, had_base) = view.object_and_status(id);
                tentative.extend(had_base.then_some(id));
                Work { shown, had_base, ..Work::default() }
            });
        }
        tree.rows().expect(&tentative.iter().map(|id| (Table::Bases, Key::of(*id))).collect::<Vec<_>>());
        for id in tentative {
            self.work.get_mut(&id).expect("just read").base = Base::load(tree.rows(), id);
        }

        let made: HashSet<Seen> = ops.iter().filter_map(|(op, _)| op.made()).collect();
        let mut rows = Vec::new();
        for (Op { seen, .. }, is_held) in ops {
            let work = &self.work[&seen.object];
            if work.head(seen.version).is_none() && !made.contains(seen) {
                rows.push(Tree::old_version_row(*seen));
            }
            let overtaken = work.base.as_ref().filter(|_| !is_held);
            rows.extend(overtaken.and_then(|base| base.queue.only_row(Line::Object(seen.object))));
        }
        tree.rows().expect(&rows);
    }
}
