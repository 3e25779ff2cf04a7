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
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};

use crate::fence::{BucketAccess, Fence};
use crate::forgotten;
use crate::layout::{self, Kind, Layout};
use crate::record::PackId;

const RETRY: Duration = Duration::from_millis(500);

/// Before a delete the bucket is listed again, unless it last was within so many times as long as that took.
const LISTING_REST: u32 = 10;

/// An object that is there for as long as any pack is. Without it, this is not the bucket that the
/// packs went to, and their absence means nothing.
const MARKER: &str = "in-use";
const MARKER_TEXT: &[u8] = b"A Hawser node keeps file content here.\n";

const RESTART: &str = "the bucket has content that this disk has forgotten: restart the node to take it in";

/// Named objects in another system. An error means that it cannot say, or cannot do that, just now.
pub trait Bucket: Debug + Send + Sync {
    /// Durably stores an object. Fails with [`io::ErrorKind::StorageFull`] if there is no room.
    fn put(&self, key: &str, bytes: &[u8]) -> io::Result<()>;
    /// Like [`Self::put`], for a key that was just found free. A bucket that can tell fails if it is so no longer.
    fn put_new(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        self.put(key, bytes)
    }
    /// An object or a part of it, or `None` if there is no such thing.
    fn get(&self, key: &str, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>>;
    /// The key and length of every object whose key begins with `prefix`.
    fn list(&self, prefix: &str) -> io::Result<Vec<(String, u64)>>;
    /// Removes an object, if it is there.
    fn delete(&self, key: &str) -> io::Result<()>;
    /// Whether a delete has only hidden an object, whose bytes the bucket keeps as an old version.
    fn has_kept_deleted(&self) -> bool {
        false
    }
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
    pub fence: Fence,
    layout: Arc<Layout>,
    next_listing: Mutex<Instant>,
    lengths: RwLock<BTreeMap<PackId, u64>>,
    state: Mutex<BucketState>,
    /// Whether the bucket has [`forgotten`] packs that were not taken in at the start. `None` until it has been listed.
    has_forgotten: Mutex<Option<bool>>,
    /// The pack that was last found missing. Each of its blobs is asked for, and one listing does for all.
    last_missed: Mutex<Option<PackId>>,
}

impl Remote {
    pub fn new(
        options: RemoteOptions,
        layout: Arc<Layout>,
        lengths: BTreeMap<PackId, u64>,
    ) -> io::Result<Self> {
        Ok(Self {
            fence: Fence::new(options.clone(), layout.top().parent().unwrap_or(layout.top()))?,
            options,
            layout,
            next_listing: Instant::now().into(),
            lengths: lengths.into(),
            state: BucketState::Up.into(),
            has_forgotten: Mutex::default(),
            last_missed: Mutex::default(),
        })
    }

    /// Notes that the start has taken in all [`forgotten`] packs.
    pub fn note_all_known(&self) {
        *self.has_forgotten.lock() = Some(false);
    }

    /// Has a copy list the bucket again before it relies on knowing all packs. The owner may have been running
    /// beside it, and have moved old files into new packs.
    pub fn doubt_listing(&self) {
        if self.fence.last_access() == Some(BucketAccess::ReadOnly) {
            self.has_forgotten.lock().take_if(|has_forgotten| !*has_forgotten);
        }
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
        self.length(pack).map(|length| self.layout.path(pack, Kind::Stub(length)))
    }

    fn key(&self, pack: PackId) -> String {
        format!("{}/{}", self.options.prefix, layout::name(pack, Kind::Pack))
    }

