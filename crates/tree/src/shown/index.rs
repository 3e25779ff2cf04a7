//! The tables that are derived from records. They change only by the difference between a
//! record's old and new state: here, or where [objects share rows](super::shared).

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;

use foldhash::{HashSet, HashSetExt};
use hawser_model::{Kind, Name, ObjectId, Place};
use hawser_rules::Branch;
use serde::{Deserialize, Serialize};

use crate::local::units::UnitsOfFolders;
use crate::local::{confined_key, lasting_key, stray_key};
use crate::shown::depth::parent_of;
use crate::shown::face::Face;
use crate::shown::held::{Early, Latecomers, Stirred};
use crate::shown::record::{Landed, Record};
use crate::shown::shared::Refacing;
use crate::storage::{Forked, Key, Table, load};
use crate::{At, Digest, Event, Forsaken, Ino, Totals, Tree, View, shown::conflict_name};

/// One of the faces that want a place: enough to list it without reading its record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tenant {
    pub object: ObjectId,
    pub ino: Ino,
    pub kind: Kind,
    /// Its name, if that is not the same bytes as the row's key.
    pub spelling: Option<Name>,
}

impl Tree<'_> {
    /// Writes a record, and all that follows from it.
    pub(crate) fn store(&mut self, id: ObjectId, record: Record) {
        self.exchange(id, &self.view().decoded(id), record);
    }

    /// Like [`Self::store`], for a caller that has just read the `old` record.
    pub(crate) fn exchange(&mut self, id: ObjectId, old: &Record, new: Record) {
        if let Some(left) = self.leftovers.as_mut().filter(|_| !old.stands_alone() || !new.stands_alone()) {
            return left.records.push((id, old.clone(), new));
        }
        let refacing = self.store_own(id, old, new);
        match &mut self.leftovers {
            Some(left) => left.refacings.extend(refacing),
            None => self.store_shared(Vec::from_iter(refacing)),
        }
    }

    /// Writes the rows that are the object's own, and returns what is to be done to the [shared](super::shared) ones.
    pub(super) fn store_own(&mut self, id: ObjectId, old: &Record, mut new: Record) -> Option<Refacing> {
        // Its committed state may have changed, even if the record has not.
        if [old, &new].iter().any(|it| it.is_kept_as_it_was() || it.tentative && !old.landed.is_empty()) {
            self.touched.in_flux.insert(id);
        }
        if *old == new {
            return None;
        }
        // A draft shows what it has, and the object is frozen anew when that is sealed.
        new.frozen = new.frozen.take().filter(|_| new.draft().is_none());
        let (was, is) = (old.faces(id), new.faces(id));
        // Most entries change nothing that is shown until their bytes land, and the others one fork of many.
        let (gone, come) = (without(&was, &is), without(&is, &was));
        let differs =
            |face: &Face, others: &[Face]| !others.iter().any(|o| o.ino == face.ino && o.looks_like(face));
        for face in gone
            .iter()
            .filter(|face| differs(face, &is))
            .chain(come.iter().filter(|face| differs(face, &was)))
        {
            self.touched.add(Event::Inode(face.ino));
            new.ctime = self.now;
        }
        self.announce_times_of_merged(old, &new);
        if let ([was], [is]) = (&was[..], &is[..])
            && is.is_directory()
            && was.mtime != is.mtime
        {
            self.note_other_time(id);
        }
        if is.iter().any(Face::is_directory)
            || !was.iter().map(|it| &it.place).eq(is.iter().map(|it| &it.place))
        {
            self.touched.units_of_folders = UnitsOfFolders::default();
        }
        self.index_vacancies(id, old, &new);
        self.index_remains(id, old, &new);
        self.index_missing(id, old, &new);
        self.touched.awaited.exchange(old, &new);
        if self.header.totals.held_entries > 0 && !has_the_same_there(old, &new) {
            self.touched.stirred.objects.insert(id);
        }
        self.touched.conflicts |= old.frozen.is_some() != new.frozen.is_some();
        self.touched.forsaken.extend(new.forsaken(id, &was));

        let (old_share, new_share) = (share(id, old, &gone), share(id, &new, &come));
        self.header.totals.exchange(&old_share, &new_share);
        let noted = |faces: &[Face]| faces.iter().any(Face::may_have_record);
        let seeks = |record: &Record| {
            record.incoming().chain(record.missing()).next().is_some()
                || record.lacking_pins().next().is_some()
        };
        self.flag(Table::Incoming, &Key::of(id), seeks(old), seeks(&new));
        self.flag(Table::Unstored, &Key::of(id), old_share.unstored_files > 0, new_share.unstored_files > 0);
        self.flag(Table::Hiding, &Key::of(id), old_share.hiding > 0, new_share.hiding > 0);
        let is_missing = old.missing().chain(new.missing()).next().is_some();
        self.touched.conflicts |= noted(&was) || noted(&is) || is_missing;
        self.flag(Table::Noted, &Key::of(id), noted(&was), noted(&is));
        let confined = |record: &Record| record.confined().next().is_some();
        self.flag(Table::Meta, &confined_key(id), confined(old), confined(&new));
        self.flag(Table::Meta, &stray_key(id), old.has_stray(), new.has_stray());
        let has_unread = |record: &Record| record.open_unread().next().is_some();
        self.flag(Table::Meta, &lasting_key(id), has_unread(old), has_unread(&new));
        let (listed, to_list) = (old.listing_as_repeat(id), new.listing_as_repeat(id));
        if let Some(key) = listed.as_ref().or(to_list.as_ref()) {
            self.flag(Table::Meta, key, listed.is_some(), to_list.is_some());
        }
        let doubted = |record: &Record| record.is_doubted(&self.view());
        // The old record may have no row, if it is doubted only because this command has retired its author.
        let is_doubted = doubted(&new);
        self.flag(Table::Doubted, &Key::of(id), !is_doubted && doubted(old), is_doubted);
        let (wanted, stored) = (|branch: &Branch| branch.head.id, |branch: &Branch| branch.head.stored);
        let version = |landed: &Landed| landed.version;
        // An earlier version may land by another way than the one that is fetching it.
        let has_new_base = new.incoming().next().is_some()
            && !old.landed.iter().map(version).eq(new.landed.iter().map(version));
        if has_new_base
            || is_missing && (&old.object, &old.landed) != (&new.object, &new.landed)
            || !old.incoming().map(wanted).eq(new.incoming().map(wanted))
            || !old.owed_fallbacks().eq(new.owed_fallbacks())
            || self.header.totals.frozen > 0
                && old.is_held_back()
                && (&old.admitted, &old.landed) != (&new.admitted, &new.landed)
            || !old.lacking_pins().eq(new.lacking_pins())
        {
            self.touched.add(Event::Wants(id));
        } else if !old.incoming().map(stored).eq(new.incoming().map(stored)) {
            self.touched.add(Event::Ashore(id));
        }
        self.touched.plain.remove(&id);
        if new.draft().is_some() {
            self.touched.files.remove(&id);
        } else if was != is
            && !was.iter().chain(&is).any(Face::is_directory)
            && let Entry::Vacant(first_change) = self.touched.files.entry(id)
        {
            first_change.insert(was.clone());
            let is_plain = |it: &Record| it.sketch.is_none() && it.frozen.is_none() && !it.has_forked();
            if let [is] = &is[..]
                && [old, &new].into_iter().all(is_plain)
                && was.iter().all(|was| was.place == is.place)
            {
                self.touched.plain.insert(id);
            }
        }

        let is_needed = new.object.is_some()
            || new.sketch.is_some()
            || new.frozen.is_some()
            || new.unseen.is_some()
            || new.tentative;
        for branch in old.object.iter().filter(|_| !is_needed).flat_map(|object| &object.branches) {
            self.forget_unread(hawser_model::Seen { object: id, version: branch.head.id });
        }
        if old.object.is_some() && new.object.is_none() && !new.tentative {
            self.forget_attr_edits(id);
        }
        let forked = Forked { before: old.has_forked(), after: new.has_forked() };
        self.txn.set_object_row(Table::Objects, id, is_needed.then_some(&new), forked);
        if parent_of(&was) != parent_of(&is) {
            self.count_height(id, &was, false);
            self.count_height(id, &is, true);
        }
        let refacing = (was != is).then(|| self.refacing(id, &was, &is, &new));
        if new.draft().is_some() {
            self.view().note_stored(id, new);
        }
        refacing
    }

    /// Merged files show [the time of one that is finished](View::time_of), so a hold can change that though no face changes.
    fn announce_times_of_merged(&mut self, old: &Record, new: &Record) {
        let held = |record: &Record| {
            let slots = record.sketch.iter().flat_map(|sketch| &sketch.slots).filter(|it| it.hold.is_some());
            Vec::from_iter(slots.flat_map(|slot| &slot.now).map(|face| (face.ino, face.place.clone())))
        };
        let (was, is) = (held(old), held(new));
        for (_, place) in was.iter().chain(&is).filter(|it| was.contains(it) != is.contains(it)) {
            let tenants: Vec<Tenant> =
                load(&self.txn, Table::Names, self.name_row(place).1).unwrap_or_default();
            if tenants.len() > 1 || self.header.shared_places > 0 {
                self.touched.place(place.clone(), None, false, tenants.len() > 1);
            }
        }
    }

    pub(super) fn flag(&mut self, table: Table, key: &Key, was: bool, is: bool) {
        match (was, is) {
            (false, true) => self.txn.put(table, key, &()),
            (true, false) => self.txn.retract(table, key.as_ref()),
            _ => {}
        }
    }

    fn index_vacancies(&mut self, id: ObjectId, old: &Record, new: &Record) {
        let rules = self.header.names;
        let keys = |record: &Record| -> Vec<Key> {
            let slots = record.sketch.iter().flat_map(|sketch| &sketch.slots);
            let places = slots.flat_map(|slot| &slot.vacancies).map(|vacancy| &vacancy.face.place);
            places.map(|place| name_key(place.parent, &rules.key(place.name.as_bytes()))).collect()
        };
        let (was, is) = (keys(old), keys(new));
        for key in was.iter().chain(&is).filter(|key| was.contains(key) != is.contains(key)) {
            let mut objects: Vec<ObjectId> = load(&self.txn, Table::Vacancies, key).unwrap_or_default();
            objects.retain(|object| *object != id);
            objects.extend(is.contains(key).then_some(id));
            self.put_list(Table::Vacancies, key, &objects);
        }
    }

    pub(crate) fn put_list<T: Serialize>(&mut self, table: Table, key: &Key, list: &[T]) {
        if list.is_empty() { self.txn.delete(table, key) } else { self.txn.put(table, key, &list) }
    }
}

