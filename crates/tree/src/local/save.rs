//! The calls that change a file's content or attributes.

use std::collections::BTreeMap;

use hawser_model::{
    Action, AttrChange, Attrs, Body, Level, MEMBER_XATTR, Name, ObjectId, Op, Passage, Place, Seen, SiteId,
    Time, holds_values,
};

use super::edit::{Edit, Inode, Source};
use super::namespace::require;
use super::xattrs::check_growth;
use crate::local::sketch::{Hold, LastClose};
use crate::shown::face::{DRAFT, Face};
use crate::storage::{Key, Table, load};
use crate::view::{Directory, Thing};
use crate::{
    Ascent, Branch, CallError, ConflictKind, Event, Fate, Ino, LastSaves, LastShown, Manner, Note, NoteKind,
    Overwrites, Save, UNFINISHED_XATTR, View,
};

/// How many unlinked inode numbers are remembered. A save to one that has been forgotten is taken
/// for a save to a file that another site deleted, which errs on the side of keeping it.
pub(super) const UNLINKED_SLOTS: u64 = 1 << 16;

impl Edit<'_, '_> {
    pub fn save(&mut self, save: &Save) -> Result<Ino, CallError> {
        require(Body::File(save.content).is_valid(), CallError::Invalid)?;
        require(
            save.last_shown.iter().flat_map(|last| &last.changes).all(AttrChange::is_valid),
            CallError::Invalid,
        )?;
        if let Some(base) = save.built_on.filter(|_| save.manner != Manner::Rewrite) {
            self.source = Source::Patched(base);
        }
        let passed_over =
            save.in_place_of.map(|opened| self.slots_to_pass_over(opened, save.ino)).transpose()?;
        let ino = match self.tree.view().thing(save.ino) {
            Ok(file) => self.save_shown(&file, save)?,
            Err(_) => self.save_unshown(save)?,
        };
        for slot in passed_over.into_iter().flatten() {
            self.face(slot).ino = self.tree.header.next_ino();
        }
        self.keep_new(ino, false);
        if save.manner != Manner::Append || save.built_on != Some(save.content) {
            self.note_save(ino, save.manner);
        }
        Ok(ino)
    }

    fn note_save(&mut self, ino: Ino, manner: Manner) {
        let mut saves = LastSaves { latest: Some(manner), ..self.tree.view().last_saves(ino) };
        match manner {
            Manner::Rewrite => saves.rewritten_at = Some(self.tree.now),
            Manner::Patch | Manner::Update => saves.patched_at = Some(self.tree.now),
            Manner::Append => {}
        }
        self.records.iter_mut().for_each(|(_, record)| record.last_saves.retain(|(other, _)| *other != ino));
        self.records[0].1.last_saves.push((ino, saves));
    }

    /// Has each inode's last saves follow it, since a save by replacement takes an inode to another object.
    pub fn sort_last_saves(&mut self) {
        let all: Vec<_> =
            self.records.iter_mut().flat_map(|(_, record)| record.last_saves.drain(..)).collect();
        for (id, record) in self.records.iter_mut().filter(|_| !all.is_empty()) {
            let shown = record.faces(*id);
            record.last_saves.extend(all.iter().filter(|(ino, _)| shown.iter().any(|face| face.ino == *ino)));
        }
    }

