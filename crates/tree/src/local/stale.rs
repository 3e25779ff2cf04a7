//! Saves by an editor that has not seen the file's current version.

use hawser_model::{Body, Content, Name, Passage, Place, Seen};
use hawser_rules::{OldVersion, Stamp, Version, ends_like_a_backup};

use super::Stray;
use super::claim::awaits_rank;
use super::edit::{Edit, Inode, SlotRef, Source};
use crate::shown::face::Face;
use crate::shown::record::Adopted;
use crate::view::{Directory, Thing};
use crate::{Ino, Item, Manner, Remains, View};

impl View<'_> {
    /// Whether another site or a command saved `file`, or a version that it may have been made from here.
    pub fn may_hold_foreign_work(&self, file: &Item) -> bool {
        file.author != self.site() || self.record(file.seen.object).adopted.is_some()
    }

    /// Whether another site has saved on top of `basis`, or on a file that has had `place` after that one, and has gone too.
    fn has_foreign_work_since(&self, basis: Seen, place: &Place) -> bool {
        let Some(object) = self.object(basis.object) else { return false };
        let Some(read) = self.find(&object, basis) else { return false };
        let is_foreign = |version: &Version| version.by.site != self.site();
        let is_missed = |it: OldVersion| {
            is_foreign(&it.version)
                && it.version.body != read.version.body
                && object.descends(it.position(), read.position())
        };
        let branch = &object.branches[read.branch];
        let left_at = branch.removal().map_or(branch.arrival.lamport, |removal| removal.lamport);
        let was_saved_there = |Remains { seen, branch, .. }: Remains| {
            let is_later = |version: &Version| {
                is_foreign(version) && version.lamport > left_at && version.lamport >= branch.arrival.lamport
            };
            let adopted = || self.old_version(self.record(seen.object).adopted?.seen);
            is_later(&branch.head) || adopted().is_some_and(|old| is_later(&old.version))
        };
        let has_successor = object.has_forked() || branch.head.id != basis.version;
        let older = self.superseded(basis.object).filter_map(|seen| self.find(&object, seen));
        has_successor
            && (0..object.branches.len()).map(|index| object.head(index)).chain(older).any(is_missed)
            || self.remains(place.parent, Some(&place.name)).any(was_saved_there)
    }
}

impl Edit<'_, '_> {
    /// Makes `inode` the next version of the file in `slots`, which is called `name` from now on, unless that
    /// would replace another site's version which the caller, working from `basis`, has not seen.
    pub fn replace(
        &mut self,
        dir: &Directory,
        name: &Name,
        slots: &[SlotRef],
        inode: Inode,
        basis: Option<Seen>,
    ) {
        let (ino, brought) = (inode.ino, self.work_brought_by(inode.ino, name));
        self.respell(slots, name);
        match self.stale_basis(slots, &inode, basis) {
            Some(basis) => {
                self.mark_recalled_as_kept();
                self.keep_both(dir, slots, inode, Some(basis))
            }
            None => self.put(dir, slots, &inode),
        }
        for (id, record) in self.records.iter_mut().filter(|_| brought.is_some()) {
            if record.faces(*id).iter().any(|face| face.ino == ino) {
                record.adopted = brought;
            }
        }
    }

    /// The work that is new to the editors of `name`, if the file `ino` becomes this site's next version there: another
    /// site's, or another side of a conflict. A backup is there to be replaced, and brings none.
    fn work_brought_by(&self, ino: Ino, name: &Name) -> Option<Adopted> {
        let view = self.tree.view();
        let file = view.thing(ino).ok().filter(|file| file.is_copy() || !ends_like_a_backup(name))?;
        let is_new = file.is_copy() || file.faces.iter().any(|face| face.author.site != self.by.site);
        let shown = file.leader().seen;
        let seen = if is_new { shown } else { view.record(shown.object).adopted?.seen };
        Some(Adopted { seen, serial: view.header.serial })
    }

