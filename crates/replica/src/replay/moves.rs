//! What ties the tentative moves of directories together.
//!
//! A move reads the places of its target's ancestors, to see whether it closes a cycle. Each
//! directory so read is marked as *crossed*. If the history of a crossed directory changes, the moves of
//! those [above](super::above) it are folded again in one order; a change to any other concerns that directory alone.

use hawser_model::ObjectId;
use hawser_tree::Tree;
use hawser_tree::storage::{Key, Table, load};
use serde::{Deserialize, Serialize};

use super::queue::{Line, Queue, Rank};

const KEY: &[u8] = b"moves";

#[derive(Default)]
pub(super) struct Moves {
    /// Once it has been read.
    row: Option<Row>,
    /// Directories whose places may have changed at some point of the order, and have not been folded since.
    disturbed: Vec<ObjectId>,
    /// Where directories were before this command's commits moved them, and where those may have taken them.
    passed: Vec<ObjectId>,
    /// It is not known where some disturbed ones have been.
    has_unseen: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Row {
    queue: Queue,
    /// Counts the times that the queue has emptied. Marks from earlier rounds are void. A rehearsal may
    /// leave some of the next.
    round: u64,
}

impl Moves {
    /// Adds a tentative move. Returns whether it can simply be applied on top.
    pub fn insert(&mut self, tree: &mut Tree, rank: Rank, directory: ObjectId) -> bool {
        self.row(tree).queue.insert(tree.txn(), Line::Moves, rank, &(rank, directory))
            && self.disturbed.is_empty()
    }

    /// Removes a move that has committed. Returns whether it is sure to have had the same effect before.
    pub fn remove(&mut self, tree: &mut Tree, rank: Rank) -> bool {
        let row = self.row(tree);
        let at_front = row.queue.remove(tree.txn(), Line::Moves, rank);
        row.round += u64::from(row.queue.is_empty());
        at_front && self.disturbed.is_empty()
    }

    /// Removes a move that an adopted state has. Earlier ones of its origin may be of directories that are adopted later.
    pub fn retire(&mut self, tree: &mut Tree, rank: Rank) {
        self.row(tree).queue.mix();
        self.remove(tree, rank);
    }

    pub fn disturb(&mut self, directory: ObjectId) {
        self.disturbed.push(directory);
    }

    /// Likewise, for one whose committed state is replaced as a whole.
    pub fn disturb_unseen(&mut self, directory: ObjectId) {
        self.disturb(directory);
        self.has_unseen = true;
    }

    /// Notes parents that a directory has had, and that its base and its queue may no longer name.
    pub fn note_passed(&mut self, parents: impl IntoIterator<Item = ObjectId>) {
        self.passed.extend(parents);
    }

    /// The disturbed directories and their former parents, if all those are known.
    pub fn starts(&self) -> Option<Vec<ObjectId>> {
        (!self.has_unseen).then(|| [&self.disturbed[..], &self.passed].concat())
    }

    pub fn cross(&mut self, tree: &mut Tree, directories: &[ObjectId]) {
        for &directory in directories {
            if !self.is_crossed(tree, directory) {
                let round = self.row(tree).round;
                tree.txn().put(Table::Crossed, Key::of(directory), &round);
            }
        }
    }

    /// Whether some move has read a directory that has been disturbed.
    pub fn disturbs_others(&mut self, tree: &Tree) -> bool {
        self.disturbed.clone().into_iter().any(|directory| self.is_crossed(tree, directory))
    }

    /// Up to `limit` moves, after `last` or else from the first.
    pub fn after(&mut self, tree: &Tree, last: Option<Rank>, limit: usize) -> Vec<(Rank, ObjectId)> {
        self.row(tree).queue.after(tree.rows(), Line::Moves, last).take(limit).collect()
    }

    pub fn finish(self, tree: &mut Tree) {
        self.row.inspect(|row| tree.txn().put(Table::Meta, KEY, row));
    }

    fn is_crossed(&mut self, tree: &Tree, directory: ObjectId) -> bool {
        load(tree.rows(), Table::Crossed, Key::of(directory)) >= Some(self.row(tree).round)
    }

    fn row(&mut self, tree: &Tree) -> &mut Row {
        self.row.get_or_insert_with(|| load(tree.rows(), Table::Meta, KEY).unwrap_or_default())
    }
}
