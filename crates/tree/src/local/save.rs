//! The calls that change a file's content or attributes.

use std::collections::BTreeSet;

use hawser_model::{AttrChange, Attrs, Body, NodeId, ObjectId, Place, Seen, Time};

use super::edit::{Edit, Inode};
use super::namespace::require;
use super::{Draft, Local};
use crate::face::Face;
use crate::record::Record;
use crate::sketch::Hold;
use crate::storage::{Key, Table, load};
use crate::view::{Directory, Thing};
use crate::{Branch, CallError, Event, Ino, LastShown, Save, View};

/// The most bytes of extended attributes that a call may give one file.
const MAX_XATTR_BYTES: usize = 128 * 1024;

/// How many unlinked inode numbers are remembered. A save to one that has been forgotten is taken
/// for a save to a file that another site deleted, which errs on the side of keeping it.
const UNLINKED_SLOTS: u64 = 1 << 16;

impl Local<'_, '_> {
    pub fn save(&mut self, save: &Save) -> Result<Ino, CallError> {
        require(Body::File(save.content).is_valid(), CallError::Invalid)?;
        let Ok(file) = self.tree.view().thing(save.ino) else { return self.save_unshown(save) };
        match file.leader().body {
            Body::File(content) => {
                require(save.built_on.is_none_or(|base| base == content), CallError::Changed)?
            }
            Body::Directory => return Err(CallError::IsDirectory),
            Body::Symlink(_) | Body::Special(_) => return Err(CallError::Invalid),
        }
        let dir = self.directory_of(&file);
        let usurper = if save.reclaim { self.usurper(&dir, &file) } else { None };
        let last_changed = self.tree.view().record(file.leader().seen.object).ctime;
        self.edit(|edit| {
            let slots = edit.pin_around(&dir, &file);
            let inode = saved(Inode { ino: save.ino, ..edit.inode(&slots) }, save);
            let Some(usurper) = usurper else { return edit.replace(&dir, &slots, inode, save.basis) };
            let stale = edit.stale_basis(&slots, &inode, save.basis);
            edit.take_name_back(&dir, &slots, &usurper, inode, stale);
        });
        // The file changed when it was written. Git records the change time just before it closes a
        // file, and would read every one again if closing moved it.
        if last_changed < save.mtime
            && save.mtime < self.tree.now
            && let Some(id) = self.tree.view().owner_of(save.ino)
        {
            self.tree.store(id, Record { ctime: save.mtime, ..self.tree.view().record(id) });
        }
        Ok(save.ino)
    }

    /// The file that has the name of which `copy` is a conflict copy.
    fn usurper(&self, dir: &Directory, copy: &Thing) -> Option<Thing> {
        let name = copy.original_name()?;
        self.tree
            .view()
            .thing_named(dir, name)
            .filter(|holder| !holder.is_directory() && holder.ino() != copy.ino())
    }

