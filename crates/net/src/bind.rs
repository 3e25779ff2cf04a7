//! Getting a node's port, on the one address that it was meant to have.
//!
//! For a name that is the address which it stands for, or else stood for before, and never a guess. A node that cannot have
//! that yet, for lack of a name server or because a stranger has the port, serves without it and keeps trying.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use hawser_trust::Identity;
use tokio::net::TcpListener;

use crate::names::{Names, is_name, port_of};

/// How long a start waits for a name server: with a name that has served before, and with one that may be mistyped.
const PATIENCE: Duration = Duration::from_secs(1);
const FIRST_PATIENCE: Duration = Duration::from_secs(12);

/// Why a node has no port yet.
pub(crate) type Obstacle = String;

/// An address that `is_new` to the node may be mistaken, so it is refused unless only a name server is lacking.
pub(crate) async fn listen(
    address: &str,
    names: &Names,
    identity: &Identity,
    is_new: bool,
) -> io::Result<Result<TcpListener, Obstacle>> {
    let no_port = || io::Error::new(io::ErrorKind::InvalidInput, "that is not HOST:PORT");
    let (port, remembered) = (port_of(address).ok_or_else(no_port)?, names.candidates(address));
    let is_new_name = is_new && remembered.iter().all(|at| at.ip().is_loopback());
    let patience = if is_new_name { FIRST_PATIENCE } else { PATIENCE };
    let mut answer = names.look_up(address, patience).await;
    // Debian's installer makes a machine's own name mean 127.0.1.1, on that machine alone.
    let is_public = is_name(address) && !address.to_ascii_lowercase().contains("localhost");
    let is_of_use = |at: &SocketAddr| !(is_public && at.ip().is_loopback());
    if answer.as_ref().is_ok_and(|all| !all.iter().any(is_of_use)) {
        // With a dot at its end it is in no `/etc/hosts`, so the name server says what it means to others.
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_end_matches('.');
        let loopback = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        answer = match names.look_up(&format!("{host}.:{port}"), patience).await {
            Ok(all) if all.iter().any(is_of_use) => Ok(all),
            // It means loopback to all, as where a whole fleet is tried out on one machine.
            Ok(all) if all.contains(&loopback) && !remembered.iter().any(is_of_use) => {
                tracing::warn!(
                    "the name server gives loopback for {address}, so no other machine can call this node"
                );
                return bind(loopback).await.map(Ok);
            }
            other => Err(io::Error::new(
                other.err().map_or(io::ErrorKind::NotFound, |error| error.kind()),
                "on this machine that name means loopback, and no name server gives another address. \
                 Give --listen a number, and --advertise the name",
            )),
        };
    }
    let mut failure = io::Error::from(io::ErrorKind::AddrNotAvailable);
    for at in Vec::from_iter(answer.iter().flatten().copied().chain(remembered).filter(is_of_use)) {
        match bind(at).await {
            Ok(listener) => {
                names.note_proven(address, at);
                return Ok(Ok(listener));
            }
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
                // A copy of a data directory must not run beside its original.
                return match is_new || crate::identify(identity, names, &at.to_string()).await.is_ok() {
                    true => Err(error),
                    false => Ok(Err("another program has the port, and `ss -ltnp` shows which".to_owned())),
                };
            }
            Err(error) => failure = error,
        }
    }
    match answer {
        Ok(_) => Err(failure),
        Err(error) if is_new_name && error.kind() == io::ErrorKind::NotFound => Err(error),
        Err(error) => Ok(Err(error.to_string())),
    }
}

async fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let attempt = || crate::low_ports::tcp(address).and_then(TcpListener::from_std);
    // A predecessor that was just stopped may take a moment to let go of the port.
    for _ in 0..20 {
        match attempt() {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
            outcome => return outcome,
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    attempt()
}
