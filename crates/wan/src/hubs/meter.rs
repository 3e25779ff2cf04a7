//! How fast this site's link is in each direction, judged only by the traffic that it carries.
//!
//! Traffic proves what a link can do. What it cannot do shows when a sender stays *backed up*, and then either end may
//! be the cause. So both take the rate as their limit, unless the other is known to be slow or is sharing its link out.
//! The innocent one drops the limit when it does better, or once the other has stayed slow. If an office sends to a
//! vessel at 2 Mbit/s, both suspect themselves. The vessel turns to another hub, which has no reason to.
//!
//! Rates are in bytes a second.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_model::SiteId;
use hawser_net::{FAR_AWAY, Traffic};

/// One rate is of another class than a second if it is this many times larger.
pub const CLASS_RATIO: u64 = 3;

/// Until there is traffic: a satellite link's rate, and an office's.
const FAR_GUESS: u64 = 250_000;
const NEAR_GUESS: u64 = 2_500_000;
/// Well short of [`FAR_AWAY`], so that a queue does not move a site back and forth.
const NEAR_AGAIN: Duration = Duration::from_millis(250);

/// More than statuses and a few saves come to.
const IN_USE_RATE: u64 = 4000;

/// Rates are taken over this time, and a sender must have been backed up for as long again.
const WINDOW: Duration = Duration::from_secs(2);
const BACKED_UP_FOR: Duration = Duration::from_secs(3);
/// How long a limit stands after its witness has turned out to be slow. It must have time to find another.
const SUSPECTED_FOR: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Up,
    Down,
}

#[derive(Default)]
pub struct Meter {
    is_far: bool,
    links: BTreeMap<SiteId, Flows>,
    gauges: [Gauge; 2],
}

#[derive(Default)]
struct Flows {
    /// The readings of the last [`WINDOW`].
    readings: VecDeque<(Duration, Traffic)>,
    rates: [u64; 2],
    /// Since when this site has been backed up, at a rate that is not climbing.
    backed_up_since: Option<Duration>,
}

#[derive(Default)]
struct Gauge {
    total: u64,
    largest_flow: u64,
    proved: u64,
    limit: Option<Limit>,
}

#[derive(Clone, Copy)]
struct Limit {
    rate: u64,
    witness: SiteId,
    at: Duration,
}

impl Flows {
    fn read(&mut self, now: Duration, latest: Traffic) {
        let last = self.readings.back().copied().filter(|(_, last)| last.opened == latest.opened);
        let Some((last_at, last)) = last else {
            return *self = Self { readings: [(now, latest)].into(), ..Self::default() };
        };
        while self.readings.get(1).is_some_and(|(at, _)| *at + WINDOW <= now) {
            self.readings.pop_front();
        }
        let (first_at, first) = self.readings[0];
        let rate = |bytes: u64| (bytes as f64 / WINDOW.max(now - first_at).as_secs_f64()) as u64;
        let rates =
            [rate(latest.sent_bytes - first.sent_bytes), rate(latest.received_bytes - first.received_bytes)];
        let is_backed_up = latest.backed_up.saturating_sub(last.backed_up) > (now - last_at) * 2 / 3;
        let is_climbing = rates[0] > self.rates[0] * 5 / 4;
        let since = self.backed_up_since.unwrap_or(last_at);
        let since =
            if is_climbing { since.max((now + WINDOW / 2).saturating_sub(BACKED_UP_FOR)) } else { since };
        (self.rates, self.backed_up_since) = (rates, is_backed_up.then_some(since));
        self.readings.push_back((now, latest));
    }
}

