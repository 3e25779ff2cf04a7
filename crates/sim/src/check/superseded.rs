//! What was overwritten stays overwritten.
//!
//! The ledger of saves follows bytes, so it can say nothing of bytes that are in two files. This
//! follows versions instead: all that showed as the file when it was overwritten, and no others.

use std::collections::HashSet;

use hawser_model::Seen;
use hawser_tree::{Call, RenameMode};

use super::called::Called;
use super::logs::Archive;
use super::{Checked, Promise::NoSupersededSave, ensure};
use crate::shown::Tree;

/// Each version that a call took out of sight, with one that it put in its place.
#[derive(Default)]
pub struct Overwrites(Vec<(Seen, Seen)>);

impl Overwrites {
    /// Notes a call that succeeded.
    pub fn record(&mut self, called: &Called) {
        let overwrites =
            matches!(called.call, Call::Save(_) | Call::Rename { mode: RenameMode::Replace, .. });
        let heir = called.result.ok().flatten().and_then(|ino| called.after.node(ino));
        let Some(heir) = heir.filter(|heir| overwrites && !heir.item.body.is_directory()) else { return };
        let old = called.victims().flat_map(|victim| &victim.members);
        let gone = old.filter(|old| called.after.nodes().all(|node| !node.members.contains(old)));
        self.0.extend(gone.map(|old| (*old, heir.item.seen)));
    }

    /// A save that never reached the log, such as one deleted in its draft, has overwritten nothing.
    pub fn check_settled(&self, tree: &Tree, archive: &Archive) -> Checked {
        let logged: HashSet<Seen> = archive.versions().map(|(seen, _)| seen).collect();
        for (old, _) in self.0.iter().filter(|(_, heir)| logged.contains(heir)) {
            let node = tree.nodes().find(|node| node.members.contains(old));
            let path = node.map(|node| &node.path);
            ensure!(path.is_none(), NoSupersededSave, "{path:?} was overwritten, and all show {tree}");
        }
        Ok(())
    }
}
