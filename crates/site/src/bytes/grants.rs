//! Grants: the room that nodes keep for each other's programs, so that a write which is accepted can be saved.
//!
//! **A node accepts no more than it, and a majority of its site, have set aside for it.** Four times a second, and whenever it
//! runs low, it tells each node how much is in use and asks for somewhat more. So a write seldom waits for an answer.
//! A node that stops asking loses its grant. Nothing of this is in the site log.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hawser_content::Store;
use hawser_model::{Level, NodeId, codec};
use hawser_net::{NodeAddr, Service};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::ledger::{Ask, Ledger, Offer, OnFullDisk};
use super::secure::{ASK_AGAIN_AFTER, may_yet_hold};
use super::serve::Give;
use super::{BytesError, RETRY};
use crate::{Site, address_of, or_wait};

const RENEW_EVERY: Duration = Duration::from_millis(250);

/// Longer than it takes to give a node up, or to restart one.
const LAPSES_AFTER: Duration = Duration::from_secs(30);

/// Whether to reclaim disk space for a grant that falls short.
#[derive(Clone, Copy)]
pub enum Reclaim {
    /// No.
    Nothing,
    /// Yes, and this user's new history may give way.
    For(u32),
}

/// What one node asks of another about its grant.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Request {
    /// The reply is [`Offer`].
    Renew(Ask),
    /// The reply is `bool`: whether it has found so much free.
    Reclaim { uid: u32, bytes: u64 },
}

/// Room on a majority for some accepted writes. Drop it once they are stored there, or thrown away.
pub struct Grant {
    account: Arc<Account>,
    bytes: u64,
}

impl Grant {
    /// How much it covers.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Gives back all but `bytes`.
    pub fn reduce_to(&mut self, bytes: u64) {
        let freed = self.bytes.saturating_sub(bytes);
        self.bytes -= freed;
        if freed > 0 {
            self.account.change(|ledger| ledger.settle(freed));
        }
    }

    /// Makes one of the two.
    pub fn add(&mut self, mut other: Self) {
        self.bytes += std::mem::take(&mut other.bytes);
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        self.reduce_to(0);
    }
}

/// This node as one that asks.
#[derive(Default)]
struct Account {
    ledger: Mutex<Ledger>,
    renewal_is_due: Notify,
    /// One request at a time to each node, so that they arrive in order.
    turns: Mutex<HashMap<NodeId, Arc<tokio::sync::Mutex<()>>>>,
}

impl Account {
    fn change<T>(&self, change: impl FnOnce(&mut Ledger) -> T) -> T {
        let mut ledger = self.ledger.lock();
        let outcome = change(&mut ledger);
        if ledger.needs_renewal() {
            self.renewal_is_due.notify_one();
        }
        outcome
    }

    fn turn(&self, node: NodeId) -> Arc<tokio::sync::Mutex<()>> {
        self.turns.lock().entry(node).or_default().clone()
    }
}

/// A write that waits for its grant.
struct Waiter<'a>(&'a Account, u64);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.ledger.lock().awaited_bytes -= self.1;
    }
}

/// What this node keeps for another, or for itself.
struct Promise {
    bytes: u64,
    /// Some of that is set aside.
    is_backed: bool,
    renewed_at: Instant,
}

pub(super) struct Grants {
    account: Arc<Account>,
    promises: Mutex<HashMap<NodeId, Promise>>,
    /// Held while the disk is brought into line with the promises.
    setting_aside: tokio::sync::Mutex<()>,
    started_at: Instant,
}

impl Grants {
    pub fn new() -> Self {
        let (account, promises, setting_aside) = Default::default();
        Self { account, promises, setting_aside, started_at: Instant::now() }
    }

    /// Whether the saves of that node's programs may use what is set aside here.
    pub fn has_room_for(&self, node: NodeId) -> bool {
        self.promises.lock().get(&node).is_some_and(|promise| promise.is_backed)
    }
}

