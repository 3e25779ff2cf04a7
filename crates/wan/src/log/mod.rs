//! Drives anti-entropy over links. Every decision is [`Exchange`]'s; this supplies the clock, the
//! lanes and the site log. A new link starts from what each side holds, so any interruption resumes.

mod dispatch;
pub(crate) mod transfer;
pub mod wire;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use hawser_model::{SiteId, codec};
use hawser_net::{FAR_AWAY, Lane, LaneReceiver, LaneSender, LinkClosed};
use hawser_replica::{Command, EFFORT, Exchange, Horizon, Impasse, Log, Message, Refusal};
use hawser_site::{Site, Sort};
use hawser_tree::CallError;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, watch};

use crate::LinkError;
use crate::hubs::Sources;
use crate::links::founding::Said;
use crate::log::dispatch::{Dispatch, Portion};
use crate::log::transfer::Inbox;
use crate::log::wire::elastic::STAYS_LARGE;
use crate::log::wire::{Decoder, Encoder};

/// How often the exchange is told the time.
const TICK: Duration = Duration::from_millis(100);

/// While some batches are ingested, more are decoded until they pass this. They then go in together, as some ten
/// large slices, of which only the first has nothing to overlap with.
const AHEAD_BYTES: usize = 2 << 20;

/// A batch costs a signature and a packet, several times what an entry does. So once a distant peer has
/// all there is, what comes within this time of the last batch goes together, or within twice that in a large fleet.
const GATHER_FOR: Duration = Duration::from_millis(300);

/// For a near peer it is this for each site that follows this one. So the primary's batches do not grow with the
/// square of the fleet, and a small fleet waits for nothing.
const GATHER_FOR_EACH: Duration = Duration::from_millis(8);
const GATHER_NEAR_AT_MOST: Duration = Duration::from_millis(200);

/// How many links may wait for the exchange on a thread of their own.
const TURNS: usize = 2;

/// How long batches from a peer are ignored after one that was poison, unless an administrator clears that.
const PAUSE_FOR: Duration = Duration::from_secs(600);

pub(crate) struct Trader {
    pub(crate) site: Site,
    exchange: Mutex<Exchange>,
    started: Instant,
    dispatch: Dispatch,
    turns: Semaphore,
    followers: AtomicUsize,
    is_large_fleet: AtomicBool,
    /// The peers with which a transfer or an audit may be needed.
    pub(crate) at_odds: watch::Sender<BTreeSet<SiteId>>,
    /// The entries that are not fresh: the exchange's horizon, and all that were here at the start.
    pub(crate) horizon: watch::Sender<Horizon>,
    /// Written during a transfer, which other sites' entries would overtake. They are taken in under a read lock.
    pub(crate) transferring: tokio::sync::RwLock<()>,
    /// Held while a state is read, for a transfer or an audit.
    pub(crate) reading: std::sync::Arc<tokio::sync::Mutex<()>>,
    /// What the last audit of each site found to differ.
    pub(crate) differing: Mutex<BTreeMap<SiteId, Vec<String>>>,
}

impl Trader {
    pub(crate) fn new(site: Site, exchange: Exchange) -> Self {
        let (transferring, reading, differing) = Default::default();
        Self {
            horizon: watch::Sender::new(Horizon::of(&site.view().log())),
            site,
            exchange: exchange.into(),
            started: Instant::now(),
            dispatch: Dispatch::default(),
            turns: Semaphore::new(TURNS),
            followers: AtomicUsize::new(0),
            is_large_fleet: AtomicBool::new(false),
            at_odds: watch::Sender::default(),
            transferring,
            reading,
            differing,
        }
    }

    pub(crate) fn is_transferring(&self) -> bool {
        self.with(|exchange, _, log| exchange.is_giving_way(log) || log.is_adopting())
    }

    pub(crate) fn impasses(&self) -> BTreeMap<SiteId, Impasse> {
        self.exchange.lock().impasses(self.started.elapsed())
    }

    /// The sites that show another tree after the same commits, each with what is known to differ.
    pub(crate) fn diverged(&self) -> BTreeMap<SiteId, Vec<String>> {
        let (sites, differing) =
            (self.with(|exchange, _, log| exchange.diverged(log)), self.differing.lock());
        sites.into_iter().map(|site| (site, differing.get(&site).cloned().unwrap_or_default())).collect()
    }

    pub(crate) fn arrears(&self, peer: SiteId) -> Option<hawser_replica::Arrears> {
        self.with(|exchange, _, log| exchange.arrears(log, peer))
    }

    pub(crate) fn confirm_to(&self, peer: SiteId) {
        self.with(|exchange, _, _| exchange.confirm_to(peer));
        self.dispatch.stir();
    }

    pub(crate) fn set_primary_lag(&self, lags: bool) {
        self.with(|exchange, _, _| exchange.handle_primary_lag(lags));
        self.dispatch.stir();
    }

