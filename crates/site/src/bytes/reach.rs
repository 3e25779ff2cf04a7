//! Bytes that a node has open and does not hold.
//!
//! A pin keeps bytes only on its own node. If this one is full, or has not yet fetched them, the neighbours would
//! reclaim them as soon as the file is replaced or deleted. So before each sweep a node asks the others what they
//! have open and lack, and keeps that until they say otherwise.

use std::collections::HashMap;
use std::sync::Arc;

use futures_util::future::join_all;
use hawser_content::{Pin, Store};
use hawser_model::{Content, NodeId, codec};
use hawser_net::{NodeAddr, Service};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::RETRY;
use super::pull::Trouble;
use super::room::NEIGHBOUR_DEADLINE;
use super::serve::Give;
use crate::{Role, Site, address_of};

#[derive(Default)]
pub(super) struct Reach {
    /// How many [`SitePin`]s each content has here.
    open: Arc<Mutex<HashMap<Content, usize>>>,
    /// What each neighbour is last known to have had open and lacked.
    lent: Mutex<HashMap<NodeId, HashMap<Content, Pin>>>,
}

/// Keeps a content on this node, or on its neighbours for as long as it lacks that.
pub struct SitePin {
    content: Content,
    open: Arc<Mutex<HashMap<Content, usize>>>,
    _here: Pin,
}

impl Drop for SitePin {
    fn drop(&mut self) {
        let mut open = self.open.lock();
        match open.get_mut(&self.content) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = open.remove(&self.content),
        }
    }
}

impl Reach {
    /// What this node has open and lacks.
    pub fn borrowed(&self, store: &Store) -> Vec<Content> {
        let open: Vec<Content> = self.open.lock().keys().copied().collect();
        open.into_iter().filter(|content| !store.holds(*content).unwrap_or(false)).collect()
    }

    pub fn lend(&self, store: &Store, to: NodeId, content: Content) {
        self.lent.lock().entry(to).or_default().insert(content, store.pin(content));
    }
}

impl Site {
    /// For the bytes of an open file.
    pub fn pin(&self, content: Content) -> SitePin {
        let open = self.0.keeper.reach.open.clone();
        *open.lock().entry(content).or_default() += 1;
        SitePin { content, open, _here: self.content().pin(content) }
    }

    /// For a content that the caller has [pinned](Self::pin): makes sure that no sweep under way takes the last copy.
    /// False if it is lost, or has been reclaimed since the caller found it in a view.
    pub async fn keep_within_reach(&self, content: Content) -> bool {
        let held = match self.0.keeper.direct_reads.try_acquire() {
            Ok(_direct) => self.content().holds(content),
            Err(_) => self.with_store(move |store| store.holds(content)).await,
        };
        if held.unwrap_or(false) {
            return true;
        }
        loop {
            match self.ask_any(None, &Give::Pin(content), |holds: bool| holds.then_some(())).await {
                Err(Trouble::Unreachable) => tokio::time::sleep(RETRY).await,
                pinned => return pinned.is_ok(),
            }
        }
    }

    /// Call it before a sweep. A neighbour that does not answer keeps what it had.
    pub(super) async fn renew_loans(&self) {
        let (lent, mut nodes) = (&self.0.keeper.reach.lent, self.nodes());
        lent.lock().retain(|id, _| nodes.iter().any(|node| node.member.id == *id));
        nodes.retain(|node| node.role != Role::Down && node.member.id != self.node());
        let renew = async |node: NodeAddr| {
            let question = codec::encode(&Give::Borrowed).into();
            let answer =
                timeout(NEIGHBOUR_DEADLINE, self.ask::<Vec<Content>>(&node, Service::Content, question));
            if let Ok(Some(borrowed)) = answer.await {
                let pins = borrowed.into_iter().map(|content| (content, self.content().pin(content)));
                lent.lock().insert(node.id, pins.collect());
            }
        };
        join_all(nodes.iter().map(address_of).map(renew)).await;
    }
}
