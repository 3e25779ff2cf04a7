//! Drafts: which objects are sealed together, and when.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;

use hawser_model::{Barriers, Moment, Name, ObjectId, Place, Sealed, Time, Unit};
use hawser_rules::is_backup_of;
use serde::{Deserialize, Serialize};

use super::Journal;
use super::edit::Edit;
use super::last_save::{LastSave, Stay};
use super::revisions::is_archive;
use super::stall::Vacated;
use crate::local::sketch::{Before, Slot, Vacancy};
use crate::shown::face::Face;
use crate::shown::index::name_key;
use crate::shown::record::Record;
use crate::storage::{Key, Table, decode_row, load};
use crate::view::Directory;
use crate::{At, Call, DraftId, Ino, Object, Save, Tree, View};

/// How long a vacated name waits to be refilled, and a file that has been closed stays new.
pub(crate) const REFILL_MS: u64 = 2_000;

/// How long a new file waits, in case it is a temporary one that is about to be renamed or removed. A finished
/// save waits no longer. The clock counts this much of any stall, so later calls cannot wipe out either.
const LINGER_MS: u64 = 250;

/// How often a draft that waits for a stalled node is looked at.
const RETRY_MS: u64 = 100;

/// A chain of renames could join drafts for ever, so one with more objects than this is sealed.
const MAX_OBJECTS: usize = 64;

/// So many drafts' numbers before a folder's deletes are searched for the files that replace them.
const MAX_LINGERING: u64 = 512;

/// These begin the rows of `Table::Meta` that list drafts by [`Draft::began`] and [`Draft::unsealed_since`].
const LISTS: [&[u8]; 2] = [b"began", b"unsealed"];

/// Objects whose changes will be one entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Draft {
    pub objects: Vec<ObjectId>,
    /// Whose entry it will be. See [`Edit::author`].
    pub uid: u32,
    /// `None` while all that it has is content which is held.
    pub timer: Option<Timer>,
    /// Sealing it meets a bug, so it has no timer until it is changed again.
    pub is_stuck: bool,
    /// Its latest change.
    pub changed: Moment,
    /// The number of its first.
    pub began: u64,
    /// The number of its first change that the log is to have. `None` while it has only had content that is held.
    pub unsealed_since: Option<u64>,
    /// See [`super::doubt`]. Its timer then ends without sealing it.
    pub is_in_doubt: bool,
    /// It had open files when it came to be in doubt.
    pub was_open: bool,
    /// The barriers above its directories then, to which its files are [confined](super::confine).
    pub behind: BTreeMap<ObjectId, Barriers>,
    /// When its last change was asked for, if it only deletes, or was waiting to be sealed when its site stopped.
    #[serde(with = "hawser_model::Added::<3218>")]
    pub dated: Option<Time>,
    /// They are logged after the deletes of their earlier versions, which would else pass for their names' last holders.
    #[serde(with = "hawser_model::Added::<3221>")]
    pub last_saves: Vec<LastSave>,
    /// Where its files were before the log had them, oldest first.
    #[serde(with = "hawser_model::Added::<8263>")]
    pub stays: Vec<(Ino, Stay)>,
    /// Those that it changes, whose drafts are [sealed in order](super::units).
    #[serde(with = "hawser_model::Added::<7307>")]
    pub units: Vec<Unit>,
}

/// Why drafts are edited.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    Call,
    /// To clear up after files that were open at a cold start, and had last been changed then. The doubt stays.
    Recovery(Moment),
    /// Only to put what they have in another way.
    Sealing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Timer {
    pub started_ms: u64,
    due_ms: u64,
    /// If it waits for a name to be refilled.
    vacated: Option<Vacated>,
}

