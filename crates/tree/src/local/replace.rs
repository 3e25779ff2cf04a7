//! Saves by replacement: a *new* file that takes a name is the next version of the file that has, or
//! just had, that name. Any other file that takes a name has only moved there, and stays the file that it was.

use hawser_model::{Level, Name, ObjectId, Seen};
use hawser_rules::is_backup_of;

use super::draft::REFILL_MS;
use super::edit::{Edit, Inode, SlotRef, Source};
use super::save::UNLINKED_SLOTS;
use crate::local::sketch::{Before, Hold, Predecessor, Slot, Vacancy};
use crate::shown::face::Face;
use crate::shown::record::Maker;
use crate::storage::{Key, Table, decode_row, load};
use crate::view::{Directory, Thing};
use crate::{At, Ino, Tree, View};

/// The most names that a file may leave before its draft is sealed.
const MAX_VACANCIES: usize = 4;

/// In a directory with this bit of the mode, a file may be moved by its owner, and not by all who may write there.
const STICKY: u16 = 0o1000;

/// A slot that has left some name, and which of its vacancies that is.
pub(super) type Left = (SlotRef, usize);

impl Vacancy {
    fn awaits_sync(&self, uid: u32, dir: &Directory) -> bool {
        self.makes_way && self.uid == Some(uid) && dir.members.contains(&self.face.place.parent)
    }
}

impl Tree<'_> {
    /// The user has synced `dir`, so what they have taken from names there no longer makes way for a save. No draft changes by that.
    /// The same goes for what was there before the open files `successors`.
    pub fn confirm_removals(&mut self, uid: u32, dir: Ino, successors: &[Ino]) {
        let Ok(directory) = self.view().directory(dir) else { return };
        let view = self.view();
        let successors = successors.iter().filter(|ino| view.follows_unsynced_removal(**ino, dir));
        for face in Vec::from_iter(successors.flat_map(|ino| view.thing(*ino)).flat_map(|it| it.faces)) {
            let mut record = self.view().record(face.seen.object);
            let slots = record.sketch.iter_mut().flat_map(|it| &mut it.slots);
            let own = slots.filter(|slot| slot.now.as_ref().is_some_and(|now| now.ino == face.ino));
            own.filter_map(|slot| slot.hold.as_mut()?.predecessor.as_mut()).for_each(|it| it.has_gone = true);
            self.store(face.seen.object, record);
        }
        for object in self.view().unsynced_removals(uid, dir) {
            let mut record = self.view().record(object);
            let left = record.sketch.iter_mut().flat_map(|it| &mut it.slots).flat_map(|it| &mut it.vacancies);
            left.filter(|it| it.awaits_sync(uid, &directory)).for_each(|it| it.makes_way = false);
            self.store(object, record);
        }
    }
}

impl View<'_> {
    /// Whether the open file `ino` was created in place of one that has left `dir`, and that a crash would bring back.
    pub fn follows_unsynced_removal(&self, ino: Ino, dir: Ino) -> bool {
        let left = self.hold_on(ino).and_then(|hold| hold.predecessor).filter(|it| !it.has_gone);
        left.is_some_and(|it| self.directory(dir).is_ok_and(|dir| dir.members.contains(&it.parent)))
    }

    /// The objects whose vacancies [`Tree::confirm_removals`] would change.
    pub fn unsynced_removals(&self, uid: u32, dir: Ino) -> Vec<ObjectId> {
        let Ok(dir) = self.directory(dir) else { return Vec::new() };
        let mut objects = Vec::new();
        for prefix in dir.members.iter().map(|member| Key::of(*member)) {
            let rows = self.rows.scan(Table::Vacancies, prefix.as_ref(), prefix.as_ref());
            objects.extend(rows.flat_map(|(_, row)| decode_row::<Vec<ObjectId>>(Table::Vacancies, &row)));
        }
        objects.retain(|object| {
            let slots = self.record(*object).sketch.into_iter().flat_map(|sketch| sketch.slots);
            slots.flat_map(|slot| slot.vacancies).any(|left| left.awaits_sync(uid, &dir))
        });
        objects
    }

    /// Whether a file that the log never had has only just made way under a name. It cannot come back, so it has no [`Vacancy`].
    pub fn was_just_left_by_new_file(&self, At { dir, name }: &At) -> bool {
        let until_ms = |dir| load::<u64>(self.rows, Table::Unlinked, self.key_of_left(&dir, name));
        self.directory(*dir).ok().and_then(until_ms).is_some_and(|until_ms| self.header.clock_ms < until_ms)
    }

    /// Names share a bounded number of rows, which errs on the side of a name having been left.
    fn key_of_left(&self, dir: &Directory, name: &Name) -> Key {
        let mix = |hash: u64, byte: &u8| hash.wrapping_mul(257).wrapping_add((*byte).into());
        Key::new().number(8 * UNLINKED_SLOTS + self.key(name).iter().fold(dir.ino.0, mix) % UNLINKED_SLOTS)
    }
}