    fn save_shown(&mut self, file: &Thing, save: &Save) -> Result<Ino, CallError> {
        match file.leader().body {
            Body::File(content) => {
                require(save.built_on.is_none_or(|base| base == content), CallError::Changed)?
            }
            Body::Directory => return Err(CallError::IsDirectory),
            Body::Symlink(_) | Body::Special(_) => return Err(CallError::Invalid),
        }
        let slots = self.slots_of(file);
        let present = Inode { ino: save.ino, ..self.inode(&slots) };
        // Its node takes it for a rewrite, not knowing whether the file that left the name was to be replaced or has only moved.
        let is_only_new = present.hold.as_ref().is_some_and(Hold::replaces_nothing)
            && [&present.body, &Body::File(save.content)].iter().all(|body| body.bytes_apart().is_none())
            && self.slot(slots[0]).shown_before().is_some();
        let last_close = present.hold.as_ref().map(|hold| hold.last_close.clone()).unwrap_or_default();
        let mut inode = saved(present, save);
        if let Some(hold) = inode.hold.as_mut().filter(|it| is_only_new && it.writing.fate == Fate::SetAside)
        {
            hold.writing.fate = Fate::Unfinished;
        }
        inode.attrs = with_own_changes(inode.attrs, save);
        if let Some(hold) = &mut inode.hold {
            let closed = || {
                let closed = Face { attrs: file.attrs(), ..file.leader().clone() };
                Box::new(self.tree.view().unseen(closed))
            };
            let is_document = !matches!(save.writing.fate, Fate::Kept | Fate::Dropped);
            let overwrites =
                last_close == LastClose::Present && save.overwrites != Overwrites::Nothing && is_document;
            match last_close {
                _ if overwrites && !save.closes_bytes() => hold.last_close = LastClose::Overwritten(closed()),
                _ if !save.closes_bytes() || self.tree.view().level() < Level::UNFINISHED_FILES => {}
                LastClose::Overwritten(closed) => hold.earlier_close = Some(closed),
                _ if overwrites => hold.earlier_close = Some(closed()),
                _ => {}
            }
        }
        let is_set_aside = file.is_copy() && inode.attrs.xattrs.contains_key(UNFINISHED_XATTR);
        let is_own = self.take_over_unfinished(file, &mut inode, save);
        let claims = save.claim && !self.tree.view().has_only_left_companions(&file.leader().place);
        let stale = self.stale_basis(&slots, &inode, save.basis.map(|basis| basis.seen));
        if save.keeps_present
            && stale.is_none()
            && !file.is_copy()
            && inode.hold.as_ref().is_some_and(|hold| hold.writing.fate == Fate::SetAside)
        {
            // Half a rewrite stays with the last whole version, which gets the name back if that is broken off.
            let place = file.leader().place.clone();
            let present = self.inode_for_reuse(&slots, place.parent);
            self.save_over(file, inode, None, false);
            let ino = self.tree.header.next_ino();
            self.add(place, Inode { ino, hold: None, ..present }, None);
        } else if save.keeps_present {
            let dir = self.directory_of(file);
            let slots = self.slots_to_save(&dir, file);
            self.keep_both(&dir, &slots, inode, None);
        } else if stale.is_none() && self.resume(save, Some(file), &inode) {
            // It has its name again.
        } else if is_set_aside && is_own && !save.writing.is_unasked && self.may_reclaim(file, save) {
            self.take_name_back(file, inode);
        } else {
            let view = self.tree.view();
            let is_half = is_set_aside
                || view.builds_on_anothers_half(save)
                || save.writing.is_unasked && view.interrupted_on(save.ino).is_some();
            self.save_over(file, inode, stale, !is_half && self.may_reclaim(file, save));
        }
        self.saved = Some(save.ino);
        // The log that these commits came from is about to say that nobody need wait for it.
        self.urgent |= save.public.is_some();
        for slot in slots.into_iter().filter(|_| claims && stale.is_none() && !save.keeps_present) {
            self.slot(slot).now.iter_mut().for_each(|face| face.claim = DRAFT);
        }
        Ok(save.ino)
    }

