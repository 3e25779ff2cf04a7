//! The pack files: appended to one at a time, then only read, then deleted whole.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_reserve::{Ballast, PIECE_BYTES, is_full};
use parking_lot::{Mutex, RwLock};
use quick_cache::sync::Cache;

use crate::disk::{is_lost_data, read_in_passing, write_out};
use crate::layout::{Kind, Layout};
use crate::parity::{self, FrailStripe, OpenStripe, SEAL_BYTES, Seal};
use crate::record::{self, Location, PackId, Position};
use crate::remote::Remote;
use crate::{Blob, BlobId, BucketState, Error, PackPiece, RemoteOptions};

const MAX_OPEN_FILES: usize = 128;

/// The most frail stripes that wait to be stored again. A scrub finds the rest.
const MAX_FRAIL: usize = 64;

pub struct Packs {
    layout: Arc<Layout>,
    pack_bytes: u32,
    existing: RwLock<BTreeSet<PackId>>,
    /// See [`Self::is_unread`].
    unread: RwLock<BTreeSet<PackId>>,
    /// Has some of those that exist.
    pub remote: Option<Remote>,
    /// Held while a pack is moved to the bucket, or deleted.
    moving: Mutex<()>,
    /// Held while a piece is read, so that a spinning disk does not seek between several.
    passing: Mutex<()>,
    open: Cache<PackId, Arc<File>>,
    tail: Mutex<Tail>,
    /// What has been appended and is not yet in the index. The store flushes to keep it small.
    recent: RwLock<HashMap<BlobId, Location>>,
    /// What reads and scans have found frail, and is still to be stored again.
    frail: Mutex<BTreeMap<Position, FrailStripe>>,
}

/// The end that is being written.
struct Tail {
    /// Made at the first append. A restart begins a new pack, so nothing follows a torn record.
    file: Option<Arc<File>>,
    begun: Instant,
    /// So much of it was allocated before it was begun.
    allocated_bytes: u64,
    end: Position,
    has_parity: bool,
    /// **Its seal lies at `end` already,** and the next append writes over that. So a flush has nothing to write, and needs no room.
    stripe: Option<OpenStripe>,
    /// Packs that have been closed since the last flush.
    unflushed: Vec<Arc<File>>,
    /// The directories of the packs that have been made since the last flush.
    unflushed_dirs: BTreeSet<PathBuf>,
    unindexed_bytes: u64,
    /// After a failed flush the kernel may have dropped pages and will not say so twice.
    failed: bool,
}

/// What a pack has, from some position on.
pub struct Scanned {
    /// The sound and the mended ones, in order.
    pub records: Vec<(Location, Blob)>,
    /// The stretches that hold neither such a record nor a seal.
    pub gaps: Vec<Range<u32>>,
    /// Whether nothing is left out because the disk or bucket did not give it.
    pub is_whole: bool,
}

/// How much has been appended and is not yet in the index.
#[derive(Clone, Copy)]
pub struct Backlog {
    pub bytes: u64,
    pub blobs: usize,
}

impl Backlog {
    pub fn reaches(self, limit: Self) -> bool {
        self.bytes >= limit.bytes || self.blobs >= limit.blobs
    }
}

/// All that the index lacks of what lies before a position.
pub struct Unindexed {
    pub through: Position,
    pub entries: Vec<(BlobId, Location)>,
    bytes: u64,
}

