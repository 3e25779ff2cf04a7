//! Loads a directory or a tar stream into a site, far faster than copying it through the mount.
//!
//! One thread reads the source and stores its bytes. Meanwhile earlier batches are made durable on a
//! majority, and still earlier ones are named. Nothing that the tree had before is replaced or opened up, and a file
//! that is there with the same size, time and rights is not read again, so an import that was interrupted is simply run again.

mod archive;
mod directory;
mod handle;
mod header;
mod memory;
mod packer;
mod pax;

use std::io::{self, Read};
use std::path::PathBuf;

use hawser_content::Purpose;
use hawser_model::Name;
use hawser_replica::{Command, Refusal, Reply};
use hawser_site::Site;
use hawser_tree::CallError;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};

pub use header::{TAR_BLOCK_BYTES, tar_header};
use memory::Paths;
use packer::{Batch, Packer};

/// Batches that may wait for each of the two later stages.
const BATCHES_AHEAD: usize = 16;

/// The most in one command, at a site that is otherwise idle. The first save after that waits for them all.
const BATCHES_AT_ONCE: usize = 8;

/// Further problems are only counted.
const PROBLEMS_LISTED: usize = 100;

/// Where the files come from.
pub enum Source {
    /// What is in a directory on this machine.
    Directory {
        /// The directory.
        path: PathBuf,
        /// The node's own data, which is never imported.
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
    /// The first of the directories that the source did not describe, and that are therefore closed.
    pub closed: Vec<String>,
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
    /// The source's top is private, and the destination is not.
    #[error(
        "the source's top directory keeps out people whom the destination lets in\n\
         hint: name a new directory with --to, or give the destination the same owner, mode and access list"
    )]
    OpenDestination,
    /// Nobody is waiting for it any more.
    #[error("the import was abandoned")]
    Abandoned,
}

/// Imports `source` under the directory `to`. If that has to be made, it is as the source's top is, and
/// those above it get `owner`.
/// Dropping the future stops the import.
pub async fn import(
    site: &Site,
    source: Source,
    to: Vec<Name>,
    owner: (u32, u32),
    progress: &watch::Sender<Progress>,
) -> Result<(), Error> {
    site.fresh().await;
    let (sender, batches) = mpsc::channel(BATCHES_AHEAD);
    let reader = site.clone();
    let reading = tokio::task::spawn_blocking(move || {
        let mut packer = Packer::new(reader, to, owner, sender);
        let read = match source {
            Source::Directory { path, data } => directory::read(&path, &data, &mut packer),
            Source::Tar(stream) => archive::read(stream, &mut packer),
        };
        // What was read whole before an error is kept.
        read.and_then(|()| packer.finish()).and(packer.send())
    });
    let (secured, to_load) = mpsc::channel(BATCHES_AHEAD);
    let (securing, loading) =
        tokio::join!(secure(site, batches, secured), load(site, to_load, owner, progress));
    loading.and(securing)?;
    reading.await.expect("reading does not panic")
}

/// Makes the batches' bytes durable, with one flush for all that are waiting.
async fn secure(
    site: &Site,
    mut read: mpsc::Receiver<Batch>,
    secured: mpsc::Sender<Batch>,
) -> Result<(), Error> {
    let mut batches = Vec::new();
    while read.recv_many(&mut batches, BATCHES_AHEAD).await > 0 {
        let contents: Vec<_> =
            batches.iter().flat_map(|batch| &batch.saved).map(|saved| saved.content).collect();
        site.secure_all(&contents, Purpose::Save).await?;
        for batch in batches.drain(..) {
            secured.send(batch).await.map_err(|_| Error::Abandoned)?;
        }
    }
    Ok(())
}

/// Names what the batches hold. While anybody else is working, it takes one at a time.
async fn load(
    site: &Site,
    mut secured: mpsc::Receiver<Batch>,
    owner: (u32, u32),
    progress: &watch::Sender<Progress>,
) -> Result<(), Error> {
    let (mut batches, mut position, mut at_once) = (Vec::new(), site.view().position(), 1);
    let mut refused = Paths::default();
    while secured.recv_many(&mut batches, at_once).await > 0 {
        let shipments: Vec<_> = batches.iter().flat_map(|batch| &batch.shipments).cloned().collect();
        let mut outcomes = Vec::new().into_iter();
        if !shipments.is_empty() {
            let Reply::Imported(replies) = site.execute_remote(Command::Import { owner, shipments }).await?
            else {
                unreachable!("an import is answered with its outcomes")
            };
            outcomes = replies.into_iter();
        }
        progress.send_modify(|progress| {
            batches.drain(..).for_each(|batch| progress.add(batch, &mut outcomes, &mut refused))
        });
        let before = std::mem::replace(&mut position, site.view().position());
        at_once = if position.0 - before.0 > 1 { 1 } else { (at_once + 1).min(BATCHES_AT_ONCE) };
    }
    Ok(())
}

impl Progress {
    fn add(
        &mut self,
        batch: Batch,
        outcomes: &mut impl Iterator<Item = Result<(), CallError>>,
        refused: &mut Paths,
    ) {
        let Batch { shipments, saved, unchanged, mut problems, closed, repeated, .. } = batch;
        for path in repeated.iter().filter(|path| refused.remove(path)) {
            self.failed -= 1;
            let start = format!("{}: ", spell(path));
            self.problems.extract_if(.., |problem| problem.starts_with(&start)).next();
        }
        let goods =
            shipments.iter().flat_map(|shipment| shipment.goods.iter().map(move |thing| (shipment, thing)));
        for ((shipment, thing), outcome) in goods.zip(outcomes) {
            match outcome {
                Ok(()) => self.imported += 1,
                Err(error) => {
                    let path = shipment.directory.iter().chain([&thing.name]);
                    refused.insert(path.clone());
                    problems.push(format!("{}: {error}", spell(path)));
                }
            }
        }
        self.bytes += saved.iter().map(|saved| saved.content.size).sum::<u64>();
        self.unchanged += unchanged;
        self.failed += problems.len() as u64;
        self.problems.extend(problems);
        self.problems.truncate(PROBLEMS_LISTED);
        self.closed.extend(closed);
    }
}

fn spell<'a>(path: impl IntoIterator<Item = &'a Name>) -> String {
    Vec::from_iter(path.into_iter().map(Name::to_string)).join("/")
}
