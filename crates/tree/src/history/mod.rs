//! What files used to be, and what has been deleted.
//!
//! The rules keep superseded versions and deleted objects for their own purposes, so history adds only
//! a way to find the deleted ones by name. A file that has not been deleted costs nothing more.

pub(crate) mod discard;
pub(crate) mod retention;
pub(crate) mod versions;

use std::collections::BTreeMap;

use hawser_model::{Attrs, Name, NameRules, ObjectId, Place, Seen};
use hawser_rules::{Branch, Object, OldVersion, Position, Stamp, Version};

use crate::local::sketch::Before;
use crate::shown::index::name_key;
use crate::shown::record::Record;
use crate::storage::{Key, Table, decode_row, load};
use crate::{Ino, Tree, View};

/// The most versions of one file that are listed. The oldest are left out.
pub const MAX_VERSIONS: usize = 10_000;

/// A save that waits no longer than this, in seconds, is dated by its entry.
pub(crate) const FLEETING_S: i64 = 2;

const READ: u16 = 0o4;
const WRITE: u16 = 0o2;
const SEARCH: u16 = 0o1;

/// Somebody who asks about the past.
#[derive(Clone, Copy, Debug)]
pub struct Reader<'a> {
    /// The user. Nothing is kept from 0.
    pub uid: u32,
    /// All of their groups.
    pub groups: &'a [u32],
}

impl Reader<'_> {
    /// Whether they may have the bytes that a file with `attrs` used to hold. Being able to read it is not
    /// enough, since what was taken out of a file before it was shared was not meant for its readers.
    /// `involved` are the users who saved or deleted those bytes.
    pub fn may_recover(&self, attrs: &Attrs, involved: &[u32]) -> bool {
        self.uid == attrs.uid
            || self.may(attrs, READ) && (self.may(attrs, WRITE) || involved.contains(&self.uid))
    }

    fn may(&self, attrs: &Attrs, rights: u16) -> bool {
        self.uid == 0 || attrs.grants(self.uid, self.groups, rights)
    }
}

/// One version of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PastVersion {
    /// The version.
    pub version: Version,
    /// The last attributes that it had.
    pub attrs: Attrs,
    /// The directory that it was last in.
    pub parent: ObjectId,
    /// Whoever asked may have its bytes.
    pub is_readable: bool,
    /// What has become of it.
    pub standing: Standing,
}

/// What has become of a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It is the newest, and its bytes are on their way.
    Incoming,
    /// It is the newest, and no site within reach has its bytes.
    Missing,
    /// It is shown.
    Current,
    /// Somebody has saved over it.
    Superseded,
    /// It was the newest when the file was deleted.
    Deleted(Stamp),
}

/// A file or directory that has been deleted. A directory may still be shown, for what is in it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Remains {
    /// Its last version.
    pub seen: Seen,
    /// All that it was.
    pub branch: Branch,
    /// Who deleted it.
    pub by: Stamp,
}

/// Where something that has been deleted is listed.
#[derive(Clone, Copy)]
enum Index {
    OnceShown,
    /// It was removed by the entry that made it, and has no bearing on what any site shows. One name may have very many.
    OnlyHistory,
}

impl Index {
    fn of(Branch { head, dismissed, .. }: &Branch) -> Self {
        let at_once = dismissed.is_some_and(|it| (it.lamport, it.by.site) == (head.lamport, head.by.site));
        if at_once && head.depth == 0 { Self::OnlyHistory } else { Self::OnceShown }
    }

    /// Its table, and what begins its rows there.
    fn place(self) -> (Table, &'static [u8]) {
        match self {
            Self::OnceShown => (Table::Deleted, b""),
            Self::OnlyHistory => (Table::Meta, b"only history"),
        }
    }

    fn row(self, key: &Key) -> (Table, Key) {
        let (table, start) = self.place();
        (table, Key::new().bytes(start).bytes(key.as_ref()))
    }
}

/// Whether a file went as soon as it was saved, before any other site was told of it. It can be restored like any other.
/// But programs make such files in any number, so its removal is no sign of harm.
pub fn is_fleeting(branch: &Branch) -> bool {
    matches!(Index::of(branch), Index::OnlyHistory)
        && branch
            .dismissed
            .is_some_and(|it| it.by.seconds.saturating_sub(branch.head.by.seconds) <= FLEETING_S)
}

