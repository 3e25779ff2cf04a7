//! A mark that bars a log which has gone its own way from ever mixing with the site's.
//!
//! It lists the addresses of the nodes that are the site, one a line.

use std::io::Write;
use std::path::Path;
use std::{fs, io};

use crate::wal::sync_dir;

const MARK: &str = "outdated";

pub(crate) fn mark(dir: &Path, addresses: &[String]) -> io::Result<()> {
    let mut file = fs::File::create(dir.join(MARK))?;
    file.write_all(addresses.join("\n").as_bytes())?;
    file.sync_all()?;
    sync_dir(dir)
}

/// `None` if there is no mark.
pub(crate) fn read(dir: &Path) -> io::Result<Option<Vec<String>>> {
    match fs::read(dir.join(MARK)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => Ok(Some(String::from_utf8_lossy(&bytes?).lines().map(str::to_owned).collect())),
    }
}
