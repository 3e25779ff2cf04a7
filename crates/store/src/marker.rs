//! Two small files beside the generations: `current` names the one in use, and `damaged` says that
//! a read found it wrong.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use crate::OpenError;

/// The layout of the directory and of keys. Values carry versions of their own.
const FORMAT: u8 = 1;

pub(crate) const CURRENT: &str = "current";
const DAMAGED: &str = "damaged";

fn read(dir: &Path, name: &str) -> Result<Option<Vec<u8>>, OpenError> {
    match fs::read(dir.join(name)) {
        Ok(bytes) => Ok(Some(bytes)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(OpenError::Io(dir.to_owned(), error)),
    }
}

/// What a read has found wrong, if anything.
pub(crate) fn read_damaged(dir: &Path) -> Result<Option<String>, OpenError> {
    Ok(read(dir, DAMAGED)?.map(|reason| String::from_utf8_lossy(&reason).into_owned()))
}

/// The generation in use, if there has ever been one.
pub(crate) fn read_current(dir: &Path) -> Result<Option<u64>, OpenError> {
    let damaged = |reason: String| OpenError::Damaged { dir: dir.to_owned(), reason };
    let Some(bytes) = read(dir, CURRENT)? else { return Ok(None) };
    match checked(&bytes).and_then(<[u8]>::split_first) {
        Some((&FORMAT, number)) if let Ok(number) = number.try_into() => Ok(Some(u64::from_be_bytes(number))),
        Some((&found, _)) => Err(OpenError::Format { dir: dir.to_owned(), found }),
        None => Err(damaged(format!("the file `{CURRENT}` fails its checksum"))),
    }
}

/// The record in `current`, if its checksum holds.
pub(crate) fn checked(bytes: &[u8]) -> Option<&[u8]> {
    let (record, sum) = bytes.split_last_chunk()?;
    (blake3::hash(record) == *sum).then_some(record)
}

/// Durably switches to a generation, which is not damaged.
pub(crate) fn write_current(dir: &Path, number: u64) -> io::Result<()> {
    let record = [&[FORMAT][..], &number.to_be_bytes()].concat();
    let next = dir.join("current.next");
    let mut file = File::create(&next)?;
    file.write_all(&[&record[..], blake3::hash(&record).as_bytes()].concat())?;
    file.sync_all()?;
    fs::rename(next, dir.join(CURRENT))?;
    if dir.join(DAMAGED).exists() {
        fs::remove_file(dir.join(DAMAGED))?;
    }
    File::open(dir)?.sync_all()?;
    dir.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

/// Makes the next open fail. If even this cannot be written, the same read will find it again.
pub(crate) fn write_damaged(dir: &Path, reason: &str) {
    let _ = fs::write(dir.join(DAMAGED), reason);
}
