//! What the kernel may remember: no names, no attributes and no access lists. It asks for those each time.
//!
//! It does keep an open file's size and pages, and mappings and `sendfile` use those without asking. So when
//! the file changes behind the kernel's back, the node *refreshes* it: it looks the file up on its own mount,
//! under a secret name, and the kernel takes the new size from the answer and drops its pages.
//!
//! FUSE has a message for that, but it cannot shrink a file, and it makes the kernel discard any answer that is
//! on its way and go on with the size that it had. `journal/fresh-reads.md` has the rest.
//!
//! The kernel also keeps each directory's parent, for `..`. That is put right by looking up the new path.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, thread};

use fuser::{INodeNo, Notifier};
use hawser_model::{MAX_NAME_BYTES, Name};
use hawser_site::{Cache, Change, Site};
use hawser_tree::{Companion, Event, Ino};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, StatxFlags};
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::node_ids::{Directories, ino};
use crate::FileSystem;
use crate::file::OpenFile;

/// Well within a lease. A refresh can wait for a page that is being read, and so for any number of things.
const LONGEST_WAIT: Duration = Duration::from_millis(200);

/// The kernel moves a directory only if no other call has the locks for that just then.
const TRIES_TO_MOVE: usize = 200;
const BETWEEN_TRIES: Duration = Duration::from_millis(25);

pub(super) struct KernelCache {
    fs: FileSystem,
    runtime: Handle,
    /// A directory in the mount's root, in which each inode goes by its number. Its name is too long
    /// for any real file, and nobody else knows it.
    by_number: PathBuf,
    pub directories: Arc<Mutex<Directories>>,
    /// Set as soon as the session exists, before it reads any request.
    pub notifier: OnceLock<Notifier>,
    /// Each is closed when its refresh ends.
    refreshes: Mutex<Vec<watch::Receiver<()>>>,
}

impl KernelCache {
    pub fn new(fs: FileSystem, mountpoint: &Path) -> Self {
        let by_number = mountpoint.join(format!("{:01$x}", rand::random::<u128>(), MAX_NAME_BYTES + 1));
        let (directories, notifier, refreshes) = Default::default();
        Self { fs, runtime: Handle::current(), by_number, directories, notifier, refreshes }
    }

    pub fn is_secret(&self, name: &[u8]) -> bool {
        self.by_number.file_name().is_some_and(|secret| secret.as_encoded_bytes() == name)
    }

    /// Catches `file` up with the site, and then the kernel with it if need be.
    pub fn refresh(&self, file: Arc<OpenFile>) {
        // With no pages, only the size is at stake. That is not worth a wait for a save here, which may itself be waiting
        // for the other node. Nor is it for SQLite, which saves often, and asks for a file's size before it maps any of it.
        let is_sqlites = |name: &Name| file.is_database.load(Relaxed) || Companion::of(name).is_some();
        let is_awaited = file.has_pages.load(Relaxed)
            || file.state.try_lock().is_ok_and(|state| !is_sqlites(&state.item.place.name));
        let ended = is_awaited.then(|| self.begin_refresh());
        let (site, notifier) = (self.fs.0.site.clone(), self.notifier.get().cloned());
        let path = self.by_number.join(file.ino.0.to_string());
        self.runtime.spawn(async move {
            let (_ended, _refreshing) = (ended, file.refreshing.lock().await);
            let mut state = file.state.lock().await;
            state.observe(&site, &site.view());
            if !std::mem::take(&mut state.pages.needs_refresh) {
                return;
            }
            let (id, size) = (INodeNo(file.ino.0), state.size());
            drop(state);
            hawser_site::blocking(move || {
                // The node's user may be barred from the root. These fail only if the file or the mount is gone.
                if let (Err(_), Some(notifier)) = (look_up(&path, |_| {}), notifier) {
                    let _ = notifier.store(id, size, &[]).and_then(|()| notifier.inval_inode(id, 0, 0));
                }
            })
            .await
        });
    }

    /// Has the kernel move `dir` to where the site has it, if it has it under another parent.
    fn follow_move(&self, dir: Ino) {
        let ids = self.directories.lock().parents(dir).into_iter().map(|(id, _)| id);
        for id in ids.filter(|id| new_path(&self.fs.0.site, &self.directories, *id).is_some()) {
            let (site, directories) = (self.fs.0.site.clone(), self.directories.clone());
            let mountpoint = self.by_number.parent().expect("it is in the root").to_owned();
            let ended = self.begin_refresh();
            self.runtime.spawn(async move {
                let _ended = ended;
                for _ in 0..TRIES_TO_MOVE {
                    let Some(path) = new_path(&site, &directories, id) else { return };
                    let (path, directories) = (mountpoint.join(path), directories.clone());
                    if hawser_site::blocking(move || try_to_move(id, &path, &directories)).await {
                        return;
                    }
                    tokio::time::sleep(BETWEEN_TRIES).await;
                }
                directories.lock().strand(id);
            });
        }
    }

