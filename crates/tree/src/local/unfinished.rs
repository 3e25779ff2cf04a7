//! Versions that no program has finished. **None has its file's real name at another site**, once the level [allows](super::resume).
//!
//! One whose hold is broken off is *set aside*: as a conflict copy beside the last finished version, or else under the marked name
//! `NAME (unfinished from SITE DATE TAG)`. One that stays held for long is *shared*: a second file under the marked name has its bytes
//! until the hold ends, for its owner alone. Both carry [`UNFINISHED_XATTR`], whose value is the node that was writing them.

use hawser_model::{Attrs, Body, Lamport, Level, Name, NodeId, Place, Seen};
use serde::{Deserialize, Serialize};

use super::Unseen;
use super::edit::{Edit, Inode, SlotRef};
use super::save::UNLINKED_SLOTS;
use super::sketch::{Hold, Shared, notes};
use crate::shown::face::Face;
use crate::shown::record::Record;
use crate::storage::{Key, Table, load};
use crate::view::Thing;
use crate::{
    CallError, Fate, Ino, LastShown, Manner, Overwrites, Save, UNFINISHED_XATTR, View, is_lock_name,
};

/// Why a version will not be finished.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ending {
    /// This node has died. Below [`Level::UNFINISHED_FILES`] it may only be silent.
    Died(NodeId),
    /// This node may have it open still.
    LeftOpen(NodeId),
    /// A program on this node has given it up, and none has it open for writing on another.
    GivenUp(NodeId),
}

/// What has become of an unfinished file.
pub(super) struct SetAside {
    /// As it was.
    pub file: Face,
    pub copy: Option<SlotRef>,
    /// The last finished version, which has the name again.
    pub stand_in: Option<Face>,
    /// The copies of what had been closed, and was overwritten since.
    pub closes: Vec<SlotRef>,
}

/// A version that was begun and never logged. Its user's next try replaces what is shown in its place, and leaves no copy of that.
#[derive(PartialEq, Serialize, Deserialize)]
struct Undone {
    begun: Seen,
    by: u32,
    restored: Seen,
}

/// The row is soon of no use, so a bounded number will do.
fn undone_key(begun: Seen) -> Key {
    Key::new().number(3 * UNLINKED_SLOTS + begun.version.serial % UNLINKED_SLOTS)
}

/// The node whose programs left a version unfinished. Earlier releases did not say.
pub(super) fn unfinished_by(face: &Face) -> Option<NodeId> {
    Some(NodeId(u64::from_be_bytes(face.attrs.xattrs.get(UNFINISHED_XATTR)?[..].try_into().ok()?)))
}

pub(super) fn mark(attrs: &mut Attrs, node: NodeId) {
    attrs.xattrs.insert(UNFINISHED_XATTR.into(), node.0.to_be_bytes().into());
}

/// The attributes of a shared file. It can keep bytes that its file no longer has, and no other site's change of that file's rights reaches it.
fn for_owner_alone(file: &Attrs) -> Attrs {
    let mut attrs = Attrs::new(0o600, file.uid, file.gid);
    notes(file).for_each(|(name, value)| _ = attrs.xattrs.insert(name.clone(), value.clone()));
    attrs
}

impl View<'_> {
    /// Whether the user had `begun` to replace the version that has since been `restored`.
    pub(super) fn was_undone(&self, by: u32, begun: Seen, restored: Seen) -> bool {
        load(self.rows, Table::Unlinked, undone_key(begun)) == Some(Undone { begun, by, restored })
    }

    /// The file that has had its name back since the user's version was `last` shown, unless it has been saved since.
    pub(super) fn restored_in_place_of(&self, by: u32, last: &LastShown) -> Option<Thing> {
        let file = self.thing_named(&self.directory_of(last.place.parent)?, &last.place.name)?;
        file.faces.iter().any(|face| self.was_undone(by, last.seen, face.seen)).then_some(file)
    }

    /// Whether [`crate::Call::Share`] would let other sites have all that the site has of a held file.
    pub fn can_share(&self, ino: Ino) -> bool {
        self.level() >= Level::UNFINISHED_FILES
            && self.hold_on(ino).is_some_and(|hold| {
                let is_by_silent = || self.silent_writers().into_iter().any(|node| hold.is_by(node));
                hold.is_log || hold.writing.fate.is_half() || is_by_silent()
            })
    }

    /// The file that has the `shared` bytes, unless somebody has made it their own.
    fn shared_file(&self, shared: &Shared) -> Option<Thing> {
        let is_untouched = |file: &Thing| {
            (&file.leader().body, &file.name) == (&shared.body, &shared.name)
                && !self.is_being_written(file.ino())
        };
        self.thing(shared.ino).ok().filter(is_untouched)
    }
}

