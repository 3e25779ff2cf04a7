//! Which files mean something only together, and logging their changes in the order in which they were made.
//!
//! | A unit | Is |
//! |---|---|
//! | A git directory | A folder whose name ends in `.git`, or that has `HEAD`, `objects` and `refs` |
//! | A marked folder | One that has [`UNIT_XATTR`] |
//! | A database | `NAME`, with its [companions](Companion), while its log or journal is logged |
//! | A shapefile | `NAME.shp`, with its other [parts](super::layers) |
//!
//! The last two are *families*. Only the author decides, and a wrong unit costs nothing but delay.
//!
//! Drafts fall due out of order: a new file lingers for a quarter of a second, and a delete for two. In a unit none falls due
//! before an earlier one, and one that cannot wait takes the earlier ones along. One that is changed again would thereby
//! fall behind those that followed its first change, so they join it.

use std::collections::{BTreeSet, HashMap};

use hawser_model::{Level, Name, ObjectId, Place, UNIT_XATTR, Unit, codec};

use super::Journal;
use super::draft::{Cause, Draft, REFILL_MS};
use super::edit::Edit;
use super::layers::{may_be_part_of_layer, parts_of_layer};
use crate::storage::{Key, Table, decode_row, load};
use crate::view::Directory;
use crate::{Ascent, Companion, DraftId, Tree, View, is_lock_name};

/// These begin the rows of `Table::Meta` that list a unit's drafts by their last changes, say where that list begins, and when the last is due.
const DRAFTS_ROW: &[u8] = b"unit's drafts";
const FLOOR_ROW: &[u8] = b"unit's floor";
const DUE_ROW: &[u8] = b"unit is due";

/// Units share so many of the last, which can only make a draft wait.
const DUE_SLOTS: u64 = 4096;

/// How long a change to a family waits for the rest of the same save, with which it is then one entry.
const FAMILY_LINGER_MS: u64 = 1_000;

/// For so many places in one directory, going through its names is cheaper than looking for each one's logs.
const MANY_PLACES: usize = 16;

/// The units of some places.
#[derive(Default)]
pub(super) struct Units {
    pub all: BTreeSet<Unit>,
    /// The places of all members of the families among them.
    pub relatives: Vec<Place>,
    folders: UnitsOfFolders,
}

/// For some directories, the git directories and marked folders that they are or lie in.
#[derive(Default)]
pub(crate) struct UnitsOfFolders(HashMap<ObjectId, Vec<Unit>>);

impl UnitsOfFolders {
    fn of(&mut self, view: &View, dir: ObjectId) -> &[Unit] {
        self.0.entry(dir).or_insert_with(|| {
            let (mut above, mut ascent, mut units) = (Some(dir), Ascent::default(), Vec::new());
            while let Some(id) = above {
                let record = view.decoded(ascent.pass(id));
                let Some(folder) = record.object.as_ref().map(|object| object.trunk()) else { break };
                if folder.attrs.xattrs.contains_key(UNIT_XATTR)
                    || view.is_git_directory(id, &folder.place.name)
                {
                    units.push(Unit(codec::short_hash(&id)));
                }
                above = (id != ObjectId::ROOT).then_some(folder.place.parent);
            }
            units
        })
    }
}

impl Tree<'_> {
    /// The units of `places`. A command that seals many drafts climbs from each folder once.
    pub(super) fn units_at(&mut self, places: &[Place]) -> Units {
        let mut units =
            Units { folders: std::mem::take(&mut self.touched.units_of_folders), ..Units::default() };
        let view = self.view();
        for places in places.chunk_by(|a, b| a.parent == b.parent) {
            let may_have_logs =
                places.len() < MANY_PLACES || view.may_have_logs(places[0].parent, 4 * places.len());
            places.iter().for_each(|place| units.add(&view, place, may_have_logs));
        }
        self.touched.units_of_folders = std::mem::take(&mut units.folders);
        units
    }
}

impl Units {
    fn add(&mut self, view: &View, place: &Place, may_have_logs: bool) {
        // It tells of the present, and is no part of anybody's work.
        if is_lock_name(&place.name) {
            return;
        }
        self.all.extend(self.folders.of(view, place.parent));
        if (may_have_logs || Companion::of(&place.name).is_some() || may_be_part_of_layer(&place.name))
            && let Some(members) = view.family_at(place)
            && self.all.insert(Unit(codec::short_hash(&(place.parent, view.key(&members[0].name)))))
        {
            self.relatives.extend(members);
        }
    }
}

