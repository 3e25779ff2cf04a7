//! Which notices a gateway knows, and what it tells each peer of them.
//!
//! Invariant: a site has another's notices from one link at a time, its *source* for that site, and only while the source
//! still offers them. So nothing is renewed or timed out: notices lapse with the last way to their site.
//!
//! When Kari opens a drawing on skarv, skarv offers its notices to bergen, which wants them and offers them on. Another vessel
//! wants them from bergen. From then on only differences flow. If skarv is cut off, bergen takes its offer back.
//!
//! [`Board`] has no clock, socket or thread.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hawser_model::{MAX_NOTICES, Notice, Notices, SiteId};
use serde::{Deserialize, Serialize};

/// From a vessel by way of two offices to another vessel, and one to spare. It also ends an offer that goes round in a circle.
const MAX_HOPS: u8 = 4;
const MAX_SITES: usize = 1024;

/// Notices get one part in so many of a link. A vessel has three links at most.
const SHARE: u64 = 300;
const LEAST_BYTES_A_SECOND: u64 = 400;
/// So much of its share a quiet link may save up.
const SAVED_UP: Duration = Duration::from_secs(5);
/// Rather more than each takes on the wire. A packet includes its acknowledgement.
const PACKET_BYTES: f64 = 200.0;
const NEWS_BYTES: f64 = 8.0;
const BEGUN_BYTES: f64 = 24.0;
const ENDED_BYTES: f64 = 2.0;
/// News for a narrow link is gathered for this long, since a packet costs as much as eight notices.
const NARROW_PAUSE: Duration = Duration::from_secs(1);
const NARROW_BELOW_RATE: u64 = 625_000;

/// What two gateways say to each other about notices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// I can pass on the notices of these sites, which are so many links away.
    Offer(BTreeMap<SiteId, u8>),
    /// Keep me told of those of these.
    Want(BTreeSet<SiteId>),
    News(Vec<News>),
    /// An administrator has ended this notice of that site. It goes from source to source.
    End(SiteId, Notice),
}

/// How one site's notices differ from what the link has carried of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct News {
    pub site: SiteId,
    /// By their positions in that.
    pub ended: BTreeSet<usize>,
    pub begun: Vec<Notice>,
}

/// Shared, so that a list which has not changed compares at once.
type List = Arc<BTreeSet<Notice>>;

impl News {
    fn apply(&self, lists: &mut BTreeMap<SiteId, List>) {
        let old = lists.remove(&self.site).unwrap_or_default();
        let kept = old.iter().enumerate().filter(|(at, _)| !self.ended.contains(at)).map(|(_, it)| it);
        let new = BTreeSet::from_iter(kept.chain(&self.begun).copied().take(MAX_NOTICES));
        if !new.is_empty() && lists.len() < MAX_SITES {
            lists.insert(self.site, new.into());
        }
    }
}

#[derive(Default)]
struct Peer {
    /// Of the link, in bytes a second.
    rate: u64,
    offers: BTreeMap<SiteId, u8>,
    wants: BTreeSet<SiteId>,
    heard: BTreeMap<SiteId, List>,
    offered: BTreeMap<SiteId, u8>,
    wanted: BTreeSet<SiteId>,
    told: BTreeMap<SiteId, List>,
    /// When the link's share will have paid for all that it has been sent.
    paid_at: Duration,
    quiet_until: Duration,
}

pub(crate) struct Board {
    me: SiteId,
    peers: BTreeMap<SiteId, Peer>,
    /// Each with how far the site is from here.
    sources: BTreeMap<SiteId, (SiteId, u8)>,
    /// This site's are here from its first notice on, so a fleet that has had none says nothing.
    known: BTreeMap<SiteId, List>,
    /// Changes whenever other sites' notices do.
    pub edition: u64,
}

impl Board {
    pub fn new(me: SiteId, edition: u64) -> Self {
        Self { me, peers: BTreeMap::new(), sources: BTreeMap::new(), known: BTreeMap::new(), edition }
    }

    /// Other sites' notices, as of the last [`Self::poll`]. A site whose notices have all ended is listed while it is within reach.
    pub fn elsewhere(&self) -> Notices {
        let list = |site| self.known.get(site).map(|list| BTreeSet::clone(list)).unwrap_or_default();
        self.sources.keys().map(|site| (*site, list(site))).collect()
    }

    /// Whom to pass an [`Message::End`] on to.
    pub fn source_of(&self, site: SiteId) -> Option<SiteId> {
        Some(self.sources.get(&site)?.0)
    }

    pub fn handle_own(&mut self, notices: impl IntoIterator<Item = Notice>) {
        let own = BTreeSet::from_iter(notices.into_iter().take(MAX_NOTICES));
        if self.known.get(&self.me).map_or(!own.is_empty(), |old| **old != own) {
            self.known.insert(self.me, own.into());
        }
    }

    /// There is a new link to `peer`, in place of any other.
    pub fn handle_connected(&mut self, peer: SiteId) {
        self.peers.insert(peer, Peer::default());
    }

    pub fn handle_disconnected(&mut self, peer: SiteId) {
        self.peers.remove(&peer);
    }

