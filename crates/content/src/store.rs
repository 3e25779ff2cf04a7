//! The store, at the level of blobs.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Instant;

use hawser_model::Content;
use hawser_reserve::Ballast;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::assembled::Assembled;
use crate::blob::Node;
use crate::flush::Flusher;
use crate::inflow::Turns;
use crate::list::{self, Child};
use crate::offload::Stays;
use crate::packs::Packs;
use crate::pin::Pins;
use crate::reclaim::turnover::Turnover;
use crate::record::{self, Location, PackId, Position};
use crate::recover::Mended;
use crate::reserve::Reserve;
use crate::{Blob, BlobId, Error, Pin, Purpose, RemoteOptions, Result, Space};

/// The most damaged blobs that are remembered for repair. The rest are found again when read.
const MAX_KNOWN_DAMAGED: usize = 1 << 16;

const PAGE_ENTRIES: usize = 4096;

/// How a store uses memory and disk.
#[derive(Clone, Debug)]
pub struct Options {
    /// The bound on the cache of decompressed blobs.
    pub cache_bytes: u64,
    /// The disk space that saves leave alone. By default a sixteenth, from 32 MiB to 2 GiB.
    pub reserve_bytes: Option<u64>,
}

impl Default for Options {
    fn default() -> Self {
        Self { cache_bytes: 32 << 20, reserve_bytes: None }
    }
}

/// One node's file bytes. Clones share everything.
#[derive(Clone)]
pub struct Store(pub(crate) Arc<Shared>, pub(crate) Option<Arc<Flusher>>, pub(crate) InOutage);

/// What a read does while the bucket that has its blob does not answer.
#[derive(Clone, Copy)]
pub(crate) enum InOutage {
    Waits,
    Fails,
}

pub(crate) struct Shared {
    pub path: PathBuf,
    pub packs: Packs,
    pub index: Mended,
    pub pins: Arc<Mutex<Pins>>,
    pub damaged: Mutex<HashSet<BlobId>>,
    /// Held by the one thread that reclaims.
    pub reclaiming: Mutex<Option<Turnover>>,
    /// Of the packs in which the latest scrub has found what the index says.
    pub scrubbed_lengths: Mutex<HashMap<PackId, u64>>,
    /// How far the packs are durable. Held by the one thread that flushes.
    pub durable: Mutex<Position>,
    pub flush_began: Mutex<Option<Instant>>,
    /// How far they are indexed. Held by the one thread that indexes, and taken before `durable`.
    pub indexed: Mutex<Position>,
    pub reserve: Reserve,
    /// See [`Store::set_aside`].
    pub granted: Ballast,
    pub stays: Stays,
    pub assembled: Assembled,
    pub turns: Turns,
    cache: Cache<BlobId, Node, ByBytes>,
    reserve_bytes: Option<u64>,
    written_bytes: AtomicU64,
    damage_found: AtomicU64,
    has_forgotten_damage: AtomicBool,
    /// Locked against other processes; last, so that it is let go after the index is closed.
    dir: LockedDir,
}

/// Closing it would not be enough to unlock it, while another thread is starting a program that has inherited it.
struct LockedDir(File);

