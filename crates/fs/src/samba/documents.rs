//! The files that each client has open, by name. One machine is many programs, and this tells its editor from its previews.

use std::collections::HashMap;

use hawser_tree::Ino;

use crate::callers::process::Process;
use crate::editors::{Address, Moved};
use crate::open::handles::Handle;
use crate::{FileSystem, HandleId};

#[derive(Default)]
pub(crate) struct Documents {
    /// For each descriptor, two names that Samba may know it by, and its file.
    open: HashMap<Process, HashMap<HandleId, ([Address; 2], Ino)>>,
}

impl Documents {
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
    /// A client reads a version that is newer than the last that it saw. That is its new basis, unless
    /// it still has the old one open: then the reader is a preview or a virus scanner, not the editor.
    /// Other programs have no [`Documents`], so for them it always is.
    pub(crate) fn counts_as_seen(&self, handle: &Handle, document: (Process, Address)) -> bool {
        self.0.documents.lock().other_versions(document, handle.file.ino).is_empty()
    }
}
