//! A second copy of the last two segments, for a node that commits by itself or [trusts its disk](crate::trust).
//!
//! A synced sector that later reads as zeros leaves a segment just as an interrupted write would, so the segment alone
//! cannot tell that an acknowledged frame is gone. Each frame is therefore copied to the same offset of another file, once
//! the segment is synced and before the frame is acknowledged. The two files are used in turn and overwritten in place.
//! What is left of an earlier segment does no harm, since a frame's checks cover the segment's number.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use hawser_model::codec;
use hawser_reserve::{Ballast, is_full, read_around_bad_sectors};

use super::spare::{CACHED_PIECE_BYTES, SEGMENT_BYTES};
use super::{Opening, frame, list, path, sync_dir};

const FILES: u64 = 2;

/// A file grows with the log, by so many zeros at a time that most syncs touch no metadata.
const GROWTH_BYTES: usize = 128 << 10;

fn mirror_path(dir: &Path, segment: u64) -> PathBuf {
    dir.join(format!("mirror-{}", segment % FILES))
}

pub(super) struct Mirror {
    dir: PathBuf,
    ballast: Ballast,
    /// A segment, and how much of it has been copied in this run.
    copied: Option<(u64, usize)>,
}

impl Mirror {
    /// The segments must be durable, and have been [`restore`]d. A backup can hold a mirror that is ahead of them,
    /// and a log that begins afresh uses the same numbers again. So what there is of a mirror is made equal to them.
    pub fn open(dir: &Path, ballast: Ballast) -> io::Result<Self> {
        let segments = list(dir)?;
        for turn in (0..FILES).filter(|turn| mirror_path(dir, *turn).exists()) {
            let file = File::options().write(true).open(mirror_path(dir, turn))?;
            let segment = segments.iter().rfind(|segment| *segment % FILES == turn);
            let mut bytes = segment.map_or(Ok(Vec::new()), |segment| fs::read(path(dir, *segment)))?;
            bytes.resize(file.metadata()?.len() as usize, 0);
            write(&file, &bytes, 0)?;
        }
        Ok(Self { dir: dir.to_owned(), ballast, copied: None })
    }

    /// Makes a durable copy of `segment` up to `end`, all of which must be synced. After an error, call again.
    pub fn copy(&mut self, segment: u64, end: usize) -> io::Result<()> {
        let start = self.copied.filter(|(last, _)| *last == segment).map_or(0, |(_, end)| end);
        // After an error the file may be a new one.
        self.copied = None;
        match self.copy_range(segment, start..end) {
            Err(error) if is_full(&error) && end <= SEGMENT_BYTES => {
                self.ballast.hand_over(&mirror_path(&self.dir, segment))?;
                self.copy_range(segment, 0..end)?
            }
            outcome => outcome?,
        }
        self.copied = Some((segment, end));
        Ok(())
    }

    fn copy_range(&self, segment: u64, Range { start, end }: Range<usize>) -> io::Result<()> {
        let file =
            File::options().write(true).create(true).truncate(false).open(mirror_path(&self.dir, segment))?;
        let is_long_enough = file.metadata()?.len() >= end as u64;
        let mut bytes =
            vec![0; if is_long_enough { end } else { end.next_multiple_of(GROWTH_BYTES) } - start];
        File::open(path(&self.dir, segment))?.read_exact_at(&mut bytes[..end - start], start as u64)?;
        write(&file, &bytes, start)?;
        if start == 0 { sync_dir(&self.dir) } else { Ok(()) }
    }
}

pub(super) fn write(file: &File, bytes: &[u8], offset: usize) -> io::Result<()> {
    for (piece, at) in bytes.chunks(CACHED_PIECE_BYTES).zip((offset..).step_by(CACHED_PIECE_BYTES)) {
        file.write_all_at(piece, at as u64)?;
    }
    file.sync_data()
}

/// Puts back the frames that the mirror has and the segments have lost. Returns whether there were any.
pub(crate) fn restore(dir: &Path) -> io::Result<bool> {
    let (segments, mut has_restored, mut end) = (list(dir)?, false, 0);
    for number in &segments[segments.len().saturating_sub(FILES as usize)..] {
        end = restore_frames(dir, *number, &mut has_restored)?;
    }
    if let Some(last) = segments.last()
        && restore_file(dir, last + 1, end)?
    {
        restore_frames(dir, last + 1, &mut has_restored)?;
    }
    Ok(has_restored)
}

/// What can be read of a mirror.
#[derive(Default)]
pub(super) struct Mirrored {
    pub bytes: Vec<u8>,
    pub gaps: Vec<Range<usize>>,
}

/// The file that is the mirror of `segment`, if that has one.
pub(super) fn read(dir: &Path, segment: u64) -> Mirrored {
    match File::open(mirror_path(dir, segment)).and_then(|it| read_around_bad_sectors(&it, 0..u64::MAX)) {
        Ok((bytes, gaps)) => Mirrored { bytes, gaps },
        Err(error) => {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!("cannot read the mirror of the site log: {error}");
            }
            Mirrored::default()
        }
    }
}

/// Makes a blank file for a segment that only the mirror has, if that follows one which ends at `previous_end`.
fn restore_file(dir: &Path, segment: u64, previous_end: usize) -> io::Result<bool> {
    let copy = read(dir, segment).bytes;
    let opening = frame::decode(segment, &copy, 0).and_then(|body| codec::decode::<Opening>(body).ok());
    let Some(opening) = opening.filter(|opening| opening.previous_end == previous_end) else {
        return Ok(false);
    };
    let draft = dir.join("restored");
    write(&File::create(&draft)?, &vec![0; opening.file_bytes], 0)?;
    fs::rename(draft, path(dir, segment))?;
    sync_dir(dir).map(|()| true)
}

/// Returns where the segment's frames end.
fn restore_frames(dir: &Path, segment: u64, has_restored: &mut bool) -> io::Result<usize> {
    let (copy, bytes, mut offset) = (read(dir, segment).bytes, fs::read(path(dir, segment))?, 0);
    let copy = &copy[..copy.len().min(bytes.len())];
    loop {
        if let Some(body) = frame::decode(segment, &bytes, offset) {
            offset += frame::length(body.len());
        } else if let Some(body) = frame::decode(segment, copy, offset) {
            let frame = &copy[offset..][..frame::length(body.len())];
            write(&File::options().write(true).open(path(dir, segment))?, frame, offset)?;
            *has_restored = true;
            offset += frame.len();
        } else if let Some(next) = frame::next_sound(segment, &bytes, offset) {
            offset = next;
        } else {
            return Ok(offset);
        }
    }
}
