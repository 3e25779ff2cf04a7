//! Finds the one [`OpenFile`] of an inode, for as long as anything uses it.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use hawser_model::Content;
use hawser_site::{Position, Site};
use hawser_tree::{Ino, Item};
use parking_lot::Mutex;

use crate::open::file::OpenFile;
use crate::recent::Recent;

/// A file that is forgotten is read afresh when it is next opened.
const REMEMBERED_CACHES: usize = 65_536;

#[derive(Clone)]
pub(crate) struct OpenFiles(Arc<Mutex<Table>>);

struct Table {
    open: HashMap<Ino, Weak<OpenFile>>,
    /// The open files that saves have brought back, by their new numbers.
    renumbered: HashMap<Ino, Ino>,
    cached: Recent<Ino, Cached>,
    written_through: Arc<()>,
}

/// What the kernel has of a file that is not open.
#[derive(Clone, Copy)]
pub(crate) struct Cached {
    /// What any pages in its cache belong to.
    pub content: Content,
    /// See [`OpenFile::has_pages`].
    pub has_pages: bool,
}

impl OpenFiles {
    pub fn new() -> Self {
        let (open, renumbered, written_through) = Default::default();
        Self(Arc::new(Mutex::new(Table {
            open,
            renumbered,
            written_through,
            cached: Recent::new(REMEMBERED_CACHES),
        })))
    }

    /// While this is kept, each write is [saved at once](crate::FileSystem::writing_through).
    pub fn write_through(&self) -> Arc<()> {
        self.0.lock().written_through.clone()
    }

    pub fn are_written_through(&self) -> bool {
        Arc::strong_count(&self.0.lock().written_through) > 1
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().open.is_empty()
    }

    pub fn all(&self) -> Vec<Arc<OpenFile>> {
        self.0.lock().open.values().filter_map(Weak::upgrade).collect()
    }

    pub fn get(&self, ino: Ino) -> Option<Arc<OpenFile>> {
        self.0.lock().open.get(&ino)?.upgrade()
    }

    /// The files whose saves go to `number`.
    pub fn saved_as(&self, number: Ino) -> Vec<Arc<OpenFile>> {
        let opened_as = self.0.lock().renumbered.get(&number).copied();
        [number].into_iter().chain(opened_as).filter_map(|ino| self.get(ino)).collect()
    }

    pub fn note_number(&self, file: Ino, number: Ino) {
        let renumbered = &mut self.0.lock().renumbered;
        renumbered.retain(|_, opened_as| *opened_as != file);
        renumbered.insert(number, file);
    }

    /// `item` is the regular file as it was at `position`. The caller must catch it up.
    pub fn get_or_open(&self, site: &Site, item: Item, position: Position) -> Arc<OpenFile> {
        let mut table = self.0.lock();
        if let Some(file) = table.open.get(&item.ino).and_then(Weak::upgrade) {
            return file;
        }
        let cached = table.cached.remove(&item.ino);
        let file = Arc::new(OpenFile::new(site, self.clone(), item, position, cached));
        table.open.insert(file.ino, Arc::downgrade(&file));
        file
    }

    /// Called by a file as it is dropped, by which time the inode may have been opened again.
    pub fn closed(&self, ino: Ino, cached: Option<Cached>) {
        let mut table = self.0.lock();
        if table.open.get(&ino).is_some_and(|file| file.strong_count() == 0) {
            table.open.remove(&ino);
            table.renumbered.retain(|_, opened_as| *opened_as != ino);
            if let Some(cached) = cached {
                table.cached.insert(ino, cached);
            }
        }
    }
}
