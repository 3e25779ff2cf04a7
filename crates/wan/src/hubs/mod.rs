//! Which sites are slow, which office each of those trades with, and which links nobody needs.
//!
//! Each site decides only about itself, from its own [`meter`] and what its peers say of themselves, so there is nothing
//! to agree on and nothing to repair. A site is *slow* if sites that are several times faster can carry it and its like.
//! It then takes one of them as its *hub*, keeps a link to a *standby* and to the primary, and does without the rest.
//! When the hub stops answering, the standby is the best that is left. All other sites are *offices*. A wrong choice
//! costs only time: the [`Plan`] says whom to ask first, and any peer is asked after that.
//!
//! [`Hubs`] has no clock, socket or thread. [`steward`] supplies them.

mod meter;
mod plan;
pub(crate) mod steward;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hawser_model::SiteId;
use hawser_net::Traffic;
use serde::{Deserialize, Serialize};

use meter::{CLASS_RATIO, Meter, Way};
pub use plan::{Plan, Rank, Spread, Standing};

/// How often to call [`Hubs::handle_traffic`].
pub const TICK: Duration = Duration::from_millis(500);

/// 50 Mbit/s. Above that, what holds a transfer up is as often a busy machine as its link.
const NEVER_SLOW_RATE: u64 = 6_250_000;
/// With no more members than this, all links together cost little.
const FEW_MEMBERS: usize = 4;
/// The primary's link also carries the whole fleet's log. A number that went by rates would move sites as those wobble.
const PRIMARYS_WARDS: usize = 2;

/// Any peer that finds the primary or the hub late would turn to a slow site itself, and make its link later still.
/// So a busy one is soon rid of them.
const BUSY_CLOSE_AFTER: Duration = Duration::from_secs(4);
const IDLE_CLOSE_AFTER: Duration = Duration::from_secs(30);

/// What two gateways say to each other about their links.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Mine. The first on a link, and again when it changes.
    Standing(Arc<Standing>),
    /// I have more for you than gets through. See [`Meter::is_shared`].
    BackedUp { is_shared: bool },
    /// In answer to that.
    Receiving { is_shared: bool },
    /// Says nothing, but must be acknowledged, so that a link which has been cut is found out.
    Probe,
}

/// What to do next.
#[derive(Default)]
pub struct Actions {
    pub messages: Vec<(SiteId, Message)>,
    /// The sites that are in touch by way of a hub, so that no link to them need be opened.
    pub needless: BTreeSet<SiteId>,
    /// When to close the links to them that there are. Only a slow site does.
    pub close_after: Option<Duration>,
}

pub struct Hubs {
    members: BTreeSet<SiteId>,
    meter: Meter,
    peers: BTreeMap<SiteId, Peer>,
    plan: Plan,
    messages: Vec<(SiteId, Message)>,
}

#[derive(Default)]
struct Peer {
    heard: Option<Arc<Standing>>,
    told: Option<Arc<Standing>>,
    is_late: bool,
}

impl Hubs {
    pub fn new(me: SiteId) -> Self {
        let (members, meter, peers, messages) = Default::default();
        Self { members, meter, peers, plan: Plan { me, ..Plan::default() }, messages }
    }

    pub fn handle_members(&mut self, primary: SiteId, members: BTreeSet<SiteId>) {
        (self.plan.primary, self.members) = (primary, members);
    }

    /// As of the last [`Self::poll`].
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// There is a new link to `peer`, in place of any other.
    pub fn handle_connected(&mut self, peer: SiteId) {
        self.peers.insert(peer, Peer::default());
    }

    pub fn handle_disconnected(&mut self, peer: SiteId) {
        self.peers.remove(&peer);
    }

    /// A message for `peer` could not be sent.
    pub fn handle_unsent(&mut self, peer: SiteId) {
        self.peers.entry(peer).and_modify(|peer| peer.told = None);
    }

    pub fn handle_traffic(&mut self, now: Duration, traffic: &BTreeMap<SiteId, Traffic>) {
        self.meter.read(now, traffic, |site| self.plan.is_slow(site));
        for (site, peer) in &mut self.peers {
            peer.is_late = traffic.get(site).is_some_and(|link| !link.is_well);
        }
        for site in self.meter.backed_up(now) {
            self.messages.push((site, Message::BackedUp { is_shared: self.meter.is_shared(site, Way::Up) }));
        }
        let dry = self.peers.keys().filter(|site| self.meter.has_dried_up(**site));
        self.messages.extend(dry.map(|site| (*site, Message::Probe)));
    }

    pub fn handle_message(&mut self, now: Duration, site: SiteId, message: Message) {
        let Some(peer) = self.peers.get_mut(&site) else { return };
        let (way, is_shared) = match message {
            Message::Standing(standing) => return peer.heard = Some(standing),
            Message::Probe => return,
            Message::BackedUp { is_shared } => {
                let answer = Message::Receiving { is_shared: self.meter.is_shared(site, Way::Down) };
                self.messages.push((site, answer));
                (Way::Down, is_shared)
            }
            Message::Receiving { is_shared } => (Way::Up, is_shared),
        };
        if !is_shared && peer.heard.as_ref().is_some_and(|heard| !heard.is_slow) {
            self.meter.suspect(now, site, way);
        }
    }

