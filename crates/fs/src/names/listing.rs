//! Reading directories.
//!
//! A listing takes many calls, and a name that is moved between two of them could be missed or seen
//! twice. So the first call has all the names read from one view, and the handle keeps them. A large
//! directory is read on another thread, while the caller works through the pages that are ready.
//!
//! An NFS server opens the directory anew for each call. Its offsets are hashes of the names, which hold in any view.
//! It looks each name up before it closes the directory, and one miss would fail the listing. So it finds what it was listed,
//! except a directory that has moved.
//!
//! That memory is the node's, so each user has only so much of it.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;

use hawser_model::Kind;
use hawser_site::View;
use hawser_tree::{At, Cursor, Ino, Item, Listed, Reader};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::callers::process::groups_of;
use crate::error::Cause;
use crate::{Caller, Errno, FileSystem, HandleId, Result};

/// The caller's own thread reads this many names, which for most directories is all.
const FIRST_PAGE_NAMES: usize = 256;
const PAGE_NAMES: usize = 2048;

/// How much of a user's open directories is kept, apart from the one that is being read: of their first
/// pages, and of the rest. They are counted apart, so that one huge directory keeps nobody from those in it.
const USER_BYTES: [usize; 2] = [128 << 20, 256 << 20];
/// What a name takes beside its bytes.
const ITEM_BYTES: usize = 64;

/// The memory that each user's listings take.
#[derive(Clone, Default)]
pub(crate) struct ListingMemory(Arc<Mutex<HashMap<u32, [usize; 2]>>>);

/// One listing's part of that.
struct Share {
    memory: ListingMemory,
    uid: u32,
    bytes: [usize; 2],
}

impl Share {
    fn take(&mut self, page: &Page) -> Result<()> {
        let (part, mut users) = (usize::from(page.offset > 0), self.memory.0.lock());
        let taken = &mut users.entry(self.uid).or_default()[part];
        if *taken - self.bytes[part] > USER_BYTES[part] {
            return Err(Errno::NOMEM);
        }
        let bytes: usize = page.items.iter().map(|(_, item)| item.name.len() + ITEM_BYTES).sum();
        *taken += bytes;
        self.bytes[part] += bytes;
        Ok(())
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let mut users = self.memory.0.lock();
        let taken = users.remove(&self.uid).unwrap_or_default();
        let left = [0, 1].map(|part| taken[part] - self.bytes[part]);
        users.extend((left != [0, 0]).then_some((self.uid, left)));
    }
}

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
        let passed = |page: &Page| page.items.partition_point(|(next, _)| *next <= self.offset);
        self.pages.iter().flat_map(move |page| &page.items[passed(page)..]).map(|(next, item)| (*next, item))
    }
}

struct Page {
    offset: u64,
    /// In the order of the offsets that follow them.
    items: Vec<(u64, DirItem)>,
}

impl Page {
    fn counted_from(offset: u64, items: impl IntoIterator<Item = DirItem>) -> Self {
        Self { offset, items: (offset + 1..).zip(items).collect() }
    }

    fn end(&self) -> u64 {
        self.items.last().map_or(self.offset, |(next, _)| *next)
    }
}

/// The pages so far, or why there are none any more. The sender is dropped after the last.
type Pages = watch::Receiver<Result<(Vec<Arc<Page>>, Share)>>;

pub(crate) struct DirHandle {
    dir: Ino,
    /// As it was when it was opened. Like a file, it answers for itself after it has been removed.
    opened: Option<Item>,
    pages: Mutex<Option<Pages>>,
    /// The thread of an NFS server that is reading it, and what its names are from.
    served: Mutex<Option<(u32, View)>>,
}

impl FileSystem {
    /// Opens a directory.
    pub fn open_dir(&self, dir: Ino) -> HandleId {
        let opened = self.item(&self.0.site.view(), dir).ok().map(|(item, _)| item);
        self.0
            .dir_handles
            .add(|_| DirHandle { dir, opened, pages: Mutex::default(), served: Mutex::default() })
            .0
    }

    /// If a program has this directory open, what it opened.
    pub(crate) fn opened_dir(&self, dir: Ino) -> Option<Item> {
        self.0.dir_handles.those(|handle| handle.dir == dir).iter().find_map(|handle| handle.opened.clone())
    }

    /// What an NFS server has been listed `at` a name, if its listing is still under way.
    pub(super) fn as_listed_for(&self, caller: Caller, at: &At) -> Option<Item> {
        let rows_of = |handle: &DirHandle| {
            let served = handle.served.lock();
            served.as_ref().filter(|(thread, _)| *thread == caller.thread).map(|(_, rows)| rows.clone())
        };
        let handle = self.0.dir_handles.those(|it| it.dir == at.dir && rows_of(it).is_some()).pop()?;
        let rows = rows_of(&handle)?;
        let item = rows.lookup(at.dir, &at.name).ok()?;
        self.remember(rows.position(), &item, at.clone());
        Some(item)
    }

