//! The leader executes each batch once, ahead of replication, and logs the outcome.
//!
//! **An outcome enters the log only directly behind the entries that it was worked out on.** Raft checks that as it appends.
//! Whatever else comes, be it another leader or a change of members, ends the [`Sequencer`], and all that it had not got into the log is
//! forgotten. Nobody has seen it: replies and rows are shown only by the applier.
//!
//! For example, entries 11 and 12 are on their way to the followers while the leader executes a third batch on top of them. If it is then
//! deposed, that outcome is refused. The node that submitted the batch sends it to the next leader, which has applied its whole log
//! before it executes anything.

use std::convert::Infallible;
use std::io;
use std::pin::pin;

use bytes::Bytes;
use openraft::impls::ProgressResponder;
use openraft::raft::WriteOption;
use openraft::{EntryPayload, LogIdOptionExt};
use tokio::sync::{mpsc, oneshot};

use crate::applier::Progress;
use crate::machine::{Executor, Index, Work};
use crate::node::Node;
use crate::state::{State, Turn};
use crate::submit::Handling;
use crate::types::{Executed, LeaderId, LogId, Payload, Proposal, Raft};

/// Each node has a few in flight, and repeats them while it hears nothing.
pub(crate) const QUEUE_PROPOSALS: usize = 64;

/// Nothing bounds the rows that a command changes, so a longer outcome takes several entries.
const PART_BYTES: usize = 1 << 20;

/// The leader executes no further than this beyond what it has applied.
const MOST_ENTRIES_AHEAD: u64 = 64;

/// A proposal, and who waits to hear that it is in the log.
pub(crate) type Proposed = (Proposal, oneshot::Sender<()>);

/// The state as it will be at the end of the leader's log.
struct Sequencer {
    last: LogId,
    state: State,
    executor: Box<dyn Executor>,
}

/// Executes proposals whenever this node leads. Returns only if the machine fails.
pub(crate) async fn run(node: &Node, raft: &Raft, queue: &mut mpsc::Receiver<Proposed>) -> io::Error {
    let mut leaders = node.leader.subscribe();
    loop {
        let leader = leaders.borrow_and_update().filter(|leader| leader.node_id == node.id());
        let serve = async {
            match leader {
                Some(leader) => lead(node, raft, leader, queue).await,
                None => loop {
                    drop(queue.recv().await);
                },
            }
        };
        tokio::select! {
            Err(error) = serve => return error,
            _ = leaders.changed() => {}
        }
    }
}

async fn lead(
    node: &Node,
    raft: &Raft,
    leader: LeaderId,
    queue: &mut mpsc::Receiver<Proposed>,
) -> io::Result<Infallible> {
    let mut current: Option<Sequencer> = None;
    loop {
        let (proposal, is_logged) = queue.recv().await.expect("the node has a sender");
        let sequencer = match current.take().filter(|it| Some(it.last) == node.store.log().last()) {
            Some(sequencer) => sequencer,
            None => Sequencer::at_end_of_log(node, leader).await?,
        };
        let turn = sequencer.state.turn_of(&proposal.tag);
        current = match turn {
            Turn::Now => sequencer.take(node, raft, proposal).await?,
            Turn::Past | Turn::NotYet => Some(sequencer),
        };
        let still_leads = node.store.log().head.vote.is_some_and(|vote| vote.leader_id == leader);
        if turn != Turn::NotYet && current.is_some() && still_leads {
            is_logged.send(()).ok();
        }
    }
}

impl Sequencer {
    /// Waits until all of the log is applied, up to an entry of `leader`'s own.
    async fn at_end_of_log(node: &Node, leader: LeaderId) -> io::Result<Self> {
        let mut progress = node.machine.progress.clone();
        loop {
            let applied = progress.borrow_and_update().applied;
            let last = node.store.log().last();
            if let Some(last) = last.filter(|last| last.leader_id == leader && Some(*last) == applied) {
                let (state, executor) = node.machine.fork().await?;
                if state.position.applied == applied {
                    return Ok(Self { last, state, executor });
                }
            }
            progress.changed().await.map_err(io::Error::other)?;
        }
    }

    /// Executes a batch and appends its outcome. `None` if Raft has refused that.
    async fn take(self, node: &Node, raft: &Raft, proposal: Proposal) -> io::Result<Option<Self>> {
        let (Self { last, mut state, mut executor }, Proposal { mut tag, commands, cold_from }) =
            (self, proposal);
        let is_near = |progress: &Progress| progress.applied.next_index() + MOST_ENTRIES_AHEAD > last.index;
        node.until_applied(is_near).await;

        // A power cut must not leave a node that has no vote, and so is not asked, ahead of those that have.
        if tag.handling == Handling::Unsynced
            && node.roster().membership().non_write_voter_ids().next().is_some()
        {
            tag.handling = Handling::Ordinary;
        }
        // What falls due may be sent to other sites, so it must not be forgotten.
        let elapsed_ms =
            if tag.handling == Handling::Unsynced { 0 } else { node.clock.lock().take_elapsed_ms() };
        let cold_from = cold_from.max(node.link.peers.lock().cold_from);
        let era = state.era_before(last.leader_id, cold_from, rand::random());

        let (work, delay) =
            (Work { index: Index(last.index + 1), era, elapsed_ms, commands }, node.executing.clone());
        let execute = move || (delay.time(false, || executor.execute(&work)), executor);
        let (done, executor) = tokio::task::spawn_blocking(execute).await?;
        let mut outcome = done?;

        let mut payloads = Vec::new();
        while outcome.len() > PART_BYTES {
            payloads.push(Payload::Part(outcome.split_to(PART_BYTES)));
        }
        let earlier_parts = payloads.len();
        // The log keeps it for long, and should not keep a buffer's spare room too.
        let last_part = Bytes::copy_from_slice(&outcome);
        payloads.push(Payload::Executed(Executed { tag, era, earlier_parts, last_part }));
        Ok(append(node, raft, last, payloads).await.map(|last| {
            state.record(last, &tag, era, Vec::new());
            Self { last, state, executor }
        }))
    }
}

/// Adds all of `payloads` behind `last`, or none. Returns the new end as soon as this node's log has it in memory.
async fn append(node: &Node, raft: &Raft, last: LogId, payloads: Vec<Payload>) -> Option<LogId> {
    let end = LogId::new(last.leader_id, last.index + payloads.len() as u64);
    let (responder, mut completed) = ProgressResponder::complete_only();
    let mut responder = Some(responder);
    let writes = Vec::from_iter(payloads.into_iter().map(|payload| (payload, responder.take())));
    let condition = WriteOption::expect_leader(last.leader_id).with_last_log_id(last);
    raft.write_many(writes).with_option(condition).await.ok()?;
    loop {
        let appended = pin!(node.store.appended());
        // Only the sequencer writes such entries, so one of this leader's at that place is the right one.
        let is_ours = |entry: &crate::types::Entry| {
            entry.log_id == end && matches!(entry.payload, EntryPayload::Normal(_))
        };
        if node.store.log().entries.get(&end.index).is_some_and(is_ours) {
            return Some(end);
        }
        tokio::select! {
            biased;
            () = appended => {}
            outcome = &mut completed => return matches!(outcome, Ok(Ok(_))).then_some(end),
        }
    }
}
