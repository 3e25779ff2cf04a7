//! Mutual TLS on one port: calls inside a site, and links between sites.
//!
//! Every connection opens with a greeting that says what it is for, and the certificate decides
//! whether that is allowed. Calls and relays are for nodes of the same site, links for other sites of the fleet,
//! deliveries for either, and a client without a certificate may only ask to join.

mod bind;
pub mod bulk;
mod call;
mod delivery;
mod frame;
mod greeting;
mod join;
mod link;
mod listen;
mod names;
mod relay;
mod releases;
mod serve;
mod socket;
mod unproven;

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Weak};

use hawser_model::{NodeId, SiteId, Tenure};
use hawser_trust::Identity;
use parking_lot::Mutex;
use tokio_util::sync::{CancellationToken, DropGuard};

pub use call::{CallError, MAX_CALL_BYTES, NodeAddr, Reply, Service, identify};
pub use delivery::Delivery;
pub use join::{ask_any_to_join, ask_to_join};
pub use link::{
    Appetite, FAR_AWAY, Lane, LaneReceiver, LaneSender, Link, LinkClosed, Links, MAX_MESSAGE_BYTES, Route,
    Slot, Traffic, Trouble,
};
pub use names::{Names, Remembered};
pub use unproven::Unproven;

/// Time limits between sites follow the round trip up to this. Beyond it, no connection is made.
const LONGEST_ROUND_TRIP: std::time::Duration = std::time::Duration::from_secs(15);

type Stream = tokio_rustls::TlsStream<tokio::net::TcpStream>;
type Answer = Pin<Box<dyn Future<Output = bytes::Bytes> + Send>>;

/// One node's port and connections. Dropping the last clone closes them.
#[derive(Clone)]
pub struct Net {
    shared: Arc<Shared>,
    _running: Arc<DropGuard>,
}

struct Shared {
    identity: Identity,
    local_addr: SocketAddr,
    names: Names,
    udp: Option<Arc<link::Port>>,
    stopped: CancellationToken,
    advertised: Mutex<String>,
    callers: call::Callers,
    strays: call::Strays,
    relays: Mutex<relay::Relays>,
    releases: Mutex<releases::Releases>,
    handlers: serve::Handlers,
    homes: serve::Homes,
    /// The runtime in which the port was opened.
    runtime: tokio::runtime::Handle,
    doorman: Mutex<Option<join::Doorman>>,
    receiver: Mutex<Option<delivery::Receiver>>,
    gateway: Mutex<Weak<link::Keeper>>,
    visits: Arc<link::Visits>,
    distrusted: Mutex<std::collections::HashMap<SiteId, u32>>,
    retired: Mutex<std::collections::HashMap<SiteId, Tenure>>,
}

impl Net {
    /// Listens on `listen`, which is `HOST:PORT`.
    pub async fn bind(listen: &str, identity: Identity) -> io::Result<Self> {
        Self::bind_with(listen, identity, Names::default(), true).await
    }

    /// The same for a node that remembers `names`. Unless `listen` `is_new` to it, no name server need know that.
    pub async fn bind_with(listen: &str, identity: Identity, names: Names, is_new: bool) -> io::Result<Self> {
        let listener = bind::listen(listen, &names, is_new).await?;
        let local_addr = listener.local_addr()?;
        let udp = link::Port::bind(local_addr, &identity).inspect_err(|error| {
            tracing::warn!(%error, "cannot use UDP on {local_addr}, so links to other sites will use TCP");
        });
        let shared = Arc::new(Shared {
            identity,
            local_addr,
            names,
            udp: udp.ok().map(Arc::new),
            stopped: CancellationToken::new(),
            advertised: local_addr.to_string().into(),
            callers: call::Callers::default(),
            strays: call::Strays::default(),
            relays: Mutex::default(),
            releases: Mutex::default(),
            handlers: serve::Handlers::default(),
            homes: serve::Homes::new([(Service::Pieces, bulk::runtime())].into()),
            runtime: tokio::runtime::Handle::current(),
            doorman: Mutex::default(),
            receiver: Mutex::default(),
            gateway: Mutex::default(),
            visits: Arc::default(),
            distrusted: Mutex::default(),
            retired: Mutex::default(),
        });
        shared.spawn(listen::accept_all(shared.clone(), listener));
        Ok(Self { _running: shared.stopped.clone().drop_guard().into(), shared })
    }

    /// Where it listens.
    pub fn local_addr(&self) -> SocketAddr {
        self.shared.local_addr
    }

    /// What it knows of other nodes' names.
    pub fn names(&self) -> &Names {
        &self.shared.names
    }

    /// Says where other nodes reach this one, if that is not where it listens.
    pub fn advertise(&self, address: &str) {
        address.clone_into(&mut self.shared.advertised.lock());
    }

    /// This node.
    pub fn node(&self) -> NodeId {
        self.shared.identity.me.node
    }

    /// This node's site.
    pub fn site(&self) -> SiteId {
        self.shared.identity.me.site
    }

    /// Closes the port and every connection, and drops the handlers.
    pub fn shutdown(&self) {
        self.shared.stopped.cancel();
        self.shared.udp.iter().for_each(|port| port.close());
        let handlers = std::mem::take(&mut *self.shared.handlers.lock());
        let doorman = self.shared.doorman.lock().take();
        let receiver = self.shared.receiver.lock().take();
        drop((handlers, doorman, receiver));
    }
}

impl Shared {
    fn gateway(&self) -> Option<Arc<link::Keeper>> {
        self.gateway.lock().upgrade().filter(|keeper| !keeper.has_stopped())
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stopped.clone().run_until_cancelled_owned(task));
    }
}

/// The other end broke the protocol.
fn violation(what: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.to_string())
}

async fn within<T>(limit: std::time::Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let late = || io::Error::new(io::ErrorKind::TimedOut, format!("no answer within {limit:?}"));
    tokio::time::timeout(limit, work).await.unwrap_or_else(|_| Err(late()))
}