impl Drop for LockedDir {
    fn drop(&mut self) {
        drop(self.0.unlock());
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<BlobId, Node> for ByBytes {
    fn weight(&self, _: &BlobId, node: &Node) -> u64 {
        const OVERHEAD_BYTES: usize = 200;
        let bytes = match node {
            Node::Chunk(bytes) => bytes.len(),
            Node::List(list) => size_of_val(list.children()),
        };
        (OVERHEAD_BYTES + bytes) as u64
    }
}

impl Store {
    /// Opens the store in `dir`, making it if need be, and recovers from any crash.
    pub fn open(dir: &Path, options: Options) -> Result<Self> {
        Self::open_with(dir, options, None)
    }

    /// Like [`Self::open`], for a store that may [move](Self::offload) its packs to a bucket.
    pub fn open_with(dir: &Path, options: Options, remote: Option<RemoteOptions>) -> Result<Self> {
        fs::create_dir_all(dir.join("packs"))?;
        let handle = File::open(dir)?;
        let busy = |_| io::Error::other(format!("{} is in use by another process", dir.display()));
        handle.try_lock().map_err(busy)?;
        handle.sync_all()?;
        File::open(dir.join(".."))?.sync_all()?;
        let reserve = Reserve::open(&dir.join("ballast"))?;
        let space = Space::measure(&handle, reserve.held_bytes(), options.reserve_bytes)?;
        // Starting writes a little in several places, and has to work on a disk that is full.
        reserve.give_way(&space)?;
        let (index, packs) = Mended::open(dir, space.pack_bytes(), reserve.ballast.clone(), remote)?;
        let expected_items = (options.cache_bytes >> 15) as usize;
        let shared = Arc::new(Shared {
            durable: packs.end().into(),
            flush_began: Mutex::default(),
            indexed: packs.end().into(),
            packs,
            index,
            pins: Arc::default(),
            damaged: Mutex::default(),
            reclaiming: Mutex::default(),
            scrubbed_lengths: Mutex::default(),
            path: dir.to_owned(),
            cache: Cache::with_weighter(expected_items, options.cache_bytes, ByBytes),
            reserve_bytes: options.reserve_bytes,
            reserve,
            granted: Ballast::open(&dir.join("ballast/granted"))?,
            stays: Stays::default(),
            assembled: Assembled::default(),
            turns: Turns::default(),
            written_bytes: AtomicU64::new(0),
            damage_found: AtomicU64::new(0),
            has_forgotten_damage: false.into(),
            dir: LockedDir(handle),
        });
        let store = Self(shared.clone(), Some(Flusher::start(shared)?.into()), InOutage::Waits);
        store.recall_salvaged_damage().map(|()| store)
    }

    /// The same store, whose reads fail with [`Error::BucketDown`] where this one's hold their thread.
    pub fn without_waiting(&self) -> Self {
        Self(self.0.clone(), self.1.clone(), InOutage::Fails)
    }

    /// Whether what is stored from now on gets parity, which mends one bad sector in about 64 KiB, and takes up to a sixteenth more room.
    /// It is for a node whose copy may be the only one. Packs that have parity are mended either way.
    pub fn keep_parity(&self, has_parity: bool) {
        self.0.packs.keep_parity(has_parity);
    }

    /// Keeps `content` from being reclaimed. Pin first, then ask whether it is here.
    pub fn pin(&self, content: Content) -> Pin {
        self.pin_blob(content.into())
    }

    /// Whether there is a pin on this very blob.
    pub fn is_pinned(&self, id: BlobId) -> bool {
        self.0.pins.lock().contains(id)
    }

    pub(crate) fn pin_blob(&self, id: BlobId) -> Pin {
        Pin::new(&self.0.pins, id)
    }

    /// Whether all of `content` has been stored here. Some of it may have been damaged since: see [`Self::prove`].
    pub fn holds(&self, content: Content) -> Result<bool> {
        Ok(content == Content::EMPTY || self.has(content.into())?)
    }

    /// Whether the blob is stored, and not known to be damaged.
    pub(crate) fn has(&self, id: BlobId) -> Result<bool> {
        Ok(!self.0.damaged.lock().contains(&id) && (list::zeros(id).is_some() || self.locate(id)?.is_some()))
    }

    /// Whether the blob is stored, damaged or not. It salvages what recovery has found of it.
    pub fn is_stored(&self, id: BlobId) -> Result<bool> {
        Ok(list::zeros(id).is_some() || self.find(id)?.is_some())
    }

    pub(crate) fn locate(&self, id: BlobId) -> Result<Option<Location>> {
        let Shared { packs, index, .. } = &*self.0;
        // In this order, because an entry reaches the index before it leaves the recent ones.
        match packs.recent(id) {
            Some(location) => Ok(Some(location)),
            None => index.read(packs, |index| index.get(id)),
        }
    }

    /// The next entries of the index, among those whose names begin with one of `first_bytes`.
    pub(crate) fn page(
        &self,
        first_bytes: RangeInclusive<u8>,
        after: Option<BlobId>,
    ) -> Result<Vec<(BlobId, Location)>> {
        self.0.index.read(&self.0.packs, |index| index.page(&first_bytes, after, PAGE_ENTRIES))
    }

    /// Visits all those entries, in order. The index may be changed meanwhile.
    pub(crate) fn each_entry(
        &self,
        first_bytes: RangeInclusive<u8>,
        mut visit: impl FnMut((BlobId, Location)) -> Result<()>,
    ) -> Result<()> {
        let mut after = None;
        loop {
            let page = self.page(first_bytes.clone(), after)?;
            after = page.get(PAGE_ENTRIES - 1).map(|&(last, _)| last);
            page.into_iter().try_for_each(&mut visit)?;
            if after.is_none() {
                return Ok(());
            }
        }
    }

    /// The whole name for each of those [prefixes](BlobId::prefix) that exactly one blob here has.
    pub fn complete(&self, prefixes: &HashSet<u64>) -> Result<HashMap<u64, BlobId>> {
        let Shared { packs, index, .. } = &*self.0;
        let mut names = packs.recent_names(|id| prefixes.contains(&id.prefix()));
        for &prefix in prefixes {
            names.extend(index.read(packs, |index| index.with_prefix(prefix))?);
        }
        names.sort_unstable();
        names.dedup();
        let alone = names.chunk_by(|a, b| a.prefix() == b.prefix()).filter(|alike| alike.len() == 1);
        Ok(alone.map(|alike| (alike[0].prefix(), alike[0])).collect())
    }

    /// The blob as it is stored, for another node.
    pub fn get(&self, id: BlobId) -> Result<Blob> {
        self.get_by(id, Self::find)
    }

    fn get_by(&self, id: BlobId, locate: fn(&Self, BlobId) -> Result<Option<Location>>) -> Result<Blob> {
        if let Some(zeros) = list::zeros(id) {
            return Ok(zeros.blob.clone());
        }
        let mut tried = None;
        loop {
            let location = locate(self, id)?.ok_or(Error::Missing(id))?;
            // Compaction may have moved it meanwhile, so a record is damaged only if it stays put.
            if tried.replace(location) == Some(location) {
                return Err(self.note_damage(id));
            }
            if let Some(blob) = self.read_record(location)?.filter(|blob| blob.id == id) {
                return Ok(blob);
            }
        }
    }

    pub(crate) fn read_record(&self, location: Location) -> Result<Option<Blob>> {
        match self.2 {
            InOutage::Waits => Ok(self.0.packs.read(location)?),
            InOutage::Fails => self.0.packs.try_read(location),
        }
    }

    /// The blob, checked against its hash and against the size that its parent gives it.
    pub(crate) fn node(&self, child: Child) -> Result<Node> {
        Self::fitting(child, || self.0.cache.get_or_insert_with(&child.id, || self.load(child.id)))
    }

    /// Like [`Self::node`], but leaves it out of the cache.
    pub(crate) fn node_once(&self, child: Child) -> Result<Node> {
        Self::fitting(child, || self.load(child.id))
    }

    /// A chunk's bytes, checked only against their record's checksum and their size.
    pub(crate) fn chunk_unhashed(&self, child: Child) -> Result<bytes::Bytes> {
        let read = || self.get(child.id)?.plain().map(Node::Chunk);
        match Self::fitting(child, || self.0.cache.get(&child.id).map_or_else(read, Ok))? {
            Node::Chunk(bytes) => Ok(bytes),
            Node::List(_) => Err(Error::Invalid { blob: child.id, reason: "it is not a chunk" }),
        }
    }

    fn fitting(child: Child, load: impl FnOnce() -> Result<Node>) -> Result<Node> {
        let node = list::zeros(child.id).map_or_else(load, |zeros| Ok(zeros.node.clone()))?;
        if node.size() != child.size {
            return Err(Error::Invalid { blob: child.id, reason: "it is not of the size claimed for it" });
        }
        Ok(node)
    }

    /// Reads and checks a blob, past the cache.
    pub(crate) fn load(&self, id: BlobId) -> Result<Node> {
        self.get(id)?.open().map_err(|_| self.note_damage(id))
    }

    pub(crate) fn note_damage(&self, id: BlobId) -> Error {
        let mut damaged = self.0.damaged.lock();
        if damaged.len() >= MAX_KNOWN_DAMAGED {
            self.0.has_forgotten_damage.store(true, Ordering::Relaxed);
        } else if damaged.insert(id) {
            self.0.damage_found.fetch_add(1, Ordering::Relaxed);
            tracing::warn!(blob = %id, "stored content is damaged; looking for another copy");
        }
        Error::Damaged(id)
    }

    /// Counts a blob that should be here as damaged, if it is not here.
    pub fn note_loss(&self, id: BlobId) {
        if self.is_stored(id).is_ok_and(|stored| !stored) {
            self.note_damage(id);
        }
    }

    /// Checks a blob that was damaged before a restart.
    pub fn check_again(&self, id: BlobId) {
        if let Err(Error::Missing(_)) = self.load(id) {
            self.note_loss(id);
        }
    }

    /// The blobs that have been found damaged and not yet replaced.
    pub fn damaged(&self) -> Vec<BlobId> {
        self.0.damaged.lock().iter().copied().collect()
    }

    /// Whether more damage has been met, since the last call, than [`Self::damaged`] had room for.
    pub fn take_forgotten_damage(&self) -> bool {
        self.0.has_forgotten_damage.swap(false, Ordering::Relaxed)
    }

    /// How many blobs have joined [`Self::damaged`] since the store was opened. Repairs do not lower it, so
    /// they cannot hide new damage from whoever watches it.
    pub fn damage_found(&self) -> u64 {
        self.0.damage_found.load(Ordering::Relaxed)
    }

    /// Checks and stores a blob from elsewhere, in place of any damaged copy.
    ///
    /// A list is refused with [`Error::Missing`] until all its children are here. Only what is
    /// [`Purpose::Incoming`] ever waits for a flush.
    pub fn put(&self, blob: &Blob, purpose: Purpose) -> Result<Pin> {
        if purpose == Purpose::Incoming {
            self.keep_pace()?;
        }
        self.put_opened(blob, &blob.open()?, purpose)
    }

    pub(crate) fn put_opened(&self, blob: &Blob, node: &Node, purpose: Purpose) -> Result<Pin> {
        let pin = self.pin_blob(blob.id);
        let mut child_pins = Vec::new();
        if let Node::List(list) = node {
            for child in list.children() {
                child_pins.push(self.pin_blob(child.id));
                if !self.is_stored(child.id)? {
                    return Err(Error::Missing(child.id));
                }
            }
        }
        if !self.has_sound_copy(blob.id)? {
            self.append(std::slice::from_ref(blob), purpose)?;
        }
        Ok(pin)
    }

    /// Reads the record, because a save must not come to rest on a copy that has rotted.
    pub(crate) fn has_sound_copy(&self, id: BlobId) -> Result<bool> {
        Ok(self.sound_copy(id)?.is_some())
    }

    pub(crate) fn sound_copy(&self, id: BlobId) -> Result<Option<Blob>> {
        let was_damaged = self.0.damaged.lock().contains(&id);
        let blob = match self.without_waiting().get_by(id, Self::locate) {
            Ok(blob) => Some(blob),
            // Storing it again is better than waiting for a bucket.
            Err(Error::Missing(_) | Error::Damaged(_) | Error::BucketDown) => None,
            Err(error) => return Err(error),
        };
        // A disk that misread it once may read it well now.
        let sound = blob.filter(|blob| !was_damaged || blob.open().is_ok());
        if sound.is_some() && was_damaged {
            self.0.damaged.lock().remove(&id);
        }
        Ok(sound)
    }

    /// Stores a few blobs that the caller has checked and pinned.
    pub(crate) fn append(&self, blobs: &[Blob], purpose: Purpose) -> Result<()> {
        if blobs.is_empty() {
            return Ok(());
        }
        let bytes = blobs.iter().map(|blob| u64::from(record::length(blob))).sum();
        let backlog = self.append_for(blobs, bytes, purpose)?;
        self.1.iter().for_each(|flusher| flusher.notice(backlog));
        self.0.written_bytes.fetch_add(bytes, Ordering::Relaxed);
        let mut damaged = self.0.damaged.lock();
        blobs.iter().for_each(|blob| _ = damaged.remove(&blob.id));
        Ok(())
    }

    /// The bytes of new blobs since the store was opened.
    pub fn written_bytes(&self) -> u64 {
        self.0.written_bytes.load(Ordering::Relaxed)
    }

    /// How full the disk is.
    pub fn space(&self) -> Result<Space> {
        // One piece is always set aside, for what must go on when the disk is full. That is the reserve's purpose, so saves do not pay for it.
        let held = self.0.reserve.held_bytes() + self.0.granted.bytes().min(hawser_reserve::PIECE_BYTES);
        Ok(Space::measure(&self.0.dir.0, held, self.0.reserve_bytes)?)
    }

    /// Whether the disk can take hardly any more files, whatever room it has. Some file systems set no limit.
    pub fn lacks_inodes(&self) -> bool {
        const FEW_INODES: u64 = 100;
        rustix::fs::fstatvfs(&self.0.dir.0)
            .is_ok_and(|disk| disk.f_favail < disk.f_files.div_ceil(100).min(FEW_INODES))
    }

    /// Whether a flush has failed. It then stores nothing more until it is opened again.
    pub fn has_failed(&self) -> bool {
        self.0.packs.has_failed()
    }

    /// Looks after the part of the reserve that is held in files, among them the journal of the database
    /// in `rows`. Call it a few times a second.
    pub fn tend_reserve(&self, rows: Option<&Path>) -> Result<()> {
        Ok(self.0.reserve.tend(&self.space()?, self.0.index.dir(), rows)?)
    }

    /// For the node's other files that must grow on a full disk.
    pub fn ballast(&self) -> &Ballast {
        &self.0.reserve.ballast
    }

    /// Fails with [`Error::Full`] unless `bytes` more may be written to this disk for `purpose`.
    pub fn admit(&self, bytes: u64, purpose: Purpose) -> Result<()> {
        let space = self.space()?;
        let ballast = if purpose == Purpose::Last { self.0.reserve.spare_ballast(&space) } else { 0 };
        if space.room(purpose).saturating_add(ballast) >= bytes.max(1) { Ok(()) } else { Err(Error::Full) }
    }
}
