//! Lasting records by folder: their sums, and what each user finds in `.hawser/unread`.
//!
//! Invariant: these ask about one record of each [class](super::classes), and about those that they name.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use hawser_fs::{UnreadEntry, UnreadFile};
use hawser_model::{Body, Kind, Name};
use hawser_tree::{KeptUnread, Unread, UnreadClass, UnreadInFolder, View};
use tokio::task::block_in_place;

use super::finder::{Finder, Found};
use crate::UnreadFolder;
use crate::access::Caller;
use crate::serve::Node;
use crate::status::spell;
use crate::who::Who;

/// Records are summed at the greatest depth that gives no more folders than this, and each names its latest few.
const MAX_FOLDERS: usize = 20;
const NAMED_PER_FOLDER: usize = 3;

type Folders = [Arc<UnreadInFolder>];

pub(super) struct Sum {
    pub path: Vec<Name>,
    pub count: u64,
    pub bytes: u64,
    pub latest: Vec<Found>,
}

impl Node {
    /// The lasting records at or under a path, summed.
    pub(crate) async fn unread_folders(
        &self,
        caller: &Caller,
        under: &[Name],
    ) -> Result<Vec<UnreadFolder>, String> {
        let select = |all: &KeptUnread, view: &View| all.within(view, under);
        self.with_records(select, |view, folders| {
            let mut who = Who::default();
            let report = |Sum { path, count, bytes, latest }| {
                let latest = latest.iter().map(|it| self.describe(view, it, &mut who)).collect();
                UnreadFolder { path: spell(&path), count, bytes, latest }
            };
            sums(&mut Finder::new(caller, view, under), &folders, under.len())
                .into_iter()
                .map(report)
                .collect()
        })
        .await
    }

    /// What the caller finds in a folder of `.hawser/unread`.
    pub(crate) async fn unread_names(
        &self,
        caller: &Caller,
        folder: &[Name],
    ) -> Result<Vec<(Name, Kind)>, String> {
        let select = |all: &KeptUnread, view: &View| Vec::from_iter(all.beneath(view, folder));
        self.with_records(select, |view, it| names(&mut Finder::new(caller, view, &[]), &it, folder.len()))
            .await
    }

    /// What one name there stands for.
    pub(crate) async fn unread_entry(
        &self,
        caller: &Caller,
        path: &[Name],
    ) -> Result<Option<UnreadEntry>, String> {
        let select = |all: &KeptUnread, view: &View| around(all, view, path);
        self.with_records(select, |view, it| entry(&mut Finder::new(caller, view, &[]), &it, path)).await
    }

    /// Other readers wait for `select`, and not for `look`.
    pub(super) async fn with_records<S, T>(
        &self,
        select: impl FnOnce(&KeptUnread, &View) -> S,
        look: impl FnOnce(&View, S) -> T,
    ) -> Result<T, String> {
        self.fresh().await?;
        Ok(block_in_place(|| {
            let (rows, selected) = self.unread.read(select);
            look(&rows.tree().for_many_lookups(), selected)
        }))
    }
}

pub(super) fn sums(finder: &mut Finder, folders: &Folders, least_depth: usize) -> Vec<Sum> {
    let mut classes =
        Vec::from_iter(folders.iter().flat_map(|it| it.classes().map(|class| (&it.path[..], class))));
    classes.retain(|(_, class)| finder.find(class.latest(), true).is_some_and(|it| it.is_listed()));
    let cut = |path: &[Name], depth: usize| path[..depth.min(path.len())].to_vec();
    let count_at = |depth| HashSet::<_>::from_iter(classes.iter().map(|it| cut(it.0, depth))).len();
    let depths = least_depth..=classes.iter().map(|it| it.0.len()).max().unwrap_or(0);
    let depth = depths.take_while(|depth| count_at(*depth) <= MAX_FOLDERS).last().unwrap_or(least_depth);

    let mut summed = BTreeMap::<_, Vec<&UnreadClass>>::new();
    classes.iter().for_each(|(path, class)| summed.entry(cut(path, depth)).or_default().push(class));
    let sum = |(path, classes): (_, Vec<&UnreadClass>)| {
        let mut latest =
            Vec::from_iter(classes.iter().flat_map(|it| it.records.iter().rev().take(NAMED_PER_FOLDER)));
        latest.sort_by_key(|it| Reverse(*it));
        let latest = latest.iter().take(NAMED_PER_FOLDER).filter_map(|it| finder.find(it.record, true));
        Sum {
            path,
            count: classes.iter().map(|it| it.records.len() as u64).sum(),
            bytes: classes.iter().fold(0, |sum, it| sum.wrapping_add(it.bytes)),
            latest: latest.filter(Found::is_listed).collect(),
        }
    };
    summed.into_iter().map(sum).collect()
}

/// `folders` are those at and beneath the one to list, whose path has this `depth`.
pub(super) fn names(finder: &mut Finder, folders: &Folders, depth: usize) -> Vec<(Name, Kind)> {
    let (rules, mut names) = (finder.view.genesis().names, BTreeMap::new());
    let key = |name: &Name| rules.key(name.as_bytes()).into_owned();
    for folder in folders {
        if let Some(inner) = folder.path.get(depth) {
            if !names.contains_key(&key(inner)) && has_a_file(finder, folder) {
                names.insert(key(inner), (inner.clone(), Kind::Directory));
            }
            continue;
        }
        for class in folder.classes() {
            let files = class.records.iter().map_while(|it| file(finder, it.record)?.path.pop());
            names.extend(files.map(|name| (key(&name), (name, Kind::File))));
        }
    }
    names.into_values().collect()
}

/// The folders in which `path` would be a file, and those at or beneath it.
pub(super) fn around(all: &KeptUnread, view: &View, path: &[Name]) -> [Vec<Arc<UnreadInFolder>>; 2] {
    [all.at(view, &path[..path.len().saturating_sub(1)]).collect(), all.beneath(view, path).collect()]
}

pub(super) fn entry(
    finder: &mut Finder,
    [above, beneath]: &[Vec<Arc<UnreadInFolder>>; 2],
    path: &[Name],
) -> Option<UnreadEntry> {
    let (rules, name) = (finder.view.genesis().names, path.last()?);
    // A file's name has the id of its version as one word.
    let words = name.as_bytes().split(|byte| *byte == b' ').filter_map(|word| str::from_utf8(word).ok());
    let ids = words.filter_map(|word| u32::from_str_radix(word, 16).ok());
    let records = ids.flat_map(|id| above.iter().flat_map(move |folder| folder.with_tag(id)));
    let is_meant = |file: &UnreadFile| rules.same_path(&file.path, path);
    let found = records.filter_map(|it| file(finder, it.record)).find(is_meant);
    found.map(UnreadEntry::File).or_else(|| {
        let folder = beneath.iter().find(|folder| has_a_file(finder, folder))?;
        Some(UnreadEntry::Folder(folder.path[..path.len()].to_vec()))
    })
}

fn has_a_file(finder: &mut Finder, folder: &UnreadInFolder) -> bool {
    folder.classes().any(|class| file(finder, class.latest()).is_some())
}

/// The file that a record keeps, if the caller may have its bytes.
pub(super) fn file(finder: &mut Finder, record: Unread) -> Option<UnreadFile> {
    let found = finder.find(record, true).filter(|it| it.is_listed() && it.past.is_readable)?;
    let Body::File(content) = found.past.version.body else { return None };
    let path = [&found.path[..found.path.len() - 1], &[found.name_beside(finder.view)]].concat();
    Some(UnreadFile { path, content, mtime: found.past.version.mtime })
}