    /// A save through a handle on a file that is no longer shown.
    fn save_unshown(&mut self, save: &Save) -> Result<Ino, CallError> {
        let view = self.tree.view();
        if view.was_unlinked(save.ino) {
            let last = save.last_shown.as_deref().filter(|_| save.keeps_present);
            return self.save_afresh(save, last.ok_or(CallError::Unlinked)?);
        }
        require(save.ino <= view.header.last_ino, CallError::Forgotten)?;
        let (last, read) = (save.last_shown.as_deref(), save.basis.map(|basis| basis.seen));
        if last.is_some_and(|last| self.resume(save, None, &brought_back(save.ino, last.attrs.clone(), save)))
        {
            return Ok(save.ino);
        }
        let view = self.tree.view();
        let handles = view.kept_as(save.ino).or(last.map(|last| last.seen)).map(|seen| view.reissued(seen));
        // The process may remember an earlier holder of the name, which has since moved elsewhere.
        let is_this_file = |(basis, branch): &(Seen, Branch)| {
            handles.is_some_and(|seen| seen.object == basis.object)
                || last.is_none_or(|last| view.is_at(branch, &last.place))
        };
        let known = |seen: Option<Seen>| {
            seen.zip(view.admitted_branch_of(seen?).filter(|it| !it.head.body.is_directory()))
        };
        let remembered = known(read).filter(|it| self.source == Source::Basis && is_this_file(it));
        let Some((basis, branch)) = remembered.or_else(|| known(handles)) else {
            let last = last.ok_or(CallError::Forgotten)?;
            // It was set aside while it was empty, and goes on to replace what it had set out to.
            let Some(restored) = view
                .restored_in_place_of(self.by.uid, last)
                .filter(|it| save.reclaim && self.may_displace(it, save))
            else {
                return self.save_afresh(save, last);
            };
            let (dir, attrs) = (
                self.directory_of(&restored),
                attrs_through_handle(Some(last.attrs.clone()), &restored.attrs()),
            );
            let slots = self.slots_to_save(&dir, &restored);
            self.put(&dir, &slots, &brought_back(save.ino, with_own_changes(attrs, save), save));
            return Ok(save.ino);
        };
        let record = view.record(basis.object);
        let line = branch.fork.map_or(basis.object.0, |(first, _)| first);
        let faces = record.faces(basis.object);
        let successor = faces
            .iter()
            .find(|face| face.line == line)
            .or(faces.iter().find(|face| face.place == branch.place));

        let opened = handles.and_then(|seen| view.attrs_of(seen)).or(last.map(|last| last.attrs.clone()));
        let successor = successor.map(|face| view.thing(face.ino)).transpose()?;
        let newer = successor.as_ref().map_or_else(|| branch.attrs.clone(), Thing::attrs);
        let inode =
            brought_back(save.ino, with_own_changes(attrs_through_handle(opened, &newer), save), save);
        // It does not follow another user's file to another directory.
        let left_behind = last.map(|last| &last.place).filter(|place| {
            let has_gone = |file: &Thing| file.leader().place.parent != place.parent;
            successor.as_ref().is_some_and(|file| has_gone(file) && !self.may_displace(file, save))
                && view.object(place.parent).is_some_and(|parent| parent.is_directory())
        });
        self.prepare_to_revive(left_behind.unwrap_or(&branch.place).parent, false);
        handles.into_iter().chain([basis]).for_each(|seen| self.reclaim_number(seen, save.ino));
        if let Some(place) = left_behind {
            self.add(place.clone(), inode, None);
        } else if let Some(file) = successor.as_ref().filter(|file| self.may_displace(file, save)) {
            let slots = self.slots_of(file);
            // A copy does not go only because somebody who has not seen it saves the same bytes.
            let is_equal_copy =
                file.is_copy() && file.faces.iter().all(|it| it.body == inode.body && it.seen != basis);
            // If what the process read has been forgotten, that was older than the version that its handle has.
            let forgotten = read.filter(|read| read.object == basis.object && *read != basis);
            let basis = forgotten.filter(|_| self.source == Source::Basis).unwrap_or(basis);
            // To have opened a version is not to have read it.
            let is_unread = self.stale_basis(&slots, &inode, read).is_some();
            let stale =
                (is_equal_copy || is_unread || !self.has_seen(&slots, basis, &inode)).then_some(basis);
            self.save_over(file, inode, stale, self.may_reclaim(file, save));
        } else {
            // It comes as a newcomer, and so is a conflict copy if anything has the name.
            let place = successor.map_or(branch.place, |file| file.leader().place.clone());
            let basis = self.can_continue_from(basis, &place).then_some(basis);
            self.add(place, inode, basis);
        }
        Ok(save.ino)
    }

    /// Whether a save through a handle on one file may take the name of another, `holder`. The handle proves
    /// only that its user could write a file with the attributes that it was opened with.
    pub fn may_displace(&self, holder: &Thing, save: &Save) -> bool {
        let attrs = &holder.leader().attrs;
        [0, attrs.uid].contains(&self.by.uid)
            || save
                .last_shown
                .as_ref()
                .is_none_or(|last| !last.has_other_access && last.attrs.same_access(attrs))
    }

    /// See [`Save::reclaim`].
    fn may_reclaim(&self, file: &Thing, save: &Save) -> bool {
        let holder = |name| self.tree.view().thing_named(&self.directory_of(file), name);
        save.reclaim
            && file.original_name().and_then(holder).is_none_or(|holder| self.may_displace(&holder, save))
    }

