//! Other sites' changes that are admitted, and are not shown yet because of a lock.
//!
//! The log and the objects take such a change as usual, so commits and reclaiming go on. Only what is
//! shown waits: the record is *frozen* with the faces that it had. That happens to
//!
//! - a file that is locked, and any other that comes to its name;
//! - the [companions](Companion) of a locked database, and any file that comes to one of their names;
//! - all of those also after the last lock has ended, until a log or journal that was left here has been
//!   written into the database. It would corrupt any other version;
//! - a file that is shown in a version which the fleet has forgotten, until a later one lands. That is the lot
//!   of a site that is restored from an old backup;
//! - at such a site, a file that an [adopted](super::adopted) state has replaced by one whose bytes are late;
//! - below level 5, the files of an entry that comes [ahead of its bytes](super::held);
//! - a file that goes because it was renamed over a frozen one. Its bytes would be shown nowhere.
//!
//! Local calls act on frozen faces as on any others. Like [deferring](crate::local), freezing is done
//! at the end of a command, so a lock that meets no change costs one row.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use hawser_model::{Body, Content, ObjectId, Place, VersionId};
use serde::{Deserialize, Serialize};

use crate::shown::face::Face;
use crate::shown::record::Record;
use crate::storage::{Key, Table, decode_row, load};
use crate::{Companion, DraftId, Event, Fate, Ino, Tree, View};

const LOCK_ROW: &[u8] = b"l";
const LEFT_ROW: &[u8] = b"d";
const FROZEN_ROW: &[u8] = b"f";

/// Apart from the others, since a whole tree may have these, and no command can go through them.
const FORGOTTEN_ROW: &[u8] = b"o";

/// What frozen objects wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Cause {
    /// The end of the locks on this file.
    Lock(Ino),
    /// The bytes of this file, which replaces them.
    Incoming(ObjectId),
    /// The object's own bytes, since the version that it shows is forgotten.
    Forgotten(ObjectId),
}

/// A file with a change from another site that this one does not show yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frozen {
    /// The file.
    pub object: ObjectId,
    /// The locked file that it waits for, which may be itself.
    pub lock: Option<Ino>,
    /// Or else the file whose bytes it waits for.
    pub awaited: Option<ObjectId>,
    /// The size of the versions that would be shown instead.
    pub bytes: u64,
}

impl Cause {
    fn key(self) -> Key {
        let key = Key::new().bytes(FROZEN_ROW);
        match self {
            Self::Lock(ino) => key.number(ino.0),
            Self::Incoming(object) => key.version(object.0),
            Self::Forgotten(object) => Key::new().bytes(FORGOTTEN_ROW).version(object.0),
        }
    }
}

fn wanted_by(event: &Event) -> Option<ObjectId> {
    if let Event::Wants(id) = event { Some(*id) } else { None }
}

fn key(row: &[u8], ino: Ino) -> Key {
    Key::new().bytes(row).number(ino.0)
}

