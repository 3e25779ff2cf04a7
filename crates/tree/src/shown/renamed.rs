//! A thing's name also depends on the others that want its place, so it can be renamed without being changed itself.
//! It then gets a new change time, as in any rename. Incremental backups go by that.
//!
//! **No command reads more than a slice of a folder for this.** A place that a command has touched is compared with
//! what it was. Directories that merge or part rename things that were not touched, so they leave a [`Walk`], which
//! the command begins and ticks finish. For example, two copies of an archive merge at once, and a drawing that differs
//! between them has its conflict name at once. Until the walks have ended, a [`Mark`] on each directory lets `stat` give that time.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{Level, Name, ObjectId, Time, codec};
use serde::{Deserialize, Serialize};

use crate::shown::face::Face;
use crate::shown::index::name_key;
use crate::shown::record::Record;
use crate::storage::{Key, Remembered, Table, decode_row, load, side_by_side};
use crate::view::{Directory, Thing};
use crate::{Ascent, Event, Ino, Tree, View, part_size};

/// This begins the rows of `Table::Meta` that hold the walks, by a hash of their members.
const ROW: &[u8] = b"walk";

/// This begins those that hold the marks, by their directories.
const MARK_ROW: &[u8] = b"yet to be dated";

/// The most names that one command looks at, which takes about 10 ms.
const SLICE: u64 = 512;
/// A busy site ticks often, and must not do a whole slice each time.
const NAMES_PER_MS: u64 = 10;

/// A search of directories that are or were merged, for what has another name together than apart.
/// A walk of one directory dates all that is beneath it.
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

/// When a directory has merged or parted, if the walks did not end with that command.
#[derive(Default, Serialize, Deserialize)]
struct Mark {
    merged: Option<Time>,
    /// Nothing shows any more which things were conflict copies, so all beneath it count as renamed.
    parted: Option<Time>,
}

fn mark_key(dir: ObjectId) -> Key {
    Key::new().bytes(MARK_ROW).version(dir.0)
}

impl Tree<'_> {
    /// For the end of a command.
    pub(crate) fn date_renamed_things(&mut self) {
        let (before, after) = (View::new(self.txn.below()), self.view());
        let escaped = Vec::from_iter(
            self.touched
                .places()
                .take_while(|_| before.header.has_marks)
                .flat_map(|place| before.parted_directories_at(place.parent, &place.name)),
        );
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
        escaped.into_iter().for_each(|(dir, at)| self.mark_parted(dir, at));
        if was_merged != is_merged {
            was_merged.symmetric_difference(&is_merged).for_each(|members| self.begin_walk(members.clone()));
            self.walk(SLICE);
            if self.view().is_dating() && self.view().level() >= Level::DATES_OF_MERGES {
                self.leave_marks(&was_merged, &is_merged);
            }
        }
    }

    fn leave_marks(&mut self, was_merged: &BTreeSet<Vec<ObjectId>>, is_merged: &BTreeSet<Vec<ObjectId>>) {
        let now = self.now;
        is_merged
            .difference(was_merged)
            .flatten()
            .for_each(|dir| self.mark(*dir, |it| it.merged = Some(now)));
        let group_of = BTreeMap::from_iter(
            is_merged.iter().enumerate().flat_map(|(at, all)| all.iter().map(move |dir| (dir, at))),
        );
        for members in was_merged.difference(is_merged) {
            let filled = Vec::from_iter(members.iter().filter(|dir| self.view().holds_anything(**dir)));
            if filled
                .windows(2)
                .any(|two| group_of.get(two[0]).is_none_or(|it| Some(it) != group_of.get(two[1])))
            {
                filled.into_iter().for_each(|dir| self.mark_parted(*dir, now));
            }
        }
    }

    fn mark_parted(&mut self, dir: ObjectId, at: Time) {
        self.mark(dir, |it| it.parted = it.parted.max(Some(at)));
        self.begin_walk(vec![dir]);
    }

    fn mark(&mut self, dir: ObjectId, change: impl FnOnce(&mut Mark)) {
        let mut mark = load(self.view().rows, Table::Meta, mark_key(dir)).unwrap_or_default();
        change(&mut mark);
        self.txn.put(Table::Meta, mark_key(dir), &mark);
        self.header.has_marks = true;
    }

    /// For a tick.
    pub(crate) fn go_on_dating(&mut self, elapsed_ms: u64) {
        self.walk(SLICE.min(elapsed_ms.saturating_mul(NAMES_PER_MS)));
    }

    fn date(&mut self, id: ObjectId) {
        self.store(id, Record { ctime: self.now, ..self.view().record(id) });
    }

    fn begin_walk(&mut self, members: Vec<ObjectId>) {
        let walk = Walk { member: usize::from(members.len() > 1), members, after: None };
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
            let (mut things, mut all) = (Vec::new(), Vec::new());
            for key in &keys {
                match walk.members.len() {
                    1 => all.extend(
                        view.tenants(&walk.members, key)
                            .iter()
                            .map(|it| (it.object, it.ino, view.is_directory(it.object))),
                    ),
                    _ => things.extend(view.shared_by(&walk, key)),
                }
            }

            walk.after = keys.last().filter(|_| keys.len() as u64 == names).cloned();
            walk.member += usize::from(walk.after.is_none());
            names = names.saturating_sub(keys.len() as u64 + 1);
            match walk.member < walk.members.len() {
                true => self.txn.put(Table::Meta, walk.key(), &walk),
                false => self.txn.delete(Table::Meta, walk.key()),
            }
            merged_directories(&things).for_each(|members| self.begin_walk(members));
            all.extend(things.iter().flat_map(renamed_in).map(|face| (face.seen.object, face.ino, false)));
            for (id, ino, descends) in all {
                self.date(id);
                self.touched.add(Event::Inode(ino));
                if descends {
                    self.begin_walk(vec![id]);
                }
            }
        }
        if self.header.has_marks && !self.view().is_dating() {
            let marks = Vec::from_iter(
                self.view().rows.scan(Table::Meta, MARK_ROW, MARK_ROW).map(|(key, _)| key.to_vec()),
            );
            marks.into_iter().for_each(|key| self.txn.delete(Table::Meta, key));
            self.header.has_marks = false;
        }
    }
}

