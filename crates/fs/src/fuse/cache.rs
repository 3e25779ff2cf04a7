//! What the kernel may remember: no names, no attributes and no access lists. It asks for those each time.
//!
//! It does keep an open file's size and pages, and mappings and `sendfile` use those without asking. So when
//! the file changes behind the kernel's back, the node *refreshes* it: it looks the file up on its own mount,
//! under a secret name, and the kernel takes the new size from the answer and drops its pages.
//!
//! Every other answer that has the file's size waits for the refresh, and so does a `sendfile`, at the [gate](crate::gate).
//!
//! FUSE has a message for that, but it cannot shrink a file, and it makes the kernel discard any answer that is
//! on its way and go on with the size that it had. `journal/fresh-reads.md` has the rest.
//!
//! The kernel also keeps each directory's parent, for `..`. That is [put right](super::moves) by a lookup too.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::pin::{Pin, pin};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, thread};

use fuser::{INodeNo, Notifier};
use hawser_model::{MAX_NAME_BYTES, Name, Time};
use hawser_site::{Applied, Cache, Change, Position, Site, View};
use hawser_tree::{Companion, Event, Ino};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Statx, StatxFlags};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinHandle;

use super::errands::Errand;
use super::moves::Mover;
use super::node_ids::{Directories, REMEMBERED_THREADS};
use super::page_drops::drop_pages;
use super::pulse::outdatable;
use super::vacated::Vacated;
use crate::file_system::now;
use crate::open::file::OpenFile;
use crate::recent::Recent;
use crate::{Errno, FileSystem, Metadata, Result};

/// Well within a lease. A refresh can wait for a page that is being read, and so for any number of things.
const LONGEST_WAIT: Duration = Duration::from_millis(200);

/// The kernel discards a lookup's answer if the file was written or truncated meanwhile. Writes wait for a refresh.
const TRIES_TO_REFRESH: usize = 100;

/// A lookup may need the lock on the root, and a call that has that may be waiting for the refresh.
const LONGEST_LOOKUP: Duration = Duration::from_secs(5);

/// No file has this attribute. The kernel lets anybody ask to remove one of its kind, and locks the inode for that.
pub(super) const PROBE_XATTR: &str = "system.hawser.probe";

pub(super) struct KernelCache {
    fs: FileSystem,
    runtime: Handle,
    /// A directory in the mount's root, in which each inode goes by its number. Its name is too long
    /// for any real file, and nobody else knows it.
    secret: String,
    pub mover: Mover,
    pub vacated: Arc<Vacated>,
    /// The file that each thread has just found by name, and not opened since.
    pub just_found: Mutex<Recent<u32, Ino>>,
    /// Set as soon as the session exists, before it reads any request.
    pub notifier: OnceLock<Notifier>,
    /// Each is closed when its refresh ends. With it, the position of the view when that began.
    refreshes: Mutex<Vec<(Position, watch::Receiver<()>)>>,
}

impl KernelCache {
    pub fn new(fs: FileSystem, mountpoint: &Path) -> Self {
        let secret = format!("{:01$x}", rand::random::<u128>(), MAX_NAME_BYTES + 1);
        let directories = Arc::new(Mutex::new(Directories::new()));
        let mover = Mover {
            site: fs.0.site.clone(),
            mountpoint: mountpoint.into(),
            gate: fs.0.inquiries_go_to.get().cloned(),
            directories,
        };
        let (vacated, just_found) = (Vacated::new(mover.clone()), Recent::new(REMEMBERED_THREADS).into());
        let (notifier, refreshes) = Default::default();
        Self { fs, runtime: Handle::current(), secret, mover, vacated, just_found, notifier, refreshes }
    }

    /// The kernel is about to be given an answer with this inode, which it counts.
    pub fn note_lookup(&self, ino: Ino) {
        self.fs.0.nameless.lock().note_lookup(ino);
    }

    pub fn is_secret(&self, name: &[u8]) -> bool {
        self.secret.as_bytes() == name
    }

    /// Catches `file` up with the site, and then the kernel with it if need be.
    pub fn refresh(&self, file: Arc<OpenFile>) -> JoinHandle<()> {
        // With no pages, only the size is at stake. That is not worth a wait for a save here, which may itself be waiting
        // for the other node. Nor is it for SQLite, which saves often, and asks for a file's size before it maps any of it.
        let is_sqlites = |name: &Name| file.is_database.load(Relaxed) || Companion::of(name).is_some();
        let is_awaited = file.has_pages.load(Relaxed)
            || file.state.try_lock().is_ok_and(|state| !is_sqlites(&state.item.place.name));
        let ended = is_awaited.then(|| self.begin_refresh());
        let (mover, notifier) = (self.mover.clone(), self.notifier.get().cloned());
        let refresh =
            Refresh { site: self.fs.0.site.clone(), mover, secret: self.secret.clone(), notifier, file };
        self.runtime.spawn(async move {
            let _ended = ended;
            refresh.run().await
        })
    }

