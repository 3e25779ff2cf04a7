//! The Raft log on disk: numbered segments of checksummed frames, only ever appended to.
//!
//! The files hold a history of [`Record`]s. Playing them gives the [`Log`], which then stays in
//! memory, so the files are read only at start.

mod frame;
mod log;
mod mirror;
mod salvage;
mod spare;
mod unreadable;
mod writer;

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::{fs, io};

use hawser_model::codec;
use serde::{Deserialize, Serialize};

use self::frame::End;
pub(crate) use self::log::{Head, Log, Record};
pub(crate) use self::mirror::restore;
pub(crate) use self::salvage::{Salvage, mend};
pub(crate) use self::unreadable::replace_unreadable;
pub(crate) use self::writer::Writer;

/// The first frame of a segment. It makes all older segments unnecessary, but for their entries.
#[derive(Serialize, Deserialize)]
struct Opening {
    /// The length of this file, and how much of the one before was used: either may be cut short.
    file_bytes: usize,
    previous_end: usize,
    head: Head,
}

#[derive(Clone, Copy)]
struct Segment {
    number: u64,
    /// The highest index of any entry in it.
    last_index: Option<u64>,
}

/// The files as they were found.
#[derive(Default)]
pub(crate) struct Files {
    segments: VecDeque<Segment>,
    /// Where the frames of the last segment end.
    end: usize,
    torn: bool,
}

/// The outcome of reading a log's directory.
pub(crate) enum Found {
    Sound(Log, Files),
    /// Missing or damaged, and why.
    Unusable(String),
}

impl Found {
    /// A last frame that seems torn may be a damaged one, whose body had zeros all along.
    pub fn is_flawless(&self) -> bool {
        matches!(self, Self::Sound(_, files) if !files.torn)
    }
}

fn path(dir: &Path, segment: u64) -> PathBuf {
    dir.join(format!("{segment:012}.log"))
}

/// The numbers of the segments in `dir`, in order.
pub(crate) fn list(dir: &Path) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    if dir.exists() {
        for file in fs::read_dir(dir)? {
            let name = file?.file_name();
            numbers.extend(name.to_str().and_then(|name| name.strip_suffix(".log")?.parse::<u64>().ok()));
        }
    }
    numbers.sort_unstable();
    Ok(numbers)
}

/// Plays the files in `dir`, and changes nothing.
pub(crate) fn read(dir: &Path) -> io::Result<Found> {
    read_with(dir, |path| fs::read(path))
}

fn read_with(dir: &Path, read_file: fn(&Path) -> io::Result<Vec<u8>>) -> io::Result<Found> {
    let (mut log, mut files) = (Log::default(), Files::default());
    for number in list(dir)? {
        let path = path(dir, number);
        match play(number, &read_file(&path)?, &mut log, &mut files) {
            Ok(()) => {}
            Err(Fault::Damage(what)) => return Ok(Found::Unusable(format!("{}: {what}", path.display()))),
            Err(Fault::Format(error)) => {
                return Err(io::Error::other(format!("{}: {error}", path.display())));
            }
        }
    }
    Ok(if files.segments.is_empty() {
        Found::Unusable("it has no files".into())
    } else if !log.is_contiguous() {
        Found::Unusable("some of its entries are missing".into())
    } else {
        Found::Sound(log, files)
    })
}

/// For files that are in use. A frame or a file that is caught as it changes does not look the same twice.
pub(crate) fn find_damage(dir: &Path) -> io::Result<Option<String>> {
    const LOOKS: usize = 10;
    const PAUSE: std::time::Duration = std::time::Duration::from_millis(500);
    let mut earlier = None;
    for _ in 0..LOOKS {
        let fault = match read_with(dir, |path| hawser_reserve::read_past_cache(path, 0..u64::MAX)) {
            Ok(Found::Sound(..)) => break,
            Ok(Found::Unusable(what)) => Some(what),
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => return Err(error),
        };
        if fault.is_some() && fault == earlier {
            return Ok(fault);
        }
        earlier = fault;
        std::thread::sleep(PAUSE);
    }
    Ok(None)
}

enum Fault {
    Damage(String),
    /// The checksum holds, so another version wrote this. It must not be set aside as damaged.
    Format(codec::DecodeError),
}

fn play(number: u64, bytes: &[u8], log: &mut Log, files: &mut Files) -> Result<(), Fault> {
    let bad_frame = |offset| Fault::Damage(format!("wrong checksum at byte {offset}"));
    let body = frame::decode(number, bytes, 0).ok_or_else(|| bad_frame(0))?;
    let opening: Opening = codec::decode(body).map_err(Fault::Format)?;
    if opening.file_bytes != bytes.len() {
        return Err(Fault::Damage(format!("it should be {} bytes long", opening.file_bytes)));
    }
    if files
        .segments
        .back()
        .is_some_and(|last| last.number + 1 != number || files.end != opening.previous_end)
    {
        return Err(Fault::Damage("the file before it is missing or incomplete".into()));
    }
    log.head = opening.head;

    let mut segment = Segment { number, last_index: None };
    let mut offset = frame::length(body.len());
    while let Some(body) = frame::decode(number, bytes, offset) {
        for record in Record::decode_all(body).map_err(Fault::Format)? {
            segment.last_index = segment.last_index.max(record.index());
            log.play(record);
        }
        offset += frame::length(body.len());
    }
    let end = frame::diagnose(number, bytes, offset);
    if end == End::Damaged {
        return Err(bad_frame(offset));
    }
    files.segments.push_back(segment);
    (files.end, files.torn) = (offset, end == End::Torn);
    Ok(())
}

/// Moves every segment into `dir/damaged`, in place of any from an earlier time.
pub(crate) fn set_aside(dir: &Path) -> io::Result<()> {
    move_aside(dir, list(dir)?)
}

fn move_aside(dir: &Path, numbers: Vec<u64>) -> io::Result<()> {
    let aside = dir.join("damaged");
    if numbers.is_empty() {
        return Ok(());
    }
    if aside.exists() {
        fs::remove_dir_all(&aside)?;
    }
    fs::create_dir(&aside)?;
    numbers.into_iter().try_for_each(|number| fs::rename(path(dir, number), path(&aside, number)))
}

pub(crate) fn sync_dir(dir: &Path) -> io::Result<()> {
    fs::File::open(dir)?.sync_all()
}
