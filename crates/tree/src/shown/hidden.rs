//! Changes that this site has admitted, and that one of its programs keeps out of sight.

use std::collections::BTreeSet;

use hawser_model::ObjectId;

use crate::View;

impl View<'_> {
    /// The objects that a lock or a draft keeps as they were.
    pub fn hidden_by_programs(&self) -> BTreeSet<ObjectId> {
        let masked = self.drafts().into_iter().filter(|draft| draft.masking).flat_map(|draft| draft.objects);
        let locked = self.frozen().into_iter().filter(|it| it.lock.is_some());
        masked.chain(locked.map(|it| it.object)).collect()
    }
}
