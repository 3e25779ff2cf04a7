//! Moving closed packs to the store's [bucket](crate::remote).

use crate::record::PackId;
use crate::{BucketState, Result, Store};

impl Store {
    /// `None` for a store that keeps all its packs on its own disk.
    pub fn bucket_state(&self) -> Option<BucketState> {
        self.0.packs.remote.as_ref().map(|remote| remote.state())
    }

    /// Whether room is on its way, as packs move from this disk to the bucket.
    pub fn is_offloading(&self) -> bool {
        self.bucket_state() == Some(BucketState::Up) && !self.0.packs.local().is_empty()
    }

    /// Moves the packs that are due, and returns how many. Call it every second or so, from one thread.
    pub fn offload(&self) -> Result<usize> {
        let packs = &self.0.packs;
        let Some(remote) = &packs.remote else { return Ok(0) };
        if remote.state() == BucketState::Down {
            remote.probe()?;
        }
        let is_short = self.space()?.incoming_bytes == 0 && remote.state() == BucketState::Up;
        packs.close_after(if is_short { Default::default() } else { remote.options.linger });
        let open = packs.end().pack;
        let closed: Vec<PackId> = packs.local().into_iter().filter(|&pack| pack < open).collect();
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
