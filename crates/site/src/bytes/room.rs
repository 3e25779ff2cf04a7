//! Keeping room on the disk: reclaiming, and what else a node does as its disk fills.
//!
//! While there is room, only what the tree has forgotten goes. A *tight* disk gives up the oldest
//! [history](super::history) too. Once it is *pressed*, everything goes that the tree does not need
//! and that is not [guaranteed](super::guarantee).
//! A call that wants more than is free presses nothing: it gets only the history that it takes to fit.

use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use hawser_content::{BucketAccess, BucketState, Effort, Space, Store, Waste};
use hawser_model::{Content, ObjectId, codec};
use hawser_net::{NodeAddr, Service};
use hawser_replica::{Command, is_started};
use hawser_tree::{Need, Stamp};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::blocking;
use super::guarantee::{Diary, Protection, ROOT};
use super::history::{CLEARING_UP_LASTS, Horizon, margin, shortfall};
use super::search::{Rounds, Savers};
use super::serve::Give;
use super::usage::Usage;
use crate::{Role, Site, address_of};

const TEND_EVERY: Duration = Duration::from_millis(100);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Closing a file can free space without changing the tree, so a pressed disk is looked at this often
/// even when nothing happens.
const IDLE_ROUND_EVERY: Duration = Duration::from_secs(10);

pub(super) const NEIGHBOUR_DEADLINE: Duration = Duration::from_secs(1);
const DISCARDS_PER_COMMAND: usize = 256;
const DISCARDS_PER_ROUND: usize = 1 << 18;
const MAX_PINS_ASKED_ABOUT: usize = 1 << 18;

/// About how many bytes of disk a byte of log entries becomes, in the site log and the rows.
const ENTRY_GROWTH: u64 = 16;

/// A disk with plenty of room is swept after an eighth of the retention, within these bounds.
const LEISURE: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(86_400);
/// And however short the retention, a large tree is not walked all the time.
const LEISURE_PER_ITEM: Duration = Duration::from_micros(100);
/// So that a node which is restarted every day is swept too.
const FIRST_LEISURE: Duration = Duration::from_secs(3600);

/// No list names the parts of a file that is half here. If there may be many, they are spared this long.
const LARGE_FILE_BYTES: u64 = 16 << 20;
const LONGEST_TRANSFER: Duration = Duration::from_secs(30 * 86_400);

/// A call knows only roughly how much room it needs, and the next write follows at once.
const SLACK_BYTES: u64 = 2 << 20;

#[derive(Default)]
pub(super) struct Room {
    pub rounds: Rounds,
    pub savers: Savers,
    /// From the last sweep, while the disk is tight.
    pub usage: Mutex<Option<Usage>>,
    pub diary: Mutex<Diary>,
    /// See [`Site::protect_from`].
    pub bursts: Mutex<Vec<Stamp>>,
    /// What other sites' entries have taken since the disk last had room for them.
    overdraft_bytes: AtomicU64,
}

/// The first half of a round.
pub(super) struct Swept {
    /// `None` if the sweep failed.
    pub waste: Option<Waste>,
    pub started: Instant,
}

pub(super) fn cannot_reclaim(error: &hawser_content::Error) {
    tracing::warn!(%error, "cannot reclaim disk space just now");
}

pub(super) fn is_filling(space: &Space) -> bool {
    space.free_bytes < space.total_bytes / 4
}

