//! Keeps one user from spending the reserve of a full disk on names and attributes.
//!
//! Renaming and `chmod` go on working on a full disk, out of its reserve. But each adds to the log, and a
//! node whose reserve is gone can no longer even delete. So they work only so often.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use hawser_content::Store;
use hawser_model::codec;
use hawser_net::Service;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::BytesError;
use super::serve::Give;
use crate::{NodeStatus, Site, address_of};

/// How often the nodes are asked, and how long each has to answer.
const ROLL_CALL: Duration = Duration::from_millis(250);

/// About what the least change takes of the disk, in the site log and the rows.
const CHANGE_BYTES: u64 = 512;

/// Each byte of a file's attributes is written about this often when anything about the file changes.
const COPIES: u64 = 4;

/// The part of the reserve that each user may spend once it is low.
const SHARES: u64 = 32;

#[derive(Default)]
pub(super) struct Allowances {
    /// What each user has spent since the reserve became low.
    spent_bytes: Mutex<HashMap<u32, u64>>,
    is_low_on_majority: AtomicBool,
}

/// Whether saves are refused, and a quarter of the reserve is gone too.
pub(super) fn is_low(store: &Store) -> bool {
    store.space().is_ok_and(|space| space.deficit_bytes > space.reserve_bytes / 4)
}

impl Site {
    /// Fails if `uid` may not change a name or an attribute, of a file that has `attrs_bytes` of extended
    /// attributes. Root always may, and deleting never asks.
    pub fn admit_change(&self, uid: u32, attrs_bytes: usize) -> Result<(), BytesError> {
        let Allowances { spent_bytes, is_low_on_majority } = &self.0.keeper.allowances;
        if uid == 0 || !(is_low_on_majority.load(Relaxed) || is_low(self.content())) {
            return Ok(());
        }
        let (allowance, mut spent_bytes) =
            (self.content().space()?.reserve_bytes / SHARES, spent_bytes.lock());
        let spent = spent_bytes.entry(uid).or_default();
        *spent += CHANGE_BYTES + COPIES * attrs_bytes as u64;
        if *spent > allowance { Err(BytesError::Full) } else { Ok(()) }
    }

    pub(super) async fn watch_reserves(&self) {
        let (allowances, request) = (&self.0.keeper.allowances, Bytes::from(codec::encode(&Give::Reserve)));
        let is_low_on = async |node: NodeStatus| match node.member.id == self.node() {
            true => is_low(self.content()),
            false => {
                let (address, request) = (address_of(&node), request.clone());
                timeout(ROLL_CALL, self.ask(&address, Service::Content, request)).await == Ok(Some(true))
            }
        };
        loop {
            // While all nodes have room to spare, there is no need to ask.
            let nodes = if self.0.keeper.takes_cargo.load(Relaxed) { Vec::new() } else { self.nodes() };
            let answers = join_all(nodes.into_iter().map(&is_low_on)).await;
            let is_low_on_majority = answers.iter().filter(|is_low| **is_low).count() > answers.len() / 2;
            allowances.is_low_on_majority.store(is_low_on_majority, Relaxed);
            if !is_low_on_majority && self.content().space().is_ok_and(|space| space.deficit_bytes == 0) {
                allowances.spent_bytes.lock().clear();
            }
            sleep(ROLL_CALL).await;
        }
    }
}
