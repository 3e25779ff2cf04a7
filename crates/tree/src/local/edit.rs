//! The steps from which calls are made, on the faces of the objects that they touch.

use std::collections::BTreeSet;

use hawser_model::{Attrs, Body, Lamport, Name, ObjectId, Place, Seen, Time};

use super::claim::DRAFT;
use crate::face::Face;
use crate::object::{Arrival, Stamp};
use crate::record::Record;
use crate::sketch::{Before, Hold, Sketch, Slot, Vacancy};
use crate::view::{Directory, Thing};
use crate::{DraftId, Ino, Tree};

/// The most names that a file may leave before its draft is sealed.
const MAX_VACANCIES: usize = 4;

/// The most forks of one file that stay merged through a save. Each forks again when two sites save at
/// once, and merges again if they saved the same bytes, so without a bound their number would multiply.
const MAX_MERGED_FORKS: usize = 4;

/// One call's changes. Until they are finished, the tree still shows what it did before the call.
pub(super) struct Edit<'t, 'a> {
    pub tree: &'t mut Tree<'a>,
    pub by: Stamp,
    pub records: Vec<(ObjectId, Record)>,
    /// A name was vacated, so the draft waits for it to be refilled.
    pub vacated: bool,
    /// The draft may not wait.
    pub urgent: bool,
    /// Drafts that must reach the log first. They are sealed only once the call has had its effect,
    /// since sealing can let through changes from other sites, which the caller has not seen.
    pub follows: BTreeSet<DraftId>,
}

/// A slot of one of an edit's records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SlotRef {
    record: usize,
    slot: usize,
}

/// What POSIX calls an inode: all that goes with a file when it is renamed over another.
/// The object that it is renamed over keeps its identity, and so its history at other sites.
#[derive(Clone)]
pub(super) struct Inode {
    pub ino: Ino,
    pub body: Body,
    pub mtime: Time,
    pub attrs: Attrs,
    pub hold: Option<Hold>,
}

impl<'t, 'a> Edit<'t, 'a> {
    pub fn new(tree: &'t mut Tree<'a>, uid: u32) -> Self {
        let by = Stamp { site: tree.header.origin.site, uid, seconds: tree.now.parts().0 };
        Self { tree, by, records: Vec::new(), vacated: false, urgent: false, follows: BTreeSet::new() }
    }

    /// Takes an object into the edit, and returns its slots.
    pub fn open(&mut self, id: ObjectId) -> Vec<SlotRef> {
        let record = self.records.iter().position(|(open, _)| *open == id).unwrap_or_else(|| {
            let mut record = self.tree.view().record(id);
            if record.sketch.is_none() {
                record.sketch = Some(Sketch::frozen(record.faces(id)));
            }
            self.records.push((id, record));
            self.records.len() - 1
        });
        (0..self.sketch(record).slots.len()).map(|slot| SlotRef { record, slot }).collect()
    }

    fn sketch(&mut self, record: usize) -> &mut Sketch {
        self.records[record].1.sketch.as_mut().expect("an open record has a sketch")
    }

    pub fn record(&mut self, slot: SlotRef) -> &mut Record {
        &mut self.records[slot.record].1
    }

    pub fn slot(&mut self, slot: SlotRef) -> &mut Slot {
        &mut self.sketch(slot.record).slots[slot.slot]
    }

    pub fn face(&mut self, slot: SlotRef) -> &mut Face {
        self.slot(slot).now.as_mut().expect("only a slot that is shown is edited")
    }

    /// The slot that shows `face`. Ask before inode numbers have changed hands.
    pub fn slot_of(&mut self, face: &Face) -> SlotRef {
        // Other calls check cycles and emptiness against the log, so a directory never stays a draft.
        self.urgent |= face.is_directory();
        let mut slots = self.open(face.seen.object).into_iter();
        slots
            .find(|slot| self.slot(*slot).now.as_ref().is_some_and(|now| now.ino == face.ino))
            .expect("it is shown")
    }