/// The key of a place, given the key of its name.
pub(crate) fn name_key(parent: ObjectId, name: &[u8]) -> Key {
    Key::of(parent).bytes(name)
}

/// The `faces` that are not among `others`.
fn without<'a>(faces: &'a [Face], others: &[Face]) -> Vec<&'a Face> {
    faces.iter().filter(|face| !others.contains(face)).collect()
}

/// Whether no version can have come to be [there](super::held), or to be so with other entries.
fn has_the_same_there(old: &Record, new: &Record) -> bool {
    let ends = |record: &Record| {
        let branches = record.object.iter().flat_map(|object| &object.branches);
        let ended = branches.filter(|it| it.dismissed.is_some() || it.is_missing());
        Vec::from_iter(ended.map(|it| (it.head.id, it.dismissed, it.is_missing())))
    };
    let version = |landed: &Landed| landed.version;
    old.landed.iter().map(version).eq(new.landed.iter().map(version)) && ends(old) == ends(new)
}

/// One object's part of the totals, with only `faces` shown.
fn share(id: ObjectId, record: &Record, faces: &[&Face]) -> Totals {
    let size = |branch: &Branch| branch.head.body.bytes_apart().map_or(0, |content| content.size);
    let outgoing = record.unstored().filter_map(|branch| record.to_offer(branch));
    Totals {
        digest: Digest(faces.iter().map(|face| face.hash()).fold(0, u128::wrapping_add)),
        items: faces.len() as u64,
        incoming_files: record.incoming().count() as u64,
        incoming_bytes: record.incoming().map(size).fold(0, u64::wrapping_add),
        unstored_files: record.unstored().count() as u64,
        outgoing_bytes: outgoing.map(|(_, content)| content.size).fold(0, u64::wrapping_add),
        owed_files: record.owed().count() as u64,
        timed_drafts: 0,
        drafts_in_doubt: 0,
        locked_files: 0,
        left_databases: 0,
        frozen: 0,
        conflict_changes: 0,
        held_entries: 0,
        overdue_looks: 0,
        hiding: u64::from(!record.hidden_bodies(id).is_empty()),
    }
}