impl Packs {
    /// Opens the packs in `dir`. New ones are numbered above `used`, and above all that exist.
    pub fn open(
        layout: Arc<Layout>,
        pack_bytes: u32,
        used: PackId,
        remote: Option<RemoteOptions>,
    ) -> crate::Result<Self> {
        let (mut existing, mut unread, mut stubs) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
        for (pack, kind) in layout.files()? {
            match kind {
                Kind::Pack => _ = existing.insert(pack),
                Kind::Unread => _ = unread.insert(pack),
                Kind::Stub(length) => _ = stubs.insert(pack, length),
            }
        }
        // After a crash a pack may have its stub already. It is moved once more.
        stubs.retain(|pack, _| !existing.contains(pack));
        if remote.is_none() && !stubs.is_empty() {
            return Err(Error::NeedsBucket);
        }
        // The last run may have ended in the midst of a piece. A disk that cannot be written to keeps its rest.
        if let Some(&last) = existing.last() {
            let file = File::options().write(true).open(layout.path(last, Kind::Pack));
            file.and_then(|file| hawser_reserve::trim(&file)).ok();
        }
        existing.extend(stubs.keys());
        let last = existing.last().map_or(used, |&last| last.max(used));
        let end = Position { pack: PackId(last.0 + 1), offset: 0 };
        Ok(Self {
            remote: remote.map(|options| Remote::new(options, layout.clone(), stubs)).transpose()?,
            moving: Mutex::default(),
            layout,
            passing: Mutex::default(),
            pack_bytes,
            existing: RwLock::new(existing),
            unread: RwLock::new(unread),
            open: Cache::new(MAX_OPEN_FILES),
            tail: Mutex::new(Tail {
                file: None,
                begun: Instant::now(),
                allocated_bytes: 0,
                end,
                has_parity: false,
                stripe: None,
                unflushed: Vec::new(),
                unflushed_dirs: BTreeSet::new(),
                unindexed_bytes: 0,
                failed: false,
            }),
            recent: RwLock::default(),
            frail: Mutex::default(),
        })
    }

    fn path(&self, pack: PackId) -> PathBuf {
        self.layout.path(pack, Kind::Pack)
    }

    /// Whether what is appended from now on gets [parity].
    pub fn keep_parity(&self, has_parity: bool) {
        let mut tail = self.tail.lock();
        if std::mem::replace(&mut tail.has_parity, has_parity) != has_parity {
            tail.end_stripe();
        }
    }

    pub fn has_parity(&self) -> bool {
        self.tail.lock().has_parity
    }

    /// The most that so many bytes of records would take, if they were appended now.
    pub fn room_for(&self, bytes: u64) -> u64 {
        if self.has_parity() { parity::with_seals(bytes) } else { bytes }
    }

    /// Appends a few blobs, side by side. It never waits for a flush.
    ///
    /// If the disk is full and there is `ballast`, a piece of that becomes the next pack.
    pub fn append(&self, blobs: &[Blob], ballast: Option<&Ballast>) -> io::Result<Backlog> {
        let mut tail = self.tail.lock();
        tail.check()?;
        if tail.length_with(blobs) > self.pack_bytes.into() {
            tail.close();
        }
        match (self.append_to(&mut tail, blobs), ballast) {
            (Err(error), Some(ballast)) if is_full(&error) && ballast.bytes() > 0 => {
                tail.close();
                self.begin(&mut tail, |path| ballast.hand_over(path))?;
                self.append_to(&mut tail, blobs)
            }
            (result, _) => result,
        }
    }

    /// Like [`Self::append`], but takes no free block: the pack is one of `pieces`. `None` if they have run out.
    pub fn append_to_piece(&self, blobs: &[Blob], pieces: &Ballast) -> io::Result<Option<Backlog>> {
        let mut tail = self.tail.lock();
        tail.check()?;
        if tail.length_with(blobs) > tail.allocated_bytes {
            if pieces.bytes() == 0 {
                return Ok(None);
            }
            tail.close();
            self.begin(&mut tail, |path| pieces.hand_over(path))?;
            tail.allocated_bytes = PIECE_BYTES;
        }
        self.append_to(&mut tail, blobs).map(Some)
    }

    /// What is left of the piece that is being written, if the pack is one.
    pub fn allocated_ahead(&self) -> u64 {
        let tail = self.tail.lock();
        tail.allocated_bytes.saturating_sub(tail.end.offset.into())
    }

    /// Whether `pack` is that piece, and some of it is left.
    pub fn has_room_ahead(&self, pack: PackId) -> bool {
        let tail = self.tail.lock();
        tail.end.pack == pack && tail.allocated_bytes > tail.end.offset.into()
    }

    fn begin(&self, tail: &mut Tail, make: impl FnOnce(&Path) -> io::Result<File>) -> io::Result<Arc<File>> {
        self.layout.prepare(tail.end.pack);
        let file = make(&self.path(tail.end.pack))?;
        tail.unflushed_dirs.extend(self.layout.dirs_of(tail.end.pack));
        tail.begun = Instant::now();
        self.existing.write().insert(tail.end.pack);
        Ok(Arc::clone(tail.file.insert(Arc::new(file))))
    }

