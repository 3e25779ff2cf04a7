//! Versions whose bytes no site within reach has. **Nothing here deletes or replaces a version.**
//!
//! Entries travel ahead of bytes. Say that a vessel saves `hull.dwg`, the entry reaches the office, and the vessel's disk dies.
//!
//! 1. The version is *doubted* once its author has said that it lacks the bytes, or has been retired.
//! 2. It is *missing* once the primary has asked the sites that it can reach, in vain. It then no longer counts as
//!    incoming, so nothing waits for it. The primary fetches the newest earlier version that anybody has, and all
//!    sites show that *stand-in*. Files that were deleted to make way for the missing version come back,
//!    and so do those whose deletes were [waiting](super::alive) for it.
//! 3. Every site goes on asking for it. When the primary has the bytes, it is a version like any other.

use std::collections::HashSet;

use hawser_model::{Absence, Action, Content, Lamport, Name, ObjectId, Op, Place, Seen, VersionId};
use hawser_rules::{Branch, Note, NoteKind, OldVersion};

use crate::shown::record::Record;
use crate::storage::{Key, Table, load};
use crate::{At, Call, ConflictKind, Journal, Remains, Tree, View, Want};

/// So many files are brought back in one command. A version is not called missing while any is left.
const REINSTATED_PER_COMMAND: usize = 1024;

/// The row that lists an object's versions which have ever been missing.
fn once_missing_key(object: ObjectId) -> Key {
    Key::new().bytes(b"once missing").version(object.0)
}