impl View<'_> {
    /// The objects whose drafts have vacated a name. One may have done so in several members of a merged directory.
    pub(super) fn left_name(&self, dir: &Directory, name: &Name) -> BTreeSet<ObjectId> {
        let row = |member: &ObjectId| {
            load::<Vec<_>>(self.rows, Table::Vacancies, name_key(*member, &self.key(name)))
        };
        dir.members.iter().filter_map(row).flatten().collect()
    }

    /// Whether a file has a name, or has only just left it.
    pub fn is_or_was_just_taken(&self, At { dir, name }: &At) -> bool {
        let is_taken = |dir| self.thing_named(&dir, name).is_some() || !self.left_name(&dir, name).is_empty();
        self.directory(*dir).is_ok_and(is_taken)
    }

    /// Whether any draft has vacated a place.
    pub(crate) fn awaits_refill(&self, place: &Place) -> bool {
        self.directory_of(place.parent).is_some_and(|dir| !self.left_name(&dir, &place.name).is_empty())
    }

    pub(crate) fn draft(&self, id: DraftId) -> Option<Draft> {
        load(self.rows, Table::Drafts, Key::new().number(id.0))
    }

    /// Whether anything waits for time to pass.
    pub fn needs_ticks(&self) -> bool {
        self.header.totals.timed_drafts > 0
            || self.is_admitting()
            || self.header.clock_ms < self.header.new_until_ms
            || self.is_dating()
    }

    /// Whether there is any draft.
    pub fn has_drafts(&self) -> bool {
        self.rows.scan(Table::Drafts, &[], &[]).next().is_some()
    }

    pub(crate) fn all_drafts(&self) -> Vec<(DraftId, Draft)> {
        let rows = self.rows.scan(Table::Drafts, &[], &[]);
        rows.map(|(key, value)| (DraftId(Key::split_number(&key).0), decode_row(Table::Drafts, &value)))
            .collect()
    }

    /// The drafts that have only new, closed files, of which some are in `directory`.
    /// Logged after a time that is set on that, they would move it at other sites.
    pub(super) fn new_files_in(&self, directory: ObjectId) -> Vec<DraftId> {
        let is_meant = |draft: &Draft| {
            let sketches = draft.objects.iter().filter_map(|object| self.record(*object).sketch);
            let slots = Vec::from_iter(sketches.flat_map(|sketch| sketch.slots));
            slots.iter().all(|slot| slot.before == Before::New && slot.hold.is_none())
                && slots.iter().flat_map(|slot| &slot.now).any(|face| face.place.parent == directory)
        };
        let waiting = self.all_drafts().into_iter().filter(|(_, it)| it.timer.is_some() && !it.is_in_doubt);
        waiting.filter(|(_, draft)| is_meant(draft)).map(|(id, _)| id).collect()
    }

    /// The lingering new files that a user made just before the `deletes` that emptied `dir`, with the names of what was deleted or of archives.
    /// Logged after those, they could not be taken for their [revisions](super::revisions).
    pub(super) fn revisions_in_drafts(
        &self,
        uid: u32,
        deletes: &BTreeSet<DraftId>,
        dir: &Directory,
    ) -> Vec<DraftId> {
        let Some(first) = deletes.first() else {
            return Vec::new();
        };
        let is_revision = |slot: Slot| {
            slot.before == Before::New
                && slot.hold.is_none()
                && slot.now.is_some_and(|Face { place, .. }| {
                    is_archive(&place.name) || !self.left_name(dir, &place.name).is_empty()
                })
        };
        let is_meant = |draft: Draft| {
            let sketches = draft.objects.iter().filter_map(|object| self.record(*object).sketch);
            let lingers = draft.timer.is_some() && !draft.is_in_doubt && draft.dated.is_none();
            draft.uid == uid && lingers && sketches.flat_map(|sketch| sketch.slots).all(is_revision)
        };
        let from = Key::new().number(first.0.saturating_sub(MAX_LINGERING));
        let rows = self.rows.scan(Table::Drafts, &[], from.as_ref());
        rows.map(|(key, row)| (DraftId(Key::split_number(&key).0), row))
            .take_while(|(id, _)| id < first)
            .filter_map(|(id, row)| is_meant(decode_row(Table::Drafts, &row)).then_some(id))
            .collect()
    }

    /// Sealing ahead of a call must let nothing through that the caller has not seen.
    fn may_seal_early(&self, draft: &Draft) -> bool {
        let is_masking = |id: &ObjectId| self.record(*id).is_masking(*id);
        let earlier = self.drafts_before(draft).into_iter().filter_map(|id| self.draft(id));
        let is_clear = |draft: &Draft| !draft.is_in_doubt && !draft.objects.iter().any(is_masking);
        is_clear(draft) && earlier.into_iter().all(|it| is_clear(&it))
    }

    /// Whether a draft waits for no further step of a save, and may be sealed now.
    fn only_lingers(&self, id: DraftId) -> bool {
        let Some(draft) = self.draft(id).filter(|it| self.may_seal_early(it)) else { return false };
        let is_nearly_due = |it: Timer| it.vacated.is_none() && it.due_ms <= self.header.clock_ms + LINGER_MS;
        if draft.units.is_empty() { draft.timer.is_some_and(is_nearly_due) } else { self.is_finished(id) }
    }

    /// Whether a draft has something for the log, and neither holds a file nor has left a name empty.
    pub(super) fn is_finished(&self, id: DraftId) -> bool {
        let Some(draft) = self.draft(id).filter(|it| it.timer.is_some() && !it.is_in_doubt) else {
            return false;
        };
        let sketches = draft.objects.iter().filter_map(|object| self.record(*object).sketch);
        let is_filled = |left: &Vacancy| left.uid.is_none() || !self.tenants_at(&left.face.place).is_empty();
        sketches
            .flat_map(|it| it.slots)
            .all(|slot| slot.hold.is_none() && slot.vacancies.iter().all(is_filled))
    }

    /// Upkeep touches no others, since a stuck draft that is changed meets its bug again.
    pub(super) fn sealable_drafts(&self) -> Vec<DraftId> {
        self.all_drafts().into_iter().filter(|(_, draft)| !draft.is_stuck).map(|(id, _)| id).collect()
    }
}

