//! What all calls share, and how they reach the site.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use hawser_content::Space;
use hawser_model::Time;
use hawser_site::{Change, Fence, Position, Site, View};
use hawser_tree::{At, Event, Ino, Item};
use parking_lot::Mutex;
use tokio::sync::RwLock;
use tokio::task::{JoinHandle, JoinSet};

use crate::annex::Annex;
use crate::attributes::change_times::ChangeTimes;
use crate::callers::dead_files::DeadFile;
use crate::callers::process::Threads;
use crate::editors::Editors;
use crate::editors::strays::copy_strayed_edits;
use crate::error::Cause;
use crate::in_use::guard::Guard;
use crate::in_use::marks::LockFiles;
use crate::locks::claims::{AskForUses, Claims};
use crate::locks::lost::Program;
use crate::locks::mappings::lock_mappings;
use crate::names::listing::{DirHandle, ListingMemory};
use crate::names::nameless::Nameless;
use crate::names::respelling::LastLookups;
use crate::open::autosave::autosave;
use crate::open::comeback::watch_for_comeback;
use crate::open::file::OpenFile;
use crate::open::handles::{Handle, Handles};
use crate::open::own_side::Runs;
use crate::open::page_copies::Twins;
use crate::open::read_ahead::ReadAhead;
use crate::open::stage::StagingSpace;
use crate::open::strays::release_strays;
use crate::open::table::OpenFiles;
use crate::open::writers::Writers;
use crate::recent::Recent;
use crate::samba::Documents;
use crate::samba::clients::Clients;
use crate::samba::news::Watchers;
use crate::samba::resumptions::Attempts;
use crate::samba::rewrites::StreamTable;
use crate::sqlite::{IndexMemory, clear_up_after_dead_nodes};
use crate::{AskNeighbours, Errno, Gate, Result};

/// Enough to cover every system call that is between two of its requests.
const REMEMBERED_ITEMS: usize = 4096;

/// Who makes a call. The kernel has already checked that they may.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    /// The user.
    pub uid: u32,
    /// The group that new files get.
    pub gid: u32,
    /// The rights that new files do not get, unless their directory has a default access list.
    pub umask: u16,
    /// The calling thread's id, or 0 if it is not known.
    pub thread: u32,
}

