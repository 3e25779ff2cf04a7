//! Calling another node of the same site. Requests and replies are frames, each after a call number.

use std::collections::HashMap;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_model::NodeId;
use hawser_trust::{Identity, Peer};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufWriter};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use crate::greeting::{self, Purpose};
use crate::socket::{Connected, Dial};
use crate::{Names, Net, Shared, Stream, bulk, frame, relay, socket, violation, within};

/// The longest request or reply.
pub const MAX_CALL_BYTES: usize = 64 << 20;

/// Requests that wait to be written to one connection. More make their senders wait.
const QUEUED_REQUESTS: usize = 64;
pub(crate) const CONNECT_LIMIT: Duration = Duration::from_secs(1);
pub(crate) const NEARBY: Dial = Dial::within(CONNECT_LIMIT);
pub(crate) const GREETING_LIMIT: Duration = Duration::from_secs(5);
/// Longer than any pause between a caller's attempts.
const STRAY_FOR: Duration = Duration::from_secs(5);

/// What a call is about. Each service has its own connection, so that bulk never delays a heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Service {
    /// Votes and log replication.
    Raft,
    /// Snapshots for a node that is far behind.
    Snapshot,
    /// Requests to store file bytes.
    Site,
    /// Requests for file bytes.
    Content,
    /// Questions for the node that holds the links to other sites.
    Gateway,
    /// A writer's questions to the nodes that read under a lease.
    Lease,
    /// Pieces of large files that are still being written.
    Pieces,
    /// Steps of `hawser verify`.
    Scrub,
    /// Questions about the files that are open on a node.
    Mount,
    /// Whether a step that has failed on the leader passes on another node.
    Poison,
    /// The digests of what a node has lately shown.
    Digests,
}

/// A node, and where it listens.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeAddr {
    /// A call reaches this node or none, even if another has taken its address.
    pub id: NodeId,
    /// `HOST:PORT`.
    pub address: String,
}

/// Why a call has no reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The request was certainly not delivered.
    #[error("the node cannot be reached: {0}")]
    Unreachable(String),
    /// The request may or may not have been carried out.
    #[error("the connection broke before the reply came")]
    Broken,
    /// Over [`MAX_CALL_BYTES`].
    #[error("the request is larger than {MAX_CALL_BYTES} bytes")]
    TooLarge,
}

/// The reply to a request that has been queued. Dropping it does not recall the request.
pub struct Reply(oneshot::Receiver<Result<Bytes, CallError>>);

impl Future for Reply {
    type Output = Result<Bytes, CallError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map(|reply| reply.unwrap_or(Err(CallError::Broken)))
    }
}

type ReplyTo = oneshot::Sender<Result<Bytes, CallError>>;
type Request = (Bytes, ReplyTo);
pub(crate) type Callers = Mutex<HashMap<(NodeAddr, Service), mpsc::Sender<Request>>>;
/// See [`Net::strays`]. Each with its address, and the time of its last attempt.
pub(crate) type Strays = Mutex<HashMap<NodeId, (String, Instant)>>;

impl Net {
    /// The nodes of this site that have lately called at this address, and asked for another node.
    /// Either they or this one are out of date.
    pub fn strays(&self) -> Vec<NodeAddr> {
        let mut strays = self.shared.strays.lock();
        strays.retain(|_, (_, at)| at.elapsed() < STRAY_FOR);
        strays.iter().map(|(&id, (address, _))| NodeAddr { id, address: address.clone() }).collect()
    }

    /// Sends `request` and waits for the reply. It does not retry, and it waits for as long as the other
    /// machine acknowledges packets, even if the process there is paused.
    pub async fn call(&self, to: &NodeAddr, service: Service, request: Bytes) -> Result<Bytes, CallError> {
        self.send(to, service, request).await?.await
    }

    /// Queues `request` behind those already sent to that service, so that calls can be pipelined.
    pub async fn send(&self, to: &NodeAddr, service: Service, request: Bytes) -> Result<Reply, CallError> {
        if request.len() > MAX_CALL_BYTES {
            return Err(CallError::TooLarge);
        }
        if service == Service::Pieces {
            bulk::note_moved(request.len());
        }
        let (reply_to, reply) = oneshot::channel();
        let queued = self.queue_for(to, service).send((request, reply_to)).await;
        queued.map(|()| Reply(reply)).map_err(|_| CallError::Unreachable("the connection closed".into()))
    }

    /// Which node of this site is at `address`.
    pub async fn identify(&self, address: &str) -> io::Result<NodeId> {
        identify(&self.shared.identity, &self.shared.names, address).await
    }

    fn queue_for(&self, to: &NodeAddr, service: Service) -> mpsc::Sender<Request> {
        let mut callers = self.shared.callers.lock();
        callers.retain(|_, queue| !queue.is_closed());
        let open = || {
            let (queue, requests) = mpsc::channel(QUEUED_REQUESTS);
            // Whoever happens to call first, people's calls will share the connection.
            let runtime = match service {
                Service::Pieces => bulk::runtime(),
                _ if bulk::is_current() => self.shared.runtime.clone(),
                _ => Handle::current(),
            };
            let _entered = runtime.enter();
            self.shared.spawn(connection(self.shared.clone(), to.clone(), service, requests));
            queue
        };
        callers.entry((to.clone(), service)).or_insert_with(open).clone()
    }
}

