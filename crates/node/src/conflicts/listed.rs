//! What `hawser conflicts` last showed each user, so that a path settles nothing else than the id would have.

use std::collections::{HashMap, HashSet};

use hawser_model::Name;
use parking_lot::Mutex;

/// The ids of each path's conflicts.
type Listing = HashMap<Vec<Name>, HashSet<String>>;

/// By user.
#[derive(Default)]
pub(crate) struct Listed(Mutex<HashMap<u32, Listing>>);

impl Listed {
    /// Notes that `conflicts` are all that the user was shown at the paths that were asked for.
    pub(super) fn note(
        &self,
        uid: u32,
        was_asked_for: impl Fn(&[Name]) -> bool,
        conflicts: impl Iterator<Item = (Vec<Name>, String)>,
    ) {
        let mut users = self.0.lock();
        let listing = users.entry(uid).or_default();
        listing.retain(|path, _| !was_asked_for(path));
        conflicts.for_each(|(path, id)| _ = listing.entry(path).or_default().insert(id));
    }

    /// Whether the user was shown conflicts at `path`, and this was none of them.
    pub(super) fn differs(&self, uid: u32, path: &[Name], id: &str) -> bool {
        self.0.lock().get(&uid).and_then(|listing| listing.get(path)).is_some_and(|ids| !ids.contains(id))
    }

    /// The user has settled a conflict at `path`, and so has outdated the listing themselves.
    pub(super) fn forget(&self, uid: u32, path: &[Name]) {
        self.0.lock().entry(uid).and_modify(|listing| _ = listing.remove(path));
    }
}
