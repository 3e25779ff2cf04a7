//! One fjall database, in a numbered directory.
//!
//! Starting afresh makes a new one rather than deleting 30 million rows, and lets readers finish
//! on the old.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use fjall::config::{CompressionPolicy, PartitioningPolicy};
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions};

use crate::{OpenError, marker};

/// Holds data blocks, and the indexes and filters of all but the top levels.
const CACHE_BYTES: u64 = 512 << 20;

/// Up to four more wait to be flushed. It also bounds what a restart replays from the journal.
const MEMTABLE_BYTES: u64 = 32 << 20;

/// One flushes, and the others compact.
const WORKER_THREADS: usize = 3;

/// A store whose tables are no larger than this is read through when it opens.
const VERIFY_AT_OPEN_BYTES: u64 = 32 << 20;

/// All tables share one keyspace, so that they reach the disk together and one journal serves.
const KEYSPACE: &str = "rows";

pub(crate) struct Generation {
    pub number: u64,
    pub rows: Keyspace,
    pub database: Database,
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
        let number = numbers(dir).max().map_or(1, |last| last + 1);
        Self::attach(dir, number, false).map_err(|error| {
            let _ = fs::remove_dir_all(dir.join(number.to_string()));
            io::Error::other(error)
        })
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
        let database =
            Database::builder(&path).cache_size(CACHE_BYTES).worker_threads(WORKER_THREADS).open()?;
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
        Ok(Self { number, rows, database, home })
    }

    /// Has the files removed once the last reader is done.
    pub fn retire(&self) {
        self.home.retired.store(true, Ordering::Relaxed);
    }

    /// Ends the process: a node that cannot read or write its rows must not answer.
    pub fn stop(&self, error: fjall::Error) -> ! {
        let error = explain(&self.home.dir, error);
        let next = match &error {
            OpenError::Damaged { reason, .. } => {
                if !self.home.retired.load(Ordering::Relaxed) {
                    marker::write_damaged(&self.home.dir, reason);
                }
                "Start the node again, and it will fetch a good copy from the other nodes of its site"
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
        (fjall::Error::Poisoned, _) => {
            OpenError::Io(dir, io::Error::other("a write in the background failed"))
        }
        (_, Some(cause)) => OpenError::Io(dir, io::Error::new(cause.kind(), cause.to_string())),
        (_, None) => OpenError::Damaged { dir, reason: format!("{error:?}") },
    }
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
