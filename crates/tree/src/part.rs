//! Some of a command's changes to files, made on a tree of their own so that several threads can share the work.
//!
//! Most entries from other sites change nothing that is shown until their bytes land, and so touch no row
//! that two objects share. A part stores those itself, and leaves the others for the command's own tree.

use hawser_model::ObjectId;

use crate::shown::index::Touched;
use crate::shown::record::Record;
use crate::storage::{Changes, Key, Table};
use crate::{Object, Totals, Tree};

/// What one thread has done. No two parts may change the same object, and none a directory.
#[derive(Default)]
pub struct Part {
    changes: Changes,
    touched: Touched,
    /// At its beginning and its end.
    totals: [Totals; 2],
    /// Records that show a change, as they are and as they will be.
    left: Vec<(ObjectId, Record, Record)>,
    /// The rows that storing those will read.
    needed: Vec<(Table, Key)>,
}

impl Part {
    /// Begins a part, on a tree that has just been opened.
    pub fn of(tree: &Tree) -> Self {
        Self { totals: [tree.header.totals; 2], ..Self::default() }
    }

    /// Like [`Tree::replace`].
    pub fn replace(&mut self, tree: &mut Tree, id: ObjectId, object: Option<Object>, tentative: bool) {
        let (old, new) = tree.replacement(id, object, tentative);
        let (was, is) = (old.faces(id), new.faces(id));
        if was == is && old.sketch.is_none() && new.sketch.is_none() {
            return tree.exchange(id, old, new);
        }
        for place in was.iter().chain(&is).map(|face| &face.place) {
            self.needed.extend([tree.name_row(place), (Table::Objects, Key::of(place.parent))]);
        }
        self.left.push((id, old, new));
    }

    /// Ends it, with all else that has been changed in its tree.
    pub fn end(self, tree: Tree) -> Self {
        let totals = [self.totals[0], tree.header.totals];
        Self { changes: tree.txn.into_changes(), touched: tree.touched, totals, ..self }
    }
}

impl Tree<'_> {
    /// Makes the changes of `parts`, which began from objects as this tree has them.
    pub fn absorb(&mut self, mut parts: Vec<Part>) {
        self.rows().expect(parts.iter_mut().flat_map(|part| part.needed.drain(..)).collect());
        let mut left = Vec::new();
        for part in parts {
            self.txn.absorb(part.changes);
            self.touched.absorb(part.touched);
            self.header.totals.exchange(&part.totals[0], &part.totals[1]);
            left.push(part.left);
        }
        left.into_iter().flatten().for_each(|(id, old, new)| self.exchange(id, old, new));
    }
}