    /// Ends once the kernel has no size or page of the file that is older than what this node has seen of it.
    pub async fn up_to_date(&self, ino: Ino) {
        let Some(file) = self.fs.0.files.get(ino) else { return };
        let needs_refresh = file.state.lock().await.pages.needs_refresh;
        // They take turns, so this one ends after any that is under way.
        if needs_refresh || file.refreshing.try_lock().is_err() {
            drop(self.refresh(file).await);
        }
    }

    /// Holds back an `answer` that may tell a program of new bytes, until a store into them through a mapping would be saved.
    /// The kernel writes a page back only as far as the size that it has, and takes the rest for zeros.
    pub async fn once_storable<T>(&self, ino: Ino, answer: impl Future<Output = T>) -> T {
        let answer = answer.await;
        let file = self.fs.0.files.get(ino).filter(|file| file.has_pages.load(Relaxed));
        if file.is_some_and(|file| self.fs.has_neighbours() && self.fs.may_be_mapped(&file)) {
            self.up_to_date(ino).await;
        }
        answer
    }

    /// The answer to a refresh's lookup. The kernel drops the pages on seeing a new time, and asks again before it
    /// shows that to anybody. But it takes the new size first.
    pub async fn answer_refresh(&self, ino: Ino) -> Result<Metadata> {
        let file = self.fs.0.files.get(ino).ok_or(Errno::NOENT)?;
        let state = file.state.lock().await;
        match state.pages.ends_before(state.size()) {
            true => Err(Errno::AGAIN),
            false => Ok(Metadata { mtime: state.pages.stamp, ..state.metadata(ino) }),
        }
    }

    /// Causes a request that the kernel makes only between two writes to an open file.
    pub async fn probe_inode_lock(&self, ino: Ino) {
        for _ in 0..TRIES_TO_REFRESH {
            match self.mover.run_errand(Errand::Probe { secret: self.secret.clone(), file: ino }).await {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.up_to_date(ino).await,
                _ => return,
            }
        }
    }

    /// Has the kernel move `dir` to where the site has it, if it has it under another parent.
    pub fn follow_move(&self, dir: Ino) {
        for id in self.mover.take_misplaced(dir) {
            self.runtime.spawn(self.mover.clone().run(id, self.begin_refresh()));
        }
    }

    /// Other nodes' calls wait until this is dropped.
    fn begin_refresh(&self) -> watch::Sender<()> {
        let position = self.fs.0.site.view().position();
        let ((ended, has_ended), mut refreshes) = (watch::channel(()), self.refreshes.lock());
        refreshes.retain(|(_, refresh)| refresh.has_changed().is_ok());
        refreshes.push((position, has_ended));
        ended
    }

    /// Has the kernel write the pages of mappings back, and drop all. It waits for reads and write-backs in progress.
    pub fn drop_pages(&self, id: INodeNo) -> io::Result<()> {
        self.notifier.wait().inval_inode(id, 0, 0)
    }
}

/// One refresh of one file.
struct Refresh {
    site: Site,
    mover: Mover,
    secret: String,
    notifier: Option<Notifier>,
    file: Arc<OpenFile>,
}

impl Refresh {
    async fn run(&self) {
        let _refreshing = self.file.refreshing.lock().await;
        let mut state = self.file.state.lock().await;
        state.observe(&self.site, &self.site.view());
        if !std::mem::take(&mut state.pages.needs_refresh) {
            return;
        }
        drop(state);
        for _ in 0..TRIES_TO_REFRESH {
            match self.attempt().await.map_err(|error| error.kind()) {
                Ok(true) => return self.file.state.lock().await.pages.note_refreshed(),
                Ok(false) | Err(io::ErrorKind::WouldBlock) => {}
                Err(io::ErrorKind::TimedOut) => break,
                // The node's user is barred from the root, and its gate is not root. The answers that are waiting then bring the size.
                Err(_) => {
                    if self.file.has_pages.load(Relaxed) {
                        let (dropped, file) = (self.drop_pages(), self.file.clone());
                        tokio::spawn(async move {
                            dropped.await;
                            file.state.lock().await.pages.note_refreshed()
                        });
                    }
                    return;
                }
            }
        }
        self.drop_pages().await;
        self.file.state.lock().await.pages.needs_refresh = true;
    }

    /// Returns whether the kernel has taken the answer.
    async fn attempt(&self) -> io::Result<bool> {
        let (mut state, stamp) = (self.file.state.lock().await, now());
        state.pages.stamp = stamp;
        let has_outgrown_pages = state.pages.ends_before(state.size());
        drop(state);
        if has_outgrown_pages {
            // The message discards the answers that are waiting, so it is sent only if a lookup can follow.
            self.look_up(None, stamp).await?;
            self.file.state.lock().await.pages.ends_at = None;
            self.drop_pages().await;
        }
        self.look_up(Some(self.file.ino), stamp).await
    }

