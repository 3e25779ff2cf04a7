//! The `smbd` processes that have greeted this node, and what each has said that it is about to do.
//!
//! Invariant: Samba changes a name or a file's bytes only after its module has said why. Without the module it changes nothing,
//! since nothing would tell a finished save from a lost connection.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_tree::{At, Ino};
use parking_lot::{Mutex, RwLock};

use super::flags::StagedFlags;
use super::opens::{ClientOpen, OpenCounts};
use crate::callers::process::Process;
use crate::locks::lost::Program;
use crate::recent::Recent;
use crate::{Caller, Errno, FileSystem, Result};

/// What an administrator is told, in the log and by `hawser status`.
pub const MODULE_IS_MISSING: &str = "Samba has been refused a change, because its share lacks Hawser's module. Install the package \
     hawser-samba, replace the share with what `hawser samba-config` or `hawser samba-failover` makes now, and restart Samba";
const COMPLAIN_FOR: Duration = Duration::from_secs(3600);
const COMPLAIN_EVERY: Duration = Duration::from_secs(60);
const REMEMBERED_RENAMES: usize = 256;

/// One `smbd`, which acts for one machine: for all of its programs, and perhaps for several users.
pub(crate) struct Client {
    pub process: Process,
    said: Mutex<Said>,
    /// The later version that it has renamed through its handle on each file.
    pub(super) successors: Mutex<Recent<Ino, Ino>>,
}

#[derive(Default)]
struct Said {
    user: u32,
    /// The opens that are under way. Samba makes some of its own in the course of a client's.
    opening: Vec<Arc<ClientOpen>>,
    /// Set from [`Client::means`] until the next request, since the kernel may make one call twice.
    meant: Option<Option<Ino>>,
    /// Likewise from [`Client::seeks`].
    sought: Option<(Ino, Vec<u8>)>,
    /// Likewise from [`Client::writes_through`].
    writer: Option<Arc<ClientOpen>>,
}

impl Client {
    /// Call it for each request.
    pub(super) fn speaks_for(&self, user: u32) {
        let mut said = self.said.lock();
        (said.user, said.meant, said.sought, said.writer) = (user, None, None, None);
    }

    pub(super) fn means(&self, file: Option<Ino>) {
        self.said.lock().meant = Some(file);
    }

    pub(super) fn seeks(&self, dir: Ino, name: Vec<u8>) {
        self.said.lock().sought = Some((dir, name));
    }

    pub(super) fn writes_through(&self, open: Option<&Arc<ClientOpen>>) {
        self.said.lock().writer = open.cloned();
    }

    /// The handle for which Samba is setting an attribute, if it has said.
    pub(super) fn writer(&self) -> Option<Arc<ClientOpen>> {
        self.said.lock().writer.clone()
    }

    pub(super) fn begin_opening(&self, open: Arc<ClientOpen>) {
        self.said.lock().opening.push(open);
    }

    pub(super) fn end_opening(&self, open: &Arc<ClientOpen>) {
        self.said.lock().opening.retain(|other| !Arc::ptr_eq(other, open));
    }

    pub(super) fn opening(&self) -> Option<Arc<ClientOpen>> {
        self.said.lock().opening.last().cloned()
    }

    pub(super) fn program(&self, uid: u32) -> Program {
        Program { uid, id: self.process.pid() }
    }

    /// Its thread has all the user's groups.
    pub(super) fn caller(&self) -> Caller {
        Caller { uid: self.said.lock().user, gid: u32::MAX, umask: 0, thread: self.process.pid() }
    }
}

#[derive(Default)]
pub(crate) struct Clients {
    /// By process id, each with the number of its connections.
    greeted: RwLock<HashMap<u32, (Arc<Client>, usize)>>,
    /// When [`MODULE_IS_MISSING`] was last logged, unless the module has greeted since.
    complained_at: Mutex<Option<Instant>>,
    pub(super) open_counts: OpenCounts,
    pub(super) flags: StagedFlags,
}

impl Clients {
    fn get(&self, pid: u32) -> Option<Arc<Client>> {
        self.greeted.read().get(&pid).map(|(client, _)| client.clone())
    }

