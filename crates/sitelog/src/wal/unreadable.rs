//! Segments with sectors that the disk cannot give.
//!
//! Invariant: an unreadable sector becomes damage like any other, and never passes for the log's end unless the mirror would
//! know better. The segment is replaced by a copy with gaps, since a bad sector cannot be mended a frame at a time.
//! The last such file is kept as `unreadable`.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use hawser_reserve::read_around_bad_sectors;

use super::mirror::{self, Mirrored};
use super::{frame, list, path, sync_dir};

/// No frame and no unwritten sector consists of these.
const DAMAGE: u8 = 0xff;

/// Replaces each such segment. One stays as it is if its mirror fails at the same place, as it would while the whole disk does.
pub(crate) fn replace_unreadable(dir: &Path) -> io::Result<()> {
    for number in list(dir)? {
        let segment = path(dir, number);
        let (mut bytes, gaps) = read_around_bad_sectors(&File::open(&segment)?, 0..u64::MAX)?;
        if gaps.is_empty() {
            continue;
        }
        let Mirrored { bytes: copy, gaps: gaps_of_copy } = mirror::read(dir, number);
        if gaps.iter().any(|gap| gaps_of_copy.contains(gap)) {
            continue;
        }
        if frame::decode(number, &copy, 0).is_none() {
            gaps.into_iter().for_each(|gap| bytes[gap].fill(DAMAGE));
        }
        let (draft, kept) = (dir.join("restored"), dir.join("unreadable"));
        mirror::write(&File::create(&draft)?, &bytes, 0)?;
        if kept.exists() {
            fs::remove_file(&kept)?;
        }
        fs::hard_link(&segment, kept)?;
        fs::rename(draft, &segment)?;
        sync_dir(dir)?;
        tracing::warn!("{} had sectors that cannot be read; check the disk", segment.display());
    }
    Ok(())
}