impl Edit<'_, '_> {
    /// Whether a file that takes a name is the next version of what was there. It is if it is *new*: this user
    /// created it, it has had no other name, and it was open a moment ago. So is a conflict copy of that name.
    pub fn succeeds(
        &mut self,
        (dir, file): (&Directory, &Thing),
        to: (&Directory, &Name),
        just_closed: bool,
    ) -> bool {
        if dir == to.0 && file.original_name().is_some_and(|name| self.tree.header.names.same(name, to.1)) {
            return true;
        }
        self.is_new(file, just_closed) && !self.changes_hands(to, file.leader().attrs.uid)
    }

    /// Whether a file of `owner`'s would follow another user's under a name in a sticky directory. It must then be another
    /// file, or that user's move at another site would take it along, which the directory forbids.
    pub fn changes_hands(&self, (dir, name): (&Directory, &Name), owner: u32) -> bool {
        let view = self.tree.view();
        if !view.stat(dir.ino).is_ok_and(|dir| dir.attrs.mode & STICKY != 0) {
            return false;
        }
        let sketches = view.left_name(dir, name).into_iter().flat_map(|object| view.record(object).sketch);
        let left = sketches.flat_map(|sketch| sketch.slots).flat_map(|slot| slot.vacancies);
        let left = left.filter(|left| left.is_at(self.tree.header.names, dir, name)).map(|left| left.face);
        let holder = view.thing_named(dir, name).into_iter().flat_map(|thing| thing.faces);
        holder.chain(left).any(|face| face.attrs.uid != owner)
    }

    pub fn is_new(&mut self, file: &Thing, just_closed: bool) -> bool {
        self.slots_of(file).iter().all(|slot| {
            let is_open = just_closed || self.slot(*slot).hold.is_some();
            let (own, now) = ((self.face(*slot).ino, self.by.uid), self.tree.header.clock_ms);
            // A file such as `mktemp` leaves is new when it gets its first bytes, whoever made it and however long ago.
            let is_being_filled = |hold: &Hold| hold.shows_empty_file() && hold.writing.fate.is_half();
            self.slot(*slot).hold.as_ref().is_some_and(is_being_filled)
                || self
                    .record(*slot)
                    .makers
                    .iter()
                    .any(|it| (it.ino, it.uid) == own && (is_open || now < it.new_until_ms))
        })
    }

    /// Whether a file that is no longer new, and takes the name that others have `left`, is a stale editor's save.
    /// As a move, it would leave a version that the editor has not seen to be deleted, now or as a backup.
    pub fn is_late_stale_save(&mut self, file: &Thing, left: &[Left], basis: Option<Seen>) -> bool {
        if left.is_empty() || !self.are_on_their_way_out(left) || !self.is_new(file, true) {
            return false;
        }
        let as_it_was = |&(slot, vacancy): &Left| (slot, self.slot(slot).vacancies[vacancy].face.clone());
        let (were, slots) = (Vec::from_iter(left.iter().map(as_it_was)), self.slots_of(file));
        let inode = self.inode(&slots);
        basis.is_some_and(|basis| self.is_unseen(&were, Some(&inode), basis))
    }

    /// Whether the files that have `left` a name were deleted, or given a backup's name.
    fn are_on_their_way_out(&mut self, left: &[Left]) -> bool {
        left.iter().all(|&(slot, vacancy)| {
            let Slot { now, vacancies, .. } = self.slot(slot);
            now.as_ref().is_none_or(|now| is_backup_of(&vacancies[vacancy].face.place.name, &now.place.name))
        })
    }

    /// Whether they left as the first step of a save, and not by a move whose end has since been removed.
    pub fn were_to_be_replaced(&mut self, left: &[Left]) -> bool {
        let (slot, vacancy) = left[0];
        self.slot(slot).vacancies[vacancy].makes_way && self.are_on_their_way_out(left)
    }

