//! Gets this node's commands into the log, in order and once each.
//!
//! There are two lanes, so that no caller waits out a round of background work. In each, a batch is sent to every leader in turn until
//! this node has applied it, and the leader [drops the copies](crate::state). The next gathers until the leader has executed that one, and
//! is executed while that is replicated.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures_util::future::{BoxFuture, OptionFuture, join_all};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use crate::applier::Progress;
use crate::machine::Index;
use crate::node::Node;
use crate::state::Session;
use crate::types::{Proposal, Tag, command_bytes};
use crate::wire::Request;

/// How many batches a lane may have in flight.
const WINDOW: usize = 2;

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

pub(crate) async fn run(node: Arc<Node>, queues: [mpsc::Receiver<Submission>; LANES]) {
    tokio::select! {
        // First, or a lane would take the later run for an earlier one, and number its batches again.
        biased;
        () = node.until_started_again() => node.yield_to_later_start(None),
        () = run_lanes(&node, queues) => {}
    }
}

async fn run_lanes(node: &Arc<Node>, [ordinary, background]: [mpsc::Receiver<Submission>; LANES]) {
    let mut lanes =
        [(Handling::Ordinary, ordinary), (Handling::Background, background)].map(|(handling, queue)| Lane {
            node: node.clone(),
            handling,
            queue,
            serial: 0,
            flights: VecDeque::new(),
        });
    while !lanes.iter().any(|lane| lane.queue.is_closed()) {
        // Once these are applied, so is all that came before, and nothing of an earlier run can be.
        join_all(lanes.iter_mut().map(Lane::open)).await;
        node.was_ready.store(true, Ordering::Release);
        node.ready.send_replace(true);
        join_all(lanes.iter_mut().map(|lane| lane.serve(true))).await;
    }
}

/// A batch that this node has not applied yet.
struct Flight {
    serial: u64,
    handling: Handling,
    commands: Vec<Bytes>,
    callers: Vec<oneshot::Sender<Applied>>,
}

struct Lane {
    node: Arc<Node>,
    /// That of a batch which must be synced.
    handling: Handling,
    queue: mpsc::Receiver<Submission>,
    /// The last that was given out.
    serial: u64,
    /// Oldest first.
    flights: VecDeque<Flight>,
}

impl Lane {
    /// Sees an empty batch through.
    async fn open(&mut self) {
        let (node, handling) = (&self.node, self.handling);
        let known =
            node.until_applied(|progress| progress.members.roster.get_node(&node.id()).is_some()).await;
        self.serial = 1 + self.serial.max(known.sessions[handling.lane()].as_ref().map_or(0, |it| it.serial));
        self.flights.push_back(Flight {
            serial: self.serial,
            handling,
            commands: Vec::new(),
            callers: Vec::new(),
        });
        self.serve(false).await;
    }

    /// Sees the batches in flight through. If it `takes_more`, it does so for as long as the node is ready.
    async fn serve(&mut self, mut takes_more: bool) {
        let (node, lane) = (self.node.clone(), self.handling.lane());
        let (mut ready, mut leaders) = (node.ready.subscribe(), node.leader.subscribe());
        // The last serial that the present leader has in its log, and the call that brings it the next.
        let (mut logged, mut proposing) = (0, None);
        while takes_more || !self.flights.is_empty() {
            if proposing.is_none() {
                proposing =
                    self.flights.iter().position(|it| it.serial > logged).map(|place| self.propose(place));
            }
            let (first, has_room) = (
                self.flights.front().map(|it| it.serial),
                proposing.is_none() && self.flights.len() < WINDOW,
            );
            let has_landed =
                |progress: &Progress| progress.sessions[lane].as_ref().map(|it| it.serial) >= first;
            tokio::select! {
                biased;
                _ = async { ready.wait_for(|ready| !ready).await.map(drop) }, if takes_more => takes_more = false,
                // A recovery may take back even what was committed.
                _ = leaders.changed() => (logged, proposing) = (0, None),
                progress = node.until_applied(has_landed), if first.is_some() => {
                    let session = progress.sessions[lane].as_ref().expect("it was waited for");
                    proposing.take_if(|(serial, _)| *serial <= session.serial || session.run != node.run);
                    self.land(session);
                }
                Some(()) = OptionFuture::from(proposing.as_mut().map(|(_, call)| call)) => {
                    (logged, _) = proposing.take().expect("it has just ended");
                }
                next = self.queue.recv(), if takes_more && has_room => match next {
                    Some(first) => self.gather(first),
                    None => takes_more = false,
                },
            }
        }
    }

    /// Makes a batch of what is waiting.
    fn gather(&mut self, first: Submission) {
        let (mut commands, mut callers, mut bytes, mut sync) = (Vec::new(), Vec::new(), 0, false);
        let waiting = std::iter::once(first).chain(std::iter::from_fn(|| self.queue.try_recv().ok()));
        for Submission { command, handling, done } in waiting.filter(|waiting| !waiting.done.is_closed()) {
            bytes += command_bytes(&command);
            sync |= handling != Handling::Unsynced;
            commands.push(command);
            callers.push(done);
            // Background work goes one command at a time, since others may have to wait for a whole batch.
            if bytes >= BATCH_BYTES || handling == Handling::Background {
                break;
            }
        }
        if !commands.is_empty() {
            self.serial += 1;
            let handling = if sync { self.handling } else { Handling::Unsynced };
            self.flights.push_back(Flight { serial: self.serial, handling, commands, callers });
        }
    }

    /// The serial of a batch in flight, and a call that ends once a leader has that in its log.
    fn propose(&self, place: usize) -> (u64, BoxFuture<'static, ()>) {
        let (node, &Flight { serial, handling, ref commands, .. }) =
            (self.node.clone(), &self.flights[place]);
        let tag = Tag { node: node.id(), run: node.run, serial, awaited: place as u8, handling };
        let cold_from = node.link.peers.lock().cold_from;
        let request = Request::Propose(Proposal { tag, commands: commands.clone(), cold_from });
        (serial, Box::pin(async move { drop(node.ask_leader(&request).await) }))
    }

    /// Answers the callers of the oldest batch, whose serial `session` has reached.
    fn land(&mut self, session: &Session) {
        let Some((index, replies)) = session.replies_to(self.node.run, self.flights[0].serial) else {
            // An earlier run had used the number, so that batch was dropped, and those behind it can never follow.
            self.serial = self.serial.max(session.serial);
            for flight in &mut self.flights {
                self.serial += 1;
                flight.serial = self.serial;
            }
            return;
        };
        for (caller, reply) in self.flights.pop_front().into_iter().flat_map(|it| it.callers).zip(replies) {
            caller.send(Applied { index, reply: reply.clone() }).ok();
        }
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
