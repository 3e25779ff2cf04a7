//! What becomes of writes when a full disk refuses to save them.
//!
//! They stay staged while a program can still ask again. A document's writes are then thrown away: when its
//! last writer has closed it, or gives up its lock. That leaves the last saved version, and the program is told.
//! The same becomes of a rewrite once one of its writes has been refused, though the rest would fit.
//! If other handles' writes are mixed with it by then, all of it is set aside as a conflict copy.
//!
//! Other writes have been built on by then, so that taking them back would give wrong answers: a log's
//! commits are in its database's index, and a mapping's pages are in the memory of every program that shares it.
//! Those are *kept* until there is room. Programs on this node go on seeing them, and those on other nodes
//! can take no lock on the file or database meanwhile.

use std::sync::Arc;

use hawser_content::Purpose;
use hawser_site::{Family, Lock, Mode};
use hawser_tree::Companion;

use crate::open::file::{OpenFile, State};
use crate::open::handles::Handle;
use crate::open::save::{Occasion, Turn};
use crate::{Errno, FileSystem, HandleId, Result};

/// For what others save between a write and its close.
const MARGIN_BYTES: u64 = 32 << 20;

impl State {
    /// Whether programs have built on the unsaved writes, which must then not be thrown away.
    fn is_built_on(&self) -> bool {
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
    /// Call it after a write. Windows tells no program that its close has failed, so if other nodes
    /// may lack the room, each of Samba's writes is saved at once, and fails if that does.
    pub(crate) async fn refuse_in_time(&self, handle: &Handle, turn: &Turn<'_>) -> Result<()> {
        if handle.of_samba().is_none() || !self.has_neighbours() {
            return Ok(());
        }
        let own =
            handle.file.state.lock().await.unsaved.as_ref().map_or(0, |it| it.stage.room_needed_elsewhere());
        if own > 0 && self.0.site.majority_may_lack(own + self.0.staging.taken_bytes() + MARGIN_BYTES).await {
            self.save(&handle.file, turn, Occasion::Unasked).await?;
        }
        Ok(())
    }

    /// Call it after every save. It begins to keep the file's writes, or ends that.
    pub(crate) async fn keep_if_refused(&self, file: &OpenFile, turn: &Turn<'_>, saved: Result<()>) {
        let (site, state) = (&self.0.site, file.state.lock().await);
        let (was, locked) = (state.kept_under, state.database.unwrap_or(file.ino));
        let is_built_on = state.unsaved.is_some() && state.is_built_on();
        let keeps = saved == Err(Errno::NOSPC) && is_built_on && site.is_locked_here(locked);
        let uid = state.unsaved.as_ref().map_or(0, |unsaved| unsaved.uid);
        drop(state);
        match was {
            None if keeps => {
                let (family, owner, mode) = (Family::Unsaved, file.ino.0, Mode::Shared);
                site.lock(Lock { file: locked, place: None, family, owner, pid: 0, uid, range: 0..=0, mode })
                    .await;
                file.state.lock().await.kept_under = Some(locked);
                // The new lock must not stand in for one that was lost.
                self.discard_unlocked_writes(file, turn).await;
            }
            Some(_) if !keeps => {
                if let Err(error) = saved {
                    self.discard_writes(file, &mut *file.state.lock().await, error);
                }
                self.stop_keeping(file).await;
            }
            _ => {}
        }
    }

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

    /// A search for room is for a program that waits, so this saves only once there is some.
    pub(crate) async fn try_kept_writes_again(&self, file: &OpenFile) {
        let turn = file.turn.lock().await;
        self.discard_unlocked_writes(file, &turn).await;
        if file.is_unlinked(&self.0.site, &*file.state.lock().await)
            || self.space().is_ok_and(|space| space.free_bytes > 0)
        {
            // If it is refused again, they are still kept.
            let _ = self.save_if_written(file, &turn).await;
        }
    }

    /// Like [`Self::save_all`], for when this node or its majority is about to go. Writes that are refused then
    /// could never be saved, so they may use the disks' reserves.
    pub async fn save_all_for_the_last_time(&self) -> Result<()> {
        if self.save_all().await.is_ok() {
            return Ok(());
        }
        let mut files = Vec::new();
        for file in self.0.files.all() {
            let state = file.state.lock().await;
            let is_companion = Companion::of(&state.item.place.name).is_some();
            files.push(((!state.is_built_on(), !is_companion), file.clone()));
        }
        // There may not be room for all. Programs have built on some, and a database needs its journal.
        files.sort_by_key(|(rank, _)| *rank);
        let mut outcome = Ok(());
        for (_, file) in files {
            let (turn, mut state) = (self.turn_to_save(&file).await, file.state.lock().await);
            if state.refused_close.is_some() && !state.is_built_on() {
                continue;
            }
            if let Some(stage) = state.unsaved.as_mut().and_then(|unsaved| Arc::get_mut(&mut unsaved.stage)) {
                stage.purpose = Purpose::Last;
            }
            drop(state);
            outcome = outcome.and(self.save_if_written(&file, &turn).await);
        }
        outcome
    }

    /// The caller has the file's turn, and its writes have been saved or thrown away.
    pub(crate) async fn stop_keeping(&self, file: &OpenFile) {
        let kept_under = file.state.lock().await.kept_under.take();
        if let Some(locked) = kept_under {
            self.0.site.unlock(locked, Family::Unsaved, file.ino.0, 0..=0).await;
        }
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
        if state.kept_under.is_some() && state.unsaved.is_some() {
            let (ino, name) = (file.ino.0, &state.item.place.name);
            tracing::error!(ino, ?name, "writes that were waiting for room on the disk are lost: {reason}");
        }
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
