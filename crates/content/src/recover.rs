//! Bringing the index up to date with the packs: after a crash, or from nothing after damage.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hawser_reserve::{Ballast, Runway};
use parking_lot::RwLock;

use crate::blob::Node;
use crate::index::Index;
use crate::layout::Layout;
use crate::packs::{Packs, Scanned};
use crate::record::{self, Location, PackId, Position};
use crate::remote::Remote;
use crate::{BlobId, Error, RemoteOptions, Result, forgotten, list, mark_as_copy};

/// More than the index's journal takes for one entry, or for the frame around a batch.
const JOURNAL_BYTES_PER_ENTRY: u64 = 128;

/// The index, made again from the packs whenever it turns out to be damaged.
pub struct Mended {
    dir: PathBuf,
    current: RwLock<Current>,
    ballast: Ballast,
}

struct Current {
    /// Absent only if opening or making it again failed.
    index: Option<Index>,
    /// Counts rebuilds. Each brings back the blobs that were reclaimed but whose packs remain.
    generation: u64,
}

impl Mended {
    /// Opens the index and the packs in `dir`, and indexes what the last run left unindexed.
    pub fn open(
        dir: &Path,
        pack_bytes: u32,
        ballast: Ballast,
        remote: Option<RemoteOptions>,
    ) -> Result<(Self, Packs)> {
        let index_dir = dir.join("index");
        let opened = open_existing(&index_dir).and_then(|index| Ok((index.checkpoint()?, index)));
        let used = opened.as_ref().map_or(PackId::default(), |(checkpoint, _)| checkpoint.pack);
        let layout = Arc::new(Layout::open(dir.join("packs"))?);
        let found = remote.as_ref().and_then(|remote| {
            let found = forgotten::find(remote, &layout);
            found.inspect_err(|error| tracing::warn!(%error, "cannot list the bucket")).ok()
        });
        // Noted before the packs are taken in, so that a crash cannot leave them unindexed.
        let opened = opened.and_then(|(checkpoint, index)| {
            let first = found.iter().flatten().map(|it| Position { pack: it.pack, offset: 0 }).min();
            let Some(first) = first.filter(|first| *first < checkpoint) else {
                return Ok((checkpoint, index));
            };
            index.insert(&[], Some(first))?;
            index.persist()?;
            Ok((first, index))
        });
        let knows_all = found.is_some_and(|found| {
            // First, since afterwards nothing shows that another disk has written there.
            let marked = if found.is_empty() { Ok(()) } else { mark_as_copy(dir) };
            let taken = marked.and_then(|()| forgotten::take_in(&found, &layout, used));
            taken.inspect_err(|error| tracing::error!(%error, "cannot take in the bucket's packs")).is_ok()
        });
        let packs = Packs::open(layout, pack_bytes, used, remote)?;
        packs.remote.iter().filter(|_| knows_all).for_each(Remote::note_all_known);
        let caught_up =
            opened.and_then(|(checkpoint, index)| catch_up(&index, &packs, checkpoint).map(|()| index));
        let index = match caught_up {
            Ok(index) => index,
            Err(Error::Full) => return Err(Error::Full),
            Err(error) => rebuild(&index_dir, &packs, &error)?,
        };
        let current = RwLock::new(Current { index: Some(index), generation: 0 });
        Ok((Self { dir: index_dir, current, ballast }, packs))
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn generation(&self) -> u64 {
        self.current.read().generation
    }

    /// Runs `read`; if the index fails it, rebuilds the index and runs it again.
    pub fn read<T>(&self, packs: &Packs, read: impl Fn(&Index) -> fjall::Result<T>) -> Result<T> {
        let generation = self.generation();
        self.as_of(generation, &read).or_else(|error| {
            // It is not damaged if a full disk kept it from being opened again, and could not be rebuilt.
            let is_closed = self.current.read().index.is_none();
            let again = || self.reopen().and_then(|()| self.as_of(generation, &read));
            if is_closed && let result @ (Ok(_) | Err(Error::Full)) = again() {
                return result;
            }
            let mut current = self.current.write();
            if current.generation == generation {
                current.generation += 1;
                current.index = None;
                current.index = Some(rebuild(&self.dir, packs, &error)?);
            }
            Ok(read(current.index.as_ref().ok_or(error)?)?)
        })
    }

    /// Runs `write`, which changes that many `entries`; if the index is damaged, rebuilds it first.
    pub fn write(
        &self,
        packs: &Packs,
        entries: usize,
        write: impl Fn(&Index) -> fjall::Result<()>,
    ) -> Result<()> {
        match self.write_as_of(self.generation(), entries, &write) {
            result @ (Ok(()) | Err(Error::Full)) => result,
            Err(_) => self.read(packs, write),
        }
    }

    /// Runs `write`, unless the index has been rebuilt since `generation`.
    ///
    /// A failed write, even one of the database's own in the background, leaves it readable but
    /// refusing to write until it is opened again, so this does that once.
    pub fn write_as_of(
        &self,
        generation: u64,
        entries: usize,
        write: impl Fn(&Index) -> fjall::Result<()>,
    ) -> Result<()> {
        let bytes = (entries as u64 + 2) * JOURNAL_BYTES_PER_ENTRY;
        let claim = || Runway::of(&self.dir)?.claim(bytes, &self.ballast);
        if claim().is_err_and(|error| hawser_reserve::is_full(&error)) {
            return Err(Error::Full);
        }
        self.as_of(generation, &write).or_else(|error| {
            if self.generation() != generation {
                return Err(error);
            }
            tracing::warn!(%error, "opening the content index again");
            self.reopen()?;
            claim()?;
            self.as_of(generation, write)
        })
    }

    fn reopen(&self) -> Result<()> {
        let mut current = self.current.write();
        current.index = None;
        // An index that has lost its journal would be opened as an empty one.
        Runway::of(&self.dir)?;
        current.index = Some(open_existing(&self.dir)?);
        Ok(())
    }

    /// Runs `act`, unless the index has been rebuilt since `generation`.
    fn as_of<T>(&self, generation: u64, act: impl FnOnce(&Index) -> fjall::Result<T>) -> Result<T> {
        let current = self.current.read();
        let index = current.index.as_ref().filter(|_| current.generation == generation);
        Ok(act(index.ok_or_else(|| io::Error::other("the index is being made again"))?)?)
    }
}

fn open_existing(dir: &Path) -> Result<Index> {
    fs::metadata(dir)?;
    Ok(Index::open(dir)?)
}

/// Makes the index from the packs. A sweep takes whatever it lacks for waste, so `dir` must never hold part of one:
/// the old one is removed, and the new one made, under another name.
fn rebuild(dir: &Path, packs: &Packs, cause: &Error) -> Result<Index> {
    let unfinished = dir.with_extension("unfinished");
    let rename = |from: &Path, to: &Path| {
        fs::rename(from, to).and_then(|()| fs::File::open(dir.with_file_name("."))?.sync_all())
    };
    let unless_missing = |result: io::Result<()>| match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    };
    if !packs.list().is_empty() {
        tracing::warn!(%cause, "the content index is unusable; making it again from the packs");
    }
    unless_missing(fs::remove_dir_all(&unfinished))?;
    unless_missing(rename(dir, &unfinished).and_then(|()| fs::remove_dir_all(&unfinished)))?;
    let index = Index::open(&unfinished)?;
    catch_up(&index, packs, Position::default())?;
    index.persist()?;
    drop(index);
    rename(&unfinished, dir)?;
    open_existing(dir)
}