impl Tree<'_> {
    /// Notes that a file has got its first lock, or lost its last.
    pub fn set_locked(&mut self, ino: Ino, is_locked: bool) {
        match (self.view().is_locked(ino), is_locked) {
            (false, true) => {
                self.txn.put(Table::Locked, key(LOCK_ROW, ino), &());
                self.header.totals.locked_files += 1;
            }
            (true, false) => {
                self.txn.delete(Table::Locked, key(LOCK_ROW, ino));
                self.header.totals.locked_files -= 1;
                if self.view().has_companion_to_clear_up(ino) && !self.view().has_row(LEFT_ROW, ino) {
                    self.txn.put(Table::Locked, key(LEFT_ROW, ino), &());
                    self.header.totals.left_databases += 1;
                }
                self.unfreeze(Cause::Lock(ino));
            }
            _ => {}
        }
    }

    /// For a copy of the rows that is to be another site's.
    pub fn forget_locks(&mut self) {
        self.view().files_with(LOCK_ROW).into_iter().for_each(|ino| self.set_locked(ino, false));
    }

    /// Sealing pins files that have lost their names. So between two drafts, if either is under a lock, the
    /// changes that the first has let through must be frozen before the second meets them.
    pub(crate) fn freeze_before_sealing(&mut self, draft: DraftId) {
        let view = self.view();
        let mut objects =
            view.keeps_any().then(|| view.draft(draft)).flatten().into_iter().flat_map(|it| it.objects);
        let is_locked = objects.any(|id| view.is_under_lock(id));
        drop(objects);
        if std::mem::replace(&mut self.touched.sealed_under_lock, is_locked) || is_locked {
            self.touched.files = self.freeze_changed_files();
        }
    }

    /// Freezes those of the files that the command has changed which must wait, and returns the others.
    pub(crate) fn freeze_changed_files(&mut self) -> BTreeMap<ObjectId, Vec<Face>> {
        if self.header.totals.left_databases > 0 {
            let mut cleared = self.view().files_with(LEFT_ROW);
            // One that this command would show under another name must stay beside its log.
            let was = |ino: Ino| self.touched.files.values().flatten().find(|face| face.ino == ino);
            cleared.retain(|ino| !self.view().has_companion_to_clear_up(*ino));
            cleared.retain(|ino| !was(*ino).is_some_and(|was| self.view().is_log_left_beside(&was.place)));
            for ino in cleared {
                self.txn.delete(Table::Locked, key(LEFT_ROW, ino));
                self.header.totals.left_databases -= 1;
                self.unfreeze(Cause::Lock(ino));
            }
        }
        self.freeze_early_entries();
        if self.header.totals.frozen > 0 {
            for file in Vec::from_iter(self.touched.events().filter_map(wanted_by)) {
                self.end_waits_for_bytes_of(file);
                self.unfreeze(Cause::Forgotten(file));
                self.end_wait_for_revision(file);
            }
        }
        let mut changed = std::mem::take(&mut self.touched.files);
        // The locked files first, since the others are found by the names that those have.
        if self.view().keeps_any() {
            changed.retain(|id, was| {
                let lock = was.iter().find(|face| self.view().keeps(face.ino));
                !lock.is_some_and(|face| self.freeze(*id, was, Cause::Lock(face.ino)))
            });
            self.freeze_files_at_locked_names(&mut changed);
        }
        let awaiting = self.view().map(&self.without_the_plain(&changed), |view, (id, was)| {
            view.awaits_successor(**id, was).then_some(**id)
        });
        let mut forgotten = Vec::from_iter(awaiting.into_iter().flatten());
        forgotten.retain(|id| self.freeze(*id, &changed[id], Cause::Forgotten(*id)));
        forgotten.iter().for_each(|id| drop(changed.remove(id)));
        for (id, heir) in self.replaced_early(&changed) {
            if self.freeze(id, &changed[&id], Cause::Incoming(heir)) {
                changed.remove(&id);
            }
        }
        self.freeze_files_renamed_over_frozen(&mut changed, &forgotten);
        changed
    }

    /// Lets go of the files that were frozen for `file`, unless they still wait for that or another.
    fn end_waits_for_bytes_of(&mut self, file: ObjectId) {
        let (cause, mut staying) = (Cause::Incoming(file), BTreeSet::new());
        let waiting = self.view().frozen_for(cause);
        if waiting.is_empty() {
            return;
        }
        let record = self.view().record(file);
        let is_blank = record.blank_branches(file).next().is_some()
            || record.is_held_back() && record.sealed_faces(file).is_empty();
        for id in waiting {
            let awaited = self
                .view()
                .awaited_for_entries(id)
                .unwrap_or_else(|| is_blank.then_some(file).into_iter().collect());
            if awaited.contains(&file) {
                staying.insert(id);
            } else if awaited.is_empty() {
                self.end_wait(id);
            }
        }
        if staying.is_empty() {
            self.txn.delete(Table::Locked, cause.key());
            self.header.totals.frozen -= 1;
        } else {
            self.txn.put(Table::Locked, cause.key(), &(cause, staying));
        }
    }

    fn freeze_files_at_locked_names(&mut self, changed: &mut BTreeMap<ObjectId, Vec<Face>>) {
        let lock_of = |view: &View, &(&id, was): &(&ObjectId, &Vec<Face>)| {
            let is = view.record(id).faces(id);
            let mut places: Vec<&Place> = was.iter().chain(&is).map(|face| &face.place).collect();
            places.dedup();
            places.into_iter().find_map(|place| view.lock_over(place))
        };
        // Freezing one may give the next a lock to wait for, or take it away.
        let (exposed, mut frozen) = (Vec::from_iter(&*changed), Vec::new());
        let unaffected = self.view().map(&exposed, lock_of).into_iter().take_while(Option::is_none).count();
        for file @ (id, was) in &exposed[unaffected..] {
            let lock = lock_of(&self.view(), file);
            frozen.extend(lock.filter(|lock| self.freeze(**id, was, Cause::Lock(*lock))).map(|_| **id));
        }
        frozen.iter().for_each(|id| drop(changed.remove(id)));
    }

    fn without_the_plain<'c>(
        &self,
        changed: &'c BTreeMap<ObjectId, Vec<Face>>,
    ) -> Vec<(&'c ObjectId, &'c Vec<Face>)> {
        changed.iter().filter(|(id, _)| !self.touched.plain.contains(id)).collect()
    }

    /// One that is frozen for this may in turn hide bytes that came to it from a third.
    /// Of those that show a `forgotten` version, only the ones that this command has changed can be looked at.
    fn freeze_files_renamed_over_frozen(
        &mut self,
        changed: &mut BTreeMap<ObjectId, Vec<Face>>,
        forgotten: &[ObjectId],
    ) {
        // Below level 5 a whole tree may be frozen for its bytes. What is renamed over those files has waited with them.
        let may_hide = |view: &View| {
            view.keeps_any() || view.rows.scan(Table::Locked, FORGOTTEN_ROW, FORGOTTEN_ROW).next().is_some()
        };
        while self.header.totals.frozen > 0
            && changed.values().any(|was| !was.is_empty())
            && may_hide(&self.view())
        {
            let (hidden, waiting) = (self.view().bodies_behind_frozen(forgotten), changed.len());
            changed.retain(|id, was| {
                let is_gone =
                    |body: &Body| self.view().record(*id).faces(*id).iter().all(|is| is.body != *body);
                let cause = was.iter().find_map(|old| hidden.get(&old.body).filter(|_| is_gone(&old.body)));
                !cause.is_some_and(|cause| self.freeze(*id, was, *cause))
            });
            if changed.len() == waiting {
                break;
            }
        }
    }

    /// Returns false if no program could tell the difference, or it is only one of attributes.
    /// A lock must not put off a change of who may read.
    fn freeze(&mut self, id: ObjectId, was: &[Face], cause: Cause) -> bool {
        let view = self.view();
        let (mut was, is) = (was.to_vec(), view.record(id).faces(id));
        // Sealing is no change to wait for, and files that were saved together must stay merged.
        for old in &mut was {
            is.iter().for_each(|new| old.date_as(new));
        }
        let stays = |old: &Face| {
            is.iter().any(|new| {
                let is_same = (new.ino, &new.place, &new.body) == (old.ino, &old.place, &old.body)
                    && new.log_note() == old.log_note();
                // A commit or a claim can give a contested name to a file that has not changed otherwise.
                is_same && ((old.seen == new.seen && old.ranks_like(new)) || !view.is_contested(old))
            })
        };
        // A new file's draft takes another id whenever the origin changes.
        let has_new_id = |old: &Face| view.owner_of(old.ino).is_some_and(|owner| owner != id);
        if was.len() == is.len() && was.iter().all(stays) || was.iter().any(has_new_id) {
            return false;
        }
        self.freeze_as(id, was, cause);
        true
    }

    /// Shows `faces` until the locks on a file have ended.
    pub(crate) fn freeze_for_lock(&mut self, id: ObjectId, faces: Vec<Face>, lock: Ino) {
        self.freeze_as(id, faces, Cause::Lock(lock));
    }

    /// Shows `faces` until a version of `awaited` has landed.
    pub(super) fn freeze_for_bytes(&mut self, id: ObjectId, faces: Vec<Face>, awaited: ObjectId) {
        self.freeze_as(id, faces, Cause::Incoming(awaited));
    }

    fn freeze_as(&mut self, id: ObjectId, faces: Vec<Face>, cause: Cause) {
        let (mut record, mut objects) = (self.view().record(id), self.view().frozen_for(cause));
        // A version that [puts back](Self::land_again) one of these has its number, which must go with whatever is done to the face.
        for landed in &mut record.landed {
            let is_put_back =
                |face: &Face| face.ino == landed.ino && self.view().is_made_from(landed.version, face.seen);
            if faces.iter().any(is_put_back) {
                landed.ino = self.header.next_ino();
            }
        }
        self.header.totals.frozen += u64::from(objects.is_empty());
        objects.insert(id);
        self.txn.put(Table::Locked, cause.key(), &(cause, objects));
        self.store(id, Record { frozen: Some(faces), sketch: None, ..record });
    }

    /// Whatever has another cause to wait is frozen again at the end of the command.
    fn unfreeze(&mut self, cause: Cause) {
        if let Cause::Lock(ino) = cause {
            self.wake_for_lock(ino);
        }
        let objects = self.view().frozen_for(cause);
        if !objects.is_empty() {
            self.txn.delete(Table::Locked, cause.key());
            self.header.totals.frozen -= 1;
        }
        for id in objects {
            self.store(id, Record { frozen: None, ..self.view().record(id) });
        }
    }
}

