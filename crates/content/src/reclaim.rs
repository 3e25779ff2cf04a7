//! Giving back the space of what no file needs any more, while the store is in use.
//!
//! *Mark* the caller's roots and all that is pinned. Then *sweep* the index one level at a time, from
//! the highest lists down to the chunks: a list that is marked marks its children, and whatever is not
//! marked goes. So a list never outlives a child, and a pin that comes in the middle needs only its own
//! mark: if its level has been swept and it is still there, its children are marked already.
//! Last, *compact* the packs with the most waste by copying what is left of them.
//!
//! What cannot be read is never taken for waste. A sweep ends at a list that is needed and cannot be read,
//! since anything below may be part of it, and a pack stays while the index has a blob in it.
//!
//! Reference counts would avoid the marking, but would have to be right across two databases and
//! every crash; this starts afresh each time.

use std::collections::HashMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use hawser_model::Content;

use crate::blob::Node;
use crate::marks::{LEAVES_BYTES, Leaves, Marks};
use crate::record::{self, Location, PackId, Position};
use crate::store::Shared;
use crate::{BlobId, BucketAccess, Result, Store};

/// How much of the index is handled at a time, and so how long a pin can be kept waiting.
const PAGE_ENTRIES: usize = 1024;

/// How much copying the space is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// For a disk with plenty of room: as `Routine`, but spares all that was written in this time.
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

/// A sweep under way.
struct Sweep<'a> {
    store: &'a Store,
    marks: &'a Marks,
    leaves: Leaves,
    /// Of the index. One that is made again has the blobs that were removed, so the sweep then fails.
    generation: u64,
    /// What was written after this is pinned, or is left to the next sweep.
    end: Position,
    /// Whatever is in this pack or a later one is kept.
    spared: Option<PackId>,
    removed: u64,
    live_bytes: HashMap<PackId, u64>,
}

