//! Lets go of the deleted files that release 0.2 went on showing until a revision had landed.
//!
//! Nothing writes these rows any more. Each is read once, when the file that it waits for has come or gone.

use hawser_model::ObjectId;

use crate::Tree;
use crate::shown::record::Record;
use crate::storage::{Key, Table, load};

/// These begin the rows of `Table::Locked` that list the files which wait for a revision, and that give each file's revision.
const WAITING_ROW: &[u8] = b"r";
const REVISION_ROW: &[u8] = b"v";

impl Tree<'_> {
    pub(super) fn end_wait_for_revision(&mut self, revision: ObjectId) {
        let key = |row, id: ObjectId| Key::new().bytes(row).version(id.0);
        let Some(waiting) = load::<Vec<ObjectId>>(self.rows(), Table::Locked, key(WAITING_ROW, revision))
        else {
            return;
        };
        let record = self.view().record(revision);
        if record.last_bytes().is_none() && record.incoming().next().is_some() {
            return;
        }
        self.txn.delete(Table::Locked, key(WAITING_ROW, revision));
        for id in waiting {
            self.txn.delete(Table::Locked, key(REVISION_ROW, id));
            self.header.totals.frozen -= 1;
            let record = self.view().record(id);
            let occupied = record.occupied && self.view().holds_anything(id);
            self.store(id, Record { frozen: None, occupied, ..record });
        }
    }
}
