//! A lost lock stops the program that held it, in every file, and no other program.
//!
//! A node that is silent for too long loses its locks, and others may then take them. Until such a program gives
//! up what it takes for its lock, all its changes are refused, and the writes that it has staged become a copy.
//! So it is with those of the processes that it has started, and of any others that share the descriptor of a `flock`.
//!
//! A restart loses the locks too. Their holders are then known by the descriptors that they have on the old mount.
//!
//! A file that was created with `O_EXCL` and is not closed or synced yet counts as a lock. It is lost once its name is taken.

use std::collections::HashSet;

use hawser_site::{Cargo, Family, Fence, Found, LostLock};
use hawser_tree::{At, Call, CallError, Ino, Item};

use crate::callers::dead_files::{DeadFile, dead_files};
use crate::callers::inquiry::Inquiry;
use crate::callers::process::{Process, has_ended, lineage};
use crate::error::broken;
use crate::open::file::{OpenFile, State, Turn};
use crate::open::handles::Handle;
use crate::{Caller, Errno, FileSystem, HandleId, Result};

/// Who makes a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Program {
    pub uid: u32,
    /// The id of its process or of any thread of that, or 0 if it is hidden from this node.
    pub id: u32,
}

impl From<Caller> for Program {
    fn from(caller: Caller) -> Self {
        Self { uid: caller.uid, id: caller.thread }
    }
}

impl Program {
    pub fn of(uid: u32, process: Option<Process>) -> Self {
        Self { uid, id: process.map_or(0, Process::pid) }
    }

    /// This node itself, acting for a user.
    pub fn node(uid: u32) -> Self {
        Self { uid, id: std::process::id() }
    }

    /// `lineage` is that of `other`. Hidden processes can be told apart only by their users.
    fn includes(self, other: Self, lineage: &[u32]) -> bool {
        if lineage.is_empty() { self.uid == other.uid } else { lineage.contains(&self.id) }
    }
}

/// A program that takes itself for the holder of a lock.
struct Holder {
    program: Program,
    file: Ino,
    /// For a lock that belongs to all who share the descriptor.
    shared: Option<HandleId>,
}

impl FileSystem {
    /// Makes a call for a program, unless that has lost a lock.
    pub(crate) async fn call_for(&self, by: Program, call: Call) -> Result<Result<Option<Item>, CallError>> {
        self.call_checked(by, call, None).await
    }

    /// The same, for a rename or `rmdir` that must fit what the kernel has `found`.
    pub(crate) async fn call_checked(
        &self,
        by: Program,
        call: Call,
        found: Option<Found>,
    ) -> Result<Result<Option<Item>, CallError>> {
        let leaves = match &call {
            Call::Unlink(at, _) | Call::Rename { from: at, .. } => Some(at),
            _ => None,
        };
        if leaves.is_some_and(|at| self.forget_lost_name(by, at)) {
            return Err(lock_is_lost());
        }
        if let Call::Create { at, .. } = &call {
            self.forget_lost_name(by, at);
        }
        let (site, call, found, uid) = (&self.0.site, &call, &found, self.author_of(by));
        let attempt = |fence| async move {
            // The node may have been given up since the kernel looked the names up.
            self.take_up_rewrites().await;
            match found.clone() {
                Some(found) => site.move_fenced(fence, uid, call.clone(), found).await,
                None => site.call_fenced(fence, uid, call.clone(), Cargo::default()).await,
            }
        };
        self.fenced(|| self.is_stopped([by], None), attempt).await
    }

    /// Makes a call unless `is_stopped`, which is asked again if more has been lost than it could know of.
    pub(crate) async fn call_unless(
        &self,
        is_stopped: impl Fn() -> bool,
        uid: u32,
        call: Call,
        cargo: Cargo,
    ) -> Result<Result<Option<Item>, CallError>> {
        self.fenced(is_stopped, |fence| self.0.site.call_fenced(fence, uid, call.clone(), cargo.clone()))
            .await
    }

    async fn fenced<T, F: Future<Output = Option<T>>>(
        &self,
        is_stopped: impl Fn() -> bool,
        call: impl Fn(Fence) -> F,
    ) -> Result<T> {
        loop {
            self.0.site.ready().await;
            let fence: Fence = self.0.site.fence();
            if is_stopped() {
                return Err(lock_is_lost());
            }
            if let Some(result) = call(fence).await {
                return Ok(result);
            }
        }
    }

    /// Fails if the program is known to have lost a lock: any, or one on `file`.
    pub(crate) fn check_locks_of(&self, program: Program, file: Option<Ino>) -> Result<()> {
        if self.is_stopped([program], file) { Err(lock_is_lost()) } else { Ok(()) }
    }

    /// Whether the file has writes that were made under a lock that is known to be lost.
    pub(crate) fn has_unlocked_writes(&self, state: &State) -> bool {
        state.unsaved.as_ref().is_some_and(|unsaved| self.is_stopped(unsaved.programs.iter().copied(), None))
    }

    /// Takes such writes from the file, before other programs read them or add to them.
    pub(crate) async fn discard_unlocked_writes(&self, file: &OpenFile, _: &Turn<'_>) {
        let mut state = file.state.lock().await;
        if self.has_unlocked_writes(&state) {
            self.keep_writes_as_copy(file, &mut state, lock_is_lost());
        }
    }

    /// The same, for a caller that has no turn. It waits for nothing unless a lock is lost.
    pub(crate) async fn discard_unlocked_writes_to(&self, file: &OpenFile) {
        if self.has_lost_locks() && self.has_unlocked_writes(&*file.state.lock().await) {
            self.discard_unlocked_writes(file, &file.turn.lock().await).await;
        }
    }