impl Site {
    /// Takes `bytes` from this node's grant, if it has so much just now.
    pub fn try_take_room(&self, bytes: u64, on_full_disk: OnFullDisk) -> Option<Grant> {
        let account = &self.0.keeper.grants.account;
        let is_enough = |nodes: &[NodeId]| nodes.contains(&self.node()) && self.0.log.is_majority(nodes);
        let is_taken = bytes == 0 || account.change(|ledger| ledger.take(bytes, on_full_disk, is_enough));
        is_taken.then(|| Grant { account: account.clone(), bytes })
    }

    /// Like [`Self::try_take_room`], but it asks for more. It fails if this node is full, or too many others are.
    /// It waits if nodes that do not answer could make the difference.
    pub async fn take_room(
        &self,
        bytes: u64,
        on_full_disk: OnFullDisk,
        reclaim: Reclaim,
    ) -> Result<Grant, BytesError> {
        let account = &self.0.keeper.grants.account;
        account.ledger.lock().awaited_bytes += bytes;
        let _waiter = Waiter(account, bytes);
        let ask = async |node: NodeAddr, after| {
            sleep(after).await;
            (self.obtain(&node, bytes, on_full_disk, reclaim).await, node)
        };
        let mut group = self.0.log.group();
        let (mut asked, mut full, mut replies) = (HashSet::new(), HashSet::new(), FuturesUnordered::new());
        loop {
            if let Some(grant) = self.try_take_room(bytes, on_full_disk) {
                return Ok(grant);
            }
            {
                let group = group.borrow_and_update();
                let willing = may_yet_hold(&group.nodes, |id| full.contains(&id));
                if full.contains(&self.node()) || !full.is_empty() && !group.is_majority(&willing) {
                    return Err(BytesError::Full);
                }
                for node in group.nodes.iter().filter(|node| asked.insert(node.member.id)) {
                    replies.push(ask(address_of(node), Duration::ZERO));
                }
            }
            tokio::select! {
                // Other writes may take what it has offered, and one that is full may get room.
                Some((has_room, node)) = replies.next() => {
                    _ = if has_room { full.remove(&node.id) } else { full.insert(node.id) };
                    replies.push(ask(node, if has_room { RETRY } else { ASK_AGAIN_AFTER }));
                }
                changed = group.changed() => or_wait(changed).await,
            }
        }
    }

    /// Has more kept at hand, for mappings of so many bytes. No program hears in time if their pages are refused.
    pub fn expect_mapped_bytes(&self, bytes: u64) {
        self.0.keeper.grants.account.ledger.lock().mapped_bytes = bytes;
    }

    /// Whether `node` offers `bytes` more, once it has answered.
    async fn obtain(&self, node: &NodeAddr, bytes: u64, on_full_disk: OnFullDisk, reclaim: Reclaim) -> bool {
        let account = &self.0.keeper.grants.account;
        let (mut sought_bytes, mut may_reclaim) = (0, true);
        loop {
            let turn = account.turn(node.id).lock_owned().await;
            if !self.renew(node).await {
                drop(turn);
                sleep(RETRY).await;
                continue;
            }
            drop(turn);
            let lacking = account.ledger.lock().lacking(node.id, bytes, on_full_disk);
            let (1.., Reclaim::For(uid), true) = (lacking, reclaim, may_reclaim) else { return lacking == 0 };
            // If the last was too little, others have taken it.
            sought_bytes = self.content().cost_of_setting_aside(lacking).max(2 * sought_bytes);
            let request = Request::Reclaim { uid, bytes: sought_bytes };
            may_reclaim = match node.id == self.node() {
                true => self.reclaim_for(uid, sought_bytes).await,
                false => self.ask_about_grant(node, request).await == Some(true),
            };
        }
    }

