//! The search for open conflicts: clashes of names, which are derived, and the notes on objects.

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use hawser_model::{Absence, Content, Name, ObjectId, Place, Seen, SiteId};
use hawser_rules::{Ascent, Note, NoteKind, Stamp};

use super::{ConflictKind, Directory, Standing, Thing, View};
use crate::shown::face::Face;
use crate::storage::{Key, Table};
use crate::{At, Ino, Want};

/// A conflict, without the paths that would take most of the time to find.
pub(super) struct Finding {
    /// Where the thing concerned is shown.
    pub at: At,
    pub ino: Ino,
    /// The name that it is a copy of, if that is the conflict.
    pub original: Option<Name>,
    pub kind: ConflictKind,
    /// Where a skipped move wanted to put it.
    pub wanted: Option<Place>,
    pub by: Stamp,
    /// The version that is missing, if that is the record.
    pub missing: Option<Seen>,
}

struct Search<'v> {
    view: &'v View<'v>,
    /// Conflicts come in crowds, and finding a directory can take a walk from the root.
    directories: HashMap<ObjectId, Directory>,
    /// What wants each place that has had a record. Every member of a merged directory may have one.
    things: HashMap<(Ino, Vec<u8>), Rc<Vec<Thing>>>,
    found: Vec<Finding>,
}

impl View<'_> {
    pub(super) fn findings(&self) -> Vec<Finding> {
        let mut search =
            Search { view: self, directories: HashMap::new(), things: HashMap::new(), found: Vec::new() };
        search.clashes();
        for (id, _) in self.scan_after(Table::Noted, None) {
            self.record(id)
                .faces(id)
                .into_iter()
                .filter(Face::may_have_record)
                .for_each(|face| search.notes(face));
        }
        search.found.extend(self.missing_records());
        // Merged members have the same history, and are one conflict.
        let identity =
            |it: &Finding| (it.at.dir, it.at.name.clone(), it.original.clone(), it.kind, it.by.site);
        search.found.sort_by_cached_key(|finding| {
            let wanted = finding.wanted.clone().map(|place| (place.parent, place.name));
            (identity(finding), finding.missing.is_none(), finding.by.seconds, finding.by.uid, wanted)
        });
        search.found.dedup_by_key(|finding| identity(finding));
        search.found
    }

    /// The open records of missing versions. Each is kept with a directory, since the file may show nothing.
    fn missing_records(&self) -> Vec<Finding> {
        let mut found = Vec::new();
        for (object, _) in self.scan_after(Table::Doubted, None) {
            for branch in self.record(object).missing().filter(|it| it.absence == Some(Absence::Everywhere)) {
                let Some(at) = self.nearest_shown(branch.place.clone()) else { continue };
                let (kind, missing) =
                    (ConflictKind::LostSave, Some(Seen { object, version: branch.head.id }));
                found.push(Finding {
                    ino: at.dir,
                    at,
                    original: None,
                    kind,
                    wanted: None,
                    by: branch.head.by,
                    missing,
                });
            }
        }
        found
    }

    /// Where each of those records is, and which site saved its version. One whose bytes have come here is about to be closed, and is left out.
    pub fn places_of_missing(&self) -> Vec<(At, SiteId)> {
        let lacked = self
            .missing_records()
            .into_iter()
            .filter(|it| it.missing.is_some_and(|seen| !self.holds_bytes_of(seen)));
        lacked.map(|record| (record.at, record.by.site)).collect()
    }

    /// The missing versions that `site` saved, and whose record is `at` a name.
    pub(crate) fn missing_at(&self, at: &At, site: SiteId) -> Vec<Seen> {
        let records = self.missing_records().into_iter();
        records.filter(|it| it.at == *at && it.by.site == site).filter_map(|it| it.missing).collect()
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

impl Search<'_> {
    fn directory(&mut self, id: ObjectId) -> Directory {
        let find = || self.view.directory_of(id).expect("a directory with names in it is shown");
        self.directories.entry(id).or_insert_with(find).clone()
    }

    fn clashes(&mut self) {
        let view = self.view;
        let split = |(key, _): (Vec<u8>, Vec<u8>)| {
            let (parent, name) = Key::split_object(&key);
            (parent, name.to_vec())
        };
        let mut places: Vec<_> = view.rows.scan(Table::Contested, &[], &[]).map(split).collect();
        let mut visited = HashSet::new();
        while let Some((parent, key)) = places.pop() {
            let dir = self.directory(parent);
            if !visited.insert((dir.ino, key.clone())) {
                continue;
            }
            let things = view.things(&dir, &key);
            for copy in things[1..].iter().filter(|it| !it.is_kept_away) {
                self.copy(&dir, copy, &things[0].name, copy.leader().label());
            }
            for (thing, face) in
                things.iter().filter_map(|thing| Some((thing, thing.face_with_other_value()?)))
            {
                self.found.push(finding(&dir, thing, ConflictKind::AttributeAttribute, face.author));
            }
            // Names from different members of a merged directory are in different rows, so no index has them.
            for merged in things.iter().filter(|thing| thing.is_directory()).map(Thing::as_directory) {
                for member in &merged.members[1..] {
                    let prefix = Key::of(*member);
                    let names = view.rows.scan(Table::Names, prefix.as_ref(), prefix.as_ref()).map(split);
                    places.extend(names.filter(|(_, name)| view.tenants(&merged.members, name).len() > 1));
                    self.directories.insert(*member, merged.clone());
                }
            }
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
                | NoteKind::ChangeMetReplace(place) => Some(place),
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
