//! How fast this site's link is in each direction, judged only by the traffic that it carries.
//!
//! Traffic proves what a link can do. What it cannot do shows when a sender stays *backed up*, and then either end may
//! be the cause. So both *suspect* that rate to be their limit, unless the other is known to be slow or is sharing its link out.
//! That other is the *witness*, and is heard once, ten seconds later: if it is slow then, the suspicion is dropped. Otherwise
//! it becomes a *limit*, which stands until the link does better. If an office sends to a vessel at 2 Mbit/s, both suspect themselves.
//! The vessel turns to another hub, which has no reason to, and so is a witness that stays an office.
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
/// A link that is near again within this time was only held up, and keeps its limits.
const HELD_UP_FOR: Duration = Duration::from_secs(60);

/// More than statuses and a few saves come to.
const IN_USE_RATE: u64 = 4000;

/// Rates are taken over this time, and a sender must have been backed up for as long again.
const WINDOW: Duration = Duration::from_secs(2);
const BACKED_UP_FOR: Duration = Duration::from_secs(3);
/// How long until a witness is heard. The site must have time to find another.
const SUSPECTED_FOR: Duration = Duration::from_secs(10);
/// A stall is not a rate, so no limit is lower than what the link has carried within this time.
const LATELY: Duration = Duration::from_secs(6);

/// When more flows than this are backed up at once, their shares are too uneven to tell a slow peer by.
const CROWD: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Up,
    Down,
}

#[derive(Default)]
pub struct Meter {
    is_far: bool,
    /// While it is far: since when, and its limits before that.
    when_near: Option<(Duration, [Option<u64>; 2])>,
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
    /// The totals of [`LATELY`].
    totals: VecDeque<(Duration, u64)>,
    suspicion: Option<Suspicion>,
    limit: Option<u64>,
}

#[derive(Clone, Copy)]
struct Suspicion {
    rate: u64,
    witness: SiteId,
    since: Duration,
}

impl Gauge {
    fn ceiling(&self) -> Option<u64> {
        self.suspicion.map(|suspicion| suspicion.rate).or(self.limit)
    }

