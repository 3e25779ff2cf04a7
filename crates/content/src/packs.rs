//! The pack files: appended to one at a time, then only read, then deleted whole.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, IoSlice, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use hawser_reserve::{Ballast, is_full};
use parking_lot::{Mutex, RwLock};
use quick_cache::sync::Cache;

use crate::record::{self, Location, PackId, Position};
use crate::{Blob, BlobId};

const MAX_OPEN_FILES: usize = 128;

pub struct Packs {
    dir: PathBuf,
    pack_bytes: u32,
    existing: RwLock<BTreeSet<PackId>>,
    open: Cache<PackId, Arc<File>>,
    tail: Mutex<Tail>,
    /// What has been appended and is not yet in the index. The store flushes to keep it small.
    recent: RwLock<HashMap<BlobId, Location>>,
}

/// The end that is being written.
struct Tail {
    /// Made at the first append. A restart begins a new pack, so nothing follows a torn record.
    file: Option<Arc<File>>,
    end: Position,
    /// Packs that have been closed since the last flush.
    unflushed: Vec<Arc<File>>,
    /// A pack has been made since the last flush, so the directory needs one too.
    has_new_pack: bool,
    unindexed_bytes: u64,
    /// After a failed flush the kernel may have dropped pages and will not say so twice.
    failed: bool,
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
    pub fn open(dir: PathBuf, pack_bytes: u32, used: PackId) -> io::Result<Self> {
        let mut existing = BTreeSet::new();
        for entry in fs::read_dir(&dir)? {
            let name = entry?.file_name();
            let number = name.to_str().and_then(|name| name.strip_suffix(".pack")?.parse().ok());
            existing.extend(number.map(PackId));
        }
        let last = existing.last().map_or(used, |&last| last.max(used));
        let end = Position { pack: PackId(last.0 + 1), offset: 0 };
        Ok(Self {
            dir,
            pack_bytes,
            existing: RwLock::new(existing),
            open: Cache::new(MAX_OPEN_FILES),
            tail: Mutex::new(Tail {
                file: None,
                end,
                unflushed: Vec::new(),
                has_new_pack: false,
                unindexed_bytes: 0,
                failed: false,
            }),
            recent: RwLock::default(),
        })
    }

    fn path(&self, pack: PackId) -> PathBuf {
        self.dir.join(format!("{:010}.pack", pack.0))
    }

    /// Appends a few blobs, side by side. It never waits for a flush.
    ///
    /// If the disk is full and there is `ballast`, a piece of that becomes the next pack.
    pub fn append(&self, blobs: &[Blob], ballast: Option<&Ballast>) -> io::Result<Backlog> {
        let mut tail = self.tail.lock();
        tail.check()?;
        if tail.end.offset + blobs.iter().map(record::length).sum::<u32>() > self.pack_bytes {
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

    fn begin(&self, tail: &mut Tail, make: impl FnOnce(&Path) -> io::Result<File>) -> io::Result<Arc<File>> {
        let file = make(&self.path(tail.end.pack))?;
        tail.has_new_pack = true;
        self.existing.write().insert(tail.end.pack);
        Ok(Arc::clone(tail.file.insert(Arc::new(file))))
    }

    fn append_to(&self, tail: &mut Tail, blobs: &[Blob]) -> io::Result<Backlog> {
        let file = match &tail.file {
            Some(file) => Arc::clone(file),
            None => self.begin(tail, |path| File::create(path))?,
        };
        let mut end = tail.end;
        let place = |blob| {
            let location = Location::of(blob, end);
            end.offset += location.bytes;
            (location, record::header(blob, location.at))
        };
        let records: Vec<_> = blobs.iter().map(place).collect();
        let parts = records.iter().zip(blobs).flat_map(|((_, header), blob)| [&header[..], &blob.data]);
        // If this fails half-way, the next record overwrites what it left.
        write_all_at(&file, &mut Vec::from_iter(parts.map(IoSlice::new)), tail.end.offset.into())?;
        let mut recent = self.recent.write();
        recent.extend(blobs.iter().zip(&records).map(|(blob, (location, _))| (blob.id, *location)));
        tail.unindexed_bytes += u64::from(end.offset - tail.end.offset);
        tail.end = end;
        Ok(Backlog { bytes: tail.unindexed_bytes, blobs: recent.len() })
    }

    pub fn end(&self) -> Position {
        self.tail.lock().end
    }

    pub fn backlog(&self) -> Backlog {
        let bytes = self.tail.lock().unindexed_bytes;
        Backlog { bytes, blobs: self.recent.read().len() }
    }

    /// Makes all that has been appended durable, without holding up further appends, and returns how
    /// far that is. One thread at a time may call it.
    pub fn flush(&self) -> io::Result<Position> {
        // Opened first: running out of descriptors is no failed flush.
        let mut dir = None;
        let mut tail = self.tail.lock();
        tail.check()?;
        if tail.has_new_pack {
            (dir, tail.has_new_pack) = (Some(File::open(&self.dir)?), false);
        }
        let files: Vec<_> =
            std::mem::take(&mut tail.unflushed).into_iter().chain(tail.file.clone()).collect();
        let through = tail.end;
        drop(tail);
        let result = files.iter().try_for_each(|file| file.sync_data());
        let result = result.and_then(|()| dir.map_or(Ok(()), |dir| dir.sync_all()));
        result.inspect_err(|_| self.tail.lock().failed = true).map(|()| through)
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

    /// The blob at `location`, or `None` if no sound record is there.
    pub fn read(&self, location: Location) -> io::Result<Option<Blob>> {
        let Location { at, bytes, .. } = location;
        let mut record = vec![0; bytes as usize];
        let file = self.open.get_or_insert_with(&at.pack, || File::open(self.path(at.pack)).map(Arc::new));
        if !self.existing.read().contains(&at.pack) {
            // It was deleted while being opened, and a cached descriptor would keep its space.
            self.open.remove(&at.pack);
        }
        match file.and_then(|file| file.read_exact_at(&mut record, at.offset.into())) {
            Ok(()) => Ok(record::decode(&record.into(), at)),
            Err(error) if is_lost_data(&error) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// The sound records from `from` to the end of its pack, which is durable on return.
    pub fn scan(&self, from: Position) -> io::Result<impl Iterator<Item = (Location, Blob)> + use<>> {
        let mut file = File::open(self.path(from.pack))?;
        file.seek(SeekFrom::Start(from.offset.into()))?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        file.sync_data()?;
        Ok(record::scan(bytes.into(), from))
    }

    pub fn list(&self) -> Vec<PackId> {
        self.existing.read().iter().copied().collect()
    }

    /// The first of the latest packs, all of which were written to in the last `period`.
    pub fn first_written_within(&self, period: Duration) -> Option<PackId> {
        let age = |pack| fs::metadata(self.path(pack)).ok()?.modified().ok()?.elapsed().ok();
        self.list().into_iter().rev().take_while(|&pack| age(pack).unwrap_or_default() < period).last()
    }

    pub fn length(&self, pack: PackId) -> io::Result<u64> {
        match fs::metadata(self.path(pack)) {
            Err(error) if is_lost_data(&error) => Ok(0),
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

    /// Deletes a closed pack.
    pub fn delete(&self, pack: PackId) -> io::Result<()> {
        self.existing.write().remove(&pack);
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

    fn close(&mut self) {
        if let Some(file) = self.file.take() {
            self.unflushed.push(file);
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

/// A missing or short file, or a bad sector: another copy of the blob is the cure for each.
fn is_lost_data(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
        || error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error())
}
