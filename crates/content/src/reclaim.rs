//! Giving back the space of what no file needs any more, while the store is in use.
//!
//! *Mark* all that is under the caller's roots or under a pin. *Sweep* the rest out of the index,
//! parents before children, so that a list never outlives a child. *Compact* the packs with the
//! most waste by copying what is left of them. Reference counts would avoid the marking, but would
//! have to be right across two databases and every crash; this starts afresh each time.

use std::collections::{HashMap, HashSet};
use std::io;

use hawser_model::Content;

use crate::blob::Node;
use crate::record::{self, Location, PackId, Position};
use crate::{BlobId, Error, Result, Store, list};

/// How much of the index is handled at a time, and so how long a pin can be kept waiting.
const PAGE_ENTRIES: usize = 1024;

/// How much copying the space is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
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

/// What must stay.
struct Marks<'a> {
    store: &'a Store,
    /// By a prefix of the name, to save memory. Confusing two chunks only keeps one for longer.
    chunks: HashSet<u64>,
    lists: HashSet<BlobId>,
}

impl Marks<'_> {
    fn mark(&mut self, root: BlobId) -> Result<()> {
        match self.store.locate(root)? {
            Some(Location { level: 1.., .. }) => self.mark_list(root),
            // If it is absent, it may be about to be put. Its children will then be pinned too.
            _ => {
                self.chunks.insert(root.prefix());
                Ok(())
            }
        }
    }

    fn mark_list(&mut self, id: BlobId) -> Result<()> {
        if list::zeros(id).is_some() || !self.lists.insert(id) {
            return Ok(());
        }
        let list = match self.store.load(id) {
            Ok(Node::List(list)) => list,
            // What was under it cannot be read through it any more. A repair brings both back.
            Ok(Node::Chunk(_)) | Err(Error::Missing(_) | Error::Damaged(_)) => return Ok(()),
            Err(error) => return Err(error),
        };
        if list.level() == 1 {
            self.chunks.extend(list.children().iter().map(|child| child.id.prefix()));
            return Ok(());
        }
        list.children().iter().try_for_each(|child| self.mark_list(child.id))
    }

    fn mark_all(&mut self, ids: Vec<BlobId>) -> Result<()> {
        ids.into_iter().try_for_each(|id| self.mark(id))
    }

    fn keeps(&self, id: BlobId) -> bool {
        self.chunks.contains(&id.prefix()) || self.lists.contains(&id)
    }
}

impl Store {
    /// Drops every blob that is neither pinned nor under a content that `roots` passes to its argument.
    ///
    /// Their space comes back only through [`Self::compact`].
    ///
    /// `roots` must look at the tree only once it is called: from then on, pins are being recorded,
    /// so whatever enters the tree later is safe too.
    pub fn sweep(
        &self,
        effort: Effort,
        roots: impl FnOnce(&mut dyn FnMut(Content)) -> io::Result<()>,
    ) -> Result<Waste> {
        let _alone = self.0.reclaiming.lock();
        self.0.pins.lock().start_recording();
        let swept = self.mark_and_sweep(roots);
        self.0.pins.lock().stop_recording();
        let (blobs, live_bytes) = swept?;
        let least_waste_percent = if effort == Effort::Routine { 50 } else { 1 };
        let mut packs = Vec::new();
        for pack in self.0.packs.list() {
            let (length, live_bytes) =
                (self.0.packs.length(pack)?, live_bytes.get(&pack).copied().unwrap_or(0));
            let dead_bytes = length.saturating_sub(live_bytes);
            if length > 0 && dead_bytes * 100 >= length * least_waste_percent {
                packs.push(Wasteful { pack, live_bytes, dead_bytes });
            }
        }
        // The emptiest give the most for the least copying, and make the room that the others need.
        packs.sort_by_key(|pack| std::cmp::Reverse(pack.live_bytes));
        Ok(Waste { blobs, packs })
    }

