//! Equal files that show as one while a program writes them, and whose directories part.
//!
//! A save to merged files goes to each, under one hold, but later saves reach only what shows as the handle's file. One
//! that had parted from it would be released half-written. So it stays beside that file until their draft is sealed.

use hawser_model::ObjectId;

use crate::face::Face;
use crate::sketch::{Before, Slot};
use crate::{Tree, View};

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
