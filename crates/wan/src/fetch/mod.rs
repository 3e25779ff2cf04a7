//! Fetching the bytes of versions that the log has announced, and supplying them to other sites.
//!
//! The decisions are made without clock, socket or thread: [`puller`] says what to ask of whom,
//! [`queue`] in what order to answer, and [`parcel`] in what form to send, with the effort that [`gears`] allows.
//! [`driver`], [`link`], [`crew`], [`rebuild`] and [`land`] carry them out.

mod backlog;
mod class;
mod consent;
mod crew;
mod driver;
mod fresh;
mod gears;
mod haul;
pub(crate) mod history;
pub(crate) mod hurry;
pub(crate) mod inherit;
mod job;
mod land;
mod link;
mod log_first;
mod message;
pub(crate) mod missing;
mod parcel;
mod patch;
mod peer;
mod puller;
mod queue;
mod rebuild;
pub(crate) mod recall;
mod shorthand;
mod stranded;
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
use crate::metered::Meter;
use class::ByClass;
use driver::{Driver, Input, LinkId};
pub use puller::Recalled;

/// The most inputs that are handled between two polls, and the most from the site that may wait.
const MAX_INPUTS: usize = 256;

/// How many batches of answers, from all links' bulk lanes, may be being rebuilt or waiting for the disk.
const MAX_UNSTORED: usize = 96;

/// How many links may compress fresh saves against megabytes of earlier ones. An office sends those to every other office.
const LARGE_EXPRESS_STREAMS: usize = 4;

/// Likewise for all other content, at up to 30 MB for each maker. Links between a slow site and its hub are not counted.
const LARGE_BULK_STREAMS: usize = 4;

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
    meter: Arc<Meter>,
    inputs: mpsc::UnboundedSender<Input>,
    inbox: tokio::sync::Mutex<mpsc::UnboundedReceiver<Input>>,
    /// For inputs from this site.
    room: Arc<Semaphore>,
    unstored: Arc<Semaphore>,
    pool: crew::Pool,
    /// See [`LARGE_EXPRESS_STREAMS`].
    large_express: Semaphore,
    large_bulk: Semaphore,
    /// Ticks whenever content has landed here.
    landed: watch::Sender<()>,
    workshop: Arc<patch::Workshop>,
    plan: parking_lot::Mutex<Plan>,
    is_seeking: AtomicBool,
    began: Instant,
}

impl Fetcher {
    pub(crate) fn new(site: Site, meter: Arc<Meter>) -> Self {
        let (inputs, inbox) = mpsc::unbounded_channel();
        Self(Arc::new(Shared {
            workshop: patch::Workshop::new(site.content().without_waiting()),
            site,
            meter,
            inputs,
            inbox: inbox.into(),
            room: Semaphore::new(MAX_INPUTS).into(),
            unstored: Semaphore::new(MAX_UNSTORED).into(),
            pool: crew::Pool::default(),
            large_express: Semaphore::new(LARGE_EXPRESS_STREAMS),
            large_bulk: Semaphore::new(LARGE_BULK_STREAMS),
            landed: watch::Sender::new(()),
            plan: Default::default(),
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
        let driver = Driver::new(self.0.site.clone(), self.0.meter.clone(), arrivals, rebuilds, horizon);
        tokio::join!(self.watch(changes), self.pull(driver), patch::rebuild_all(&self.0, to_rebuild));
    }

    /// Makes the patches that absent sites will want, or the primary whenever `is_cut_off`. Never returns.
    pub async fn prepare(&self, is_cut_off: impl Fn() -> bool) {
        patch::prepare(&self.0.site, &self.0.workshop, &self.0.plan, is_cut_off).await;
    }

    /// Fetches from and supplies `peer`, until the link ends.
    pub async fn link(&self, peer: SiteId, wants: Lane, bulk: Lane) -> Result<(), FetchError> {
        link::run(&self.0, LinkId { peer, serial: rand::random() }, wants, bulk).await
    }

    /// Says whom to ask from now on.
    pub fn follow(&self, plan: Plan) {
        *self.0.plan.lock() = plan.clone();
        self.0.tell(Input::Plan(plan));
    }

    /// Whether this site's link is under a budget just now.
    pub fn has_budget(&self) -> bool {
        self.0.meter.standing().borrow().budget().is_some()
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
