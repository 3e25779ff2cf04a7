//! Taking out of the index whatever is not marked.
//!
//! It goes one level at a time, from the highest lists down to the chunks: a list that is kept marks its children. **So a
//! list never outlives a child,** and a pin that comes in the middle needs only its own mark: if its level has been
//! swept and it is still there, its children are marked before theirs is begun.
//!
//! The index is swept in *parts*, by the first byte of the names, side by side. A first reading gathers the lists. So
//! it is read once more for the chunks, and in a very large store once for the lowest lists, which are too many to gather.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::Limits;
use super::marks::{Leaves, Marks};
use super::outline::Outline;
use crate::pin::Condemned;
use crate::record::{Location, PackId, Position};
use crate::{BlobId, Result, Store, crew};

/// How many entries are removed at a time, and so how long a pin can be kept waiting.
const REMOVED_AT_ONCE: usize = 128;

type Entry = (BlobId, Location);

/// A sweep under way.
pub(super) struct Sweep<'a> {
    pub store: &'a Store,
    pub limits: &'a Limits,
    /// Whether it is worth threads and outlines.
    pub is_large: bool,
    pub marks: &'a Marks,
    pub leaves: Leaves,
    /// Of the index. One that is made again has the blobs that were removed, so the sweep then fails.
    pub generation: u64,
    /// What was written after this is pinned, or is left to the next sweep.
    pub end: Position,
    /// Whatever is in this pack or a later one is kept.
    pub spared: Option<PackId>,
    pub removed: AtomicU64,
    /// For every pack up to the end.
    pub live_bytes: HashMap<PackId, AtomicU64>,
}

#[derive(Default)]
struct Part {
    first_byte: u8,
    highest_level: u8,
    /// All of its entries above this level are among the `lists`, in order.
    gathered_above: u8,
    lists: Vec<Entry>,
}

impl Sweep<'_> {
    pub fn run(&mut self) -> Result<()> {
        let threads = if self.is_large { crew::size() } else { 1 };
        let mut parts =
            Vec::from_iter((0..=u8::MAX).map(|first_byte| Part { first_byte, ..Part::default() }));
        crew::share(threads, parts.iter_mut(), |part| self.gather(part))?;
        for level in (1..=parts.iter().map(|part| part.highest_level).fold(0, u8::max)).rev() {
            crew::share(threads, parts.iter(), |part| self.sweep_lists(part, level))?;
        }
        let is_alike =
            |a: &Part, b: &Part| self.leaves.slice_of(a.first_byte) == self.leaves.slice_of(b.first_byte);
        for (number, slice) in Vec::from_iter(parts.chunk_by(is_alike)).into_iter().enumerate() {
            // Sweeping the lowest lists has marked the first slice. For each other, those that are left are read again.
            if number > 0 {
                self.leaves.turn_to(slice[0].first_byte);
                crew::share(threads, parts.iter(), |part| self.mark_chunks_again(part))?;
            }
            crew::share(threads, slice.iter(), |part| self.sweep_level(part, 0, |_| Ok(())))?;
            self.store.0.damaged.lock().retain(|&id| self.leaves.keeps(id) || self.marks.keeps(id));
        }
        Ok(())
    }

    fn gather(&self, part: &mut Part) -> Result<()> {
        self.store.each_entry(part.first_byte..=part.first_byte, |(id, location)| {
            part.highest_level = part.highest_level.max(location.level);
            part.lists.extend((location.level > part.gathered_above).then_some((id, location)));
            while part.lists.len() > self.limits.lists_per_part {
                part.gathered_above += 1;
                part.lists.retain(|(_, location)| location.level > part.gathered_above);
                part.lists.shrink_to_fit();
            }
            Ok(())
        })
    }

    fn sweep_lists(&self, part: &Part, level: u8) -> Result<()> {
        let mut outline = Outline::open(self.store, level, part.first_byte, self.is_large);
        let mark = |child| if level == 1 { self.leaves.mark(child) } else { self.marks.mark(child) };
        self.sweep_level(part, level, |list| outline.children(list, mark))?;
        outline.close();
        Ok(())
    }

    fn mark_chunks_again(&self, part: &Part) -> Result<()> {
        let mut outline = Outline::open(self.store, 1, part.first_byte, self.is_large);
        self.store.each_entry(part.first_byte..=part.first_byte, |(id, location)| match location.level {
            1 => outline.children(id, |chunk| self.leaves.mark(chunk)),
            _ => Ok(()),
        })
    }

    /// Passes on those that are kept: in order, but for the few that are pinned at the last moment.
    fn sweep_level(&self, part: &Part, level: u8, mut kept: impl FnMut(BlobId) -> Result<()>) -> Result<()> {
        let mut keep = |(id, Location { at, bytes, .. })| {
            if let Some(live_bytes) = self.live_bytes.get(&at.pack).filter(|_| at < self.end) {
                live_bytes.fetch_add(bytes.into(), Relaxed);
            }
            kept(id)
        };
        let mut dead = Vec::new();
        let judge = |entry: Entry| match entry {
            (_, location) if location.level != level => Ok(()),
            _ if self.keeps(&entry) => keep(entry),
            _ => {
                dead.push(entry);
                if dead.len() < REMOVED_AT_ONCE { Ok(()) } else { self.remove(&mut dead, &mut keep) }
            }
        };
        match level > part.gathered_above {
            true => part.lists.iter().copied().try_for_each(judge)?,
            false => self.store.each_entry(part.first_byte..=part.first_byte, judge)?,
        }
        self.remove(&mut dead, &mut keep)
    }

    fn keeps(&self, &(id, Location { at, level, .. }): &Entry) -> bool {
        level == 0 && self.leaves.keeps(id)
            || self.marks.keeps(id)
            || self.spared.is_some_and(|first| at.pack >= first)
    }

    /// Those that have been pinned meanwhile are kept after all.
    pub fn remove(&self, dead: &mut Vec<Entry>, keep: impl FnMut(Entry) -> Result<()>) -> Result<()> {
        if dead.is_empty() {
            return Ok(());
        }
        let (shared, mut pinned) = (&self.store.0, Vec::new());
        let condemned = Condemned::new(&shared.pins, || {
            pinned.extend(dead.extract_if(.., |entry| self.keeps(entry)));
            dead.iter().map(|&(id, _)| id).collect()
        });
        shared.index.write_as_of(self.generation, dead.len(), |index| index.remove(condemned.ids.clone()))?;
        drop(condemned);
        self.removed.fetch_add(dead.drain(..).len() as u64, Relaxed);
        pinned.into_iter().try_for_each(keep)
    }
}
