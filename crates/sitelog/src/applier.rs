//! Applies committed entries to the user's state machine.
//!
//! **The machine never stands in the middle of an outcome.** If entries 11 and 12 are parts of the one that 13 ends, it counts as
//! being at 10 until 13 has come. So no snapshot or purge divides them, and a restart reads all three again.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::mem::take;
use std::pin::Pin;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use hawser_model::{Founding, codec};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder, Snapshot, SnapshotMeta, alias};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::delay::Delay;
use crate::history::{History, Point};
use crate::machine::{Executor, Index, Logged, Pieces, StateMachine, Work};
use crate::state::{HISTORY, MEMBERS, Members, POSITION, Sessions, State, Turn, decode};
use crate::submit::Handling;
use crate::types::{
    Batch, Entry, LogId, Payload, Roster, Tag, Types, entry_bytes, founding_of, handling, has_commands,
};

/// A commit takes no more entries once it is this large, so that a backlog is shown as it is applied.
/// Most rows of a save are written over within a second, and so many entries span that even at peak.
const COMMIT_BYTES: usize = 4 << 20;

/// What this node has applied.
#[derive(Clone, Default)]
pub(crate) struct Progress {
    pub applied: Option<LogId>,
    /// The machine was further on before it failed and was opened again.
    pub behind: bool,
    pub members: Arc<Members>,
    /// This node's own.
    pub sessions: Sessions,
    /// For each node, the run that has started last. See [`crate::fence`].
    pub latest_runs: Arc<BTreeMap<u64, u64>>,
    pub upgraded_at: Option<u64>,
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

struct Applier {
    me: u64,
    machine: Box<dyn StateMachine>,
    state: State,
    /// The entries after the last that is applied, which begin an outcome.
    parts: Vec<Bytes>,
    /// Between an error and the next `open`, `state` may be ahead of the machine.
    failed: bool,
    /// The furthest that it has been in this run.
    reached: Index,
    progress: watch::Sender<Progress>,
    index: watch::Sender<Index>,
}

impl Applier {
    /// Makes one commit. Only the first entry may have commands.
    fn apply(&mut self, entries: &[Entry]) -> io::Result<()> {
        let mut changed = BTreeSet::new();
        let (history, cold_at) = (self.state.history.clone(), self.state.position.cold_at);
        for &Entry { log_id, ref payload } in entries {
            // Rows must never go back, even if a Raft that was stopped has left work behind.
            if log_id.index < self.state.position.applied.next_index() + self.parts.len() as u64 {
                continue;
            }
            let (leader, mut parts) = (log_id.leader_id, take(&mut self.parts));
            if self.state.position.applied.is_none_or(|applied| applied.leader_id != leader) {
                Arc::make_mut(&mut self.state.history).mix(log_id.index, &[leader.term, leader.node_id]);
            }
            match payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(Payload::Part(part)) => {
                    parts.push(part.clone());
                    self.parts = parts;
                    continue;
                }
                EntryPayload::Normal(Payload::Executed(it)) => {
                    let outcome =
                        it.outcome(parts).ok_or_else(|| io::Error::other("an outcome lacks a part"))?;
                    let replies = self.machine.apply(&outcome)?;
                    self.state.record(log_id, &it.tag, it.era, replies);
                    changed.insert(it.tag.node);
                }
                EntryPayload::Normal(Payload::Commands(batch)) => {
                    self.execute(log_id, batch.clone())?;
                    changed.insert(batch.node);
                }
                EntryPayload::Membership(membership) => {
                    changed.extend(self.state.keys());
                    self.state.change_members(log_id, membership.clone());
                }
            }
            self.state.position.applied = Some(log_id);
            changed.insert(POSITION);
        }
        if changed.is_empty() {
            return Ok(());
        }
        changed.extend((!Arc::ptr_eq(&history, &self.state.history)).then_some(HISTORY));
        self.commit(&changed)?;
        // After a power cut too, a site that was restored must know a disk from its abandoned history for a rival.
        if self.state.position.cold_at != cold_at { self.machine.sync() } else { Ok(()) }
    }

    /// Every node executes the commands that an earlier release has left. See [`crate::upgrade`].
    fn execute(&mut self, log_id: LogId, batch: Batch) -> io::Result<()> {
        let Batch { node, run, serial, handling, commands, nonce, elapsed_ms, cold_from } = batch;
        let tag = Tag { node, run, serial, awaited: 0, handling };
        self.state.position.upgraded_at.get_or_insert(log_id.index);
        if self.state.turn_of(&tag) == Turn::Now {
            let era = self.state.era_before(log_id.leader_id, cold_from, nonce);
            let outcome =
                self.executor().execute(&Work { index: Index(log_id.index), era, elapsed_ms, commands })?;
            let replies = self.machine.apply(&outcome)?;
            self.state.record(log_id, &tag, era, replies);
        }
        Ok(())
    }

    fn executor(&mut self) -> Box<dyn Executor> {
        self.machine.executor(self.index())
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
            latest_runs: Arc::new(self.state.latest_runs()),
            upgraded_at: self.state.position.upgraded_at,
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
        self.parts.clear();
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
}

impl Machine {
    pub fn new(me: u64, machine: Box<dyn StateMachine>) -> Self {
        let (progress, index) = (watch::Sender::default(), watch::Sender::default());
        let (progress_watch, index_watch) = (progress.subscribe(), index.subscribe());
        let applier = Applier {
            me,
            machine,
            state: State::default(),
            parts: Vec::new(),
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
            applier.parts.clear();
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
        self.with(move |applier| {
            entries.chunk_by(|_, next| !has_commands(next)).try_for_each(|it| applier.apply(it))
        })
        .await
    }

    /// Makes a commit of no entries. A machine may show its rows only from its first commit on.
    pub async fn commit_nothing(&self) -> io::Result<()> {
        self.with(|applier| applier.commit(&BTreeSet::from([POSITION]))).await
    }

    /// A copy of what has been applied, for the leader to go ahead with.
    pub async fn fork(&self) -> io::Result<(State, Box<dyn Executor>)> {
        self.with(|applier| Ok((applier.state.clone(), applier.executor()))).await
    }

    /// See [`StateMachine::recall`].
    pub async fn recall(&self, logged: Vec<Logged>) -> io::Result<()> {
        self.with(move |applier| logged.iter().try_for_each(|logged| applier.machine.recall(logged))).await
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

    /// See [`StateMachine::is_astray`].
    pub async fn is_astray(&self) -> io::Result<bool> {
        self.with(|applier| Ok(applier.machine.is_astray())).await
    }

    /// See [`StateMachine::checkpoint`].
    pub async fn checkpoint(&self) -> io::Result<()> {
        let chore = self.with(|applier| Ok(applier.machine.checkpoint())).await?;
        tokio::task::spawn_blocking(chore).await?
    }

    /// Raft may purge whatever a snapshot covers.
    pub async fn synced_snapshot(&self) -> io::Result<alias::SnapshotOf<Types, Pieces>> {
        let snapshot = self.with(Applier::snapshot).await?;
        self.sync().await.map(|()| snapshot)
    }

    /// Replaces all that has been applied by a snapshot.
    pub async fn install(&self, pieces: Pieces) -> io::Result<()> {
        self.with(|applier| applier.install(pieces)).await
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
        self.install(pieces).await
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
