//! A thing's name also depends on the others that want its place, so it can be renamed without being changed itself.
//! It then gets a new change time, as in any rename. Incremental backups go by that.
//!
//! **No command reads more than a slice of a folder for this.** A place that a command has touched is compared with
//! what it was. Directories that merge or part rename things that were not touched, so they leave a [`Walk`], which
//! the command begins and ticks finish. For example, two copies of an archive merge at once, and a drawing that differs
//! between them has its conflict name at once. Its change time may follow some seconds later, and is the time of that.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{Name, ObjectId, codec};
use serde::{Deserialize, Serialize};

use crate::shown::index::name_key;
use crate::shown::record::Record;
use crate::storage::{Key, Remembered, Table, decode_row, side_by_side};
use crate::view::{Directory, Thing};
use crate::{Event, Ino, Tree, View, part_size};

/// This begins the rows of `Table::Meta` that hold the walks, by a hash of their members.
const ROW: &[u8] = b"walk";

/// The most names that one command looks at, which takes about 10 ms.
const SLICE: u64 = 512;
/// A busy site ticks often, and must not do a whole slice each time.
const NAMES_PER_MS: u64 = 10;

/// A search of directories that are or were merged, for what has another name together than apart.
#[derive(Serialize, Deserialize)]
struct Walk {
    /// In order of their ids.
    members: Vec<ObjectId>,
    /// The one whose names are being read. A name that only the first has is of no interest.
    member: usize,
    /// The key of the last that has been.
    after: Option<Vec<u8>>,
}

impl Walk {
    fn key(&self) -> Key {
        Key::new().bytes(ROW).bytes(&blake3::hash(&codec::encode(&self.members)).as_bytes()[..16])
    }
}

impl Tree<'_> {
    /// For the end of a command.
    pub(crate) fn date_renamed_things(&mut self) {
        let (before, after) = (View::new(self.txn.below()), self.view());
        let any_merged = before.header.shared_places + after.header.shared_places > 0;
        let places = BTreeSet::from_iter(self.touched.places_with_rivals(&after, any_merged));
        let (mut renamed, mut was_merged, mut is_merged) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let (places, states) = (Vec::from_iter(places), [before, after].map(|view| (view.rows, view.header)));
        let compare = |[before, after]: &[View; 2], (parent, key): &(ObjectId, Vec<u8>)| {
            let mut renamed = Vec::new();
            let [were, are] = [before, after].map(|view| view.rivals(*parent, key));
            let [old_names, new_names] = [&were, &are].map(|things| names_of(things));
            for face in were.iter().chain(&are).flat_map(|thing| &thing.faces) {
                let name = |view: &View, known: &BTreeMap<Ino, Name>| {
                    known.get(&face.ino).cloned().or_else(|| Some(view.thing(face.ino).ok()?.name))
                };
                if name(before, &old_names).zip(name(after, &new_names)).is_some_and(|(old, new)| old != new)
                {
                    renamed.extend(after.owner_of(face.ino));
                }
            }
            (renamed, [were, are].map(|things| Vec::from_iter(merged_directories(&things))))
        };
        let compared =
            side_by_side(&self.txn, &Vec::from_iter(places.chunks(part_size(places.len()))), |places| {
                let states = states.map(|(rows, header)| (Remembered::new(rows), header));
                let views = states.each_ref().map(|(rows, header)| View::with_header(rows, *header));
                Vec::from_iter(places.iter().map(|place| compare(&views, place)))
            });
        for (objects, [were, are]) in compared.into_iter().flatten() {
            renamed.extend(objects);
            was_merged.extend(were);
            is_merged.extend(are);
        }
        renamed.into_iter().for_each(|id| self.date(id));
        if was_merged != is_merged {
            was_merged.symmetric_difference(&is_merged).for_each(|members| self.begin_walk(members.clone()));
            self.walk(SLICE);
        }
    }

    /// For a tick.
    pub(crate) fn go_on_dating(&mut self, elapsed_ms: u64) {
        self.walk(SLICE.min(elapsed_ms.saturating_mul(NAMES_PER_MS)));
    }

    fn date(&mut self, id: ObjectId) {
        self.store(id, Record { ctime: self.now, ..self.view().record(id) });
    }

    fn begin_walk(&mut self, members: Vec<ObjectId>) {
        let walk = Walk { members, member: 1, after: None };
        self.txn.put(Table::Meta, walk.key(), &walk);
    }

    /// Goes on with the walks, for so many `names`.
    fn walk(&mut self, mut names: u64) {
        while names > 0
            && let Some(mut walk) = self.view().next_walk()
        {
            let (view, member) = (self.view(), walk.members[walk.member]);
            let prefix = Key::of(member);
            let from = walk.after.as_ref().map_or(prefix.clone(), |key| name_key(member, key).successor());
            let rows = view.rows.scan(Table::Names, prefix.as_ref(), from.as_ref()).take(names as usize);
            let keys = Vec::from_iter(rows.map(|(key, _)| Key::split_object(&key).1.to_vec()));
            let things = Vec::from_iter(keys.iter().flat_map(|key| view.shared_by(&walk, key)));

            walk.after = keys.last().filter(|_| keys.len() as u64 == names).cloned();
            walk.member += usize::from(walk.after.is_none());
            names = names.saturating_sub(keys.len() as u64 + 1);
            match walk.member < walk.members.len() {
                true => self.txn.put(Table::Meta, walk.key(), &walk),
                false => self.txn.delete(Table::Meta, walk.key()),
            }
            merged_directories(&things).for_each(|members| self.begin_walk(members));
            for thing in &things {
                for face in thing.faces.iter().filter(|face| face.place.name != thing.name) {
                    self.date(face.seen.object);
                    self.touched.add(Event::Inode(face.ino));
                }
            }
        }
    }
}

impl View<'_> {
    /// Whether some renamed things may have yet to get their change time.
    pub(crate) fn is_dating(&self) -> bool {
        self.rows.scan(Table::Meta, ROW, ROW).next().is_some()
    }

    fn next_walk(&self) -> Option<Walk> {
        self.rows.scan(Table::Meta, ROW, ROW).next().map(|(_, row)| decode_row(Table::Meta, &row))
    }

    /// The things that want a place, unless only one face does.
    fn rivals(&self, parent: ObjectId, key: &[u8]) -> Vec<Thing> {
        let dir = self.directory_of(parent).filter(|dir| self.tenants(&dir.members, key).len() > 1);
        dir.map_or(Vec::new(), |dir| self.things(&dir, key))
    }

    /// What the walk's members would show together at a name of its present one, if another has that too.
    fn shared_by(&self, walk: &Walk, key: &[u8]) -> Vec<Thing> {
        let own = self.tenants(&walk.members[walk.member..][..1], key).len();
        match self.tenants(&walk.members, key).len() > own {
            // No name depends on the directory's number.
            true => self.things(&Directory { ino: Ino::ROOT, members: walk.members.clone() }, key),
            false => Vec::new(),
        }
    }
}

fn names_of(things: &[Thing]) -> BTreeMap<Ino, Name> {
    things.iter().flat_map(|thing| thing.faces.iter().map(|face| (face.ino, thing.name.clone()))).collect()
}

fn merged_directories(things: &[Thing]) -> impl Iterator<Item = Vec<ObjectId>> {
    let merged = things.iter().filter(|thing| thing.is_directory() && thing.faces.len() > 1);
    merged.map(|thing| BTreeSet::from_iter(thing.as_directory().members).into_iter().collect())
}