impl Edit<'_, '_> {
    /// Shows the changes, and seals the drafts that cannot wait.
    pub fn finish(mut self, journal: &mut dyn Journal) {
        if self.records.is_empty() {
            return;
        }
        self.move_shares_along();
        self.remove_unneeded_shares();
        self.tree.touched.has_local_change = true;
        self.join_overtaking_drafts();
        let joined = self.drafts();
        self.urgent |= !joined.is_disjoint(&self.follows);
        let is_in_doubt = |id: &DraftId| self.tree.view().draft(*id).is_some_and(|draft| draft.is_in_doubt);
        let has_directory =
            || self.records.iter().any(|(_, it)| it.object.as_ref().is_some_and(Object::is_directory));
        let cause = match self.tree.recovering.filter(|_| joined.iter().all(is_in_doubt) && !has_directory())
        {
            Some(change) => Cause::Recovery(change),
            None => Cause::Call,
        };
        let (id, is_due) = self.show(cause);
        if !self.first.is_empty() {
            journal.append(self.tree, self.by.uid, std::mem::take(&mut self.first));
        }
        self.follows.difference(&joined).for_each(|earlier| self.tree.seal(*earlier, journal));
        let is_in_unit = || self.tree.view().draft(id).is_some_and(|draft| !draft.units.is_empty());
        match is_due {
            true if joined.is_empty() && self.follows.is_empty() && !is_in_unit() => {
                self.tree.seal_as_it_is(id, journal)
            }
            true => self.tree.seal(id, journal),
            false => {}
        }
    }