impl Sweep<'_> {
    /// Sweeps the blobs of one level, and returns the next lower level that has any.
    fn level(&mut self, level: u8) -> Result<Option<u8>> {
        let (store, mut after, mut below) = (self.store, None, None);
        loop {
            let mut page = store.page(after)?;
            if let Some(&(first, _)) = page.first().filter(|_| level == 0) {
                self.turn_to_slice_of(first)?;
                page.retain(|&(id, _)| self.leaves.covers(id));
            }
            let Some(&(last, _)) = page.last() else { return Ok(below) };
            after = Some(last);
            below = page.iter().map(|(_, at)| at.level).filter(|&other| other < level).max().max(below);
            page.retain(|(_, at)| at.level == level);
            for (id, location) in self.remove_unmarked(page, level)? {
                if location.at < self.end {
                    *self.live_bytes.entry(location.at.pack).or_default() += u64::from(location.bytes);
                }
                if level > 0 {
                    self.mark_children(id)?;
                }
            }
        }
    }

    /// Sweeping the lowest lists has marked the first slice of chunks. For each other, those that are left are read again.
    fn turn_to_slice_of(&mut self, chunk: BlobId) -> Result<()> {
        if self.leaves.covers(chunk) {
            return Ok(());
        }
        self.forget_dead_damage();
        self.leaves.turn_to(chunk);
        let mut after = None;
        loop {
            let page = self.store.page(after)?;
            let Some(&(last, _)) = page.last() else { return Ok(()) };
            after = Some(last);
            page.iter().filter(|(_, at)| at.level == 1).try_for_each(|&(id, _)| self.mark_children(id))?;
        }
    }

    fn keeps(&self, id: BlobId, level: u8) -> bool {
        level == 0 && self.leaves.keeps(id) || self.marks.keeps(id)
    }

    fn forget_dead_damage(&self) {
        self.store.0.damaged.lock().retain(|&id| self.keeps(id, 0));
    }

    /// Returns the rest. Whoever pins one of them finds it either gone or safe.
    fn remove_unmarked(
        &mut self,
        page: Vec<(BlobId, Location)>,
        level: u8,
    ) -> Result<Vec<(BlobId, Location)>> {
        let is_marked = |&(id, location): &(BlobId, Location)| {
            self.keeps(id, level) || self.spared.is_some_and(|first| location.at.pack >= first)
        };
        let (mut kept, mut dead): (Vec<_>, Vec<_>) = page.into_iter().partition(is_marked);
        if !dead.is_empty() {
            let shared = &self.store.0;
            let _no_new_pins = shared.pins.lock();
            kept.extend(dead.extract_if(.., |entry| is_marked(entry)));
            let ids = || dead.iter().map(|&(id, _)| id);
            shared.index.write_as_of(self.generation, dead.len(), |index| index.remove(ids()))?;
            self.removed += dead.len() as u64;
        }
        Ok(kept)
    }

    fn mark_children(&self, id: BlobId) -> Result<()> {
        match self.store.load(id) {
            Ok(Node::List(list)) if list.level() == 1 => {
                list.children().iter().for_each(|child| self.leaves.mark(child.id));
            }
            Ok(Node::List(list)) => list.children().iter().for_each(|child| self.marks.mark(child.id)),
            Ok(Node::Chunk(_)) => {}
            Err(error) => return Err(error),
        }
        Ok(())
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
        self.sweep_within(&LEAVES_BYTES, effort, roots)
    }

    fn sweep_within(
        &self,
        leaves_bytes: &RangeInclusive<usize>,
        effort: Effort,
        roots: impl FnOnce(&mut dyn FnMut(Content)) -> io::Result<()>,
    ) -> Result<Waste> {
        let _alone = self.0.reclaiming.lock();
        let Shared { index, packs, pins, .. } = &*self.0;
        let spared = match effort {
            Effort::Sparing(period) => packs.first_written_within(period),
            _ => None,
        };
        let blobs = index.read(packs, |index| Ok(index.rough_len()))?;
        let marks = Arc::new(Marks::new(blobs));
        pins.lock().start_marking(&marks);
        let swept = self.mark_and_sweep(&marks, Leaves::new(blobs, leaves_bytes), spared, roots);
        pins.lock().stop_marking();
        let Sweep { removed, live_bytes, end, .. } = swept?;

        let least_waste_percent = if effort == Effort::Thorough { 1 } else { 50 };
        let mut waste = Waste { blobs: removed, packs: Vec::new() };
        let is_copy = self.bucket_access().is_some_and(|access| access != BucketAccess::Owner);
        let must_stay = |pack| packs.is_unread(pack) || is_copy && packs.is_remote(pack);
        for pack in packs.list().into_iter().filter(|&pack| pack <= end.pack && !must_stay(pack)) {
            let length = packs.length(pack)?;
            let swept_bytes = if pack == end.pack { end.offset.into() } else { length };
            let dead_bytes = swept_bytes.saturating_sub(live_bytes.get(&pack).copied().unwrap_or(0));
            if dead_bytes > 0 && dead_bytes * 100 >= length * least_waste_percent {
                waste.packs.push(Wasteful {
                    pack,
                    live_bytes: length.saturating_sub(dead_bytes),
                    dead_bytes,
                });
            }
        }
        // The emptiest give the most for the least copying, and make the room that the others need.
        waste.packs.sort_by_key(|pack| std::cmp::Reverse(pack.live_bytes));
        Ok(waste)
    }

    fn mark_and_sweep<'a>(
        &'a self,
        marks: &'a Marks,
        leaves: Leaves,
        spared: Option<PackId>,
        roots: impl FnOnce(&mut dyn FnMut(Content)) -> io::Result<()>,
    ) -> Result<Sweep<'a>> {
        let end = self.0.packs.end();
        self.sync_index()?;
        let generation = self.0.index.generation();
        roots(&mut |content| marks.mark(content.into()))?;
        let mut sweep = Sweep {
            store: self,
            marks,
            leaves,
            generation,
            end,
            spared,
            removed: 0,
            live_bytes: HashMap::new(),
        };
        // No list is that high, so the first pass only finds the highest.
        let mut next = Some(u8::MAX);
        while let Some(level) = next {
            next = sweep.level(level)?;
        }
        sweep.forget_dead_damage();
        Ok(sweep)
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
        let fits = |pack: &Wasteful| pack.live_bytes <= ballast_for(pack).max(space.available_bytes / 2);
        let Some(next) = std::iter::from_fn(|| waste.packs.pop()).find(fits) else { return Ok(None) };
        let (pack, ballast) = (next.pack, (ballast_for(&next) > 0).then(|| self.ballast()));
        let is_remote = packs.is_remote(pack);
        if is_remote && self.0.stays.are_any() {
            return Ok(Some(0));
        }
        packs.close(pack);
        // Before the scan flushes it through another descriptor, which might not hear of a failure.
        self.sync()?;
        let (length, mut copied) = (packs.length(pack)?, 0);
        for (location, blob) in packs.scan(Position { pack, offset: 0 })?.0 {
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
        if copied != next.live_bytes && self.note_damage_left_in(pack)? || packs.is_unread(pack) {
            return Ok(Some(0));
        }
        self.0.index.write(packs, 0, |index| index.persist())?;
        copies.into_iter().try_for_each(|copy| packs.offload(copy))?;
        packs.delete(pack)?;
        Ok(Some(length.saturating_sub(copied)))
    }

    fn page(&self, after: Option<BlobId>) -> Result<Vec<(BlobId, Location)>> {
        self.0.index.read(&self.0.packs, |index| index.page(after, PAGE_ENTRIES))
    }

    /// For a pack whose readable blobs have been copied: whether the index still has others there.
    fn note_damage_left_in(&self, pack: PackId) -> Result<bool> {
        let (mut after, mut found) = (None, false);
        loop {
            let page = self.page(after)?;
            let Some(&(last, _)) = page.last() else { return Ok(found) };
            after = Some(last);
            for (id, _) in page.into_iter().filter(|(_, location)| location.at.pack == pack) {
                self.note_damage(id);
                found = true;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_with_too_many_chunks_for_its_marks_is_swept_clean() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Default::default()).unwrap();
        let [kept, dead] = [b"kept", b"dead"].map(|seed| {
            let mut bytes = vec![0; 24 << 20];
            blake3::Hasher::new().update(seed).finalize_xof().fill(&mut bytes);
            store.save(&bytes).unwrap().content
        });
        let dead = store.blobs(dead, usize::MAX).unwrap().unwrap();
        store.sync_index().unwrap();
        let roots = |keep: &mut dyn FnMut(Content)| {
            keep(kept);
            Ok(())
        };
        store.sweep_within(&(128..=128), Effort::Thorough, roots).unwrap();
        assert_eq!(store.verify(kept).unwrap(), []);
        let left = dead.iter().filter(|&&id| store.is_stored(id).unwrap()).count();
        assert!(left * 20 < dead.len(), "{left} of {} dead blobs are left", dead.len());
    }
}
