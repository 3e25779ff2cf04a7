//! Equal files that show as one while a program writes them, and whose directories part.
//!
//! A save to merged files goes to each, under one hold, but later saves reach only what shows as the handle's file. One
//! that had parted from it would be released half-written. So it stays beside that file until their draft is sealed.

use hawser_model::{ObjectId, Place};

use crate::local::sketch::{Before, Slot};
use crate::shown::face::Face;
use crate::{Branch, Tree, View};

impl Tree<'_> {
    /// For the end of a command.
    pub(crate) fn keep_held_files_merged(&mut self) {
        if !self.touched.has_changed_directories() || View::new(self.txn.below()).header.shared_places == 0 {
            return;
        }
        for id in self.view().all_drafts().into_iter().flat_map(|(_, draft)| draft.objects) {
            let mut record = self.view().record(id);
            for slot in record.sketch.iter_mut().flat_map(|sketch| &mut sketch.slots) {
                let (Some(parent), Some(now)) = (self.directory_to_stay_in(slot), &mut slot.now) else {
                    continue;
                };
                // That is no move of its own, so sealing must find none.
                if let Before::Shown(before) = &mut slot.before
                    && before.place == now.place
                {
                    before.place.parent = parent;
                }
                now.place.parent = parent;
            }
            self.store(id, record);
        }
    }

    /// The directory of the file that a slot is being written with, if this command has parted the two.
    fn directory_to_stay_in(&self, slot: &Slot) -> Option<ObjectId> {
        let (hold, now, view) = (slot.hold.as_ref()?, slot.now.as_ref()?, self.view());
        let merged = View::new(self.txn.below()).thing(now.ino).ok()?.faces;
        let is_written = |face: &&Face| hold.holders.iter().any(|(_, ino)| *ino == face.ino);
        let written = merged.iter().filter(is_written).min_by_key(|face| face.ino)?;
        let has_stayed = |was: &Face| {
            let is = view.record(was.seen.object).faces(was.seen.object);
            is.iter().any(|is| (is.ino, &is.place) == (was.ino, &was.place))
        };
        let own = merged.iter().find(|face| face.ino == now.ino)?;
        let has_parted = !view.directory_of(written.place.parent)?.members.contains(&now.place.parent);
        (has_parted && has_stayed(written) && has_stayed(own)).then_some(written.place.parent)
    }
}

impl View<'_> {
    /// Where the log has a file that was `before` at `place` only to stay beside another, if it is no less private there.
    /// Its save must be guarded there, or the guard would bring it to the other's directory for good.
    pub(super) fn place_of_twin(&self, before: &Face, place: &Place) -> Option<Place> {
        let Branch { place: own, arrival, .. } = self.admitted_branch_of(before.seen)?;
        let has_stayed = (arrival.lamport, arrival.origin) == (before.arrival.lamport, before.arrival.origin);
        let is_twin = has_stayed && before.place == *place && own.parent != place.parent;
        (is_twin && self.barriers(place.parent).is_subset(&self.barriers(own.parent))).then_some(own)
    }
}