impl Remains {
    /// Sorts what was deleted later after what was deleted earlier, whatever the clocks said.
    pub fn order(&self) -> impl Ord + use<> {
        let Branch { arrival, head, pinned_from, .. } = &self.branch;
        let removed = self.branch.removal().map(|removal| removal.lamport);
        // The entry that brought it there has first removed whatever had the name.
        let has_just_come = pinned_from.is_none() && removed == Some(arrival.lamport);
        (removed, has_just_come, head.lamport)
    }

    /// Whether it is a save that another replaced before it was logged. That is an old version, which nobody has deleted.
    pub fn was_only_saved_over(&self) -> bool {
        matches!(Index::of(&self.branch), Index::OnlyHistory) && self.branch.deletion().is_none()
    }

    /// The name that it had, or was a conflict copy of.
    pub fn name(&self) -> &Name {
        self.branch.pinned_from.as_ref().unwrap_or(&self.branch.place.name)
    }
}

impl Record {
    fn base_of_draft(&self, seen: Seen) -> Option<Seen> {
        let mut slots = self.sketch.as_ref()?.slots.iter();
        let base = match &slots.find(|slot| slot.now.as_ref().is_some_and(|now| now.seen == seen))?.before {
            Before::New => None,
            Before::Shown(face) => Some(face.seen),
            &Before::Unshown(version) => Some(Seen { version, ..seen }),
        };
        base.filter(|base| *base != seen)
    }
}