    /// Shows the changes, as one draft with every draft that they touch. Returns it, and whether it is due.
    pub fn show(&mut self, cause: Cause) -> (DraftId, bool) {
        self.sort_last_saves();
        if cause == Cause::Call {
            self.note_overtaken();
        }
        let joined = self.drafts();
        let drafts: Vec<Draft> = joined.iter().map(|id| self.tree.take_draft(*id)).collect();
        let running = drafts.iter().filter_map(|draft| draft.timer).collect();
        let vacated = self.vacated.then(|| self.tree.note_stopwatch()).flatten();
        let mut timer = self.timer(running, vacated);
        let units = if self.stays_outside_units(&drafts) { Default::default() } else { self.units() };
        if let Some(timer) = timer.as_mut().filter(|_| !self.urgent && self.records.len() <= MAX_OBJECTS) {
            timer.due_ms = self.due_in_turn(&units, timer.started_ms, timer.due_ms);
        }
        let id = joined.first().copied().unwrap_or_else(|| self.tree.header.next_draft());
        let (objects, uid) = (self.records.iter().map(|(id, _)| *id).collect(), self.author());
        let mut slots = self.records.iter().flat_map(|(_, record)| &record.sketch).flat_map(|it| &it.slots);
        let dated = match cause {
            Cause::Call => {
                self.tree.backdated.or(slots.all(|slot| slot.now.is_none()).then_some(self.tree.now))
            }
            _ if drafts.iter().any(|draft| draft.dated.is_none()) => None,
            _ => drafts.iter().filter_map(|draft| draft.dated).max(),
        };
        for (object, mut record) in std::mem::take(&mut self.records) {
            record.sketch.iter_mut().for_each(|sketch| sketch.draft = Some(id));
            self.tree.store(object, record);
        }
        let change = match cause {
            Cause::Call => Some(self.tree.header.next_change()),
            Cause::Recovery(change) => Some(change),
            Cause::Sealing => None,
        };
        let is_in_doubt = cause != Cause::Call && drafts.iter().all(|draft| draft.is_in_doubt);
        let is_due = timer.is_some_and(|timer| timer.due_ms <= self.tree.header.clock_ms);
        let changes = drafts.iter().map(|draft| draft.changed).chain(change);
        let changed = changes.max_by_key(|it| it.count).expect("an edit is of a draft, or makes a change");
        let unsealed = drafts.iter().filter_map(|draft| draft.unsealed_since);
        let draft = Draft {
            objects,
            uid,
            timer: timer.filter(|_| !(is_in_doubt && is_due)),
            is_stuck: false,
            changed,
            began: drafts.iter().map(|draft| draft.began).fold(changed.count, u64::min),
            unsealed_since: unsealed.chain(timer.map(|_| changed.count)).min(),
            is_in_doubt,
            was_open: is_in_doubt && (change.is_some() || drafts.iter().any(|draft| draft.was_open)),
            behind: drafts.iter().flat_map(|draft| draft.behind.clone()).collect(),
            dated,
            last_saves: drafts.iter().flat_map(|draft| draft.last_saves.clone()).collect(),
            stays: drafts.iter().flat_map(|draft| draft.stays.clone()).collect(),
            units: units.all.into_iter().collect(),
        };
        self.tree.put_draft(id, &draft);
        (id, is_due && !is_in_doubt)
    }

    /// Whom the history will name. An entry has one user, though several may touch a draft. It is whoever saved the bytes
    /// in it, or else moved a file in it, so that a `chmod` by root takes over neither.
    fn author(&self) -> u32 {
        let (mut savers, mut movers) = (Vec::new(), Vec::new());
        for slot in self.records.iter().flat_map(|(_, record)| &record.sketch).flat_map(|it| &it.slots) {
            let (Some(now), before) = (slot.public(), slot.shown_before()) else { continue };
            if before.is_none_or(|it| it.seen != now.seen && (slot.hold.is_none() || it.body != now.body)) {
                savers.push(now.author.uid);
            } else if before.is_some_and(|it| it.place != now.place) {
                movers.push(now.arrival.by.uid);
            }
        }
        let users = if savers.is_empty() { movers } else { savers };
        users.first().copied().filter(|_| !users.contains(&self.by.uid)).unwrap_or(self.by.uid)
    }

    pub fn drafts(&self) -> BTreeSet<DraftId> {
        self.records.iter().filter_map(|(_, record)| record.draft()).collect()
    }

