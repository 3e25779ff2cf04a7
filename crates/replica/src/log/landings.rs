//! When another site's change was first shown here. Its bytes may come hours after its entry, and it may be held for others'.
//!
//! Invariant: each row lies among those of [`super::former`], under its entry, and so goes when that leaves the log.

use hawser_model::{EntryRef, Lamport, Level, ObjectId, Origin, Seen};
use hawser_tree::storage::{Key, Rows, Table, load};
use hawser_tree::{Latecomers, Tree, Version, View};
use serde::{Deserialize, Serialize};

use super::Log;

/// No operation has such indexes.
const LANDED: u64 = u64::MAX;
const ADMITTED: u64 = u64::MAX - 1;

/// The landing of one version.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Landing {
    /// By this site's clock, since 1970.
    pub second: i64,
    /// The depth of the version that was shown until then. Those between the two never were.
    pub replaced: Option<u64>,
}

/// Call it just before `versions` land.
pub(crate) fn note(tree: &mut Tree, versions: &[Seen]) {
    if tree.view().level() < Level::LANDING_TIMES {
        return;
    }
    let (rows, second) = (tree.rows(), tree.now().parts().0);
    let due = tree.view().map(versions, |view, seen| {
        let (version, replaced) = view.awaiting_landing(*seen)?;
        is_first(view, rows, &version).then(|| (key(&version), Landing { second, replaced }))
    });
    due.into_iter().flatten().for_each(|(key, landing)| tree.txn().put(Table::Former, key, &landing));
}

/// For the end of a command.
pub(crate) fn note_latecomers(tree: &mut Tree) {
    let (Latecomers { admitted, overtaking }, second) = (tree.take_latecomers(), tree.now().parts().0);
    if admitted.len() + overtaking.len() == 0 || tree.view().level() < Level::LANDING_TIMES {
        return;
    }
    admitted.into_iter().for_each(|entry| tree.txn().put(Table::Former, key_of_admission(entry), &second));
    overtaking.into_iter().for_each(|(version, replaced)| put(tree, &version, Landing { second, replaced }));
}

/// Call it before an object's bytes are discarded. Nothing else would say that those which came with their entries were ever here.
pub(crate) fn note_discard(tree: &mut Tree, id: ObjectId) {
    if tree.view().level() >= Level::LANDING_TIMES {
        for version in tree.view().landed_versions(id) {
            put(tree, &version, Landing { second: i64::MIN, replaced: Some(version.depth) });
        }
    }
}

fn put(tree: &mut Tree, version: &Version, landing: Landing) {
    if is_first(&tree.view(), tree.rows(), version) {
        tree.txn().put(Table::Former, key(version), &landing);
    }
}

/// Whether it is another site's, and no landing of it has been noted. One that was lost lands again.
fn is_first(view: &View, rows: &dyn Rows, version: &Version) -> bool {
    version.by.site != view.site() && rows.get(Table::Former, key(version).as_ref()).is_none()
}

impl Log<'_> {
    /// `None` for this site's own, most that came with their bytes, one that never has, and one that landed before level 5.
    pub fn landing(&self, version: &Version) -> Option<Landing> {
        load(self.rows, Table::Former, key(version))
    }

    /// When an entry was admitted, if it has been held. One that still is has a second that never comes.
    pub fn admission(&self, origin: Origin, lamport: Lamport) -> Option<i64> {
        let entry = EntryRef { lamport, origin };
        self.view
            .is_held(entry)
            .then_some(i64::MAX)
            .or_else(|| load(self.rows, Table::Former, key_of_admission(entry)))
    }
}

fn key_of_admission(entry: EntryRef) -> Key {
    super::former::key(entry.origin, entry.lamport).number(ADMITTED)
}

fn key(version: &Version) -> Key {
    super::former::key(version.id.origin, version.lamport).number(LANDED).number(version.id.serial)
}
