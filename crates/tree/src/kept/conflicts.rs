//! The open conflicts, by folder, by path and by id.
//!
//! Invariant: several pages may find one conflict, as they do in a merged directory. It is counted and listed once.

use std::cmp::Ordering;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::Arc;

use foldhash::HashMap;
use foldhash::fast::FixedState;
use hawser_model::{ACCESS_ACL, Attrs, Name, NameRules};

use super::pages::{Derived, Index, PageId, Pages, Section, Suffix};
use super::{ChangedKeys, Refresh};
use crate::storage::{Key, Rows, Table};
use crate::view::findings::{Finding, Search};
use crate::{Conflict, ConflictId, Ino, View};

/// All open conflicts.
pub struct KeptConflicts(Pages<Folders>);

#[derive(Default)]
struct Folders {
    /// A list that is being read shares these, and one that changes meanwhile is copied.
    folders: BTreeMap<Ino, Arc<ConflictFolder>>,
    /// What each page has found, after the numbers that it is sought by. To pass a million of those takes milliseconds.
    found: HashMap<PageId, Vec<(Tags, Arc<Entry>)>>,
}

/// The id, and a hash each of the path and of the copy's.
type Tags = [u32; 3];

/// The conflicts in one directory.
#[derive(Clone)]
pub struct ConflictFolder {
    /// The directory.
    pub dir: Ino,
    /// The names that lead to it.
    pub path: Vec<Name>,
    /// The owners, modes and access lists of the directories from the root down to this one.
    pub rights: Vec<Attrs>,
    /// How many conflicts it has.
    pub count: u64,
    entries: BTreeSet<Arc<Entry>>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    finding: Finding,
    page: PageId,
    id: ConflictId,
    author: u32,
}

/// Some conflicts, as they were at one moment.
pub struct ConflictList(Vec<Arc<ConflictFolder>>);

/// One of a [`ConflictList`].
#[derive(Clone, Copy)]
pub struct KeptConflict<'a> {
    folder: &'a ConflictFolder,
    entry: &'a Entry,
}

impl Default for KeptConflicts {
    fn default() -> Self {
        let all_of = |table| Section { table, prefixes: vec![Key::new()] };
        Self(Pages::new(Folders::default(), [Table::Contested, Table::Noted, Table::Doubted].map(all_of)))
    }
}

impl Refresh for KeptConflicts {
    fn note(&mut self, changed: &ChangedKeys) {
        self.0.note(changed);
    }

    fn step(&mut self, rows: &dyn Rows) -> bool {
        self.0.step(rows)
    }
}

impl KeptConflicts {
    /// Those at or beneath a path, which may be a copy's.
    pub fn within(&self, view: &View, path: &[Name]) -> ConflictList {
        let rules = view.header.names;
        let is_beneath = |folder: &&Arc<ConflictFolder>| {
            folder.path.get(..path.len()).is_some_and(|start| rules.same_path(start, path))
        };
        let mut list = self.at(view, path);
        list.0.extend(self.0.index.folders.values().filter(is_beneath).cloned());
        list
    }

    /// Those that have this path, or whose copy has.
    pub fn at(&self, view: &View, path: &[Name]) -> ConflictList {
        let Some((name, above)) = path.split_last() else { return ConflictList(Vec::new()) };
        let (rules, tag) = (view.header.names, path_tag(view.header.names, path));
        self.0.index.select(
            |tags| tags[1..].contains(&tag),
            |folder, finding| {
                let mut names = finding.original.iter().chain([&finding.at.name]);
                rules.same_path(&folder.path, above) && names.any(|it| rules.same(it, name))
            },
        )
    }

    /// Those with any of these ids. An id is short, so two may share one.
    pub fn with_ids(&self, ids: &BTreeSet<ConflictId>) -> ConflictList {
        self.0.index.select(|tags| ids.contains(&ConflictId(tags[0])), |_, _| true)
    }
}