impl View<'_> {
    /// Whether some renamed things may have yet to get their change time.
    pub(crate) fn is_dating(&self) -> bool {
        self.rows.scan(Table::Meta, ROW, ROW).next().is_some()
    }

    /// The least change time of a thing that a walk may have yet to date. It reads one row for each directory above it.
    pub(crate) fn date_to_come(&self, thing: &Thing) -> Option<Time> {
        let has_foreign_rival = |face: &Face| {
            let (parent, key) = (face.place.parent, self.key(&face.place.name));
            self.directory_of(parent).is_some_and(|dir| {
                self.tenants(&dir.members, &key).len() > self.tenants(&[parent], &key).len()
            })
        };
        let date = |face: &Face| {
            let Mark { merged, parted } = self.latest_marks(face.place.parent);
            parted.max(merged.filter(|_| face.place.name != thing.name && has_foreign_rival(face)))
        };
        thing.faces.iter().take_while(|_| self.header.has_marks).filter_map(date).max()
    }

    /// Of `dir` and the directories above it.
    fn latest_marks(&self, mut dir: ObjectId) -> Mark {
        let (mut latest, mut ascent) = (Mark::default(), Ascent::default());
        while dir != ObjectId::ROOT
            && let Some(above) = self.decoded(ascent.pass(dir)).shown().last().map(|it| it.place.parent)
        {
            let Mark { merged, parted } = load(self.rows, Table::Meta, mark_key(dir)).unwrap_or_default();
            latest = Mark { merged: merged.max(latest.merged), parted: parted.max(latest.parted) };
            dir = above;
        }
        latest
    }

    /// The directories at a place beneath one that has parted, and when that was. One that is moved takes that along.
    fn parted_directories_at(&self, parent: ObjectId, name: &Name) -> Vec<(ObjectId, Time)> {
        let dirs =
            self.tenants(&[parent], &self.key(name)).into_iter().filter(|it| self.is_directory(it.object));
        dirs.filter_map(|it| Some((it.object, self.latest_marks(parent).parted?))).collect()
    }

    fn is_directory(&self, id: ObjectId) -> bool {
        self.decoded(id).shown().last().is_some_and(Face::is_directory)
    }

    fn next_walk(&self) -> Option<Walk> {
        self.rows.scan(Table::Meta, ROW, ROW).next().map(|(_, row)| decode_row(Table::Meta, &row))
    }

    /// The things that want a place, unless only one face does and that is no log.
    fn rivals(&self, parent: ObjectId, key: &[u8]) -> Vec<Thing> {
        let may_be_renamed = |dir: &Directory| match &self.tenants(&dir.members, key)[..] {
            [one] => self.has_log_note(one.object),
            all => !all.is_empty(),
        };
        let dir = self.directory_of(parent).filter(may_be_renamed);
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

fn renamed_in(thing: &Thing) -> impl Iterator<Item = &Face> {
    thing.faces.iter().filter(|face| face.place.name != thing.name)
}

fn names_of(things: &[Thing]) -> BTreeMap<Ino, Name> {
    things.iter().flat_map(|thing| thing.faces.iter().map(|face| (face.ino, thing.name.clone()))).collect()
}

fn merged_directories(things: &[Thing]) -> impl Iterator<Item = Vec<ObjectId>> {
    let merged = things.iter().filter(|thing| thing.is_directory() && thing.faces.len() > 1);
    merged.map(|thing| BTreeSet::from_iter(thing.as_directory().members).into_iter().collect())
}