impl View<'_> {
    /// Whether a program at this site has locked the file, or mapped it shared and writable.
    pub fn is_locked(&self, ino: Ino) -> bool {
        self.header.totals.locked_files > 0 && self.has_row(LOCK_ROW, ino)
    }

    /// Whether other sites' changes are kept from the file.
    fn keeps(&self, ino: Ino) -> bool {
        self.is_locked(ino) || self.header.totals.left_databases > 0 && self.has_row(LEFT_ROW, ino)
    }

    /// Whether an object is shown at the name of a locked file, or of one of its companions.
    pub(crate) fn is_under_lock(&self, id: ObjectId) -> bool {
        self.keeps_any() && self.record(id).faces(id).iter().any(|face| self.lock_over(&face.place).is_some())
    }

    /// Whether such an object could lose a name to a rival, if it took another rank. It is frozen with all its forks.
    pub(crate) fn must_keep_rank(&self, id: ObjectId) -> bool {
        self.is_under_lock(id) && self.record(id).faces(id).iter().any(|face| self.is_contested(face))
    }

    /// The locked file that wants a place, or whose companion's it is. Or a locked log, whose name [depends](crate::view::logs) on what is there.
    pub(crate) fn lock_over(&self, place: &Place) -> Option<Ino> {
        let lock_at = |place: &Place| {
            let tenants = self.keeps_any().then(|| self.tenants_at(place))?;
            tenants.iter().map(|tenant| tenant.ino).find(|ino| self.keeps(*ino))
        };
        let locked_log = || {
            let places = Companion::LOGS.into_iter().filter_map(|kind| kind.place_beside(place));
            let mut logs = self.keeps_any().then_some(places)?.flat_map(|it| self.tenants_at(&it));
            logs.find(|it| self.keeps(it.ino) && self.has_log_note(it.object)).map(|it| it.ino)
        };
        lock_at(place)
            .or_else(|| lock_at(&Place { name: Companion::of(&place.name)?.1, ..*place }))
            .or_else(locked_log)
    }

    /// All the files that other sites' changes are kept from.
    pub(crate) fn kept_files(&self) -> Vec<Ino> {
        [LOCK_ROW, LEFT_ROW].map(|row| self.files_with(row)).concat()
    }

    pub(crate) fn is_contested(&self, face: &Face) -> bool {
        self.tenants_at(&face.place).len() != 1
    }

    pub(crate) fn keeps_any(&self) -> bool {
        self.header.totals.locked_files + self.header.totals.left_databases > 0
    }

    fn has_row(&self, row: &[u8], ino: Ino) -> bool {
        self.rows.get(Table::Locked, key(row, ino).as_ref()).is_some()
    }

    fn files_with(&self, row: &[u8]) -> Vec<Ino> {
        let rows = self.rows.scan(Table::Locked, row, row);
        rows.map(|(key, _)| Ino(Key::split_number(&key[row.len()..]).0)).collect()
    }

    fn has_companion_to_clear_up(&self, database: Ino) -> bool {
        let place = self.stat(database).ok().and_then(|it| self.shown_place(&it));
        place.is_some_and(|place| self.is_log_left_beside(&place))
    }

    /// It need not have its name just now. When a lock ends, another site's may take that until it is frozen again.
    fn is_log_left_beside(&self, place: &Place) -> bool {
        let places = [Companion::Journal, Companion::Wal].map(|kind| kind.place_beside(place));
        let mut companions = places.iter().flatten().flat_map(|place| self.tenants_at(place));
        companions.any(|it| self.writing(it.ino).is_some_and(|it| it.fate == Fate::Kept))
    }

    /// The file that another site has put in the place of `ino`, which was last shown at `place`.
    /// `ino` is then gone, or is a conflict copy.
    pub fn successor_of(&self, ino: Ino, place: &Place) -> Option<Ino> {
        let place = match self.thing(ino) {
            Ok(shown) => Place { name: shown.original_name()?.clone(), parent: shown.leader().place.parent },
            Err(_) if self.was_unlinked(ino) => return None,
            Err(_) => place.clone(),
        };
        self.file_at(&place).map(|file| file.ino()).filter(|successor| *successor != ino)
    }

    /// Whether an object is shown as it was, and not as the log has it.
    pub fn is_frozen(&self, id: ObjectId) -> bool {
        self.header.totals.frozen > 0 && self.decoded(id).frozen.is_some()
    }

    /// Whether that is because the version that it shows is forgotten. It is then incoming in any case.
    pub fn shows_forgotten(&self, id: ObjectId) -> bool {
        self.is_frozen(id) && !self.frozen_for(Cause::Forgotten(id)).is_empty()
    }

    /// Whether one of the faces that an object had is of a forgotten version, and what follows it has yet to land.
    fn awaits_successor(&self, id: ObjectId, was: &[Face]) -> bool {
        if was.is_empty() || self.header.totals.incoming_files + self.header.totals.held_entries == 0 {
            return false;
        }
        let record = self.record(id);
        let Some(object) = record.admitted_object() else { return false };
        let is = record.faces(id);
        let is_blank = |line: VersionId| is.iter().all(|face| face.line != line);
        let mut coming = object.branches.iter().filter(|it| it.removal().is_none() && !it.is_missing());
        // Which branch it was on is forgotten with it, so any may be the one that follows it.
        was.iter().any(|old| self.find(object, old.seen).is_none())
            && coming.any(|branch| is_blank(branch.fork.map_or(id.0, |(first, _)| first)))
    }

    /// The locked files for whose sake an object is kept as it is shown: itself, or its database.
    pub fn locks_over(&self, id: ObjectId) -> Vec<Ino> {
        let over =
            |face: Face| [Some(face.ino), self.database_of(&face.place).map(|(_, database)| database.ino)];
        self.record(id)
            .faces(id)
            .into_iter()
            .flat_map(over)
            .flatten()
            .filter(|ino| self.is_locked(*ino))
            .collect()
    }

    /// All the files that are frozen for a lock or another file, or will be again once their draft is sealed.
    pub fn frozen(&self) -> Vec<Frozen> {
        let mut frozen = BTreeMap::new();
        for (cause, objects) in self.frozen_by_cause() {
            let (lock, awaited) = match cause {
                Cause::Lock(ino) => (Some(ino), None),
                Cause::Incoming(file) | Cause::Forgotten(file) => (None, Some(file)),
            };
            for object in objects {
                let record = self.record(object);
                if record.frozen.is_none() && record.draft().is_none() {
                    continue;
                }
                let shown = record.faces(object);
                let is_new = |face: &Face| shown.iter().all(|old| old.seen != face.seen);
                let waiting = record.sealed_faces(object).into_iter().filter(is_new);
                let sizes = waiting.filter_map(|face| face.body.bytes_apart()).map(|content| content.size);
                frozen.insert(
                    object,
                    Frozen { object, lock, awaited, bytes: sizes.fold(0, u64::saturating_add) },
                );
            }
        }
        frozen.into_values().collect()
    }

    fn frozen_by_cause(&self) -> Vec<(Cause, BTreeSet<ObjectId>)> {
        let rows =
            (self.header.totals.frozen > 0).then(|| self.rows.scan(Table::Locked, FROZEN_ROW, FROZEN_ROW));
        rows.into_iter().flatten().map(|(_, row)| decode_row(Table::Locked, &row)).collect()
    }

    /// The bodies that frozen files would show, and do not. An empty file is nobody's work.
    fn bodies_behind_frozen(&self, forgotten: &[ObjectId]) -> HashMap<Body, Cause> {
        let mut hidden = HashMap::new();
        let forgotten = forgotten.iter().map(|id| (Cause::Incoming(*id), BTreeSet::from([*id])));
        for (cause, objects) in forgotten.chain(self.frozen_by_cause()) {
            for id in objects {
                let record = self.record(id);
                let Some(shown) = &record.frozen else { continue };
                let is_hidden = |body: &Body| {
                    *body != Body::File(Content::EMPTY) && shown.iter().all(|face| face.body != *body)
                };
                let bodies = record.sealed_faces(id).into_iter().map(|face| face.body);
                hidden.extend(bodies.filter(is_hidden).map(|body| (body, cause)));
            }
        }
        hidden
    }

    pub(super) fn frozen_for_bytes_of(&self, awaited: ObjectId) -> BTreeSet<ObjectId> {
        self.frozen_for(Cause::Incoming(awaited))
    }

    fn frozen_for(&self, cause: Cause) -> BTreeSet<ObjectId> {
        let row = (self.header.totals.frozen > 0).then(|| load(self.rows, Table::Locked, cause.key()));
        row.flatten().map(|(_, objects): (Cause, _)| objects).unwrap_or_default()
    }

    pub(crate) fn tenants_at(&self, place: &Place) -> Vec<crate::shown::index::Tenant> {
        let members = self.directory_of(place.parent).map(|dir| dir.members).unwrap_or_default();
        self.tenants(&members, &self.key(&place.name))
    }
}
