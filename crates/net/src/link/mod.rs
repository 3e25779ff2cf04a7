//! Links between sites.
//!
//! A [`Link`] is four lanes of messages, and says nothing of how they travel.
//!
//! - `keeper` holds one link to each site, `dial` opens them, and `thrift` says which can wait.
//! - `peer` knows why a site has none, `stall` whether one moves bytes, and `choice` what the next should run over.
//! - `reach` tells a node that is not the gateway which sites it could link to.
//! - `carry` moves the lanes over streams: those of `quic`, or one TCP connection where UDP is blocked. `turns` says which goes next.
//! - `pace` decides how fast to send (`governor` fits it into QUIC), `cap` how fast at most, and `pulse` whether the other end is there.

mod cap;
mod carry;
mod choice;
mod dial;
mod governor;
mod keeper;
mod pace;
mod peer;
mod pulse;
mod quic;
mod reach;
mod reorder;
mod stall;
mod thrift;
mod turns;

use std::array;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use hawser_model::SiteId;
use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};

pub(crate) use carry::Wire;
pub(crate) use keeper::Keeper;
pub use keeper::{Links, Route};
pub use peer::{Traffic, Trouble};
pub(crate) use quic::Port;
pub(crate) use reach::Visits;
pub use thrift::Appetite;
pub(crate) use thrift::answer_knock;

/// The longest message on a lane. Sending a longer one closes the link.
pub const MAX_MESSAGE_BYTES: usize = 6 << 20;

/// A round trip this long means a satellite link, which is slow and metered.
pub const FAR_AWAY: Duration = Duration::from_millis(400);

const LANES: usize = 4;

/// A live connection to another site's gateway. Its lanes close together, and are listed most urgent
/// first. Each is reliable and ordered, and there is no order between them.
pub struct Link {
    /// The other site, as its certificate names it.
    pub peer: SiteId,
    /// As the handshake found it, or zero if that is not known.
    pub round_trip: Duration,
    /// Small questions and answers.
    pub control: Lane,
    /// Requests for content, and small fresh saves. It leaves half of the link to the next two.
    pub wants: Lane,
    /// Log entries.
    pub log: Lane,
    /// Content.
    pub bulk: Lane,
}

/// Messages in both directions. A slow reader holds up its own lane and no other.
pub struct Lane {
    /// To the peer.
    pub tx: LaneSender,
    /// From the peer.
    pub rx: LaneReceiver,
}

/// The link has ended. Messages that were on their way may be lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the link has closed")]
pub struct LinkClosed;

/// The sending end of a lane.
#[derive(Clone)]
pub struct LaneSender {
    queue: mpsc::Sender<Bytes>,
    /// Shared by both ends.
    rate: Arc<AtomicU64>,
    closed: CancellationToken,
}

/// Room for one message.
pub struct Slot<'a>(mpsc::Permit<'a, Bytes>);

/// The receiving end of a lane. Dropping it closes the whole link.
pub struct LaneReceiver {
    queue: mpsc::Receiver<Bytes>,
    closed: CancellationToken,
    _open: DropGuard,
}

impl LaneSender {
    /// Waits for room, and queues `message`.
    pub async fn send(&self, message: Bytes) -> Result<(), LinkClosed> {
        self.ready().await.map(|slot| slot.send(message))
    }

    /// Waits for room, so that the caller can choose what to send at the last moment.
    pub async fn ready(&self) -> Result<Slot<'_>, LinkClosed> {
        let room = self.closed.run_until_cancelled(self.queue.reserve()).await;
        room.and_then(Result::ok).map(Slot).ok_or(LinkClosed)
    }

    /// The bytes a second that the link was thought to carry when this lane last sent. Until a link
    /// has been kept full for a few round trips, that is a guess.
    pub fn rate(&self) -> u64 {
        self.rate.load(Relaxed).max(1)
    }

    /// Waits until the link has closed.
    pub async fn closed(&self) {
        self.closed.cancelled().await;
    }
}

impl Slot<'_> {
    /// Queues `message`.
    pub fn send(self, message: Bytes) {
        crate::bulk::note_moved(message.len());
        self.0.send(message);
    }
}

impl LaneReceiver {
    /// The next message. Nothing is lost if the future is dropped.
    pub async fn recv(&mut self) -> Result<Bytes, LinkClosed> {
        self.closed.run_until_cancelled(self.queue.recv()).await.flatten().ok_or(LinkClosed)
    }
}

impl Lane {
    /// Both ends of a lane that holds `depth` messages each way.
    fn pair(depth: usize, closed: &CancellationToken) -> (Self, Self) {
        let rate = Arc::new(AtomicU64::new(u64::MAX));
        let end = |tx, rx| Self {
            tx: LaneSender { queue: tx, rate: rate.clone(), closed: closed.clone() },
            rx: LaneReceiver { queue: rx, closed: closed.clone(), _open: closed.clone().drop_guard() },
        };
        let ((near_tx, far_rx), (far_tx, near_rx)) = (mpsc::channel(depth), mpsc::channel(depth));
        (end(near_tx, near_rx), end(far_tx, far_rx))
    }
}

impl Link {
    /// Joins two sites in memory. The first link is `a`'s, to `b`.
    pub fn pair(a: SiteId, b: SiteId) -> (Self, Self) {
        let (link, far_ends) = Self::open(b, 64, &CancellationToken::new());
        (link, Self::from_lanes(a, far_ends))
    }

    /// A link, and the far ends of its lanes.
    fn open(peer: SiteId, depth: usize, closed: &CancellationToken) -> (Self, [Lane; LANES]) {
        let [a, b, c, d] = array::from_fn(|_| Lane::pair(depth, closed));
        (Self::from_lanes(peer, [a.0, b.0, c.0, d.0]), [a.1, b.1, c.1, d.1])
    }

    fn from_lanes(peer: SiteId, [control, wants, log, bulk]: [Lane; LANES]) -> Self {
        Self { peer, round_trip: Duration::ZERO, control, wants, log, bulk }
    }
}
