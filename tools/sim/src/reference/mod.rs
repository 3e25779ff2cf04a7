//! The naive replica: start from nothing, apply the committed entries, then the tentative ones.
//!
//! It is the oracle for every faster method, so it shares no code with `hawser-tree`, keeps every
//! version in memory and has no index. [`rules`] is the table of `docs/conflicts.md`, [`admit`] says
//! which entries wait for bytes, and [`show`] works out what a site shows from the definition.

mod admit;
mod forget;
mod logs;
mod rules;
mod show;
mod withdrawals;

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{
    Attrs, Barriers, Body, Entry, EntryId, Genesis, Lamport, Name, ObjectId, Passage, Place, Privileges,
    Seen, SiteId, Time, VersionId,
};
use hawser_tree::ConflictKind;

pub use logs::database_of;
pub use rules::Rule;
pub use show::{Naming, Thing};
pub use withdrawals::Withdrawals;

/// The replicated tree after some entries.
pub struct Reference {
    lines: Vec<Line>,
    versions: BTreeMap<VersionId, Version>,
    /// Where each version was after the committed entries alone.
    committed: BTreeMap<VersionId, Place>,
    /// The places that committed entries had given each version, and have since moved it from.
    left: Vec<(VersionId, Place)>,
    /// The entries of which no version, no move of a file and no removal is shown.
    held: BTreeSet<EntryId>,
    /// The files that those would have moved or removed.
    put_off: BTreeSet<ObjectId>,
    /// The files of which a deleted line is forgotten, each with how many entries came before that last happened.
    ended: BTreeMap<ObjectId, usize>,
    /// The rights that each save on a forgotten version has taken from an equal one. Rights never wait, so a held move alters none.
    twins: BTreeMap<VersionId, Option<Attrs>>,
    /// How many entries have been applied.
    entries: usize,
    /// The rule that decided each operation, in order.
    pub fired: Vec<Rule>,
}

/// A directory, a file, or one fork of a file.
#[derive(Clone)]
struct Line {
    object: ObjectId,
    head: VersionId,
    /// The version that it began with, if it is a fork.
    fork: Option<VersionId>,
    place: Place,
    /// How else its name has been spelt there.
    spellings: Vec<Name>,
    /// The operation that brought it to its place.
    arrival: Deed,
    /// The order of the last arrival that the primary has had yield its name.
    yielded: Option<usize>,
    /// Once it has been entrusted with privileges, those that its last save took away.
    withheld: Option<Privileges>,
    /// The name that it wanted, if it is a pinned copy.
    pinned_from: Option<Name>,
    /// Who began it by a save on a forgotten version.
    assumed_owner: Option<u32>,
    /// The barriers that work in it relies on.
    relied_on: Barriers,
    /// Each move that took it to another directory.
    journeys: Vec<(Lamport, Passage)>,
    /// The last time set on a version that was no longer the head.
    late_touch: Option<(VersionId, Time)>,
    /// The last version to be set aside, and by whom.
    aside: Option<(VersionId, Deed)>,
    /// When each site last kept it in settling a conflict, unless a deleter has seen that.
    kept: BTreeMap<SiteId, Lamport>,
    /// Who saved the files that have been lost from this directory, and when.
    losses: Vec<(SiteId, i64)>,
    /// The latest of each kind from each site.
    records: BTreeMap<(ConflictKind, SiteId), Time>,
}

impl Line {
    fn is_at(&self, place: &Place) -> bool {
        let mut names = self.spellings.iter().chain([&self.place.name]);
        self.place.parent == place.parent && names.any(|name| *name == place.name)
    }

    fn note(&mut self, kind: ConflictKind, by: Deed) {
        self.records.insert((kind, by.site), by.time);
    }
}

