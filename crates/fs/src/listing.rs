//! Reading directories.
//!
//! A listing takes many calls, and a name that is moved between two of them could be missed or seen
//! twice. So the first call has all the names read from one view, and the handle keeps them. A large
//! directory is read on another thread, while the caller works through the pages that are ready.

use std::sync::Arc;

use hawser_model::Kind;
use hawser_site::View;
use hawser_tree::{Cursor, Ino, Listed};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::error::Cause;
use crate::{FileSystem, HandleId, Result};

/// The caller's own thread reads this many names, which for most directories is all.
const FIRST_PAGE_NAMES: usize = 256;
const PAGE_NAMES: usize = 2048;

/// One name in a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DirItem {
    /// The name, which may be `.` or `..`.
    pub name: Vec<u8>,
    /// What it led to.
    pub ino: Ino,
    /// What that is.
    pub kind: Kind,
}

/// The next part of a listing. It is empty only at the end.
pub struct Listing {
    /// The first may begin before `offset`.
    pages: Vec<Arc<Page>>,
    offset: u64,
}

impl Listing {
    /// Each item, with the offset at which to go on after it.
    pub fn items(&self) -> impl Iterator<Item = (u64, &DirItem)> {
        let rest = self
            .pages
            .iter()
            .flat_map(|page| &page.items[self.offset.saturating_sub(page.offset) as usize..]);
        (self.offset + 1..).zip(rest)
    }
}

struct Page {
    offset: u64,
    items: Vec<DirItem>,
}

impl Page {
    fn end(&self) -> u64 {
        self.offset + self.items.len() as u64
    }
}

/// The pages so far. The sender is dropped after the last.
type Pages = watch::Receiver<Vec<Arc<Page>>>;

pub(crate) struct DirHandle {
    dir: Ino,
    pages: Mutex<Option<Pages>>,
}

impl FileSystem {
    /// Opens a directory.
    pub fn open_dir(&self, dir: Ino) -> HandleId {
        self.0.dir_handles.add(|_| DirHandle { dir, pages: Mutex::default() }).0
    }

    /// Closes a directory.
    pub fn release_dir(&self, handle: HandleId) {
        drop(self.0.dir_handles.remove(handle));
    }

    /// The directory as it was when it was last read from offset 0.
    pub async fn read_dir(&self, handle: HandleId, offset: u64) -> Result<Listing> {
        let handle = self.0.dir_handles.get(handle)?;
        let kept = handle.pages.lock().clone().filter(|_| offset > 0);
        let mut pages = match kept {
            Some(pages) => pages,
            None => {
                let pages = list(self.0.site.fresh().await, handle.dir)?;
                handle.pages.lock().insert(pages).clone()
            }
        };
        let Ok(pages) = pages.wait_for(|pages| pages.last().is_some_and(|last| last.end() > offset)).await
        else {
            return Ok(Listing { pages: Vec::new(), offset });
        };
        let passed = pages.partition_point(|page| page.end() <= offset);
        Ok(Listing { pages: pages[passed..].iter().take(2).cloned().collect(), offset })
    }
}

fn list(rows: View, dir: Ino) -> Result<Pages> {
    let parent = rows.tree().locate(dir).map_or(dir, |at| at.dir);
    let dots = [(".", dir), ("..", parent)].map(|(name, ino)| DirItem {
        name: name.into(),
        ino,
        kind: Kind::Directory,
    });
    let (items, mut next) = read_page(&rows, dir, None, FIRST_PAGE_NAMES)?;
    let first = Page { offset: 0, items: dots.into_iter().chain(items).collect() };
    let mut offset = first.end();
    let (sender, pages) = watch::channel(vec![Arc::new(first)]);
    if next.is_some() {
        tokio::task::spawn_blocking(move || {
            while let Some(cursor) = next.take().filter(|_| !sender.is_closed()) {
                let items;
                (items, next) =
                    read_page(&rows, dir, Some(&cursor), PAGE_NAMES).expect("the view has not changed");
                let page = Page { offset, items };
                offset = page.end();
                sender.send_modify(|pages| pages.push(Arc::new(page)));
            }
        });
    }
    Ok(pages)
}

fn read_page(
    rows: &View,
    dir: Ino,
    after: Option<&Cursor>,
    names: usize,
) -> Result<(Vec<DirItem>, Option<Cursor>)> {
    let page = rows.tree().list(dir, after, names).map_err(Cause::errno)?;
    let items =
        page.names.into_iter().map(|Listed { name, ino, kind }| DirItem { name: name.into(), ino, kind });
    Ok((items.collect(), page.next))
}