    /// Looks up `file`, or else only the directory. Returns whether the kernel has that time for it.
    async fn look_up(&self, file: Option<Ino>, stamp: Time) -> io::Result<bool> {
        let mut lookup =
            pin!(self.mover.run_errand(Errand::HasTime { secret: self.secret.clone(), file, stamp }));
        loop {
            match tokio::time::timeout(LONGEST_LOOKUP, &mut lookup).await {
                Ok(found) => return found,
                // It is waiting for a majority.
                Err(_) if self.site.lease_left().is_zero() => {}
                Err(elapsed) => return Err(elapsed.into()),
            }
        }
    }

    fn drop_pages(&self) -> impl Future<Output = ()> + use<> {
        let (notifier, id) = (self.notifier.clone(), INodeNo(self.file.ino.0));
        // It fails only if the file or the mount is gone.
        hawser_site::blocking(move || _ = notifier.map(|notifier| notifier.inval_inode(id, 0, 0)))
    }
}

impl Cache for KernelCache {
    fn replaced(&self, before: &View, applied: &Applied) {
        self.fs.tell_watchers(before, applied);
        let (nameless, rows) = (&self.fs.0.nameless, self.fs.0.site.view());
        for (_, event) in &applied.events {
            let (Event::Inode(ino) | Event::Unlinked(ino)) = *event else { continue };
            let is_in_kernel = nameless.lock().is_in_kernel(ino);
            // Not `stat`, which for each member of a merged directory would read all the others.
            if is_in_kernel
                && rows.tree().owner_of(ino).is_none()
                && let Ok(item) = before.stat(ino)
            {
                nameless.lock().keep(ino, item);
            }
        }
    }

    fn changed(&self, change: &Change) {
        let files = &self.fs.0.files;
        let Change::Applied(applied) = change else {
            files.all().into_iter().for_each(|file| drop(self.refresh(file)));
            let all = self.mover.directories.lock().all();
            return all.into_iter().for_each(|dir| self.follow_move(dir));
        };
        let inode = |(_, event): &(_, Event)| if let Event::Inode(ino) = event { Some(*ino) } else { None };
        for ino in applied.events.iter().filter_map(inode).collect::<BTreeSet<_>>() {
            match files.get(ino) {
                Some(file) => drop(self.refresh(file)),
                None => self.follow_move(ino),
            }
        }
    }

    fn caught_up(&self, since: Position) -> Pin<Box<dyn Future<Output = ()> + Send>> {
        let mut refreshes = self.refreshes.lock().clone();
        refreshes.retain(|(position, _)| *position > since);
        let all = async {
            for (_, mut refresh) in refreshes {
                let _ = refresh.changed().await;
            }
        };
        Box::pin(async { drop(tokio::time::timeout(LONGEST_WAIT, all).await) })
    }

    fn outlasts_leases(&self) -> bool {
        self.fs.0.files.all().iter().any(|file| file.has_pages.load(Relaxed))
    }

    /// The next read of a mapping then waits, like any other. No lookup can be made now, so it takes the message. That discards
    /// the answers that are waiting, so a file that is open for writing gets it only if root will look it up afterwards.
    fn lost_touch(&self) {
        let Some(notifier) = self.notifier.get().filter(|_| self.fs.has_neighbours()) else { return };
        let has_root = self.mover.gate.is_some() || rustix::process::geteuid().is_root();
        let written = self.fs.0.handles.those(|handle| !has_root && handle.may_write());
        let written = BTreeSet::from_iter(written.iter().map(|handle| handle.file.ino));
        let mut files = outdatable(&self.fs);
        files.retain(|file| !written.contains(file));
        // The message waits for any page that is being read, and so for the majority. It must not hold a thread of the runtime.
        let notifier = notifier.clone();
        let drop_range = move |file: Ino, Range { start, end }: Range<u64>| {
            // It fails only if the file or the mount is gone.
            let _ = notifier.inval_inode(INodeNo(file.0), start as i64, (end - start) as i64);
        };
        if let Err(error) = thread::Builder::new().spawn(move || drop_pages(&files, drop_range)) {
            tracing::warn!(%error, "cannot have the kernel drop the pages of mappings");
        }
    }
}

/// Looks up a path on this node's own mount, after saying by which thread.
pub(super) fn look_up(path: &Path, by: impl FnOnce(u32) + Send) -> io::Result<Statx> {
    on_own_mount(|| {
        by(rustix::thread::gettid().as_raw_nonzero().get() as u32);
        let flags = AtFlags::STATX_DONT_SYNC | AtFlags::SYMLINK_NOFOLLOW;
        Ok(rustix::fs::statx(CWD, path, flags, StatxFlags::MTIME)?)
    })
}

/// Makes a call on this node's own mount. It must use no descriptor.
///
/// That is done by a thread which shares no descriptors. A killed process closes those only when the last thread
/// that has them ends, and this one would wait for ever for a mount that stayed open with nobody to serve it.
#[expect(unsafe_code, reason = "no crate offers this call safely")]
pub(super) fn on_own_mount<T: Send>(call: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
    let alone = || {
        // SAFETY: it affects only this thread, which uses no descriptor and ends with the next call.
        if unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) } != 0 {
            return Err(io::Error::last_os_error());
        }
        call()
    };
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, alone)?.join().expect("it does not panic")
    })
}
