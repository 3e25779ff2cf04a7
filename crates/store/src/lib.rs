//! A site's metadata on one node's disk: the tree's storage interface on fjall, an LSM store.
//!
//! One thread owns the [`Store`] and commits batches; everyone else reads a [`Snapshot`]. A commit
//! is atomic but not synced, because the site log is the write-ahead log: after a crash the store
//! holds some prefix of its commits, and the *notes* written with each batch say which.
//!
//! Reads have no errors. A node that meets damage marks the directory and stops, and the next
//! [`Store::open`] reports it, so that the rows are fetched again from a neighbour. Without one, [`Store::acquit`] looks again.

mod check;
mod filter;
mod generation;
mod hot;
mod marker;
mod readers;
mod snapshot;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use bytes::Bytes;
use fjall::PersistMode;
use hawser_reserve::Ballast;
use hawser_tree::storage::Changes;

use generation::Generation;
pub use readers::{reader_count, replace_readers};
pub use snapshot::{Export, Row, Snapshot, pack, unpack};
use snapshot::{Resident, Writes};

/// Every key starts with its table's number. Notes take one that no table has, after them all.
const NOTES: u8 = u8::MAX;

/// Recovering from a failed write is not tried unless it would leave this much room.
const MIN_FREE_BYTES: u64 = 1 << 20;

/// More than the journal takes for a row, beside its key and value.
const JOURNAL_BYTES_PER_ROW: usize = 64;

/// If a write fails with this much room, the cause may be damage that a compaction has met.
const AMPLE_FREE_BYTES: u64 = 256 << 20;

/// A commit of this many rows is written on another thread, while the next is worked out.
const WRITE_BEHIND_ROWS: usize = 1_000;

/// The most bytes of rows that wait in memory for room on the disk. Each commit copies them.
const MOST_BYTES_BEHIND: usize = 32 << 20;

/// Beyond this, large changes are refused. The rest of the room is for those that had been admitted before.
const FAR_BEHIND_BYTES: usize = 2 << 20;

/// Why a store cannot be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// A checksum is wrong, or a file is missing.
    #[error("the metadata in {dir} is damaged: {reason}")]
    Damaged {
        /// The store's directory.
        dir: PathBuf,
        /// What was found.
        reason: String,
    },
    /// Written by another version of Hawser.
    #[error(
        "the metadata in {dir} has format {found}, which this program cannot read; run the version that wrote it"
    )]
    Format {
        /// The store's directory.
        dir: PathBuf,
        /// The format on disk.
        found: u8,
    },
    /// Another process has it open.
    #[error("the metadata in {0} is in use by another process; stop that one first")]
    InUse(PathBuf),
    /// The disk or its permissions are at fault, rather than what is stored.
    #[error("cannot use the metadata in {0}: {1}")]
    Io(PathBuf, io::Error),
}

/// The writing end of a store.
pub struct Store {
    dir: PathBuf,
    /// Snapshots are only ever taken here, between commits, and then shared.
    latest: Snapshot,
    /// The room that there was when a write failed, until the store has recovered.
    failed_with_free_bytes: Option<u64>,
    /// The last commit, if it was left to another thread.
    writing: Option<JoinHandle<fjall::Result<()>>>,
    /// That commit, until it is known to have been written. Readers have seen it, so a recovery must keep it.
    unwritten: Writes,
    /// A flush or a compaction has failed, so commits gather in `unwritten` until there is room to recover.
    is_behind: bool,
    ballast: Ballast,
}

impl Store {
    /// Opens the store in `dir`, which is empty if there is none.
    pub fn open(dir: &Path) -> Result<Self, OpenError> {
        match marker::read_damaged(dir)? {
            Some(reason) => Err(OpenError::Damaged { dir: dir.to_owned(), reason }),
            None => Self::open_current(dir),
        }
    }

    fn open_current(dir: &Path) -> Result<Self, OpenError> {
        let Some(number) = marker::read_current(dir)? else {
            return Ok(Self::blank(dir));
        };
        let generation = Arc::new(Generation::open(dir, number)?);
        let resident = Resident::load(&generation).map_err(|error| generation::explain(dir, error))?;
        generation::remove_all_but(dir, number);
        let mut store = Self::blank(dir);
        store.latest = Snapshot::take(generation, resident);
        Ok(store)
    }