    fn append_to(&self, tail: &mut Tail, blobs: &[Blob]) -> io::Result<Backlog> {
        let file = match &tail.file {
            Some(file) => Arc::clone(file),
            None => self.begin(tail, |path| File::create(path))?,
        };
        let (mut end, mut stripe, mut records) = (tail.end, tail.stripe.clone(), Vec::new());
        for blob in blobs {
            let (location, header) = (Location::of(blob, end), record::header(blob, end));
            if tail.has_parity {
                let stripe = stripe.get_or_insert_with(|| OpenStripe::new(end));
                stripe.add(&header);
                stripe.add(&blob.data);
            }
            let seal = stripe.take_if(|it| it.is_full()).map(|it| it.seal()).unwrap_or_default();
            end.offset += location.bytes + seal.len() as u32;
            records.push((location, header, seal));
        }
        let last_seal = stripe.as_ref().map(OpenStripe::seal).unwrap_or_default();
        let parts =
            records.iter().zip(blobs).flat_map(|((_, header, seal), blob)| [&header[..], &blob.data, seal]);
        let parts = parts.chain([&last_seal[..]]).filter(|part| !part.is_empty()).map(IoSlice::new);
        // If this fails half-way, the next record overwrites what it left.
        if let Err(error) = write_all_at(&file, &mut Vec::from_iter(parts), tail.end.offset.into()) {
            let put_back = |stripe: &OpenStripe| file.write_all_at(&stripe.seal(), tail.end.offset.into());
            if let Some(Err(error)) = tail.stripe.as_ref().map(put_back) {
                tracing::warn!(%error, "the latest content may be left without parity");
            }
            return Err(error);
        }
        let mut recent = self.recent.write();
        recent.extend(blobs.iter().zip(&records).map(|(blob, (location, ..))| (blob.id, *location)));
        tail.unindexed_bytes += u64::from(end.offset - tail.end.offset);
        (tail.end, tail.stripe) = (end, stripe);
        Ok(Backlog { bytes: tail.unindexed_bytes, blobs: recent.len() })
    }

    pub fn end(&self) -> Position {
        self.tail.lock().end
    }

    pub fn has_failed(&self) -> bool {
        self.tail.lock().failed
    }

    pub fn backlog(&self) -> Backlog {
        let bytes = self.tail.lock().unindexed_bytes;
        Backlog { bytes, blobs: self.recent.read().len() }
    }

    /// Makes all that has been appended durable, without holding up further appends, and returns how
    /// far that is. One thread at a time may call it.
    pub fn flush(&self) -> io::Result<Position> {
        let mut tail = self.tail.lock();
        tail.check()?;
        // Opened first: running out of descriptors is no failed flush.
        let dirs: Vec<_> = tail.unflushed_dirs.iter().map(File::open).collect::<io::Result<_>>()?;
        tail.unflushed_dirs.clear();
        tail.end_stripe();
        let files: Vec<_> =
            std::mem::take(&mut tail.unflushed).into_iter().chain(tail.file.clone()).collect();
        let through = tail.end;
        drop(tail);
        let result = files.iter().try_for_each(|file| file.sync_data());
        let result = result.and_then(|()| dirs.iter().try_for_each(File::sync_all));
        result.inspect_err(|_| self.tail.lock().failed = true).map(|()| through)
    }

    /// Hands so many bytes to the disk, and waits until it has taken them. A failure is left for the next flush to find.
    pub fn write_out(&self, from: Position, bytes: usize) {
        // A failed write is reported once to each open file, so this must not be the one that is flushed.
        if let Ok(file) = File::open(self.path(from.pack)) {
            write_out(&file, from.offset, bytes as u32);
        }
    }

    pub fn unindexed(&self) -> Unindexed {
        let tail = self.tail.lock();
        let entries = self.recent.read().iter().map(|(&id, &location)| (id, location)).collect();
        Unindexed { through: tail.end, entries, bytes: tail.unindexed_bytes }
    }

