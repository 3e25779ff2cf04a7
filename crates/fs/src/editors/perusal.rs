//! How much a handle has read of another site's version that was new to its process.
//!
//! Only all of it is proof of having seen that version. Over half may be a load that skips what it does not need, and is a guess.
//! Less is a glance, after which the process still works from what it had. It may write over the very bytes that it has read, though.
//! Glances through several handles that add up to all of it are a guess too, since a backup that is made in parts would go unnoticed.
//!
//! **Only the version's own bytes count.** To open it, to read what is staged over it, or to save it unchanged proves nothing.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use hawser_model::Seen;
use hawser_tree::{Basis, Item};
use serde::de::DeserializeOwned;

use crate::FileSystem;
use crate::callers::inquiry::DESCRIPTORS_KNOWN_WITHIN;
use crate::callers::inquiry::Inquiry;
use crate::callers::process::Process;
use crate::editors::guess;
use crate::gate::Device;
use crate::open::file::State;
use crate::open::handles::Handle;
use crate::open::stage::Piece;
use crate::recent::Recent;

/// Reads that would make more separate ranges than this are not counted.
const MOST_RANGES: usize = 4096;
/// How many reloads in parts can be under way.
const RELOADS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Share {
    Nothing,
    Little,
    Most,
    All,
}

pub(crate) struct Perusal {
    /// Of the version that was opened.
    size: u64,
    /// Within a site the last save wins, so any read of its own version counts in full.
    is_foreign: bool,
    /// In order, and with gaps between them.
    read: Vec<Range<u64>>,
    read_bytes: u64,
    /// The kernel reads pages for a mapping, but also on mere advice.
    is_mapped: bool,
    /// However much it reads, that may not be for the editor.
    may_be_aside: bool,
}

impl Perusal {
    pub fn new(size: u64, is_foreign: bool) -> Self {
        Self { size, is_foreign, read: Vec::new(), read_bytes: 0, is_mapped: false, may_be_aside: false }
    }

    fn add(&mut self, range: Range<u64>) {
        let mut joined = if self.is_foreign { range.start..range.end.min(self.size) } else { 0..self.size };
        let first = self.read.partition_point(|it| it.end < joined.start);
        let end = self.read.partition_point(|it| it.start <= joined.end);
        if first < end || self.read.len() < MOST_RANGES {
            for old in self.read.drain(first..end) {
                self.read_bytes -= old.end - old.start;
                joined = joined.start.min(old.start)..joined.end.max(old.end);
            }
            self.read_bytes += joined.end - joined.start;
            self.read.insert(first, joined);
        }
    }

    fn share(&self, bytes: u64) -> Share {
        match bytes {
            0 => Share::Nothing,
            _ if bytes >= self.size => Share::All,
            _ if bytes > self.size / 2 => Share::Most,
            _ => Share::Little,
        }
    }

    fn share_read(&self) -> Share {
        self.share(self.read_bytes)
    }

    /// SQLite knows which of its pages hold nothing.
    fn is_partial(&self, reader: &Handle) -> bool {
        self.read_bytes > 0 && !reader.locks_database.load(Relaxed)
    }

    /// How much goes unread if only the `kept` ranges stay.
    fn share_lost(&self, kept: &[Range<u64>]) -> Share {
        let unread_in = |kept: &Range<u64>| {
            let (start, end) = (kept.start.min(self.size), kept.end.min(self.size));
            let read = self.read[self.read.partition_point(|it| it.end <= start)..].iter();
            let read = read.take_while(|it| it.start < end).map(|it| it.end.min(end) - it.start.max(start));
            end - start - read.sum::<u64>()
        };
        self.share(self.size - self.read_bytes - kept.iter().map(unread_in).sum::<u64>())
    }
}

/// What each process has read of a newer version than it knew, through all its handles.
pub(super) struct Parts(Recent<(Process, Seen), Perusal>);

impl Parts {
    pub fn new() -> Self {
        Self(Recent::new(RELOADS))
    }

    /// Returns whether `range` completes the version, after which the count starts again.
    fn add(&mut self, reload: (Process, Seen), size: u64, range: Range<u64>) -> bool {
        let so_far = self.0.remove(&reload).filter(|it| it.size == size);
        let mut total = so_far.unwrap_or_else(|| Perusal::new(size, true));
        total.add(range);
        let is_complete = total.share_read() == Share::All;
        if !is_complete {
            self.0.insert(reload, total);
        }
        is_complete
    }
}

