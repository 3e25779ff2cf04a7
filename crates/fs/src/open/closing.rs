//! Turns `fsync`, `close` and the kernel's release into events. A sync or close that succeeds has saved what was written through it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use hawser_file_state::Event;
use hawser_model::Content;
use hawser_site::Family;

use crate::callers::inquiry::DESCRIPTORS_KNOWN_WITHIN;
use crate::open::file::{OpenFile, State, Turn};
use crate::open::handles::Handle;
use crate::{FileSystem, HandleId, Result};

impl Handle {
    /// The event for a close of one of its descriptors, or for the save before an unlock.
    pub fn closing(&self, state: &State) -> Event {
        Event::Close { handle: self.id, can_map: self.could_be_mapped(), is_empty: state.size() == 0 }
    }
}

impl FileSystem {
    /// `fsync`: saves the file, and lets other sites see it unless another program is half-way through writing it.
    pub async fn sync(&self, handle: HandleId) -> Result<()> {
        self.sync_as(self.0.handles.get(handle)?.writer().uid, handle).await
    }

    /// Like [`Self::sync`], for a `user` who need not be the one that opened the file.
    pub(crate) async fn sync_as(&self, user: u32, handle: HandleId) -> Result<()> {
        let handle = self.0.handles.get(handle)?;
        let state = handle.file.state.lock().await;
        let is_own =
            |it: &Handle| handle.process.is_some() && (it.process, it.uid) == (handle.process, handle.uid);
        // In `job >file; sync file` the job's release may still be on its way.
        let may_follow_last_close = !handle.has_part_in(&state)
            && state.database.is_none()
            && state.progress.closed().any(|id| !self.0.handles.get(id).is_ok_and(|it| is_own(&it)));
        drop(state);
        if may_follow_last_close {
            handle.file.outwait_release().await;
        }
        self.sync_in_turn(user, &handle, &self.turn_to_save(&handle.file).await).await
    }

    pub(crate) async fn sync_in_turn(&self, user: u32, handle: &Handle, turn: &Turn<'_>) -> Result<()> {
        let file = &handle.file;
        self.discard_unlocked_writes(file, turn).await;
        let state = file.state.lock().await;
        state.check_whole(handle.id, true)?;
        state.check_last_close(Some(handle))?;
        let event = self.role_of(&state.item).sync(handle, &state);
        drop(state);
        let event = match event {
            Some(event) => event,
            None => Event::Sync {
                handles: self.vouched_for(user, handle).await,
                can_map: handle.could_be_mapped(),
            },
        };
        self.tell(file, turn, event).await?;
        // Its writes may have been saved before the loss, to a log that others have recovered and removed since.
        let database = file.state.lock().await.database;
        database.map_or(Ok(()), |database| self.check_locks_of(handle.writer(), Some(database)))
    }

    /// The handles whose writes an `fsync` by `user` through `syncer` finishes. A program may write through one open and sync through another.
    async fn vouched_for(&self, user: u32, syncer: &Handle) -> Vec<HandleId> {
        let state = syncer.file.state.lock().await;
        // A shell has emptied the file for a command that is yet to write.
        let may_be_whole = |id: &HandleId| {
            *id != syncer.id && state.size() > 0 && state.progress.refusal(*id, true).is_none()
        };
        let others = state.progress.unfinished().filter(may_be_whole);
        let others = Vec::from_iter(others.filter_map(|id| self.0.handles.get(id).ok()));
        let has_written = syncer.has_part_in(&state);
        drop(state);
        let mut handles = Vec::from_iter(syncer.may_sync_as(user).then_some(syncer.id));
        for other in others {
            if other.may_sync_as(user) && is_same_program(syncer, has_written, &other).await {
                handles.push(other.id);
            }
        }
        handles
    }

