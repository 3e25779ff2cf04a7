//! Gets this node's commands into the log, in order and once each.
//!
//! One batch is in flight at a time, and the next gathers meanwhile. It is sent again and again
//! until this node has applied it; the applier drops the copies.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};

use crate::applier::{Progress, Session};
use crate::link::SLOW;
use crate::machine::Index;
use crate::node::Node;
use crate::types::{Batch, command_bytes};
use crate::wire::Request;

/// A batch takes no more commands once it is this large.
const BATCH_BYTES: usize = 512 << 10;

/// Callers beyond this many wait their turn.
pub(crate) const QUEUE_COMMANDS: usize = 1024;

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
    pub done: oneshot::Sender<Applied>,
}

pub(crate) async fn run(node: Arc<Node>, mut queue: mpsc::Receiver<Submission>) {
    let mut submitter = Submitter { node: node.clone(), serial: 0 };
    let mut ready = node.ready.subscribe();
    loop {
        if !*ready.borrow_and_update() {
            // Once this is applied, so is all that came before, and nothing of an earlier run can be.
            submitter.submit(Vec::new()).await;
            node.was_ready.store(true, Ordering::Release);
            node.ready.send_replace(true);
        }
        let first = tokio::select! {
            first = queue.recv() => first,
            _ = ready.wait_for(|ready| !ready) => continue,
        };
        let Some(first) = first else { return };
        let (mut commands, mut callers, mut bytes) = (Vec::new(), Vec::new(), 0);
        let waiting = std::iter::once(first).chain(std::iter::from_fn(|| queue.try_recv().ok()));
        for Submission { command, done } in waiting.filter(|submission| !submission.done.is_closed()) {
            bytes += command_bytes(&command);
            commands.push(command);
            callers.push(done);
            if bytes >= BATCH_BYTES {
                break;
            }
        }
        let session = submitter.submit(commands).await;
        for (caller, reply) in callers.into_iter().zip(&session.replies) {
            caller.send(Applied { index: session.index, reply: reply.clone() }).ok();
        }
    }
}

struct Submitter {
    node: Arc<Node>,
    serial: u64,
}

impl Submitter {
    async fn submit(&mut self, commands: Vec<Bytes>) -> Arc<Session> {
        let node = &self.node;
        let known =
            node.until_applied(|progress| progress.members.roster.get_node(&node.id()).is_some()).await;
        self.serial = self.serial.max(known.session.map_or(0, |session| session.serial));
        loop {
            self.serial += 1;
            let batch = Batch {
                node: node.id(),
                run: node.run,
                serial: self.serial,
                commands: commands.clone(),
                nonce: 0,
                cold_from: None,
            };
            let taken =
                |progress: &Progress| progress.session.as_ref().is_some_and(|s| s.serial >= self.serial);
            let progress = tokio::select! {
                progress = node.until_applied(taken) => progress,
                never = propose(node, batch) => match never {},
            };
            let session = progress.session.expect("it was waited for");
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
        node.ask_leader(&Request::Propose(batch.clone()), SLOW).await;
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
