//! Work in the background, so that in the end every node holds every byte.
//!
//! A node looks for the bytes of whatever it sees change. When it may have missed something (it has
//! just started, fell behind, or could not get a file) it sweeps the whole tree, history included. It does
//! that too before a [change of voters](crate::voters).

use std::collections::HashSet;
use std::fmt;
use std::mem::take;
use std::time::Duration;

use hawser_content::{BlobId, Purpose, Space, Store};
use hawser_model::{Content, ObjectId, codec};
use hawser_net::Service;
use hawser_tree::{Event, Need, Past};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::guarantee::Protection;
use super::history::{room_for_history, room_for_protected_history};
use super::pull::{Goal, Trouble};
use super::serve::Give;
use super::{BytesError, RETRY};
use crate::voters::Proposal;
use crate::{Change, Changes, NodeStatus, Role, Site, View, address_of, or_wait};

/// Changes are collected for this long. Most bytes have arrived unasked by then.
const SETTLE: Duration = Duration::from_secs(1);

/// With more changes or missed reads than this waiting, they are left to a sweep.
pub(super) const MAX_SUSPECTS: usize = 1 << 18;

pub(super) const OBJECTS_PER_PAGE: usize = 512;

/// The wait before another sweep, which doubles while a voter's sweeps leave something lacking.
const SWEEP_PAUSE: std::ops::Range<Duration> = Duration::from_secs(1)..Duration::from_secs(60);

/// How long a node has to say how far it has filled.
const ANSWER_DEADLINE: Duration = Duration::from_secs(1);

/// How long a content that another task is pulling is left to that task.
const PULL_PATIENCE: Duration = Duration::from_secs(60);

const SCRUB_STEP_BYTES: u64 = 16 << 20;

/// How far a fill has come, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Filled {
    /// A neighbour that is up did not answer.
    Interrupted,
    /// This node's store does not work.
    Failing,
    /// It lacks bytes that the site is counting on.
    NoRoom,
    /// It lacks only old versions and deleted files. From here on it may vote.
    NoRoomForHistory,
    /// It lacks only what no neighbour can read.
    Unreadable,
    /// It lacks only what is not on a majority, and may be on a node that is down.
    Unsure,
    /// Looking again would bring nothing.
    Whole,
}

/// Follows a node's name.
impl fmt::Display for Filled {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Interrupted => "cannot reach its neighbours",
            Self::Failing => "cannot use its disk (see its log)",
            Self::NoRoom => "has no room for them",
            Self::NoRoomForHistory => {
                "has no room for the old versions and deleted files (make room, or see `hawser retention`)"
            }
            Self::Unreadable => "cannot copy a file that is damaged (see `hawser verify`)",
            Self::Unsure | Self::Whole => "holds them",
        })
    }
}

/// How far a node has prepared for a change of voters.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Filling {
    Copied { bytes: u64 },
    Done(Filled),
}

pub(super) struct Preparation {
    proposal: u64,
    /// [`Store::written_bytes`] at its start.
    written_bytes: u64,
    outcome: Option<Filled>,
}

/// What this node lacks of some objects.
struct Page {
    last: Option<ObjectId>,
    needed: Vec<Content>,
    history: Vec<Past>,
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
            self.watch_reserves()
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

