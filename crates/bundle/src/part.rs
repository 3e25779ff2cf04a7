//! One file of a bundle.
//!
//! ```text
//! length 4 | checksum 8 | record       again and again, from a label to an end
//! ```
//!
//! Each checksum covers the one before, so a record cannot go missing unnoticed either. A part gets its
//! name only once it is whole and durable, and is small enough to lose, to write again, and for FAT32.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{BufReader, BufWriter, ErrorKind, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use hawser_content::Blob;
use hawser_model::{FleetId, Seen, codec};
use hawser_replica::{Batch, MAX_MESSAGE_BYTES};
use hawser_trust::Certificates;
use rustix::fs::{Advice, Mode, OFlags};
use serde::{Deserialize, Serialize};

use crate::{Error, Progress, at};

const EXTENSION: &str = "hawser";
const LAST: &str = "-last";
const BUFFER_BYTES: usize = 1 << 20;

type Checksum = [u8; 8];

/// When a bundle was begun, in nanoseconds, so that several on one disk sort in that order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BundleId(pub u64);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Label {
    pub fleet: FleetId,
    pub bundle: BundleId,
    pub number: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Record {
    Label(Label),
    /// Who signs the batches that follow.
    Exporter(Certificates),
    /// With the exporter's signature, which stands for the handshake of a link.
    Batch(Batch, Vec<u8>),
    /// The blobs that follow are this version's. It is said again if they go on in the next part.
    File(Seen),
    /// Children come before their lists.
    Blob(Blob),
    End,
}

fn checksum(previous: Checksum, record: &[u8]) -> Checksum {
    let hash = blake3::Hasher::new().update(&previous).update(record).finalize();
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// The parts in `dir`, in the order in which they were written.
pub(crate) fn list(dir: &Path) -> Result<Vec<PathBuf>, Error> {
    let paths = fs::read_dir(dir).and_then(|names| names.map(|name| Ok(name?.path())).collect());
    let mut paths: Vec<PathBuf> = paths.map_err(at(dir))?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == EXTENSION));
    paths.sort();
    Ok(paths)
}

/// The parts in all of `dirs`, likewise.
pub(crate) fn gather(dirs: &[PathBuf]) -> Result<Vec<PathBuf>, Error> {
    let mut paths = Vec::new();
    for dir in dirs {
        let found = list(dir)?;
        if found.is_empty() {
            return Err(Error::Empty(dir.clone()));
        }
        paths.extend(found);
    }
    paths.sort_by(|a, b| a.file_name().cmp(&b.file_name()));
    Ok(paths)
}

/// What a part's name says: its bundle, its number, and whether it is the last.
pub(crate) fn place(path: &Path) -> Option<(String, u64, bool)> {
    let (bundle, rest) = path.file_stem()?.to_str()?.split_once('-')?;
    Some((bundle.to_owned(), rest.trim_end_matches(LAST).parse().ok()?, rest.ends_with(LAST)))
}

/// Tells a part from others of its name. An export that breaks off just after a part writes that number again, and
/// begins it at the same place, but may end it elsewhere.
pub(crate) fn fingerprint(path: &Path) -> Option<OsString> {
    let file = Reader::open(path).ok()?.0.into_file();
    // That takes in the last checksum.
    let mut end = [0; 16];
    let offset = file.metadata().ok()?.len().checked_sub(end.len() as u64)?;
    file.read_exact_at(&mut end, offset).ok()?;
    Some(format!("{} {:x}", path.file_name()?.display(), u128::from_be_bytes(end)).into())
}

/// Reports the parts that are missing between those in `paths`, and whether others come before or after them.
pub(crate) fn note_gaps(paths: &[PathBuf], progress: &mut Progress) {
    let places: Vec<_> = paths.iter().filter_map(|path| place(path)).collect();
    for parts in places.chunk_by(|a, b| a.0 == b.0) {
        for pair in parts.windows(2).filter(|pair| pair[1].1 > pair[0].1.saturating_add(1)) {
            progress.fail(format!(
                "bundle {} lacks what comes between parts {} and {}",
                pair[0].0, pair[0].1, pair[1].1
            ));
        }
        progress.began_earlier |= parts[0].1 > 0;
        progress.goes_on |= parts.iter().all(|(.., is_last)| !is_last);
    }
}

/// Whether it ends its bundle.
pub(crate) fn is_last(path: &Path) -> bool {
    path.file_stem().and_then(|stem| stem.to_str()).is_some_and(|stem| stem.ends_with(LAST))
}

/// Reads every part in `dirs`, without a node. Forgery shows only when a bundle is applied.
pub fn verify(dirs: &[PathBuf], mut report: impl FnMut(&Progress)) -> Result<Progress, Error> {
    let (mut progress, paths) = (Progress::default(), gather(dirs)?);
    note_gaps(&paths, &mut progress);
    for path in paths {
        match check(&path) {
            Ok(bytes) => (progress.parts, progress.bytes) = (progress.parts + 1, progress.bytes + bytes),
            Err(error) => progress.fail(error),
        }
        report(&progress);
    }
    Ok(progress)
}

