//! Saves files that stay open: as their writes grow old, at `syncfs`, and when the node stops.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use hawser_file_state::{Event, SAVE_AFTER};
use hawser_tree::Ino;
use tokio::sync::OwnedRwLockWriteGuard;
use tokio::task::JoinSet;

use crate::file_system::Shared;
use crate::open::file::{OpenFile, State};
use crate::{Errno, FileSystem, Result};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// While this is kept, writes wait.
pub struct WritesPaused(#[expect(dead_code, reason = "it is only held")] OwnedRwLockWriteGuard<()>);

pub(crate) async fn autosave(shared: Weak<Shared>) {
    // Each file by itself, so that a large one delays no other.
    let mut saves = JoinSet::new();
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let Some(fs) = shared.upgrade().map(FileSystem) else { continue };
        while saves.try_join_next().is_some() {}
        for file in fs.0.files.all() {
            let is_idle =
                file.state.try_lock().is_ok_and(|state| state.unsaved.is_none() && !state.progress.is_held());
            if !is_idle && !file.is_autosaving.swap(true, Ordering::Relaxed) {
                let fs = fs.clone();
                saves.spawn(async move {
                    fs.autosave_file(&file, Instant::now()).await;
                    file.is_autosaving.store(false, Ordering::Relaxed);
                });
            }
        }
    }
}

impl FileSystem {
    /// Saves what will be due by `then`. The file system does this by itself as time passes.
    pub async fn autosave_as_of(&self, then: Instant) {
        for file in self.0.files.all() {
            self.autosave_file(&file, then).await;
        }
    }

    async fn autosave_file(&self, file: &OpenFile, now: Instant) {
        self.discard_unlocked_writes_to(file).await;
        if self.is_wal_in_use(file).await {
            return self.share_commits(file, now).await;
        }
        let is_old = |state: &State| state.unsaved.as_ref().is_some_and(|unsaved| unsaved.due <= now);
        let tick = |state: &State| {
            let stays_here = state.database.is_some() && self.role_of(&state.item).database.is_some();
            Event::Tick { stays_here }
        };
        let has_work = |state: &State| {
            let mut progress = state.progress.clone();
            progress.handle(now, tick(state));
            (is_old(state) || progress.next_action().is_some())
                && !file.is_unlinked(&self.0.site, state)
                && state.check_last_close(None).is_ok()
        };
        if !has_work(&*file.state.lock().await) {
            return;
        }
        let (turn, mut state) = (self.turn_to_save(file).await, file.state.lock().await);
        if !has_work(&state) {
            return;
        }
        for event in is_old(&state).then_some(Event::Flush).into_iter().chain([tick(&state)]) {
            state.progress.handle(now, event);
        }
        // A save that fails is tried again in its time.
        state.unsaved.iter_mut().for_each(|unsaved| unsaved.due = now + SAVE_AFTER / 4);
        drop(state);
        let _ = self.act(file, &turn, true, false).await;
    }

    /// Call it before the node stops. The site would keep a copy of each file that has just been emptied and closed, in case that was meant.
    pub(crate) async fn outwait_empty_closes(&self) {
        for file in self.0.files.all() {
            let is_in_doubt = |state: &State| state.size() == 0 && state.progress.closed_at().is_some();
            if is_in_doubt(&*file.state.lock().await) {
                file.outwait_release().await;
                let _ = self.tell(&file, &file.turn.lock().await, Event::Flush).await;
            }
        }
    }

    /// `syncfs`: makes all writes so far durable. Other sites see them no sooner for it.
    pub async fn save_all(&self) -> Result<()> {
        self.save_each(|_| true).await
    }

    /// Saves the files that are `wanted`, side by side, and then all streams.
    pub(crate) async fn save_each(&self, wanted: fn(&State) -> bool) -> Result<()> {
        let mut saves = JoinSet::new();
        for file in self.0.files.all() {
            let fs = self.clone();
            saves.spawn(async move {
                let turn = fs.turn_to_save(&file).await;
                let is_wanted = wanted(&*file.state.lock().await);
                if is_wanted { fs.save_if_written(&file, &turn).await } else { Ok(()) }
            });
        }
        // In a task of its own, since a save must run to its end.
        let fs = self.clone();
        let all = async move {
            let mut outcome = Ok(());
            while let Some(saved) = saves.join_next().await {
                outcome = outcome.and(saved.unwrap_or(Err(Errno::NOTCONN)));
            }
            outcome.and(fs.save_streams_older_than(Duration::ZERO).await)
        };
        tokio::spawn(all).await.unwrap_or(Err(Errno::NOTCONN))
    }

    /// Runs `last_saves`, which collect the pages of mappings. The majority may go meanwhile, so all is saved first, and then each
    /// write before it returns. None can be paused yet, since the kernel may need a lock that it holds.
    pub async fn writing_through<T>(&self, last_saves: impl Future<Output = T>) -> T {
        if self.0.handles.those(|handle| handle.could_be_mapped()).is_empty() {
            return last_saves.await;
        }
        let _through = self.0.files.write_through();
        // What fails now is tried again.
        let _ = self.save_all_for_the_last_time().await;
        last_saves.await
    }

    /// Call it after a program's write has been staged.
    pub(crate) async fn write_through(&self, file: &OpenFile) -> Result<()> {
        if !self.0.files.are_written_through() {
            return Ok(());
        }
        match self.save_if_written(file, &file.turn.lock().await).await {
            // The file is overdrawn, and its last save may use the disks' reserves.
            Err(Errno::NOSPC) => Ok(()),
            saved => saved,
        }
    }

    /// Waits for the writes that are under way, and has later ones wait.
    pub async fn pause_writes(&self) -> WritesPaused {
        WritesPaused(Arc::clone(&self.0.writing).write_owned().await)
    }

    /// The files with writes that are on no disk yet.
    pub async fn unsaved(&self) -> Vec<Ino> {
        // One limit for all, since a neighbour that asks does not wait for long.
        let (mut unsaved, limit) = (Vec::new(), tokio::time::Instant::now() + LOOK_EVERY / 5);
        for file in self.0.files.all() {
            // A save keeps the state for as long as it waits for the site.
            match tokio::time::timeout_at(limit, tokio::task::unconstrained(file.state.lock())).await {
                Ok(state) => unsaved.extend(state.unsaved.as_ref().map(|_| state.item.ino)),
                Err(_) => unsaved.push(file.ino),
            }
        }
        for file in self.may_have_staged_attrs() {
            let is_staged = tokio::task::unconstrained(self.has_staged_attrs(file));
            unsaved.extend((tokio::time::timeout_at(limit, is_staged).await != Ok(false)).then_some(file));
        }
        unsaved
    }
}