impl Edit<'_, '_> {
    /// Takes the unfinished version in `slot` from its name, now that its `hold` has ended. Nothing changes if it has the bytes of
    /// the last finished one.
    pub fn set_aside(&mut self, slot: SlotRef, hold: &Hold, ending: Ending) -> Option<SetAside> {
        let (Ending::Died(node) | Ending::LeftOpen(node) | Ending::GivenUp(node)) = ending;
        let may_be_open = ending != Ending::GivenUp(node);
        let is_interrupted = may_be_open && self.tree.view().level() < Level::UNFINISHED_FILES;
        if is_interrupted && hold.writing.fate == Fate::Unfinished {
            self.leave_in_place(slot, node);
            return None;
        }
        self.slot(slot).hold = Some(hold.clone());
        let whole = self.slot(slot).public().filter(|public| hold.may_fall_back_to(public));
        // Its writer may still run, and open the folder up in the belief that the old bytes are gone.
        let old = self.slot(slot).being_overwritten().filter(|_| may_be_open).cloned();
        self.first.extend(old.and_then(|old| self.tree.view().concealment(&old)));
        self.slot(slot).hold = None;

        let file = self.face(slot).clone();
        let is_taken = whole.is_some() || self.tree.view().is_contested(&file);
        let copy_close = |closed| self.copy_close(&file, closed, whole.as_ref(), (node, is_taken));
        let closes: Vec<_> = hold.overwritten_closes().filter_map(copy_close).collect();
        if is_interrupted && hold.writing.fate == Fate::SetAside {
            self.note_interrupted(file.ino, node, whole.as_ref());
            if whole.is_none() {
                self.leave_in_place(slot, node);
                self.give_name_back(slot);
                return None;
            }
        }
        // A silent node's return takes those copies back, along with the name.
        let needs_undoing = !closes.is_empty() && ending == Ending::LeftOpen(node);
        if whole.as_ref().is_some_and(|whole| whole.body == file.body) && !needs_undoing {
            return None;
        }
        let mut stand_in = whole.map(|whole| self.as_before(slot, whole));
        let mut unfinished = self.take(&[slot]);
        if let Some(stand_in) = &mut stand_in {
            // A handle that outlives its hold must never add its writes to the old bytes.
            *(if may_be_open { &mut stand_in.ino } else { &mut unfinished.ino }) =
                self.tree.header.next_ino();
            self.slot(slot).now = Some(stand_in.clone());
        }
        // After a cold start a silent node's empty copy is made at once, while its draft is still known to be in doubt.
        let is_taken_for_dead = ending == Ending::Died(node) || may_be_open && self.tree.recovering.is_some();
        let is_somebodys_work = match &stand_in {
            _ if file.body.bytes_apart().is_some() => stand_in.is_some() || !is_lock_name(&file.place.name),
            Some(_) if is_taken_for_dead && hold.was_just_closed() => true,
            Some(whole) => {
                hold.public_attrs.is_some()
                    && notes(&file.attrs).any(|(name, value)| whole.attrs.xattrs.get(name) != Some(value))
            }
            None => false,
        };
        let copy = is_somebodys_work.then(|| self.add(file.place.clone(), unfinished, None));
        if let Some(copy) = copy.filter(|_| !is_interrupted) {
            self.face(copy).pinned_from = file.pinned_from.clone().filter(|_| stand_in.is_none());
            self.mark_as_copy(copy, node, is_taken);
        }
        let aside = SetAside { file, copy, stand_in, closes };
        self.note_halves(&aside);
        Some(aside)
    }

