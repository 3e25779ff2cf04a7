//! The tree while one command changes it.

use hawser_model::{Genesis, Member, Moment, ObjectId, Origin, Place, Seen, SiteId, Tenure, Time};
use hawser_rules::{Object, OldVersion};

use crate::header::{GENESIS_KEY, HEADER_KEY, Header};
use crate::history::versions::Overlay;
use crate::local::sketch::{Before, Slot};
use crate::part::Leftovers;
use crate::shown::face::DRAFT;
use crate::shown::index::{Touched, name_key};
use crate::shown::record::{Admitted, Record};
use crate::storage::{Changes, Key, Rows, Table, Txn};
use crate::{Event, Ino, Regime, Stopwatch, Totals, View};

/// Anybody may take a file of their own out of `Recovered/`.
const RECOVERED_MODE: u16 = 0o1777;

/// The tree while one command changes it. Dropping it instead of [`Self::finish`] changes nothing.
pub struct Tree<'a> {
    pub(crate) txn: Txn<'a>,
    pub(crate) header: Header,
    pub(crate) now: Time,
    pub(crate) touched: Touched,
    pub(crate) caller: Option<Stopwatch>,
    /// The command only clears up after files that were open in drafts which are in doubt. This is their last change.
    pub(crate) recovering: Option<Moment>,
    /// Only a [part](crate::part) has these.
    pub(crate) leftovers: Option<Leftovers>,
    /// See [`Self::entry_date`].
    pub(crate) backdated: Option<Time>,
}

impl<'a> Tree<'a> {
    /// Whether `rows` hold a tree.
    pub fn exists(rows: &dyn Rows) -> bool {
        rows.get(Table::Meta, HEADER_KEY).is_some()
    }

    /// Makes a tree with only a root.
    pub fn create(rows: &'a dyn Rows, now: Time, genesis: &Genesis, origin: Origin) -> Self {
        let (names, totals) = (genesis.names, Totals::default());
        let (last_ino, overlay) = (Ino::ROOT, Overlay::Off);
        let regime = Regime::new(Tenure::first(genesis.primary.id));
        let header = Header {
            origin,
            names,
            serial: 0,
            last_ino,
            last_change: None,
            began_after: None,
            clock_ms: 0,
            new_until_ms: 0,
            shared_places: 0,
            has_marks: false,
            totals,
            overlay,
            regime,
        };
        let mut tree = Self {
            txn: Txn::new(rows),
            header,
            now,
            touched: Touched::default(),
            caller: None,
            recovering: None,
            backdated: None,
            leftovers: None,
        };
        tree.txn.put(Table::Meta, GENESIS_KEY, genesis);
        tree.put_member(&genesis.primary);
        tree.note_level(genesis.level);
        let built_in = [
            (Object::root(genesis), Ino::ROOT),
            (
                Object::on_demand(genesis, ObjectId::RECOVERED, "Recovered", RECOVERED_MODE),
                tree.header.next_ino(),
            ),
            (Object::on_demand(genesis, ObjectId::QUARANTINE, "Quarantine", 0o700), tree.header.next_ino()),
        ];
        for (object, ino) in built_in {
            let head = object.head(0);
            let (id, mut record) =
                (ObjectId(head.version.id), Record { object: Some(object), ..Record::default() });
            record.land(head, ino);
            tree.store(id, record);
        }
        tree.txn.put(Table::Listed, Key::of(ObjectId::ROOT), &now);
        tree
    }

    /// Begins a command, made at `now` by the wall clock.
    pub fn open(rows: &'a dyn Rows, now: Time) -> Self {
        Self {
            txn: Txn::new(rows),
            header: View::new(rows).header,
            now,
            touched: Touched::default(),
            caller: None,
            recovering: None,
            backdated: None,
            leftovers: None,
        }
    }

    /// Ends the command.
    pub fn finish(self) -> (Changes, Vec<Event>) {
        self.finish_with(|_, _, _| {})
    }

    /// Likewise. Once it is settled what is shown, `last` gets the rows from before the command, and the objects that it has
    /// touched which were or are shown otherwise than the committed entries alone would have them.
    pub fn finish_with(
        mut self,
        last: impl FnOnce(&mut Self, &dyn Rows, &[ObjectId]),
    ) -> (Changes, Vec<Event>) {
        let mut changed = self.freeze_changed_files();
        // A file that has been forgotten waits for a lock, but for no draft.
        if self.header.totals.timed_drafts + self.header.totals.hiding > 0 {
            changed.retain(|id, _| self.touched.plain.contains(id) || self.view().object(*id).is_some());
        }
        self.defer_for_drafts(changed);
        // These compare with the tree before the command.
        if Self::exists(self.txn.below()) {
            self.keep_held_files_merged();
            self.keep_locked_names();
            self.date_renamed_things();
            let (before, in_flux) = (self.txn.below(), std::mem::take(&mut self.touched.in_flux));
            last(&mut self, before, &Vec::from_iter(in_flux));
        }
        std::mem::take(&mut self.touched.awaited).write(&mut self.txn);
        let (events, conflicts_changed) = std::mem::take(&mut self.touched).into_events(&self.view());
        self.header.totals.conflict_changes += u64::from(conflicts_changed);
        self.txn.put(Table::Meta, HEADER_KEY, &self.header);
        (self.txn.into_changes(), events)
    }

