//! A save may get another id while it is held, and those who made it have seen it all the same.
//!
//! Two saves in one draft share an id. If the draft is sealed between the second's close and its release, the first keeps that id.

use hawser_model::{Body, Seen};
use hawser_tree::Ino;

use crate::FileSystem;
use crate::editors::{Address, Editor};

/// A save, as its editors were noted to have seen it.
pub(crate) struct HeldSave {
    pub editors: Vec<Editor>,
    pub name: Address,
    pub seen: Seen,
    pub body: Body,
}

impl FileSystem {
    /// Call it once the hold has ended.
    pub(crate) fn note_final_version(&self, file: Ino, HeldSave { editors, name, seen, body }: HeldSave) {
        let Ok(now) = self.0.site.view().stat(file) else { return };
        let is_own = now.seen.object == seen.object && now.seen.version.origin == seen.version.origin;
        if now.seen == seen || !is_own || now.body != body {
            return;
        }
        let mut table = self.0.editors.lock();
        editors.into_iter().for_each(|editor| table.renumbered(editor, name, seen, now.seen));
    }
}