struct Version {
    /// An index into `Reference::lines`.
    line: usize,
    parent: Option<VersionId>,
    body: Body,
    mtime: Time,
    attrs: Attrs,
    made: Deed,
    claims: bool,
    /// Neither its claim nor an earlier one counts.
    is_disclaimed: bool,
    /// It merges only with what was saved at the same time.
    apart: bool,
    /// Or with the same part of a shapefile that has this hash too.
    layer: Option<[u8; 16]>,
    /// Nobody wrote it: it has the bytes of its parent.
    is_carried: bool,
    dismissed_by: Option<Deed>,
    /// It was dismissed by a save, and not by a delete.
    absorbed: bool,
    /// It is a deleted head, and is to be forgotten once no later line of its file is left.
    outlived: bool,
    forgotten: bool,
    bytes: Bytes,
    /// Its bytes were let go because it was deleted, and have not been stored since.
    is_given_up: bool,
    unread: Option<Unread>,
}

/// The lasting record of a version that was replaced or deleted unread.
#[derive(Clone, Copy)]
struct Unread {
    by: Deed,
    is_open: bool,
    /// It has kept the version from being forgotten.
    is_overdue: bool,
}

/// What the log says of a version's bytes.
#[derive(Clone, Copy, PartialEq)]
enum Bytes {
    /// They have yet to reach the primary.
    Expected,
    Stored,
    /// The primary has found no site that has them.
    Missing,
    /// Likewise, and somebody has closed the record.
    Noticed,
}

/// When an operation was applied, and whose it was.
#[derive(Clone, Copy)]
pub struct Deed {
    order: usize,
    entry: EntryId,
    lamport: Lamport,
    uid: u32,
    /// It was made at the primary.
    ashore: bool,
    /// The author's site.
    pub site: SiteId,
    /// The author's clock.
    pub time: Time,
}

