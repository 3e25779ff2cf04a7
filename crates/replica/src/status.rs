//! Whether a file is safe ashore.

use std::collections::BTreeSet;

use hawser_model::{Action, Csn, Entry, EntryId, Name, ObjectId, Seen};
use hawser_tree::storage::{Key, Table};
use hawser_tree::{Ascent, CallError, Ino, Item};

use crate::ashore::is_ashore;
use crate::log::segment::Commits;
use crate::replay::committed_state;
use crate::{Log, transfer};

impl Log<'_> {
    /// Whether the version shown, its name and those of all its ancestors have CSNs, and the primary
    /// holds its bytes. Anything less is tentative. Of things that have merged, one is enough.
    pub fn is_committed(&self, ino: Ino) -> Result<bool, CallError> {
        let members = self.view.members_of(ino)?;
        Ok(!self.may_give_way()
            && members.iter().any(|(seen, place)| {
                is_ashore(&self.view, self.rows, *seen, place) && self.ancestors_are_ashore(place.parent)
            }))
    }

    /// Whether a change that has no CSN yet has given it other rights or attributes. That makes no new version.
    pub fn has_tentative_attrs(&self, ino: Ino) -> Result<bool, CallError> {
        let (attrs, members) = (self.view.stat(ino)?.attrs, self.view.members_of(ino)?);
        let objects = || members.iter().map(|(seen, _)| seen.object);
        let committed = Vec::from_iter(objects().filter_map(|id| committed_state(&self.view, self.rows, id)));
        // The committed state also moves on under a file that is merely kept as it was.
        let is_changed = |id| {
            self.view.object_and_status(id).1
                || self.view.drafts().iter().any(|draft| draft.objects.contains(&id))
        };
        Ok(!committed.is_empty()
            && committed.iter().flat_map(|object| &object.branches).all(|branch| branch.attrs != attrs)
            && objects().any(is_changed))
    }

    /// Whether this site has heard that its commits may not stand, or is replacing them. It cannot tell which will.
    /// After a takeover that lasts until the new primary opens an epoch, having said which bytes it lacks.
    pub fn may_give_way(&self) -> bool {
        let (latest, own) = (self.latest_tenure(), self.head.opened_in.unwrap_or(self.head.term.tenure));
        let is_heir = (latest.takeovers, latest.taker) == (own.takeovers, own.taker)
            && latest.handovers > own.handovers;
        latest > own && !is_heir || self.is_rejoining()
    }

    /// Whether it is replacing its commits by the fleet's, or is about to. Until that ends it cannot say what is committed.
    pub fn is_rejoining(&self) -> bool {
        self.is_adopting() || transfer::may_take_back(self.rows, self.is_primary())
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

    /// The paths of what has a change that is not safe at the primary, or that was committed after `safe`.
    /// A directory is among them only if it is empty. The list is in order.
    pub fn unsent(&self, safe: Csn) -> Vec<Vec<Name>> {
        let ops = self.commits_after(safe).filter_map(|id| self.entry(id)).flat_map(|entry| entry.ops);
        let doubted = ops.filter(|op| op.action != Action::Forget).map(|op| op.seen.object);
        let inodes = |objects: BTreeSet<ObjectId>| objects.into_iter().flat_map(|id| self.view.inodes_of(id));
        let tentative =
            inodes(self.tentative_objects().collect()).filter(|ino| self.is_tentative_itself(*ino));
        let is_leaf = |ino: &Ino| !self.view.list(*ino, None, 1).is_ok_and(|page| !page.names.is_empty());
        let paths =
            tentative.chain(inodes(doubted.collect())).filter(is_leaf).filter_map(|ino| self.view.path(ino));
        BTreeSet::from_iter(paths.filter(|path| !path.is_empty())).into_iter().collect()
    }

    /// The entries that are tentative, or were committed after `safe`. Each origin's are in order.
    pub fn unsent_entries(&self, safe: Csn) -> impl Iterator<Item = Entry> {
        let tentative = self
            .origins()
            .flat_map(|(origin, row)| (row.committed + 1..=row.held).map(move |seq| EntryId { origin, seq }));
        self.commits_after(safe).chain(tentative).filter_map(|id| self.entry(id))
    }

    fn commits_after(&self, safe: Csn) -> impl Iterator<Item = EntryId> {
        let after = safe.max(self.floor()).next();
        Commits::scan(self.rows, after).flat_map(move |(before, segment)| {
            Vec::from_iter(segment.entries().skip(after.0.saturating_sub(before.0 + 1) as usize))
        })
    }

    /// An object has a tentative change, which is one to `ino` unless that is an older version or another fork.
    fn is_tentative_itself(&self, ino: Ino) -> bool {
        let has_other_attrs = |item: Item| {
            let committed = committed_state(&self.view, self.rows, item.seen.object);
            committed.is_none_or(|object| object.branches.iter().all(|branch| branch.attrs != item.attrs))
        };
        self.is_committed(ino) != Ok(true) || self.view.stat(ino).is_ok_and(has_other_attrs)
    }

    fn ancestors_are_ashore(&self, mut directory: ObjectId) -> bool {
        let mut ascent = Ascent::default();
        while directory != ObjectId::ROOT {
            let shown =
                self.view.object(directory).expect("a shown directory is in the log").trunk().place.clone();
            if !is_ashore(&self.view, self.rows, Seen { object: directory, version: directory.0 }, &shown) {
                return false;
            }
            directory = ascent.pass(shown.parent);
        }
        true
    }
}