    /// `whole` as the version that the slot showed before, if it has the bytes of that.
    fn as_before(&mut self, slot: SlotRef, whole: Face) -> Face {
        let Some(before) = self.slot(slot).shown_before().filter(|before| before.body == whole.body) else {
            return whole;
        };
        let Face { seen, author, saved_at, claim, apart, .. } = *before;
        let layer = before.layer.clone();
        // A claim is to one name, and the save may have brought a conflict copy to another.
        let claim = if before.place == whole.place { claim } else { Lamport(0) };
        let Face { seen: begun, author: by, .. } = *self.face(slot);
        self.tree.txn.put(Table::Unlinked, undone_key(begun), &Undone { begun, by: by.uid, restored: seen });
        Face { seen, author, saved_at, claim, apart, layer, ..whole }
    }

    /// Puts what was `closed` beside `file`, unless that or its last `whole` version has the same bytes.
    fn copy_close(
        &mut self,
        file: &Face,
        closed: &Unseen,
        whole: Option<&Face>,
        (node, is_taken): (NodeId, bool),
    ) -> Option<SlotRef> {
        let Face { body, mtime, .. } = closed.face.clone();
        if body.bytes_apart().is_none() || whole.into_iter().chain([file]).any(|it| it.body == body) {
            return None;
        }
        let attrs = file.attrs.no_wider_than(&self.tree.view().attrs_of_copy(closed, file.place.parent));
        let ino = self.tree.header.next_ino();
        let copy = self.add(file.place.clone(), Inode { ino, body, mtime, attrs, hold: None }, None);
        self.mark_as_copy(copy, node, is_taken);
        Some(copy)
    }

    /// Pins the new file in `slot`, so that it never comes to the name that it wants merely because that is free.
    pub fn mark_as_copy(&mut self, slot: SlotRef, node: NodeId, is_taken: bool) {
        mark(&mut self.face(slot).attrs, node);
        let copy = self.face(slot).clone();
        if copy.pinned_from.is_some() {
            return;
        }
        // Files that had merged are set aside one by one, and make one copy.
        let mut others = self.records.iter().flat_map(|(id, record)| record.faces(*id));
        let twin =
            others.find(|it| it.pinned_from.as_ref() == Some(&copy.place.name) && it.merges_with(&copy));
        let name = twin.map_or_else(|| self.free_name(&copy, !is_taken), |twin| twin.place.name);
        self.pin(&[slot], &name);
    }

    fn free_name(&self, file: &Face, is_marked: bool) -> Name {
        let view = self.tree.view();
        let dir = view.directory_of(file.place.parent).expect("what is shown is in a shown directory");
        let mut names = (0..).map(|attempt| view.derived_name(file, attempt, is_marked));
        names.find(|name| view.thing_named(&dir, name).is_none()).expect("some name is free")
    }

    /// Notes whose version `inode` is after `save`, if `file` is marked. Returns whether it is the saver's own, and not just
    /// an addition to another node's half.
    pub fn take_over_unfinished(&self, file: &Thing, inode: &mut Inode, save: &Save) -> bool {
        let Some(node) = save.node().filter(|_| inode.attrs.xattrs.contains_key(UNFINISHED_XATTR)) else {
            return false;
        };
        let replaces_all = save.overwrites == Overwrites::All
            || save.manner == Manner::Rewrite && file.leader().body.bytes_apart().is_none();
        let is_opened_as_it_is = !save.reclaim || !file.is_copy();
        let is_own = replaces_all || is_opened_as_it_is || unfinished_by(file.leader()) == Some(node);
        if is_own && inode.hold.is_none() {
            inode.attrs.xattrs.remove(UNFINISHED_XATTR);
        } else if is_own {
            mark(&mut inode.attrs, node);
        }
        is_own
    }

    /// Call it when a file that may still be growing replaces another. What it had synced is only its beginning, and no version of that other.
    pub fn disown_beginning(&self, inode: &mut Inode) {
        let is_known = self.tree.view().level() >= Level::UNFINISHED_FILES;
        let is_growing = |hold: &&mut Hold| hold.writing.fate == Fate::Unfinished && !hold.is_log;
        if let Some(hold) = inode.hold.as_mut().filter(|hold| is_known && is_growing(hold)) {
            (hold.public, hold.public_attrs) = (None, None);
        }
    }