    /// Whether each has been moved away to be kept, or has had its removal confirmed.
    pub fn have_gone_for_good(&mut self, left: &[Left]) -> bool {
        left.iter()
            .all(|&(slot, vacancy)| self.slot(slot).vacancies[vacancy..].iter().all(|it| !it.makes_way))
    }

    /// A file has just been created in place of those that had left `slots`.
    pub fn note_predecessors(&mut self, slots: &[SlotRef], has_gone: bool) {
        if self.tree.view().level() < Level::DIRECTORY_SYNCS {
            return;
        }
        for slot in slots {
            let slot = self.slot(*slot);
            if let (Some(Face { place, body, .. }), Some(hold)) = (slot.public(), &mut slot.hold) {
                hold.predecessor = Some(Box::new(Predecessor { parent: place.parent, body, has_gone }));
            }
        }
    }

    /// Notes that the file `ino` has just been written or closed, and whether it has just been `created` too.
    pub fn keep_new(&mut self, ino: Ino, created: bool) {
        let new_until_ms = self.tree.header.clock_ms + REFILL_MS;
        let earlier = self.records.iter().flat_map(|(_, record)| &record.makers).find(|it| it.ino == ino);
        let Some(uid) = created.then_some(self.by.uid).or(earlier.map(|it| it.uid)) else { return };
        self.tree.header.new_until_ms = new_until_ms;
        // A stale editor's save may have taken the inode to another object.
        for (id, record) in &mut self.records {
            let shown: Vec<Ino> = record.faces(*id).iter().map(|face| face.ino).collect();
            record.makers.retain(|maker| maker.ino != ino && shown.contains(&maker.ino));
            record.makers.extend(shown.contains(&ino).then_some(Maker { ino, uid, new_until_ms }));
        }
    }

    /// The slots of a thing that is leaving its name. A file remembers that, in case this is the start of a
    /// save by replacement, and those that left the name earlier can then no longer come back to it.
    pub fn vacate(&mut self, dir: &Directory, thing: &Thing, makes_way: bool) -> Vec<SlotRef> {
        let (slots, name) = (self.slots_to_move(dir, thing), &thing.name);
        for (slot, vacancy) in self.vacancies(dir, name, !thing.is_directory()) {
            self.slot(slot).vacancies[vacancy].uid = None;
        }
        // Of merged files, the caller's node knows only the one that it was shown.
        if slots.len() > 1 && !thing.is_directory() {
            self.adopt(&slots);
        }
        for slot in &slots {
            let (face, whole) = (self.face(*slot).clone(), self.slot(*slot).public());
            let vacancy = Vacancy { uid: Some(self.by.uid), face, whole, makes_way };
            self.record(*slot).makers.retain(|maker| maker.ino != vacancy.face.ino);
            let slot = self.slot(*slot);
            if slot.before != Before::New && !vacancy.face.is_directory() {
                slot.vacancies.push(vacancy);
                self.urgent |= slot.vacancies.len() > MAX_VACANCIES;
                self.vacated = true;
            } else if makes_way && vacancy.face.body.bytes_apart().is_some() {
                let (key, until_ms) =
                    (self.tree.view().key_of_left(dir, name), self.tree.header.clock_ms + REFILL_MS);
                self.tree.txn.put(Table::Unlinked, key, &until_ms);
                // The clock runs until then.
                self.tree.header.new_until_ms = until_ms;
            }
        }
        slots
    }

    /// The files that this user has just taken from `name`, for a call that brings a file there or takes one away.
    /// If another user has, or that was long ago, or the call is about a directory, they cannot come back, and must reach the log first.
    pub fn vacancies(&mut self, dir: &Directory, name: &Name, is_file: bool) -> Vec<Left> {
        let (view, rules, uid) = (self.tree.view(), self.tree.header.names, self.by.uid);
        let objects = view.left_name(dir, name);
        let sketches: Vec<_> = objects.iter().filter_map(|object| view.record(*object).sketch).collect();
        let mut all = sketches.iter().flat_map(|sketch| &sketch.slots).flat_map(|slot| &slot.vacancies);
        let mut drafts = sketches.iter().filter_map(|sketch| view.draft(sketch.draft?));
        let is_too_late = drafts.any(|draft| draft.is_in_doubt && draft.timer.is_none());
        if !is_file
            || is_too_late
            || all.any(|left| left.uid.is_some_and(|by| by != uid) && left.is_at(rules, dir, name))
        {
            self.follows.extend(sketches.iter().filter_map(|sketch| sketch.draft));
            return Vec::new();
        }
        let is_it = |left: &Vacancy| left.uid.is_some() && left.is_at(rules, dir, name);
        let slots: Vec<SlotRef> = objects.iter().flat_map(|object| self.open(*object)).collect();
        slots
            .into_iter()
            .filter_map(|slot| Some((slot, self.slot(slot).vacancies.iter().rposition(is_it)?)))
            .collect()
    }

