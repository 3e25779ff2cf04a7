//! A thing's name also depends on the others that want its place, so it can be renamed without being changed itself.
//! It then gets a new change time, as in any rename. Incremental backups go by that.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{Name, ObjectId};

use crate::shown::record::Record;
use crate::storage::{Key, Table};
use crate::view::Thing;
use crate::{Ino, Tree, View};

impl Tree<'_> {
    /// For the end of a command.
    pub(crate) fn date_renamed_things(&mut self) {
        let (before, after) = (View::new(self.txn.below()), self.view());
        let any_merged = before.header.shared_places + after.header.shared_places > 0;
        let mut places = self.touched.places_with_rivals(&after, any_merged);
        let (mut met, mut renamed) = (BTreeSet::new(), BTreeSet::new());
        while let Some((parent, key)) = places.pop() {
            if !met.insert((parent, key.clone())) {
                continue;
            }
            let [were, are] = [&before, &after].map(|view| view.rivals(parent, &key));
            let [old_names, new_names] = [&were, &are].map(|things| names_of(things));
            for face in were.iter().chain(&are).flat_map(|thing| &thing.faces) {
                let name = |view: &View, known: &BTreeMap<Ino, Name>| {
                    known.get(&face.ino).cloned().or_else(|| Some(view.thing(face.ino).ok()?.name))
                };
                if name(&before, &old_names)
                    .zip(name(&after, &new_names))
                    .is_some_and(|(old, new)| old != new)
                {
                    renamed.extend(after.owner_of(face.ino));
                }
            }
            // Directories that merge or part do the same to what is in them, though none of that has been touched.
            let [was_merged, is_merged] = [&were, &are].map(|things| merged_directories(things));
            for members in was_merged.symmetric_difference(&is_merged) {
                places.extend(after.shared_names(members));
            }
        }
        for id in renamed {
            self.store(id, Record { ctime: self.now, ..self.view().record(id) });
        }
    }
}

impl View<'_> {
    /// The things that want a place, unless only one face does.
    fn rivals(&self, parent: ObjectId, key: &[u8]) -> Vec<Thing> {
        let dir = self.directory_of(parent).filter(|dir| self.tenants(&dir.members, key).len() > 1);
        dir.map_or(Vec::new(), |dir| self.things(&dir, key))
    }

    /// The places whose names are in use in several of `directories`.
    fn shared_names(&self, directories: &[ObjectId]) -> Vec<(ObjectId, Vec<u8>)> {
        let mut places = Vec::new();
        for directory in &directories[1..] {
            let prefix = Key::of(*directory);
            let rows = self.rows.scan(Table::Names, prefix.as_ref(), prefix.as_ref());
            let keys = rows.map(|(key, _)| Key::split_object(&key).1.to_vec());
            for key in keys.filter(|key| self.tenants(directories, key).len() > 1) {
                places.extend(directories.iter().map(|directory| (*directory, key.clone())));
            }
        }
        places
    }
}

fn names_of(things: &[Thing]) -> BTreeMap<Ino, Name> {
    things.iter().flat_map(|thing| thing.faces.iter().map(|face| (face.ino, thing.name.clone()))).collect()
}

fn merged_directories(things: &[Thing]) -> BTreeSet<Vec<ObjectId>> {
    let merged = things.iter().filter(|thing| thing.is_directory() && thing.faces.len() > 1);
    merged.map(|thing| BTreeSet::from_iter(thing.as_directory().members).into_iter().collect()).collect()
}
