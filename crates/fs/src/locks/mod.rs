//! Advisory locks, which hold across the nodes of a site.
//!
//! A lock is also how programs on different nodes hand a file over: taking one refreshes the file,
//! and giving one up saves it.

pub(crate) mod claims;
pub(crate) mod directories;
pub(crate) mod lock_files;
pub(crate) mod lost;
pub(crate) mod mappings;

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use hawser_file_state::Event;
use hawser_model::Place;
use hawser_site::{Family, Foresight, Lock, Mode, Site};
use hawser_tree::Companion;
use tokio::time::timeout;

use crate::open::file::{OpenFile, RELEASE_FOLLOWS_WITHIN};
use crate::open::handles::Handle;
use crate::sqlite::{Taken, is_on_database};
use crate::{Errno, FileSystem, HandleId, Result};

/// How long a release may take to arrive from the kernel, or from another node.
const RELEASE_GRACE: Duration = Duration::from_millis(100);

/// Who wants which bytes of a file.
#[derive(Clone, Debug)]
pub struct LockRequest {
    /// The file.
    pub handle: HandleId,
    /// `fcntl` or `flock`.
    pub family: Family,
    /// The kernel's name for the process or handle that the lock belongs to.
    pub owner: u64,
    /// The process, for whoever asks what is in their way.
    pub pid: u32,
    /// The bytes.
    pub range: RangeInclusive<u64>,
}

impl LockRequest {
    async fn on(self, site: &Site, handle: &Handle, mode: Mode) -> Lock {
        let Self { family, owner, pid, range, .. } = self;
        let state = handle.file.state.lock().await;
        // It is by this name that a lock on an index keeps other nodes out, be its database a conflict copy or not.
        let is_index = |it: &Place| matches!(Companion::of(&it.name), Some((Companion::Index, _)));
        let place = match handle.by_real_name {
            true => Some(state.item.place.clone()),
            false => site.view().tree().shown_place(&state.item).filter(is_index),
        };
        Lock { file: handle.file.ino, place, family, owner, pid, uid: handle.uid, range, mode }
    }
}

impl FileSystem {
    /// Takes a lock. If another is in the way, waits for it or fails with `EAGAIN`.
    /// It fails with `ENOLCK` if the user has too many.
    ///
    /// Returns whether the caller must drop what it has cached of the file.
    pub async fn lock(&self, request: LockRequest, mode: Mode, wait: bool) -> Result<bool> {
        let (site, handle) = (&self.0.site, self.0.handles.get(request.handle)?);
        let (file, owner) = (handle.file.clone(), (request.family, request.owner));
        let lock = request.clone().on(site, &handle, mode).await;
        if !site.has_room_for(&lock, false).await {
            return Err(Errno::NOLCK);
        }
        if !wait
            && (self.would_intrude(&handle, &request).await
                || self.would_misjudge_log(&handle, &request)
                || self.is_database_busy(&handle, &lock).await)
        {
            return Err(Errno::AGAIN);
        }
        // Each transaction begins with a lock on the index, and must not go by one that others have left behind.
        let database = self.database_indexed_by(&handle, &request).await;
        database.map_or(Ok(()), |database| self.check_index(&handle, database))?;
        handle.locks_database.fetch_or(is_on_database(&request), Ordering::Relaxed);
        file.is_database.fetch_or(is_on_database(&request), Ordering::Relaxed);
        self.outwait_namesake(&handle, owner).await;
        let is_first = !site.is_locking(file.ino, owner.0, owner.1);
        let held_before = file.lock_owners.lock().insert(owner, handle.id).is_some();
        // A namesake's release has begun to give its locks up.
        if !held_before && site.is_locking(file.ino, owner.0, owner.1) {
            drop(file.releasing.write().await);
        }
        if held_before && (mode == Mode::Shared || lock.family == Family::Flock) {
            // It may be giving up an exclusive lock. On a task, because this call can be dropped.
            let (fs, handle) = (self.clone(), handle.clone());
            // The task is cancelled only if the node is stopping.
            tokio::spawn(async move { fs.save_for_others(&handle.file, Some(&handle)).await })
                .await
                .unwrap_or(Err(Errno::NOTCONN))?;
        }
        let is_granted = match self.take_slot(&file, &lock, database.is_some(), wait).await {
            None => false,
            Some(Taken::Wholly) => true,
            Some(Taken::No) => self.lock_in_site(&handle, &lock, wait).await,
            Some(Taken::Here(slot)) => {
                let is_granted = self.lock_in_site(&handle, &lock, wait).await;
                if is_granted {
                    slot.keep();
                }
                is_granted
            }
        };
        handle.note_lock(&lock, is_granted);
        if !is_granted {
            return Err(Errno::AGAIN);
        }
        if is_first {
            self.note_if_outdated(&handle, &request);
        }
        handle.backoff.lock().may_write |= mode == Mode::Exclusive;
        handle.closed_since_lock.store(false, Ordering::Relaxed);
        // Again, since another thread of the process may have closed a descriptor meanwhile.
        file.lock_owners.lock().insert(owner, handle.id);

        // This node may have learnt of a loss only now. If this call is dropped here, the lock lasts until the close.
        self.discard_all_unlocked_writes().await;
        if let Some(database) = database {
            self.check_index(&handle, database)?;
            self.use_index(&handle, database, &request).await;
        }

        // Nothing may wait from here on: dropped now, the call would fail and keep the lock.
        let Ok(mut state) = file.state.try_lock() else { return Ok(true) };
        state.observe(site, &site.view());
        if is_first {
            handle.reads_afresh(&state);
        }
        handle.dropping_pages.store(state.pages.changes, Ordering::Relaxed);
        Ok(!state.pages.is_current())
    }