    fn timer(&self, running: Vec<Timer>, just_vacated: Option<Vacated>) -> Option<Timer> {
        let slots =
            || self.records.iter().flat_map(|(_, record)| &record.sketch).flat_map(|sketch| &sketch.slots);
        let now = self.tree.header.clock_ms;
        let started_ms = running.iter().map(|timer| timer.started_ms).min().unwrap_or(now);
        let due = running.iter().map(|timer| timer.due_ms).max();
        // A program that never stops saving must not put its draft off for ever.
        let within =
            |patience: u64| (now + patience).min(started_ms + REFILL_MS).min(due.unwrap_or(u64::MAX));
        let held = slots().any(|slot| slot.hold.is_some());
        let has_vacancies = slots().any(|slot| !slot.vacancies.is_empty());

        let mut vacated = None;
        let due_ms = if self.urgent || self.records.len() > MAX_OBJECTS {
            now
        } else if has_vacancies && self.saved.is_some_and(|saved| !self.awaits_other_than(saved)) {
            within(LINGER_MS)
        } else if has_vacancies {
            vacated =
                just_vacated.or(running.iter().max_by_key(|timer| timer.due_ms).and_then(|it| it.vacated));
            due.filter(|_| !self.vacated).unwrap_or(now + REFILL_MS)
        } else if held && slots().any(Slot::is_ripe) {
            within(REFILL_MS)
        } else if held {
            return None;
        } else if slots().any(|slot| slot.before == Before::New && slot.now.is_some()) {
            within(LINGER_MS)
        } else {
            now
        };
        Some(Timer { started_ms, due_ms, vacated })
    }

    /// Whether any name is still vacant, apart from those that the `saved` file or its temporary one has left.
    fn awaits_other_than(&self, saved: Ino) -> bool {
        let slots =
            || self.records.iter().flat_map(|(_, record)| &record.sketch).flat_map(|sketch| &sketch.slots);
        let is_vacant = |place: &Place| slots().flat_map(|slot| &slot.now).all(|now| now.place != *place);
        let others = slots().filter(|slot| slot.now.as_ref().is_none_or(|now| now.ino != saved));
        let mut left = others.flat_map(|slot| &slot.vacancies);
        left.any(|left| left.uid.is_some() && left.face.ino != saved && is_vacant(&left.face.place))
    }
}

