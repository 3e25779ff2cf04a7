//! When another site's version was first shown here. Its bytes may come hours after its entry.
//!
//! Invariant: the row lies among those of [`super::former`], under its version's entry, and so goes when that leaves the log.

use hawser_model::{Level, Seen};
use hawser_tree::storage::{Key, Table, load, side_by_side};
use hawser_tree::{Tree, Version, View};
use serde::{Deserialize, Serialize};

use super::Log;

/// No operation has such an index.
const LANDED: u64 = u64::MAX;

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
    let (rows, second, site) = (tree.rows(), tree.now().parts().0, tree.view().site());
    let due = side_by_side(rows, versions, |seen| View::new(rows).awaiting_landing(*seen));
    for (version, replaced) in due.into_iter().flatten().filter(|(it, _)| it.by.site != site) {
        // One that was lost lands again.
        if tree.rows().get(Table::Former, key(&version).as_ref()).is_none() {
            tree.txn().put(Table::Former, key(&version), &Landing { second, replaced });
        }
    }
}

impl Log<'_> {
    /// `None` for this site's own, one that came with its bytes or never has, and one that landed before level 5.
    pub fn landing(&self, version: &Version) -> Option<Landing> {
        load(self.rows, Table::Former, key(version))
    }
}

fn key(version: &Version) -> Key {
    super::former::key(version.id.origin, version.lamport).number(LANDED).number(version.id.serial)
}
