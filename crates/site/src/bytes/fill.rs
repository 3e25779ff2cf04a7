//! Work in the background, so that in the end every node holds every byte.
//!
//! A node looks for the bytes of whatever it sees change. When it may have missed something (it has
//! just started, fell behind, or could not get a file) it sweeps the whole tree.

use std::collections::HashSet;
use std::mem::take;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use hawser_content::{Purpose, Store};
use hawser_model::{Content, ObjectId, codec};
use hawser_net::Service;
use hawser_tree::{Event, Need};
use tokio::sync::Notify;
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::MESSAGE_BYTES;
use super::pull::{Goal, Trouble};
use super::serve::{self, Keep};
use crate::{Change, Changes, Role, Site, address_of};

/// Changes are collected for this long. Most bytes have arrived unasked by then.
const SETTLE: Duration = Duration::from_secs(1);

/// With more changes or missed reads than this waiting, they are left to a sweep.
pub(super) const MAX_SUSPECTS: usize = 1 << 18;

const OBJECTS_PER_PAGE: usize = 512;

/// The wait before another sweep, which doubles while a voter's sweeps leave something lacking.
const SWEEP_PAUSE: std::ops::Range<Duration> = Duration::from_secs(1)..Duration::from_secs(60);

const SHARE_DEADLINE: Duration = Duration::from_secs(2);

/// How far a fill has come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Filled {
    /// It lacks bytes that the site is counting on.
    Short,
    /// What it lacks is on its way, or is not on a majority. It may vote, and should look again.
    Enough,
    /// Looking again would bring nothing.
    Whole,
}

impl Site {
    pub(crate) async fn keep_bytes(self) {
        let (changes, sweep_needed) = (self.changes(), Notify::new());
        tokio::join!(
            self.follow(changes, &sweep_needed),
            self.sweep_when_needed(&sweep_needed),
            self.age_pins(),
            self.keep_room(),
            self.scrub_now_and_then(),
            self.watch_damage(),
            self.watch_for_cargo(),
            self.watch_reserves(),
            self.forward_shares()
        );
    }

    /// Has `content` fetched soon. False if too many are waiting for that.
    pub(super) fn suspect(&self, content: Content) -> bool {
        let mut missed = self.0.keeper.missed.lock();
        let has_room = missed.len() < MAX_SUSPECTS;
        if has_room && missed.last() != Some(&content) {
            missed.push(content);
        }
        has_room
    }

    /// Replaces the blobs that have been found damaged, if a neighbour has them.
    pub(super) async fn mend(&self) {
        let goals = Vec::from_iter(self.content().damaged().into_iter().map(Goal::Repair));
        if !goals.is_empty() {
            let _ = self.pull_durably(goals, Vec::new(), None).await;
        }
    }

    async fn follow(&self, mut changes: Changes, sweep_needed: &Notify) {
        let mut earlier = HashSet::new();
        loop {
            let (mut events, until) = (HashSet::new(), Instant::now() + SETTLE);
            let (site, settled) = (self.clone(), take(&mut earlier));
            // Listening goes on during a fill, or a long one would lose its place in the changes.
            let listen = async {
                while let Ok(change) = timeout_at(until, changes.next()).await {
                    match change {
                        Change::Applied(applied) if events.len() < MAX_SUSPECTS => {
                            let from_elsewhere =
                                applied.events.iter().filter(|(by, _)| *by != Some(self.node()));
                            events.extend(from_elsewhere.map(|(_, event)| event.clone()));
                        }
                        _ => sweep_needed.notify_one(),
                    }
                }
            };
            let fill = async {
                // Looking costs two reads for each change, and a node that is alone has nobody to ask.
                if self.nodes().iter().all(|node| node.member.id == self.node()) {
                    return;
                }
                let lacking = self.with_store(move |store| site.lacking_after(store, settled)).await;
                if self.fill(lacking).await < Filled::Whole {
                    sweep_needed.notify_one();
                }
                self.mend().await;
            };
            tokio::join!(listen, fill);
            earlier = events;
        }
    }

    fn lacking_after(&self, store: &Store, events: HashSet<Event>) -> Vec<Content> {
        let view = self.view();
        let tree = view.tree();
        let items = events.into_iter().filter_map(|event| match event {
            Event::Inode(ino) => tree.stat(ino).ok(),
            Event::Name(at) => tree.lookup(at.dir, &at.name).ok(),
            _ => None,
        });
        let missed = take(&mut *self.0.keeper.missed.lock());
        lacking(store, items.filter_map(|item| item.body.bytes_apart()).chain(missed))
    }

