//! What Samba needs that other programs do not. `journal/samba.md` has the reasons.
//!
//! One `smbd` process acts for one client machine: for all of its programs, and in its own idiom.

mod departures;
pub(crate) mod long_names;
mod old_paths;
mod resumptions;
pub(crate) mod searches;
pub(crate) mod stand_ins;
pub(crate) mod streams;

use std::collections::{HashMap, HashSet};
use std::time::Instant;

use hawser_model::{Kind, Name, NameRules};
use hawser_tree::{CallError, Ino};

use crate::callers::connections::Socket;
use crate::callers::inquiry::Inquiry;
use crate::callers::process::{Process, is_over};
use crate::editors::{Address, Moved};
use crate::error::Cause;
use crate::locks::claims::Use;
use crate::names::respelling::spelling;
use crate::open::handles::Handle;
use crate::recent::Recent;
use crate::samba::resumptions::{BrokenOff, Resumer};
use crate::samba::stand_ins::{with_stand_ins, without_stand_ins};
use crate::{Caller, Errno, FileSystem, HandleId, Metadata, Result};

/// Samba's `glusterfs_fuse` module asks a directory for this extended attribute, followed by a name,
/// where it would otherwise read the whole directory for another spelling.
pub(crate) const REAL_NAME_XATTR: &[u8] = b"glusterfs.get_real_filename:";

const DOS_ATTRIBUTES_XATTR: &[u8] = b"user.DOSATTRIB";

/// For how many files it is known when a client last examined them.
const EXAMINED_FILES: usize = 1 << 14;

/// The files that each client has open.
pub(crate) struct Documents {
    /// For each descriptor, two names that Samba may know it by, and its file.
    open: HashMap<Process, HashMap<HandleId, ([Address; 2], Ino)>>,
    /// When it last asked for each file's attributes.
    examined: Recent<(Process, Ino), Instant>,
    /// The later version that it has renamed through its handle on each file.
    successors: Recent<(Process, Ino), Ino>,
    /// All that may have anything open.
    clients: HashSet<Process>,
    /// The connection that each was first seen to have.
    connections: HashMap<Process, Option<Socket>>,
    /// The saves whose clients have left, and have not read or written those files since.
    broken_off: Recent<Resumer, BrokenOff>,
}

impl Documents {
    pub fn new() -> Self {
        Self {
            open: HashMap::new(),
            examined: Recent::new(EXAMINED_FILES),
            successors: Recent::new(EXAMINED_FILES),
            clients: HashSet::new(),
            connections: HashMap::new(),
            broken_off: Recent::new(EXAMINED_FILES),
        }
    }

    fn note_client(&mut self, client: Process) {
        if self.clients.insert(client) {
            self.clients.retain(|client| client.may_be_running());
            self.connections.retain(|client, _| self.clients.contains(client));
        }
    }

    pub fn opened(&mut self, (client, name): (Process, Address), handle: HandleId, ino: Ino) {
        self.open.entry(client).or_default().insert(handle, ([name; 2], ino));
    }

    pub fn closed(&mut self, client: Process, handle: HandleId) {
        let mut others = self.open.remove(&client).unwrap_or_default();
        others.remove(&handle);
        self.open.extend((!others.is_empty()).then_some((client, others)));
    }

    /// A handle follows Samba's own renames, and no others, as Samba's record of it does. Samba renames by name, so
    /// `client` may also have asked through its handle on an earlier version.
    pub fn renamed(&mut self, client: Process, file: &Moved) {
        for (owner, handles) in &mut self.open {
            for (names, ino) in handles.values_mut() {
                if *ino == file.ino {
                    *names = [file.to; 2];
                } else if *owner == client && is_among(file.from, names) {
                    names[1] = file.to;
                }
            }
        }
    }

    fn other_versions(&self, (client, name): (Process, Address), ino: Ino) -> Vec<Ino> {
        let open = self.open.get(&client).into_iter().flat_map(HashMap::values);
        open.filter(|(names, file)| *file != ino && is_among(name, names)).map(|(_, file)| *file).collect()
    }
}

pub(crate) fn is_among(name: Address, names: &[Address]) -> bool {
    names.iter().flat_map(|other| other.keys()).any(|key| name.keys().any(|it| it == key))
}

