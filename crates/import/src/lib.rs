//! Loads a directory or a tar stream into a site, far faster than copying it through the mount.
//!
//! One thread reads the source and stores its bytes. Meanwhile the batch before is made durable on a
//! majority and named in one command. Nothing in the tree is replaced, and a file that is there with
//! the same size and time is not read again, so an import that was interrupted is simply run again.

mod archive;
mod directory;
mod packer;
mod pax;

use std::io::{self, Read};
use std::path::PathBuf;

use hawser_content::Purpose;
use hawser_model::Name;
use hawser_replica::{Command, Refusal, Reply};
use hawser_site::Site;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};

use packer::{Batch, Packer};

/// Batches that have been read and wait their turn.
const BATCHES_AHEAD: usize = 2;

/// Further problems are only counted.
const PROBLEMS_LISTED: usize = 100;

/// Where the files come from.
pub enum Source {
    /// What is in a directory on this machine.
    Directory {
        /// The directory.
        path: PathBuf,
        /// The node's own data, which is left out if it lies inside.
        data: PathBuf,
    },
    /// An uncompressed tar stream.
    Tar(Box<dyn Read + Send>),
}

/// How far an import has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Files, directories and links that are now in the tree, and durable.
    pub imported: u64,
    /// The size of those that were read.
    pub bytes: u64,
    /// Files that were there already.
    pub unchanged: u64,
    /// Things that were left out.
    pub failed: u64,
    /// What went wrong with the first of them.
    pub problems: Vec<String>,
}

/// Why an import stopped. What it had counted as imported stays.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The source as a whole cannot be read.
    #[error("cannot read the source: {0}")]
    Source(#[from] io::Error),
    /// The bytes cannot be stored on this node.
    #[error("cannot store the files: {0}")]
    Store(#[from] hawser_content::Error),
    /// Or on a majority.
    #[error("cannot store the files: {0}")]
    Majority(#[from] hawser_site::BytesError),
    /// The site refused a batch.
    #[error("the site refused the files: {0}")]
    Refused(#[from] Refusal),
    /// Nobody is waiting for it any more.
    #[error("the import was abandoned")]
    Abandoned,
}

/// Imports `source` under the directory `to`. Directories that have to be made on the way get `owner`.
/// Dropping the future stops the import.
pub async fn import(
    site: &Site,
    source: Source,
    to: Vec<Name>,
    owner: (u32, u32),
    progress: &watch::Sender<Progress>,
) -> Result<(), Error> {
    site.fresh().await;
    let (sender, mut batches) = mpsc::channel(BATCHES_AHEAD);
    let mut packer = Packer::new(site.clone(), to, sender);
    let reading = tokio::task::spawn_blocking(move || {
        let read = match source {
            Source::Directory { path, data } => directory::read(&path, &data, &mut packer),
            Source::Tar(stream) => archive::read(stream, &mut packer),
        };
        // What was read whole before an error is kept.
        read.and(packer.send())
    });
    while let Some(batch) = batches.recv().await {
        load(site, batch, owner, progress).await?;
    }
    reading.await.expect("reading does not panic")
}

async fn load(
    site: &Site,
    batch: Batch,
    owner: (u32, u32),
    progress: &watch::Sender<Progress>,
) -> Result<(), Error> {
    let Batch { shipments, saved, unchanged, mut problems, .. } = batch;
    let contents: Vec<_> = saved.iter().map(|saved| saved.content).collect();
    site.secure_all(&contents, Purpose::Save).await?;
    let Reply::Imported(outcomes) =
        site.execute_remote(Command::Import { owner, shipments: shipments.clone() }).await?
    else {
        unreachable!("an import is answered with its outcomes")
    };
    let goods =
        shipments.iter().flat_map(|shipment| shipment.goods.iter().map(move |thing| (shipment, thing)));
    for ((shipment, thing), outcome) in goods.zip(&outcomes) {
        if let Err(error) = outcome {
            let path: Vec<String> =
                shipment.directory.iter().chain([&thing.name]).map(Name::to_string).collect();
            problems.push(format!("{}: {error}", path.join("/")));
        }
    }
    progress.send_modify(|progress| {
        progress.imported += outcomes.iter().filter(|outcome| outcome.is_ok()).count() as u64;
        progress.bytes += contents.iter().map(|content| content.size).sum::<u64>();
        progress.unchanged += unchanged;
        progress.failed += problems.len() as u64;
        progress.problems.extend(problems);
        progress.problems.truncate(PROBLEMS_LISTED);
    });
    Ok(())
}
