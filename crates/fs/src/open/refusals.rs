//! What becomes of a file's other writes when one is refused, or when a save fails for a lost lock or a bad disk.
//!
//! **A rewrite that lacks a refused write is never called whole.** Its close fails, and its writes are thrown away with its last
//! descriptor, which leaves the last saved version. If other handles' writes are mixed with it by then, all of it is set aside
//! as a conflict copy. A full disk refuses only writes: see [`room`](crate::open::room).

use std::sync::Arc;

use hawser_file_state::{Event, LAST_CLOSE_WITHIN};
use hawser_model::Level;
use hawser_tree::{Call, is_lock_name};

use crate::error::Cause;
use crate::open::file::{OpenFile, State, Turn, Unsaved};
use crate::open::handles::Handle;
use crate::open::stage::Stage;
use crate::{Errno, FileSystem, HandleId, Result};

impl State {
    /// Whether programs have built on the unsaved writes, which must then not be thrown away.
    pub fn is_built_on(&self) -> bool {
        self.database.is_some() || self.unsaved.as_ref().is_some_and(|unsaved| unsaved.is_mapped)
    }

    /// Fails if writes of `handle` have been thrown away, or if its save would pass off as whole a rewrite that lacks a refused write.
    pub fn check_whole(&self, handle: HandleId, is_sync: bool) -> Result<()> {
        let refusal = self.progress.refusal(handle, is_sync).filter(|_| !self.is_built_on());
        self.abandoned.get(&handle).copied().or(refusal.map(Errno::from_raw_os_error)).map_or(Ok(()), Err)
    }

    /// Fails if a close has only just failed, which may have been its handle's last, and nobody but that `handle` may now save its writes.
    pub fn check_last_close(&self, handle: Option<&Handle>) -> Result<()> {
        let is_own = handle.is_some_and(|it| self.progress.has_written(it.id));
        let failure = self.failed_close.filter(|(at, _)| at.elapsed() < LAST_CLOSE_WITHIN && !is_own);
        failure.filter(|_| self.progress.has_failed_writes()).map_or(Ok(()), |(_, error)| Err(error))
    }
}

impl FileSystem {
    /// Like [`Self::save_if_written`], but not for writes whose program may have been told at its last close that they are lost.
    pub(crate) async fn save_unless_refused(&self, file: &OpenFile, turn: &Turn<'_>) -> Result<()> {
        file.state.lock().await.check_last_close(None)?;
        self.save_if_written(file, turn).await
    }

    /// Throws the unsaved writes away, and returns them.
    pub(crate) fn discard_writes(
        &self,
        file: &OpenFile,
        state: &mut State,
        reason: Errno,
    ) -> Option<Unsaved> {
        if state.unsaved.as_ref().is_some_and(|unsaved| unsaved.is_mapped) {
            self.fail_mappings(file, state, reason);
        }
        let unsaved = state.abandon_writes(reason);
        state.note(Event::Discarded);
        self.refresh(file);
        unsaved
    }

    /// Likewise for writes that were made under a lock which is lost. Their program may have been told that they are committed,
    /// so what it had made of the file becomes a copy. A database that has a journal or a log has had its commits saved.
    pub(crate) fn keep_writes_as_copy(&self, file: &OpenFile, state: &mut State, reason: Errno) {
        let (site, base, item) = (&self.0.site, state.base(), state.item.clone());
        let is_work = state.size() > 0
            && state.database.is_none()
            && !is_lock_name(&item.place.name)
            && !file.is_unlinked(site, state)
            && !self.are_writers_shut_out(file, state)
            && site.view().tree().level() >= Level::UNFINISHED_FILES;
        let pin = site.pin(base);
        let Some(mut unsaved) = self.discard_writes(file, state, reason).filter(|_| is_work) else { return };
        Arc::get_mut(&mut unsaved.stage).into_iter().for_each(Stage::settle);
        // By itself, since the caller may be dropped, and must not wait for room.
        let fs = self.clone();
        tokio::spawn(async move {
            let (site, _pin) = (&fs.0.site, pin);
            let kept = async {
                let built = fs.build_apart(&unsaved, base).await?;
                let (place, attrs, node) = (item.place, item.attrs, site.node());
                let call = Call::KeepCopy { place, content: built.content, attrs, node };
                site.call(unsaved.uid, call).await.map_err(Cause::errno)
            };
            if let Err(error) = kept.await {
                tracing::error!(
                    ino = item.ino.0,
                    "writes under a lost lock could not be kept as a copy: {error}"
                );
            }
        });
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