    /// Other nodes' calls wait until this is dropped.
    fn begin_refresh(&self) -> watch::Sender<()> {
        let ((ended, has_ended), mut refreshes) = (watch::channel(()), self.refreshes.lock());
        refreshes.retain(|refresh| refresh.has_changed().is_ok());
        refreshes.push(has_ended);
        ended
    }

    /// Has the kernel write the pages of mappings back, and drop all. It waits for reads and write-backs in progress.
    pub fn drop_pages(&self, id: INodeNo) -> io::Result<()> {
        self.notifier.wait().inval_inode(id, 0, 0)
    }
}

impl Cache for KernelCache {
    fn changed(&self, change: &Change) {
        let (files, site) = (&self.fs.0.files, &self.fs.0.site);
        let Change::Applied(applied) = change else {
            files.all().into_iter().for_each(|file| self.refresh(file));
            let all = self.directories.lock().all();
            return all.into_iter().for_each(|dir| self.follow_move(dir));
        };
        let inode =
            |(by, event): &(_, Event)| if let Event::Inode(ino) = event { Some((*ino, *by)) } else { None };
        for (ino, by) in applied.events.iter().filter_map(inode).collect::<BTreeSet<_>>() {
            match files.get(ino) {
                Some(file) => self.refresh(file),
                None if by != Some(site.node()) => self.follow_move(ino),
                None => {}
            }
        }
    }

    fn caught_up(&self) -> Pin<Box<dyn Future<Output = ()> + Send>> {
        let refreshes = self.refreshes.lock().clone();
        let all = async {
            for mut refresh in refreshes {
                let _ = refresh.changed().await;
            }
        };
        Box::pin(async { drop(tokio::time::timeout(LONGEST_WAIT, all).await) })
    }
}

/// The path of a directory that the kernel has under the wrong parent.
fn new_path(site: &Site, directories: &Mutex<Directories>, id: INodeNo) -> Option<PathBuf> {
    let (_, old) = directories.lock().parents(ino(id)).into_iter().find(|(known, _)| *known == id)?;
    let rows = site.view();
    // Directories that have merged go by one number.
    let old = rows.tree().stat(old).ok().map(|parent| parent.ino);
    rows.tree()
        .locate(ino(id))
        .filter(|at| Some(at.dir) != old && rows.tree().stat(ino(id)).is_ok_and(|dir| dir.ino == ino(id)))?;
    Some(rows.tree().path(ino(id))?.iter().map(|name| OsStr::from_bytes(name.as_bytes())).collect())
}

/// Returns whether that is settled. If this node's user may not look there, the directory is stranded.
fn try_to_move(id: INodeNo, path: &Path, directories: &Mutex<Directories>) -> bool {
    let mover = OnceLock::new();
    let found = look_up(path, |thread| {
        _ = directories.lock().movers.insert(*mover.get_or_init(|| thread), (id, None))
    });
    let mut directories = directories.lock();
    match (found, mover.get().and_then(|thread| directories.movers.remove(thread)?.1)) {
        (Ok(()), Some(place)) => directories.put(Some(id), Some(place)),
        (Err(error), _) if error.kind() == io::ErrorKind::PermissionDenied => directories.strand(id),
        _ => return false,
    }
    true
}

/// Looks up a path on this node's own mount, after saying by which thread.
///
/// That is done by a thread which shares no descriptors. A killed process closes those only when the last thread
/// that has them ends, and this one would wait for ever for a mount that stayed open with nobody to serve it.
#[expect(unsafe_code, reason = "no crate offers this call safely")]
fn look_up(path: &Path, by: impl FnOnce(u32) + Send) -> io::Result<()> {
    let alone = || {
        // SAFETY: it affects only this thread, which uses no descriptor and ends with the next call.
        if unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) } != 0 {
            return Err(io::Error::last_os_error());
        }
        by(rustix::thread::gettid().as_raw_nonzero().get() as u32);
        let flags = AtFlags::STATX_DONT_SYNC | AtFlags::SYMLINK_NOFOLLOW;
        Ok(rustix::fs::statx(CWD, path, flags, StatxFlags::empty()).map(drop)?)
    };
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, alone)?.join().expect("it does not panic")
    })
}