    /// Where `id` is, if it was appended too lately to be in the index.
    pub fn recent(&self, id: BlobId) -> Option<Location> {
        self.recent.read().get(&id).copied()
    }

    /// The names of some of the records that are not in the index yet.
    pub fn recent_names(&self, is_wanted: impl Fn(&BlobId) -> bool) -> Vec<BlobId> {
        self.recent.read().keys().copied().filter(is_wanted).collect()
    }

    /// Notes that the index now has them.
    pub fn indexed(&self, Unindexed { entries, bytes, .. }: &Unindexed) {
        self.tail.lock().unindexed_bytes -= bytes;
        let mut recent = self.recent.write();
        for (id, location) in entries {
            if recent.get(id) == Some(location) {
                recent.remove(id);
            }
        }
    }

    /// The bucket, if `pack` is there.
    fn remote_of(&self, pack: PackId) -> Option<&Remote> {
        self.remote.as_ref().filter(|remote| remote.length(pack).is_some())
    }

    /// The blob at `location`, or `None` if no sound record is there. It may wait for the bucket.
    pub fn read(&self, location: Location) -> io::Result<Option<Blob>> {
        self.read_with(location, |remote, range| remote.get(location.at.pack, Some(range)))
    }

    /// Like [`Self::read`], but fails if the bucket does not answer.
    pub fn try_read(&self, location: Location) -> crate::Result<Option<Blob>> {
        let mut has_answered = true;
        let blob = self.read_with(location, |remote, range| {
            let is_up = remote.state() != BucketState::Down;
            let answer = is_up.then(|| remote.try_get(location.at.pack, Some(range)).ok()).flatten();
            has_answered &= answer.is_some();
            answer?
        })?;
        if has_answered { Ok(blob) } else { Err(Error::BucketDown) }
    }

    fn read_with(
        &self,
        location @ Location { at, bytes, .. }: Location,
        mut fetch: impl FnMut(&Remote, Range<u64>) -> Option<Vec<u8>>,
    ) -> io::Result<Option<Blob>> {
        if location.is_nowhere() {
            return Ok(None);
        }
        let local = if self.is_remote(at.pack) { None } else { self.read_file(at, bytes)? };
        // Asked again, since the pack may have moved just then.
        let range = u64::from(at.offset)..u64::from(at.offset) + u64::from(bytes);
        let record = local.or_else(|| fetch(self.remote_of(at.pack)?, range));
        let blob = match record.map(|record| record::decode(&record.into(), at)) {
            Some(Some(blob)) => Some(blob),
            None if self.is_remote(at.pack) => None,
            _ => {
                let stripes = self.mend_with(at.pack, location.place(), fetch)?;
                self.note_frail(&stripes);
                let mut records = stripes.iter().flat_map(FrailStripe::records);
                records.find(|(found, _)| found.at == at).map(|(_, blob)| blob)
            }
        };
        Ok(blob.filter(|blob| !blob.is_stand_in()))
    }

    /// The stripes that touch `stretch`, are damaged, and can be mended. It may wait for the bucket.
    pub fn mend(&self, pack: PackId, stretch: Range<u32>) -> io::Result<Vec<FrailStripe>> {
        self.mend_with(pack, stretch, |remote, range| remote.get(pack, Some(range)))
    }

    fn mend_with(
        &self,
        pack: PackId,
        stretch: Range<u32>,
        fetch: impl FnOnce(&Remote, Range<u64>) -> Option<Vec<u8>>,
    ) -> io::Result<Vec<FrailStripe>> {
        let Range { start, end } = parity::reach(&stretch);
        let bytes = match read_in_passing(&self.path(pack), start.into()..end.into()) {
            Err(error) if is_lost_data(&error) => {
                let range = start.into()..self.length(pack)?.min(end.into());
                let remote = self.remote_of(pack).filter(|_| !range.is_empty());
                remote.and_then(|remote| fetch(remote, range)).unwrap_or_default().into()
            }
            read => read?,
        };
        Ok(FrailStripe::all_in(&bytes, Position { pack, offset: start }, &stretch))
    }

