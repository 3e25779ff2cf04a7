//! Ranges of a file that do not overlap: the last to be inserted wins.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use hawser_content::Saved;

/// What one range holds.
#[derive(Clone, Debug)]
pub(super) enum Extent {
    Memory(Bytes),
    /// A range of a piece that has been put in the content store, and is pinned there.
    Stored {
        piece: Arc<Saved>,
        range: Range<u64>,
        /// The room that saving will need in order to join its beginning to what is before it.
        seam_bytes: u64,
        /// A majority of the site has the piece.
        is_shared: bool,
    },
    Zeros(u64),
}

impl Extent {
    pub fn len(&self) -> u64 {
        match self {
            Self::Memory(data) => data.len() as u64,
            Self::Stored { range, .. } => range.end - range.start,
            Self::Zeros(len) => *len,
        }
    }

    fn unshared_bytes(&self) -> u64 {
        if let Self::Zeros(_) | Self::Stored { is_shared: true, .. } = self { 0 } else { self.len() }
    }

    fn seam_bytes(&self) -> u64 {
        if let Self::Stored { seam_bytes, .. } = self { *seam_bytes } else { 0 }
    }

    fn slice(&self, from: u64, to: u64) -> Self {
        match self {
            Self::Memory(data) => Self::Memory(data.slice(from as usize..to as usize)),
            Self::Stored { piece, range, seam_bytes, is_shared } => {
                let seam_bytes = if from == 0 { to.min(*seam_bytes) } else { 0 };
                let range = range.start + from..range.start + to;
                Self::Stored { piece: piece.clone(), range, seam_bytes, is_shared: *is_shared }
            }
            Self::Zeros(_) => Self::Zeros(to - from),
        }
    }
}

/// Extents by their first offset. None is empty.
#[derive(Default)]
pub(super) struct Extents {
    by_offset: BTreeMap<u64, Extent>,
    seam_bytes: u64,
    unshared_bytes: u64,
}

impl Extents {
    pub fn count(&self) -> usize {
        self.by_offset.len()
    }

    /// The room that saving will need in order to join the pieces that are in the store.
    pub fn seam_bytes(&self) -> u64 {
        self.seam_bytes
    }

    /// What a majority of the site has yet to store.
    pub fn unshared_bytes(&self) -> u64 {
        self.unshared_bytes
    }

    /// A majority of the site now has all the pieces.
    pub fn note_all_shared(&mut self) {
        for extent in self.by_offset.values_mut() {
            if let Extent::Stored { range, is_shared: is_shared @ false, .. } = extent {
                self.unshared_bytes -= range.end - range.start;
                *is_shared = true;
            }
        }
    }

    pub fn insert(&mut self, offset: u64, extent: Extent) {
        if extent.len() == 0 {
            return;
        }
        self.remove(offset..offset + extent.len());
        self.put(offset, extent);
    }

    fn put(&mut self, offset: u64, extent: Extent) {
        self.seam_bytes += extent.seam_bytes();
        self.unshared_bytes += extent.unshared_bytes();
        self.by_offset.insert(offset, extent);
    }

    pub fn remove(&mut self, range: Range<u64>) {
        while let Some((&start, last)) = self.by_offset.range(..range.end).next_back()
            && start + last.len() > range.start
        {
            let last = last.clone();
            self.by_offset.remove(&start);
            self.seam_bytes -= last.seam_bytes();
            self.unshared_bytes -= last.unshared_bytes();
            if start < range.start {
                self.put(start, last.slice(0, range.start - start));
            }
            if start + last.len() > range.end {
                self.put(range.end, last.slice(range.end - start, last.len()));
            }
        }
    }

    /// The extents that overlap `range`, cut to fit it, in order.
    pub fn within(&self, range: Range<u64>) -> impl Iterator<Item = (Range<u64>, Extent)> {
        let first = self.by_offset.range(..=range.start).next_back().map_or(range.start, |(start, _)| *start);
        self.by_offset.range(first..range.end.max(first)).filter_map(move |(&start, extent)| {
            let (from, to) = (start.max(range.start), (start + extent.len()).min(range.end));
            (from < to).then(|| (from..to, extent.slice(from - start, to - start)))
        })
    }
}
