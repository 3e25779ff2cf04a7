//! The calls that make, move and remove names.

use hawser_model::{Action, Attrs, Barrier, Body, NodeId, ObjectId, Op, Place, Seen};
use hawser_rules::is_backup_of;

use super::Journal;
use super::edit::{Edit, Inode, Source};
use super::xattrs::check_attrs;
use crate::local::sketch::{Hold, Slot};
use crate::storage::{Key, Table, decode_row};
use crate::view::{Directory, Thing};
use crate::{At, Basis, Call, CallError, Companion, ConflictKind, Fate, Ino, RenameMode, Tree};

impl Tree<'_> {
    /// Undoes the removal of a directory that is shown only for what is in it, now that somebody works there
    /// or closes its record. Otherwise it would vanish with its last file.
    pub(super) fn keep_directories(&mut self, uid: u32, call: &Call, journal: &mut dyn Journal) {
        let dirs = match call {
            Call::Create { at, .. } | Call::Unlink(at, _) | Call::RemoveDir(at) => vec![at.dir],
            Call::Rename { from, to, .. } => vec![from.dir, to.dir],
            Call::Dismiss { ino, kind: ConflictKind::DirectoryKept, .. } => vec![*ino],
            _ => return,
        };
        let view = self.view();
        let members = dirs.into_iter().filter_map(|dir| view.directory(dir).ok()).flat_map(|dir| dir.members);
        let if_removed = |id| view.decoded(id).shown().iter().find(|face| face.removed_by.is_some()).cloned();
        let removed = Vec::from_iter(members.filter_map(if_removed));
        let mut edit = Edit::new(self, uid);
        for face in removed {
            let slot = edit.slot_of(&face);
            edit.face(slot).removed_by = None;
        }
        edit.finish(journal);
    }

    /// See [`Call::Withhold`]. It conceals the version behind its owner and the directories that are above it now.
    pub(super) fn withhold(&mut self, uid: u32, ino: Ino, journal: &mut dyn Journal) {
        let version = |tree: &Self| tree.view().stat(ino).ok().map(|file| file.seen);
        let draft = version(self).and_then(|seen| self.view().record(seen.object).draft());
        if let Some(draft) = draft.filter(|id| self.view().draft(*id).is_some_and(|draft| !draft.is_stuck)) {
            self.seal(draft, journal);
        }
        if let Some(file) = self.view().stat(ino).ok().filter(|it| self.view().branch_of(it.seen).is_some()) {
            let mut barriers = self.view().barriers(file.place.parent);
            barriers.insert(Barrier::Owner(file.attrs.uid));
            journal.append(self, uid, vec![Op { seen: file.seen, action: Action::Conceal(barriers) }]);
        }
    }
}

impl Edit<'_, '_> {
    pub fn make(
        &mut self,
        at: &At,
        body: &Body,
        attrs: &Attrs,
        held_by: Option<NodeId>,
        basis: Option<Basis>,
    ) -> Result<Ino, CallError> {
        let (dir, existing) = self.resolve(at)?;
        require(existing.is_none(), CallError::Exists)?;
        require(body.is_valid() && (held_by.is_none() || matches!(body, Body::File(_))), CallError::Invalid)?;
        check_attrs(attrs)?;
        if body.is_directory() {
            self.tree.view().check_depth(&dir)?;
        }
        let ino = self.tree.header.next_ino();
        let hold = held_by.map(|node| Hold::new(node, ino, false));
        let inode = Inode { ino, body: body.clone(), mtime: self.tree.now, attrs: attrs.clone(), hold };
        let is_another = || {
            !self.tree.view().left_name(&dir, &at.name).is_empty()
                && self.changes_hands((&dir, &at.name), attrs.uid)
        };
        let left = self.vacancies(&dir, &at.name, !body.is_directory() && !is_another());
        if left.is_empty() {
            let place = Place { parent: dir.members[0], name: at.name.clone() };
            // Merged directories may part again, and a database's log must then go where the database does.
            let database = self.tree.view().database_of(&place);
            let parent = database.map_or(place.parent, |(_, database)| database.place.parent);
            self.add(Place { parent, ..place }, inode, None);
        } else {
            let mut inode = inode;
            // If this save is broken off, the name goes back to the one before it, and not to what the log has.
            if let Some(hold) = &mut inode.hold {
                if let Some(last) = self.unsealed_save(left[0]) {
                    (hold.public, hold.public_attrs) = (Some((last.body, last.mtime)), Some(last.attrs));
                }
                // A journal that came back would undo the transaction that its removal had committed.
                if self.were_to_be_replaced(&left) && Companion::of(&at.name).is_none() {
                    hold.writing.fate = Fate::SetAside;
                    hold.rewriters.extend(held_by);
                }
            }
            let have_gone = self.have_gone_for_good(&left);
            let slots = self.recall(&dir, &left);
            self.replace(&dir, &at.name, &slots, inode, basis.map(|basis| basis.seen));
            self.note_predecessors(&slots, have_gone);
        }
        self.keep_new(ino, !body.is_directory());
        Ok(ino)
    }