impl Folders {
    fn select(
        &self,
        has_tag: impl Fn(&Tags) -> bool,
        is_meant: impl Fn(&ConflictFolder, &Finding) -> bool,
    ) -> ConflictList {
        let mut selected = BTreeMap::new();
        for (_, entry) in self.found.values().flatten().filter(|(tags, _)| has_tag(tags)) {
            let folder = &self.folders[&entry.finding.at.dir];
            if is_meant(folder, &entry.finding) && !folder.neighbours(entry)[0] {
                let ConflictFolder { dir, path, rights, .. } = &**folder;
                let empty = || ConflictFolder::new(*dir, path.clone(), rights.clone());
                selected.entry(*dir).or_insert_with(empty).insert(entry.clone());
            }
        }
        ConflictList(selected.into_values().map(Arc::new).collect())
    }
}

impl Index for Folders {
    /// The folders have no entries yet.
    type Page = (Vec<ConflictFolder>, Vec<(Tags, Arc<Entry>)>);

    fn derive(
        &self,
        view: &View,
        (section, page): (&Section, PageId),
        keys: &[Suffix],
    ) -> Option<Derived<Self::Page>> {
        let (found, merged) = search(view, section, keys)?.finish();
        let (mut folders, rules) = (BTreeMap::new(), view.header.names);
        let entry = |finding: Finding| {
            let dir = finding.at.dir;
            let folder = folders.entry(dir).or_insert_with(|| ConflictFolder::of(view, dir));
            let conflict = finding.in_folder(&folder.path);
            let (id, author) = (view.conflict_id(&conflict), view.author_of(&conflict).uid);
            let copy_path = conflict.copy_path.as_ref().unwrap_or(&conflict.path);
            let tags = [id.0, path_tag(rules, &conflict.path), path_tag(rules, copy_path)];
            (tags, Arc::new(Entry { finding, page, id, author }))
        };
        let entries = found.into_iter().map(entry).collect();
        let names_in = |members: Vec<_>| Section {
            table: Table::Names,
            prefixes: members.into_iter().map(Key::of).collect(),
        };
        Some(((folders.into_values().collect(), entries), merged.into_iter().map(names_in).collect()))
    }

    fn enter(&mut self, page: PageId, (folders, entries): Self::Page) {
        for folder in folders {
            match self.folders.get_mut(&folder.dir).map(Arc::make_mut) {
                Some(known) => (known.path, known.rights) = (folder.path, folder.rights),
                None => _ = self.folders.insert(folder.dir, Arc::new(folder)),
            }
        }
        for (_, entry) in &entries {
            let folder = self.folders.get_mut(&entry.finding.at.dir).expect("it came with the page");
            Arc::make_mut(folder).insert(entry.clone());
        }
        self.found.extend((!entries.is_empty()).then_some((page, entries)));
    }

    fn strike(&mut self, page: PageId) {
        for (_, entry) in self.found.remove(&page).unwrap_or_default() {
            let dir = entry.finding.at.dir;
            let folder = Arc::make_mut(self.folders.get_mut(&dir).expect("it has this entry"));
            folder.entries.remove(&entry);
            folder.count -= u64::from(folder.neighbours(&entry) == [false; 2]);
            if folder.entries.is_empty() {
                self.folders.remove(&dir);
            }
        }
    }
}

/// `None` if the section has the names of directories that are no longer merged in that way.
fn search<'v>(view: &'v View, section: &Section, keys: &[Suffix]) -> Option<Search<'v>> {
    let (mut search, rows) = (Search::new(view), keys.iter().map(|(key, _)| Key::split_object(key)));
    match section.table {
        Table::Contested => rows.for_each(|(parent, name)| search.clash(parent, name)),
        Table::Noted => rows.for_each(|(object, _)| search.noted(object)),
        Table::Doubted => rows.for_each(|(object, _)| search.missing(object)),
        _ => {
            let members = Vec::from_iter(section.prefixes.iter().map(|it| Key::split_object(it.as_ref()).0));
            view.directory_of(members[0]).filter(|dir| dir.members == members)?;
            let shared = keys.iter().filter(|(_, rows)| *rows > 1);
            shared.for_each(|(name, _)| search.clash(members[0], name));
        }
    }
    Some(search)
}

fn path_tag(rules: NameRules, path: &[Name]) -> u32 {
    let mut hasher = FixedState::default().build_hasher();
    path.iter().for_each(|name| rules.key(name.as_bytes()).hash(&mut hasher));
    hasher.finish() as u32
}

