//! Other sites' changes that stay incoming because of a lock, or because other bytes are late.
//!
//! The log and the objects take such a change as usual, so commits and reclaiming go on. Only what is
//! shown waits: the record is *frozen* with the faces that it had. That happens to
//!
//! - a file that is locked, and any other that comes to its name;
//! - the [companions](Companion) of a locked database, and any file that comes to one of their names;
//! - all of those also after the last lock has ended, until a log or journal that was left here has been
//!   written into the database. It would corrupt any other version;
//! - a companion whose database is incoming, locked or not. Removing `db-wal` needs no bytes, so it
//!   would otherwise show before the `db` into which its commits were copied;
//! - a file that goes because it was renamed over a frozen one. Its bytes would be shown nowhere;
//! - a file that goes because one whose bytes are still on their way was moved over it. The name would be missing;
//! - a file that goes because a version of it, whose bytes are still on their way, has become a backup. It is shown in
//!   that one's stead, as if it had been moved;
//! - a file that goes because another site has withdrawn its own side of a conflict, while the other side is on its way;
//! - a file that is shown in a version which the fleet has forgotten, until a later one lands. That is the lot
//!   of a site that is restored from an old backup;
//! - a file that was deleted in favour of a [revision](super::revisions) whose bytes are still on their way.
//!
//! Local calls act on frozen faces as on any others. Like [deferring](crate::local), freezing is done
//! at the end of a command, so a lock that meets no change costs one row.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use hawser_model::{Body, Content, Lamport, ObjectId, Place, Seen, VersionId};
use hawser_rules::NoteKind;
use hawser_rules::{Dismissal, Position};
use serde::{Deserialize, Serialize};

use crate::shown::backups::Birth;
use crate::shown::face::Face;
use crate::shown::record::Record;
use crate::storage::{Key, Table, decode_row, load};
use crate::{Branch, Companion, DraftId, Event, Fate, Ino, Remains, Tree, View};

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
    /// The bytes of this database, of this file that was moved over them, or of this backup of theirs.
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
    /// Or else the file whose bytes it waits for: its database, what was moved over it, its backup or its revision.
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

