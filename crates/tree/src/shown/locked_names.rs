//! A locked file can lose its name, or its inode number, without being changed itself:
//!
//! - another site makes a directory with that name;
//! - another site moves a directory onto the file's, and the two merge. That one has a `ledger.db` too, or a `ledger.db-wal`;
//! - it is two equal files that show as one, and a `chmod` of either parts them. Or the reverse.
//!
//! [Freezing](crate::shown::frozen) the newcomer would not do. A directory that stayed where it was could end up inside itself,
//! and a lock must not put off a change of who may read. So at the end of a command the locked names are compared with
//! what they were before it. A file that has lost one is frozen with a mark that gives it back, and the newcomer shows as a conflict copy.

use hawser_model::{Kind, Name, Place};

use crate::local::sketch::Before;
use crate::shown::face::{Face, Kept};
use crate::view::Thing;
use crate::{Companion, Ino, Item, Tree, View};

impl Tree<'_> {
    pub(crate) fn keep_locked_names(&mut self) {
        // A program at this site may take any name.
        if !self.view().keeps_any() || self.touched.has_local_change {
            return;
        }
        let (view, before) = (self.view(), View::new(self.txn.below()));
        let (mut contested, mut has_merged) = (Vec::new(), false);
        for place in self.touched.places() {
            let tenants = view.tenants_at(&place);
            has_merged |= tenants.iter().filter(|tenant| tenant.kind == Kind::Directory).count() > 1;
            contested.extend((tenants.len() > 1).then_some(place));
        }
        // Where directories merge, any name may be contested without having been touched.
        let files = if has_merged { view.kept_files() } else { Vec::new() };
        let files: Vec<Item> = files.into_iter().filter_map(|ino| before.stat(ino).ok()).collect();
        let (mut vacant, mut companions) = (Vec::new(), Vec::new());
        for file in &files {
            for place in Companion::ALL.into_iter().filter_map(|kind| kind.place_beside(&file.place)) {
                match before.file_at(&place) {
                    Some(_) => companions.push(place),
                    None => vacant.extend((!file.is_copy).then_some((file.ino, place))),
                }
            }
            contested.push(file.place.clone());
        }
        contested.iter().for_each(|place| self.give_back(place, &before));
        // One that has lost its name has no more say over its companions'.
        vacant.retain(|(file, _)| !self.view().thing(*file).is_ok_and(|is| is.is_copy()));
        files.iter().for_each(|file| self.take_companions_along(file, &before));
        companions.iter().for_each(|place| self.give_back(place, &before));
        vacant.iter().for_each(|(_, place)| self.keep_vacant(place));
    }

    /// Marks the files at a locked name that have lost what they had `before`.
    fn give_back(&mut self, place: &Place, before: &View) {
        let Some((lock, dir)) = self.view().lock_over(place).zip(before.directory_of(place.parent)) else {
            return;
        };
        // What a merge has only now brought to the name is the newcomer, though it had that name in its own directory.
        if before.lock_over(place).is_none() {
            return;
        }
        for was in before.things(&dir, &before.key(&place.name)) {
            let Some((kept, faces)) = self.view().what_is_lost(&was) else { continue };
            faces.iter().for_each(|face| self.alter(face, lock, |face| face.kept = Some(kept)));
        }
    }

    /// If a locked database has lost its name to another, shows its companions beside its conflict name.
    fn take_companions_along(&mut self, was: &Item, before: &View) {
        let view = self.view();
        let Some(database) = view.thing(was.ino).ok().filter(|is| !was.is_copy && is.is_copy()) else {
            return;
        };
        let place = Place { name: database.name.clone(), ..was.place };
        let moved = |kind: Companion| {
            let companion = before.file_at(&kind.place_beside(&was.place)?)?;
            Some((view.thing(companion.ino()).ok()?, kind.place_beside(&place)?.name))
        };
        let companions: Vec<_> = Companion::ALL.into_iter().filter_map(moved).collect();
        if companions.is_empty() {
            return;
        }
        for (thing, name) in companions.into_iter().chain([(database, place.name)]) {
            let pin = |face: &mut Face| {
                face.pinned_from = Some(std::mem::replace(&mut face.place.name, name.clone()))
            };
            thing.faces.iter().for_each(|face| self.alter(face, was.ino, pin));
        }
    }

    /// Shows the files that have come to a companion's name under conflict names. SQLite would take any for its own.
    fn keep_vacant(&mut self, place: &Place) {
        let view = self.view();
        let Some((lock, dir)) = view.lock_over(place).zip(view.directory_of(place.parent)) else { return };
        let things = view.things(&dir, &view.key(&place.name));
        let taken: Vec<&Name> = things.iter().map(|thing| &thing.name).collect();
        let Some(holder) = things.first().filter(|it| !it.is_directory() && !view.is_locked(it.ino())) else {
            return;
        };
        let names = [view.free_copy_name(&dir, holder.leader(), &taken)].into_iter();
        for (thing, name) in things.iter().zip(names.chain(taken[1..].iter().copied().cloned())) {
            let pin = |face: &mut Face| {
                face.pinned_from = Some(std::mem::replace(&mut face.place.name, name.clone()))
            };
            thing.faces.iter().for_each(|face| self.alter(face, lock, pin));
        }
    }

    /// Shows a face otherwise than the log has it, until the locks on a file have ended or its draft is sealed.
    fn alter(&mut self, face: &Face, lock: Ino, change: impl Fn(&mut Face)) {
        let (id, mut record) = (face.seen.object, self.view().record(face.seen.object));
        let is_it = |other: &&mut Face| other.ino == face.ino;
        let Some(sketch) = record.sketch.as_mut().filter(|sketch| sketch.draft.is_some()) else {
            let mut faces = record.faces(id);
            faces.iter_mut().filter(is_it).for_each(change);
            return self.freeze_for_lock(id, faces, lock);
        };
        for slot in &mut sketch.slots {
            let Some(now) = slot.now.as_mut().filter(is_it) else { continue };
            change(now);
            if let Before::Shown(before) = &mut slot.before
                && before.place == face.place
            {
                change(before);
            }
        }
        self.store(id, record);
    }
}

impl View<'_> {
    /// What a file that has stayed in its place has lost since it `was` so, and those of its faces that it still has.
    fn what_is_lost(&self, was: &Thing) -> Option<(Kept, Vec<Face>)> {
        let is = self.thing(was.ino()).ok().filter(|is| !is.is_directory())?;
        let has_stayed =
            |face: &&Face| was.faces.iter().any(|old| (old.ino, &old.place) == (face.ino, &face.place));
        let has_number = is.ino() == was.ino();
        let kept = match was.holds_place {
            true => (!has_number || !is.holds_place).then_some(Kept::Name),
            false => (!has_number && self.is_locked(was.ino())).then_some(Kept::Number),
        };
        Some((kept?, is.faces.iter().filter(has_stayed).cloned().collect()))
    }
}
