//! What is still on its way: bytes to this site, bytes to the primary, and drafts to the log.

use std::collections::BTreeSet;

use hawser_model::{Body, Content, EntryRef, Lamport, Name, NodeId, ObjectId, Place, Seen, SiteId};
use hawser_rules::{Position, Version};

use super::View;
use crate::local::Draft;
use crate::local::sketch::Hold;
use crate::shown::face::{DRAFT, Face};
use crate::shown::record::Record;
use crate::storage::{Key, Table, decode_object_row, decode_unsplit_row};
use crate::{DraftId, Ino, Writing};

/// A version whose bytes this site should fetch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Want {
    /// The version, to land once the bytes are durable.
    pub seen: Seen,
    /// The bytes.
    pub content: Content,
    /// What this site has of the file, which the new bytes probably resemble.
    pub base: Option<Content>,
    /// The site that saved it, and so had the bytes.
    pub author: SiteId,
    /// The user who did.
    pub user: u32,
    /// The timestamp of that entry. Zero for a missing version or its stand-in, which is no news.
    pub lamport: Lamport,
    /// The primary has them too.
    pub stored: bool,
    /// Where the file wants to be.
    pub place: Place,
}

impl Want {
    /// The entry that made it.
    pub(crate) fn entry(&self) -> EntryRef {
        EntryRef { lamport: self.lamport, origin: self.seen.version.origin }
    }
}

/// Why a site needs some content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// It is shown, is about to be, or is part of a draft.
    Shown,
    /// It is being fetched.
    Wanted,
    /// It is the last version that the primary is known to hold, and stays until a newer one is.
    Fallback,
    /// It is deleted, and could be revived. [`crate::Tree::discard`] gives it up.
    Revivable,
    /// It was replaced or removed unread, and has [a lasting record](crate::Unread) or may yet become a conflict copy.
    /// A site that has it keeps it, but not every site has.
    Unseen,
}

/// A draft, as whoever waits for it needs to know it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DraftInfo {
    /// Its id.
    pub id: DraftId,
    /// It has something for the log, and a tick will seal it.
    pub timed: bool,
    /// If so, when it began to wait, by [`View::draft_clock_ms`].
    pub started_ms: Option<u64>,
    /// It has something for the log, but sealing it meets a bug.
    pub is_stuck: bool,
    /// It is from before a cold start, and waits until other sites have told whether it has been sealed already.
    pub is_in_doubt: bool,
    /// Files that have been saved by a close, and are still open.
    pub held_saves: Vec<(Ino, Content)>,
    /// It hides a change from another site until it is sealed.
    pub masking: bool,
    /// The objects in it.
    pub objects: Vec<ObjectId>,
    /// The size of the files that it deletes or replaces, which are kept until it is sealed.
    pub retired_bytes: u64,
}

