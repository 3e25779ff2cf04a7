//! Keeps one user from spending the reserve of a full disk on names and attributes.
//!
//! Renaming and `chmod` go on working on a full disk, out of its reserve. But each adds to the log, and a
//! node whose reserve is gone can no longer even delete. So they work only so often.
//!
//! A file's extended attributes are written again whenever it is changed or deleted. Where those are large, a few
//! seconds of changes could take the whole reserve, so such changes need room of their own.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use hawser_content::Store;
use hawser_model::codec;
use hawser_net::Service;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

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

/// Attributes up to this size cost little more than the change itself. A Windows access list fits.
const SMALL_ATTRS_BYTES: usize = 4096;

/// By then a change's draft has been sealed, so all its copies are on the disk.
const WRITTEN_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Allowances {
    /// When each rewrite of large attributes was admitted that the disk may not show yet, and what it takes.
    rewrites: Mutex<Vec<(Instant, u64)>>,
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
        let Allowances { spent_bytes, is_low_on_majority, .. } = &self.0.keeper.allowances;
        if uid == 0 || !(is_low_on_majority.load(Relaxed) || is_low(self.content())) {
            return Ok(());
        }
        let (allowance, mut spent_bytes) =
            (self.content().space()?.reserve_bytes / SHARES, spent_bytes.lock());
        let spent = spent_bytes.entry(uid).or_default();
        *spent += CHANGE_BYTES + COPIES * attrs_bytes as u64;
        if *spent > allowance { Err(BytesError::Full) } else { Ok(()) }
    }

    /// Waits until a file with `attrs_bytes` of extended attributes may be changed, saved or deleted. Large ones may use the
    /// first quarter of the reserve. After that it fails, except for root, who may go on with one file at a time
    /// for as long as the rows can be written. On the disk they take `stored_bytes`, but in memory they are not compressed.
    pub async fn admit_rewrite(
        &self,
        uid: u32,
        attrs_bytes: usize,
        stored_bytes: usize,
    ) -> Result<(), BytesError> {
        let (allowances, bytes) = (&self.0.keeper.allowances, COPIES * stored_bytes as u64);
        if attrs_bytes <= SMALL_ATTRS_BYTES {
            return Ok(());
        }
        loop {
            let space = self.content().space()?;
            if space.free_bytes == 0 && self.view().rows.is_far_behind() {
                return Err(BytesError::Full);
            } else if stored_bytes <= SMALL_ATTRS_BYTES {
                return Ok(());
            }
            let room_bytes = match allowances.is_low_on_majority.load(Relaxed) {
                true => 0,
                false => (space.free_bytes + space.reserve_bytes / 4).saturating_sub(space.deficit_bytes),
            };
            {
                let mut rewrites = allowances.rewrites.lock();
                rewrites.retain(|(at, _)| at.elapsed() < WRITTEN_AFTER);
                let unwritten_bytes: u64 = rewrites.iter().map(|(_, bytes)| bytes).sum();
                if unwritten_bytes + bytes <= room_bytes || uid == 0 && rewrites.is_empty() {
                    rewrites.push((Instant::now(), bytes));
                    return Ok(());
                } else if uid != 0 && bytes > room_bytes {
                    return Err(BytesError::Full);
                }
            }
            sleep(ROLL_CALL).await;
        }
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
