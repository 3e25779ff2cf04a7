//! The search for open conflicts: clashes of names, which are derived, and the notes on objects.

use std::cmp::Ordering;
use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use hawser_model::{Absence, Content, Name, ObjectId, Place, Seen, SiteId};
use hawser_rules::{Ascent, Note, NoteKind, Stamp};

use super::{Conflict, ConflictKind, Directory, Standing, Thing, View};
use crate::shown::face::Face;
use crate::storage::{Key, Table};
use crate::{At, Ino, Want};

/// A conflict, without the paths that would take most of the time to find.
pub(crate) struct Finding {
    /// Where the thing concerned is shown.
    pub at: At,
    pub ino: Ino,
    /// The name that it is a copy of, if that is the conflict.
    pub original: Option<Name>,
    pub kind: ConflictKind,
    /// Where a skipped move wanted to put it.
    pub wanted: Option<Box<Place>>,
    pub by: Stamp,
    /// The version that is missing, if that is the record.
    pub missing: Option<Box<Seen>>,
}

impl Finding {
    /// The last name of [`Conflict::path`].
    pub fn contested_name(&self) -> &Name {
        self.original.as_ref().unwrap_or(&self.at.name)
    }

    /// Merged members have the same history, and are one conflict.
    pub fn is_same_conflict(&self, other: &Self) -> bool {
        self.identity() == other.identity()
    }

    /// Without the path that it wanted, which is elsewhere.
    pub fn in_folder(&self, folder: &[Name]) -> Conflict {
        let path_of = |name| [folder, std::slice::from_ref(name)].concat();
        Conflict {
            missing: self.missing.as_deref().copied(),
            kind: self.kind,
            ino: self.ino,
            dir: self.at.dir,
            path: path_of(self.contested_name()),
            copy_path: self.original.as_ref().map(|_| path_of(&self.at.name)),
            wanted: None,
            site: self.by.site,
            uid: self.by.uid,
            time: self.by.time(),
        }
    }

    fn identity(&self) -> (Ino, &Name, Option<&Name>, ConflictKind, SiteId) {
        let copy = self.original.as_ref().map(|_| &self.at.name);
        (self.at.dir, self.contested_name(), copy, self.kind, self.by.site)
    }
}

