//! Turning a draft into one entry.
//!
//! Unless another site has changed one of its objects meanwhile, this changes nothing that is shown:
//! the operations, put through the rules, give the faces that the draft already had.

use hawser_model::{Action, AttrChange, Lamport, ObjectId, Op, Place, Seen};

use super::claim::DRAFT;
use super::edit::Edit;
use super::{Draft, Journal};
use crate::face::Face;
use crate::sketch::{Before, Sketch, Slot};
use crate::tree::refresh_arrivals;
use crate::view::Thing;
use crate::{DraftId, Note, Tree};

impl Tree<'_> {
    /// Seals a draft that has been open for a while, unless it has joined another.
    ///
    /// Other sites' entries may have made conflict copies of its files meanwhile. Those are pinned,
    /// because a copy's name comes from its entry, and so would change under the user's eyes.
    pub(super) fn seal(&mut self, id: DraftId, journal: &mut dyn Journal) {
        let view = self.view();
        let Some(draft) = view.draft(id) else { return };
        let slots = draft.objects.iter().flat_map(|object| view.record(*object).sketch).flat_map(|s| s.slots);
        let faces = slots.filter(Slot::is_ripe).filter_map(|slot| slot.public());
        let renamed = faces.filter(|face| face.arrival.lamport == DRAFT || face.saved_at == DRAFT);
        let things = renamed.filter_map(|face| view.thing(face.ino).ok());
        let copies: Vec<Thing> = things.filter(|thing| !thing.holds_place).collect();
        if copies.is_empty() {
            return self.seal_as_it_is(id, journal);
        }
        let mut edit = Edit::new(self, draft.uid);
        edit.urgent = true;
        for copy in copies {
            let slots = edit.slots_of(&copy);
            edit.pin(&slots, &copy.name);
        }
        edit.finish(journal);
    }

    pub(super) fn seal_as_it_is(&mut self, id: DraftId, journal: &mut dyn Journal) {
        let draft = self.take_draft(id);
        let (mut ops, mut sealed) = (Vec::new(), Vec::new());
        for object in draft.objects {
            let mut slots = self.view().record(object).sketch.expect("a draft's objects have sketches").slots;
            // A fork begins at its sibling's place, so it must come before any move of that sibling.
            slots.sort_by_key(|slot| !matches!(slot.before, Before::Unshown(_)));
            let slots: Vec<_> = slots.into_iter().map(|slot| self.describe(slot, &mut ops)).collect();
            sealed.push((object, slots));
        }
        if !ops.is_empty() {
            journal.append(self, draft.uid, ops);
        }
        let still_held =
            sealed.into_iter().filter_map(|(object, slots)| self.thaw(id, object, slots).then_some(object));
        let objects: Vec<ObjectId> = still_held.collect();
        if !objects.is_empty() {
            self.put_draft(id, &Draft { objects, uid: draft.uid, timer: None });
        }
    }

    /// Adds the operations for one slot, and returns it with the face that they give it.
    fn describe(&mut self, mut slot: Slot, ops: &mut Vec<Op>) -> (Slot, Option<Face>) {
        let Some(mut face) = slot.public() else {
            let delete = |before: &Face| Op {
                seen: before.seen,
                action: if slot.absorbed {
                    Action::Absorb
                } else {
                    Action::Delete { from: before.place.clone() }
                },
            };
            ops.extend(slot.shown_before().map(delete));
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
                face.apart = before.apart;
                face.claim = if face.place == before.place { before.claim } else { Lamport(0) };
            }
            _ if held => face.seen.version = self.header.next_version(),
            _ => {}
        }

        let Face { seen, place, body, mtime, attrs, .. } = face.clone();
        let write = Action::Write { version: seen.version, body: body.clone(), mtime };
        let mut emit = |seen: Seen, action: Action| ops.push(Op { seen, action });
        let move_from = |from| Action::Move { from, to: place.clone(), pin: face.pinned_from.is_some() };
        let changes = match &slot.before {
            Before::New => {
                // A copy is made where it wanted to be and then pinned, so that it has its conflict record.
                let wanted = face.pinned_from.clone().map(|name| Place { name, ..place.clone() });
                let first = Seen { version: seen.object.0, ..seen };
                emit(
                    first,
                    Action::Create { place: wanted.clone().unwrap_or(place.clone()), body, mtime, attrs },
                );
                wanted.into_iter().for_each(|wanted| emit(first, move_from(wanted)));
                // See `Edit::take_up`.
                if seen != first {
                    emit(first, write);
                }
                Vec::new()
            }
            Before::Shown(before) => {
                for Note { by, .. } in before.notes.iter().filter(|note| !face.notes.contains(note)) {
                    emit(before.seen, Action::Close { site: by.site, seconds: by.seconds });
                }
                // The move comes first, so that it takes along a newer version that has yet to land.
                if before.place != place || before.removed_by != face.removed_by {
                    emit(before.seen, move_from(before.place.clone()));
                }
                let mut changes = before.attrs.changes_to(&attrs);
                if before.seen != seen {
                    emit(before.seen, write);
                } else if before.mtime != mtime {
                    changes.push(AttrChange::Mtime(mtime));
                }
                changes
            }
            Before::Unshown(version) => {
                let (view, basis) = (self.view(), Seen { version: *version, ..seen });
                let (began_at, began_with) = view.beginning_of_save(basis);
                emit(basis, write);
                if began_at != place {
                    emit(seen, move_from(began_at));
                }
                began_with.changes_to(&attrs)
            }
        };
        if face.claim == DRAFT && slot.shown_before().is_none_or(|before| before.seen != seen) {
            emit(seen, Action::Claim { apart: face.apart });
        }
        if !changes.is_empty() {
            emit(seen, Action::SetAttrs(changes));
        }
        (slot, Some(face))
    }

    /// Lets the log decide again what is shown of an object. Returns whether it is still held instead.
    fn thaw(&mut self, draft: DraftId, id: ObjectId, slots: Vec<(Slot, Option<Face>)>) -> bool {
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
            sketch.slots.extend(slot.now.is_some().then_some(slot));
        }
        let shown = sketch.slots.iter().filter_map(|slot| slot.now.clone()).collect();
        record.sketch = held.then_some(sketch);
        record.hold_back(shown);
        refresh_arrivals(id, &mut record);
        self.store(id, record);
        held
    }
}
