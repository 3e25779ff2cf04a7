//! Giving up on a version whose bytes were lost with their author's disks.
//!
//! Entries travel ahead of bytes, so the fleet can know of a version that no site can supply. Its
//! author finds that out, by wanting a version of its own, and says so in the log. Every other site
//! that lacks the bytes says so too, with the newest earlier version that it has. Only when *all* have
//! spoken is the version lost. Then the site with the newest earlier version saves that one again,
//! and brings back whatever the author deleted under that name in the belief that it had a better version.
//!
//! A retired author says nothing any more, so all others speak at once, and it is not waited for.
//!
//! A site that gets the bytes after it has spoken says that it has them, and is then the one with the newest version.
//! Another site that is still silent had them too, so nobody can have given them up meanwhile. That is not so for bytes
//! that superseded nodes deliver. Those are saved again, since a save prevails over a delete that had not seen it.
//!
//! Time plays no part. While one vessel is away it may hold the bytes, so the file stays incoming.

use hawser_model::{Action, Content, Lamport, Name, ObjectId, Op, Place, Seen};
use hawser_rules::{Branch, Doubt, Note, NoteKind, OldVersion, Stamp};

use crate::shown::record::Record;
use crate::storage::{Key, Table};
use crate::{Remains, Tree, View};

/// What a site that lacks a version's bytes has still to do about it.
enum Duty {
    /// To say that it lacks them, and the depth of what it has instead.
    Speak(Option<u64>),
    /// To put its earlier version back, or to delete the file if no site has any.
    PutBack,
}

impl View<'_> {
    /// The versions about which this site must act if it does not have their bytes after all.
    pub fn doubted(&self) -> impl Iterator<Item = (Seen, Content)> {
        self.scan_after(Table::Doubted, None).flat_map(|(object, _)| {
            let record = self.record(object);
            let due = record.doubted(self).filter(|branch| self.duty(&record, branch).is_some());
            let head = |branch: &Branch| {
                Some((Seen { object, version: branch.head.id }, branch.head.body.bytes_apart()?))
            };
            due.filter_map(head).collect::<Vec<_>>()
        })
    }

    /// If this site has said that it lacks a version that is still incoming: what takes that back.
    pub fn retraction(&self, seen: Seen) -> Option<Op> {
        self.rows.get(Table::Doubted, Key::of(seen.object).as_ref())?;
        let record = self.record(seen.object);
        let branch = record.incoming().find(|branch| branch.head.id == seen.version)?;
        let has_spoken = branch.doubts.iter().any(|doubt| doubt.site == self.site());
        has_spoken.then_some(Op { seen, action: Action::Lack { has: Some(branch.head.depth) } })
    }

    /// Whether a version is lacked by the primary and by another site. One site's word is too little: while it is
    /// catching up, a restored site also lacks saves of its own that the next batch will call stored.
    pub(crate) fn may_lose_bytes(&self) -> bool {
        let is_lacked =
            |it: &Branch| it.doubts.len() > 1 && it.doubts.iter().any(|doubt| doubt.site == self.primary());
        self.scan_after(Table::Doubted, None)
            .any(|(object, _)| self.record(object).doubted(self).any(is_lacked))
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

    fn duty(&self, record: &Record, branch: &Branch) -> Option<Duty> {
        let site = self.site();
        let earlier = record.earlier_version(branch);
        let has = earlier.as_ref().map(|found| found.version.depth);
        if !branch.doubts.contains(&Doubt { site, has }) {
            return Some(Duty::Speak(has));
        }
        let spoke = |site| branch.doubts.iter().any(|doubt| doubt.site == site);
        let best = branch
            .doubts
            .iter()
            .filter(|doubt| !self.is_retired(doubt.site))
            .max_by_key(|doubt| (doubt.has, doubt.site))?;
        (best.site == site && self.members().iter().all(|member| spoke(member.id))).then_some(Duty::PutBack)
    }

    /// The files that gave way to the `lost` branch of an object: those that its author has deleted under one of its
    /// names since the version that is put back was saved, or else since the branch began.
    fn displaced_by(&self, id: ObjectId, lost: &Branch, earlier: Option<&OldVersion>) -> Vec<Seen> {
        let first = Seen { object: id, version: lost.fork.map_or(id.0, |(first, _)| first) };
        let began = || self.old_version(first).map_or(lost.head.lamport, |first| first.version.lamport);
        let since = earlier.map_or_else(began, |earlier| Lamport(earlier.version.lamport.0 + 1));
        let is_displaced = |Remains { branch, .. }: &Remains| {
            let is_by_author = |site| site == lost.head.by.site || self.is_retired(site);
            // A version that has been given up itself must not come back, to be given up again.
            let is_given_up =
                !branch.head.stored && branch.notes.iter().any(|note| note.kind == NoteKind::Lost);
            !branch.head.body.is_directory()
                && !is_given_up
                && branch.deletion().is_some_and(|it| it.lamport >= since && is_by_author(it.by.site))
        };
        let places = lost.former_places.iter().map(|former| &former.place).chain([&lost.place]);
        let mut names: Vec<(ObjectId, &Name)> = places.map(|place| (place.parent, &place.name)).collect();
        names.extend(lost.pinned_from.iter().map(|name| (lost.place.parent, name)));
        let mut displaced = Vec::new();
        for (parent, name) in names {
            for member in self.directory_of(parent).map_or(vec![parent], |dir| dir.members) {
                displaced.extend(self.remains(member, Some(name)).filter(is_displaced).map(|it| it.seen));
            }
        }
        displaced.sort();
        displaced.dedup();
        displaced
    }

    /// What keeps a file that is brought back private, if it was deleted behind a barrier that has fallen since.
    fn closing_of_reinstated(&self, seen: Seen) -> Option<Op> {
        let Branch { head, attrs, place, .. } = self.branch_of(seen)?;
        let changes = attrs.changes_to(&self.attrs_for_reuse(&head, attrs.clone(), place.parent));
        (!changes.is_empty()).then_some(Op { seen, action: Action::SetAttrs(changes) })
    }
}

