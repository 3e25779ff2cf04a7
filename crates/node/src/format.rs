//! The one number that says how everything in a data directory, or in a seed, is laid out.
//!
//! It is plain text in a file of its own, so that every version of the program, and a person, can read it.

use std::cmp::Ordering;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;

use crate::error::{Error, at};

/// It rises only with a migration from every earlier one. Types grow without that: see `docs/formats.md`.
pub(crate) const CURRENT: u32 = 55;

pub(crate) const FILE: &str = "format";
const PREFIX: &str = "hawser data format ";

/// Marks a new directory. The caller syncs the directory itself.
pub(crate) fn stamp(dir: &Path) -> Result<(), Error> {
    let path = dir.join(FILE);
    let write = || {
        let mut file = File::create_new(&path)?;
        file.write_all(format!("{PREFIX}{CURRENT}\n").as_bytes())?;
        file.sync_all()
    };
    write().map_err(at(&path))
}

/// Refuses a directory that this program would misread. One from before there was a number has format 0.
pub(crate) fn check(dir: &Path) -> Result<(), Error> {
    let path = dir.join(FILE);
    let found = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => 0,
        read => parse(&read.map_err(at(&path))?)
            .ok_or_else(|| Error::Damaged { path, reason: "it does not name a format".to_owned() })?,
    };
    match found.cmp(&CURRENT) {
        Ordering::Less => Err(Error::OlderFormat { dir: dir.to_owned(), found }),
        Ordering::Equal => Ok(()),
        Ordering::Greater => Err(Error::NewerFormat { dir: dir.to_owned(), found }),
    }
}

fn parse(text: &[u8]) -> Option<u32> {
    str::from_utf8(text).ok()?.lines().next()?.strip_prefix(PREFIX)?.parse().ok()
}