impl Reference {
    /// Applies `committed` in the order given, and then `tentative` by timestamp.
    pub fn replay<'a>(
        genesis: &Genesis,
        committed: impl Iterator<Item = &'a Entry>,
        tentative: impl Iterator<Item = &'a Entry>,
    ) -> Self {
        Self::replay_around(&BTreeSet::new(), None, genesis, committed, tentative)
    }

    /// Likewise, for a site at which some of them are `held`. `whole` has had all applied.
    pub fn replay_around<'a>(
        held: &BTreeSet<EntryId>,
        whole: Option<&Self>,
        genesis: &Genesis,
        committed: impl Iterator<Item = &'a Entry>,
        tentative: impl Iterator<Item = &'a Entry>,
    ) -> Self {
        let committed: Vec<&Entry> = committed.collect();
        let mut tentative: Vec<&Entry> = tentative.collect();
        tentative.sort_by_key(|entry| (entry.lamport, entry.id.origin));

        let mut tree = Self {
            lines: Vec::new(),
            versions: BTreeMap::new(),
            committed: BTreeMap::new(),
            left: Vec::new(),
            held: held.clone(),
            put_off: BTreeSet::new(),
            ended: whole.map(|it| it.ended.clone()).unwrap_or_default(),
            twins: whole.map(|it| it.twins.clone()).unwrap_or_default(),
            entries: 0,
            fired: Vec::new(),
        };
        let (uid, gid) = genesis.root_owner;
        let place = Place { parent: ObjectId::ROOT, name: Name::new("root").expect("a valid name") };
        let founded = Deed {
            order: 0,
            entry: EntryId { origin: ObjectId::ROOT.0.origin, seq: 0 },
            lamport: Lamport(0),
            uid,
            ashore: true,
            site: genesis.primary.id,
            time: Time(0),
        };
        tree.begin_line(ObjectId::ROOT, ObjectId::ROOT.0, place, founded);
        tree.add_version(
            ObjectId::ROOT.0,
            0,
            None,
            (&Body::Directory, Time(0), Attrs::new(0o755, uid, gid)),
            founded,
        );
        tree.begin_on_demand(ObjectId::RECOVERED, "Recovered", Attrs::new(0o1777, uid, gid), founded);
        tree.begin_on_demand(ObjectId::QUARANTINE, "Quarantine", Attrs::new(0o700, uid, gid), founded);

        for entry in &committed {
            let is_named = |line: &Line| entry.ops.iter().any(|op| op.seen.object == line.object);
            let named = tree.versions.iter().map(|(id, version)| (*id, &tree.lines[version.line]));
            let named = named.filter(|(_, line)| is_named(line));
            let before: Vec<_> = named.map(|(id, line)| (id, line.place.clone())).collect();
            tree.redo(entry);
            let moved =
                before.into_iter().filter(|(id, place)| tree.lines[tree.versions[id].line].place != *place);
            tree.left.extend(moved);
        }
        let places = tree.versions.iter().map(|(id, version)| (*id, tree.lines[version.line].place.clone()));
        tree.committed = places.collect();
        // Forgetting waits for its commit.
        tentative.retain(|entry| entry.ops.iter().all(|op| op.action != hawser_model::Action::Forget));
        tentative.iter().for_each(|entry| tree.redo(entry));
        tree.keep_directories(&[committed, tentative].concat(), held);
        tree
    }

    /// Whether the committed entries alone have a version at `place`.
    /// If it `is_held_back` there, it is enough that they had it there before a move. One that is only carried is its original.
    pub fn is_committed_at(&self, version: VersionId, place: &Place, is_held_back: bool) -> bool {
        let has_left = || is_held_back && self.left.contains(&(version, place.clone()));
        let carried = self.versions.get(&version).filter(|it| it.is_carried && !it.claims);
        self.committed.get(&version).is_some_and(|now| now == place || has_left())
            || carried
                .and_then(|it| it.parent)
                .is_some_and(|it| self.is_committed_at(it, place, is_held_back))
    }

    /// Likewise for the directories above `place`, of which some have `stayed` where they were committed.
    pub fn has_committed_ancestors(&self, place: &Place, stayed: &[(Seen, Place)]) -> bool {
        self.ancestors(place.parent).all(|Line { object, head, place, .. }| {
            let has_stayed = stayed.contains(&(Seen { object: *object, version: *head }, place.clone()));
            self.is_committed_at(*head, place, has_stayed)
        })
    }

    /// The files' newest versions that are missing, each with its author if its record is open.
    pub fn missing(&self) -> BTreeMap<Seen, Option<SiteId>> {
        let missing = |line: &Line| {
            let (seen, head) = (Seen { object: line.object, version: line.head }, &self.versions[&line.head]);
            let is_missing =
                matches!(head.bytes, Bytes::Missing | Bytes::Noticed) && self.deleter(line).is_none();
            is_missing.then_some((seen, (head.bytes == Bytes::Missing).then_some(head.made.site)))
        };
        self.lines.iter().filter_map(missing).collect()
    }

    /// The versions whose lasting records are open, each with the site and the user who left that.
    pub fn unread(&self) -> BTreeMap<Seen, (SiteId, u32)> {
        let record = |(id, version): (&VersionId, &Version)| {
            let by = version.unread.filter(|it| it.is_open)?.by;
            Some((Seen { object: self.lines[version.line].object, version: *id }, (by.site, by.uid)))
        };
        self.versions.iter().filter_map(record).collect()
    }

    /// Something that was there `before`, other than by `origin`'s doing, and has now gone or differs, other than by being more private.
    pub fn has_harmed(&self, before: &Self, origin: hawser_model::Origin) -> Option<Place> {
        let is_as_it_was = |was: &Line, is: &Line| {
            let (old, new) = (&before.versions[&was.head], &self.versions[&is.head]);
            let barriers = |line: &Line| {
                let above = self.ancestors(line.place.parent);
                Barriers::from_iter(above.filter_map(|dir| self.versions[&dir.head].attrs.barrier()))
            };
            let is_hidden = !(&barriers(is) | &is.relied_on).is_subset(&barriers(was));
            let only_mode_differs = Attrs { mode: old.attrs.mode, ..new.attrs.clone() } == old.attrs;
            let is_closed =
                new.attrs.mode & 0o077 & if only_mode_differs { !old.attrs.mode } else { !0 } == 0;
            (&old.body, old.mtime) == (&new.body, new.mtime)
                && (was.place == is.place || is_hidden)
                && (old.attrs == new.attrs || is_closed)
                && self.deleter(is).is_none()
        };
        let mut pairs = before.lines.iter().zip(&self.lines);
        let harmed = pairs.find(|(was, is)| {
            was.head.origin != origin && before.deleter(was).is_none() && !is_as_it_was(was, is)
        });
        harmed.map(|(was, _)| was.place.clone())
    }

    fn redo(&mut self, entry: &Entry) {
        for (index, op) in entry.changes() {
            if self.held.contains(&entry.id) && self.puts_off(op) {
                continue;
            }
            let may_end_line = op.action == hawser_model::Action::Forget
                && !self.versions[&op.seen.version].forgotten
                && self
                    .lines_of(op.seen.object)
                    .map(|line| self.lines[line].head)
                    .any(|head| head == op.seen.version || self.versions[&head].outlived);
            let rule = self.apply(
                op,
                entry.fork_of(index),
                Deed {
                    order: self.fired.len() + 1,
                    entry: entry.id,
                    lamport: entry.lamport,
                    uid: entry.uid,
                    ashore: entry.ashore,
                    site: entry.id.origin.site,
                    time: entry.time(),
                },
            );
            if may_end_line && self.held.is_empty() {
                self.ended.insert(op.seen.object, self.entries);
            }
            self.fired.push(rule);
        }
        self.entries += 1;
    }

    fn begin_line(&mut self, object: ObjectId, head: VersionId, place: Place, arrival: Deed) -> usize {
        let records = BTreeMap::new();
        self.lines.push(Line {
            object,
            head,
            fork: None,
            place,
            spellings: Vec::new(),
            arrival,
            yielded: None,
            withheld: None,
            pinned_from: None,
            assumed_owner: None,
            relied_on: Barriers::new(),
            journeys: Vec::new(),
            late_touch: None,
            aside: None,
            kept: BTreeMap::new(),
            losses: Vec::new(),
            records,
        });
        self.lines.len() - 1
    }

    fn add_version(
        &mut self,
        id: VersionId,
        line: usize,
        parent: Option<VersionId>,
        (body, mtime, attrs): (&Body, Time, Attrs),
        made: Deed,
    ) {
        let earlier = self.versions.insert(
            id,
            Version {
                line,
                parent,
                body: body.clone(),
                mtime,
                attrs,
                made,
                claims: false,
                is_disclaimed: false,
                apart: false,
                layer: None,
                is_carried: false,
                dismissed_by: None,
                absorbed: false,
                outlived: false,
                forgotten: false,
                is_given_up: false,
                unread: None,
                bytes: if made.ashore || body.bytes_apart().is_none() {
                    Bytes::Stored
                } else {
                    Bytes::Expected
                },
            },
        );
        assert!(earlier.is_none(), "two operations make the version {id}");
        self.lines[line].head = id;
    }

    /// A version, and those that it was made from.
    fn ancestry(&self, version: VersionId) -> impl Iterator<Item = VersionId> {
        std::iter::successors(Some(version), |version| self.versions[version].parent)
    }

    /// A directory, and those that it is in, deleted or not. The root is left out.
    fn ancestors(&self, directory: ObjectId) -> impl Iterator<Item = &Line> {
        let line_of = |directory: ObjectId| &self.lines[self.versions[&directory.0].line];
        let chain =
            std::iter::successors(Some(line_of(directory)), move |line| Some(line_of(line.place.parent)));
        chain.take_while(|line| line.object != ObjectId::ROOT)
    }

    /// Who deleted the newest version of a line.
    fn deleter(&self, line: &Line) -> Option<Deed> {
        self.versions[&line.head].dismissed_by
    }
}
