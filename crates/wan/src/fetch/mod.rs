//! Fetching the bytes of versions that the log has announced, and supplying them to other sites.
//!
//! [`puller`] decides what to ask of whom, and [`queue`] in what order to answer. The rest carries
//! that out: [`link`] over one link, and [`land`] into the site.

mod job;
mod land;
mod link;
mod message;
mod peer;
mod puller;
mod queue;
mod sweep;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_model::{ObjectId, SiteId, codec};
use hawser_net::{Lane, LinkClosed};
use hawser_site::{Change, Site, View};
use hawser_tree::Event;
use tokio::sync::{Mutex, OwnedSemaphorePermit, mpsc, watch};

use job::Wanted;
use message::{Answer, ByClass, Request};
use puller::{Arrival, Puller, Wants};

/// How often timers and the store's list of damage are looked at.
const TICK: Duration = Duration::from_millis(250);

/// The most inputs that are handled between two polls.
const MAX_INPUTS: usize = 256;

/// Why a link's content traffic ended.
#[derive(Debug, thiserror::Error)]
pub enum FetchError {
    #[error(transparent)]
    Closed(#[from] LinkClosed),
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
    /// Not bounded itself: answers and changes hold a permit, and landings are bounded by the jobs.
    inputs: mpsc::UnboundedSender<Input>,
    inbox: Mutex<mpsc::UnboundedReceiver<Input>>,
    /// Ticks whenever content has landed here.
    landed: watch::Sender<()>,
}

/// One link, among all that there have been to its peer.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct LinkId {
    peer: SiteId,
    serial: u64,
}

enum Input {
    /// With where to put requests for it, which its windows bound.
    Connected(LinkId, mpsc::UnboundedSender<Request>),
    Disconnected(LinkId),
    Answers(LinkId, Vec<Answer>, OwnedSemaphorePermit),
    News,
    /// The objects whose wants have changed, or `None` if that is not known.
    Changed(Option<Vec<ObjectId>>, OwnedSemaphorePermit),
    Landed(Vec<Wanted>),
}

impl Fetcher {
    pub fn new(site: Site) -> Self {
        let (inputs, inbox) = mpsc::unbounded_channel();
        Self(Arc::new(Shared { site, inputs, inbox: Mutex::new(inbox), landed: watch::Sender::new(()) }))
    }

    /// Fetches and lands whatever the site wants, over the links given to [`Self::link`]. Never returns.
    pub async fn run(&self) {
        let changes = self.0.site.changes();
        let mut landers = tokio::task::JoinSet::new();
        let arrivals = ByClass::from_fn(|_| {
            let (sender, receiver) = mpsc::unbounded_channel();
            landers.spawn(land::run(Arc::clone(&self.0), receiver));
            sender
        });
        tokio::join!(self.watch(changes), self.pull(arrivals));
    }

    /// Fetches from and supplies `peer`, until the link ends.
    pub async fn link(&self, peer: SiteId, wants: Lane, bulk: Lane) -> Result<(), FetchError> {
        link::run(&self.0, LinkId { peer, serial: rand::random() }, wants, bulk).await
    }

    async fn watch(&self, mut changes: hawser_site::Changes) {
        let room = Arc::new(tokio::sync::Semaphore::new(MAX_INPUTS));
        loop {
            let objects = match changes.next().await {
                Change::Missed => None,
                Change::Applied(applied) => {
                    let wants = applied.events.iter().filter_map(|(_, event)| match event {
                        Event::Wants(object) => Some(*object),
                        _ => None,
                    });
                    Some(wants.collect::<Vec<_>>())
                }
            };
            if objects.as_ref().is_none_or(|objects| !objects.is_empty())
                && let Ok(permit) = Arc::clone(&room).acquire_owned().await
            {
                self.0.tell(Input::Changed(objects, permit));
            }
        }
    }

