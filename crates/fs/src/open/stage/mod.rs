//! Writes that have not been saved yet.
//!
//! A [`Stage`] says what changed, and not what it changed: another node may save the file meanwhile,
//! and the same changes then apply to that newer content. So every question takes the size of the base.

mod cost;
mod extents;
mod space;
mod stream;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use hawser_content::{Patch, Purpose, Result, Saved};
use hawser_model::Content;

use self::extents::{Extent, Extents};
use self::space::Allowance;
pub(crate) use self::space::StagingSpace;
use self::stream::{Stored, Stream};

/// A stage with more separate ranges than this must be saved before it takes another.
const MAX_EXTENTS: usize = 1 << 18;

/// Joining two stored pieces makes the chunks around the seam again, which takes at most about this.
const SEAM_BYTES: u64 = 512 << 10;

/// Where the seam is at a cut, only lists are made again.
const SEQUEL_SEAM_BYTES: u64 = 16 << 10;

/// What stays in memory of a long run: its bytes since the last cut, and the writes that they are in.
const RUN_END_BYTES: usize = 2 << 20;

/// One change to a file's bytes.
#[derive(Clone, Debug)]
pub enum Edit {
    /// Writes at an offset.
    Write {
        /// Where.
        offset: u64,
        /// What.
        data: Bytes,
    },
    /// Writes at the end of the file, wherever other nodes have moved that by the time of the save.
    Append(Bytes),
    /// Zeroes a range, growing the file to hold it.
    Zero(Range<u64>),
    /// Makes the file at least this long.
    Grow(u64),
    /// Makes the file exactly this long.
    Truncate(u64),
}

impl Edit {
    /// How far into a file of `size` bytes it reaches.
    pub(crate) fn reach(&self, size: u64) -> u64 {
        match self {
            Self::Write { offset, data } => offset.saturating_add(data.len() as u64),
            Self::Append(data) => size + data.len() as u64,
            Self::Zero(Range { end, .. }) | Self::Grow(end) | Self::Truncate(end) => *end,
        }
    }

    /// The bytes that it replaces or removes, in a file of `size` bytes.
    pub(crate) fn range(&self, size: u64) -> Range<u64> {
        match self {
            Self::Write { offset: start, .. } | Self::Zero(Range { start, .. }) => *start..self.reach(size),
            Self::Append(_) | Self::Grow(_) => size..self.reach(size),
            Self::Truncate(start) => *start..u64::MAX,
        }
    }
}

/// Where a run of a file's bytes comes from.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Piece {
    /// The same offsets of the base.
    Base(Range<u64>),
    /// Staged; [`Stage::read`] has them.
    Staged(Range<u64>),
    Zeros(Range<u64>),
}

/// The unsaved changes to one file.
pub(crate) struct Stage {
    extents: Extents,
    /// Offsets count from the end of the base, wherever that is by the time of the save.
    appending: bool,
    /// They count from here instead.
    appends_at: Option<u64>,
    /// The shortest that the file was truncated to. Nothing of the base survives beyond it.
    cut: Option<u64>,
    /// Since the file was last emptied, something other than an append has changed it.
    has_offsets: bool,
    /// The file reaches at least this offset.
    end: u64,
    /// How many edits have not begun where the one before ended, and where the last did.
    runs: u64,
    run_end: Option<u64>,
    stream: Stream,
    allowance: Allowance,
}

impl Stage {
    /// A stage that suits `first`, which the caller goes on to apply.
    pub fn new(space: &StagingSpace, first: &Edit) -> Self {
        let appending = matches!(first, Edit::Append(_));
        let extents = Extents::default();
        Self {
            extents,
            appending,
            appends_at: None,
            cut: None,
            has_offsets: false,
            end: 0,
            runs: 0,
            run_end: None,
            stream: Stream::default(),
            allowance: space.allowance(),
        }
    }

    /// Whether `edit` can join this stage. If not, the stage must be saved first: an append has no
    /// offset until then, so it mixes with other edits only after a truncation has fixed the size.
    pub fn takes(&self, edit: &Edit) -> bool {
        let fits = match edit {
            Edit::Truncate(0) => return true,
            _ if self.appends_at.is_some() => false,
            Edit::Append(_) => self.appending || self.cut.is_some(),
            _ => !self.appending,
        };
        fits && self.extents.count() < MAX_EXTENTS
    }

    /// Whether [`Self::settle`] may block the thread.
    pub fn is_storing(&self) -> bool {
        self.stream.is_busy()
    }

    /// Whether applying `edit` may block the thread until bytes have been stored.
    pub fn may_block(&self, edit: &Edit) -> bool {
        let (offset, data) = match *edit {
            Edit::Write { offset, ref data } => (offset, data),
            Edit::Append(ref data) => (self.end, data),
            _ => return self.is_storing(),
        };
        self.is_storing() && !self.stream.continues_at(offset)
            || !self.allowance.has_ample_room_for(data.len())
    }