    /// The caller has the turn for `node`. Returns whether that has answered.
    async fn renew(&self, node: &NodeAddr) -> bool {
        let ledger = &self.0.keeper.grants.account.ledger;
        let disk_bytes = self.content().space().map_or(0, |space| space.total_bytes);
        let (ask, as_of) = ledger.lock().ask(node.id, disk_bytes);
        let offer = if node.id == self.node() {
            Some(self.promise(node.id, ask).await)
        } else if self.0.net.release_of(node.id).is_some_and(|release| release.highest < Level::GRANTS) {
            // It sets nothing aside, so a save may have to wait for it.
            let free = self.ask(node, Service::Content, codec::encode(&Give::FreeBytes).into()).await;
            free.map(|free: u64| Offer { bytes: free.min(ask.wanted_bytes), is_full: free == 0 })
        } else {
            self.ask_about_grant(node, Request::Renew(ask)).await
        };
        offer.map(|offer| ledger.lock().note(node.id, as_of, offer)).is_some()
    }

    async fn ask_about_grant<T: serde::de::DeserializeOwned>(
        &self,
        node: &NodeAddr,
        request: Request,
    ) -> Option<T> {
        self.ask(node, Service::Content, codec::encode(&Give::Grant(request)).into()).await
    }

    pub(super) async fn renew_grants(&self) {
        let account = &self.0.keeper.grants.account;
        let mut renewals = FuturesUnordered::new();
        loop {
            for node in self.nodes().iter().map(address_of) {
                let Ok(turn) = account.turn(node.id).try_lock_owned() else { continue };
                renewals.push(async move { drop((self.renew(&node).await, turn)) });
            }
            let run_renewals = async {
                while renewals.next().await.is_some() {}
                std::future::pending().await
            };
            tokio::select! {
                _ = timeout(RENEW_EVERY, account.renewal_is_due.notified()) => {}
                () = run_renewals => {}
            }
        }
    }

    pub(super) async fn serve_grant(&self, from: NodeId, request: Request) -> Vec<u8> {
        match request {
            Request::Renew(ask) => codec::encode(&self.promise(from, ask).await),
            Request::Reclaim { uid, bytes } => codec::encode(&self.reclaim_for(uid, bytes).await),
        }
    }

    async fn reclaim_for(&self, uid: u32, bytes: u64) -> bool {
        // Room that was found and has been taken since is no reason to give up, since more may be on its way.
        let mut search = self.search_for_room(Some(uid), bytes);
        search.find().await
            && (!search.is_over() || self.content().space().is_ok_and(|space| space.free_bytes >= bytes))
    }

    /// Sets aside what `node` asks for, as far as there is room. That ends the promises that have lapsed.
    async fn promise(&self, node: NodeId, Ask { used_bytes, wanted_bytes }: Ask) -> Offer {
        let Grants { promises, setting_aside, started_at, .. } = &self.0.keeper.grants;
        let _turn = setting_aside.lock().await;
        promises.lock().retain(|_, promise| promise.renewed_at.elapsed() < LAPSES_AFTER);
        let others: u64 = promises.lock().iter().filter(|(id, _)| **id != node).map(|(_, it)| it.bytes).sum();
        // What was set aside before a restart may be for nodes that have yet to ask again.
        let has_heard_all = started_at.elapsed() >= LAPSES_AFTER
            || self.nodes().iter().all(|it| promises.lock().contains_key(&it.member.id));
        let set_aside = move |store: &Store| {
            let least = if has_heard_all { 0 } else { store.bytes_set_aside() };
            Ok((store.set_aside(least.max(others.saturating_add(wanted_bytes)))?, store.space()?))
        };
        let outcome: Result<_, hawser_content::Error> = self.with_store(set_aside).await;
        let (all, is_full) = outcome.map_or((0, true), |(all, space)| (all, space.free_bytes == 0));
        let bytes = all.saturating_sub(others).min(wanted_bytes);
        let promise =
            Promise { bytes: bytes.max(used_bytes), is_backed: bytes > 0, renewed_at: Instant::now() };
        promises.lock().insert(node, promise);
        Offer { bytes, is_full }
    }
}
