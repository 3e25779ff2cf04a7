//! Which entries wait for a lock.
//!
//! One that [meets a lock](meets_lock) must. A site may wait for more: for a locked file that has been renamed since, for a database
//! whose log has been left behind, or in a folder that has only just been marked. There its word counts, within the bounds of [`LockWaits`].

use std::collections::BTreeSet;

use hawser_model::{Action, Entry, EntryId, Name, Place, UNIT_XATTR};
use hawser_tree::{DraftInfo, Ino, View};

use crate::reference::database_of;
use crate::shown::{Node, Tree};

/// Whether an entry must wait: it changes something at the name of one of the [`locked` files of units](locks_in_units), or of that one's log.
pub fn meets_lock(shown: &Tree, locked: &[Ino], entry: &Entry) -> bool {
    let does =
        |id, is_it: fn(&Action) -> bool| entry.ops.iter().any(|op| op.seen.object == id && is_it(&op.action));
    let is_fleeting = |id| {
        does(id, |it| matches!(it, Action::Create { .. }))
            && does(id, |it| matches!(it, Action::Delete { .. } | Action::Absorb))
    };
    let mut places = Vec::new();
    for op in entry.ops.iter().filter(|op| !is_fleeting(op.seen.object)) {
        match &op.action {
            Action::Create { place, .. } | Action::Delete { from: place } => places.push(place),
            Action::Move { from, to, .. } => places.extend([from, to]),
            Action::Write { .. } => {}
            _ => continue,
        }
        let faces = shown.nodes().filter(|node| node.item.seen.object == op.seen.object);
        places.extend(faces.map(|node| &node.item.place));
    }
    let is_over = |lock: &Place, place: &Place| {
        let mut names = [Some(place.name.clone()), database_of(&place.name)].into_iter().flatten();
        lock.parent == place.parent && names.any(|name| shown.rules.same(&name, &lock.name))
    };
    let mut locks = locked.iter().filter_map(|ino| shown.node(*ino));
    locks.any(|lock| places.iter().any(|place| is_over(&lock.item.place, place)))
}

/// Those of the `locked` files that lie in a unit in both `trees`, before a command and after it. A mark counts once it is in the log,
/// so not while its folder is in one of the `drafts`, nor for the entries that arrive ahead of it.
pub fn locks_in_units(locked: &[Ino], trees: [&Tree; 2], drafts: &[DraftInfo]) -> Vec<Ino> {
    let is_unit = |Node { item, members, .. }: &Node| {
        members.len() == 1
            && drafts.iter().all(|draft| !draft.objects.contains(&item.seen.object))
            && (item.attrs.xattrs.contains_key(UNIT_XATTR) || item.place.name.as_bytes().ends_with(b".git"))
    };
    let lies_in_unit = |tree: &Tree, file: Ino| {
        let folder_of = |node: &Node| tree.node(node.at.as_ref()?.dir);
        std::iter::successors(tree.node(file).and_then(folder_of), |it| folder_of(it)).any(is_unit)
    };
    locked.iter().copied().filter(|file| trees.iter().all(|tree| lies_in_unit(tree, *file))).collect()
}

/// The held entries that have met a lock, each with the locked file. That may be renamed afterwards.
#[derive(Clone, Default)]
pub struct LockWaits(BTreeSet<(EntryId, Ino)>);

impl LockWaits {
    /// The file that the site has an entry wait for, if that or another of the `held` changes something at its name, or at that
    /// of its log or database. An entry may need bytes that only a later one brings.
    pub fn lock_of(&self, view: &View, shown: &Tree, entry: &Entry, held: &[&Entry]) -> Option<Ino> {
        let lock = view.lock_awaited_by(entry.into())?;
        let places_of = |ino| view.members_of(ino).unwrap_or_default();
        let ops = || {
            held.iter().filter(|it| it.after().is_some_and(|it| !it.units.is_empty())).flat_map(|it| &it.ops)
        };
        let named = ops().flat_map(|op| match &op.action {
            Action::Create { place, .. } | Action::Delete { from: place } => vec![place.name.clone()],
            Action::Move { from, to, .. } => vec![from.name.clone(), to.name.clone()],
            _ => Vec::new(),
        });
        let changed = shown.nodes().flat_map(|node| places_of(node.item.ino));
        let changed = changed.filter(|(seen, _)| ops().any(|op| op.seen.object == seen.object));
        let names = named.chain(changed.map(|(_, place)| place.name));
        let with_database = |name: Name| [database_of(&name), Some(name)].into_iter().flatten();
        let locked = Vec::from_iter(places_of(lock).into_iter().flat_map(|(_, it)| with_database(it.name)));
        let is_locked = |name: Name| locked.iter().any(|it| shown.rules.same(it, &name));
        let mut names = names.flat_map(with_database);
        (self.0.contains(&(entry.id, lock)) || names.any(is_locked)).then_some(lock)
    }

    /// Those of the next command, if these entries are held.
    pub fn next(&self, view: &View, shown: &Tree, held: &[&Entry]) -> Self {
        Self(
            held.iter()
                .filter_map(|entry| Some((entry.id, self.lock_of(view, shown, entry, held)?)))
                .collect(),
        )
    }
}