    fn note_frail(&self, stripes: &[FrailStripe]) {
        let mut frail = self.frail.lock();
        let room = MAX_FRAIL.saturating_sub(frail.len());
        for stripe in stripes.iter().take(room) {
            frail.entry(stripe.start).or_insert_with(|| stripe.clone());
        }
    }

    pub fn has_frail(&self) -> bool {
        !self.frail.lock().is_empty()
    }

    /// One of the stripes that reads and scans have found frail.
    pub fn take_frail(&self) -> Option<FrailStripe> {
        self.frail.lock().pop_first().map(|(_, stripe)| stripe)
    }

    /// The name and level in the header of a record on this disk that cannot be read, if it has one.
    pub fn claim_at(&self, Location { at, bytes, .. }: Location) -> io::Result<Option<(BlobId, u8)>> {
        Ok(self.read_file(at, bytes)?.and_then(|record| record::claim(&record)))
    }

    fn read_file(&self, at: Position, bytes: u32) -> io::Result<Option<Vec<u8>>> {
        let mut record = vec![0; bytes as usize];
        let file = self.open.get_or_insert_with(&at.pack, || File::open(self.path(at.pack)).map(Arc::new));
        if !self.existing.read().contains(&at.pack) || self.is_remote(at.pack) {
            // It was deleted while being opened, and a cached descriptor would keep its space.
            self.open.remove(&at.pack);
        }
        match file.and_then(|file| file.read_exact_at(&mut record, at.offset.into())) {
            Ok(()) => Ok(Some(record)),
            Err(error) if is_lost_data(&error) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// The records from `from` to the end of its pack, as the disk has them and not the kernel's cache.
    pub fn scan(&self, from: Position) -> io::Result<Scanned> {
        let (bytes, is_whole) = match File::open(self.path(from.pack)) {
            Ok(file) => {
                hawser_reserve::forget_cache(&file)?;
                let (bytes, gaps) =
                    hawser_reserve::read_around_bad_sectors(&file, from.offset.into()..u64::MAX)?;
                (bytes, gaps.is_empty())
            }
            Err(error) => {
                let mut bytes =
                    self.remote_of(from.pack).ok_or(error)?.get(from.pack, None).unwrap_or_default();
                // An object that is missing or short may yet be put back.
                let is_whole = !bytes.is_empty() && bytes.len() as u64 >= self.length(from.pack)?;
                bytes.drain(..bytes.len().min(from.offset as usize));
                (bytes, is_whole)
            }
        };
        let (whole, seals) = (from.offset..from.offset + bytes.len() as u32, Seal::all_in(&bytes, from));
        let bytes = Bytes::from(bytes);
        let mut records = Vec::from_iter(record::scan(bytes.clone(), from));
        let gaps_in = |records: &[(Location, Blob)]| {
            let records = records.iter().map(|(location, _)| location.place());
            parity::gaps(whole.clone(), records.chain(seals.iter().map(Seal::place)).collect())
        };
        for gap in gaps_in(&records) {
            if seals.iter().any(|seal| parity::reach(&gap).contains(&seal.place().start)) {
                let stripes = self.mend(from.pack, gap.clone())?;
                self.note_frail(&stripes);
                let is_lacking = |it: &Location| gap.start <= it.at.offset && it.place().end <= gap.end;
                records
                    .extend(stripes.iter().flat_map(FrailStripe::records).filter(|(it, _)| is_lacking(it)));
            }
        }
        // A power cut may leave records without their seal, and a later save may come to rest on them.
        let guarded = seals.iter().filter_map(|seal| seal.guarded(&bytes, from)).collect();
        for Range { start, end } in parity::gaps(whole.clone(), guarded) {
            if end - start <= parity::REACH_BYTES {
                let stretch = &bytes[(start - from.offset) as usize..(end - from.offset) as usize];
                self.note_frail(&[FrailStripe::unguarded(Position { offset: start, ..from }, stretch)]);
            }
        }
        records.sort_by_key(|(location, _)| location.at);
        let gaps = gaps_in(&records);
        // What a bucket did not give may lie beyond the end.
        let is_whole = is_whole || gaps.is_empty() && u64::from(whole.end) >= self.length(from.pack)?.max(1);
        Ok(Scanned { records, gaps, is_whole })
    }

    /// Each piece of the first `length` bytes of a pack, with what there is within its reach. It may wait for the bucket.
    pub fn read_pieces(
        &self,
        pack: PackId,
        length: u32,
    ) -> impl Iterator<Item = (PackPiece, io::Result<Bytes>)> {
        let mut object = None;
        let mut from_bucket = move |reach: Range<u64>| {
            let fetch = || self.remote_of(pack).and_then(|remote| remote.get(pack, None));
            let whole = object.get_or_insert_with(|| Bytes::from(fetch().unwrap_or_default()));
            whole.slice(whole.len().min(reach.start as usize)..whole.len().min(reach.end as usize))
        };
        PackPiece::all_of(pack, length).map(move |piece| {
            (
                piece,
                self.read_local_piece(piece).map(|local| local.unwrap_or_else(|| from_bucket(piece.reach()))),
            )
        })
    }

    /// `None` if this disk does not have the pack.
    pub fn read_local_piece(&self, piece: PackPiece) -> io::Result<Option<Bytes>> {
        let _alone = self.passing.lock();
        match read_in_passing(&self.path(piece.pack()), piece.reach()) {
            Err(error) if is_lost_data(&error) => Ok(None),
            read => read.map(Some),
        }
    }

    /// Whether a restart would find that blob there. The kernel's cache and an open descriptor may have what the disk has not.
    pub fn has_on_disk(&self, id: BlobId, Location { at, bytes, .. }: Location) -> io::Result<bool> {
        let range = u64::from(at.offset)..u64::from(at.offset) + u64::from(bytes);
        match hawser_reserve::read_past_cache(&self.path(at.pack), range) {
            Err(error) if is_lost_data(&error) => Ok(false),
            read => Ok(record::decode(&read?.into(), at).is_some_and(|blob| blob.id == id)),
        }
    }

    fn unread_mark(&self, pack: PackId) -> PathBuf {
        self.layout.path(pack, Kind::Unread)
    }

    /// Whether the index may lack records of `pack` because of a read error. It is then kept, and each start scans it.
    pub fn is_unread(&self, pack: PackId) -> bool {
        self.unread.read().contains(&pack)
    }

    /// Makes those the packs that [are unread](Self::is_unread). New ones are marked durably, then `persist`
    /// must make the index durable, and only then are the others let go.
    pub fn set_unread(
        &self,
        unread: BTreeSet<PackId>,
        persist: impl FnOnce() -> crate::Result<()>,
    ) -> crate::Result<()> {
        let mut known = self.unread.write();
        for &pack in unread.difference(&known) {
            File::create(self.unread_mark(pack))?;
            self.layout.sync(pack)?;
        }
        known.extend(&unread);
        persist()?;
        for pack in known.extract_if(.., |pack| !unread.contains(pack)) {
            // A mark that stays costs only another scan.
            fs::remove_file(self.unread_mark(pack)).ok();
        }
        Ok(())
    }

    pub fn is_remote(&self, pack: PackId) -> bool {
        self.remote_of(pack).is_some()
    }

    /// The packs that are on this disk.
    pub fn local(&self) -> Vec<PackId> {
        let existing = self.existing.read();
        // As a rule they are the last few of very many.
        let count = existing.len().saturating_sub(self.remote.as_ref().map_or(0, Remote::count));
        let mut local =
            Vec::from_iter(existing.iter().rev().copied().filter(|&pack| !self.is_remote(pack)).take(count));
        local.reverse();
        local
    }

    /// Moves a closed pack to the bucket.
    pub fn offload(&self, pack: PackId) -> io::Result<()> {
        let _moving = self.moving.lock();
        let Some(remote) = self.remote.as_ref().filter(|_| self.existing.read().contains(&pack)) else {
            return Ok(());
        };
        remote.put(pack, &fs::read(self.path(pack))?)?;
        self.remove_file(pack)
    }

    pub fn list(&self) -> Vec<PackId> {
        self.existing.read().iter().copied().collect()
    }

    pub fn first_from(&self, pack: PackId) -> Option<PackId> {
        self.existing.read().range(pack..).next().copied()
    }

    /// Where its number lies between the first pack's and the last's.
    pub fn percent_before(&self, pack: PackId) -> u8 {
        let existing = self.existing.read();
        let [first, last] = [existing.first(), existing.last()].map(|it| it.unwrap_or(&pack).0);
        (u64::from(pack.0.clamp(first, last) - first) * 100 / (u64::from(last - first) + 1)) as u8
    }

    pub fn rough_bytes(&self) -> u64 {
        self.existing.read().len() as u64 * u64::from(self.pack_bytes)
    }

    /// The first of the latest packs, all of which were written to in the last `period`.
    pub fn first_written_within(&self, period: Duration) -> Option<PackId> {
        let file =
            |pack| self.remote_of(pack).and_then(|remote| remote.stub(pack)).unwrap_or(self.path(pack));
        let age = |pack| fs::metadata(file(pack)).ok()?.modified().ok()?.elapsed().ok();
        self.list().into_iter().rev().take_while(|&pack| age(pack).unwrap_or_default() < period).last()
    }

    pub fn length(&self, pack: PackId) -> io::Result<u64> {
        match fs::metadata(self.path(pack)) {
            Err(error) if is_lost_data(&error) => {
                Ok(self.remote.as_ref().and_then(|it| it.length(pack)).unwrap_or(0))
            }
            other => other.map(|metadata| metadata.len()),
        }
    }

    /// Makes sure that nothing more is appended to `pack`.
    pub fn close(&self, pack: PackId) {
        let mut tail = self.tail.lock();
        if tail.end.pack == pack {
            tail.close();
        }
    }

    /// Closes the pack that is being written, if it was begun that long ago.
    pub fn close_after(&self, age: Duration) {
        let mut tail = self.tail.lock();
        if tail.begun.elapsed() >= age {
            tail.close();
        }
    }

    /// Deletes a closed pack.
    pub fn delete(&self, pack: PackId) -> io::Result<()> {
        let _moving = self.moving.lock();
        let remote = self.remote_of(pack);
        remote.map_or(Ok(()), |remote| remote.delete(pack))?;
        self.existing.write().remove(&pack);
        if remote.is_some() { Ok(()) } else { self.remove_file(pack) }
    }

    fn remove_file(&self, pack: PackId) -> io::Result<()> {
        let result = fs::remove_file(self.path(pack));
        // The space comes back only when the last descriptor is closed.
        self.open.remove(&pack);
        result
    }
}

impl Tail {
    fn check(&self) -> io::Result<()> {
        if self.failed {
            return Err(io::Error::other("a flush failed earlier: check the disk, then restart the node"));
        }
        Ok(())
    }

    /// How long the pack would be at the most, with `blobs`.
    fn length_with(&self, blobs: &[Blob]) -> u64 {
        let bytes = blobs.iter().map(|blob| u64::from(record::length(blob))).sum();
        let last_seal = self.stripe.as_ref().map_or(0, |_| SEAL_BYTES);
        u64::from(self.end.offset + last_seal)
            + if self.has_parity { parity::with_seals(bytes) } else { bytes }
    }

    /// Leaves its seal where it is.
    fn end_stripe(&mut self) {
        self.end.offset += self.stripe.take().map_or(0, |_| SEAL_BYTES);
    }

    fn close(&mut self) {
        self.stripe = None;
        if let Some(file) = self.file.take() {
            // A pack that began as a piece has blocks beyond its end. No sweep counts those, so they must go now.
            if let Err(error) = hawser_reserve::trim(&file) {
                tracing::warn!(%error, "a pack keeps disk space that it does not need");
            }
            self.unflushed.push(file);
            self.allocated_bytes = 0;
            self.end = Position { pack: PackId(self.end.pack.0 + 1), offset: 0 };
        }
    }
}

fn write_all_at(file: &File, mut parts: &mut [IoSlice], mut offset: u64) -> io::Result<()> {
    while !parts.is_empty() {
        let count = rustix::io::retry_on_intr(|| rustix::io::pwritev(file, parts, offset))?;
        IoSlice::advance_slices(&mut parts, count);
        offset += count as u64;
    }
    Ok(())
}
