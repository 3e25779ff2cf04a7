//! What a call must mind when it changes extended attributes: their bound, and the copies that conflicts have left among them.

use hawser_model::{Attrs, holds_values};
use hawser_rules::{Note, NoteKind};

use super::edit::Edit;
use super::namespace::require;
use crate::CallError;
use crate::view::Thing;

/// Of one thing's extended attributes, with their names. The copies that other sites' values become do not count.
const MAX_XATTR_BYTES: usize = 128 * 1024;

/// For those of a new thing.
pub(super) fn check_attrs(attrs: &Attrs) -> Result<(), CallError> {
    require(attrs.is_valid(), CallError::Invalid)?;
    check_growth(&Attrs::default(), attrs)
}

/// Sites that add attributes at the same time can pass the bound, and must be able to get back under it.
pub fn check_growth(before: &Attrs, after: &Attrs) -> Result<(), CallError> {
    // A call that adds a copy has all of them counted, or a program could name its attributes so and have no bound.
    let adds_copy = after.xattr_copies().any(|(name, value)| before.xattrs.get(name) != Some(value));
    let counted = |attrs: &Attrs| {
        let copies = attrs.xattr_copies().filter(|_| !adds_copy);
        attrs.xattr_bytes() - copies.map(|(name, value)| name.len() + value.len()).sum::<usize>()
    };
    require(counted(after) <= MAX_XATTR_BYTES.max(counted(before)), CallError::AttrsTooLarge)
}

impl Edit<'_, '_> {
    /// Where a face of a merged thing has a value that shows as a copy, stores it under the copy's name, if either name `is_meant`.
    /// Otherwise that copy would go with the next change of its attribute, and could not be removed by itself.
    /// No face gets another's value, since the rules would take that for a new one, and let it undo another site's change.
    pub(super) fn store_copies(&mut self, thing: &Thing, is_meant: impl Fn(&[u8]) -> bool) {
        if thing.face_with_other_value().is_none() {
            return;
        }
        let shown = thing.attrs();
        let only = |name: &Vec<u8>, value: &Vec<u8>| {
            let mut attrs = Attrs::default();
            attrs.xattrs.insert(name.clone(), value.clone());
            attrs
        };
        for slot in self.slots_of(thing) {
            let own = self.face(slot).attrs.clone();
            for (name, value) in own.xattrs.iter().filter(|(name, _)| holds_values(name)) {
                let Some(holder) = shown.xattrs.get(name).filter(|it| *it != value) else { continue };
                let mut both = only(name, holder);
                both.merge_xattrs(&only(name, value));
                let Some((copy, _)) = both.xattrs.iter().find(|(other, _)| *other != name) else { continue };
                if is_meant(name) || is_meant(copy) {
                    self.slot(slot).keep_attrs_of_public_bytes();
                    let attrs = &mut self.face(slot).attrs;
                    attrs.xattrs.remove(name);
                    attrs.xattrs.insert(copy.clone(), value.clone());
                }
            }
        }
    }

    /// To remove the last copy settles the conflict.
    pub(super) fn close_records_of_values(&mut self, thing: &Thing) {
        for face in thing.faces.iter().filter(|face| !face.notes.is_empty()) {
            // Records of one site and second can only be closed together.
            let is_needed = |note: &Note| {
                let mut others = face.notes.iter().filter(|other| other.kind != NoteKind::ValueMetValue);
                others.any(|other| (other.by.site, other.by.seconds) == (note.by.site, note.by.seconds))
            };
            let slot = self.slot_of(face);
            self.face(slot).notes.retain(is_needed);
        }
    }
}
