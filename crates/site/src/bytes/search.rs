//! How a call that finds the disk full waits for room.
//!
//! A round of reclaiming first *sweeps*, which says how much is to be had, and then *compacts*,
//! which is slow and frees it a pack at a time. A call waits for no more of that than it needs: it
//! goes on at the first pack that makes room for it, and is refused as soon as a sweep that began after
//! it shows that compacting could not help.
//!
//! A very large store takes an hour to sweep. A call outwaits that only if room may be on its way: if files
//! have been deleted or replaced that no sweep has yet looked for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use hawser_content::{Purpose, Saved, Space};
use hawser_model::{Content, NodeId, codec};
use hawser_net::Service;
use hawser_tree::DraftId;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::BytesError;
use super::room::NEIGHBOUR_DEADLINE;
use super::serve::Give;
use crate::{Site, address_of};

/// The longest that a call waits with no sign that room is on its way.
const MAX_WAIT: Duration = Duration::from_secs(60);

/// Another program may free the disk at any moment.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Less than this would not bring a pack to be rewritten, or let a chunk be saved.
const LEAST_BYTES: u64 = 64 << 10;

/// By the site's own time, in which drafts fall due.
const LONGEST_DRAFT: Duration = Duration::from_secs(3);

/// What the task that reclaims and the calls that wait for it tell each other.
#[derive(Default)]
pub(super) struct Rounds {
    begun: AtomicU64,
    /// The latest round that a call has asked for.
    wanted: watch::Sender<u64>,
    /// The most room that one of those calls needs for bytes that have been written, by its user if that is known.
    needs: Mutex<BTreeMap<Option<u32>, u64>>,
    outlook: watch::Sender<Outlook>,
}

/// The result of the latest sweep, less what has been compacted since.
#[derive(Clone, Copy, Default)]
struct Outlook {
    round: u64,
    reclaimable_bytes: u64,
}

impl Rounds {
    pub fn is_wanted(&self) -> bool {
        *self.wanted.borrow() > self.begun.load(Relaxed)
    }

    pub async fn until_wanted(&self) {
        let _ = self.wanted.subscribe().wait_for(|&wanted| wanted > self.begun.load(Relaxed)).await;
    }

    /// Returns the number of the round.
    pub fn begin(&self) -> u64 {
        self.begun.fetch_add(1, Relaxed) + 1
    }

    pub fn take_needs(&self) -> BTreeMap<Option<u32>, u64> {
        std::mem::take(&mut self.needs.lock())
    }

    pub fn report(&self, round: u64, reclaimable_bytes: u64) {
        self.outlook.send_replace(Outlook { round, reclaimable_bytes });
    }

    fn next(&self) -> u64 {
        self.begun.load(Relaxed) + 1
    }

    fn want(&self, round: u64, user: Option<u32>, bytes: u64) {
        if round >= self.next() {
            self.needs.lock().entry(user).and_modify(|most| *most = bytes.max(*most)).or_insert(bytes);
        }
        self.wanted.send_if_modified(|wanted| std::mem::replace(wanted, round.max(*wanted)) < round);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Advice {
    /// There is room.
    Go,
    /// Compacting is making room.
    Wait,
    /// What is known is too old to refuse by.
    Sweep,
    /// Reclaiming has done all that it can for this call.
    GiveUp,
}

impl Outlook {
    /// For a call that wants `bytes`, and may be refused on the word of `round` or a later one.
    fn advice(self, space: &Space, bytes: u64, round: u64) -> Advice {
        let to_be_had = (space.free_bytes + self.reclaimable_bytes).saturating_sub(space.deficit_bytes);
        if space.free_bytes >= bytes {
            Advice::Go
        } else if to_be_had >= bytes {
            Advice::Wait
        } else if self.round < round {
            Advice::Sweep
        } else if to_be_had > space.free_bytes + LEAST_BYTES {
            // Once compressed, it may fit in less than it asked for.
            Advice::Wait
        } else {
            Advice::GiveUp
        }
    }
}

/// Whose saves this node is securing.
#[derive(Default)]
pub(super) struct Savers(Mutex<Vec<(Content, u32)>>);

impl Savers {
    pub fn of(&self, content: Content) -> Option<u32> {
        self.0.lock().iter().find(|(saved, _)| *saved == content).map(|(_, uid)| *uid)
    }
}

struct Saving<'a>(&'a Savers, (Content, u32));

impl Drop for Saving<'_> {
    fn drop(&mut self) {
        let mut savers = self.0.0.lock();
        if let Some(index) = savers.iter().position(|it| *it == self.1) {
            savers.swap_remove(index);
        }
    }
}

