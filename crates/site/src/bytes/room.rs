//! Keeping room on the disk: reclaiming, and what else a node does as its disk fills.
//!
//! While there is plenty, nothing is reclaimed, since an old version is what a peer that has been
//! away gets a delta against. Once the disk is *pressed*, everything goes that the tree does not
//! need, and then the deleted files that were being kept in case another site revives them.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use hawser_content::{BlobId, Effort, Scrub, Space, Store, Waste};
use hawser_model::{Content, ObjectId, codec};
use hawser_net::{NodeAddr, Service};
use hawser_replica::Command;
use hawser_tree::Need;
use tokio::time::{Instant, sleep, timeout};

use super::blocking;
use super::search::Rounds;
use super::serve::Give;
use crate::{Role, Site, address_of};

const TEND_EVERY: Duration = Duration::from_millis(100);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Closing a file can free space without changing the tree, so a pressed disk is looked at this often
/// even when nothing happens.
const IDLE_ROUND_EVERY: Duration = Duration::from_secs(10);

/// Whoever frees a full disk goes on deleting for a while, and expects to see all the space come back.
const PRESSED_FOR: Duration = Duration::from_secs(600);

const NEIGHBOUR_DEADLINE: Duration = Duration::from_secs(1);
const DISCARDS_PER_COMMAND: usize = 256;
const DISCARDS_PER_ROUND: usize = 1 << 18;
const MAX_PINS_ASKED_ABOUT: usize = 1 << 18;

/// About how many bytes of disk a byte of log entries becomes, in the site log and the rows.
const ENTRY_GROWTH: u64 = 16;

const SCRUB_BYTES_PER_SECOND: u64 = 16 << 20;
const SCRUB_FIRST_AFTER: Duration = Duration::from_secs(3600);
const SCRUB_REST: Duration = Duration::from_secs(7 * 86_400);

#[derive(Default)]
pub(super) struct Room {
    pub rounds: Rounds,
    /// What other sites' entries have taken since the disk last had room for them.
    overdraft_bytes: AtomicU64,
}

/// Whether other sites' work is about to stop for lack of space.
fn is_pressed(space: &Space) -> bool {
    space.incoming_bytes < space.headroom_bytes / 4
}

