//! The index from a blob's name to its record.
//!
//! An entry is written only after its record is durable, together with a *checkpoint*: the position
//! before which every record has been indexed. So the index needs no flush of its own. A crash can
//! only cut it back to an earlier checkpoint, and the packs say what came after.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use fjall::config::{CompressionPolicy, PartitioningPolicy};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use hawser_lsm::Undertaker;
use hawser_model::codec;
use serde::de::DeserializeOwned;

use crate::BlobId;
use crate::record::{Location, Position};

/// Shorter than any blob's name.
const CHECKPOINT_KEY: &[u8] = b"checkpoint";
/// Before the name of a [remnant](crate::remnants).
const REMNANT_PREFIX: &[u8] = b"remnant of";
const CACHE_BYTES: u64 = 32 << 20;
const MEMTABLE_BYTES: u64 = 8 << 20;
const JOURNAL_BYTES: u64 = 64 << 20;

pub struct Index {
    _undertaker: Undertaker,
    blobs: Keyspace,
    database: Database,
    has_remnants: AtomicBool,
}

impl Index {
    pub fn open(dir: &Path) -> fjall::Result<Self> {
        hawser_lsm::check_before_opening(dir)?;
        let builder = Database::builder(dir).cache_size(CACHE_BYTES).max_journaling_size(JOURNAL_BYTES);
        let database = builder.worker_threads(2).open()?;
        hawser_reserve::Runway::prepare(dir)?;
        // Names are random, so every lookup is in another part of the index. A table's whole filter is too
        // large for the cache, and would be read again each time.
        let in_parts = || PartitioningPolicy::new([false, true]);
        let options = || {
            KeyspaceCreateOptions::default()
                .max_memtable_size(MEMTABLE_BYTES)
                .filter_block_partitioning_policy(in_parts())
                .index_block_partitioning_policy(in_parts())
                // Nor is there anything to compress.
                .data_block_compression_policy(CompressionPolicy::disabled())
        };
        let blobs = database.keyspace("blobs", options)?;
        let has_remnants = blobs.prefix(REMNANT_PREFIX).next().is_some().into();
        Ok(Self { _undertaker: Undertaker::start(&blobs)?, blobs, database, has_remnants })
    }

    /// Reads from the disk what the next opening of the index in `dir` would trust.
    pub fn check_files(&self, dir: &Path) -> fjall::Result<()> {
        match hawser_lsm::check_in_use(dir, &self.database, &self.blobs) {
            Err(damage) if damage.kind() == std::io::ErrorKind::InvalidData => Err(damage.into()),
            // Any other error says nothing about them, and must not cost a rebuild.
            _ => Ok(()),
        }
    }

    pub fn get(&self, id: BlobId) -> fjall::Result<Option<Location>> {
        self.blobs.get(id.0)?.map(|value| decode(&value)).transpose()
    }

    /// Up to two of the names with this [prefix](BlobId::prefix).
    pub fn with_prefix(&self, prefix: u64) -> fjall::Result<Vec<BlobId>> {
        let keys = self.blobs.prefix(prefix.to_le_bytes()).take(2).map(|entry| entry.key());
        keys.filter_map(|key| key.map(|key| key[..].try_into().ok().map(BlobId)).transpose()).collect()
    }

    /// At least the number of entries.
    pub fn rough_len(&self) -> usize {
        self.blobs.approximate_len()
    }

    pub fn checkpoint(&self) -> fjall::Result<Position> {
        self.blobs.get(CHECKPOINT_KEY)?.map_or(Ok(Position::default()), |value| decode(&value))
    }

    /// Adds `entries`, and moves the checkpoint if given one, atomically.
    pub fn insert(&self, entries: &[(BlobId, Location)], checkpoint: Option<Position>) -> fjall::Result<()> {
        let mut batch = self.database.batch();
        for (id, location) in entries {
            batch.insert(&self.blobs, id.0, codec::encode(location));
        }
        if let Some(checkpoint) = checkpoint {
            batch.insert(&self.blobs, CHECKPOINT_KEY, codec::encode(&checkpoint));
        }
        batch.commit()
    }