impl View<'_> {
    /// The versions about which this site has something to say, if it cannot find their bytes.
    pub fn doubted(&self) -> impl Iterator<Item = (Seen, Content)> {
        self.scan_after(Table::Doubted, None).flat_map(|(object, _)| {
            let record = self.record(object);
            let due = record.incoming().filter(|branch| self.word_on(branch).is_some());
            let head = |branch: &Branch| {
                Some((Seen { object, version: branch.head.id }, branch.head.body.bytes_apart()?))
            };
            due.filter_map(head).collect::<Vec<_>>()
        })
    }

    /// How many incoming versions their authors have said that they lack.
    pub fn count_lost_by_authors(&self) -> usize {
        let records = self.scan_after(Table::Doubted, None).map(|(object, _)| self.record(object));
        records.map(|record| record.incoming().filter(|branch| branch.is_lost_by_author()).count()).sum()
    }

    /// What this site has yet to say of a branch's newest version, given that it cannot find the bytes.
    fn word_on(&self, branch: &Branch) -> Option<Absence> {
        let author = branch.head.by.site;
        if branch.head.stored || branch.is_missing() {
            None
        } else if branch.is_lost_by_author() || self.is_retired(author) {
            self.is_primary().then_some(Absence::Everywhere)
        } else {
            (author == self.site()).then_some(Absence::AtAuthor)
        }
    }

    /// What must be logged before `versions` are called missing, since that lets the deletes through which wait for them.
    /// Also whether that is all.
    pub fn reprieves_before_absence(&self, versions: &[Seen]) -> (Vec<Op>, bool) {
        let is_lost = |seen: &Seen| {
            let branch =
                self.branch_of(*seen).filter(|it| it.head.id == seen.version && it.removal().is_none());
            branch.is_some_and(|it| self.word_on(&it) == Some(Absence::Everywhere))
        };
        let lost = HashSet::from_iter(versions.iter().copied().filter(is_lost));
        let files = if lost.is_empty() { Default::default() } else { self.deleted_for(&lost) };
        let is_all = files.len() <= REINSTATED_PER_COMMAND;
        (
            files.into_iter().take(REINSTATED_PER_COMMAND).flat_map(|it| self.reinstatement(it)).collect(),
            is_all,
        )
    }

    fn reinstatement(&self, seen: Seen) -> impl Iterator<Item = Op> {
        [Op { seen, action: Action::Reinstate }].into_iter().chain(self.closing_of_reinstated(seen))
    }

    /// The operations that say that this site cannot find the bytes of a version.
    pub fn absence_of(&self, seen: Seen) -> Vec<Op> {
        let record = self.record(seen.object);
        let Some(branch) = record.living().find(|it| it.head.id == seen.version) else { return Vec::new() };
        let word = self.word_on(branch);
        let mut ops = Vec::from_iter(word.map(|word| Op { seen, action: Action::Absent(word) }));
        if word == Some(Absence::Everywhere) {
            for seen in self.displaced_by(seen.object, branch, record.stand_in(branch).as_ref()) {
                ops.extend(self.reinstatement(seen));
            }
        }
        ops
    }

    /// Whether the primary lacks a version, and the newest on its branch is missing. Some other site may have it.
    pub fn is_missing(&self, seen: Seen) -> bool {
        self.branch_of(seen).is_some_and(|branch| branch.is_missing()) && !self.is_stored(seen)
    }

    /// The missing versions, here or not, each followed by the earlier ones that would be a better stand-in.
    pub fn missing_versions(&self) -> impl Iterator<Item = (Seen, Content)> {
        let objects = self.scan_after(Table::Doubted, None).map(|(object, _)| object);
        objects
            .flat_map(|id| self.sought_in(id, &self.record(id), true))
            .map(|want| (want.seen, want.content))
    }

    /// Like [`Self::wants`], with the missing versions too.
    pub fn sought(&self, after: Option<ObjectId>) -> impl Iterator<Item = Want> {
        self.scan_after(Table::Incoming, after).flat_map(|(id, _)| self.sought_of(id))
    }

    /// Those of one object. Only the primary looks for a better stand-in, and the others then want what it has stored.
    pub fn sought_of(&self, id: ObjectId) -> Vec<Want> {
        let record = self.record(id);
        let mut wants = self.wants_in(id, &record);
        let missing = self.sought_in(id, &record, self.is_primary()).into_iter();
        wants.extend(missing.filter(|want| !self.has_landed(want.seen)));
        wants
    }

    fn sought_in(&self, object: ObjectId, record: &Record, with_earlier: bool) -> Vec<Want> {
        let mut wants = Vec::new();
        for Branch { head, place, .. } in record.missing() {
            let newest = Seen { object, version: head.id };
            let mut versions = Vec::from_iter(head.body.bytes_apart().map(|content| (newest, content)));
            if with_earlier {
                versions
                    .extend(self.earlier_versions(newest).into_iter().take_while(|it| !self.is_stored(it.0)));
            }
            let (base, author) = (record.last_bytes(), head.by.site);
            let want = |(seen, content)| Want {
                seen,
                content,
                base,
                author,
                user: head.by.uid,
                lamport: Lamport(0),
                stored: false,
                place: place.clone(),
            };
            wants.extend(versions.into_iter().map(want));
        }
        wants
    }

    /// The versions of an object that are missing, or have been. A site may have acknowledged one without ever having
    /// it, so those before it must not be forgotten until it is itself.
    pub fn once_missing(&self, object: ObjectId) -> Vec<VersionId> {
        load(self.rows, Table::Meta, once_missing_key(object)).unwrap_or_default()
    }

    /// Whether `later` was made from `earlier`, directly or not.
    pub fn is_made_from(&self, later: VersionId, earlier: Seen) -> bool {
        let Some(object) = self.object(earlier.object) else { return false };
        let position = |version| Some(self.find(&object, Seen { version, ..earlier })?.position());
        let positions = position(later).zip(position(earlier.version));
        positions.is_some_and(|(later, earlier)| later != earlier && object.descends(later, earlier))
    }

    /// The versions that `seen` was made from and that have not been deleted, newest first, with their bytes.
    pub fn earlier_versions(&self, seen: Seen) -> Vec<(Seen, Content)> {
        let Some(object) = self.object(seen.object) else { return Vec::new() };
        let Some(later) = self.find(&object, seen) else { return Vec::new() };
        let mut earlier =
            Vec::from_iter(self.superseded(seen.object).filter_map(|old| self.find(&object, old)));
        earlier.retain(|old| {
            old.version.id != seen.version
                && object.descends(later.position(), old.position())
                && !object.is_dismissed(old.position())
        });
        earlier.sort_by_key(|old| std::cmp::Reverse(old.version.depth));
        let bytes = |old: OldVersion| {
            Some((Seen { version: old.version.id, ..seen }, old.version.body.bytes_apart()?))
        };
        earlier.into_iter().filter_map(bytes).collect()
    }

    /// The files that gave way to the `lost` branch of an object: those that its author has deleted since its stand-in was
    /// saved, or else since the branch began, and that had one of its names or were another side of it.
    fn displaced_by(&self, id: ObjectId, lost: &Branch, earlier: Option<&OldVersion>) -> Vec<Seen> {
        let first = Seen { object: id, version: lost.fork.map_or(id.0, |(first, _)| first) };
        let began = || self.old_version(first).map_or(lost.head.lamport, |first| first.version.lamport);
        let since = earlier.map_or_else(began, |earlier| Lamport(earlier.version.lamport.0 + 1));
        let is_displaced = |Remains { branch, .. }: &Remains| {
            let is_by_author = |site| site == lost.head.by.site || self.is_retired(site);
            !branch.head.body.is_directory()
                && !branch.is_missing()
                && branch.deletion().is_some_and(|it| it.lamport >= since && is_by_author(it.by.site))
        };
        let places = lost.former_places.iter().map(|former| &former.place).chain([&lost.place]);
        let mut names: Vec<(ObjectId, &Name)> = places.map(|place| (place.parent, &place.name)).collect();
        names.extend(lost.pinned_from.iter().map(|name| (lost.place.parent, name)));
        let mut deleted = Vec::new();
        // A file that was moved to a name may have had the last one put aside first.
        let may_be_aside = earlier.is_none() && !lost.former_places.is_empty();
        for (parent, name) in names {
            for member in self.directory_of(parent).map_or(vec![parent], |dir| dir.members) {
                deleted.extend(self.remains(member, Some(name)));
                let is_it =
                    |place: &Place| place.parent == member && self.header.names.same(&place.name, name);
                let beside = may_be_aside.then(|| self.remains(member, None)).into_iter().flatten();
                deleted.extend(
                    beside.filter(|it| it.branch.former_places.iter().any(|left| is_it(&left.place))),
                );
            }
        }
        for branch in self.object(id).into_iter().flat_map(|object| object.branches) {
            let seen = Seen { object: id, version: branch.head.id };
            deleted.extend(branch.removal().map(|removal| Remains { seen, by: removal.by, branch }));
        }
        let mut displaced = Vec::from_iter(deleted.into_iter().filter(is_displaced).map(|it| it.seen));
        displaced.sort();
        displaced.dedup();
        displaced
    }

    /// What keeps a file that is brought back private, if it was deleted behind a barrier that has fallen since.
    pub(crate) fn closing_of_reinstated(&self, seen: Seen) -> Option<Op> {
        let Branch { head, attrs, place, .. } = self.branch_of(seen)?;
        let changes = attrs.changes_to(&self.attrs_for_reuse(&head, attrs.clone(), place.parent));
        (!changes.is_empty()).then_some(Op { seen, action: Action::SetAttrs(changes) })
    }
}

