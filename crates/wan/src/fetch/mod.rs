//! Fetching the bytes of versions that the log has announced, and supplying them to other sites.
//!
//! The decisions are made without clock, socket or thread: [`puller`] says what to ask of whom,
//! [`queue`] in what order to answer, and [`parcel`] in what form to send, with the effort that [`gears`] allows.
//! [`driver`], [`link`], [`crew`], [`rebuild`] and [`land`] carry them out.

mod backlog;
mod class;
mod crew;
mod driver;
mod fresh;
mod gears;
pub(crate) mod history;
pub(crate) mod hurry;
mod job;
mod land;
mod link;
mod message;
pub(crate) mod missing;
mod parcel;
mod patch;
mod peer;
mod puller;
mod queue;
mod rebuild;
pub(crate) mod recall;
mod supply;
mod sweep;
#[cfg(test)]
mod tests;
mod usage;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use hawser_model::{Content, ObjectId, SiteId, codec};
use hawser_net::{Lane, LinkClosed};
use hawser_replica::Horizon;
use hawser_site::{Change, Changes, Site, blocking};
use hawser_tree::Event;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};

use crate::hubs::Plan;
use class::ByClass;
use driver::{Driver, Input, LinkId};
pub use puller::Recalled;

/// The most inputs that are handled between two polls, and the most from the site that may wait.
const MAX_INPUTS: usize = 256;

/// How many batches of answers, from all links' bulk lanes, may be being rebuilt or waiting for the disk.
const MAX_UNSTORED: usize = 32;

