//! Answers other nodes. `None` stands for "not now, or not here".

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::FutureExt;
use hawser_model::Founding;
use openraft::raft::{AppendError, VoteRequest};
use openraft::{LogIdOptionExt, ReadPolicy, Snapshot};

use crate::admission::{Report, Standing};
use crate::machine::Index;
use crate::node::Node;
use crate::snapshot::Spool;
use crate::types::Types;
use crate::wire::{Probe, Request, Response, SnapshotPart};

/// A candidate must show this node's ticket to get its vote, and the ticket changes whenever a node
/// that has restarted first asks for a report.
///
/// That node may have voted and forgotten it. Either the report tells it of the campaign, or the
/// campaign can no longer get this node's vote.
pub(crate) struct Ticket {
    number: u64,
    runs: BTreeMap<u64, u64>,
}

impl Ticket {
    pub fn new() -> Self {
        Self { number: rand::random(), runs: BTreeMap::new() }
    }
}

impl Node {
    pub async fn handle(self: &Arc<Self>, from: u64, request: Request) -> Option<Response> {
        if let Request::Probe(probe) = request {
            return self.answer_probe(from, probe).await;
        } else if self.link.peers.lock().is_rival(from) && !matches!(request, Request::Recover(_)) {
            return None;
        } else if self.machine.members().removed.contains(&from) {
            return Some(Response::Removed);
        }

        match request {
            Request::Append { run, .. } | Request::Snapshot { run, .. }
                if !self.link.peers.lock().is_kin(from, run) =>
            {
                None
            }
            // Otherwise each of the leader's retries would wait here, for as long as the disk is full.
            Request::Append { request, .. }
                if !request.entries.is_empty() && self.store.writer().is_stalled() =>
            {
                None
            }
            Request::Append { request, .. } => {
                Some(match self.raft()?.append_entries(request).await.ok()? {
                    Ok(last) => Response::Appended(last),
                    Err(AppendError::Conflict { log_id, .. }) => Response::Conflict(log_id),
                    Err(AppendError::HigherVote(vote)) => Response::Follows(vote),
                })
            }
            Request::PreVote(request) => self.vote(request, None).await,
            // On its own task, so that a caller who hangs up cannot release the ticket early.
            Request::Vote { request, ticket } => {
                let node = self.clone();
                tokio::spawn(async move { node.vote(request, Some(ticket)).await }).await.ok()?
            }
            Request::Transfer(request) => {
                // This makes its target campaign, which only a trusted node may.
                let raft = self.raft().filter(|_| self.standing() == Standing::Trusted)?;
                raft.handle_transfer_leader(request).await.ok().map(Response::Transferred)
            }
            Request::Snapshot { transfer, part, .. } => {
                tokio::spawn(self.clone().receive_snapshot(transfer, part)).await.ok()?
            }
            Request::Borrow { transfer, offset, covers } => {
                tokio::spawn(self.clone().lend(from, transfer, offset, covers)).await.ok()?
            }
            Request::Recover(plan) => Some(match self.carry_on(plan).await {
                Ok(()) => Response::Done,
                Err(error) => Response::NotRecovered(error),
            }),
            request => self.lead(from, request).await,
        }
    }

    /// Answers what only the leader can.
    pub async fn lead(self: &Arc<Self>, from: u64, request: Request) -> Option<Response> {
        let raft = self.raft()?;
        match request {
            Request::Propose(proposal) if proposal.tag.node == from => {
                let (done, logged) = tokio::sync::oneshot::channel();
                self.proposals.try_send((proposal, done)).ok()?;
                self.link.wait_for_disks(self.id(), logged).await?.ok().map(|()| Response::Done)
            }
            // A majority confirms the leadership anew. No lease is involved, so no clock or pause matters.
            Request::ReadIndex => {
                // Unboxed, it nests its callers' futures deeper than the compiler allows.
                let (read, _) = raft.get_read_log_id(ReadPolicy::ReadIndex).boxed().await.ok()?;
                Some(Response::ReadIndex(Index(read.index())))
            }
            Request::Change(change) => tokio::spawn(self.clone().change(raft, from, change)).await.ok()?,
            _ => None,
        }
    }

