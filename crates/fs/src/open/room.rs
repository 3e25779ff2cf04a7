//! **A write that was accepted has its room.** It takes that from the node's [grant](hawser_site::Grant), or fails with `ENOSPC`.
//! Its save may wait, and never fails for space.
//!
//! Only the pages of a mapping are staged without a grant, once that has run out, since their program has long gone on.
//! The file is then *overdrawn*: `msync`, `fsync` and `close` fail, the pages stay, and an unlock or a release waits for room.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use hawser_content::Purpose;
use hawser_site::{BytesError, Grant, OnFullDisk, Reclaim};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::error::Cause;
use crate::open::file::{OpenFile, State};
use crate::open::handles::Handle;
use crate::open::save::{Occasion, Turn};
use crate::open::stage::Stage;
use crate::{Edit, FileSystem, Result};

/// How soon a save that has found no room looks again.
pub(crate) const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// A write that is short of room waits this long for other files to be saved.
const OTHERS_SAVED_WITHIN: Duration = Duration::from_secs(2);

/// Saving a stage that has less than this frees nothing to speak of.
const WORTH_SAVING_BYTES: u64 = 64 << 10;

/// Scattered writes are charged far more than they are likely to take. They are saved before that comes to this part of the
/// disk, which would otherwise seem to be filling, and give up history.
const SCATTERED_PART: u64 = 32;

/// With no more than this around its runs, a stage does not count as scattered.
const FEW_RUNS_BYTES: u64 = 1 << 20;

/// How many callers are saving all files for the last time.
#[derive(Default)]
pub(crate) struct LastSaves(AtomicUsize);

struct LastSave<'a>(&'a LastSaves);

impl Drop for LastSave<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

impl State {
    /// How much more room the unsaved writes need than they have, with `edit` if there is one.
    fn lacks_room(&self, edit: Option<&Edit>) -> u64 {
        let stage = self.unsaved.as_ref().map(|unsaved| &*unsaved.stage);
        let has = self.unsaved.as_ref().and_then(|unsaved| unsaved.room.as_ref()).map_or(0, Grant::bytes);
        Stage::room_with(stage, edit, self.base().size).saturating_sub(has)
    }

    /// The unsaved writes get `grant`, and give back what they no longer need.
    pub fn add_room(&mut self, grant: Option<Grant>) {
        let base_size = self.base().size;
        let Some(unsaved) = &mut self.unsaved else { return };
        match (&mut unsaved.room, grant) {
            (Some(room), Some(grant)) => room.add(grant),
            (room @ None, grant) => *room = grant,
            (Some(_), None) => {}
        }
        let needed = Stage::room_with(Some(&unsaved.stage), None, base_size);
        unsaved.room.iter_mut().for_each(|room| room.reduce_to(needed));
        unsaved.is_overdrawn &= unsaved.room.as_ref().map_or(0, Grant::bytes) < needed;
    }
}

impl FileSystem {
    /// The room for a page of a mapping, if the grant has it.
    pub(crate) fn room_for_page(&self, state: &State, edit: &Edit) -> Option<Grant> {
        self.0.site.try_take_room(state.lacks_room(Some(edit)), OnFullDisk::GoesOn)
    }

    /// The room for a program's `edit`. Before it fails, the node frees all that it can.
    pub(crate) async fn room_for(&self, handle: &Handle, edit: &Edit, turn: &Turn<'_>) -> Result<Grant> {
        let (site, file) = (&self.0.site, &*handle.file);
        let on_full_disk = match edit {
            Edit::Write { .. } | Edit::Append(_) => OnFullDisk::Fails,
            Edit::Zero(_) | Edit::Grow(_) | Edit::Truncate(_) => OnFullDisk::GoesOn,
        };
        let state = file.state.lock().await;
        let (mut lacking, base) = (state.lacks_room(Some(edit)), state.base());
        let (is_first, attrs_bytes) = (state.unsaved.is_none(), state.item.attrs.xattr_bytes());
        let scattered = state.unsaved.as_ref().map_or(0, |it| it.stage.room_around_runs(base.size));
        drop(state);
        let lacks = async || file.state.lock().await.lacks_room(Some(edit));
        if is_first && lacking > 0 {
            site.check_rewrite(handle.author(), attrs_bytes).map_err(Cause::errno)?;
            // The save builds on it, and no grant covers fetching it from a neighbour.
            if base.size > self.space()?.free_bytes
                && !site.content().holds(base).unwrap_or(true)
                && site.hold_for_program(base).await == Err(BytesError::Full)
            {
                return Err(BytesError::Full.errno());
            }
        }
        if scattered > FEW_RUNS_BYTES && scattered > self.space()?.total_bytes / SCATTERED_PART {
            self.save(file, turn, Occasion::Unasked).await?;
            lacking = lacks().await;
        }
        if let Ok(grant) = site.take_room(lacking, on_full_disk, Reclaim::Nothing).await {
            return Ok(grant);
        }
        self.free_own_room(handle, turn).await?;
        self.free_others_room(file).await;
        site.take_room(lacks().await, on_full_disk, Reclaim::For(handle.author())).await.map_err(Cause::errno)
    }