    /// Saves `inode` through a handle on `file`. There is a `stale` basis if the caller has not seen that version.
    /// If the handle was opened by its real name, and the file has become a conflict copy since, it may `reclaim` that.
    pub fn save_over(&mut self, file: &Thing, mut inode: Inode, stale: Option<Seen>, reclaim: bool) {
        let dir = &self.directory_of(file);
        let name = file.original_name().filter(|_| reclaim);
        let usurper = name.and_then(|name| self.tree.view().thing_named(dir, name));
        let Some(usurper) = usurper.filter(|it| !it.is_directory() && it.ino() != file.ino()) else {
            let slots = self.slots_to_save(dir, file);
            if stale.is_none() {
                return self.put(dir, &slots, &inode);
            }
            return match self.part_open_from_whole(&slots, &inode) {
                Some((open, whole)) => self.take_name(dir, &whole, &open, &inode),
                None => self.keep_both(dir, &slots, inode, stale),
            };
        };
        let (copy, holder) = (self.slots_to_return(dir, file), self.slots_to_save(dir, &usurper));
        let Some(basis) = stale else {
            let place = self.displace(dir, &holder, &inode);
            self.move_to(&copy, dir, &place.name);
            return self.put(dir, &copy, &inode);
        };
        if let Some((open, whole)) = self.part_open_from_whole(&copy, &inode) {
            self.pin(&whole, &file.name);
            return self.take_name(dir, &holder, &open, &inode);
        }
        // The caller has not seen the copy either, so that stays as it is.
        self.yield_number(&copy, &inode);
        inode.hold.iter_mut().for_each(|hold| hold.public = None);
        // The holder is another inode, so it is not the caller's to overwrite, even if its process has read it: a version may
        // be written on under one id. Only the same bytes need no copy, and not those of a backup or of a file that is open.
        let same_file = holder.iter().any(|slot| self.face(*slot).seen.object == basis.object);
        let is_equal =
            holder.iter().all(|slot| self.slot(*slot).hold.is_none() && self.face(*slot).body == inode.body);
        match same_file && is_equal && self.has_seen(&holder, basis, &inode) {
            true => self.put(dir, &holder, &inode),
            false => self.keep_both(dir, &holder, inode, stale),
        }
    }

    /// Parts merged files into those that are still being written here and the others, if there are both. The first go on
    /// as `inode`: what they have is unfinished, and must be written over. The others keep those bytes.
    fn part_open_from_whole(
        &mut self,
        slots: &[SlotRef],
        inode: &Inode,
    ) -> Option<(Vec<SlotRef>, Vec<SlotRef>)> {
        let (open, whole): (Vec<_>, Vec<_>) = slots.iter().partition(|slot| self.slot(**slot).hold.is_some());
        if open.is_empty() || whole.is_empty() {
            return None;
        }
        self.yield_number(slots, inode);
        self.face(open[0]).ino = inode.ino;
        Some((open, whole))
    }

    /// `basis`, if the file in `slots` is a concurrent version that is new to the caller.
    pub fn stale_basis(&mut self, slots: &[SlotRef], inode: &Inode, basis: Option<Seen>) -> Option<Seen> {
        let file = Vec::from_iter(slots.iter().map(|slot| (*slot, self.face(*slot).clone())));
        basis.filter(|basis| self.is_unseen(&file, Some(inode), *basis))
    }

    /// Call it before the file in `slots` passes for this site's own. An editor that loaded it before another site's
    /// version came has not seen that version's work, whatever is saved on top of it here.
    pub fn adopt(&mut self, slots: &[SlotRef]) {
        let site = self.by.site;
        if slots.iter().any(|slot| self.face(*slot).author.site != site) {
            let adopted = Adopted { seen: self.face(slots[0]).seen, serial: self.tree.header.serial };
            slots.iter().for_each(|slot| self.record(*slot).adopted = Some(adopted));
        }
    }

