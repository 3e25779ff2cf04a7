//! One site as one machine, whether it has one node, three or five.
//!
//! Every change is an [order](order), which the leader [executes](leader). The site log carries the
//! rows that it has changed, and every node [stores](machine) them.
//! File bytes are [made durable on a majority](Site::secure) before the order that names
//! them, or, if they are few, [go with it](Site::cargo).
//!
//! Calls on a [`Site`] wait while there is no majority: none fails for that, and none answers from
//! stale state. To stop waiting, drop the future. What it had submitted takes effect at most once.

mod ahead;
mod bytes;
mod census;
mod changes;
mod digests;
mod duties;
mod founding;
mod guesses;
mod leader;
mod leases;
mod link_ledgers;
mod locks;
mod log_thread;
mod logs;
mod machine;
mod order;
mod outcome;
mod planted;
mod poison;
mod reclaim;
mod releases;
mod remote;
mod row_feed;
mod samba_notes;
mod seed;
mod start;
mod stopwatch;
mod strays;
#[cfg(feature = "testing")]
pub mod testing;
mod trust;
mod view;
mod voters;

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use ::bytes::Bytes;
use hawser_model::{NodeId, ObjectId, codec};
use hawser_net::{Net, NodeAddr, Service};
use hawser_replica::{Command, Refusal, Reply};
use hawser_sitelog::{Handling, SiteLog, SubmitError};
use hawser_tree::{Call, CallError, Item};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::task::JoinSet;

pub use bytes::{
    BytesError, Cargo, Damage, Departure, FullDisk, Grant, OnFullDisk, Reclaim, RoomSearch, Scrub, Scrubbed,
    SitePin, blocking,
};
pub use census::{Breakdown, Growing, OverQuota, Quota, Sums};
pub use changes::{Applied, Cache, Change, Changes};
pub use hawser_sitelog::{Index as Position, NodeStatus, Role};
pub use locks::{Family, Fence, Foresight, Holder, Lock, LostLock, Mode, Span};
pub use order::Found;
use order::{Answer, Order, Stamped};
pub use planted::with_planted_fault;
pub use poison::{POISON_DIR, Poison, Sort};
pub use releases::UnknownLevel;
pub use row_feed::{ChangedRows, RowFeed};
pub use seed::{disown, found_on_backup, found_on_seed};
pub use start::{CONTENT_DIR, Config, LOG_DIR, ROWS_DIR, StartError, found, found_as};
pub use view::View;
pub use voters::RemoveError;

/// A call takes time in proportion to its file's record, and any user can make one long, with many forks or large attributes.
/// Beyond this length each user's calls enter the site log one at a time, so that others never queue behind many of them.
const LONG_RECORD_BYTES: usize = 64 << 10;

/// How many opens are noted between two looks. More are a program that reads everything.
const MAX_OPENED: usize = 1024;

/// One node's handle on its site. Clones share everything; call [`Site::shutdown`] to stop it.
#[derive(Clone)]
pub struct Site(Arc<Shared>);

struct Shared {
    node: NodeId,
    net: Net,
    log: SiteLog,
    published: Arc<changes::Published>,
    holdings: locks::Holdings,
    usher: locks::Usher,
    leases: leases::Leases,
    keeper: bytes::Keeper,
    census: census::Census,
    neighbours: Arc<poison::Neighbours>,
    /// Each call that is waiting for the site holds a clone.
    waiting: Arc<()>,
    /// By user. Held by a call on a [long record](LONG_RECORD_BYTES) while it is in the site log.
    long_calls: Mutex<HashMap<u32, Arc<tokio::sync::Mutex<()>>>>,
    /// See [`Site::take_opened`].
    opened: Mutex<Vec<(ObjectId, ObjectId)>>,
    stopwatch: stopwatch::Stopwatch,
    /// Its reading when a call from this node last took a name from a file.
    vacated_at: watch::Sender<Duration>,
    remote_turn: remote::Turn,
    ready: watch::Sender<bool>,
    leading: watch::Sender<bool>,
    tasks: Mutex<JoinSet<()>>,
}

impl Site {
    /// This node.
    pub fn node(&self) -> NodeId {
        self.0.node
    }

    /// Somebody has opened a file on this node.
    pub fn note_opened(&self, item: &Item) {
        let mut opened = self.0.opened.lock();
        if opened.len() < MAX_OPENED {
            opened.push((item.seen.object, item.place.parent));
        }
    }