/// What a command has changed so far. Places become events only at its end, because the tree need
/// not be whole while replay is half-way through it.
#[derive(Default)]
pub(crate) struct Touched {
    events: Vec<Event>,
    places: BTreeMap<ObjectId, BTreeMap<Name, PlaceChange>>,
    /// Directories that have left a name which they may have shared, by the key of that name.
    departed: BTreeMap<Vec<u8>, ObjectId>,
    pub awaited: crate::shown::awaited::Difference,
    /// It may have changed the open conflicts.
    conflicts: bool,
    /// The last draft that it sealed was under a lock.
    pub sealed_under_lock: bool,
    /// It has made a call, or dealt with what a dead node had open.
    pub has_local_change: bool,
    /// Files that the log has changed, with the faces that they had.
    pub files: BTreeMap<ObjectId, Vec<Face>>,
    /// Those of them that have only appeared, or got another version where they were, and have no fork.
    /// Nothing but a lock or a draft can make such a change wait.
    pub plain: HashSet<ObjectId>,
    /// Objects that it has stored, which may have been shown, and which were or are [in flux](Record::is_in_flux).
    pub in_flux: BTreeSet<ObjectId>,
    pub forsaken: Vec<Forsaken>,
    /// See [`Tree::note_skipped_replacement`].
    pub replaced_in_vain: Vec<(hawser_model::Seen, crate::Arrival)>,
    pub stirred: Stirred,
    pub latecomers: Latecomers,
    /// Forgotten whenever a name or a directory changes.
    pub units_of_folders: UnitsOfFolders,
    /// The entry that is being written is [a long import's](Tree::count_imported).
    pub skips_newcomers: bool,
    /// Entries that would be held at a higher level.
    pub early: Vec<Early>,
    /// See [`Tree::note_adopted`].
    pub adopted: BTreeSet<ObjectId>,
    /// The two lists of drafts have none below these counts. Each entry would otherwise step over all that were sealed before it.
    pub draft_floors: [AtomicU64; 2],
}

