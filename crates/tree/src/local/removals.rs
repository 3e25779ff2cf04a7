//! What is left of the way in which release 0.2 held on to versions that had left their names unseen.
//!
//! Its nodes still send these types during an upgrade, and its rows may have a save in steps that was under way.

use hawser_model::{ObjectId, Seen, Time};
use serde::{Deserialize, Serialize};

use crate::shown::record::Record;
use crate::storage::{Table, decode_row};
use crate::{At, NO_NODE, Remover, Tree, View};

/// This begins the rows of `Table::Meta` that list them.
const ROW: &[u8] = b"unseen";

/// A program has removed a version that it had not seen, and has not filled the name since. No longer written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    /// The record that has the version.
    record: ObjectId,
    uid: u32,
    by: Remover,
    is_bystander: bool,
    at: Time,
}

/// A process that has read a file which is about to leave its name. Only [one kind](Self::making_way) is still written or heeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    uid: u32,
    by: Remover,
    is_bystander: bool,
}

impl Witness {
    /// A program that has the successor of `version` ready, and moves that aside for it.
    pub fn making_way(uid: u32, version: Seen) -> Self {
        Self { uid, by: Remover::new(version), is_bystander: true }
    }
}

impl View<'_> {
    /// The records that hold such versions.
    pub(super) fn removed_unseen(&self) -> Vec<ObjectId> {
        let rows = self.rows.scan(Table::Meta, ROW, ROW);
        rows.flat_map(|(_, row)| decode_row::<Vec<Removal>>(Table::Meta, &row)).map(|it| it.record).collect()
    }
}

impl Tree<'_> {
    /// Notes that the file `at` a name is about to be moved aside, if one of the `witnesses` [says so](Witness::making_way).
    pub fn note_making_way(&mut self, at: &At, witnesses: &[Witness]) {
        let file = self.view().file_named(at).filter(|_| witnesses.iter().any(|it| it.by.node == NO_NODE));
        for face in file.into_iter().flat_map(|it| it.faces) {
            self.note_way_made_at(face.seen.object, &face.place);
        }
    }

    /// Nobody watches those programs any more, so each version gets its copy now.
    pub(super) fn take_over_removals(&mut self) {
        for id in self.view().removed_unseen() {
            let unseen = self.view().record(id).unseen;
            self.store(id, Record::default());
            unseen.into_iter().for_each(|it| self.hold_for_copy(*it));
        }
        let keys = Vec::from_iter(self.rows().scan(Table::Meta, ROW, ROW).map(|(key, _)| key));
        keys.iter().for_each(|key| self.txn.delete(Table::Meta, key));
    }
}
