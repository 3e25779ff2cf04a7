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
use hawser_net::{Appetite, Traffic};
use serde::{Deserialize, Serialize};

use meter::{CLASS_RATIO, Meter, Way};
pub use plan::{Plan, Rank, Spread, Standing};

/// How often to call [`Hubs::handle_traffic`].
pub const TICK: Duration = Duration::from_millis(500);

/// 50 Mbit/s. Above that, what holds a transfer up is as often a busy machine as its link.
const NEVER_SLOW_RATE: u64 = 6_250_000;
/// See [`Hubs::handle_budget`].
const BUDGET_RATE: u64 = 250_000;
/// With no more members than this, all links together cost little.
const FEW_MEMBERS: usize = 4;
/// The primary's link also carries the whole fleet's log. A number that went by rates would move sites as those wobble.
const PRIMARYS_WARDS: usize = 2;

/// With more members than this, the primary sends the log to a few offices, and each of those to as many more.
const LARGE_FLEET: usize = 24;
const FED_BY_EACH: usize = 8;

/// A change of hubs costs what was on its way, and a new link's climb. So one that has been in use for this long is not
/// left for the primary.
const AT_WORK_AFTER: Duration = Duration::from_secs(5);

/// Any peer that finds the primary or the hub late would turn to a slow site itself, and make its link later still.
/// So a busy one is soon rid of them.
const BUSY_CLOSE_AFTER: Duration = Duration::from_secs(4);
const IDLE_CLOSE_AFTER: Duration = Duration::from_secs(30);

/// Each link that comes or goes changes a standing, which every peer is told. That is the cube of the fleet in messages,
/// just when it is overloaded and links are failing. So with many peers, news waits this long after the last.
const MANY_PEERS: usize = 16;
const TELL_MANY_EVERY: Duration = Duration::from_secs(2);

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
    /// How readily to open links to the other sites.
    pub appetite: Appetite,
}

/// Whom the log comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sources {
    /// While the primary is out of reach.
    pub hub: Option<SiteId>,
    /// Otherwise, if not from the primary.
    pub feeder: Option<SiteId>,
    pub is_large_fleet: bool,
}

pub struct Hubs {
    sources: Sources,
    members: BTreeSet<SiteId>,
    meter: Meter,
    has_budget: bool,
    peers: BTreeMap<SiteId, Peer>,
    plan: Plan,
    messages: Vec<(SiteId, Message)>,
    /// As of the last reading.
    now: Duration,
    quiet_until: Duration,
    hub_since: Duration,
}

#[derive(Default)]
struct Peer {
    heard: Option<Arc<Standing>>,
    told: Option<Arc<Standing>>,
    is_late: bool,
}

impl Hubs {
    pub fn new(me: SiteId) -> Self {
        let (members, meter, peers, messages, now, quiet_until, hub_since) = Default::default();
        Self {
            sources: Sources::default(),
            members,
            meter,
            has_budget: false,
            peers,
            plan: Plan { me, ..Plan::default() },
            messages,
            now,
            quiet_until,
            hub_since,
        }
    }

    pub fn handle_members(&mut self, primary: SiteId, members: BTreeSet<SiteId>) {
        (self.plan.primary, self.members) = (primary, members);
    }

    /// A link with a budget passes for a slow one, so that it carries each change once, and relays nothing.
    pub fn handle_budget(&mut self, has_budget: bool) {
        self.has_budget = has_budget;
    }

    /// As of the last [`Self::poll`].
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Likewise.
    pub fn sources(&self) -> Sources {
        self.sources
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
        self.now = now;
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
        // A large fleet's primary is accused by somebody all the time, and all sites change their plans if it gives in.
        let is_beyond_doubt = self.members.len() > LARGE_FLEET && self.plan.me == self.plan.primary;
        if !is_shared && !is_beyond_doubt && peer.heard.as_ref().is_some_and(|heard| !heard.is_slow) {
            self.meter.suspect(now, site, way);
        }
    }

