//! The index of a write-ahead log, `NAME-shm`, is memory that a database's programs share by mapping a file.
//!
//! They are all on one node, and the first of them builds it afresh. So its bytes stay in that node's memory
//! and are never saved: no full disk can refuse them, and no older index can come back in their place.

use std::collections::{HashMap, HashSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_site::{Family, Lock, Mode};
use hawser_tree::{Companion, Ino};
use parking_lot::Mutex;

use super::SHARED_BYTES;
use crate::open::file::{OpenFile, State};
use crate::open::handles::Handle;
use crate::open::page_copies::TwinsOf;
use crate::{Edit, Errno, FileSystem, LockRequest, Result};

/// SQLite locks this byte before it touches an index, and until it closes it. A file that merely has
/// such a name is saved like any other.
pub(super) const IN_USE_BYTE: u64 = 128;
/// Its transactions lock the bytes from here up to that one. This is for the one that writes.
pub(super) const WRITE_LOCK_BYTE: u64 = 120;

/// SQLite's pauses between its tries for an index grow to a third of a second. On a busy machine the calls with which it
/// then takes the index can need seconds more.
const GIVE_WAY_FOR: Duration = Duration::from_secs(4);

/// The owner of the node's own lock on a database whose index is in use. No handle has this number.
const FOR_INDEX: u64 = u64::MAX;

/// For each user on a node. That is enough for logs of over 100 GB.
const USER_BYTES: u64 = 256 << 20;

/// How much memory each user's indexes have.
#[derive(Clone, Default)]
pub(crate) struct IndexMemory(Arc<Mutex<HashMap<u32, u64>>>);

pub(crate) struct Index {
    bytes: Vec<u8>,
    /// The owners of the locks on [`IN_USE_BYTE`].
    users: HashSet<u64>,
    /// The database, if the node has locked it in their stead.
    keeps: Option<Ino>,
    memory: IndexMemory,
    /// Whose memory it counts as.
    uid: u32,
}

impl Index {
    pub(super) fn is_used_by(&self, owner: u64) -> bool {
        self.users.contains(&owner)
    }

    pub fn size(&self) -> u64 {
        self.bytes.len() as u64
    }

    pub fn read(&self, offset: u64, len: usize) -> Bytes {
        let [from, to] = [offset, offset.saturating_add(len as u64)].map(|at| at.min(self.size()) as usize);
        Bytes::copy_from_slice(&self.bytes[from..to])
    }

    pub fn apply(&mut self, edit: &Edit) -> Result<()> {
        let reach = edit.reach(self.size());
        self.resize(if matches!(edit, Edit::Truncate(_)) { reach } else { reach.max(self.size()) })?;
        let before_reach = &mut self.bytes[..reach as usize];
        match edit {
            Edit::Write { data, .. } | Edit::Append(data) => {
                before_reach[reach as usize - data.len()..].copy_from_slice(data)
            }
            Edit::Zero(Range { start, .. }) => before_reach[*start as usize..].fill(0),
            Edit::Grow(_) | Edit::Truncate(_) => {}
        }
        Ok(())
    }

    fn resize(&mut self, size: u64) -> Result<()> {
        let mut users = self.memory.0.lock();
        let taken = (users.get(&self.uid).unwrap_or(&0) - self.size()).saturating_add(size);
        if taken > USER_BYTES {
            return Err(Errno::NOMEM);
        }
        users.insert(self.uid, taken);
        users.retain(|_, taken| *taken > 0);
        drop(users);
        self.bytes.resize(size as usize, 0);
        self.bytes.shrink_to(2 * size as usize);
        Ok(())
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        self.resize(0).expect("nothing needs no memory");
    }
}

impl FileSystem {
    /// If `request` is for a lock on the index of a database that is in use, that database.
    ///
    /// It may be one that has [lost its name](super::outdated). Its connection maps the same index, which must not start
    /// afresh beneath it.
    pub(crate) async fn database_indexed_by(&self, index: &Handle, request: &LockRequest) -> Option<Ino> {
        if request.family != Family::Posix || !(WRITE_LOCK_BYTE..=IN_USE_BYTE).contains(request.range.start())
        {
            return None;
        }
        let role = self.role_of(&index.file.state.lock().await.item);
        let current = role.database.filter(|_| role.companion == Some(Companion::Index));
        current.or_else(|| self.outdated_database_of(index))
    }

    /// Whether to tell SQLite that an index which `is_free` is not, because a program on another node has waited longer.
    ///
    /// SQLite only tries now and then, for ten seconds, so a node whose programs come back at once would keep the
    /// index to itself. Each takes its lock on the database first, and those locks are the queue.
    pub(crate) async fn gives_way(&self, index: &OpenFile, database: Ino, is_free: bool) -> bool {
        let is_in_use = index.state.lock().await.index.is_some();
        let is_behind = self.is_behind(database);
        let Some(database) = self.0.files.get(database) else { return false };
        let mut since = database.giving_way.lock();
        *since = (is_free && is_behind && !is_in_use).then(|| since.unwrap_or_else(Instant::now));
        since.is_some_and(|since| since.elapsed() < GIVE_WAY_FOR)
    }

    /// Whether another node is first in the queue for the index of `database`.
    pub(crate) fn is_behind(&self, database: Ino) -> bool {
        let site = &self.0.site;
        site.view().first_to_lock(database).is_some_and(|first| first != site.node())
    }

    /// Call it once `request` has been granted. Unless a program here has kept the index in use all along,
    /// another node may have written the log meanwhile, so the index starts empty.
    pub(crate) async fn use_index(&self, handle: &Handle, database: Ino, request: &LockRequest) {
        if request.range != (IN_USE_BYTE..=IN_USE_BYTE) {
            return;
        }
        let mut state = handle.file.state.lock().await;
        if state.index.is_none() {
            let (bytes, users, memory) = (Vec::new(), HashSet::new(), self.0.indexes.clone());
            self.replace_index(
                &handle.file,
                &mut state,
                Some(Index { bytes, users, keeps: None, memory, uid: handle.uid }),
            );
            state.database = Some(database);
        }
        state.index.iter_mut().for_each(|index| _ = index.users.insert(request.owner));
    }

    /// Call it before `owner` unlocks `range`, since another node may then take over.
    pub(crate) async fn leave_index(&self, file: &OpenFile, owner: u64, range: &RangeInclusive<u64>) {
        let mut state = file.state.lock().await;
        if let Some(index) = state.index.as_mut().filter(|_| range.contains(&IN_USE_BYTE))
            && index.users.remove(&owner)
            && index.users.is_empty()
        {
            let kept = index.keeps;
            self.replace_index(file, &mut state, None);
            if let Some(database) = kept {
                self.0.site.unlock(database, Family::Mapping, FOR_INDEX, 0..=0).await;
            }
        }
    }

    /// Call it before `owner` unlocks `range`. Closing any descriptor of a database, as a program does that copies it, ends
    /// SQLite's lock behind its back. It goes on with its log, so the node keeps the database locked until the index is left.
    pub(crate) async fn keep_locked_for_index(
        &self,
        database: &Handle,
        owner: u64,
        range: &RangeInclusive<u64>,
    ) {
        let (site, file) = (&self.0.site, database.file.ino);
        let find_index = || self.open_companion(file, Companion::Index);
        let ends_lock =
            database.file.is_database.load(Ordering::Relaxed) && range.contains(SHARED_BYTES.start());
        let Some(index) = ends_lock.then(find_index).flatten() else { return };
        let mut state = index.state.lock().await;
        if let Some(index) = state.index.as_mut().filter(|it| it.users.contains(&owner) && it.keeps.is_none())
        {
            index.keeps = Some(file);
            let (family, owner, mode, pid) = (Family::Mapping, FOR_INDEX, Mode::Shared, database.opener().id);
            site.lock(Lock { file, place: None, family, owner, pid, uid: database.uid, range: 0..=0, mode })
                .await;
        }
    }

    fn replace_index(&self, file: &OpenFile, state: &mut State, index: Option<Index>) {
        state.index = index;
        state.pages.outdate();
        state.pages.twins = TwinsOf::new();
        self.refresh(file);
    }
}
