//! Saving a file that was changed in place, at the cost of the ranges that were touched.

use std::io;
use std::ops::Range;

use hawser_model::Content;

use crate::{Purpose, Result, Saved, Store, Writer};

const READ_BYTES: u64 = 1 << 20;

/// A range in which a file differs from the version that it is based on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Patch {
    /// Holds new bytes.
    Written(Range<u64>),
    /// Holds zeros: a punched hole, or what a truncation cut off and an extension brought back.
    Zeroed(Range<u64>),
    /// Holds the bytes of another stored file, from an offset in that.
    Copied(Range<u64>, Content, u64),
}

impl Store {
    /// Stores the file of `size` bytes that is `base` with `patches`, and zeros past the base's end.
    ///
    /// `read(offset, buffer)` supplies the written ranges, which the caller has [accepted](Purpose::Accepted).
    ///
    /// # Panics
    ///
    /// If the patches are out of order or overlap.
    pub fn edit(
        &self,
        base: Content,
        size: u64,
        patches: &[Patch],
        read: impl FnMut(u64, &mut [u8]) -> io::Result<()>,
    ) -> Result<Saved> {
        self.edit_for(Purpose::Accepted, base, size, patches, read)
    }

    /// Like [`Self::edit`], with the room that there is for `purpose`.
    pub fn edit_for(
        &self,
        purpose: Purpose,
        base: Content,
        size: u64,
        patches: &[Patch],
        mut read: impl FnMut(u64, &mut [u8]) -> io::Result<()>,
    ) -> Result<Saved> {
        let mut writer = self.writer(purpose);
        let mut buffer = Vec::new();
        let mut done = 0;
        for patch in patches {
            let (Patch::Written(range) | Patch::Zeroed(range) | Patch::Copied(range, ..)) = patch;
            let range = range.start.min(size)..range.end.min(size);
            assert!(done <= range.start && range.start <= range.end, "patches must be sorted and disjoint");
            keep(&mut writer, base, done..range.start)?;
            done = range.end;
            let length = range.end - range.start;
            match *patch {
                Patch::Zeroed(_) => writer.write_zeros(length),
                Patch::Copied(_, from, offset) => writer.copy(from, offset..offset + length)?,
                Patch::Written(_) => {
                    for offset in range.step_by(READ_BYTES as usize) {
                        buffer.resize((done - offset).min(READ_BYTES) as usize, 0);
                        read(offset, &mut buffer)?;
                        writer.write(&buffer)?;
                    }
                }
            }
        }
        keep(&mut writer, base, done..size)?;
        writer.finish()
    }
}

fn keep(writer: &mut Writer, base: Content, range: Range<u64>) -> Result<()> {
    let base_end = base.size.clamp(range.start, range.end);
    writer.copy(base, range.start..base_end)?;
    writer.write_zeros(range.end - base_end);
    Ok(())
}
