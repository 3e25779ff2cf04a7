//! **Open files are saved before this node, or the majority that it needs, goes. Writes then wait until they could be saved again.**

use std::time::Duration;

use hawser_fs::{Mount, WritesPaused};
use hawser_model::NodeId;
use hawser_site::Departure;
use hawser_sitelog::Stopped;
use hawser_tree::Ino;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::open_files::{ANSWER_LIMIT, Question};
use crate::serve::Node;
use crate::status::spell;

/// How long a node that is stopping waits for its neighbours' saves. Its own get three times as long.
const SAVE_LIMIT: Duration = Duration::from_secs(10);

/// It waits so many times for a neighbour that is still at it. With its own saves, that is within the 90 s that systemd allows.
const FAREWELLS: usize = 4;

/// Without a majority there is no saving, but an election can look like that for this long.
const MAJORITY_LIMIT: Duration = Duration::from_secs(3);

/// A node of a release that does not know [`Question::Staying`] seems to stay for about this long after its farewell.
const GONE_AFTER: Duration = Duration::from_secs(3);

/// A disk with less room for saves counts as full.
const LEAST_ROOM_BYTES: u64 = 1 << 20;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// A neighbour is stopping, and waits to hear that it may.
pub(crate) struct Farewell {
    from: NodeId,
    may_go: oneshot::Sender<()>,
}

/// Closed once this node is stopping itself.
pub(crate) type Farewells = mpsc::UnboundedSender<Farewell>;

/// Why writes wait.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reason {
    Removal,
    NoMajority,
}

#[derive(Default)]
pub(crate) struct LastSaves {
    /// Kept here, so that it lasts when the node begins to stop.
    pause: Mutex<Option<(Reason, WritesPaused)>>,
    /// This node is stopping, and has saved all that it can.
    are_over: watch::Sender<bool>,
}

impl Node {
    /// Returns once this node can do without `from`.
    pub(crate) async fn hear_farewell(&self, from: NodeId, farewells: &Farewells) {
        let (may_go, answer) = oneshot::channel();
        let _ = farewells.send(Farewell { from, may_go });
        if answer.await.is_err() {
            let _ = self.last_saves.are_over.subscribe().wait_for(|are_over| *are_over).await;
        }
    }

    /// Never returns.
    pub(crate) async fn save_before_nodes_go(
        &self,
        mount: &Mount,
        mut departures: mpsc::Receiver<Departure>,
        mut farewells: mpsc::UnboundedReceiver<Farewell>,
    ) {
        loop {
            tokio::select! {
                Some(departure) = departures.recv() => {
                    departure.answer(self.pause_and_save(mount, Reason::Removal).await).await;
                }
                Some(farewell) = farewells.recv() => self.see_off(mount, farewell, &mut farewells).await,
                else => std::future::pending().await,
            }
            self.last_saves.pause.lock().take();
        }
    }

    /// Returns whether all was saved.
    async fn pause_and_save(&self, mount: &Mount, reason: Reason) -> bool {
        let saves = mount.save_last_writes(|paused| *self.last_saves.pause.lock() = Some((reason, paused)));
        mount.file_system().writing_through(saves).await.is_ok()
    }

    /// When a site's nodes are stopped one after another, the last could save nothing. Returns when writes may go on.
    async fn see_off(
        &self,
        mount: &Mount,
        farewell: Farewell,
        later: &mut mpsc::UnboundedReceiver<Farewell>,
    ) {
        let Farewell { from, may_go } = farewell;
        // First, since the pages of mappings may take longer than the neighbour waits. And those that stay may have room
        // for less than is unsaved here, or a disk whose failure has yet to show.
        let _ = timeout(SAVE_LIMIT / 2, mount.file_system().save_all()).await;
        if self.majority_stays(Some(from)).await {
            let _ = may_go.send(());
            return;
        }
        self.pause_and_save(mount, Reason::NoMajority).await;
        let _ = may_go.send(());
        let majority_is_back = async || {
            sleep(GONE_AFTER).await;
            while !self.majority_stays(None).await {
                sleep(LOOK_EVERY).await;
            }
        };
        loop {
            tokio::select! {
                () = majority_is_back() => return,
                Some(farewell) = later.recv() => { _ = farewell.may_go.send(()) }
            }
        }
    }

