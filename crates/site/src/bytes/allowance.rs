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

/// What a change of large attributes takes, or what there is for such changes.
#[derive(Clone, Copy)]
struct Cost {
    disk_bytes: u64,
    /// If the disk has no room for its rows, they wait in memory, where they are not compressed.
    memory_bytes: u64,
}

impl Cost {
    /// Fails if it would not fit in `room` even alone. Root's then needs none on the disk.
    fn check(self, uid: u32, room: Self) -> Result<(), BytesError> {
        let fits = self.memory_bytes <= room.memory_bytes && (uid == 0 || self.disk_bytes <= room.disk_bytes);
        if fits { Ok(()) } else { Err(BytesError::Full) }
    }

    fn of(attrs_bytes: usize, stored_bytes: usize) -> Self {
        let disk_bytes = if stored_bytes <= SMALL_ATTRS_BYTES { 0 } else { COPIES * stored_bytes as u64 };
        Self { disk_bytes, memory_bytes: COPIES * attrs_bytes as u64 }
    }
}

/// The changes of large attributes that have been admitted, and whose rows may be yet to come.
#[derive(Default)]
struct Rewrites(Vec<(Instant, Cost)>);

impl Rewrites {
    /// Whether it fits in `room` beside the others, or fails if waiting for those would not help.
    fn admit(&mut self, uid: u32, cost: Cost, room: Cost) -> Result<bool, BytesError> {
        cost.check(uid, room)?;
        self.0.retain(|(at, _)| at.elapsed() < WRITTEN_AFTER);
        let admitted = |part: fn(&Cost) -> u64| self.0.iter().map(|(_, cost)| part(cost)).sum::<u64>();
        let on_disk = admitted(|it| it.disk_bytes);
        let fits = admitted(|it| it.memory_bytes) + cost.memory_bytes <= room.memory_bytes
            && (on_disk + cost.disk_bytes <= room.disk_bytes || on_disk == 0 || cost.disk_bytes == 0);
        self.0.extend(fits.then(|| (Instant::now(), cost)));
        Ok(fits)
    }
}

#[derive(Default)]
pub(super) struct Allowances {
    rewrites: Mutex<Rewrites>,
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
    /// for as long as the rows can be written. On the disk they take `stored_bytes`.
    ///
    /// On a disk that is nearly full, no more are let through than could wait in memory, should the store fail just then.
    pub async fn admit_rewrite(
        &self,
        uid: u32,
        attrs_bytes: usize,
        stored_bytes: usize,
    ) -> Result<(), BytesError> {
        if attrs_bytes <= SMALL_ATTRS_BYTES {
            return Ok(());
        }
        let (rewrites, cost) = (&self.0.keeper.allowances.rewrites, Cost::of(attrs_bytes, stored_bytes));
        loop {
            let room = self.room_for_rewrites()?;
            if rewrites.lock().admit(uid, cost, room)? {
                return Ok(());
            }
            sleep(ROLL_CALL).await;
        }
    }

    /// Fails if [`Self::admit_rewrite`] would now, so that a write is refused and not its save.
    pub fn check_rewrite(&self, uid: u32, attrs_bytes: usize) -> Result<(), BytesError> {
        if attrs_bytes <= SMALL_ATTRS_BYTES {
            return Ok(());
        }
        Cost::of(attrs_bytes, attrs_bytes).check(uid, self.room_for_rewrites()?)
    }

    fn room_for_rewrites(&self) -> Result<Cost, BytesError> {
        let space = self.content().space()?;
        let spare_bytes = (space.free_bytes + space.reserve_bytes / 4).saturating_sub(space.deficit_bytes);
        let is_low_on_majority = self.0.keeper.allowances.is_low_on_majority.load(Relaxed);
        Ok(Cost {
            disk_bytes: if is_low_on_majority { 0 } else { spare_bytes },
            memory_bytes: self.view().rows.room_behind(space.available_bytes).unwrap_or(u64::MAX),
        })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn however_large_the_reserve_no_more_is_admitted_than_fits_in_memory() {
        let (mut rewrites, cost) = (Rewrites::default(), Cost { disk_bytes: 100, memory_bytes: 400 });
        let room = |memory_bytes| Cost { disk_bytes: 1 << 30, memory_bytes };
        for _ in 0..2 {
            assert_eq!((0..50).filter(|_| rewrites.admit(0, cost, room(4000)) == Ok(true)).count(), 10);
            tokio::time::advance(WRITTEN_AFTER).await;
        }
        assert_eq!(rewrites.admit(0, cost, room(0)), Err(BytesError::Full));
    }
}