/// A site's tree, as the programs on one node see it.
///
/// Without a majority, calls wait. A call that only reads, opens or takes a lock may be dropped at
/// any point. Any other must be run to its end, because its effect may be in the site log already.
#[derive(Clone)]
pub struct FileSystem(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub site: Site,
    pub staging: StagingSpace,
    pub files: OpenFiles,
    pub read_ahead: ReadAhead,
    pub claims: Claims,
    pub annex: Annex,
    pub guard: Guard,
    pub lock_files: LockFiles,
    pub ask_for_uses: OnceLock<AskForUses>,
    /// Shared by the calls that have created a file and have yet to give it a handle.
    pub creating: Arc<RwLock<()>>,
    /// Shared by the writes that are under way.
    pub writing: Arc<RwLock<()>>,
    pub handles: Handles<Handle>,
    pub dir_handles: Handles<DirHandle>,
    pub listings: ListingMemory,
    pub indexes: IndexMemory,
    pub editors: Mutex<Editors>,
    pub writers: Mutex<Writers>,
    /// How often this node had lost something when it last [took up its rewrites](crate::open::comeback).
    pub taken_up_at: Mutex<Fence>,
    pub last_lookups: Mutex<LastLookups>,
    pub samba_clients: Clients,
    pub watchers: Watchers,
    pub documents: Mutex<Documents>,
    pub attempts: Attempts,
    pub streams: StreamTable,
    pub change_times: Mutex<ChangeTimes>,
    pub append_runs: Mutex<Runs>,
    pub threads: Threads,
    pub last_saves: crate::open::room::LastSaves,
    pub twins: Mutex<Twins>,
    /// What was open on earlier mounts, if the node looked before it gave up root.
    pub dead_files: Mutex<Option<Vec<DeadFile>>>,
    /// Who held locks when this node last ended, once it has looked.
    pub earlier_holders: Mutex<Option<Vec<(u32, DeadFile)>>>,
    /// Who has closed a lock file after losing it, and may yet try to remove it.
    pub lost_names: Mutex<Recent<At, Program>>,
    /// A system call looks a name up, and only then opens or examines the inode. If the inode is
    /// replaced in between, the call goes on with what it found, as it would on a local disk.
    found: Mutex<Recent<Ino, (Position, Item, At)>>,
    pub nameless: Mutex<Nameless>,
    /// Brings the kernel up to date with an open file.
    pub refresh: OnceLock<Box<dyn Fn(Ino) + Send + Sync>>,
    /// Has the kernel write back what programs have stored in their mappings of a file. It blocks.
    pub write_back: OnceLock<Box<dyn Fn(Ino) + Send + Sync>>,
    /// Has the kernel take an open file's lock, and [say when it has it](FileSystem::answer_probe).
    pub probe_inode_lock: OnceLock<Box<dyn Fn(Ino) -> JoinHandle<()> + Send + Sync>>,
    pub ask_neighbours: OnceLock<AskNeighbours>,
    /// Whether a file can be mapped through a handle that bypasses the kernel's cache, as it can from Linux 6.6.
    pub can_bypass: AtomicBool,
    /// The major and minor number of the mount.
    pub device: OnceLock<(u32, u32)>,
    /// Set if this node has given up root.
    pub inquiries_go_to: OnceLock<Arc<Gate>>,
    _tasks: JoinSet<()>,
}

impl FileSystem {
    /// Needs a tokio runtime.
    pub fn new(site: Site) -> Self {
        let files = OpenFiles::new();
        let mut tasks = JoinSet::new();
        tasks.spawn(follow_open_files(site.clone(), files.clone()));
        let creating = Arc::new(RwLock::new(()));
        tasks.spawn(release_strays(site.clone(), files.clone(), creating.clone()));
        tasks.spawn(copy_strayed_edits(site.clone()));
        Self(Arc::new_cyclic(|shared| Shared {
            writing: Arc::default(),
            device: OnceLock::new(),
            inquiries_go_to: OnceLock::new(),
            staging: staging_space(&site),
            annex: Annex::new(site.clone()),
            site,
            files,
            read_ahead: ReadAhead::default(),
            claims: Claims::default(),
            guard: Guard::default(),
            lock_files: LockFiles::new(),
            ask_for_uses: OnceLock::new(),
            creating,
            refresh: OnceLock::new(),
            write_back: OnceLock::new(),
            probe_inode_lock: OnceLock::new(),
            ask_neighbours: OnceLock::new(),
            can_bypass: true.into(),
            handles: Handles::new(),
            dir_handles: Handles::new(),
            writers: Mutex::new(Writers::new()),
            taken_up_at: Mutex::default(),
            listings: ListingMemory::default(),
            indexes: IndexMemory::default(),
            last_lookups: Mutex::new(LastLookups::new()),
            samba_clients: Clients::default(),
            watchers: Watchers::default(),
            documents: Mutex::default(),
            attempts: Attempts::default(),
            streams: StreamTable::default(),
            change_times: Mutex::new(ChangeTimes::new()),
            append_runs: Mutex::new(Runs::new()),
            threads: Threads::new(),
            last_saves: Default::default(),
            twins: Mutex::new(Twins::new()),
            dead_files: Mutex::default(),
            earlier_holders: Mutex::default(),
            lost_names: Mutex::new(Recent::new(REMEMBERED_ITEMS)),
            editors: Mutex::new(Editors::new()),
            nameless: Mutex::default(),
            found: Mutex::new(Recent::new(REMEMBERED_ITEMS)),
            _tasks: {
                tasks.spawn(autosave(shared.clone()));
                tasks.spawn(watch_for_comeback(shared.clone()));
                tasks.spawn(clear_up_after_dead_nodes(shared.clone()));
                tasks.spawn(lock_mappings(shared.clone()));
                tasks
            },
        }))
    }

