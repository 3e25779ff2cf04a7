//! Mounts a [`FileSystem`] through FUSE.

mod adapter;
mod annex;
mod cache;
mod calls;
mod convert;
mod covered;
mod detours;
mod early;
pub(crate) mod errands;
mod export;
mod files;
mod handshake;
pub(crate) mod locate;
mod locks;
mod moves;
mod names;
pub(crate) mod node_ids;
mod notices;
mod replies;
mod short_reads;
mod vacated;
mod watchdog;
mod xattrs;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use std::{fs, io, thread};

use fuser::{BackgroundSession, Config, INodeNo, MountOption, Session, SessionACL, SessionUnmounter};
use hawser_site::{Cache, Site};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use rustix::mount::UnmountFlags;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use self::adapter::Adapter;
use self::cache::KernelCache;
use self::calls::Calls;
pub use self::covered::Covered;
pub use self::early::EarlyMount;
use crate::crew::Crew;
use crate::locks::directories::DirectoryLocks;
use crate::samba::long_names::LongNames;
use crate::{Errno, FileSystem, Gate, editors::editors_file, locate};

/// Requests that wait leave these threads, so more would only share out the same processors.
const MAX_THREADS: usize = 16;
/// As much as the kernel reads ahead on a fast disk of its own.
const READ_AHEAD_KIB: &str = "8192";
/// How long a node that is stopping waits for open files, whose releases may be on their way.
const LAST_RELEASES: Duration = Duration::from_secs(1);

/// Where to mount.
#[derive(Clone, Debug)]
pub struct MountOptions {
    /// The directory that shows the tree. It is made if it is missing.
    pub mountpoint: PathBuf,
    /// The node's data directory, which [`locate`] reports. Large unsaved writes are kept under it.
    pub data_dir: PathBuf,
    /// The mount, if it has been made already. It then outlasts the node, and answers `ENOTCONN`.
    pub early: Option<Arc<EarlyMount>>,
    /// The process that stays root.
    pub gate: Arc<Gate>,
}

/// Why the tree could not be mounted or unmounted.
#[derive(Debug, thiserror::Error)]
pub enum MountError {
    /// A running node already serves the mount point.
    #[error("{mountpoint} is already served by the node in {data_dir}; stop it, or mount elsewhere")]
    InUse {
        /// The mount point.
        mountpoint: PathBuf,
        /// The other node's data directory.
        data_dir: PathBuf,
    },
    /// The data directory cannot be found.
    #[error("cannot use {0}: {1}")]
    DataDir(PathBuf, io::Error),
    /// The system refused the mount.
    #[error(
        "cannot mount on {0}: {1}; check the directory, and that fuse3 is installed and /dev/fuse can be opened"
    )]
    Mount(PathBuf, io::Error),
    /// The system refused to let go of the mount.
    #[error("cannot unmount {0}: {1}; try `fusermount3 -uz` on it")]
    Unmount(PathBuf, io::Error),
}

/// A mounted tree. Call [`Mount::unmount`] to end it; dropping it unmounts too, but blocks the thread.
pub struct Mount {
    fs: FileSystem,
    cache: Arc<KernelCache>,
    covered: Arc<Covered>,
    mountpoint: PathBuf,
    session: BackgroundSession,
    unmounter: SessionUnmounter,
    ended: watch::Receiver<bool>,
}