/// One call's wait for room on this node's disk.
pub struct RoomSearch<'a> {
    site: &'a Site,
    user: Option<u32>,
    bytes: u64,
    /// How much of that is worth giving up history for.
    needed_bytes: u64,
    /// Begun at the first [`Self::find`].
    waiting: Option<Waiting>,
    is_over: bool,
}

struct Waiting {
    until: Instant,
    /// The first round that knows of everything that was deleted before the call.
    round: u64,
    /// Drafts that will free something when they are sealed, and at most how much.
    deletes: BTreeSet<DraftId>,
    deleted_bytes: u64,
}

impl Site {
    /// For a call that needs about `bytes`, and may meet [`BytesError::Full`]. The new history of `user` may give way to it.
    pub fn search_for_room(&self, user: Option<u32>, bytes: u64) -> RoomSearch<'_> {
        let bytes = bytes.max(LEAST_BYTES);
        RoomSearch { site: self, user, bytes, needed_bytes: bytes, waiting: None, is_over: false }
    }

    /// Fails unless this node has, or can reclaim, room for a save of `bytes`. Nothing has been written, so no
    /// more history gives way for it than for the least save.
    pub async fn admit(&self, uid: u32, bytes: u64) -> Result<(), BytesError> {
        let mut room = RoomSearch { needed_bytes: LEAST_BYTES, ..self.search_for_room(Some(uid), bytes) };
        loop {
            match self.content().admit(bytes, Purpose::Save).map_err(BytesError::from) {
                Err(BytesError::Full)
                    if bytes <= self.content().space()?.total_bytes && room.find().await => {}
                admitted => return admitted,
            }
        }
    }

    /// Like [`Self::secure`]. A neighbour that is full may give up the new history of `uid` for it.
    pub async fn secure_for(&self, uid: u32, saved: &Saved) -> Result<(), BytesError> {
        let savers = &self.0.keeper.room.savers;
        savers.0.lock().push((saved.content, uid));
        let _saving = Saving(savers, (saved.content, uid));
        self.secure(saved).await
    }

    /// The user for whom `node` is securing `content`.
    pub(super) async fn ask_saver(&self, node: NodeId, content: Content) -> Option<u32> {
        let node = self.nodes().iter().find(|it| it.member.id == node).map(address_of)?;
        let answer = self.ask(&node, Service::Content, codec::encode(&Give::Saver(content)).into());
        timeout(NEIGHBOUR_DEADLINE, answer).await.ok()??
    }

    fn begin_waiting(&self) -> Waiting {
        let mut deletes = self.view().tree().drafts();
        deletes.retain(|draft| draft.timed && draft.retired_bytes > 0);
        Waiting {
            until: Instant::now() + MAX_WAIT,
            round: self.0.keeper.room.rounds.next(),
            deleted_bytes: deletes.iter().fold(0, |sum, draft| draft.retired_bytes.saturating_add(sum)),
            deletes: deletes.iter().map(|draft| draft.id).collect(),
        }
    }

    /// A file that has just been deleted keeps its bytes while the delete is a draft. Sealing that
    /// early could split somebody's save by replacement, so this waits for it.
    async fn outlast(&self, drafts: &BTreeSet<DraftId>, until: Instant) {
        let site_time = || *self.0.published.time_passed.lock();
        let due = site_time() + LONGEST_DRAFT;
        let is_left =
            || self.view().tree().drafts().iter().any(|draft| draft.timed && drafts.contains(&draft.id));
        while is_left() && site_time() < due && Instant::now() < until {
            sleep(LOOK_EVERY).await;
        }
    }
}

