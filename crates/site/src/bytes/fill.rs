//! Work in the background, so that in the end every node holds every byte.
//!
//! A node looks for the bytes of whatever it sees change. When it may have missed something (it has
//! just started, fell behind, or could not get a file) it sweeps the whole tree, history included. It does
//! that too before a [change of voters](crate::voters).

use std::collections::HashSet;
use std::fmt;
use std::mem::{replace, take};
use std::time::Duration;

use hawser_content::{self as content, BlobId, Purpose, Space, Store};
use hawser_model::{Content, NodeId, ObjectId, codec};
use hawser_net::Service;
use hawser_tree::{Need, Past};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::guarantee::Protection;
use super::history::{room_for_history, room_for_protected_history, room_until_tight};
use super::last_copies::Expected;
use super::lately::Changed;
use super::pull::{Goal, Trouble};
use super::serve::Give;
use super::{BytesError, RETRY, blocking};
use crate::voters::{self, Proposal};
use crate::{Change, Changes, NodeStatus, Role, Site, View, address_of, or_wait};

/// Changes are collected for this long. Most bytes have arrived unasked by then.
const SETTLE: Duration = Duration::from_secs(1);

/// With more missed reads than this waiting, they are left to a sweep.
pub(super) const MAX_SUSPECTS: usize = 1 << 18;

pub(super) const OBJECTS_PER_PAGE: usize = 512;

/// The wait before another sweep, which doubles while a voter's sweeps leave something lacking.
const SWEEP_PAUSE: std::ops::Range<Duration> = Duration::from_secs(1)..Duration::from_secs(60);

const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

/// How long a node has to say how far it has filled.
const ANSWER_DEADLINE: Duration = Duration::from_secs(1);

/// How long a content that another task is pulling is left to that task.
const PULL_PATIENCE: Duration = Duration::from_secs(60);

const SCRUB_STEP_BYTES: u64 = 16 << 20;

/// How far a fill has come, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Filled {
    /// A neighbour did not answer that is up, or that this node needs in order to catch up.
    Interrupted,
    /// This node's store does not work, or its metadata are damaged.
    Failing,
    /// It lacks bytes that the site is counting on.
    NoRoom,
    /// It lacks only old versions and deleted files that it can do without. From here on it may vote.
    NoRoomForHistory,
    /// It lacks only what no neighbour can read.
    Unreadable,
    /// It lacks only what no neighbour that is up has, and may be on one that is down.
    Unsure,
    /// Looking again would bring nothing.
    Whole,
}

/// Follows a node's name.
impl fmt::Display for Filled {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Interrupted => "cannot reach its neighbours",
            Self::Failing => {
                "cannot use its disk, or has damaged metadata (see its log, and `hawser verify`)"
            }
            Self::NoRoom => "has no room for them (make room, or see `hawser retention --release`)",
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

/// What a sweep is for.
enum Errand {
    /// This node does not count as whole yet.
    CatchUp,
    KeepUp,
    /// A change of voters. It sweeps one view, and so misses no content that passes from one object to another.
    Prepare(View),
}

/// What this node lacks of some objects.
struct Page {
    last: Option<ObjectId>,
    needed: Vec<Content>,
    history: Vec<Past>,
    /// Those of both that the site is known to have had.
    expected: HashSet<Content>,
}

/// What the neighbours have said of some contents.
#[derive(Default)]
struct Located {
    found: Vec<Content>,
    /// No neighbour that is up has these, and another is silent.
    unknown: Vec<Content>,
}

impl Located {
    /// How far a fill can come with what was found.
    fn at_best(&self, awaited: &HashSet<Content>) -> Filled {
        match &self.unknown[..] {
            [] => Filled::Whole,
            unknown if unknown.iter().any(|content| awaited.contains(content)) => Filled::Interrupted,
            _ => Filled::Unsure,
        }
    }
}

/// How much of this node's disk an old version may take.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Claim {
    /// As much as a file, and the node does not count as whole without it.
    Required(Purpose),
    Protected,
    UntilTight,
    Spare,
}