    /// One descriptor of the handle is closed, by the process that locks as `owner`. Saves the file
    /// if it was written through this handle, but keeps it from other sites until the release.
    pub async fn close(&self, handle: HandleId, owner: u64) -> Result<()> {
        self.close_by(None, handle, owner).await
    }

    /// Like [`Self::close`], for a `thread` that waits for the answer.
    pub(crate) async fn close_by(&self, thread: Option<u32>, handle: HandleId, owner: u64) -> Result<()> {
        let handle = self.0.handles.get(handle)?;
        self.close_document(&handle);
        handle.closed_since_lock.store(true, Ordering::Relaxed);
        thread.into_iter().for_each(|thread| handle.file.note_other_call(thread));
        let saved = self.save_writes_of(&handle).await;
        self.end_rereading(&handle).await;
        if saved.is_ok() && handle.has_written.load(Ordering::Relaxed) {
            self.note_log_at_close(&handle).await;
        }
        let locked = handle.file.lock_owners.lock().remove(&(Family::Posix, owner)).is_some();
        if locked {
            let saved = saved.and(self.hand_over_database(&handle.file).await);
            saved.and(self.save_and_unlock(&handle, Family::Posix, owner, 0..=u64::MAX, None).await)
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
        let mut saved = Ok(());
        if handle.may_have_written() {
            let state = file.state.lock().await;
            let failure = state.failed_close.filter(|_| state.progress.has_failed(handle.id));
            let has_staged = handle.has_staged(&state);
            drop(state);
            saved = match failure {
                Some((_, error)) => Err(error),
                None if has_staged => self.save_writes_of(&handle).await,
                None => Ok(()),
            };
        }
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
        }
        self.unlock_all(&handle).await;
        handle.pages_were_dropped(&mut *file.state.lock().await);
        self.end_overwrite(file).await;
        saved
    }

    /// Tells the state machine of the release of `handle`, which ends its hold, or discards its failed writes.
    pub(crate) async fn let_go(&self, handle: &Handle, turn: &Turn<'_>) {
        let file = &handle.file;
        self.keep_commits_of_removed_log(file, turn).await;
        let mut state = file.state.lock().await;
        if state.abandoned.remove(&handle.id).is_some() && state.database.is_none() {
            state.note(Event::CloseFailed(handle.id));
        }
        drop(state);
        // No program is left to hear of a failure.
        let _ = self.tell(file, turn, Event::Release(handle.id)).await;
        let mut state = file.state.lock().await;
        state.abandoned.remove(&handle.id);
        // They stay staged if the file has been unlinked.
        state.unsaved.iter_mut().for_each(|unsaved| _ = unsaved.writers.remove(&handle.id));
        drop(state);
        self.forget_idle_database(file).await;
    }

    /// The program has gone without closing `handle`. If that sets half a save aside, returns it, and whether the handle had emptied the file.
    pub(crate) async fn abandon(&self, handle: &Handle) -> Option<(Content, bool)> {
        let (file, turn) = (&handle.file, self.turn_to_save(&handle.file).await);
        let state = file.state.lock().await;
        if !state.progress.has_written(handle.id)
            || state.database.is_some()
            || file.is_unlinked(&self.0.site, &state)
        {
            return None;
        }
        let began_afresh = state.progress.began_afresh(handle.id);
        // Another program may have read these records and built on them, though it has not written yet.
        let is_partner = |it: &Handle| {
            let shows_reads = it.bypasses_cache && !it.could_be_mapped();
            (it.file.ino == file.ino && it.may_write() && it.process != handle.process)
                && (state.progress.may_be_known(handle.id) || !shows_reads || it.has_part_in(&state))
        };
        if state.progress.keeps_records(handle.id) && !self.0.handles.those(is_partner).is_empty() {
            return None;
        }
        drop(state);
        // Afterwards the handle may be left with the last finished version.
        let saved = self.save_if_written(file, &turn).await;
        let half = file.state.lock().await.base();
        saved.and(self.tell(file, &turn, Event::Abandon(handle.id)).await).ok()?;
        let is_set_aside = file.state.lock().await.abandoned.contains_key(&handle.id);
        is_set_aside.then_some((half, began_afresh))
    }

