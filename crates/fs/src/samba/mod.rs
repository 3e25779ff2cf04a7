//! What Samba needs that other programs do not. `journal/samba.md` has the reasons.
//!
//! One `smbd` process acts for one client machine: for all of its programs, and in its own idiom.

pub(crate) mod long_names;
pub(crate) mod stand_ins;

use std::collections::HashMap;

use hawser_model::{Kind, Name, NameRules};
use hawser_tree::{At, CallError, Ino};

use crate::callers::inquiry::Inquiry;
use crate::callers::process::Process;
use crate::editors::{Address, Editor};
use crate::error::Cause;
use crate::names::respelling::spelling;
use crate::open::handles::{DESCRIPTORS_KNOWN_WITHIN, Handle};
use crate::samba::stand_ins::{with_stand_ins, without_stand_ins};
use crate::{Caller, Errno, FileSystem, HandleId, Metadata, Result};

/// Samba's `glusterfs_fuse` module asks a directory for this extended attribute, followed by a name,
/// where it would otherwise read the whole directory for another spelling.
pub(crate) const REAL_NAME_XATTR: &[u8] = b"glusterfs.get_real_filename:";

/// The files that each client has open, by the name that it knows them by. One entry for each descriptor.
#[derive(Default)]
pub(crate) struct Documents(HashMap<Process, HashMap<HandleId, (Address, Ino)>>);

impl Documents {
    pub fn opened(&mut self, (client, name): (Process, Address), handle: HandleId, ino: Ino) {
        self.0.entry(client).or_default().insert(handle, (name, ino));
    }

    pub fn closed(&mut self, client: Process, handle: HandleId) {
        let mut others = self.0.remove(&client).unwrap_or_default();
        others.remove(&handle);
        self.0.extend((!others.is_empty()).then_some((client, others)));
    }

    /// A handle follows Samba's own renames, and no others, as Samba's record of it does.
    pub fn renamed(&mut self, file: Ino, to: Address) {
        let open = self.0.values_mut().flat_map(HashMap::values_mut);
        open.filter(|(_, ino)| *ino == file).for_each(|(name, _)| *name = to);
    }

    fn other_versions(&self, (client, name): (Process, Address), ino: Ino) -> Vec<Ino> {
        let is_named = |other: &Address| other.keys().any(|key| name.keys().any(|it| it == key));
        let open = self.0.get(&client).into_iter().flat_map(HashMap::values);
        open.filter(|(other, file)| *file != ino && is_named(other)).map(|(_, file)| *file).collect()
    }
}

impl FileSystem {
    pub(crate) fn is_samba(&self, caller: Caller) -> bool {
        self.0.threads.process_of(caller.thread).is_some_and(Process::is_samba)
    }

    /// Samba looks a name up, asks about what it has found, and takes a link count of 0 to mean that there is no such name.
    /// So for Samba a file that has been replaced keeps its link.
    pub(crate) fn metadata_for(&self, caller: Caller, metadata: Metadata) -> Metadata {
        let is_replaced = || {
            let name = self.reached_by(&self.0.site.view(), metadata.ino);
            name.is_some_and(|(at, _)| self.version_at(&at).is_some())
        };
        let keeps_link = || metadata.kind != Kind::Directory && self.is_samba(caller) && is_replaced();
        Metadata { linked: metadata.linked || keeps_link(), ..metadata }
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

    /// Whether an unlink is meant for an earlier version. Windows deletes a file only at its last close, and Samba
    /// does that by name, though another site's version may have taken the name since.
    pub(crate) async fn deletes_earlier_version(&self, caller: Caller, at: &At) -> bool {
        let Some(client) = self.0.threads.process_of(caller.thread).filter(|it| it.is_samba()) else {
            return false;
        };
        let by_path = self.open_by_path(client, at).await.unwrap_or_default();
        let rows = self.0.site.fresh().await;
        let view = rows.tree();
        let Ok(present) = view.lookup(at.dir, &at.name) else { return false };
        let name = self.address_in(&view, caller, at);
        let mut open = self.0.documents.lock().other_versions((client, name), present.ino);
        open.extend(by_path.iter().filter(|ino| **ino != present.ino));
        // It has become a copy, has been moved elsewhere, or has given way to another site's version.
        let is_displaced = |ino: &Ino| view.stat(*ino).is_ok() || !view.was_unlinked(*ino);
        let basis =
            self.0.editors.lock().basis(Editor::new(Some(client), caller.uid), name, Some(present.seen));
        // Samba deletes only what it has open.
        let may_mean_present = by_path.contains(&present.ino) || by_path.is_empty();
        open.iter().any(is_displaced)
            && !(may_mean_present && basis.is_some_and(|it| it.seen == present.seen))
    }

    /// The files that `client` has open by that name, according to the kernel. A handle that is only for attributes
    /// is an `O_PATH` descriptor, of which the node is not told.
    async fn open_by_path(&self, client: Process, at: &At) -> Option<Vec<Ino>> {
        let above = self.0.site.view().tree().path(at.dir)?;
        let mut path = self.0.links.lock().mountpoint.clone()?.into_os_string().into_encoded_bytes();
        path.extend(above.iter().chain([&at.name]).flat_map(|name| [b"/", name.as_bytes()].concat()));
        let (shared, pid, device) = (self.0.clone(), client.pid(), *self.0.device.get()?);
        let look = hawser_site::blocking(move || shared.inquire(Inquiry::OpenAs { pid, device, path }));
        let inodes: Vec<u64> = tokio::time::timeout(DESCRIPTORS_KNOWN_WITHIN, look).await.ok()??;
        Some(inodes.into_iter().map(Ino).collect())
    }
}
