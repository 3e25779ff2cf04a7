//! Giving back the space of what no file needs any more, while the store is in use.
//!
//! *Mark* the caller's roots and all that is pinned. Then [sweep] the index of all that is not under a mark.
//! Last, *compact* the packs with the most waste by copying what is left of them.
//!
//! What cannot be read is never taken for waste. A sweep ends at a list that is needed and cannot be read,
//! since anything below may be part of it, and a pack stays while the index has a blob in it.
//!
//! Reference counts would avoid the marking, but would have to be right across two databases and
//! every crash; this starts afresh each time.

pub(crate) mod marks;
pub(crate) mod outline;
mod sweep;
#[cfg(test)]
mod tests;
pub(crate) mod turnover;

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hawser_model::Content;

use crate::record::{self, PackId, Position};
use crate::store::Shared;
use crate::{BlobId, BucketAccess, Result, Store};
use marks::{LEAVES_BYTES, Leaves, Marks};
use sweep::Sweep;
use turnover::Turnover;

/// Where a sweep changes its ways.
struct Limits {
    leaves_bytes: RangeInclusive<usize>,
    /// The most that are gathered in memory, for each of 256 parts.
    lists_per_part: usize,
    large_from_blobs: usize,
}

const LIMITS: Limits =
    Limits { leaves_bytes: LEAVES_BYTES, lists_per_part: 16_000, large_from_blobs: 1 << 20 };

/// How much copying the space is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// For a disk with plenty of room: as `Routine`, but spares all that was written in this time.
    /// A large store is not swept at all until [enough](turnover) has been deleted.
    Sparing(Duration),
    /// Rewrites a pack when half of it is waste.
    Routine,
    /// For a disk that is nearly full: rewrites a pack when a hundredth of it is.
    Thorough,
}

/// What a sweep found: the packs that are worth rewriting, and are still to be.
#[derive(Debug, Default)]
pub struct Waste {
    /// Blobs that are no longer held.
    pub blobs: u64,
    /// The emptiest last.
    packs: Vec<Wasteful>,
    /// Of the index. One that has been made again since may have remnants in those packs.
    generation: u64,
}

#[derive(Debug)]
struct Wasteful {
    pack: PackId,
    live_bytes: u64,
    dead_bytes: u64,
}

impl Waste {
    /// The disk space that [`Store::compact`] has yet to give back.
    pub fn bytes(&self) -> u64 {
        self.packs.iter().map(|pack| pack.dead_bytes).sum()
    }
}

impl Store {
    /// Drops every blob that is neither pinned nor under a content that `roots` passes to its argument.
    ///
    /// Their space comes back only through [`Self::compact`].
    ///
    /// `roots` must look at the tree only once it is called: from then on, pins are being marked,
    /// so whatever enters the tree later is safe too.
    pub fn sweep(
        &self,
        effort: Effort,
        roots: impl FnOnce(&mut dyn FnMut(Content)) -> io::Result<()>,
    ) -> Result<Waste> {
        self.sweep_within(&LIMITS, effort, roots)
    }

    fn sweep_within(
        &self,
        limits: &Limits,
        effort: Effort,
        roots: impl FnOnce(&mut dyn FnMut(Content)) -> io::Result<()>,
    ) -> Result<Waste> {
        let (mut turnover, Shared { index, packs, pins, .. }) = (self.0.reclaiming.lock(), &*self.0);
        let blobs = index.read(packs, |index| Ok(index.rough_len()))?;
        let marks = Arc::new(Marks::new(blobs));
        pins.lock().start_marking(&marks);
        let waste = self.mark_and_sweep(limits, (&marks, blobs), &mut turnover, effort, roots);
        pins.lock().stop_marking();
        waste
    }

    fn mark_and_sweep(
        &self,
        limits: &Limits,
        (marks, blobs): (&Marks, usize),
        turnover: &mut Option<Turnover>,
        effort: Effort,
        roots: impl FnOnce(&mut dyn FnMut(Content)) -> io::Result<()>,
    ) -> Result<Waste> {
        let (packs, is_large) = (&self.0.packs, blobs >= limits.large_from_blobs);
        let (spared, since_last) = match (effort, turnover.take()) {
            (Effort::Sparing(period), last) => (packs.first_written_within(period), last),
            _ => (None, None),
        };
        let end = packs.end();
        self.sync_index()?;
        let generation = self.0.index.generation();
        let length =
            |pack| Ok((pack, if pack == end.pack { end.offset.into() } else { packs.length(pack)? }));
        let swept = packs.list().into_iter().filter(|&pack| pack <= end.pack).map(length);
        let swept: Vec<(PackId, u64)> = swept.collect::<Result<_>>()?;

        let mut since_this = Turnover::new(swept.iter().map(|(_, bytes)| bytes).sum());
        let mut now = since_last.as_ref().map(Turnover::blank);
        roots(&mut |content| {
            marks.mark(BlobId::from(content).prefix());
            now.iter_mut().chain([&mut since_this]).for_each(|sample| sample.note(content));
        })?;
        *turnover = since_last.zip(now).and_then(|(since_last, now)| since_last.put_off(now));
        if turnover.is_some() {
            return Ok(Waste::default());
        }

        self.settle_remnants(marks)?;
        let (leaves, removed) = (Leaves::new(blobs, &limits.leaves_bytes), 0.into());
        let live_bytes = swept.iter().map(|&(pack, _)| (pack, 0.into())).collect();
        let mut sweep = Sweep {
            store: self,
            limits,
            is_large,
            marks,
            leaves,
            generation,
            end,
            spared,
            removed,
            live_bytes,
        };
        sweep.run()?;
        *turnover = is_large.then_some(since_this);
        self.waste_after(&sweep, &swept, effort)
    }

