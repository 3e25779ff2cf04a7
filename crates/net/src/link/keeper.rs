//! Holds one link to each site, whichever end opened it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use hawser_model::{SiteId, Tenure};
use hawser_trust::{Identity, Peer};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::cap::{self, Demand, Throttle};
use super::carry::{Carrier, Frame, Wire};
use super::peer::{Held, PeerState, Traffic, Trouble};
use super::pulse::{self, Health};
use super::stall::Flow;
use super::thrift::{Appetite, Thrift};
use super::{Link, Port, Visits, dial};
use crate::{Names, Net};

const BEAT: Duration = Duration::from_millis(200);
/// Longer than a round trip, so that what a peer sends reflects what it was last told.
const SHARE_OUT_EVERY: Duration = Duration::from_secs(2);
/// Two links opened within this of each other were dialled from both ends at once.
const CROSSING: Duration = Duration::from_secs(4);
/// New links that their user has not yet taken. One more is closed, and dialled again.
const UNCLAIMED_LINKS: usize = 256;

/// How to reach a site.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    /// The site.
    pub site: SiteId,
    /// Its nodes, any of which may be its gateway.
    pub addresses: Vec<String>,
    /// Whether to watch its link closely, and to keep dialling it often however long it has been away.
    pub vital: bool,
}

/// A gateway's links. While this exists the node takes and dials them; dropping it closes them all.
pub struct Links {
    keeper: Arc<Keeper>,
    opened: tokio::sync::Mutex<mpsc::Receiver<Link>>,
    diallers: Mutex<BTreeMap<(SiteId, String), DropGuard>>,
    _open: DropGuard,
}

pub(crate) struct Keeper {
    pub(super) identity: Identity,
    pub(super) udp: Arc<std::sync::OnceLock<Arc<Port>>>,
    pub(super) names: Names,
    /// See [`Net::distrust`].
    distrusted: HashMap<SiteId, u32>,
    /// See [`Links::take_word_of_retirement`].
    pub(super) retirement: Mutex<Option<Tenure>>,
    visits: Arc<Visits>,
    outgoing: Arc<Mutex<Throttle>>,
    pub(super) peers: Mutex<HashMap<SiteId, PeerState>>,
    /// Locked after `peers`.
    pub(super) thrift: Mutex<Thrift>,
    /// Ticks, and fires when a link ends, to make diallers look again.
    pub(super) beat: watch::Sender<()>,
    opened: mpsc::Sender<Link>,
    stopped: CancellationToken,
}

impl Net {
    /// Has the next [`Self::open_links`] refuse each of these sites, unless its keys are of at least that generation.
    pub fn distrust(&self, sites: impl IntoIterator<Item = (SiteId, u32)>) {
        *self.shared.distrusted.lock() = sites.into_iter().collect();
    }

    /// Has this node tell those sites that they are retired, if they ask. `tenure` says how recent its knowledge is.
    pub fn tell_retired(&self, sites: impl IntoIterator<Item = SiteId>, tenure: Tenure) {
        *self.shared.retired.lock() = sites.into_iter().map(|site| (site, tenure)).collect();
    }

    /// Makes this node its site's gateway. `cap` bounds the bytes a second, each way, of all links together.
    pub fn open_links(&self, cap: Option<NonZeroU64>) -> Links {
        let (opened, unclaimed) = mpsc::channel(UNCLAIMED_LINKS);
        let stopped = self.shared.stopped.child_token();
        let keeper = Arc::new(Keeper {
            identity: self.shared.identity.clone(),
            udp: self.shared.udp.clone(),
            names: self.shared.names.clone(),
            distrusted: self.shared.distrusted.lock().clone(),
            retirement: Mutex::default(),
            visits: self.shared.visits.clone(),
            outgoing: Arc::new(Throttle::new(cap, Instant::now()).into()),
            peers: Mutex::default(),
            thrift: Mutex::default(),
            beat: watch::Sender::new(()),
            opened,
            stopped: stopped.clone(),
        });
        *self.shared.gateway.lock() = Arc::downgrade(&keeper);
        tokio::spawn(stopped.clone().run_until_cancelled_owned(keeper.clone().keep_watch()));
        Links { keeper, opened: unclaimed.into(), diallers: Mutex::default(), _open: stopped.drop_guard() }
    }
}