    /// Closes a directory.
    pub fn release_dir(&self, handle: HandleId) {
        drop(self.0.dir_handles.remove(handle));
    }

    /// The directory as it was when it was last read from offset 0.
    /// It fails with `ENOMEM` if the caller's user has too many large directories open.
    pub async fn read_dir(&self, caller: Caller, handle: HandleId, offset: u64) -> Result<Listing> {
        let handle = self.0.dir_handles.get(handle)?;
        let kept = handle.pages.lock().clone().filter(|_| offset > 0);
        let mut pages = match kept {
            Some(pages) => pages,
            None => {
                self.admit_workstations(caller, handle.dir, crate::nfs::READ)?;
                let share = Share { memory: self.0.listings.clone(), uid: caller.uid, bytes: [0, 0] };
                handle.pages.lock().take();
                let (rows, dir) = (self.0.site.fresh().await, handle.dir);
                let pages = match self.acts_for_workstations(caller) {
                    true => {
                        *handle.served.lock() = Some((caller.thread, rows.clone()));
                        hawser_site::blocking(move || list_by_hash(&rows, dir, caller, share)).await?
                    }
                    false => list(rows, dir, caller, share)?,
                };
                handle.pages.lock().insert(pages).clone()
            }
        };
        let is_here =
            |(pages, _): &(Vec<Arc<Page>>, Share)| pages.last().is_some_and(|last| last.end() > offset);
        let Ok(read) = pages.wait_for(|read| read.as_ref().ok().is_none_or(is_here)).await else {
            return Ok(Listing { pages: Vec::new(), offset });
        };
        let (pages, _) = read.as_ref().map_err(|error| *error)?;
        let passed = pages.partition_point(|page| page.end() <= offset);
        Ok(Listing { pages: pages[passed..].iter().take(2).cloned().collect(), offset })
    }
}

fn dots(rows: &View, dir: Ino) -> [DirItem; 2] {
    let parent = rows.tree().locate(dir).map_or(dir, |at| at.dir);
    [(".", dir), ("..", parent)].map(|(name, ino)| DirItem { name: name.into(), ino, kind: Kind::Directory })
}

fn list_by_hash(rows: &View, dir: Ino, caller: Caller, mut share: Share) -> Result<Pages> {
    let offset_after = |item: &DirItem| {
        let mut hasher = DefaultHasher::new();
        hasher.write(&item.name);
        // Above those of the dots, and positive as an `off_t`.
        hasher.finish() >> 2 | 1 << 62
    };
    let (mut page, mut next) = (Page::counted_from(0, dots(rows, dir)), Some(None));
    while let Some(cursor) = next {
        let (items, rest) = read_page(rows, dir, caller, cursor.as_ref(), PAGE_NAMES)?;
        page.items.extend(items.into_iter().map(|item| (offset_after(&item), item)));
        next = rest.map(Some);
    }
    page.items.sort_unstable_by_key(|(next, _)| *next);
    share.take(&page)?;
    Ok(watch::channel(Ok((vec![Arc::new(page)], share))).1)
}

fn list(rows: View, dir: Ino, caller: Caller, mut share: Share) -> Result<Pages> {
    let (items, mut next) = read_page(&rows, dir, caller, None, FIRST_PAGE_NAMES)?;
    let first = Page::counted_from(0, dots(&rows, dir).into_iter().chain(items));
    let mut offset = first.end();
    share.take(&first)?;
    let (sender, pages) = watch::channel(Ok((vec![Arc::new(first)], share)));
    if next.is_some() {
        tokio::task::spawn_blocking(move || {
            while let Some(cursor) = next.take().filter(|_| !sender.is_closed() && sender.borrow().is_ok()) {
                let items;
                (items, next) = read_page(&rows, dir, caller, Some(&cursor), PAGE_NAMES)
                    .expect("the view has not changed");
                let page = Page::counted_from(offset, items);
                offset = page.end();
                sender.send_modify(|read| {
                    let Ok((pages, share)) = read else { return };
                    match share.take(&page) {
                        Ok(()) => pages.push(Arc::new(page)),
                        Err(error) => *read = Err(error),
                    }
                });
            }
        });
    }
    Ok(pages)
}

fn read_page(
    rows: &View,
    dir: Ino,
    caller: Caller,
    after: Option<&Cursor>,
    names: usize,
) -> Result<(Vec<DirItem>, Option<Cursor>)> {
    let view = rows.tree();
    let mut page = view.list(dir, after, names).map_err(Cause::errno)?;
    if view.totals().held_entries > 0 && caller.uid != 0 {
        let groups = [groups_of(caller.thread).unwrap_or_default(), vec![caller.gid]].concat();
        page.names.retain(|it| !view.is_unlisted_for(it.ino, Reader { uid: caller.uid, groups: &groups }));
    }
    let items =
        page.names.into_iter().map(|Listed { name, ino, kind }| DirItem { name: name.into(), ino, kind });
    Ok((items.collect(), page.next))
}