    async fn pull(&self, arrivals: ByClass<mpsc::UnboundedSender<Arrival>>) {
        let mut inbox = self.0.inbox.lock().await;
        let site = self.0.site.clone();
        let puller = Puller::new(site.content().clone());
        let mut driver =
            Driver { site, puller, links: HashMap::new(), arrivals, damaged: 0, began: Instant::now() };
        let mut wait = Duration::ZERO;
        loop {
            let mut inputs = Vec::new();
            let _ = tokio::time::timeout(wait, inbox.recv_many(&mut inputs, MAX_INPUTS)).await;
            (driver, wait) = blocking(move || {
                let wait = driver.step(inputs);
                (driver, wait)
            })
            .await;
        }
    }
}

impl Shared {
    fn tell(&self, input: Input) {
        // The inbox is in `self`, so it is never closed.
        let _ = self.inputs.send(input);
    }
}

/// The puller with its surroundings. Each step runs on a thread that may block on the disk.
struct Driver {
    site: Site,
    puller: Puller,
    links: HashMap<SiteId, (LinkId, mpsc::UnboundedSender<Request>)>,
    arrivals: ByClass<mpsc::UnboundedSender<Arrival>>,
    damaged: usize,
    began: Instant,
}

impl Driver {
    /// Returns how long the next step may wait for input.
    fn step(&mut self, inputs: Vec<Input>) -> Duration {
        inputs.into_iter().for_each(|input| self.handle(input));
        let damaged = self.site.content().damaged().len();
        if std::mem::replace(&mut self.damaged, damaged) < damaged {
            self.puller.handle_damage();
        }
        let actions = self.puller.poll(self.began.elapsed(), &self.site.view());
        // A send fails only if its link or this gateway is ending, which undoes the action anyway.
        for (peer, request) in actions.requests {
            let _ = self.links[&peer].1.send(request);
        }
        for arrival in actions.arrivals {
            let _ = self.arrivals[arrival.wanted.class()].send(arrival);
        }
        if !actions.to_share.is_empty() {
            self.site.share(actions.to_share);
        }
        if actions.poll_again { Duration::ZERO } else { TICK }
    }

    fn handle(&mut self, input: Input) {
        let is_current =
            |link: LinkId| self.links.get(&link.peer).is_some_and(|(current, _)| *current == link);
        match input {
            Input::Connected(link, requests) => {
                self.links.insert(link.peer, (link, requests));
                self.puller.handle_connected(link.peer);
            }
            Input::Disconnected(link) if is_current(link) => {
                self.links.remove(&link.peer);
                self.puller.handle_disconnected(link.peer);
            }
            Input::Answers(link, answers, _permit) if is_current(link) => {
                let now = self.began.elapsed();
                answers.into_iter().for_each(|answer| self.puller.handle_answer(now, link.peer, answer));
            }
            Input::Disconnected(_) | Input::Answers(..) => {}
            Input::News => self.puller.handle_news(),
            Input::Changed(Some(objects), _permit) => {
                objects.into_iter().for_each(|object| self.puller.handle_changed(object));
            }
            Input::Changed(None, _permit) => self.puller.handle_unknown_changes(),
            Input::Landed(landed) => landed.into_iter().for_each(|wanted| self.puller.handle_landed(wanted)),
        }
    }
}

impl Wants for View {
    fn after(&self, after: Option<ObjectId>, visit: &mut dyn FnMut(Wanted) -> bool) {
        self.tree().wants(after).all(|want| visit(wanted(&want)));
    }

    fn of(&self, object: ObjectId) -> Vec<Wanted> {
        self.tree().wants_of(object).iter().map(wanted).collect()
    }

    fn primary(&self) -> SiteId {
        self.tree().genesis().primary.id
    }
}

fn wanted(want: &hawser_tree::Want) -> Wanted {
    Wanted { seen: want.seen, content: want.content, author: want.author }
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and will drop this task next.
        Err(_) => std::future::pending().await,
    }
}