    /// Whether a caller that works from `basis` would lose a concurrent version by removing `file`, or by putting `inode` in
    /// its place. The slots need not show these faces any more.
    pub fn is_unseen(&mut self, file: &[(SlotRef, Face)], inode: Option<&Inode>, basis: Seen) -> bool {
        // A version that is still a draft may be half-written, and its writers share its inode.
        let is_sealed = file
            .iter()
            .all(|(slot, face)| self.slot(*slot).shown_before().map(|before| before.seen) == Some(face.seen));
        self.is_new_to(&Vec::from_iter(file.iter().map(|(_, face)| face.clone())), is_sealed, inode, basis)
    }

    /// Likewise, for faces that need not be in this edit. Unless the file `is_sealed`, only another site's work counts.
    pub fn is_new_to(&self, file: &[Face], is_sealed: bool, inode: Option<&Inode>, basis: Seen) -> bool {
        let (site, view) = (self.by.site, self.tree.view());
        if file.iter().any(|face| view.was_undone(self.by.uid, basis, face.seen)) {
            return false;
        }
        let is_unread = |Adopted { seen, serial }| {
            basis != seen && (basis.version.origin.site != site || basis.version.serial <= serial)
        };
        // A file that has been put in the place of the caller's may have been made from anything that was there.
        let may_carry_on = file.iter().all(|face| face.seen.object != basis.object)
            && view.has_foreign_work_since(basis, &file[0].place);
        // Another site's version is no less so for having merged with an equal one from here.
        let foreign = file.iter().any(|face @ &Face { author, seen, .. }| {
            author.site != site
                || basis != seen && view.has_returned(seen)
                || (view.record(seen.object).adopted.is_some_and(is_unread) || may_carry_on)
                    && !self.is_half_rewritten(face)
                    // A program that fills an empty file through its handle overwrites nothing.
                    && !(face.body == Body::File(Content::EMPTY) && inode.is_some_and(|it| it.ino == face.ino))
        });
        (foreign || is_sealed && self.is_rival(file, basis) && !self.joins_patches(file, basis))
            && !self.loses_nothing(file, basis, inode)
    }

    /// Whether the caller only adds a patch to `file` as it now is, which this site's programs patch without reading, and
    /// last knew a version of this site's. It then writes over no more than it would on a local disk.
    fn joins_patches(&self, file: &[Face], basis: Seen) -> bool {
        let view = self.tree.view();
        matches!(self.source, Source::Patched(base) if file[0].body == Body::File(base))
            && view.last_saves(file[0].ino).latest == Some(Manner::Patch)
            && basis.version.origin.site == self.by.site
    }

    /// Programs that rewrite one open file share its inode, and it is not whole until the last has let go.
    fn is_half_rewritten(&self, face: &Face) -> bool {
        let view = self.tree.view();
        // If it has left its name and this call has recalled it, it has neither its hold nor its number any more.
        let slots = view.record(face.seen.object).sketch.into_iter().flat_map(|sketch| sketch.slots);
        let (ino, is_held) = match slots.flat_map(|slot| slot.vacancies).rfind(|it| it.face.seen == face.seen)
        {
            Some(left) => (left.face.ino, left.whole != Some(left.face)),
            None => (face.ino, false),
        };
        (is_held || view.writing(face.ino).is_some())
            && view.last_saves(ino).latest.is_none_or(|it| it == Manner::Rewrite)
    }

