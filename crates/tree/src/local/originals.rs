//! Ties between a new file that may be a [repeat](super::repeat), and its original.
//!
//! Invariant: whoever deletes an original while being shown its repeat says so, by keeping the repeat.
//!
//! They may have seen two equal files under different names, and meant to leave one. A delete gives way to that choice. So the
//! restored site can take back any repeat whose original has been deleted, and the two deletes never add up to removing both.

use hawser_model::{Action, Level, ObjectId, Op};

use super::renames::Sealed;
use crate::View;
use crate::shown::record::Record;
use crate::storage::{Key, Table};

/// This begins the rows of `Table::Meta` that list each original's repeats.
const ROW: &[u8] = b"repeated by";

fn prefix(original: ObjectId) -> Key {
    Key::new().bytes(ROW).version(original.0)
}

impl Record {
    /// Its row in that list, for as long as it is neither saved again nor deleted.
    pub(crate) fn listing_as_repeat(&self, id: ObjectId) -> Option<Key> {
        let trunk = self.admitted_object()?.trunk();
        let original = trunk.head.repeat_of.as_deref().filter(|_| trunk.removal().is_none())?;
        Some(prefix(*original).version(id.0))
    }
}

impl View<'_> {
    /// What follows a draft's other operations: it names the originals of its new files, and keeps the repeats of those that it deletes.
    pub(super) fn ties_of_repeats(&self, slots: &[&Sealed]) -> Vec<Op> {
        let mut ops = Vec::new();
        for (slot, face) in slots {
            match (face, slot.former_id, slot.shown_before()) {
                (Some(face), Some(original), None) if !face.is_directory() => {
                    let is_noted = self.repeats().iter().any(|it| it.face.seen == face.seen);
                    let tie = Op { seen: face.seen, action: Action::RepeatOf(original) };
                    ops.extend((is_noted && self.level() >= Level::NAMED_ORIGINALS).then_some(tie));
                }
                (None, _, Some(deleted)) if slot.now.is_none() && !slot.absorbed => {
                    ops.extend(self.keeping_repeats_of(deleted.seen.object));
                }
                _ => {}
            }
        }
        ops
    }

    fn keeping_repeats_of(&self, original: ObjectId) -> Vec<Op> {
        let prefix = prefix(original);
        let rows = self.rows.scan(Table::Meta, prefix.as_ref(), prefix.as_ref());
        let repeats = rows.map(|(key, _)| Key::split_object(&key[prefix.as_ref().len()..]).0);
        // One that has been saved again outlives a delete in any case.
        let shown =
            repeats.flat_map(|id| self.record(id).faces(id)).filter(|it| it.seen.version == it.seen.object.0);
        shown.map(|face| Op { seen: face.seen, action: Action::Keep }).collect()
    }
}