    /// A write is refused, and changes nothing, if the disk is full.
    pub fn apply(&mut self, edit: &Edit) -> Result<()> {
        debug_assert!(self.takes(edit));
        let runs = self.runs_with(edit);
        match *edit {
            Edit::Append(ref data) if data.is_empty() => {}
            Edit::Write { offset, ref data } => self.write(offset, data)?,
            Edit::Append(ref data) => self.write(self.end, data)?,
            Edit::Zero(Range { start, end }) => {
                self.settle();
                self.extents.insert(start, Extent::Zeros(end - start));
                self.end = self.end.max(end);
            }
            Edit::Grow(size) => self.end = self.end.max(size),
            Edit::Truncate(size) => {
                self.settle();
                self.extents.remove(size..u64::MAX);
                self.cut = Some(self.cut.map_or(size, |cut| cut.min(size)));
                (self.end, self.appending, self.appends_at) = (size, false, None);
                if size == 0 {
                    self.allowance.give_all_back();
                }
            }
        }
        (self.runs, self.run_end) = runs;
        match edit {
            Edit::Append(_) => {}
            _ => self.has_offsets = !matches!(edit, Edit::Truncate(0)),
        }
        Ok(())
    }

    /// If it has only emptied the file and appended, it now only appends. Returns whether it has.
    pub fn forget_emptying(&mut self) -> bool {
        let has_only_appended = self.replaces_all() && !self.has_offsets;
        if has_only_appended {
            (self.cut, self.appending) = (None, true);
        }
        has_only_appended
    }

    /// It now applies to an empty file.
    pub fn leave_out_base(&mut self) {
        self.cut = Some(0);
    }

    /// Whether it leaves all of any base as it is.
    pub fn only_appends(&self) -> bool {
        self.appending && self.appends_at.is_none()
    }

    /// If it has nothing but appends, they now begin at `offset`, or else at the base's end again. Returns whether it has.
    pub fn put_appends_at(&mut self, offset: Option<u64>) -> bool {
        self.appends_at = offset.filter(|_| self.appending);
        self.appending
    }

    /// Like [`Self::apply`], but a write needs no room on the disk for as long as it fits in memory.
    pub fn apply_without_room(&mut self, edit: &Edit) -> Result<()> {
        match (self.apply(edit), edit) {
            (Err(hawser_content::Error::Full), &Edit::Write { offset, ref data })
                if self.allowance.take(data.len()) =>
            {
                self.settle();
                (self.runs, self.run_end) = self.runs_with(edit);
                self.extents.insert(offset, Extent::Memory(data.clone()));
                self.end = self.end.max(offset + data.len() as u64);
                self.has_offsets = true;
                Ok(())
            }
            (applied, _) => applied,
        }
    }

    /// Whether it has so many bytes that it may store some before they are saved.
    pub fn is_large(&self) -> bool {
        self.room_needed() >= SEAM_BYTES
    }

    /// About how much more of the disk saving it will take.
    pub fn room_needed(&self) -> u64 {
        self.extents.seam_bytes() + self.allowance.taken_bytes() as u64
    }

    fn write(&mut self, offset: u64, data: &Bytes) -> Result<()> {
        // The grant may not have heard yet.
        self.allowance.store().admit(1, Purpose::Save)?;
        if !self.stream.continues_at(offset) {
            self.settle();
            self.stream.restart_at(offset);
        }
        while self.stream.has_finished_one() {
            self.take_piece();
        }
        let mut fits = self.allowance.take(data.len());
        while !fits && self.stream.is_busy() {
            self.take_piece();
            fits = self.allowance.take(data.len());
        }
        if !fits {
            self.stream.restart_at(offset);
            tokio::task::block_in_place(|| self.move_to_store())?;
            fits = self.allowance.take(data.len());
        }
        let extent = if fits { Extent::Memory(data.clone()) } else { self.store([data])? };
        self.extents.insert(offset, extent);
        self.end = self.end.max(offset + data.len() as u64);
        if fits {
            self.stream.push(data.clone(), &self.allowance);
        }
        Ok(())
    }

    /// Waits for the pieces that are being stored, and ends their run. A save that follows is spared
    /// their work, and no piece can then cover up a later edit.
    pub fn settle(&mut self) {
        while self.stream.is_busy() {
            self.take_piece();
        }
        self.stream.restart_at(self.end);
    }

    fn take_piece(&mut self) {
        let Some(Stored { offset, saved, is_shared, is_sequel, cost_bytes }) = self.stream.take() else {
            return;
        };
        let size = saved.content.size;
        let seam_bytes = size.min(if is_sequel { SEQUEL_SEAM_BYTES } else { SEAM_BYTES });
        self.extents
            .insert(offset, Extent::Stored { piece: Arc::new(saved), range: 0..size, seam_bytes, is_shared });
        self.allowance.give_back(cost_bytes.saturating_sub(if is_sequel { 0 } else { RUN_END_BYTES }));
    }

