//! Searches for one name, in another Unicode form than it is stored in.
//!
//! Samba opens the directory and looks the name up. After a miss it asks for the true spelling, but drops the answer unless
//! that differs only in case. So in a search the lookup itself must find the other form. In an open it must not, or Samba would
//! take the name as it was typed for the true one.

use hawser_model::Name;
use hawser_tree::{At, Ino};

use crate::recent::Recent;
use crate::{FileSystem, HandleId};

const REMEMBERED_THREADS: usize = 1024;

/// The directory that each thread has last opened, until it finds a name there by the true spelling, as each open ends by doing.
pub(crate) struct Searches(Recent<u32, (Ino, HandleId)>);

impl Searches {
    pub fn new() -> Self {
        Self(Recent::new(REMEMBERED_THREADS))
    }

    pub fn begin(&mut self, thread: u32, dir: Ino, handle: HandleId) {
        self.0.insert(thread, (dir, handle));
    }

    pub fn note_true_spelling(&mut self, thread: u32, dir: Ino) {
        if self.handle(thread, dir).is_some() {
            self.0.remove(&thread);
        }
    }

    fn handle(&self, thread: u32, dir: Ino) -> Option<HandleId> {
        self.0.get(&thread).filter(|(searched, _)| *searched == dir).map(|(_, handle)| *handle)
    }
}

impl FileSystem {
    /// Whether Samba's `thread` is in a search for `typed`, and would not take `stored` for a match.
    pub(crate) fn searches_for_other_form(&self, thread: u32, typed: &At, stored: &Name) -> bool {
        let handle = self.0.searches.lock().handle(thread, typed.dir);
        handle.is_some_and(|it| self.0.dir_handles.get(it).is_ok())
            && capitals(&typed.name) != capitals(stored)
    }
}

/// Letter for letter, as Samba compares.
fn capitals(name: &Name) -> Vec<String> {
    String::from_utf8_lossy(name.as_bytes()).chars().map(|letter| letter.to_uppercase().collect()).collect()
}