    /// Writes are charged at the most that they could take. Storing them gives back the difference.
    async fn free_own_room(&self, handle: &Handle, turn: &Turn<'_>) -> Result<()> {
        let mut state = handle.file.state.lock().await;
        let base_size = state.base().size;
        let Some(unsaved) = state.unsaved.as_mut().filter(|it| !it.is_overdrawn) else { return Ok(()) };
        // Nothing of a rewrite is saved before it has to be, so that it leaves nothing behind if it is refused.
        let stage = Arc::get_mut(&mut unsaved.stage).expect("no save is in progress");
        stage.settle();
        let (pieces, is_scattered) =
            (stage.unshared_pieces(), stage.room_around_runs(base_size) > FEW_RUNS_BYTES);
        drop(state);
        if is_scattered {
            return self.save(&handle.file, turn, Occasion::Unasked).await;
        }
        let mut are_shared = true;
        for piece in &pieces {
            are_shared = are_shared && self.0.site.secure_for(handle.author(), piece).await.is_ok();
        }
        let mut state = handle.file.state.lock().await;
        let stage = state.unsaved.as_mut().and_then(|unsaved| Arc::get_mut(&mut unsaved.stage));
        stage.into_iter().filter(|_| are_shared).for_each(Stage::note_all_shared);
        state.add_room(None);
        Ok(())
    }

    /// Their saves run by themselves, since one may need the turn that the caller has.
    async fn free_others_room(&self, own: &OpenFile) {
        let mut saves = JoinSet::new();
        for file in self.0.files.all().into_iter().filter(|file| file.ino != own.ino) {
            let is_worth_it = |state: &State| {
                let unsaved = state.unsaved.as_ref().filter(|it| !it.is_overdrawn);
                unsaved.is_some_and(|it| it.stage.room_around_runs(state.base().size) >= WORTH_SAVING_BYTES)
            };
            if file.state.try_lock().is_ok_and(|state| is_worth_it(&state)) {
                let fs = self.clone();
                saves
                    .spawn(async move { fs.save_unless_refused(&file, &fs.turn_to_save(&file).await).await });
            }
        }
        let _ = timeout(OTHERS_SAVED_WITHIN, async { while saves.join_next().await.is_some() {} }).await;
        saves.detach_all();
    }

    /// Fails if the file is overdrawn, and the room that it lacks is not to be had.
    pub(crate) async fn cover_overdraft(&self, file: &OpenFile, may_reclaim: bool) -> Result<()> {
        let state = file.state.lock().await;
        let Some(unsaved) = state.unsaved.as_ref().filter(|it| it.is_overdrawn) else { return Ok(()) };
        if self.purpose_of_saves() == Purpose::Last || file.is_unlinked(&self.0.site, &state) {
            return Ok(());
        }
        let (lacking, uid) = (state.lacks_room(None), unsaved.uid);
        drop(state);
        let reclaim = if may_reclaim { Reclaim::For(uid) } else { Reclaim::Nothing };
        let grant =
            self.0.site.take_room(lacking, OnFullDisk::GoesOn, reclaim).await.map_err(Cause::errno)?;
        file.state.lock().await.add_room(Some(grant));
        Ok(())
    }

    /// Tells the site that the file has writes which cannot be saved yet, so that no other node renames it over a whole one.
    pub(crate) async fn hold_for_unsaved(&self, file: &OpenFile, turn: &Turn<'_>) -> Result<()> {
        let mut state = file.state.lock().await;
        if !state.holders.is_empty() || state.database.is_some() {
            return Ok(());
        }
        state.holders = state.unsaved.iter().flat_map(|it| it.writers.keys().copied()).collect();
        drop(state);
        self.show_instead(file, turn, None, false).await
    }

    /// Waits until the file is not overdrawn.
    pub(crate) async fn outwait_overdraft(&self, file: &OpenFile) {
        while self.cover_overdraft(file, false).await.is_err() {
            sleep(LOOK_AGAIN_AFTER).await;
        }
    }

    /// Whose room on the disks a save may use just now.
    pub(crate) fn purpose_of_saves(&self) -> Purpose {
        if self.0.last_saves.0.load(Relaxed) > 0 { Purpose::Last } else { Purpose::Granted }
    }

    /// Like [`Self::save_all`], for when this node or its majority is about to go. Saves cannot wait for room then, so they may
    /// use the disks' reserves. So may those that are waiting already.
    pub async fn save_all_for_the_last_time(&self) -> Result<()> {
        self.0.last_saves.0.fetch_add(1, Relaxed);
        let _last = LastSave(&self.0.last_saves);
        self.save_each(|state| state.refused_close.is_none() || state.is_built_on()).await
    }
}