    /// An empty store. What is in `dir` stays untouched until the first write replaces it.
    pub fn blank(dir: &Path) -> Self {
        let (latest, failed_with_free_bytes, writing, unwritten, is_behind, ballast) = Default::default();
        Self { dir: dir.to_owned(), latest, failed_with_free_bytes, writing, unwritten, is_behind, ballast }
    }

    /// Whether it is [blank](Self::blank) still.
    pub fn is_blank(&self) -> bool {
        self.latest.parts().is_none()
    }

    /// Has it release `ballast` rather than refuse a commit for lack of space.
    pub fn with_ballast(mut self, ballast: Ballast) -> Self {
        self.ballast = ballast;
        self
    }

    /// The rows as of the last commit.
    pub fn snapshot(&self) -> &Snapshot {
        &self.latest
    }

    /// The notes as of the last commit.
    pub fn notes(&self) -> BTreeMap<u64, Bytes> {
        let number = |key: Vec<u8>| u64::from_be_bytes(key.try_into().expect("a note's key is a number"));
        self.latest.scan_disk(NOTES, &[], &[]).map(|(key, note)| (number(key), note.into())).collect()
    }

    /// Atomically makes `changes`, and writes `notes`; `None` deletes one.
    ///
    /// After any error, which is as a rule a full disk, call [`Self::recover`]. The error of a large commit
    /// may be returned by the next call instead; recovering then writes that commit again.
    pub fn commit(&mut self, changes: Changes, notes: &[(u64, Option<Bytes>)]) -> io::Result<()> {
        let rows =
            changes.into_keyed().map(|(table, key, value)| (full_key(table as u8, key.as_ref()), value));
        let notes = notes.iter().map(|(number, note)| {
            (full_key(NOTES, &number.to_be_bytes()), note.as_deref().map(<[u8]>::to_vec))
        });
        self.write(rows.chain(notes).collect())
    }

    /// Adds one piece of another store's [`Snapshot::export`].
    pub fn import(&mut self, piece: &[u8]) -> io::Result<()> {
        self.write(snapshot::unpack(piece)?.into_iter().map(|(key, value)| (key, Some(value))).collect())
    }

    /// False while commits wait in memory for room on the disk. They go on for as long as nobody needs a sync.
    pub fn can_sync(&mut self) -> bool {
        !self.is_behind || self.recover().is_ok()
    }