    /// Whether the log may have something to do at the end of the command, even if that has added nothing to it.
    pub fn has_loose_ends(&self) -> bool {
        !self.touched.forsaken.is_empty()
    }

    /// Ends the command half-way. Its changes are no tree, and only some rows of them may be made.
    pub fn give_up(self) -> Changes {
        self.txn.into_changes()
    }

    /// The tree with the changes so far.
    pub fn view(&self) -> View<'_> {
        View::with_header(&self.txn, self.header)
    }

    /// The transaction, for the tables that are not the tree's.
    pub fn txn(&mut self) -> &mut Txn<'a> {
        &mut self.txn
    }

    /// The rows with the changes so far.
    pub fn rows(&self) -> &dyn Rows {
        &self.txn
    }

    /// The wall clock when the command was made.
    pub fn now(&self) -> Time {
        self.now
    }

    /// Adds a site, or changes what is known of it.
    pub fn put_member(&mut self, member: &Member) {
        self.txn.put(Table::Members, member_key(member.id), member);
    }

    /// The row that lists what wants a place.
    pub(crate) fn name_row(&self, place: &Place) -> (Table, Key) {
        (Table::Names, name_key(place.parent, &self.header.names.key(place.name.as_bytes())))
    }

    /// Shows `object` as the result of all entries held, of which some may be `tentative`.
    /// There is none if it has been forgotten. It is shown as `admitted`, if some of its moves or removals are held.
    pub fn replace(
        &mut self,
        id: ObjectId,
        object: Option<Object>,
        admitted: Option<Admitted>,
        tentative: bool,
    ) {
        let old = self.view().decoded(id);
        let new = self.with_object(id, &old, object, admitted.map(Box::new), tentative);
        self.exchange(id, &old, new);
    }

    /// What becomes of a record when its object comes to be `object`.
    fn with_object(
        &self,
        id: ObjectId,
        old: &Record,
        object: Option<Object>,
        admitted: Option<Box<Admitted>>,
        tentative: bool,
    ) -> Record {
        let view = self.view();
        let branches = object.as_ref().map_or(&[][..], |object| &object.branches);
        let mut landed = old.landed.clone();
        landed.retain_mut(|landed| {
            let seen = Seen { object: id, version: landed.version };
            let is_head = branches.iter().any(|branch| branch.head.id == landed.version);
            if is_head {
                landed.superseded = None;
            } else if landed.superseded.is_none() || !self.has_kept_row(seen) {
                landed.superseded = view.old_version(seen);
            }
            is_head || landed.superseded.is_some()
        });
        let (sketch, frozen) = (old.sketch.clone(), old.frozen.clone());
        let mut record = Record {
            object,
            tentative,
            landed,
            sketch,
            frozen,
            makers: old.makers.clone(),
            last_saves: old.last_saves.clone(),
            choices: old.choices.clone(),
            unseen: old.unseen.clone(),
            stray: old.stray.clone(),
            moved_from: Vec::new(),
            births: Vec::new(),
            admitted,
            pinned: old.pinned.clone(),
            ..*old
        };
        record.occupied = record.is_removed_directory() && view.holds_anything(id);
        record.drop_old_sketch();
        record.withdraw_revived(&view, id, old);
        if record.sketch.is_some() && !view.must_keep_rank(id) {
            refresh_arrivals(id, &mut record);
        }
        record
    }

    /// Notes that the bytes of a version are here. Returns the version, unless it is unknown.
    pub fn land(&mut self, seen: Seen) -> Option<OldVersion> {
        self.land_as(seen, None)
    }

    /// Like [`Self::land`], for a version that puts back what is shown. That keeps its inode
    /// number, unless the file is in a draft or frozen: the number then goes with whatever is done to it here.
    pub fn land_again(&mut self, seen: Seen) {
        let record = self.view().record(seen.object);
        let is_free = record.draft().is_none() && record.frozen.is_none();
        let ino = record.object.as_ref().filter(|_| is_free).and_then(|object| {
            let new = self.view().find(object, seen)?;
            let is_put_back = |old: &OldVersion| {
                old.version.body == new.version.body
                    && object.descends(new.position(), old.position())
                    && !object.is_dismissed(old.position())
            };
            record.admitted_versions().find(|(old, _)| is_put_back(old)).map(|(_, ino)| ino)
        });
        self.land_as(seen, ino);
    }

    /// Like [`Self::land`], for a version of an adopted state whose bytes happen to be here. A lasting record can keep
    /// one that is older than the forgotten version which this site shows, and the file must not go back to that.
    pub fn land_unless_outdated(&mut self, seen: Seen) {
        let (view, record) = (self.view(), self.view().record(seen.object));
        let is_outdated = record.object.as_ref().filter(|_| record.sketch.is_none()).is_some_and(|object| {
            let is_superseded = |it: &OldVersion| object.branches[it.branch].head.id != seen.version;
            let mut shown = self.touched.files.get(&seen.object).into_iter().chain(&record.frozen).flatten();
            view.find(object, seen).filter(is_superseded).is_some_and(|old| {
                shown
                    .any(|face| face.saved_at > old.version.lamport && view.find(object, face.seen).is_none())
            })
        });
        if !is_outdated {
            self.land(seen);
        }
    }

    /// Once a state has been adopted, an older version may be the one to show. It needs no fetching if it has no bytes.
    pub fn land_uncovered(&mut self, object: ObjectId) {
        let (view, record) = (self.view(), self.view().record(object));
        let is_incoming = record.living().any(|it| !record.head_is_here(it));
        let Some(state) = record.object.as_ref().filter(|_| is_incoming) else { return };
        let heads = record.living().map(|it| Seen { object, version: it.head.id });
        let is_here =
            |seen: &Seen| view.find(state, *seen).is_some_and(|it| it.version.body.bytes_apart().is_none());
        for seen in Vec::from_iter(heads.chain(view.superseded(object)).filter(is_here)) {
            if !self.view().has_landed(seen) {
                self.land(seen);
            }
        }
    }

    pub(crate) fn land_as(&mut self, seen: Seen, ino: Option<Ino>) -> Option<OldVersion> {
        self.land_in(self.view().record(seen.object), seen, ino)
    }

    /// Likewise, for a caller that has just read the `old` record.
    pub(crate) fn land_in(&mut self, old: Record, seen: Seen, ino: Option<Ino>) -> Option<OldVersion> {
        let (found, mut record) = (self.view().find(old.object.as_ref()?, seen)?, old.clone());
        let (ino, entry) = (ino.unwrap_or_else(|| self.header.next_ino()), found.version.entry());
        if found.version.depth > 0 && !old.has_reached(found.position()) {
            let replaced = old.depth_landed_before(found.position());
            if replaced != Some(found.version.depth - 1) {
                self.touched.latecomers.overtaking.push((found.version.clone(), replaced));
            }
        }
        if found.version.body.is_directory() || !self.view().is_held(entry) {
            record.land(found.clone(), ino);
        } else if record.stock(found.clone(), ino) && found.version.body.bytes_apart().is_some() {
            self.touched.stirred.stocked.insert(entry);
        }
        record.drop_old_sketch();
        self.exchange(seen.object, &old, record);
        Some(found)
    }
}