impl Record {
    /// Whether a version is missing or doubted, or is this site's own and incoming.
    pub(crate) fn is_doubted(&self, view: &View) -> bool {
        let is_doubted = |it @ Branch { head, .. }: &Branch| {
            !head.stored
                && (head.by.site == view.site() || it.is_lost_by_author() || view.is_retired(head.by.site))
        };
        self.missing().next().is_some() || self.incoming().any(is_doubted)
    }

    /// Branches whose newest version is missing. This site may be the one that has it.
    pub(crate) fn missing(&self) -> impl Iterator<Item = &Branch> {
        self.living().filter(|branch| branch.is_missing())
    }

    /// The version of a branch that is here, if the primary has neither that nor a later one, and is asking for it.
    pub(crate) fn to_offer(&self, branch: &Branch) -> Option<(VersionId, Content)> {
        let is_sound = |version| self.landed.iter().all(|it| it.version != version || !it.is_disowned);
        self.newer_than_stored(branch).filter(|(version, _)| is_sound(*version))
    }

    fn newer_than_stored(&self, branch: &Branch) -> Option<(VersionId, Content)> {
        if self.head_is_here(branch) {
            return Some((branch.head.id, branch.head.body.bytes_apart()?)).filter(|_| !branch.head.stored);
        }
        let here = branch.is_missing().then(|| self.stand_in(branch))??.version;
        let is_news = branch.fallback.is_none_or(|(depth, _)| depth < here.depth);
        is_news.then_some((here.id, here.body.bytes_apart()?))
    }

