//! Packs that have moved to a bucket.
//!
//! A pack is always written and synced on the node's own disk, so what makes a save durable is the same
//! with a bucket as without. Once it is closed it is copied there, read back, and replaced by a *stub*:
//! an empty file whose name gives its number and length.
//!
//! A bucket that does not answer is like a disk that is slow: whoever needs its bytes waits, in the store or
//! [outside it](crate::Store::without_waiting). To say
//! that they are missing would fail reads, and tell other sites that a version is lost.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};

use crate::record::{self, Location, PackId, Position};

const RETRY: Duration = Duration::from_millis(500);

/// An object that is there for as long as any pack is. Without it, this is not the bucket that the
/// packs went to, and their absence means nothing.
const MARKER: &str = "in-use";
const MARKER_TEXT: &[u8] = b"A Hawser node keeps file content here.\n";

/// Named objects in another system. An error means that it cannot say, or cannot do that, just now.
pub trait Bucket: Debug + Send + Sync {
    /// Durably stores an object. Fails with [`io::ErrorKind::StorageFull`] if there is no room.
    fn put(&self, key: &str, bytes: &[u8]) -> io::Result<()>;
    /// An object or a part of it, or `None` if there is no such thing.
    fn get(&self, key: &str, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>>;
    /// The key and length of every object whose key begins with `prefix`.
    fn list(&self, prefix: &str) -> io::Result<Vec<(String, u64)>>;
    /// Removes an object, if it is there.
    fn delete(&self, key: &str) -> io::Result<()>;
}

/// Where a store moves its packs to.
#[derive(Clone, Debug)]
pub struct RemoteOptions {
    /// It may be shared with other stores.
    pub bucket: Arc<dyn Bucket>,
    /// Begins the keys of this store's objects, and of no other's.
    pub prefix: String,
    /// A pack that is not yet full is closed and moved after this long.
    pub linger: Duration,
}

/// How a store's bucket answered last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BucketState {
    /// It works.
    Up,
    /// It can be read, and has no room for more.
    Full,
    /// It does not answer, or refuses.
    Down,
}

pub(crate) struct Remote {
    pub options: RemoteOptions,
    dir: PathBuf,
    lengths: RwLock<BTreeMap<PackId, u64>>,
    state: Mutex<BucketState>,
}

/// The pack and length that a file's name stands for, if it is a stub.
pub(crate) fn parse_stub(name: &str) -> Option<(PackId, u64)> {
    let (pack, length) = name.strip_suffix(".remote")?.split_once('.')?;
    Some((PackId(pack.parse().ok()?), length.parse().ok()?))
}

fn stub_path(dir: &Path, pack: PackId, length: u64) -> PathBuf {
    dir.join(format!("{:010}.{length}.remote", pack.0))
}

/// A pack that the bucket has, and of which this disk knows nothing or only the beginning. That is so
/// when the disk has been put back from a backup, and compaction may have moved old files there since.
pub(crate) struct Forgotten {
    pub pack: PackId,
    length: u64,
}

/// Finds none while the bucket does not answer. [`Remote::put`] overwrites none, so a later start will.
pub(crate) fn find_forgotten(options: &RemoteOptions, dir: &Path) -> Vec<Forgotten> {
    let find = || -> io::Result<_> {
        let (prefix, mut found) = (format!("{}/", options.prefix), Vec::new());
        for (key, length) in options.bucket.list(&prefix)? {
            let name = key.strip_prefix(&prefix).unwrap_or_default();
            let Some(pack) = name.strip_suffix(".pack").and_then(|it| it.parse().ok()).map(PackId) else {
                continue;
            };
            let is_forgotten = match fs::read(dir.join(name)) {
                Ok(here) => {
                    let continues = |there: Vec<u8>| there.starts_with(&here);
                    length > here.len() as u64 && options.bucket.get(&key, None)?.is_some_and(continues)
                }
                Err(error) => {
                    error.kind() == io::ErrorKind::NotFound && !stub_path(dir, pack, length).exists()
                }
            };
            found.extend(is_forgotten.then_some(Forgotten { pack, length }));
        }
        Ok(found)
    };
    find().inspect_err(|error| tracing::warn!(%error, "cannot list the bucket")).unwrap_or_default()
}

impl Forgotten {
    pub fn take_in(&self, dir: &Path) -> io::Result<()> {
        tracing::warn!(
            pack = self.pack.0,
            "taking in a pack that the bucket has and this disk had forgotten"
        );
        File::create(stub_path(dir, self.pack, self.length))?.sync_all()?;
        match fs::remove_file(dir.join(format!("{:010}.pack", self.pack.0))) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => File::open(dir)?.sync_all(),
        }
    }
}

