//! Telling a barrier that stands again from the one that fell.
//!
//! Kari opens her folder, and Ola, at sea, moves `bid` out of it. His move says that he knew of the barrier which `bid` had relied on, as
//! it must, or nothing could ever leave a folder that has been opened. Meanwhile she closes hers again, and writes `bid/prices`.
//!
//! So whoever takes a barrier away from a directory logs a *lapse* on it. **Beneath a lapse, a barrier that stands counts twice:** as itself,
//! and as a [renewal](Barrier::Renewed) that is numbered by the latest lapse. Kari's save finds that `bid` does not rely on that yet, and
//! [guards](super::guard) it anew. Ola has not passed it. A directory that is moved takes along the lapses that it was beneath.

use hawser_model::{Action, Barrier, Barriers, Lapses, Level, ObjectId, Passage, Place, add_lapses};

use crate::View;
use crate::shown::face::{DRAFT, Face};

impl View<'_> {
    /// Those of a directory and of all above it.
    fn lapses_above(&self, directory: ObjectId) -> Lapses {
        let mut lapses = Lapses::new();
        add_lapses(&mut lapses, self.lineage(directory).into_iter().flat_map(|(_, it)| it.guarding.lapses));
        lapses
    }

    /// Some barriers that are `standing` above what is in `directory`, with their renewals.
    pub(crate) fn renewed(&self, standing: Barriers, directory: ObjectId) -> Barriers {
        if standing.is_empty() {
            standing
        } else {
            Barrier::with_renewals(standing, &self.lapses_above(directory))
        }
    }

    /// For a move that has `left` those barriers.
    pub(crate) fn passage_of(&self, left: &Barriers, from: &Place, to: &Place) -> Passage {
        if from.parent == to.parent {
            return Passage::default();
        }
        let mut entered = self.barriers(to.parent);
        if !entered.is_empty() {
            let mut lapses = self.lapses_above(to.parent);
            add_lapses(&mut lapses, self.lapses_taken_along(left, from));
            entered = Barrier::with_renewals(entered, &lapses);
        }
        Passage { left: left.clone(), entered }
    }

    fn lapses_taken_along(&self, left: &Barriers, from: &Place) -> Lapses {
        let mut lapses = if left.is_empty() { Lapses::new() } else { self.lapses_above(from.parent) };
        lapses.retain(|barrier, _| left.contains(barrier));
        lapses
    }

    /// What is to be logged, if anything, of a directory that was `before` and is `now`, and has `left` those barriers on the way.
    pub(crate) fn lapse(&self, before: &Face, now: &Face, left: &Barriers) -> Option<Action> {
        let is_moved = before.place.parent != now.place.parent;
        let may_lose = now.is_directory() && (is_moved || before.attrs.loses_barrier(&now.attrs));
        if !may_lose || now.seen.object == ObjectId::ROOT || self.level() < Level::LAPSES {
            return None;
        }
        let [was_behind, is_behind] = [before, now].map(|face| {
            Barriers::from_iter(self.barriers(face.place.parent).into_iter().chain(face.attrs.barrier()))
        });
        let mut lapses = if is_moved { self.lapses_taken_along(left, &before.place) } else { Lapses::new() };
        if !lapses.is_empty() {
            let there = self.lapses_above(now.place.parent);
            lapses.retain(|barrier, at| there.get(barrier) < Some(&*at));
        }
        lapses.extend(was_behind.difference(&is_behind).map(|barrier| (*barrier, DRAFT)));
        (!lapses.is_empty()).then_some(Action::Lapse(lapses))
    }
}
