//! The calls that a quota can refuse: those that make a file longer, and moves into a folder.
//!
//! No close or `fsync` is among them, so what a program has been allowed to write is saved.

use std::sync::Arc;

use hawser_site::Growing;
use hawser_tree::{At, RenameMode};

use crate::error::Cause;
use crate::open::file::{OpenFile, State};
use crate::open::handles::Handle;
use crate::{Edit, FileSystem, Result};

impl Growing for OpenFile {
    fn size_at_rest(&self) -> Option<u64> {
        self.state.try_lock().ok().map(|state| state.size())
    }
}

impl FileSystem {
    pub(crate) async fn admit_edit(&self, handle: &Handle, state: &mut State, edit: &Edit) -> Result<()> {
        let (site, size) = (&self.0.site, edit.reach(state.size()));
        // A file may always be written again at the size that it had, also if its truncation has been saved.
        if size <= state.size().max(state.base().size).max(state.size_at_open)
            || !state.shown
            || !site.may_have_quotas()
        {
            return Ok(());
        }
        let open = Arc::downgrade(&handle.file);
        let admitted = site.admit_growth(&state.item, size, open).await.map_err(Cause::errno);
        if let (Err(error), Edit::Grow(_)) = (admitted, edit) {
            state.note_refusal(handle.id, edit, error);
        }
        admitted
    }

    pub(crate) async fn admit_rename(&self, from: &At, to: &At, mode: RenameMode) -> Result<()> {
        if from.dir == to.dir || !self.0.site.may_have_quotas() {
            return Ok(());
        }
        for (from, to) in [(from, to)].into_iter().chain((mode == RenameMode::Exchange).then_some((to, from)))
        {
            if let (Some(moved), replaced) = (self.item_at(from), self.item_at(to)) {
                let admitted = self.0.site.admit_move(&moved, (from.dir, to.dir), replaced.as_ref()).await;
                admitted.map_err(Cause::errno)?;
            }
        }
        Ok(())
    }
}
