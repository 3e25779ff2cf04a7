//! Turning a draft into one entry.
//!
//! Unless another site has changed one of its objects meanwhile, this changes nothing that is shown:
//! the operations, put through the rules, give the faces that the draft already had.

use hawser_model::{
    AccessChange, Action, AttrChange, Lamport, Level, ObjectId, Op, Passage, Place, Privileges, Seen,
};
use hawser_rules::is_backup_of;

use super::claim::is_draft;
use super::draft::Cause;
use super::edit::Edit;
use super::last_save::LastSave;
use super::{Draft, Journal};
use crate::local::sketch::{Before, Sketch, Slot};
use crate::shown::face::{DRAFT, Face};
use crate::tree::refresh_arrivals;
use crate::view::Thing;
use crate::{DraftId, Note, Tree, View};

/// An entry's date is at most this many seconds before it was logged, unless its site stood still between the two.
pub const MAX_BACKDATING_S: i64 = 60;

impl Slot {
    /// The file as it was when it was removed, if it had been moved first, and not just out of a program's way.
    pub(crate) fn moved_before_removal(&self) -> Option<&Face> {
        let (before, last) = (self.shown_before()?, &self.vacancies.last()?.face);
        let (from, to) = (&before.place, &last.place);
        let is_passing = from.name != to.name
            && (is_backup_of(&from.name, &to.name) || to.name.as_bytes().starts_with(b"."));
        let is_plain = last.pinned_from.is_none() && self.backups.is_empty();
        (self.now.is_none() && from != to && is_plain && !is_passing).then_some(last)
    }
}

impl View<'_> {
    /// Whether a file's name is only spelt as the program that has saved it typed it. A rename by itself is a move.
    fn is_respelt_by_save(&self, before: &Face, now: &Face) -> bool {
        let (from, to) = (&before.place, &now.place);
        from.name != to.name
            && from.parent == to.parent
            && self.header.names.same(&from.name, &to.name)
            && (before.seen, before.ino) != (now.seen, now.ino)
            && !now.is_directory()
            && (&before.pinned_from, &now.pinned_from) == (&None, &None)
            && self.level() >= Level::WHOLE_RENAMES
    }
}

