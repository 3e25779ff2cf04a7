//! Tells Samba's clients of what other nodes and sites change in the directories that they have open.
//!
//! Samba hears from `inotify`, which reports only this kernel's own calls. So the gate's *herald* makes each change once more,
//! and the node says that it has worked. Nothing that the herald asks for ever reaches the site.
//!
//! Say another site has deleted `hull.dwg`. The herald, and nobody else, finds a phantom under that name, and unlinks it.
//! The kernel reports that to Samba, and Explorer drops the file from its window.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;

use fuser::{FileAttr, INodeNo};
use hawser_model::{Kind, Name};
use hawser_site::{Applied, View};
use hawser_tree::{At, Event, Ino};
use parking_lot::Mutex;

use super::convert::made_up;
use super::node_ids::{BY_NUMBER, ino};
use crate::gate::herald::News;
use crate::{FileSystem, Gate, HandleId};

/// Changes go untold while so many batches wait.
const QUEUED_BATCHES: usize = 256;
/// When conflict names change, so many of a directory's names are compared.
const COMPARED_NAMES: usize = 4096;
/// Their ids are those just below [`BY_NUMBER`], in turn.
const PHANTOMS: u64 = 1 << 32;

/// The views before and after, and the events of other nodes and sites.
type Batch = ([View; 2], Vec<Event>);

pub(super) struct Notices {
    fs: FileSystem,
    /// Samba's handles on each directory. It keeps one for as long as a client watches.
    watched: Mutex<HashMap<Ino, Vec<HandleId>>>,
    herald: OnceLock<(u32, mpsc::SyncSender<Batch>)>,
    /// What the herald is acting out, and the id of its phantom.
    current: Mutex<Option<(At, News, INodeNo)>>,
    /// Its last lookup was answered with a phantom.
    found_phantom: AtomicBool,
}

impl Notices {
    pub fn new(fs: FileSystem) -> Arc<Self> {
        let (watched, herald, current, found_phantom) = Default::default();
        Arc::new(Self { fs, watched, herald, current, found_phantom })
    }

    /// It blocks.
    pub fn start(self: &Arc<Self>, gate: Arc<Gate>) {
        let Some(herald) = gate.start_herald() else { return };
        let ((sender, batches), notices) =
            (mpsc::sync_channel::<Batch>(QUEUED_BATCHES), Arc::downgrade(self));
        let mut phantoms = (1..PHANTOMS).cycle().map(|count| INodeNo(BY_NUMBER.0 - count));
        let tell = move || {
            for (batch, notices) in batches.iter().map_while(|batch| Some((batch, notices.upgrade()?))) {
                for ((at, news), phantom) in notices.news_in(batch).into_iter().zip(&mut phantoms) {
                    let Some(path) = notices.fs.0.site.view().tree().path(at.dir) else { continue };
                    *notices.current.lock() = Some((at.clone(), news, phantom));
                    gate.act_out(path, at, news);
                }
            }
        };
        if thread::Builder::new().name("notices".into()).spawn(tell).is_ok() {
            self.herald.get_or_init(|| (herald, sender));
        }
    }

    pub fn samba_opened(&self, dir: Ino, handle: HandleId) {
        self.watched.lock().entry(dir).or_default().push(handle);
    }

    pub fn released(&self, dir: Ino, handle: HandleId) {
        let mut watched = self.watched.lock();
        let mut others = watched.remove(&dir).unwrap_or_default();
        others.retain(|other| *other != handle);
        watched.extend((!others.is_empty()).then_some((dir, others)));
    }

    /// See [`hawser_site::Cache::replaced`].
    pub fn replaced(&self, before: &View, applied: &Applied) {
        let Some((_, batches)) = self.herald.get().filter(|_| !self.watched.lock().is_empty()) else {
            return;
        };
        let foreign = applied.events.iter().filter(|(by, _)| *by != Some(self.fs.0.site.node()));
        let events = Vec::from_iter(foreign.map(|(_, event)| event.clone()));
        if !events.is_empty() {
            let _ = batches.try_send(([before.clone(), self.fs.0.site.view()], events));
        }
    }

    fn news_in(&self, (views, events): Batch) -> Vec<(At, News)> {
        let (trees, mut names) = (views.each_ref().map(View::tree), BTreeSet::<(Ino, Name)>::new());
        let is_watched = |dir: &Ino| self.watched.lock().contains_key(dir);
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
        let news = |(dir, name): (Ino, Name)| {
            let news = match trees.each_ref().map(|tree| tree.lookup(dir, &name).ok()) {
                [None, Some(new)] => News::Made { is_directory: new.body.is_directory() },
                [Some(old), None] => News::Removed { is_directory: old.body.is_directory() },
                [Some(old), Some(new)]
                    if (&old.body, &old.attrs, old.mtime) != (&new.body, &new.attrs, new.mtime) =>
                {
                    News::Changed
                }
                _ => return None,
            };
            Some((At { dir, name }, news))
        };
        names.into_iter().filter(|(dir, _)| is_watched(dir)).filter_map(news).collect()
    }

    pub fn is_herald(&self, thread: u32) -> bool {
        self.herald.get().is_some_and(|(herald, _)| *herald == thread)
    }

    /// What the herald has made, or is to remove.
    pub fn phantom(&self) -> Option<FileAttr> {
        let (_, News::Made { is_directory } | News::Removed { is_directory }, id) =
            *self.current.lock().as_ref()?
        else {
            return None;
        };
        Some(made_up(id, if is_directory { Kind::Directory } else { Kind::File }, 0))
    }

    /// What the herald is to find under a name, unless that is the truth.
    pub fn pretence(&self, parent: INodeNo, name: &[u8]) -> Option<Option<FileAttr>> {
        self.found_phantom.store(false, SeqCst);
        let is_asked = |at: &At| at.dir == ino(parent) && at.name.as_bytes() == name;
        let (at, news, _) = self.current.lock().clone().filter(|(at, ..)| is_asked(at))?;
        match (news, self.fs.item_at(&at)) {
            (News::Removed { .. }, None) => {
                self.found_phantom.store(true, SeqCst);
                Some(self.phantom())
            }
            // If a program has found it there already, the kernel would take it for deleted.
            (News::Made { .. }, Some(item)) if !self.fs.may_have_been_found(item.ino, &at) => Some(None),
            _ => None,
        }
    }

    /// Whether what the herald removes has really gone. If not, the kernel must not take that for deleted either.
    pub fn has_found_phantom(&self) -> bool {
        self.found_phantom.swap(false, SeqCst)
    }
}