    /// Returns how many blobs went, and the bytes that each pack still holds.
    fn mark_and_sweep(
        &self,
        roots: impl FnOnce(&mut dyn FnMut(Content)) -> io::Result<()>,
    ) -> Result<(u64, HashMap<PackId, u64>)> {
        self.sync_index()?;
        let generation = self.0.index.generation();
        let mut marks = Marks { store: self, chunks: HashSet::new(), lists: HashSet::new() };
        let mut marked = Ok(());
        roots(&mut |content| {
            if marked.is_ok() {
                marked = marks.mark(content.into());
            }
        })?;
        marked?;

        let mut lists = Vec::new();
        self.for_each_page(|page| {
            lists.extend(page.iter().filter(|(id, at)| at.level > 0 && !marks.keeps(*id)));
            Ok(())
        })?;
        lists.sort_by_key(|(_, at): &(BlobId, Location)| std::cmp::Reverse(at.level));
        let mut removed = 0;
        for page in lists.chunks(PAGE_ENTRIES) {
            removed += self.remove_unmarked(page, &mut marks, generation)?;
        }
        let mut live_bytes = HashMap::new();
        self.for_each_page(|page| {
            let chunks: Vec<_> = page.iter().filter(|(_, at)| at.level == 0).copied().collect();
            removed += self.remove_unmarked(&chunks, &mut marks, generation)?;
            for (_, location) in page.iter().filter(|(id, _)| marks.keeps(*id)) {
                *live_bytes.entry(location.at.pack).or_default() += u64::from(location.bytes);
            }
            Ok(())
        })?;
        Ok((removed, live_bytes))
    }

    fn for_each_page(&self, mut visit: impl FnMut(&[(BlobId, Location)]) -> Result<()>) -> Result<()> {
        let mut after = None;
        loop {
            let page = self.0.index.read(&self.0.packs, |index| index.page(after, PAGE_ENTRIES))?;
            let Some(&(last, _)) = page.last() else { return Ok(()) };
            visit(&page)?;
            after = Some(last);
        }
    }

    /// Removes the unmarked among `entries`. Whoever pins one finds it either gone or safe.
    fn remove_unmarked(
        &self,
        entries: &[(BlobId, Location)],
        marks: &mut Marks,
        generation: u64,
    ) -> Result<u64> {
        // Most of the marking is done before the lock is taken for good.
        let pinned = self.0.pins.lock().take_recorded();
        marks.mark_all(pinned)?;
        let mut pins = self.0.pins.lock();
        marks.mark_all(pins.take_recorded())?;
        let dead: Vec<BlobId> = entries.iter().map(|&(id, _)| id).filter(|&id| !marks.keeps(id)).collect();
        self.0.index.as_of(generation, |index| index.remove(dead.iter().copied()))?;
        let mut damaged = self.0.damaged.lock();
        for id in &dead {
            damaged.remove(id);
        }
        Ok(dead.len() as u64)
    }

    /// Rewrites the emptiest pack of `waste`, and returns the bytes that this freed. `None` once there is
    /// none left that the disk has room to copy.
    pub fn compact(&self, waste: &mut Waste) -> Result<Option<u64>> {
        let (_alone, packs) = (self.0.reclaiming.lock(), &self.0.packs);
        let available_bytes = self.space()?.available_bytes;
        let Some(Wasteful { pack, .. }) =
            waste.packs.pop().filter(|next| next.live_bytes <= available_bytes / 2)
        else {
            waste.packs.clear();
            return Ok(None);
        };
        packs.close(pack)?;
        let (length, mut copied) = (packs.length(pack)?, 0);
        for (location, blob) in packs.scan(Position { pack, offset: 0 })? {
            if self.locate(blob.id)? == Some(location) {
                packs.append(&blob)?;
                copied += u64::from(record::length(&blob));
            }
        }
        self.sync_index()?;
        self.0.index.write(packs, |index| index.persist())?;
        packs.delete(pack)?;
        Ok(Some(length - copied))
    }
}