impl Tree<'_> {
    /// What the next entry may say of the drafts.
    pub fn sealed(&self) -> Sealed {
        let [closed, count] = std::array::from_fn(|list| {
            let (row, floor) = (LISTS[list], &self.touched.draft_floors[list]);
            let from = Key::new().bytes(row).number(floor.load(Relaxed));
            let first = self.rows().scan(Table::Meta, row, from.as_ref()).next();
            let first = first.map(|(_, value)| decode_row::<u64>(Table::Meta, &value));
            floor.store(first.unwrap_or(u64::MAX), Relaxed);
            first.map(|first| first - 1).or(self.header.last_change.map(|last| last.count)).unwrap_or(0)
        });
        Sealed { count, closed, after: self.header.began_after }
    }

    /// Lets time pass, and seals the drafts that fall due.
    pub fn tick(&mut self, elapsed_ms: u64, journal: &mut dyn Journal) {
        self.note_stopwatch();
        self.go_on_dating(elapsed_ms);
        for id in self.advance_clock(elapsed_ms) {
            let Some(Draft { timer, is_in_doubt, .. }) = self.view().draft(id) else { continue };
            match timer.and_then(|timer| Some((timer, timer.vacated.filter(|it| self.has_stalled(*it))?))) {
                Some((timer, vacated)) if self.may_wait(vacated) => {
                    let (draft, due_ms) = (self.take_draft(id), self.header.clock_ms + RETRY_MS);
                    self.put_draft(id, &Draft { timer: Some(Timer { due_ms, ..timer }), ..draft });
                }
                _ if is_in_doubt => {
                    let draft = self.take_draft(id);
                    self.put_draft(id, &Draft { timer: None, ..draft });
                }
                _ => self.seal_after_waiting(id, journal),
            }
        }
    }

    /// Before a file is renamed to a backup's name, seals a finished save of it that only lingers, as a tick soon would.
    /// In one draft with that save the rename could not be [taken for half of the next](Self::make_backups).
    /// Likewise before another user renames it, saves it or sets its attributes, which would else pass for [the saver's](Edit::author) doing.
    pub(super) fn seal_lingering_save(&mut self, uid: u32, call: &Call, journal: &mut dyn Journal) {
        let view = self.view();
        let (file, is_to_backup) = match call {
            Call::Rename { from, to, .. } => {
                (view.lookup(from.dir, &from.name), is_backup_of(&from.name, &to.name))
            }
            Call::SetAttrs { ino, .. } | Call::Save(Save { ino, .. }) if view.totals().timed_drafts > 0 => {
                (view.stat(*ino), false)
            }
            _ => return,
        };
        let Ok(file) = file else { return };
        let record = view.record(file.seen.object);
        let is_saved = |slot: &Slot| {
            let faces = slot.shown_before().zip(slot.now.as_ref());
            slot.hold.is_none()
                && faces.is_some_and(|(before, now)| now.seen == file.seen && before.seen != now.seen)
        };
        let is_anothers = || record.draft().and_then(|id| view.draft(id)).is_some_and(|it| it.uid != uid);
        let slots = || record.sketch.iter().flat_map(|sketch| &sketch.slots);
        let becomes_backup = is_to_backup && slots().any(is_saved);
        // Sealing would make a fresh backup another file, under the hands of the caller who moves it on or replaces it.
        let is_fresh_backup = |at: &At| {
            let sketch = view.lookup(at.dir, &at.name).ok().and_then(|it| view.record(it.seen.object).sketch);
            sketch.is_some_and(|it| {
                it.draft == record.draft() && it.slots.iter().any(Slot::is_renamed_to_backup)
            })
        };
        let names_backup =
            || matches!(call, Call::Rename { from, to, .. } if is_fresh_backup(from) || is_fresh_backup(to));
        if (becomes_backup || is_anothers())
            && !names_backup()
            && let Some(id) = record.draft().filter(|id| view.only_lingers(*id))
        {
            self.seal_after_waiting(id, journal);
        }
    }

    /// Seals a finished save that only lingers, before `call` does away with it, so that it is a version of its file.
    /// A new file that is deleted may be a temporary one, and is [kept from other sites](super::last_save) instead.
    pub(super) fn seal_before_ending(&mut self, uid: u32, call: &Call, journal: &mut dyn Journal) {
        let view = self.view();
        let Some((file, _)) = view.save_ended_by(uid, call) else { return };
        let may_be_temporary = matches!(call, Call::Unlink(..)) && view.object(file.seen.object).is_none();
        if !may_be_temporary
            && !view.is_being_written(file.ino)
            && let Some(id) = view.decoded(file.seen.object).draft().filter(|id| view.only_lingers(*id))
        {
            self.seal_after_waiting(id, journal);
        }
    }

    /// Keeps a removal out of another user's entry, by sealing what the call would join. Who removed a file decides how long
    /// a full disk keeps it. For example, Carol moves a log of root's over Alice's drawing, and root then saves that log.
    ///
    /// Likewise for two removals from one name, of which a single entry would not say which came last.
    pub(super) fn keep_removal_apart(&mut self, uid: u32, call: &Call, journal: &mut dyn Journal) {
        let view = self.view();
        let file = match call {
            Call::Rename { from: at, .. } | Call::Unlink(at, _) => view.lookup(at.dir, &at.name),
            _ if view.totals().timed_drafts == 0 => return,
            Call::Save(Save { ino, .. }) | Call::Release { ino, .. } => view.stat(*ino),
            _ => return,
        };
        let Ok(file) = file else { return };
        let Some(id) = view.decoded(file.seen.object).draft() else { return };
        let is_removed = |left: &ObjectId| view.inodes_of(*left).is_empty();
        let is_second = matches!(call, Call::Unlink(..))
            && !file.is_copy
            && view.vacated_by(file.place.parent, &file.place.name).iter().any(is_removed);
        let Some(draft) = view.draft(id).filter(|it| (it.uid != uid || is_second) && !it.is_stuck) else {
            return;
        };
        let sketches = draft.objects.iter().filter_map(|object| view.record(*object).sketch);
        let slots = Vec::from_iter(sketches.flat_map(|it| it.slots));
        let has_removal = slots.iter().any(|slot| slot.shown_before().is_some() && slot.now.is_none());
        // Sealing would make such a backup another file, under the caller's hands.
        let is_mid_save = slots.iter().any(Slot::is_renamed_to_backup);
        let removes = matches!(call, Call::Rename { to, .. } if view.lookup(to.dir, &to.name).is_ok());
        if (has_removal || removes) && !is_mid_save && view.may_seal_early(&draft) {
            self.seal(id, journal);
        }
    }

    /// Seals a draft whose time is up. However long that was, a program may still be between the steps of a save.
    pub fn seal_after_waiting(&mut self, id: DraftId, journal: &mut dyn Journal) {
        let id = self.make_backups(id);
        self.seal(id, journal);
    }

    /// Seals every draft now. Content that is held stays behind.
    pub fn seal_all(&mut self, journal: &mut dyn Journal) {
        let in_doubt = self.view().drafts_in_doubt().into_iter().filter(|(_, draft)| draft.timer.is_none());
        for id in in_doubt.map(|(id, _)| id).chain(self.advance_clock(REFILL_MS)) {
            self.seal_after_waiting(id, journal);
        }
    }

    /// Returns the drafts that fall due.
    fn advance_clock(&mut self, elapsed_ms: u64) -> Vec<DraftId> {
        let from = Key::new().number(self.header.clock_ms);
        self.header.clock_ms += elapsed_ms.min(REFILL_MS);
        let timers = self.rows().scan(Table::Due, &[], from.as_ref());
        let due = timers.take_while(|(key, _)| Key::split_number(key).0 <= self.header.clock_ms);
        due.map(|(_, value)| decode_row(Table::Due, &value)).collect()
    }

    /// Stops trying to seal a draft. What it has goes on being shown at this site.
    pub fn mark_stuck(&mut self, id: DraftId) {
        if self.view().draft(id).is_some() {
            let draft = self.take_draft(id);
            self.put_draft(id, &Draft { timer: None, is_stuck: true, is_in_doubt: false, ..draft });
        }
    }

    /// Shows the log alone. This loses saves, so it is only for a copy of the rows that is to be another site's.
    pub fn forget_drafts(&mut self) {
        self.header.last_change = None;
        self.take_over_removals();
        self.forget_strays();
        self.forget_suspended(None);
        self.forget_passing_records();
        self.forget_repeats(|_| true);
        for (id, _) in self.view().all_drafts() {
            for object in self.take_draft(id).objects {
                self.store(object, Record { sketch: None, ..self.view().record(object) });
            }
        }
    }

    pub(super) fn put_draft(&mut self, id: DraftId, draft: &Draft) {
        self.touched.draft_floors = Default::default();
        self.txn.put(Table::Drafts, Key::new().number(id.0), draft);
        draft.listings(id).for_each(|(key, count)| self.txn.put(Table::Meta, key, &count));
        self.header.totals.drafts_in_doubt += u64::from(draft.is_in_doubt);
        if let Some(timer) = draft.timer {
            self.txn.put(Table::Due, timer.key(id), &id);
            self.header.totals.timed_drafts += 1;
        }
    }

    pub(super) fn take_draft(&mut self, id: DraftId) -> Draft {
        let draft = self.view().draft(id).expect("a sketch names a draft that exists");
        self.txn.delete(Table::Drafts, Key::new().number(id.0));
        draft.listings(id).for_each(|(key, _)| self.txn.delete(Table::Meta, key));
        self.header.totals.drafts_in_doubt -= u64::from(draft.is_in_doubt);
        if let Some(timer) = draft.timer {
            self.txn.delete(Table::Due, timer.key(id));
            self.header.totals.timed_drafts -= 1;
        }
        draft
    }
}

impl Timer {
    fn key(self, draft: DraftId) -> Key {
        Key::new().number(self.due_ms).number(draft.0)
    }
}

impl Draft {
    fn listings(&self, id: DraftId) -> impl Iterator<Item = (Key, u64)> {
        let rows = LISTS.into_iter().zip([Some(self.began), self.unsealed_since]);
        rows.filter_map(move |(row, count)| Some((Key::new().bytes(row).number(count?).number(id.0), count?)))
            .chain(self.listings_in_units(id))
    }
}
