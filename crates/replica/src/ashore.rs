//! Whether one shown version is committed, at the place where it is shown.
//!
//! Invariant: what has been committed stays so for as long as it is shown there, unless the primary says that it lacks the bytes.
//!
//! The committed state moves on under a file that a lock, a draft or a tentative entry keeps in sight. It may have the version
//! moved, deleted or forgotten, and then no longer proves anything. So the command that takes the proof away leaves a *word* in its stead.

use std::cell::LazyCell;

use hawser_model::{ObjectId, Place, Seen};
use hawser_tree::storage::{Key, Rows, Table, load};
use hawser_tree::{Object, Tree, View};

use crate::Log;
use crate::replay::committed_state;

type Words = Vec<(Seen, Place)>;

const WORDS: &[u8] = b"was ashore";

/// The row of `Table::Meta` that has an object's words.
fn key(id: ObjectId) -> Key {
    Key::new().bytes(WORDS).version(id.0)
}

fn words(rows: &dyn Rows, id: ObjectId) -> Words {
    load(rows, Table::Meta, key(id)).unwrap_or_default()
}

/// Whether a version that is `shown` for a place has been committed there, with its bytes.
pub(crate) fn is_ashore(view: &View, rows: &dyn Rows, seen: Seen, shown: &Place) -> bool {
    is_ashore_by(committed_state(view, rows, seen.object).as_ref(), view, rows, seen, shown)
}

/// Likewise, for a caller that has read the `committed` state, which has all the forks.
fn is_ashore_by(committed: Option<&Object>, view: &View, rows: &dyn Rows, seen: Seen, shown: &Place) -> bool {
    is_proven(committed, view, seen, shown)
        || originals(view, seen).any(|original| is_proven(committed, view, original, shown))
        || words(rows, seen.object).contains(&(seen, shown.clone())) && may_keep_word(committed, view, seen)
}

/// The versions that one only [carries](hawser_model::Action::SameAs), the latest first. One that has claimed its name is a change.
fn originals<'v>(view: &'v View, seen: Seen) -> impl Iterator<Item = Seen> + 'v {
    let object = view.object(seen.object);
    let original = move |seen: &Seen| {
        let version = view.find(object.as_ref()?, *seen)?.version;
        Some(Seen { version: *version.same_as.filter(|_| version.claim != version.lamport)?, ..*seen })
    };
    std::iter::successors(Some(seen), original).skip(1)
}

/// Ends a command that has touched `objects`, and began with the rows `before`.
pub(crate) fn keep_word(tree: &mut Tree, before: &dyn Rows, objects: &[ObjectId]) {
    let rows = tree.rows();
    let changed = tree.view().map(objects, |view, &id| {
        let mut kept = if view.is_in_flux(id) { view.logged_faces(id) } else { Words::new() };
        let earlier = LazyCell::new(|| View::new(before));
        let was_shown = LazyCell::new(|| earlier.logged_faces(id));
        let was_committed = LazyCell::new(|| committed_state(&earlier, before, id));
        let committed = LazyCell::new(|| committed_state(view, rows, id));
        kept.retain(|face @ (seen, place)| {
            let was_ashore = || {
                was_shown.contains(face)
                    && is_ashore_by(was_committed.as_ref(), &earlier, before, *seen, place)
            };
            may_keep_word(committed.as_ref(), view, *seen)
                && !is_proven(committed.as_ref(), view, *seen, place)
                && was_ashore()
                && has_same_order(before, rows)
        });
        (kept != words(rows, id)).then_some((id, kept))
    });
    for (id, kept) in changed.into_iter().flatten() {
        match kept.is_empty() {
            true => tree.txn().delete(Table::Meta, key(id)),
            false => tree.txn().put(Table::Meta, key(id), &kept),
        }
    }
}

/// For the start of an adoption. No word outlasts that, whether or not it touches the object.
pub(crate) fn forget_words(tree: &mut Tree) {
    let keys = Vec::from_iter(tree.rows().scan(Table::Meta, WORDS, WORDS).map(|(key, _)| key));
    keys.iter().for_each(|key| tree.txn().delete(Table::Meta, key));
}

/// An adoption may replace the very commits.
fn has_same_order(before: &dyn Rows, after: &dyn Rows) -> bool {
    let (before, after) = (Log::new(before), Log::new(after));
    !before.is_adopting() && !after.is_adopting() && before.commits_taken_back() == after.commits_taken_back()
}

/// If the primary lacks a version that is alive, this site may have the only copy, and must not say otherwise.
/// A tentative word that it has the bytes does not count against that, since it may be a deposed primary's.
fn may_keep_word(committed: Option<&Object>, view: &View, seen: Seen) -> bool {
    view.is_in_flux(seen.object)
        && view.is_stored(seen)
        && committed.is_none_or(|object| view.is_stored_in(object, seen))
}

/// Whether the committed state says so, as it is now.
fn is_proven(committed: Option<&Object>, view: &View, seen: Seen, shown: &Place) -> bool {
    let Some(object) = committed else { return false };
    let Some(found) = view.find(object, seen) else { return false };
    let branch = &object.branches[found.branch];
    // A committed move may have taken it from where it is still shown, until its entry is admitted or a lock ends.
    let has_yet_to_leave = || {
        let is_unmoved = || view.branch_of(seen).is_some_and(|it| it.place == branch.place);
        branch.has_left(&found.version, shown)
            && (view.is_frozen(seen.object) || view.is_held_back(seen.object) && is_unmoved())
    };
    // No primary answers for a deleted version, until the entry that revives it has been committed too.
    let is_revived = || {
        let shown = view.object(seen.object).filter(|it| !it.is_directory());
        shown.is_some_and(|it| view.find(&it, seen).is_some_and(|found| !it.is_dismissed(found.position())))
    };
    if object.is_dismissed(found.position()) && is_revived() {
        return false;
    }
    found.version.stored && (branch.place == *shown || has_yet_to_leave())
}
