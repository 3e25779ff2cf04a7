//! The modification time that a directory shows.
//!
//! Invariant: a time that was set on purpose stands at every site, until a name comes or goes that its setter's site
//! had not changed before setting it. From then on each site shows when its own listing last changed.
//!
//! So `cp -a` dates a folder 2009 after filling it, and a vessel still shows 2009 when the last file lands there a day later.
//!
//! In a save by replacement names come and go too, but the log has only a new version. So its site adds a change of no
//! attributes for the directory, which ends the time that was set.

use std::collections::BTreeSet;

use hawser_model::{Action, Added, AttrChange, Entry, Lamport, ObjectId, Op, SiteId, Time};
use serde::{Deserialize, Serialize};

use crate::shown::face::Face;
use crate::shown::record::Record;
use crate::storage::{Key, Table, load};
use crate::{Event, Journal, Tree, View};

/// One row of `Table::Listed`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Listing {
    /// When a name last came or went here.
    pub changed: Time,
    /// The directory shows its version's time, and not that.
    #[serde(with = "Added::<9317>")]
    pub is_dated: bool,
    /// The entry that last gave it a time. `None` while that is still a draft, and once the log has ended it.
    #[serde(with = "Added::<9318>")]
    dated_by: Option<(Lamport, SiteId)>,
}

impl Listing {
    fn was_dated_after(&self, naming: Option<(Lamport, SiteId)>) -> bool {
        naming.zip(self.dated_by).is_some_and(|(named, dated)| named.1 == dated.1 && named.0 <= dated.0)
    }
}

impl View<'_> {
    pub(crate) fn listing(&self, directory: ObjectId) -> Option<Listing> {
        load(self.rows, Table::Listed, Key::of(directory))
    }

    /// A directory's row after names have come or gone, each by its object's [`last_naming`].
    pub(crate) fn listing_after(
        &self,
        directory: ObjectId,
        named_by: &[Option<(Lamport, SiteId)>],
        now: Time,
    ) -> Listing {
        let old = self.listing(directory);
        let dated_by = old.and_then(|old| old.dated_by);
        let is_dated =
            old.is_some_and(|old| old.is_dated && named_by.iter().all(|it| old.was_dated_after(*it)));
        Listing { changed: now, is_dated, dated_by }
    }

    /// A directory that is in no draft, and has not been removed.
    fn logged_face(&self, directory: ObjectId) -> Option<Face> {
        let record = Some(self.record(directory)).filter(|it| it.draft().is_none())?;
        record.faces(directory).into_iter().find(|it| it.removed_by.is_none())
    }

    /// The timestamp of the entry that last gave a directory its time, if this site knows it.
    pub fn dated_at(&self, directory: ObjectId) -> Option<Lamport> {
        Some(self.listing(directory)?.dated_by?.0)
    }

    /// Whether other sites have yet to hear that its time was set. It may be the very time that it had before.
    pub(crate) fn has_unlogged_date(&self, directory: ObjectId) -> bool {
        self.listing(directory).is_some_and(|it| it.is_dated && it.dated_by.is_none())
    }
}

impl Tree<'_> {
    /// Notes the directories to which `entry` gives a time. Call it once, before the entry is shown.
    pub fn note_dates(&mut self, entry: &Entry) {
        let sets_time = |changes: &[AttrChange]| changes.iter().any(|it| matches!(it, AttrChange::Mtime(_)));
        for op in &entry.ops {
            let (id, dated_by) = (op.seen.object, Some((entry.lamport, entry.id.origin.site)));
            let changes = match &op.action {
                Action::Create { body, .. } if body.is_directory() => {
                    self.set_date(id, dated_by);
                    continue;
                }
                Action::SetAttrs(changes) if changes.is_empty() => {
                    self.end_date(id);
                    continue;
                }
                other => other.attr_changes(),
            };
            if sets_time(changes) && self.view().listing(id).is_some() {
                self.set_date(id, dated_by);
                self.view().inodes_of(id).into_iter().for_each(|ino| self.touched.add(Event::Inode(ino)));
            }
        }
    }

    /// For `directories` in which the last entry has changed names. If this site has dated one while that was a draft, as
    /// `rsync --delete` does, the log has the two the wrong way round. So the date is logged again.
    pub(crate) fn repeat_dates(
        &mut self,
        directories: &BTreeSet<ObjectId>,
        uid: u32,
        journal: &mut dyn Journal,
    ) {
        let view = self.view();
        let repetition = |&id: &ObjectId| {
            view.listing(id).filter(|it| it.is_dated)?.dated_by.filter(|(_, site)| *site == view.site())?;
            let face = view.logged_face(id)?;
            Some(Op { seen: face.seen, action: Action::SetAttrs(vec![AttrChange::Mtime(face.mtime)]) })
        };
        let ops = Vec::from_iter(directories.iter().filter_map(repetition));
        if !ops.is_empty() {
            journal.append(self, uid, ops);
        }
    }

    /// For `files` that the last entry has saved by replacement, each with its directory. Tells other sites where that has ended
    /// a time which they would go on showing.
    pub(crate) fn log_ended_dates(
        &mut self,
        files: &[(ObjectId, ObjectId)],
        uid: u32,
        journal: &mut dyn Journal,
    ) {
        let view = self.view();
        let stands_elsewhere = |(file, directory): &&(ObjectId, ObjectId)| {
            view.listing(*directory)
                .is_some_and(|it| !it.is_dated && it.was_dated_after(last_naming(&view.record(*file))))
        };
        let directories =
            BTreeSet::from_iter(files.iter().filter(stands_elsewhere).map(|(_, directory)| *directory));
        let faces = directories.into_iter().filter_map(|id| view.logged_face(id));
        let ops =
            Vec::from_iter(faces.map(|face| Op { seen: face.seen, action: Action::SetAttrs(Vec::new()) }));
        if !ops.is_empty() {
            journal.append(self, uid, ops);
        }
    }

    fn end_date(&mut self, directory: ObjectId) {
        let Some(old) = self.view().listing(directory) else { return };
        let changed = if old.is_dated { self.now } else { old.changed };
        self.txn.put(
            Table::Listed,
            Key::of(directory),
            &Listing { changed, is_dated: false, dated_by: None },
        );
        self.view().inodes_of(directory).into_iter().for_each(|ino| self.touched.add(Event::Inode(ino)));
    }

    pub(crate) fn set_date(&mut self, directory: ObjectId, dated_by: Option<(Lamport, SiteId)>) {
        let listing = Listing { changed: self.now, is_dated: true, dated_by };
        self.txn.put(Table::Listed, Key::of(directory), &listing);
    }

    /// Notes that a directory's version has another time, which may be by no new entry: a whole state can bring one.
    /// A name that has changed in this very command counts as later.
    pub(crate) fn note_other_time(&mut self, directory: ObjectId) {
        if let Some(old) = self.view().listing(directory).filter(|old| old.changed != self.now) {
            self.set_date(directory, old.dated_by);
        }
    }
}

/// The last entry that made, moved or removed an object, unless a draft has it.
pub(crate) fn last_naming(record: &Record) -> Option<(Lamport, SiteId)> {
    let branches = &record.object.as_ref().filter(|_| record.draft().is_none())?.branches;
    let removals = branches.iter().filter_map(|it| it.removal()).map(|it| (it.lamport, it.by.site));
    branches.iter().map(|it| (it.arrival.lamport, it.arrival.by.site)).chain(removals).max()
}