impl Links {
    /// Says whom to dial. Links from any other site of the fleet are taken too.
    pub fn set_routes(&self, routes: &[Route]) {
        let mut diallers = self.diallers.lock();
        let mut old = std::mem::take(&mut *diallers);
        for route in routes {
            self.keeper.peers.lock().entry(route.site).or_default().vital = route.vital;
            for address in &route.addresses {
                let start = || {
                    let wanted = self.keeper.stopped.child_token();
                    let dialler = dial::keep_dialling(self.keeper.clone(), route.site, address.clone());
                    tokio::spawn(wanted.clone().run_until_cancelled_owned(dialler));
                    wanted.drop_guard()
                };
                let key = (route.site, address.clone());
                diallers.entry(key).or_insert_with_key(|key| old.remove(key).unwrap_or_else(start));
            }
        }
        for (site, address) in old.into_keys() {
            self.keeper.peers.lock().entry(site).or_default().failures.remove(&address);
        }
    }

    /// The next link to open. Any earlier one to the same site has been closed.
    pub async fn next(&self) -> Link {
        self.opened.lock().await.recv().await.expect("the keeper holds the sender")
    }

    /// Whether a message to `site` should have been acknowledged by now. This is the first, and still
    /// unreliable, sign that a link is lost.
    pub fn lags(&self, site: SiteId) -> bool {
        let peers = self.keeper.peers.lock();
        peers.get(&site).and_then(|peer| peer.link.as_ref()).is_some_and(|held| held.carrier.lags())
    }

    /// Says which distant links are worth their handshakes.
    pub fn set_appetite(&self, appetite: Appetite) {
        self.keeper.thrift.lock().appetite = appetite;
    }

    /// Says which sites are in touch by another way. They are not dialled, and count as [spared](Self::spared).
    /// A link that has been needless for `close_after` is given up.
    pub fn set_needless(&self, sites: &BTreeSet<SiteId>, close_after: Option<Duration>) {
        let now = Instant::now();
        for (site, peer) in self.keeper.peers.lock().iter_mut() {
            if !sites.contains(site) {
                peer.spared &= peer.needless_since.take().is_none();
                continue;
            }
            let since = *peer.needless_since.get_or_insert(now);
            (peer.spared, peer.knocked_at, peer.last_well) = (true, None, now);
            if let Some(held) = peer
                .link
                .as_ref()
                .filter(|held| close_after.is_some_and(|after| now >= since.max(held.since) + after))
            {
                held.closed.cancel();
            }
        }
    }

    /// Changes the cap that these were opened with.
    pub fn set_cap(&self, cap: Option<NonZeroU64>) {
        if std::mem::replace(&mut self.keeper.outgoing.lock().rate, cap) != cap {
            self.keeper.tell_of_new_cap();
        }
    }

    /// The IP bytes that have been sent and received, also on links that have ended.
    pub fn carried(&self) -> (u64, u64) {
        self.keeper.peers.lock().values().map(PeerState::carried).fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1))
    }

    /// For each site that has a link.
    pub fn traffic(&self) -> BTreeMap<SiteId, Traffic> {
        let peers = self.keeper.peers.lock();
        peers.iter().filter_map(|(site, peer)| Some((*site, peer.link.as_ref()?.traffic()))).collect()
    }

    /// Says of which sites two copies are running. Each then keeps the link for so long, or one would get nothing through.
    pub fn set_taking_turns(&self, turns: &HashMap<SiteId, Duration>) {
        self.keeper
            .peers
            .lock()
            .iter_mut()
            .for_each(|(site, peer)| peer.turn = turns.get(site).copied().unwrap_or_default());
    }

    /// The sites that have a link which answers.
    pub fn connected(&self) -> Vec<SiteId> {
        let peers = self.keeper.peers.lock();
        peers.iter().filter(|(_, peer)| peer.health() < Health::Dead).map(|(site, _)| *site).collect()
    }

    /// The sites with which no bytes move, though a link is wanted. One whose link has stalled may be [connected](Self::connected).
    pub fn troubles(&self) -> BTreeMap<SiteId, Trouble> {
        let (spared, peers) = (self.spared(), self.keeper.peers.lock());
        let wanted = peers.iter().filter(|(site, _)| !spared.contains(site));
        wanted.filter_map(|(site, peer)| Some((*site, peer.trouble()?))).collect()
    }

    /// Whether `site` has a link which answers, and is too old to have been refused.
    pub fn is_accepted_by(&self, site: SiteId) -> bool {
        let peers = self.keeper.peers.lock();
        let link =
            peers.get(&site).filter(|peer| peer.health() == Health::Well).and_then(|it| it.link.as_ref());
        link.is_some_and(|held| !held.may_yet_be_refused())
    }

    /// If a site has said since the last call that this one is retired: the latest tenure that any such knew of.
    pub fn take_word_of_retirement(&self) -> Option<Tenure> {
        self.keeper.retirement.lock().take()
    }

    /// The sites that have no link because, when they were last reached, neither end needed one.
    pub fn spared(&self) -> Vec<SiteId> {
        let peers = self.keeper.peers.lock();
        let is_in_touch = peers.values().any(|peer| peer.health() < Health::Dead);
        let is_spared = |peer: &PeerState| is_in_touch && peer.spared && peer.health() == Health::Dead;
        peers.iter().filter(|(_, peer)| is_spared(peer)).map(|(site, _)| *site).collect()
    }
}

