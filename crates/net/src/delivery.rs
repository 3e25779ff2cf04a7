//! A connection on which nodes that have been superseded deliver their site's unsent work.
//!
//! It is no link, since a gateway holds only one of those to each site, and that belongs to the nodes in force.
//!
//! A message can take minutes to cross, and so can the work on it. The receiver gives signs of life meanwhile,
//! by which the sender tells a slow one from one that has fallen silent.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hawser_model::SiteId;
use hawser_trust::Peer;
use tokio::io::{ReadHalf, WriteHalf};
use tokio::sync::Mutex;

use crate::greeting::{self, Purpose};
use crate::socket::{Connected, Dial};
use crate::{LONGEST_ROUND_TRIP, MAX_MESSAGE_BYTES, Net, Stream, frame, socket, within};

/// Enough for a megabyte on the slowest link.
const MESSAGE_LIMIT: Duration = Duration::from_secs(300);
const SIGNS_APART: Duration = Duration::from_secs(1);

type Receiving = std::pin::Pin<Box<dyn Future<Output = ()> + Send>>;
pub(crate) type Receiver = Arc<dyn Fn(Peer, Delivery) -> Receiving + Send + Sync>;

/// Either end of it.
pub struct Delivery {
    from: ReadHalf<Stream>,
    to: Arc<Mutex<WriteHalf<Stream>>>,
    /// How long the other end may be silent.
    patience: Duration,
}

impl Delivery {
    fn new(stream: Stream, patience: Duration) -> Self {
        let (from, to) = tokio::io::split(stream);
        Self { from, to: Arc::new(to.into()), patience }
    }

    /// The receiver's end. Its signs of life are empty frames.
    pub(crate) fn to_take_in(stream: Stream) -> Self {
        let delivery = Self::new(stream, MESSAGE_LIMIT);
        let to = Arc::downgrade(&delivery.to);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(SIGNS_APART).await;
                let Some(to) = to.upgrade() else { return };
                if send(&to, &[]).await.is_err() {
                    return;
                }
            }
        });
        delivery
    }

    /// Sends one message, which must not be empty.
    pub async fn send(&mut self, message: &[u8]) -> io::Result<()> {
        send(&self.to, message).await
    }

    /// Waits for the next.
    pub async fn recv(&mut self) -> io::Result<Bytes> {
        within(MESSAGE_LIMIT, next_message(&mut self.from, self.patience)).await
    }

    /// Does both. It listens while it sends, since a silent receiver would hold that up too.
    pub async fn exchange(&mut self, message: &[u8]) -> io::Result<Bytes> {
        let next = within(2 * MESSAGE_LIMIT, next_message(&mut self.from, self.patience));
        Ok(tokio::try_join!(send(&self.to, message), next)?.1)
    }
}

async fn send(to: &Mutex<WriteHalf<Stream>>, message: &[u8]) -> io::Result<()> {
    within(MESSAGE_LIMIT, async { frame::send(&mut *to.lock().await, message).await }).await
}

async fn next_message(from: &mut ReadHalf<Stream>, patience: Duration) -> io::Result<Bytes> {
    loop {
        let message = within(patience, frame::read(from, MAX_MESSAGE_BYTES)).await?;
        if !message.is_empty() {
            return Ok(message);
        }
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
    /// The delivery fails if that node is ever silent for as long as `patience`.
    pub async fn deliver_to(
        &self,
        site: SiteId,
        address: &str,
        patience: Duration,
    ) -> io::Result<(Peer, Delivery)> {
        let greet = |connected: Connected| {
            within(connected.greeting_limit(), async {
                let tcp = connected.tcp;
                socket::tune_for_link(&tcp)?;
                let mut stream = greeting::secure(self.shared.identity.client.clone(), site, tcp).await?;
                let peer = Peer::of(stream.get_ref().1);
                let peer = peer.ok_or_else(|| crate::violation("its certificate names no node"))?;
                greeting::greet(&mut stream, Purpose::Delivery).await?;
                greeting::welcome(&mut stream).await.map(|()| (peer, Delivery::new(stream, patience)))
            })
        };
        self.shared.names.reach(address, Dial::within(patience.min(LONGEST_ROUND_TRIP)), greet).await
    }
}
