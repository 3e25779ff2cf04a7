//! Keeps a save through an old handle out of a directory that has been closed to its user.
//!
//! **A handle puts no file where its user has lost the right to.** Bob has `jobs/nightly.sh` open, and at another site root
//! deletes it and closes `jobs`. Bob's next save is [recovered](super::recovery) instead.

use hawser_model::ObjectId;
use hawser_tree::{Item, View};

use crate::callers::process::groups_of;
use crate::nfs::{SEARCH, WRITE};
use crate::open::file::{OpenFile, State};
use crate::{Caller, FileSystem};

/// Who opened a file for writing, and how far they could get then.
pub(crate) struct Reach {
    uid: u32,
    groups: Vec<u32>,
    /// The directories that refused them a right even so. They may have come by a bind mount, or own only the file.
    refusals: Vec<(ObjectId, u16)>,
}

impl Reach {
    fn new(view: &View, caller: Caller, file: &Item) -> Self {
        // A hidden thread is taken to be in the group of the file that it may write.
        let groups = [groups_of(caller.thread).unwrap_or(vec![file.attrs.gid]), vec![caller.gid]].concat();
        let reach = Self { uid: caller.uid, groups, refusals: Vec::new() };
        Self { refusals: reach.new_refusals(view, file.place.parent, true), ..reach }
    }

    fn new_refusals(&self, view: &View, directory: ObjectId, adds_name: bool) -> Vec<(ObjectId, u16)> {
        let way = view.lineage(directory);
        let needs =
            way.iter().map(|it| (it, SEARCH)).chain(way.last().filter(|_| adds_name).map(|it| (it, WRITE)));
        let refused = needs.filter(|((_, it), right)| !it.attrs.grants(self.uid, &self.groups, *right));
        refused.map(|((id, _), right)| (*id, right)).filter(|it| !self.refusals.contains(it)).collect()
    }
}

impl FileSystem {
    /// Call it when `caller` opens a file for writing.
    pub(super) fn note_reach(&self, caller: Caller, open: &OpenFile, file: &Item) {
        if caller.uid != 0 && open.reaches.lock().iter().all(|reach| reach.uid != caller.uid) {
            let reach = Reach::new(&self.0.site.view().tree(), caller, file);
            open.reaches.lock().push(reach);
        }
    }

    /// Whether saving would bring a file into a directory that has been closed to all its writers since they opened it.
    pub(super) fn are_writers_shut_out(&self, open: &OpenFile, state: &State) -> bool {
        let Some(unsaved) = state.unsaved.as_ref().filter(|_| !state.shown) else { return false };
        let (rows, file) = (self.0.site.view(), &state.item);
        let view = rows.tree();
        let (directory, adds_name) = match view.branch_of(file.seen) {
            Some(deleted) if deleted.removal().is_some() => (deleted.place.parent, true),
            // The handle is as good for its next version.
            Some(next) if next.attrs.same_access(&file.attrs) => return false,
            other => (file.place.parent, other.is_none()),
        };
        let opener = |id: &_| self.0.handles.get(*id).map_or(unsaved.uid, |handle| handle.uid);
        let openers = Vec::from_iter(unsaved.writers.keys().map(opener));
        let reaches = open.reaches.lock();
        let is_shut_out = |uid| {
            reaches.iter().any(|it| it.uid == uid && !it.new_refusals(&view, directory, adds_name).is_empty())
        };
        !openers.is_empty() && openers.into_iter().all(is_shut_out)
    }
}
