//! The handle through which a node uses its site's log.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use hawser_model::{Founding, NodeId, codec};
use hawser_reserve::Ballast;
use openraft::BasicNode;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;

use crate::admission::Standing;
use crate::applier::{Machine, Progress};
use crate::clock::Clock;
use crate::error::{OpenError, RecoverError, RemoveError, Stopped, SubmitError};
use crate::group::{Group, Member};
use crate::handler::Ticket;
use crate::link::{Link, Transport};
use crate::machine::{Index, Notes, StateMachine};
use crate::membership::{self, is_voter};
use crate::node::Node;
use crate::peers::DOWN_AFTER;
use crate::recovery::RecoveryPlan;
use crate::state::notes_after_founding;
use crate::store::Store;
use crate::submit::{self, Applied, Handling, LANES, Submission};
use crate::types::{Entry, LeaderId, Vote, first_term, membership_entry};
use crate::wal::{self, Files, Found, Log, Record, Writer};
use crate::wire::{Change, Request, Response};
use crate::{MAX_COMMAND_BYTES, MAX_MESSAGE_BYTES, barrier, outdated, sequencer, supervisor, trust, upkeep};

/// How long a leader that is shutting down waits for its successor.
const HAND_OVER_PATIENCE: Duration = Duration::from_secs(1);

/// See [`allow_cut`].
const MAY_CUT: &str = "may-cut";

/// How to run one node's log.
#[derive(Clone, Debug)]
pub struct Config {
    /// A directory for the log alone.
    pub dir: PathBuf,
    /// This node.
    pub me: Member,
    /// Other nodes of the site, for a node that is new or has lost its state. None, if it is the only voter.
    pub seeds: Vec<Member>,
    /// How much applied log to keep, on disk and in memory. Up to 64 times as much is kept while
    /// another node needs it.
    pub retain_bytes: u64,
    /// Where its next file comes from when the disk is full.
    pub ballast: Ballast,
}

impl Config {
    /// The usual settings.
    pub fn new(dir: impl Into<PathBuf>, me: Member, seeds: Vec<Member>) -> Self {
        Self { dir: dir.into(), me, seeds, retain_bytes: 8 << 20, ballast: Ballast::default() }
    }
}

/// Creates the log of a new site, with `me` as its only node.
///
/// This is apart from [`SiteLog::open`] so that a node which has lost its log never founds its site
/// a second time. A node that joins a site just opens an empty directory.
pub fn found(dir: &Path, me: &Member) -> Result<(), OpenError> {
    found_as(dir, me, Founding::default())
}

/// Like [`found`], for a site that has had earlier lives.
pub fn found_as(dir: &Path, me: &Member, founding: Founding) -> Result<(), OpenError> {
    let (vote, entry) = first_entry(dir, me, founding)?;
    Ok(Writer::create(dir, &[Record::Vote(vote), Record::Append(entry)])?)
}

/// Like [`found`], for a state machine that is not empty, and that must store the notes returned.
///
/// The log begins after that state, so a node that joins is sent a snapshot, and one that loses its
/// state does not take the log for the whole story.
pub fn found_on_state(dir: &Path, me: &Member, founding: Founding) -> Result<Notes, OpenError> {
    let (vote, entry) = first_entry(dir, me, founding)?;
    begin_after(dir, vote, entry)
}

/// Like [`found_on_state`], for each node of a site whose earlier log has been left behind. Nodes with the same `index` must
/// have the same state, and the others are sent that of the highest.
pub fn found_together(
    dir: &Path,
    nodes: &[Member],
    voters: &BTreeSet<NodeId>,
    index: u64,
) -> Result<Notes, OpenError> {
    let voters = BTreeSet::from_iter(voters.iter().map(|node| node.0));
    let leader =
        LeaderId { term: first_term(Founding::default()), node_id: voters.first().copied().unwrap_or(0) };
    let nodes = BTreeMap::from_iter(nodes.iter().map(|node| (node.id.0, BasicNode::new(&node.address))));
    let membership = openraft::Membership::new(vec![voters], nodes).map_err(std::io::Error::other)?;
    begin_after(dir, Vote::new(leader.term, leader.node_id), membership_entry(leader, index, membership))
}

