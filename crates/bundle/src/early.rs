//! Parts that were applied before those that they need. **A run that applies the part before one does not succeed without it,**
//! since every disk may have been used by then. It takes the node's spare copy, or else asks for the disk again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Seek;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};

use crate::notes::Note;
use crate::{Error, part};

/// Spare copies take at most one part in so many of the disk's free room.
const SHARE_OF_ROOM: u64 = 16;

/// A part's bundle and number.
type Place = (String, u64);

/// Copies of the last bundle's early parts, with the paths that they had. They have no names, and so go with the process.
#[derive(Default)]
pub(crate) struct Spares(Mutex<BTreeMap<Place, (PathBuf, File)>>);

impl Spares {
    /// Keeps a copy in `dir` of a part that has just been read, if it is early and there is room.
    pub fn set(&self, path: &Path, is_early: bool, dir: &Path) {
        let Some(place) = part::place(path).map(|(bundle, number, _)| (bundle, number)) else { return };
        let mut spares = self.0.lock();
        spares.retain(|other, _| other.0 == place.0 && *other != place);
        let copy = || {
            let (mut part, disk) =
                (part::Reader::open(path).ok()?.0.into_file(), rustix::fs::statvfs(dir).ok()?);
            let files = spares.values().map(|(_, file)| file).chain([&part]);
            let bytes = files.map(|file| Some(file.metadata().ok()?.len())).sum::<Option<u64>>()?;
            if bytes > disk.f_bavail * disk.f_frsize / SHARE_OF_ROOM {
                return None;
            }
            let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
            let mut copy = File::from(rustix::fs::open(dir, flags, Mode::RUSR).ok()?);
            part.rewind()
                .and_then(|()| std::io::copy(&mut part, &mut copy))
                .and_then(|_| copy.rewind())
                .ok()?;
            Some(copy)
        };
        if is_early && let Some(copy) = copy() {
            spares.insert(place, (path.to_owned(), copy));
        }
    }

    pub fn take(&self, place: &Place) -> Option<(PathBuf, File)> {
        self.0.lock().remove(place)
    }
}

pub(crate) struct Early {
    note: Note,
    parts: BTreeSet<Place>,
    read_note: Note,
    /// The last bundle's parts that have been read. One with only the middle of a file is not early, whenever it comes.
    read: BTreeSet<Place>,
}

impl Early {
    pub fn load(beside: &Note) -> Result<Self, Error> {
        let (note, read_note) = (beside.beside("early")?, beside.beside("read")?);
        let (parts, read) = (note.load().unwrap_or_default(), read_note.load().unwrap_or_default());
        Ok(Self { note, parts, read_note, read })
    }

    /// Records how the latest reading of a part has ended.
    pub fn set(&mut self, path: &Path, is_early: bool) -> Result<(), Error> {
        let Some(part) = part::place(path).map(|(bundle, number, _)| (bundle, number)) else { return Ok(()) };
        if self.read.insert(part.clone()) {
            self.read.retain(|other| other.0 == part.0);
            self.read_note.save(&self.read)?;
        }
        let is_news = if is_early { self.parts.insert(part) } else { self.parts.remove(&part) };
        if is_news { self.note.save(&self.parts) } else { Ok(()) }
    }

    /// The first early part after the one at `applied`, if all between have been read, so that its turn has come.
    pub fn due_after(&self, applied: &Path) -> Option<Place> {
        let (bundle, number, _) = part::place(applied)?;
        let mut next = (bundle.clone(), number.checked_add(1)?);
        while self.read.contains(&next) && !self.parts.contains(&next) {
            next.1 = next.1.checked_add(1)?;
        }
        (self.parts.contains(&next) && !self.parts.contains(&(bundle, number))).then_some(next)
    }
}