    /// Only the leader asks other sites, and it may lack the whole file, and so see no damage of its own.
    pub(super) async fn have_leader_fetch(&self, blob: BlobId) {
        if let Some(leader) = self.leader().filter(|leader| leader.id != self.node()) {
            let request = codec::encode(&Give::Repair(blob)).into();
            let _ = timeout(ANSWER_DEADLINE, self.ask::<()>(&leader, Service::Content, request)).await;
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
                let mut lacking = self.with_store(move |store| site.lacking_after(store, settled)).await;
                // What is on its way is looked at again by itself: a sweep of a large tree takes minutes.
                lacking.retain(|&content| !(self.is_pulling(content) && self.suspect(content)));
                if self.fill(lacking, self.purpose_of_filling()).await < Filled::Whole {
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
        let (mut pause, mut has_served, mut group) = (SWEEP_PAUSE.start, false, self.0.log.group());
        self.copy_packs().await;
        loop {
            let filled = self.sweep(None).await;
            // A node that has restarted, perhaps from an old disk, is shown as catching up until it has
            // filled: only then can the site afford to lose the next disk.
            if filled >= Filled::NoRoomForHistory {
                has_served = true;
                self.0.log.serve();
                if !self.votes() {
                    self.seek_vote().await;
                }
            }
            if filled == Filled::Whole {
                // A recovery takes the vote from all survivors but one.
                tokio::select! {
                    () = needed.notified() => {}
                    lost = async { group.wait_for(|group| !self.votes_among(&group.nodes)).await.map(drop) } => or_wait(lost).await,
                }
                pause = SWEEP_PAUSE.start;
            }
            sleep(pause).await;
            // The site cannot afford to lose another node while this one is catching up.
            pause =
                if has_served && self.votes() { (pause * 2).min(SWEEP_PAUSE.end) } else { SWEEP_PAUSE.start };
        }
    }

    pub(super) fn votes(&self) -> bool {
        self.votes_among(&self.nodes())
    }

    fn votes_among(&self, nodes: &[NodeStatus]) -> bool {
        nodes.iter().any(|node| node.member.id == self.node() && node.voter)
    }

    /// A voter leaves the last of the disk to new saves, as other sites' work does. A newcomer needs as much
    /// of it as its neighbours have used, or it would never vote.
    fn purpose_of_filling(&self) -> Purpose {
        if self.votes() { Purpose::Incoming } else { Purpose::Save }
    }

    fn is_pulling(&self, content: Content) -> bool {
        self.0.keeper.pulling.lock().contains_key(&content)
    }

    /// `None` if `node` does not say.
    pub(crate) async fn ask_filling(&self, node: &NodeStatus, proposal: u64) -> Option<Filling> {
        if node.member.id == self.node() {
            return Some(self.prepare_for(proposal));
        }
        let request = codec::encode(&Give::Filling(proposal)).into();
        (node.role != Role::Down).then_some(())?;
        timeout(ANSWER_DEADLINE, self.ask(&address_of(node), Service::Content, request)).await.ok()?
    }

    /// Begins to fill for a proposal, unless it has, and says how far it has come.
    pub(super) fn prepare_for(&self, proposal: u64) -> Filling {
        let (mut latest, written_bytes) = (self.0.keeper.preparation.lock(), self.content().written_bytes());
        if let Some(it) = latest.as_ref().filter(|it| it.proposal == proposal) {
            let bytes = written_bytes.saturating_sub(it.written_bytes);
            return it.outcome.map_or(Filling::Copied { bytes }, Filling::Done);
        }
        *latest = Some(Preparation { proposal, written_bytes, outcome: None });
        let site = self.clone();
        self.spawn(async move {
            let present = |view: View| Proposal::load(&view).filter(|it| it.id == proposal);
            let Some(Proposal { voters, .. }) = present(site.confirmed().await) else { return };
            let ended = async {
                while present(site.view()).is_some() {
                    sleep(RETRY).await;
                }
            };
            let filled = async {
                loop {
                    match site.fill_with_everything(voters.len() == 1).await {
                        Filled::Interrupted => sleep(SWEEP_PAUSE.start).await,
                        filled => return filled,
                    }
                }
            };
            tokio::select! {
                () = ended => {}
                filled = filled => {
                    let mut latest = site.0.keeper.preparation.lock();
                    latest.iter_mut().filter(|it| it.proposal == proposal).for_each(|it| it.outcome = Some(filled));
                }
            }
        });
        Filling::Copied { bytes: 0 }
    }

    /// Fetches all that was secured before now. What a node no longer counts as unnamed is in the view
    /// that is taken after asking it.
    async fn fill_with_everything(&self, is_last_copy: bool) -> Filled {
        let Some(unnamed) = self.ask_all::<Vec<Content>>(&Give::Unnamed).await else {
            return Filled::Interrupted;
        };
        let unnamed = unnamed.concat();
        let pins = Vec::from_iter(unnamed.iter().map(|&content| self.content().pin(content)));
        let unnamed = self.with_store(move |store| lacking(store, unnamed.into_iter())).await;
        let mut filled = self.fill(unnamed, Purpose::Save).await;
        filled = filled.min(self.sweep(Some(self.confirmed().await)).await);
        self.0.keeper.awaiting_names.lock().keep(self.node(), pins);
        // Rot that nobody has met can be mended only while there is another copy.
        let mut scrubbing = is_last_copy.then_some(None);
        while let Some(after) = scrubbing {
            match self.with_store(move |store| store.scrub(after, SCRUB_STEP_BYTES)).await {
                Ok(scrubbed) => scrubbing = scrubbed.last.map(Some),
                Err(_) => return Filled::Failing,
            }
        }
        let repairs = self.content().damaged().into_iter().map(Goal::Repair).collect();
        match self.get(repairs).await {
            Filled::Unreadable => filled,
            mended => filled.min(mended),
        }
    }

    /// Given a view, it sweeps that one, and so misses no content that passes from one object to another.
    ///
    /// History comes last, since what is protected could not make way for the files afterwards.
    async fn sweep(&self, view: Option<View>) -> Filled {
        let (mut after, mut filled, mut with_history) = (None, Filled::Whole, Vec::new());
        let purpose = if view.is_some() { Purpose::Save } else { self.purpose_of_filling() };
        let read = |after| {
            let view = view.clone().unwrap_or_else(|| self.view());
            self.with_store(move |store| page(&view, store, after))
        };
        // Half of the time is left to saves, whichever of the disks or the network is the limit.
        let rest = |started: Instant| sleep(started.elapsed().min(SETTLE));
        while self.nodes().iter().any(|node| node.member.id != self.node()) {
            let (started, Page { last, needed, history }) = (Instant::now(), read(after).await);
            filled = filled.min(self.fill(needed, purpose).await);
            match self.history_on_neighbours(&history).await {
                Some(found) => with_history.extend((!found.is_empty()).then_some(after)),
                None => filled = Filled::Interrupted,
            }
            let Some(last) = last else { break };
            after = Some(last);
            rest(started).await;
        }
        if with_history.is_empty() {
            return filled;
        }
        let guarantee = self.guarantee().await;
        for after in with_history {
            let (started, Page { history, .. }) = (Instant::now(), read(after).await);
            let (other, protected): (Vec<_>, _) =
                history.into_iter().partition(|past| guarantee.protection(past) == Protection::None);
            filled = filled.min(self.fill_history(&protected, room_for_protected_history).await);
            filled = filled.min(self.fill_history(&other, room_for_history).await);
            rest(started).await;
        }
        filled
    }

    async fn fill(&self, contents: Vec<Content>, purpose: Purpose) -> Filled {
        let mut filled = Filled::Whole;
        for contents in contents.chunks(OBJECTS_PER_PAGE) {
            let Some(found) = self.on_neighbours(contents).await else { return Filled::Interrupted };
            // Otherwise no sweep would bring the rest back: a deleted file's bytes may be gone everywhere.
            if found.len() < contents.len() && self.nodes().iter().any(|node| node.role == Role::Down) {
                filled = filled.min(Filled::Unsure);
            }
            filled = filled.min(self.copy(found, purpose).await);
        }
        filled
    }

    /// A site never had the versions that were superseded before they came, so those are no gap.
    async fn history_on_neighbours(&self, history: &[Past]) -> Option<Vec<Content>> {
        let (distinct, mut found) =
            (HashSet::<_>::from_iter(history.iter().map(|past| past.content)), Vec::new());
        for contents in Vec::from_iter(distinct).chunks(OBJECTS_PER_PAGE) {
            found.extend(self.on_neighbours(contents).await?);
        }
        Some(found)
    }

    async fn fill_history(&self, history: &[Past], room_in: fn(&Space) -> u64) -> Filled {
        let Some(mut left) = self.history_on_neighbours(history).await else { return Filled::Interrupted };
        let mut filled = Filled::Whole;
        // Versions share chunks, so each batch may leave far more room than its size says.
        while !left.is_empty() {
            let Ok(mut room) = self.content().space().map(|space| room_in(&space)) else {
                return Filled::Failing;
            };
            let fits =
                |content: &mut Content| room.checked_sub(content.size).map(|rest| room = rest).is_some();
            let mut batch = Vec::from_iter(left.extract_if(.., fits).take(OBJECTS_PER_PAGE));
            if batch.is_empty() && room > 0 {
                batch.extend(left.pop());
            }
            filled = filled.min(match batch.is_empty() {
                true => Filled::NoRoom,
                false => self.copy(batch, Purpose::Incoming).await,
            });
            if filled <= Filled::NoRoom {
                break;
            }
        }
        if filled == Filled::NoRoom { Filled::NoRoomForHistory } else { filled }
    }

    /// Those of `contents` that a neighbour has. `None` if one that is up does not say.
    pub(super) async fn on_neighbours(&self, contents: &[Content]) -> Option<Vec<Content>> {
        let replies: Vec<Vec<bool>> = self.ask_all(&Give::Census(contents.to_vec())).await?;
        let is_held = |number: &usize| replies.iter().any(|has| has.get(*number) == Some(&true));
        Some((0..contents.len()).filter(is_held).map(|number| contents[number]).collect())
    }

    /// Makes this node hold contents that a neighbour has.
    async fn copy(&self, mut contents: Vec<Content>, purpose: Purpose) -> Filled {
        let goals = |contents: &[Content]| contents.iter().map(|&it| Goal::Hold(it, purpose)).collect();
        // To pull what a read or a save is pulling would move its bytes twice.
        let coming = Vec::from_iter(contents.extract_if(.., |content| self.is_pulling(*content)));
        let (filled, until) = (self.get(goals(&contents)).await, Instant::now() + PULL_PATIENCE);
        while coming.iter().any(|&content| self.is_pulling(content)) && Instant::now() < until {
            sleep(RETRY).await;
        }
        let filled = filled.min(self.get(goals(&coming)).await);
        if filled != Filled::Unreadable {
            return filled;
        }
        // The neighbour may only have reclaimed one meanwhile. If not, most of it can be saved.
        let left = self.with_store(move |store| lacking(store, contents.into_iter().chain(coming))).await;
        match self.on_neighbours(&left).await {
            Some(left) => self.get(left.into_iter().map(|it| Goal::Salvage(it, purpose)).collect()).await,
            None => Filled::Interrupted,
        }
    }

    /// Gets as much of `goals` as can be had, and makes all that this node holds durable.
    async fn get(&self, goals: Vec<Goal>) -> Filled {
        let pulled = self.pull(goals, Vec::new(), None).await;
        let synced = self.with_store(Store::sync).await.map_err(Trouble::from);
        match synced.and(pulled) {
            Ok(_) => Filled::Whole,
            Err(Trouble::Nowhere | Trouble::Unlikely) => Filled::Unreadable,
            Err(Trouble::Unreachable) => Filled::Interrupted,
            Err(Trouble::Local(BytesError::Full)) => Filled::NoRoom,
            Err(Trouble::Local(BytesError::Lost)) => Filled::Failing,
        }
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
}

fn page(view: &View, store: &Store, after: Option<ObjectId>) -> Page {
    let (mut last, mut needed, mut history) = (None, Vec::new(), Vec::new());
    for (object, needs, past) in view.tree().retained_and_past(after).take(OBJECTS_PER_PAGE) {
        last = Some(object);
        needed
            .extend(needs.into_iter().filter(|(_, need)| *need != Need::Wanted).map(|(content, _)| content));
        history.extend(past.into_iter().filter(|past| !store.holds(past.content).unwrap_or(false)));
    }
    Page { last, needed: lacking(store, needed.into_iter()), history }
}

pub(super) fn lacking(store: &Store, contents: impl Iterator<Item = Content>) -> Vec<Content> {
    let distinct: HashSet<_> = contents.collect();
    distinct.into_iter().filter(|&content| !store.holds(content).unwrap_or(false)).collect()
}