    /// The room on this node's disk.
    pub fn space(&self) -> Result<Space> {
        self.0.site.content().space().map_err(Cause::errno)
    }

    /// Whether any file is open.
    pub fn is_busy(&self) -> bool {
        !self.0.files.is_empty()
    }

    /// Has the kernel take the file's size anew and drop its pages, in a moment, if they [need that](crate::open::pages).
    pub(crate) fn refresh(&self, file: &OpenFile) {
        self.0.refresh.get().inspect(|refresh| refresh(file.ino));
    }

    pub(crate) fn has_neighbours(&self) -> bool {
        self.0.site.log().group().borrow().nodes.len() > 1
    }

    pub(crate) fn item_at(&self, at: &At) -> Option<Item> {
        self.0.site.view().lookup(at.dir, &at.name).ok()
    }

    pub(crate) fn remember(&self, position: Position, item: &Item, at: At) {
        let mut found = self.0.found.lock();
        if found.get(&item.ino).is_none_or(|(known, ..)| *known <= position) {
            found.insert(item.ino, (position, item.clone(), at));
        }
    }

    /// The name by which a program has just reached an inode, and whether that was a conflict name.
    /// Another site may have taken the name since, or replaced the inode.
    pub(crate) fn reached_by(&self, rows: &View, ino: Ino) -> Option<(At, bool)> {
        let found = self.0.found.lock().get(&ino).map(|(_, item, at)| (at.clone(), item.is_copy));
        found.or_else(|| Some((rows.tree().locate(ino)?, rows.stat(ino).ok()?.is_copy)))
    }

    /// An inode as `rows` show it, or else as it was last seen, and whether it is still shown.
    /// On `ESTALE` the kernel looks the path up again.
    pub(crate) fn item(&self, rows: &View, ino: Ino) -> Result<(Item, bool)> {
        if let Ok(item) = rows.stat(ino) {
            return Ok((item, true));
        }
        let found = self.0.found.lock().get(&ino).map(|(_, item, _)| item.clone());
        let found = found.or_else(|| self.0.nameless.lock().get(ino));
        found.or_else(|| self.opened_dir(ino)).map(|item| (item, false)).ok_or(Errno::STALE)
    }
}

/// Keeps idle handles up to date, so that if another site replaces their file they are left with its
/// last version here. Also spares the site the bytes of files that have been unlinked. No answer
/// depends on it: every call catches up by itself.
async fn follow_open_files(site: Site, files: OpenFiles) {
    let mut changes = site.changes();
    loop {
        let Change::Applied(applied) = changes.next().await else { continue };
        for (_, event) in &applied.events {
            let (Event::Inode(ino) | Event::Unlinked(ino)) = event else { continue };
            for file in files.saved_as(*ino) {
                if matches!(event, Event::Unlinked(_)) {
                    file.mark_unlinked(*ino);
                } else if let Ok(mut state) = file.state.try_lock() {
                    state.observe(&site, &site.view());
                }
            }
        }
    }
}

pub(crate) fn now() -> Time {
    SystemTime::now().into()
}

fn staging_space(site: &Site) -> StagingSpace {
    let (sender, runtime) = (site.clone(), tokio::runtime::Handle::current());
    let send_ahead = move |piece: &_, fresh| {
        let (sending, (done, wait)) = (sender.send_ahead(piece, fresh), tokio::sync::oneshot::channel());
        runtime.spawn(async move { done.send(sending.await) });
        wait.blocking_recv() == Ok(true)
    };
    StagingSpace::new(site.content().clone(), Box::new(send_ahead))
}
