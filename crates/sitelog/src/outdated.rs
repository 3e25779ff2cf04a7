//! A mark that bars a log which has gone its own way from ever mixing with the site's.

use std::path::Path;
use std::{fs, io};

use crate::wal::sync_dir;

const MARK: &str = "outdated";

pub(crate) fn mark(dir: &Path) -> io::Result<()> {
    fs::write(dir.join(MARK), [])?;
    sync_dir(dir)
}

pub(crate) fn is_marked(dir: &Path) -> bool {
    dir.join(MARK).exists()
}
