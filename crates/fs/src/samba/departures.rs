//! How a client's handle ends.
//!
//! Invariant: only the client's own close finishes what it has written. Samba also closes the files of a client that has gone,
//! the kernel those of a Samba that is killed, and Samba's children all that they have inherited.
//! What was written through a handle that is dropped meets the fate that it would if the node had stopped.

use super::opens::ClientOpen;
use crate::open::handles::Handle;
use crate::{FileSystem, HandleId, Result};

/// How a handle has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Word {
    Closed,
    Dropped,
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
                let at = self.0.site.view().tree().locate(handle.file.ino);
                let half = self.abandon(&handle).await;
                // An unlock may have finished them.
                if half.is_none() && !handle.file.state.lock().await.abandoned.contains_key(&id) {
                    // No program is left to hear of a failure.
                    let _ = self.finish_flags(&samba.open, handle.file.ino).await;
                }
                self.note_dropped(&handle, samba, at, half).await;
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
        let doubt = self.refuse_if_in_doubt(&handle, samba).await;
        self.close_by(Some(thread), id, owner).await.and(doubt)?;
        self.note_finished(samba).await;
        self.finish_attrs(&handle).await
    }

    /// The kernel says that `user` syncs a descriptor. See [`Self::sync_as`].
    pub(crate) async fn sync_descriptor(&self, user: u32, id: HandleId) -> Result<()> {
        let handle = self.0.handles.get(id)?;
        let Some(samba) = &handle.samba else { return self.sync_as(user, id).await };
        let _alone = samba.editing.write().await;
        self.refuse_if_in_doubt(&handle, samba).await?;
        self.sync_as(user, id).await?;
        if handle.file.state.lock().await.progress.unfinished().next().is_none() {
            self.note_finished(samba).await;
        }
        self.finish_attrs(&handle).await
    }

    /// Call it once a client has finished the bytes of `handle`. Saves what its overwrite has done to the file's flags and streams.
    pub(crate) async fn finish_attrs(&self, handle: &Handle) -> Result<()> {
        let Some(samba) = &handle.samba else { return Ok(()) };
        self.finish_flags(&samba.open, handle.file.ino).await?;
        self.finish_streams(&samba.open).await
    }

    /// The kernel says that the last has gone, perhaps before the node has heard that Samba has. See [`Self::release`].
    pub(crate) async fn release_descriptor(&self, id: HandleId) -> Result<()> {
        self.end_descriptor(id, Word::Dropped).await;
        self.release(id).await
    }
}
