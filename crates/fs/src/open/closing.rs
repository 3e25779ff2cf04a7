//! Syncing, closing and releasing a handle. A sync or close that succeeds has saved what was written through it.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use hawser_site::Family;
use tokio::sync::MutexGuard;

use crate::callers::inquiry::Inquiry;
use crate::open::file::State;
use crate::open::handles::Handle;
use crate::open::save::{Occasion, Turn};
use crate::{FileSystem, HandleId, Result};

/// How long a close waits to learn which descriptors a process has.
pub(crate) const DESCRIPTORS_KNOWN_WITHIN: Duration = Duration::from_secs(1);

impl FileSystem {
    /// `fsync`: saves the file, and lets other sites see it unless another program is half-way through writing it.
    pub async fn sync(&self, handle: HandleId) -> Result<()> {
        let handle = self.0.handles.get(handle)?;
        let state = handle.file.state.lock().await;
        let is_own = |writer| {
            handle.process.is_some()
                && self
                    .0
                    .handles
                    .get(writer)
                    .is_ok_and(|it| (it.process, it.uid) == (handle.process, handle.uid))
        };
        // In `job >file; sync file` the job's release may still be on its way.
        let may_follow_last_close = !handle.has_part_in(&state)
            && state.database.is_none()
            && state
                .unfinished_writers()
                .any(|writer| !state.progress.is_half_way(writer) && !is_own(writer));
        drop(state);
        if may_follow_last_close {
            handle.file.outwait_release().await;
        }
        self.sync_in_turn(&handle, &self.turn_to_save(&handle.file).await).await
    }

    /// Like [`Self::sync`], for a `user` who need not be the one that opened the file.
    pub(crate) async fn sync_as(&self, user: u32, id: HandleId) -> Result<()> {
        let handle = self.0.handles.get(id)?;
        let state = handle.file.state.lock().await;
        let part = self.committed_part(&handle, user, &state).filter(|_| !state.abandoned.contains_key(&id));
        drop(state);
        let Some(part) = part else { return self.sync(id).await };
        let turn = self.turn_to_save(&handle.file).await;
        for own in part {
            self.sync_through(&own, &turn, false).await?;
        }
        self.save_unless_refused(&handle.file, &turn).await
    }

    pub(crate) async fn sync_in_turn(&self, handle: &Handle, turn: &Turn<'_>) -> Result<()> {
        self.sync_through(handle, turn, true).await
    }

    /// Finishes what was written through `handle`, and with `for_program` through its program's other opens too.
    async fn sync_through(&self, handle: &Handle, turn: &Turn<'_>, for_program: bool) -> Result<()> {
        let file = &handle.file;
        self.discard_unlocked_writes(file, turn).await;
        let state = file.state.lock().await;
        if let Some(error) = state.abandoned.get(&handle.id) {
            return Err(*error);
        }
        state.check_whole(handle.id, Occasion::Sync)?;
        drop(state);
        let is_whole = for_program && self.syncs_for_all(handle, turn).await;
        let mut state = file.state.lock().await;
        if !is_whole && !handle.has_part_in(&state) {
            drop(state);
            return self.save_unless_refused(file, turn).await;
        }
        if !is_whole {
            self.save_part(handle, state, turn, false).await?;
            self.stop_holding(handle, file.state.lock().await, turn, false).await;
            return Ok(());
        }
        let occasion = if self.role_of(&state.item).stays_here { Occasion::Close } else { Occasion::Sync };
        let was_half = state.is_held_as_half();
        self.note_word(handle, &mut state);
        drop(state);
        self.save(file, turn, occasion).await?;
        if was_half {
            self.resume(handle, turn, occasion).await?;
        }
        // Its writes may have been saved before the loss, to a log that others have recovered and removed since.
        let database = file.state.lock().await.database;
        database.map_or(Ok(()), |database| self.check_locks_of(handle.writer(), Some(database)))
    }

    /// One descriptor of the handle is closed, by the process that locks as `owner`. Saves the file
    /// if it was written through this handle, but keeps it from other sites until the release.
    pub async fn close(&self, handle: HandleId, owner: u64) -> Result<()> {
        self.close_by(None, handle, owner).await
    }

    /// Like [`Self::close`], for a `thread` that waits for the answer. If it [means](crate::open::duplicates) the close, no release is needed.
    pub(crate) async fn close_by(&self, thread: Option<u32>, handle: HandleId, owner: u64) -> Result<()> {
        let handle = self.0.handles.get(handle)?;
        // Samba's children close all that they have inherited, which says nothing of the client.
        if handle.of_samba().zip(thread).is_none_or(|((client, _), thread)| client.has_thread(thread)) {
            self.close_document(&handle);
        }
        handle.closed_since_lock.store(true, Ordering::Relaxed);
        thread.into_iter().for_each(|thread| handle.file.note_other_call(thread));
        let saved = self.save_writes_of(&handle, thread).await;
        self.end_rereading(&handle).await;
        if saved.is_ok() && handle.has_written.load(Ordering::Relaxed) {
            self.note_log_at_close(&handle).await;
        }
        let locked = handle.file.lock_owners.lock().remove(&(Family::Posix, owner)).is_some();
        if locked {
            let saved = saved.and(self.hand_over_database(&handle.file).await);
            saved.and(self.save_and_unlock(&handle, Family::Posix, owner, 0..=u64::MAX).await)
        } else {
            saved
        }
    }

