//! How a client's handle ends.
//!
//! Invariant: only the client's own close finishes what it has written. Samba also closes the files of a client that has gone,
//! the kernel those of a Samba that is killed, and Samba's children all that they have inherited.
//! What was written through a handle that is dropped meets the fate that it would if the node had stopped.

use hawser_model::Content;

use super::opens::ClientOpen;
use crate::open::file::State;
use crate::open::handles::Handle;
use crate::open::progress::Change;
use crate::open::save::Occasion;
use crate::{Errno, FileSystem, HandleId, Result};

/// How a handle has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Word {
    Closed,
    Dropped,
}

/// What a handle had made of a file when that was set aside.
#[derive(Clone, Copy)]
pub(super) struct Half {
    pub content: Content,
    /// It had emptied the file first.
    pub began_afresh: bool,
}

impl FileSystem {
    /// Only the first word counts.
    pub(super) async fn end_open(&self, open: &ClientOpen, word: Word) {
        let descriptors = open.descriptors.lock().clone();
        for id in descriptors {
            self.end_descriptor(id, word).await;
        }
    }

    async fn end_descriptor(&self, id: HandleId, word: Word) {
        let Ok(handle) = self.0.handles.get(id) else { return };
        let Some(samba) = &handle.samba else { return };
        let end = async || {
            if word == Word::Dropped && handle.may_have_written() {
                let _breaking_off = self.0.attempts.breaking_off.read().await;
                let half = self.break_off(&handle).await;
                self.note_dropped(&handle, samba, half).await;
            }
            word
        };
        samba.word.get_or_init(end).await;
    }

    /// The kernel says that `thread` closes a descriptor. See [`Self::close_by`].
    pub(crate) async fn close_descriptor(&self, thread: u32, id: HandleId, owner: u64) -> Result<()> {
        let handle = self.0.handles.get(id)?;
        let Some(samba) = &handle.samba else { return self.close_by(Some(thread), id, owner).await };
        if samba.word.get() != Some(&Word::Closed) || thread != samba.open.by.id {
            return Ok(());
        }
        self.refuse_if_in_doubt(&handle, samba).await;
        self.close_by(Some(thread), id, owner).await?;
        self.note_finished(samba).await;
        Ok(())
    }

    /// The kernel says that the last has gone, perhaps before the node has heard that Samba has. See [`Self::release`].
    pub(crate) async fn release_descriptor(&self, id: HandleId) -> Result<()> {
        self.end_descriptor(id, Word::Dropped).await;
        self.release(id).await
    }

    /// The program has gone without closing `handle`. Returns the half of a save that this sets aside, if any.
    async fn break_off(&self, handle: &Handle) -> Option<Half> {
        let (file, id) = (&handle.file, handle.id);
        if !file.state.lock().await.progress.has_changed(id) {
            return None;
        }
        let (turn, mut state) = (self.turn_to_save(file).await, file.state.lock().await);
        if !self.leaves_half(handle, &state) {
            return None;
        }
        state.progress.set_half_way(id, true);
        let has_only_grown = state.progress.change() == Change::Grown;
        let began_afresh = state.progress.began_afresh(id);
        drop(state);
        tracing::warn!(ino = file.ino.0, "a client of Samba's has left a file half written");
        let is_saved = self.save(file, &turn, Occasion::Unasked).await.is_ok();
        if !is_saved || !has_only_grown {
            file.state.lock().await.abandoned.entry(id).or_insert(Errno::IO);
        }
        if has_only_grown {
            self.mark_unfinished(handle.uid, file, true).await;
            // Or its going would take the mark away again.
            file.state.lock().await.progress.forget(id);
        }
        let content = file.state.lock().await.base();
        self.let_go(handle, &turn).await;
        is_saved.then_some(Half { content, began_afresh })
    }

    fn leaves_half(&self, handle: &Handle, state: &State) -> bool {
        let (progress, id) = (&state.progress, handle.id);
        let is_partner =
            |it: &Handle| it.file.ino == handle.file.ino && it.may_write() && it.process != handle.process;
        // Those who share a file of records have built on one another's, which must not be taken from under them.
        let is_shared = progress.shares_records(id)
            || !progress.began_afresh(id) && !self.0.handles.those(is_partner).is_empty();
        progress.unfinished().any(|writer| writer == id)
            && (progress.is_half_way(id) || progress.began_afresh(id))
            && (state.size() > 0 || state.is_emptied())
            && state.database.is_none()
            && !is_shared
            && !handle.file.is_unlinked(&self.0.site, state)
    }
}
