//! The lasting records of unread work, by folder.
//!
//! Who may know of a record depends on its file's whole history. So a folder's records are kept in *classes*, of which every user may
//! know of all or of none, and a report asks about one of each.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use hawser_model::{Name, NameRules};

use super::pages::{Derived, Index, PageId, Pages, Section, Suffix};
use super::unread_count::lasting_section;
use super::{ChangedKeys, Refresh};
use crate::storage::{Key, Rows};
use crate::{Unread, View};

/// All lasting records.
pub struct KeptUnread(Pages<Folders>);

/// Says where each of some records belongs, if anywhere. It may read any of the tree.
pub type Filer = fn(&View, &[Unread]) -> Vec<Option<Filing>>;

/// Where a record belongs.
pub struct Filing {
    /// Where its file is, or was.
    pub path: Vec<Name>,
    /// Equal only for records that every user is told the same about.
    pub class: [u8; 16],
    /// The size of its version.
    pub bytes: u64,
    /// What it is [sought by](UnreadInFolder::with_tag).
    pub tag: u32,
}

/// The keys of a folder's names, each with a zero after it, and the names. A deleted folder may have been spelt otherwise.
type FolderKey = (Vec<u8>, Vec<Name>);

struct Folders {
    file: Filer,
    /// A report that is being made shares these, and one that changes meanwhile is copied.
    folders: BTreeMap<FolderKey, Arc<UnreadInFolder>>,
    found: HashMap<PageId, Found>,
}

type Found = BTreeMap<FolderKey, Vec<Arc<KeptRecord>>>;

/// The records of the files directly in one folder.
#[derive(Clone)]
pub struct UnreadInFolder {
    /// The folder.
    pub path: Vec<Name>,
    classes: BTreeMap<[u8; 16], UnreadClass>,
    by_tag: BTreeSet<(u32, Option<Arc<KeptRecord>>)>,
}

/// At least one record.
#[derive(Clone, Default)]
pub struct UnreadClass {
    /// The sizes of their versions. The sum wraps, so that absurd sizes cannot stop a node.
    pub bytes: u64,
    /// The latest last.
    pub records: BTreeSet<Arc<KeptRecord>>,
}

/// One record. Later ones are greater.
pub struct KeptRecord {
    /// The record.
    pub record: Unread,
    name: Name,
    class: [u8; 16],
    bytes: u64,
    tag: u32,
    /// Its page, and its number in that.
    found_at: (PageId, u32),
}

impl KeptUnread {
    /// It has yet to be refreshed.
    pub fn new(file: Filer) -> Self {
        Self(Pages::new(
            Folders { file, folders: BTreeMap::new(), found: HashMap::default() },
            [lasting_section()],
        ))
    }

    /// The folders at or beneath a path. Those at it come first.
    pub fn beneath(&self, view: &View, path: &[Name]) -> impl Iterator<Item = Arc<UnreadInFolder>> {
        let start = key_of(view.header.names, path);
        let from_start = self.0.index.folders.range((start.clone(), Vec::new())..);
        from_start.take_while(move |((key, _), _)| key.starts_with(&start)).map(|(_, it)| it.clone())
    }

    /// The folders at a path.
    pub fn at(&self, view: &View, path: &[Name]) -> impl Iterator<Item = Arc<UnreadInFolder>> {
        self.beneath(view, path).take_while(|it| it.path.len() == path.len())
    }

    /// The records at or beneath a path, which may be a file's.
    pub fn within(&self, view: &View, path: &[Name]) -> Vec<Arc<UnreadInFolder>> {
        let mut folders = Vec::from_iter(self.beneath(view, path));
        let Some((name, above)) = path.split_last() else { return folders };
        for folder in self.at(view, above) {
            let mut of_file = UnreadInFolder::new(folder.path.clone());
            let named = folder.records().filter(|it| view.header.names.same(&it.name, name));
            named.for_each(|it| of_file.insert(it));
            folders.push(Arc::new(of_file));
        }
        folders
    }
}

