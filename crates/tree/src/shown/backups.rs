//! Finding the incoming file that a deleted version has gone on as, however many are incoming.
//!
//! Invariant: an incoming object is listed under each [`Birth`] in its record, and under no other.
//!
//! `mv hull hull.bak` is logged as one entry, with a delete and an equal new version. The delete may take effect long
//! after that has come, when the order changes, and `hull` must then [stand in](crate::shown::frozen) for `hull.bak`.

use std::collections::BTreeSet;

use hawser_model::{Body, Lamport, ObjectId, Seen, SiteId, codec};
use serde::{Deserialize, Serialize};

use crate::shown::record::Record;
use crate::storage::{Key, Table, load};
use crate::{Tree, View};

/// This begins the rows of `Table::Locked` that hold the lists.
const ROW: &[u8] = b"b";

/// A hash of what a delete tells about its backup: the entry that made both, and the bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Birth([u8; 8]);

impl Birth {
    pub fn new(lamport: Lamport, site: SiteId, body: &Body) -> Self {
        let hash = blake3::hash(&codec::encode(&(lamport, site, body)));
        Self(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    fn key(self) -> Key {
        Key::new().bytes(ROW).bytes(&self.0)
    }
}

impl Record {
    fn listed_births(&self) -> &[Birth] {
        if self.births.is_empty() || self.incoming().next().is_none() { &[] } else { &self.births }
    }
}

impl View<'_> {
    pub(crate) fn incoming_with(&self, birth: Birth) -> BTreeSet<ObjectId> {
        load(self.rows, Table::Locked, birth.key()).unwrap_or_default()
    }
}

impl Tree<'_> {
    /// Notes that the entry which made a version may also have deleted something.
    pub fn note_possible_backup(&mut self, seen: Seen) {
        let mut record = self.view().record(seen.object);
        let found = record.object.as_ref().and_then(|object| self.view().find(object, seen));
        let Some(found) = found.filter(|found| !record.has_reached(found.position())) else { return };
        let birth = Birth::new(found.version.lamport, found.version.by.site, &found.version.body);
        if !record.births.contains(&birth) && record.sealed_faces(seen.object).is_empty() {
            record.births.push(birth);
            self.store(seen.object, record);
        }
    }

    pub(crate) fn index_backups(&mut self, id: ObjectId, old: &Record, new: &mut Record) {
        // Nothing stands in for a file that is shown.
        if !new.births.is_empty() && !new.sealed_faces(id).is_empty() {
            new.births.clear();
        }
        let (was, is) = (old.listed_births(), new.listed_births());
        for birth in was.iter().chain(is).filter(|birth| was.contains(birth) != is.contains(birth)) {
            let mut objects = self.view().incoming_with(*birth);
            objects.remove(&id);
            objects.extend(is.contains(birth).then_some(id));
            self.put_list(Table::Locked, &birth.key(), &Vec::from_iter(objects));
        }
    }
}
