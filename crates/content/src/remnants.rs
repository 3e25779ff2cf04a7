//! What recovery has found of a blob, and cannot call stored: a record that cannot be read, or a list that lacks a child.
//!
//! The packs cannot say whether such a *remnant* has rotted, or was cut short by a crash and is needed by nobody. Only the rows can.
//! **So a remnant is never held, and never dropped while anybody names it.** A node that compares its bytes with its rows finds
//! the file lacking, and fetches what is missing. Whoever reads it, or names it to a sweep, *salvages* it: it then counts
//! as stored, and its lost parts as damaged. Remnants are kept in the index, so a restart forgets none.

use std::collections::HashMap;

use crate::blob::Node;
use crate::index::Index;
use crate::reclaim::marks::Marks;
use crate::record::Location;
use crate::store::Shared;
use crate::{BlobId, Result, Store, list};

impl Store {
    /// Like [`Self::locate`], for a caller who has reason to expect the blob. It salvages a remnant.
    pub(crate) fn find(&self, id: BlobId) -> Result<Option<Location>> {
        let located = self.locate(id)?;
        if located.is_some() || !self.has_remnants()? {
            return Ok(located);
        }
        self.salvage(id)?;
        self.locate(id)
    }

    fn has_remnants(&self) -> Result<bool> {
        self.0.index.read(&self.0.packs, |index| Ok(index.has_remnants()))
    }

    fn salvage(&self, top: BlobId) -> Result<()> {
        let Shared { packs, index, indexed, .. } = &*self.0;
        let remnant = |id| index.read(packs, |index| index.remnant(id));
        let Some(location) = remnant(top)? else { return Ok(()) };
        let (mut lists, mut lost, mut ahead) = (HashMap::new(), HashMap::new(), vec![(top, location)]);
        while let Some((id, location)) = ahead.pop() {
            if lists.contains_key(&id) || self.locate(id)?.is_some() {
                continue;
            }
            let record = self.read_record(location)?.filter(|blob| blob.id == id);
            let Some(Ok(Node::List(list))) = record.map(|blob| blob.open()) else {
                lost.insert(id, location);
                continue;
            };
            lists.insert(id, location);
            for child in list.children().iter().filter(|child| list::zeros(child.id).is_none()) {
                let place = remnant(child.id)?.unwrap_or(location.nowhere());
                ahead.push((child.id, Location { level: list.level() - 1, ..place }));
            }
        }
        // Children that have come since must be durable before their list is indexed.
        self.sync()?;
        // With this, no good copy is indexed meanwhile, and no sweep begins to take the children.
        let _alone = indexed.lock();
        if remnant(top)?.is_none() {
            return Ok(());
        }
        let unstored = |entries: HashMap<BlobId, Location>| {
            let unless_stored =
                |(id, at)| self.locate(id).map(|it| it.is_none().then_some((id, at))).transpose();
            entries.into_iter().filter_map(unless_stored).collect::<Result<Vec<_>>>()
        };
        let (lists, lost) = (unstored(lists)?, unstored(lost)?);
        // First, so that nobody finds the file stored and sound.
        lost.iter().for_each(|(id, _)| drop(self.note_damage(*id)));
        index.write(packs, 2 * (lists.len() + lost.len()), |index| index.salvage(&lists, &lost))
    }

    /// Before a sweep: salvages the remnants that it has marked, and forgets the others.
    pub(crate) fn settle_remnants(&self, marks: &Marks) -> Result<()> {
        let Shared { packs, index, indexed, .. } = &*self.0;
        let all = || index.read(packs, Index::remnants);
        all()?.into_iter().filter(|(id, _)| marks.keeps(*id)).try_for_each(|(id, _)| self.salvage(id))?;
        let (_alone, mut spent) = (indexed.lock(), Vec::new());
        for (id, location) in all()? {
            spent.extend((self.locate(id)? != Some(location)).then_some(id));
        }
        match spent.len() {
            0 => Ok(()),
            count => index.write(packs, count, |index| index.forget_remnants(&spent)),
        }
    }

    /// At a start: the lost parts of what has been salvaged are still damaged, unless they can be read now.
    pub(crate) fn recall_salvaged_damage(&self) -> Result<()> {
        for (id, location) in self.0.index.read(&self.0.packs, Index::remnants)? {
            let is_lost = || {
                self.0.packs.is_remote(location.at.pack)
                    || !self.read_record(location).is_ok_and(|blob| blob.is_some_and(|it| it.id == id))
            };
            if self.locate(id)? == Some(location) && is_lost() {
                self.note_damage(id);
            }
        }
        Ok(())
    }

    /// How often the index has been made again since the store was opened. Files that were held may not be afterwards.
    pub fn index_rebuilds(&self) -> u64 {
        self.0.index.generation()
    }
}
