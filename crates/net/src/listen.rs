//! The port: finds out who has connected and what for, and hands the connection on.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_trust::Peer;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

use crate::greeting::{self, Purpose, Refusal};
use crate::link::{Port, Wire, answer_knock};
use crate::{Delivery, Shared, Stream, Unproven, join, relay, serve, socket, violation, within};

/// Beyond this many [`Unproven`], a QUIC client must first show that it is at the address which it claims.
/// That costs it a round trip, and us no memory, so packets with forged addresses push nobody out.
const RETRY_FROM_UNPROVEN: usize = 64;
/// Long enough for a joining site's admission to be made durable over a slow link.
const GREETING_LIMIT: Duration = Duration::from_secs(60);

enum Arrival {
    Tcp(TcpStream),
    Quic(Arc<Port>, Box<quinn::Incoming>),
}

pub(crate) async fn accept_all(shared: Arc<Shared>, listener: TcpListener) {
    let mut unproven = Unproven::default();
    loop {
        let (arrival, from) = match next_arrival(&shared, &listener).await {
            Ok((Arrival::Quic(_, incoming), _))
                if !incoming.remote_address_validated() && unproven.count() >= RETRY_FROM_UNPROVEN =>
            {
                let _ = incoming.retry();
                continue;
            }
            Ok(arrival) => arrival,
            Err(error) => {
                tracing::warn!(%error, "cannot accept connections");
                tokio::time::sleep(Duration::from_secs(1)).await;
                continue;
            }
        };
        let shared = shared.clone();
        let runtime = match arrival {
            Arrival::Tcp(_) => shared.runtime.clone(),
            Arrival::Quic(..) => crate::bulk::runtime(),
        };
        let task = runtime.spawn(shared.stopped.clone().run_until_cancelled_owned(async move {
            let admitted = match arrival {
                Arrival::Tcp(tcp) => within(GREETING_LIMIT, admit(&shared, tcp)).await,
                Arrival::Quic(port, incoming) => {
                    within(GREETING_LIMIT, admit_link(&shared, port, *incoming)).await
                }
            };
            match admitted {
                Ok(()) => {}
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    tracing::warn!(%from, %error, "refused a connection");
                }
                Err(error) => tracing::debug!(%from, %error, "a connection ended before it was admitted"),
            }
        }));
        unproven.add(from.ip(), task.abort_handle());
    }
}

async fn next_arrival(shared: &Shared, listener: &TcpListener) -> io::Result<(Arrival, SocketAddr)> {
    let quic = async {
        let port = shared.udp.get()?.clone();
        let incoming = port.next().await?;
        let from = incoming.remote_address();
        Some((Arrival::Quic(port, incoming.into()), from))
    };
    tokio::select! {
        tcp = listener.accept() => tcp.map(|(tcp, from)| (Arrival::Tcp(tcp), from)),
        Some(arrival) = quic => Ok(arrival),
    }
}

async fn admit_link(shared: &Shared, port: Arc<Port>, incoming: quinn::Incoming) -> io::Result<()> {
    let Some(keeper) = shared.gateway() else {
        incoming.refuse();
        return Ok(());
    };
    match port.accept(incoming).await? {
        (site, _) if site == shared.identity.me.site => Err(violation("a site does not link to itself")),
        (site, wire) => keeper.adopt(site, site, wire),
    }
}

async fn admit(shared: &Arc<Shared>, tcp: TcpStream) -> io::Result<()> {
    tcp.set_nodelay(true)?;
    let Some(tcp) = answer_knock(tcp, || shared.gateway()).await? else { return Ok(()) };
    let (began, host) = (Instant::now(), tcp.peer_addr()?.ip());
    let acceptor = TlsAcceptor::from(shared.identity.server.clone());
    let mut stream = Stream::from(acceptor.accept(tcp).await.map_err(greeting::explain)?);
    let round_trip = began.elapsed();
    let (me, peer) = (shared.identity.me, Peer::of(stream.get_ref().1));
    let is_neighbour = |peer: Peer| (peer.site, peer.generation) == (me.site, me.generation);
    let refusal = match (greeting::purpose(&mut stream).await?, peer) {
        (Purpose::Calls { node, service, from, release, .. }, Some(peer)) if is_neighbour(peer) => {
            shared.names.note_caller(&from, host);
            let agreed = release.and_then(|theirs| shared.meet(peer.node, theirs));
            let verdict = if agreed.is_none() {
                // It calls again at once.
                static SAID: std::sync::Once = std::sync::Once::new();
                SAID.call_once(|| tracing::error!(node = from, error = %Refusal::OtherRelease, "refused a node of this site"));
                Err(Refusal::OtherRelease)
            } else if node != me.node {
                shared.strays.lock().insert(peer.node, (from, Instant::now()));
                Err(Refusal::OtherNode)
            } else if shared.handlers.lock().contains_key(&service) {
                Ok(())
            } else {
                Err(Refusal::Starting)
            };
            greeting::answer(&mut stream, verdict).await?;
            if release.is_some() {
                greeting::name_release(&mut stream, shared.release()).await?;
            }
            return verdict.map_or(Ok(()), |()| serve::take_on(shared, stream, peer.node, service));
        }
        (Purpose::Relay { to }, Some(peer)) if is_neighbour(peer) => {
            return relay::answer(shared, stream, to).await;
        }
        (Purpose::Link, Some(peer)) if peer.site != me.site => match shared.gateway() {
            Some(keeper) => {
                socket::tune_for_link(stream.get_ref().0)?;
                greeting::answer(&mut stream, Ok(())).await?;
                return keeper.adopt(peer.site, peer.site, Wire::over_tcp(stream, round_trip));
            }
            None => Refusal::NotGateway,
        },
        (Purpose::Delivery, Some(peer)) => {
            let receiver = shared.receiver.lock().clone();
            match receiver {
                Some(receiver) => {
                    greeting::answer(&mut stream, Ok(())).await?;
                    shared.spawn(receiver(peer, Delivery::to_take_in(stream)));
                    return Ok(());
                }
                None => Refusal::Starting,
            }
        }
        (Purpose::Hail, Some(peer)) if peer.site != me.site => {
            shared.visits.note(peer);
            let retired = shared.retired.lock().get(&peer.site).copied().map(Refusal::Retired);
            return greeting::answer(&mut stream, retired.map_or(Ok(()), Err)).await;
        }
        (Purpose::Join, _) => {
            let doorman = shared.doorman.lock().clone();
            match doorman {
                Some(doorman) => return join::answer(doorman, stream).await,
                None => Refusal::Starting,
            }
        }
        (purpose, _) => {
            greeting::answer(&mut stream, Err(Refusal::NotAllowed)).await?;
            return Err(violation(format!("it asked for {purpose:?} without the right certificate")));
        }
    };
    greeting::answer(&mut stream, Err(refusal)).await
}
