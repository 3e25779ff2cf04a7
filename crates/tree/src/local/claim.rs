//! Changing a contested name without disturbing the names of its conflict copies.
//!
//! A call that takes a file away *pins* the copies, by moving them to the names that they are shown with.
//! A save must not: two sites that each hold the name would each move the other's version off it, and
//! leave it empty. So a save *claims* the name. The latest claim holds, and copies keep their derived names.
//!
//! Deleting one side of a conflict also *keeps* the other. Two sites may choose differently, or disagree on which side
//! is the copy, and their deletes must not add up to removing the file.

use std::collections::BTreeSet;

use hawser_model::{Name, ObjectId, Place, Time};

use super::edit::{Edit, SlotRef};
use super::sketch::Slot;
use crate::shown::face::{DRAFT, Face, Kept};
use crate::view::{Directory, Thing};
use crate::{Branch, View};

impl Edit<'_, '_> {
    /// The slots of a thing that is about to leave its name. Unless the copies there were pinned, removing
    /// a file would make its copy appear under its name.
    pub fn slots_to_move(&mut self, dir: &Directory, thing: &Thing) -> Vec<SlotRef> {
        let view = self.tree.view();
        let key = view.key(&thing.leader().place.name).into_owned();
        // A real name of this form may be the reason why a copy of another place has its second choice.
        if let Some(original) = view.original_of(dir, &key) {
            self.pin_copies(dir, &original, |view, copy| {
                view.copy_name(copy.leader(), 0) != copy.name && view.copy_followed_by(dir, copy).is_none()
            });
        }
        self.pin_copies(dir, &key, |_, copy| !copy.is_kept_away);
        self.slots_of(thing)
    }

    /// Notes which files are left of the conflict that `file` is in, now that it is about to be deleted: the original
    /// if this is a copy of one, and otherwise all the copies.
    pub fn keep_other_sides(&mut self, dir: &Directory, file: &Thing) {
        if file.is_directory() {
            return;
        }
        let view = self.tree.view();
        let is_another = |it: &Thing| !it.is_directory() && it.ino() != file.ino();
        let mut others = if file.holds_place { view.copies(dir, &file.name) } else { Vec::new() };
        if let Some(name) = file.original_name() {
            let original = view.thing_named(dir, name).filter(is_another);
            others.extend(original.map_or_else(|| view.copies(dir, name), |original| vec![original]));
        }
        let mut kept = Vec::new();
        for face in others.into_iter().filter(is_another).flat_map(|other| other.faces) {
            let slot = self.slot_of(&face);
            kept.extend(self.slot(slot).shown_before().map(|before| before.seen));
        }
        for face in &file.faces {
            let slot = self.slot_of(face);
            self.slot(slot).in_favour_of = kept.clone();
        }
    }

    /// The slots of a conflict copy that is about to take its name back. Only a pinned one leaves a place.
    pub fn slots_to_return(&mut self, dir: &Directory, copy: &Thing) -> Vec<SlotRef> {
        if copy.holds_place { self.slots_to_move(dir, copy) } else { self.slots_of(copy) }
    }

    /// The slots of a file that is about to be saved. A copy's name comes from its version, so if the file
    /// is a copy it is pinned. So is any copy that [awaits its rank](awaits_rank), which could have as late a claim.
    pub fn slots_to_save(&mut self, dir: &Directory, file: &Thing) -> Vec<SlotRef> {
        let key = self.tree.view().key(&file.leader().place.name).into_owned();
        self.pin_copies(dir, &key, |_, copy| {
            !copy.is_kept_away && (copy.ino() == file.ino() || copy.faces.iter().any(awaits_rank))
        });
        self.slots_of(file)
    }