    /// The files that have been opened since the last call, each with its directory.
    pub fn take_opened(&self) -> Vec<(ObjectId, ObjectId)> {
        std::mem::take(&mut *self.0.opened.lock())
    }

    /// Waits until this node has caught up, and what it held before a restart has been released.
    pub async fn ready(&self) {
        if !*self.0.ready.borrow() {
            let _ = self.0.ready.subscribe().wait_for(|&ready| ready).await;
        }
    }

    /// Makes a change for user `uid`, and returns the item that it made, saved, moved or changed.
    pub async fn call(&self, uid: u32, call: Call) -> Result<Option<Item>, CallError> {
        self.submit_call(None, uid, call, Cargo::default()).await.expect("it has no fence")
    }

    /// Like [`Self::call`], unless this node has lost a lock since it took `fence`.
    /// The bytes that it names are in `cargo`, or else have been secured.
    pub async fn call_fenced(
        &self,
        fence: Fence,
        uid: u32,
        call: Call,
        cargo: Cargo,
    ) -> Option<Result<Option<Item>, CallError>> {
        self.submit_call(Some(fence), uid, call, cargo).await
    }

    /// Like [`Self::call_fenced`], for a rename or `rmdir`. It fails with [`CallError::Changed`] if it would give a new parent to
    /// another user's directory that has not been checked, or would not remove the directory that was `found` at its target.
    pub async fn move_fenced(
        &self,
        fence: Fence,
        uid: u32,
        call: Call,
        found: Found,
    ) -> Option<Result<Option<Item>, CallError>> {
        self.ready().await;
        let order = Order::Move(fence, found, Command::Call { uid, call });
        let answer = self.submit_and_show(order, Cargo::default()).await;
        (!matches!(answer, Answer::Refused)).then(|| item_of(answer.into_reply()))
    }

    async fn submit_call(
        &self,
        fence: Option<Fence>,
        uid: u32,
        call: Call,
        cargo: Cargo,
    ) -> Option<Result<Option<Item>, CallError>> {
        self.ready().await;
        let mut answer = Answer::Refused;
        // A file that is only being created need not be durable before its first save.
        if let Call::Create { held_by: Some(_), .. } = call {
            let order = Order::Unsynced(fence, Command::Call { uid, call: call.clone() });
            answer = self.submit_and_show(order, Cargo::default()).await;
        }
        if let Answer::Refused = answer {
            let command = Command::Call { uid, call };
            let order = match fence {
                Some(fence) => Order::Fenced(fence, command),
                None => Order::Replica(command),
            };
            answer = self.submit_and_show(order, cargo).await;
        }
        (!matches!(answer, Answer::Refused)).then(|| item_of(answer.into_reply()))
    }

    /// Executes `command`. On return it is durable on a majority, and every node shows it.
    pub async fn execute(&self, command: Command) -> Result<Reply, Refusal> {
        self.ready().await;
        self.submit_and_show(Order::Replica(command), Cargo::default()).await.into_reply()
    }

    /// Waits until the present leader's era has begun, so that [`View::cold_start`] shows a recovery that has just been made.
    pub async fn begin_era(&self) {
        self.ready().await;
        self.submit(Order::Nothing).await;
    }

    /// Whether this is the first time that `key` has been claimed, in all of the fleet's log that this site holds.
    pub async fn claim(&self, key: [u8; 16]) -> bool {
        self.execute(Command::Fleet(hawser_model::FleetChange::Claim(key))).await.is_ok()
    }

    /// What this node has applied. All of it is durable on a majority, but there may be more.
    ///
    /// It includes every change that has returned on this node, and is empty until [`Self::ready`].
    pub fn view(&self) -> View {
        let mut view = self.0.published.view();
        view.life = Some((self.0.log.founding(), self.0.log.outdated_by().is_some()));
        view
    }

    /// Has `cache` told of every change before any call can learn that this node has applied it.
    pub fn attach(&self, cache: Weak<dyn Cache>) {
        self.0.published.attach(cache);
    }

    /// What is applied on this node from now on.
    pub fn changes(&self) -> Changes {
        self.0.published.changes()
    }

    /// Changes whenever [`Self::view`] does.
    pub fn positions(&self) -> watch::Receiver<Position> {
        self.0.published.positions()
    }

    /// True while this node leads. For a moment two nodes may both think so, which must do no harm.
    pub fn leading(&self) -> watch::Receiver<bool> {
        self.0.leading.subscribe()
    }

    /// The leader, as far as this node knows.
    pub fn leader(&self) -> Option<NodeAddr> {
        self.nodes().iter().find(|node| node.role == Role::Leader).map(address_of)
    }

