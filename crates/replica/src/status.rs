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
        // A committed move may have taken it from where it is still shown, until a fork lands there.
        found.version.stored
            && (object.branches[found.branch].place == *shown || self.view.is_kept_at(seen, shown))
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