    pub(crate) fn set_sources(&self, Sources { hub, feeder, is_large_fleet }: Sources) {
        self.is_large_fleet.store(is_large_fleet, Relaxed);
        self.with(|exchange, _, _| {
            exchange.handle_hub(hub);
            exchange.handle_feeder(feeder);
        });
        self.dispatch.stir();
    }

    /// Resolves when [`Exchange::is_outdated`].
    pub(crate) async fn outdated(&self) {
        while !self.with(|exchange, _, log| exchange.is_outdated(log)) {
            tokio::time::sleep(TICK).await;
        }
    }

    /// Passes on the time and the growth of the log, and has the site do what the exchange asks.
    pub(crate) async fn run(&self) {
        let stir = async {
            let mut positions = self.site.positions();
            loop {
                self.with(|exchange, now, log| {
                    exchange.handle_tick(now, log);
                    self.round(exchange, now, log)
                });
                tokio::select! {
                    changed = positions.changed() => if changed.is_err() { break },
                    () = self.dispatch.stirred() => {}
                    () = tokio::time::sleep(TICK) => {}
                }
            }
        };
        let duties = async {
            loop {
                let duty = self.with(|exchange, now, log| exchange.duty(now, log, EFFORT));
                let Some(duty) = duty.filter(|duty| !self.is_premature(duty)) else {
                    tokio::time::sleep(TICK).await;
                    continue;
                };
                if let Err(refusal) = self.site.execute_remote(duty).await {
                    tracing::error!(%refusal, "the primary cannot resume committing");
                    tokio::time::sleep(Duration::from_secs(10)).await;
                }
            }
        };
        tokio::select! {
            () = stir => {}
            () = duties => {}
        }
    }

    fn round(&self, exchange: &mut Exchange, now: Duration, log: &Log) {
        self.dispatch.round(exchange, now, log);
        self.followers.store(exchange.followers(log), Relaxed);
        let at_odds = exchange.rifts().chain(exchange.diverged(log)).collect();
        if *self.at_odds.borrow() != at_odds {
            self.at_odds.send_replace(at_odds);
        }
    }

    /// An heir says by its rows that it holds every committed file, and those may claim bytes that went with a node.
    /// Nor may it accept without the key, as when the fleet's authority was replaced before it had heard of the handover.
    fn is_premature(&self, duty: &Command) -> bool {
        let is_heir = |view: hawser_tree::View| view.regime().heir == Some(view.site());
        let lacks_key = || self.with(|exchange, _, log| exchange.authority(log).is_none());
        matches!(duty, Command::Tend)
            && is_heir(self.site.view().tree())
            && (self.site.may_have_lost_bytes() || lacks_key())
    }

