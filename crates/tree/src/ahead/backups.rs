//! Finding the files that a preview must bring along.
//!
//! **A preview takes no bytes out of sight that its source still shows.** A vessel saves `hull`, and later moves the backup to
//! `old/kept`. An office that previews that save finds the backup in its log, since the entry that took the bytes from `hull` names it.
//! Layers have no entries. A step's backup is known by its inode, and a graft's by its name.

use std::collections::{BTreeSet, HashSet};

use hawser_model::{Body, Content, Lamport, Name, ObjectId, Place, SiteId};
use hawser_rules::{Object, Version, is_backup_of, split_extension};

use super::offer::{MAX_GLIMPSES, MOST_SEARCHED};
use crate::View;
use crate::storage::{Key, Table};

/// How many names are looked through for a file's backups, from each of a few places in its directory.
const NEIGHBOURS: usize = 32;

/// Reads the log.
pub trait Recall {
    /// The objects that are named by the entries with these sites and timestamps, or by other parts of their drafts.
    fn named_by(&self, entries: &BTreeSet<(SiteId, Lamport)>) -> BTreeSet<ObjectId>;
}

impl View<'_> {
    /// The files that go on with bytes which `files` no longer have, and likewise for those. `None` if there is too much to search.
    pub(super) fn backups_of(
        &self,
        files: impl Iterator<Item = ObjectId>,
        log: &dyn Recall,
    ) -> Option<BTreeSet<ObjectId>> {
        let (mut due, mut searched, mut backups) = (Vec::from_iter(files), BTreeSet::new(), BTreeSet::new());
        while let Some(id) = due.pop() {
            let Some(file) = self.object(id).filter(|it| !it.is_directory() && searched.insert(id)) else {
                continue;
            };
            let gone = self.gone_from(id, &file);
            let mut bodies = HashSet::<_>::from_iter(gone.iter().map(|it| &it.body));
            bodies.remove(&Body::File(Content::EMPTY));
            if bodies.is_empty() {
                continue;
            }
            let entries = self.takers(&file, &gone);
            (searched.len() <= MOST_SEARCHED && (gone.len() <= MOST_SEARCHED || entries.is_empty()))
                .then_some(())?;
            for other in &log.named_by(&entries) | &self.likely_backups(id, &file) {
                let Some(object) = self.object(other).filter(|_| other != id) else { continue };
                if object.branches.iter().any(|it| it.removal().is_none() && bodies.contains(&it.head.body)) {
                    backups.insert(other);
                    due.push(other);
                } else if self.gone_from(other, &object).iter().any(|it| bodies.contains(&it.body)) {
                    due.push(other);
                }
            }
        }
        Some(backups)
    }

    /// The versions of a file that have been saved over or deleted.
    pub(super) fn gone_from(&self, id: ObjectId, file: &Object) -> Vec<Version> {
        let old = View::old_versions_from(self.rows, id, None).take(MOST_SEARCHED + 1);
        let deleted = file.branches.iter().filter(|it| it.removal().is_some()).map(|it| it.head.clone());
        old.chain(self.superseded_early(id)).map(|it| it.version).chain(deleted).collect()
    }

    /// The entries by which other sites have saved over or deleted versions of a file.
    fn takers(&self, file: &Object, gone: &[Version]) -> BTreeSet<(SiteId, Lamport)> {
        let versions = gone.iter().chain(file.branches.iter().map(|it| &it.head));
        let saves = versions.filter(|it| it.depth > 0).map(|it| (it.id.origin.site, it.lamport));
        let deletes = file.branches.iter().filter_map(|it| it.dismissed).map(|it| (it.by.site, it.lamport));
        saves.chain(deletes).filter(|(site, _)| *site != self.site()).collect()
    }

    /// The files to which renames here have taken the inodes of a file, and those beside it with a backup's name.
    fn likely_backups(&self, id: ObjectId, file: &Object) -> BTreeSet<ObjectId> {
        let branches = file.branches.iter().take(MAX_GLIMPSES);
        let places =
            branches.flat_map(|it| it.former_places.iter().map(|former| &former.place).chain([&it.place]));
        let named =
            HashSet::<_>::from_iter(places).into_iter().flat_map(|place| self.places_of_backups(place));
        let renamed = self.record(id).went_on_as.into_iter().filter_map(|ino| self.owner_of(ino));
        named.flat_map(|it| self.tenants_at(&it)).map(|it| it.object).chain(renamed).collect()
    }

    /// The names in use beside `place` that a backup of it may have. In a large directory those are the ones that begin
    /// like `hull.bak`, `hull.dwg~` or `~WRL0001.tmp`.
    fn places_of_backups(&self, place: &Place) -> Vec<Place> {
        let key = self.key(&place.name);
        let folded = Name::new(key.to_vec()).unwrap_or_else(|_| place.name.clone());
        let starts =
            [Vec::new(), [split_extension(&key).0, b"."].concat(), [&key[..], b"~"].concat(), b"~".to_vec()];
        let mut keys = BTreeSet::new();
        for member in self.directory_of(place.parent).map(|dir| dir.members).unwrap_or_default() {
            for start in &starts {
                let rows = self.rows.scan(
                    Table::Names,
                    Key::of(member).as_ref(),
                    Key::of(member).bytes(start).as_ref(),
                );
                keys.extend(rows.take(NEIGHBOURS).map(|(key, _)| Key::split_object(&key).1.to_vec()));
            }
        }
        let names = keys.into_iter().filter_map(|key| Name::new(key).ok());
        names
            .filter(|name| is_backup_of(&folded, name))
            .map(|name| Place { parent: place.parent, name })
            .collect()
    }
}
