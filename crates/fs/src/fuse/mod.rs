//! Mounts a [`FileSystem`] through FUSE.

mod adapter;
mod annex;
mod cache;
mod calls;
pub(crate) mod connection;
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
pub(crate) mod page_drops;
pub(crate) mod pulse;
mod replies;
pub(crate) mod risks;
mod short_reads;
mod vacated;
pub(crate) mod watchdog;
mod xattrs;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use std::{fs, io, thread};

use fuser::{BackgroundSession, Config, INodeNo, MountOption, Session, SessionACL};
use hawser_site::{Cache, Site};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use rustix::mount::UnmountFlags;
use rustix::process::{getegid, geteuid};
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep};

use self::adapter::Adapter;
use self::cache::KernelCache;
use self::calls::Calls;
use self::connection::Connection;
pub use self::covered::Covered;
pub use self::early::EarlyMount;
use self::pulse::Pulse;
use self::risks::{Risk, Unfit};
use crate::crew::Crew;
use crate::gate::Device;
use crate::gate::sentry::Posts;
use crate::locks::directories::DirectoryLocks;
use crate::samba::socket::Socket;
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
    /// If the machine has any other, the mount is refused.
    pub accepted_risks: Vec<Risk>,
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
    /// The mount could answer wrongly.
    #[error(transparent)]
    Unfit(#[from] Unfit),
    /// The system refused to let go of the mount.
    #[error("cannot unmount {0}: {1}; try `fusermount3 -uz` on it")]
    Unmount(PathBuf, io::Error),
}

/// A mounted tree. Call [`Mount::unmount`] to end it.
pub struct Mount {
    fs: FileSystem,
    cache: Arc<KernelCache>,
    covered: Arc<Covered>,
    attached: Attached,
    session: BackgroundSession,
    /// It ends only if the gate turns out to be unfit.
    guarding: tokio::sync::Mutex<tokio::task::JoinHandle<Unfit>>,
    ended: watch::Receiver<bool>,
    _samba: JoinSet<()>,
}

/// Mounts `site`'s tree, after clearing any mount that a killed node left there.
pub async fn mount(site: Site, options: MountOptions) -> Result<Mount, MountError> {
    let MountOptions { mountpoint, data_dir, early, gate, accepted_risks } = options;
    let data_dir = data_dir.canonicalize().map_err(|error| MountError::DataDir(data_dir, error))?;
    let fs = FileSystem::new(site.clone());
    *fs.0.dead_files.lock() = early.as_ref().and_then(|early| early.dead_files.lock().take());
    if early.is_some() {
        fs.0.inquiries_go_to.get_or_init(|| gate.clone());
    }
    let socket = Socket::bind(&data_dir).map_err(|error| MountError::DataDir(data_dir.clone(), error))?;
    let _samba = JoinSet::from_iter([socket.serve(fs.clone())]);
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
    let (crew, agreed) = (Arc::new(OnceLock::new()), Arc::new(OnceLock::new()));
    let adapter = Adapter {
        directory_locks: DirectoryLocks::new(fs.clone(), gate.clone()),
        gate: gate.clone(),
        guarded,
        pulse: Pulse::start(fs.clone(), gate.clone()),
        agreed: agreed.clone(),
        fs: fs.clone(),
        calls: Calls::new(fs.clone(), crew.clone()),
        cache: cache.clone(),
        directories: cache.mover.directories.clone(),
        detour_links: Arc::default(),
        data_dir: data_dir.clone(),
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
        let mut found = gate.shortcomings().map_err(failed)?;
        let config = config(&data_dir, early.is_some() || may_allow_others());
        let threads = config.n_threads.unwrap_or(1);
        let covered = match &early {
            Some(early) => early.covered.clone(),
            None => {
                clear_dead_mounts(&mountpoint)?;
                Covered::open(&mountpoint).map_err(failed)?.into()
            }
        };
        let own = (early.is_none() && geteuid().is_root())
            .then(|| Connection::mount(&mountpoint, &data_dir, geteuid().as_raw(), getegid().as_raw()));
        let own = own.transpose().map_err(failed)?;
        let (session, device, why_plain) = match own.as_ref().or(early.as_ref().map(|it| &it.connection)) {
            Some(Connection { queue, device, why_plain }) => {
                let session =
                    queue.try_clone().and_then(|it| Session::from_fd(adapter, it, config.acl, config));
                (session, *device, why_plain.clone())
            }
            None => {
                let session = Session::new(adapter, &mountpoint, &config).map_err(failed)?;
                let why_plain = Some("the node was not started as root".into());
                (Ok(session), device_of(&mountpoint).map_err(failed)?, why_plain)
            }
        };
        let attached =
            Attached { mountpoint: covered.path.clone(), device: early.is_none().then_some(device) };
        let session = session.map_err(failed)?;
        found.splice(..0, handshake::shortcomings(*agreed.wait(), why_plain));
        risks::judge(found, &accepted_risks)?;
        if early.is_none() {
            covered.close();
        }
        cache.notifier.get_or_init(|| session.notifier());
        drop(crew.set(Crew::new(session.as_fd(), threads).map_err(failed)?.recalled_when_idle()));
        let (to_sentry, to_watchdog) = UnixStream::pair().map_err(failed)?;
        let posts = Posts { queue: session.as_fd().as_raw_fd(), watchdog: to_watchdog.as_raw_fd() };
        if let Some(Err(error)) = gate.start_sentry(device, posts) {
            tracing::warn!(error, "while this node is paused, its mappings will miss other nodes' saves");
        }
        let session = session.spawn().map_err(failed)?;
        fs.0.device.get_or_init(|| device);
        watchdog::start(device, to_sentry);
        let may_bypass = fs.0.can_bypass.load(Ordering::Relaxed);
        let guarding = tokio::spawn(guard(gate, device, may_bypass, accepted_risks, guarded_sender)).into();
        let setting =
            early.map_or_else(|| read_ahead_setting(&mountpoint), |early| early.read_ahead_setting());
        if let Err(error) = setting.and_then(|mut setting| setting.write_all(READ_AHEAD_KIB.as_bytes())) {
            tracing::info!(%error, "cannot have the kernel read further ahead; large files will be read more slowly");
        }
        Ok(Mount { fs, cache, covered, attached, session, guarding, ended, _samba })
    });
    mounting.await.expect("mounting does not panic")
}