impl Tree<'_> {
    /// The date of an entry that is logged now, in seconds since 1970. A delete waits in case it is half of a save, and
    /// is dated by its call. So is a draft that has outlived a cold start.
    pub fn entry_date(&self) -> i64 {
        let now = self.now.parts().0;
        self.backdated.map_or(now, |time| time.parts().0.min(now))
    }

    /// Seals a draft that has been open for a while, unless it has joined another.
    ///
    /// Other sites' entries may have made conflict copies of its files meanwhile. Those are pinned,
    /// because a copy's name comes from its entry, and so would change under the user's eyes.
    pub fn seal(&mut self, id: DraftId, journal: &mut dyn Journal) {
        let id = self.keep_units_in_order(id, journal);
        self.freeze_before_sealing(id);
        let dated = self.view().draft(id).and_then(|draft| draft.dated);
        let seconds = dated.map_or(self.now, |dated| dated.min(self.now)).parts().0;
        let Some(mut edit) = Edit::of_draft(self, id) else { return };
        // A copy may have merged with a file in another draft, which then joins. No object comes twice.
        let (mut record, mut has_pinned) = (0, false);
        while record < edit.records.len() {
            for slot in edit.slots_in(record) {
                let state = edit.slot(slot);
                let Some(face) = state.public().filter(|face| state.is_ripe() && is_draft(face)) else {
                    continue;
                };
                if let Some(copy) = edit.tree.view().thing(face.ino).ok().filter(|it| !it.holds_place)
                    && let dir = edit.directory_of(&copy)
                    && edit.tree.view().copy_followed_by(&dir, &copy).is_none()
                    && let state = edit.slot(slot).clone()
                    && !edit.tree.view().is_named_for_good(&state, seconds)
                {
                    let slots = edit.slots_of(&copy);
                    edit.pin(&slots, &copy.name);
                    has_pinned = true;
                }
            }
            record += 1;
        }
        let id = if has_pinned { edit.show(Cause::Sealing).0 } else { id };
        self.seal_as_it_is(id, journal);
    }

    pub(super) fn seal_as_it_is(&mut self, id: DraftId, journal: &mut dyn Journal) {
        let mut draft = self.take_draft(id);
        let last_saves = std::mem::take(&mut draft.last_saves);
        if draft.is_in_doubt {
            self.note_repeats(&draft);
        }
        let (mut ops, mut sealed) = (Vec::new(), Vec::new());
        let mut kept = Vec::new();
        for &object in &draft.objects {
            let mut slots =
                self.view().decoded(object).sketch.clone().expect("a draft's objects have sketches").slots;
            // A fork begins at its sibling's place, so it must come before any move of that sibling.
            slots.sort_by_key(|slot| !matches!(slot.before, Before::Unshown(_)));
            let slots: Vec<_> = slots.into_iter().map(|slot| self.describe(slot, &mut ops)).collect();
            let deleted = slots.iter().filter(|(slot, face)| face.is_none() && slot.shown_before().is_some());
            kept.extend(deleted.flat_map(|(slot, _)| &slot.in_favour_of));
            sealed.push((object, slots));
        }
        // One that has been saved since outlives a delete in any case, and one that has been deleted is not kept.
        let left =
            sealed.iter().flat_map(|(_, slots)| slots).filter_map(|(_, face)| Some(face.as_ref()?.seen));
        ops.extend(left.filter(|seen| kept.contains(seen)).map(|seen| Op { seen, action: Action::Keep }));
        let changed = sealed.iter().flat_map(|(_, slots)| slots).filter_map(|(_, face)| face.as_ref());
        let changed = changed.filter(|face| ops.iter().any(|op| op.made().unwrap_or(op.seen) == face.seen));
        let confine = |face: &Face| {
            let barriers = draft.behind.get(&face.place.parent).filter(|_| !face.is_directory())?;
            Some(Op { seen: face.seen, action: Action::Confine(barriers.clone()) })
        };
        ops.extend(Vec::from_iter(changed.filter_map(confine)));
        let all = Vec::from_iter(sealed.iter().flat_map(|(_, slots)| slots));
        ops.extend(self.view().word_on_backups(&ops));
        ops.extend(self.view().ties_of_renames(&all));
        ops.extend(self.view().credits(&all));
        ops.extend(self.view().ties_of_repeats(&all));
        ops.extend(self.carry_parts_read(&all));
        // What is still held goes on as a draft. That comes first, since the entry says which drafts have ended.
        let held = sealed.iter().filter(|(_, slots)| slots.iter().any(|(slot, _)| slot.hold.is_some()));
        let (objects, uid) = (Vec::from_iter(held.map(|(object, _)| *object)), draft.uid);
        if !objects.is_empty() {
            let (timer, unsealed_since, is_stuck, is_in_doubt, was_open) = Default::default();
            let behind = if draft.is_in_doubt { draft.behind.clone() } else { Default::default() };
            self.put_draft(
                id,
                &Draft { objects, timer, unsealed_since, is_stuck, is_in_doubt, was_open, behind, ..draft },
            );
        }
        let slots = sealed.iter().flat_map(|(_, slots)| slots).map(|(slot, _)| slot);
        self.backdated = draft.dated;
        self.log_by_user(uid, ops, slots, last_saves, journal);
        self.backdated = None;
        if draft.is_in_doubt {
            self.note_arrivals(&draft.objects);
        }
        let places = sealed
            .iter()
            .flat_map(|(_, slots)| slots)
            .map(|(slot, face)| [slot.shown_before(), face.as_ref()].map(|it| it.map(|it| &it.place)));
        let listed = places.filter(|[was, is]| was != is).flatten().flatten().map(|it| it.parent).collect();
        let replaced = |(slot, face): &(Slot, Option<Face>)| {
            let (was, is) = slot.shown_before().zip(face.as_ref())?;
            (was.ino != is.ino).then_some((is.seen.object, is.place.parent))
        };
        let replaced = Vec::from_iter(sealed.iter().flat_map(|(_, slots)| slots).filter_map(replaced));
        sealed.into_iter().for_each(|(object, slots)| self.thaw(id, object, slots));
        self.repeat_dates(&listed, uid, journal);
        self.log_ended_dates(&replaced, uid, journal);
    }

    /// Logs a draft's `ops` as `uid`'s entry, but another user's deletes as that user's. Who deleted a file decides how long
    /// a full disk keeps it, and they could not always be [kept apart](Self::keep_removal_apart).
    fn log_by_user<'s>(
        &mut self,
        uid: u32,
        mut ops: Vec<Op>,
        slots: impl Iterator<Item = &'s Slot> + Clone,
        last_saves: Vec<LastSave>,
        journal: &mut dyn Journal,
    ) {
        let deleted = slots.clone().filter(|slot| slot.now.is_none() && !slot.absorbed);
        let by_another =
            |slot: &Slot| Some((slot.shown_before()?.seen, slot.remover.filter(|remover| *remover != uid)?));
        let mut others = Vec::from_iter(deleted.filter_map(by_another));
        for last in last_saves.into_iter().filter(|last| !slots.clone().any(|slot| slot.tells_of(last))) {
            let (remover, is_deleted) =
                (last.remover, slots.clone().any(|slot| slot.was_deleted_with(&last)));
            let buried = self.bury(last, is_deleted);
            others.push((buried[0].seen, remover));
            ops.extend(buried);
        }
        let user_of = |op: &Op| others.iter().find(|(seen, _)| *seen == op.seen).map_or(uid, |(_, by)| *by);
        while let Some(user) = ops.first().map(user_of) {
            match ops.iter().position(|op| user_of(op) != user) {
                Some(end) => journal.append_part(self, user, ops.drain(..end).collect()),
                None => journal.append(self, user, std::mem::take(&mut ops)),
            }
        }
    }

    /// Adds the operations for one slot, and returns it with the face that they give it.
    fn describe(&mut self, mut slot: Slot, ops: &mut Vec<Op>) -> (Slot, Option<Face>) {
        let Some(mut face) = slot.public() else {
            match slot.shown_before() {
                Some(before) if slot.absorbed => ops.push(Op { seen: before.seen, action: Action::Absorb }),
                Some(before) => {
                    let (view, mut last) = (self.view(), before.clone());
                    if let Some(Face { place, .. }) = slot.moved_before_removal() {
                        let passage = view.passage_of(&slot.left, &before.place, place);
                        let from = std::mem::replace(&mut last.place, place.clone());
                        let action = Action::Move { from, to: place.clone(), pin: false, passage };
                        ops.push(Op { seen: last.seen, action });
                    }
                    ops.extend(view.concealment(&last));
                    ops.extend(Op::delete(last.seen, &last.place, &last.keepers));
                }
                None => {}
            }
            return (slot, None);
        };
        // Held content keeps its version for later, so what is sealed of it now needs another.
        let held = slot.hold.is_some();
        match &slot.before {
            Before::New if held => {
                slot.now.iter_mut().for_each(|now| now.seen.version = self.header.next_version())
            }
            Before::New => {}
            Before::Shown(before) if before.seen == face.seen || held && before.body == face.body => {
                (face.seen, face.author, face.saved_at) = (before.seen, before.author, before.saved_at);
                (face.apart, face.layer) = (before.apart, before.layer.clone());
                face.claim = if face.place == before.place { before.claim } else { Lamport(0) };
            }
            _ if held => face.seen.version = self.header.next_version(),
            _ => {}
        }

        let Face { seen, place, body, mtime, attrs, .. } = face.clone();
        let write = Action::Write { version: seen.version, body: body.clone(), mtime };
        let mut emit = |seen: Seen, action: Action| ops.push(Op { seen, action });
        let view = self.view();
        // A copy first goes where it wanted to be and is then pinned, so that its record has that name.
        let wanted = Place { name: face.pinned_from.clone().unwrap_or(place.name.clone()), ..place.clone() };
        let moves_from = |from: Place| {
            let passage = view.passage_of(&slot.left, &from, &place);
            let to = if from == place { place.clone() } else { wanted.clone() };
            let pin = (to != place).then(|| Action::Move {
                from: to.clone(),
                to: place.clone(),
                pin: true,
                passage: Passage::default(),
            });
            ((from != to || pin.is_none()).then_some(Action::Move { from, to, pin: false, passage }), pin)
        };
        let changes = match &slot.before {
            Before::New => {
                emit(seen, Action::Create { place: wanted.clone(), body, mtime, attrs });
                moves_from(wanted.clone()).1.into_iter().for_each(|pin| emit(seen, pin));
                Vec::new()
            }
            Before::Shown(before) => {
                for Note { by, .. } in before.notes.iter().filter(|note| !face.notes.contains(note)) {
                    emit(before.seen, Action::Close { site: by.site, seconds: by.seconds });
                }
                let is_carried = face.layer.is_some() && (&before.body, before.mtime) == (&face.body, mtime);
                if before.seen != seen && !is_carried {
                    view.concealment(before).into_iter().for_each(|op| emit(op.seen, op.action));
                }
                let backups = slot.backups.extract_if(.., |_| before.seen != seen);
                let backups: Vec<Thing> = backups.filter_map(|ino| view.thing(ino).ok()).collect();
                if let Some(aside) = backups.iter().find(|it| !is_backup_of(&place.name, &it.name)) {
                    let (from, to) = (before.place.clone(), aside.leader().place.clone());
                    emit(before.seen, Action::SetAside { from, attrs: before.attrs.clone(), to });
                }
                // A pinned copy that has been moved away and back is no copy any more, and only a move says so.
                let is_back = before.place == place && face.pinned_from.is_none();
                if let Some(name) = before.pinned_from.clone().filter(|_| is_back) {
                    let away = Place { name, ..place.clone() };
                    for (from, to) in [(place.clone(), away.clone()), (away, place.clone())] {
                        emit(before.seen, Action::Move { from, to, pin: false, passage: Passage::default() });
                    }
                }
                // The move comes first, so that it takes along a newer version that has yet to land.
                if view.is_respelt_by_save(before, &face) {
                    emit(before.seen, Action::Respell { from: before.place.clone(), to: place.name.clone() });
                } else if before.place != place || before.removed_by != face.removed_by {
                    let (moved, pin) = moves_from(before.place.clone());
                    let guard = moved.as_ref().and_then(|moved| view.guard_for_move(before.seen, moved));
                    [moved, guard, pin].into_iter().flatten().for_each(|action| emit(before.seen, action));
                }
                view.lapse(before, &face, &slot.left).into_iter().for_each(|lapse| emit(before.seen, lapse));
                let mut changes = Vec::new();
                // Every fork of the file comes here, and equal attributes are told without decoding them.
                if before.attrs != attrs {
                    changes = before.attrs.changes_to(&attrs);
                    if let Some(mode) = changes.iter_mut().find(|it| matches!(it, AttrChange::Mode(_)))
                        && let Some(of_list) = before.attrs.mode_of_list(&attrs, view.level())
                    {
                        *mode = of_list;
                    }
                    changes.extend(before.attrs.limit_without_list(&attrs));
                    before.attrs.name_replaced_values(&mut changes, &attrs, view.level());
                }
                if before.seen != seen {
                    emit(before.seen, write);
                    if is_carried {
                        let behind = view.barriers_concealing(before);
                        emit(before.seen, Action::SameAs { version: seen.version, behind });
                    }
                    let guarded = view.place_of_twin(before, &place).unwrap_or(place.clone());
                    let guard = view.guard_for_save(before.seen, &guarded, !before.attrs.same_access(&attrs));
                    guard.into_iter().for_each(|guard| emit(seen, guard));
                    // What the former owner has changed meanwhile is not for this version.
                    if before.attrs.uid != attrs.uid {
                        emit(seen, Action::ReplaceAttrs(attrs));
                        changes.clear();
                    }
                } else if before.mtime != mtime || face.is_directory() && view.has_unlogged_date(seen.object)
                {
                    changes.push(AttrChange::Mtime(mtime));
                }
                changes
            }
            Before::Unshown(version) => {
                let basis = Seen { version: *version, ..seen };
                let began_at = view.beginning_of_save(basis);
                emit(basis, write);
                if began_at != place {
                    let (moved, pin) = moves_from(began_at);
                    moved.into_iter().chain(pin).for_each(|action| emit(seen, action));
                }
                view.guard_for_save(basis, &place, true).into_iter().for_each(|guard| emit(seen, guard));
                emit(seen, Action::ReplaceAttrs(attrs));
                Vec::new()
            }
        };
        let (basis, is_moved) = match &slot.before {
            Before::New => (seen, false),
            Before::Shown(before) => (before.seen, before.place != place),
            Before::Unshown(version) => {
                let basis = Seen { version: *version, ..seen };
                (basis, view.beginning_of_save(basis) != place)
            }
        };
        if basis != seen && (is_moved || view.branch_of(basis).is_some_and(|it| it.trail.is_some())) {
            emit(seen, Action::SavedAt(place));
        }
        if face.claim == DRAFT && slot.shown_before().is_none_or(|before| before.seen != seen) {
            emit(seen, Action::Claim { apart: face.apart });
        }
        if let Some(layer) =
            face.layer.as_deref().filter(|_| slot.shown_before().is_none_or(|it| it.seen != seen))
        {
            emit(seen, Action::InLayer(*layer));
        }
        if !changes.is_empty() {
            let regranted = slot
                .shown_before()
                .filter(|it| it.attrs != face.attrs && it.attrs.access_hash() != face.attrs.access_hash());
            match regranted {
                Some(before) => {
                    let change = AccessChange::new(&before.attrs, changes, &face.attrs, view.level());
                    emit(seen, Action::SetAccess(change))
                }
                None => emit(seen, Action::SetAttrs(changes)),
            }
        }
        let entrusted = slot.shown_before().filter(|_| view.level() >= Level::ENTRUSTED_VERSIONS);
        entrusted
            .and_then(|before| entrustment(before, &face, view.level()))
            .into_iter()
            .for_each(|it| emit(seen, it));
        (slot, Some(face))
    }

    /// Lets the log decide again what is shown of an object, unless it is still held.
    fn thaw(&mut self, draft: DraftId, id: ObjectId, slots: Vec<(Slot, Option<Face>)>) {
        let mut record = self.view().record(id);
        let held = slots.iter().any(|(slot, _)| slot.hold.is_some());
        let mut sketch = Sketch { draft: Some(draft), ..Sketch::default() };
        for (mut slot, sealed) in slots {
            let found = sealed.as_ref().and_then(|face| self.view().find(record.object.as_ref()?, face.seen));
            if let (Some(found), Some(face)) = (found, &sealed) {
                record.land(found, face.ino);
            }
            // A removed file's number may have gone to another, so it would be revived with a new one.
            let numbered = sealed.as_ref().map(|face| (face.seen.version, face.ino));
            let numbered =
                numbered.or_else(|| Some((slot.shown_before()?.seen.version, self.header.next_ino())));
            if let Some((version, ino)) = numbered {
                record
                    .landed
                    .iter_mut()
                    .filter(|landed| landed.version == version)
                    .for_each(|landed| landed.ino = ino);
            }
            if let Some(face) = sealed {
                slot.now = if slot.hold.is_some() { slot.now } else { Some(face.clone()) };
                slot.before = Before::Shown(Box::new(face));
            }
            slot.vacancies.clear();
            slot.left.clear();
            (slot.former_id, slot.remover) = (None, None);
            slot.in_favour_of.clear();
            sketch.slots.extend(slot.now.is_some().then_some(slot));
        }
        record.sketch = held.then_some(sketch);
        refresh_arrivals(id, &mut record);
        self.store(id, record);
    }
}

/// For a file that has privileges, if its bytes, its mode or those have changed. A new mode repeats the set-id bits.
fn entrustment(before: &Face, now: &Face, level: Level) -> Option<Action> {
    let meant = Some(Privileges::of(&now.attrs)).filter(|it| !it.is_empty() && !now.is_directory())?;
    let is_same = (before.seen, before.attrs.mode) == (now.seen, now.attrs.mode)
        && Privileges::of(&before.attrs) == meant;
    (!is_same).then(|| Action::Entrust(meant.logged_at(level).into()))
}