impl State {
    /// The parts of `range` that still have the bytes of the saved version.
    fn unchanged_within(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let Some(unsaved) = &self.unsaved else { return vec![range] };
        let pieces = unsaved.stage.pieces(self.base().size, range).into_iter();
        pieces.filter_map(|piece| if let Piece::Base(range) = piece { Some(range) } else { None }).collect()
    }
}

impl Handle {
    /// Its save has changed none of the `size` bytes of another site's version, so it may still load that.
    pub fn may_read_afresh(&self, size: u64) {
        let mut perusal = self.perusal.lock();
        if self.can_read() && perusal.is_none() {
            *perusal = Some(Perusal::new(size, true));
            self.knows_content.store(false, Relaxed);
        }
    }

    /// Whether its saves lack proof, whatever their basis. An NFS server reads for caches too, but SQLite reads what it changes.
    pub fn saves_blindly(&self) -> bool {
        self.is_blind.load(Relaxed)
            || self.process.is_some_and(Process::is_nfs_server) && !self.locks_database.load(Relaxed)
    }
}

impl FileSystem {
    /// Whether the staged writes, which have made `saved`, leave another site's work as it was, and some of it unwritten.
    /// The site then has nothing to keep, so the writers' next save must be judged as this one was.
    pub(crate) fn teaches_nothing(&self, state: &State, saved: &Item) -> bool {
        saved.body == state.item.body
            && !state.unchanged_within(0..state.size()).is_empty()
            && self.0.site.view().tree().may_hold_foreign_work(&state.item)
    }

    /// Call it before `handle` is given the bytes of `range`.
    pub(crate) async fn note_read(&self, handle: &Handle, range: Range<u64>, is_for_cache: bool) {
        if handle.perusal.lock().is_none() {
            return;
        }
        let of_version = handle.file.state.lock().await.unchanged_within(range);
        for range in of_version {
            self.note_read_of_version(handle, range, is_for_cache).await;
        }
    }

    async fn note_read_of_version(&self, handle: &Handle, range: Range<u64>, is_for_cache: bool) {
        let is_within = |it: &&Perusal| range.start < it.size.min(range.end);
        let so_far = handle.perusal.lock().as_ref().filter(is_within).map(|it| (it.read_bytes, it.is_mapped));
        let (Some((read_bytes, was_mapped)), Some(editor), Some(name)) =
            (so_far, handle.editor(), handle.name())
        else {
            return;
        };
        let (needs_mapping, mut may_be_aside) = (is_for_cache && handle.bypasses_cache, false);
        if needs_mapping && !was_mapped && !handle.access.execute {
            let (pid, inode) = (editor.process().pid(), handle.file.ino.0);
            match self.look_at_process(|device| Inquiry::HasMapped { pid, device, inode }).await {
                Some(false) => return,
                is_mapped => may_be_aside = is_mapped.is_none(),
            }
        }
        if read_bytes == 0 {
            if !self.counts_as_seen(handle, (editor.process(), name)) || handle.has_written_over() {
                return;
            }
            let item = handle.file.state.lock().await.item.clone();
            self.begin_rereading(editor, handle.thread, name, &item).await;
            handle.has_read();
            may_be_aside |= editor.process().is_rsync();
            may_be_aside |= handle.read_before.is_some() && self.has_opened_output_since(handle);
        }
        let seen = handle.file.state.lock().await.item.seen;
        let mut slot = handle.perusal.lock();
        let Some(perusal) = slot.as_mut() else { return };
        let before = perusal.share_read();
        perusal.add(range.clone());
        perusal.is_mapped |= needs_mapping;
        perusal.may_be_aside |= may_be_aside;
        let (share, may_be_aside) = (perusal.share_read(), perusal.may_be_aside);
        let is_last_part = share == Share::Little
            && handle.read_before.is_some_and(|it| it != seen)
            && self.0.editors.lock().parts.add((editor.process(), seen), perusal.size, range);
        if (is_last_part || share != before && share != Share::Little) && !handle.has_written_over() {
            slot.take_if(|_| share == Share::All);
            let basis = Basis { seen, may_be_outdated: share != Share::All || may_be_aside };
            self.0.editors.lock().read(editor, name, basis);
        }
    }