    /// `swept` has how much of each pack was.
    fn waste_after(&self, sweep: &Sweep, swept: &[(PackId, u64)], effort: Effort) -> Result<Waste> {
        let (packs, least_waste_percent) = (&self.0.packs, if effort == Effort::Thorough { 1 } else { 50 });
        let mut waste =
            Waste { blobs: sweep.removed.load(Relaxed), packs: Vec::new(), generation: sweep.generation };
        let is_copy = self.bucket_access().is_some_and(|access| access != BucketAccess::Owner);
        let must_stay = |pack| packs.is_unread(pack) || is_copy && packs.is_remote(pack);
        for &(pack, swept_bytes) in swept.iter().filter(|(pack, _)| !must_stay(*pack)) {
            let length = if pack == sweep.end.pack { packs.length(pack)? } else { swept_bytes };
            let kept_bytes = sweep.live_bytes[&pack].load(Relaxed);
            // The copies would need parity too.
            let dead_bytes = swept_bytes.saturating_sub(packs.room_for(kept_bytes));
            if dead_bytes > 0 && dead_bytes * 100 >= length * least_waste_percent {
                let live_bytes = kept_bytes + length.saturating_sub(swept_bytes);
                waste.packs.push(Wasteful { pack, live_bytes, dead_bytes });
            }
        }
        // The emptiest give the most for the least copying, and make the room that the others need.
        waste.packs.sort_by_key(|pack| std::cmp::Reverse(pack.live_bytes));
        Ok(waste)
    }

    /// Whether a sweep is under way, or a pack is being rewritten.
    pub fn is_reclaiming(&self) -> bool {
        self.0.reclaiming.is_locked()
    }

    /// Rewrites the emptiest pack of `waste`, and returns the bytes that this freed. `None` once there is
    /// none left that the disk has room to copy. After an error, `waste` has the other packs.
    pub fn compact(&self, waste: &mut Waste) -> Result<Option<u64>> {
        let (_alone, packs) = (self.0.reclaiming.lock(), &self.0.packs);
        let space = self.space()?;
        let ballast_for = |pack: &Wasteful| self.0.reserve.bytes_for_compaction(&space, pack.dead_bytes);
        let fits = |pack: &Wasteful| {
            packs.room_for(pack.live_bytes) <= ballast_for(pack).max(space.available_bytes / 2)
        };
        // To close a piece that is being written would free the rest of it, which is granted.
        let may_go = |it: &Wasteful| fits(it) && !packs.has_room_ahead(it.pack);
        let Some(next) = std::iter::from_fn(|| waste.packs.pop()).find(may_go) else { return Ok(None) };
        let (pack, ballast) = (next.pack, (ballast_for(&next) > 0).then(|| self.ballast()));
        let is_remote = packs.is_remote(pack);
        if is_remote && self.0.stays.are_any() {
            return Ok(Some(0));
        }
        packs.close(pack);
        // Before the scan flushes it through another descriptor, which might not hear of a failure.
        self.sync()?;
        let (length, mut copied) = (packs.length(pack)?, 0);
        for (location, blob) in packs.scan(Position { pack, offset: 0 })?.records {
            if self.locate(blob.id)? == Some(location) {
                copied += u64::from(record::length(&blob));
                packs.append(&[blob], ballast)?;
            }
        }
        // An older backup of this disk counts on the bucket. So the copies go there first, also those of an earlier try.
        let mut copies = Vec::new();
        if is_remote {
            copies = packs.local();
            copies.last().inspect(|&&last| packs.close(last));
        }
        self.sync_index()?;
        let is_in_doubt = packs.is_unread(pack) || self.index_rebuilds() != waste.generation;
        if copied != next.live_bytes && self.note_damage_left_in(pack)? || is_in_doubt {
            return Ok(Some(0));
        }
        self.0.index.write(packs, 0, |index| index.persist())?;
        copies.into_iter().try_for_each(|copy| packs.offload(copy))?;
        packs.delete(pack)?;
        Ok(Some(length.saturating_sub(packs.room_for(copied))))
    }

    /// For a pack whose readable blobs have been copied: whether the index still has others there.
    fn note_damage_left_in(&self, pack: PackId) -> Result<bool> {
        let mut found = false;
        self.each_entry(0..=u8::MAX, |(id, location)| {
            if location.at.pack == pack {
                self.note_damage(id);
                found = true;
            }
            Ok(())
        })?;
        Ok(found)
    }
}
