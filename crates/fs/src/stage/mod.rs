//! Writes that have not been saved yet.
//!
//! A [`Stage`] says what changed, and not what it changed: another node may save the file meanwhile,
//! and the same changes then apply to that newer content. So every question takes the size of the base.

mod extents;
mod space;

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;

use self::extents::{Extent, Extents};
use self::space::Allowance;
pub(crate) use self::space::StagingSpace;
use crate::Result;
use crate::error::Cause;

/// A stage with more separate ranges than this must be saved before it takes another.
const MAX_EXTENTS: usize = 1 << 18;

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
    /// The shortest that the file was truncated to. Nothing of the base survives beyond it.
    cut: Option<u64>,
    /// The file reaches at least this offset.
    end: u64,
    /// Holds every staged byte, at its own offset, once they have outgrown their allowance.
    spill: Option<File>,
    allowance: Allowance,
}

impl Stage {
    /// A stage that suits `first`, which the caller goes on to apply.
    pub fn new(space: &StagingSpace, first: &Edit) -> Self {
        let appending = matches!(first, Edit::Append(_));
        let extents = Extents::default();
        Self { extents, appending, cut: None, end: 0, spill: None, allowance: space.allowance() }
    }

    /// Whether `edit` can join this stage. If not, the stage must be saved first: an append has no
    /// offset until then, so it mixes with other edits only after a truncation has fixed the size.
    pub fn takes(&self, edit: &Edit) -> bool {
        let fits = match edit {
            Edit::Truncate(0) => return true,
            Edit::Append(_) => self.appending || self.cut.is_some(),
            _ => !self.appending,
        };
        fits && self.extents.count() < MAX_EXTENTS
    }

    /// `admit` is asked before that many bytes go to the disk.
    pub fn apply(&mut self, edit: &Edit, admit: impl FnOnce(u64) -> Result<()>) -> Result<()> {
        debug_assert!(self.takes(edit));
        match *edit {
            Edit::Append(ref data) if data.is_empty() => {}
            Edit::Write { offset, ref data } => self.write(offset, data, admit)?,
            Edit::Append(ref data) => self.write(self.end, data, admit)?,
            Edit::Zero(Range { start, end }) => {
                self.extents.insert(start, Extent::Zeros(end - start));
                self.end = self.end.max(end);
            }
            Edit::Grow(size) => self.end = self.end.max(size),
            Edit::Truncate(size) => {
                self.extents.remove(size..u64::MAX);
                self.cut = Some(self.cut.map_or(size, |cut| cut.min(size)));
                (self.end, self.appending) = (size, false);
                if size == 0 {
                    self.spill = None;
                    self.allowance.give_back();
                }
            }
        }
        Ok(())
    }

    fn write(&mut self, offset: u64, data: &Bytes, admit: impl FnOnce(u64) -> Result<()>) -> Result<()> {
        let extent = if self.spill.is_none() && self.allowance.take(data.len()) {
            Extent::Memory(data.clone())
        } else {
            admit((self.allowance.taken_bytes() + data.len()) as u64)?;
            let spill = match self.spill.take() {
                Some(spill) => spill,
                None => self.move_to_disk().map_err(Cause::errno)?,
            };
            self.spill.insert(spill).write_all_at(data, offset).map_err(Cause::errno)?;
            Extent::Spilled(data.len() as u64)
        };
        self.extents.insert(offset, extent);
        self.end = self.end.max(offset + data.len() as u64);
        Ok(())
    }

    /// Changes nothing unless all of it succeeds.
    fn move_to_disk(&mut self) -> io::Result<File> {
        let spill = self.allowance.spill_file()?;
        let mut moved = Extents::default();
        for (range, extent) in self.extents.within(0..u64::MAX) {
            if let Extent::Memory(data) = &extent {
                spill.write_all_at(data, range.start)?;
                moved.insert(range.start, Extent::Spilled(extent.len()));
            } else {
                moved.insert(range.start, extent);
            }
        }
        self.extents = moved;
        self.allowance.give_back();
        Ok(spill)
    }

    /// Whether the result is the same on any base.
    pub fn replaces_all(&self) -> bool {
        self.cut == Some(0)
    }

    /// The size of the file.
    pub fn size(&self, base_size: u64) -> u64 {
        match self.cut {
            Some(_) => self.end,
            None if self.appending => base_size + self.end,
            None => base_size.max(self.end),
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
    pub fn read(&self, base_size: u64, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let offset = offset - self.origin(base_size);
        if let Some(spill) = &self.spill {
            return spill.read_exact_at(buffer, offset);
        }
        for (range, extent) in self.extents.within(offset..offset + buffer.len() as u64) {
            let Extent::Memory(data) = extent else { unreachable!("a staged piece has bytes throughout") };
            buffer[(range.start - offset) as usize..][..data.len()].copy_from_slice(&data);
        }
        Ok(())
    }

    fn origin(&self, base_size: u64) -> u64 {
        if self.appending { base_size } else { 0 }
    }
}

#[cfg(test)]
mod tests;
