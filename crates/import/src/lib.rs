//! Loads a directory or a tar stream into a site, far faster than copying it through the mount.
//!
//! One thread reads the source and stores its bytes. Meanwhile earlier batches are made durable on a
//! majority, and still earlier ones are named. Nothing that the tree had before is replaced or opened up, so an
//! import that was interrupted is simply run again. All that is not carried over exactly is in its [`Progress`].
//! A [`mirror`] also follows the source's later changes.

mod archive;
mod attributes;
mod directory;
mod handle;
mod header;
mod loan;
mod memory;
mod mending;
mod mirror;
mod packer;
mod report;

use std::io::{self, Read};
use std::path::PathBuf;

use hawser_content::Purpose;
use hawser_model::Name;
use hawser_replica::{Command, Refusal, Reply};
use hawser_site::Site;
use hawser_tree::{CallError, Imported, Ino, Item, Shipment, may_be_part_of_database, placeholder};
use tokio::sync::{mpsc, watch};

pub use header::{TAR_BLOCK_BYTES, tar_header};
pub use loan::{Loan, lend};
pub use mirror::{Mirror, Mirrored, Mode, mirror};
use packer::{Batch, Packer};
pub use report::Progress;
use report::{Extent, Finding, Ledger};

/// Batches that may wait for each of the two later stages.
const BATCHES_AHEAD: usize = 16;

/// The most in one command, at a site that is otherwise idle. The first save after that waits for them all.
const BATCHES_AT_ONCE: usize = 8;

/// Where the files come from.
pub enum Source {
    /// What is in a directory on this machine.
    Directory {
        /// The directory.
        path: PathBuf,
        /// The right to read it, if that is not the node's own.
        loan: Option<Loan>,
        /// The node's own data, which is never imported.
        data: PathBuf,
    },
    /// A tar stream, which may be compressed.
    Tar(Box<dyn Read + Send>),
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
    /// Too much depends on what an archive has yet to say.
    #[error(
        "over a million things wait for the archive to say who may enter their directories\n\
         hint: name a new directory with --to, or make an archive that begins with its top directory"
    )]
    TooManyWaiting,
    /// What a mirror remembers cannot be read or written.
    #[error("cannot use the memory of earlier passes, in `mirrors` of the data directory: {0}")]
    Memory(#[from] fjall::Error),
    /// Its memory is in use.
    #[error("another pass of this mirror is running")]
    PassRunning,
    /// Mirroring it would remove everything.
    #[error(
        "the source is another directory than at the last pass, and has none of its names\nhint: is the old server mounted?"
    )]
    OtherSource,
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
    // Without an answer it stores again whatever is in the bucket.
    drop(mending::check_bucket(site).await);
    let (sender, batches) = mpsc::channel(BATCHES_AHEAD);
    let reader = site.clone();
    let reading = tokio::task::spawn_blocking(move || {
        let mut packer = Packer::new(reader, to, owner, matches!(source, Source::Tar(_)), sender);
        let read = match source {
            Source::Directory { path, loan, data } => directory::read(&path, loan, &data, &mut packer),
            Source::Tar(stream) => archive::read(stream, &mut packer),
        };
        // What was read whole before an error is kept.
        read.and_then(|()| packer.finish()).and(packer.give_up()).and(packer.send())
    });
    let (secured, to_load) = mpsc::channel(BATCHES_AHEAD);
    let mut ledger = Ledger::default();
    let (securing, loading) =
        tokio::join!(secure(site, batches, secured), load(site, to_load, owner, &mut ledger, progress));
    progress.send_replace(ledger.close());
    // Until then a mount may still show a directory's earlier attributes.
    site.settle().await;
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
    ledger: &mut Ledger,
    progress: &watch::Sender<Progress>,
) -> Result<(), Error> {
    let (mut batches, mut position, mut at_once) = (Vec::new(), site.view().position(), 1);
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
        for file in
            batches.iter().flat_map(|batch| &batch.shipments).flat_map(|it| parts_of_databases(site, it))
        {
            site.note_logs(owner.0, &file).await;
        }
        batches.drain(..).for_each(|batch| account(ledger, batch, owner, &mut outcomes));
        progress.send_replace(ledger.counts.clone());
        let before = std::mem::replace(&mut position, site.view().position());
        at_once = if position.0 - before.0 > 1 { 1 } else { (at_once + 1).min(BATCHES_AT_ONCE) };
    }
    Ok(())
}

/// The files of a shipment that may be a database or its log, as far as the tree shows them.
fn parts_of_databases(site: &Site, Shipment { directory, goods, .. }: &Shipment) -> Vec<Item> {
    let rows = site.view();
    let find = |thing: &Imported| {
        let dir = directory.iter().try_fold(Ino::ROOT, |dir, name| Some(rows.lookup(dir, name).ok()?.ino))?;
        rows.lookup(dir, &thing.name).ok().filter(|it| it.body == thing.body)
    };
    goods.iter().filter(|it| may_be_part_of_database(&it.name, &it.body)).filter_map(find).collect()
}

fn account(
    ledger: &mut Ledger,
    batch: Batch,
    owner: (u32, u32),
    outcomes: &mut impl Iterator<Item = Result<(), CallError>>,
) {
    let Batch { shipments, saved, unchanged, findings, .. } = batch;
    findings.into_iter().for_each(|(path, finding)| ledger.note(path, finding));
    let goods = shipments.iter().flat_map(|it| it.goods.iter().map(move |thing| (&it.directory, thing)));
    for ((directory, thing), outcome) in goods.zip(outcomes) {
        match outcome {
            // The directory that it stands for has yet to come.
            Ok(()) if thing.body.is_directory() && thing.attrs == placeholder(owner, &thing.name) => {}
            Ok(()) => ledger.counts.imported += 1,
            Err(error) => {
                let path = join(directory.iter().chain([&thing.name]));
                ledger.note(path, Finding::Short(Extent::Whole, error.to_string()));
            }
        }
    }
    ledger.counts.bytes += saved.iter().map(|saved| saved.content.size).sum::<u64>();
    ledger.counts.unchanged += unchanged;
}

fn join<'a>(path: impl IntoIterator<Item = &'a Name>) -> Vec<u8> {
    Vec::from_iter(path.into_iter().map(Name::as_bytes)).join(&b'/')
}
