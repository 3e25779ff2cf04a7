//! The rule for unread work: whoever replaces or removes another site's version without proof of having read it
//! leaves a copy or a record.
//!
//! Say that a vessel's `hull.dwg` has arrived, and `cp` overwrites it. That process has read nothing there, so the site records
//! the vessel's version. `hawser unread` lists it for as long as the history has it.
//!
//! The rule compares what is shown before and after a call, and so holds whatever the call did in between. The guesses about
//! editors ([`stale`](super::stale), [`unseen`](super::unseen), [`astray`](super::astray)) only add copies. None removes a record.

use hawser_model::{Body, Content, ObjectId, Seen};
use hawser_rules::{Stamp, is_backup_of};
use serde::{Deserialize, Serialize};

use super::edit::Edit;
use crate::shown::face::Face;
use crate::storage::{Key, Table, decode_row};
use crate::{Basis, Call, Manner, Tree, View};

/// This begins the rows of `Table::Meta` that hold the records, by version.
const ROW: &[u8] = b"unread";

/// The record of a version that was replaced or removed unread. It stays at the site where that happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unread {
    /// The other site's version.
    pub version: Seen,
    /// Who did that, and when.
    pub by: Stamp,
}

impl View<'_> {
    /// All of this site's records.
    pub fn unread(&self) -> impl Iterator<Item = Unread> {
        self.rows.scan(Table::Meta, ROW, ROW).map(|(_, row)| decode_row(Table::Meta, &row))
    }
}

impl Edit<'_, '_> {
    /// Applies the rule to all that `call` has done in this edit, and returns the files that it has replaced or removed unread.
    pub fn record_unread(&mut self, call: &Call) -> Vec<Face> {
        let proof = |basis: &Option<Basis>| basis.filter(|it| !it.may_be_outdated).map(|it| it.seen);
        let read = match call {
            Call::Create { basis, .. } => [proof(basis), None],
            Call::Save(save) if save.manner != Manner::Append => {
                [proof(&save.basis).filter(|_| !save.is_blind), None]
            }
            Call::Unlink(_, remover) => [None, remover.map(|it| it.read)],
            Call::Rename { basis, remover, .. } => [proof(basis), remover.map(|it| it.read)],
            _ => return Vec::new(),
        };
        let mut unread = Vec::new();
        for (id, edited) in &self.records {
            let record = self.tree.view().decoded(*id);
            let (before, after) = (record.faces(*id), edited.faces(*id));
            let gone = before.into_iter().filter(|was| !after.iter().any(|is| goes_on_as(was, is)));
            unread.extend(gone.map(|was| (was, record.adopted)));
        }
        // Equal files may show as one, and are read as one.
        let known = unread.iter().filter(|(was, _)| read.contains(&Some(was.seen)));
        let known = Vec::from_iter(known.map(|(was, _)| was.body.clone()));
        unread.retain(|(was, _)| !was.is_directory() && !known.contains(&was.body));

        for (was, adopted) in unread.iter().filter(|(was, _)| was.body != Body::File(Content::EMPTY)) {
            // This site's own version may have been made from another's, or have followed another's move to where nobody expects it.
            let is_unexpected =
                was.author.site != self.by.site || self.tree.view().strayed_from(was).is_some();
            let version = is_unexpected.then_some(was.seen).or(adopted.map(|it| it.seen));
            let is_due = |it: &Seen| !self.tree.is_recorded(*it) && self.tree.view().branch_of(*it).is_some();
            if let Some(version) = version.filter(is_due) {
                self.tree.txn.put(Table::Meta, key_of(version), &Unread { version, by: self.by });
            }
        }
        unread.into_iter().map(|(was, _)| was).collect()
    }
}

/// A backup does not count: it becomes a file of this site's own, which the next save replaces.
fn goes_on_as(was: &Face, is: &Face) -> bool {
    let is_renamed = is.place != was.place && is.pinned_from.is_none();
    is.body == was.body && !(is_renamed && is_backup_of(&was.place.name, &is.place.name))
}

impl Tree<'_> {
    /// Ends the record of a version that leaves the history.
    pub fn forget_unread(&mut self, version: Seen) {
        if self.is_recorded(version) {
            self.txn.delete(Table::Meta, key_of(version));
        }
    }

    /// Ends the records of the versions that an object's history no longer has, after that was replaced as a whole.
    pub fn prune_unread(&mut self, object: ObjectId) {
        let prefix = Key::new().bytes(ROW).version(object.0);
        let rows = self.rows().scan(Table::Meta, prefix.as_ref(), prefix.as_ref());
        let versions = rows.map(|(_, row)| decode_row::<Unread>(Table::Meta, &row).version);
        for version in Vec::from_iter(versions.filter(|it| self.view().branch_of(*it).is_none())) {
            self.txn.delete(Table::Meta, key_of(version));
        }
    }

    fn is_recorded(&self, version: Seen) -> bool {
        self.rows().get(Table::Meta, key_of(version).as_ref()).is_some()
    }
}

fn key_of(version: Seen) -> Key {
    Key::new().bytes(ROW).version(version.object.0).version(version.version)
}
