//! One fjall database, in a numbered directory.
//!
//! Starting afresh makes a new one rather than deleting 30 million rows, and lets readers finish
//! on the old.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use fjall::config::{CompressionPolicy, PartitioningPolicy};
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use hawser_lsm::Undertaker;
use hawser_reserve::{Ballast, Runway};

use crate::filter::Filter;
use crate::hot::Hot;
use crate::{OpenError, marker};

/// Holds data blocks, and the indexes and filters of all but the top levels.
const CACHE_BYTES: u64 = 512 << 20;

/// Up to four more wait to be flushed. It also bounds what a restart replays from the journal.
const MEMTABLE_BYTES: u64 = 32 << 20;

/// One flushes, and the others compact.
const WORKER_THREADS: usize = 3;

/// A store whose tables are no larger than this is read through when it opens.
const VERIFY_AT_OPEN_BYTES: u64 = 32 << 20;

/// A flush or a compaction that has filled the disk fails at its next write. This is how long that is awaited.
const WORKER_PATIENCE: Duration = Duration::from_secs(1);

/// All tables share one keyspace, so that they reach the disk together and one journal serves.
const KEYSPACE: &str = "rows";

pub(crate) struct Generation {
    pub number: u64,
    _undertaker: Undertaker,
    pub rows: Keyspace,
    pub database: Database,
    pub hot: Hot,
    pub filter: Filter,
    /// Declared last, so that the database has closed when it is dropped.
    home: Home,
}

struct Home {
    dir: PathBuf,
    path: PathBuf,
    retired: AtomicBool,
}

impl Generation {
    /// Makes an empty generation, under a number that is not in use.
    pub fn create(dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        Self::next(dir, |number| Self::attach(dir, number, false).map_err(io::Error::other))
    }

    /// Makes a generation with the same rows as this one, which has failed a write.
    ///
    /// Fjall works again only once reopened, and cannot be while anyone reads it. So this opens a copy,
    /// which shares the tables and costs little more than the journal.
    pub fn successor(&self) -> io::Result<Self> {
        let Home { dir, path, .. } = &self.home;
        Self::next(dir, |number| {
            copy_files(path, &dir.join(number.to_string()))?;
            Self::attach(dir, number, true).map_err(io::Error::other)
        })
    }

    fn next(dir: &Path, make: impl FnOnce(u64) -> io::Result<Self>) -> io::Result<Self> {
        let number = numbers(dir).max().map_or(1, |last| last + 1);
        make(number).inspect_err(|_| remove(&dir.join(number.to_string())))
    }

    /// Opens a generation that must exist.
    pub fn open(dir: &Path, number: u64) -> Result<Self, OpenError> {
        // Without these, fjall would start afresh, or number new rows as older than those it has.
        let files = fs::read_dir(dir.join(number.to_string())).into_iter().flatten();
        let names: Vec<_> = files.filter_map(|file| file.ok()?.file_name().into_string().ok()).collect();
        if !["version", ".jnl"].iter().all(|ending| names.iter().any(|name| name.ends_with(ending))) {
            let reason = format!("the version file or the journal is missing from `{number}`");
            return Err(OpenError::Damaged { dir: dir.to_owned(), reason });
        }
        let generation = Self::attach(dir, number, true).map_err(|error| explain(dir, error))?;
        if generation.rows.disk_space() <= VERIFY_AT_OPEN_BYTES {
            generation.rows.len().map_err(|error| explain(dir, error))?;
        }
        Ok(generation)
    }

    fn attach(dir: &Path, number: u64, must_exist: bool) -> fjall::Result<Self> {
        let path = dir.join(number.to_string());
        hawser_lsm::check_before_opening(&path)?;
        let database =
            Database::builder(&path).cache_size(CACHE_BYTES).worker_threads(WORKER_THREADS).open()?;
        Runway::prepare(&path)?;
        if must_exist && !database.keyspace_exists(KEYSPACE) {
            return Err(fjall::Error::Unrecoverable);
        }
        let rows = database.keyspace(KEYSPACE, || {
            // Below the top level, indexes and filters are cached in small parts: memory then
            // follows what is read, not the size of the tree.
            let in_parts = || PartitioningPolicy::new([false, true]);
            KeyspaceCreateOptions::default()
                .max_memtable_size(MEMTABLE_BYTES)
                .index_block_partitioning_policy(in_parts())
                .filter_block_partitioning_policy(in_parts())
                .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
        })?;
        let home = Home { dir: dir.to_owned(), path, retired: AtomicBool::new(false) };
        let (hot, filter) = (Hot::new(), Filter::new());
        Ok(Self { number, _undertaker: Undertaker::start(&rows)?, rows, database, hot, filter, home })
    }

    /// Sets room aside for a write of `bytes`, unless the database has stopped, and so will write nothing.
    pub fn claim_room(&self, bytes: u64, ballast: &Ballast) -> io::Result<()> {
        let deadline = Instant::now() + WORKER_PATIENCE;
        loop {
            match Runway::of(self.path())?.claim(bytes, ballast) {
                Err(error) if hawser_reserve::is_full(&error) && self.has_stopped() => return Ok(()),
                Err(error) if hawser_reserve::is_full(&error) && Instant::now() < deadline => {
                    thread::sleep(WORKER_PATIENCE / 50);
                }
                claimed => return claimed,
            }
        }
    }

    /// Fjall tells that only by refusing a call. This one does nothing else, since each write empties its buffer.
    fn has_stopped(&self) -> bool {
        matches!(self.database.persist(PersistMode::Buffer), Err(fjall::Error::Poisoned))
    }

