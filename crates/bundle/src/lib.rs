//! Bundles: what a link would carry, carried on removable disks instead.
//!
//! A bundle is a run of numbered files, its [parts](part), spread over any number of disks. It holds
//! what the exporting site would have sent: signed batches of the log, and blobs that are named by their
//! hash. The site that [applies](apply) it checks those exactly as it checks a peer's, and takes batches only
//! from an exporter that it would accept a link from. Taking in any of it twice changes nothing.

mod apply;
mod early;
mod export;
mod notes;
mod part;

use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

pub use apply::{Unfinished, apply};
pub use export::{Export, export, is_unfinished};
pub use part::verify;

/// More are only counted.
const MAX_PROBLEMS: usize = 50;

/// How far an export, an application or a verification has come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// Parts written or read.
    pub parts: u64,
    /// Parts that an interrupted run had done.
    pub resumed_parts: u64,
    /// Their size.
    pub bytes: u64,
    /// Entries of the log.
    pub entries: u64,
    /// The log no longer goes back far enough, so the bundle holds only bytes.
    pub without_log: bool,
    /// The bundle's last part is not among those that were given.
    pub goes_on: bool,
    /// Nor is its first.
    pub began_earlier: bool,
    /// Files that the site still lacks after all that was given.
    pub still_incoming: u64,
    /// The paths of files whose latest changes are not in the log yet, and so not in the bundle.
    pub unlogged: Vec<String>,
    /// Files written, or made readable.
    pub files: u64,
    /// How many things went wrong without stopping the rest.
    pub failures: u64,
    /// The first few of those.
    pub problems: Vec<String>,
}

impl Progress {
    fn fail(&mut self, problem: impl ToString) {
        self.failures += 1;
        if self.problems.len() < MAX_PROBLEMS {
            self.problems.push(problem.to_string());
        }
    }
}

/// Why work on a bundle, or on one part of it, stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file system said no.
    #[error("cannot use {0}: {1}")]
    Io(PathBuf, io::Error),
    /// This node's own bytes cannot be used.
    #[error(transparent)]
    Content(#[from] hawser_content::Error),
    /// They cannot be copied to the site's other nodes.
    #[error(transparent)]
    Site(#[from] hawser_site::BytesError),
    /// Something happened to a part on its way.
    #[error("{0} {1}")]
    Damaged(PathBuf, String),
    /// The site does not show a file whose bytes have come.
    #[error(transparent)]
    Refused(#[from] hawser_replica::Refusal),
    /// See the message.
    #[error("{0} is from another fleet")]
    Foreign(PathBuf),
    /// See the message.
    #[error("there is no bundle in {0}\nhint: give the directory that `hawser bundle export` wrote to")]
    Empty(PathBuf),
    /// See the message.
    #[error(
        "the disk is full, and the bundle is not finished\nhint: run the same command with the next disk"
    )]
    MoreDisks,
    /// See the message.
    #[error("this node is already working on a bundle")]
    Busy,
}

/// For `map_err`: names the path that an I/O error is about.
fn at(path: &Path) -> impl Fn(io::Error) -> Error {
    move |error| Error::Io(path.to_owned(), error)
}
