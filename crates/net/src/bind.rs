//! Which of the machine's addresses a node listens on, when it was given a name.
//!
//! It is the one that the name stands for, or else the one that it stood for before. Where neither is of any use to
//! other machines, it is all of them: the port admits nobody without a certificate or a token.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use socket2::SockRef;
use tokio::net::TcpListener;

use crate::names::{Names, is_name, port_of};

/// How long a start waits for a name server: with a name that has served before, and with one that may be mistyped.
const PATIENCE: Duration = Duration::from_secs(1);
const FIRST_PATIENCE: Duration = Duration::from_secs(12);

/// Only a name that `is_new` to the node is refused for being unknown.
pub(crate) async fn listen(address: &str, names: &Names, is_new: bool) -> io::Result<TcpListener> {
    let no_port = || io::Error::new(io::ErrorKind::InvalidInput, "that is not HOST:PORT");
    let (port, remembered) = (port_of(address).ok_or_else(no_port)?, names.candidates(address));
    let is_new = is_new && remembered.is_empty();
    let answer = names.look_up(address, if is_new { FIRST_PATIENCE } else { PATIENCE }).await;
    // Debian's installer makes a machine's own name mean 127.0.1.1, on that machine alone.
    let is_public = is_name(address) && !address.to_ascii_lowercase().contains("localhost");
    let candidates = answer.iter().flatten().copied().chain(remembered);
    let (loopback, usable): (Vec<_>, Vec<_>) = candidates.partition(|at| is_public && at.ip().is_loopback());
    let mut failure = io::Error::from(io::ErrorKind::AddrNotAvailable);
    for at in usable {
        match bind(at).await {
            Ok(listener) => {
                names.note_proven(address, at);
                return Ok(listener);
            }
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => return Err(error),
            Err(error) => failure = error,
        }
    }
    let reason = match (loopback.first(), answer) {
        (Some(at), _) => format!("on this machine it means {}, which is loopback", at.ip()),
        (None, Ok(_)) => return Err(failure),
        (None, Err(error)) if is_new && error.kind() == io::ErrorKind::NotFound => return Err(error),
        (None, Err(error)) => error.to_string(),
    };
    tracing::warn!("listening on all of this machine's addresses, in place of {address}: {reason}");
    match bind((Ipv6Addr::UNSPECIFIED, port).into()).await {
        Ok(both) if !SockRef::from(&both).only_v6()? => Ok(both),
        _ => bind((Ipv4Addr::UNSPECIFIED, port).into()).await,
    }
}

async fn bind(address: SocketAddr) -> io::Result<TcpListener> {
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
