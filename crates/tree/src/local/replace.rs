//! Putting new content under a name that has, or just had, a file: saves by replacement, and saves
//! by an editor that has not seen the file's current version.

use hawser_model::{Name, ObjectId, Place, Seen};

use super::edit::{Edit, Inode, SlotRef};
use crate::face::Face;
use crate::view::{Directory, Thing};

/// A slot that has left some name, and which of its vacancies that is.
pub(super) type Left = (SlotRef, usize);

impl Edit<'_, '_> {
    /// The slots of `objects` that have left `name`.
    pub fn vacancies(&mut self, objects: &[ObjectId], dir: &Directory, name: &Name) -> Vec<Left> {
        let rules = self.tree.header.names;
        let slots: Vec<SlotRef> = objects.iter().flat_map(|object| self.open(*object)).collect();
        let left =
            |slot| Some((slot, self.slot(slot).vacancies.iter().rposition(|v| v.is_at(rules, dir, name))?));
        slots.into_iter().filter_map(left).collect()
    }

    /// Brings a file back to the name that it left, to be replaced there. Whatever it has become
    /// meanwhile, usually a backup, goes on as a new object.
    pub fn recall(&mut self, left: &[Left]) -> Vec<SlotRef> {
        // A new object arrives last, which would change the conflict names where it is.
        for &(slot, _) in left {
            let Some(face) = self.slot(slot).now.clone() else { continue };
            let view = self.tree.view();
            if let (Some(dir), Ok(backup)) = (view.directory_of(face.place.parent), view.thing(face.ino)) {
                self.pin_around(&dir, &backup);
            }
        }
        let mut moved: Vec<(Face, Inode)> = Vec::new();
        for &(slot, vacancy) in left {
            if let Some(face) = self.slot(slot).now.clone() {
                moved.push((face, self.take(&[slot])));
            }
            let face = self.slot(slot).vacancies.split_off(vacancy).swap_remove(0).face;
            let place = face.place.clone();
            (self.slot(slot).now, self.slot(slot).absorbed) = (Some(face), false);
            self.set_place(slot, place);
            self.face(slot).ino = self.tree.header.next_ino();
        }
        // Files that had merged moved together, and make one backup.
        moved.sort_by_key(|(face, _)| (face.place.name.clone(), face.ino));
        moved.dedup_by(|(a, _), (b, _)| a.place.name == b.place.name && a.merges_with(b));
        for (face, inode) in moved {
            let backup = self.create(face.place, inode);
            self.face(backup).pinned_from = face.pinned_from;
        }
        left.iter().map(|(slot, _)| *slot).collect()
    }

    /// Makes `inode` the next version of the file in `slots`, unless that would replace another
    /// site's version which the caller, working from `basis`, has not seen.
    pub fn replace(&mut self, dir: &Directory, slots: &[SlotRef], inode: Inode, basis: Option<Seen>) {
        match self.stale_basis(slots, &inode, basis) {
            Some(basis) => self.keep_both(dir, slots, inode, basis),
            None => self.put(slots, &inode),
        }
    }

    /// `basis`, if the file in `slots` is a concurrent version that is new to the caller.
    pub fn stale_basis(&mut self, slots: &[SlotRef], inode: &Inode, basis: Option<Seen>) -> Option<Seen> {
        let site = self.by.site;
        let foreign = slots.iter().all(|slot| {
            let Face { author, seen, .. } = *self.face(*slot);
            author.site != site || basis != Some(seen) && self.tree.view().has_returned(seen.version)
        });
        // A version that is still a draft may be half-written, and its writers share its inode.
        let sealed = slots.iter().all(|slot| {
            self.slot(*slot).shown_before().map(|before| before.seen) == Some(self.face(*slot).seen)
        });
        basis.filter(|basis| {
            (foreign || sealed && self.is_rival(slots, *basis)) && !self.has_seen(slots, *basis, inode)
        })
    }

    /// Whether `basis` is on another side of a conflict than the file in `slots`. Within a site the last
    /// save wins, but only among saves of one file, and a name can pass from one side to the other.
    fn is_rival(&mut self, slots: &[SlotRef], basis: Seen) -> bool {
        let versions: Vec<Seen> = slots.iter().map(|slot| self.face(*slot).seen).collect();
        let (place, view) = (self.face(slots[0]).place.clone(), self.tree.view());
        let Some(object) = view.object(basis.object) else { return false };
        let Some(read) = view.find(&object, basis) else { return false };
        let same_object = || versions.iter().filter(|seen| seen.object == basis.object);
        let mut versions = same_object().filter_map(|seen| view.find(&object, *seen));
        let branch = &object.branches[read.branch];
        let wants_name = [Some(&branch.place.name), branch.pinned_from.as_ref()].contains(&Some(&place.name));
        let is_shown =
            || view.record(basis.object).faces(basis.object).iter().any(|face| face.place == branch.place);
        !versions.any(|version| {
            version.branch == read.branch || object.descends(version.position(), read.position())
        }) && branch.removal().is_none()
            && (same_object().next().is_some()
                || wants_name && branch.place.parent == place.parent && is_shown())
    }