    /// The earlier version that a file's unsaved writes are based on, although a writer has read in the present one.
    /// A writer who only may have missed that one is marked as blind.
    pub(crate) async fn doubted_basis(&self, state: &State) -> Option<Basis> {
        let unsaved = state.unsaved.as_ref()?;
        let (mut kept, mut written) = (Vec::new(), 0);
        for piece in unsaved.stage.pieces(state.base().size, 0..state.size()) {
            match piece {
                Piece::Base(range) => kept.push(range),
                Piece::Staged(range) => written += range.end - range.start,
                Piece::Zeros(_) => {}
            }
        }
        let mut doubted = None;
        for handle in Vec::from_iter(unsaved.writers.keys().filter_map(|id| self.0.handles.get(*id).ok())) {
            let Some((editor, name)) = handle.editor().zip(handle.name()) else { continue };
            self.0.editors.lock().rereadings.note_written(editor.process(), std::mem::take(&mut written));
            let note_kept = |perusal: &Option<Perusal>| {
                let has_unread = |it: &Perusal| it.is_partial(&handle) && it.share_read() != Share::All;
                if perusal.as_ref().is_some_and(has_unread) {
                    self.0.editors.lock().keeps_unread_bytes(editor, name);
                }
            };
            if unsaved.stage.only_appends() {
                note_kept(&handle.perusal.lock());
                continue;
            }
            let reviewed = self.review_rereading(editor, name).await;
            let mut slot = handle.perusal.lock();
            let lost = slot.as_ref().filter(|it| it.is_partial(&handle)).map(|it| it.share_lost(&kept));
            // The unread bytes that this save keeps are at stake in the next.
            slot.take_if(|_| lost != Some(Share::Nothing));
            note_kept(&slot);
            let unproven = guess(state.item.seen);
            let basis = match lost {
                None | Some(Share::Nothing) => reviewed,
                Some(Share::Little) => reviewed.or(Some(unproven)),
                Some(Share::Most | Share::All) => Some(handle.read_before.map_or(unproven, guess)),
            };
            handle.is_blind.fetch_or(basis == Some(unproven), Relaxed);
            doubted = doubted.or(basis.filter(|it| *it != unproven));
        }
        doubted
    }

    /// Whether the process that opened `input` has since opened another file for writing, as whatever copies a file does.
    fn has_opened_output_since(&self, input: &Handle) -> bool {
        let is_later = |it: &Handle| it.process == input.process && it.id.0 > input.id.0;
        !self.0.handles.those(|it| is_later(it) && it.may_write() && it.file.ino != input.file.ino).is_empty()
    }

    /// `None` if the process is hidden, or `/proc` takes too long.
    pub(super) async fn look_at_process<T: DeserializeOwned + Send + 'static>(
        &self,
        inquiry: impl FnOnce(Device) -> Inquiry,
    ) -> Option<T> {
        let (shared, inquiry) = (self.0.clone(), inquiry(*self.0.device.get()?));
        let look = hawser_site::blocking(move || shared.inquire(inquiry));
        tokio::time::timeout(DESCRIPTORS_KNOWN_WITHIN, look).await.ok()?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_byte_counts_once_in_whatever_order_it_is_read() {
        let mut perusal = Perusal::new(100, true);
        for (range, share) in [
            (90..4096, Share::Little),
            (0..30, Share::Little),
            (0..30, Share::Little),
            (20..60, Share::Most),
            (61..95, Share::Most),
            (60..61, Share::All),
        ] {
            perusal.add(range);
            assert_eq!(perusal.share_read(), share);
        }
    }

    #[test]
    fn only_bytes_that_are_neither_read_nor_kept_are_lost() {
        let mut perusal = Perusal::new(100, true);
        perusal.add(10..20);
        assert_eq!(perusal.share_lost(&[0..12, 18..500]), Share::Nothing);
        assert_eq!(perusal.share_lost(&[0..12, 21..100]), Share::Little);
        assert_eq!(perusal.share_lost(&[]), Share::Most);
    }
}
