//! Getting the console's port. Any local user can take a high port first, which must not keep the node from serving.
//!
//! A page that a browser loads from such a user can stay there, and read whatever is later opened at the same origin. So on a high port
//! **each key has an origin of its own:** a new name under `localhost`, which browsers take to be this machine.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpSocket};

use super::Credential;
use crate::Error;
use crate::serve::Starting;

const RETRY: Duration = Duration::from_secs(1);

const FIRST_UNPRIVILEGED_PORT: u16 = 1024;

/// The console of one node, whether or not it has its port yet.
#[derive(Debug)]
pub struct Console {
    wanted: String,
    bound: Mutex<Option<Bound>>,
    /// The address that opens it signed in, or why there is none.
    address: Mutex<Result<String, String>>,
}

#[derive(Debug)]
struct Bound {
    listener: std::net::TcpListener,
    /// `localhost` is two addresses. This keeps anybody else from listening on the other, where they would be sent the key.
    twin: Option<TcpSocket>,
}

impl Console {
    /// Binds `HOST:PORT` unless it is taken, or its name cannot be looked up: the node serves meanwhile.
    /// Call it before giving up root, which a port under 1024 needs.
    pub fn bind(wanted: String) -> Result<Self, Error> {
        let bound = match Bound::new(&wanted) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => None,
            Err(error) if error.raw_os_error().is_none() && error.kind() != ErrorKind::InvalidInput => None,
            bound => Some(bound.map_err(|error| Error::Listen(wanted.clone(), error))?),
        };
        Ok(Self { wanted, bound: bound.into(), address: Err("the console is starting".to_owned()).into() })
    }

    /// The address that opens it signed in, or why there is none.
    pub(crate) fn address(&self) -> Result<String, String> {
        self.address.lock().clone()
    }

    /// Runs until it is dropped.
    pub(crate) async fn serve(&self, node: Starting) {
        let (listener, address, _twin) = loop {
            let (bound, wanted) = (self.bound.lock().take(), self.wanted.clone());
            let bound = tokio::task::spawn_blocking(move || bound.map_or_else(|| Bound::new(&wanted), Ok));
            let bound = bound.await.unwrap_or_else(|error| Err(error.into()));
            let ready = |Bound { listener, twin }| {
                let address = listener.local_addr()?;
                Ok((TcpListener::from_std(listener)?, address, twin))
            };
            match bound.and_then(ready) {
                Ok(ready) => break ready,
                Err(error) => self.complain(&error),
            }
            tokio::time::sleep(RETRY).await;
        };
        let (credential, key) = Credential::random();
        *self.address.lock() = Ok(format!("http://{}/#key={key}", new_origin(address)));
        super::serve(listener, credential, node).await;
    }

    fn complain(&self, error: &io::Error) {
        let why = format!(
            "the console cannot listen on {} ({error}), so trust nothing that answers there; `ss -ltnp` shows who has the port",
            self.wanted
        );
        if std::mem::replace(&mut *self.address.lock(), Err(why.clone())) != Err(why.clone()) {
            tracing::warn!("{why}");
        }
    }
}

/// The host and port at which a browser is to open a console that has just begun to listen at `address`.
fn new_origin(mut address: SocketAddr) -> String {
    if address.ip().is_unspecified() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    let is_localhost = address.ip() == Ipv4Addr::LOCALHOST || address.ip() == Ipv6Addr::LOCALHOST;
    if is_localhost && address.port() >= FIRST_UNPRIVILEGED_PORT {
        format!("hawser-{:016x}.localhost:{}", rand::random::<u64>(), address.port())
    } else {
        address.to_string()
    }
}

impl Bound {
    fn new(address: &str) -> io::Result<Self> {
        let listener = std::net::TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        let local = listener.local_addr()?;
        let (socket, ip): (_, IpAddr) = match local.ip() {
            IpAddr::V4(Ipv4Addr::LOCALHOST | Ipv4Addr::UNSPECIFIED) => {
                (TcpSocket::new_v6(), Ipv6Addr::LOCALHOST.into())
            }
            IpAddr::V6(Ipv6Addr::LOCALHOST) => (TcpSocket::new_v4(), Ipv4Addr::LOCALHOST.into()),
            _ => return Ok(Self { listener, twin: None }),
        };
        match socket.and_then(|socket| socket.bind(SocketAddr::new(ip, local.port())).map(|()| socket)) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => Err(error),
            // A machine may have no such address at all.
            twin => Ok(Self { listener, twin: twin.ok() }),
        }
    }
}