/// Mounts `site`'s tree, after clearing any mount that a killed node left there.
pub async fn mount(site: Site, options: MountOptions) -> Result<Mount, MountError> {
    let MountOptions { mountpoint, data_dir, early, gate } = options;
    let data_dir = data_dir.canonicalize().map_err(|error| MountError::DataDir(data_dir, error))?;
    let fs = FileSystem::new(site.clone());
    *fs.0.dead_files.lock() = early.as_ref().and_then(|early| early.dead_files.lock().take());
    if early.is_some() {
        fs.0.inquiries_go_to.get_or_init(|| gate.clone());
    }
    let cache = Arc::new(KernelCache::new(fs.clone(), &mountpoint));
    let (ended_sender, ended) = watch::channel(false);
    site.attach(Arc::downgrade(&cache) as Weak<dyn Cache>);
    let (kernel, files) = (Arc::downgrade(&cache), fs.0.files.clone());
    fs.0.refresh.get_or_init(|| {
        Box::new(move |ino| _ = kernel.upgrade().zip(files.get(ino)).map(|(cache, file)| cache.refresh(file)))
    });
    let kernel = Arc::downgrade(&cache);
    // It fails only if the mount is gone.
    fs.0.write_back
        .get_or_init(|| Box::new(move |ino| _ = kernel.upgrade().map(|it| it.drop_pages(INodeNo(ino.0)))));
    let kernel = Arc::downgrade(&cache);
    fs.0.probe_inode_lock.get_or_init(|| {
        Box::new(move |ino| {
            let cache = kernel.upgrade();
            tokio::spawn(async move {
                if let Some(cache) = cache {
                    cache.probe_inode_lock(ino).await;
                }
            })
        })
    });
    let (guarded_sender, guarded) = watch::channel(false);
    let crew = Arc::new(OnceLock::new());
    let adapter = Adapter {
        directory_locks: DirectoryLocks::new(fs.clone(), gate.clone()),
        gate: gate.clone(),
        guarded,
        fs: fs.clone(),
        calls: Calls::new(fs.clone(), crew.clone()),
        cache: cache.clone(),
        directories: cache.mover.directories.clone(),
        detour_links: Arc::default(),
        long_names: Arc::new(LongNames::new().into()),
        ended: ended_sender,
    };
    let mounting = spawn_blocking(move || {
        let editors = early.as_ref().and_then(|early| early.editors.lock().take());
        match editors.map_or_else(|| editors_file::Opened::new(&mountpoint, &data_dir), Ok) {
            Ok(file) => fs.0.editors.lock().processes.keep_in(file),
            Err(error) => tracing::warn!(%error, "a restart will forget which versions programs have read"),
        }
        match editors_file::Opened::of_samba(&data_dir) {
            Ok(file) => fs.0.editors.lock().samba_users.keep_in(file),
            Err(error) => {
                tracing::warn!(%error, "a restart will forget which versions Samba's users have read")
            }
        }
        let failed = |error| MountError::Mount(mountpoint.clone(), error);
        let config = config(&data_dir, early.is_some() || may_allow_others());
        let threads = config.n_threads.unwrap_or(1);
        let (covered, session) = match &early {
            Some(early) => (
                early.covered.clone(),
                early.device().and_then(|device| Session::from_fd(adapter, device, config.acl, config)),
            ),
            None => {
                clear_dead_mounts(&mountpoint)?;
                (
                    Covered::open(&mountpoint).map_err(failed)?.into(),
                    Session::new(adapter, &mountpoint, &config),
                )
            }
        };
        let mut session = session.map_err(failed)?;
        cache.notifier.get_or_init(|| session.notifier());
        drop(crew.set(Crew::new(session.as_fd(), threads).map_err(failed)?));
        let unmounter = session.unmount_callable();
        let session = session.spawn().map_err(failed)?;
        if let Ok(device) = device_of(&mountpoint) {
            fs.0.device.get_or_init(|| device);
            watchdog::start(device.1);
            cache.notices.start(gate.clone());
            tokio::spawn(guard(gate, device, fs.0.can_bypass.load(Ordering::Relaxed), guarded_sender));
        }
        let setting =
            early.map_or_else(|| read_ahead_setting(&mountpoint), |early| early.read_ahead_setting());
        if let Err(error) = setting.and_then(|mut setting| setting.write_all(READ_AHEAD_KIB.as_bytes())) {
            tracing::info!(%error, "cannot have the kernel read further ahead; large files will be read more slowly");
        }
        Ok(Mount { fs, cache, covered, mountpoint, session, unmounter, ended })
    });
    mounting.await.expect("mounting does not panic")
}

async fn guard(gate: Arc<Gate>, device: (u32, u32), may_bypass: bool, done: watch::Sender<bool>) {
    if let Err(error) = hawser_site::blocking(move || gate.guard(device, may_bypass)).await {
        tracing::warn!(
            %error,
            "cannot use fanotify, so sendfile can miss a save or send zeros during one; start the node as root"
        );
    }
    done.send_replace(true);
}

impl Mount {
    /// The tree that is mounted.
    pub fn file_system(&self) -> &FileSystem {
        &self.fs
    }

    /// The directory beneath it.
    pub fn covered(&self) -> Arc<Covered> {
        self.covered.clone()
    }

    /// Saves all that programs have written, and takes no more: later writes wait until this process ends.
    pub async fn save_for_good(&self) -> Result<(), Errno> {
        self.save_last_writes(std::mem::forget).await
    }

