//! Whether a file is safe ashore.

use hawser_model::{ObjectId, Place, Seen};
use hawser_tree::storage::{Key, Table};
use hawser_tree::{CallError, Ino};

use crate::Log;
use crate::replay::committed_state;

impl Log<'_> {
    /// Whether the version shown, its name and those of all its ancestors have CSNs, and the primary
    /// holds its bytes. Anything less is tentative. Of things that have merged, one is enough.
    pub fn is_committed(&self, ino: Ino) -> Result<bool, CallError> {
        let members = self.view.members_of(ino)?;
        Ok(members
            .iter()
            .any(|(seen, place)| self.is_ashore(*seen, place) && self.ancestors_are_ashore(place.parent)))
    }

    /// The objects with a change that is not safe at the primary yet. Some come more than once.
    pub fn tentative_objects(&self) -> impl Iterator<Item = ObjectId> {
        let drafted = self.view.drafts().into_iter().flat_map(|draft| draft.objects);
        // A table that has just been emptied is slow to scan, until the store has compacted it.
        let tables =
            [(Table::Bases, self.tentative_entries()), (Table::Unstored, self.view.totals().unstored_files)];
        let rows = tables
            .into_iter()
            .filter(|(_, count)| *count > 0)
            .flat_map(|(table, _)| self.rows.scan(table, &[], &[]));
        drafted.chain(rows.map(|(key, _)| Key::split_object(&key).0))
    }

    fn is_ashore(&self, seen: Seen, shown: &Place) -> bool {
        let Some(object) = committed_state(&self.view, self.rows, seen.object) else { return false };
        let Some(found) = self.view.find(&object, seen) else { return false };
        let branch = &object.branches[found.branch];
        // A fork is born with its sibling's pin, and never had the name from before that.
        let is_own_pin = || {
            let first =
                branch.fork.and_then(|(version, _)| self.view.find(&object, Seen { version, ..seen }));
            branch.fork.is_none()
                || first.is_some_and(|first| first.version.lamport != branch.arrival.lamport)
        };
        // A committed move may have taken it from where it is still shown, until a fork lands there.
        let has_yet_to_leave = || {
            let was_there =
                branch.pinned_from.as_ref() == Some(&shown.name) && branch.place.parent == shown.parent;
            self.view.was_committed_at(seen, shown)
                || was_there
                    && is_own_pin()
                    && self.view.is_held_back(seen.object)
                    && self.is_unmoved(seen, &branch.place)
        };
        found.version.stored && (branch.place == *shown || has_yet_to_leave())
    }

    /// Whether the tentative entries leave a version where the committed ones put it.
    fn is_unmoved(&self, seen: Seen, committed: &Place) -> bool {
        let object = self.view.object(seen.object);
        object.is_some_and(|object| {
            self.view
                .find(&object, seen)
                .is_some_and(|found| object.branches[found.branch].place == *committed)
        })
    }

    fn ancestors_are_ashore(&self, mut directory: ObjectId) -> bool {
        while directory != ObjectId::ROOT {
            let shown =
                self.view.object(directory).expect("a shown directory is in the log").trunk().place.clone();
            if committed_state(&self.view, self.rows, directory)
                .is_none_or(|committed| committed.trunk().place != shown)
            {
                return false;
            }
            directory = shown.parent;
        }
        true
    }
}