    /// Saves `inode` under the name that `usurper` took from the file in `copy` after that was opened.
    /// If the caller is `stale` and has not seen the copy either, that stays as it is.
    pub fn take_name_back(
        &mut self,
        dir: &Directory,
        copy: &[SlotRef],
        usurper: &Thing,
        mut inode: Inode,
        stale: Option<Seen>,
    ) {
        let holder = self.pin_around(dir, usurper);
        if let Some(basis) = stale {
            self.yield_number(copy, &inode);
            inode.hold.iter_mut().for_each(|hold| hold.public = None);
            // The holder is another inode, so even a save from this site is not the caller's to overwrite.
            // Nor is a backup, though it has the very bytes that the caller read.
            let same_file = holder.iter().any(|slot| self.face(*slot).seen.object == basis.object);
            return match same_file && self.has_seen(&holder, basis, &inode) {
                true => self.put(&holder, &inode),
                false => self.keep_both(dir, &holder, inode, basis),
            };
        }
        let place = self.displace(dir, &holder, &inode);
        self.move_to(copy, dir, &place.name);
        self.put(copy, &inode);
    }

    /// Whether replacing the file in `slots` with `inode` loses nothing that is new to the caller.
    pub fn has_seen(&mut self, slots: &[SlotRef], basis: Seen, inode: &Inode) -> bool {
        let view = self.tree.view();
        let read = view.object(basis.object).and_then(|object| view.find(&object, basis));
        let body = self.face(slots[0]).body.clone();
        // An open file's content is not final, so that it matches says nothing.
        (inode.hold.is_none() && inode.body == body)
            || read.is_some_and(|read| read.version.body == body)
            || slots.iter().any(|slot| self.face(*slot).seen == basis)
    }

    /// Gives `inode` the name of the file in `unseen`, and keeps that file as a conflict copy.
    pub fn keep_both(&mut self, dir: &Directory, unseen: &[SlotRef], mut inode: Inode, basis: Seen) {
        let name = self.face(unseen[0]).place.name.clone();
        let own_copy = self.own_copy(dir, &name, basis);
        let same_file = unseen.iter().any(|slot| self.face(*slot).seen.object == basis.object);
        let place = self.displace(dir, unseen, &inode);
        // What was public of this inode may be the version just displaced.
        if let Some(hold) = &mut inode.hold {
            hold.public = None;
        }
        match own_copy {
            // Two editors that keep saving trade places, instead of making a copy each time.
            Some(slots) => {
                self.move_to(&slots, dir, &place.name);
                self.put(&slots, &inode);
            }
            None if same_file && self.can_continue_from(basis) => self.continue_from(basis, place, inode),
            None => _ = self.create(place, inode),
        }
    }

    /// Moves a file to its conflict name to make way for `inode`, and returns the place that it had.
    pub fn displace(&mut self, dir: &Directory, slots: &[SlotRef], inode: &Inode) -> Place {
        let faces = slots.iter().map(|slot| self.face(*slot).clone());
        let face = faces.min_by_key(Face::precedence).expect("a thing has a face");
        let shown = self.records.iter().flat_map(|(id, record)| record.faces(*id));
        let taken: Vec<Name> = shown.map(|face| face.place.name).collect();
        let name = self.tree.view().free_copy_name(dir, &face, &taken.iter().collect::<Vec<_>>());
        self.pin(slots, &name);
        self.yield_number(slots, inode);
        face.place
    }

    fn yield_number(&mut self, slots: &[SlotRef], inode: &Inode) {
        for slot in slots {
            if self.face(*slot).ino == inode.ino {
                self.face(*slot).ino = self.tree.header.next_ino();
            }
        }
    }

    /// The caller's last save, if it has since become a conflict copy of `name`. A copy of another name
    /// has only passed through this one, as an original does on its way to becoming a backup.
    fn own_copy(&mut self, dir: &Directory, name: &Name, basis: Seen) -> Option<Vec<SlotRef>> {
        let view = self.tree.view();
        let face =
            view.record(basis.object).faces(basis.object).into_iter().find(|face| face.seen == basis)?;
        let copy = view.thing(face.ino).ok().filter(|thing| !thing.is_directory())?;
        let mut originals = copy.original_name().into_iter().chain(&face.pinned_from);
        originals.find(|original| view.header.names.same(original, name))?;
        // Somebody else at this site may still be writing it.
        let mut slots = view.record(basis.object).sketch.into_iter().flat_map(|sketch| sketch.slots);
        let held = slots.any(|slot| slot.hold.is_some() && slot.now.is_some_and(|now| now.ino == face.ino));
        (!held && self.still_shows(&copy) && dir.members.contains(&face.place.parent))
            .then(|| self.pin_around(dir, &copy))
    }

    /// Whether a write on top of `basis` leaves all that is shown as it is: it forks, or revives.
    pub fn can_continue_from(&mut self, basis: Seen) -> bool {
        let view = self.tree.view();
        let Some(object) = view.object(basis.object) else { return false };
        let Some(found) = view.find(&object, basis) else { return false };
        let branch = &object.branches[found.branch];
        let forks_or_revives = branch.head.id != basis.version || branch.removal().is_some();
        // A write hides what it descends from, which must not be something that the draft has.
        let mut shown = Vec::new();
        for slot in self.open(basis.object) {
            shown.extend(self.slot(slot).shown_before().map(|face| face.seen));
        }
        let view = self.tree.view();
        let mut shown = shown.into_iter().filter_map(|seen| view.find(&object, seen));
        forks_or_revives && !shown.any(|shown| object.descends(found.position(), shown.position()))
    }
}
