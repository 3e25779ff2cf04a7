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
mod low_ports;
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
pub use low_ports::{run_binder, start_binder};
pub use names::{Names, Remembered};
pub use unproven::Unproven;

/// Time limits between sites follow the round trip up to this. Beyond it, no connection is made.
const LONGEST_ROUND_TRIP: std::time::Duration = std::time::Duration::from_secs(15);

const LISTEN_AGAIN_AFTER: std::time::Duration = std::time::Duration::from_secs(1);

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
    local_addr: Mutex<Result<SocketAddr, bind::Obstacle>>,
    names: Names,
    udp: Arc<std::sync::OnceLock<Arc<link::Port>>>,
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
        let listener = bind::listen(listen, &names, &identity, is_new).await?;
        let local_addr = match &listener {
            Ok(listener) => Ok(listener.local_addr()?),
            Err(obstacle) => {
                Err(format!("this node cannot listen on {listen}, so no other can call it: {obstacle}"))
            }
        };
        let shared = Arc::new(Shared {
            identity,
            advertised: local_addr.as_ref().map_or(listen.to_owned(), SocketAddr::to_string).into(),
            local_addr: local_addr.into(),
            names,
            udp: Arc::default(),
            stopped: CancellationToken::new(),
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
        match listener {
            Ok(listener) => shared.open(listener)?,
            Err(_) => shared.spawn(shared.clone().open_when_possible(listen.to_owned())),
        }
        Ok(Self { _running: shared.stopped.clone().drop_guard().into(), shared })
    }

    /// Where it listens. Panics if it [does not yet](Self::why_not_listening).
    pub fn local_addr(&self) -> SocketAddr {
        self.shared.local_addr.lock().clone().expect("it listens")
    }

    /// Why it has no port yet, if so. It can call others meanwhile.
    pub fn why_not_listening(&self) -> Option<String> {
        self.shared.local_addr.lock().clone().err()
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
        self.shared.udp.get().into_iter().for_each(|port| port.close());
        let handlers = std::mem::take(&mut *self.shared.handlers.lock());
        let doorman = self.shared.doorman.lock().take();
        let receiver = self.shared.receiver.lock().take();
        drop((handlers, doorman, receiver));
    }
}

impl Shared {
    fn open(self: &Arc<Self>, listener: tokio::net::TcpListener) -> io::Result<()> {
        let at = listener.local_addr()?;
        match link::Port::bind(at, &self.identity) {
            Ok(udp) => _ = self.udp.get_or_init(|| udp.into()),
            Err(error) => {
                tracing::warn!(%error, "cannot use UDP on {at}, so links to other sites will use TCP")
            }
        }
        low_ports::dismiss_binder();
        *self.local_addr.lock() = Ok(at);
        self.spawn(listen::accept_all(self.clone(), listener));
        Ok(())
    }

    async fn open_when_possible(self: Arc<Self>, listen: String) {
        if let Err(why) = &*self.local_addr.lock() {
            tracing::warn!("{why}");
        }
        loop {
            tokio::time::sleep(LISTEN_AGAIN_AFTER).await;
            if let Ok(Ok(listener)) = bind::listen(&listen, &self.names, &self.identity, false).await
                && self.open(listener).is_ok()
            {
                return tracing::info!("listening on {listen}");
            }
        }
    }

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