#[derive(Default)]
struct PlaceChange {
    tenants_changed: bool,
    contested: bool,
    directories: Vec<ObjectId>,
}

impl PlaceChange {
    /// Whether it gives no event, unless its directory is a merged one.
    fn is_idle(&self, view: &View, name: &Name) -> bool {
        let is_plain = !self.tenants_changed && !self.contested && self.directories.is_empty();
        is_plain && conflict_name::parse(&view.key(name)).is_none()
    }
}

impl Touched {
    pub fn add(&mut self, event: Event) {
        self.events.push(event);
    }

    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.events.iter()
    }

    pub fn places(&self) -> impl Iterator<Item = Place> {
        let places = self.places.iter();
        places.flat_map(|(&parent, names)| names.keys().map(move |name| Place { parent, name: name.clone() }))
    }

    /// The places, by the keys of their names, where a conflict name may have come, gone or changed.
    pub fn places_with_rivals(&self, view: &View, any_merged: bool) -> Vec<(ObjectId, Vec<u8>)> {
        let mut places = Vec::new();
        for (&parent, names) in &self.places {
            for (name, change) in names {
                let key = view.key(name).into_owned();
                // A real name of this form makes a copy of another place take its second choice.
                let dir = conflict_name::parse(&key).and_then(|_| view.directory_of(parent));
                let original = dir.and_then(|dir| view.original_of(&dir, &key));
                // A database's logs are named after its sides.
                let database = original.clone().and_then(|it| Name::new(it).ok());
                let databases = database.iter().chain(change.contested.then_some(name));
                places.extend(databases.flat_map(|it| view.keys_of_logs(it)).map(|key| (parent, key)));
                places.extend(original.map(|key| (parent, key)));
                places.extend((change.contested || any_merged).then_some((parent, key)));
            }
        }
        places
    }

    pub fn has_changed_directories(&self) -> bool {
        self.places.values().flat_map(BTreeMap::values).any(|change| !change.directories.is_empty())
    }

    /// Adds what a [part](crate::part) has touched, which is no place.
    pub fn absorb(&mut self, part: Self) {
        debug_assert!(part.places.is_empty() && part.departed.is_empty());
        for (id, was) in part.files {
            match self.files.entry(id) {
                Entry::Vacant(first_change) => {
                    first_change.insert(was);
                    self.plain.extend(part.plain.get(&id));
                }
                Entry::Occupied(_) => _ = self.plain.remove(&id),
            }
        }
        self.events.extend(part.events);
        self.in_flux.extend(part.in_flux);
        self.forsaken.extend(part.forsaken);
        self.replaced_in_vain.extend(part.replaced_in_vain);
        self.stirred.absorb(part.stirred);
        self.latecomers.overtaking.extend(part.latecomers.overtaking);
        self.conflicts |= part.conflicts;
        self.awaited.absorb(part.awaited);
    }

    /// If all members of a merged directory leave at once, no place shows afterwards that they parted.
    pub fn depart(&mut self, name: Vec<u8>, directory: ObjectId, any_merged: bool) {
        if self.departed.get(&name).is_some_and(|other| *other != directory) {
            self.add(Event::Reshuffled);
        } else if any_merged {
            self.departed.insert(name, directory);
        }
    }

    pub fn place(
        &mut self,
        place: Place,
        directory: Option<ObjectId>,
        tenants_changed: bool,
        contested: bool,
    ) {
        let Place { parent, name } = place;
        let change = self.places.entry(parent).or_default().entry(name).or_default();
        change.tenants_changed |= tenants_changed;
        change.contested |= contested;
        self.conflicts |= contested;
        change.directories.extend(directory);
    }

    /// Also says whether the open conflicts may have changed.
    pub fn into_events(self, view: &View) -> (Vec<Event>, bool) {
        // The record of a missing version goes with a directory, which does not know of it.
        let may_move_records =
            self.has_changed_directories() && view.scan_after(Table::Doubted, None).next().is_some();
        let (mut events, mut conflicts) = (self.events, self.conflicts || may_move_records);
        let places = Vec::from_iter(self.places);
        for (more, is_merged) in
            view.map(&places, |view, (parent, names)| events_in(view, *parent, names)).into_iter().flatten()
        {
            events.extend(more);
            conflicts |= is_merged;
        }
        let mut seen = HashSet::with_capacity(events.len());
        events.retain(|event| seen.insert(event.clone()));
        (events, conflicts)
    }
}

