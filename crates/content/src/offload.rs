//! Moving closed packs to the store's [bucket](crate::remote).

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::record::PackId;
use crate::{BlobId, BucketAccess, BucketState, Result, Store};

/// While this exists, what is written after it was taken stays on the disk, as far as there is room.
///
/// A large file is stored in pieces, and each save reads their lists and ends to join them. That must not
/// wait for a bucket that has gone down meanwhile.
#[must_use]
pub struct Stay {
    _first: Arc<PackId>,
}

#[derive(Default)]
pub(crate) struct Stays {
    /// The first pack of each, in order.
    firsts: Mutex<Vec<Weak<PackId>>>,
    is_room_wanted: AtomicBool,
}

impl Stays {
    pub fn are_any(&self) -> bool {
        !self.list().is_empty()
    }

    fn list(&self) -> Vec<PackId> {
        self.firsts.lock().iter().filter_map(|first| Some(*first.upgrade()?)).collect()
    }
}

impl Store {
    /// `None` for a store that keeps all its packs on its own disk anyway.
    pub fn stay(&self) -> Option<Stay> {
        self.0.packs.remote.as_ref()?;
        let mut firsts = self.0.stays.firsts.lock();
        let first = Arc::new(self.0.packs.end().pack);
        firsts.retain(|first| first.strong_count() > 0);
        firsts.push(Arc::downgrade(&first));
        Some(Stay { _first: first })
    }

    /// Whether there is a sound copy that every [`Stay`] covers.
    pub(crate) fn has_copy_at_hand(&self, id: BlobId) -> Result<bool> {
        let is_outside = match self.0.stays.list().last() {
            Some(&first) => self.locate(id)?.is_some_and(|location| location.at.pack < first),
            None => false,
        };
        Ok(!is_outside && self.has_sound_copy(id)?)
    }

    /// Has the next [`Self::offload`] move all packs, due or not.
    pub fn hurry_offload(&self) {
        self.0.stays.is_room_wanted.store(true, Ordering::Relaxed);
    }

    /// `None` for a store that keeps all its packs on its own disk.
    pub fn bucket_state(&self) -> Option<BucketState> {
        self.0.packs.remote.as_ref().map(|remote| remote.state())
    }

    /// `None` without a bucket, and until that has answered.
    pub fn bucket_access(&self) -> Option<BucketAccess> {
        self.0.packs.remote.as_ref()?.fence.last_access()
    }

    /// Makes this store the [owner](BucketAccess::Owner) of its objects, in place of whichever was.
    pub fn take_over_bucket(&self) -> Result<()> {
        let Some(remote) = &self.0.packs.remote else { return Ok(()) };
        remote.doubt_listing();
        remote.probe()?;
        Ok(remote.fence.take_over()?)
    }

    /// Whether room is on its way, as packs move from this disk to the bucket.
    pub fn is_offloading(&self) -> bool {
        self.bucket_state() == Some(BucketState::Up)
            && self.bucket_access() != Some(BucketAccess::ReadOnly)
            && !self.0.packs.local().is_empty()
    }

    /// Moves the packs that are due, and returns how many. Call it every second or so, from one thread.
    pub fn offload(&self) -> Result<usize> {
        let packs = &self.0.packs;
        let Some(remote) = &packs.remote else { return Ok(0) };
        if remote.state() == BucketState::Down || self.bucket_access().is_none() {
            remote.probe()?;
        }
        if self.bucket_access() == Some(BucketAccess::ReadOnly) {
            return Ok(0);
        }
        let is_hurried = self.0.stays.is_room_wanted.swap(false, Ordering::Relaxed);
        let mut room = if is_hurried { 0 } else { self.space()?.incoming_bytes };
        let is_short = room == 0 && remote.state() == BucketState::Up;
        packs.close_after(if is_short { Default::default() } else { remote.options.linger });
        let open = packs.end().pack;
        let mut closed: Vec<PackId> = packs.local().into_iter().filter(|&pack| pack < open).collect();
        // Those that stay leave as much room as they take, since an outage will need some.
        let first_to_stay = self.0.stays.list().first().map_or(open, |&first| first);
        while let Some(&pack) = closed.last().filter(|&&pack| pack >= first_to_stay)
            && let Some(left) = room.checked_sub(packs.length(pack)?)
        {
            room = left;
            closed.pop();
        }
        if !closed.is_empty() {
            // A start reads the packs that the index lacks, and should not need the bucket for that.
            self.sync_index()?;
            self.0.index.write(packs, 0, |index| index.persist())?;
        }
        let mut failure = None;
        for &pack in &closed {
            // One that this disk cannot read must not hold up the rest.
            failure = packs.offload(pack).err().or(failure);
            if remote.state() != BucketState::Up {
                break;
            }
        }
        failure.map_or(Ok(closed.len()), |error| Err(error.into()))
    }
}