impl RoomSearch<'_> {
    /// Whether reclaiming has done all that it can for this call.
    pub(super) fn is_over(&self) -> bool {
        self.is_over
    }

    /// Call it each time that the disk was too full. Returns whether to try again.
    pub async fn find(&mut self) -> bool {
        if self.is_over {
            return false;
        }
        let (site, rounds) = (self.site, &self.site.0.keeper.room.rounds);
        // A neighbour may ask before this node has a tree to look at.
        site.ready().await;
        // Room cannot wait for a link to another site.
        if self.waiting.is_none() && site.view().tree().totals().drafts_in_doubt > 0 {
            _ = timeout(LONGEST_DRAFT, site.stop_doubting(|draft| draft.retired_bytes > 0)).await;
        }
        let waiting = self.waiting.get_or_insert_with(|| site.begin_waiting());
        let mut outlooks = rounds.outlook.subscribe();
        // In this order, so that the space includes what the last pack has freed.
        while let (is_offloading, Ok(space)) = (site.content().is_offloading(), site.content().space())
            && Instant::now() < waiting.until
        {
            let outlook = *outlooks.borrow_and_update();
            let advice = outlook.advice(&space, self.bytes, waiting.round);
            let is_on_its_way = advice == Advice::Wait || site.0.published.retired.bytes() >= LEAST_BYTES;
            if is_on_its_way && site.content().is_reclaiming() {
                waiting.until = Instant::now() + MAX_WAIT;
            }
            match advice {
                Advice::Go => {
                    // If this turns out to be too little, the estimate was wrong or others took the room.
                    self.bytes = self.bytes.saturating_mul(2);
                    return true;
                }
                Advice::Wait => {}
                _ if is_offloading => site.content().hurry_offload(),
                Advice::Sweep => rounds.want(waiting.round, self.user, self.needed_bytes),
                Advice::GiveUp => {
                    let hope = std::mem::take(&mut waiting.deleted_bytes);
                    if hope < LEAST_BYTES
                        || hope.saturating_add(outlook.reclaimable_bytes) <= space.deficit_bytes
                    {
                        break;
                    }
                    site.outlast(&waiting.deletes, waiting.until).await;
                    waiting.round = rounds.next();
                    continue;
                }
            }
            let _ = timeout(LOOK_EVERY, outlooks.changed()).await;
        }
        self.is_over = true;
        site.content().space().is_ok_and(|space| space.free_bytes > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// For a call that wants 1 MiB and trusts round 2. The disk is `over` MiB into its reserve.
    fn advice(over: i64, round: u64, reclaimable_mib: u64) -> Advice {
        let space = Space {
            total_bytes: 1000 * MIB,
            free_bytes: (-over).max(0) as u64 * MIB,
            deficit_bytes: over.max(0) as u64 * MIB,
            incoming_bytes: 0,
            available_bytes: (64 - over) as u64 * MIB,
            reserve_bytes: 64 * MIB,
            headroom_bytes: 100 * MIB,
        };
        Outlook { round, reclaimable_bytes: reclaimable_mib * MIB }.advice(&space, MIB, 2)
    }

    #[test]
    fn a_call_goes_on_in_the_middle_of_a_round_that_has_made_room_for_it() {
        assert_eq!(advice(-1, 1, 500), Advice::Go);
    }

    #[test]
    fn a_call_is_refused_without_the_compacting_that_could_not_help_it() {
        assert_eq!(advice(30, 2, 20), Advice::GiveUp);
        assert_eq!(advice(30, 2, 40), Advice::Wait);
    }

    #[test]
    fn a_call_is_not_refused_by_a_sweep_that_began_before_it() {
        assert_eq!(advice(30, 1, 0), Advice::Sweep);
    }

    #[test]
    fn a_call_does_not_interrupt_compacting_that_will_be_enough() {
        assert_eq!(advice(30, 1, 40), Advice::Wait);
    }
}