impl ConflictFolder {
    fn new(dir: Ino, path: Vec<Name>, rights: Vec<Attrs>) -> Self {
        Self { dir, path, rights, count: 0, entries: BTreeSet::new() }
    }

    fn of(view: &View, dir: Ino) -> Self {
        let rights_of = |dir| {
            let mut attrs = view.thing(dir).expect("a conflict's directory is shown").attrs();
            attrs.xattrs.retain(|name, _| name == ACCESS_ACL);
            attrs
        };
        let above = std::iter::successors(Some(dir), |dir| Some(view.locate(*dir)?.dir));
        let mut rights = Vec::from_iter(above.map(rights_of));
        rights.reverse();
        Self::new(dir, view.path(dir).expect("what is shown has a path"), rights)
    }

    fn insert(&mut self, entry: Arc<Entry>) {
        self.count += u64::from(self.neighbours(&entry) == [false; 2]);
        self.entries.insert(entry);
    }

    /// Whether the entry before `entry`, and the one after it, are of the same conflict.
    fn neighbours(&self, entry: &Entry) -> [bool; 2] {
        use std::ops::Bound::{Excluded, Unbounded};
        let before = self.entries.range::<Entry, _>(..entry).next_back();
        let after = self.entries.range::<Entry, _>((Excluded(entry), Unbounded)).next();
        [before, after].map(|other| other.is_some_and(|it| it.finding.is_same_conflict(&entry.finding)))
    }

    fn iter(&self) -> impl Iterator<Item = KeptConflict<'_>> {
        let mut last: Option<&Entry> = None;
        let firsts = self.entries.iter().filter(move |entry| {
            last.replace(entry).is_none_or(|last| !last.finding.is_same_conflict(&entry.finding))
        });
        firsts.map(|entry| KeptConflict { folder: self, entry })
    }
}

impl ConflictList {
    /// Leaves out the conflicts of whole folders.
    pub fn in_folders(mut self, is_wanted: impl Fn(&ConflictFolder) -> bool) -> Self {
        self.0.retain(|folder| is_wanted(folder));
        self
    }

    /// The folders that have any, in no order.
    pub fn folders(&self) -> impl Iterator<Item = &ConflictFolder> {
        self.0.iter().map(|folder| &**folder)
    }

    /// How many there are.
    pub fn count(&self) -> u64 {
        self.folders().map(|folder| folder.count).sum()
    }

    /// In the order of [`View::conflicts`].
    pub fn iter(&self) -> impl Iterator<Item = KeptConflict<'_>> + Send {
        self.by_authors(|_| true)
    }

    /// Likewise, those whose [author](View::author_of) is wanted.
    pub fn by_authors(
        &self,
        is_wanted: impl Fn(u32) -> bool + Copy + Send,
    ) -> impl Iterator<Item = KeptConflict<'_>> + Send {
        let queues = self.folders().map(|folder| folder.iter().filter(move |it| is_wanted(it.entry.author)));
        let mut heads =
            BinaryHeap::from_iter(queues.filter_map(|mut rest| Some(Head { next: rest.next()?, rest })));
        std::iter::from_fn(move || {
            let mut head = heads.peek_mut()?;
            Some(match head.rest.next() {
                Some(after) => std::mem::replace(&mut head.next, after),
                None => PeekMut::pop(head).next,
            })
        })
    }
}

impl<'a> KeptConflict<'a> {
    /// See [`View::conflict_id`].
    pub fn id(self) -> ConflictId {
        self.entry.id
    }

    /// The user of [`View::author_of`].
    pub fn author(self) -> u32 {
        self.entry.author
    }

    /// `view` is the one that the list was made of.
    pub fn conflict(self, view: &View) -> Conflict {
        view.describe(&self.entry.finding, &self.folder.path)
    }

    fn path(self) -> impl Iterator<Item = &'a Name> {
        self.folder.path.iter().chain([self.entry.finding.contested_name()])
    }
}

/// What is left of one folder. The greatest has the first path.
struct Head<'a, I> {
    next: KeptConflict<'a>,
    rest: I,
}

impl<I> Ord for Head<'_, I> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.next.path().cmp(self.next.path())
    }
}

impl<I> PartialOrd for Head<'_, I> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<I> PartialEq for Head<'_, I> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<I> Eq for Head<'_, I> {}