impl View<'_> {
    /// The drafts that are to reach the log before `draft`, oldest first.
    pub(super) fn drafts_before(&self, draft: &Draft) -> Vec<DraftId> {
        let mut earlier = BTreeSet::new();
        for unit in &draft.units {
            let (prefix, end) = (listing(*unit), listing(*unit).number(draft.changed.count));
            // Otherwise the scan would step over all that have ever been sealed.
            let from = prefix.clone().number(load(self.rows, Table::Meta, floor_key(*unit)).unwrap_or(0));
            let rows = self.rows.scan(Table::Meta, prefix.as_ref(), from.as_ref());
            for (key, row) in rows.take_while(|(key, _)| key[..] < *end.as_ref()) {
                earlier.insert((
                    Key::split_number(&key[prefix.as_ref().len()..]).0,
                    decode_row(Table::Meta, &row),
                ));
            }
        }
        earlier.into_iter().map(|(_, id)| DraftId(id)).collect()
    }

    /// Whether a directory is a git directory or a marked folder, or lies in one.
    pub(crate) fn lies_in_unit(&self, dir: ObjectId) -> bool {
        !UnitsOfFolders::default().of(self, dir).is_empty()
    }

    fn is_git_directory(&self, id: ObjectId, name: &Name) -> bool {
        let has = |name: &str| !self.tenants(&[id], &self.header.names.key(name.as_bytes())).is_empty();
        name.as_bytes().ends_with(b".git") || ["HEAD", "objects", "refs"].into_iter().all(has)
    }

    /// False if no name in a directory is a database's log's, or has just been. It reads only about `most` names.
    fn may_have_logs(&self, id: ObjectId, most: usize) -> bool {
        let Some(dir) = self.directory_of(id) else { return true };
        let prefixes = Vec::from_iter(dir.members.iter().map(|member| Key::of(*member)));
        let rows =
            |table| prefixes.iter().flat_map(move |it| self.rows.scan(table, it.as_ref(), it.as_ref()));
        rows(Table::Names).chain(rows(Table::Vacancies)).enumerate().any(|(count, (key, _))| {
            let name = Name::new(Key::split_object(&key).1.to_ascii_lowercase());
            count >= most || name.ok().is_none_or(|name| Companion::of_log(&name).is_some())
        })
    }

    /// The places of the family that a file at `place` is in, beginning with its head's.
    fn family_at(&self, place: &Place) -> Option<Vec<Place>> {
        let dir = self.directory_of(place.parent);
        let is_in = |dir: &Directory, name: &Name| {
            // The log of a database that is in use stays at this site.
            let mut tenants = self.tenants(&dir.members, &self.key(name)).into_iter();
            tenants.any(|it| self.writing(it.ino).is_none() || self.object(it.object).is_some())
                || self.header.totals.timed_drafts > 0 && !self.left_name(dir, name).is_empty()
        };
        let is_there =
            |member: &Place| member == place || dir.as_ref().is_some_and(|dir| is_in(dir, &member.name));
        if let Some(parts) = parts_of_layer(place) {
            return is_there(&parts[0]).then_some(parts);
        }
        let database = Companion::of(&place.name).map_or(place.clone(), |(_, name)| Place { name, ..*place });
        let beside = |kind: Companion| kind.place_beside(&database);
        let is_family =
            database != *place || Companion::LOGS.into_iter().filter_map(beside).any(|log| is_there(&log));
        is_family.then(|| {
            [database.clone()].into_iter().chain(Companion::ALL.into_iter().filter_map(beside)).collect()
        })
    }
}

impl Edit<'_, '_> {
    /// The units that the edit's draft changes.
    pub fn units(&mut self) -> Units {
        let slots = self.records.iter().flat_map(|(_, record)| &record.sketch).flat_map(|it| &it.slots);
        let files =
            slots.filter(|slot| slot.is_ripe() && slot.now.as_ref().is_none_or(|now| !now.is_directory()));
        let faces = files.flat_map(|slot| slot.shown_before().into_iter().chain(&slot.now));
        let mut places = Vec::from_iter(faces.map(|face| face.place.clone()));
        places.dedup();
        if places.is_empty() || self.tree.view().level() < Level::ARRIVALS {
            return Units::default();
        }
        self.tree.units_at(&places)
    }

