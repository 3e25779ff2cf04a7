//! Which revived versions a site must not show, worked out from the logs that it has had.
//!
//! A version is *revived in vain* if the primary has given up its bytes, and it is not deleted after all. A site withdraws such a
//! version from the place at which it could call it committed a moment ago. That lasts until the primary has the bytes again,
//! or somebody at the site moves or keeps the file.

use std::collections::HashMap;

use hawser_model::{Action, Entry, Place, Seen, VersionId};

use super::{Bytes, Reference};

/// What one site has withdrawn, and what it would have to.
#[derive(Clone, Default)]
pub struct Withdrawals {
    /// Where each version was that the site could call committed.
    committed: HashMap<VersionId, Place>,
    withdrawn: HashMap<VersionId, Place>,
}

impl Withdrawals {
    /// Whether the version is not to be shown at `place`.
    pub fn include(&self, version: VersionId, place: &Place) -> bool {
        self.withdrawn.get(&version) == Some(place)
    }

    /// Call it for each entry that the site makes.
    pub fn note_own(&mut self, entry: &Entry) {
        for op in
            entry.ops.iter().filter(|op| matches!(op.action, Action::Keep | Action::Move { pin: false, .. }))
        {
            self.withdrawn.remove(&op.seen.version);
        }
    }

    /// Those of a site whose log now comes to `whole`, and to `admitted` without the entries that wait.
    pub fn next(&self, whole: &Reference, admitted: &Reference, is_here: impl Fn(Seen) -> bool) -> Self {
        let mut next = Self::default();
        for (&id, version) in
            whole.versions.iter().filter(|(id, it)| !it.forgotten && is_here(whole.seen(**id)))
        {
            let is_in_vain = version.is_given_up && !whole.is_deleted(id);
            let newly = self.committed.get(&id).filter(|_| is_in_vain);
            if let Some(place) = newly.or(self.withdrawn.get(&id)).filter(|_| version.is_given_up) {
                next.withdrawn.insert(id, place.clone());
            }
            // One that is given up is still called committed while only its delete waits.
            let is_safe = !is_in_vain && (version.bytes == Bytes::Stored || version.is_given_up);
            if is_safe && !admitted.held.contains(&version.made.entry) && !admitted.is_deleted(id) {
                let place = &admitted.line(id).place;
                if !admitted.committed.contains_key(&id) || admitted.is_committed_at(id, place, true) {
                    next.committed.insert(id, place.clone());
                }
            }
        }
        next
    }
}

impl Reference {
    /// Whether somebody has deleted this version, or one that was made from it.
    fn is_deleted(&self, id: VersionId) -> bool {
        let mut deleted = self.versions.iter().filter(|(_, it)| it.dismissed_by.is_some());
        deleted.any(|(later, _)| self.ancestry(*later).any(|it| it == id))
    }
}
