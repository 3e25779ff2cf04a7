//! Files that an adopted state takes away, while the bytes that replace them are on their way.
//!
//! A state has no entries to [hold](super::held), and does not say what went with what. So this goes by what one slice of
//! it shows: a file stays [frozen](super::frozen) if an incoming one wants its name, or has the bytes that it was deleted with.

use std::collections::{BTreeMap, HashMap};

use hawser_model::{ObjectId, Seen};

use super::face::Face;
use crate::Tree;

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
            for branch in record.incoming().filter(|_| record.sealed_faces(id).is_empty()) {
                // The deleter need not have had a version that the primary lacks, whose author may be at sea.
                by_place.extend(branch.head.stored.then(|| (branch.place.clone(), id)));
                let first = view.old_version(Seen { object: id, version: id.0 }).map(|it| it.version.body);
                by_body.extend(first.into_iter().chain([branch.head.body.clone()]).map(|body| (body, id)));
            }
        }
        let awaited = |id: &ObjectId| {
            let (was, record) = (changed.get(id)?, view.record(*id));
            let is_free =
                |old: &Face| view.tenants_at(&old.place).is_empty() && !view.awaits_refill(&old.place);
            let branches = record.object.iter().flat_map(|object| &object.branches);
            let backups =
                branches.filter_map(|it| by_body.get(&it.head.body).filter(|_| it.removal().is_some()));
            let mut heirs =
                was.iter().filter_map(|old| by_place.get(&old.place).filter(|_| is_free(old))).chain(backups);
            heirs.next().filter(|_| record.faces(*id).is_empty()).map(|heir| (*id, *heir))
        };
        self.touched.adopted.iter().filter_map(awaited).collect()
    }
}