impl Keeper {
    pub(crate) fn has_stopped(&self) -> bool {
        self.stopped.is_cancelled()
    }

    pub(super) fn trusts(&self, node: &Peer) -> bool {
        self.distrusted.get(&node.site).is_none_or(|good| node.generation >= *good)
    }

    /// Puts a new link in the place of the old. When two cross, both ends keep the same one.
    pub(crate) fn adopt(self: Arc<Self>, site: SiteId, dialler: SiteId, wire: Wire) -> io::Result<()> {
        let Some(node) = wire.peer.filter(|node| self.trusts(node)) else {
            return Err(crate::violation(format!(
                "site {site} has been retired, or these keys of its are revoked"
            )));
        };
        let mut peers = self.peers.lock();
        let peer = peers.entry(site).or_default();
        if let Some(old) = &peer.link {
            // The other end knows nothing of turns. If one settled a crossing, each end could close the link that the other keeps.
            let is_kept = if old.dialler != dialler && old.is_younger_than(CROSSING) {
                old.dialler < dialler
            } else {
                !peer.turn.is_zero() && old.is_younger_than(peer.turn)
            };
            if is_kept && peer.health() == Health::Well {
                return Ok(());
            }
        }
        peer.close_link();
        let closed = self.stopped.child_token();
        let (mut link, lanes) = Link::open(site, 1, &closed);
        link.round_trip = wire.path.as_ref().map_or(Duration::ZERO, |path| path.round_trip());
        if let (Some(path), Some(earlier)) = (&wire.path, &peer.pace) {
            path.governor.resume(earlier);
        }
        let (carrier, carrying) = Carrier::new(wire, lanes, dialler != site, self.outgoing.clone());
        let since = Instant::now();
        (peer.spared, peer.knocked_at) = (false, None);
        let held = peer.link.insert(Held {
            carrier: carrier.clone(),
            dialler,
            since,
            closed: closed.clone(),
            allowed: None,
            cap: None,
            counted: 0,
        });
        held.follow_cap(self.cap());
        drop(peers);
        let _ = self.opened.try_send(link);
        tokio::spawn(async move {
            let ended = closed.run_until_cancelled(carrying).await.unwrap_or(Ok(()));
            self.forget(node, &carrier, ended);
        });
        Ok(())
    }

