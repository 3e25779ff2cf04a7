//! Small files ride in the site log, so that one sync makes both the bytes and their name durable.
//!
//! Every node puts them in its content store as it applies the order, and syncs that store before the
//! log drops the order. A node cannot refuse them, and a log that holds them fills sooner while it waits
//! for a node that is away. So they ride only while every node keeps up and has room.
//!
//! Nor do they ride in a crowd. Saves then share their syncs anyway, and the disk is better spared
//! writing every byte to the log as well as to a pack.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use hawser_content::{self as content, Blob, Pin, Purpose, Store};
use hawser_model::{Content, codec};
use hawser_net::Service;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::room::has_room;
use super::serve::Give;
use crate::{NodeStatus, Site, address_of};

/// A larger file gains little, and would keep other calls waiting while it passes through the log.
const MAX_FILE_BYTES: u64 = 128 << 10;
const MAX_BLOBS: usize = 64;

/// With this many calls waiting on one node, there is a crowd.
const CROWD: usize = 3;

/// How often the nodes are asked, and how long each has to answer.
const ROLL_CALL: Duration = Duration::from_millis(250);

/// All the blobs of one file, children first; or none, if the bytes have been secured already.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Cargo(Vec<Blob>);

impl Cargo {
    /// Whether the order carries no bytes.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Stores the blobs, without a sync.
    pub(crate) fn unload(&self, store: &Store, purpose: Purpose) -> content::Result<Vec<Pin>> {
        self.0.iter().map(|blob| store.put(blob, purpose)).collect()
    }
}

impl Site {
    /// The bytes of `content`, if a call can take them along instead of [securing](Self::secure) them first.
    /// It reads them from this node's store, so ask just after writing them there.
    pub fn cargo(&self, content: Content) -> Option<Cargo> {
        if content.size > MAX_FILE_BYTES
            || self.content().bucket_state().is_some()
            || self.calls_waiting() >= CROWD
            || !self.0.keeper.takes_cargo.load(Relaxed)
        {
            return None;
        }
        let (store, blobs) = (self.content(), self.content().blobs(content, MAX_BLOBS).ok()??);
        blobs.into_iter().map(|id| store.get(id).ok()).collect::<Option<_>>().map(Cargo)
    }

    pub(super) async fn watch_for_cargo(&self) {
        let request = Bytes::from(codec::encode(&Give::Room));
        let takes_it = async |node: NodeStatus| {
            if node.member.id == self.node() {
                return has_room(self.content());
            }
            let address = address_of(&node);
            node.applying
                && timeout(ROLL_CALL, self.ask(&address, Service::Content, request.clone())).await
                    == Ok(Some(true))
        };
        loop {
            let answers = join_all(self.nodes().into_iter().map(&takes_it)).await;
            self.0.keeper.takes_cargo.store(!answers.contains(&false), Relaxed);
            sleep(ROLL_CALL).await;
        }
    }
}