fn begin_after(dir: &Path, vote: Vote, entry: Entry) -> Result<Notes, OpenError> {
    Writer::create(dir, &[Record::Vote(vote), Record::Reset(Some(entry.log_id))])?;
    Ok(notes_after_founding(entry))
}

/// Lets the next start of a site's only node end its log before an entry that is damaged beyond repair.
pub fn allow_cut(dir: &Path) -> std::io::Result<()> {
    std::fs::write(dir.join(MAY_CUT), [])
}

fn first_entry(dir: &Path, me: &Member, founding: Founding) -> Result<(Vote, Entry), OpenError> {
    if !wal::list(dir)?.is_empty() {
        return Err(OpenError::Exists(dir.to_owned()));
    }
    let membership = BTreeMap::from([(me.id.0, BasicNode::new(&me.address))]).into();
    let leader = LeaderId { term: first_term(founding), node_id: me.id.0 };
    Ok((Vote::new(leader.term, leader.node_id), membership_entry(leader, 0, membership)))
}

/// One node's part in its site's log. Clones share it, and it stops when the last is dropped.
///
/// Without a majority its calls wait. Every one of them may be dropped at any time.
#[derive(Clone)]
pub struct SiteLog(Arc<Handle>);

struct Handle {
    node: Arc<Node>,
    submissions: [mpsc::Sender<Submission>; LANES],
    readers: mpsc::Sender<oneshot::Sender<Index>>,

    /// Closed once the files are.
    closed: watch::Receiver<()>,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.node.stop(Stopped::ShutDown);
    }
}

/// Reads what is on disk. A loss is repaired from the other voters; without any, nothing is changed
/// unless all that was lost had been applied.
async fn load(config: &Config, machine: &Machine) -> Result<Store, OpenError> {
    let dir = config.dir.clone();
    let read = move || {
        wal::replace_unreadable(&dir)?;
        if wal::restore(&dir)? {
            tracing::warn!("the site log was damaged, and has been mended from its mirror; check the disk");
        }
        wal::read(&dir)
    };
    let mut found = tokio::task::spawn_blocking(read).await.map_err(std::io::Error::from)??;
    machine.open().await?;
    let progress = machine.progress.borrow().clone();

    let dir = &config.dir;
    let mut voters = Vec::from_iter(progress.members.roster.voter_ids());
    if voters.is_empty() {
        voters.extend(config.seeds.iter().map(|seed| seed.id.0));
    }
    let is_alone = voters.iter().all(|voter| *voter == config.me.id.0);
    if is_alone && !found.is_flawless() && wal::mend(dir)? {
        tracing::warn!("the site log was damaged, and has been mended; check the disk");
        found = wal::read(dir)?;
    }
    let may_cut = dir.join(MAY_CUT).exists();
    if let (Found::Unusable(reason), Some(applied), true) = (&found, progress.applied, is_alone) {
        let mut salvage = wal::Salvage::find(dir, applied)?;
        if salvage.is_some() {
            tracing::warn!(
                "the site log is damaged ({reason}), but only where it is needed no more; check the disk"
            );
        } else if may_cut {
            tracing::error!("the site log is damaged ({reason}); as asked, it now ends before the damage");
            salvage = Some(wal::Salvage::up_to_damage(dir, applied)?);
        }
        if let Some(salvage) = salvage {
            machine.recall(salvage.spent()).await?;
            machine.sync().await?;
            salvage.replace_files(dir)?;
            found = wal::read(dir)?;
        }
    }
    if may_cut {
        std::fs::remove_file(dir.join(MAY_CUT))?;
        wal::sync_dir(dir)?;
    }
    let loss = match &found {
        Found::Unusable(reason) => Some(reason.as_str()),
        Found::Sound(log, _) if !log.continues(progress.applied) && log.last() > progress.applied => {
            Some("the state that it was applied to is missing or older")
        }
        Found::Sound(..) => None,
    };
    if let Some(reason) = loss {
        if is_alone {
            return Err(OpenError::Damaged { dir: dir.clone(), reason: reason.to_owned() });
        }
        if !wal::list(dir)?.is_empty() {
            tracing::warn!("the site log is damaged ({reason}); this node will catch up from the others");
        }
    }
    let has_lost = loss.is_some();
    let (mut log, mut files) = match found {
        Found::Sound(log, files) => (log, files),
        Found::Unusable(_) => Default::default(),
    };
    // No other node has yet said that it has these entries, so their files are kept.
    if has_lost {
        wal::set_aside(dir)?;
        let vote = log.head.vote;
        (log, files) = (Log::default(), Files::default());
        (log.head.vote, log.head.incomplete) = (vote, true);
    }
    if let Some(applied) = progress.applied {
        machine.recall(log.logged(..=applied.index)).await?;
    }
    let (me, progress) = (config.me.id.0, machine.progress.clone());
    let is_only_voter = move |log: &Log| log.roster(&progress.borrow().members.roster).voter_ids().eq([me]);
    Ok(Store::start(dir, log, files, config.ballast.clone(), is_only_voter)?)
}