    /// The last whole version of a file that has left its name, if the log lacks that.
    pub fn unsealed_save(&mut self, (slot, vacancy): Left) -> Option<Face> {
        let slot = self.slot(slot);
        let whole = slot.vacancies[vacancy].whole.clone();
        whole.filter(|whole| slot.shown_before().is_none_or(|before| before.body != whole.body))
    }

    /// Brings a file back to the name that it left, to be replaced there. If it was only renamed, a backup stays.
    pub fn recall(&mut self, dir: &Directory, left: &[Left]) -> Vec<SlotRef> {
        if !self.are_on_their_way_out(left) {
            self.source = Source::Nothing;
        }
        for &(slot, vacancy) in left {
            let Face { ino, seen, .. } = self.slot(slot).vacancies[vacancy].face;
            self.recalled.push((ino, seen));
        }
        let slots: Vec<SlotRef> = left.iter().map(|(slot, _)| *slot).collect();
        self.leave_backup(&slots);
        self.put_back(dir, left)
    }

    /// Removes the renamed files among `slots`, and has their inodes go on as new files in the same places.
    /// As a version of the last backup, one would follow another site's rename of that, and take the place of its bytes.
    pub fn leave_backup(&mut self, slots: &[SlotRef]) {
        let mut moved: Vec<(Directory, Face, Inode)> = Vec::new();
        let faces: Vec<_> =
            slots.iter().filter_map(|slot| Some((*slot, self.slot(*slot).now.clone()?))).collect();
        for (slot, face) in faces {
            let backup = self.tree.view().thing(face.ino).expect("the call has not moved it");
            let dir = self.directory_of(&backup);
            // A new object arrives last, which would change the conflict names where it is.
            if self.still_shows(&backup) {
                self.slots_to_move(&dir, &backup);
            }
            let face = self.face(slot).clone();
            let inode = self.inode_for_reuse(&[slot], face.place.parent);
            self.take(&[slot]);
            moved.push((dir, face, inode));
        }
        // Files that had merged moved together, and make one backup.
        moved.sort_by_key(|(dir, face, _)| (dir.ino, face.place.name.clone(), face.ino));
        moved.dedup_by(|(here, a, dropped), (there, b, kept)| {
            let is_one = here == there && a.place.name == b.place.name && a.merges_with(b);
            if is_one && kept.attrs.same_access(&dropped.attrs) {
                kept.attrs.merge_xattrs(&dropped.attrs);
            }
            is_one
        });
        for (dir, Face { place, pinned_from, .. }, inode) in moved {
            slots.iter().for_each(|slot| _ = self.slot(*slot).backups.insert(inode.ino));
            let makers: Vec<Maker> =
                slots.iter().flat_map(|slot| self.record(*slot).makers.clone()).collect();
            // The backup that was deleted to make room for this one stays deleted, and a later file succeeds this one.
            for (slot, vacancy) in self.vacancies(&dir, &place.name, true) {
                self.slot(slot).vacancies[vacancy].uid = None;
            }
            let backup = self.add(place, inode.clone(), None);
            self.face(backup).pinned_from = pinned_from;
            self.record(backup).makers.extend(makers.into_iter().find(|maker| maker.ino == inode.ino));
        }
    }

    /// Shows removed files as they were before they left a name.
    fn put_back(&mut self, dir: &Directory, left: &[Left]) -> Vec<SlotRef> {
        for &(slot, vacancy) in left {
            let face = self.slot(slot).vacancies.split_off(vacancy).swap_remove(0).face;
            // Its content is about to be replaced, so it is no longer the file that left any earlier name.
            self.slot(slot).vacancies.iter_mut().for_each(|earlier| earlier.uid = None);
            (self.slot(slot).now, self.slot(slot).absorbed) = (Some(face), false);
            self.face(slot).ino = self.tree.header.next_ino();
        }
        let place = self.face(left[0].0).place.clone();
        self.unpin(dir, &place);
        left.iter().map(|(slot, _)| *slot).collect()
    }
}
