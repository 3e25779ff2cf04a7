//! The calls that make, move and remove names. Each checks everything before it changes anything.

use hawser_model::{Attrs, Body, Name, NodeId, ObjectId, Place, Seen};

use super::Local;
use super::edit::{Edit, Inode};
use super::save::check_attrs;
use crate::sketch::Hold;
use crate::storage::{Key, Table, decode_row};
use crate::view::{Directory, Thing};
use crate::{At, CallError, Ino, RenameMode};

impl Local<'_, '_> {
    pub fn create(
        &mut self,
        at: &At,
        body: &Body,
        attrs: &Attrs,
        held_by: Option<NodeId>,
        basis: Option<Seen>,
    ) -> Result<Ino, CallError> {
        let (dir, existing) = self.resolve(at)?;
        require(existing.is_none(), CallError::Exists)?;
        require(body.is_valid() && (held_by.is_none() || matches!(body, Body::File(_))), CallError::Invalid)?;
        check_attrs(attrs)?;
        let vacated_by = self.vacated_by(&dir, &at.name, !body.is_directory());
        self.keep(&dir);

        let ino = self.tree.header.next_ino();
        let hold = held_by.map(|node| Hold { holders: vec![(node, ino)], public: None, saved: false });
        let inode = Inode { ino, body: body.clone(), mtime: self.tree.now, attrs: attrs.clone(), hold };
        self.edit(|edit| {
            let left = edit.vacancies(&vacated_by, &dir, &at.name);
            if left.is_empty() {
                edit.create(Place { parent: dir.members[0], name: at.name.clone() }, inode);
                return;
            }
            let slots = edit.recall(&left);
            edit.respell(&slots, &at.name);
            edit.replace(&dir, &slots, inode, basis);
        });
        Ok(ino)
    }

    pub fn unlink(&mut self, at: &At) -> Result<(), CallError> {
        let (dir, file) = self.existing(at)?;
        require(!file.is_directory(), CallError::IsDirectory)?;
        self.remove(&dir, &file)
    }

    pub fn remove_dir(&mut self, at: &At) -> Result<(), CallError> {
        let (dir, target) = self.existing(at)?;
        require(target.is_directory(), CallError::NotDirectory)?;
        self.require_empty(&target)?;
        self.remove(&dir, &target)
    }

    fn remove(&mut self, dir: &Directory, thing: &Thing) -> Result<(), CallError> {
        self.end_vacancy(dir, &thing.name);
        self.keep(dir);
        self.mark_unlinked(thing);
        self.edit(|edit| {
            let slots = edit.pin_around(dir, thing);
            edit.vacate(&slots);
            edit.take(&slots);
        });
        Ok(())
    }

    pub fn rename(
        &mut self,
        from: &At,
        to: &At,
        mode: RenameMode,
        basis: Option<Seen>,
    ) -> Result<Ino, CallError> {
        let (from_dir, source) = self.existing(from)?;
        let (to_dir, target) = self.resolve(to)?;
        match (mode, target) {
            (RenameMode::NoReplace, Some(_)) => return Err(CallError::Exists),
            (RenameMode::Exchange, None) => return Err(CallError::NotFound),
            (_, Some(target)) if target.ino() == source.ino() => {
                self.respell(&from_dir, &source, &to.name, mode)
            }
            (RenameMode::Exchange, Some(target)) => {
                self.exchange((&from_dir, &source), (&to_dir, &target))?
            }
            (_, target) => {
                self.move_over((&from_dir, &source), (&to_dir, &to.name), target.as_ref(), basis)?
            }
        }
        Ok(source.ino())
    }

    /// Both names are the same name. That is no change, unless the fleet ignores case.
    fn respell(&mut self, dir: &Directory, thing: &Thing, name: &Name, mode: RenameMode) {
        if thing.name != *name && mode == RenameMode::Replace {
            self.edit(|edit| {
                let slots = edit.pin_around(dir, thing);
                edit.respell(&slots, name);
            });
        }
    }

    fn move_over(
        &mut self,
        (from_dir, source): (&Directory, &Thing),
        (to_dir, name): (&Directory, &Name),
        target: Option<&Thing>,
        basis: Option<Seen>,
    ) -> Result<(), CallError> {
        self.require_outside(to_dir, source)?;
        if let Some(target) = target {
            require(target.is_directory() || !source.is_directory(), CallError::NotDirectory)?;
            require(source.is_directory() || !target.is_directory(), CallError::IsDirectory)?;
            self.require_empty(target)?;
        }
        self.end_vacancy(from_dir, &source.name);
        let vacated_by = self.vacated_by(to_dir, name, !source.is_directory() && target.is_none());
        self.keep(from_dir);
        self.keep(to_dir);
        target.into_iter().for_each(|target| self.mark_unlinked(target));

        self.edit(|edit| {
            let moving = edit.pin_around(from_dir, source);
            let mut replaced = target.map(|target| edit.pin_around(to_dir, target)).unwrap_or_default();
            let left = edit.vacancies(&vacated_by, to_dir, name);
            edit.vacate(&moving);
            // A rename is durable when it returns, and so then is the file that it names.
            for slot in &moving {
                edit.slot(*slot).hold.iter_mut().for_each(|hold| hold.saved = true);
            }
            if source.is_directory() && !replaced.is_empty() {
                edit.take(&std::mem::take(&mut replaced));
            } else if left.iter().any(|(slot, _)| moving.contains(slot)) {
                // It only comes back to where it was.
                for (slot, vacancy) in left.iter().filter(|(slot, _)| moving.contains(slot)) {
                    edit.slot(*slot).vacancies.truncate(*vacancy);
                }
            } else if !left.is_empty() {
                replaced = edit.recall(&left);
            }
            if replaced.is_empty() {
                return edit.move_to(&moving, to_dir, name);
            }
            let inode = edit.take(&moving);
            edit.respell(&replaced, name);
            edit.replace(to_dir, &replaced, inode, basis);
        });
        Ok(())
    }