    /// Returns a notice that is to be ended.
    pub fn handle_message(&mut self, from: SiteId, message: Message) -> Option<(SiteId, Notice)> {
        let peer = self.peers.get_mut(&from)?;
        match message {
            Message::Offer(offers) => peer.offers = offers.into_iter().take(MAX_SITES).collect(),
            Message::Want(wants) => peer.wants = wants.into_iter().take(MAX_SITES).collect(),
            Message::News(news) => news.iter().take(MAX_SITES).for_each(|it| it.apply(&mut peer.heard)),
            Message::End(site, notice) => return peer.wants.contains(&site).then_some((site, notice)),
        }
        None
    }

    /// What to send. Each message must arrive, in order, unless its link ends. `rate_to` is in bytes a second.
    pub fn poll(&mut self, now: Duration, rate_to: impl Fn(SiteId) -> u64) -> Vec<(SiteId, Message)> {
        self.peers.iter_mut().for_each(|(id, peer)| peer.rate = rate_to(*id));
        self.choose_sources();
        let mut messages = Vec::new();
        for (id, peer) in &mut self.peers {
            let (theirs, others): (Vec<_>, Vec<_>) = self.sources.iter().partition(|(_, it)| it.0 == *id);
            let wanted = BTreeSet::from_iter(theirs.into_iter().map(|(site, _)| *site));
            let relayed = others.into_iter().map(|(site, (_, hops))| (*site, *hops));
            let own = self.known.contains_key(&self.me).then_some((self.me, 0));
            // A peer that is nearer to a site has no use for the offer.
            let is_of_use = |(site, hops): &(SiteId, u8)| {
                site != id && *hops < MAX_HOPS && peer.offers.get(site).is_none_or(|theirs| theirs >= hops)
            };
            let offered = BTreeMap::from_iter(relayed.chain(own).filter(is_of_use));
            if offered != peer.offered {
                peer.offered = offered.clone();
                messages.push((*id, Message::Offer(offered)));
            }
            if wanted != peer.wanted {
                peer.wanted = wanted.clone();
                messages.push((*id, Message::Want(wanted)));
            }
            messages.extend(peer.news(now, &self.known).map(|news| (*id, news)));
        }
        messages
    }

    fn choose_sources(&mut self) {
        let mut best = BTreeMap::new();
        for (id, peer) in &self.peers {
            for (site, &hops) in peer.offers.iter().filter(|it| *it.0 != self.me && *it.1 < MAX_HOPS) {
                // A new source has to send everything again, which is not worth it to save one relay.
                let is_change = self.source_of(*site) != Some(*id);
                let cost = (hops.max(1), hops > 0 && peer.rate < NARROW_BELOW_RATE, is_change, hops, *id);
                best.entry(*site).and_modify(|least| *least = cost.min(*least)).or_insert(cost);
            }
        }
        let has_other_sites = !best.keys().eq(self.sources.keys());
        self.sources = best.into_iter().map(|(site, (.., hops, id))| (site, (id, hops + 1))).collect();
        let heard =
            self.sources.iter().filter_map(|(site, (id, _))| self.peers[id].heard.get_key_value(site));
        let lists = heard.chain(self.known.get_key_value(&self.me));
        let known = BTreeMap::from_iter(lists.map(|(site, list)| (*site, list.clone())));
        self.edition = self.edition.wrapping_add((has_other_sites || known != self.known).into());
        self.known = known;
    }
}

impl Peer {
    /// As much as the link's share allows: all that has ended, and the latest of what has begun.
    fn news(&mut self, now: Duration, known: &BTreeMap<SiteId, List>) -> Option<Message> {
        let share = (self.rate / SHARE).max(LEAST_BYTES_A_SECOND) as f64;
        let credit = (now + SAVED_UP).saturating_sub(self.paid_at.max(now)).as_secs_f64() * share;
        if now < self.quiet_until || credit < 2.0 * PACKET_BYTES {
            return None;
        }
        let (mut all, mut begun, none) = (Vec::new(), Vec::new(), List::default());
        for site in &self.wants | &self.told.keys().copied().collect() {
            let due = known.get(&site).filter(|_| self.wants.contains(&site)).unwrap_or(&none);
            let told = self.told.get(&site).unwrap_or(&none);
            if told == due {
                self.told.entry(site).and_modify(|told| *told = due.clone());
                continue;
            }
            let ended = told.iter().enumerate().filter(|(_, it)| !due.contains(it)).map(|(at, _)| at);
            begun.extend(due.difference(told).map(|notice| (all.len(), *notice)));
            all.push(News { site, ended: ended.collect(), begun: Vec::new() });
        }
        let bytes_of = |all: &[News]| {
            let bytes = |it: &News| it.ended.len() as f64 * ENDED_BYTES + it.begun.len() as f64 * BEGUN_BYTES;
            PACKET_BYTES + all.iter().map(|it| NEWS_BYTES + bytes(it)).sum::<f64>()
        };
        begun.sort_unstable_by_key(|(_, notice)| Reverse(notice.since));
        begun.truncate(((credit - bytes_of(&all)) / BEGUN_BYTES) as usize);
        begun.into_iter().for_each(|(index, notice)| all[index].begun.push(notice));
        all.retain(|news| !news.ended.is_empty() || !news.begun.is_empty());
        if all.is_empty() {
            return None;
        }
        all.iter().for_each(|news| news.apply(&mut self.told));
        self.paid_at = self.paid_at.max(now) + Duration::from_secs_f64(bytes_of(&all) / share);
        if self.rate < NARROW_BELOW_RATE {
            self.quiet_until = now + NARROW_PAUSE;
        }
        Some(Message::News(all))
    }
}