    /// Call it when a lock has been taken, and before one is given up.
    pub(crate) async fn discard_all_unlocked_writes(&self) {
        if self.has_lost_locks() {
            for file in self.0.files.all() {
                self.discard_unlocked_writes_to(&file).await;
            }
        }
    }

    /// `handle` is being released. If it made a lock file and lost that, its program is about to remove another's.
    pub(crate) async fn let_go_of_name(&self, handle: &Handle) {
        if handle.file.maker.lock().as_ref().is_none_or(|maker| maker.handle != handle.id) {
            return;
        }
        let is_lost = self.0.site.lost_names().contains(&handle.file.ino);
        if is_lost {
            self.discard_all_unlocked_writes().await;
        }
        let mut maker = handle.file.maker.lock();
        if let Some(Maker { program, at, .. }) = maker.take().filter(|_| is_lost) {
            self.0.lost_names.lock().insert(at, program);
        }
    }

    /// Returns whether `program` had lost its lock file at `at`.
    fn forget_lost_name(&self, program: Program, at: &At) -> bool {
        let mut lost = self.0.lost_names.lock();
        lost.get(at).is_some_and(|maker| maker.includes(program, &lineage(program.id)))
            && lost.remove(at).is_some()
    }

    fn has_lost_locks(&self) -> bool {
        !self.0.site.lost_locks().is_empty() || !self.holders_of_lost_locks().is_empty()
    }

    pub(crate) fn is_stopped(&self, programs: impl IntoIterator<Item = Program>, file: Option<Ino>) -> bool {
        let mut holders = self.holders_of_lost_locks();
        holders.retain(|holder| file.is_none_or(|file| file == holder.file));
        let is_stopped = |program: Program| {
            let lineage = lineage(program.id);
            let is_among = |holder: &Holder| {
                holder.program.includes(program, &lineage) || self.has_inherited(holder, &lineage)
            };
            program.id != std::process::id() && holders.iter().any(is_among)
        };
        !holders.is_empty() && programs.into_iter().any(is_stopped)
    }

    /// A process whose parent has ended can be known only by its having the file open without having opened it.
    fn has_inherited(&self, holder: &Holder, lineage: &[u32]) -> bool {
        let Some((shared, &device)) = holder.shared.zip(self.0.device.get()) else { return false };
        let is_its_own = |handle: &Handle| {
            handle.file.ino == holder.file && handle.id != shared && lineage.contains(&handle.opener().id)
        };
        let has_open = |&pid: &u32| self.0.inquire(Inquiry::HasOpen { pid, device, inode: holder.file.0 });
        lineage.iter().any(|pid| has_open(pid) == Some(true)) && self.0.handles.those(is_its_own).is_empty()
    }

    fn holders_of_lost_locks(&self) -> Vec<Holder> {
        let claims = self.lost_claims().into_iter();
        let mut holders =
            Vec::from_iter(claims.map(|(program, file)| Holder { program, file, shared: None }));
        for lost in self.0.site.lost_locks() {
            // An `fcntl` lock that outlives its process is of the kind that belongs to a descriptor.
            let through =
                || self.0.files.get(lost.file)?.lock_owners.lock().get(&(lost.family, lost.owner)).copied();
            let shared = match lost.family {
                Family::Flock => Some(HandleId(lost.owner)),
                _ => has_ended(lost.pid).then(through).flatten(),
            };
            // In `exec 9>lock; flock 9` the process that takes the lock ends at once.
            let opener = shared.and_then(|id| self.0.handles.get(id).ok()).map(|handle| handle.opener());
            let programs = [Program { uid: lost.uid, id: lost.pid }].into_iter().chain(opener);
            holders.extend(programs.map(|program| Holder { program, file: lost.file, shared }));
        }
        for file in self.0.site.lost_names().into_iter().filter_map(|ino| self.0.files.get(ino)) {
            let maker = file.maker.lock().as_ref().map(|maker| maker.program);
            holders.extend(maker.map(|program| Holder { program, file: file.ino, shared: None }));
        }
        if self.0.device.get().is_some() {
            let mut earlier = self.0.earlier_holders.lock();
            let earlier = earlier.get_or_insert_with(|| self.holders_before_restart());
            earlier.retain(|(_, file)| file.is_still_open());
            holders.extend(earlier.iter().map(|(uid, file)| Holder {
                program: Program { uid: *uid, id: file.pid },
                file: Ino(file.inode),
                shared: None,
            }));
        }
        holders
    }

    /// Each with its user.
    fn holders_before_restart(&self) -> Vec<(u32, DeadFile)> {
        let (locks, found_as_root) = (self.0.site.locks_lost_earlier(), self.0.dead_files.lock().take());
        if locks.is_empty() {
            return Vec::new();
        }
        let files = found_as_root.unwrap_or_else(dead_files);
        let open: HashSet<_> = files.iter().map(|file| (file.pid, file.inode)).collect();
        let holder = |file: DeadFile| {
            // Whoever took a `flock` may have ended, and left it to those who share its descriptor.
            let is_handed_on =
                |lock: &LostLock| lock.family == Family::Flock && !open.contains(&(lock.pid, file.inode));
            let mut on_it = locks.iter().filter(|lock| lock.file.0 == file.inode);
            Some((on_it.find(|lock| lock.pid == file.pid || is_handed_on(lock))?.uid, file))
        };
        files.into_iter().filter_map(holder).collect()
    }
}

/// Who created a file with `O_EXCL`, and where.
pub(crate) struct Maker {
    pub handle: HandleId,
    pub program: Program,
    pub at: At,
}

pub(crate) fn lock_is_lost() -> Errno {
    broken("this node was taken for dead, and the program has lost a lock")
}