    /// Atomically puts and deletes rows.
    pub fn write(&self, rows: &[(Vec<u8>, Option<Vec<u8>>)]) -> fjall::Result<()> {
        let mut batch = self.database.batch();
        for (key, value) in rows {
            self.filter.add(key);
            match value {
                Some(value) => batch.insert(&self.rows, &key[..], &value[..]),
                None => batch.remove(&self.rows, &key[..]),
            }
        }
        batch.commit()
    }

    pub fn path(&self) -> &Path {
        &self.home.path
    }

    /// The disk space that a copy of the journals would take.
    pub fn journal_bytes(&self) -> io::Result<u64> {
        let files = fs::read_dir(&self.home.path)?.map(|entry| entry?.metadata());
        let bytes = files.map(|file| file.map(|file| if file.is_file() { file.blocks() * 512 } else { 0 }));
        Ok(bytes.sum::<io::Result<u64>>()?.saturating_sub(Runway::of(self.path())?.bytes()?))
    }

    /// Has the files removed once the last reader is done.
    pub fn retire(&self) {
        self.home.retired.store(true, Ordering::Relaxed);
    }

    /// The store's directory.
    pub fn dir(&self) -> &Path {
        &self.home.dir
    }

    /// Makes the next open fail, unless another generation has taken over.
    pub fn condemn(&self, reason: &str) {
        if !self.home.retired.load(Ordering::Relaxed) {
            marker::write_damaged(&self.home.dir, reason);
        }
    }

    /// Ends the process: a node that cannot read its rows must not answer.
    pub fn stop(&self, error: fjall::Error) -> ! {
        let error = explain(&self.home.dir, error);
        let next = match &error {
            OpenError::Damaged { reason, .. } => {
                self.condemn(reason);
                "Start the node again. It will fetch a good copy from the other nodes of its site, or without any, check its own"
            }
            _ => "Check the disk and its free space, then start the node again",
        };
        eprintln!("hawser: stopping: {error}. {next}.");
        std::process::exit(1)
    }
}

impl Drop for Home {
    fn drop(&mut self) {
        if *self.retired.get_mut() {
            remove(&self.path);
        }
    }
}

/// Tells a fault of the surroundings from a fault in what is stored.
pub(crate) fn explain(dir: &Path, error: fjall::Error) -> OpenError {
    use io::ErrorKind::{InvalidData, InvalidInput, NotFound, Other, UnexpectedEof};

    let dir = dir.to_owned();
    let cause = std::iter::successors(Some::<&dyn std::error::Error>(&error), |error| error.source())
        .find_map(|error| error.downcast_ref::<io::Error>())
        .filter(|cause| {
            !matches!(cause.kind(), InvalidData | InvalidInput | NotFound | Other | UnexpectedEof)
        });
    match (&error, cause) {
        (fjall::Error::Locked, _) => OpenError::InUse(dir),
        (_, Some(cause)) => OpenError::Io(dir, io::Error::new(cause.kind(), cause.to_string())),
        (_, None) => OpenError::Damaged { dir, reason: format!("{error:?}") },
    }
}

/// Syncs through handles of its own. The kernel reports a failure to fjall's handle too.
pub(crate) fn sync_journals(generation: &Path) -> io::Result<()> {
    for entry in fs::read_dir(generation)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "jnl") {
            match File::open(path) {
                // Its rows are in a table by now.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                journal => journal?.sync_data()?,
            }
        }
    }
    Ok(())
}

/// Compaction may go on meanwhile, so journals are copied before the lists of tables that make them
/// needless, and those before the tables. A table that has gone by then fails the copy or its opening.
fn copy_files(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    let mut entries = fs::read_dir(from)?.collect::<io::Result<Vec<_>>>()?;
    entries.sort_by_key(|entry| (entry.path().is_dir(), entry.file_name()));
    for entry in entries {
        let (source, copy) = (entry.path(), to.join(entry.file_name()));
        if source.is_dir() {
            copy_files(&source, &copy)?;
        } else if crate::is_final(&source) {
            fs::hard_link(source, copy)?;
        } else {
            copy_sparsely(&source, &copy)?;
        }
    }
    File::open(to)?.sync_all()
}

/// A journal is mostly a hole, which a disk that has just been full has no room to fill.
fn copy_sparsely(from: &Path, to: &Path) -> io::Result<()> {
    let (source, copy) = (File::open(from)?, File::create(to)?);
    let (mut block, mut offset) = (vec![0; 64 << 10], 0);
    while let length @ 1.. = source.read_at(&mut block, offset)? {
        if block[..length].iter().any(|&byte| byte != 0) {
            copy.write_all_at(&block[..length], offset)?;
        }
        offset += length as u64;
    }
    copy.set_len(offset)?;
    copy.sync_all()
}

/// Removes what a crash or a repair left behind.
pub(crate) fn remove_all_but(dir: &Path, keep: u64) {
    numbers(dir).filter(|&number| number != keep).for_each(|number| remove(&dir.join(number.to_string())));
}

fn numbers(dir: &Path) -> impl Iterator<Item = u64> {
    let entries = fs::read_dir(dir).into_iter().flatten();
    entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
}

fn remove(path: &Path) {
    if let Err(error) = fs::remove_dir_all(path) {
        tracing::warn!(path = %path.display(), %error, "cannot remove metadata that is no longer used");
    }
}
