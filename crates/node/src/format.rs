//! The one number that says how everything in a data directory, or in a seed, is laid out.
//!
//! It is plain text in a file of its own, so that every version of the program, and a person, can read it.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;

use crate::error::{Error, at};

/// It rises only with a migration from every earlier one. Types grow without that: see `docs/formats.md`.
pub(crate) const CURRENT: u32 = 56;

/// That of the releases without levels. It opens as it is, but they must not open what this one has written.
const BEFORE_LEVELS: u32 = 55;

pub(crate) const FILE: &str = "format";
const PREFIX: &str = "hawser data format ";

/// Marks a new directory. The caller syncs the directory itself.
pub(crate) fn stamp(dir: &Path) -> Result<(), Error> {
    let path = dir.join(FILE);
    let write = || {
        let mut file = File::create_new(&path)?;
        file.write_all(text().as_bytes())?;
        file.sync_all()
    };
    write().map_err(at(&path))
}

/// Keeps earlier releases from a directory that has been [checked](check). It changes one digit, which needs no room.
pub(crate) fn claim(dir: &Path) -> Result<(), Error> {
    let path = dir.join(FILE);
    let write = || {
        let mut file = File::options().write(true).open(&path)?;
        file.write_all(text().as_bytes())?;
        file.sync_all()
    };
    if of(dir)? == CURRENT { Ok(()) } else { write().map_err(at(&path)) }
}

/// Refuses a directory that this program would misread.
pub(crate) fn check(dir: &Path) -> Result<(), Error> {
    match of(dir)? {
        found @ ..BEFORE_LEVELS => Err(Error::OlderFormat { dir: dir.to_owned(), found }),
        BEFORE_LEVELS..=CURRENT => Ok(()),
        found => Err(Error::NewerFormat { dir: dir.to_owned(), found }),
    }
}

/// One from before there was a number has format 0.
pub(crate) fn of(dir: &Path) -> Result<u32, Error> {
    let path = dir.join(FILE);
    match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
        read => parse(&read.map_err(at(&path))?)
            .ok_or_else(|| Error::Damaged { path, reason: "it does not name a format".to_owned() }),
    }
}

pub(crate) fn text() -> String {
    format!("{PREFIX}{CURRENT}\n")
}

pub(crate) fn parse(text: &[u8]) -> Option<u32> {
    str::from_utf8(text).ok()?.lines().next()?.strip_prefix(PREFIX)?.parse().ok()
}
