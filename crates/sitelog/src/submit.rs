//! Gets this node's commands into the log, in order and once each.
//!
//! There are two lanes, so that no caller waits out a round of background work. In each, one batch is
//! in flight at a time, and the next gathers meanwhile. It is sent again and again until this node has
//! applied it; the applier drops the copies.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use bytes::Bytes;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use crate::applier::{Progress, Session};
use crate::machine::Index;
use crate::node::Node;
use crate::types::{Batch, command_bytes};
use crate::wire::Request;

/// A batch takes no more commands once it is this large.
const BATCH_BYTES: usize = 1 << 20;

/// Callers beyond this many wait their turn.
pub(crate) const QUEUE_COMMANDS: usize = 1024;

pub(crate) const LANES: usize = 2;

/// How a command goes through the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Handling {
    /// It is on the disks of a majority before it takes effect.
    Ordinary,
    /// It waits for no disk, and is durable with the next command that does. Until then a power cut at
    /// a majority may take it back, which the restart rule treats like any other disks that forget.
    Unsynced,
    /// Like an ordinary one, but the others may pass it.
    Background,
}

impl Handling {
    pub(crate) fn lane(self) -> usize {
        usize::from(self == Self::Background)
    }
}

/// The outcome of a command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied {
    /// Where in the log it took effect.
    pub index: Index,
    /// What the state machine replied.
    pub reply: Bytes,
}

pub(crate) struct Submission {
    pub command: Bytes,
    pub handling: Handling,
    pub done: oneshot::Sender<Applied>,
}

pub(crate) async fn run(node: Arc<Node>, [ordinary, background]: [mpsc::Receiver<Submission>; LANES]) {
    let mut lanes = [(Handling::Ordinary, ordinary), (Handling::Background, background)]
        .map(|(handling, queue)| Lane { node: node.clone(), handling, queue, serial: 0 });
    while !lanes.iter().any(|lane| lane.queue.is_closed()) {
        // Once these are applied, so is all that came before, and nothing of an earlier run can be.
        join_all(lanes.iter_mut().map(|lane| lane.submit(Vec::new(), lane.handling))).await;
        node.was_ready.store(true, Ordering::Release);
        node.ready.send_replace(true);
        join_all(lanes.iter_mut().map(Lane::serve_while_ready)).await;
    }
}

struct Lane {
    node: Arc<Node>,
    /// That of a batch which must be synced.
    handling: Handling,
    queue: mpsc::Receiver<Submission>,
    serial: u64,
}

impl Lane {
    async fn serve_while_ready(&mut self) {
        let mut ready = self.node.ready.subscribe();
        loop {
            let first = tokio::select! {
                biased;
                _ = ready.wait_for(|ready| !ready) => None,
                first = self.queue.recv() => first,
            };
            let Some(first) = first else { return };
            let hold = self.node.machine.laggards.lock().hold(Instant::now());
            if !hold.is_zero() {
                tokio::time::sleep(hold).await;
            }
            let (mut commands, mut callers, mut bytes, mut sync) = (Vec::new(), Vec::new(), 0, false);
            let waiting = std::iter::once(first).chain(std::iter::from_fn(|| self.queue.try_recv().ok()));
            for Submission { command, handling, done } in waiting.filter(|waiting| !waiting.done.is_closed())
            {
                bytes += command_bytes(&command);
                sync |= handling != Handling::Unsynced;
                commands.push(command);
                callers.push(done);
                if bytes >= BATCH_BYTES {
                    break;
                }
            }
            if commands.is_empty() {
                continue;
            }
            let session = self.submit(commands, if sync { self.handling } else { Handling::Unsynced }).await;
            for (caller, reply) in callers.into_iter().zip(&session.replies) {
                caller.send(Applied { index: session.index, reply: reply.clone() }).ok();
            }
        }
    }

    async fn submit(&mut self, commands: Vec<Bytes>, handling: Handling) -> Arc<Session> {
        let (node, lane) = (&self.node, handling.lane());
        let known =
            node.until_applied(|progress| progress.members.roster.get_node(&node.id()).is_some()).await;
        self.serial = self.serial.max(known.sessions[lane].as_ref().map_or(0, |session| session.serial));
        loop {
            self.serial += 1;
            let batch = Batch {
                node: node.id(),
                run: node.run,
                serial: self.serial,
                handling,
                commands: commands.clone(),
                nonce: 0,
                elapsed_ms: 0,
                cold_from: None,
            };
            let taken = |progress: &Progress| {
                progress.sessions[lane].as_ref().is_some_and(|s| s.serial >= self.serial)
            };
            let progress = tokio::select! {
                progress = node.until_applied(taken) => progress,
                never = propose(node, batch) => match never {},
            };
            let session = progress.sessions[lane].clone().expect("it was waited for");
            if session.run == node.run {
                return session;
            }
            // An earlier run had used the number, so this batch was dropped.
            self.serial = session.serial;
        }
    }
}

/// Proposes `batch` to every leader in turn: a recovery may take back even what was committed.
async fn propose(node: &Arc<Node>, mut batch: Batch) -> std::convert::Infallible {
    let mut leaders = node.leader.subscribe();
    loop {
        leaders.wait_for(Option::is_some).await.ok();
        batch.cold_from = node.link.peers.lock().cold_from;
        node.ask_leader(&Request::Propose(batch.clone())).await;
        leaders.changed().await.ok();
    }
}

impl Node {
    pub async fn until_applied(&self, test: impl FnMut(&Progress) -> bool) -> Progress {
        let progress = self.machine.progress.clone().wait_for(test).await.map(|progress| progress.clone());
        match progress {
            Ok(progress) => progress,
            // The machine is closed, so the node has stopped, and callers learn of that instead.
            Err(_) => std::future::pending().await,
        }
    }
}