    async fn answer_probe(&self, from: u64, probe: Probe) -> Option<Response> {
        let progress = self.machine.progress.borrow().clone();
        let (ours, theirs) = (progress.founding().number(), probe.founding.map(Founding::number));
        // The site has been founded again without this node. Which of the two counts is for the fleet to say.
        if progress.applied.is_some() && theirs > Some(ours) && !probe.knows_you {
            return None;
        }
        if progress.fences(from, &probe) {
            let listed = || Some(progress.members.roster.get_node(&from)?.addr.clone());
            return Some(Response::Fenced(self.link.peers.lock().address(from).or_else(listed)));
        }
        // A recovery removes all but the survivors, also those that it had never heard of.
        let was_left_out = theirs.is_some_and(|theirs| theirs < ours)
            && *self.ready.borrow()
            && self.roster().get_node(&from).is_none();
        let removed = was_left_out || progress.members.removed.contains(&from);
        if !removed {
            self.link.peers.lock().introduce(from, probe.address);
        }
        if self.ticket.read().await.runs.get(&from) != Some(&probe.run) {
            let mut ticket = self.ticket.write().await;
            ticket.number = rand::random();
            ticket.runs.insert(from, probe.run);
        }
        let ticket = self.ticket.read().await.number;
        // From one moment, or each might find the other further on, and neither compare.
        let contradicts = progress.contradicts(probe.point);
        let report = Box::new(Report { point: progress.point(), ..self.report() });
        Some(Response::Report { report, ticket, contradicts, removed })
    }

    /// Without a ticket it is a pre-vote, which binds nobody.
    async fn vote(&self, request: VoteRequest<Types>, shown: Option<u64>) -> Option<Response> {
        let raft = self.raft().filter(|_| self.standing().may_vote_for(request.last_log_id))?;
        let ticket = self.ticket.read().await;
        let response = match shown {
            None => raft.pre_vote(request).await.ok()?,
            Some(shown) if shown == ticket.number => raft.vote(request).await.ok()?,
            Some(_) => return None,
        };
        Some(Response::Voted { response, ticket: ticket.number, cold_from: self.link.peers.lock().cold_from })
    }

    /// Comes before a snapshot is installed. This node may have been one of those entries' majority, and that has only rows.
    pub async fn recall_unapplied(&self) -> std::io::Result<()> {
        let next = self.machine.progress.borrow().applied.next_index();
        let unapplied = self.store.log().logged(next..);
        self.machine.recall(unapplied).await
    }

    async fn receive_snapshot(self: Arc<Self>, id: u64, part: SnapshotPart) -> Option<Response> {
        let raft = self.raft()?;
        let mut spool = self.spool.clone().lock_owned().await;
        match part {
            SnapshotPart::Chunk { offset, bytes } => {
                let dir = self.config.dir.clone();
                let added = tokio::task::spawn_blocking(move || spool.add(&dir, id, offset, &bytes));
                let added = added.await.ok()?.inspect_err(|error| {
                    tracing::warn!("cannot spool a snapshot: {error}");
                    self.write_failed.notify_waiters();
                });
                added.ok()?.then_some(Response::Done)
            }
            SnapshotPart::Install { bytes, vote, meta } => {
                if let Some(snapshot) = spool.take(id, bytes) {
                    self.recall_unapplied().await.ok()?;
                    let response =
                        raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await.ok()?;
                    *spool = Spool::Installed { transfer: id, follows: response.vote };
                }
                match *spool {
                    Spool::Installed { transfer, follows } if transfer == id => {
                        Some(Response::Follows(follows))
                    }
                    _ => None,
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;
