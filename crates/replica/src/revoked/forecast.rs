//! What committing an entry would make of the objects that it names.
//!
//! Invariant: it changes no row. So the primary can log the way back with the entry, and never shows what lies between.

use std::collections::BTreeMap;

use hawser_model::{Barrier, Barriers, Csn, Entry, ObjectId, Seen};
use hawser_rules::{self as rules, Context, Surroundings};
use hawser_tree::{Branch, Object, OldVersion, Tree};

use crate::replay::committed_state;

/// The committed state, perhaps with one more entry.
pub(super) struct Forecast<'t, 'a> {
    tree: &'t Tree<'a>,
    changed: BTreeMap<ObjectId, Option<Object>>,
    old: BTreeMap<Seen, OldVersion>,
}

impl<'t, 'a> Forecast<'t, 'a> {
    pub fn new(tree: &'t Tree<'a>) -> Self {
        Self { tree, changed: BTreeMap::new(), old: BTreeMap::new() }
    }

    pub fn with(mut self, entry: &Entry, csn: Csn) -> Self {
        for (index, op) in entry.ops.iter().enumerate() {
            let id = op.seen.object;
            let mut object = self.object(id);
            // The commit itself will refuse what cannot be applied.
            _ = rules::apply(&mut object, op, &Context::new(entry, index, Some(csn)), &mut self);
            self.changed.insert(id, object);
        }
        self
    }

    pub fn object(&self, id: ObjectId) -> Option<Object> {
        self.changed
            .get(&id)
            .cloned()
            .unwrap_or_else(|| committed_state(&self.tree.view(), self.tree.rows(), id))
    }

    /// A directory and those above it, but for the root.
    pub fn upwards(&self, directory: ObjectId) -> impl Iterator<Item = Branch> {
        let trunk = |id| self.object(id).filter(|_| id != ObjectId::ROOT)?.branches.into_iter().next();
        std::iter::successors(trunk(directory), move |inner| trunk(inner.place.parent))
    }

    /// What keeps people from the things in a directory.
    pub fn barriers(&self, directory: ObjectId) -> Barriers {
        Barrier::along(Vec::from_iter(self.upwards(directory).map(|it| it.attrs.barrier())).into_iter().rev())
    }
}

impl Surroundings for Forecast<'_, '_> {
    fn old_version(&self, seen: Seen) -> Option<OldVersion> {
        self.old.get(&seen).cloned().or_else(|| self.tree.view().old_version(seen))
    }

    fn keep_old_version(&mut self, object: ObjectId, old: OldVersion) {
        self.old.insert(Seen { object, version: old.version.id }, old);
    }

    fn forget_old_version(&mut self, _: Seen) {}

    fn parent_of(&mut self, directory: ObjectId) -> Option<ObjectId> {
        Some(self.object(directory)?.trunk().place.parent)
    }
}