/// As they are listed within a directory. Of those that are the same conflict, the first stands for all.
impl Ord for Finding {
    fn cmp(&self, other: &Self) -> Ordering {
        fn rank(it: &Finding) -> impl Ord {
            let wanted = it.wanted.as_ref().map(|place| (place.parent, &place.name));
            (it.identity(), it.missing.is_none(), it.by.seconds, it.by.uid, wanted, &it.missing, it.ino)
        }
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for Finding {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Finding {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Finding {}

pub(crate) struct Search<'v> {
    view: &'v View<'v>,
    /// Conflicts come in crowds, and finding a directory can take a walk from the root.
    directories: HashMap<ObjectId, Directory>,
    /// What wants each place that has had a record. Every member of a merged directory may have one.
    things: HashMap<(Ino, Vec<u8>), Rc<Vec<Thing>>>,
    /// The places that have been searched for a clash.
    visited: HashSet<(Ino, Vec<u8>)>,
    /// The members of the merged directories that were found there. Their names may clash too, and no index has those.
    merged: Vec<Vec<ObjectId>>,
    found: Vec<Finding>,
}

impl View<'_> {
    pub(super) fn findings(&self) -> Vec<Finding> {
        let mut search = Search::new(self);
        for (key, _) in self.rows.scan(Table::Contested, &[], &[]) {
            let (parent, name) = Key::split_object(&key);
            search.clash(parent, name);
        }
        while let Some(members) = search.merged.pop() {
            for prefix in members[1..].iter().map(|member| Key::of(*member)) {
                for (key, _) in self.rows.scan(Table::Names, prefix.as_ref(), prefix.as_ref()) {
                    let name = Key::split_object(&key).1;
                    if self.tenants(&members, name).len() > 1 {
                        search.clash(members[0], name);
                    }
                }
            }
        }
        self.scan_after(Table::Noted, None).for_each(|(id, _)| search.noted(id));
        search.found.extend(self.missing_records());
        search.finish().0
    }

    /// The open records of missing versions. Each is kept with a directory, since the file may show nothing.
    fn missing_records(&self) -> Vec<Finding> {
        let mut search = Search::new(self);
        self.scan_after(Table::Doubted, None).for_each(|(object, _)| search.missing(object));
        search.found
    }

    /// Where each of those records is, and which site saved its version. One whose bytes have come here is about to be closed, and is left out.
    pub fn places_of_missing(&self) -> Vec<(At, SiteId)> {
        let lacked = self
            .missing_records()
            .into_iter()
            .filter(|it| it.missing.as_deref().is_some_and(|seen| !self.holds_bytes_of(*seen)));
        lacked.map(|record| (record.at, record.by.site)).collect()
    }

    /// The missing versions that `site` saved, and whose record is `at` a name.
    pub(crate) fn missing_at(&self, at: &At, site: SiteId) -> Vec<Seen> {
        let records = self.missing_records().into_iter();
        records.filter(|it| it.at == *at && it.by.site == site).filter_map(|it| Some(*it.missing?)).collect()
    }

    /// This site's own saves whose bytes it has lost before the primary had them, with the paths of their records.
    /// One whose record somebody has closed is left out.
    pub fn own_lost_saves(&self) -> Vec<(Want, Vec<Name>)> {
        let lost = self.sought(None).filter(|want| want.author == self.site() && !want.stored);
        let is_noticed = |seen| self.branch_of(seen).is_some_and(|it| it.absence == Some(Absence::Noticed));
        lost.filter(|want| !is_noticed(want.seen))
            .filter_map(|want| {
                let At { dir, name } = self.nearest_shown(want.place.clone())?;
                Some((want, [self.path(dir)?, vec![name]].concat()))
            })
            .collect()
    }

    /// Whether `content` is that of a version of `object` which has been listed as missing, and has not been found since.
    pub fn was_reported_lost(&self, object: ObjectId, content: Content) -> bool {
        let Some(file) = self.object(object) else { return false };
        let versions = self.once_missing(object).into_iter();
        let mut found = versions.filter_map(|version| self.find(&file, Seen { object, version }));
        found.any(|it| !it.version.stored && it.version.body.bytes_apart() == Some(content))
    }

    /// `place`, or that of the outermost directory above it which has been removed.
    pub(crate) fn nearest_shown(&self, mut place: Place) -> Option<At> {
        let mut ascent = Ascent::default();
        loop {
            if let Some(dir) = self.directory_of(place.parent) {
                return Some(At { dir: dir.ino, name: place.name });
            }
            place = self.object(ascent.pass(place.parent))?.trunk().place.clone();
        }
    }
}

impl<'v> Search<'v> {
    pub fn new(view: &'v View<'v>) -> Self {
        let (directories, things, visited, merged, found) = Default::default();
        Self { view, directories, things, visited, merged, found }
    }

    /// Each conflict once and in order, and the merged directories whose names have yet to be searched.
    pub fn finish(mut self) -> (Vec<Finding>, Vec<Vec<ObjectId>>) {
        self.found.sort();
        self.found.dedup_by(|later, first| later.is_same_conflict(first));
        (self.found, self.merged)
    }

    fn directory(&mut self, id: ObjectId) -> Directory {
        let find = || self.view.directory_of(id).expect("a directory with names in it is shown");
        self.directories.entry(id).or_insert_with(find).clone()
    }

    /// At a place that several things want, given the key of its name.
    pub fn clash(&mut self, parent: ObjectId, key: &[u8]) {
        let dir = self.directory(parent);
        if !self.visited.insert((dir.ino, key.to_vec())) {
            return;
        }
        let things = self.view.things(&dir, key);
        for copy in things[1..].iter().filter(|it| !it.is_kept_away) {
            self.copy(&dir, copy, &things[0].name, copy.leader().label());
        }
        for (thing, face) in things.iter().filter_map(|thing| Some((thing, thing.face_with_other_value()?))) {
            self.found.push(finding(&dir, thing, ConflictKind::AttributeAttribute, face.author));
        }
        let directories = things.iter().filter(|thing| thing.is_directory()).map(Thing::as_directory);
        self.merged.extend(directories.filter(Directory::is_merged).map(|merged| merged.members));
    }

    /// On an object that may have a record.
    pub fn noted(&mut self, id: ObjectId) {
        let faces = self.view.record(id).faces(id);
        faces.into_iter().filter(Face::may_have_record).for_each(|face| self.notes(face));
    }

    /// Among the versions of an object.
    pub fn missing(&mut self, object: ObjectId) {
        let record = self.view.record(object);
        for branch in record.missing().filter(|it| it.absence == Some(Absence::Everywhere)) {
            let Some(at) = self.view.nearest_shown(branch.place.clone()) else { continue };
            self.found.push(Finding {
                ino: at.dir,
                at,
                original: None,
                kind: ConflictKind::LostSave,
                wanted: None,
                by: branch.head.by,
                missing: Some(Box::new(Seen { object, version: branch.head.id })),
            });
        }
    }

    fn notes(&mut self, mut face: Face) {
        for Note { kind, by } in &face.notes {
            if let NoteKind::LostFile(name) = kind {
                let at = At { dir: self.directory(face.seen.object).ino, name: name.clone() };
                self.found.push(Finding {
                    ino: at.dir,
                    at,
                    original: None,
                    kind: kind.into(),
                    wanted: None,
                    by: *by,
                    missing: None,
                });
            }
        }
        if face.seen.object == ObjectId::ROOT {
            return;
        }
        let dir = self.directory(face.place.parent);
        let place = self.things.entry((dir.ino, self.view.key(&face.place.name).into_owned()));
        let things = place.or_insert_with_key(|(_, key)| self.view.things(&dir, key).into()).clone();
        let thing = things.iter().find(|thing| thing.faces.iter().any(|other| other.ino == face.ino));
        let thing = thing.expect("a face is among those that want its place");
        // A log that lies beside its database is a part of that one's conflict.
        let is_at_home = matches!(self.view.standing(&dir, thing), Standing::AtHome);
        if thing.is_kept_away {
            if self.view.copy_followed_by(&dir, thing).is_none() {
                self.copy(&dir, thing, &thing.leader().place.name, thing.leader().label());
            }
        } else if let Some(original) = face.pinned_from.as_ref().filter(|_| !is_at_home) {
            self.copy(&dir, thing, original, face.author);
        }
        // Nobody has removed it: it begins that way.
        if face.seen.object.is_shown_on_demand() {
            face.removed_by = None;
            face.notes.retain(|note| note.kind != NoteKind::DeleteMetContents);
        }
        let kept = face.removed_by.map(|by| finding(&dir, thing, ConflictKind::DirectoryKept, by));
        self.found.extend(kept);
        for note in face.notes {
            let kind = ConflictKind::from(&note.kind);
            let wanted = match note.kind {
                NoteKind::MoveMetMove(place)
                | NoteKind::MoveMetCycle(place)
                | NoteKind::ChangeMetReplace(place) => Some(Box::new(place)),
                NoteKind::LostFile(_) => continue,
                _ => None,
            };
            self.found.push(Finding { wanted, ..finding(&dir, thing, kind, note.by) });
        }
    }

    fn copy(&mut self, dir: &Directory, copy: &Thing, original: &Name, by: Stamp) {
        let Face { seen, line, .. } = *copy.leader();
        // A fork that has been deleted does not count, or forgetting it would change the kind.
        let record = self.view.decoded(seen.object);
        let mut branches = record.admitted_object().into_iter().flat_map(|object| &object.branches);
        let forked = line != seen.object.0 || branches.any(|it| it.fork.is_some() && it.removal().is_none());
        let kind = if forked { ConflictKind::EditEdit } else { ConflictKind::SameName };
        self.found.push(Finding { original: Some(original.clone()), ..finding(dir, copy, kind, by) });
    }
}

fn finding(dir: &Directory, thing: &Thing, kind: ConflictKind, by: Stamp) -> Finding {
    let at = At { dir: dir.ino, name: thing.name.clone() };
    Finding { at, ino: thing.ino(), original: None, kind, wanted: None, by, missing: None }
}
