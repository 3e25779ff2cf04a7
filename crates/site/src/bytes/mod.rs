//! File bytes inside a site: on a majority before they are named, and on every node in the end.
//!
//! There is one way for bytes to move: a node that should hold a file [pulls](pull) the blobs that it
//! lacks from whichever neighbour has them. A save [asks](secure) its neighbours to do so, and a node
//! that was not asked [finds out](fill) by itself. Only a small file's bytes may go with its name, as [cargo], and
//! a new node of a large site begins by copying [whole packs](wholesale).

mod ahead;
mod allowance;
mod awaiting;
mod cargo;
mod damage;
mod departure;
mod fill;
mod grants;
mod guarantee;
mod history;
mod last_copies;
mod lately;
mod ledger;
mod missing;
mod pull;
mod reach;
mod retired;
mod room;
mod scrub;
mod search;
mod secure;
mod serve;
mod share;
mod stranded;
mod usage;
mod wholesale;

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use hawser_content::{self as content, Purpose, Scrutiny, Store};
use hawser_model::Content;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, mpsc};

use crate::{NodeStatus, Role, Site};
pub use cargo::Cargo;
pub use damage::Damage;
pub use departure::Departure;
pub(crate) use fill::{Filled, Filling};
pub use grants::{Grant, Reclaim};
pub(crate) use guarantee::release_history;
pub(crate) use last_copies::{OnlyCopies, Thinning, note_thinning};
pub(crate) use lately::{Lately, Records};
pub use ledger::OnFullDisk;
use pull::{Goal, Trouble};
pub use reach::SitePin;
pub(crate) use retired::Retired;
pub use scrub::{Scrub, Scrubbed};
pub use search::RoomSearch;
pub use usage::FullDisk;

/// How soon a neighbour that could not be reached is tried again.
const RETRY: Duration = Duration::from_millis(50);

/// How often a read looks whether the bucket is back.
const BUCKET_RETRY: Duration = Duration::from_millis(500);

/// The most that one message carries, or one read asks of a neighbour.
const MESSAGE_BYTES: usize = 4 << 20;

/// A small file is read on the caller's thread, since going to another costs more than the read. But it
/// may wait for the disk, so only this many threads do that at a time.
const MAX_DIRECT_READS: usize = 2;
const DIRECT_READ_BYTES: u64 = 256 << 10;

/// Why bytes cannot be kept or read. An unreachable node is never the reason: then calls wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum BytesError {
    /// `ENOSPC`.
    #[error("the disk is full on this node, or on too many of its site's nodes")]
    Full,
    /// `EIO`.
    #[error("no node of this site has a good copy of the bytes")]
    Lost,
}

impl From<content::Error> for BytesError {
    fn from(error: content::Error) -> Self {
        match error {
            content::Error::Full => Self::Full,
            error => {
                tracing::warn!(%error, "cannot use this node's content store");
                Self::Lost
            }
        }
    }
}

/// This node's bytes, and what is on its way in and out.
pub(crate) struct Keeper {
    store: Store,
    awaiting_names: Mutex<awaiting::AwaitingNames>,
    reach: reach::Reach,
    room: room::Room,
    allowances: allowance::Allowances,
    windows: ahead::Windows,
    grants: grants::Grants,
    direct_reads: Semaphore,
    takes_cargo: AtomicBool,
    convoy: secure::Convoy,
    secured: Mutex<secure::Secured>,
    /// This node's work for the latest change of voters that it was asked about.
    preparation: Mutex<Option<fill::Preparation>>,
    /// How many pulls of each content are under way.
    pulling: Mutex<HashMap<Content, usize>>,
    /// Contents that a read found lacking. At most [`fill::MAX_SUSPECTS`].
    missed: Mutex<Vec<Content>>,
    shares: share::Queues,
    listings: stranded::Listings,
    /// To whoever stages programs' writes on this node.
    departures: Mutex<Option<mpsc::Sender<Departure>>>,
    findings: Mutex<damage::Findings>,
    mend_own_files: std::sync::OnceLock<scrub::MendFiles>,
}

impl Keeper {
    pub fn new(store: Store) -> Self {
        // A bucket may keep a thread waiting for as long as it is down.
        let direct_reads = if store.bucket_state().is_some() { 0 } else { MAX_DIRECT_READS };
        Self {
            store,
            awaiting_names: Mutex::default(),
            reach: Default::default(),
            room: Default::default(),
            allowances: Default::default(),
            windows: Default::default(),
            grants: grants::Grants::new(),
            direct_reads: Semaphore::new(direct_reads),
            convoy: Default::default(),
            secured: Mutex::default(),
            preparation: Mutex::default(),
            takes_cargo: false.into(),
            pulling: Mutex::default(),
            missed: Mutex::default(),
            findings: Mutex::default(),
            mend_own_files: Default::default(),
            shares: Default::default(),
            listings: Mutex::default(),
            departures: Mutex::default(),
        }
    }
}

impl Site {
    /// This node's content store.
    pub fn content(&self) -> &Store {
        &self.0.keeper.store
    }