impl FileSystem {
    pub(crate) fn is_samba(&self, caller: Caller) -> bool {
        self.samba_client(caller).is_some()
    }

    fn samba_client(&self, caller: Caller) -> Option<Process> {
        self.0.threads.process_of(caller.thread).filter(|it| it.is_samba())
    }

    /// Samba looks a name up, asks about what it has found, and takes a link count of 0 to mean that there is no such name.
    /// So for Samba a file that has been replaced keeps its link.
    pub(crate) fn metadata_for(&self, caller: Caller, metadata: Metadata) -> Metadata {
        let is_replaced = || {
            let name = self.reached_by(&self.0.site.view(), metadata.ino);
            name.is_some_and(|(at, _)| self.version_at(&at).is_some())
        };
        // To identify every caller would slow each `stat`. Samba has asked for something else first.
        let may_matter = !metadata.linked || self.0.threads.was_samba(caller.thread);
        let process = (may_matter && metadata.kind != Kind::Directory)
            .then(|| self.0.threads.process_of(caller.thread));
        let Some(client) = process.flatten().filter(|it| it.is_samba()) else { return metadata };
        // Its other threads read and write, in any file and at any moment.
        if caller.thread == client.pid() {
            self.0.documents.lock().examined.insert((client, metadata.ino), Instant::now());
        }
        Metadata { linked: metadata.linked || is_replaced(), ..metadata }
    }

    /// Call it before an extended attribute is read. Samba reads the DOS attributes at each open, and that may be all
    /// that the node hears of one. From then on other nodes must ask this one, and it must look at that client's descriptors.
    pub(crate) async fn note_if_samba_opens(&self, caller: Caller, xattr: &[u8]) {
        let process = (xattr == DOS_ATTRIBUTES_XATTR).then(|| self.0.threads.process_of(caller.thread));
        if let Some(client) = process.flatten().filter(|it| it.is_samba()) {
            self.0.documents.lock().note_client(client);
            self.note_connection(client).await;
            self.announce_if_samba(Use::SambaRead).await;
        }
    }

    /// How `name` is spelt in `dir`. In a fleet that minds case, Samba has to search for itself.
    pub(crate) async fn real_name(&self, dir: Ino, name: &[u8]) -> Result<Vec<u8>> {
        let rows = self.0.site.fresh().await;
        let view = rows.tree();
        if view.genesis().names == NameRules::Exact {
            return Err(Errno::OPNOTSUPP);
        }
        let name = without_stand_ins(name).unwrap_or_else(|| name.to_vec());
        let found = match view.lookup(dir, &Name::new(name).map_err(|_| Errno::NODATA)?) {
            Err(CallError::NotFound) => return Err(Errno::NODATA),
            found => found.map_err(Cause::errno)?,
        };
        // Samba takes the value for a C string.
        Ok([with_stand_ins(spelling(&rows, &found).as_bytes()), vec![0]].concat())
    }

    /// A client reads a version that is newer than the last that it saw. That is its new basis, unless
    /// it still has the old one open: then the reader is a preview or a virus scanner, not the editor.
    /// Other programs have no [`Documents`], so for them it always is.
    pub(crate) fn counts_as_seen(&self, handle: &Handle, document: (Process, Address)) -> bool {
        self.0.documents.lock().other_versions(document, handle.file.ino).is_empty()
    }

    /// The clients that have any descriptor of `file`, according to the kernel. The node is not told of the
    /// `O_PATH` descriptor that Samba has for a stream, or for a handle that is only for deleting.
    pub(crate) async fn clients_with_open(&self, file: Ino) -> Vec<Process> {
        let mut clients = Vec::from_iter(self.0.documents.lock().clients.iter().copied());
        let Some(&device) = self.0.device.get().filter(|_| !clients.is_empty()) else { return Vec::new() };
        let shared = self.0.clone();
        hawser_site::blocking(move || {
            let has_open =
                |pid| shared.inquire(Inquiry::HasOpen { pid, device, inode: file.0 }) == Some(true);
            clients.retain(|client| has_open(client.pid()) && !is_over(client.life()));
            clients
        })
        .await
    }
}
