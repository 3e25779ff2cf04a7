//! Entries that wait for a lock.
//!
//! A change to a locked file is as a rule admitted, and only that file is [frozen](crate::shown::frozen). In a git directory,
//! a marked folder or a shapefile the other changes would then show ahead of it. So there the entry is held, and with it all that follow.

use std::collections::VecDeque;

use hawser_model::{EntryRef, Level, Place};

use super::watch::Blocker;
use super::{HeldEntry, Step};
use crate::local::layers::may_be_part_of_layer;
use crate::{Ino, Tree, View};

impl View<'_> {
    /// The locked file that a held entry was found to wait for.
    pub fn lock_awaited_by(&self, entry: EntryRef) -> Option<Ino> {
        let lock = |blocker| if let Blocker::Lock(ino) = blocker { Some(ino) } else { None };
        self.held_entry(entry)?.blockers.into_iter().find_map(lock)
    }

    /// Those of the files that other sites' changes are kept from, which some held entry waits for.
    pub fn locks_awaited(&self) -> impl Iterator<Item = Ino> {
        self.kept_files().into_iter().filter(|ino| self.watchers_of(Blocker::Lock(*ino)).is_some())
    }

    /// A lock that would freeze a part of what an entry does in such a unit.
    pub(super) fn lock_in_way_of(&self, held: &HeldEntry) -> Option<Ino> {
        if !self.keeps_any() || held.after.units.is_empty() || self.level() < Level::WAITS_FOR_LOCKS {
            return None;
        }
        let is_in_unit = |place: &Place| may_be_part_of_layer(&place.name) || self.lies_in_unit(place.parent);
        let lock_over = |place: &Place| self.lock_over(place).filter(|_| is_in_unit(place));
        Step::lasting(&held.steps).into_iter().find_map(|step| {
            let record = self.decoded(step.seen().object);
            let shown = record.shown().iter().map(|face| &face.place);
            step.places().chain(shown).find_map(lock_over)
        })
    }
}

impl Tree<'_> {
    /// Call it when other sites' changes may be no longer kept from a file. That can be after the command has admitted its entries.
    pub(crate) fn wake_for_lock(&mut self, ino: Ino) {
        self.put_off(VecDeque::from_iter(self.view().watchers_of(Blocker::Lock(ino))));
    }
}