    /// Whether this node, and those besides `leaver` that are not stopping, are enough to store a save or to refuse it.
    /// Otherwise it would wait for the others.
    async fn majority_stays(&self, leaver: Option<NodeId>) -> bool {
        let ask = |question| self.ask_neighbours::<Ino>(question, ANSWER_LIMIT);
        let ((staying, roomy), me) =
            (tokio::join!(ask(Question::Staying), ask(Question::Room)), self.identity.node);
        let working = self.site.nodes().into_iter().filter(|node| node.applying).map(|node| node.member.id);
        let (with_room, full): (Vec<_>, Vec<_>) = working
            .filter(|id| *id == me || staying.contains_key(id) && Some(*id) != leaver)
            .partition(|id| roomy.contains_key(id) || *id == me && self.has_room());
        self.site.log().is_majority(&with_room) || self.site.log().is_majority(&full)
    }

    pub(crate) fn has_room(&self) -> bool {
        let store = self.site.content();
        !store.has_failed() && store.space().is_ok_and(|space| space.free_bytes >= LEAST_ROOM_BYTES)
    }

    /// The first step in stopping.
    pub(crate) async fn save_open_files(&self, mount: &Mount) {
        let has_no_majority = async {
            while timeout(MAJORITY_LIMIT, self.site.confirmed()).await.is_ok() {
                sleep(LOOK_EVERY).await;
            }
        };
        let is_removed = tokio::select! {
            biased;
            stopped = self.site.log().stopped() => matches!(stopped, Stopped::Removed),
            _ = timeout(SAVE_LIMIT * 3, self.save_for_good(mount)) => false,
            () = has_no_majority => false,
        };
        // The mount outlives this node by a moment, in which a waiting write would succeed.
        std::mem::forget(self.last_saves.pause.lock().take());
        self.last_saves.are_over.send_replace(true);
        let rows = self.site.view();
        for file in mount.file_system().unsaved().await.into_iter().filter_map(|ino| rows.tree().path(ino)) {
            let why = if is_removed {
                "this node has been removed"
            } else {
                "the site has no majority, or no room"
            };
            tracing::error!(file = ?spell(&file), "the last writes to an open file are lost: {why}");
        }
        if !is_removed {
            self.say_farewell().await;
        }
    }

    async fn say_farewell(&self) {
        for _ in 0..FAREWELLS {
            let asking = self.ask_neighbours::<Ino>(Question::Farewell, SAVE_LIMIT);
            let (began, done) = (Instant::now(), asking.await);
            if began.elapsed() < SAVE_LIMIT {
                return;
            }
            let staying = self.ask_neighbours::<Ino>(Question::Staying, ANSWER_LIMIT).await;
            if staying.keys().all(|node| done.contains_key(node))
                || timeout(MAJORITY_LIMIT, self.site.confirmed()).await.is_err()
            {
                return;
            }
        }
    }

    async fn save_for_good(&self, mount: &Mount) {
        let reason = self.last_saves.pause.lock().as_ref().map(|(reason, _)| *reason);
        let may_write = match reason {
            None => true,
            Some(Reason::NoMajority) => self.majority_stays(None).await,
            Some(Reason::Removal) => false,
        };
        if may_write {
            // The pages of a mapping come as writes.
            self.last_saves.pause.lock().take();
            let _ = mount.file_system().writing_through(mount.save_for_good()).await;
        } else {
            let _ = mount.file_system().save_all_for_the_last_time().await;
        }
    }
}
