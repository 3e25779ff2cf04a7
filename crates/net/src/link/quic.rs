//! Links over QUIC, on the UDP port with the same number as the node's TCP port.
//!
//! QUIC gives each lane a stream, so that a lost packet holds up one lane only, and lets us choose how
//! fast to send, which the kernel's TCP does not.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use hawser_model::{SiteId, codec};
use hawser_trust::{Identity, Peer};
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::rustls::pki_types::CertificateDer;
use quinn::{AckFrequencyConfig, Connection, ConnectionError, Endpoint, Incoming, TransportConfig};
use quinn_proto::{RandomConnectionIdGenerator, TransportErrorCode};
use socket2::SockRef;

use super::LANES;
use super::carry::Wire;
use super::governor::{Governor, Timing};
use crate::greeting::{self, Purpose, Refusal};
use crate::violation;

/// Passes through tunnels. Searching for more would gain 0.4%, and cost kilobytes on each new link.
const DATAGRAM_BYTES: u16 = 1350;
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
}

/// One connection, as the rest of a link needs to know it. Dropping it closes the connection.
pub(super) struct Path {
    connection: Connection,
    pub(super) governor: Governor,
}

impl Port {
    pub(crate) fn bind(address: SocketAddr, identity: &Identity) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        let client = QuicClientConfig::try_from(identity.client.clone()).map_err(io::Error::other)?;
        let server = QuicServerConfig::try_from(identity.server.clone()).map_err(io::Error::other)?;
        let mut server = quinn::ServerConfig::with_crypto(Arc::new(server));
        server.max_incoming(256).incoming_buffer_size_total(1 << 20);
        let mut config = quinn::EndpointConfig::default();
        config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(4)));
        let endpoint = Endpoint::new(config, Some(server.clone()), socket, Arc::new(quinn::TokioRuntime))?;
        Ok(Self { endpoint, client: client.into(), server })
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
        let (transport, governor) = transport(round_trip);
        let mut config = quinn::ClientConfig::new(self.client.clone());
        config.transport_config(transport);
        let name = hawser_trust::server_name(site);
        match self.endpoint.connect_with(config, to, &name.to_str()).map_err(io::Error::other)?.await {
            Ok(connection) => Ok(Path { connection, governor }),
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
        let (transport, governor) = transport(Duration::from_millis(600));
        let mut config = self.server.clone();
        config.transport_config(transport);
        let path = Path { connection: incoming.accept_with(config.into())?.await?, governor };
        let peer = path.peer().ok_or_else(|| violation("it showed no certificate"))?;
        let mut streams = Vec::new();
        for _ in 0..LANES {
            streams.push(path.connection.accept_bi().await?);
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
            streams.push(self.connection.open_bi().await?);
        }
        // The other end learns of a stream when it, or a later one, is first written to.
        greeting::greet(&mut streams[LANES - 1].0, Purpose::Link).await?;
        Ok(self.wire(streams))
    }

    fn peer(&self) -> Option<Peer> {
        Peer::named_by(self.connection.peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?.first()?)
    }

    fn wire(self, streams: Vec<(quinn::SendStream, quinn::RecvStream)>) -> Wire {
        let mut wire = Wire { readers: Vec::new(), writers: Vec::new(), peer: self.peer(), path: Some(self) };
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
        self.connection.close(0u8.into(), b"");
    }
}

fn transport(round_trip: Duration) -> (Arc<TransportConfig>, Governor) {
    let governor = Governor::new();
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold((ACK_EVERY_PACKETS - 1).into()).max_ack_delay(Some(ACK_EVERY));
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(Arc::new(governor.clone()))
        .ack_frequency_config(Some(acks))
        // A lost handshake packet is sent again after three times this.
        .initial_rtt(round_trip / 2 + Duration::from_millis(20))
        .initial_mtu(DATAGRAM_BYTES)
        .mtu_discovery_config(None)
        .max_concurrent_bidi_streams((LANES as u32).into())
        .max_concurrent_uni_streams(0u8.into())
        .datagram_receive_buffer_size(Some(4096))
        .datagram_send_buffer_size(4096)
        .stream_receive_window(STREAM_WINDOW_BYTES.into())
        .receive_window((2 * STREAM_WINDOW_BYTES).into())
        .send_window(u64::from(2 * STREAM_WINDOW_BYTES))
        .max_idle_timeout(Some(quinn::VarInt::from_u32(90_000).into()));
    (config.into(), governor)
}