/// The events for the changed `names` of one directory, and whether that is a merged one.
fn events_in(
    view: &View,
    parent: ObjectId,
    names: &BTreeMap<Name, PlaceChange>,
) -> Option<(Vec<Event>, bool)> {
    if view.header.shared_places == 0 && names.iter().all(|(name, change)| change.is_idle(view, name)) {
        return None;
    }
    let (dir, mut events) = (view.directory_of(parent)?, Vec::new());
    for (name, change) in names {
        let key = view.key(name);
        let tenants =
            if change.contested || dir.is_merged() { view.tenants(&dir.members, &key) } else { Vec::new() };
        if change.contested || dir.is_merged() || conflict_name::parse(&key).is_some() {
            events.push(Event::Listing(dir.ino));
            events.extend(tenants.iter().map(|tenant| Event::Inode(tenant.ino)));
        }
        let mut directories = change.directories.clone();
        if !directories.is_empty() {
            directories.extend(tenants.iter().filter(|t| t.kind == Kind::Directory).map(|t| t.object));
            events.extend(
                directories.iter().any(|other| *other != directories[0]).then_some(Event::Reshuffled),
            );
        }
        events.extend(change.tenants_changed.then_some(Event::Name(At { dir: dir.ino, name: name.clone() })));
    }
    Some((events, dir.is_merged()))
}