    /// Likewise, but they wait only for as long as `keep` keeps what it is given.
    pub async fn save_last_writes(&self, keep: impl FnOnce(crate::WritesPaused)) -> Result<(), Errno> {
        let (fs, deadline) = (&self.fs, Instant::now() + LAST_RELEASES);
        while fs.is_busy() && Instant::now() < deadline {
            sleep(LAST_RELEASES / 100).await;
        }
        // The kernel writes the pages of a mapping back before it drops them.
        let mappers = fs.0.handles.those(|handle| handle.could_be_mapped());
        for file in BTreeSet::from_iter(mappers.iter().map(|handle| handle.file.ino)) {
            let (cache, id) = (self.cache.clone(), INodeNo(file.0));
            // This process could not end while the kernel waited for it, as it would without a majority.
            fs.0.site.confirmed().await;
            // It fails only if the mount is gone.
            drop(spawn_blocking(move || cache.drop_pages(id)).await);
        }
        keep(fs.pause_writes().await);
        fs.save_all_for_the_last_time().await
    }

    /// Detaches the tree, even if programs are using it. What has not been saved by then is lost.
    pub async fn unmount(self) -> Result<(), MountError> {
        let Self { mountpoint, session, mut unmounter, .. } = self;
        let detached = spawn_blocking(move || unmounter.unmount()).await;
        // The session lasts while any program has a file open, and dropping it waits for that.
        thread::spawn(move || drop(session));
        detached.expect("detaching does not panic").map_err(|error| MountError::Unmount(mountpoint, error))
    }

    /// Resolves once somebody else has unmounted the tree.
    pub async fn ended(&self) {
        drop(self.ended.clone().wait_for(|ended| *ended).await);
    }
}

fn config(data_dir: &Path, is_shared: bool) -> Config {
    let mut config = Config::default();
    config.mount_options = vec![
        MountOption::FSName(data_dir.to_string_lossy().into_owned()),
        MountOption::Subtype(locate::SUBTYPE.to_owned()),
        MountOption::DefaultPermissions,
        MountOption::NoAtime,
        // Root at one site must not thereby be root at all of them.
        MountOption::NoSuid,
        MountOption::NoDev,
    ];
    config.n_threads = Some(thread::available_parallelism().map_or(2, usize::from).clamp(2, MAX_THREADS));
    if is_shared {
        config.acl = SessionACL::All;
    } else {
        tracing::warn!(
            "only this user can use the mount; to share it, put user_allow_other in /etc/fuse.conf"
        );
    }
    config
}

/// The kernel's 128 KiB keep one processor busy at most. Only root may ask for more.
fn read_ahead_setting(mountpoint: &Path) -> io::Result<File> {
    let (major, minor) = device_of(mountpoint)?;
    File::options().write(true).open(format!("/sys/class/bdi/{major}:{minor}/read_ahead_kb"))
}

fn device_of(mountpoint: &Path) -> io::Result<(u32, u32)> {
    // Asking the node could wait for a majority.
    let root = rustix::fs::statx(CWD, mountpoint, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    Ok((root.stx_dev_major, root.stx_dev_minor))
}

fn may_allow_others() -> bool {
    let allows = |conf: String| conf.lines().any(|line| line.trim() == "user_allow_other");
    rustix::process::geteuid().is_root() || fs::read_to_string("/etc/fuse.conf").is_ok_and(allows)
}

fn clear_dead_mounts(path: &Path) -> Result<(), MountError> {
    let failed = |error| MountError::Mount(path.to_owned(), error);
    while let Some(found) = locate(path).map_err(failed)? {
        // Forced, because the kernel may have attributes cached from before the node died.
        let probe =
            rustix::fs::statx(CWD, &found.mountpoint, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS);
        if !matches!(probe, Err(Errno::NOTCONN | Errno::CONNABORTED)) {
            return Err(MountError::InUse { mountpoint: found.mountpoint, data_dir: found.data_dir });
        }
        // Whoever lets go of a mount last has to free all that the kernel has cached of it, which can take seconds.
        let last = rustix::fs::open(&found.mountpoint, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        detach(&found.mountpoint).map_err(|error| MountError::Unmount(found.mountpoint, error))?;
        thread::spawn(move || drop(last));
    }
    Ok(())
}

fn detach(mountpoint: &Path) -> io::Result<()> {
    match rustix::mount::unmount(mountpoint, UnmountFlags::DETACH) {
        Err(Errno::PERM) => {
            let helper = Command::new("fusermount3").args(["-u", "-z", "--"]).arg(mountpoint).output()?;
            let complaint = || io::Error::other(String::from_utf8_lossy(&helper.stderr).trim().to_owned());
            helper.status.success().then_some(()).ok_or_else(complaint)
        }
        result => Ok(result?),
    }
}