/// Why a link's content traffic ended.
#[derive(Debug, thiserror::Error)]
pub enum FetchError {
    #[error(transparent)]
    Closed(#[from] LinkClosed),
    #[error("its content cannot be unpacked: {0}")]
    Unpack(#[from] std::io::Error),
    #[error("it sent nonsense about content: {0}")]
    Decode(#[from] codec::DecodeError),
    #[error("it asked for more content at once than the protocol allows")]
    TooManyAsks,
}

/// A gateway's content traffic. It lasts for one term as leader; all progress is in the store.
#[derive(Clone)]
pub struct Fetcher(Arc<Shared>);

struct Shared {
    site: Site,
    inputs: mpsc::UnboundedSender<Input>,
    inbox: tokio::sync::Mutex<mpsc::UnboundedReceiver<Input>>,
    /// For inputs from this site.
    room: Arc<Semaphore>,
    unstored: Arc<Semaphore>,
    pool: crew::Pool,
    /// Ticks whenever content has landed here.
    landed: watch::Sender<()>,
    workshop: Arc<patch::Workshop>,
    is_seeking: AtomicBool,
    began: Instant,
}

impl Fetcher {
    pub fn new(site: Site) -> Self {
        let (inputs, inbox) = mpsc::unbounded_channel();
        Self(Arc::new(Shared {
            workshop: patch::Workshop::new(site.content().without_waiting()),
            site,
            inputs,
            inbox: inbox.into(),
            room: Semaphore::new(MAX_INPUTS).into(),
            unstored: Semaphore::new(MAX_UNSTORED).into(),
            pool: crew::Pool::default(),
            landed: watch::Sender::new(()),
            is_seeking: false.into(),
            began: Instant::now(),
        }))
    }

    /// Fetches and lands whatever the site wants, over the links given to [`Self::link`]. Never returns.
    pub async fn run(&self, mut horizon: watch::Receiver<Horizon>) {
        horizon.mark_changed();
        let changes = self.0.site.changes();
        let mut landers = tokio::task::JoinSet::new();
        let arrivals = ByClass::from_fn(|_| {
            let (sender, receiver) = mpsc::unbounded_channel();
            landers.spawn(land::run(Arc::clone(&self.0), receiver));
            sender
        });
        let (rebuilds, to_rebuild) = mpsc::unbounded_channel();
        let driver = Driver::new(self.0.site.clone(), arrivals, rebuilds, horizon);
        tokio::join!(self.watch(changes), self.pull(driver), patch::rebuild_all(&self.0, to_rebuild));
    }

    /// Makes the patches that the primary will want, whenever `is_cut_off`. Never returns.
    pub async fn prepare(&self, is_cut_off: impl Fn() -> bool) {
        patch::prepare_while_cut_off(&self.0.site, &self.0.workshop, is_cut_off).await;
    }

    /// Fetches from and supplies `peer`, until the link ends.
    pub async fn link(&self, peer: SiteId, wants: Lane, bulk: Lane) -> Result<(), FetchError> {
        link::run(&self.0, LinkId { peer, serial: rand::random() }, wants, bulk).await
    }

    /// Says whom to ask from now on.
    pub fn follow(&self, plan: Plan) {
        self.0.tell(Input::Plan(plan));
    }

    /// See [`puller::Puller::is_seeking`].
    pub fn is_seeking(&self) -> bool {
        self.0.is_seeking.load(Relaxed)
    }

    /// Puts these files before all others. Returns how many of their bytes are here.
    pub async fn hurry(&self, objects: Vec<ObjectId>) -> Option<u64> {
        let permit = Arc::clone(&self.0.room).acquire_owned().await.ok()?;
        let (reply, arrived) = oneshot::channel();
        self.0.tell(Input::Urgent(objects, reply, permit));
        arrived.await.ok()
    }

    /// See [`puller::Puller::handle_used`].
    pub async fn prefer(&self, files: Vec<ObjectId>, folders: Vec<ObjectId>) {
        if let Ok(permit) = Arc::clone(&self.0.room).acquire_owned().await {
            self.0.tell(Input::Used(files, folders, permit));
        }
    }

    /// See [`puller::Puller::handle_recall`].
    pub async fn recall(&self, content: Content) -> Option<Recalled> {
        let permit = Arc::clone(&self.0.room).acquire_owned().await.ok()?;
        let (reply, recalled) = oneshot::channel();
        self.0.tell(Input::Recall(content, reply, permit));
        recalled.await.ok()
    }

    /// See [`puller::Puller::arrived_by_author`].
    pub async fn arrived(&self) -> HashMap<SiteId, u64> {
        let (reply, arrived) = oneshot::channel();
        self.0.tell(Input::Arrived(reply));
        arrived.await.unwrap_or_default()
    }

    async fn watch(&self, mut changes: Changes) {
        loop {
            let events = match changes.next().await {
                Change::Missed => None,
                Change::Applied(applied) => {
                    let matters = |event: &&Event| matches!(event, Event::Wants(_) | Event::Ashore(_));
                    Some(
                        applied
                            .events
                            .iter()
                            .map(|(_, event)| event)
                            .filter(matters)
                            .cloned()
                            .collect::<Vec<_>>(),
                    )
                }
            };
            if events.as_ref().is_none_or(|events| !events.is_empty())
                && let Ok(permit) = Arc::clone(&self.0.room).acquire_owned().await
            {
                self.0.tell(Input::Changed(events, permit));
            }
        }
    }

    async fn pull(&self, mut driver: Driver) {
        let mut inbox = self.0.inbox.lock().await;
        let mut wait = Duration::ZERO;
        loop {
            let mut inputs = Vec::new();
            let _ = tokio::time::timeout(wait, inbox.recv_many(&mut inputs, MAX_INPUTS)).await;
            let now = self.0.now();
            (wait, driver) = blocking(move || (driver.step(now, inputs), driver)).await;
            self.0.is_seeking.store(driver.is_seeking(), Relaxed);
        }
    }
}

impl Shared {
    fn tell(&self, input: Input) {
        // The inbox is in `self`, so it is never closed.
        let _ = self.inputs.send(input);
    }

    fn now(&self) -> Duration {
        self.began.elapsed()
    }
}
