//! A connection on which nodes that have been superseded deliver their site's unsent work.
//!
//! It is no link, since a gateway holds only one of those to each site, and that belongs to the nodes in force.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hawser_model::SiteId;
use hawser_trust::Peer;

use crate::greeting::{self, Purpose};
use crate::{MAX_MESSAGE_BYTES, Net, Stream, frame, socket, within};

const CONNECT_LIMIT: Duration = Duration::from_secs(8);
/// Enough for a megabyte on the slowest link.
const MESSAGE_LIMIT: Duration = Duration::from_secs(300);

type Receiving = std::pin::Pin<Box<dyn Future<Output = ()> + Send>>;
pub(crate) type Receiver = Arc<dyn Fn(Peer, Delivery) -> Receiving + Send + Sync>;

/// Either end of it.
pub struct Delivery(pub(crate) Stream);

impl Delivery {
    /// Sends one message.
    pub async fn send(&mut self, message: &[u8]) -> io::Result<()> {
        within(MESSAGE_LIMIT, frame::send(&mut self.0, message)).await
    }

    /// Waits for the next.
    pub async fn recv(&mut self) -> io::Result<Bytes> {
        within(MESSAGE_LIMIT, frame::read(&mut self.0, MAX_MESSAGE_BYTES)).await
    }
}

impl Net {
    /// Takes deliveries from now on. They come from any node of the fleet: `handler` must check that its keys are still good.
    pub fn serve_deliveries<F, Fut>(&self, handler: F)
    where
        F: Fn(Peer, Delivery) -> Fut + Send + Sync + 'static,
        Fut: Future<Output = ()> + Send + 'static,
    {
        *self.shared.receiver.lock() = Some(Arc::new(move |peer, it| Box::pin(handler(peer, it))));
    }

    /// Connects to the node at `address`, if that is one of `site`, and says who it is.
    pub async fn deliver_to(&self, site: SiteId, address: &str) -> io::Result<(Peer, Delivery)> {
        let tcp = socket::connect(address, CONNECT_LIMIT).await?;
        socket::tune_for_link(&tcp)?;
        within(CONNECT_LIMIT, async {
            let mut stream = greeting::secure(self.shared.identity.client.clone(), site, tcp).await?;
            let peer = Peer::of(stream.get_ref().1);
            let peer = peer.ok_or_else(|| crate::violation("its certificate names no node"))?;
            greeting::greet(&mut stream, Purpose::Delivery).await?;
            greeting::welcome(&mut stream).await.map(|()| (peer, Delivery(stream)))
        })
        .await
    }
}