    fn exchange(
        &mut self,
        (a_dir, a): (&Directory, &Thing),
        (b_dir, b): (&Directory, &Thing),
    ) -> Result<(), CallError> {
        self.require_outside(b_dir, a)?;
        self.require_outside(a_dir, b)?;
        self.keep(a_dir);
        self.keep(b_dir);
        self.edit(|edit| {
            let (a_slots, b_slots) = (edit.pin_around(a_dir, a), edit.pin_around(b_dir, b));
            if a.is_directory() || b.is_directory() {
                edit.move_to(&a_slots, b_dir, &b.name);
                edit.move_to(&b_slots, a_dir, &a.name);
            } else {
                // Programs exchange files in order to save one, so each keeps its name and gets a new version.
                let (a_inode, b_inode) = (edit.inode(&a_slots), edit.inode(&b_slots));
                edit.put(&a_slots, &b_inode);
                edit.put(&b_slots, &a_inode);
            }
        });
        Ok(())
    }

    /// Undoes the removal of a directory that is shown only for what is in it, now that somebody
    /// works there. Otherwise it would vanish with its last file.
    pub fn keep(&mut self, dir: &Directory) {
        let view = self.tree.view();
        let faces = dir.members.iter().flat_map(|member| view.record(*member).faces(*member));
        let removed: Vec<_> = faces.filter(|face| face.removed_by.is_some()).collect();
        let mut edit = Edit::new(self.tree, self.uid);
        for face in removed {
            let slot = edit.slot_of(&face);
            edit.face(slot).removed_by = None;
        }
        edit.finish(self.journal);
    }

    fn resolve(&self, at: &At) -> Result<(Directory, Option<Thing>), CallError> {
        let view = self.tree.view();
        let dir = view.directory(at.dir)?;
        let thing = view.thing_named(&dir, &at.name);
        Ok((dir, thing))
    }

    fn existing(&self, at: &At) -> Result<(Directory, Thing), CallError> {
        let (dir, thing) = self.resolve(at)?;
        Ok((dir, thing.ok_or(CallError::NotFound)?))
    }

    fn require_outside(&self, dir: &Directory, thing: &Thing) -> Result<(), CallError> {
        let (view, mut ancestor) = (self.tree.view(), dir.members[0]);
        while thing.is_directory() && ancestor != ObjectId::ROOT {
            require(thing.faces.iter().all(|face| face.seen.object != ancestor), CallError::Invalid)?;
            ancestor = view.object(ancestor).expect("a shown directory is in the log").trunk().place.parent;
        }
        Ok(())
    }

    /// The deletes and moves that emptied a directory must reach the log before its removal does.
    fn require_empty(&mut self, thing: &Thing) -> Result<(), CallError> {
        let view = self.tree.view();
        let members = || thing.faces.iter().filter(|face| face.is_directory()).map(|face| face.seen.object);
        require(!members().any(|member| view.holds_anything(member)), CallError::NotEmpty)?;
        for prefix in members().map(Key::of) {
            for (_, row) in view.rows.scan(Table::Vacancies, prefix.as_ref(), prefix.as_ref()) {
                let objects: Vec<ObjectId> = decode_row(Table::Vacancies, &row);
                self.follows.extend(objects.into_iter().filter_map(|object| view.record(object).draft()));
            }
        }
        Ok(())
    }

    /// The name is about to be left again, so whatever left it before can no longer come back.
    fn end_vacancy(&mut self, dir: &Directory, name: &Name) {
        self.vacated_by(dir, name, false);
    }

    /// The files that this user has just moved or removed from a name, if the call `refills` it.
    fn vacated_by(&mut self, dir: &Directory, name: &Name, refills: bool) -> Vec<ObjectId> {
        let view = self.tree.view();
        let objects = view.left_name(dir, name);
        let slots =
            objects.iter().flat_map(|object| view.record(*object).sketch).flat_map(|sketch| sketch.slots);
        let mut vacancies =
            slots.flat_map(|slot| slot.vacancies).filter(|left| left.is_at(view.header.names, dir, name));
        if refills && vacancies.all(|vacancy| vacancy.uid == self.uid) {
            return objects;
        }
        self.follows.extend(objects.into_iter().filter_map(|object| view.record(object).draft()));
        Vec::new()
    }
}

pub(super) fn require(holds: bool, error: CallError) -> Result<(), CallError> {
    if holds { Ok(()) } else { Err(error) }
}
