//! What `hawser conflicts` last showed each user, so that a path settles nothing else than the id would have.

use std::collections::HashMap;

use hawser_model::Name;
use parking_lot::Mutex;

/// Digests of a conflict.
pub(super) struct Shown {
    pub id: String,
    /// Of all but what has the contested name.
    pub side: String,
    /// Of the content of that side.
    pub own: String,
    /// Of the content under the contested name.
    pub holder: String,
}

#[derive(Default)]
struct AtPath {
    conflicts: Vec<Shown>,
    /// Settling one changes the ids of the rest.
    is_partly_settled: bool,
}

impl AtPath {
    fn has(&self, now: &Shown) -> bool {
        let knows_holder = self.is_partly_settled
            && self.conflicts.iter().any(|it| [&it.own, &it.holder].contains(&&now.holder));
        self.conflicts.iter().any(|it| it.id == now.id || knows_holder && it.side == now.side)
    }
}

type Listing = HashMap<Vec<Name>, AtPath>;

/// By user.
#[derive(Default)]
pub(crate) struct Listed(Mutex<HashMap<u32, Listing>>);

impl Listed {
    /// Notes that `conflicts` are all that the user was shown at the paths that were asked for.
    pub(super) fn note(
        &self,
        uid: u32,
        was_asked_for: impl Fn(&[Name]) -> bool,
        conflicts: impl Iterator<Item = (Vec<Name>, Shown)>,
    ) {
        let mut users = self.0.lock();
        let listing = users.entry(uid).or_default();
        listing.retain(|path, _| !was_asked_for(path));
        conflicts.for_each(|(path, shown)| listing.entry(path).or_default().conflicts.push(shown));
    }

    /// Whether the user has been shown any conflict at `path` since this node started.
    pub(super) fn has_shown(&self, uid: u32, path: &[Name]) -> bool {
        self.0.lock().get(&uid).is_some_and(|listing| listing.contains_key(path))
    }

    /// Whether the user was shown conflicts at `path`, and this was none of them.
    pub(super) fn differs(&self, uid: u32, path: &[Name], now: &Shown) -> bool {
        self.0.lock().get(&uid).and_then(|listing| listing.get(path)).is_some_and(|listed| !listed.has(now))
    }

    /// The user has settled a conflict at `path`, and so has outdated the listing themselves.
    pub(super) fn note_settled(&self, uid: u32, path: &[Name], was_last: bool) {
        let mut users = self.0.lock();
        let listing = users.entry(uid).or_default();
        if was_last {
            listing.remove(path);
        } else if let Some(listed) = listing.get_mut(path) {
            listed.is_partly_settled = true;
        }
    }
}