    /// A save to a file that never reached the log as its handle saw it: it was dropped with its
    /// node, or was a draft that became a version of another. Like any new file, it revives its
    /// directory, and is a conflict copy if its name has been taken.
    fn save_afresh(&mut self, save: &Save, last: &LastShown) -> Result<Ino, CallError> {
        let parent = self.tree.view().object(last.place.parent);
        require(parent.is_some_and(|parent| parent.is_directory()), CallError::Forgotten)?;
        self.prepare_to_revive(last.place.parent, self.tree.view().was_unlinked(save.ino));
        // The old number may be waiting on a deleted version, to be revived with it.
        let ino = self.tree.header.next_ino();
        self.add(last.place.clone(), brought_back(ino, last.attrs.clone(), save), None);
        // It may be the temporary file of a save, on a node that was only taken for dead.
        self.keep_new(ino, true);
        Ok(ino)
    }

    /// Directories that are about to be revived come back as newcomers, so that one which merges with
    /// a shown directory changes neither that one's inode number nor its spelling.
    /// With `gives_way`, one that cannot merge with what has its name comes back as a conflict copy.
    fn prepare_to_revive(&mut self, mut directory: ObjectId, gives_way: bool) {
        let (mut ascent, mut hidden) = (Ascent::default(), Vec::new());
        loop {
            let mut record = self.tree.view().record(ascent.pass(directory));
            let Some(object) = record.object.as_ref().filter(|_| record.faces(directory).is_empty()) else {
                break;
            };
            let parent = object.trunk().place.parent;
            hidden.push((Seen { object: directory, version: directory.0 }, object.trunk().place.clone()));
            record.landed.iter_mut().for_each(|landed| landed.ino = self.tree.header.next_ino());
            self.tree.store(std::mem::replace(&mut directory, parent), record);
        }
        let view = self.tree.view();
        let mut dir = view.directory_of(directory);
        for (seen, from) in hidden.into_iter().rev() {
            let Some(parent) = dir.take() else { break };
            let Some(shown) = view.things(&parent, &view.key(&from.name)).into_iter().next() else { break };
            let revived = view.object(seen.object).and_then(|object| {
                Some(Face::new(seen.object, &object, &view.find(&object, seen)?, shown.ino()))
            });
            let (name, pin) = match revived.filter(|face| gives_way && !face.merges_with(shown.leader())) {
                Some(face) => (view.free_copy_name(&parent, &face, &[]), true),
                None if shown.is_directory() => {
                    dir = Some(shown.as_directory());
                    (shown.name, false)
                }
                None => break,
            };
            if name != from.name {
                let (to, passage) = (Place { name, ..from }, Passage::default());
                self.first.push(Op { seen, action: Action::Move { from, to, pin, passage } });
            }
        }
    }

    pub fn set_attrs(
        &mut self,
        ino: Ino,
        changes: &[AttrChange],
        atime: Option<Time>,
    ) -> Result<Ino, CallError> {
        let mut thing = self.tree.view().thing(ino)?;
        require(changes.iter().all(AttrChange::is_valid), CallError::Invalid)?;
        let before = thing.attrs();
        let mut attrs = before.clone();
        let mtime = changes.iter().filter_map(|change| attrs.apply(change)).last();
        check_growth(&before, &attrs)?;
        let names = || changes.iter().filter_map(AttrChange::xattr).map(|(name, _)| name);
        if names().any(holds_values) {
            self.store_copies(&thing, |name| names().any(|changed| changed == name));
        }
        if thing.is_directory() && thing.leader().attrs.loses_barrier(&attrs) {
            self.prepare_to_expose(&thing);
        }
        let dir = self.directory_of(&thing);
        // A change of access could make it merge with another thing that wants its name.
        let (view, mut changed) = (self.tree.view(), thing.leader().clone());
        changed.attrs.apply_all(changes);
        let mut others = view.things(&dir, &view.key(&changed.place.name)).into_iter();
        let merges = others.any(|other| other.ino() != thing.ino() && other.leader().merges_with(&changed));
        let merges = merges && ino != Ino::ROOT;
        // To be shown as the owner of a group's folder gives no say over who may use another member's part of it.
        let rights = |attrs: &Attrs| (attrs.access_hash(), attrs.xattrs.get(MEMBER_XATTR).cloned());
        let names_owner = changes.iter().any(|change| matches!(change, AttrChange::Uid(_)));
        if thing.faces.len() > 1
            && self.by.uid != 0
            && (names_owner || rights(&thing.leader().attrs) != rights(&changed.attrs))
        {
            let owner = thing.leader().attrs.uid;
            thing.faces.retain(|face| face.attrs.uid == owner);
        }
        for slot in if merges { self.slots_to_move(&dir, &thing) } else { self.slots_of(&thing) } {
            self.slot(slot).keep_attrs_of_public_bytes();
            let (now, record) = (self.tree.now, self.record(slot));
            // The access time follows the modification time only until either is set.
            record.atime = atime.or(record.atime).or(mtime.map(|_| thing.leader().mtime));
            record.ctime = now;
            let face = self.face(slot);
            // Another member's part keeps that member's note.
            let is_anothers = face.attrs.uid != thing.leader().attrs.uid;
            let is_note =
                |it: &AttrChange| matches!(it, AttrChange::Xattr { name, .. } if name == MEMBER_XATTR);
            let own = changes.iter().filter(|change| !(is_anothers && is_note(change)));
            face.mtime = own.filter_map(|change| face.attrs.apply(change)).last().unwrap_or(face.mtime);
            if face.is_directory() && mtime.is_some() {
                let directory = face.seen.object;
                self.tree.set_date(directory, None);
                self.follows.extend(self.tree.view().new_files_in(directory));
            }
        }
        if before.xattr_copies().next().is_some() && attrs.xattr_copies().next().is_none() {
            self.close_records_of_values(&thing);
        }
        if !thing.is_directory() && !attrs.same_access(&before) {
            self.close_share(ino)?;
        }
        Ok(ino)
    }

