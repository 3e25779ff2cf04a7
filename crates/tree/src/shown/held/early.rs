//! Entries whose bytes are late, in a fleet whose level does not allow holding them.
//!
//! Invariant: release 0.2 can take over at any moment. It cannot read a record with a held version, but it knows
//! [frozen](crate::shown::frozen) files, and lets them go when the file that they wait for changes. It never reads a [`Wait`].
//!
//! So the files of an entry that [would be held](super) are frozen instead, until the same versions have landed. That is coarser:
//! a file's later changes extend its wait, where each would be shown in turn. One by another site ends it, and so is never hidden.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use hawser_model::{ObjectId, Seen, SiteId};
use hawser_rules::Position;
use serde::{Deserialize, Serialize};

use super::Step;
use crate::shown::face::Face;
use crate::shown::record::Record;
use crate::storage::{Key, Table, load};
use crate::{Tree, View};

/// This begins the rows of `Table::Locked` that say what each file waits for.
const WAIT_ROW: &[u8] = b"E";

/// A file waits for no more versions, so that a long chain of entries costs no more for each.
const MAX_AWAITED: usize = 16;

/// An entry that has just arrived.
pub(crate) struct Early {
    pub(super) site: SiteId,
    pub(super) steps: Vec<Step>,
    pub(super) needs: BTreeSet<Seen>,
}

/// Whose changes a frozen file has yet to show, and the versions that must land first.
#[derive(Clone, Serialize, Deserialize)]
struct Wait {
    site: SiteId,
    versions: BTreeSet<Seen>,
}

impl Early {
    fn objects(&self) -> BTreeSet<ObjectId> {
        self.steps.iter().map(|step| step.seen().object).collect()
    }

    fn removed(&self) -> impl Iterator<Item = ObjectId> {
        self.steps.iter().filter(|step| matches!(step, Step::Removes(..))).map(|step| step.seen().object)
    }
}

impl View<'_> {
    /// The objects whose bytes a file still waits for, if it was frozen for an entry.
    pub(crate) fn awaited_for_entries(&self, id: ObjectId) -> Option<BTreeSet<ObjectId>> {
        Some(self.still_coming(self.wait_of(id)?.versions).iter().map(|seen| seen.object).collect())
    }

    fn wait_of(&self, id: ObjectId) -> Option<Wait> {
        self.is_frozen(id).then(|| load(self.rows, Table::Locked, key(id))).flatten()
    }

    fn still_coming(&self, versions: BTreeSet<Seen>) -> BTreeSet<Seen> {
        versions.into_iter().filter(|seen| self.is_coming(*seen)).take(MAX_AWAITED).collect()
    }

    /// Whether a version has yet to land, or a later one in its stead. Another site's may be at sea, and is not waited for.
    fn is_coming(&self, seen: Seen) -> bool {
        let record = self.decoded(seen.object);
        let Some(object) = &record.object else { return false };
        let Some(found) = self.find(object, seen).filter(|it| !record.has_reached(it.position())) else {
            return false;
        };
        object.branches.iter().enumerate().any(|(branch, it)| {
            object.descends(Position { branch, depth: it.head.depth }, found.position())
                && (it.head.stored || it.head.by.site == found.version.by.site)
                && record.incoming().any(|incoming| incoming.head.id == it.head.id)
        })
    }

    /// What each file must wait for after `entries`. One that has no versions waits no longer.
    fn waits_after(&self, entries: &[Early]) -> BTreeMap<ObjectId, Wait> {
        // Whoever needs a version that has been deleted needs what its delete does.
        let (mut by_delete, mut needs) = (HashMap::<_, BTreeSet<Seen>>::new(), Vec::new());
        for entry in entries.iter().rev() {
            let later =
                entry.needs.iter().filter_map(|seen| by_delete.get(&(entry.site, seen.object))).flatten();
            let own = self.still_coming(entry.needs.iter().chain(later).copied().collect());
            by_delete.extend(entry.removed().map(|id| ((entry.site, id), own.clone())));
            needs.push(own);
        }
        let (mut waits, mut by_name) =
            (BTreeMap::<ObjectId, Wait>::new(), HashMap::<_, BTreeSet<Seen>>::new());
        for (entry, mut versions) in entries.iter().zip(needs.into_iter().rev()) {
            let (site, mut objects) = (entry.site, entry.objects());
            let places = Vec::from_iter(entry.steps.iter().flat_map(Step::places));
            let names =
                Vec::from_iter(places.iter().map(|it| (site, it.parent, self.key(&it.name).into_owned())));
            let wait_of = |id: ObjectId| waits.get(&id).cloned().or_else(|| self.wait_of(id));
            let is_own = |id: &ObjectId| wait_of(*id).is_some_and(|wait| wait.site == site);
            let waiters =
                Vec::from_iter(entry.removed().flat_map(|id| self.frozen_for_bytes_of(id)).filter(is_own));
            objects.extend(waiters);
            let tenants = places.iter().flat_map(|place| self.tenants_at(place)).map(|it| it.object);
            let earlier =
                objects.iter().copied().chain(tenants).filter_map(wait_of).filter(|it| it.site == site);
            versions.extend(earlier.flat_map(|wait| wait.versions));
            versions.extend(names.iter().filter_map(|name| by_name.get(name)).flatten());
            let versions = self.still_coming(versions);
            // A plain save waits for nothing, and is in nobody's way.
            objects.retain(|id| !versions.is_empty() || wait_of(*id).is_some());
            by_name.extend(
                names.into_iter().filter(|_| !versions.is_empty()).map(|name| (name, versions.clone())),
            );
            waits.extend(objects.into_iter().map(|id| (id, Wait { site, versions: versions.clone() })));
        }
        waits
    }
}

impl Tree<'_> {
    /// Freezes the files of the command's entries that must wait, and lets go of those that another site has changed.
    pub(crate) fn freeze_early_entries(&mut self) {
        let entries = std::mem::take(&mut self.touched.early);
        if entries.is_empty() {
            return;
        }
        for (id, wait) in self.view().waits_after(&entries) {
            let (record, was_waiting) = (self.view().record(id), self.view().wait_of(id).is_some());
            if wait.versions.is_empty() {
                if was_waiting {
                    self.end_wait(id);
                }
                continue;
            }
            // A draft or a lock has its own reason for what is shown, and directories never wait.
            let is_taken = record.sketch.is_some() || record.frozen.is_some() && !was_waiting;
            if is_taken || record.object.as_ref().is_none_or(|object| object.is_directory()) {
                continue;
            }
            let faces: Vec<Face> = self.touched.files.get(&id).cloned().unwrap_or_else(|| record.faces(id));
            self.txn.put(Table::Locked, key(id), &wait);
            for awaited in BTreeSet::from_iter(wait.versions.iter().map(|seen| seen.object)) {
                self.freeze_for_bytes(id, faces.clone(), awaited);
            }
            self.touched.files.remove(&id);
        }
    }

    pub(crate) fn end_wait(&mut self, id: ObjectId) {
        self.txn.delete(Table::Locked, key(id));
        self.store(id, Record { frozen: None, ..self.view().record(id) });
    }
}

fn key(id: ObjectId) -> Key {
    Key::new().bytes(WAIT_ROW).version(id.0)
}