async fn connection(
    shared: Arc<Shared>,
    to: NodeAddr,
    service: Service,
    mut requests: mpsc::Receiver<Request>,
) {
    let error = match connect(&shared, &to, service).await {
        Ok((stream, Some(relay))) => {
            if service == Service::Raft {
                tracing::warn!("no path to the node at {}; going through {}", to.address, relay.address);
            }
            tokio::select! {
                error = exchange(stream, &mut requests) => error,
                error = relay::outlived(&shared, &relay, &to) => error,
            }
        }
        Ok((stream, None)) if service == Service::Raft => {
            shared.relays.lock().neighbours.insert(to.clone());
            let error = exchange(stream, &mut requests).await;
            shared.relays.lock().neighbours.remove(&to);
            error
        }
        Ok((stream, None)) => exchange(stream, &mut requests).await,
        Err(error) => error,
    };
    tracing::trace!(node = %to.id, address = to.address, ?service, %error, "no connection to a neighbour");
    requests.close();
    while let Some((_, reply_to)) = requests.recv().await {
        let _ = reply_to.send(Err(CallError::Unreachable(error.to_string())));
    }
}

/// Which node of the site of `me` is at `address`.
pub async fn identify(me: &Identity, names: &Names, address: &str) -> io::Result<NodeId> {
    let identify = |Connected { tcp, .. }| async {
        let stream = greeting::secure(me.client.clone(), me.me.site, tcp);
        let peer = Peer::of(within(GREETING_LIMIT, stream).await?.get_ref().1);
        peer.map(|peer| peer.node).ok_or_else(|| violation("its certificate names no node"))
    };
    names.reach(address, NEARBY, identify).await
}

/// Also returns the node that relays the connection, if it needs one.
async fn connect(shared: &Shared, to: &NodeAddr, service: Service) -> io::Result<(Stream, Option<NodeAddr>)> {
    let has_path = AtomicBool::new(false);
    let direct = |Connected { tcp, .. }| {
        has_path.store(true, Relaxed);
        introduce(shared, tcp, to, service)
    };
    match shared.names.reach(&to.address, NEARBY, direct).await {
        Err(error) if !has_path.load(Relaxed) => {
            let (tcp, relay) = relay::connect(shared, to.id).await.ok_or(error)?;
            Ok((introduce(shared, tcp, to, service).await?, Some(relay)))
        }
        outcome => Ok((outcome?, None)),
    }
}

async fn introduce(shared: &Shared, tcp: TcpStream, to: &NodeAddr, service: Service) -> io::Result<Stream> {
    let (identity, from) = (shared.identity.clone(), shared.advertised.lock().clone());
    socket::tune_for_site(&tcp)?;
    within(GREETING_LIMIT, async {
        let mut stream = greeting::secure(identity.client, identity.me.site, tcp).await?;
        if Peer::of(stream.get_ref().1).is_none_or(|peer| peer.generation != identity.me.generation) {
            return Err(violation("one of the two has yet to be given the site's new keys"));
        }
        let purpose =
            Purpose::Calls { node: to.id, service, from, protocol: 0, release: Some(shared.release()) };
        greeting::greet(&mut stream, purpose).await?;
        let (verdict, theirs) = greeting::welcome_and_release(&mut stream).await?;
        let answerer = Peer::of(stream.get_ref().1).map_or(to.id, |peer| peer.node);
        shared.meet(answerer, theirs);
        verdict.map(|()| stream).map_err(io::Error::other)
    })
    .await
}

/// Runs until the connection breaks, and returns why.
async fn exchange(stream: Stream, requests: &mut mpsc::Receiver<Request>) -> io::Error {
    let (mut reader, writer) = tokio::io::split(stream);
    // Bounded by the other node, which stops reading when it has too many calls in hand.
    let unanswered = Mutex::new(HashMap::<u64, ReplyTo>::new());
    let write = async {
        let mut writer = BufWriter::new(writer);
        for number in 0.. {
            let Some((request, reply_to)) = requests.recv().await else { break };
            unanswered.lock().insert(number, reply_to);
            writer.write_u64(number).await?;
            frame::write(&mut writer, &request).await?;
            if requests.is_empty() {
                writer.flush().await?;
            }
        }
        Err(io::ErrorKind::ConnectionAborted.into())
    };
    let read = async {
        loop {
            let number = reader.read_u64().await?;
            let reply = frame::read(&mut reader, MAX_CALL_BYTES).await?;
            let reply_to =
                unanswered.lock().remove(&number).ok_or_else(|| violation("a reply to nothing"))?;
            let _ = reply_to.send(Ok(reply));
        }
    };
    let Err(error): io::Result<std::convert::Infallible> = tokio::select! {
        ended = write => ended,
        ended = read => ended,
    };
    error
}