impl SiteLog {
    /// Opens the log and the machine, and returns without waiting for any other node.
    pub async fn open(
        config: Config,
        machine: impl StateMachine,
        transport: impl Transport,
    ) -> Result<Self, OpenError> {
        let machine = Machine::new(config.me.id.0, Box::new(machine));
        let store = load(&config, &machine).await?;
        let is_marked = trust::is_marked(&config.dir)?;
        store.writer().keep_all(is_marked);
        let outdated_by = watch::Sender::new(outdated::read(&config.dir)?);
        let (recoveries, orders) = mpsc::channel(1);
        let (proposals, proposed) = mpsc::channel(sequencer::QUEUE_PROPOSALS);
        let run = rand::random();
        let node = Arc::new(Node {
            config,
            run,
            store,
            machine,
            link: Arc::new(Link::new(Box::new(transport), run)),
            standing: Mutex::new(Standing::Asking),
            is_marked: is_marked.into(),
            give_way: tokio::sync::Notify::new(),
            is_contradicted: watch::Sender::default(),
            later_start_at: Mutex::default(),
            outdated_by,
            raft: Mutex::default(),
            leader: watch::Sender::default(),
            ready: watch::Sender::default(),
            was_ready: false.into(),
            serves: false.into(),
            promotions: Arc::default(),
            owner_waited: Mutex::default(),
            snapshot_cost: 0.into(),
            group: watch::Sender::default(),
            stopped: watch::Sender::default(),
            ticket: Ticket::new().into(),
            proposals,
            executing: Arc::default(),
            clock: Clock::new().into(),
            spool: Arc::default(),
            write_failed: tokio::sync::Notify::new(),
            loan: tokio::sync::Mutex::default(),
            changing: tokio::sync::Mutex::default(),
            recoveries,
        });
        node.publish_group();

        let [(ordinary, ordinary_queue), (background, background_queue)] =
            [(); LANES].map(|()| mpsc::channel(submit::QUEUE_COMMANDS));
        let (readers, reader_queue) = mpsc::channel(barrier::QUEUE_READERS);

        let mut tasks = JoinSet::new();
        tasks.spawn(supervisor::run(node.clone(), orders, proposed));
        tasks.spawn(upkeep::watch_peers(node.clone()));
        tasks.spawn(upkeep::keep_checkpoints(node.clone()));
        tasks.spawn(membership::enlist(node.clone()));
        tasks.spawn(submit::run(node.clone(), [ordinary_queue, background_queue]));
        tasks.spawn(barrier::run(node.clone(), reader_queue));
        let (closing, closed) = watch::channel(());
        tokio::spawn(close_when_stopped(node.clone(), tasks, closing));
        Ok(Self(Arc::new(Handle { node, submissions: [ordinary, background], readers, closed })))
    }

    /// Reads the log's files as the next start would, and says what is wrong with them.
    pub async fn find_damage(&self) -> std::io::Result<Option<String>> {
        let dir = self.node().config.dir.clone();
        tokio::task::spawn_blocking(move || wal::find_damage(&dir)).await?
    }

    pub(crate) fn node(&self) -> &Arc<Node> {
        &self.0.node
    }

