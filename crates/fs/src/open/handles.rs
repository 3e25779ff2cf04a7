//! A handle is one open of a file: who opened it, how, and what it has done since.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

pub use hawser_file_state::HandleId;
use hawser_model::Seen;
use hawser_tree::Basis;
use parking_lot::{Mutex, RwLock};

use crate::callers::process::Process;
use crate::editors::perusal::Perusal;
use crate::editors::{Address, Editor};
use crate::locks::claims::Claim;
use crate::locks::lost::Program;
use crate::open::appends::Habit;
use crate::open::file::{OpenFile, State, Unsaved};
use crate::open::read_ahead::Run;
use crate::samba::opens::Descriptor;
use crate::sqlite::Backoff;
use crate::{Errno, Metadata, Result};

/// How a file is opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct Access {
    /// For reading.
    pub read: bool,
    /// For writing.
    pub write: bool,
    /// `O_APPEND`.
    pub append: bool,
    /// `O_TRUNC`.
    pub truncate: bool,
    /// `O_NOFOLLOW`.
    pub no_follow: bool,
    /// To run it.
    pub execute: bool,
    /// The caller lacks the privilege to truncate a file and leave it set-user-id.
    pub drop_set_id: bool,
    /// Not by its name, but by way of a descriptor, as with `/dev/stderr`.
    pub by_descriptor: bool,
}

/// A file that has just been opened.
#[derive(Clone, Copy, Debug)]
pub struct Opened {
    /// Its reads and writes are to go past the kernel's cache of pages.
    pub bypasses_cache: bool,
    /// For later calls, and at last for [`crate::FileSystem::release`].
    pub handle: HandleId,
    /// The file.
    pub metadata: Metadata,
    /// What the caller has cached from earlier opens is still right. If not, it must drop that.
    pub unchanged: bool,
}

pub(crate) struct Handle {
    pub id: HandleId,
    pub file: Arc<OpenFile>,
    pub uid: u32,
    pub access: Access,
    pub claim: Mutex<Option<Claim>>,
    pub process: Option<Process>,
    /// Set if Samba has opened it for a client.
    pub samba: Option<Descriptor>,
    /// The thread that opened it.
    pub thread: u32,
    /// Who last wrote through it. It may have been handed on to any number of processes.
    pub(super) writer: Mutex<Program>,
    pub by_real_name: bool,
    /// What the process had seen before it opened the file blind. The first write that is no append uses it up.
    pub(super) basis: Mutex<Option<Basis>>,
    /// See [`hawser_tree::Save::refills`].
    pub read_before: Option<Seen>,
    /// See [`hawser_tree::Save::is_blind`].
    pub is_blind: AtomicBool,
    /// The process, and the name that it opened.
    pub(super) document: Option<(Process, Address)>,
    /// What it has read of a version that was new to its process, until it has read all or has saved over the rest.
    pub perusal: Mutex<Option<Perusal>>,
    /// Its reads and writes go past the kernel's cache of pages.
    pub bypasses_cache: bool,
    pub(super) run: Mutex<Run>,
    pub(super) has_written: AtomicBool,
    /// Its last edit has emptied the file.
    pub(super) has_just_emptied: AtomicBool,
    /// It has created the file with `O_TRUNC`, and has made no edit since.
    pub has_just_made: AtomicBool,
    /// A descriptor of it has been closed since it last took a lock. If that was the last one, its release is on the way.
    pub closed_since_lock: AtomicBool,
    pub habit: Mutex<Habit>,
    /// It has read or replaced the file, and so knows what is before the bytes that it appends.
    pub knows_content: AtomicBool,
    /// SQLite has locked it as a database.
    pub locks_database: AtomicBool,
    pub backoff: Mutex<Backoff>,
    /// The kernel has written pages of a mapping back through it.
    pub wrote_back: AtomicBool,
    /// The kernel was last told through this handle to drop its pages after this many changes.
    pub dropping_pages: AtomicU64,
    /// The file's [`State::discards`] when this handle last knew what is in it.
    pub(super) discards: AtomicU64,
}

/// Handles by id. Each is a descriptor in some process, so the kernel bounds their number.
pub(crate) struct Handles<T> {
    open: RwLock<HashMap<HandleId, Arc<T>>>,
    next: AtomicU64,
}

impl<T> Handles<T> {
    pub fn new() -> Self {
        Self { open: RwLock::default(), next: AtomicU64::new(1) }
    }