    /// Call it when the `hold` on `slot` has ended well, with that of `node`.
    pub fn unmark(&mut self, slot: SlotRef, hold: &Hold, node: NodeId) {
        if !hold.is_of_copy() && unfinished_by(self.face(slot)) == Some(node) {
            self.face(slot).attrs.xattrs.remove(UNFINISHED_XATTR);
        }
    }

    /// Gives `inode` the name that its `copy` was set aside from. Whatever has that becomes a copy in turn.
    pub fn take_name_back(&mut self, copy: &Thing, mut inode: Inode) {
        let (dir, name) = (self.directory_of(copy), copy.original_name().expect("it is a copy").clone());
        let holder = self.tree.view().thing_named(&dir, &name);
        // As a new object, since other sites may have the copy's, and that must not come to the name unfinished.
        let slots = self.slots_to_return(&dir, copy);
        self.take(&slots);
        inode.attrs.xattrs.remove(UNFINISHED_XATTR);
        inode.hold.iter_mut().for_each(|hold| (hold.public, hold.public_attrs) = (None, None));
        match holder {
            Some(holder) if !holder.is_directory() => {
                let slots = self.slots_to_save(&dir, &holder);
                self.keep_both(&dir, &slots, inode, None)
            }
            _ => _ = self.add(Place { parent: copy.leader().place.parent, name }, inode, None),
        }
    }

    /// See [`crate::Call::Share`].
    pub fn share(&mut self, ino: Ino) {
        let view = self.tree.view();
        let (Ok(file), Some(hold)) = (view.thing(ino), view.hold_on(ino)) else { return };
        let (silent, can_share) = (view.silent_writers(), view.can_share(ino));
        let (absent, present): (Vec<_>, Vec<_>) =
            hold.holders.iter().partition(|(by, _)| silent.contains(by));
        if file.is_copy() && present.is_empty() {
            self.urgent = true;
            return self.slots_of(&file).into_iter().for_each(|slot| self.slot(slot).hold = None);
        }
        // Sites must converge without a silent node, so its last close now counts as it does after a crash.
        for (node, number) in absent {
            self.release(number, node, false);
            self.urgent = true;
        }
        let (view, Face { place, body, mtime, attrs, .. }) = (self.tree.view(), file.leader().clone());
        let Some(&(writer, _)) = present.first() else { return };
        if !can_share || !hold.is_log && !hold.writing.fate.is_half() {
            return;
        } else if hold.is_log {
            self.urgent = true;
            return self.slots_of(&file).into_iter().for_each(|slot| self.slot(slot).show_log_elsewhere());
        }
        let earlier = hold.shared.as_deref().filter(|it| it.of == place).and_then(|it| view.shared_file(it));
        let (slots, dir) = (self.slots_of(&file), self.directory_of(&file));
        self.by.uid = file.leader().author.uid;
        let mut attrs = for_owner_alone(&attrs);
        mark(&mut attrs, writer);
        let mut shared = None;
        if body.bytes_apart().is_some() && !is_lock_name(&place.name) {
            let ino = earlier.as_ref().map_or_else(|| self.tree.header.next_ino(), Thing::ino);
            let inode = Inode { ino, body: body.clone(), mtime, attrs, hold: None };
            let name = match earlier {
                Some(earlier) if earlier.leader().body == body => earlier.name,
                Some(earlier) => {
                    let slots = self.slots_to_save(&dir, &earlier);
                    self.put(&dir, &slots, &inode);
                    earlier.name
                }
                None => {
                    let slot = self.add(place.clone(), inode, None);
                    let added = self.face(slot).clone();
                    self.face(slot).place.name = self.free_name(&added, true);
                    self.face(slot).place.name.clone()
                }
            };
            shared = Some(Box::new(Shared { ino, name, body, of: place }));
        }
        for slot in slots {
            if let Some(hold) = &mut self.slot(slot).hold {
                (hold.shared, hold.writing.is_unasked, hold.writing.includes_save) =
                    (shared.clone(), true, false);
            }
        }
        self.urgent = true;
    }