    /// Answers a request that the [`Transport`] of another node sent. `from` must be authenticated,
    /// and a node of this site.
    pub async fn handle(&self, from: NodeId, request: Bytes) -> Bytes {
        let node = self.node();
        let response = match (request.len() <= MAX_MESSAGE_BYTES).then(|| codec::decode(&request)) {
            _ if node.is_outdated() => None,
            Some(Ok(request)) => node.unless_stopped(node.handle(from.0, request)).await.ok().flatten(),
            _ => {
                tracing::warn!("node {from} sent the site log a request that it cannot read");
                None
            }
        };
        codec::encode(&response.unwrap_or(Response::Busy)).into()
    }

    /// Waits until this node has caught up. From then on, no command that an earlier run of it
    /// submitted can take effect.
    pub async fn ready(&self) -> Result<(), Stopped> {
        let mut ready = self.node().ready.subscribe();
        self.node().unless_stopped(async { drop(ready.wait_for(|ready| *ready).await) }).await
    }

    /// Says that this node serves and holds all that it should. Until this is called, in each run, the node
    /// is shown as catching up.
    pub fn serve(&self) {
        self.node().serves.store(true, Ordering::Relaxed);
    }

    /// Takes [`Self::serve`] back, for a node that has reason to look again.
    pub fn catch_up_again(&self) {
        self.node().serves.store(false, Ordering::Relaxed);
        self.node().publish_group();
    }

    /// Whether node `id` is up, and has said that it [serves](Self::serve). A node may lead before it has.
    pub fn serves(&self, id: NodeId) -> bool {
        self.node().all_reports().get(&id.0).is_some_and(|report| report.serves)
    }

    /// Like [`Self::serve`], and waits until this node counts toward the majority. A node asks for a vote
    /// only while such a call is waiting.
    pub async fn promote(&self) -> Result<(), Stopped> {
        self.serve();
        let _asking = self.node().promotions.clone();
        self.ready().await?;
        let node = self.node();
        node.unless_stopped(node.until_applied(|progress| {
            let roster = &progress.members.roster;
            roster.get_joint_config().len() == 1 && is_voter(roster, node.id())
        }))
        .await?;
        node.publish_group();
        Ok(())
    }

    /// Has `command` take effect exactly once, and returns when this node has applied its outcome.
    ///
    /// A node's commands take effect in the order of their submission, except that any may pass a
    /// [`Handling::Background`] one, or be passed by it. One whose call is dropped takes effect in its turn, or never.
    pub async fn submit(&self, command: Bytes, handling: Handling) -> Result<Applied, SubmitError> {
        if command.len() > MAX_COMMAND_BYTES {
            return Err(SubmitError::TooLarge(command.len()));
        }
        Ok(self
            .ask(&self.0.submissions[handling.lane()], |done| Submission { command, handling, done })
            .await?)
    }

    /// Waits until this node has applied all that any node had applied when it was called, and
    /// returns an index that covers it.
    pub async fn barrier(&self) -> Result<Index, Stopped> {
        let node = self.node();
        // This holds while the machine is failing too, so a full disk does not stop reads.
        if node.was_ready.load(Ordering::Acquire)
            && node.is_alone()
            && node.stopped.borrow().is_none()
            && let Progress { applied: Some(applied), behind: false, .. } = *node.machine.progress.borrow()
        {
            return Ok(Index(applied.index));
        }
        self.ready().await?;
        let index = self.ask(&self.0.readers, |done| done).await?;
        let applied = node.until_applied(|progress| progress.applied.is_some_and(|id| id.index >= index.0));
        node.unless_stopped(applied).await?;
        Ok(index)
    }

    async fn ask<Q, A>(
        &self,
        queue: &mpsc::Sender<Q>,
        question: impl FnOnce(oneshot::Sender<A>) -> Q,
    ) -> Result<A, Stopped> {
        let (done, answer) = oneshot::channel();
        // Either fails only if the task behind the queue was ended.
        queue.send(question(done)).await.ok();
        match answer.await {
            Ok(answer) => Ok(answer),
            Err(_) => Err(self.stopped().await),
        }
    }

    /// Says that a snapshot takes about as long as so many `bytes` of log. For a large state, more is kept for a node that is away.
    pub fn note_snapshot_cost(&self, bytes: u64) {
        self.node().snapshot_cost.store(bytes, Ordering::Relaxed);
    }

    /// Waits until this node next fails to store entries, their rows or a snapshot, as a rule for lack of room.
    pub async fn write_failed(&self) {
        self.node().write_failed.notified().await;
    }

