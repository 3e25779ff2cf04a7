//! Which lost links can wait.
//!
//! A handshake costs kilobytes, and a vessel's link comes and goes. Its links to the primary and
//! to one other office carry everything. So a distant link is opened only once one of its ends needs it.
//! An end that does not, *knocks* now and then: one byte over TCP, and one back that says whether the other
//! does. That end may be unable to dial. Neither byte is authenticated, and forging one gains only a delay.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_model::SiteId;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::dial::CONNECT_LIMIT;
use super::pulse::Health;
use super::{FAR_AWAY, Keeper};
use crate::socket::Connected;
use crate::within;

/// No TLS record starts with it.
const KNOCK: u8 = b'?';
/// With so few peers, all links together cost little.
const FEW_PEERS: usize = 3;
/// Time enough for a link to open.
const OPENING: Duration = Duration::from_secs(5);
/// The first link on offer becomes the standby. A random wait of up to this keeps all vessels from taking the same.
const SHUFFLE: Duration = Duration::from_millis(200);

/// Which distant links a site wants, besides the one to the primary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Appetite {
    /// It has no hub. It wants one link at once, and the rest unless they soon turn out to be needless.
    #[default]
    Unhurried,
    /// It has a hub, and tries one site after another until it has a standby too.
    Standby,
    /// It has both.
    Sated,
    /// It is looking for bytes that no linked site has.
    All,
}

#[derive(Default)]
pub(super) struct Thrift {
    pub(super) appetite: Appetite,
    /// It is the primary, has few peers, or reaches other sites and neither the primary nor a hub.
    needs_all: bool,
    /// One link besides the primary's covers the seconds that others take to open, should that be lost.
    has_standby: bool,
    standby_promised: Option<Instant>,
    in_touch_since: Option<Instant>,
}

impl Thrift {
    /// Takes each peer's health, and whether it is the primary.
    pub(super) fn take_stock(&mut self, now: Instant, peers: impl Iterator<Item = (bool, Health)>) {
        let (primary, others): (Vec<_>, Vec<_>) = peers.partition(|(vital, _)| *vital);
        let is_well = |peers: &[(bool, Health)]| peers.iter().any(|(_, health)| *health == Health::Well);
        self.has_standby = is_well(&others);
        self.in_touch_since =
            (self.has_standby || is_well(&primary)).then(|| self.in_touch_since.unwrap_or(now));
        self.standby_promised.take_if(|at| now >= *at + OPENING);
        let is_adrift = !is_well(&primary) && self.in_touch_since.is_some_and(|since| now >= since + OPENING);
        self.needs_all = primary.is_empty()
            || others.len() < FEW_PEERS
            || is_adrift && self.appetite == Appetite::Unhurried;
    }

    pub(super) fn wants_more(&self) -> bool {
        let lacks_standby = !self.has_standby || self.appetite == Appetite::Standby;
        self.appetite == Appetite::All || self.needs_all || lacks_standby && self.standby_promised.is_none()
    }

    /// Whether to open a link after all, which was first put off `at` that time and has not become needless since.
    /// A site that is looking for a standby does not know yet which are.
    pub(super) fn is_overdue(&self, at: Instant) -> bool {
        self.appetite != Appetite::Standby && at.elapsed() >= 2 * OPENING
    }

    /// Whether to take a link that is on offer.
    fn accepts(&mut self, now: Instant) -> bool {
        let accepts = self.wants_more();
        self.standby_promised = self.standby_promised.or(accepts.then_some(now));
        accepts
    }
}

impl Keeper {
    /// A connection on which to go on and open a link, unless neither end needs one.
    pub(super) async fn unless_spared(
        &self,
        site: SiteId,
        connected: Connected,
    ) -> io::Result<Option<Connected>> {
        let can_wait = self.peers.lock().get(&site).is_some_and(|peer| {
            let was_far = peer.pace.as_ref().is_none_or(|pace| pace.round_trip() >= FAR_AWAY.as_secs_f64());
            let is_overdue = peer.knocked_at.is_some_and(|at| self.thrift.lock().is_overdue(at));
            !peer.vital && was_far && connected.round_trip >= FAR_AWAY && !is_overdue
        });
        if can_wait && !self.thrift.lock().needs_all {
            tokio::time::sleep(SHUFFLE.mul_f64(rand::random())).await;
        }
        if !can_wait || self.thrift.lock().accepts(Instant::now()) {
            return Ok(Some(connected));
        }
        let at = connected.tcp.peer_addr()?;
        if knock(connected).await? {
            return self.prompt_dial(site).connect(at).await.map(Some);
        }
        self.peers.lock().entry(site).and_modify(|peer| {
            (peer.spared, peer.knocked_at) = (true, peer.knocked_at.or(Some(Instant::now())))
        });
        Ok(None)
    }
}

/// Whether the other end wants a link.
pub(super) async fn knock(Connected { mut tcp, round_trip }: Connected) -> io::Result<bool> {
    // A reset ends it in one packet.
    let _ = SockRef::from(&tcp).set_linger(Some(Duration::ZERO));
    let knock = async { tcp.write_u8(KNOCK).await.and(tcp.read_u8().await) };
    Ok(within(CONNECT_LIMIT.max(2 * round_trip), knock).await? != 0)
}

/// Answers a new connection if it is a knock, and otherwise hands it back.
pub(crate) async fn answer_knock(
    mut tcp: TcpStream,
    gateway: impl FnOnce() -> Option<Arc<Keeper>>,
) -> io::Result<Option<TcpStream>> {
    let mut first = [0];
    tcp.peek(&mut first).await?;
    if first != [KNOCK] {
        return Ok(Some(tcp));
    }
    tcp.read_u8().await?;
    tcp.write_u8(gateway().is_some_and(|keeper| keeper.thrift.lock().accepts(Instant::now())).into()).await?;
    // The other end hangs up.
    let _ = tcp.read_u8().await;
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;
    use Health::{Dead, Well};

    /// How many of 18 links on offer are taken, with the primary's and one other link in that health.
    fn taken(thrift: &mut Thrift, now: Instant, primary: Health, other: Health) -> usize {
        thrift.take_stock(now, [(true, primary), (false, other)].into_iter().chain([(false, Dead); 17]));
        (0..18).filter(|_| thrift.accepts(now)).count()
    }

    #[test]
    fn a_site_that_returns_takes_one_standby_and_the_rest_when_it_needs_them() {
        let (thrift, start) = (&mut Thrift::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        assert_eq!(taken(thrift, at(0), Dead, Dead), 1);
        assert_eq!(taken(thrift, at(2), Dead, Well), 0);
        assert_eq!(taken(thrift, at(3), Well, Well), 0);
        assert_eq!(taken(thrift, at(60), Well, Dead), 1, "its standby is gone");
        assert_eq!(taken(thrift, at(70), Dead, Well), 18, "the primary is gone");
        thrift.appetite = Appetite::Standby;
        assert_eq!(taken(thrift, at(75), Dead, Well), 1, "its standby has become its hub");
        thrift.appetite = Appetite::All;
        assert_eq!(taken(thrift, at(80), Well, Well), 18);
    }
}