/// Whether other sites' work is about to stop for lack of space.
pub(super) fn is_pressed(space: &Space) -> bool {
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

    pub(crate) async fn offload(self) {
        while self.content().bucket_state().is_some() {
            let pause = match self.with_store(Store::offload).await {
                Ok(0) => TEND_EVERY,
                Ok(_) => continue,
                // The store has said what is wrong with the bucket.
                Err(_) if self.content().bucket_state() != Some(BucketState::Up) => LOOK_EVERY,
                Err(error) => {
                    tracing::warn!(%error, "cannot move content to the bucket");
                    LOOK_EVERY
                }
            };
            sleep(pause).await;
        }
    }

    pub(super) async fn keep_room(&self) {
        let rounds = &self.0.keeper.room.rounds;
        let activity = || (self.view().position(), self.content().written_bytes());
        let (mut last_activity, mut ended_at, mut took) = (activity(), Instant::now(), Duration::ZERO);
        let (mut pressed_at, mut horizon, mut longest_leisure) = (None, Horizon::default(), FIRST_LEISURE);
        let mut has_history = true;
        loop {
            let is_wanted = timeout(LOOK_EVERY, rounds.until_wanted()).await.is_ok();
            if self.content().has_failed() {
                self.hand_over_if_pressed().await;
            }
            // History that is in a bucket takes no room here, so it gives way only when that takes no more.
            let bucket = self.content().bucket_state();
            let can_make_room = bucket.is_none_or(|state| state == BucketState::Full)
                || self.content().bucket_access() == Some(BucketAccess::ReadOnly);
            if (is_wanted && !can_make_room) || bucket == Some(BucketState::Down) {
                rounds.report(rounds.begin(), 0);
                self.hand_over_if_pressed().await;
                continue;
            }
            let space = self.content().space().ok().filter(|_| can_make_room);
            if space.as_ref().is_some_and(is_pressed) {
                pressed_at = Some(Instant::now());
            }
            // Unless a save is waiting, it takes no more than a fifth of the time.
            let rest = if activity() == last_activity { IDLE_ROUND_EVERY.max(took * 50) } else { took * 4 };
            let leisure = (self.view().tree().retention() / 8).clamp(LEISURE.start, longest_leisure);
            let items = u32::try_from(self.view().tree().totals().items).unwrap_or(u32::MAX);
            let has_leisure =
                ended_at.elapsed() >= leisure.max(took * 4).max(LEISURE_PER_ITEM.saturating_mul(items));
            let written_bytes = activity().1 - last_activity.1;
            let is_filling = space.as_ref().is_some_and(is_filling);
            let has_grown = space.is_some_and(|space| written_bytes > space.total_bytes / 50);
            let is_tight = space.as_ref().and_then(shortfall).is_some();
            if pressed_at.take_if(|at| at.elapsed() >= CLEARING_UP_LASTS).is_some()
                || !is_filling && pressed_at.is_none()
            {
                (horizon, has_history) = (Horizon::default(), true);
            }
            if !is_tight {
                *self.0.keeper.room.usage.lock() = None;
            }
            if let Some(view) = Some(self.view()).filter(|view| is_started(view)) {
                self.0.keeper.room.diary.lock().update(&view);
                horizon.follow(is_tight, || view.log().frontier());
                space
                    .iter()
                    .filter(|_| !is_tight)
                    .for_each(|it| horizon.note_ease(view.log().frontier(), it));
            }
            // A delete, or an administrator, may have freed some of the history.
            // A small store's round was slow only because the machine was busy, and earns no long rest.
            let by_size = LEISURE_PER_ITEM.saturating_mul(items) * 10
                + Duration::from_secs(self.content().rough_bytes() >> 30);
            let has_news = activity() != last_activity
                && ended_at.elapsed() >= (took * 50).min(IDLE_ROUND_EVERY + by_size);

            let (started, before) = (Instant::now(), activity());
            if pressed_at.is_some() {
                if !is_wanted && ended_at.elapsed() < rest {
                    continue;
                }
                self.relieve(&mut horizon).await;
            } else if is_wanted {
                let round = rounds.begin();
                let swept = self.make_room(&mut horizon).await;
                self.compact(Effort::Thorough, swept, Some(round)).await;
            } else if is_tight
                && (has_history || has_grown || has_news || has_leisure)
                && ended_at.elapsed() >= took * 4
            {
                has_history = self.thin_history(&mut horizon).await;
            } else if is_filling && (has_grown || has_leisure) {
                self.reclaim(Effort::Routine, &mut horizon).await;
            } else if has_leisure {
                self.reclaim(Effort::Sparing(self.time_to_spare().await), &mut horizon).await;
            } else {
                continue;
            }
            (last_activity, longest_leisure) = (before, LEISURE.end);
            (ended_at, took) = (Instant::now(), started.elapsed());
            if !rounds.is_wanted() {
                self.hand_over_if_pressed().await;
            }
        }
    }

    async fn time_to_spare(&self) -> Duration {
        let view = self.view();
        blocking(move || {
            let tree = view.tree();
            let awaits_much = tree.wants(None).any(|want| want.content.size > LARGE_FILE_BYTES);
            tree.retention().max(if awaits_much { LONGEST_TRANSFER } else { Duration::ZERO })
        })
        .await
    }

    /// Moves `horizon` on, unless what nothing names is enough. False if no more history can be given up.
    async fn thin_history(&self, horizon: &mut Horizon) -> bool {
        if !self.reclaim(Effort::Thorough, horizon).await {
            return false;
        }
        let bytes = self.content().space().ok().as_ref().and_then(shortfall);
        let Some(bytes) = bytes.filter(|_| !self.0.keeper.room.rounds.is_wanted()) else { return true };
        if !self.advance(horizon, Protection::None, bytes, 0).await {
            let usage = self.0.keeper.room.usage.lock().clone().unwrap_or_default();
            let bytes = bytes.min(horizon.take_roots_turnover(&usage));
            if bytes == 0 || !self.advance(horizon, Protection::Own(ROOT), bytes, 0).await {
                return false;
            }
        }
        tracing::warn!("the disk is getting full; giving up the oldest versions and deleted files");
        self.reclaim(Effort::Thorough, horizon).await;
        true
    }

    /// See [`Horizon::advance`].
    async fn advance(&self, horizon: &mut Horizon, of: Protection, bytes: u64, least_bytes: u64) -> bool {
        let (view, mut later) = (self.view(), horizon.clone());
        let advance =
            move |store: &Store| later.advance(of, &view, store, bytes, least_bytes).then_some(later);
        self.with_store(advance).await.map(|later| *horizon = later).is_some()
    }

    /// Sweeps for those who wait for room. It moves `horizon` on only for bytes that have been written, and only
    /// while that could help them.
    async fn make_room(&self, horizon: &mut Horizon) -> Swept {
        let needs = self.0.keeper.room.rounds.take_needs();
        'sweep: loop {
            let swept = self.find_waste(Effort::Thorough, horizon).await;
            let (Some(waste), Ok(space)) = (&swept.waste, self.content().space()) else { return swept };
            let short_of = |bytes: u64| {
                bytes.saturating_add(space.deficit_bytes).saturating_sub(space.free_bytes + waste.bytes())
            };
            // Whose history may give way, how much should then be free, and the least that would be of use.
            let mut claims = Vec::new();
            let most = needs.values().copied().max().filter(|_| horizon.keeps_unprotected());
            claims.extend(most.map(|bytes| (Protection::None, bytes, bytes)));
            for (uid, bytes) in &needs {
                claims.extend(uid.map(|uid| (Protection::Own(uid), bytes.saturating_add(SLACK_BYTES), 1)));
            }
            let usage = self.0.keeper.room.usage.lock().clone().filter(|_| is_pressed(&space));
            for (uid, user) in usage.into_iter().flat_map(|usage| usage.users) {
                let bytes = space.headroom_bytes + user.incoming_bytes.min(margin(&space));
                claims.extend((user.incoming_bytes > 0).then_some((Protection::Own(uid), bytes, bytes)));
            }
            for (of, bytes, least) in claims {
                if short_of(bytes) > 0 && self.advance(horizon, of, short_of(bytes), short_of(least)).await {
                    tracing::warn!(protection = ?of, "a save does not fit; giving up the oldest versions and deleted files");
                    continue 'sweep;
                }
            }
            return swept;
        }
    }

    /// A round for a disk that is pressed.
    async fn relieve(&self, horizon: &mut Horizon) {
        let round = self.0.keeper.room.rounds.begin();
        horizon.give_up_unprotected();
        let swept = self.0.published.retired.during(|| self.view(), self.make_room(horizon)).await;
        self.compact(Effort::Thorough, swept, Some(round)).await;
    }

    /// A round as on a disk that has always been pressed.
    #[cfg(feature = "testing")]
    pub(crate) async fn reclaim_everything(&self) {
        let mut horizon = Horizon::default();
        horizon.follow(true, Default::default);
        self.relieve(&mut horizon).await;
    }

    /// A round that no call is waiting for. False if its sweep failed.
    async fn reclaim(&self, effort: Effort, horizon: &mut Horizon) -> bool {
        let swept = self.find_waste(effort, horizon).await;
        let has_worked = swept.waste.is_some();
        self.compact(effort, swept, None).await;
        has_worked
    }

    async fn find_waste(&self, effort: Effort, horizon: &mut Horizon) -> Swept {
        let (started, room) = (Instant::now(), &self.0.keeper.room);
        tokio::join!(self.release_named_pins(), self.renew_loans());
        let tight = self.content().space().ok().filter(|space| shortfall(space).is_some());
        if effort == Effort::Thorough || tight.is_some() || !horizon.keeps_all() {
            horizon.guarantee = self.guarantee().await;
        }
        if !horizon.keeps_all() {
            self.discard_deleted_files(horizon.clone()).await;
        }
        let (site, line) = (self.clone(), horizon.clone());
        let sweep = move |store: &Store| {
            let mut usage = tight.map(|_| Usage::default());
            let waste = store.sweep(effort, |keep| {
                site.name_roots(&line, &mut usage, keep);
                Ok(())
            });
            (waste.inspect_err(cannot_reclaim).ok(), usage)
        };
        let (waste, usage) = self.with_store(sweep).await;
        if let (Some(usage), Some(space)) = (&usage, &tight) {
            horizon.learn(usage, space);
        }
        *room.usage.lock() = usage;
        Swept { waste, started }
    }

    /// Tells the calls that wait for `round` what is to be had, and frees it. It ends early for a call that
    /// needs a newer sweep, since the next finds the same waste.
    pub(super) async fn compact(&self, effort: Effort, Swept { waste, started }: Swept, round: Option<u64>) {
        let (room, mut waste) = (&self.0.keeper.room, waste.unwrap_or_default());
        let report = |waste: &Waste| round.map(|round| room.rounds.report(round, waste.bytes()));
        report(&waste);

        // Calls that keep asking for sweeps must leave some time for compacting.
        let (at_least_until, mut freed_bytes) = (Instant::now() + started.elapsed() / 4, 0);
        while waste.bytes() > 0 && (Instant::now() < at_least_until || !room.rounds.is_wanted()) {
            let (freed, began) =
                (self.with_store(move |store| (store.compact(&mut waste), waste)), Instant::now());
            let (freed, rest) = freed.await;
            // One pack that cannot be read must not keep the others from being rewritten.
            let may_go_on = self.content().bucket_state() != Some(BucketState::Down)
                && !matches!(freed, Err(hawser_content::Error::Full));
            waste = if may_go_on { rest } else { Waste::default() };
            freed_bytes += freed.inspect_err(cannot_reclaim).ok().flatten().unwrap_or(0);
            report(&waste);
            if let Effort::Sparing(_) = effort {
                // Nothing is waiting for the space, so the disk is left to saves most of the time.
                let _ = timeout(began.elapsed() * 3, room.rounds.until_wanted()).await;
            }
        }
        if freed_bytes > 0 {
            tracing::info!(bytes = freed_bytes, "reclaimed disk space");
            let repay = |overdraft: u64| Some(overdraft.saturating_sub(freed_bytes));
            let _ = room.overdraft_bytes.fetch_update(Relaxed, Relaxed, repay);
        }
    }

    /// Gives up the deleted files that were being kept in case another site revives them.
    async fn discard_deleted_files(&self, horizon: Horizon) {
        let view = self.view();
        let revivable: Vec<ObjectId> = blocking(move || {
            let tree = view.tree();
            let revivable = tree.retained_and_past(None).filter(|(_, needs, past)| {
                let is_revivable = |content| needs.contains(&(content, Need::Revivable));
                needs.iter().any(|&(_, need)| need == Need::Revivable)
                    && !past.iter().any(|past| is_revivable(past.content) && horizon.keeps(past))
            });
            revivable.map(|(object, ..)| object).take(DISCARDS_PER_ROUND).collect()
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
    fn name_roots(&self, horizon: &Horizon, usage: &mut Option<Usage>, keep: &mut dyn FnMut(Content)) {
        let (view, store, mut gives_up) = (self.view(), self.content(), false);
        for holding in view.tree().holdings(None) {
            holding.needs.iter().for_each(|&(content, _)| keep(content));
            for past in &holding.past {
                match horizon.keeps(past) {
                    true => keep(past.content),
                    false => gives_up = gives_up || store.holds(past.content).unwrap_or(false),
                }
            }
            usage.iter_mut().for_each(|usage| usage.count(&holding, horizon, store));
        }
        if gives_up {
            self.report_thinning(&view, horizon);
        }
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

    /// If this node leads, asks `heir` to, unless that would only hand the lead back. Returns whether it asked.
    pub async fn hand_over_to(&self, heir: &NodeAddr) -> bool {
        (!has_room(self.content()) || self.has_room_at(heir).await) && self.0.log.hand_over_to(heir.id).await
    }

    async fn has_room_at(&self, node: &NodeAddr) -> bool {
        let answer = self.ask(node, Service::Content, codec::encode(&Give::Room).into());
        timeout(NEIGHBOUR_DEADLINE, answer).await == Ok(Some(true))
    }

    /// The leader is the one that takes in other sites' work, so it should be a node that can store it.
    async fn hand_over_if_pressed(&self) {
        let store = self.content();
        if !*self.0.leading.borrow()
            || !store.has_failed() && !store.space().is_ok_and(|space| is_pressed(&space))
        {
            return;
        }
        for node in self.nodes().iter().filter(|node| node.role == Role::Follower) {
            let address = address_of(node);
            if self.has_room_at(&address).await && self.0.log.hand_over_to(address.id).await {
                return tracing::warn!(
                    to = address.address,
                    "this disk is nearly full, or has failed a write; handing the lead over"
                );
            }
        }
    }
}

/// The answer to [`Give::Room`]. It asks for more than not being pressed, so that the lead does not
/// pass to and fro between disks that are about as full.
pub(super) fn has_room(store: &Store) -> bool {
    !store.has_failed() && store.space().is_ok_and(|space| space.incoming_bytes > space.headroom_bytes / 2)
}