impl View<'_> {
    /// The version in the log that the draft `seen` was made from. `None` if it is no draft, or is a new file.
    pub fn base_of_draft(&self, seen: Seen) -> Option<Seen> {
        self.record(seen.object).base_of_draft(seen)
    }

    /// The newest version on the branch of `seen`, and all that it was made from, newest first. If the file began by being
    /// [renamed](Self::renamed_from), the versions that it had until then follow.
    ///
    /// A reader is told only of versions that they own, or could read
    /// in the directory that they were in. What was closed to them later hides all that came before it too.
    /// Whatever that depends on must also be a part of each record's [class](crate::Filing::class).
    pub fn versions(&self, seen: Seen, reader: Reader) -> impl Iterator<Item = PastVersion> {
        let earlier =
            std::iter::successors(self.renamed_from(seen.object), |it| self.renamed_from(it.object));
        let earlier = earlier.flat_map(|seen| self.versions_until(seen).into_iter().flatten());
        let earlier = earlier.map(|(old, attrs)| (old, attrs, Standing::Superseded));
        let parent = self.branch_of(seen).map(|branch| branch.place.parent);
        let mut reachable = BTreeMap::new();
        let (mut read_all_since, mut wrote_all_since) = (true, true);
        self.versions_of_branch(seen).into_iter().flatten().chain(earlier).filter_map(
            move |(old, attrs, standing)| {
                read_all_since &= reader.may(&attrs, READ) || reader.uid == attrs.uid;
                wrote_all_since &= reader.may_recover(&attrs, &[]);
                let is_reachable = *reachable
                    .entry(old.parent)
                    .or_insert_with(|| self.attrs_above(old.parent).all(|dir| reader.may(&dir, SEARCH)));
                let is_involved = old.version.holder() == reader.uid
                    || matches!(standing, Standing::Deleted(by) if by.uid == reader.uid);
                let is_owner = reader.uid == attrs.uid;
                let is_readable = is_owner
                    || wrote_all_since
                    || is_involved
                    || matches!(standing, Standing::Current | Standing::Incoming);
                let directory = if standing == Standing::Current { parent? } else { old.parent };
                let is_readable =
                    is_readable && self.was_within_reach(&old.version, &attrs, directory, reader);
                let is_told = is_reachable && (is_owner || read_all_since);
                is_told.then_some(PastVersion {
                    parent: old.parent,
                    version: old.version,
                    attrs,
                    is_readable,
                    standing,
                })
            },
        )
    }

    /// The version of another object that `id` began as, by a rename to a backup's name. That is always the older of the two.
    pub fn renamed_from(&self, id: ObjectId) -> Option<Seen> {
        let first_saved = |object: &Object, id: ObjectId| {
            Some(self.find(object, Seen { object: id, version: id.0 })?.version.lamport)
        };
        let object = self.object(id)?;
        let seen = **object.trunk().renamed_from.as_ref()?;
        let renamed = self.object(seen.object).filter(|it| !it.is_directory())?;
        (first_saved(&renamed, seen.object) < first_saved(&object, id)).then_some(seen)
    }

    /// `last` and all that it was made from, newest first. A file may have millions, so only their ids are held at once.
    fn versions_until(&self, last: Seen) -> Option<impl Iterator<Item = (OldVersion, Attrs)>> {
        let object = self.object(last.object)?;
        let end = self.find(&object, last)?.position();
        let mut line = BTreeMap::from([(end.depth, last.version)]);
        for old in self.superseded(last.object).filter_map(|old| self.find(&object, old)) {
            if object.descends(end, old.position()) {
                line.insert(old.version.depth, old.version.id);
            }
        }
        Some(line.into_values().rev().filter_map(move |version| {
            let old = self.find(&object, Seen { version, ..last })?;
            let attrs = object.attrs_of(&old);
            Some((old, attrs))
        }))
    }

    fn versions_of_branch(&self, seen: Seen) -> Option<impl Iterator<Item = (OldVersion, Attrs, Standing)>> {
        let record = self.record(seen.object);
        let object = record.object.clone()?;
        let found = self.find(&object, seen)?;
        let branch = object.branches[found.branch].clone();
        let head = Position { branch: found.branch, depth: branch.head.depth };
        let versions = self.versions_until(Seen { version: branch.head.id, ..seen })?;
        let faces = record.faces(seen.object);
        let standing = move |version: &Version| match branch.removal() {
            Some(removal) if version.depth == head.depth => Standing::Deleted(removal.by),
            None if faces.iter().any(|face| face.seen.version == version.id) => Standing::Current,
            None if version.depth == head.depth && !record.has_reached(head) => {
                if branch.is_missing() {
                    Standing::Missing
                } else {
                    Standing::Incoming
                }
            }
            _ => Standing::Superseded,
        };
        Some(versions.map(move |(old, attrs)| {
            let standing = standing(&old.version);
            (old, attrs, standing)
        }))
    }

    /// What has been deleted from a directory object: all of it, or what had one name. A conflict copy
    /// counts under the name that it was a copy of. A delete that is still a draft does not count yet.
    pub fn remains(&self, dir: ObjectId, name: Option<&Name>) -> impl Iterator<Item = Remains> {
        self.deleted(Index::OnceShown, dir, name, |_, branch| branch.is_missing())
    }

    /// Those, and the files whose delete has lost to a version that has yet to land. Nothing is shown of them either.
    /// Then the saves that were deleted or replaced before they were logged.
    pub fn restorable(&self, dir: ObjectId, name: Option<&Name>) -> impl Iterator<Item = Remains> {
        let counts = |head, branch: &Branch| branch.is_missing() || self.shown_after(head).is_none();
        self.deleted(Index::OnceShown, dir, name, counts).chain(self.deleted(
            Index::OnlyHistory,
            dir,
            name,
            counts,
        ))
    }

    /// `counts` is asked about each branch that has outlived its delete.
    fn deleted(
        &self,
        index: Index,
        dir: ObjectId,
        name: Option<&Name>,
        counts: impl Fn(Seen, &Branch) -> bool + Copy,
    ) -> impl Iterator<Item = Remains> {
        let rules = self.header.names;
        let prefix = name.map_or_else(|| Key::of(dir), |name| place_prefix(rules, dir, name));
        let ((table, prefix), start) = (index.row(&prefix), index.place().1.len());
        self.rows.scan(table, prefix.as_ref(), prefix.as_ref()).flat_map(move |(key, _)| {
            let key = key[start..].to_vec();
            let name_and_object = Key::split_object(&key).1;
            let end = name_and_object.iter().position(|byte| *byte == 0).expect("a name is terminated");
            let object = Key::split_object(&name_and_object[end + 1..]).0;
            // Those directories only begin as deleted ones.
            let real = self.object(object).filter(|_| !object.is_shown_on_demand());
            let branches = real.into_iter().flat_map(|object| object.branches);
            branches.filter(move |it| row_key(rules, object, it).as_ref() == key).filter_map(move |branch| {
                let counts =
                    branch.removal().is_none() && counts(Seen { object, version: branch.head.id }, &branch);
                let branch = if counts { self.as_deleted(object, branch)? } else { branch };
                let by = branch.removal()?.by;
                let seen = Seen { object, version: branch.head.id };
                Some(Remains { seen, branch, by })
            })
        })
    }

    /// A branch as its deleter saw it. They had only an earlier version, so that is what can be restored.
    fn as_deleted(&self, id: ObjectId, branch: Branch) -> Option<Branch> {
        let object = self.object(id)?;
        let index = object.branches.iter().position(|it| it.head.id == branch.head.id)?;
        let deleted = Position { branch: index, depth: branch.dismissed?.depth };
        let mut older = self.superseded(id).filter_map(|old| self.find(&object, old));
        let old = older.find(|old| old.position() == deleted)?;
        Some(Branch { attrs: object.attrs_of(&old), head: old.version, ..branch })
    }

    /// The objects whose drafts have taken a name out of a directory object.
    pub fn left_dir(&self, dir: ObjectId) -> impl Iterator<Item = ObjectId> {
        let prefix = Key::of(dir);
        let rows = self.rows.scan(Table::Vacancies, prefix.as_ref(), prefix.as_ref());
        rows.flat_map(|(_, row)| decode_row::<Vec<ObjectId>>(Table::Vacancies, &row))
    }

    /// The objects whose drafts have taken this name out of a directory object.
    pub fn vacated_by(&self, dir: ObjectId, name: &Name) -> Vec<ObjectId> {
        load(self.rows, Table::Vacancies, name_key(dir, &self.key(name))).unwrap_or_default()
    }

    /// What is shown of the branch that has `version`.
    pub fn shown_after(&self, version: Seen) -> Option<Ino> {
        let record = self.record(version.object);
        let branch_of = |seen| Some(self.find(record.object.as_ref()?, seen)?.branch);
        let (branch, mut faces) = (branch_of(version)?, record.faces(version.object).into_iter());
        faces
            .find(|it| branch_of(record.base_of_draft(it.seen).unwrap_or(it.seen)) == Some(branch))
            .map(|it| it.ino)
    }

    /// Where an object is shown, is to be, or was deleted.
    pub fn places_of(&self, id: ObjectId) -> Vec<Place> {
        let record = self.record(id);
        let shown = record.faces(id).into_iter().map(|face| face.place);
        shown.chain(record.object.into_iter().flat_map(|object| object.branches).map(|it| it.place)).collect()
    }
}

