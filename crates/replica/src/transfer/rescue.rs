//! The last resort, for a site that must give way although it has truncated commits which the other lacks.
//!
//! That takes two commit orders that have both been acknowledged by all members, so some were restored from
//! backups in between. The entries are gone, and none that follows them can be passed on. So the site drops
//! all its uncommitted entries, and does again what they had done. It does that in one command.

use hawser_model::{EntryId, FleetChange, Lamport, ObjectId, Origin};
use hawser_tree::storage::{Key, Table};
use hawser_tree::{Arrangement, Grants, Rescued, Tree};

use super::Summit;
use crate::Log;
use crate::charter::Charter;
use crate::log::OriginRow;
use crate::log::segment::Entries;
use crate::writer::Writer;

/// What this site has done, or had from others, that the fleet lacks.
pub(super) struct Work {
    rescued: Rescued,
    arrangement: Arrangement,
    grants: Grants,
    members: Vec<FleetChange>,
}

impl Work {
    /// Logs it as new entries, on top of the state of `summit`.
    pub(super) fn repeat(mut self, tree: &mut Tree, writer: &mut Writer, summit: &Summit) {
        let rescued = self.rescued.lacking_in(&tree.view(), |origin| summit.origin(origin).tip.lamport);
        self.grants.close(tree, writer);
        let remade = tree.save_again(rescued, writer);
        self.arrangement.repeat(tree, &remade, writer);
        self.grants.open(tree, writer);
        self.members.into_iter().for_each(|change| writer.write(tree, 0, Vec::new(), Some(change)));
    }
}

/// Notes what is shown and is no part of `summit`, and drops all entries that are not.
pub(super) fn set_aside(tree: &mut Tree, writer: &mut Writer, summit: &Summit, nonce: u32) -> Work {
    tree.seal_open_files(writer);
    writer.tail.flush(tree.txn());
    let keys = |tree: &Tree, table| Vec::from_iter(tree.rows().scan(table, &[], &[]).map(|(key, _)| key));
    let changed = [Table::Staged, Table::Bases].into_iter().flat_map(|table| keys(tree, table));
    let changed: Vec<ObjectId> = changed.map(|key| Key::split_object(&key).0).collect();
    let latest = |origin| summit.origin(origin).tip.lamport;
    let known = Log::new(tree.rows()).origins().map(|(origin, row)| (origin, row.tip.lamport)).collect();
    let arrangement = tree.view().arrangement(&changed, known, latest);
    let grants = tree.view().grants(&changed, latest);
    let members = Charter::load(tree.rows()).to_repeat_in(&summit.charter, &tree.view());
    let rescued = tree.view().rescue(changed, latest);

    for table in [Table::Runs, Table::TakenBack] {
        keys(tree, table).into_iter().for_each(|key| tree.txn().delete(table, key));
    }
    let origins: Vec<(Origin, OriginRow)> = Log::new(tree.rows()).origins().collect();
    for (origin, ours) in origins {
        let committed = summit.origin(origin).committed.min(ours.committed);
        Entries::remove(tree.txn(), EntryId { origin, seq: committed + 1 }, ours.held);
        tree.txn().delete(Table::Origins, Key::new().origin(origin));
    }
    (writer.head.tentative_entries, writer.head.lamport) = (0, Lamport(0));
    // Other sites may hold the entries that it has dropped, so it may not use their numbers again.
    let site = tree.view().site();
    tree.change_origin(Origin { site, nonce });
    Work { rescued, arrangement, grants, members }
}