    /// Reads up to `length` bytes, from a neighbour if this node lacks them or finds them damaged.
    ///
    /// [`BytesError::Lost`] may only mean that the site has replaced `content`, and reclaimed it. If
    /// not, [report the loss](Self::report_loss).
    pub async fn read(&self, content: Content, offset: u64, length: usize) -> Result<Bytes, BytesError> {
        if content.size <= DIRECT_READ_BYTES
            && let Ok(_direct) = self.0.keeper.direct_reads.try_acquire()
            && let Ok(bytes) = self.content().read(content, offset, length)
        {
            return Ok(bytes.into());
        }
        let mut mended = Vec::new();
        loop {
            let read = move |store: &Store| store.without_waiting().read(content, offset, length);
            let read = self.with_store(read).await;
            let outcome = match read {
                Ok(bytes) => return Ok(bytes.into()),
                // It waits here, where it holds no thread and can be given up.
                Err(content::Error::BucketDown) => {
                    tokio::time::sleep(BUCKET_RETRY).await;
                    continue;
                }
                // Blob by blob, since each node may have damage of its own in the range.
                Err(content::Error::Damaged(blob)) if !mended.contains(&blob) => {
                    self.pull(vec![Goal::Repair(blob)], Vec::new(), None).await.map(|_| mended.push(blob))
                }
                Err(_) => Err(Trouble::Unreachable),
            };
            if outcome.is_ok() {
                continue;
            }
            // A whole file may take long to come, and may not fit.
            self.suspect(content);
            match self.read_from_neighbours(content, offset, length).await {
                Ok(bytes) => return Ok(bytes),
                Err(trouble) if let Some(error) = self.verdict_for_program(trouble) => return Err(error),
                Err(_) => tokio::time::sleep(RETRY).await,
            }
        }
    }

    /// Like [`Trouble::verdict`], but a program does not wait for a new node that has died half-way. That may still
    /// have the bytes, so nothing is given up on this word.
    fn verdict_for_program(&self, trouble: Trouble) -> Option<BytesError> {
        let is_awaited =
            |node: &NodeStatus| node.role == Role::Down && !self.0.log.is_newcomer(node.member.id);
        let is_final = trouble == Trouble::Unlikely && !self.nodes().iter().any(is_awaited);
        if is_final { Some(BytesError::Lost) } else { trouble.verdict() }
    }

    /// Has what a [read](Self::read) could not find fetched from another site.
    pub async fn report_loss(&self, content: Content, offset: u64, length: usize) {
        let note = move |store: &Store| match store.read(content, offset, length) {
            Err(content::Error::Missing(blob) | content::Error::Damaged(blob)) => {
                store.note_loss(blob);
                Some(blob)
            }
            _ => None,
        };
        if let Some(blob) = self.with_store(note).await {
            self.have_leader_fetch(blob).await;
        }
    }

    /// Makes this node hold all of `content`, replacing any blobs that have been found damaged.
    pub async fn hold(&self, content: Content) -> Result<(), BytesError> {
        self.hold_until(content, Trouble::verdict).await
    }

    /// Like [`Self::hold`], for a program's call. As with a read, it may fail though a newcomer that is down has the bytes.
    pub async fn hold_for_program(&self, content: Content) -> Result<(), BytesError> {
        self.hold_until(content, |trouble| self.verdict_for_program(trouble)).await
    }

    async fn hold_until(
        &self,
        content: Content,
        verdict: impl Fn(Trouble) -> Option<BytesError>,
    ) -> Result<(), BytesError> {
        self.mend().await;
        loop {
            match self.pull(vec![Goal::Hold(content, Purpose::Repair)], Vec::new(), None).await {
                Ok(_) => return Ok(()),
                Err(trouble) if let Some(error) = verdict(trouble) => return Err(error),
                Err(_) => tokio::time::sleep(RETRY).await,
            }
        }
    }

    /// Like [`Self::hold`], but it does not wait for nodes that are down. Returns whether all of it is now here, and sound.
    pub async fn try_hold(&self, content: Content) -> bool {
        self.mend().await;
        self.pull(vec![Goal::Hold(content, Purpose::Repair)], Vec::new(), None).await.is_ok()
            && self.with_store(move |store| store.prove(content, Scrutiny::Known).is_proven()).await
    }

    /// Whether every node has said that it cannot supply some of `content`. A store that fails has said nothing.
    pub async fn lacks(&self, content: Content) -> bool {
        let pulled = self.pull(vec![Goal::Hold(content, Purpose::Repair)], Vec::new(), None).await;
        matches!(pulled, Err(Trouble::Nowhere))
    }

    async fn with_store<T: Send + 'static>(&self, work: impl FnOnce(&Store) -> T + Send + 'static) -> T {
        let store = self.content().clone();
        blocking(move || work(&store)).await
    }
}

/// Runs `work` on a thread that may block. If the runtime is shutting down, it never returns.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_runtime_is_closing) => std::future::pending().await,
    }
}