/// Indexes every sound record from `checkpoint` on. A list that lacks a child becomes a [remnant](crate::remnants), and
/// so does the blob that the header of an unreadable stretch names.
///
/// A read error may pass. So the packs whose records were left out for one are kept, and scanned again the next time.
fn catch_up(index: &Index, packs: &Packs, checkpoint: Position) -> Result<()> {
    let end = packs.end();
    let (mut lists, mut gaps) = (Vec::<(BlobId, Location)>::new(), Vec::new());
    let (mut unread, mut is_scanning_again) = (BTreeSet::new(), false);
    for pack in packs.list().into_iter().filter(|&pack| pack >= checkpoint.pack || packs.is_unread(pack)) {
        let beginning = Position { pack, offset: 0 };
        let from = if packs.is_unread(pack) { beginning } else { beginning.max(checkpoint) };
        is_scanning_again |= packs.is_unread(pack);
        let Scanned { records, gaps: unsound, is_whole } = packs.scan(from)?;
        let (stand_ins, records): (Vec<_>, Vec<_>) =
            records.into_iter().partition(|(_, blob)| blob.is_stand_in());
        gaps.extend(stand_ins.into_iter().map(|(location, _)| location));
        let records = Vec::from_iter(records.into_iter().map(|(location, blob)| (blob.id, location)));
        if !is_whole {
            tracing::warn!(pack = pack.0, "part of a pack cannot be read; check the disk or bucket");
            unread.insert(pack);
        }
        gaps.extend(unsound.into_iter().map(|gap| Location {
            at: Position { pack, offset: gap.start },
            bytes: (gap.end - gap.start).min(record::MAX_BYTES),
            level: 0,
        }));
        let (chunks, more): (Vec<_>, Vec<_>) = records.into_iter().partition(|(_, at)| at.level == 0);
        index.insert(&chunks, None)?;
        lists.extend(more);
    }
    let children = |location| -> Result<Option<Vec<BlobId>>> {
        let Some(Ok(Node::List(list))) = packs.read(location)?.map(|blob| blob.open()) else {
            return Ok(None);
        };
        Ok(Some(
            list.children().iter().map(|child| child.id).filter(|&id| list::zeros(id).is_none()).collect(),
        ))
    };
    // Before the lists, which may have a better record of the same blob.
    for gap in gaps {
        if let Some((id, level)) = packs.claim_at(gap)?
            && index.get(id)?.is_none()
        {
            index.add_remnant(id, Location { level, ..gap })?;
        }
    }
    // Compaction moves records, so the order of the packs does not put children first.
    lists.sort_by_key(|(_, location)| location.level);
    for (id, location) in lists {
        let Some(children) = children(location)? else {
            unread.insert(location.at.pack);
            continue;
        };
        let mut whole = true;
        for child in children {
            whole &= index.get(child)?.is_some();
        }
        if whole {
            index.insert(&[(id, location)], None)?;
        } else {
            index.add_remnant(id, location)?;
            if !unread.is_empty() {
                unread.insert(location.at.pack);
            }
        }
    }
    packs.set_unread(unread, || {
        index.insert(&[], Some(end))?;
        if is_scanning_again {
            index.persist()?;
        }
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};

    use super::*;
    use crate::{Effort, Options, Store};

    #[test]
    fn a_sweep_works_again_after_a_write_to_the_index_has_failed() {
        let disk = tempfile::tempdir().unwrap();
        if let Err(error) = mount("none", disk.path(), "tmpfs", MountFlags::empty(), c"size=16m") {
            assert!(std::env::var_os("CI").is_none(), "this test needs root, to mount a tmpfs: {error}");
            let _ = writeln!(io::stderr(), "SKIPPED the index on a full disk: needs root");
            return;
        }
        let outcome = std::panic::catch_unwind(|| {
            let options = Options { reserve_bytes: Some(0), ..Options::default() };
            let store = Store::open(&disk.path().join("content"), options).unwrap();
            drop(store.save(b"hull").unwrap());
            store.sync_index().unwrap();

            let mut filler = tempfile::tempfile_in(disk.path()).unwrap();
            while filler.write_all(&[1; 1 << 16]).is_ok() {}
            let ids = || (0..1000).map(|number: u32| BlobId(blake3::hash(&number.to_le_bytes()).into()));
            while store.0.index.as_of(0, |index| index.remove(ids())).is_ok() {}
            drop(filler);
            assert_eq!(store.sweep(Effort::Thorough, |_| Ok(())).unwrap().blobs, 1);
        });
        unmount(disk.path(), UnmountFlags::DETACH).unwrap();
        outcome.unwrap();
    }
}