    /// Call it when a held file's rights change. Shared bytes that release 0.3.0 has stored have the former rights, and become their owner's alone.
    pub fn close_share(&mut self, ino: Ino) -> Result<(), CallError> {
        let view = self.tree.view();
        let Some(shared) = view.hold_on(ino).and_then(|hold| view.shared_file(&*hold.shared?)) else {
            return Ok(());
        };
        let (before, mut closed) = (shared.attrs(), for_owner_alone(&shared.attrs()));
        closed.xattrs.extend(before.xattrs.clone().remove_entry(UNFINISHED_XATTR));
        if !before.same_access(&closed) {
            self.set_attrs(shared.ino(), &before.changes_to(&closed), None)?;
            self.urgent = true;
        }
        Ok(())
    }

    /// Call it at the end of any call. Shared bytes go with their file to another directory, which decides who may read them.
    pub fn move_shares_along(&mut self) {
        let slots = self.records.iter().flat_map(|(_, record)| &record.sketch).flat_map(|it| &it.slots);
        let held = slots.filter_map(|slot| Some((slot.hold.as_ref()?.shared.clone()?, slot.now.clone()?)));
        for (shared, file) in Vec::from_iter(held) {
            let view = self.tree.view();
            let dirs = view.directory_of(shared.of.parent).zip(view.directory_of(file.place.parent));
            let Some((from, to)) = dirs.filter(|(from, to)| from.ino != to.ino) else { continue };
            // Somebody may have put them elsewhere. Or they have just moved, with a file that this one has merged with.
            let marked = view.shared_file(&shared).filter(|it| self.directory_of(it).ino == from.ino);
            let Some(marked) = marked.filter(|it| self.still_shows(it)) else { continue };
            if self.tree.view().is_way_out(from.ino, to.ino) {
                self.prepare_to_expose(&marked);
            }
            let name = self.free_name(&Face { place: file.place.clone(), ..marked.leader().clone() }, true);
            let slots = self.slots_to_move(&from, &marked);
            self.move_to(&slots, &to, &name);
            for slot in self.slots() {
                let link = self.slot(slot).hold.as_mut().and_then(|hold| hold.shared.as_mut());
                if let Some(link) = link.filter(|it| it.ino == shared.ino) {
                    (link.name, link.of) = (name.clone(), file.place.clone());
                }
            }
        }
    }

    /// Call it last. It removes the shared files whose holds have ended, in one entry with what takes their place.
    pub fn remove_unneeded_shares(&mut self) {
        fn shares(record: &Record) -> impl Iterator<Item = &Shared> {
            let slots = record.sketch.iter().flat_map(|sketch| &sketch.slots);
            slots.filter_map(|slot| slot.hold.as_ref()?.shared.as_deref())
        }
        let (view, mut ended) = (self.tree.view(), Vec::new());
        let goes_on =
            |ino| self.records.iter().flat_map(|(_, record)| shares(record)).any(|it| it.ino == ino);
        for (id, _) in &self.records {
            ended.extend(
                shares(&view.decoded(*id))
                    .filter(|it| !goes_on(it.ino))
                    .filter_map(|it| view.shared_file(it)),
            );
        }
        for file in ended {
            if self.still_shows(&file) {
                let slots = self.slots_to_move(&self.directory_of(&file), &file);
                self.take(&slots);
            }
        }
    }

    /// See [`crate::Call::KeepCopy`].
    pub fn keep_copy(&mut self, place: &Place, body: Body, attrs: &Attrs, node: NodeId) -> Option<Ino> {
        let view = self.tree.view();
        let is_taken = view.thing_named(&view.directory_of(place.parent)?, &place.name).is_some();
        let (ino, mtime) = (self.tree.header.next_ino(), self.tree.now);
        let copy =
            self.add(place.clone(), Inode { ino, body, mtime, attrs: attrs.clone(), hold: None }, None);
        self.mark_as_copy(copy, node, is_taken);
        Some(ino)
    }
}