impl Meter {
    /// Takes a reading of every link that there is.
    pub fn read(
        &mut self,
        now: Duration,
        traffic: &BTreeMap<SiteId, Traffic>,
        is_slow: impl Fn(SiteId) -> bool,
    ) {
        let nearest = traffic.values().map(|link| link.round_trip).min();
        let is_far = nearest.map_or(self.is_far, |it| it >= if self.is_far { NEAR_AGAIN } else { FAR_AWAY });
        if std::mem::replace(&mut self.is_far, is_far) != is_far {
            // It is another link.
            self.gauges = Default::default();
            self.links.clear();
        }
        self.links.retain(|site, _| traffic.contains_key(site));
        traffic.iter().for_each(|(site, link)| self.links.entry(*site).or_default().read(now, *link));
        for (way, gauge) in self.gauges.iter_mut().enumerate() {
            let flows = || self.links.values().map(|flows| flows.rates[way]);
            (gauge.total, gauge.largest_flow) = (flows().sum(), flows().max().unwrap_or(0));
            gauge.proved = gauge.proved.max(gauge.total);
            gauge.limit.take_if(|limit| {
                gauge.total > 2 * limit.rate || is_slow(limit.witness) && now >= limit.at + SUSPECTED_FOR
            });
        }
    }

    /// The peers to which this site has more to send than gets through.
    pub fn backed_up(&self, now: Duration) -> Vec<SiteId> {
        let lasts = |flows: &Flows| flows.backed_up_since.is_some_and(|since| now >= since + BACKED_UP_FOR);
        self.links.iter().filter(|(_, flows)| lasts(flows)).map(|(site, _)| *site).collect()
    }

    /// Whether the flow is one of several alike that fill this site's link. Then it says nothing of the peer's.
    pub fn is_shared(&self, peer: SiteId, way: Way) -> bool {
        let (flow, gauge) = (self.flow(peer, way), &self.gauges[way as usize]);
        flow < gauge.total * 2 / 3
            && flow * CLASS_RATIO > gauge.largest_flow
            && gauge.total > gauge.proved / 2
    }

    /// The flow is backed up, and nothing at the other end explains that.
    pub fn suspect(&mut self, now: Duration, witness: SiteId, way: Way) {
        let (flow, gauge) = (self.flow(witness, way), &mut self.gauges[way as usize]);
        if flow * CLASS_RATIO > gauge.largest_flow {
            gauge.limit = Some(Limit { rate: gauge.total, witness, at: now });
        }
    }

    /// The rate of the slower direction. An office's untried direction is taken to be as fast as its other, and the
    /// primary for an office, however far its peers are.
    pub fn rate(&self, is_primary: bool) -> u64 {
        let [up, down] = &self.gauges;
        let guess =
            if self.is_far && !is_primary { FAR_GUESS } else { NEAR_GUESS.max(up.proved).max(down.proved) };
        let rate = |gauge: &Gauge| gauge.limit.map_or(gauge.proved.max(guess), |limit| limit.rate);
        self.gauges.iter().map(rate).min().unwrap_or(guess)
    }

    /// Whether anything speaks against this site's link. One that is merely untried is given the chance to prove itself.
    pub fn has_doubts(&self, is_primary: bool) -> bool {
        let is_limiting =
            |gauge: &Gauge| gauge.limit.is_some_and(|limit| limit.rate <= self.rate(is_primary));
        self.is_far && !is_primary || self.gauges.iter().any(is_limiting)
    }

    pub fn is_in_use(&self) -> bool {
        self.gauges.iter().any(|gauge| gauge.largest_flow >= IN_USE_RATE)
    }

    /// Whether bytes were pouring in from `peer` until the last reading, and none has come since.
    pub fn has_dried_up(&self, peer: SiteId) -> bool {
        let Some(flows) = self.links.get(&peer) else { return false };
        let mut received = flows.readings.iter().rev().map(|(_, reading)| reading.received_bytes);
        let (latest, last, before) = (received.next(), received.next(), received.next());
        latest == last && last > before && flows.rates[Way::Down as usize] >= IN_USE_RATE
    }

    fn flow(&self, peer: SiteId, way: Way) -> u64 {
        self.links.get(&peer).map_or(0, |flows| flows.rates[way as usize])
    }
}
