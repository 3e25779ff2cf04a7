//! Saves that only keep somebody else's bytes.
//!
//! To keep a side of a conflict is to save it again with its bytes and its time, perhaps as a version of the other side.
//! Whoever does that has written none of it, and the entry says who has.
//!
//! Invariant: a version's writer follows from the log alone, so every site names the same, whatever it has forgotten.

use std::collections::HashMap;

use hawser_model::{Action, Level, Op, Seen};
use hawser_rules::Stamp;

use super::renames::Sealed;
use super::sketch::Before;
use crate::View;
use crate::shown::face::Face;

impl View<'_> {
    /// What follows a draft's other operations, for each save with the bytes and the time that one of its files had before.
    pub(super) fn credits(&self, slots: &[&Sealed]) -> Vec<Op> {
        let before = slots.iter().filter_map(|(slot, _)| slot.shown_before());
        let before = HashMap::<_, _>::from_iter(before.map(|face| ((&face.body, face.mtime), face)));
        let credit = |(slot, face): &&Sealed| {
            let is_save = |face: &&Face| {
                slot.before != Before::New && slot.shown_before().is_none_or(|it| it.seen != face.seen)
            };
            let face = face.as_ref().filter(is_save)?;
            self.credit(face.seen, self.named_writer(before.get(&(&face.body, face.mtime))?))
        };
        slots.iter().filter_map(credit).collect()
    }

    /// What says that the new version `seen` has the bytes of `writer`.
    pub(crate) fn credit(&self, seen: Seen, Stamp { site, uid, seconds }: Stamp) -> Option<Op> {
        let action = Action::WrittenBy { site, uid, seconds };
        (self.level() >= Level::NAMED_WRITERS).then_some(Op { seen, action })
    }

    /// Who wrote a face's bytes, as the log has it.
    pub(crate) fn named_writer(&self, face: &Face) -> Stamp {
        let found = self.object(face.seen.object).and_then(|object| self.find(&object, face.seen));
        found.map_or(face.author, |it| it.version.writer())
    }
}