    /// The last descriptor and mapping of the handle are gone. Pages of a mapping may have been
    /// written since the last close, so this saves too, though no program hears the result.
    pub async fn release(&self, handle: HandleId) -> Result<()> {
        let handle = self.0.handles.remove(handle)?;
        let file = &handle.file;
        if handle.has_written.load(Ordering::Relaxed) {
            self.0.writers.lock().closed(file.ino, self.0.site.stopwatch());
        }
        if handle.may_have_written() {
            self.outwait_overdraft(file).await;
        }
        let _releasing = file.releasing.read().await;
        let refusal =
            if handle.may_have_written() { file.state.lock().await.refusal_of(handle.id) } else { None };
        let saved =
            if let Some(error) = refusal { Err(error) } else { self.save_writes_of(&handle, None).await };
        if let Err(error) = saved {
            tracing::warn!(
                ino = file.ino.0,
                "a file was closed, and its last writes could not be saved: {error}"
            );
        }
        // Writes that are still staged must be thrown away before their claim goes.
        let _claim = handle.claim.lock().take().filter(|_| saved.is_err());
        self.close_document(&handle);
        self.let_go_of_name(&handle).await;
        if handle.may_have_written() {
            let turn = file.turn.lock().await;
            if !self.let_go_with_database(&handle, &turn).await {
                self.let_go(&handle, &turn).await;
            }
            file.state.lock().await.refused_close.take_if(|(refused, _)| *refused == handle.id);
        }
        self.unlock_all(&handle).await;
        handle.pages_were_dropped(&mut *file.state.lock().await);
        self.end_overwrite(file).await;
        saved
    }

    /// Already at the close, since the client may open the name again before the release arrives.
    fn close_document(&self, handle: &Handle) {
        handle.of_samba().inspect(|(client, _)| self.0.documents.lock().closed(*client, handle.id));
    }

    /// A reader's close neither saves nor waits for a save.
    async fn save_writes_of(&self, handle: &Handle, closer: Option<u32>) -> Result<()> {
        if !handle.may_have_written() {
            return Ok(());
        }
        let turn = self.turn_to_save(&handle.file).await;
        let mut state = handle.file.state.lock().await;
        let is_whole = state.check_whole(handle.id, Occasion::Close);
        if let Some(error) = state.abandoned.get(&handle.id).copied().or(is_whole.err()) {
            if state.progress.has_changed(handle.id) {
                state.note_refused_close(handle.id, error);
            }
            return Err(error);
        }
        // A shell begins `command > file` by emptying the file, duplicating the descriptor and closing the first.
        let is_output_to_come =
            state.is_emptied() && self.is_still_open_in_opener(handle).await != Some(false);
        let is_meant = self.means_close(handle, &mut state, closer).await;
        let has_staged = handle.has_staged(&state);
        if has_staged {
            state.progress.note_close(Instant::now());
        }
        let saved = if is_output_to_come {
            let was_half = state.holders.contains(&handle.id) && state.is_held_as_half();
            drop(state);
            match (has_staged, was_half) {
                (true, _) => self.save(&handle.file, &turn, Occasion::Unasked).await,
                (false, true) => self.resume(handle, &turn, Occasion::Unasked).await,
                (false, false) => Ok(()),
            }
        } else {
            self.save_part(handle, state, &turn, is_meant).await
        };
        match saved {
            Err(error) if has_staged => handle.file.state.lock().await.note_refused_close(handle.id, error),
            Ok(()) if is_meant => {
                handle.file.state.lock().await.progress.note_meant_close(handle.id, Instant::now())
            }
            _ => {}
        }
        saved
    }

    /// Saves what was written through `handle`. The file stays held.
    async fn save_part(
        &self,
        handle: &Handle,
        mut state: MutexGuard<'_, State>,
        turn: &Turn<'_>,
        is_meant: bool,
    ) -> Result<()> {
        let (has_staged, told) = (handle.has_staged(&state), state.progress.told);
        let holds = state.holders.contains(&handle.id) && state.database.is_none();
        let was_half = holds && state.is_held_as_half();
        let is_news =
            told.is_unasked || told.fate.is_half() && (is_meant || state.progress.is_half_way(handle.id));
        self.note_word(handle, &mut state);
        if has_staged {
            drop(state);
            self.save(&handle.file, turn, Occasion::Close).await?;
        } else if holds && is_news {
            // The bytes are durable already, but only now are they a save.
            state.progress.closed_at = Some(Instant::now());
            drop(state);
            self.show_instead(&handle.file, turn, None, true).await?;
        } else {
            drop(state);
        }
        if was_half { self.resume(handle, turn, Occasion::Close).await } else { Ok(()) }
    }

    /// The kernel does not say whether a close is the last, and `/proc` does not tell every node.
    pub(crate) async fn is_still_open_in_opener(&self, handle: &Handle) -> Option<bool> {
        let Some(&device) = self.0.device.get() else { return Some(false) };
        let (shared, pid, inode) = (self.0.clone(), handle.process?.pid(), handle.file.ino.0);
        let look =
            hawser_site::blocking(move || shared.inquire(Inquiry::FamilyHasOpen { pid, device, inode }));
        tokio::time::timeout(DESCRIPTORS_KNOWN_WITHIN, look).await.ok()?
    }
}
