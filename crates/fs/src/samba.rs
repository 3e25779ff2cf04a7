//! What Samba needs that other programs do not. `journal/samba.md` has the reasons.
//!
//! One `smbd` process acts for one client machine: for all of its programs, and in its own idiom.

use std::collections::HashMap;

use hawser_model::{Name, NameRules};
use hawser_tree::{At, CallError, Ino};

use crate::editors::{Address, Editor, NameKey};
use crate::error::Cause;
use crate::handles::Handle;
use crate::process::Process;
use crate::respelling::spelling;
use crate::stand_ins::{with_stand_ins, without_stand_ins};
use crate::{Caller, Errno, FileSystem, HandleId, Result};

/// Samba's `glusterfs_fuse` module asks a directory for this extended attribute, followed by a name,
/// where it would otherwise read the whole directory for another spelling.
pub(crate) const REAL_NAME_XATTR: &[u8] = b"glusterfs.get_real_filename:";

/// The files that each client has open, by the name that it opened. One entry for each descriptor.
#[derive(Default)]
pub(crate) struct Documents(HashMap<(Process, NameKey), Vec<(HandleId, Ino)>>);

impl Documents {
    pub fn opened(&mut self, (client, name): (Process, Address), handle: HandleId, ino: Ino) {
        name.keys().for_each(|key| self.0.entry((client, key)).or_default().push((handle, ino)));
    }

    pub fn closed(&mut self, (client, name): (Process, Address), handle: HandleId) {
        for key in name.keys() {
            let mut others = self.0.remove(&(client, key)).unwrap_or_default();
            others.retain(|(other, _)| *other != handle);
            self.0.extend((!others.is_empty()).then_some(((client, key), others)));
        }
    }

    fn other_versions(&self, (client, name): (Process, Address), ino: Ino) -> Vec<Ino> {
        let open = name.keys().filter_map(|key| self.0.get(&(client, key))).flatten();
        open.map(|(_, other)| *other).filter(|other| *other != ino).collect()
    }
}

impl FileSystem {
    pub(crate) fn is_samba(&self, caller: Caller) -> bool {
        self.0.threads.process_of(caller.thread).is_some_and(Process::is_samba)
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
        let rows = self.0.site.fresh().await;
        let view = rows.tree();
        let Ok(present) = view.lookup(at.dir, &at.name) else { return false };
        let name = self.address_in(&view, caller, at);
        let is_displaced =
            |ino: &Ino| view.stat(*ino).map_or_else(|_| !view.was_unlinked(*ino), |it| it.is_copy);
        let open = self.0.documents.lock().other_versions((client, name), present.ino);
        open.iter().any(is_displaced)
            && self
                .0
                .editors
                .lock()
                .basis(Editor::new(Some(client), caller.uid), name, Some(present.seen))
                .is_none_or(|basis| basis.seen != present.seen)
    }
}