    /// Makes every commit so far durable.
    pub fn sync(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.is_behind) {
            self.recover()?;
        }
        self.finish_writing()?;
        let Some((generation, _)) = self.latest.parts() else { return Ok(()) };
        generation.database.persist(PersistMode::SyncAll).map_err(|error| self.fail(error))
    }

    /// Work that syncs the commits that have been written, while others go on. It promises nothing.
    ///
    /// Fjall's own sync, which it also makes before each flush, shuts out all writes while it lasts. This
    /// leaves that little to do.
    pub fn checkpoint(&self) -> impl FnOnce() -> io::Result<()> + use<> {
        let path = self.latest.parts().map(|(generation, _)| generation.path().to_owned());
        move || path.map_or(Ok(()), |path| generation::sync_journals(&path))
    }

    /// Makes the store writable again after an error, or fails if it is too soon. Snapshots go on
    /// working throughout. The commit that failed may or may not have been made: the notes say which.
    pub fn recover(&mut self) -> io::Result<()> {
        let (Some(free_bytes), Some((old, _))) = (self.failed_with_free_bytes, self.latest.parts()) else {
            return Ok(());
        };
        // Room for a copy of the journals, and as much again for the tables that they become.
        self.require_room(2 * old.journal_bytes()?)?;
        let generation = old.successor()?;
        generation.write(&self.unwritten).map_err(io::Error::other).inspect_err(|_| generation.retire())?;
        if free_bytes >= AMPLE_FREE_BYTES {
            generation.rows.len().unwrap_or_else(|error| generation.stop(error));
        }
        let resident = Resident::load(&generation).unwrap_or_else(|error| generation.stop(error));
        self.switch_to(generation, resident)
    }

    /// Atomically and durably removes all rows and notes. Older snapshots keep reading the old ones.
    pub fn clear(&mut self) -> io::Result<()> {
        _ = self.finish_writing();
        self.switch_to(Generation::create(&self.dir)?, Resident::default())
    }

    fn switch_to(&mut self, generation: Generation, resident: Resident) -> io::Result<()> {
        marker::write_current(&self.dir, generation.number)?;
        match self.latest.parts() {
            Some((old, _)) => old.retire(),
            None => generation::remove_all_but(&self.dir, generation.number),
        }
        self.latest = Snapshot::take(Arc::new(generation), resident);
        (self.failed_with_free_bytes, self.unwritten, self.is_behind) = Default::default();
        Ok(())
    }

    fn fail(&mut self, error: fjall::Error) -> io::Error {
        self.failed_with_free_bytes.get_or_insert(free_bytes(&self.dir).unwrap_or(0));
        io::Error::other(format!("cannot write the metadata in {}: {error:?}", self.dir.display()))
    }

    fn require_room(&self, bytes: u64) -> io::Result<()> {
        loop {
            match (MIN_FREE_BYTES + bytes).saturating_sub(free_bytes(&self.dir)?) {
                0 => return Ok(()),
                lacking if lacking <= self.ballast.bytes() => self.ballast.release()?,
                _ => return Err(io::ErrorKind::StorageFull.into()),
            }
        }
    }

    fn write(&mut self, mut rows: Vec<(Vec<u8>, Option<Vec<u8>>)>) -> io::Result<()> {
        if self.is_blank() {
            self.clear()?;
        }
        if self.is_behind {
            match self.recover() {
                Err(error)
                    if hawser_reserve::is_full(&error)
                        && size_of_rows(&self.unwritten) < MOST_BYTES_BEHIND => {}
                recovered => recovered?,
            }
        }
        let bytes = (size_of_rows(&rows) + (rows.len() + 1) * JOURNAL_BYTES_PER_ROW) as u64;
        let has_room = free_bytes(&self.dir)? >= AMPLE_FREE_BYTES + bytes;

        let (generation, resident) = self.latest.parts().expect("made above");
        let (generation, mut resident) = (generation.clone(), resident.clone());
        rows.retain(|(key, value)| resident.apply(key, value.as_deref()));
        self.finish_writing()?;
        if !has_room && !self.is_behind {
            // Recovering from a failed write is slow, and needs room of its own.
            generation.claim_room(bytes, &self.ballast)?;
        }
        generation.hot.announce(&rows);
        if rows.len() >= WRITE_BEHIND_ROWS && has_room && self.failed_with_free_bytes.is_none() {
            rows.sort_by(|(a, _), (b, _)| a.cmp(b));
            let unwritten = Writes::from(rows);
            let latest = Snapshot::take_ahead(generation.clone(), resident.clone(), unwritten.clone());
            let (handed, writer) = (unwritten.clone(), generation.clone());
            if let Ok(writing) = thread::Builder::new().spawn(move || writer.write(&handed)) {
                (self.writing, self.latest, self.unwritten) = (Some(writing), latest, unwritten);
                return Ok(());
            }
            rows = unwritten.to_vec();
        }
        match generation.write(&rows) {
            Ok(()) => self.latest = Snapshot::take(generation, resident),
            // The database had stopped before, so nothing of this commit is in its journal.
            Err(error @ fjall::Error::Poisoned)
                if self.is_behind || self.failed_with_free_bytes.is_none() =>
            {
                let error = self.fail(error);
                if !std::mem::replace(&mut self.is_behind, true) {
                    tracing::warn!(
                        "{error}; changes are kept in memory, and in the site log, until there is room"
                    );
                }
                let mut all = BTreeMap::from_iter(self.unwritten.iter().cloned());
                all.extend(rows);
                self.unwritten = all.into_iter().collect();
                self.latest = Snapshot::take_ahead(generation, resident, self.unwritten.clone());
            }
            Err(error) => {
                generation.hot.clear();
                return Err(self.fail(error));
            }
        }
        Ok(())
    }

    fn finish_writing(&mut self) -> io::Result<()> {
        let Some(writing) = self.writing.take() else { return Ok(()) };
        writing.join().expect("writing does not panic").map_err(|error| self.fail(error))?;
        self.unwritten = Writes::default();
        Ok(())
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        _ = self.finish_writing();
    }
}

fn size_of_rows(rows: &[(Vec<u8>, Option<Vec<u8>>)]) -> usize {
    rows.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len)).sum()
}

fn free_bytes(dir: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(dir)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

fn full_key(table: u8, key: &[u8]) -> Vec<u8> {
    [&[table], key].concat()
}

/// Whether a file of a closed store will never be written again, so that a copy of the store may share it.
pub fn is_final(path: &Path) -> bool {
    path.parent().is_some_and(|dir| dir.ends_with("tables"))
}