    pub fn remove(&mut self, at: &At, as_directory: bool) -> Result<(), CallError> {
        let (dir, thing) = self.find(at)?;
        self.unlink(&thing, as_directory)?;
        self.keep_other_sides(&dir, &thing);
        let slots = self.vacate(&dir, &thing, true);
        // A journal that is used again and again would never be seen to go at other sites.
        if self.tree.view().is_companion_in_use(&thing.leader().place) {
            slots.iter().for_each(|slot| _ = self.slot(*slot).vacancies.pop());
            self.vacated = false;
        }
        self.take(&slots);
        Ok(())
    }

    pub fn rename(
        &mut self,
        [from, to]: [&At; 2],
        mode: RenameMode,
        basis: Option<Basis>,
        just_closed: bool,
    ) -> Result<Ino, CallError> {
        let (from_dir, source) = self.find(from)?;
        let (to_dir, target) = self.resolve(to)?;
        let read = basis.map(|basis| basis.seen);
        match (mode, &target) {
            (RenameMode::NoReplace, Some(_)) => return Err(CallError::Exists),
            (_, Some(it))
                if it.ino() != source.ino() && self.tree.header.names.confuse(&it.name, &to.name) =>
            {
                return Err(CallError::Exists);
            }
            (RenameMode::Exchange, None) => return Err(CallError::NotFound),
            // Both names are the same name. That is no change, unless the fleet ignores case.
            (_, Some(target)) if target.ino() == source.ino() => {
                if source.name != to.name && mode == RenameMode::Replace {
                    let slots = self.slots_to_move(&from_dir, &source);
                    self.respell(&slots, &to.name);
                }
                return Ok(source.ino());
            }
            (RenameMode::Exchange, Some(target)) => {
                self.exchange([(&from_dir, &source), (&to_dir, target)], read, just_closed)?;
                return Ok(source.ino());
            }
            _ => self.tree.view().check_move(&source, &from_dir, &to_dir)?,
        }
        target.iter().try_for_each(|target| self.unlink(target, source.is_directory()))?;
        if self.tree.view().is_way_out(from_dir.ino, to_dir.ino) {
            self.prepare_to_expose(&source);
        }

        let is_file = !source.is_directory();
        let is_save = is_file && self.succeeds((&from_dir, &source), (&to_dir, &to.name), just_closed);
        // A file that has been lying about was not made from what the caller has read, and must not take the place of that.
        if !is_save || source.is_copy() {
            self.source = Source::Nothing;
        }
        let mut left = self.vacancies(&to_dir, &to.name, is_file);
        let is_save = is_save || target.is_none() && self.is_late_stale_save(&source, &left, read);
        let moving = self.vacate(&from_dir, &source, is_backup_of(&from.name, &to.name));
        // What has been replaced since it left that name is no longer the file that did.
        left.retain(|&(slot, vacancy)| {
            let Slot { now, vacancies, .. } = self.slot(slot);
            !moving.contains(&slot) || now.as_ref().is_some_and(|now| now.ino == vacancies[vacancy].face.ino)
        });
        // A rename is durable when it returns, and so then is the file that it names.
        moving.iter().for_each(|slot| self.slot(*slot).hold.iter_mut().for_each(Hold::call_saved));
        let inode = self.inode(&moving);
        let replaced = if let Some(target) = target {
            // However old its file, an editor may not remove a version that it has not seen.
            let slots = self.slots_of(&target);
            if is_save || is_file && self.stale_basis(&slots, &inode, read).is_some() {
                Some(self.slots_to_save(&to_dir, &target))
            } else {
                self.keep_other_sides(&to_dir, &target);
                self.vacate(&to_dir, &target, false);
                self.take(&slots);
                None
            }
        } else if left.iter().any(|(slot, _)| moving.contains(slot)) {
            // It only comes back to where it was.
            left.retain(|(slot, _)| moving.contains(slot));
            left.iter().for_each(|(slot, vacancy)| self.slot(*slot).vacancies.truncate(*vacancy));
            None
        } else {
            (is_save && !left.is_empty()).then(|| self.recall(&to_dir, &left))
        };
        // A file that becomes its own backup is about to be saved, however new it is.
        let is_finished = (is_save || replaced.is_some()) && !is_backup_of(&from.name, &to.name);
        self.saved = is_finished.then_some(source.ino());
        if let Some(replaced) = replaced {
            let mut inode = self.inode_for_reuse(&moving, to_dir.members[0]);
            self.disown_beginning(&mut inode);
            self.take(&moving);
            self.replace(&to_dir, &to.name, &replaced, inode, read);
        } else {
            self.move_to(&moving, &to_dir, &to.name);
        }
        Ok(source.ino())
    }

