//! What the node knows of the pages that the kernel has cached of one open file.

use std::collections::VecDeque;
use std::ops::Range;

use hawser_model::{Content, Time};
use hawser_site::SitePin;

use crate::open::page_copies::TwinsOf;

/// The kernel makes a file's writes one at a time, and an old page is dropped as its write ends or just after.
const REMEMBERED_WRITES: usize = 64;

pub(crate) struct PageCache {
    /// Counts the changes to the bytes that did not pass through the cache.
    pub changes: u64,
    /// The cache was dropped after this many of them.
    ///
    /// The kernel drops it when told to, but a moment later, and a second open in that moment must
    /// not be told to keep it. So a drop counts only once the caller that asked for it is back.
    pub dropped_after: u64,
    /// The kernel may have old pages or an old size, and no call of its own will tell it.
    pub needs_refresh: bool,
    /// The least size at which it may have been given the file's last page, whose rest it has filled with zeros.
    pub ends_at: Option<u64>,
    /// The modification time by which the refresh that is under way knows its own answer.
    pub stamp: Time,
    pub twins: TwinsOf,
    /// The kernel has been given pages.
    is_used: bool,
    /// The oldest version that its pages may be from, if another node has saved over that.
    pub superseded: Option<(Content, SitePin)>,
    /// It has read pages since the last write that went past them.
    was_read: bool,
    /// Bytes that were written past the cache, and that the kernel has not read since.
    ///
    /// It drops their pages before it sends such a write, but a mapping can read them again before the write
    /// is staged. If it then writes those pages back, these bytes of them are old.
    bypassed: VecDeque<Range<u64>>,
}

impl PageCache {
    /// If the kernel has pages from an earlier open, `ends_at` is the file's size.
    pub fn new(is_current: bool, ends_at: Option<u64>) -> Self {
        let (dropped_after, needs_refresh, stamp, bypassed) = Default::default();
        Self {
            changes: (!is_current).into(),
            dropped_after,
            needs_refresh,
            ends_at,
            stamp,
            twins: TwinsOf::new(),
            is_used: ends_at.is_some(),
            superseded: None,
            was_read: ends_at.is_some(),
            bypassed,
        }
    }

    pub fn is_current(&self) -> bool {
        self.changes == self.dropped_after
    }

    /// The file has changed, by no call that this node's kernel has made.
    pub fn outdate(&mut self) {
        self.changes += 1;
        self.needs_refresh = true;
    }

    /// Like [`Self::outdate`], for a save that has replaced `version`.
    pub fn supersede(&mut self, version: (Content, SitePin)) {
        self.outdate();
        if self.is_used {
            self.superseded.get_or_insert(version);
        }
    }

    /// The kernel has written back and dropped all that it had when a refresh began.
    pub fn note_refreshed(&mut self) {
        self.superseded.take_if(|_| !self.needs_refresh);
    }

    /// A write has gone past the cache.
    pub fn bypass(&mut self, range: Range<u64>) {
        self.changes += 1;
        // Not every kernel drops the pages once more after the write.
        self.needs_refresh |= std::mem::take(&mut self.was_read);
        self.bypassed.truncate(REMEMBERED_WRITES - 1);
        self.bypassed.push_front(range);
    }

    /// The kernel is reading `range` into its cache, from a file of `size`.
    pub fn read(&mut self, range: &Range<u64>, size: u64) {
        (self.is_used, self.was_read) = (true, true);
        if range.end > size {
            self.ends_at = Some(self.ends_at.map_or(size, |end| end.min(size)));
        }
        self.renew(range);
    }

    /// Whether the kernel would take zeros for part of the file, if it were told of this size.
    pub fn ends_before(&self, size: u64) -> bool {
        self.ends_at.is_some_and(|end| end < size)
    }

    /// Whatever the kernel has of `range` is as the node has it.
    pub fn renew(&mut self, range: &Range<u64>) {
        self.bypassed = self.bypassed.iter().flat_map(|bypassed| without(bypassed, range)).collect();
    }

    /// The parts of `range` in which pages that are written back can be trusted.
    pub fn trusted(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let cut = |parts: Vec<_>, bypassed| parts.iter().flat_map(|part| without(part, bypassed)).collect();
        self.bypassed.iter().fold(vec![range], cut)
    }
}

fn without(range: &Range<u64>, cut: &Range<u64>) -> impl Iterator<Item = Range<u64>> + use<> {
    let (before, after) = (range.start..range.end.min(cut.start), range.start.max(cut.end)..range.end);
    [before, after].into_iter().filter(|part| !part.is_empty())
}