pub(super) fn wanted_by(event: &Event) -> Option<ObjectId> {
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
        if self.header.totals.frozen > 0 {
            for file in Vec::from_iter(self.touched.events().filter_map(wanted_by)) {
                self.unfreeze(Cause::Incoming(file));
                self.unfreeze(Cause::Forgotten(file));
            }
            self.end_waits_for_revisions();
        }
        let mut changed = std::mem::take(&mut self.touched.files);
        // The locked files first, since the others are found by the names that those have.
        let keeps_any = self.view().keeps_any();
        if keeps_any {
            changed.retain(|id, was| {
                let lock = was.iter().find(|face| self.view().keeps(face.ino));
                !lock.is_some_and(|face| self.freeze(*id, was, Cause::Lock(face.ino)))
            });
        }
        let is_companion = |face: &Face| Companion::of(&face.place.name).is_some();
        let mut exposed = if keeps_any { Vec::from_iter(&changed) } else { self.without_the_plain(&changed) };
        exposed.retain(|(_, was)| keeps_any || was.is_empty() || was.iter().any(is_companion));
        let cause_of = |view: &View, &(&id, was): &(&ObjectId, &Vec<Face>)| {
            let is = view.record(id).faces(id);
            let mut places: Vec<&Place> = was.iter().chain(&is).map(|face| &face.place).collect();
            places.dedup();
            places.into_iter().find_map(|place| view.cause_at(place, &changed))
        };
        // Freezing one may give the next a cause, or take it away.
        let unaffected = self.view().map(&exposed, cause_of).into_iter().take_while(Option::is_none).count();
        let mut frozen = Vec::new();
        for file @ (id, was) in &exposed[unaffected..] {
            let cause = cause_of(&self.view(), file);
            frozen.extend(cause.filter(|cause| self.freeze(**id, was, *cause)).map(|_| **id));
        }
        frozen.iter().for_each(|id| drop(changed.remove(id)));
        self.freeze_files_moved_over(&mut changed);
        self.freeze_files_backed_up(&mut changed);
        let withdrawn = self.view().map(&self.without_the_plain(&changed), |view, (id, was)| {
            let is_early = |old| view.is_withdrawn_early(old) && !view.decoded(**id).has_left_regardless(old);
            was.iter().any(is_early).then_some(**id)
        });
        for id in withdrawn.into_iter().flatten() {
            if self.freeze(id, &changed[&id], Cause::Incoming(id)) {
                changed.remove(&id);
            }
        }
        let awaiting = self.view().map(&self.without_the_plain(&changed), |view, (id, was)| {
            view.awaits_successor(**id, was).then_some(**id)
        });
        let mut forgotten = Vec::from_iter(awaiting.into_iter().flatten());
        forgotten.retain(|id| self.freeze(*id, &changed[id], Cause::Forgotten(*id)));
        forgotten.iter().for_each(|id| drop(changed.remove(id)));
        self.freeze_files_renamed_over_frozen(&mut changed, &forgotten);
        self.keep_for_revisions(&mut changed);
        self.hold_back_for_forks_put_back(&changed);
        changed
    }

    /// One command may delete an incoming fork and put it back. What had the name in its stead has moved aside in between, and returns.
    fn hold_back_for_forks_put_back(&mut self, changed: &BTreeMap<ObjectId, Vec<Face>>) {
        let is_put_back = |it: &Branch| it.notes.iter().any(|note| note.kind == NoteKind::ReplaceMetMove);
        for (id, was) in self.without_the_plain(changed) {
            let old = self.view().decoded(*id);
            if old.has_forked() && !old.is_kept_as_it_was() && old.incoming().any(is_put_back) {
                let mut record = self.view().record(*id);
                record.hold_back(was.clone());
                self.store(*id, record);
            }
        }
    }

    pub(super) fn without_the_plain<'c>(
        &self,
        changed: &'c BTreeMap<ObjectId, Vec<Face>>,
    ) -> Vec<(&'c ObjectId, &'c Vec<Face>)> {
        changed.iter().filter(|(id, _)| !self.touched.plain.contains(id)).collect()
    }

    /// Keeps the files that were deleted by the entry that moved another to their name, if that shows nothing yet.
    fn freeze_files_moved_over(&mut self, changed: &mut BTreeMap<ObjectId, Vec<Face>>) {
        let mut taken = HashMap::new();
        for id in self.touched.moved_ahead.iter().copied().filter(|_| !changed.is_empty()) {
            let record = self.view().record(id);
            let shown = record.sealed_faces(id);
            let blank =
                record.incoming().filter(|branch| shown.iter().all(|face| face.place != branch.place));
            taken.extend(blank.map(|it| (self.name_row(&it.place).1, (id, it.arrival.lamport))));
        }
        if taken.is_empty() {
            return;
        }
        changed.retain(|id, was| {
            let newcomer = was.iter().find_map(|old| {
                let (view, (newcomer, came_at)) = (self.view(), taken.get(&self.name_row(&old.place).1)?);
                let went_at = view.branch_of(old.seen)?.deletion()?.lamport;
                let is_replaced =
                    view.tenants_at(&old.place).is_empty() && view.was_filled(&old.place, went_at..*came_at);
                is_replaced.then_some(newcomer)
            });
            !newcomer.is_some_and(|newcomer| self.freeze(*id, was, Cause::Incoming(*newcomer)))
        });
    }

    /// Keeps the files that were deleted by the entry that made a backup of a later version, if that shows nothing yet.
    /// They take the backup's name if it is free, since the program's next save wants theirs. A conflict copy may stay one.
    fn freeze_files_backed_up(&mut self, changed: &mut BTreeMap<ObjectId, Vec<Face>>) {
        let view = self.view();
        let gone = view.map(&self.without_the_plain(changed), |view, &(&id, was)| {
            let (is, mut gone) = (view.record(id).faces(id), Vec::new());
            for old in was.iter().filter(|old| !view.has_successor(old, &is)) {
                let deleted = view.deleted_after(old.seen).into_iter().filter(|(_, body)| *body != old.body);
                gone.extend(deleted.map(|(by, body)| ((by.lamport, by.by.site, body), old.clone())));
            }
            gone
        });
        let mut gone: HashMap<_, _> = gone.into_iter().flatten().collect();
        let wanting = self.touched.events().filter(|_| !gone.is_empty()).filter_map(wanted_by);
        // The backup has come earlier if the delete takes effect only in a new order.
        let births = gone.keys().map(|(lamport, site, body)| Birth::new(*lamport, *site, body));
        let earlier = births.flat_map(|birth| view.incoming_with(birth));
        let incoming = Vec::from_iter(BTreeSet::from_iter(wanting.chain(earlier)));
        let blank = view.map(&incoming, |view, &id| view.record(id).faces(id).is_empty().then_some(id));
        for backup in blank.into_iter().flatten() {
            let record = self.view().record(backup);
            let made = self.view().old_version(Seen { object: backup, version: backup.0 });
            for Branch { head, place, .. } in record.incoming() {
                let mut versions = [head].into_iter().chain(made.iter().map(|made| &made.version));
                let Some(old) =
                    versions.find_map(|it| gone.remove(&(it.lamport, it.by.site, it.body.clone())))
                else {
                    continue;
                };
                // What was saved in one directory may have been private there, and is never shown in another.
                let mut places =
                    [place, &old.place].into_iter().filter(|place| place.parent == old.place.parent);
                let was_copy = || View::new(self.txn.below()).thing(old.ino).is_ok_and(|it| !it.holds_place);
                let free = places.find(|place| self.view().is_free(place)).cloned();
                let free = free.or_else(|| was_copy().then(|| old.place.clone()));
                if let Some(place) = free.filter(|_| record.faces(backup).is_empty())
                    && changed.remove(&old.seen.object).is_some()
                {
                    let id = old.seen.object;
                    let faces = [self.view().record(id).faces(id), vec![Face { place, ..old }]].concat();
                    self.freeze_as(id, faces, Cause::Incoming(backup));
                }
            }
        }
    }

    /// One that is frozen for this may in turn hide bytes that came to it from a third.
    /// Of those that show a `forgotten` version, only the ones that this command has changed can be looked at.
    fn freeze_files_renamed_over_frozen(
        &mut self,
        changed: &mut BTreeMap<ObjectId, Vec<Face>>,
        forgotten: &[ObjectId],
    ) {
        while self.header.totals.frozen > 0 && !changed.is_empty() {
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
                let is_same = (new.ino, &new.place, &new.body) == (old.ino, &old.place, &old.body);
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

    fn freeze_as(&mut self, id: ObjectId, faces: Vec<Face>, cause: Cause) {
        let (record, mut objects) = (self.view().record(id), self.view().frozen_for(cause));
        self.header.totals.frozen += u64::from(objects.is_empty());
        objects.insert(id);
        self.txn.put(Table::Locked, cause.key(), &(cause, objects));
        self.store(id, Record { frozen: Some(faces), sketch: None, ..record });
    }

    /// Whatever has another cause to wait is frozen again at the end of the command.
    fn unfreeze(&mut self, cause: Cause) {
        let objects = self.view().frozen_for(cause);
        if !objects.is_empty() {
            self.txn.delete(Table::Locked, cause.key());
            self.header.totals.frozen -= 1;
        }
        objects.into_iter().for_each(|id| self.show_as_logged(id));
    }

    pub(super) fn show_as_logged(&mut self, id: ObjectId) {
        let mut record = self.view().record(id);
        if let Some(shown) = record.frozen.take() {
            record.hold_back(shown);
            self.store(id, record);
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

    /// The locked file that wants a place, or whose companion's it is.
    pub(crate) fn lock_over(&self, place: &Place) -> Option<Ino> {
        match self.cause_at(place, &BTreeMap::new())? {
            Cause::Lock(ino) => Some(ino),
            Cause::Incoming(_) | Cause::Forgotten(_) => None,
        }
    }

    /// All the files that other sites' changes are kept from.
    pub(crate) fn kept_files(&self) -> Vec<Ino> {
        [LOCK_ROW, LEFT_ROW].map(|row| self.files_with(row)).concat()
    }

    /// Whether a place has passed straight from one file to the next, from the first of two entries to the second.
    fn was_filled(&self, place: &Place, Range { start: mut at, end }: Range<Lamport>) -> bool {
        let stay = |it: Remains| Some((it.branch.arrival.lamport, it.branch.removal()?.lamport));
        let mut stays: BTreeMap<_, _> =
            self.remains(place.parent, Some(&place.name)).filter_map(stay).collect();
        while let Some(left_at) = stays.remove(&at).filter(|_| at != end) {
            at = left_at;
        }
        at == end
    }

    /// Whether one of `faces` is `old`, or was made from it. Its line cannot tell, since a new order may have put it on a fork.
    fn has_successor(&self, old: &Face, faces: &[Face]) -> bool {
        if faces.is_empty() || faces.iter().any(|face| face.seen == old.seen) {
            return !faces.is_empty();
        }
        let Some(object) = self.object(old.seen.object) else { return true };
        let position = |face: &Face| Some(self.find(&object, face.seen)?.position());
        faces.iter().any(|face| match position(face).zip(position(old)) {
            Some((later, earlier)) => object.descends(later, earlier),
            None => face.line == old.line,
        })
    }

    /// The deletes of versions that were made from `seen`, each with the bytes that its author saw.
    /// If `seen` has been forgotten, any version may have been.
    fn deleted_after(&self, seen: Seen) -> Vec<(Dismissal, Body)> {
        let Some(object) = self.object(seen.object) else { return Vec::new() };
        let found = self.find(&object, seen).map(|found| found.position());
        let deleted = |(index, branch): (usize, &Branch)| {
            let delete = branch.dismissed.filter(|it| !it.absorbed)?;
            let position = Position { branch: index, depth: delete.depth };
            if found.is_some_and(|found| !object.descends(position, found) || position == found) {
                return None;
            } else if delete.depth == branch.head.depth {
                return Some((delete, branch.head.body.clone()));
            }
            // Another site has saved on top of it.
            let mut older = self.superseded(seen.object).filter_map(|old| self.find(&object, old));
            Some((delete, older.find(|old| old.position() == position)?.version.body))
        };
        object.branches.iter().enumerate().filter_map(deleted).collect()
    }

    /// Whether nothing has a place, and no program here may be about to refill it.
    pub(super) fn is_free(&self, place: &Place) -> bool {
        self.tenants_at(place).is_empty() && !self.awaits_refill(place)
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

    /// Whether a companion is frozen until this database has landed. Sealing a move of the database ends that too.
    pub(crate) fn has_waiting_companion(&self, database: ObjectId) -> bool {
        !self.frozen_for(Cause::Incoming(database)).is_empty()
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
        if was.is_empty() || self.header.totals.incoming_files == 0 {
            return false;
        }
        let record = self.record(id);
        let Some(object) = record.object.as_ref().filter(|_| record.incoming().next().is_some()) else {
            return false;
        };
        let is = record.faces(id);
        let is_blank = |line: VersionId| is.iter().all(|face| face.line != line);
        // Which branch it was on is forgotten with it, so any may be the one that follows it.
        was.iter().any(|old| self.find(object, old.seen).is_none())
            && record.incoming().any(|branch| is_blank(branch.fork.map_or(id.0, |(first, _)| first)))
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

    /// All the files that are frozen for a lock or a database, or will be again once their draft is sealed.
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

    fn frozen_for(&self, cause: Cause) -> BTreeSet<ObjectId> {
        let row = (self.header.totals.frozen > 0).then(|| load(self.rows, Table::Locked, cause.key()));
        row.flatten().map(|(_, objects): (Cause, _)| objects).unwrap_or_default()
    }

    /// Why another site may not change what is at `place` just now.
    fn cause_at(&self, place: &Place, changed: &BTreeMap<ObjectId, Vec<Face>>) -> Option<Cause> {
        let lock_at = |place: &Place| {
            let tenants = self.keeps_any().then(|| self.tenants_at(place))?;
            tenants.iter().find(|tenant| self.keeps(tenant.ino)).map(|tenant| Cause::Lock(tenant.ino))
        };
        lock_at(place).or_else(|| {
            let database = Place { name: Companion::of(&place.name)?.1, ..*place };
            // A database that is saved faster than it can be sent is always incoming, and moves on all the same.
            let is_late = |id: &ObjectId| {
                let record = self.record(*id);
                let is_new = |was: &Vec<Face>| {
                    record.faces(*id).iter().any(|is| was.iter().all(|was| was.body != is.body))
                };
                !changed.get(id).is_some_and(is_new) && record.incoming().next().is_some()
            };
            let late = || self.tenants_at(&database).into_iter().map(|tenant| tenant.object).find(is_late);
            lock_at(&database).or_else(|| late().map(Cause::Incoming))
        })
    }

    pub(crate) fn tenants_at(&self, place: &Place) -> Vec<crate::shown::index::Tenant> {
        let members = self.directory_of(place.parent).map(|dir| dir.members).unwrap_or_default();
        self.tenants(&members, &self.key(&place.name))
    }
}