    /// Whether this node's disk is refusing the log, for another reason than lack of room.
    pub fn is_disk_failing(&self) -> bool {
        self.node().store.writer().is_failing()
    }

    /// How long the write of the log that is under way has taken.
    pub fn disk_wait(&self) -> Duration {
        self.node().store.writer().delay().so_far()
    }

    /// How far this node has applied the log.
    pub fn applied(&self) -> watch::Receiver<Index> {
        self.node().machine.index.clone()
    }

    /// The index that each node which is not down last said that it had applied.
    pub fn applied_by_each(&self) -> std::collections::BTreeMap<NodeId, u64> {
        let own = (self.node().id(), self.node().report());
        let reports = self.node().link.peers.lock().reports().into_iter().chain([own]);
        reports.filter_map(|(id, report)| Some((NodeId(id), report.point?.index))).collect()
    }

    /// Says whether this node's disk is never put back without [`distrust_disk`](crate::distrust_disk). A majority of
    /// such nodes restarts without the rest. Until the node has caught up, `true` does nothing. One call at a time.
    pub async fn trust_disk(&self, trusts: bool) -> std::io::Result<()> {
        self.node().trust_disk(trusts).await
    }

    /// What each node which is not down has recorded of that.
    pub fn disks_trusted(&self) -> BTreeMap<NodeId, bool> {
        self.node().all_reports().into_iter().map(|(id, report)| (NodeId(id), report.trusts_disk)).collect()
    }

    /// Which life of the site this is, by what this node has applied.
    pub fn founding(&self) -> Founding {
        self.node().machine.progress.borrow().founding()
    }

    /// The addresses of the site's nodes, if this one has run as the only one, and then met others that know it from later.
    ///
    /// It goes on by itself, so that what it has can be got out, and never deals with another node again.
    pub fn outdated_by(&self) -> Option<Vec<String>> {
        self.node().outdated_by.borrow().clone()
    }

    /// Waits until there are such nodes.
    pub async fn outdated(&self) {
        drop(self.node().outdated_by.subscribe().wait_for(Option::is_some).await);
    }

    /// After [`Stopped::Fenced`]: where the later start of this node is, if that is known.
    pub fn later_start_at(&self) -> Option<String> {
        self.node().later_start_at.lock().clone()
    }

    /// True while this node keeps a history that its site has gone on without. It may have the only copy of some commands.
    ///
    /// It has applied all of its log, takes no part in the site, and drops nothing until [`Self::drop_history`].
    /// A recovery that carries on from this node ends that too.
    pub fn contradicted(&self) -> watch::Receiver<bool> {
        self.node().is_contradicted.subscribe()
    }

    /// Lets a node that is [contradicted](Self::contradicted) drop all that it has applied, and catch up from the others.
    pub fn drop_history(&self) {
        self.node().is_contradicted.send_replace(false);
    }

    /// The addresses of the running nodes that have applied another history than this one.
    pub fn rivals(&self) -> Vec<String> {
        let (contacts, rivals) = (self.node().contacts(), self.node().link.peers.lock().rivals());
        contacts.into_iter().filter(|(id, _)| rivals.contains_key(id)).map(|(_, it)| it.address).collect()
    }

    /// The site's nodes and their roles.
    pub fn group(&self) -> watch::Receiver<Group> {
        self.node().group.subscribe()
    }

    /// Brings [`Self::group`] up to date with this node's log, which it otherwise follows with a delay.
    pub fn refresh_group(&self) {
        self.node().publish_group();
    }

    /// Like [`Group::is_majority`], without that delay.
    pub fn is_majority(&self, holders: &[NodeId]) -> bool {
        Group { voters: self.node().roster().get_joint_config().clone(), ..Group::default() }
            .is_majority(holders)
    }

    /// Whether `id` has joined and never counted toward a majority, so that nothing was ever left to it alone.
    /// The survivors of a recovery have no vote either, but are no newcomers.
    pub fn is_newcomer(&self, id: NodeId) -> bool {
        let (members, newest) = (self.node().machine.members(), self.node().roster());
        let mut voters = members.roster.voter_ids().chain(newest.voter_ids());
        !members.survivors.contains(&id.0) && voters.all(|voter| voter != id.0)
    }

