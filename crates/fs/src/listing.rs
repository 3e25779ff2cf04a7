//! Reading directories.
//!
//! A listing takes many calls, and a name that is moved between two of them could be missed or seen
//! twice. So the first call reads all the names from one view, and the handle keeps them.

use std::sync::Arc;

use hawser_model::Kind;
use hawser_site::View;
use hawser_tree::{Cursor, Ino};
use parking_lot::Mutex;

use crate::error::Cause;
use crate::{FileSystem, HandleId, Metadata, Result};

/// A directory with more names than this is read on a thread that may be kept busy.
const NAMES_PER_PAGE: usize = 512;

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

/// The rest of a listing.
pub struct Listing {
    dir: Ino,
    items: Arc<[DirItem]>,
    offset: u64,
}

impl Listing {
    /// Each item, with the offset at which to go on after it.
    pub fn items(&self) -> impl Iterator<Item = (u64, &DirItem)> {
        (self.offset + 1..).zip(self.items.get(self.offset as usize..).unwrap_or_default())
    }
}

pub(crate) struct DirHandle {
    dir: Ino,
    items: Mutex<Option<Arc<[DirItem]>>>,
}

impl FileSystem {
    /// Opens a directory.
    pub fn open_dir(&self, dir: Ino) -> HandleId {
        self.0.dir_handles.add(|_| DirHandle { dir, items: Mutex::default() }).0
    }

    /// Closes a directory.
    pub fn release_dir(&self, handle: HandleId) {
        drop(self.0.dir_handles.remove(handle));
    }

    /// The directory as it was when it was last read from offset 0.
    pub async fn read_dir(&self, handle: HandleId, offset: u64) -> Result<Listing> {
        let handle = self.0.dir_handles.get(handle)?;
        let kept = handle.items.lock().clone().filter(|_| offset > 0);
        let items = match kept {
            Some(items) => items,
            None => {
                let items = self.list(handle.dir).await?;
                handle.items.lock().insert(items).clone()
            }
        };
        Ok(Listing { dir: handle.dir, items, offset })
    }

    /// Also gives what [`lookup`](Self::lookup) would say now of the first `most` items, where that
    /// is still the inode that was listed.
    pub async fn read_dir_plus(
        &self,
        handle: HandleId,
        offset: u64,
        most: usize,
    ) -> Result<(Listing, Vec<Option<Metadata>>)> {
        let listing = self.read_dir(handle, offset).await?;
        let mut found = Vec::new();
        if listing.items().next().is_some() {
            let rows = self.0.site.fresh().await;
            for (_, listed) in listing.items().take(most) {
                let name = hawser_model::Name::new(listed.name.clone()).ok();
                let item = name.and_then(|name| rows.tree().lookup(listing.dir, &name).ok());
                found.push(match item.filter(|item| item.ino == listed.ino) {
                    Some(item) => Some(self.with_unsaved(&rows, &item).await),
                    None => None,
                });
            }
        }
        Ok((listing, found))
    }

    async fn list(&self, dir: Ino) -> Result<Arc<[DirItem]>> {
        let rows = self.0.site.fresh().await;
        let parent = rows.tree().locate(dir).map_or(dir, |at| at.dir);
        let dots = [(".", dir), ("..", parent)];
        let mut items =
            dots.map(|(name, ino)| DirItem { name: name.into(), ino, kind: Kind::Directory }).to_vec();
        let Some(mut cursor) = read_page(&rows, dir, None, &mut items)? else { return Ok(items.into()) };
        let rest = tokio::task::spawn_blocking(move || {
            while let Some(next) = read_page(&rows, dir, Some(&cursor), &mut items)? {
                cursor = next;
            }
            Ok(items.into())
        });
        rest.await.expect("listing does not panic")
    }
}

fn read_page(
    rows: &View,
    dir: Ino,
    after: Option<&Cursor>,
    items: &mut Vec<DirItem>,
) -> Result<Option<Cursor>> {
    let page = rows.tree().list(dir, after, NAMES_PER_PAGE).map_err(Cause::errno)?;
    let names = page.names.into_iter();
    items.extend(names.map(|listed| DirItem {
        name: listed.name.as_bytes().to_vec(),
        ino: listed.ino,
        kind: listed.kind,
    }));
    Ok(page.next)
}
