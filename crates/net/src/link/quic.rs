//! Links over QUIC, on the UDP port with the same number as the node's TCP port.
//!
//! QUIC gives each lane a stream, so that a lost packet holds up one lane only, and lets us choose how
//! fast to send, which the kernel's TCP does not.
//!
//! Packets are small until a probe has shown that large ones pass, on this link or on the last to that host. If large
//! ones stop passing, quinn goes back to small ones. Where it fails to notice, the link [stalls](super::stall), and
//! the next begins small.

use std::collections::HashSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_model::{SiteId, codec};
use hawser_trust::{Identity, Peer};
use parking_lot::Mutex;
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::rustls::pki_types::CertificateDer;
use quinn::{
    AckFrequencyConfig, Connection, ConnectionError, Endpoint, Incoming, MtuDiscoveryConfig, TransportConfig,
    VarInt,
};
use quinn_proto::{RandomConnectionIdGenerator, TransportErrorCode};
use socket2::SockRef;

use super::LANES;
use super::carry::Wire;
use super::governor::{Governor, Timing};
use super::reorder::InOrder;
use super::stall::{Flow, StallWatch, Totals, Traffic};
use crate::greeting::{self, Purpose, Refusal};
use crate::violation;

/// The least that QUIC allows. A path that is narrower still is left to TCP.
const SMALL_DATAGRAM_BYTES: u16 = 1200;
/// Passes through most tunnels. Searching above or between the two would gain 0.4%, and cost kilobytes on each new link.
const LARGE_DATAGRAM_BYTES: u16 = 1350;
/// How often a narrow path is probed again. It takes three large packets.
const PROBE_EVERY: Duration = Duration::from_secs(3600);
const REMEMBERED_HOSTS: usize = 1024;
/// The code with which a stalled link is closed. The other end may have seen nothing wrong, and be the one that dials.
const STALLED: VarInt = VarInt::from_u32(1);
/// A receiver acknowledges after this many packets, or this long.
pub(super) const ACK_EVERY_PACKETS: u32 = 10;
pub(super) const ACK_EVERY: Duration = Duration::from_millis(50);
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// Bytes that may be sent and not yet read. Each lane has its own, smaller bound above this.
const STREAM_WINDOW_BYTES: u32 = 16 << 20;

/// The node's UDP socket.
pub(crate) struct Port {
    endpoint: Endpoint,
    client: Arc<QuicClientConfig>,
    server: quinn::ServerConfig,
    wide: WidePaths,
}

/// The hosts to which the last link carried large packets until its end.
type WidePaths = Arc<Mutex<HashSet<IpAddr>>>;

/// One connection, as the rest of a link needs to know it. Dropping it closes the connection.
pub(super) struct Path {
    connection: Connection,
    pub(super) governor: Governor,
    stall: Mutex<StallWatch>,
    wide: WidePaths,
}