    /// Says how long this node has now been waiting for a write outside the log. If that hangs, so does the node.
    pub fn note_disk_wait(&self, waited: Duration) {
        *self.node().owner_waited.lock() = waited;
    }

    /// If this node leads, and `heir` serves and is as fit to lead, asks `heir` to. Returns whether it asked.
    pub async fn hand_over_to(&self, heir: NodeId) -> bool {
        !self.node().is_less_fit(heir.0) && self.node().hand_over(|id| id == heir.0).await.is_some()
    }

    /// Removes a node for good. If it is running, it stops with [`Stopped::Removed`].
    pub async fn remove(&self, id: NodeId) -> Result<(), RemoveError> {
        let node = self.node();
        let removal = async {
            if let Response::NotRemoved(error) = node.ask_leader(&Request::Change(Change::Remove(id.0))).await
            {
                return Err(error);
            }
            if id.0 != node.id() {
                node.until_applied(|progress| progress.members.removed.contains(&id.0)).await;
                node.publish_group();
            }
            Ok(())
        };
        match node.unless_stopped(removal).await {
            Ok(outcome) => outcome,
            Err(Stopped::Removed) if id.0 == node.id() => Ok(()),
            Err(_) => Err(RemoveError::Stopped),
        }
    }

    /// Says what [`recover`](Self::recover) would do, and changes nothing.
    pub async fn plan_recovery(&self) -> Result<RecoveryPlan, RecoverError> {
        self.plan(None).await
    }

    /// Likewise, for a site that must begin a life later than `after`, though it has a majority or no log at all.
    pub async fn plan_founding(&self, after: Founding) -> Result<RecoveryPlan, RecoverError> {
        self.plan(Some(after)).await
    }

    async fn plan(&self, after: Option<Founding>) -> Result<RecoveryPlan, RecoverError> {
        // Long enough to tell the living from the dead, however recent the start or the loss.
        let (began, pause) = (std::time::Instant::now(), Duration::from_millis(200));
        tokio::time::sleep(DOWN_AFTER + pause).await;
        while !self.node().link.peers.lock().all_have_reported_since(began)
            && began.elapsed() < 4 * DOWN_AFTER
        {
            tokio::time::sleep(pause).await;
        }
        self.node().plan_recovery(after)
    }

    /// Carries on without the plan's lost nodes, which must really be gone: if they still form a
    /// majority somewhere, the site splits in two.
    pub async fn recover(&self, plan: &RecoveryPlan) -> Result<(), RecoverError> {
        self.node().recover(plan).await
    }

    /// Waits until the log has stopped for good.
    pub async fn stopped(&self) -> Stopped {
        self.node().until_stopped().await
    }

    /// Ends when the log has stopped and closed its files. It does not keep the log running.
    pub fn closed(&self) -> impl Future<Output = ()> + use<> {
        let mut closed = self.0.closed.clone();
        async move { _ = closed.changed().await }
    }

    /// Hands the leadership over, stops, syncs the machine and drops it.
    pub async fn shutdown(&self) {
        let node = self.node();
        let mut leaders = node.leader.subscribe();
        let hand_over = async {
            if node.hand_over(|_| true).await.is_some() {
                leaders
                    .wait_for(|leader| leader.is_some_and(|leader| leader.node_id != node.id()))
                    .await
                    .ok();
            }
        };
        tokio::time::timeout(HAND_OVER_PATIENCE, hand_over).await.ok();
        node.stop(Stopped::ShutDown);
        self.closed().await;
    }
}

async fn close_when_stopped(node: Arc<Node>, mut tasks: JoinSet<()>, _closing: watch::Sender<()>) {
    node.until_stopped().await;
    tasks.shutdown().await;
    let close_files = || {
        let store = node.store.clone();
        tokio::task::spawn_blocking(move || store.writer().close())
    };
    // Raft cannot stop while it waits for a disk that takes nothing.
    if node.store.writer().is_stalled() {
        close_files().await.ok();
    }
    node.stop_raft().await;
    node.publish_group();
    drop(node.store.mark_end());
    close_files().await.ok();
    if let Err(error) = node.machine.close().await {
        tracing::warn!("cannot sync the state machine, so the next start will replay the log: {error}");
    }
}