    /// Asks once. `None` if the bucket has lost it.
    pub fn try_get(&self, pack: PackId, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>> {
        let got = self.options.bucket.get(&self.key(pack), range);
        if matches!(got, Ok(None)) {
            let mut last_missed = self.last_missed.lock();
            if last_missed.replace(pack) != Some(pack) {
                self.doubt_listing();
            }
        }
        self.note(got.and_then(|got| if got.is_some() { Ok(got) } else { self.find_marker().map(|()| None) }))
    }

    /// The packs that the bucket has lost some of, each with the length that is left.
    pub fn lost_packs(&self) -> io::Result<BTreeMap<PackId, u64>> {
        let mut due = self.lengths.read().clone();
        self.doubt_listing();
        let listed = self.note(self.find_marker().and_then(|()| forgotten::listed(&self.options)))?;
        let left = BTreeMap::from_iter(listed.into_iter().map(|(pack, _, length)| (pack, length)));
        let left_of = |pack: &PackId| left.get(pack).copied().unwrap_or(0);
        due.retain(|pack, length| left_of(pack) < *length && self.length(*pack).is_some());
        let mut lost = BTreeMap::new();
        for (pack, length) in due {
            // A listing may be out of date.
            let is_whole = self.try_get(pack, Some(length - 1..length))?.is_some_and(|end| !end.is_empty());
            lost.extend((!is_whole).then(|| (pack, left_of(&pack))));
        }
        Ok(lost)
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

    /// Sees whether the bucket answers and is the right one, and what this disk may do there.
    pub fn probe(&self) -> io::Result<BucketAccess> {
        self.note(self.find_marker().and_then(|()| self.fence.ask(self.count() == 0)))
    }

    /// Until this disk knows all packs, a missing object is no loss, and no number is known to be free.
    fn check_all_known(&self) -> io::Result<()> {
        let mut has_forgotten = self.has_forgotten.lock();
        if has_forgotten.is_none() {
            *has_forgotten = Some(!forgotten::find(&self.options, &self.layout)?.is_empty());
            if *has_forgotten == Some(true) {
                tracing::error!("{RESTART}");
            }
        }
        if *has_forgotten == Some(true) { Err(io::Error::other(RESTART)) } else { Ok(()) }
    }

    fn find_marker(&self) -> io::Result<()> {
        self.check_all_known()?;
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
        let access = self.probe()?;
        if access == BucketAccess::ReadOnly {
            return Err(io::Error::other("this disk is a copy, and only reads the bucket"));
        }
        // The owner may replace what an earlier try garbled, but no record that these bytes lack.
        let there = self.note(bucket.get(&key, None))?;
        let may_replace = |there: &Vec<u8>| {
            access == BucketAccess::Owner && !forgotten::has_more(pack, there.clone(), bytes)
        };
        if there.as_ref().is_some_and(|there| there != bytes && !may_replace(there)) {
            return Err(io::Error::other(format!(
                "the bucket has other content as {key}, so that pack stays here"
            )));
        }
        let copy = || {
            match &there {
                None => bucket.put_new(&key, bytes)?,
                Some(there) if there != bytes => bucket.put(&key, bytes)?,
                Some(_) => return Ok(()),
            }
            let is_intact = bucket.get(&key, None)?.is_some_and(|stored| stored == bytes);
            is_intact.then_some(()).ok_or_else(|| io::Error::other(format!("{key} does not read back")))
        };
        self.note(copy())?;
        *self.state.lock() = BucketState::Up;
        let stub = self.layout.path(pack, Kind::Stub(bytes.len() as u64));
        File::create(&stub)?.sync_all()?;
        self.layout.sync(pack)?;
        self.lengths.write().insert(pack, bytes.len() as u64);
        Ok(())
    }

    /// The stub goes last, so that a crash leaves no object that nothing remembers.
    pub fn delete(&self, pack: PackId) -> io::Result<()> {
        let Some(stub) = self.stub(pack) else { return Ok(()) };
        self.note(self.look_for_another_writer())?;
        if self.probe()? != BucketAccess::Owner {
            return Err(io::Error::other("this disk is a copy, and deletes nothing from the bucket"));
        }
        self.note(self.options.bucket.delete(&self.key(pack)))?;
        self.lengths.write().remove(&pack);
        fs::remove_file(stub)
    }

    /// An image of this machine may be running too. No pack may be on its way to the bucket meanwhile.
    fn look_for_another_writer(&self) -> io::Result<()> {
        let (mut next, began) = (self.next_listing.lock(), Instant::now());
        if began >= *next {
            if !forgotten::find(&self.options, &self.layout)?.is_empty() {
                self.fence.step_down()?;
            }
            *next = Instant::now() + began.elapsed() * LISTING_REST;
        }
        Ok(())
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
