//! Which entry last changed each attribute of an object.
//!
//! Attributes carry no timestamp, so once the log is truncated nothing else says which of two states has changed one.
//! If this site has `plan` as 0600 and the fleet as 0644, and the last `chmod` here is an entry that the fleet lacks,
//! it is [repeated](crate::local::regrant). The notes are this site's own: one for each field, until the object is forgotten.

use hawser_model::{Added, AttrChange, Entry, Lamport, ObjectId, Origin, ValueChange, ValueId};
use serde::{Deserialize, Serialize};

use crate::storage::{Key, Table, load};
use crate::{Tree, View};

/// A program may make up names of extended attributes without end. Beyond this, the oldest of those is forgotten.
const MAX_FIELDS: usize = 256;
/// To forget that a value was replaced costs at most a needless copy of it.
const MAX_REPLACED: usize = 16;

/// The last change to one field.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AttrEdit {
    /// Without the value of an extended attribute.
    pub field: AttrChange,
    pub origin: Origin,
    pub lamport: Lamport,
    pub author: u32,
    /// The values of an extended attribute that this and the changes before it ended, each with its entry.
    #[serde(with = "Added::<5117>")]
    pub replaced: Vec<(ValueId, Origin, Lamport)>,
}

/// Times are left out, since every `rsync` and `touch` would cost a row.
fn field_of(change: &AttrChange) -> Option<AttrChange> {
    match change {
        AttrChange::Mtime(_) => None,
        AttrChange::LimitMode(mode) | AttrChange::ModeOfList { meant: mode, .. } => {
            Some(AttrChange::Mode(*mode))
        }
        AttrChange::ModeFrom(change) => Some(AttrChange::Mode(change.meant)),
        other => {
            Some(other.xattr().map_or_else(
                || other.clone(),
                |(name, _)| AttrChange::Xattr { name: name.into(), value: None },
            ))
        }
    }
}

impl View<'_> {
    pub(crate) fn attr_edits(&self, object: ObjectId) -> Vec<AttrEdit> {
        load(self.rows, Table::EditedAttrs, Key::of(object)).unwrap_or_default()
    }
}

impl Tree<'_> {
    /// Notes the attributes that `entry` changes. Call it when the entry is first held.
    pub fn note_attr_edits(&mut self, entry: &Entry) {
        let (origin, lamport, author) = (entry.id.origin, entry.lamport, entry.uid);
        for op in &entry.ops {
            let fields =
                Vec::from_iter(op.action.attr_changes().iter().filter_map(|it| Some((field_of(it)?, it))));
            if fields.is_empty() {
                continue;
            }
            let mut edits = self.view().attr_edits(op.seen.object);
            let is_changed =
                |edit: &mut AttrEdit| fields.iter().any(|(it, _)| it.is_of_same_field(&edit.field));
            let earlier = Vec::from_iter(edits.extract_if(.., is_changed));
            for (field, change) in fields {
                let last = earlier.iter().find(|edit| field.is_of_same_field(&edit.field));
                let mut replaced = last.map_or(Vec::new(), |edit| edit.replaced.clone());
                if let AttrChange::Value(ValueChange { seen: Some(seen), .. }) = change {
                    replaced.push((*seen, origin, lamport));
                    replaced.drain(..replaced.len().saturating_sub(MAX_REPLACED));
                }
                edits.push(AttrEdit { field, origin, lamport, author, replaced });
            }
            let excess = edits.len().saturating_sub(MAX_FIELDS);
            let is_xattr = |edit: &mut AttrEdit| matches!(edit.field, AttrChange::Xattr { .. });
            edits.extract_if(.., is_xattr).take(excess).for_each(drop);
            self.txn.put(Table::EditedAttrs, Key::of(op.seen.object), &edits);
        }
    }

    pub(crate) fn forget_attr_edits(&mut self, object: ObjectId) {
        if self.rows().get(Table::EditedAttrs, Key::of(object).as_ref()).is_some() {
            self.txn.delete(Table::EditedAttrs, Key::of(object));
        }
    }
}