impl Claim {
    fn room_in(self, space: &Space) -> u64 {
        match self {
            Self::Required(purpose) => space.room(purpose),
            Self::Protected => room_for_protected_history(space),
            Self::UntilTight => room_until_tight(space),
            Self::Spare => room_for_history(space),
        }
    }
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
            self.renew_grants()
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
        let (mut earlier, mut rebuilds) = (Changed::default(), 0);
        loop {
            if replace(&mut rebuilds, self.content().index_rebuilds()) != rebuilds || !earlier.is_complete() {
                sweep_needed.notify_one();
            }
            let (site, until) = (self.clone(), Instant::now() + SETTLE);
            let listen = async {
                while let Ok(change) = timeout_at(until, changes.next()).await {
                    if matches!(change, Change::Missed) {
                        sweep_needed.notify_one();
                    }
                }
                self.0.published.lately.take()
            };
            let fill = async {
                // A node that is alone has nobody to ask.
                if self.nodes().iter().all(|node| node.member.id == self.node()) {
                    return;
                }
                let lacking = self.with_store(move |store| site.lacking_after(store, &earlier)).await;
                let Ok(mut lacking) = lacking else { return sweep_needed.notify_one() };
                // What is on its way is looked at again by itself: a sweep of a large tree takes minutes.
                lacking.retain(|&content| !(self.is_pulling(content) && self.suspect(content)));
                if self.fill(lacking, self.purpose_of_filling(), &HashSet::new()).await < Filled::Whole {
                    sweep_needed.notify_one();
                }
                self.mend().await;
            };
            (earlier, ()) = tokio::join!(listen, fill);
        }
    }

    fn lacking_after(&self, store: &Store, changed: &Changed) -> content::Result<Vec<Content>> {
        let shown = changed.lacking(self.node(), &self.view().tree(), store)?;
        let missed = take(&mut *self.0.keeper.missed.lock());
        lacking(store, shown.into_iter().chain(missed))
    }

    async fn sweep_when_needed(&self, needed: &Notify) {
        self.copy_packs().await;
        loop {
            let (filled, unheard) = self.catch_up().await;
            let mut group = self.0.log.group();
            let is_back = |node: &NodeStatus| node.role != Role::Down && unheard.contains(&node.member.id);
            self.0.log.serve();
            if !self.votes() {
                self.seek_vote().await;
            }
            // A recovery takes the vote from all survivors but one.
            let doubt = group.wait_for(|it| !self.votes_among(&it.nodes) || it.nodes.iter().any(is_back));
            tokio::select! {
                () = self.keep_up(filled, needed) => {}
                doubt = async { doubt.await.map(drop) } => or_wait(doubt).await,
            }
            self.0.log.catch_up_again();
            if !self.votes() {
                sleep(SWEEP_PAUSE.start).await;
            }
        }
    }

    /// A node that has restarted, perhaps from an old disk, is shown as catching up until it has filled: only then
    /// can the site afford to lose the next disk. Returns how far it came, and the nodes that may yet have more.
    async fn catch_up(&self) -> (Filled, Vec<NodeId>) {
        let mut complained_at = Instant::now();
        loop {
            let mut unheard = self.silent_among(&self.nodes());
            let filled = self.sweep(Errand::CatchUp).await;
            unheard.extend(self.silent_among(&self.nodes()));
            match filled {
                Filled::Whole => return (filled, Vec::new()),
                // A node has gone and come back meanwhile.
                Filled::Unsure if unheard.is_empty() => continue,
                _ if filled >= Filled::NoRoomForHistory => return (filled, unheard),
                _ if complained_at.elapsed() >= COMPLAIN_EVERY => {
                    complained_at = Instant::now();
                    tracing::warn!(down = ?self.silent_among(&self.nodes()), "this node lacks files or history, and {filled}");
                }
                _ => {}
            }
            sleep(SWEEP_PAUSE.start).await;
        }
    }

    /// Never returns. The last sweep has come as far as `filled`.
    async fn keep_up(&self, mut filled: Filled, needed: &Notify) {
        let mut pause = SWEEP_PAUSE.start;
        loop {
            if filled == Filled::Whole {
                needed.notified().await;
                pause = SWEEP_PAUSE.start;
            }
            sleep(pause).await;
            pause = (pause * 2).min(SWEEP_PAUSE.end);
            filled = self.sweep(Errand::KeepUp).await;
        }
    }

    /// The nodes that are down, and may have bytes that no other has. One whose address is another's by now has lost its disk.
    fn silent_among(&self, nodes: &[NodeStatus]) -> Vec<NodeId> {
        let (down, up): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| node.role == Role::Down);
        let down =
            down.into_iter().filter(|node| up.iter().all(|it| it.member.address != node.member.address));
        // What was on a majority is on one of the whole neighbours, unless the rest are a majority too.
        let mut rest = Vec::from_iter(nodes.iter().map(|node| node.member.id));
        let is_whole = |it: &NodeStatus| it.member.id != self.node() && self.0.log.serves(it.member.id);
        rest.retain(|&id| !up.iter().any(|it| it.member.id == id && is_whole(it)));
        let down = down.filter(|node| !node.voter || self.0.log.is_majority(&rest));
        down.map(|node| node.member.id).filter(|&id| !self.0.log.is_newcomer(id)).collect()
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
            let Some(Proposal { voters, change, .. }) = present(site.confirmed().await) else { return };
            let ended = async {
                while present(site.view()).is_some() {
                    sleep(RETRY).await;
                }
            };
            let filled = async {
                // Damaged metadata are mended from a neighbour's, and the node that leaves may have the only sound ones.
                let takes_a_copy = matches!(change, voters::Change::Remove(node) if voters.len() == 1 || site.nodes_up().contains(&node));
                if takes_a_copy && !site.has_sound_metadata().await {
                    return Filled::Failing;
                }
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
        let Ok(unnamed) = unnamed else { return Filled::Failing };
        let mut filled = self.fill(unnamed, Purpose::Save, &HashSet::new()).await;
        filled = filled.min(self.sweep(Errand::Prepare(self.confirmed().await)).await);
        self.0.keeper.awaiting_names.lock().keep(self.node(), pins);
        loop {
            // Rot that nobody has met can be mended only while there is another copy.
            let mut scrubbing = is_last_copy.then_some(None);
            while let Some(after) = scrubbing {
                match self.with_store(move |store| store.scrub(after, SCRUB_STEP_BYTES)).await {
                    Ok(scrubbed) => scrubbing = scrubbed.last.map(Some),
                    Err(_) => return Filled::Failing,
                }
            }
            match self.get_repairs().await {
                Filled::Whole if is_last_copy && self.content().take_forgotten_damage() => {}
                // Whoever removes a node looks whether that has a better copy.
                Filled::Unreadable => return filled,
                mended => return filled.min(mended),
            }
        }
    }

    async fn get_repairs(&self) -> Filled {
        self.get(self.content().damaged().into_iter().map(Goal::Repair).collect()).await
    }

    /// History comes last, since what is protected could not make way for the files afterwards.
    async fn sweep(&self, errand: Errand) -> Filled {
        let (mut after, mut filled, mut with_history) = (None, Filled::Whole, Vec::new());
        let is_catching_up = matches!(errand, Errand::CatchUp);
        let (view, purpose) = match errand {
            Errand::Prepare(view) => (Some(view), Purpose::Save),
            _ => (None, self.purpose_of_filling()),
        };
        let read = async |after| {
            let view = view.clone().unwrap_or_else(|| self.view());
            let mut page = self.with_store(move |store| page(&view, store, after)).await.ok()?;
            // At other times no node that is down is waited for.
            page.expected.retain(|_| is_catching_up);
            Some(page)
        };
        // Half of the time is left to saves, whichever of the disks or the network is the limit.
        let rest = |started: Instant| sleep(started.elapsed().min(SETTLE));
        let has_neighbours = || self.nodes().iter().any(|node| node.member.id != self.node());
        while has_neighbours() {
            let started = Instant::now();
            let Some(Page { last, needed, history, expected }) = read(after).await else {
                return Filled::Failing;
            };
            filled = filled.min(self.fill(needed, purpose, &expected).await);
            match self.locate(&contents_of(&history)).await {
                Some(located) => {
                    with_history.extend((!located.found.is_empty()).then_some(after));
                    // A site never had the versions that were superseded before they came, so those cause no more sweeps.
                    filled =
                        filled.min(if is_catching_up { located.at_best(&expected) } else { Filled::Whole });
                }
                None => filled = Filled::Interrupted,
            }
            let Some(last) = last else { break };
            after = Some(last);
            rest(started).await;
        }
        if !with_history.is_empty() {
            let (guarantee, view) = (self.guarantee().await, self.view());
            let site = blocking(move || Expected::in_view(&view)).await;
            let is_new = is_catching_up && !self.votes();
            let claim = |past: &Past| match guarantee.protection(past) {
                Protection::None if is_new => Claim::UntilTight,
                Protection::None => Claim::Spare,
                _ if !is_catching_up || site.has_given_up(past) => Claim::Protected,
                Protection::Own(_) if !is_new => Claim::Protected,
                Protection::Own(_) | Protection::Full => Claim::Required(purpose),
            };
            // What may give way comes after all that may not.
            let mut pages = with_history;
            for turn in [Claim::Required(purpose), Claim::Protected, Claim::UntilTight, Claim::Spare] {
                for after in take(&mut pages) {
                    let started = Instant::now();
                    let Some(Page { history, expected, .. }) = read(after).await else {
                        return Filled::Failing;
                    };
                    let (now, other): (Vec<_>, Vec<_>) =
                        history.into_iter().partition(|it| claim(it) == turn);
                    pages.extend((!other.is_empty()).then_some(after));
                    filled = filled.min(self.fill_history(&now, turn, &expected).await);
                    rest(started).await;
                }
            }
        }
        if is_catching_up && has_neighbours() && !self.content().damaged().is_empty() {
            let was_any_silent = !self.silent_among(&self.nodes()).is_empty();
            match self.get_repairs().await {
                Filled::Interrupted => return Filled::Interrupted,
                Filled::Unreadable if was_any_silent || !self.silent_among(&self.nodes()).is_empty() => {
                    return Filled::Interrupted;
                }
                _ => {}
            }
        }
        filled
    }

    /// It is [interrupted](Filled::Interrupted) if any of the `awaited` may be only on a node that is down.
    async fn fill(&self, contents: Vec<Content>, purpose: Purpose, awaited: &HashSet<Content>) -> Filled {
        let mut filled = Filled::Whole;
        for contents in contents.chunks(OBJECTS_PER_PAGE) {
            let Some(located) = self.locate(contents).await else { return Filled::Interrupted };
            filled =
                filled.min(located.at_best(awaited)).min(self.copy(located.found, purpose, awaited).await);
        }
        filled
    }

    async fn fill_history(&self, history: &[Past], claim: Claim, awaited: &HashSet<Content>) -> Filled {
        let Some(located) = self.locate(&contents_of(history)).await else { return Filled::Interrupted };
        let mut filled = if awaited.is_empty() { Filled::Whole } else { located.at_best(awaited) };
        let (purpose, without_room) = match claim {
            Claim::Required(purpose) => (purpose, Filled::NoRoom),
            _ => (Purpose::Incoming, Filled::NoRoomForHistory),
        };
        let mut left = located.found;
        // Versions share chunks, so each batch may leave far more room than its size says.
        while !left.is_empty() {
            let Ok(mut room) = self.content().space().map(|space| claim.room_in(&space)) else {
                return Filled::Failing;
            };
            let fits =
                |content: &mut Content| room.checked_sub(content.size).map(|rest| room = rest).is_some();
            let mut batch = Vec::from_iter(left.extract_if(.., fits).take(OBJECTS_PER_PAGE));
            if batch.is_empty() && room > 0 {
                batch.extend(left.pop());
            }
            match if batch.is_empty() { Filled::NoRoom } else { self.copy(batch, purpose, awaited).await } {
                Filled::NoRoom => return filled.min(without_room),
                copied if copied < Filled::NoRoom => return filled.min(copied),
                copied => filled = filled.min(copied),
            }
        }
        filled
    }

    /// `None` if a neighbour that is up does not say.
    async fn locate(&self, contents: &[Content]) -> Option<Located> {
        let mut located = Located::default();
        for contents in contents.chunks(OBJECTS_PER_PAGE) {
            let nodes = self.nodes();
            let is_any_silent = !self.silent_among(&nodes).is_empty();
            let replies: Vec<Vec<bool>> = self.ask_all_of(nodes, &Give::Census(contents.to_vec())).await?;
            let mut rest = Vec::new();
            for (number, &content) in contents.iter().enumerate() {
                let is_found = replies.iter().any(|has| has.get(number) == Some(&true));
                if is_found { &mut located.found } else { &mut rest }.push(content);
            }
            located.unknown.extend(rest.iter().filter(|_| is_any_silent));
            // What recovery has found of those here may be all that the site has.
            self.with_store(move |store| rest.into_iter().for_each(|it| drop(store.is_stored(it.into()))))
                .await;
        }
        Some(located)
    }

    /// Makes this node hold contents that a neighbour has.
    async fn copy(&self, mut contents: Vec<Content>, purpose: Purpose, awaited: &HashSet<Content>) -> Filled {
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
        let Ok(left) = left else { return Filled::Failing };
        let Some(left) = self.locate(&left).await else { return Filled::Interrupted };
        let goals = left.found.iter().map(|&it| Goal::Salvage(it, purpose)).collect();
        left.at_best(awaited).min(self.get(goals).await)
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

fn page(view: &View, store: &Store, after: Option<ObjectId>) -> content::Result<Page> {
    let (mut last, mut needed, mut history, mut expected) = (None, Vec::new(), Vec::new(), HashSet::new());
    let site = Expected::in_view(view);
    for (object, needs, past) in view.tree().retained_and_past(after).take(OBJECTS_PER_PAGE) {
        last = Some(object);
        for (content, need) in needs {
            needed.extend((need != Need::Wanted).then_some(content));
            expected.extend((need == Need::Shown).then_some(content));
        }
        for past in past {
            if !store.holds(past.content)? {
                expected.extend(site.should_have(&past).then_some(past.content));
                history.push(past);
            }
        }
    }
    Ok(Page { last, needed: lacking(store, needed.into_iter())?, history, expected })
}

fn contents_of(history: &[Past]) -> Vec<Content> {
    Vec::from_iter(HashSet::<_>::from_iter(history.iter().map(|past| past.content)))
}

fn lacking(store: &Store, contents: impl Iterator<Item = Content>) -> content::Result<Vec<Content>> {
    let unless_held = |content| store.holds(content).map(|holds| (!holds).then_some(content)).transpose();
    HashSet::<_>::from_iter(contents).into_iter().filter_map(unless_held).collect()
}
