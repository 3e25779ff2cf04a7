//! Closing a conflict record.

use hawser_model::SiteId;

use super::Local;
use crate::{ConflictKind, Ino, Note};

impl Local<'_, '_> {
    pub fn dismiss(&mut self, ino: Ino, kind: ConflictKind, site: SiteId) {
        // A directory that is shown only for what is in it has no note until its removal is undone.
        if let (ConflictKind::DirectoryKept, Ok(dir)) = (kind, self.tree.view().directory(ino)) {
            self.keep(&dir);
        }
        let is_meant = |note: &&Note| note.by.site == site && ConflictKind::from(&note.kind) == kind;
        let faces = self.tree.view().thing(ino).map_or(Vec::new(), |thing| thing.faces);
        self.edit(|edit| {
            for face in &faces {
                let Some(meant) = face.notes.iter().find(is_meant) else { continue };
                let slot = edit.slot_of(face);
                // The operation names a site and a second, and closes all that they left.
                edit.face(slot)
                    .notes
                    .retain(|note| (note.by.site, note.by.seconds) != (site, meant.by.seconds));
            }
        });
    }
}