    /// The site's nodes and their roles, as far as this node knows.
    pub fn nodes(&self) -> Vec<NodeStatus> {
        self.0.log.group().borrow().nodes.clone()
    }

    /// How long this node has run, less the time for which it kept its programs waiting.
    pub fn stopwatch(&self) -> Duration {
        self.0.stopwatch.read()
    }

    /// The site log, for recovery.
    pub fn log(&self) -> &SiteLog {
        &self.0.log
    }

    async fn submit_and_show(&self, order: Order, cargo: Cargo) -> Answer {
        if order.changes_the_tree() && (self.is_retired() || self.is_superseded().await) {
            return Answer::Replica(Err(CallError::Superseded.into()));
        }
        let term = || self.0.log.group().borrow().term;
        let _waiting = (self.0.waiting.clone(), self.0.stopwatch.time_request());
        let (began, first_term, since) = (Instant::now(), term(), self.view().position());
        *self.0.published.called_at.lock() = Some(began);
        let handling = if let Order::Unsynced(..) = order { Handling::Unsynced } else { Handling::Ordinary };
        let vacates = matches!(order.call(), Some(Call::Unlink(..) | Call::Rename { .. }));
        let is_long = |call| self.view().tree().longest_record_for(call) > LONG_RECORD_BYTES;
        let turn = match order.command() {
            Some(Command::Call { uid, call }) if is_long(call) => {
                let queue = self.0.long_calls.lock().entry(*uid).or_default().clone();
                Some(queue.lock_owned().await)
            }
            _ => None,
        };
        let ask = async { if self.calls_waiting() == 1 { self.ask_tenants_ahead() } else { HashMap::new() } };
        let (answer, asked) = tokio::join!(biased; self.submit_as(order, cargo, handling), ask);
        drop(turn);
        if vacates {
            self.0.vacated_at.send_replace(self.stopwatch());
        }
        // An election says nothing of how busy the site is.
        let call_time = if term() == first_term { began.elapsed() } else { Duration::ZERO };
        self.wait_for_tenants(since, call_time, asked).await;
        answer
    }

    fn calls_waiting(&self) -> usize {
        Arc::strong_count(&self.0.waiting) - 1
    }

    /// `None` if the node cannot be reached, or is not understood.
    async fn ask<T: DeserializeOwned>(&self, to: &NodeAddr, service: Service, request: Bytes) -> Option<T> {
        codec::decode(&self.0.net.call(to, service, request).await.ok()?).ok()
    }

    async fn submit(&self, order: Order) -> Answer {
        self.submit_as(order, Cargo::default(), Handling::Ordinary).await
    }

    async fn submit_as(&self, order: Order, cargo: Cargo, handling: Handling) -> Answer {
        let is_lock = matches!(order, Order::Hold(..) | Order::HoldInTurn(..));
        tracing::trace!(is_lock, call = ?order.call(), "asking for a round");
        let (at, stopwatch_ms) = (SystemTime::now().into(), self.stopwatch().as_millis() as u64);
        let stamped = Stamped { by: self.0.node, at, stopwatch_ms, order, cargo };
        let Some(stamped) = self.try_out(stamped).await else { return Answer::POISON };
        let naming = stamped.order.content().map(|content| self.naming(content));
        let submitted = self.0.log.submit(codec::encode(&stamped).into(), handling).await;
        if let Some(naming) = naming {
            naming.settle();
        }
        if let Err(SubmitError::TooLarge(_)) = submitted {
            return Answer::TooLarge;
        }
        codec::decode(&or_wait(submitted).await.reply).expect("this program wrote the answer")
    }

    /// Runs `task` until it ends or the node shuts down.
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let mut tasks = self.0.tasks.lock();
        while tasks.try_join_next().is_some() {}
        tasks.spawn(task);
    }
}

/// A node whose log has stopped is one without a majority, until its process ends a moment later.
async fn or_wait<T, E>(result: Result<T, E>) -> T {
    match result {
        Ok(value) => value,
        Err(_) => std::future::pending().await,
    }
}

fn item_of(reply: Result<Reply, Refusal>) -> Result<Option<Item>, CallError> {
    match reply {
        Ok(Reply::Item(item)) => Ok(Some(item)),
        Ok(_) => Ok(None),
        Err(Refusal::Call(error)) => Err(error),
        Err(_) => Err(CallError::Invalid),
    }
}

fn address_of(node: &NodeStatus) -> NodeAddr {
    NodeAddr { id: node.member.id, address: node.member.address.clone() }
}