    /// Closes a conflict record.
    pub fn dismiss(&mut self, ino: Ino, kind: ConflictKind, site: SiteId, lost: Option<&Name>) {
        if kind == ConflictKind::AttributeAttribute
            && let Ok(thing) = self.tree.view().thing(ino)
        {
            self.store_copies(&thing, |_| true);
        }
        let is_meant = |note: &&Note| {
            let name = if let NoteKind::LostFile(name) = &note.kind { Some(name) } else { None };
            (note.by.site, ConflictKind::from(&note.kind), name) == (site, kind, lost)
        };
        for face in self.tree.view().thing(ino).map_or(Vec::new(), |thing| thing.faces) {
            let Some(meant) = face.notes.iter().find(is_meant) else { continue };
            let slot = self.slot_of(&face);
            // The operation names a site and a second, and closes all that they left.
            self.face(slot).notes.retain(|note| (note.by.site, note.by.seconds) != (site, meant.by.seconds));
        }
    }

    /// Ends a call: saves to the files that it has removed for good have nowhere to go.
    pub fn mark_unlinked(&mut self) {
        for ino in std::mem::take(&mut self.unlinked) {
            let mut shown = self.records.iter().flat_map(|(id, record)| record.faces(*id));
            let goes_on = |view: View| view.kept_as(ino).is_some() || view.is_suspended(ino);
            if !shown.any(|face| face.ino == ino) && !goes_on(self.tree.view()) {
                self.tree.txn.put(Table::Unlinked, unlinked_key(ino), &ino);
                self.tree.touched.add(Event::Unlinked(ino));
            }
        }
    }

    /// The files that left a name are about to be shown as conflict copies, under new numbers. Their handles follow.
    pub fn mark_recalled_as_kept(&mut self) {
        for (ino, seen) in std::mem::take(&mut self.recalled) {
            self.tree.txn.put(Table::Unlinked, kept_key(ino), &(ino, seen));
            if load(self.tree.rows(), Table::Unlinked, unlinked_key(ino)) == Some(ino) {
                self.tree.txn.delete(Table::Unlinked, unlinked_key(ino));
            }
        }
    }

    pub fn directory_of(&self, thing: &Thing) -> Directory {
        let dir = self.tree.view().directory_of(thing.leader().place.parent);
        dir.expect("what is shown is in a shown directory")
    }

    /// Takes `ino` from a hidden version that might otherwise be revived with it.
    pub fn reclaim_number(&mut self, basis: Seen, ino: Ino) {
        if self.tree.view().object(basis.object).is_none() {
            return;
        }
        self.open(basis.object);
        let fresh = self.tree.header.next_ino();
        let landed = self.records.iter_mut().flat_map(|(_, record)| &mut record.landed);
        landed.filter(|landed| landed.ino == ino).for_each(|landed| landed.ino = fresh);
    }
}