    /// The slots of a thing that is about to change.
    pub fn slots_of(&mut self, thing: &Thing) -> Vec<SlotRef> {
        let slots: Vec<SlotRef> = thing.faces.iter().map(|face| self.slot_of(face)).collect();
        // A change can reorder merged files, so first make it immaterial which of them leads.
        if !thing.is_directory() {
            let leader = self.face(slots[0]).clone();
            for slot in &slots[1..] {
                let face = self.face(*slot);
                (face.mtime, face.attrs) = (leader.mtime, leader.attrs.clone());
            }
            self.respell(&slots[1..], &leader.place.name);
        }
        slots
    }

    /// Like [`Self::slots_of`], but first fixes every conflict name that the change could disturb.
    /// Otherwise removing a file would make its copy appear under its name.
    pub fn pin_around(&mut self, dir: &Directory, thing: &Thing) -> Vec<SlotRef> {
        let view = self.tree.view();
        let key = view.key(&thing.leader().place.name).into_owned();
        // A real name of this form may be the reason why a copy of another place has its second choice.
        let keys = view.original_of(dir, &key).into_iter().chain([key]);
        let copies: Vec<Thing> = keys.flat_map(|key| view.things(dir, &key).into_iter().skip(1)).collect();
        for copy in copies {
            if self.still_shows(&copy) {
                let slots = self.slots_of(&copy);
                self.pin(&slots, &copy.name);
            }
        }
        self.slots_of(thing)
    }

    /// Whether a thing has not been removed or replaced by this very call.
    pub fn still_shows(&mut self, thing: &Thing) -> bool {
        thing.faces.iter().all(|face| {
            let is_it = |now: &Face| (now.ino, now.seen) == (face.ino, face.seen);
            self.open(face.seen.object)
                .into_iter()
                .any(|slot| self.slot(slot).now.as_ref().is_some_and(is_it))
        })
    }

    pub fn pin(&mut self, slots: &[SlotRef], name: &Name) {
        for slot in slots {
            let face = self.face(*slot);
            if face.place.name != *name {
                face.pinned_from = Some(face.place.name.clone());
            }
        }
        self.respell(slots, name);
    }

    /// Moves a thing, which stays the same object.
    pub fn move_to(&mut self, slots: &[SlotRef], dir: &Directory, name: &Name) {
        for slot in slots {
            self.take_up(*slot);
            // Within a merged directory a thing stays in its own member, in case they part again.
            let parent = self.face(*slot).place.parent;
            let parent = if dir.members.contains(&parent) { parent } else { dir.members[0] };
            self.set_place(*slot, Place { parent, name: name.clone() });
            self.face(*slot).pinned_from = None;
        }
    }

    /// Spells a thing's name differently, which matters only in a fleet that ignores case.
    pub fn respell(&mut self, slots: &[SlotRef], name: &Name) {
        for slot in slots {
            let parent = self.face(*slot).place.parent;
            self.set_place(*slot, Place { parent, name: name.clone() });
        }
    }

    pub fn set_place(&mut self, slot: SlotRef, place: Place) {
        let moves = self.face(slot).place != place;
        if let Some(unmoved) = self.slot(slot).shown_before().filter(|before| before.place == place) {
            let Face { arrival, claim, .. } = *unmoved;
            let face = self.face(slot);
            (face.arrival, face.claim) = (arrival, if moves { claim } else { face.claim });
        } else if moves {
            (self.face(slot).arrival, self.face(slot).claim) = (self.arrival(), Lamport(0));
        }
        self.face(slot).place = place;
    }

    /// A draft comes after every entry.
    pub fn arrival(&mut self) -> Arrival {
        let header = &mut self.tree.header;
        Arrival { csn: None, lamport: DRAFT, origin: header.origin, index: header.next_serial(), by: self.by }
    }