impl Port {
    pub(crate) fn bind(address: SocketAddr, identity: &Identity) -> io::Result<Self> {
        let socket = crate::low_ports::udp(address)?;
        SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        let client = QuicClientConfig::try_from(identity.client.clone()).map_err(io::Error::other)?;
        let server = QuicServerConfig::try_from(identity.server.clone()).map_err(io::Error::other)?;
        let mut server = quinn::ServerConfig::with_crypto(Arc::new(server));
        server.max_incoming(256).incoming_buffer_size_total(1 << 20);
        let mut config = quinn::EndpointConfig::default();
        config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(4)));
        let runtime = crate::bulk::runtime();
        let _entered = runtime.enter();
        let endpoint = Endpoint::new(config, Some(server.clone()), socket, Arc::new(quinn::TokioRuntime))?;
        Ok(Self { endpoint, client: client.into(), server, wide: WidePaths::default() })
    }

    /// What is remembered serves once, so that a handshake which fails by it is not repeated.
    fn first_datagram_bytes(&self, to: SocketAddr) -> u16 {
        if self.wide.lock().remove(&to.ip().to_canonical()) {
            LARGE_DATAGRAM_BYTES
        } else {
            SMALL_DATAGRAM_BYTES
        }
    }

    fn path(&self, connection: Connection, governor: Governor) -> Path {
        Path { connection, governor, stall: StallWatch::new(Instant::now()).into(), wide: self.wide.clone() }
    }

    pub(crate) async fn next(&self) -> Option<Incoming> {
        self.endpoint.accept().await
    }

    pub(crate) fn close(&self) {
        self.endpoint.close(0u8.into(), b"");
    }

    /// Shakes hands with a node of `site`. A node that is not the gateway gives a [`Refusal`].
    pub(super) async fn connect(
        &self,
        to: SocketAddr,
        site: SiteId,
        round_trip: Duration,
    ) -> io::Result<Path> {
        let (transport, governor) = transport(round_trip, self.first_datagram_bytes(to));
        let mut config = quinn::ClientConfig::new(self.client.clone());
        config.transport_config(transport);
        let name = hawser_trust::server_name(site);
        match self.endpoint.connect_with(config, to, &name.to_str()).map_err(io::Error::other)?.await {
            Ok(connection) => Ok(self.path(connection, governor)),
            Err(ConnectionError::ConnectionClosed(close))
                if close.error_code == TransportErrorCode::CONNECTION_REFUSED =>
            {
                Err(io::Error::other(Refusal::NotGateway))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Finds out which site has dialled, and takes its lanes.
    pub(crate) async fn accept(&self, incoming: Incoming) -> io::Result<(SiteId, Wire)> {
        let datagram_bytes = self.first_datagram_bytes(incoming.remote_address());
        let (transport, governor) = transport(Duration::from_millis(600), datagram_bytes);
        let mut config = self.server.clone();
        config.transport_config(transport);
        let path = self.path(incoming.accept_with(config.into())?.await?, governor);
        let peer = path.peer().ok_or_else(|| violation("it showed no certificate"))?;
        let mut streams = Vec::new();
        for _ in 0..LANES {
            streams.push(in_order(path.connection.accept_bi().await?));
        }
        match greeting::purpose(&mut streams[LANES - 1].1).await? {
            Purpose::Link => Ok((peer.site, path.wire(streams))),
            purpose => Err(violation(format!("it asked for {purpose:?} over QUIC"))),
        }
    }
}

impl Path {
    /// Opens the lanes, and makes the other end take this link.
    pub(super) async fn open(self) -> io::Result<Wire> {
        let mut streams = Vec::new();
        for _ in 0..LANES {
            streams.push(in_order(self.connection.open_bi().await?));
        }
        // The other end learns of a stream when it, or a later one, is first written to.
        greeting::greet(&mut streams[LANES - 1].0, Purpose::Link).await?;
        Ok(self.wire(streams))
    }

    fn peer(&self) -> Option<Peer> {
        Peer::named_by(self.connection.peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?.first()?)
    }

    fn wire(self, streams: Vec<(quinn::SendStream, InOrder)>) -> Wire {
        let (peer, round_trip) = (self.peer(), self.round_trip());
        let mut wire = Wire { readers: Vec::new(), writers: Vec::new(), peer, round_trip, path: Some(self) };
        for (lane, (writer, reader)) in (0..).zip(streams) {
            let _ = writer.set_priority(-lane);
            wire.writers.push(Box::new(writer));
            wire.readers.push(Box::new(reader));
        }
        wire
    }

    pub(super) fn round_trip(&self) -> Duration {
        self.connection.rtt()
    }

    pub(super) fn flow(&self, now: Instant) -> Flow {
        let is_stalled_there = match self.connection.close_reason() {
            Some(ConnectionError::ApplicationClosed(close)) => close.error_code == STALLED,
            _ => false,
        };
        if is_stalled_there || self.governor.is_swamped() {
            return Flow::Stalled;
        }
        let quinn::ConnectionStats { path, udp_tx, udp_rx, .. } = self.connection.stats();
        let sent = Traffic { bytes: udp_tx.bytes, packets: path.sent_packets };
        let lost = Traffic { bytes: path.lost_bytes, packets: path.lost_packets };
        let unacknowledged_since = self.governor.unacknowledged_since();
        self.stall.lock().judge(
            now,
            path.rtt,
            Totals {
                sent,
                lost,
                received_bytes: udp_rx.bytes,
                shortest_round_trip: path.min_rtt,
                unacknowledged_since,
            },
        )
    }

    /// The IP bytes that have been sent and received.
    pub(super) fn carried(&self) -> (u64, u64) {
        let header_bytes =
            if self.connection.remote_address().ip().to_canonical().is_ipv4() { 28 } else { 48 };
        let quinn::ConnectionStats { udp_tx, udp_rx, .. } = self.connection.stats();
        [udp_tx, udp_rx].map(|udp| udp.bytes + header_bytes * udp.datagrams).into()
    }

    /// Grows whenever the other end shows that it is there.
    pub(super) fn signs_of_life(&self) -> u64 {
        let frames = self.connection.stats().frame_rx;
        frames.acks + frames.stream
    }

    /// Says that `bytes` are about to be written, and now and then asks when they arrive.
    pub(super) fn writing(&self, bytes: usize) {
        if let Some(question) = self.governor.writing(bytes) {
            self.tell(&question);
        }
    }

    /// Answers the other end's questions about timing, and passes on its answers to ours.
    pub(super) async fn keep_time(&self) -> io::Result<()> {
        loop {
            let timing = codec::decode(&self.connection.read_datagram().await?).map_err(violation)?;
            if let Some(answer) = self.governor.handle_timing(timing) {
                self.tell(&answer);
            }
        }
    }

    /// A datagram goes in the very next packet, and is never sent again.
    fn tell(&self, timing: &Timing) {
        let _ = self.connection.send_datagram(codec::encode(timing).into());
    }
}

impl Drop for Path {
    fn drop(&mut self) {
        let is_stalled = self.flow(Instant::now()) == Flow::Stalled;
        let is_wide = self.connection.stats().path.current_mtu == LARGE_DATAGRAM_BYTES;
        let host = self.connection.remote_address().ip().to_canonical();
        self.connection.close(if is_stalled { STALLED } else { 0u8.into() }, b"");
        let mut wide = self.wide.lock();
        if is_stalled {
            wide.remove(&host);
        } else if is_wide && wide.len() < REMEMBERED_HOSTS {
            wide.insert(host);
        }
    }
}

fn in_order((writer, reader): (quinn::SendStream, quinn::RecvStream)) -> (quinn::SendStream, InOrder) {
    (writer, InOrder::new(reader))
}

fn transport(round_trip: Duration, datagram_bytes: u16) -> (Arc<TransportConfig>, Governor) {
    let governor = Governor::new(datagram_bytes);
    let mut search = MtuDiscoveryConfig::default();
    search
        .upper_bound(LARGE_DATAGRAM_BYTES)
        .minimum_change(LARGE_DATAGRAM_BYTES - SMALL_DATAGRAM_BYTES)
        .interval(PROBE_EVERY);
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold((ACK_EVERY_PACKETS - 1).into()).max_ack_delay(Some(ACK_EVERY));
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(Arc::new(governor.clone()))
        .ack_frequency_config(Some(acks))
        // A lost handshake packet is sent again after three times this.
        .initial_rtt(round_trip / 2 + Duration::from_millis(20))
        .initial_mtu(datagram_bytes)
        .mtu_discovery_config(Some(search))
        .max_concurrent_bidi_streams((LANES as u32).into())
        .max_concurrent_uni_streams(0u8.into())
        .datagram_receive_buffer_size(Some(4096))
        .datagram_send_buffer_size(4096)
        .stream_receive_window(STREAM_WINDOW_BYTES.into())
        .receive_window((2 * STREAM_WINDOW_BYTES).into())
        .send_window(u64::from(2 * STREAM_WINDOW_BYTES))
        .max_idle_timeout(Some(VarInt::from_u32(90_000).into()));
    (config.into(), governor)
}