    /// What is here of a branch. One that was deleted, before the lost save revived it or with another fork, does not count.
    fn stand_in(&self, branch: &Branch) -> Option<OldVersion> {
        let object = self.object.as_ref()?;
        let mut here = self.landed_versions().map(|(found, _)| found);
        let found = here.find(|found| object.branches[found.branch].head.id == branch.head.id)?;
        (!object.is_dismissed(found.position())).then_some(found)
    }
}

impl Tree<'_> {
    /// What is in doubt depends on whose rows these are, and on who has been retired.
    pub fn index_doubts_anew(&mut self) {
        let view = self.view();
        let is_doubted = |object| view.record(object).is_doubted(&view);
        let incoming: Vec<_> =
            view.scan_after(Table::Unstored, None).map(|(object, _)| (object, is_doubted(object))).collect();
        for (object, is_doubted) in incoming {
            match is_doubted {
                true => self.txn.put(Table::Doubted, Key::of(object), &()),
                false => self.txn.delete(Table::Doubted, Key::of(object)),
            }
        }
    }

    /// Makes a version that had landed incoming again, and shows `earlier` meanwhile. A primary gets the operations
    /// that take back its word that it holds it. It does nothing while a draft or a lock holds the file.
    pub fn lose(&mut self, seen: Seen, earlier: Option<Seen>) -> Vec<Op> {
        let mut record = self.view().record(seen.object);
        let landed = record.landed.iter().position(|landed| landed.version == seen.version);
        let Some(landed) = landed.filter(|_| record.draft().is_none() && record.frozen.is_none()) else {
            return Vec::new();
        };
        record.landed.remove(landed);
        record.sketch = None;
        self.store(seen.object, record);
        earlier.and_then(|earlier| self.land(earlier));
        let view = self.view();
        if view.is_primary() { view.missing_of(seen.object, &view.record(seen.object)) } else { Vec::new() }
    }

    /// For a primary that shows a damaged version. Returns the operations that take back its word that it holds it, and
    /// offer `earlier` instead. It is then like any site that shows what the primary lacks, until the version lands again.
    pub fn disown(&mut self, seen: Seen, earlier: Option<Seen>) -> Vec<Op> {
        let (view, mut record) = (self.view(), self.view().record(seen.object));
        let landed = record.landed.iter_mut().find(|landed| landed.version == seen.version);
        let Some(landed) = landed.filter(|_| view.is_primary() && view.is_stored(seen)) else {
            return Vec::new();
        };
        landed.is_disowned = true;
        self.store(seen.object, record);
        let offer = earlier.map(|seen| Op { seen, action: Action::Stored });
        [Op { seen, action: Action::Missing }].into_iter().chain(offer).collect()
    }

    /// If `call` dismisses the record of missing versions, tells all sites. They go on asking for the bytes.
    pub(crate) fn close_missing_records(&mut self, uid: u32, call: &Call, journal: &mut dyn Journal) {
        let Call::Dismiss { ino, kind: ConflictKind::LostSave, site, lost: Some(name) } = call else {
            return;
        };
        let at = At { dir: *ino, name: name.clone() };
        let versions = self.view().missing_at(&at, *site);
        if versions.is_empty() {
            return;
        }
        let close = |seen| Op { seen, action: Action::Absent(Absence::Noticed) };
        let mut ops = Vec::from_iter(versions.into_iter().map(close));
        // A file that has come back to the name has a note of its own, and the two are listed as one.
        let holder = self.view().lookup(at.dir, name).and_then(|holder| self.view().thing(holder.ino));
        for face in holder.into_iter().flat_map(|thing| thing.faces) {
            let notes = face.notes.iter().filter(|note| note.kind == NoteKind::Lost && note.by.site == *site);
            let close = |note: &Note| Action::Close { site: *site, seconds: note.by.seconds };
            ops.extend(notes.map(|note| Op { seen: face.seen, action: close(note) }));
        }
        journal.append(self, uid, ops);
    }

    /// Keeps [`View::once_missing`] up to date.
    pub(crate) fn index_missing(&mut self, id: ObjectId, old: &Record, new: &Record) {
        if new.missing().next().is_some() {
            let mut versions = self.view().once_missing(id);
            versions.extend(new.missing().map(|branch| branch.head.id));
            versions.sort();
            versions.dedup();
            self.txn.put(Table::Meta, once_missing_key(id), &versions);
        } else if old.object.is_some() && new.object.is_none() && !self.view().once_missing(id).is_empty() {
            self.txn.delete(Table::Meta, once_missing_key(id));
        }
    }
}
