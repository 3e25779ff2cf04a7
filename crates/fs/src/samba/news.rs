//! Tells Samba's clients of what other nodes and sites change in the directories that they have open. `inotify` reports only this kernel's own calls.
//!
//! Invariant: no change waits for a client, and no client for another. What does not fit in a queue goes untold.

use std::collections::{BTreeSet, HashMap};
use std::sync::OnceLock;

use hawser_model::Name;
use hawser_site::{Applied, View};
use hawser_tree::{At, Event, Ino};
use parking_lot::Mutex;
use tokio::sync::mpsc::{Receiver, Sender, channel};

use super::stand_ins::with_stand_ins;
use crate::FileSystem;

const QUEUED_BATCHES: usize = 256;
/// For each connection. After a quarter of this, Samba tells the client to list the directory again.
const QUEUED_NEWS: usize = 4096;
/// When conflict names change, so many of a directory's names are compared.
const COMPARED_NAMES: usize = 4096;

/// What has happened to a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Change {
    Made { is_directory: bool },
    Removed { is_directory: bool },
    Modified,
}

impl Change {
    /// As SMB numbers them.
    pub fn action_and_filter(self) -> [u32; 2] {
        const FILE_NAME: u32 = 0x1;
        const DIR_NAME: u32 = 0x2;
        // Attributes, size, the three times, extended attributes and rights.
        const ALL_BUT_NAME: u32 = 0x1fc;
        let name = |is_directory| if is_directory { DIR_NAME } else { FILE_NAME };
        match self {
            Self::Made { is_directory } => [1, name(is_directory)],
            Self::Removed { is_directory } => [2, name(is_directory)],
            Self::Modified => [3, ALL_BUT_NAME],
        }
    }
}

/// A change in the directory that a client's `handle` is for.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct News {
    pub handle: u64,
    pub change: Change,
    pub name: Vec<u8>,
}

/// The views before and after, and the events of other nodes and sites.
type Batch = ([View; 2], Vec<Event>);

/// A client's handle, and its connection's queue.
type Watcher = (u64, Sender<News>);

#[derive(Default)]
pub(crate) struct Watchers {
    of: Mutex<HashMap<Ino, Vec<Watcher>>>,
    batches: OnceLock<Sender<Batch>>,
}

/// Keeps a [`Watcher`] on its directory's list.
struct Watch(FileSystem, Ino, Watcher);

impl Drop for Watch {
    fn drop(&mut self) {
        let Self(fs, dir, (handle, queue)) = self;
        let mut watchers = fs.0.watchers.of.lock();
        let mut others = watchers.remove(dir).unwrap_or_default();
        others.retain(|other| other.0 != *handle || !other.1.same_channel(queue));
        watchers.extend((!others.is_empty()).then_some((*dir, others)));
    }
}

/// The news for one connection.
pub(super) struct Inbox {
    queue: (Sender<News>, Receiver<News>),
    watches: HashMap<u64, Watch>,
    first: Option<News>,
    /// The module knows that there is some, and will ask until there is none.
    is_announced: bool,
}

impl Inbox {
    pub fn new() -> Self {
        Self { queue: channel(QUEUED_NEWS), watches: HashMap::new(), first: None, is_announced: false }
    }

    /// It does nothing unless `file` is a directory.
    pub fn watch(&mut self, fs: &FileSystem, handle: u64, file: Ino) {
        self.unwatch(handle);
        if fs.0.site.view().stat(file).is_ok_and(|it| it.body.is_directory()) {
            let watcher = (handle, self.queue.0.clone());
            fs.0.watchers.of.lock().entry(file).or_default().push(watcher.clone());
            self.watches.insert(handle, Watch(fs.clone(), file, watcher));
        }
    }

    pub fn unwatch(&mut self, handle: u64) {
        self.watches.remove(&handle);
    }

    /// Returns when the module has to be told that there is news. Nothing is lost if it is cancelled.
    pub async fn wait_to_announce(&mut self) {
        if self.is_announced {
            return std::future::pending().await;
        }
        self.first = self.queue.1.recv().await;
        self.is_announced = true;
    }

    pub fn take(&mut self) -> Option<News> {
        let news = self.first.take().or_else(|| self.queue.1.try_recv().ok());
        self.is_announced = news.is_some();
        news
    }
}

impl FileSystem {
    /// See [`hawser_site::Cache::replaced`].
    pub(crate) fn tell_watchers(&self, before: &View, applied: &Applied) {
        let watchers = &self.0.watchers;
        let Some(batches) = watchers.batches.get().filter(|_| !watchers.of.lock().is_empty()) else { return };
        let foreign = applied.events.iter().filter(|(by, _)| *by != Some(self.0.site.node()));
        let events = Vec::from_iter(foreign.map(|(_, event)| event.clone()));
        if !events.is_empty() {
            let _ = batches.try_send(([before.clone(), self.0.site.view()], events));
        }
    }

    /// Runs until it is dropped.
    pub(super) async fn spread_news(self) {
        let (sender, mut batches) = channel(QUEUED_BATCHES);
        self.0.watchers.batches.get_or_init(|| sender);
        while let Some(batch) = batches.recv().await {
            let fs = self.clone();
            for (at, change) in hawser_site::blocking(move || fs.changes_in(batch)).await {
                let name = with_stand_ins(at.name.as_bytes());
                for (handle, queue) in self.0.watchers.of.lock().get(&at.dir).into_iter().flatten() {
                    let _ = queue.try_send(News { handle: *handle, change, name: name.clone() });
                }
            }
        }
    }

    fn changes_in(&self, (views, events): Batch) -> Vec<(At, Change)> {
        let (trees, mut names) = (views.each_ref().map(View::tree), BTreeSet::<(Ino, Name)>::new());
        let is_watched = |dir: &Ino| self.0.watchers.of.lock().contains_key(dir);
        for event in events {
            match event {
                Event::Name(at) => _ = names.insert((at.dir, at.name)),
                Event::Inode(ino) => names.extend(trees[1].locate(ino).map(|at| (at.dir, at.name))),
                Event::Listing(dir) if is_watched(&dir) => {
                    let pages = trees.iter().filter_map(|tree| tree.list(dir, None, COMPARED_NAMES).ok());
                    names.extend(pages.flat_map(|page| page.names).map(|listed| (dir, listed.name)))
                }
                _ => {}
            }
        }
        let change = |(dir, name): (Ino, Name)| {
            let change = match trees.each_ref().map(|tree| tree.lookup(dir, &name).ok()) {
                [None, Some(new)] => Change::Made { is_directory: new.body.is_directory() },
                [Some(old), None] => Change::Removed { is_directory: old.body.is_directory() },
                [Some(old), Some(new)]
                    if (&old.body, &old.attrs, old.mtime) != (&new.body, &new.attrs, new.mtime) =>
                {
                    Change::Modified
                }
                _ => return None,
            };
            Some((At { dir, name }, change))
        };
        names.into_iter().filter(|(dir, _)| is_watched(dir)).filter_map(change).collect()
    }
}