    pub fn remove(&self, ids: impl IntoIterator<Item = BlobId>) -> fjall::Result<()> {
        let mut batch = self.database.batch();
        ids.into_iter().for_each(|id| batch.remove(&self.blobs, id.0));
        batch.commit()
    }

    pub fn has_remnants(&self) -> bool {
        self.has_remnants.load(Ordering::Relaxed)
    }

    pub fn remnant(&self, id: BlobId) -> fjall::Result<Option<Location>> {
        self.blobs.get(remnant_key(id))?.map(|value| decode(&value)).transpose()
    }

    pub fn remnants(&self) -> fjall::Result<Vec<(BlobId, Location)>> {
        let mut remnants = Vec::new();
        for entry in self.blobs.prefix(REMNANT_PREFIX) {
            let (key, value) = entry.into_inner()?;
            if let Ok(id) = key[REMNANT_PREFIX.len()..].try_into() {
                remnants.push((BlobId(id), decode(&value)?));
            }
        }
        Ok(remnants)
    }

    pub fn add_remnant(&self, id: BlobId, location: Location) -> fjall::Result<()> {
        self.has_remnants.store(true, Ordering::Relaxed);
        self.blobs.insert(remnant_key(id), codec::encode(&location))
    }

    /// Adds entries for both, atomically. Only those that are `lost` are remnants afterwards.
    pub fn salvage(&self, lists: &[(BlobId, Location)], lost: &[(BlobId, Location)]) -> fjall::Result<()> {
        let mut batch = self.database.batch();
        for (id, location) in lists.iter().chain(lost) {
            batch.insert(&self.blobs, id.0, codec::encode(location));
        }
        lists.iter().for_each(|(id, _)| batch.remove(&self.blobs, remnant_key(*id)));
        lost.iter().for_each(|(id, at)| batch.insert(&self.blobs, remnant_key(*id), codec::encode(at)));
        batch.commit()
    }

    pub fn forget_remnants(&self, ids: &[BlobId]) -> fjall::Result<()> {
        let mut batch = self.database.batch();
        ids.iter().for_each(|id| batch.remove(&self.blobs, remnant_key(*id)));
        batch.commit()?;
        self.has_remnants.store(self.blobs.prefix(REMNANT_PREFIX).next().is_some(), Ordering::Relaxed);
        Ok(())
    }

    /// Makes the index durable, as it must be before a pack that it used to point to is deleted.
    pub fn persist(&self) -> fjall::Result<()> {
        self.database.persist(PersistMode::SyncData)
    }

    /// Up to `limit` entries, in order, that come after `after` and begin with one of `first_bytes`.
    pub fn page(
        &self,
        first_bytes: &RangeInclusive<u8>,
        after: Option<BlobId>,
        limit: usize,
    ) -> fjall::Result<Vec<(BlobId, Location)>> {
        let from = after.map_or(vec![*first_bytes.start()], |id| [&id.0[..], &[0]].concat());
        let (to, mut page) = ([&[*first_bytes.end()][..], &[u8::MAX; 32]].concat(), Vec::new());
        for entry in self.blobs.range(from..to) {
            let (key, value) = entry.into_inner()?;
            if let Ok(id) = key[..].try_into() {
                page.push((BlobId(id), decode(&value)?));
            }
            if page.len() == limit {
                break;
            }
        }
        Ok(page)
    }
}

fn remnant_key(id: BlobId) -> Vec<u8> {
    [REMNANT_PREFIX, &id.0].concat()
}

fn decode<T: DeserializeOwned>(value: &[u8]) -> fjall::Result<T> {
    codec::decode(value).map_err(|error| std::io::Error::other(error).into())
}