impl View<'_> {
    /// The newest version of each file that is incoming, in the order of their objects.
    pub fn wants(&self, after: Option<ObjectId>) -> impl Iterator<Item = Want> {
        self.scan_after(Table::Incoming, after).flat_map(|(id, _)| self.wants_of(id))
    }

    /// The versions of one object that are incoming: those that held entries have pinned, the newest that the primary holds,
    /// and the newest of each fork.
    pub fn wants_of(&self, id: ObjectId) -> Vec<Want> {
        self.wants_in(id, &self.record(id))
    }

    pub(crate) fn wants_in(&self, id: ObjectId, record: &Record) -> Vec<Want> {
        let base = record.last_bytes();
        let wants = record.incoming().filter_map(|branch| {
            Some(Want {
                seen: Seen { object: id, version: branch.head.id },
                content: branch.head.body.bytes_apart()?,
                base,
                author: branch.head.by.site,
                user: branch.head.by.uid,
                lamport: branch.head.lamport,
                stored: branch.head.stored,
                place: branch.place.clone(),
            })
        });
        let older = |version, is_fallback| {
            let (seen, object) = (Seen { object: id, version }, record.object.as_ref()?);
            let found = self.find(object, seen).filter(|found| !record.has_admitted(found.position()))?;
            let place = object.branches[found.branch].place.clone();
            let Version { body, by, lamport, stored, .. } = found.version;
            let author = if is_fallback { self.primary() } else { by.site };
            let (content, stored) = (body.bytes_apart()?, stored || is_fallback);
            Some(Want { seen, content, base, author, user: by.uid, lamport, stored, place })
        };
        // What the primary has stored is wanted even under a newer version, which may stay out of reach for weeks.
        let stored = record.owed_fallbacks().filter_map(|version| older(version, true));
        let is_wanted = |version| {
            record.owed_fallbacks().chain(record.incoming().map(|it| it.head.id)).any(|it| it == version)
        };
        let pinned =
            record.lacking_pins().filter(|it| !is_wanted(*it)).filter_map(|version| older(version, false));
        pinned.chain(stored).chain(wants).collect()
    }

    /// The bytes that this site has, or last had, under a name. A file that was moved there probably resembles them.
    pub fn last_bytes_at(&self, place: &Place) -> Option<Content> {
        const MOST_DELETED: usize = 64;
        if let Some(file) = self.file_at(place) {
            return self.item(&file).body.bytes_apart();
        }
        let deleted = self.remains(place.parent, Some(&place.name)).take(MOST_DELETED);
        self.record(deleted.max_by_key(|it| it.order())?.seen.object).last_bytes()
    }

    /// The versions of an object that are shown and have been logged, each with the place that it is shown for.
    pub fn logged_faces(&self, id: ObjectId) -> Vec<(Seen, Place)> {
        let record = self.decoded(id);
        let logged = record.shown().iter().filter(|face| face.saved_at != DRAFT);
        logged.map(|face| (face.seen, face.place.clone())).collect()
    }

    /// Whether an object may be shown otherwise than the committed entries alone would have it.
    pub fn is_in_flux(&self, id: ObjectId) -> bool {
        self.decoded(id).is_in_flux()
    }

    /// Where an object is shown.
    pub fn paths_of(&self, id: ObjectId) -> Vec<Vec<Name>> {
        self.record(id).faces(id).into_iter().filter_map(|face| self.path(face.ino)).collect()
    }

    /// Whether a newer version of a shown file is on its way, or another site's change waits for a lock or for other bytes.
    pub fn is_incoming(&self, ino: Ino) -> bool {
        let faces = self.thing(ino).map(|thing| thing.faces).unwrap_or_default();
        faces.iter().map(|face| face.seen.object).any(|id| {
            let record = self.record(id);
            record.incoming().next().is_some()
                || record.frozen.is_some()
                || record.is_held_back()
                || self.is_locked(ino) && record.is_masking(id)
        })
    }

    /// The newest version of each file whose bytes the primary does not hold.
    pub fn unstored(&self) -> impl Iterator<Item = Seen> {
        self.scan_after(Table::Unstored, None).flat_map(|(object, _)| {
            let record = self.record(object);
            record.unstored().map(|branch| Seen { object, version: branch.head.id }).collect::<Vec<_>>()
        })
    }

    /// Whether the bytes of a version, or of one made from it, are here.
    pub fn has_landed(&self, seen: Seen) -> bool {
        let record = self.record(seen.object);
        let found = record.object.as_ref().and_then(|object| self.find(object, seen));
        found.is_some_and(|found| record.has_reached(found.position()))
    }

    /// A version that has yet to land, and the depth of the newest that it was made from and that has.
    pub fn awaiting_landing(&self, seen: Seen) -> Option<(hawser_rules::Version, Option<u64>)> {
        let record = self.record(seen.object);
        let object = record.object.as_ref()?;
        let found = self.find(object, seen).filter(|it| !record.has_reached(it.position()))?;
        let depth = record.depth_landed_before(found.position());
        Some((found.version, depth))
    }

    /// The versions of an object whose bytes are here, less those that others have replaced.
    pub fn landed_versions(&self, id: ObjectId) -> Vec<Version> {
        self.decoded(id).landed_versions().map(|(here, _)| here.version).collect()
    }

    /// Whether a version, or one made from it, has landed or been deleted. It may not be [shown](Self::has_shown) yet.
    pub fn is_readable(&self, seen: Seen) -> bool {
        let record = self.record(seen.object);
        let Some(object) = &record.object else { return true };
        let position = self.find(object, seen).map(|found| found.position());
        position.is_none_or(|position| record.has_reached(position) || object.is_dismissed(position))
    }

    /// Whether the primary holds a version or one made from it, or it has been deleted or forgotten.
    pub fn is_stored(&self, seen: Seen) -> bool {
        self.decoded(seen.object).object.as_ref().is_none_or(|object| self.is_stored_in(object, seen))
    }

    /// Likewise by some state of its `object`, such as the committed one.
    pub fn is_stored_in(&self, object: &crate::Object, seen: Seen) -> bool {
        let Some(found) = self.find(object, seen) else { return true };
        let mut newest_stored = object.branches.iter().enumerate().filter_map(|(branch, line)| {
            if line.head.stored {
                return Some(Position { branch, depth: line.head.depth });
            }
            let fallback = self.find(object, Seen { version: line.fallback?.1, ..seen })?;
            fallback.version.stored.then(|| fallback.position())
        });
        found.version.stored
            || object.is_dismissed(found.position())
            || newest_stored.any(|stored| object.descends(stored, found.position()))
    }

    /// Every object after `after`, with the content that this site needs for it.
    /// This is the one walk of the whole tree, for work in the background.
    pub fn retained(
        &self,
        after: Option<ObjectId>,
    ) -> impl Iterator<Item = (ObjectId, Vec<(Content, Need)>)> {
        self.records(after).map(|(id, record)| (id, self.needs(id, &record)))
    }

    pub(super) fn records(&self, after: Option<ObjectId>) -> impl Iterator<Item = (ObjectId, Record)> {
        self.scan_after(Table::Objects, after)
            .map(|(id, value)| (id, decode_object_row(self.rows, Table::Objects, id, &value)))
    }

    /// Where an object is shown with this content, if it is.
    pub fn path_of(&self, id: ObjectId, content: Content) -> Option<Vec<Name>> {
        let mut faces = self.record(id).faces(id).into_iter();
        self.path(faces.find(|face| face.body.bytes_apart() == Some(content))?.ino)
    }

    /// Every object after `after`, with what [`Self::readable_of`] says of it.
    pub fn readable(
        &self,
        after: Option<ObjectId>,
    ) -> impl Iterator<Item = (ObjectId, Vec<(Seen, Content)>)> {
        self.records(after).map(|(id, record)| (id, readable(id, &record)))
    }

    /// The logged versions of an object that this site shows, with their bytes, which are here.
    pub fn readable_of(&self, id: ObjectId) -> Vec<(Seen, Content)> {
        readable(id, &self.record(id))
    }

    /// The bytes of a version, if the log has it and it has any.
    pub fn content_of(&self, seen: Seen) -> Option<Content> {
        self.find(&self.object(seen.object)?, seen)?.version.body.bytes_apart()
    }

    /// The contents of the files that an object shows. Given a `row` that it has lately had, it may answer for that, and read nothing.
    pub fn contents_shown(
        &self,
        id: ObjectId,
        row: Option<&[u8]>,
    ) -> impl Iterator<Item = (Ino, Content)> + use<> {
        let record =
            row.and_then(|row| decode_unsplit_row(Table::Objects, row)).unwrap_or_else(|| self.record(id));
        record.faces(id).into_iter().filter_map(|face| Some((face.ino, face.body.bytes_apart()?)))
    }

    /// The content that this site needs for one object.
    pub fn retained_of(&self, id: ObjectId) -> Vec<(Content, Need)> {
        self.needs(id, &self.record(id))
    }

    pub(super) fn needs(&self, id: ObjectId, record: &Record) -> Vec<(Content, Need)> {
        let mut needs = Vec::new();
        for slot in record.sketch.iter().flat_map(|sketch| &sketch.slots) {
            let vacated =
                slot.vacancies.iter().flat_map(|left| left.whole.iter().chain([&left.face])).cloned();
            let faces = [slot.now.clone(), slot.public(), slot.shown_before().cloned()].into_iter().flatten();
            let closed = slot.hold.iter().flat_map(Hold::overwritten_closes).map(|it| it.face.clone());
            needs.extend(faces.chain(vacated).chain(closed).map(|face| (face.body, Need::Shown)));
        }
        needs.extend(record.frozen.iter().flatten().map(|face| (face.body.clone(), Need::Shown)));
        needs.extend(record.unseen.iter().map(|unseen| (unseen.face.body.clone(), Need::Unseen)));
        needs.extend(record.open_unread().filter_map(|it| Some((Body::File(it.content?), Need::Unseen))));
        if let Some(object) = record.admitted_object() {
            let pinned =
                record.lacking_pins().filter_map(|version| self.find(object, Seen { object: id, version }));
            needs.extend(pinned.map(|found| (found.version.body, Need::Wanted)));
            needs.extend(record.landed_versions().map(|(here, _)| {
                let need = if object.is_dismissed(here.position()) { Need::Revivable } else { Need::Shown };
                (here.version.body, need)
            }));
        }
        needs.extend(
            record.incoming().chain(record.missing()).map(|branch| (branch.head.body.clone(), Need::Wanted)),
        );
        let fallbacks = record.living().filter(|it| !it.head.stored).filter_map(|branch| branch.fallback);
        let fallbacks = fallbacks.filter_map(|(_, version)| self.old_version(Seen { object: id, version }));
        needs.extend(fallbacks.map(|old| (old.version.body, Need::Fallback)));
        needs.into_iter().filter_map(|(body, need)| Some((body.bytes_apart()?, need))).collect()
    }

    /// The files that are kept from other sites until `node` releases them.
    pub fn held_by(&self, node: NodeId) -> Vec<Ino> {
        let objects = self.all_drafts().into_iter().flat_map(|(_, draft)| draft.objects);
        let slots = objects.flat_map(|object| self.record(object).sketch).flat_map(|sketch| sketch.slots);
        let held = slots.filter(|slot| slot.hold.as_ref().is_some_and(|hold| hold.is_by(node)));
        held.filter_map(|slot| Some(slot.now?.ino)).collect()
    }

    /// The files whose content is kept from the log until a program closes them.
    pub fn held_files(&self) -> BTreeSet<Ino> {
        let objects = self.all_drafts().into_iter().flat_map(|(_, draft)| draft.objects);
        let slots = objects.flat_map(|object| self.record(object).sketch).flat_map(|sketch| sketch.slots);
        slots.filter(|slot| slot.hold.is_some()).filter_map(|slot| Some(slot.now?.ino)).collect()
    }

    /// The files of the drafts that [are stuck](DraftInfo::is_stuck).
    pub fn stuck_files(&self) -> BTreeSet<Ino> {
        let stuck = self.all_drafts().into_iter().filter(|(_, draft)| draft.is_stuck);
        stuck.flat_map(|(_, draft)| draft.objects).flat_map(|object| self.inodes_of(object)).collect()
    }

    /// What is known of a file's content, if that is held.
    pub fn writing(&self, ino: Ino) -> Option<Writing> {
        let slots = self.record(self.owner_of(ino)?).sketch?.slots;
        let slot = slots.into_iter().find(|slot| slot.now.as_ref().is_some_and(|now| now.ino == ino))?;
        Some(slot.hold?.writing)
    }

    /// The time that ticks have let pass.
    pub fn draft_clock_ms(&self) -> u64 {
        self.header.clock_ms
    }

    /// All drafts, oldest first.
    pub fn drafts(&self) -> Vec<DraftInfo> {
        let describe = |(id, draft): (DraftId, Draft)| {
            let mut info = DraftInfo {
                id,
                timed: draft.timer.is_some(),
                started_ms: draft.timer.map(|timer| timer.started_ms),
                is_stuck: draft.is_stuck,
                is_in_doubt: draft.is_in_doubt,
                held_saves: Vec::new(),
                masking: false,
                objects: draft.objects.clone(),
                retired_bytes: 0,
            };
            for object in draft.objects {
                let record = self.record(object);
                info.masking |= record.is_masking(object);
                let size = |face: &Face| face.body.bytes_apart().map_or(0, |content| content.size);
                for slot in record.sketch.iter().flat_map(|sketch| &sketch.slots) {
                    let earlier =
                        slot.vacancies.iter().map(|vacancy| &vacancy.face).chain(slot.shown_before());
                    let gone =
                        earlier.filter(|face| slot.now.as_ref().is_none_or(|now| now.body != face.body));
                    info.retired_bytes = info.retired_bytes.saturating_add(gone.map(size).max().unwrap_or(0));
                }
                let slots = record.sketch.into_iter().flat_map(|sketch| sketch.slots);
                let held = slots.filter(|slot| slot.hold.as_ref().is_some_and(Hold::is_awaited));
                let content = |face: Face| (face.ino, face.body.bytes_apart().unwrap_or(Content::EMPTY));
                info.held_saves.extend(held.filter_map(|slot| slot.now).map(content));
            }
            info
        };
        self.all_drafts().into_iter().map(describe).collect()
    }

    /// The rows of a table that is keyed by object.
    pub(crate) fn scan_after(
        &self,
        table: Table,
        after: Option<ObjectId>,
    ) -> impl Iterator<Item = (ObjectId, Vec<u8>)> {
        let from = after.map_or_else(Key::new, |after| Key::of(after).successor());
        self.rows.scan(table, &[], from.as_ref()).map(|(key, value)| (Key::split_object(&key).0, value))
    }
}

fn readable(id: ObjectId, record: &Record) -> Vec<(Seen, Content)> {
    record
        .sealed_faces(id)
        .into_iter()
        .filter_map(|face| Some((face.seen, face.body.bytes_apart()?)))
        .collect()
}