    fn complain(&self) -> Errno {
        let mut complained_at = self.complained_at.lock();
        if complained_at.is_none_or(|at| at.elapsed() > COMPLAIN_EVERY) {
            tracing::error!("{MODULE_IS_MISSING}");
            *complained_at = Some(Instant::now());
        }
        Errno::ROFS
    }
}

impl FileSystem {
    pub(super) fn welcome(&self, pid: u32, user: u32) -> Arc<Client> {
        let (clients, process) = (&self.0.samba_clients, Process::of_samba(pid));
        let successors = Mutex::new(Recent::new(REMEMBERED_RENAMES));
        let new = (Arc::new(Client { process, said: Mutex::default(), successors }), 0);
        let mut greeted = clients.greeted.write();
        let mut entry = greeted.remove(&pid).filter(|(known, _)| known.process == process).unwrap_or(new);
        entry.1 += 1;
        let client = greeted.entry(pid).or_insert(entry).0.clone();
        self.0.threads.of_samba.write().insert(pid, process);
        drop(greeted);
        client.speaks_for(user);
        *clients.complained_at.lock() = None;
        client
    }

    pub(super) fn dismiss(&self, client: &Arc<Client>) {
        let (pid, mut greeted) = (client.process.pid(), self.0.samba_clients.greeted.write());
        if let Some((_, connections)) = greeted.get_mut(&pid).filter(|(known, _)| Arc::ptr_eq(known, client))
        {
            *connections -= 1;
            if *connections == 0 {
                greeted.remove(&pid);
                self.0.threads.of_samba.write().remove(&pid);
            }
        }
    }

    /// Whether [`MODULE_IS_MISSING`] applies.
    pub fn has_refused_samba(&self) -> bool {
        self.0.samba_clients.complained_at.lock().is_some_and(|at| at.elapsed() < COMPLAIN_FOR)
    }

    /// The client whose requests `caller` serves. Samba's other threads only read and write.
    pub(super) fn samba_client(&self, caller: Caller) -> Option<Arc<Client>> {
        self.0.samba_clients.get(caller.thread)
    }

    pub(crate) fn is_samba(&self, caller: Caller) -> bool {
        self.samba_client(caller).is_some()
    }

    /// Whether Samba is answering a search for `at`, which must then find its file though that is spelt otherwise.
    pub(crate) fn is_sought_by_samba(&self, caller: Caller, at: &At) -> bool {
        let is_it = |(dir, name): &(Ino, Vec<u8>)| *dir == at.dir && name == at.name.as_bytes();
        self.samba_client(caller).is_some_and(|client| client.said.lock().sought.as_ref().is_some_and(is_it))
    }

    /// Call it before any change. It goes by the program's name, which serves only to refuse.
    pub(crate) fn refuse_samba_without_module(&self, caller: Caller) -> Result<()> {
        match self.0.threads.process_of(caller.thread).is_some_and(Process::is_smbd_without_module) {
            true => Err(self.0.samba_clients.complain()),
            false => Ok(()),
        }
    }

    /// The open for which `caller` opens or makes something, if it is Samba. One process may serve a share without the module too.
    pub(super) fn samba_open(&self, caller: Caller, is_change: bool) -> Result<Option<Arc<ClientOpen>>> {
        match self.samba_client(caller).map(|client| client.opening()) {
            Some(None) if is_change => Err(self.0.samba_clients.complain()),
            None if is_change => self.refuse_samba_without_module(caller).map(|()| None),
            open => Ok(open.flatten()),
        }
    }

    /// The file that `caller` means to rename or delete, if it is Samba and knows.
    pub(super) fn meant_by_samba(&self, caller: Caller) -> Result<Option<(Arc<Client>, Ino)>> {
        let Some(client) = self.samba_client(caller) else {
            return self.refuse_samba_without_module(caller).map(|()| None);
        };
        let meant = client.said.lock().meant.ok_or_else(|| self.0.samba_clients.complain())?;
        Ok(meant.map(|file| (client, file)))
    }

    /// Whose doing a change is. Samba becomes root for a part of what its users ask, such as setting the archive flag.
    pub(crate) fn author_of(&self, by: Program) -> u32 {
        let client = (by.uid == 0).then(|| self.0.samba_clients.get(by.id)).flatten();
        client.map_or(by.uid, |client| client.said.lock().user)
    }
}
