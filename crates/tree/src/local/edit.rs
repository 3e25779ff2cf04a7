//! The steps from which calls are made, on the faces of the objects that they touch.

use std::collections::BTreeSet;

use hawser_model::{Attrs, Body, Content, Lamport, Name, ObjectId, Op, Place, Seen, Time};
use hawser_rules::{Arrival, Stamp};

use crate::local::sketch::{Before, Hold, Sketch, Slot};
use crate::shown::face::{DRAFT, Face};
use crate::shown::record::Record;
use crate::view::{Directory, Thing};
use crate::{DraftId, Ino, Tree};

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
    /// This file has new content, and no later step of that save is to come.
    pub saved: Option<Ino>,
    /// The draft may not wait.
    pub urgent: bool,
    /// Drafts that must reach the log first. They are sealed only once the call has had its effect,
    /// since sealing can let through changes from other sites, which the caller has not seen.
    pub follows: BTreeSet<DraftId>,
    /// Operations that must reach the log before the draft too, such as those of [`Self::prepare_to_expose`].
    pub first: Vec<Op>,
    /// What the call's new bytes were made from, as far as that is known.
    pub source: Source,
    /// The numbers that have lost their names, unless the call goes on to keep them as conflict copies.
    pub unlinked: Vec<Ino>,
    /// The files that were brought back to a name to be replaced there, each by the number that it had left with.
    pub recalled: Vec<(Ino, Seen)>,
    /// The bytes that the call has kept as conflict copies.
    pub displaced: Vec<Body>,
}