    /// Trades entries with `peer` until the link ends. The previous call for it must have been dropped.
    pub(crate) async fn link(
        &self,
        peer: SiteId,
        said: Said,
        round_trip: Duration,
        Lane { tx, rx }: Lane,
    ) -> Result<(), LinkError> {
        struct Connected<'a>(&'a Trader, SiteId);
        impl Drop for Connected<'_> {
            fn drop(&mut self) {
                self.0.exchange.lock().handle_disconnected(self.1);
                self.0.dispatch.stir();
            }
        }
        self.in_turn(|exchange, now, _| exchange.handle_connected(now, peer)).await;
        let _connected = Connected(self, peer);
        let (inbox, outgoing, conversing) = transfer::converse(self, peer);
        let outcome = tokio::try_join!(
            self.send(peer, said.clone(), round_trip >= FAR_AWAY, outgoing, tx),
            self.receive(peer, said, inbox, rx),
            conversing
        );
        if let Err(error @ (LinkError::Decode(_) | LinkError::Exchange(_) | LinkError::Refused(_))) = &outcome
        {
            self.exchange.lock().handle_refusal(self.started.elapsed(), peer, error.to_string());
        }
        outcome.map(drop)
    }

    async fn send(
        &self,
        peer: SiteId,
        mut said: Said,
        is_far: bool,
        mut outgoing: mpsc::Receiver<Message>,
        lane: LaneSender,
    ) -> Result<(), LinkError> {
        let order = async |not_before: Option<Instant>| {
            if let Some(time) = not_before {
                tokio::time::sleep_until(time.into()).await;
            }
            self.dispatch.order(peer).await.ok_or(LinkClosed)
        };
        let (mut encoder, mut next) = (Encoder::new()?, pin!(order(None)));
        loop {
            lane.ready().await?;
            let messages = tokio::select! {
                biased;
                Some(message) = outgoing.recv() => vec![message],
                portion = &mut next => {
                    let Portion { messages, is_all } = portion?;
                    let gathers = is_all && matches!(messages[..], [.., Message::Batch(_)]);
                    next.set(order(gathers.then(|| Instant::now() + self.gather_for(is_far))));
                    messages
                }
                () = tokio::time::sleep(STAYS_LARGE), if encoder.is_large() => {
                    encoder.shrink_if_calm()?;
                    continue;
                }
            };
            for message in messages {
                if !matches!(message, Message::Status(_)) {
                    said.check(&self.site, peer).await?;
                }
                lane.ready().await?.send(encoder.encode(&message)?);
            }
        }
    }

    fn gather_for(&self, is_far: bool) -> Duration {
        let others = self.followers.load(Relaxed).saturating_sub(1) as u32;
        match is_far {
            true if self.is_large_fleet.load(Relaxed) => 2 * GATHER_FOR,
            true => GATHER_FOR,
            false => GATHER_NEAR_AT_MOST.min(others * GATHER_FOR_EACH),
        }
    }

    async fn receive(
        &self,
        peer: SiteId,
        mut said: Said,
        inbox: Inbox,
        mut lane: LaneReceiver,
    ) -> Result<(), LinkError> {
        let (mut decoder, mut ahead) = (Decoder::new()?, VecDeque::new());
        let mut decode = |bytes: &[u8]| {
            let message = decoder.decode(bytes)?;
            Ok::<_, LinkError>((codec::encode(&message).len(), message))
        };
        // After a batch that is poison the link stays up for all else, until it is time to try again.
        let mut paused_at: Option<Instant> = None;
        loop {
            if ahead.is_empty() {
                tokio::select! {
                    biased;
                    () = self.end_of_pause(paused_at) => return Err(LinkError::Refused(CallError::Poison.into())),
                    next = lane.recv() => ahead.push_back(decode(&next?)?),
                }
            }
            said.check(&self.site, peer).await?;
            if paused_at.is_some() && ahead.pop_front_if(|(_, it)| matches!(it, Message::Batch(_))).is_some()
            {
                continue;
            }
            // A peer that is ahead of the primary has forked, unless this node has been deposed and does not know it.
            if let Some((_, Message::Status(status))) = ahead.front()
                && self.in_turn(|_, _, log| log.is_committing() && status.csn > log.csn()).await
            {
                self.site.confirmed().await;
            }
            let together =
                ahead.iter().take_while(|(_, message)| matches!(message, Message::Batch(_))).count();
            let batches: Vec<_> = self
                .in_turn(|exchange, _, log| {
                    let messages = ahead.drain(..together.max(1));
                    let handled = messages.map(|(_, message)| match inbox.take(message)? {
                        Some(message @ Message::Backlog(_)) => {
                            exchange.handle_message(log, peer, message).inspect(|_| {
                                self.horizon.send_modify(|horizon| horizon.merge(exchange.horizon()))
                            })
                        }
                        Some(message) => exchange.handle_message(log, peer, message),
                        None => Ok(None),
                    });
                    handled.filter_map(Result::transpose).collect::<Result<_, _>>()
                })
                .await?;
            let ingest = async {
                let _no_transfer =
                    if batches.is_empty() { None } else { Some(self.transferring.read().await) };
                self.site.ingest(&batches).await
            };
            let (mut ingest, mut bytes) =
                (pin!(ingest), ahead.iter().map(|(length, _)| length).sum::<usize>());
            loop {
                tokio::select! {
                    biased;
                    outcome = &mut ingest => match outcome {
                        Err(refusal @ Refusal::Call(CallError::Poison)) => {
                            self.exchange.lock().handle_pause(self.started.elapsed(), peer, refusal.to_string());
                            paused_at = Some(Instant::now());
                            break;
                        }
                        outcome => break outcome.map_err(LinkError::Refused)?,
                    },
                    next = lane.recv(), if bytes < AHEAD_BYTES => {
                        let (length, message) = decode(&next?)?;
                        bytes += length;
                        ahead.push_back((length, message));
                    }
                }
            }
            self.dispatch.stir();
        }
    }

    /// Never resolves if there is no pause.
    async fn end_of_pause(&self, began: Option<Instant>) {
        let Some(began) = began else { return std::future::pending().await };
        while began.elapsed() < PAUSE_FOR && self.site.suspects(Sort::Intake) {
            tokio::time::sleep(TICK).await;
        }
    }

    /// As [`Self::with`], for what all links may do at once.
    async fn in_turn<T>(&self, step: impl FnOnce(&mut Exchange, Duration, &Log) -> T) -> T {
        let _turn = self.turns.acquire().await;
        self.with(step)
    }

    /// The view is taken under the lock, so that the exchange never sees the log go backwards.
    pub(crate) fn with<T>(&self, step: impl FnOnce(&mut Exchange, Duration, &Log) -> T) -> T {
        tokio::task::block_in_place(|| {
            let mut exchange = self.exchange.lock();
            step(&mut exchange, self.started.elapsed(), &self.site.view().log())
        })
    }
}