impl Site {
    /// Holds other sites' entries back before they take the room that is kept for saves. A few may
    /// pass even then, since they may be the deletes that free the disk.
    pub(crate) async fn wait_for_room_for(&self, entries: &Command) {
        let overdraft = &self.0.keeper.room.overdraft_bytes;
        while let Ok(space) = self.content().space() {
            if space.free_bytes > space.headroom_bytes / 2 {
                return overdraft.store(0, Relaxed);
            }
            if overdraft.load(Relaxed) < space.reserve_bytes / 8 {
                overdraft.fetch_add(codec::encode(entries).len() as u64 * ENTRY_GROWTH, Relaxed);
                return;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Runs from the start, because the site log needs the reserve in order to get going.
    pub(crate) async fn tend_reserve(self) {
        loop {
            let rows = self.view().rows.database_dir().map(Path::to_owned);
            if let Err(error) = self.with_store(move |store| store.tend_reserve(rows.as_deref())).await {
                tracing::warn!(%error, "cannot look after the disk's reserve");
                sleep(IDLE_ROUND_EVERY).await;
            }
            sleep(TEND_EVERY).await;
        }
    }

    pub(super) async fn keep_room(&self) {
        let rounds = &self.0.keeper.room.rounds;
        let activity = || (self.view().position(), self.content().written_bytes());
        let (mut last_activity, mut ended_at, mut took) = (activity(), Instant::now(), Duration::ZERO);
        let mut pressed_at = None;
        loop {
            let is_wanted = timeout(LOOK_EVERY, rounds.until_wanted()).await.is_ok();
            let space = self.content().space().ok();
            if is_wanted || space.as_ref().is_some_and(is_pressed) {
                pressed_at = Some(Instant::now());
            }
            let pressed = pressed_at.is_some_and(|at| at.elapsed() < PRESSED_FOR);
            let is_due = if pressed {
                // Unless a save is waiting, it takes no more than a fifth of the time.
                let rest =
                    if activity() == last_activity { IDLE_ROUND_EVERY.max(took * 50) } else { took * 4 };
                is_wanted || ended_at.elapsed() >= rest
            } else {
                space.is_some_and(|space| {
                    space.free_bytes < space.total_bytes / 4
                        && activity().1 - last_activity.1 > space.total_bytes / 50
                })
            };
            if !is_due {
                continue;
            }
            let started = Instant::now();
            last_activity = activity();
            self.reclaim(if pressed { Effort::Thorough } else { Effort::Routine }).await;
            (ended_at, took) = (Instant::now(), started.elapsed());
            if !rounds.is_wanted() {
                self.hand_over_if_pressed().await;
            }
        }
    }

    /// One round. It ends early for a call that needs a newer sweep, since the next finds the same waste.
    pub(crate) async fn reclaim(&self, effort: Effort) {
        let room = &self.0.keeper.room;
        let (round, started) = (room.rounds.begin(), Instant::now());
        if effort == Effort::Thorough {
            self.release_named_pins().await;
            self.discard_deleted_files().await;
        } else {
            self.confirmed().await;
        }
        let site = self.clone();
        let sweep = move |store: &Store| {
            store.sweep(effort, |keep| {
                site.name_roots(keep);
                Ok(())
            })
        };
        let cannot = |error: &_| tracing::warn!(%error, "cannot reclaim disk space just now");
        let sweeping_since = Instant::now();
        let mut waste = self.with_store(sweep).await.inspect_err(cannot).unwrap_or_default();
        let took = sweeping_since.elapsed();
        room.rounds.report(round, took, waste.bytes());

        // Calls that keep asking for sweeps must leave some time for compacting.
        let (at_least_until, mut freed_bytes) = (Instant::now() + started.elapsed() / 4, 0);
        while waste.bytes() > 0 && (Instant::now() < at_least_until || !room.rounds.is_wanted()) {
            let freed;
            (freed, waste) = self.with_store(move |store| (store.compact(&mut waste), waste)).await;
            match freed.inspect_err(cannot) {
                Ok(freed) => freed_bytes += freed.unwrap_or(0),
                Err(_) => waste = Waste::default(),
            }
            room.rounds.report(round, took, waste.bytes());
        }
        if freed_bytes > 0 {
            tracing::info!(bytes = freed_bytes, "reclaimed disk space");
            let repay = |overdraft: u64| Some(overdraft.saturating_sub(freed_bytes));
            let _ = room.overdraft_bytes.fetch_update(Relaxed, Relaxed, repay);
        }
    }

    /// Gives up the deleted files that were being kept in case another site revives them.
    async fn discard_deleted_files(&self) {
        let view = self.view();
        let revivable: Vec<ObjectId> = blocking(move || {
            let tree = view.tree();
            let objects = tree.retained(None);
            let revivable =
                objects.filter(|(_, needs)| needs.iter().any(|&(_, need)| need == Need::Revivable));
            revivable.map(|(object, _)| object).take(DISCARDS_PER_ROUND).collect()
        })
        .await;
        if !revivable.is_empty() {
            tracing::info!(
                files = revivable.len(),
                "the disk is nearly full; giving up the bytes of deleted files"
            );
        }
        for objects in revivable.chunks(DISCARDS_PER_COMMAND) {
            if let Err(refusal) = self.execute_remote(Command::Discard(objects.to_vec())).await {
                return tracing::warn!(%refusal, "cannot give up deleted files");
            }
        }
    }

    /// From one view, since a rename can hand a content from one object to another at any time.
    ///
    /// Whoever found a content in an older view may pin it too late, and must check that it is still held.
    fn name_roots(&self, keep: &mut dyn FnMut(Content)) {
        let view = self.view();
        view.tree().retained(None).flat_map(|(_, needs)| needs).for_each(|(content, _)| keep(content));
    }

    /// Lets go early of what neighbours sent. A sender keeps its own pin until its call has been
    /// applied or has failed, so once that is gone, a fresh view says all there is to say.
    async fn release_named_pins(&self) {
        let awaiting = &self.0.keeper.awaiting_names;
        let mut neighbours = self.nodes();
        neighbours.retain(|node| node.role != Role::Down && node.member.id != self.node());
        let ask = |node: NodeAddr| async move {
            let (ids, as_of) = awaiting.lock().sent_by(node.id, MAX_PINS_ASKED_ABOUT);
            if ids.is_empty() {
                return None;
            }
            let reply = self.ask(&node, Service::Content, codec::encode(&Give::Unpinned(ids)).into());
            Some((node.id, as_of, timeout(NEIGHBOUR_DEADLINE, reply).await.ok()??))
        };
        let released = join_all(neighbours.iter().map(address_of).map(ask)).await;
        self.confirmed().await;
        for (node, as_of, unpinned) in released.into_iter().flatten() {
            awaiting.lock().release(node, as_of, &unpinned);
        }
    }

    /// The leader is the one that takes in other sites' work, so it should be a node with room.
    async fn hand_over_if_pressed(&self) {
        if !*self.0.leading.borrow() || !self.content().space().is_ok_and(|space| is_pressed(&space)) {
            return;
        }
        let request = Bytes::from(codec::encode(&Give::Room));
        for node in self.nodes().iter().filter(|node| node.role == Role::Follower) {
            let address = address_of(node);
            let has_room = timeout(NEIGHBOUR_DEADLINE, self.ask(&address, Service::Content, request.clone()));
            if has_room.await == Ok(Some(true)) && self.0.log.hand_over_to(address.id).await {
                return tracing::warn!(
                    to = address.address,
                    "this disk is nearly full; handing the lead over"
                );
            }
        }
    }

    /// Looks for rot. What it finds is mended like any other damage.
    pub(super) async fn scrub(&self) {
        sleep(SCRUB_FIRST_AFTER).await;
        let mut scrub = Scrub::after(BlobId(rand::random()));
        loop {
            let step = move |store: &Store| (scrub.step(store, SCRUB_BYTES_PER_SECOND), scrub);
            let more;
            (more, scrub) = self.with_store(step).await;
            sleep(if more.unwrap_or(false) { Duration::from_secs(1) } else { SCRUB_REST }).await;
        }
    }
}

/// The answer to [`Give::Room`]. It asks for more than not being pressed, so that the lead does not
/// pass to and fro between disks that are about as full.
pub(super) fn has_room(store: &Store) -> bool {
    store.space().is_ok_and(|space| space.incoming_bytes > space.headroom_bytes / 2)
}