    pub fn add(&self, handle: impl FnOnce(HandleId) -> T) -> (HandleId, Arc<T>) {
        let id = HandleId(self.next.fetch_add(1, Ordering::Relaxed));
        let handle = Arc::new(handle(id));
        self.open.write().insert(id, handle.clone());
        (id, handle)
    }

    pub fn get(&self, id: HandleId) -> Result<Arc<T>> {
        self.open.read().get(&id).cloned().ok_or(Errno::BADF)
    }

    pub fn those(&self, is_wanted: impl Fn(&T) -> bool) -> Vec<Arc<T>> {
        self.open.read().values().filter(|handle| is_wanted(handle)).cloned().collect()
    }

    pub fn remove(&self, id: HandleId) -> Result<Arc<T>> {
        self.open.write().remove(&id).ok_or(Errno::BADF)
    }
}

impl Handle {
    pub fn opened(&self, state: &State, unchanged: bool) -> Opened {
        let (metadata, bypasses_cache) = (state.metadata(self.file.ino), self.bypasses_cache);
        Opened { handle: self.id, metadata, unchanged, bypasses_cache }
    }

    pub fn opener(&self) -> Program {
        Program::of(self.uid, self.process)
    }

    pub fn editor(&self) -> Option<Editor> {
        Editor::new(self.process, self.uid)
    }

    pub fn writer(&self) -> Program {
        *self.writer.lock()
    }

    /// Whose work its writes are. An NFS server writes as the workstation's user, but opens and truncates as root, whoever has asked.
    pub(super) fn author(&self) -> u32 {
        match self.writer().uid {
            _ if !self.process.is_some_and(Process::is_nfs_server) => self.uid,
            0 => hawser_model::UNKNOWN_USER,
            user => user,
        }
    }

    /// Whether an `fsync` by `user` can finish its writes. An NFS server is one process for all users, but writes and commits as each.
    pub fn may_sync_as(&self, user: u32) -> bool {
        !self.process.is_some_and(Process::is_nfs_server) || self.writer().uid == user
    }

    pub fn may_write(&self) -> bool {
        self.access.write
    }

    /// Samba maps no file of its clients.
    pub fn could_be_mapped(&self) -> bool {
        self.access.read && self.access.write && self.of_samba().is_none()
    }

    /// The name that it was opened by, unless its process is hidden.
    pub fn name(&self) -> Option<Address> {
        self.document.map(|(_, name)| name)
    }

    pub fn of_samba(&self) -> Option<(Process, Address)> {
        self.document.filter(|(process, _)| process.is_samba())
    }

    /// The kernel writes a mapping back through any handle that could have made it.
    pub fn may_have_staged(&self, unsaved: &Unsaved) -> bool {
        unsaved.writers.contains_key(&self.id) || unsaved.is_mapped && self.access.read && self.access.write
    }

    /// Whether any of the changes since the file was last whole may be its own.
    pub fn has_part_in(&self, state: &State) -> bool {
        state.progress.has_written(self.id) || self.has_staged(state)
    }

    pub fn has_staged(&self, state: &State) -> bool {
        state.unsaved.as_ref().is_some_and(|it| self.may_have_staged(it))
    }

    /// Its own edits are now made to the version that it opened.
    pub fn has_read(&self) {
        *self.basis.lock() = None;
        self.knows_content.store(true, Ordering::Relaxed);
        self.is_blind.store(false, Ordering::Relaxed);
    }

    /// Whether what it reads may be its own writing.
    pub fn has_written_over(&self) -> bool {
        self.has_written.load(Ordering::Relaxed) && self.knows_content.load(Ordering::Relaxed)
    }

    pub fn can_read(&self) -> bool {
        self.access.read
    }

    pub fn may_have_written(&self) -> bool {
        self.access.write || self.access.truncate
    }

    /// It has taken a lock, so its program does not go by what it read before.
    pub fn reads_afresh(&self, state: &State) {
        self.discards.store(state.discards, Ordering::Relaxed);
    }

    /// The handle was opened by no system call, so the kernel dropped no pages for it.
    pub fn is_not_the_kernels(&self) {
        self.dropping_pages.store(0, Ordering::Relaxed);
    }

    /// The handle's open, and any lock that it took, have returned to their caller.
    pub fn pages_were_dropped(&self, state: &mut State) {
        let dropped_after = &mut state.pages.dropped_after;
        *dropped_after = self.dropping_pages.load(Ordering::Relaxed).max(*dropped_after);
    }
}