    /// A save through a handle on a file that is no longer shown.
    fn save_unshown(&mut self, save: &Save) -> Result<Ino, CallError> {
        let view = self.tree.view();
        require(!view.was_unlinked(save.ino), CallError::Unlinked)?;
        require(save.ino <= view.header.last_ino, CallError::Forgotten)?;
        let last = save.last_shown.as_deref();
        let handles = last.map(|last| view.reissued(last.seen));
        // The process may remember an earlier holder of the name, which has since moved elsewhere.
        let is_this_file = |(basis, branch): &(Seen, Branch)| {
            handles.is_some_and(|seen| seen.object == basis.object)
                || last.is_none_or(|last| view.is_at(branch, &last.place))
        };
        let known = |seen: Option<Seen>| seen.zip(view.file_branch(seen?));
        let Some((basis, branch)) = known(save.basis).filter(is_this_file).or_else(|| known(handles)) else {
            return self.save_afresh(save, last.ok_or(CallError::Forgotten)?);
        };
        let record = view.record(basis.object);
        let line = branch.fork.map_or(basis.object.0, |(first, _)| first);
        let faces = record.faces(basis.object);
        let successor = faces
            .iter()
            .find(|face| face.line == line)
            .or(faces.iter().find(|face| face.place == branch.place));

        let attrs = successor.map_or(&branch.attrs, |face| &face.attrs).clone();
        let inode = brought_back(save.ino, attrs, save);
        let successor = successor.map(|face| view.thing(face.ino)).transpose()?;
        let (place, successor) =
            (branch.place.clone(), successor.map(|thing| (self.directory_of(&thing), thing)));
        let usurper =
            successor.as_ref().filter(|_| save.reclaim).and_then(|(dir, thing)| self.usurper(dir, thing));
        self.renumber_hidden(place.parent);
        self.edit(|edit| {
            handles.into_iter().chain([basis]).for_each(|seen| edit.reclaim_number(seen, save.ino));
            match successor {
                Some((dir, thing)) => {
                    let slots = edit.pin_around(&dir, &thing);
                    match (usurper, (!edit.has_seen(&slots, basis, &inode)).then_some(basis)) {
                        (Some(usurper), stale) => edit.take_name_back(&dir, &slots, &usurper, inode, stale),
                        (None, Some(basis)) => edit.keep_both(&dir, &slots, inode, basis),
                        (None, None) => edit.put(&slots, &inode),
                    }
                }
                None if edit.can_continue_from(basis) => edit.continue_from(basis, place, inode),
                None => _ = edit.create(place, inode),
            }
        });
        Ok(save.ino)
    }

    /// A save to a file that never reached the log as its handle saw it: it was dropped with its
    /// node, or was a draft that became a version of another. Like any new file, it revives its
    /// directory, and is a conflict copy if its name has been taken.
    fn save_afresh(&mut self, save: &Save, last: &LastShown) -> Result<Ino, CallError> {
        let parent = self.tree.view().object(last.place.parent);
        require(parent.is_some_and(|parent| parent.is_directory()), CallError::Forgotten)?;
        self.renumber_hidden(last.place.parent);
        // The old number may be waiting on a deleted version, to be revived with it.
        let ino = self.tree.header.next_ino();
        self.edit(|edit| edit.create(last.place.clone(), brought_back(ino, last.attrs.clone(), save)));
        Ok(ino)
    }

    /// Directories that are about to be revived come back as newcomers, so that one which merges with
    /// a shown directory does not change that one's inode number.
    fn renumber_hidden(&mut self, mut directory: ObjectId) {
        loop {
            let mut record = self.tree.view().record(directory);
            let Some(object) = record.object.as_ref().filter(|_| record.faces(directory).is_empty()) else {
                return;
            };
            let parent = object.trunk().place.parent;
            record.landed.iter_mut().for_each(|landed| landed.ino = self.tree.header.next_ino());
            self.tree.store(std::mem::replace(&mut directory, parent), record);
        }
    }

    /// Ends the node's hold on the file, and on any other to which merging has carried that hold.
    pub fn release(&mut self, ino: Ino, node: NodeId) {
        let view = self.tree.view();
        let faces = view.thing(ino).map_or(Vec::new(), |file| file.faces);
        // Files that shared a hold stay in one draft. If the number itself is gone, it could be any.
        let drafts: Vec<Draft> = match faces.is_empty() && !view.was_unlinked(ino) {
            true => view.all_drafts().into_iter().map(|(_, draft)| draft).collect(),
            false => {
                faces.iter().filter_map(|face| view.draft(view.record(face.seen.object).draft()?)).collect()
            }
        };
        let ends = |now: &Face, holder: (NodeId, Ino)| {
            holder == (node, ino) || holder.0 == node && faces.iter().any(|face| face.ino == now.ino)
        };
        let objects: BTreeSet<ObjectId> = drafts.into_iter().flat_map(|draft| draft.objects).collect();
        let slots = objects.into_iter().flat_map(|id| view.record(id).sketch).flat_map(|sketch| sketch.slots);
        let held = slots.filter_map(|slot| slot.now.zip(slot.hold));
        let held: Vec<_> = held.filter(|(now, hold)| hold.holders.iter().any(|&by| ends(now, by))).collect();
        self.edit(|edit| {
            for (face, _) in &held {
                let slot = edit.slot_of(face);
                edit.slot(slot).hold.take_if(|hold| {
                    hold.holders.retain(|&by| !ends(face, by));
                    hold.saved = true;
                    hold.holders.is_empty()
                });
            }
        });
    }

