//! Who may call a file finished.
//!
//! **A sync, a close or an unlock speaks for the writes of its own handle.** It makes other handles' writes durable along with
//! those, but the file is whole only when none of its writers is half-way. The site keeps the same rule among its nodes.

use hawser_site::Family;
use hawser_tree::Fate;

use crate::open::closing::DESCRIPTORS_KNOWN_WITHIN;
use crate::open::file::{OpenFile, State};
use crate::open::handles::Handle;
use crate::open::save::{Occasion, Turn};
use crate::{Edit, FileSystem, HandleId, Result};

impl State {
    /// The handles whose writes are in the file, and need their word to be whole.
    pub fn unfinished_writers(&self) -> impl Iterator<Item = HandleId> {
        let has_staged = |id: &HandleId| self.unsaved.as_ref().is_some_and(|it| it.writers.contains_key(id));
        self.progress.unfinished().filter(move |id| self.holders.contains(id) || has_staged(id))
    }

    /// Whether the site would set the file aside if it gave this node up.
    pub fn is_held_as_half(&self) -> bool {
        !self.holders.is_empty() && self.progress.told.fate == Fate::SetAside
    }
}

impl FileSystem {
    fn speaks_for(&self, handle: &Handle, other: HandleId, state: &State) -> bool {
        state.progress.speaks_for(handle.id, handle.could_be_mapped(), other)
    }

    /// Call it before the save that a program asks for through `handle`.
    pub(crate) fn note_word(&self, handle: &Handle, state: &mut State) {
        for id in Vec::from_iter(state.unfinished_writers().filter(|id| self.speaks_for(handle, *id, state)))
        {
            state.progress.set_half_way(id, false);
        }
    }

    /// Whether an `fsync` through `handle` makes the file whole. A program may write through one open and sync through another.
    pub(crate) async fn syncs_for_all(&self, handle: &Handle, _: &Turn<'_>) -> bool {
        let state = handle.file.state.lock().await;
        // Its writer may have been killed, and its journal has yet to be rolled back.
        if state.is_database_itself() && !handle.has_part_in(&state) {
            return false;
        }
        let is_left = |id: &HandleId| {
            state.database.is_none()
                && !self.speaks_for(handle, *id, &state)
                && !state.progress.closing(*id).is_meant()
        };
        let others = Vec::from_iter(state.unfinished_writers().filter(is_left));
        if others.iter().any(|id| state.is_emptied() || state.progress.refusal(*id, true).is_some()) {
            return false;
        }
        let has_part = handle.has_part_in(&state);
        drop(state);
        for other in others {
            match self.0.handles.get(other) {
                Ok(other) if is_same_program(handle, has_part, &other).await => {}
                _ => return false,
            }
        }
        true
    }

    /// Call it when a lock has gone. An edit is over once its handle has unlocked the file, and its process has no other lock on it.
    pub(crate) async fn finish_unlocked(&self, file: &OpenFile) {
        if file.state.lock().await.progress.unlocked().is_empty() {
            return;
        }
        let (turn, state) = (file.turn.lock().await, file.state.lock().await);
        if self.role_of(&state.item).stays_here
            || state.database.is_some() && self.0.site.is_locked_here(file.ino)
        {
            return;
        }
        let unlocked = state.progress.unlocked().into_iter().filter(|id| state.holders.contains(id));
        let unlocked = unlocked.filter_map(|id| self.0.handles.get(id).ok());
        let finished = Vec::from_iter(unlocked.filter(|handle| !self.may_be_editing_still(handle)));
        let are_all = finished.len() == state.holders.len() && state.unsaved.is_none();
        // A database's holders stay until one of them has cleared up after it.
        if finished.is_empty() || !are_all && state.database.is_some() {
            return;
        }
        drop(state);
        if are_all {
            self.keep_commits_of_removed_log(file, &turn).await;
            return self.call_whole(file, &turn).await;
        }
        for handle in finished {
            self.stop_holding(&handle, file.state.lock().await, &turn, false).await;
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

    /// Call it after a program has asked for the save of a file that [was held as a half](State::is_held_as_half).
    /// If the site has set that aside meanwhile, only a save gives it the name, though there is nothing to add.
    pub(crate) async fn resume(&self, handle: &Handle, turn: &Turn<'_>, occasion: Occasion) -> Result<()> {
        let site = &self.0.site;
        let (rows, mut state) = (site.fresh().await, handle.file.state.lock().await);
        if rows.tree().interrupted_on(state.item.ino) != Some(site.node()) {
            return Ok(());
        }
        state.observe(site, &rows);
        if state.unsaved.is_none() {
            let (nothing, mtime) = (Edit::Grow(state.size()), state.item.mtime);
            self.stage(handle, &mut state, &nothing)?;
            state.unsaved.iter_mut().for_each(|unsaved| unsaved.mtime = mtime);
            self.note_word(handle, &mut state);
        }
        drop((rows, state));
        self.save(&handle.file, turn, occasion).await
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
            let look = hawser_site::blocking(move || one.first_of_its_name() == other.first_of_its_name());
            tokio::time::timeout(DESCRIPTORS_KNOWN_WITHIN, look).await == Ok(true)
        }
        _ => !has_written && syncer.process.is_none() && writer.process.is_none(),
    }
}
