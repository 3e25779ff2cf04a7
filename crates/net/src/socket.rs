//! TCP sockets, set up for a site's own network or for a long thin link.

use std::io;
use std::sync::Once;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};

/// Unsent bytes that the kernel may hold. What it holds cannot be overtaken by something more urgent.
const UNSENT_BYTES: u32 = 16 << 10;

pub(crate) async fn listen(address: &str) -> io::Result<TcpListener> {
    // A predecessor that was just stopped may take a moment to let go of the port.
    for _ in 0..20 {
        match TcpListener::bind(address).await {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
            outcome => return outcome,
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    TcpListener::bind(address).await
}

pub(crate) async fn connect(address: &str, limit: Duration) -> io::Result<TcpStream> {
    let stream = crate::within(limit, TcpStream::connect(address)).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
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
