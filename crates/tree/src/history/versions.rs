//! The versions that have been superseded.
//!
//! Replay can move any number of a file's versions to another branch, and so must rewrite their rows.
//! To do that in slices it *rehearses* them in a table of their own, which the tree does not read. One
//! step then lays that table over the real one, and the rows are moved across at leisure.

use hawser_model::{ObjectId, Place, Seen, VersionId};
use hawser_rules::{OldVersion, recovered_place};
use serde::{Deserialize, Serialize};

use crate::storage::{Key, Rows, Table, decode_row, load};
use crate::{Tree, View};

/// What `Table::Rehearsed` is to `Table::Versions`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Overlay {
    /// Nothing.
    #[default]
    Off,
    /// It is read first, and takes the writes. Only ever within one command.
    Rehearsing,
    /// It is read first.
    Merging,
}

impl View<'_> {
    /// The place that a save on `basis` would begin at.
    pub(crate) fn beginning_of_save(&self, basis: Seen) -> Place {
        let record = self.decoded(basis.object);
        let Some(object) = record.admitted_object() else { return recovered_place(basis.object) };
        object.branches[self.find(object, basis).map_or(0, |found| found.branch)].place.clone()
    }

    /// See [`hawser_rules::Surroundings::old_version`].
    pub fn old_version(&self, seen: Seen) -> Option<OldVersion> {
        let key = key(seen);
        self.version_tables().iter().find_map(|table| load(self.rows, *table, &key))
    }

    /// The versions of an object that have a successor. Some may come twice.
    pub fn superseded(&self, id: ObjectId) -> impl Iterator<Item = Seen> {
        let (object, prefix) = (self.object(id), Key::of(id));
        let tables = self.version_tables().iter();
        let rows = tables.flat_map(move |table| self.rows.scan(*table, prefix.as_ref(), prefix.as_ref()));
        rows.filter_map(move |(_, value)| {
            let old: OldVersion = decode_row(Table::Versions, &value);
            let found = object.as_ref()?.find(old.version.id, || Some(old))?;
            Some(Seen { object: id, version: found.version.id })
        })
    }

    /// The rows of an object's superseded versions, in order, from `first` on. Those that only a rehearsal
    /// has made are left out, and they are all tentative.
    pub fn old_versions_from(
        rows: &dyn Rows,
        object: ObjectId,
        first: Option<VersionId>,
    ) -> impl Iterator<Item = OldVersion> {
        let (view, from) = (View::new(rows), first.into_iter().fold(Key::of(object), Key::version));
        rows.scan(Table::Versions, Key::of(object).as_ref(), from.as_ref()).map(move |(key, value)| {
            let rehearsed = (view.header.overlay != Overlay::Off).then(|| load(rows, Table::Rehearsed, key));
            rehearsed.flatten().unwrap_or_else(|| decode_row(Table::Versions, &value))
        })
    }

    fn version_tables(&self) -> &'static [Table] {
        match self.header.overlay {
            Overlay::Off => &[Table::Versions],
            Overlay::Rehearsing | Overlay::Merging => &[Table::Rehearsed, Table::Versions],
        }
    }
}

impl Tree<'_> {
    /// See [`hawser_rules::Surroundings::keep_old_version`].
    pub fn keep_old_version(&mut self, object: ObjectId, old: &OldVersion) {
        let key = key(Seen { object, version: old.version.id });
        match self.header.overlay {
            Overlay::Rehearsing => return self.txn.put(Table::Rehearsed, key, old),
            Overlay::Merging => self.txn.delete(Table::Rehearsed, &key),
            Overlay::Off => {}
        }
        self.txn.put(Table::Versions, key, old);
        // The primary may have lost the stand-in for a missing version, and then looks for it again.
        if !old.version.stored && self.view().is_primary() && !self.view().once_missing(object).is_empty() {
            self.touched.add(crate::Event::Wants(object));
        }
    }

    /// See [`hawser_rules::Surroundings::forget_old_version`].
    pub fn forget_old_version(&mut self, seen: Seen) {
        if self.header.overlay == Overlay::Merging {
            self.txn.delete(Table::Rehearsed, key(seen));
        }
        self.txn.delete(Table::Versions, key(seen));
        self.touched.stirred.objects.extend((self.header.totals.held_entries > 0).then_some(seen.object));
    }

    /// Goes on with the versions that earlier commands have rehearsed.
    pub fn begin_rehearsal(&mut self) {
        self.header.overlay = Overlay::Rehearsing;
    }

    /// Whether a rehearsal has begun in this command, and not ended.
    pub fn is_rehearsing(&self) -> bool {
        self.header.overlay == Overlay::Rehearsing
    }

    /// Makes the rehearsed versions the real ones.
    pub fn end_rehearsal(&mut self) {
        self.header.overlay = Overlay::Merging;
    }

    /// Takes up to `limit` rows out of `Table::Rehearsed`, and keeps them if their rehearsal has ended.
    /// Returns where to go on, if there may be more.
    pub fn clear_rehearsed(&mut self, from: &[u8], limit: usize) -> Option<Vec<u8>> {
        let mut rows: Vec<_> = self.rows().scan(Table::Rehearsed, &[], from).take(limit).collect();
        for (key, value) in &rows {
            self.txn.delete(Table::Rehearsed, key);
            if self.header.overlay == Overlay::Merging {
                self.txn.put(Table::Versions, key, &decode_row::<OldVersion>(Table::Rehearsed, value));
            }
        }
        if rows.len() < limit {
            self.header.overlay = Overlay::Off;
            return None;
        }
        rows.pop().map(|(key, _)| key)
    }

    /// Whether a copy of this version's row, from before the command, is still good.
    pub(crate) fn has_kept_row(&self, seen: Seen) -> bool {
        self.header.overlay == Overlay::Off && !self.txn.changes(Table::Versions, key(seen).as_ref())
    }
}

fn key(seen: Seen) -> Key {
    Key::of(seen.object).version(seen.version)
}