    /// Returns whether the site log has granted `lock`.
    async fn lock_in_site(&self, handle: &Handle, lock: &Lock, wait: bool) -> bool {
        let site = &self.0.site;
        if wait {
            site.lock(lock.clone()).await;
            return true;
        }
        if site.try_lock_with(lock.clone(), self.foresight_to_lock(handle, lock)).await.is_ok() {
            return true;
        }
        // A handle's locks end at its release, and `close` returns without waiting for that. So
        // the holder may have gone already, as in `flock -n f one; flock -n f two`.
        if lock.family == Family::Flock {
            let _ = timeout(RELEASE_GRACE, site.until_free(lock)).await;
        }
        drop(handle.file.releasing.write().await);
        site.seems_free(lock) && site.try_lock(lock.clone()).await.is_ok()
    }

    /// The kernel names a handle's locks by its address, which a new handle may have before the old one's release is done,
    /// or has even arrived. This waits for that release, so that the new one does not inherit its locks.
    async fn outwait_namesake(&self, handle: &Handle, owner: (Family, u64)) {
        let until = Instant::now() + RELEASE_FOLLOWS_WITHIN;
        let other = || handle.file.lock_owners.lock().get(&owner).copied().filter(|it| *it != handle.id);
        // One that stays open belongs to a process which locks through both.
        let may_be_closed =
            |id| self.0.handles.get(id).map_or(true, |it| it.closed_since_lock.load(Ordering::Relaxed));
        while other().is_some_and(may_be_closed) && Instant::now() < until {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        if other().is_some_and(|id| self.0.handles.get(id).is_err()) {
            drop(handle.file.releasing.write().await);
        }
    }

    /// The lock that is in the way of this one, if any.
    pub async fn test_lock(&self, request: LockRequest, mode: Mode) -> Result<Option<Lock>> {
        let handle = self.0.handles.get(request.handle)?;
        let database = self.database_indexed_by(&handle, &request).await;
        let (site, lock) = (&self.0.site, request.on(&self.0.site, &handle, mode).await);
        if let Some(held) = handle.file.slots.in_the_way(&lock) {
            return Ok(Some(held));
        }
        // Samba asks before each read, which another node's unsaved writes must not stop.
        let Some(database) = database else { return Ok(site.test_for_programs_lock(lock).await) };
        // SQLite asks a hundred times while another node has the index, and again if that has only just let go.
        let seen = || site.seen_in_the_way(&lock).filter(|held| held.mode == Mode::Exclusive);
        if seen().is_some() {
            let shared = Lock { mode: Mode::Shared, ..lock.clone() };
            self.wait_for_index(&handle, database, site.until_free(&shared)).await;
        }
        let held = match seen().filter(|_| !site.lease_left().is_zero()) {
            Some(held) => Some(held),
            None => site.test_lock(lock.clone()).await,
        };
        let gives_way = self.gives_way(&handle.file, database, held.is_none()).await;
        if gives_way {
            // Those behind it give way in turn, so it must not sleep on once it is first.
            self.wait_for_index(&handle, database, site.watch_locks(|| !self.is_behind(database))).await;
        }
        Ok(held.or(gives_way.then_some(Lock { mode: Mode::Exclusive, ..lock })))
    }

    /// Saves the file and gives up a lock. The lock goes even if the save fails.
    pub async fn unlock(&self, request: LockRequest) -> Result<()> {
        let handle = self.0.handles.get(request.handle)?;
        if !handle.file.lock_owners.lock().contains_key(&(request.family, request.owner)) {
            return Ok(());
        }
        handle.pages_were_dropped(&mut *handle.file.state.lock().await);
        let (site, file, lock) =
            (&self.0.site, &handle.file, request.on(&self.0.site, &handle, Mode::Shared).await);
        if !site.has_room_for(&lock, true).await {
            return Err(Errno::NOLCK);
        }
        let foresight = self.foresight_to_unlock(&handle, &lock);
        self.save_and_unlock(&handle, lock.family, lock.owner, lock.range, foresight).await?;
        // Windows programs lock and unlock ranges in the middle of a save.
        if handle.of_samba().is_none() {
            let mut state = file.state.lock().await;
            if state.progress.has_written(handle.id) && !handle.has_staged(&state) {
                state.note(Event::Unlock(handle.id));
                drop(state);
                self.finish_unlocked(file).await;
                self.forget_idle_database(file).await;
            }
        }
        handle.backoff.lock().note_answer(Instant::now());
        Ok(())
    }

    pub(crate) async fn save_and_unlock(
        &self,
        handle: &Handle,
        family: Family,
        owner: u64,
        range: RangeInclusive<u64>,
        foresight: Option<Foresight>,
    ) -> Result<()> {
        let saved = self.save_for_others(&handle.file, Some(handle)).await;
        let saved = saved.and(self.save_log_behind(&handle.file, &range).await);
        // Nothing would stop them once the lock is given up. A node that has a lease has heard of any loss.
        if self.0.site.is_locking(handle.file.ino, family, owner) {
            self.0.site.fresh().await;
            self.discard_all_unlocked_writes().await;
        }
        if family == Family::Posix {
            self.keep_locked_for_index(handle, owner, &range).await;
            self.leave_index(&handle.file, owner, &range).await;
            handle.file.slots.release(owner, &range);
        }
        self.0.site.unlock_with(handle.file.ino, family, owner, range, foresight).await;
        self.finish_unlocked(&handle.file).await;
        self.forget_idle_database(&handle.file).await;
        saved
    }

    /// Ends the locks that belong to a handle rather than to a process.
    pub(crate) async fn unlock_all(&self, handle: &Handle) {
        let owners: Vec<_> =
            handle.file.lock_owners.lock().extract_if(|_, through| *through == handle.id).collect();
        for ((family, owner), _) in owners {
            // The writers' own closes will report a failure.
            let _ = self.save_and_unlock(handle, family, owner, 0..=u64::MAX, None).await;
        }
    }

    /// Whether programs may have stored into it. Through a handle that bypasses the cache, a mapping must read its pages first.
    pub(crate) fn may_be_mapped(&self, file: &OpenFile) -> bool {
        self.mappers_of(file).iter().any(|it| file.has_pages.load(Ordering::Relaxed) || !it.bypasses_cache)
    }

    /// The kernel keeps what is stored in a mapping to itself. The caller must not have the file's turn.
    pub(crate) async fn collect_mapped_pages(&self, file: &OpenFile) {
        let state = file.state.lock().await;
        if self.may_be_mapped(file) && state.index.is_none() {
            drop(state);
            let (fs, ino) = (self.clone(), file.ino);
            hawser_site::blocking(move || fs.0.write_back.get().into_iter().for_each(|ask| ask(ino))).await;
        }
    }

    /// Saves the file before a lock is given up.
    /// If the lock was taken `through` a handle that has no part in them, that does not make them whole.
    pub(crate) async fn save_for_others(&self, file: &OpenFile, through: Option<&Handle>) -> Result<()> {
        // The lock's next holder may be on another node, and the unlock may finish the file for other sites.
        self.collect_mapped_pages(file).await;
        let (turn, state) = (self.turn_to_save(file).await, file.state.lock().await);
        let is_bystander = state.database.is_none() && through.is_some_and(|it| !it.has_part_in(&state));
        let is_nothing_to_save = is_bystander && state.unsaved.is_none();
        // A user who has written nothing must not be able to have other users' writes thrown away.
        let is_anothers = |uid| state.unsaved.iter().flat_map(|it| &it.programs).all(|it| it.uid != uid);
        let is_stranger = is_bystander && through.is_some_and(|it| it.uid != 0 && is_anothers(it.uid));
        let writer = through.filter(|_| !is_bystander);
        let is_refused =
            |writer: &Handle| state.progress.refusal(writer.id, false).filter(|_| !state.is_built_on());
        let refusal = writer.and_then(is_refused).map(Errno::from_raw_os_error);
        let close = writer.map(|writer| writer.closing(&state));
        drop(state);
        let save = async {
            refusal.map_or(Ok(()), Err)?;
            if !is_stranger {
                self.outwait_overdraft(file).await;
            }
            if let Some(close) = close {
                self.tell(file, &turn, close).await?;
            }
            self.save_if_written(file, &turn).await
        };
        if !is_nothing_to_save
            && let Err(error) = save.await
            && !is_stranger
        {
            // Saved later, they would land on top of whatever the next holder of the lock has written.
            self.discard_writes(file, &mut *file.state.lock().await, error);
            return Err(error);
        }
        Ok(())
    }
}