/// A draft freezes what is shown of an object, but not its rank among others that want its place.
pub(crate) fn refresh_arrivals(id: ObjectId, record: &mut Record) {
    if record.sketch.is_none() {
        return;
    }
    let sealed = record.sealed_faces(id);
    for Slot { before, now, vacancies, .. } in record.sketch.iter_mut().flat_map(|sketch| &mut sketch.slots) {
        let Before::Shown(before) = before else { continue };
        // A pin is taken back only if the copy's name stays the same, and a commit may change what that is derived from.
        if now.as_ref().is_some_and(|now| now.pinned_from.as_ref() == Some(&before.place.name)) {
            continue;
        }
        let Some(sealed) =
            sealed.iter().find(|face| (face.seen, &face.place) == (before.seen, &before.place))
        else {
            continue;
        };
        for now in now.iter_mut().chain(vacancies.iter_mut().map(|vacancy| &mut vacancy.face)) {
            now.line = sealed.line;
            now.saved_at = if now.seen == sealed.seen { sealed.saved_at } else { now.saved_at };
            if now.arrival == before.arrival {
                now.arrival = sealed.arrival;
                // A save that is still held makes its claim when it is sealed itself.
                let is_own = now.claim != before.claim || now.claim == DRAFT && now.seen != before.seen;
                now.claim = if is_own { now.claim } else { sealed.claim };
            }
        }
        (before.arrival, before.claim, before.line) = (sealed.arrival, sealed.claim, sealed.line);
        before.saved_at = sealed.saved_at;
    }
}

pub(crate) fn member_key(site: SiteId) -> [u8; 4] {
    site.0.to_be_bytes()
}