impl Refresh for KeptUnread {
    fn note(&mut self, changed: &ChangedKeys) {
        self.0.note(changed);
    }

    fn step(&mut self, rows: &dyn Rows) -> bool {
        self.0.step(rows)
    }
}

impl Index for Folders {
    type Page = Found;

    fn derive(&self, view: &View, (_, page): (&Section, PageId), keys: &[Suffix]) -> Option<Derived<Found>> {
        let records =
            Vec::from_iter(keys.iter().flat_map(|(key, _)| view.lasting_unread_of(Key::split_object(key).0)));
        let mut found = Found::new();
        for ((filing, record), number) in (self.file)(view, &records).into_iter().zip(records).zip(0..) {
            let Some(Filing { mut path, class, bytes, tag }) = filing else { continue };
            let Some(name) = path.pop() else { continue };
            let record = KeptRecord { record, name, class, bytes, tag, found_at: (page, number) };
            found.entry((key_of(view.header.names, &path), path)).or_default().push(Arc::new(record));
        }
        Some((found, Vec::new()))
    }

    fn enter(&mut self, page: PageId, found: Found) {
        for (key, records) in &found {
            let empty = || Arc::new(UnreadInFolder::new(key.1.clone()));
            let folder = Arc::make_mut(self.folders.entry(key.clone()).or_insert_with(empty));
            records.iter().for_each(|record| folder.insert(record));
        }
        self.found.insert(page, found);
    }

    fn strike(&mut self, page: PageId) {
        for (key, records) in self.found.remove(&page).unwrap_or_default() {
            let folder = Arc::make_mut(self.folders.get_mut(&key).expect("it has these records"));
            records.into_iter().for_each(|record| folder.remove(record));
            if folder.classes.is_empty() {
                self.folders.remove(&key);
            }
        }
    }
}

fn key_of(rules: NameRules, path: &[Name]) -> Vec<u8> {
    path.iter().flat_map(|name| [&rules.key(name.as_bytes())[..], &[0]].concat()).collect()
}

impl UnreadInFolder {
    fn new(path: Vec<Name>) -> Self {
        Self { path, classes: BTreeMap::new(), by_tag: BTreeSet::new() }
    }

    /// All of them, in no order.
    pub fn classes(&self) -> impl Iterator<Item = &UnreadClass> {
        self.classes.values()
    }

    /// Likewise.
    pub fn records(&self) -> impl Iterator<Item = &Arc<KeptRecord>> {
        self.classes().flat_map(|class| &class.records)
    }

    /// Those with this [`Filing::tag`].
    pub fn with_tag(&self, tag: u32) -> impl Iterator<Item = &Arc<KeptRecord>> {
        self.by_tag.range((tag, None)..).take_while(move |it| it.0 == tag).flat_map(|it| &it.1)
    }

    fn insert(&mut self, record: &Arc<KeptRecord>) {
        let class = self.classes.entry(record.class).or_default();
        class.bytes = class.bytes.wrapping_add(record.bytes);
        class.records.insert(record.clone());
        self.by_tag.insert((record.tag, Some(record.clone())));
    }

    fn remove(&mut self, record: Arc<KeptRecord>) {
        let class = self.classes.get_mut(&record.class).expect("it has this record");
        class.bytes = class.bytes.wrapping_sub(record.bytes);
        class.records.remove(&record);
        if class.records.is_empty() {
            self.classes.remove(&record.class);
        }
        self.by_tag.remove(&(record.tag, Some(record)));
    }
}

impl UnreadClass {
    /// It stands for all.
    pub fn latest(&self) -> Unread {
        self.records.last().expect("a class has a record").record
    }
}

impl Ord for KeptRecord {
    fn cmp(&self, other: &Self) -> Ordering {
        let rank = |it: &Self| (it.record.by.seconds, it.record.version.object, it.found_at);
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for KeptRecord {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for KeptRecord {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for KeptRecord {}
