//! Drafts across a change of origin.
//!
//! A site that starts may be running from a backup, whose drafts were sealed in a future that it has
//! forgotten. It cannot tell that from a crash, so it gives them new ids, and is in [doubt](super::doubt) about them.
//! If it does seal one again, that is to the rules a second site making the same change: equal bytes merge, and
//! anything else is kept as a conflict.

use hawser_model::{Lamport, ObjectId, Origin, Seen, VersionId};

use crate::local::sketch::Before;
use crate::shown::record::Record;
use crate::storage::{Key, Table, load};
use crate::{Tree, View};

impl View<'_> {
    /// What a caller means by `basis`, which it may have been told while the draft had other ids.
    pub(super) fn reissued(&self, mut basis: Seen) -> Seen {
        // The old id stands for itself once it has come back from another site.
        let is_known = |seen: Seen| {
            let record = self.record(seen.object);
            record.faces(seen.object).iter().any(|face| face.seen == seen)
                || record.object.is_some_and(|object| self.find(&object, seen).is_some())
        };
        while let Some(new) = load::<Seen>(self.rows, Table::Reissued, key_of(basis))
            && !is_known(basis)
            && new.version.serial > basis.version.serial
        {
            basis = new;
        }
        basis
    }

    /// Whether this site had forgotten a version of its own. It then came like another site's, unannounced.
    pub(super) fn has_returned(&self, seen: Seen) -> bool {
        seen.version.origin != self.origin()
            && (self.last_id_of(seen.version.origin).is_none_or(|last| last.serial < seen.version.serial)
                || self.rows.get(Table::Reissued, key_of(seen).as_ref()).is_some())
    }

    /// The last id that these rows gave out in an earlier life.
    pub(super) fn last_id_of(&self, origin: Origin) -> Option<VersionId> {
        load(self.rows, Table::Meta, life_key(origin)).map(|serial| VersionId { origin, serial })
    }
}

impl Tree<'_> {
    /// Begins a new life of this site.
    ///
    /// These rows may be an old copy, whose drafts were sealed in a future that it has forgotten.
    /// So their new objects and versions take new ids.
    pub fn change_origin(&mut self, origin: Origin) {
        self.txn.put(Table::Meta, life_key(self.header.origin), &self.header.serial);
        self.header.began_after = self.header.last_change.map(|last| match self.header.began_after {
            Some([a, b, c, _]) if a != last => [last, a, b, c],
            earlier => earlier.unwrap_or([last; 4]),
        });
        if std::mem::replace(&mut self.header.origin, origin).site != origin.site {
            self.index_doubts_anew();
        }
        for (id, _) in self.view().all_drafts() {
            let mut draft = self.take_draft(id);
            // What was about to be sealed is dated by its last call, like a delete. The site may have been down for days since.
            let last_change =
                || draft.timer.and(draft.objects.iter().map(|id| self.view().record(*id).ctime).max());
            draft.dated = draft.dated.or_else(last_change);
            for object in &mut draft.objects {
                let mut record = self.view().record(*object);
                let mut slots = record.sketch.iter().flat_map(|sketch| &sketch.slots);
                let is_new = record.object.is_none() && slots.all(|slot| slot.before == Before::New);
                if is_new {
                    if object.0.origin == draft.changed.origin {
                        let slots = record.sketch.iter_mut().flat_map(|sketch| &mut sketch.slots);
                        slots.for_each(|slot| slot.former_id = Some(*object));
                    }
                    self.store(*object, Record::default());
                    *object = ObjectId(self.header.next_version());
                }
                for slot in record.sketch.iter_mut().flat_map(|sketch| &mut sketch.slots) {
                    let sealed = slot.shown_before().map(|before| before.seen);
                    let faces =
                        slot.now.iter_mut().chain(slot.vacancies.iter_mut().map(|left| &mut left.face));
                    for face in faces.filter(|face| Some(face.seen) != sealed) {
                        let key = key_of(face.seen);
                        let version = if is_new { object.0 } else { self.header.next_version() };
                        face.seen = load(self.rows(), Table::Reissued, &key)
                            .unwrap_or(Seen { object: *object, version });
                        face.line = if is_new { version } else { face.line };
                        self.txn.put(Table::Reissued, key, &face.seen);
                    }
                }
                self.store(*object, record);
            }
            self.put_draft(id, &draft);
        }
    }

    /// Makes backups of the files that were renamed to a backup's name just before the site stopped. Sealed as
    /// a move, that first step of a save would take the save itself along, if it comes back from another site.
    ///
    /// The drafts keep their time: a program on a node that outlived the others may yet finish its save.
    /// The greatest timestamp in the log is `latest`.
    pub fn start_cold(&mut self, latest: Lamport) {
        self.header.last_ino.0 += UNSYNCED_INODES;
        self.doubt_overtaken();
        self.doubt_drafts(latest);
        for id in self.view().sealable_drafts() {
            self.make_backups(id);
        }
    }
}

/// A cold start skips this many inode numbers, which creates that a power cut has undone may have given out.
/// The site log is synced at least once in each file of 2 MiB, and a create takes more than 32 bytes of that.
const UNSYNCED_INODES: u64 = 1 << 16;

/// Of the last serial that these rows gave out in that life.
fn life_key(origin: Origin) -> Vec<u8> {
    [b"life", Key::new().origin(origin).as_ref()].concat()
}

fn key_of(seen: Seen) -> Key {
    Key::of(seen.object).version(seen.version)
}