/// Lookups wait until it is `done`.
async fn guard(
    gate: Arc<Gate>,
    device: Device,
    may_bypass: bool,
    accepted: Vec<Risk>,
    done: watch::Sender<bool>,
) -> Unfit {
    let guarded = hawser_site::blocking(move || gate.guard(device, may_bypass)).await;
    if let Err(unfit) = risks::judge(Vec::from_iter(guarded.and_then(Result::err)), &accepted) {
        std::mem::forget(done);
        return unfit;
    }
    done.send_replace(true);
    std::future::pending().await
}

/// Detaches a mount when it is dropped, if that is still in its place.
struct Attached {
    mountpoint: PathBuf,
    /// `None` if it is not for this process to detach.
    device: Option<Device>,
}

impl Attached {
    fn detach(&mut self, how: UnmountFlags) -> Result<(), MountError> {
        let path = &self.mountpoint;
        match self.device.take().filter(|device| device_of(path).ok() == Some(*device)) {
            Some(_) => detach(path, how).map_err(|error| MountError::Unmount(path.clone(), error)),
            None => Ok(()),
        }
    }
}

impl Drop for Attached {
    fn drop(&mut self) {
        // The kernel waits for a `fuseblk` mount's server to agree, and nothing may be serving it.
        drop(self.detach(UnmountFlags::FORCE))
    }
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
        let Self { mut attached, session, ended, .. } = self;
        // Once it has ended, another mount may have been given its number.
        attached.device.take_if(|_| *ended.borrow());
        let detached = spawn_blocking(move || attached.detach(UnmountFlags::empty())).await;
        // The session lasts while any program has a file open, and dropping it waits for that.
        thread::spawn(move || drop(session));
        detached.expect("detaching does not panic")
    }

    /// Resolves if reads cannot be guarded after all. The node must then stop.
    pub async fn unfit(&self) -> MountError {
        (&mut *self.guarding.lock().await).await.expect("guarding does not panic").into()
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
    let kind = if major == 0 { "" } else { "-fuseblk" };
    File::options().write(true).open(format!("/sys/class/bdi/{major}:{minor}{kind}/read_ahead_kb"))
}

fn device_of(mountpoint: &Path) -> io::Result<Device> {
    // Asking the node could wait for a majority.
    let root = rustix::fs::statx(CWD, mountpoint, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    Ok((root.stx_dev_major, root.stx_dev_minor))
}

fn may_allow_others() -> bool {
    let allows = |conf: String| conf.lines().any(|line| line.trim() == "user_allow_other");
    geteuid().is_root() || fs::read_to_string("/etc/fuse.conf").is_ok_and(allows)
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
        detach(&found.mountpoint, UnmountFlags::empty())
            .map_err(|error| MountError::Unmount(found.mountpoint, error))?;
        thread::spawn(move || drop(last));
    }
    Ok(())
}

fn detach(mountpoint: &Path, how: UnmountFlags) -> io::Result<()> {
    match rustix::mount::unmount(mountpoint, UnmountFlags::DETACH | how) {
        Err(Errno::PERM) => {
            let helper = Command::new("fusermount3").args(["-u", "-z", "--"]).arg(mountpoint).output()?;
            let complaint = || io::Error::other(String::from_utf8_lossy(&helper.stderr).trim().to_owned());
            helper.status.success().then_some(()).ok_or_else(complaint)
        }
        result => Ok(result?),
    }
}