    fn forget(&self, node: Peer, carrier: &Arc<Carrier>, ended: io::Result<()>) {
        let site = node.site;
        match ended {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(%site, %error, "closed a link that broke the protocol");
            }
            ended => tracing::debug!(%site, ?ended, "a link ended"),
        }
        let mut peers = self.peers.lock();
        let peer = peers.entry(site).or_default();
        if peer.link.as_ref().is_some_and(|held| Arc::ptr_eq(&held.carrier, carrier))
            && let Some(held) = peer.close_link()
        {
            peer.short_lives = if held.may_yet_be_refused() { peer.short_lives + 1 } else { 0 };
            if peer.short_lives > 0 {
                self.visits.note(node);
            }
        }
        drop(peers);
        self.beat.send_replace(());
    }

    async fn keep_watch(self: Arc<Self>) {
        let mut shared_out = Instant::now();
        loop {
            tokio::time::sleep(BEAT).await;
            self.take_pulses(Instant::now());
            if let Some(cap) = self.cap().filter(|_| shared_out.elapsed() >= SHARE_OUT_EVERY) {
                self.share_out(cap.get(), std::mem::replace(&mut shared_out, Instant::now()).elapsed());
            }
            self.tell_of_new_cap();
            self.beat.send_replace(());
        }
    }

    fn cap(&self) -> Option<NonZeroU64> {
        self.outgoing.lock().rate
    }

    /// A signal may find no room, so this is tried at each beat.
    fn tell_of_new_cap(&self) {
        let cap = self.cap();
        for held in self.peers.lock().values_mut().filter_map(|peer| peer.link.as_mut()) {
            held.follow_cap(cap);
        }
    }

    fn share_out(&self, cap: u64, period: Duration) {
        let mut peers = self.peers.lock();
        let demand = |held: &mut Held| {
            let received = held.carrier.received.load(Relaxed);
            let used = received - std::mem::replace(&mut held.counted, received);
            Demand { allowed: held.allowed.unwrap_or(cap), used: (used as f64 / period.as_secs_f64()) as u64 }
        };
        let mut links: Vec<_> = peers.values_mut().filter_map(|peer| peer.link.as_mut()).collect();
        let demands: Vec<_> = links.iter_mut().map(|held| demand(held)).collect();
        let share = cap::fair_share(cap, &demands);
        for (held, Demand { allowed, used }) in links.into_iter().zip(demands) {
            // Telling costs bytes too, so a peer that is sending nothing is left with an old share.
            if used > 0 && allowed.abs_diff(share) > share / 20 {
                held.allow(share);
            }
        }
    }

    fn take_pulses(&self, now: Instant) {
        let mut peers = self.peers.lock();
        peers.values_mut().for_each(|peer| peer.observe(now));
        self.thrift.lock().take_stock(now, peers.values().map(|peer| (peer.vital, peer.health())));
        let links: Vec<_> = peers.values().filter_map(|peer| peer.link.as_ref()).collect();
        let pulses: Vec<_> = links.iter().map(|held| held.carrier.pulse(|pulse| *pulse)).collect();
        for index in pulse::due_for_ping(&pulses, now) {
            links[index].carrier.ping(now);
        }
        for (held, pulse) in links.iter().zip(pulses) {
            if held.carrier.health() == Health::Dead || held.carrier.flow(now) == Flow::Stalled {
                held.closed.cancel();
            } else if pulse.owes_answer(now) {
                held.carrier.signal(Frame::Pong);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::NodeId;
    use hawser_trust::Credentials;

    use super::*;

    /// Who dialled the link that `me` is left with, once each of `diallers` has opened one with `other`.
    /// The second part says whether it is the first of them.
    async fn kept(me: &Credentials, other: Peer, turn: Duration, diallers: [SiteId; 2]) -> (SiteId, bool) {
        let net = Net::bind("127.0.0.1:0", me.identity(NodeId(1))).await.unwrap();
        let links = net.open_links(None);
        let [first, _] = diallers.map(|dialler| {
            let wire = Wire {
                readers: vec![Box::new(tokio::io::empty())],
                writers: vec![Box::new(tokio::io::sink())],
                peer: Some(other),
                round_trip: Duration::ZERO,
                path: None,
            };
            links.keeper.clone().adopt(other.site, dialler, wire).unwrap();
            links.set_taking_turns(&[(other.site, turn)].into());
            links.keeper.peers.lock()[&other.site].link.as_ref().unwrap().closed.clone()
        });
        let peers = links.keeper.peers.lock();
        (peers[&other.site].link.as_ref().unwrap().dialler, !first.is_cancelled())
    }

    #[tokio::test]
    async fn a_turn_holds_off_a_twin_but_has_no_say_in_a_crossing() {
        let bergen = Credentials::found_fleet("bergen".parse().unwrap());
        let skarv = bergen.for_site(&"skarv".parse().unwrap()).unwrap();
        let turn = Duration::from_secs(600);
        for (me, other) in [(&bergen, &skarv), (&skarv, &bergen)] {
            let (here, other) = (me.identity(NodeId(1)).me.site, other.identity(NodeId(2)).me);
            for diallers in [[here, other.site], [other.site, here]] {
                for turn in [Duration::ZERO, turn] {
                    assert_eq!(kept(me, other, turn, diallers).await.0, here.min(other.site));
                }
            }
            assert!(kept(me, other, turn, [other.site; 2]).await.1);
            assert!(!kept(me, other, Duration::ZERO, [other.site; 2]).await.1);
        }
    }
}