    async fn sweep_when_needed(&self, needed: &Notify) {
        let (mut filled, mut pause) = (self.sweep().await, SWEEP_PAUSE.start);
        let mut is_promoted = false;
        loop {
            // A new node must have filled before it votes, so that every majority goes on including a
            // holder of every byte. One that has restarted, perhaps from an old disk, is shown as
            // catching up until it has too: only then can the site afford to lose the next disk.
            if filled >= Filled::Enough {
                is_promoted = true;
                let _ = self.0.log.promote().await;
            }
            if filled == Filled::Whole {
                needed.notified().await;
                pause = SWEEP_PAUSE.start;
            }
            sleep(pause).await;
            // The site cannot afford to lose another node while this one is catching up.
            pause = if is_promoted && self.votes() {
                (pause * 2).min(SWEEP_PAUSE.end)
            } else {
                SWEEP_PAUSE.start
            };
            filled = self.sweep().await;
        }
    }

    fn votes(&self) -> bool {
        self.nodes().iter().any(|node| node.member.id == self.node() && node.voter)
    }

    async fn sweep(&self) -> Filled {
        let (mut after, mut filled) = (None, Filled::Whole);
        while self.nodes().iter().any(|node| node.member.id != self.node()) {
            let (site, started) = (self.clone(), Instant::now());
            let (last, lacking) = self.with_store(move |store| site.lacking_in_page(store, after)).await;
            filled = filled.min(self.fill(lacking).await);
            let Some(last) = last else { break };
            after = Some(last);
            // Half of the time is left to saves, whichever of the disks or the network is the limit.
            sleep(started.elapsed().min(SETTLE)).await;
        }
        filled
    }

    fn lacking_in_page(&self, store: &Store, after: Option<ObjectId>) -> (Option<ObjectId>, Vec<Content>) {
        let view = self.view();
        let page: Vec<_> = view.tree().retained(after).take(OBJECTS_PER_PAGE).collect();
        let last = page.last().map(|(object, _)| *object);
        let contents = page.into_iter().flat_map(|(_, contents)| contents);
        (last, lacking(store, contents.filter(|(_, need)| *need != Need::Wanted).map(|(content, _)| content)))
    }

    async fn fill(&self, mut contents: Vec<Content>) -> Filled {
        // What is on its way is looked at again by itself: a sweep of a large tree takes minutes.
        let is_coming = |content: &mut Content| self.0.keeper.pulling.lock().contains_key(content);
        let coming: Vec<_> = contents.extract_if(.., is_coming).collect();
        let mut filled = if coming.into_iter().all(|content| self.suspect(content)) {
            Filled::Whole
        } else {
            Filled::Enough
        };
        for contents in contents.chunks(OBJECTS_PER_PAGE) {
            // A voter leaves the last of the disk to new saves, as other sites' work does. A newcomer
            // needs as much of it as its neighbours have used, or it would never vote.
            let purpose = if self.votes() { Purpose::Incoming } else { Purpose::Save };
            let goals = contents.iter().map(|&content| Goal::Hold(content, purpose)).collect();
            filled = filled.min(match self.pull_durably(goals, Vec::new(), None).await {
                // A deleted file's bytes may be gone everywhere, and no sweep would bring them back.
                Ok(_) | Err(Trouble::Nowhere) => Filled::Whole,
                Err(Trouble::Unlikely) => Filled::Enough,
                Err(Trouble::Unreachable | Trouble::Local(_)) => Filled::Short,
            });
        }
        filled
    }

    /// Ages only while the site works, since without a majority the naming call is still waiting.
    async fn age_pins(&self) {
        loop {
            sleep(Duration::from_secs(1)).await;
            if self.0.keeper.awaiting_names.lock().is_empty() {
                continue;
            }
            self.confirmed().await;
            self.0.keeper.awaiting_names.lock().age_one_second();
        }
    }

    async fn forward_shares(&self) {
        let mut shares = self.0.keeper.shares.subscribe();
        loop {
            let mut ids = match shares.recv().await {
                Ok(ids) => ids,
                Err(RecvError::Lagged(_)) => continue,
                Err(RecvError::Closed) => return,
            };
            ids.extend(std::iter::from_fn(|| shares.try_recv().ok()).flatten());
            let mut neighbours = self.nodes();
            neighbours.retain(|node| node.member.id != self.node() && node.role != Role::Down);
            let neighbours: Vec<_> = neighbours.iter().map(address_of).collect();
            for ids in
                ids.chunks(MESSAGE_BYTES / hawser_content::MAX_BLOB_BYTES).filter(|_| !neighbours.is_empty())
            {
                let ids = ids.to_vec();
                let blobs = self.with_store(move |store| serve::load(store, &ids, usize::MAX)).await;
                let request = Bytes::from(codec::encode(&Keep::Parts(blobs)));
                let send = |node| self.ask::<Result<(), Trouble>>(node, Service::Site, request.clone());
                let _ = timeout(SHARE_DEADLINE, join_all(neighbours.iter().map(send))).await;
            }
        }
    }
}

fn lacking(store: &Store, contents: impl Iterator<Item = Content>) -> Vec<Content> {
    let distinct: HashSet<_> = contents.collect();
    distinct.into_iter().filter(|&content| !store.holds(content).unwrap_or(false)).collect()
}
