//! The open conflicts, for people to read.

use std::collections::BTreeSet;

use hawser_model::{Name, ObjectId, Place, SiteId, Time};

use super::{Directory, Thing, View};
use crate::Ino;
use crate::face::Face;
use crate::object::{NoteKind, Stamp};
use crate::storage::{Key, Table};

/// Something that did not turn out as its author asked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflict {
    /// What happened.
    pub kind: ConflictKind,
    /// The conflict copy if there is one, or else the thing concerned.
    pub ino: Ino,
    /// The name that was contested, or where the thing concerned now is.
    pub path: Vec<Name>,
    /// Where the conflict copy is.
    pub copy_path: Option<Vec<Name>>,
    /// Where a skipped move wanted to put it, if that directory is still shown.
    pub wanted: Option<Vec<Name>>,
    /// The site whose change gave way.
    pub site: SiteId,
    /// The user who made that change.
    pub uid: u32,
    /// When, by that site's clock.
    pub time: Time,
}

/// What met what.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ConflictKind {
    /// Two edits of one file. Both are kept.
    EditEdit,
    /// Two different things were given one name. Both are kept.
    SameName,
    /// A file was edited and deleted. It is kept.
    EditDelete,
    /// Something was moved and deleted. It is kept.
    MoveDelete,
    /// A directory was removed while another site put or changed something in it. It is kept.
    DirectoryKept,
    /// Something was moved to two places. The later move was skipped.
    MoveMove,
    /// A move would have put a directory inside itself, and was skipped.
    MoveCycle,
    /// A save was lost with its site's disks before it reached another. An earlier version is back.
    LostSave,
}

impl ConflictKind {
    /// The spelling that scripts rely on.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::EditEdit => "edit-edit",
            Self::SameName => "same-name",
            Self::EditDelete => "edit-delete",
            Self::MoveDelete => "move-delete",
            Self::DirectoryKept => "directory-kept",
            Self::MoveMove => "move-move",
            Self::MoveCycle => "move-cycle",
            Self::LostSave => "lost-save",
        }
    }
}

impl View<'_> {
    /// All open conflicts, by path. It reads every object in one, and the names in merged directories.
    pub fn conflicts(&self) -> Vec<Conflict> {
        let mut conflicts = self.clashes();
        for (id, _) in self.scan_after(Table::Noted, None) {
            for face in self.record(id).faces(id).iter().filter(|face| face.is_noted()) {
                self.noted(face, &mut conflicts);
            }
        }
        // Merged members have the same history, and are one conflict.
        let identity = |c: &Conflict| (c.path.clone(), c.copy_path.clone(), c.kind, c.site);
        conflicts.sort_by_cached_key(|conflict| (identity(conflict), conflict.time, conflict.uid));
        conflicts.dedup_by_key(|conflict| identity(conflict));
        conflicts
    }

    /// Whether something is a conflict copy, has one, or has a conflict record.
    pub fn has_conflict(&self, ino: Ino) -> bool {
        let Ok(thing) = self.thing(ino) else { return false };
        let Face { place, seen, .. } = thing.leader();
        let mut forks = self.record(seen.object).faces(seen.object).into_iter();
        thing.faces.iter().any(Face::is_noted)
            || forks.any(|fork| fork.pinned_from.as_ref() == Some(&place.name))
            || ino != Ino::ROOT
                && self
                    .directory_of(place.parent)
                    .is_some_and(|dir| self.things(&dir, &self.key(&place.name)).len() > 1)
    }

    /// The copies whose names are derived.
    fn clashes(&self) -> Vec<Conflict> {
        let split = |key: Vec<u8>| {
            let (parent, name) = Key::split_object(&key);
            (parent, name.to_vec())
        };
        let mut places: Vec<(ObjectId, Vec<u8>)> =
            self.rows.scan(Table::Contested, &[], &[]).map(|(key, _)| split(key)).collect();
        let (mut visited, mut conflicts) = (BTreeSet::new(), Vec::new());
        while let Some((parent, key)) = places.pop() {
            let dir = self.directory_of(parent).expect("a directory with names in it is shown");
            if !visited.insert((dir.ino, key.clone())) {
                continue;
            }
            let things = self.things(&dir, &key);
            conflicts.extend(
                things[1..].iter().map(|copy| self.copy(copy, &things[0].name, copy.leader().label())),
            );
            // Names from different members of a merged directory are in different rows, so no index has them.
            for Directory { members, .. } in
                things.iter().filter(|thing| thing.is_directory()).map(Thing::as_directory)
            {
                for prefix in members[1..].iter().map(|member| Key::of(*member)) {
                    let names = self
                        .rows
                        .scan(Table::Names, prefix.as_ref(), prefix.as_ref())
                        .map(|(key, _)| split(key));
                    places.extend(names.filter(|(_, name)| self.tenants(&members, name).len() > 1));
                }
            }
        }
        conflicts
    }

    fn noted(&self, face: &Face, conflicts: &mut Vec<Conflict>) {
        let thing = self.thing(face.ino).expect("a face is shown");
        conflicts.extend(face.pinned_from.as_ref().map(|original| self.copy(&thing, original, face.author)));
        conflicts.extend(face.removed_by.map(|by| self.conflict(ConflictKind::DirectoryKept, &thing, by)));
        for note in &face.notes {
            let (kind, wanted) = match &note.kind {
                NoteKind::DeleteMetEdit => (ConflictKind::EditDelete, None),
                NoteKind::DeleteMetMove => (ConflictKind::MoveDelete, None),
                NoteKind::DeleteMetContents => (ConflictKind::DirectoryKept, None),
                NoteKind::Lost => (ConflictKind::LostSave, None),
                NoteKind::MoveMetMove(place) => (ConflictKind::MoveMove, self.path_of(place)),
                NoteKind::MoveMetCycle(place) => (ConflictKind::MoveCycle, self.path_of(place)),
            };
            conflicts.push(Conflict { wanted, ..self.conflict(kind, &thing, note.by) });
        }
    }

    fn copy(&self, copy: &Thing, original: &Name, by: Stamp) -> Conflict {
        let forked = self.object(copy.leader().seen.object).is_some_and(|object| object.has_forked());
        let mut conflict =
            self.conflict(if forked { ConflictKind::EditEdit } else { ConflictKind::SameName }, copy, by);
        conflict.copy_path = Some(conflict.path.clone());
        conflict.path.pop();
        conflict.path.push(original.clone());
        conflict
    }

    fn conflict(&self, kind: ConflictKind, thing: &Thing, by: Stamp) -> Conflict {
        let path = self.path(thing.ino()).expect("what is shown has a path");
        Conflict {
            kind,
            ino: thing.ino(),
            path,
            copy_path: None,
            wanted: None,
            site: by.site,
            uid: by.uid,
            time: by.time(),
        }
    }

    fn path_of(&self, place: &Place) -> Option<Vec<Name>> {
        let mut path = self.path(self.directory_of(place.parent)?.ino)?;
        path.push(place.name.clone());
        Some(path)
    }
}