impl Record {
    /// Incoming branches whose author, which may be this site, has lost their bytes or has been retired.
    pub(crate) fn doubted(&self, view: &View) -> impl Iterator<Item = &Branch> {
        self.incoming().filter(move |branch| {
            let author = branch.head.by.site;
            !branch.head.stored
                && (author == view.site() || !branch.doubts.is_empty() || view.is_retired(author))
        })
    }

    /// What is here of a branch. One that was deleted before the lost save revived it does not count.
    fn earlier_version(&self, branch: &Branch) -> Option<OldVersion> {
        let branches = &self.object.as_ref()?.branches;
        let mut here = self.landed_versions().map(|(found, _)| found);
        let found = here.find(|found| branches[found.branch].head.id == branch.head.id)?;
        branch.dismissed.is_none_or(|dismissal| dismissal.depth < found.version.depth).then_some(found)
    }
}

impl Tree<'_> {
    /// What is in doubt depends on whose rows these are, and on who has been retired.
    pub fn index_doubts_anew(&mut self) {
        let view = self.view();
        let is_doubted = |object| view.record(object).doubted(&view).next().is_some();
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

    /// For a version that was incoming, and whose bytes have been delivered: the operations that save it again,
    /// if it has been given up meanwhile or still could be. The version that they make is here.
    pub fn save_delivered(&mut self, seen: Seen) -> Vec<Op> {
        let view = self.view();
        let Some(object) = view.object(seen.object) else { return Vec::new() };
        let Some(found) = view.find(&object, seen) else { return Vec::new() };
        let lost = Note { kind: NoteKind::Lost, by: found.version.by };
        let is_given_up = !view.wants_of(seen.object).iter().any(|want| want.seen == seen)
            && object.branches[found.branch].notes.contains(&lost);
        if found.version.stored || !is_given_up && view.retraction(seen).is_none() {
            return Vec::new();
        }
        self.put_back(&object, seen, found).into()
    }

    /// The operations that follow from this site's lacking a version. Any that they make is here.
    pub fn lack(&mut self, seen: Seen) -> Vec<Op> {
        let view = self.view();
        let record = view.record(seen.object);
        let Some(branch) = record.doubted(&view).find(|branch| branch.head.id == seen.version) else {
            return Vec::new();
        };
        let op = |action| Op { seen, action };
        let earlier = match view.duty(&record, branch) {
            None => return Vec::new(),
            Some(Duty::Speak(has)) => return vec![op(Action::Lack { has })],
            Some(Duty::PutBack) => record.earlier_version(branch),
        };
        let displaced = view.displaced_by(seen.object, branch, earlier.as_ref());
        let mut ops = vec![op(Action::Abandon)];
        if earlier.is_none() && displaced.is_empty() {
            let (Place { parent, name }, Stamp { site, uid, seconds }) =
                (branch.place.clone(), branch.head.by);
            let directory = Seen { object: parent, version: parent.0 };
            ops.push(Op { seen: directory, action: Action::NoteLoss { name, site, uid, seconds } });
        }
        match earlier {
            Some(earlier) => {
                ops.extend(self.put_back(record.object.as_ref().expect("it has a branch"), seen, earlier))
            }
            None => ops.extend(Op::delete(seen, &branch.place, &branch.keepers)),
        }
        for seen in displaced {
            ops.push(Op { seen, action: Action::Reinstate });
            ops.extend(self.view().closing_of_reinstated(seen));
        }
        ops
    }
}