    fn pin_copies(&mut self, dir: &Directory, key: &[u8], is_meant: impl Fn(&View, &Thing) -> bool) {
        for copy in self.tree.view().things(dir, key) {
            if !copy.holds_place && is_meant(&self.tree.view(), &copy) && self.still_shows(&copy) {
                let slots = self.slots_of(&copy);
                self.pin(&slots, &copy.name);
            }
        }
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

    /// Takes back the pins that were made when a file left `place`, since it has turned out not to leave.
    /// A copy that has been changed, has a copy of its own, or would now merge or get another name, stays pinned.
    pub fn unpin(&mut self, dir: &Directory, place: &Place) {
        let mut copies: Vec<(SlotRef, Face, Face)> = Vec::new();
        for slot in self.slots() {
            let state = self.slot(slot).clone();
            let (Some(before), Some(now)) = (state.shown_before(), &state.now) else { continue };
            let is_pinned =
                now.pinned_from.as_ref() == Some(&before.place.name) && state.vacancies.is_empty();
            if is_pinned && self.wants(before, dir, &place.name) && now.place.parent == before.place.parent {
                copies.push((slot, before.clone(), now.clone()));
            }
        }
        copies.sort_by_key(|(_, before, now)| (now.place.name.clone(), before.precedence()));
        for merged in copies.chunk_by(|a, b| a.2.place.name == b.2.place.name) {
            let (_, before, now) = &merged[0];
            let is_same = (before.seen, &before.attrs) == (now.seen, &now.attrs);
            let view = self.tree.view();
            let is_alone = view.tenants(&dir.members, &view.key(&now.place.name)).len() == merged.len()
                && copies.iter().filter(|(_, other, _)| other.merges_with(before)).count() == merged.len();
            if is_same && is_alone && view.copy_name(before, 0) == now.place.name {
                for (slot, before, _) in merged {
                    self.set_place(*slot, before.place.clone());
                    self.face(*slot).pinned_from = before.pinned_from.clone();
                }
            }
        }
    }

    /// Has the file in `slots`, which has just been saved, hold its name against any others that want it.
    pub fn claim(&mut self, dir: &Directory, slots: &[SlotRef]) {
        let own: Vec<Face> = slots.iter().filter_map(|slot| self.slot(*slot).now.clone()).collect();
        let (view, name) = (self.tree.view(), &own[0].place.name);
        let mut others: BTreeSet<ObjectId> =
            view.tenants(&dir.members, &view.key(name)).iter().map(|tenant| tenant.object).collect();
        let mut rivals = Vec::new();
        for (id, record) in &self.records {
            others.remove(id);
            rivals.extend(record.faces(*id));
        }
        rivals.extend(others.into_iter().flat_map(|id| view.record(id).faces(id)));
        rivals.retain(|face| self.wants(face, dir, name) && !own.contains(face));
        // A missing version that turns up must not take the name from the work that has gone on without it.
        let is_contested = !rivals.is_empty()
            || self.records.iter().any(|(_, record)| record.missing().any(|it| it.place == own[0].place));
        for slot in slots.iter().filter(|_| is_contested) {
            let Some(face) = &mut self.slot(*slot).now else { continue };
            let kept = rivals.iter().filter_map(|rival| rival.kept).filter(|kept| *kept >= Kept::Name);
            face.kept = kept.max().or(face.kept);
            (face.claim, face.apart) = (DRAFT, rivals.iter().any(|rival| rival.merges_with(face)));
        }
    }

    pub fn wants(&self, face: &Face, dir: &Directory, name: &Name) -> bool {
        dir.members.contains(&face.place.parent) && self.tree.header.names.same(&face.place.name, name)
    }
}

impl Slot {
    /// For a save that has lost its name before it is logged. It then ranks as the version that it was made from.
    pub(super) fn give_up_claim(&mut self) {
        let before = self.shown_before().filter(|it| it.claim != DRAFT).map(|it| (it.arrival, it.claim));
        if let (Some((arrival, claim)), Some(now)) = (before, &mut self.now)
            && (now.arrival, now.claim, now.apart) == (arrival, DRAFT, false)
        {
            now.claim = claim;
        }
    }
}

impl View<'_> {
    /// Whether the conflict copy in `slot` would have the same name after being logged with the date `seconds`.
    pub(super) fn is_named_for_good(&self, slot: &Slot, seconds: i64) -> bool {
        slot.shown_before().zip(slot.now.as_ref()).is_some_and(|(before, now)| {
            let goes_on = |it: Branch| {
                (it.head.id, &it.place, it.arrival) == (before.seen.version, &now.place, now.arrival)
                    && it.removal().is_none()
            };
            !awaits_rank(now)
                && self.branch_of(before.seen).is_some_and(goes_on)
                && now.author.time().date() == Time::from_parts(seconds, 0).date()
        })
    }
}

/// Whether sealing is going to decide how it ranks among those that want its place. As a conflict copy it must then be pinned.
///
/// A file that has only been saved where it was must not be. Other sites would see it leave its name before the file that has
/// taken that has landed, or has even been logged.
pub(super) fn awaits_rank(face: &Face) -> bool {
    face.arrival.lamport == DRAFT || is_draft(face) && face.claim == DRAFT
}

/// Whether its label, and so any conflict name that it has, will change when it is sealed.
pub(super) fn is_draft(face: &Face) -> bool {
    face.arrival.lamport == DRAFT || face.saved_at == DRAFT
}
