//! Bringing the index up to date with the packs: after a crash, or from nothing after damage.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::RwLock;

use crate::blob::Node;
use crate::index::Index;
use crate::packs::Packs;
use crate::record::{Location, PackId, Position};
use crate::{BlobId, Error, Result, list};

/// The index, made again from the packs whenever it turns out to be damaged.
pub struct Mended {
    dir: PathBuf,
    current: RwLock<Current>,
}

struct Current {
    /// Absent only if making it again failed too.
    index: Option<Index>,
    /// Counts rebuilds. Each brings back the blobs that were reclaimed but whose packs remain.
    generation: u64,
}

impl Mended {
    /// Opens the index and the packs in `dir`, and indexes what the last run left unindexed.
    pub fn open(dir: &Path, pack_bytes: u32) -> Result<(Self, Packs)> {
        let index_dir = dir.join("index");
        let opened = Index::open(&index_dir).and_then(|index| Ok((index.checkpoint()?, index)));
        let used = opened.as_ref().map_or(PackId::default(), |(checkpoint, _)| checkpoint.pack);
        let packs = Packs::open(dir.join("packs"), pack_bytes, used)?;
        let caught_up = opened
            .map_err(Error::from)
            .and_then(|(checkpoint, index)| catch_up(&index, &packs, checkpoint).map(|()| index));
        let index = match caught_up {
            Ok(index) => index,
            Err(Error::Full) => return Err(Error::Full),
            Err(error) => rebuild(&index_dir, &packs, &error)?,
        };
        let current = RwLock::new(Current { index: Some(index), generation: 0 });
        Ok((Self { dir: index_dir, current }, packs))
    }

    pub fn generation(&self) -> u64 {
        self.current.read().generation
    }

    /// Runs `read`; if the index fails it, rebuilds the index and runs it again.
    pub fn read<T>(&self, packs: &Packs, read: impl Fn(&Index) -> fjall::Result<T>) -> Result<T> {
        let generation = self.generation();
        self.as_of(generation, &read).or_else(|error| {
            let mut current = self.current.write();
            if current.generation == generation {
                current.generation += 1;
                current.index = None;
                current.index = Some(rebuild(&self.dir, packs, &error)?);
            }
            Ok(read(current.index.as_ref().ok_or(error)?)?)
        })
    }

    /// Runs `write`. A failed write, as on a disk that was full for a while, leaves the database
    /// readable but refusing to write until it is opened again, so this does that once.
    pub fn write(&self, packs: &Packs, write: impl Fn(&Index) -> fjall::Result<()>) -> Result<()> {
        self.as_of(self.generation(), &write).or_else(|error| {
            tracing::warn!(%error, "opening the content index again");
            let mut current = self.current.write();
            current.index = None;
            current.index = Index::open(&self.dir).ok();
            drop(current);
            self.read(packs, write)
        })
    }

    /// Runs `act`, unless the index has been rebuilt since `generation`.
    pub fn as_of<T>(&self, generation: u64, act: impl FnOnce(&Index) -> fjall::Result<T>) -> Result<T> {
        let current = self.current.read();
        let index = current.index.as_ref().filter(|_| current.generation == generation);
        Ok(act(index.ok_or_else(|| io::Error::other("the index is being made again"))?)?)
    }
}

fn rebuild(dir: &Path, packs: &Packs, cause: &Error) -> Result<Index> {
    tracing::warn!(%cause, "the content index is unusable; making it again from the packs");
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
        _ => {}
    }
    let index = Index::open(dir)?;
    catch_up(&index, packs, Position::default())?;
    Ok(index)
}

/// Indexes every sound record from `checkpoint` on, except a list that lacks a child: a disk that
/// loses power may keep a later write and drop an earlier one.
fn catch_up(index: &Index, packs: &Packs, checkpoint: Position) -> Result<()> {
    let end = packs.end();
    let mut lists: Vec<(BlobId, Location)> = Vec::new();
    for pack in packs.list().into_iter().filter(|&pack| pack >= checkpoint.pack) {
        let records = packs.scan(Position { pack, offset: 0 }.max(checkpoint))?;
        let (chunks, more): (Vec<_>, Vec<_>) =
            records.map(|(location, blob)| (blob.id, location)).partition(|(_, at)| at.level == 0);
        index.insert(&chunks, None)?;
        lists.extend(more);
    }
    // Compaction moves records, so the order of the packs does not put children first.
    lists.sort_by_key(|(_, location)| location.level);
    for (id, location) in lists {
        let Some(Ok(Node::List(list))) = packs.read(location)?.map(|blob| blob.open()) else { continue };
        let mut whole = true;
        for child in list.children().iter().filter(|child| list::zeros(child.id).is_none()) {
            whole &= index.get(child.id)?.is_some();
        }
        if whole {
            index.insert(&[(id, location)], None)?;
        }
    }
    Ok(index.insert(&[], Some(end))?)
}