    /// Remembers that a file is leaving its name, in case this is the start of a save by replacement.
    pub fn vacate(&mut self, slots: &[SlotRef]) {
        for slot in slots {
            let vacancy = Vacancy { uid: self.by.uid, face: self.face(*slot).clone() };
            let slot = self.slot(*slot);
            if slot.before != Before::New && !vacancy.face.is_directory() {
                slot.vacancies.push(vacancy);
                self.urgent |= slot.vacancies.len() > MAX_VACANCIES;
                self.vacated = true;
            }
        }
    }

    pub fn inode(&mut self, slots: &[SlotRef]) -> Inode {
        let ino = slots.iter().map(|slot| self.face(*slot).ino).min().expect("a thing has a face");
        let hold = slots.iter().find_map(|slot| self.slot(*slot).hold.clone());
        let Face { body, mtime, attrs, .. } = self.face(slots[0]).clone();
        Inode { ino, body, mtime, attrs, hold }
    }

    /// Removes a thing from its slots.
    pub fn take(&mut self, slots: &[SlotRef]) -> Inode {
        let inode = self.inode(slots);
        for slot in slots {
            let slot = self.slot(*slot);
            (slot.now, slot.hold) = (None, None);
        }
        inode
    }

    /// Makes `inode` the next version of each of `slots`.
    pub fn put(&mut self, slots: &[SlotRef], inode: &Inode) {
        let in_place = slots.iter().any(|slot| self.face(*slot).ino == inode.ino);
        for (rank, slot) in slots.iter().enumerate() {
            self.take_up(*slot);
            let mut face = self.face(*slot).clone();
            let siblings = slots[..rank].iter().filter(|earlier| earlier.record == slot.record);
            if siblings.count() >= MAX_MERGED_FORKS {
                if self.take(&[*slot]).ino == inode.ino {
                    self.face(slots[0]).ino = inode.ino;
                }
                self.slot(*slot).absorbed = true;
                continue;
            }
            // A draft's version goes on through saves, but whoever saw it has not seen another inode.
            let before = self.slot(*slot).before.clone();
            if before != Before::New && !in_place
                || matches!(before, Before::Shown(sealed) if sealed.seen == face.seen)
            {
                face.seen.version = self.tree.header.next_version();
            }
            // Merged files may part again, so each keeps a number; the least is the one shown.
            if !in_place {
                face.ino = if *slot == slots[0] { inode.ino } else { self.tree.header.next_ino() };
            }
            let Inode { body, mtime, attrs, hold, .. } = inode.clone();
            *self.face(*slot) =
                Face { body, mtime, attrs, author: self.by, saved_at: DRAFT, apart: false, ..face };
            self.slot(*slot).hold = hold;
        }
    }

    /// Makes `inode` a new object.
    pub fn create(&mut self, place: Place, inode: Inode) -> SlotRef {
        let object = ObjectId(self.tree.header.next_version());
        self.add(Seen { object, version: object.0 }, Before::New, place, inode)
    }

    /// Makes `inode` a version that follows `basis`, which is not shown.
    pub fn continue_from(&mut self, basis: Seen, place: Place, inode: Inode) {
        let version = self.tree.header.next_version();
        self.add(Seen { version, ..basis }, Before::Unshown(basis.version), place, inode);
    }

    fn add(
        &mut self,
        seen: Seen,
        before: Before,
        place: Place,
        Inode { ino, body, mtime, attrs, hold }: Inode,
    ) -> SlotRef {
        self.urgent |= body.is_directory();
        let (line, arrival, author) = (seen.version, self.arrival(), self.by);
        let (pinned_from, removed_by, notes) = (None, None, Vec::new());
        let face = Face {
            seen,
            line,
            ino,
            place,
            arrival,
            claim: Lamport(0),
            apart: false,
            saved_at: DRAFT,
            pinned_from,
            body,
            mtime,
            attrs,
            author,
            removed_by,
            notes,
        };
        self.open(seen.object);
        let record = self.records.iter().position(|(id, _)| *id == seen.object).expect("just opened");
        self.sketch(record).slots.push(Slot { hold, ..Slot::new(before, face) });
        SlotRef { record, slot: self.sketch(record).slots.len() - 1 }
    }
}
