//! What becomes of a file's other writes when one is refused, or when a save fails for a lost lock or a bad disk.
//!
//! **A rewrite that lacks a refused write is never called whole.** Its close fails, and its writes are thrown away with its last
//! descriptor, which leaves the last saved version. If other handles' writes are mixed with it by then, all of it is set aside
//! as a conflict copy. A full disk refuses only writes: see [`room`](crate::open::room).

use std::sync::Arc;

use crate::open::file::{OpenFile, State};
use crate::open::handles::Handle;
use crate::open::save::{Occasion, Turn};
use crate::{Errno, FileSystem, HandleId, Result};

impl State {
    /// Whether programs have built on the unsaved writes, which must then not be thrown away.
    pub fn is_built_on(&self) -> bool {
        self.database.is_some() || self.unsaved.as_ref().is_some_and(|unsaved| unsaved.is_mapped)
    }

    /// Fails if a save for `handle` would pass off as whole a rewrite that lacks a refused write.
    pub fn check_whole(&self, handle: HandleId, occasion: Occasion) -> Result<()> {
        let is_pending = self.unsaved.is_some() || !self.holders.is_empty();
        let refusal = self.progress.refusal(handle, occasion == Occasion::Sync);
        refusal.filter(|_| is_pending && !self.is_built_on()).map_or(Ok(()), Err)
    }

    /// A program has been told that its save failed. If that was its last close, nothing may now make the save.
    pub fn note_refused_close(&mut self, handle: HandleId, error: Errno) {
        self.refused_close = Some((handle, error));
        self.unsaved.iter_mut().for_each(|unsaved| unsaved.refused = Some(error));
    }

    /// Why the release of `handle` must save nothing: its last close has failed.
    pub fn refusal_of(&self, handle: HandleId) -> Option<Errno> {
        self.refused_close.filter(|(of, _)| *of == handle && !self.is_built_on()).map(|(_, error)| error)
    }
}

impl FileSystem {
    /// Whether a close has failed, and its program is not seen to have the file open still.
    pub(crate) async fn may_have_refused_last_close(&self, state: &State) -> bool {
        match state.refused_close.filter(|_| !state.is_built_on()).map(|(id, _)| self.0.handles.get(id)) {
            Some(Ok(handle)) => self.is_still_open_in_opener(&handle).await != Some(true),
            Some(Err(_)) => true,
            None => false,
        }
    }

    /// Like [`Self::save_if_written`], but for writes whose program may have been told at its last close that they are lost.
    pub(crate) async fn save_unless_refused(&self, file: &OpenFile, turn: &Turn<'_>) -> Result<()> {
        let state = file.state.lock().await;
        if let Some((_, error)) = state.refused_close
            && self.may_have_refused_last_close(&state).await
        {
            return Err(error);
        }
        drop(state);
        self.save_if_written(file, turn).await
    }

    /// `handle` is being released. If it leaves half a rewrite that others have written into, it becomes the only
    /// holder of all that, so that nobody else's close can finish it. Returns whether it has.
    pub(crate) async fn take_over_broken_rewrite(&self, handle: &Handle, turn: &Turn<'_>) -> bool {
        let (file, id) = (&handle.file, handle.id);
        let mut state = file.state.lock().await;
        let failure = state.abandoned.get(&id).copied().or(state.refusal_of(id));
        let Some(error) = failure.or(state.check_whole(id, Occasion::Close).err()) else { return false };
        if state.is_built_on()
            || !state.progress.is_rewriting(id)
            || state.unfinished_writers().all(|it| it != id)
        {
            return false;
        }
        if state.unsaved.as_ref().is_some_and(|it| it.writers.contains_key(&id) && it.writers.len() > 1) {
            drop(state);
            let saved = self.save_if_written(file, turn).await;
            state = file.state.lock().await;
            if let Err(error) = saved {
                self.discard_writes(file, &mut state, error);
            }
        }
        if !state.holders.contains(&id) || state.holders == [id] {
            return false;
        }
        // Their offsets are not those of the version that gets the name back.
        let others = Vec::from_iter(state.unfinished_writers().filter(|other| *other != id));
        state.abandoned.extend(others.into_iter().map(|other| (other, error)));
        for other in std::mem::replace(&mut state.holders, vec![id]) {
            if other != id && state.unsaved.as_ref().is_none_or(|it| !it.writers.contains_key(&other)) {
                state.progress.forget(other);
            }
        }
        true
    }

    /// `handle` is being released. If it was the last to have a part in the unsaved writes, their save has failed.
    pub(crate) fn leave_unsaved_writes(&self, handle: &Handle, state: &mut State) {
        let is_unlinked = handle.file.is_unlinked(&self.0.site, state);
        let Some(unsaved) = &mut state.unsaved else { return };
        if unsaved.writers.remove(&handle.id).is_none() || is_unlinked {
            return;
        }
        if unsaved.is_mapped {
            // The kernel writes pages back through any one handle, whoever else has mapped them.
            self.mappers_of(&handle.file)
                .iter()
                .for_each(|other| _ = unsaved.writers.entry(other.id).or_default());
        }
        if unsaved.writers.is_empty() {
            let reason = unsaved.refused.unwrap_or(Errno::IO);
            self.discard_writes(&handle.file, state, reason);
        }
    }

    /// Throws the unsaved writes away.
    pub(crate) fn discard_writes(&self, file: &OpenFile, state: &mut State, reason: Errno) {
        if state.unsaved.as_ref().is_some_and(|unsaved| unsaved.is_mapped) {
            self.fail_mappings(file, state, reason);
        }
        state.abandon_writes(reason);
        self.refresh(file);
    }

    /// Pages of a mapping are lost. The kernel does not say whose they were, so all who may have written them are told.
    pub(crate) fn fail_mappings(&self, file: &OpenFile, state: &mut State, reason: Errno) {
        state.abandoned.extend(self.mappers_of(file).iter().map(|handle| (handle.id, reason)));
    }

    /// The handles through which the file may be mapped for writing.
    pub(crate) fn mappers_of(&self, file: &OpenFile) -> Vec<Arc<Handle>> {
        self.0.handles.those(|handle| handle.file.ino == file.ino && handle.could_be_mapped())
    }
}