/// What a save was made from. It may replace no other version that its caller has not seen.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Source {
    /// What its process last read or saved under the name.
    #[default]
    Basis,
    /// These bytes, whatever the process has read.
    Patched(Content),
    /// Nothing that is known. Or the file that had the name was moved away to be kept, as a log is when it is rotated.
    Nothing,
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
        let (records, follows, source, unlinked, recalled, displaced) = Default::default();
        Self {
            tree,
            by,
            records,
            vacated: false,
            saved: None,
            urgent: false,
            follows,
            first: Vec::new(),
            source,
            unlinked,
            recalled,
            displaced,
        }
    }

    /// An edit of a whole draft, as its author. There is none if the draft has been sealed.
    pub fn of_draft(tree: &'t mut Tree<'a>, id: DraftId) -> Option<Self> {
        let draft = tree.view().draft(id)?;
        let mut edit = Self::new(tree, draft.uid);
        edit.open(draft.objects[0]);
        Some(edit)
    }

    /// Takes an object into the edit, with all that are in its draft, and returns its slots.
    pub fn open(&mut self, id: ObjectId) -> Vec<SlotRef> {
        let position = |records: &[(ObjectId, Record)]| records.iter().position(|(open, _)| *open == id);
        if position(&self.records).is_none() {
            let view = self.tree.view();
            let mut record = Record::clone(&view.decoded(id));
            let draft = record.draft().and_then(|draft| view.draft(draft));
            if record.sketch.is_none() {
                record.sketch = Some(Sketch::frozen(record.faces(id)));
            }
            let others = draft.into_iter().flat_map(|draft| draft.objects).filter(|other| *other != id);
            self.records.push((id, record));
            self.records.extend(others.map(|other| (other, view.record(other))));
        }
        self.slots_in(position(&self.records).expect("just opened"))
    }

    /// The slots of all that is open.
    pub fn slots(&mut self) -> Vec<SlotRef> {
        (0..self.records.len()).flat_map(|record| self.slots_in(record)).collect()
    }

    pub fn slots_in(&mut self, record: usize) -> Vec<SlotRef> {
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
            let finished = slots.iter().find(|slot| self.slot(**slot).hold.is_none());
            let mtime = finished.map_or(leader.mtime, |slot| self.face(*slot).mtime);
            slots.iter().for_each(|slot| self.face(*slot).mtime = mtime);
            self.respell(&slots[1..], &leader.place.name);
        }
        slots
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

    /// Moves a thing, which stays the same object.
    pub fn move_to(&mut self, slots: &[SlotRef], dir: &Directory, name: &Name) {
        for slot in slots {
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
        if self.face(slot).place == place {
            return;
        }
        let from = self.face(slot).place.parent;
        if from != place.parent {
            let seen = self.slot(slot).shown_before().map(|before| before.seen);
            let left = self.tree.view().barriers_left(seen, from);
            self.slot(slot).left.extend(left);
        }
        let unmoved = self.slot(slot).shown_before().filter(|before| before.place == place);
        let rank = unmoved.map(|it| (it.arrival, it.claim, it.kept));
        let rank = rank.unwrap_or_else(|| (self.arrival(), Lamport(0), None));
        let face = self.face(slot);
        (face.place, (face.arrival, face.claim, face.kept)) = (place, rank);
    }

    /// A draft comes after every entry.
    fn arrival(&mut self) -> Arrival {
        let header = &mut self.tree.header;
        Arrival {
            csn: None,
            lamport: DRAFT,
            origin: header.origin,
            index: header.next_serial(),
            by: self.by,
            yields: false,
        }
    }

    pub fn inode(&mut self, slots: &[SlotRef]) -> Inode {
        let ino = slots.iter().map(|slot| self.face(*slot).ino).min().expect("a thing has a face");
        let hold = slots.iter().find_map(|slot| self.slot(*slot).hold.clone());
        let Face { body, mtime, mut attrs, .. } = self.face(slots[0]).clone();
        slots[1..].iter().for_each(|slot| attrs.merge_xattrs(&self.face(*slot).attrs));
        Inode { ino, body, mtime, attrs, hold }
    }

    /// A thing's inode, as it may go on in `directory` as a version of another object.
    pub fn inode_for_reuse(&mut self, slots: &[SlotRef], directory: ObjectId) -> Inode {
        let mut inode = self.inode(slots);
        inode.hold.iter_mut().for_each(|hold| hold.predecessor = None);
        // What `mktemp` has saved is no version of that object.
        if let Some(hold) = inode.hold.as_mut().filter(|hold| hold.shows_empty_file())
            && inode.body.bytes_apart().is_some()
        {
            (hold.public, hold.public_attrs) = (None, None);
        }
        for slot in slots {
            let (seen, view) = (self.face(*slot).seen, self.tree.view());
            if let Some(found) = view.object(seen.object).and_then(|object| view.find(&object, seen)) {
                inode.attrs = view.attrs_for_reuse(&found.version, inode.attrs, directory);
            }
        }
        inode
    }

    /// Removes a thing from its slots.
    pub fn take(&mut self, slots: &[SlotRef]) -> Inode {
        let (inode, uid) = (self.inode(slots), self.by.uid);
        for slot in slots {
            let slot = self.slot(*slot);
            (slot.now, slot.hold, slot.remover) = (None, None, Some(uid));
        }
        inode
    }

    /// Makes `inode` the next version of each of `slots`.
    pub fn put(&mut self, dir: &Directory, slots: &[SlotRef], inode: &Inode) {
        self.adopt(slots);
        let in_place = slots.iter().any(|slot| self.face(*slot).ino == inode.ino);
        let public = |hold: &Option<Hold>| hold.as_ref().map(|hold| hold.public.clone());
        let publishes_nothing = in_place && public(&inode.hold) == public(&self.inode(slots).hold);
        let is_too_many = |slot: &SlotRef| {
            let earlier = slots.iter().take_while(|earlier| *earlier != slot);
            earlier.filter(|earlier| earlier.record == slot.record).count() >= MAX_MERGED_FORKS
        };
        let staying = Vec::from_iter(slots.iter().copied().filter(|slot| !is_too_many(slot)));
        // Each of merged files gets only what has changed. To be given the others' extended attributes
        // would be logged as setting them, and so undo another site's removal.
        let are_alike =
            staying.len() > 1 && staying.iter().all(|slot| self.face(*slot).attrs.same_access(&inode.attrs));
        let changes = are_alike.then(|| self.inode(&staying).attrs.changes_to(&inode.attrs));
        for slot in slots {
            let mut face = self.face(*slot).clone();
            // An open file can have merged with another site's. Each goes on being to other sites what it was.
            let was_public = public(&self.slot(*slot).hold).unwrap_or(Some((face.body.clone(), face.mtime)));
            if !staying.contains(slot) {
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
            let Inode { body, mtime, mut attrs, mut hold, .. } = inode.clone();
            if let Some(changes) = &changes {
                attrs = face.attrs.clone();
                _ = attrs.apply_all(changes);
            }
            if let Some(hold) = hold.as_mut().filter(|_| publishes_nothing) {
                hold.public = was_public;
            }
            // If a save by replacement is broken off, the name goes back to the one before it, which the log may lack.
            if let Some(hold) =
                hold.as_mut().filter(|hold| hold.public.is_none() && hold.writing.fate.is_half())
                && !in_place
                && self.recalled.is_empty()
                && let Some(last) = self.slot(*slot).public()
                && self.slot(*slot).shown_before().is_none_or(|before| before.body != last.body)
            {
                (hold.public, hold.public_attrs) = (Some((last.body, last.mtime)), Some(last.attrs));
            }
            // Each child that has inherited an open file saves it again, with nothing new.
            let is_repeat =
                face.saved_at == DRAFT && hold.is_some() && (&body, mtime) == (&face.body, face.mtime);
            let author =
                Stamp { seconds: if is_repeat { face.author.seconds } else { self.by.seconds }, ..self.by };
            *self.face(*slot) =
                Face { body, mtime, attrs, author, saved_at: DRAFT, apart: false, layer: None, ..face };
            self.slot(*slot).hold = hold;
        }
        self.claim(dir, slots);
    }

    /// Makes `inode` a new object, or else a version that follows `basis`, which is not shown.
    pub fn add(&mut self, place: Place, inode: Inode, basis: Option<Seen>) -> SlotRef {
        let (version, Inode { ino, body, mtime, attrs, hold }) = (self.tree.header.next_version(), inode);
        let seen = Seen { object: basis.map_or(ObjectId(version), |basis| basis.object), version };
        let before = basis.map_or(Before::New, |basis| Before::Unshown(basis.version));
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
            layer: None,
            saved_at: DRAFT,
            pinned_from,
            body,
            mtime,
            attrs,
            author,
            removed_by,
            notes,
            keepers: Vec::new(),
            kept: None,
        };
        self.open(seen.object);
        let record = self.records.iter().position(|(id, _)| *id == seen.object).expect("just opened");
        self.sketch(record).slots.push(Slot { hold, ..Slot::new(before, face) });
        SlotRef { record, slot: self.sketch(record).slots.len() - 1 }
    }
}