    /// Stores each run of bytes that is in memory as if it were a file. Saving then copies from
    /// those, which takes their chunks as they are: a large file is written once, and needs its room once.
    fn move_to_store(&mut self) -> Result<()> {
        let in_memory = self.extents.within(0..u64::MAX).filter_map(|(range, extent)| match extent {
            Extent::Memory(data) => Some((range, data)),
            _ => None,
        });
        for run in Vec::from_iter(in_memory).chunk_by(|(first, _), (next, _)| first.end == next.start) {
            let stored = self.store(run.iter().map(|(_, data)| data))?;
            self.extents.insert(run[0].0.start, stored);
        }
        self.allowance.give_all_back();
        Ok(())
    }

    fn store<'a>(&mut self, run: impl IntoIterator<Item = &'a Bytes>) -> Result<Extent> {
        let mut writer = self.allowance.store().writer(Purpose::Granted);
        run.into_iter().try_for_each(|data| writer.write(data))?;
        let piece = Saved { fresh: Vec::new(), ..writer.finish()? };
        let size = piece.content.size;
        Ok(Extent::Stored {
            piece: Arc::new(piece),
            range: 0..size,
            seam_bytes: size.min(SEAM_BYTES),
            is_shared: false,
        })
    }

    /// Stores the file that this stage makes of `base`, followed by the bytes of `base` from `tail` on.
    pub fn build(&self, base: Content, tail: u64, purpose: Purpose) -> Result<Saved> {
        let origin = self.origin(base.size);
        let mut patches = Vec::new();
        for piece in self.pieces(base.size, 0..u64::MAX) {
            match piece {
                Piece::Base(_) => {}
                Piece::Zeros(range) => patches.push(Patch::Zeroed(range)),
                Piece::Staged(range) => {
                    for (at, extent) in self.extents.within(range.start - origin..range.end - origin) {
                        let at = at.start + origin..at.end + origin;
                        patches.push(match extent {
                            Extent::Stored { piece, range: from, .. } => {
                                Patch::Copied(at, piece.content, from.start)
                            }
                            _ => Patch::Written(at),
                        });
                    }
                }
            }
        }
        let end = self.size(base.size);
        let size = end + (base.size - tail);
        patches.extend((end < size).then_some(Patch::Copied(end..size, base, tail)));
        let read =
            |offset, buffer: &mut [u8]| self.read(base.size, offset, buffer).map_err(std::io::Error::other);
        self.allowance.store().edit_for(purpose, base, size, &patches, read)
    }

    /// Whether the result is the same on any base.
    pub fn replaces_all(&self) -> bool {
        self.cut == Some(0)
    }

    /// The size of the file.
    pub fn size(&self, base_size: u64) -> u64 {
        match self.cut {
            Some(_) => self.end,
            None => base_size.max(self.origin(base_size) + self.end),
        }
    }

    /// The pieces that make up `range` of the file, in order. They stop at its end.
    pub fn pieces(&self, base_size: u64, range: Range<u64>) -> Vec<Piece> {
        let end = range.end.min(self.size(base_size));
        let kept = self.cut.map_or(base_size, |cut| cut.min(base_size));
        let origin = self.origin(base_size);
        let mut pieces = Vec::new();
        let untouched = |pieces: &mut Vec<Piece>, from: u64, to: u64| {
            if from < to.min(kept) {
                pieces.push(Piece::Base(from..to.min(kept)));
            }
            if from.max(kept) < to {
                pieces.push(Piece::Zeros(from.max(kept)..to));
            }
        };
        let mut next = range.start;
        for (at, extent) in self.extents.within(next.saturating_sub(origin)..end.saturating_sub(origin)) {
            let at = at.start + origin..at.end + origin;
            untouched(&mut pieces, next, at.start);
            next = at.end;
            match (extent, pieces.last_mut()) {
                (Extent::Zeros(_), _) => pieces.push(Piece::Zeros(at)),
                (_, Some(Piece::Staged(last))) => last.end = at.end,
                _ => pieces.push(Piece::Staged(at)),
            }
        }
        untouched(&mut pieces, next, end);
        pieces
    }

    /// Fills `buffer` from `offset`, all within a [`Piece::Staged`] for the same base.
    pub fn read(&self, base_size: u64, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let offset = offset - self.origin(base_size);
        for (range, extent) in self.extents.within(offset..offset + buffer.len() as u64) {
            let part = &mut buffer[(range.start - offset) as usize..(range.end - offset) as usize];
            match extent {
                Extent::Memory(data) => part.copy_from_slice(&data),
                Extent::Stored { piece, range: from, .. } => {
                    self.allowance.store().read_at(piece.content, from.start, part)?;
                }
                Extent::Zeros(_) => part.fill(0),
            }
        }
        Ok(())
    }

    fn origin(&self, base_size: u64) -> u64 {
        if self.appending { self.appends_at.unwrap_or(base_size) } else { 0 }
    }
}

#[cfg(test)]
mod tests;