    pub fn poll(&mut self) -> Actions {
        let prompt = self.peers.iter().filter(|(_, peer)| !peer.is_late);
        self.plan.peers = prompt.filter_map(|(site, peer)| Some((*site, peer.heard.clone()?))).collect();
        let own = self.own_standing();
        if own.hub != self.plan.own.hub {
            self.hub_since = self.now;
        }
        if *self.plan.own != own {
            self.plan.own = Arc::new(own);
        }
        let (own, mut messages) = (&self.plan.own, std::mem::take(&mut self.messages));
        let is_quiet = self.peers.len() >= MANY_PEERS && self.now < self.quiet_until;
        for (site, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.told.as_ref() != Some(own)) {
            // A new role cannot wait, nor can a ward, which may be one too many.
            let can_wait =
                peer.told.as_ref().is_some_and(|told| (told.is_slow, told.hub) == (own.is_slow, own.hub))
                    && peer.heard.as_ref().is_none_or(|heard| heard.hub != Some(self.plan.me));
            if can_wait && is_quiet {
                continue;
            } else if can_wait {
                self.quiet_until = self.now + TELL_MANY_EVERY;
            }
            messages.push((*site, Message::Standing(peer.told.insert(own.clone()).clone())));
        }
        let (hub, is_large_fleet) = (self.plan.own.hub, self.members.len() > LARGE_FLEET);
        let feeder = is_large_fleet.then(|| hub.or_else(|| self.office_above())).flatten();
        self.sources = Sources { hub, feeder, is_large_fleet };
        let needless = self.needless();
        self.plan.spares_links = needless.iter().any(|site| !self.peers.contains_key(site));
        let close_after = if self.meter.is_in_use() { BUSY_CLOSE_AFTER } else { IDLE_CLOSE_AFTER };
        let appetite = match self.plan.own.hub.map(|hub| self.standby(hub)) {
            None => Appetite::Unhurried,
            Some(None) => Appetite::Standby,
            Some(Some(_)) => Appetite::Sated,
        };
        Actions { messages, needless, appetite, close_after: self.plan.own.hub.map(|_| close_after) }
    }

    fn own_standing(&self) -> Standing {
        let Plan { me, primary, own, peers, .. } = &self.plan;
        let measured =
            self.meter.rate(me == primary).min(if self.has_budget { BUDGET_RATE } else { u64::MAX });
        // A rate that merely wobbles is not worth telling everybody.
        let rate = if measured.abs_diff(own.rate) > own.rate / 4 { measured } else { own.rate };
        let is_faster = |peer: &&Arc<Standing>| !peer.is_slow && peer.rate / CLASS_RATIO >= rate;
        let (faster, alike): (Vec<_>, Vec<_>) = peers.values().partition(is_faster);
        let sum = |sites: &[&Arc<Standing>]| sites.iter().map(|site| site.rate).fold(0, u64::saturating_add);
        // In a large fleet, a slow site's few links say nothing of how many there are to carry it.
        let is_carried = peers.is_empty()
            || self.members.len() > LARGE_FLEET && own.is_slow && !faster.is_empty()
            || sum(&faster) >= sum(&alike).saturating_add(rate);
        if is_carried && rate < NEVER_SLOW_RATE && (self.has_budget || self.meter.has_doubts(me == primary)) {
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
        let has_room = self.members.len() <= LARGE_FLEET
            && office.is_some_and(|office| office.wards.range(..me).count() < PRIMARYS_WARDS);
        // One that has lost the primary would keep the site's work from being committed.
        let will_do = |hub: &SiteId| {
            let is_faster = peers.get(hub).is_some_and(|hub| !hub.is_slow && hub.rate / CLASS_RATIO >= rate);
            hub != primary && is_faster && (office.is_none() || self.plan.reaches(*hub, *primary))
        };
        let is_at_work = self.meter.is_in_use() && self.now >= self.hub_since + AT_WORK_AFTER;
        let kept = own.hub.filter(will_do).filter(|_| is_at_work || !has_room);
        kept.or_else(|| self.best_office(will_do).filter(|_| !has_room)).or(office.map(|_| *primary))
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

    /// In the tree that the log goes down. All offices stand in one order, so however their views differ, there is no circle.
    fn office_above(&self) -> Option<SiteId> {
        let Plan { me, primary, .. } = &self.plan;
        let will_do = |(site, peer): &(&SiteId, &Standing)| {
            *site < me && *site != primary && !peer.is_slow && !peer.unreached.contains(primary)
        };
        let before = Vec::from_iter(self.heard().filter(will_do));
        Some(*before[(before.len() / FED_BY_EACH).checked_sub(1)?].0).filter(|_| me != primary)
    }

    /// Also those that are late, since a moment's delay here is no reason for the whole fleet to change its plans.
    fn heard(&self) -> impl Iterator<Item = (&SiteId, &Standing)> {
        self.peers.iter().filter_map(|(site, peer)| Some((site, peer.heard.as_deref()?)))
    }

    fn wards_of_others(&self) -> BTreeSet<SiteId> {
        self.heard().flat_map(|(_, peer)| &peer.wards).copied().collect()
    }

    fn standby(&self, hub: SiteId) -> Option<SiteId> {
        let primary = Some(self.plan.primary).filter(|it| *it != hub && self.plan.reaches(*it, hub));
        primary.or_else(|| self.best_office(|office| *office != hub))
    }

    fn needless(&self) -> BTreeSet<SiteId> {
        let Plan { me, primary, own, peers, .. } = &self.plan;
        let mut needless = match own.hub {
            _ if self.members.len() <= FEW_MEMBERS || me == primary => BTreeSet::new(),
            None if own.is_slow => BTreeSet::new(),
            None => self.wards_of_others(),
            Some(hub) => match self.standby(hub) {
                Some(standby) => &(&self.members - &peers[&hub].unreached) - &[hub, standby].into(),
                None => peers[&hub].wards.clone(),
            },
        };
        needless.retain(|site| site != me && site != primary);
        needless
    }
}