impl Tree<'_> {
    pub(crate) fn index_remains(&mut self, id: ObjectId, old: &Record, new: &Record) {
        // It only counts as deleted, and there is nothing to restore.
        if id.is_shown_on_demand() {
            return;
        }
        let rules = self.header.names;
        let keys = |record: &Record| -> Vec<((Table, Key), bool)> {
            let branches = record.object.iter().flat_map(|object| &object.branches);
            // Earlier releases kept no row while a newer version outlived the delete, so it is written again when that ends.
            let row = |it: &Branch| {
                (Index::of(it).row(&row_key(rules, id, it)), it.removal().is_some() || it.is_missing())
            };
            branches.filter(|it| it.dismissed.is_some()).map(row).collect()
        };
        let (was, is) = (keys(old), keys(new));
        let ended = was.iter().filter(|(key, _)| is.iter().all(|(other, _)| other != key));
        ended.for_each(|((table, key), _)| self.txn.delete(*table, key));
        is.iter()
            .filter(|row| !was.contains(row))
            .for_each(|((table, key), _)| self.txn.put(*table, key, &()));
    }
}

/// No name holds a zero.
fn place_prefix(rules: NameRules, dir: ObjectId, name: &Name) -> Key {
    name_key(dir, &rules.key(name.as_bytes())).bytes(&[0])
}

fn row_key(rules: NameRules, id: ObjectId, branch: &Branch) -> Key {
    let name = branch.pinned_from.as_ref().unwrap_or(&branch.place.name);
    place_prefix(rules, branch.place.parent, name).version(id.0)
}
