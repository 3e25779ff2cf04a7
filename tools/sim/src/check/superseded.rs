//! What was overwritten stays overwritten.
//!
//! The ledger of saves follows bytes, so it can say nothing of bytes that are in two files. This
//! follows versions instead: all that showed as the file when it was overwritten, and no others.

use std::collections::HashSet;

use hawser_model::Seen;
use hawser_tree::{Call, RenameMode};

use super::called::Called;
use super::logs::{Archive, Held};
use super::{Checked, Promise::NoSupersededSave, ensure};
use crate::shown::{Node, Tree};

/// Each version that a call took out of sight, with one that it put in its place.
#[derive(Default)]
pub struct Overwrites(Vec<(Seen, Seen)>);

impl Overwrites {
    /// Notes a call that succeeded, at a site whose log is `held`.
    pub fn record(&mut self, called: &Called, archive: &Archive, held: &Held) {
        let overwrites =
            matches!(called.call, Call::Save(_) | Call::Rename { mode: RenameMode::Replace, .. });
        let heir = called.result.ok().flatten().and_then(|ino| called.after.node(ino));
        let Some(heir) = heir.filter(|heir| overwrites && !heir.item.body.is_directory()) else { return };
        // A file that only moves deletes what it replaces, and a delete gives way to another site's move.
        // Sealing gives a file that is still open another version, so it is also known by its object.
        let is_heir = |seen: &Seen| seen.object == heir.item.seen.object;
        let is_other_file = !called.victims().flat_map(|victim| &victim.members).any(is_heir);
        // If the call ends a draft, its move may meet another site's, and leave the file where it was.
        let source =
            if let Call::Rename { from, .. } = called.call { called.before.holder(from) } else { None };
        let was_skipped =
            |old: &Node| called.unmasked && source.is_some_and(|it| it.item.ino == old.item.ino);
        let has_moved = |old: &Node| {
            let is_resealed = is_other_file && old.item.ino == heir.item.ino && is_heir(&old.item.seen);
            (old.members.iter().any(|it| heir.members.contains(it)) || is_resealed)
                && (old.at != heir.at || was_skipped(old))
        };
        if matches!(called.call, Call::Rename { .. }) && called.before.nodes().any(has_moved) {
            return;
        }
        // An editor's own copy is known by its bytes. If a draft has ended, an equal copy may have gone by another site's delete.
        let is_doubtful = |victim: &Node| {
            let is_own_copy = called.own_copy().is_some_and(|copy| copy.item.ino == victim.item.ino);
            called.unmasked
                && is_own_copy
                && called.target().0.is_none_or(|basis| !victim.members.contains(&basis))
                && victim.members.iter().any(|it| archive.has_foreign_delete(held, called.site, it.object))
        };
        let old = called.victims().filter(|victim| !is_doubtful(victim)).flat_map(|victim| &victim.members);
        let gone = old.filter(|old| called.after.nodes().all(|node| !node.members.contains(old)));
        self.0.extend(gone.map(|old| (*old, heir.item.seen)));
    }

    /// A save that never reached the log, such as one deleted in its draft, has overwritten nothing.
    /// An old version may show only if it `stands_in` for one that no site has.
    pub fn check_settled(&self, tree: &Tree, archive: &Archive, stands_in: impl Fn(Seen) -> bool) -> Checked {
        let logged: HashSet<Seen> = archive.versions().map(|(seen, _)| seen).collect();
        for (old, _) in self.0.iter().filter(|(old, heir)| logged.contains(heir) && !stands_in(*old)) {
            let node = tree.nodes().find(|node| node.members.contains(old));
            let path = node.map(|node| &node.path);
            ensure!(path.is_none(), NoSupersededSave, "{path:?} was overwritten, and all show {tree}");
        }
        Ok(())
    }
}