    /// Whether `basis` is on another side of a conflict than `file`. Within a site the last
    /// save wins, but only among saves of one file, and a name can pass from one side to the other.
    fn is_rival(&self, file: &[Face], basis: Seen) -> bool {
        let versions: Vec<Seen> = file.iter().map(|face| face.seen).collect();
        let (place, view) = (&file[0].place, self.tree.view());
        // A version that has been forgotten may have been on any side. But this site's own may also be unknown because it
        // never left its draft, and that was on no other side of a file that has only one.
        let is_foreign = basis.version.origin.site != self.by.site;
        let Some(object) = view.object(basis.object) else { return is_foreign };
        // Nor was another site's, if it is the one that this site has carried on.
        let is_carried_on = || {
            versions.iter().all(|seen| seen.object == basis.object)
                && view.record(basis.object).adopted.is_some_and(|it| it.seen == basis)
        };
        let Some(read) = view.find(&object, basis) else {
            return is_foreign && !is_carried_on() || object.has_forked();
        };
        let same_object = || versions.iter().filter(|seen| seen.object == basis.object);
        let is_same_object = same_object().next().is_some();
        let mut versions = same_object().filter_map(|seen| view.find(&object, *seen));
        let branch = &object.branches[read.branch];
        let wants_name = [Some(&branch.place.name), branch.pinned_from.as_ref()].contains(&Some(&place.name));
        let is_shown =
            || view.record(basis.object).faces(basis.object).iter().any(|face| face.place == branch.place);
        let is_same_side =
            |it: OldVersion| it.branch == read.branch || object.descends(it.position(), read.position());
        // The name also passes when another site deletes or moves what had it. Nothing says whether this site's
        // file was made after that or beside it, so it counts as a side.
        let has_passed = |by: Stamp| by.site != self.by.site;
        !versions.any(is_same_side)
            && match branch.removal() {
                Some(removal) => !removal.absorbed && has_passed(removal.by),
                None if is_same_object => true,
                None if wants_name && branch.place.parent == place.parent => is_shown(),
                None => has_passed(branch.arrival.by),
            }
    }

    /// Whether replacing the file in `slots` with `inode` loses nothing that is new to the caller.
    pub fn has_seen(&mut self, slots: &[SlotRef], basis: Seen, inode: &Inode) -> bool {
        let file = Vec::from_iter(slots.iter().map(|slot| self.face(*slot).clone()));
        let body = &file[0].body;
        self.loses_nothing(&file, basis, Some(inode)) && (inode.body == *body || self.may_be_made_from(body))
    }

    fn may_be_made_from(&self, body: &Body) -> bool {
        match self.source {
            Source::Basis => true,
            Source::Patched(base) => *body == Body::File(base),
            Source::Nothing => false,
        }
    }

    fn loses_nothing(&self, file: &[Face], basis: Seen, inode: Option<&Inode>) -> bool {
        let view = self.tree.view();
        let read = view.object(basis.object).and_then(|object| view.find(&object, basis));
        let body = &file[0].body;
        // An open file's content is not final, so that it matches says nothing.
        inode.is_some_and(|inode| inode.hold.is_none() && inode.body == *body)
            || read.is_some_and(|read| read.version.body == *body)
            || file.iter().any(|face| face.seen == basis)
    }

    /// Gives `inode` the name of the file in `unseen`, and keeps that file as a conflict copy.
    /// If it is a pinned conflict copy already, whatever takes its name is one too.
    pub fn keep_both(&mut self, dir: &Directory, unseen: &[SlotRef], mut inode: Inode, basis: Option<Seen>) {
        let Face { place: Place { name, .. }, pinned_from, .. } = self.face(unseen[0]).clone();
        // What was public of this inode may be the version that is displaced.
        if let Some(hold) = &mut inode.hold {
            hold.public = None;
        }
        // Two editors that keep saving trade places, instead of making a copy each time.
        if let Some(own) = basis.and_then(|basis| self.own_copy(dir, &name, basis)) {
            let copy = Face { place: self.face(unseen[0]).place.clone(), ..self.face(own[0]).clone() };
            if inode.body == Body::File(Content::EMPTY) && copy.body != inode.body {
                self.tree.keep_unseen(self.tree.view().unseen(copy), Stray::Emptied(inode.ino));
            }
            return self.take_name(dir, unseen, &own, &inode);
        }
        let of_same_file =
            basis.filter(|basis| unseen.iter().any(|slot| self.face(*slot).seen.object == basis.object));
        let place = self.displace(dir, unseen, &inode);
        let basis = of_same_file.filter(|basis| self.can_continue_from(*basis, &place));
        let slot = self.add(place, inode, basis);
        self.face(slot).pinned_from = pinned_from;
        self.claim(dir, &[slot]);
    }

