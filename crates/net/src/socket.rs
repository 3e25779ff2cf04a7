//! TCP sockets, set up for a site's own network or for a long thin link.

use std::io;
use std::net::SocketAddr;
use std::sync::Once;
use std::time::{Duration, Instant};

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use crate::LONGEST_ROUND_TRIP;

/// Unsent bytes that the kernel may hold. What it holds cannot be overtaken by something more urgent.
const UNSENT_BYTES: u32 = 16 << 10;
/// What every IPv4 path carries.
const SMALL_SEGMENT_BYTES: u32 = 536;
/// For a greeting between sites, besides its round trips.
const GREETING_LIMIT: Duration = Duration::from_secs(8);

/// How to connect.
#[derive(Clone, Copy)]
pub(crate) struct Dial {
    pub(crate) limit: Duration,
    /// How often to make a fresh request beside the first, which the kernel repeats ever more slowly.
    pub(crate) afresh_every: Duration,
    /// Keeps packets small both ways, for a path that drops larger ones without a word. That costs 7% of the rate.
    pub(crate) small_segments: bool,
}

/// A new connection.
pub(crate) struct Connected {
    pub(crate) tcp: TcpStream,
    /// At most: the first request may have been lost.
    pub(crate) round_trip: Duration,
}

impl Dial {
    /// For a few words with another site, over whatever path there is.
    pub(crate) const ANY_PATH: Self = Self { small_segments: true, ..Self::within(LONGEST_ROUND_TRIP) };

    pub(crate) const fn within(limit: Duration) -> Self {
        Self { limit, afresh_every: limit, small_segments: false }
    }

    pub(crate) async fn connect(self, to: SocketAddr) -> io::Result<Connected> {
        let fresh = async {
            sleep(self.afresh_every).await;
            loop {
                if let Ok(outcome) = timeout(self.afresh_every, self.request(to)).await {
                    break outcome;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = self.request(to) => outcome,
            () = sleep(self.limit) => Err(io::Error::new(io::ErrorKind::TimedOut, "no answer")),
            outcome = fresh => outcome,
        }
    }

    async fn request(self, to: SocketAddr) -> io::Result<Connected> {
        let socket = if to.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        if self.small_segments {
            SockRef::from(&socket).set_tcp_mss(SMALL_SEGMENT_BYTES)?;
        }
        let started = Instant::now();
        let tcp = socket.connect(to).await?;
        tcp.set_nodelay(true)?;
        Ok(Connected { tcp, round_trip: started.elapsed() })
    }
}

impl Connected {
    /// How long a handshake and a greeting with another site may take.
    pub(crate) fn greeting_limit(&self) -> Duration {
        GREETING_LIMIT.max(5 * self.round_trip)
    }
}

/// Inside a site, three seconds without an acknowledgement means that the other end is gone. Giving up
/// matters: after a partition, a new connection works at once, while an old one is still backing off.
pub(crate) fn tune_for_site(stream: &TcpStream) -> io::Result<()> {
    let (socket, second) = (SockRef::from(stream), Duration::from_secs(1));
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(second).with_interval(second))?;
    socket.set_tcp_user_timeout(Some(3 * second))
}

/// For a link that cannot use UDP. It watches over itself, so it needs no keep-alive.
pub(crate) fn tune_for_link(stream: &TcpStream) -> io::Result<()> {
    static WARNING: Once = Once::new();
    let socket = SockRef::from(stream);
    if let Err(error) = socket.set_tcp_congestion(b"bbr") {
        WARNING.call_once(|| {
            tracing::error!(
                %error,
                "TCP BBR IS NOT AVAILABLE, so a long, lossy link will run at a few percent of its rate. \
                 Run `modprobe tcp_bbr`, and add bbr to net.ipv4.tcp_allowed_congestion_control"
            );
        });
    }
    socket.set_tcp_notsent_lowat(UNSENT_BYTES)
}
