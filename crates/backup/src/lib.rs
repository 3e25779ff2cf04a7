//! Backups: a site's rows as of one moment, and the bytes that they name.
//!
//! Nothing in a backup is ever changed, and a manifest is written only after all that it leads to. So an interrupted
//! run harms no earlier one. A record names others by where they lie, so no command needs an index of all blobs.
//!
//! ```text
//! hawser-backup       the format, and which key
//! backups/000007      a manifest ─┬─ the rows' pages
//! packs/3f/3f…        records     └─ the catalogue's pages: object → its contents ── lists ── chunks
//! progress/000008-…   what the run for that number has stored so far
//! pruned/…            the packs that have been removed on purpose
//! ```
//!
//! Only [`Vault::back_up`] talks to a node. Reading a backup needs none, and reaches none.

mod blobs;
mod create;
mod directory;
mod extract;
mod key;
mod manifest;
mod packs;
mod pages;
mod prune;
mod read;
mod source;
mod vault;
mod window;

use std::io;
use std::path::Path;

pub use directory::Directory;
pub use key::Key;
pub use manifest::Summary;
pub use prune::Pruning;
pub use read::Backup;
pub use source::{MAX_BLOBS_ASKED, Mark, Opening, Source, Supply};
pub use vault::Vault;

/// Why a backup cannot be made or used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file system or a bucket said no.
    #[error("cannot use {0}: {1}")]
    Io(String, io::Error),
    /// One of its files is not as it was written.
    #[error("the backup is damaged: {0} {1}")]
    Damaged(String, String),
    /// What was asked cannot be done, for this reason.
    #[error("{0}")]
    Refused(String),
}

/// The outcome of most calls here.
pub type Result<T> = std::result::Result<T, Error>;

/// Hears how long work goes.
pub trait Watcher {
    /// So many more bytes have been dealt with.
    fn advance(&mut self, bytes: u64);
    /// One thing has gone wrong, and the work goes on without it.
    fn complain(&mut self, what: &str, why: &str);
    /// Something is worth knowing about one thing, though nothing has gone wrong.
    fn remark(&mut self, what: &str, remark: &str);
}

/// For `map_err`: names the path that an I/O error is about.
fn at<E: Into<io::Error>>(path: &Path) -> impl Fn(E) -> Error {
    move |error| Error::Io(path.display().to_string(), error.into())
}

fn spell(path: &[hawser_model::Name]) -> String {
    Vec::from_iter(path.iter().map(|name| String::from_utf8_lossy(name.as_bytes()))).join("/")
}
