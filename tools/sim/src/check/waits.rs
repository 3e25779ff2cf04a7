//! Two waits that the reference does not work out. A site says when it uses one, and is believed only within these bounds.

use std::collections::{BTreeSet, HashSet};

use hawser_model::{Action, Entry, EntryId, Level, Name, Place, Seen};
use hawser_tree::{Ino, View};

use crate::reference::database_of;
use crate::shown::Tree;

/// The places that a site may withdraw versions from: those at which it has just shown them, or from which it has withdrawn them already.
#[derive(Clone, Default)]
pub struct Withdrawals(HashSet<(Seen, Place)>);

impl Withdrawals {
    /// Whether the site has withdrawn a version, and was free to.
    pub fn include(&self, view: &View, seen: Seen, place: &Place) -> bool {
        view.level() >= Level::WITHDRAWALS
            && view.is_withdrawn(seen, place)
            && self.0.contains(&(seen, place.clone()))
    }

    /// Those of the next command. `trees` are what is shown now, and what would be without drafts and locks.
    pub fn next(&self, trees: [(&View, &Tree); 2]) -> Self {
        let mut places = self.0.clone();
        places.retain(|(seen, place)| trees[0].0.is_withdrawn(*seen, place));
        for (view, tree) in trees {
            places.extend(tree.nodes().flat_map(|node| view.members_of(node.item.ino).unwrap_or_default()));
        }
        Self(places)
    }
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
