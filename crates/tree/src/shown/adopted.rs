//! Files that an adopted state takes away, while the bytes that replace them are on their way.
//!
//! A state has no entries to [hold](super::held), and does not say what went with what. So this goes by what one slice of
//! it shows: a file stays [frozen](super::frozen) if an incoming one wants its name, or has the bytes that it was deleted with.

use std::collections::{BTreeMap, HashMap};

use hawser_model::{ObjectId, Seen};

use super::face::Face;
use super::record::Record;
use crate::{Branch, Tree, View};

impl Tree<'_> {
    /// Notes that the command has given these objects their new states all at once.
    pub fn note_adopted(&mut self, objects: impl IntoIterator<Item = ObjectId>) {
        self.touched.adopted.extend(objects);
    }

    /// Those of the `changed` files that must stay as they were, each with the file that it waits for.
    pub(super) fn replaced_early(
        &self,
        changed: &BTreeMap<ObjectId, Vec<Face>>,
    ) -> Vec<(ObjectId, ObjectId)> {
        let (view, mut by_place, mut by_body) = (self.view(), HashMap::new(), HashMap::new());
        for &id in &self.touched.adopted {
            let record = view.record(id);
            for branch in record.blank_branches(id) {
                // Whoever took the file away need not have had a version that the primary lacks, whose author may be at sea.
                let is_own_doing = || changed.get(&id).is_some_and(|was| view.has_left_for(was, branch));
                by_place.extend((branch.head.stored || is_own_doing()).then(|| (branch.place.clone(), id)));
                let first = view.old_version(Seen { object: id, version: id.0 }).map(|it| it.version.body);
                let bodies = first.into_iter().chain([branch.head.body.clone()]);
                by_body.extend(bodies.filter(|_| record.sealed_faces(id).is_empty()).map(|body| (body, id)));
            }
        }
        let awaited = |id: &ObjectId| {
            let (was, record) = (changed.get(id)?, view.record(*id));
            let is_gone = record.faces(*id).is_empty();
            let heir_of = |old: &Face| {
                let is_free = view.tenants_at(&old.place).is_empty() && !view.awaits_refill(&old.place);
                by_place.get(&old.place).filter(|heir| is_free && (is_gone || *heir == id))
            };
            let branches = record.object.iter().flat_map(|object| &object.branches);
            let backups = branches
                .filter_map(|it| by_body.get(&it.head.body).filter(|_| is_gone && it.removal().is_some()));
            was.iter().filter_map(heir_of).chain(backups).next().map(|heir| (*id, *heir))
        };
        self.touched.adopted.iter().filter_map(awaited).collect()
    }
}

impl View<'_> {
    /// Whether a file that `was` at the place of its incoming `side` has been deleted or moved by nobody but who saved or kept that.
    fn has_left_for(&self, was: &[Face], side: &Branch) -> bool {
        let Some(old) = was.iter().find(|old| old.place == side.place) else { return false };
        let Some(own) = self.branch_of(old.seen) else { return false };
        let mover = (own.place != old.place && own.pinned_from.is_none()).then_some(own.arrival.by.site);
        let mut takers = own.dismissed.map(|it| it.by.site).into_iter().chain(mover);
        takers.all(|site| site == side.head.by.site || side.keepers.iter().any(|it| it.site == site))
    }
}

impl Record {
    /// The incoming branches at whose places nothing of the object is shown.
    pub(super) fn blank_branches(&self, id: ObjectId) -> impl Iterator<Item = &Branch> {
        let shown = self.sealed_faces(id);
        self.incoming().filter(move |branch| shown.iter().all(|face| face.place != branch.place))
    }
}
