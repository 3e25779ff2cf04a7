//! Listing, copying and hashing the files of a node's stores.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use hawser_site::{CONTENT_DIR, ROWS_DIR};

use crate::Error;

/// A file's size and hash.
pub(crate) type Summed = (u64, [u8; 32]);

/// The stores' files and directories, by their paths from `top`. A directory comes before what is in it.
pub(crate) fn list(top: &Path) -> Result<Vec<PathBuf>, Error> {
    let mut paths: Vec<PathBuf> = vec![ROWS_DIR.into(), CONTENT_DIR.into()];
    let mut next = 0;
    while let Some(path) = paths.get(next).cloned() {
        let whole = top.join(&path);
        if whole.metadata().map_err(at(&whole))?.is_dir() {
            for entry in fs::read_dir(&whole).map_err(at(&whole))? {
                paths.push(path.join(entry.map_err(at(&whole))?.file_name()));
            }
        }
        next += 1;
    }
    paths.retain(|path| !path.strip_prefix(CONTENT_DIR).is_ok_and(hawser_content::is_padding));
    Ok(paths)
}

/// Makes `path` under `to` what it is under `from`. It is durable once it has been hashed.
pub(crate) fn copy(from: &Path, to: &Path, path: &Path) -> Result<(), Error> {
    let (source, copy) = (from.join(path), to.join(path));
    let is_final = hawser_store::is_final(path) || hawser_content::is_final(path);
    if source.is_dir() {
        fs::create_dir(&copy).map_err(at(&copy))
    } else if is_final && fs::hard_link(&source, &copy).is_ok() {
        Ok(())
    } else {
        File::open(&source).map_err(at(&source))?;
        fs::copy(&source, &copy).map(drop).map_err(at(&copy))
    }
}

/// Syncs a file or directory, and sums a file.
pub(crate) fn settle(path: &Path) -> Result<Option<Summed>, Error> {
    let settle = || {
        let file = File::open(path)?;
        file.sync_all()?;
        if file.metadata()?.is_dir() {
            return Ok(None);
        }
        let mut hasher = blake3::Hasher::new();
        hasher.update_reader(file)?;
        Ok(Some((hasher.count(), hasher.finalize().into())))
    };
    settle().map_err(at(path))
}

/// For `map_err`: names the path that an I/O error is about.
pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Error {
    move |error| Error::Io(path.to_owned(), error)
}