    pub fn set_attrs(
        &mut self,
        ino: Ino,
        changes: &[AttrChange],
        atime: Option<Time>,
    ) -> Result<(), CallError> {
        let thing = self.tree.view().thing(ino)?;
        require(changes.iter().all(AttrChange::is_valid), CallError::Invalid)?;
        let mut attrs = thing.leader().attrs.clone();
        let mtime = changes.iter().filter_map(|change| attrs.apply(change)).last();
        // Sites that add attributes at the same time can pass the bound, and must be able to get back under it.
        if xattr_bytes(&attrs) > xattr_bytes(&thing.leader().attrs) {
            check_attrs(&attrs)?;
        }
        let dir = self.directory_of(&thing);
        self.edit(|edit| {
            // A change of access can make things merge or part, like any other change.
            let slots = if ino == Ino::ROOT { edit.slots_of(&thing) } else { edit.pin_around(&dir, &thing) };
            for slot in slots {
                edit.take_up(slot);
                let now = edit.tree.now;
                let record = edit.record(slot);
                // The access time follows the modification time only until either is set.
                record.atime = atime.or(record.atime).or(mtime.map(|_| thing.leader().mtime));
                record.ctime = now;
                let face = edit.face(slot);
                face.mtime =
                    changes.iter().filter_map(|change| face.attrs.apply(change)).last().unwrap_or(face.mtime);
                if face.is_directory() && mtime.is_some() {
                    let key = Key::of(face.seen.object);
                    edit.tree.txn.delete(Table::Listed, key);
                }
            }
        });
        Ok(())
    }

    pub fn mark_unlinked(&mut self, thing: &Thing) {
        for face in &thing.faces {
            self.tree.txn.put(Table::Unlinked, unlinked_key(face.ino), &face.ino);
            self.tree.touched.add(Event::Unlinked(face.ino));
        }
    }

    fn directory_of(&self, thing: &Thing) -> Directory {
        self.tree
            .view()
            .directory_of(thing.leader().place.parent)
            .expect("what is shown is in a shown directory")
    }
}

impl Edit<'_, '_> {
    /// Takes `ino` from a hidden version that might otherwise be revived with it.
    fn reclaim_number(&mut self, basis: Seen, ino: Ino) {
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
    let hold = save.held_by.map(|node| {
        let public = Some((inode.body.clone(), inode.mtime));
        let mut hold = inode.hold.clone().unwrap_or(Hold { holders: Vec::new(), public, saved: true });
        hold.holders.retain(|&holder| holder != (node, save.ino));
        hold.holders.push((node, save.ino));
        Hold { saved: true, ..hold }
    });
    Inode { body: Body::File(save.content), mtime: save.mtime, hold, ..inode }
}

/// The inode that `save` makes of a file that is not shown.
fn brought_back(ino: Ino, attrs: Attrs, save: &Save) -> Inode {
    let hold = save.held_by.map(|node| Hold { holders: vec![(node, ino)], public: None, saved: true });
    Inode { ino, body: Body::File(save.content), mtime: save.mtime, attrs, hold }
}

impl View<'_> {
    /// The branch that a version is on, if the log has it and it is not a directory's.
    fn file_branch(&self, seen: Seen) -> Option<Branch> {
        let mut object = self.object(seen.object).filter(|object| !object.is_directory())?;
        let found = self.find(&object, seen)?;
        Some(object.branches.swap_remove(found.branch))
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
}

fn unlinked_key(ino: Ino) -> Key {
    Key::new().number(ino.0 % UNLINKED_SLOTS)
}

fn xattr_bytes(attrs: &Attrs) -> usize {
    attrs.xattrs.iter().map(|(name, value)| name.len() + value.len()).sum()
}

pub(super) fn check_attrs(attrs: &Attrs) -> Result<(), CallError> {
    require(attrs.is_valid(), CallError::Invalid)?;
    require(xattr_bytes(attrs) <= MAX_XATTR_BYTES, CallError::AttrsTooLarge)
}
