//! New rights are for the bytes that programs last wrote, and must not fall on those that they wrote over.
//!
//! The site conceals a version once it knows that a save will replace it. So before a file or directory is opened up,
//! or moved from behind a barrier, every node saves what has been written over there.

use std::pin::Pin;

use hawser_model::{AttrChange, Body};
use hawser_tree::{At, Ino, Item};

use crate::file::OpenFile;
use crate::progress::Change;
use crate::{FileSystem, Result};

/// Has the site's other nodes [save their rewrites](FileSystem::save_rewrites), as far as they can.
pub type AskNeighbours = Box<dyn Fn(Ino) -> Pin<Box<dyn Future<Output = ()> + Send>> + Send + Sync>;

impl FileSystem {
    /// Says how to reach the other nodes' file systems.
    pub fn ask_neighbours_by(&self, ask: AskNeighbours) {
        self.0.ask_neighbours.get_or_init(|| ask);
    }

    pub(crate) async fn save_before_opening_up(&self, ino: Ino, changes: &[AttrChange]) -> Result<()> {
        let Ok(item) = self.current(&self.0.site.view(), ino).await else { return Ok(()) };
        let (before, mut after) = (&item.attrs, item.attrs.clone());
        after.apply_all(changes);
        let opens_up = match item.body.is_directory() {
            true => before.loses_barrier(&after),
            false => after.no_wider_than(before) != after,
        };
        if opens_up { self.save_before_exposing(&item).await } else { Ok(()) }
    }

    pub(crate) async fn save_before_moving(&self, from: &At, into: Ino) -> Result<()> {
        let item = self.0.site.view().tree().lookup(from.dir, &from.name);
        match item {
            Ok(item) if self.0.site.view().tree().is_way_out(from.dir, into) => {
                self.save_before_exposing(&item).await
            }
            _ => Ok(()),
        }
    }

    async fn save_before_exposing(&self, item: &Item) -> Result<()> {
        self.save_rewrites(item.ino).await?;
        let has_bytes = item.body.is_directory() || matches!(item.body, Body::File(it) if it.size > 0);
        if let Some(ask) = self.0.ask_neighbours.get().filter(|_| has_bytes) {
            ask(item.ino).await;
        }
        Ok(())
    }

    /// Saves, as unfinished, what programs on this node have written over a file, or over any beneath a directory.
    pub async fn save_rewrites(&self, ino: Ino) -> Result<()> {
        let path_of = |ino| self.0.site.view().tree().path(ino);
        let is_directory = self.0.site.view().tree().stat(ino).is_ok_and(|item| item.body.is_directory());
        let top = is_directory.then(|| path_of(ino)).flatten();
        let is_meant = |file: &OpenFile| {
            // A save may have brought it back under another number. One that is under way is not waited for yet.
            let shown_as = file.state.try_lock().map_or(file.ino, |state| state.item.ino);
            let is_beneath = |top: &Vec<_>| path_of(shown_as).is_some_and(|path| path.starts_with(top));
            [file.ino, shown_as].contains(&ino) || top.as_ref().is_some_and(is_beneath)
        };
        for file in self.0.files.all().into_iter().filter(|file| is_meant(file)) {
            if file.state.lock().await.database.is_some() {
                continue;
            }
            self.collect_mapped_pages(&file).await;
            if file.state.lock().await.progress.change() == Change::Rewritten {
                self.save_if_written(&file, &file.turn.lock().await).await?;
            }
        }
        Ok(())
    }
}
