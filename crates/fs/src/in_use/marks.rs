//! Which lock files on this node say that a document is open.
//!
//! Invariant: a lock file counts only while it may be an editor's. One that came with a copied folder says nothing of the copy, and
//! that shows in either of two ways: it has been given its original's date, or its maker has made other files too, and has ended.
//! The second also covers an editor that has saved and then crashed. A process that only leaves a lock file may act for another.

use hawser_model::Time;
use hawser_site::Site;
use hawser_tree::{At, Item, View};
use parking_lot::Mutex;

use crate::callers::process::Process;
use crate::locks::lock_files::document_of;
use crate::recent::Recent;

const REMEMBERED_LOCK_FILES: usize = 2048;
const REMEMBERED_MAKERS: usize = 2048;

/// A workstation may date a file by its own clock. A Windows domain lets that be so far off.
const CLOCK_SLACK_SECONDS: i64 = 300;

/// The lock files that have been made on this node.
pub(crate) struct LockFiles {
    made: Mutex<Recent<At, Making>>,
    /// The processes that have made anything else.
    busy: Mutex<Recent<Process, ()>>,
}

#[derive(Clone, Copy, PartialEq)]
struct Making {
    uid: u32,
    process: Option<Process>,
    at: Time,
}

impl LockFiles {
    pub fn new() -> Self {
        Self { made: Recent::new(REMEMBERED_LOCK_FILES).into(), busy: Recent::new(REMEMBERED_MAKERS).into() }
    }

    /// Call it for everything that is made. `item` is as it began.
    pub fn note_made(&self, at: &At, item: &Item, uid: u32, process: Option<Process>) {
        if document_of(&at.name).is_some() {
            self.made.lock().insert(at.clone(), Making { uid, process, at: item.mtime });
        } else if let Some(process) = process {
            self.busy.lock().insert(process, ());
        }
    }

    /// Each with the user who made it.
    pub fn all(&self) -> Vec<(At, u32)> {
        self.made.lock().iter().map(|(at, making)| (at.clone(), making.uid)).collect()
    }

    /// Whether the one at `at` still counts. If not, it is forgotten.
    pub fn is_in_force(&self, site: &Site, at: &At) -> bool {
        let Some(making) = self.made.lock().get(at).copied() else { return false };
        let earliest = making.at.parts().0 - CLOCK_SLACK_SECONDS;
        let is_abandoned = |maker: Process| self.busy.lock().get(&maker).is_some() && !maker.may_be_running();
        if own_files(&site.view().tree(), at).iter().any(|it| it.mtime.parts().0 >= earliest)
            && !making.process.is_some_and(is_abandoned)
        {
            return true;
        }
        // It may have been made again meanwhile.
        let mut made = self.made.lock();
        if made.get(at) == Some(&making) {
            made.remove(at);
        }
        false
    }
}

/// What this site has saved under that name. It may have become a conflict copy.
fn own_files(view: &View, at: &At) -> Vec<Item> {
    let copies = view.copies_of(at.dir, &at.name).into_iter().flatten().map(|(_, copy)| copy);
    view.lookup(at.dir, &at.name).into_iter().chain(copies).filter(|it| it.author == view.site()).collect()
}
