//! Keeping a contested name without moving the copies away from it.
//!
//! A call pins the copies at a place before it changes the holder. Pins are moves, though, and two
//! sites that each hold the name would each move the other's version off it, leaving it empty. So
//! where the name is still filled afterwards, the pins are undone, and a new version there *claims*
//! the name instead. The latest claim holds, and the copies keep their derived names.

use hawser_model::{Lamport, Name, ObjectId, Place};

use crate::face::Face;
use crate::record::Record;
use crate::sketch::Slot;
use crate::{Ino, Tree};

/// Later than any entry, until it is sealed.
pub(super) const DRAFT: Lamport = Lamport(u64::MAX);

impl Tree<'_> {
    /// Trades a draft's pins for claims, if that leaves every name as it is shown.
    pub(super) fn claim_instead_of_pinning(&mut self, pinned: &[(ObjectId, Record)]) {
        let rules = self.header.names;
        let slots = || pinned.iter().flat_map(|(_, record)| &record.sketch).flat_map(|sketch| &sketch.slots);
        if !slots().any(|slot| pinned_at(slot).is_some()) {
            return;
        }
        let view = self.view();
        let directory = |place: &Place| view.directory_of(place.parent).map(|dir| dir.ino);
        let same = |a: &Place, b: &Place| rules.same(&a.name, &b.name) && directory(a) == directory(b);
        let is_filled = |place: &Place| slots().flat_map(|slot| &slot.now).any(|now| same(&now.place, place));
        let copies_at = |place: &Place| -> Vec<&Face> {
            let left = slots().filter(|slot| pinned_at(slot).is_some_and(|left| same(left, place)));
            left.flat_map(|slot| &slot.now).collect()
        };

        let mut claimed = pinned.to_vec();
        for slot in claimed.iter_mut().flat_map(|(_, record)| &mut record.sketch).flat_map(|s| &mut s.slots) {
            let unpins = pinned_at(slot).is_some_and(is_filled);
            let rivals = saved(slot).map_or(Vec::new(), |face| copies_at(&face.place));
            match (slot.shown_before().cloned(), &mut slot.now) {
                (Some(Face { place, arrival, pinned_from, claim, .. }), Some(now)) if unpins => {
                    *now = Face { place, arrival, pinned_from, claim, ..now.clone() };
                }
                (_, Some(now)) if !rivals.is_empty() => {
                    now.claim = DRAFT;
                    now.apart |= rivals.iter().any(|rival| rival.merges_with(now));
                }
                _ => {}
            }
        }
        let inodes: Vec<Ino> = slots().filter_map(|slot| Some(slot.now.as_ref()?.ino)).collect();
        let names = self.names_of(&inodes);
        claimed.into_iter().for_each(|(id, record)| self.store(id, record));
        // A change of access can make the holder merge with a copy, or a copy lose the name that it was given.
        if self.names_of(&inodes) != names {
            pinned.iter().for_each(|(id, record)| self.store(*id, record.clone()));
        }
    }

    fn names_of(&self, inodes: &[Ino]) -> Vec<Option<Name>> {
        inodes.iter().map(|ino| self.view().thing(*ino).ok().map(|thing| thing.name)).collect()
    }
}

/// The face, if the draft has given it a new version.
fn saved(slot: &Slot) -> Option<&Face> {
    slot.now.as_ref().filter(|now| slot.shown_before().is_none_or(|before| before.seen != now.seen))
}

/// The place that it had, if all that the draft has done to it is to pin it.
fn pinned_at(slot: &Slot) -> Option<&Place> {
    let (before, now) = (slot.shown_before()?, slot.now.as_ref()?);
    let pinned = now.pinned_from.as_ref() == Some(&before.place.name)
        && now.place.parent == before.place.parent
        && now.place.name != before.place.name;
    (pinned && now.seen == before.seen && slot.vacancies.is_empty()).then_some(&before.place)
}
