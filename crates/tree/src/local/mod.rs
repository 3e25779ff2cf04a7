//! Local calls.
//!
//! Each is checked against what is shown ([`namespace`], [`save`]), made as an [`edit`] to faces,
//! and joins a [`draft`], which [`seal`] later turns into operations.

mod claim;
mod defer;
mod dismiss;
mod draft;
mod edit;
mod import;
mod life;
mod namespace;
mod plan;
mod replace;
mod save;
mod seal;

use std::collections::BTreeSet;

use hawser_model::{Op, Seen};

pub(crate) use draft::Draft;
pub use import::{Imported, Shipment};
pub use plan::Plan;

use crate::{Call, CallError, DraftId, Ino, Item, Save, Tree};

/// Where sealed drafts go.
pub trait Journal {
    /// Logs `ops` as this site's next entry, and has `tree` show their result.
    fn append(&mut self, tree: &mut Tree, uid: u32, ops: Vec<Op>);
}

/// One call under way.
struct Local<'t, 'a> {
    tree: &'t mut Tree<'a>,
    journal: &'t mut dyn Journal,
    uid: u32,
    /// See [`edit::Edit::follows`].
    follows: BTreeSet<DraftId>,
}

impl Tree<'_> {
    /// Makes a call for the user `uid`, and returns what it made, saved, moved or changed.
    pub fn call(
        &mut self,
        uid: u32,
        call: &Call,
        journal: &mut dyn Journal,
    ) -> Result<Option<Item>, CallError> {
        let ino = Local { tree: self, journal, uid, follows: BTreeSet::new() }.dispatch(call)?;
        // Sealing may have let another site's delete through, which leaves nothing to return, or an equal
        // file with an older number. The caller needs its own, which alone is sure to end its hold.
        Ok(ino.and_then(|ino| Some(Item { ino, ..self.view().stat(ino).ok()? })))
    }
}

impl Local<'_, '_> {
    fn dispatch(&mut self, call: &Call) -> Result<Option<Ino>, CallError> {
        let current = |basis: &Option<Seen>| basis.map(|basis| self.tree.view().reissued(basis));
        match call {
            Call::Create { at, body, attrs, held_by, basis } => {
                self.create(at, body, attrs, *held_by, current(basis)).map(Some)
            }
            Call::Save(save) => self.save(&Save { basis: current(&save.basis), ..save.clone() }).map(Some),
            Call::Release { ino, node } => {
                self.release(*ino, *node);
                Ok(None)
            }
            Call::Unlink(at) => self.unlink(at).map(|()| None),
            Call::RemoveDir(at) => self.remove_dir(at).map(|()| None),
            Call::Rename { from, to, mode, basis } => self.rename(from, to, *mode, current(basis)).map(Some),
            Call::SetAttrs { ino, changes, atime } => {
                self.set_attrs(*ino, changes, *atime).map(|()| Some(*ino))
            }
            Call::Dismiss { ino, kind, site } => {
                self.dismiss(*ino, *kind, *site);
                Ok(None)
            }
        }
    }

    /// Runs `change` as one edit, and hands the result to its draft.
    fn edit<R>(&mut self, change: impl FnOnce(&mut edit::Edit) -> R) -> R {
        let mut edit = edit::Edit::new(self.tree, self.uid);
        edit.follows = std::mem::take(&mut self.follows);
        let result = change(&mut edit);
        edit.finish(self.journal);
        result
    }
}