    /// Like [`Self::keep_both`], where `inode` is the next version of the caller's `own` file.
    fn take_name(&mut self, dir: &Directory, unseen: &[SlotRef], own: &[SlotRef], inode: &Inode) {
        let pinned_from = self.face(unseen[0]).pinned_from.clone();
        let place = self.displace(dir, unseen, inode);
        self.move_to(own, dir, &place.name);
        own.iter().for_each(|slot| self.face(*slot).pinned_from = pinned_from.clone());
        self.put(dir, own, inode);
    }

    /// Readies a file to become a conflict copy when `inode` claims its place, and returns that place.
    fn displace(&mut self, dir: &Directory, slots: &[SlotRef], inode: &Inode) -> Place {
        let faces: Vec<Face> = slots.iter().map(|slot| self.face(*slot).clone()).collect();
        let face = faces.iter().min_by_key(|face| face.precedence()).expect("a thing has a face");
        self.displaced.push(face.body.clone());
        slots.iter().for_each(|slot| self.slot(*slot).give_up_claim());
        if slots.iter().any(|slot| awaits_rank(self.face(*slot))) {
            let shown = self.records.iter().flat_map(|(id, record)| record.faces(*id));
            let taken: Vec<Name> = shown.map(|face| face.place.name).collect();
            let name = self.tree.view().free_copy_name(dir, face, &taken.iter().collect::<Vec<_>>());
            self.pin(slots, &name);
        }
        self.yield_number(slots, inode);
        face.place.clone()
    }

    fn yield_number(&mut self, slots: &[SlotRef], inode: &Inode) {
        for slot in slots {
            if self.face(*slot).ino == inode.ino {
                self.face(*slot).ino = self.tree.header.next_ino();
            }
        }
    }

    /// The caller's last save, if it has since become a conflict copy of `name` and this one is made from it. A copy
    /// of another name has only passed through this one, as an original does on its way to becoming a backup.
    fn own_copy(&mut self, dir: &Directory, name: &Name, basis: Seen) -> Option<Vec<SlotRef>> {
        let view = self.tree.view();
        let face =
            view.record(basis.object).faces(basis.object).into_iter().find(|face| face.seen == basis)?;
        // A program that only appended, or patched without reading, has not had the rest of the file.
        let was_blind = matches!(view.last_saves(face.ino).latest, Some(Manner::Patch | Manner::Append));
        if !self.may_be_made_from(&face.body) || self.source == Source::Basis && was_blind {
            return None;
        }
        let copy = view.thing(face.ino).ok().filter(|thing| thing.is_copy() && !thing.is_directory())?;
        let mut originals = copy.original_name().into_iter().chain(&face.pinned_from);
        originals.find(|original| view.header.names.same(original, name))?;
        // Somebody else at this site may still be writing it.
        let mut slots = view.record(basis.object).sketch.into_iter().flat_map(|sketch| sketch.slots);
        let held = slots.any(|slot| slot.hold.is_some() && slot.now.is_some_and(|now| now.ino == face.ino));
        (!held && self.still_shows(&copy) && dir.members.contains(&face.place.parent))
            .then(|| self.slots_to_return(dir, &copy))
    }

    /// Whether a write on top of `basis` leaves all that is shown as it is: it forks, or revives. And
    /// whether it can then be at `place`: a file that was deleted in a private directory may not be moved out of it.
    pub fn can_continue_from(&mut self, basis: Seen, place: &Place) -> bool {
        let view = self.tree.view();
        let Some(object) = view.object(basis.object) else { return false };
        let Some(found) = view.find(&object, basis) else { return false };
        let branch = &object.branches[found.branch];
        let can_come = branch.place.parent == place.parent || branch.guarding.admits(&Passage::default());
        let forks_or_revives = branch.head.id != basis.version || branch.removal().is_some() && can_come;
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