    /// Takes account of a new total. Returns the limit, if that has disproved it.
    fn review(&mut self, now: Duration, is_backed_up: bool, is_slow: impl Fn(SiteId) -> bool) -> Option<u64> {
        let total = self.total;
        self.proved = self.proved.max(total);
        while self.totals.pop_front_if(|(at, _)| *at + LATELY < now).is_some() {}
        self.totals.push_back((now, total));
        if is_backed_up {
            // A sender that does better and is still backed up had only been measured too low.
            let rates = self.suspicion.iter_mut().map(|it| &mut it.rate).chain(&mut self.limit);
            rates.for_each(|rate| *rate = total.max(*rate));
        }
        self.suspicion.take_if(|it| total > 2 * it.rate);
        let heard = self.suspicion.take_if(|it| now >= it.since + SUSPECTED_FOR);
        self.limit = heard.filter(|it| !is_slow(it.witness)).map(|it| it.rate).or(self.limit);
        self.limit.take_if(|limit| total > 2 * *limit)
    }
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
        // A lesser flow may only be waiting for acknowledgements, which are stuck behind the greater.
        let is_backed_up = latest.backed_up.saturating_sub(last.backed_up) > (now - last_at) * 2 / 3
            && 2 * rates[0] > rates[1];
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
            // It is probably another link.
            let earlier =
                self.when_near.filter(|(since, _)| now < *since + HELD_UP_FOR).unwrap_or_default().1;
            self.when_near = is_far.then(|| (now, self.gauges.each_ref().map(|gauge| gauge.limit)));
            self.gauges = earlier.map(|limit| Gauge { limit, ..Gauge::default() });
            self.links.clear();
        }
        self.links.retain(|site, _| traffic.contains_key(site));
        traffic.iter().for_each(|(site, link)| self.links.entry(*site).or_default().read(now, *link));
        let is_backed_up = self.links.values().any(|flows| flows.backed_up_since.is_some());
        for way in [Way::Up, Way::Down] {
            let (flows, gauge) =
                (|| self.links.values().map(|it| it.rates[way as usize]), &mut self.gauges[way as usize]);
            (gauge.total, gauge.largest_flow) = (flows().sum(), flows().max().unwrap_or(0));
            if let Some(disproved) = gauge.review(now, is_backed_up && way == Way::Up, &is_slow) {
                // A link that was as narrow both ways has been replaced, and the other way may not soon be tried.
                self.gauges[1 - way as usize]
                    .limit
                    .take_if(|limit| limit.abs_diff(disproved) < disproved / 8);
            }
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
        let backed_up = self.links.values().filter(|flows| flows.backed_up_since.is_some());
        way == Way::Up && backed_up.count() > CROWD
            || flow < gauge.total * 2 / 3
                && flow * CLASS_RATIO > gauge.largest_flow
                && gauge.total > gauge.proved / 2
    }

    /// The flow is backed up, and nothing at the other end explains that.
    pub fn suspect(&mut self, now: Duration, witness: SiteId, way: Way) {
        let (flow, gauge) = (self.flow(witness, way), &mut self.gauges[way as usize]);
        if flow * CLASS_RATIO <= gauge.largest_flow {
            return;
        }
        let rate = gauge.totals.iter().map(|(_, total)| *total).max().unwrap_or(0);
        if gauge.limit.is_none_or(|limit| 2 * rate < limit) {
            let since = gauge.suspicion.filter(|it| it.witness == witness).map_or(now, |it| it.since);
            gauge.suspicion = Some(Suspicion { rate, witness, since });
        }
    }

    /// The rate of the slower direction. An office's untried direction is taken to be as fast as its other, and the
    /// primary for an office, however far its peers are.
    pub fn rate(&self, is_primary: bool) -> u64 {
        let [up, down] = &self.gauges;
        let guess =
            if self.is_far && !is_primary { FAR_GUESS } else { NEAR_GUESS.max(up.proved).max(down.proved) };
        let rate = |gauge: &Gauge| gauge.ceiling().unwrap_or(gauge.proved.max(guess));
        self.gauges.iter().map(rate).min().unwrap_or(guess)
    }

    /// Whether anything speaks against this site's link. One that is merely untried is given the chance to prove itself.
    pub fn has_doubts(&self, is_primary: bool) -> bool {
        let is_limiting = |gauge: &Gauge| gauge.ceiling().is_some_and(|rate| rate <= self.rate(is_primary));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_narrow_link_that_was_measured_too_low_does_not_pass_for_an_untried_one() {
        let (mut meter, hub, zero) = (Meter::default(), SiteId(1), Duration::ZERO);
        let mut link = Traffic {
            opened: std::time::Instant::now(),
            sent_bytes: 0,
            received_bytes: 0,
            backed_up: zero,
            round_trip: zero,
            is_well: true,
        };
        for second in 0..20 {
            let now = Duration::from_secs(second);
            link.sent_bytes += if second < 10 { 50_000 } else { 125_000 };
            link.backed_up = now;
            meter.read(now, &[(hub, link)].into(), |_| false);
            if second == 9 {
                meter.suspect(now, hub, Way::Up);
            }
        }
        assert_eq!(meter.rate(false), 125_000);
    }

    #[test]
    fn a_sender_that_is_backed_up_to_a_crowd_blames_none_of_them() {
        for (peers, is_shared) in [(2, false), (30, true)] {
            let (mut meter, opened) = (Meter::default(), std::time::Instant::now());
            for now in (0..9).map(Duration::from_secs) {
                let link = |peer| {
                    let (sent_bytes, round_trip) =
                        (now.as_secs() * if peer == 0 { 5_000 } else { 80_000 }, Duration::ZERO);
                    (
                        SiteId(peer),
                        Traffic {
                            opened,
                            sent_bytes,
                            received_bytes: 0,
                            backed_up: now,
                            round_trip,
                            is_well: true,
                        },
                    )
                };
                meter.read(now, &(0..peers).map(link).collect(), |_| false);
            }
            assert_eq!(meter.is_shared(SiteId(0), Way::Up), is_shared);
        }
    }

    /// The rate that is left after a minute with one peer. Each second gives the bytes sent and received, whether the
    /// sender is backed up, and whether the peer is slow.
    fn rate_after(each_second: impl Fn(u64) -> (u64, u64, bool, bool)) -> u64 {
        let (mut meter, peer, zero) = (Meter::default(), SiteId(1), Duration::ZERO);
        let opened = std::time::Instant::now();
        let mut link = Traffic {
            opened,
            sent_bytes: 0,
            received_bytes: 0,
            backed_up: zero,
            round_trip: zero,
            is_well: true,
        };
        for second in 0..60 {
            let (now, (sent, received, is_backed_up, is_slow)) =
                (Duration::from_secs(second), each_second(second));
            link.sent_bytes += sent;
            link.received_bytes += received;
            link.backed_up += Duration::from_secs(is_backed_up.into());
            meter.read(now, &[(peer, link)].into(), |_| is_slow);
            if !meter.backed_up(now).is_empty() && !is_slow {
                meter.suspect(now, peer, Way::Up);
            }
        }
        meter.rate(false)
    }

    #[test]
    fn a_limit_outlasts_some_seconds_of_long_round_trips_but_not_a_voyage() {
        for (seconds, rate) in [(20, 125_000), (100, NEAR_GUESS)] {
            let (mut meter, opened, zero) = (Meter::default(), std::time::Instant::now(), Duration::ZERO);
            meter.gauges[Way::Up as usize].limit = Some(125_000);
            for (now, round_trip) in [(zero, FAR_AWAY), (Duration::from_secs(seconds), zero)] {
                let link = Traffic {
                    opened,
                    sent_bytes: 0,
                    received_bytes: 0,
                    backed_up: zero,
                    round_trip,
                    is_well: true,
                };
                meter.read(now, &[(SiteId(1), link)].into(), |_| false);
            }
            assert_eq!(meter.rate(false), rate);
        }
    }

    #[test]
    fn only_a_witness_that_is_slow_at_the_time_clears_a_link() {
        let rate = |slow_from| {
            rate_after(|second| (if second < 20 { 125_000 } else { 0 }, 0, second < 20, second >= slow_from))
        };
        assert_eq!([rate(8), rate(25)], [NEAR_GUESS, 125_000]);
    }

    #[test]
    fn a_stall_does_not_become_a_limit_that_any_trickle_would_lift() {
        let sent = |second| match second {
            ..20 => 125_000,
            20..23 => 1000,
            _ => 5000,
        };
        assert_eq!(rate_after(|second| (sent(second), 0, second < 23, false)), 125_000);
    }

    #[test]
    fn asks_that_wait_for_a_choked_peers_acknowledgements_are_no_limit() {
        assert_eq!(rate_after(|_| (10_000, 125_000, true, false)), NEAR_GUESS);
    }
}