impl Remote {
    pub fn new(options: RemoteOptions, dir: &Path, lengths: BTreeMap<PackId, u64>) -> Self {
        Self { options, dir: dir.to_owned(), lengths: RwLock::new(lengths), state: BucketState::Up.into() }
    }

    pub fn state(&self) -> BucketState {
        *self.state.lock()
    }

    pub fn length(&self, pack: PackId) -> Option<u64> {
        self.lengths.read().get(&pack).copied()
    }

    pub fn count(&self) -> usize {
        self.lengths.read().len()
    }

    pub fn stub(&self, pack: PackId) -> Option<PathBuf> {
        self.length(pack).map(|length| stub_path(&self.dir, pack, length))
    }

    fn key(&self, pack: PackId) -> String {
        format!("{}/{:010}.pack", self.options.prefix, pack.0)
    }

    /// Asks once. `None` if the bucket has lost it.
    pub fn try_get(&self, pack: PackId, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>> {
        let got = self.options.bucket.get(&self.key(pack), range);
        self.note(got.and_then(|got| if got.is_some() { Ok(got) } else { self.find_marker().map(|()| None) }))
    }

    /// Asks until the bucket answers.
    pub fn get(&self, pack: PackId, range: Option<Range<u64>>) -> Option<Vec<u8>> {
        loop {
            match self.try_get(pack, range.clone()) {
                Ok(got) => return got,
                Err(_) => std::thread::sleep(RETRY),
            }
        }
    }

    /// Sees whether the bucket answers and is the right one.
    pub fn probe(&self) -> io::Result<()> {
        self.note(self.find_marker())
    }

    fn find_marker(&self) -> io::Result<()> {
        let (bucket, key) = (&self.options.bucket, format!("{}/{MARKER}", self.options.prefix));
        match bucket.get(&key, Some(0..1))? {
            Some(_) => Ok(()),
            None if self.count() == 0 => bucket.put(&key, MARKER_TEXT),
            None => {
                Err(io::Error::other(format!("it has no {key}, so it is not the one that this node used")))
            }
        }
    }

    /// On success the pack's file is needed no more, even after a power cut.
    pub fn put(&self, pack: PackId, bytes: &[u8]) -> io::Result<()> {
        let (bucket, key) = (&self.options.bucket, self.key(pack));
        // What an earlier try garbled may be replaced, but no record that these bytes lack.
        let is_another = |there: Vec<u8>| {
            let mut records = record::scan(there.into(), Position { pack, offset: 0 });
            records.any(|(Location { at, .. }, blob)| {
                let here = bytes.get(at.offset as usize..).unwrap_or_default();
                !here.starts_with(&record::header(&blob, at))
            })
        };
        if self.note(self.find_marker().and_then(|()| bucket.get(&key, None)))?.is_some_and(is_another) {
            return Err(io::Error::other(format!(
                "the bucket has other content as {key}, so that pack stays here"
            )));
        }
        let copy = || {
            bucket.put(&key, bytes)?;
            let is_intact = bucket.get(&key, None)?.is_some_and(|stored| stored == bytes);
            is_intact.then_some(()).ok_or_else(|| io::Error::other(format!("{key} does not read back")))
        };
        self.note(copy())?;
        *self.state.lock() = BucketState::Up;
        let stub = stub_path(&self.dir, pack, bytes.len() as u64);
        File::create(&stub)?.sync_all()?;
        File::open(&self.dir)?.sync_all()?;
        self.lengths.write().insert(pack, bytes.len() as u64);
        Ok(())
    }

    /// The stub goes last, so that a crash leaves no object that nothing remembers.
    pub fn delete(&self, pack: PackId) -> io::Result<()> {
        let Some(stub) = self.stub(pack) else { return Ok(()) };
        self.note(self.find_marker().and_then(|()| self.options.bucket.delete(&self.key(pack))))?;
        self.lengths.write().remove(&pack);
        fs::remove_file(stub)
    }

    fn note<T>(&self, result: io::Result<T>) -> io::Result<T> {
        let (mut state, bucket) = (self.state.lock(), &self.options.bucket);
        let new = match &result {
            // Only storing a pack shows that there is room again.
            Ok(_) if *state == BucketState::Full => BucketState::Full,
            Ok(_) => BucketState::Up,
            Err(error) if hawser_reserve::is_full(error) => BucketState::Full,
            Err(_) => BucketState::Down,
        };
        match &result {
            _ if std::mem::replace(&mut *state, new) == new => {}
            Ok(_) => tracing::info!(?bucket, "the bucket answers again"),
            Err(error) => {
                tracing::error!(?bucket, %error, "cannot use the bucket; new content stays on this disk")
            }
        }
        result
    }
}