    /// Already at the close, since the client may open the name again before the release arrives.
    fn close_document(&self, handle: &Handle) {
        handle.of_samba().inspect(|(client, _)| self.0.documents.lock().closed(*client, handle.id));
    }

    /// A reader's close neither saves nor waits for a save.
    async fn save_writes_of(&self, handle: &Handle) -> Result<()> {
        if !handle.may_have_written() {
            return Ok(());
        }
        let (file, turn) = (&handle.file, self.turn_to_save(&handle.file).await);
        let state = file.state.lock().await;
        let (is_whole, event) = (state.check_whole(handle.id, false), handle.closing(&state));
        drop(state);
        let saved = if is_whole.is_ok() { self.tell(file, &turn, event).await } else { is_whole };
        let mut state = file.state.lock().await;
        if let Err(error) = saved
            && state.progress.has_written(handle.id)
            && !state.is_built_on()
        {
            state.failed_close = Some((Instant::now(), error));
            state.note(Event::CloseFailed(handle.id));
        }
        saved
    }

    /// Call it when a lock has gone. An edit is over once its handle has unlocked the file, and its process has no other lock on it.
    pub(crate) async fn finish_unlocked(&self, file: &OpenFile) {
        if file.state.lock().await.progress.unlocked().next().is_none() {
            return;
        }
        let (turn, state) = (file.turn.lock().await, file.state.lock().await);
        if self.role_of(&state.item).stays_here
            || state.database.is_some() && self.0.site.is_locked_here(file.ino)
        {
            return;
        }
        let unlocked = state.progress.unlocked().filter_map(|id| self.0.handles.get(id).ok());
        let finished = Vec::from_iter(unlocked.filter(|handle| !self.may_be_editing_still(handle)));
        let are_all = finished.len() == state.progress.holders().count() && state.unsaved.is_none();
        // A database's holders stay until one of them has cleared up after it.
        if finished.is_empty() || !are_all && state.database.is_some() {
            return;
        }
        drop(state);
        if are_all {
            self.keep_commits_of_removed_log(file, &turn).await;
        }
        let finish = |handle: &Arc<Handle>| if are_all { Event::FinishAll } else { Event::Finish(handle.id) };
        for event in finished.iter().map(finish) {
            // Their writes are saved already.
            let _ = self.tell(file, &turn, event).await;
        }
    }

    /// The kernel does not say whose mapping has stored into a page, so any counts.
    fn may_be_editing_still(&self, handle: &Handle) -> bool {
        let (site, file) = (&self.0.site, &handle.file);
        let is_its_own = |through| self.0.handles.get(through).is_ok_and(|it| it.opener() == handle.opener());
        let owners = file.lock_owners.lock().clone();
        owners
            .into_iter()
            .any(|((family, owner), through)| is_its_own(through) && site.is_locking(file.ino, family, owner))
            || self.mappers_of(file).iter().any(|it| site.is_locking(file.ino, Family::Mapping, it.id.0))
    }
}

/// A server may also write in one of its processes and sync in another. Of one user's hidden processes, one that
/// has written nothing itself is taken to sync for the others.
async fn is_same_program(syncer: &Handle, has_written: bool, writer: &Handle) -> bool {
    match syncer.process.zip(writer.process) {
        _ if syncer.uid != writer.uid => false,
        Some((one, other)) if one == other => true,
        _ if !syncer.may_write() => false,
        Some((one, other)) if !one.is_samba() => {
            let look = hawser_site::blocking(move || one.program() == other.program());
            tokio::time::timeout(DESCRIPTORS_KNOWN_WITHIN, look).await == Ok(true)
        }
        _ => !has_written && syncer.process.is_none() && writer.process.is_none(),
    }
}