    pub fn poll(&mut self) -> Actions {
        let prompt = self.peers.iter().filter(|(_, peer)| !peer.is_late);
        self.plan.peers = prompt.filter_map(|(site, peer)| Some((*site, peer.heard.clone()?))).collect();
        let own = self.own_standing();
        if *self.plan.own != own {
            self.plan.own = Arc::new(own);
        }
        let (own, mut messages) = (&self.plan.own, std::mem::take(&mut self.messages));
        for (site, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.told.as_ref() != Some(own)) {
            messages.push((*site, Message::Standing(peer.told.insert(own.clone()).clone())));
        }
        let needless = self.needless();
        self.plan.spares_links = needless.iter().any(|site| !self.peers.contains_key(site));
        let close_after = if self.meter.is_in_use() { BUSY_CLOSE_AFTER } else { IDLE_CLOSE_AFTER };
        Actions { messages, needless, close_after: self.plan.own.hub.map(|_| close_after) }
    }

    fn own_standing(&self) -> Standing {
        let Plan { me, primary, own, peers, .. } = &self.plan;
        let measured = self.meter.rate(me == primary);
        // A rate that merely wobbles is not worth telling everybody.
        let rate = if measured.abs_diff(own.rate) > own.rate / 4 { measured } else { own.rate };
        let is_faster = |peer: &&Arc<Standing>| !peer.is_slow && peer.rate / CLASS_RATIO >= rate;
        let (faster, alike): (Vec<_>, Vec<_>) = peers.values().partition(is_faster);
        let sum = |sites: &[&Arc<Standing>]| sites.iter().map(|site| site.rate).fold(0, u64::saturating_add);
        let is_carried = peers.is_empty() || sum(&faster) >= sum(&alike).saturating_add(rate);
        if is_carried && rate < NEVER_SLOW_RATE && self.meter.has_doubts(me == primary) {
            return Standing { rate, is_slow: true, hub: self.choose_hub(rate), ..Standing::default() };
        }
        let wards = self.heard().filter(|(_, peer)| peer.hub == Some(*me)).map(|(site, _)| *site).collect();
        let by_hubs = self.wards_of_others();
        let is_unreached =
            |site: &&SiteId| *site != me && !self.peers.contains_key(site) && !by_hubs.contains(site);
        let unreached = self.members.iter().filter(is_unreached).copied().collect();
        Standing { rate, is_slow: false, hub: None, wards, unreached }
    }

    /// The primary while it has room, since the log comes from there and one link is easier to pace than two.
    fn choose_hub(&self, rate: u64) -> Option<SiteId> {
        let Plan { me, primary, own, peers, .. } = &self.plan;
        let office = peers.get(primary).filter(|primary| !primary.is_slow);
        let has_room = office.is_some_and(|office| office.wards.range(..me).count() < PRIMARYS_WARDS);
        // One that has lost the primary would keep the site's work from being committed.
        let will_do = |hub: &SiteId| {
            let is_faster = peers.get(hub).is_some_and(|hub| !hub.is_slow && hub.rate / CLASS_RATIO >= rate);
            hub != primary && is_faster && (office.is_none() || self.plan.reaches(*hub, *primary))
        };
        let other = own.hub.filter(will_do).or_else(|| self.best_office(will_do)).filter(|_| !has_room);
        other.or(office.map(|_| *primary))
    }

    /// Each slow site draws its own lots, weighted by rate, so that they spread over the offices.
    fn best_office(&self, will_do: impl Fn(&SiteId) -> bool) -> Option<SiteId> {
        let Plan { me, primary, peers, .. } = &self.plan;
        let merit = |office: &SiteId| {
            let draw = -(plan::lot(*me, *office) as f64 / u64::MAX as f64).ln();
            (self.plan.reaches(*office, *primary), (peers[office].rate as f64 / draw) as u64)
        };
        self.plan.offices().filter(will_do).max_by_key(merit)
    }

    /// Also those that are late, since a moment's delay here is no reason for the whole fleet to change its plans.
    fn heard(&self) -> impl Iterator<Item = (&SiteId, &Standing)> {
        self.peers.iter().filter_map(|(site, peer)| Some((site, peer.heard.as_deref()?)))
    }

    fn wards_of_others(&self) -> BTreeSet<SiteId> {
        self.heard().flat_map(|(_, peer)| &peer.wards).copied().collect()
    }

    fn needless(&self) -> BTreeSet<SiteId> {
        let Plan { me, primary, own, peers, .. } = &self.plan;
        let mut needless = match own.hub {
            _ if self.members.len() <= FEW_MEMBERS || me == primary => BTreeSet::new(),
            None if own.is_slow => BTreeSet::new(),
            None => self.wards_of_others(),
            Some(hub) => {
                let standby = Some(*primary).filter(|it| *it != hub && self.plan.reaches(*it, hub));
                match standby.or_else(|| self.best_office(|office| *office != hub)) {
                    Some(standby) => &(&self.members - &peers[&hub].unreached) - &[hub, standby].into(),
                    None => peers[&hub].wards.clone(),
                }
            }
        };
        needless.retain(|site| site != me && site != primary);
        needless
    }
}
