//! The pack files: appended to one at a time, then only read, then deleted whole.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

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
    unflushed_bytes: u64,
    /// After a failed flush the kernel may have dropped pages and will not say so twice.
    failed: bool,
}

/// What a flush made durable.
pub struct Flushed {
    pub through: Position,
    pub unindexed: Vec<(BlobId, Location)>,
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
            tail: Mutex::new(Tail { file: None, end, unflushed_bytes: 0, failed: false }),
            recent: RwLock::default(),
        })
    }

    fn path(&self, pack: PackId) -> PathBuf {
        self.dir.join(format!("{:010}.pack", pack.0))
    }

    /// Appends `blob`, and returns how many bytes now await a flush.
    pub fn append(&self, blob: &Blob) -> io::Result<u64> {
        let mut tail = self.tail.lock();
        tail.check()?;
        if tail.end.offset + record::length(blob) > self.pack_bytes {
            tail.close()?;
        }
        let file = match &tail.file {
            Some(file) => Arc::clone(file),
            None => {
                let file = File::create(self.path(tail.end.pack))?;
                File::open(&self.dir)?.sync_all()?;
                self.existing.write().insert(tail.end.pack);
                Arc::clone(tail.file.insert(Arc::new(file)))
            }
        };
        // If this fails half-way, the next record overwrites what it left.
        file.write_all_at(&record::encode(blob, tail.end), tail.end.offset.into())?;
        let location = Location::of(blob, tail.end);
        self.recent.write().insert(blob.id, location);
        tail.end.offset += location.bytes;
        tail.unflushed_bytes += u64::from(location.bytes);
        Ok(tail.unflushed_bytes)
    }

    pub fn end(&self) -> Position {
        self.tail.lock().end
    }

    /// Makes all that has been appended durable, without holding up further appends.
    pub fn flush(&self) -> io::Result<Flushed> {
        let mut tail = self.tail.lock();
        tail.check()?;
        tail.unflushed_bytes = 0;
        let unindexed = self.recent.read().iter().map(|(&id, &location)| (id, location)).collect();
        let (file, through) = (tail.file.clone(), tail.end);
        drop(tail);
        let result = file.map_or(Ok(()), |file| file.sync_data());
        let mut tail = self.tail.lock();
        tail.failed |= result.is_err();
        result.and(tail.check()).map(|()| Flushed { through, unindexed })
    }

    /// Where `id` is, if it was appended too lately to be in the index.
    pub fn recent(&self, id: BlobId) -> Option<Location> {
        self.recent.read().get(&id).copied()
    }

    /// Notes that the index now has `entries`.
    pub fn indexed(&self, entries: &[(BlobId, Location)]) {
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

    pub fn length(&self, pack: PackId) -> io::Result<u64> {
        match fs::metadata(self.path(pack)) {
            Err(error) if is_lost_data(&error) => Ok(0),
            other => other.map(|metadata| metadata.len()),
        }
    }

    /// Makes sure that nothing more is appended to `pack`.
    pub fn close(&self, pack: PackId) -> io::Result<()> {
        let mut tail = self.tail.lock();
        if tail.end.pack == pack { tail.close() } else { Ok(()) }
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

    fn close(&mut self) -> io::Result<()> {
        if let Some(file) = self.file.take() {
            file.sync_data().inspect_err(|_| self.failed = true)?;
            self.end = Position { pack: PackId(self.end.pack.0 + 1), offset: 0 };
        }
        Ok(())
    }
}

/// A missing or short file, or a bad sector: another copy of the blob is the cure for each.
fn is_lost_data(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
        || error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error())
}
