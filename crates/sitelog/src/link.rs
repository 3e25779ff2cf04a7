//! Calls to other nodes, and openraft's network on top of them.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_model::{Level, NodeId, codec};
use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse};
use openraft::raft::{TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse};
use openraft::{BasicNode, RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::fitness::SYNCS_PER_STEP;
use crate::group::Member;
use crate::machine::Pieces;
use crate::peers::Peers;
use crate::snapshot;
use crate::types::{Types, Vote};
use crate::wire::{Request, Response};

/// For a request that needs no disk. A lost heartbeat must be given up on before anyone campaigns.
pub(crate) const QUICK: Duration = Duration::from_millis(500);
/// For a request that may wait for a disk, besides the time that the disk is known to take.
pub(crate) const SLOW: Duration = Duration::from_secs(2);

/// The reply to a call. The log drops it to cancel the call.
pub type Reply = Pin<Box<dyn Future<Output = io::Result<Bytes>> + Send>>;

/// Carries a request to [`SiteLog::handle`](crate::SiteLog::handle) on another node of the site.
///
/// It may lose, delay, repeat and reorder requests. It must run calls side by side, and deliver
/// only to the node with the right id.
pub trait Transport: Send + Sync + 'static {
    /// Sends `request`, without retries.
    fn call(&self, to: &Member, request: Bytes) -> Reply;

    /// The nodes of the site that have lately tried to call another node at this one's address.
    fn strays(&self) -> Vec<Member> {
        Vec::new()
    }

    /// Whether a node is known to read the messages of a level.
    fn knows(&self, _: NodeId, _: Level) -> bool {
        true
    }
}

pub(crate) struct Link {
    pub transport: Box<dyn Transport>,
    /// Random, and new at each start.
    pub run: u64,
    pub peers: Mutex<Peers>,
    /// Set on a leader that no majority answers. Its requests may still be arriving, and would keep
    /// the others from electing a leader that can hear them.
    pub deaf: AtomicBool,
}

impl Link {
    pub fn new(transport: Box<dyn Transport>, run: u64) -> Self {
        Self { transport, run, peers: Mutex::default(), deaf: false.into() }
    }

    /// Every failure is the same to the caller, who tries again later.
    pub async fn call(&self, to: &Member, request: &Request, patience: Duration) -> Option<Response> {
        timeout(patience, self.exchange(to, request)).await.ok()?
    }

    /// Like [`Self::call`], for a request that may need a sync.
    pub async fn call_slow(&self, to: &Member, request: &Request) -> Option<Response> {
        self.wait_for_disks(to.id.0, self.exchange(to, request)).await?
    }

    /// Waits for `work`, for as long as the disks of `node` or of a majority can account for. To ask again
    /// sooner would only take more syncs, and be too late in its turn.
    pub async fn wait_for_disks<T>(&self, node: u64, work: impl Future<Output = T>) -> Option<T> {
        let (began, mut work) = (Instant::now(), pin!(work));
        let mut patience = SLOW;
        loop {
            if let Ok(outcome) = timeout(patience, &mut work).await {
                return Some(outcome);
            }
            let peers = self.peers.lock();
            let delay = peers.report(node).map_or(Duration::ZERO, |report| report.delay).max(peers.pace);
            patience = (SLOW + SYNCS_PER_STEP * delay).checked_sub(began.elapsed())?.min(QUICK);
        }
    }

    async fn exchange(&self, to: &Member, request: &Request) -> Option<Response> {
        let address = self.peers.lock().address(to.id.0).unwrap_or_else(|| to.address.clone());
        let call = self.transport.call(&Member { id: to.id, address }, codec::encode(request).into());
        let reply = call.await.ok()?;
        let response = codec::decode(&reply)
            .inspect_err(|error| tracing::warn!("cannot read a reply from node {}: {error}", to.id))
            .ok()?;
        self.peers.lock().note_answer(to.id.0);
        Some(response)
    }
}

pub(crate) struct Network(pub Arc<Link>);

impl RaftNetworkFactory<Types> for Network {
    type Network = Client;

    async fn new_client(&mut self, target: u64, node: &BasicNode) -> Client {
        Client { link: self.0.clone(), to: Member { id: NodeId(target), address: node.addr.clone() } }
    }
}

pub(crate) struct Client {
    link: Arc<Link>,
    to: Member,
}

fn unreachable() -> Unreachable<Types> {
    Unreachable::from_string("no answer, or not ready")
}

impl Client {
    async fn canvass(&self, request: Request) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let Some(Response::Voted { response, ticket, cold_from }) =
            self.link.call_slow(&self.to, &request).await
        else {
            return Err(unreachable().into());
        };
        let mut peers = self.link.peers.lock();
        peers.note_ticket(self.to.id.0, ticket);
        peers.note_cold(cold_from);
        Ok(response)
    }
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = Pieces;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        if self.link.deaf.load(Ordering::Relaxed) {
            return Err(unreachable().into());
        }
        let is_heartbeat = request.entries.is_empty();
        let request = Request::Append { run: self.link.run, request };
        let response = match is_heartbeat {
            true => self.link.call(&self.to, &request, QUICK).await,
            false => self.link.call_slow(&self.to, &request).await,
        };
        match response {
            Some(Response::Appended(last)) => Ok(Ok(last)),
            Some(Response::Conflict(log_id)) => Ok(Err(AppendError::Conflict { log_id, hint: None })),
            Some(Response::Follows(vote)) => Ok(Err(AppendError::HigherVote(vote))),
            _ => Err(unreachable().into()),
        }
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.canvass(Request::PreVote(request)).await
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let ticket = self.link.peers.lock().ticket(request.vote, self.to.id.0).ok_or_else(unreachable)?;
        self.canvass(Request::Vote { request, ticket }).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.link.call(&self.to, &Request::Transfer(request), SLOW).await {
            Some(Response::Transferred(response)) => Ok(response),
            _ => Err(unreachable().into()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Pieces>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            closed = cancel => Err(closed.into()),
            follows = snapshot::send(&self.link, &self.to, vote, snapshot) => {
                Ok(SnapshotResponse::new(follows.ok_or_else(unreachable)?))
            }
        }
    }
}