    /// If either is new, that is a save: each keeps its name, and gets the other's content.
    /// The `basis` is for the second.
    fn exchange(
        &mut self,
        [a, b]: [(&Directory, &Thing); 2],
        basis: Option<Seen>,
        just_closed: bool,
    ) -> Result<(), CallError> {
        let are_files = !a.1.is_directory() && !b.1.is_directory();
        // A copy and its original only move. As two saves they could land apart, and a site would show one of them twice.
        let names = self.tree.header.names;
        let is_copy_of =
            |copy: &Thing, it: &Thing| copy.original_name().is_some_and(|name| names.same(name, &it.name));
        let are_sides = a.0 == b.0 && (is_copy_of(a.1, b.1) || is_copy_of(b.1, a.1));
        let is_save = are_files && !are_sides && (self.is_new(a.1, just_closed) || self.is_new(b.1, false));
        let mut ends = Vec::new();
        for ((dir, thing), (to_dir, other)) in [(a, b), (b, a)] {
            self.tree.view().check_move(thing, dir, to_dir)?;
            if self.tree.view().is_way_out(dir.ino, to_dir.ino) {
                self.prepare_to_expose(thing);
            }
            let slots = if is_save { self.slots_to_save(dir, thing) } else { self.slots_to_move(dir, thing) };
            let others = self.slots_of(other);
            ends.push((
                dir,
                thing,
                slots,
                self.inode_for_reuse(&others, dir.members[0]),
                to_dir,
                &other.name,
            ));
        }
        for (dir, thing, slots, inode, to_dir, name) in ends {
            slots.iter().for_each(|slot| self.record(*slot).makers.retain(|it| it.ino != thing.ino()));
            let basis = basis.filter(|_| is_save && thing.ino() == b.1.ino());
            if let Some(stale) = self.stale_basis(&slots, &inode, basis) {
                // Its number has gone to the temporary name, which is about to be removed.
                for slot in &slots {
                    let fresh = self.tree.header.next_ino();
                    let face = self.face(*slot);
                    let recalled = (std::mem::replace(&mut face.ino, fresh), face.seen);
                    self.recalled.push(recalled);
                }
                self.source = Source::Nothing;
                self.mark_recalled_as_kept();
                self.keep_both(dir, &slots, inode, Some(stale));
            } else if is_save {
                slots.iter().for_each(|slot| _ = self.slot(*slot).backups.insert(thing.ino()));
                self.put(dir, &slots, &inode);
            } else {
                self.move_to(&slots, to_dir, name);
            }
        }
        Ok(())
    }

    /// Call it before a directory is opened up, or anything is moved from behind a barrier. What has been deleted or
    /// saved over there must reach the log first. What is still being written over cannot, and is concealed instead.
    pub fn prepare_to_expose(&mut self, thing: &Thing) {
        self.lift_confinement(thing);
        let slots = if thing.is_directory() {
            let (drafts, slots): (Vec<_>, _) =
                self.tree.view().slots_beneath(&thing.as_directory().members).into_iter().unzip();
            self.follows.extend(drafts);
            slots
        } else {
            Vec::from_iter(self.slots_of(thing).into_iter().map(|slot| self.slot(slot).clone()))
        };
        let view = self.tree.view();
        let overwritten = slots.iter().filter_map(Slot::being_overwritten);
        self.first.extend(overwritten.filter_map(|old| view.concealment(old)));
    }

    /// What a name stands for.
    fn find(&self, at: &At) -> Result<(Directory, Thing), CallError> {
        let (dir, thing) = self.resolve(at)?;
        let thing = thing.filter(|it| !self.tree.header.names.confuse(&it.name, &at.name));
        Ok((dir, thing.ok_or(CallError::NotFound)?))
    }

    /// What is in the way of a name.
    fn resolve(&self, at: &At) -> Result<(Directory, Option<Thing>), CallError> {
        let dir = self.tree.view().directory(at.dir)?;
        let thing = self.tree.view().thing_named(&dir, &at.name);
        Ok((dir, thing))
    }

    /// Checks that a thing may lose its name for good, and notes that it does.
    fn unlink(&mut self, thing: &Thing, as_directory: bool) -> Result<(), CallError> {
        require(thing.is_directory() || !as_directory, CallError::NotDirectory)?;
        require(as_directory || !thing.is_directory(), CallError::IsDirectory)?;
        let view = self.tree.view();
        for member in thing.faces.iter().filter(|_| as_directory).map(|face| face.seen.object) {
            require(!view.holds_anything(member), CallError::NotEmpty)?;
            // The deletes and moves that emptied a directory must reach the log before its removal does.
            let prefix = Key::of(member);
            for (_, row) in view.rows.scan(Table::Vacancies, prefix.as_ref(), prefix.as_ref()) {
                let objects: Vec<ObjectId> = decode_row(Table::Vacancies, &row);
                self.follows.extend(objects.into_iter().filter_map(|object| view.record(object).draft()));
            }
        }
        if as_directory {
            self.follows.extend(view.revisions_in_drafts(self.by.uid, &self.follows, &thing.as_directory()));
        }
        self.unlinked.extend(thing.faces.iter().map(|face| face.ino));
        Ok(())
    }
}

pub(super) fn require(holds: bool, error: CallError) -> Result<(), CallError> {
    if holds { Ok(()) } else { Err(error) }
}
