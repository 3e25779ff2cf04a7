//! Applies committed entries to the user's state machine: each batch once, and eras in their places.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use hawser_model::{Added, Founding, codec};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder, Snapshot, SnapshotMeta, alias};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::delay::Delay;
use crate::history::{History, Point};
use crate::laggards::Laggards;
use crate::machine::{Era, Index, Notes, Pieces, StateMachine};
use crate::submit::{Handling, LANES};
use crate::types::{
    Batch, Entry, LeaderId, LogId, Membership, Roster, Types, entry_bytes, founding_of, handling,
};

/// The keys of three notes. Every other holds sessions, under its node's id.
const POSITION: u64 = u64::MAX;
const MEMBERS: u64 = u64::MAX - 1;
const HISTORY: u64 = u64::MAX - 2;

/// A commit takes no more entries once it is this large, so that a backlog is shown as it is applied.
const COMMIT_BYTES: usize = 256 << 10;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Position {
    applied: Option<LogId>,
    /// Whose era it is.
    leader: Option<LeaderId>,
    /// The index at which the last cold era began.
    cold_at: Option<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Members {
    pub roster: Roster,
    /// Former members, which must not come back: eight bytes for each node that the site ever lost.
    pub removed: BTreeSet<u64>,
    /// How often the site has gone from one voter to more.
    growths: u64,
    /// The nodes that came through a recovery, and have had no vote since.
    #[serde(with = "Added::<4502>")]
    pub survivors: BTreeSet<u64>,
}

/// A node's last batch in one lane. It has one in flight at most, so this is all that must be remembered. The
/// replies are here because the node may learn of its batch only from a snapshot.
#[derive(Serialize, Deserialize)]
pub(crate) struct Session {
    pub run: u64,
    pub serial: u64,
    pub index: Index,
    pub replies: Vec<Bytes>,
}

/// One for each lane in which the node has submitted anything.
pub(crate) type Sessions = [Option<Arc<Session>>; LANES];

/// What this node has applied.
#[derive(Clone, Default)]
pub(crate) struct Progress {
    pub applied: Option<LogId>,
    /// The machine was further on before it failed and was opened again.
    pub behind: bool,
    pub members: Arc<Members>,
    /// This node's own.
    pub sessions: Sessions,
    history: Arc<History>,
}

impl Progress {
    pub fn point(&self) -> Option<Point> {
        self.history.at(self.applied?.index)
    }

    /// Whether a node that has come to `point` has applied something else. It cannot tell if that is further on.
    pub fn contradicts(&self, point: Option<Point>) -> bool {
        self.applied.zip(point).is_some_and(|(applied, point)| self.history.contradicts(applied.index, point))
    }

    pub fn founding(&self) -> Founding {
        let founding = self.applied.map(|applied| founding_of(applied.leader_id)).unwrap_or_default();
        founding.grown(self.members.growths)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct State {
    position: Position,
    members: Arc<Members>,
    sessions: BTreeMap<u64, Sessions>,
    history: Arc<History>,
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    codec::decode(bytes).map_err(io::Error::other)
}

impl State {
    fn from_notes(notes: Notes) -> io::Result<Self> {
        let mut state = Self::default();
        for (key, note) in notes {
            match key {
                POSITION => state.position = decode(&note)?,
                MEMBERS => state.members = decode(&note)?,
                HISTORY => state.history = decode(&note)?,
                node => drop(state.sessions.insert(node, decode(&note)?)),
            }
        }
        Ok(state)
    }

    fn keys(&self) -> BTreeSet<u64> {
        self.sessions.keys().copied().chain([POSITION, MEMBERS, HISTORY]).collect()
    }

    fn note(&self, key: u64) -> Option<Bytes> {
        Some(Bytes::from(match key {
            POSITION => codec::encode(&self.position),
            MEMBERS => codec::encode(&self.members),
            HISTORY => codec::encode(&self.history),
            node => codec::encode(self.sessions.get(&node)?),
        }))
    }
}

/// The notes of a machine that has applied only the entry that founds its site.
pub(crate) fn notes_after_founding(Entry { log_id, payload }: Entry) -> Notes {
    let EntryPayload::Membership(membership) = payload else {
        unreachable!("a site begins with its members")
    };
    let members = Members { roster: Roster::new(Some(log_id), membership), ..Members::default() };
    let position = Position { applied: Some(log_id), ..Position::default() };
    let state = State { position, members: Arc::new(members), ..State::default() };
    state.keys().into_iter().filter_map(|key| Some((key, state.note(key)?))).collect()
}

struct Applier {
    me: u64,
    machine: Box<dyn StateMachine>,
    state: State,
    /// Between an error and the next `open`, `state` may be ahead of the machine.
    failed: bool,
    /// The furthest that it has been in this run.
    reached: Index,
    progress: watch::Sender<Progress>,
    index: watch::Sender<Index>,
}

impl Applier {
    fn apply(&mut self, entries: Vec<Entry>) -> io::Result<()> {
        let mut changed = BTreeSet::from([POSITION]);
        let (history, cold_at) = (self.state.history.clone(), self.state.position.cold_at);
        for Entry { log_id, payload } in entries {
            let leader = log_id.leader_id;
            if self.state.position.applied.is_none_or(|applied| applied.leader_id != leader) {
                Arc::make_mut(&mut self.state.history).mix(log_id.index, &[leader.term, leader.node_id]);
            }
            match payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(batch) => {
                    changed.insert(batch.node);
                    self.execute(log_id, batch)?;
                }
                EntryPayload::Membership(membership) => {
                    changed.extend(self.state.keys());
                    self.change_members(log_id, membership);
                }
            }
            self.state.position.applied = Some(log_id);
        }
        changed.extend((!Arc::ptr_eq(&history, &self.state.history)).then_some(HISTORY));
        self.commit(&changed)?;
        // After a power cut too, a site that was restored must know a disk from its abandoned history for a rival.
        if self.state.position.cold_at != cold_at { self.machine.sync() } else { Ok(()) }
    }

    fn execute(&mut self, log_id: LogId, batch: Batch) -> io::Result<()> {
        let State { position, members, sessions, history } = &mut self.state;
        if members.roster.get_node(&batch.node).is_none() {
            return Ok(());
        }
        let session = &mut sessions.entry(batch.node).or_default()[batch.handling.lane()];
        if session.as_ref().is_some_and(|session| batch.serial <= session.serial) {
            return Ok(());
        }
        let index = Index(log_id.index);
        let cold = batch.cold_from > position.cold_at;
        if cold || position.leader != Some(log_id.leader_id) {
            self.machine.begin(index, Era { nonce: batch.nonce, cold })?;
            Arc::make_mut(history).mix(log_id.index, &[batch.nonce]);
            position.leader = Some(log_id.leader_id);
            position.cold_at = if cold { Some(log_id.index) } else { position.cold_at };
        }
        let replies = self.machine.execute(index, batch.elapsed_ms, &batch.commands)?;
        *session = Some(Arc::new(Session { run: batch.run, serial: batch.serial, index, replies }));
        Ok(())
    }

    fn change_members(&mut self, log_id: LogId, membership: Membership) {
        let Members { roster, removed, growths, survivors } = Arc::make_mut(&mut self.state.members);
        *growths += u64::from(roster.voter_ids().count() == 1 && membership.voter_ids().count() > 1);
        if roster.log_id().is_some_and(|id| founding_of(id.leader_id) < founding_of(log_id.leader_id)) {
            survivors.extend(membership.nodes().map(|(id, _)| *id));
        }
        survivors
            .retain(|&id| membership.get_node(&id).is_some() && membership.voter_ids().all(|it| it != id));
        removed.extend(roster.nodes().map(|(id, _)| *id).filter(|id| membership.get_node(id).is_none()));
        self.state.sessions.retain(|id, _| membership.get_node(id).is_some());
        *roster = Roster::new(Some(log_id), membership);
    }

    fn commit(&mut self, changed: &BTreeSet<u64>) -> io::Result<()> {
        let notes: Vec<_> = changed.iter().map(|&key| (key, self.state.note(key))).collect();
        self.machine.commit(self.index(), &notes)?;
        // After a power cut, a site must not wait to hear from a node that it had removed.
        if changed.contains(&MEMBERS) {
            self.machine.sync()?;
        }
        self.publish();
        Ok(())
    }

    fn index(&self) -> Index {
        Index(self.state.position.applied.index().unwrap_or(0))
    }

    fn publish(&mut self) {
        self.reached = self.reached.max(self.index());
        self.progress.send_replace(Progress {
            applied: self.state.position.applied,
            behind: self.index() < self.reached,
            members: self.state.members.clone(),
            sessions: self.state.sessions.get(&self.me).cloned().unwrap_or_default(),
            history: self.state.history.clone(),
        });
        self.index.send_replace(self.index());
    }

    /// A snapshot is no file, but a view of the live rows. Its first piece is the notes.
    fn snapshot(&mut self) -> io::Result<alias::SnapshotOf<Types, Pieces>> {
        let state = self.state.clone();
        let meta = SnapshotMeta {
            last_log_id: state.position.applied,
            last_membership: state.members.roster.clone(),
        };
        let notes = std::iter::once_with(move || Ok(codec::encode(&state).into()));
        Ok(Snapshot { meta, snapshot: Box::new(notes.chain(self.machine.export()?)) })
    }

    fn install(&mut self, mut pieces: Pieces) -> io::Result<()> {
        self.state = decode(&pieces.next().transpose()?.unwrap_or_default())?;
        // The log that this replaces may have been this node's only durable copy of something.
        self.machine.finish_sync()()?;
        self.machine.clear()?;
        pieces.try_for_each(|piece| self.machine.import(&piece?))?;
        self.commit(&self.state.keys())
    }
}

/// The state machine as openraft sees it.
#[derive(Clone)]
pub(crate) struct Machine {
    /// `None` once closed.
    applier: Arc<Mutex<Option<Applier>>>,
    pub progress: watch::Receiver<Progress>,
    pub index: watch::Receiver<Index>,
    pub delay: Arc<Delay>,
    pub laggards: Arc<Mutex<Laggards>>,
}

impl Machine {
    pub fn new(me: u64, machine: Box<dyn StateMachine>) -> Self {
        let (progress, index) = (watch::Sender::default(), watch::Sender::default());
        let (progress_watch, index_watch) = (progress.subscribe(), index.subscribe());
        let applier = Applier {
            me,
            machine,
            state: State::default(),
            failed: true,
            reached: Index(0),
            progress,
            index,
        };
        Self {
            applier: Arc::new(Mutex::new(Some(applier))),
            progress: progress_watch,
            index: index_watch,
            delay: Arc::default(),
            laggards: Arc::default(),
        }
    }

    /// The applied members. Use this rather than a borrow of `progress`: a second borrow while one
    /// is held deadlocks with the applier, if that has come to write in between.
    pub fn members(&self) -> Arc<Members> {
        self.progress.borrow().members.clone()
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Option<Applier>) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (applier, delay) = (self.applier.clone(), self.delay.clone());
        let work = move || {
            let mut applier = applier.lock();
            delay.time(false, || work(&mut applier))
        };
        tokio::task::spawn_blocking(work).await?
    }

    async fn with<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Applier) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.blocking(|applier| match applier {
            Some(applier) if !applier.failed => work(applier).inspect_err(|_| applier.failed = true),
            _ => Err(io::Error::other("the state machine is not open")),
        })
        .await
    }

    /// Reads the notes, at start or after a failure.
    pub async fn open(&self) -> io::Result<()> {
        self.blocking(|applier| {
            let applier = applier.as_mut().ok_or_else(|| io::Error::other("the state machine is closed"))?;
            applier.state = State::from_notes(applier.machine.open()?)?;
            applier.failed = false;
            applier.publish();
            Ok(())
        })
        .await
    }

    /// Rows without notes are what an interrupted import leaves.
    pub async fn clear_if_new(&self) -> io::Result<()> {
        self.with(
            |applier| if applier.state.position.applied.is_none() { applier.machine.clear() } else { Ok(()) },
        )
        .await
    }

    /// Drops all that has been applied. [`Self::open`] must follow.
    pub async fn clear(&self) -> io::Result<()> {
        self.with(|applier| {
            applier.reached = Index(0);
            applier.machine.clear()
        })
        .await
    }

    pub async fn apply_entries(&self, entries: Vec<Entry>) -> io::Result<()> {
        let laggards = self.laggards.clone();
        self.with(move |applier| {
            let began = Instant::now();
            applier.apply(entries).inspect(|()| laggards.lock().note_work(Instant::now(), began.elapsed()))
        })
        .await
    }

    /// See [`StateMachine::recall`].
    pub async fn recall(&self, commands: Vec<Bytes>) -> io::Result<()> {
        self.with(move |applier| commands.iter().try_for_each(|command| applier.machine.recall(command)))
            .await
    }

    /// Makes all that has been applied durable, so that the log may drop it.
    pub async fn sync(&self) -> io::Result<()> {
        let rest =
            self.with(|applier| applier.machine.sync().map(|()| applier.machine.finish_sync())).await?;
        tokio::task::spawn_blocking(rest).await?
    }

    /// See [`StateMachine::can_sync`].
    pub async fn can_sync(&self) -> bool {
        self.with(|applier| Ok(applier.machine.can_sync())).await.unwrap_or(true)
    }

    /// See [`StateMachine::checkpoint`].
    pub async fn checkpoint(&self) -> io::Result<()> {
        let chore = self.with(|applier| Ok(applier.machine.checkpoint())).await?;
        tokio::task::spawn_blocking(chore).await?
    }

    /// Raft may purge whatever a snapshot covers.
    async fn synced_snapshot(&self) -> io::Result<alias::SnapshotOf<Types, Pieces>> {
        let snapshot = self.with(Applier::snapshot).await?;
        self.sync().await.map(|()| snapshot)
    }

    /// Syncs the user's machine, and drops it.
    pub async fn close(&self) -> io::Result<()> {
        self.blocking(|applier| match applier.take() {
            Some(mut applier) if !applier.failed => {
                if !applier.machine.can_sync() {
                    return Ok(());
                }
                applier.machine.sync().and_then(|()| applier.machine.finish_sync()())
            }
            _ => Ok(()),
        })
        .await
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Pieces;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Roster)> {
        let progress = self.progress.borrow();
        Ok((progress.applied, progress.members.roster.clone()))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut entries = entries.fuse().peekable();
        loop {
            let (mut commit, mut responders, mut bytes) = (Vec::new(), Vec::new(), 0);
            while bytes < COMMIT_BYTES
                && let Some((entry, responder)) = entries.next().await.transpose()?
            {
                bytes += entry_bytes(&entry);
                commit.push(entry);
                responders.extend(responder);
                // Those who wait for this commit must not wait for background work too.
                let next = Pin::new(&mut entries).peek().await;
                if matches!(next, Some(Ok((next, _))) if handling(next) == Handling::Background) {
                    break;
                }
            }
            if commit.is_empty() {
                return Ok(());
            }
            self.apply_entries(commit).await?;
            responders.into_iter().for_each(|responder| responder.send(()));
        }
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &alias::SnapshotMetaOf<Types>, pieces: Pieces) -> io::Result<()> {
        self.with(|applier| applier.install(pieces)).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<alias::SnapshotOf<Types, Pieces>>> {
        let is_new = self.progress.borrow().applied.is_none();
        if is_new { Ok(None) } else { self.synced_snapshot().await.map(Some) }
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Pieces;

    async fn build_snapshot(&mut self) -> io::Result<alias::SnapshotOf<Types, Pieces>> {
        self.synced_snapshot().await
    }
}