    /// Whether the edit only goes on with one file where it was, which was in no unit when its draft began to wait.
    pub fn stays_outside_units(&self, drafts: &[Draft]) -> bool {
        let ([draft], [(id, record)]) = (drafts, &self.records[..]) else { return false };
        let slots = record.sketch.iter().flat_map(|it| &it.slots);
        let is_in_place = || {
            let stored = self.tree.view().decoded(*id);
            matches!(stored.shown(), [was] if slots.map(|slot| Some(&slot.now.as_ref()?.place)).eq([Some(&was.place)]))
        };
        draft.timer.is_some() && draft.units.is_empty() && is_in_place()
    }

    /// Has the same user's drafts join the edit, that were changed in a unit since one of its own.
    pub fn join_overtaking_drafts(&mut self) {
        let (view, own) = (self.tree.view(), self.drafts());
        let may_join = |it: &Draft| it.timer.is_some() && !it.is_in_doubt && it.uid == self.by.uid;
        let mut later = BTreeSet::new();
        for draft in own.iter().filter_map(|id| view.draft(*id)).filter(may_join) {
            for prefix in draft.units.iter().copied().map(listing) {
                let from = prefix.clone().number(draft.changed.count + 1);
                let rows = view.rows.scan(Table::Meta, prefix.as_ref(), from.as_ref());
                later.extend(rows.map(|(_, row)| DraftId(decode_row(Table::Meta, &row))));
            }
        }
        let later = later.difference(&self.follows).filter_map(|id| view.draft(*id)).filter(may_join);
        for object in Vec::from_iter(later.map(|draft| draft.objects[0])) {
            self.open(object);
        }
    }

    /// When a draft in `units` is due, that has waited since `started_ms` and would otherwise be at `due_ms`.
    pub fn due_in_turn(&mut self, units: &Units, started_ms: u64, due_ms: u64) -> u64 {
        let keys =
            Vec::from_iter(units.all.iter().map(|it| Key::new().bytes(DUE_ROW).number(it.0 % DUE_SLOTS)));
        let others = keys.iter().filter_map(|key| load::<u64>(self.tree.rows(), Table::Meta, key));
        let linger = (!units.relatives.is_empty()).then_some(started_ms + FAMILY_LINGER_MS);
        // A file that never stops changing must not wait for ever behind the others.
        let turn_ms = others.chain(linger).max().unwrap_or(0).min(started_ms + 2 * REFILL_MS);
        let due_ms = due_ms.max(turn_ms);
        keys.iter().for_each(|key| self.tree.txn.put(Table::Meta, key, &due_ms));
        due_ms
    }
}

impl Tree<'_> {
    /// Call it before a draft is sealed. Returns the draft that it has become.
    pub(super) fn keep_units_in_order(&mut self, id: DraftId, journal: &mut dyn Journal) -> DraftId {
        if self.view().draft(id).is_none_or(|draft| draft.units.is_empty() || draft.is_in_doubt) {
            return id;
        }
        let id = self.gather_families(id);
        let draft = self.view().draft(id).expect("it has just been shown");
        for earlier in self.view().drafts_before(&draft) {
            self.seal_after_waiting(earlier, journal);
        }
        draft.units.iter().for_each(|unit| self.txn.put(Table::Meta, floor_key(*unit), &draft.changed.count));
        id
    }

    /// Has the finished changes to the other members of its families join a draft.
    fn gather_families(&mut self, id: DraftId) -> DraftId {
        let mut edit = Edit::of_draft(self, id).expect("it has just been read");
        let (relatives, view) = (edit.units().relatives, edit.tree.view());
        let tenants = relatives.iter().flat_map(|place| view.tenants_at(place));
        let is_finished = |id: &ObjectId| view.decoded(*id).draft().is_some_and(|it| view.is_finished(it));
        let (finished, count) =
            (Vec::from_iter(tenants.map(|it| it.object).filter(is_finished)), edit.records.len());
        finished.into_iter().for_each(|object| _ = edit.open(object));
        if edit.save_whole_layers() || edit.records.len() > count { edit.show(Cause::Sealing).0 } else { id }
    }
}

impl Draft {
    /// The rows that list it among its units' drafts.
    pub(super) fn listings_in_units(&self, id: DraftId) -> impl Iterator<Item = (Key, u64)> {
        let units = self.units.iter().filter(|_| self.timer.is_some() && !self.is_in_doubt);
        units.map(move |unit| (listing(*unit).number(self.changed.count).number(id.0), id.0))
    }
}

/// The row that has a change before which none of a unit's drafts is left.
fn floor_key(unit: Unit) -> Key {
    Key::new().bytes(FLOOR_ROW).number(unit.0)
}

fn listing(unit: Unit) -> Key {
    Key::new().bytes(DRAFTS_ROW).number(unit.0)
}