/// Returns the part's size.
fn check(path: &Path) -> Result<u64, Error> {
    let (mut reader, _) = Reader::open(path)?;
    while reader.next()?.is_some() {}
    Ok(reader.bytes)
}

pub(crate) struct Writer {
    file: BufWriter<File>,
    unfinished: PathBuf,
    label: Label,
    checksum: Checksum,
    pub bytes: u64,
}

impl Writer {
    pub fn create(dir: &Path, label: Label) -> Result<Self, Error> {
        let unfinished = dir.join("unfinished");
        // The disk may have been anywhere, and this could be a link to one of the node's own files.
        let _ = fs::remove_file(&unfinished);
        let file =
            BufWriter::with_capacity(BUFFER_BYTES, File::create_new(&unfinished).map_err(at(&unfinished))?);
        let mut writer = Self { file, unfinished, label, checksum: Checksum::default(), bytes: 0 };
        writer.write(&Record::Label(label)).map(|()| writer)
    }

    pub fn write(&mut self, record: &Record) -> Result<(), Error> {
        let record = codec::encode(record);
        self.checksum = checksum(self.checksum, &record);
        for piece in [&(record.len() as u32).to_be_bytes()[..], &self.checksum, &record] {
            self.file.write_all(piece).map_err(at(&self.unfinished))?;
            self.bytes += piece.len() as u64;
        }
        Ok(())
    }

    /// Reads it back from the disk before naming it: a bad disk is better found here than at sea.
    pub fn finish(mut self, is_last: bool) -> Result<(), Error> {
        self.write(&Record::End)?;
        self.file.flush().and_then(|()| self.file.get_ref().sync_all()).map_err(at(&self.unfinished))?;
        let _ = rustix::fs::fadvise(self.file.get_ref(), 0, None, Advice::DontNeed);
        check(&self.unfinished)?;
        let (Label { bundle, number, .. }, last) = (self.label, if is_last { LAST } else { "" });
        let path = self.unfinished.with_file_name(format!("{:016x}-{number:06}{last}.{EXTENSION}", bundle.0));
        fs::rename(&self.unfinished, &path).map_err(at(&path))?;
        File::open(path.parent().expect("it is in a directory"))
            .and_then(|dir| dir.sync_all())
            .map_err(at(&path))
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.unfinished);
    }
}

pub(crate) struct Reader {
    file: BufReader<File>,
    path: PathBuf,
    checksum: Checksum,
    pub bytes: u64,
}

impl Reader {
    pub fn open(path: &Path) -> Result<(Self, Label), Error> {
        // Anybody may have had the disk. A pipe, or a link to a device, would hold this thread for good.
        if !path.symlink_metadata().map_err(at(path))?.is_file() {
            return Err(Error::Damaged(path.to_owned(), "is not a regular file".into()));
        }
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = rustix::fs::open(path, flags, Mode::empty()).map_err(|error| at(path)(error.into()))?;
        Self::of(file.into(), path)
    }

    /// For the part that was at `path`.
    pub fn of(file: File, path: &Path) -> Result<(Self, Label), Error> {
        let file = BufReader::with_capacity(BUFFER_BYTES, file);
        let mut reader = Self { file, path: path.to_owned(), checksum: Checksum::default(), bytes: 0 };
        match reader.next()? {
            Some(Record::Label(label)) => Ok((reader, label)),
            _ => Err(reader.damaged("has no label")),
        }
    }

    pub fn into_file(self) -> File {
        self.file.into_inner()
    }

    /// `None` at its end.
    pub fn next(&mut self) -> Result<Option<Record>, Error> {
        let (mut length, mut sum) = ([0; 4], Checksum::default());
        self.fill(&mut length).and_then(|()| self.fill(&mut sum))?;
        // A length that is too great is cut down, and then fails the checksum.
        let mut record = vec![0; (u32::from_be_bytes(length) as usize).min(MAX_MESSAGE_BYTES)];
        self.fill(&mut record)?;
        self.checksum = checksum(self.checksum, &record);
        if self.checksum != sum {
            return Err(self.damaged("is damaged"));
        }
        match codec::decode(&record).map_err(|error| self.damaged(format!("is unreadable ({error})")))? {
            Record::End => Ok(None),
            record => Ok(Some(record)),
        }
    }

    fn fill(&mut self, buffer: &mut [u8]) -> Result<(), Error> {
        self.file.read_exact(buffer).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => self.damaged("is cut short"),
            _ => self.damaged(format!("cannot be read ({error})")),
        })?;
        self.bytes += buffer.len() as u64;
        Ok(())
    }

    pub fn damaged(&self, what: impl std::fmt::Display) -> Error {
        Error::Damaged(self.path.clone(), format!("{what} near byte {}", self.bytes))
    }
}