/// `inode` after `save`.
fn saved(inode: Inode, save: &Save) -> Inode {
    let hold = save.node().map(|node| {
        let public = Some((inode.body.clone(), inode.mtime));
        let mut hold =
            inode.hold.clone().unwrap_or(Hold { public, is_log: true, ..Hold::new(node, save.ino, true) });
        let appends = save.manner == Manner::Append && save.writing.fate == Fate::Sealed;
        hold.is_log = appends && (hold.is_log || !hold.saved && hold.is_by(node));
        // Nobody need wait for nodes that have no byte left in the file.
        hold.holders.retain(
            |&(by, ino)| if by == node { ino != save.ino } else { save.overwrites != Overwrites::All },
        );
        hold.holders.push((node, save.ino));
        if save.manner == Manner::Rewrite && inode.body.bytes_apart().is_none() {
            hold.rewriters.clear();
        }
        let public = save.public.map(|content| (Body::File(content), save.mtime)).or(hold.public);
        let public_attrs = hold.public_attrs.take().filter(|_| save.public.is_none());
        Hold { public, public_attrs, ..hold }.after_save(node, save)
    });
    let hold =
        if save.held_by.is_some() { hold } else { hold.and_then(|hold| hold.after_sync(save.synced_by?)) };
    Inode { body: Body::File(save.content), mtime: save.mtime, hold, ..inode }
}

/// The attributes for a save through a handle on a version with `opened`, whose successor has `newer`. It follows
/// the owner's changes, short of giving anybody more rights, and never goes to another owner.
fn attrs_through_handle(opened: Option<Attrs>, newer: &Attrs) -> Attrs {
    let Some(opened) = opened else { return newer.clone() };
    if opened.uid != newer.uid {
        return opened;
    }
    let is_users = |(name, _): &(&Vec<u8>, &Vec<u8>)| name.starts_with(b"user.");
    let xattrs = newer.xattrs.iter().filter(is_users).chain(opened.xattrs.iter().filter(|it| !is_users(it)));
    let xattrs = BTreeMap::from_iter(xattrs.map(|(name, value)| (name.clone(), value.clone()))).into();
    Attrs { mode: newer.mode & (opened.mode | !0o6066), xattrs, ..opened }
}

/// See [`LastShown::changes`].
fn with_own_changes(mut attrs: Attrs, save: &Save) -> Attrs {
    save.last_shown.iter().for_each(|last| _ = attrs.apply_all(&last.changes));
    attrs
}

/// The inode that `save` makes of a file that is not shown.
fn brought_back(ino: Ino, attrs: Attrs, save: &Save) -> Inode {
    let hold = save.held_by.map(|node| Hold::new(node, ino, true).after_save(node, save));
    Inode { ino, body: Body::File(save.content), mtime: save.mtime, attrs, hold }
}

impl View<'_> {
    fn attrs_of(&self, seen: Seen) -> Option<Attrs> {
        let object = self.object(seen.object)?;
        Some(object.attrs_of(&self.find(&object, seen)?))
    }

    /// Whether `branch` is at `place`, or is a pinned conflict copy of what is.
    fn is_at(&self, branch: &Branch, place: &Place) -> bool {
        let directory =
            |place: &Place| self.directory_of(place.parent).map(|dir| dir.ino).ok_or(place.parent);
        let mut names = branch.pinned_from.iter().chain([&branch.place.name]);
        directory(&branch.place) == directory(place)
            && names.any(|name| self.header.names.same(name, &place.name))
    }

    /// Whether a call at this site has lately unlinked or replaced `ino`.
    pub fn was_unlinked(&self, ino: Ino) -> bool {
        load(self.rows, Table::Unlinked, unlinked_key(ino)) == Some(ino)
    }

    /// The version that `ino` had when a stale editor's save removed it, and then kept it as a conflict copy.
    pub fn kept_as(&self, ino: Ino) -> Option<Seen> {
        let (kept, seen): (Ino, Seen) = load(self.rows, Table::Unlinked, kept_key(ino))?;
        (kept == ino).then_some(seen)
    }

    /// How this site has been saving the file `ino`.
    pub fn last_saves(&self, ino: Ino) -> LastSaves {
        let all = self.owner_of(ino).into_iter().flat_map(|id| self.decoded(id).last_saves.clone());
        all.filter(|(of, _)| *of == ino).map(|(_, saves)| saves).next().unwrap_or_default()
    }
}

fn kept_key(ino: Ino) -> Key {
    Key::new().number(UNLINKED_SLOTS + ino.0 % UNLINKED_SLOTS)
}

fn unlinked_key(ino: Ino) -> Key {
    Key::new().number(ino.0 % UNLINKED_SLOTS)
}
