//! Changes that the log has, with any bytes of their own, and that this site does not show yet.
//!
//! Invariant: a site's work is *shown* once its versions are [readable](View::is_readable), and nothing [hides](View::hiding_work_of) it.

use std::collections::BTreeSet;

use hawser_model::{ObjectId, SiteId};

use crate::View;
use crate::shown::face::Face;
use crate::storage::Table;

impl View<'_> {
    /// The objects that may be held back for a fork. It reads every incoming file, so it is for asking once.
    pub fn all_held_back(&self) -> Vec<ObjectId> {
        let incoming = Vec::from_iter(self.scan_after(Table::Incoming, None).map(|(id, _)| id));
        self.map(&incoming, |view, id| view.is_held_back(*id).then_some(*id)).into_iter().flatten().collect()
    }

    /// The objects that are shown as they were, of those that are frozen, in a draft, or among `held_back`. A program here
    /// may be hiding anybody's work. What waits for bytes counts only if one of `sites` did it, since others' may be at sea.
    pub fn hiding_work_of(&self, sites: &BTreeSet<SiteId>, held_back: &[ObjectId]) -> BTreeSet<ObjectId> {
        let masked = self.drafts().into_iter().filter(|draft| draft.masking).flat_map(|draft| draft.objects);
        let (locked, late): (Vec<_>, Vec<_>) = self.frozen().into_iter().partition(|it| it.lock.is_some());
        let late = late.into_iter().map(|it| it.object).chain(held_back.iter().copied());
        let late = late.filter(|id| self.authors_of_hidden(*id).iter().any(|site| sites.contains(site)));
        masked.chain(locked.into_iter().map(|it| it.object)).chain(late).collect()
    }

    /// The sites whose saves, moves and deletes make the log differ from what is shown of an object that is in no draft.
    fn authors_of_hidden(&self, id: ObjectId) -> Vec<SiteId> {
        let record = self.record(id);
        if record.draft().is_some() {
            return Vec::new();
        }
        let (shown, logged) = (record.faces(id), record.sealed_faces(id));
        let saved = logged.iter().filter(|face| shown.iter().all(|old| old.seen != face.seen));
        let taker = |old: &Face| {
            let moved = logged.iter().find(|face| face.seen == old.seen && face.place != old.place);
            moved.map(|face| face.arrival.by.site).or_else(|| Some(record.departure(old)?.0))
        };
        saved.map(|face| face.author.site).chain(shown.iter().filter_map(taker)).collect()
    }
}
