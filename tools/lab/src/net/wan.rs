//! The wide-area network as a state machine: packets and the time go in, packets come out.
//!
//! A packet queues for its site's uplink, travels for half the pair's round trip, where it may be
//! lost, and queues for the other site's downlink. Each step is timed from when the last one was
//! due, not from when the caller noticed, so a late caller costs no rate.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Add, Sub};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cuts::Cuts;
use crate::link::Link;
use crate::schedule::Schedule;

/// A link with next to no delay still queues ten full packets, or TCP could not fill it.
const MIN_QUEUE_BYTES: usize = 15_000;

/// Bounds memory where a link has delay but no rate limit: about 300 MB of full packets.
const MAX_PACKETS_IN_FLIGHT: usize = 200_000;

/// What has crossed a link, in whole IP packets. Subtract two readings to measure an interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Wire {
    /// Bytes that took up time on the sender's link, including those lost later.
    pub sent_bytes: u64,
    /// Bytes that were delivered.
    pub received_bytes: u64,
    /// Packets that took up time on the sender's link.
    pub sent_packets: u64,
    /// Packets that were delivered.
    pub received_packets: u64,
    /// Packets lost at random, or for being over the MTU.
    pub lost_packets: u64,
    /// Packets dropped by a full queue.
    pub overflow_packets: u64,
}

impl Wire {
    fn combine(self, other: Self, with: fn(u64, u64) -> u64) -> Self {
        Self {
            sent_bytes: with(self.sent_bytes, other.sent_bytes),
            received_bytes: with(self.received_bytes, other.received_bytes),
            sent_packets: with(self.sent_packets, other.sent_packets),
            received_packets: with(self.received_packets, other.received_packets),
            lost_packets: with(self.lost_packets, other.lost_packets),
            overflow_packets: with(self.overflow_packets, other.overflow_packets),
        }
    }
}

impl Add for Wire {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add)
    }
}

impl Sub for Wire {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        self.combine(earlier, u64::saturating_sub)
    }
}

/// An IP packet between two machines.
pub struct Packet {
    pub sender: usize,
    pub receiver: usize,
    pub bytes: Vec<u8>,
}

/// What a packet in flight reaches next.
enum Stage {
    Downlink,
    Receiver,
}

/// One direction of a link: a first-in, first-out queue that drops at its tail.
#[derive(Clone, Copy, Default)]
struct Queue {
    busy_until: Duration,
}

impl Queue {
    /// When the packet's last bit will have left, or `None` if there is no room for it.
    fn admit(
        &mut self,
        now: Duration,
        link: &Link,
        rate_mbit: Option<f64>,
        bytes: usize,
    ) -> Option<Duration> {
        let time_for = |bytes: usize| match rate_mbit {
            Some(rate) => Duration::from_secs_f64(bytes as f64 * 8.0 / (rate * 1e6)),
            None => Duration::ZERO,
        };
        // One bandwidth-delay product is what takes one round trip to drain.
        let capacity = Duration::from_millis(link.round_trip_ms).max(time_for(MIN_QUEUE_BYTES));
        let done = self.busy_until.max(now) + time_for(bytes);
        (done - now <= capacity).then(|| {
            self.busy_until = done;
            done
        })
    }
}

struct SiteLink {
    schedule: Schedule,
    since: Duration,
    up: Queue,
    down: Queue,
    /// When its last packet reaches each other site.
    last_arrivals: Vec<Duration>,
}

pub struct Wan {
    pub cuts: Cuts,
    /// Machines on other hosts.
    pub elsewhere: BTreeSet<usize>,
    /// Packets for those, each with the time at which it reaches its downlink.
    pub leaving: Vec<(Duration, Packet)>,
    site_of: Vec<usize>,
    links: Vec<SiteLink>,
    /// By sending site, then receiving site.
    counts: Vec<Vec<Wire>>,
    /// By when they are due, then by when they were scheduled.
    in_flight: BTreeMap<(Duration, u64), (Stage, Packet)>,
    scheduled: u64,
    dice: ChaCha8Rng,
}

impl Wan {
    /// `site_of` gives each machine's position in `links`.
    pub fn new(site_of: Vec<usize>, links: &[Schedule], seed: u64) -> Self {
        let idle = |schedule: &Schedule| SiteLink {
            schedule: schedule.clone(),
            since: Duration::ZERO,
            up: Queue::default(),
            down: Queue::default(),
            last_arrivals: vec![Duration::ZERO; links.len()],
        };
        Self {
            cuts: Cuts::default(),
            elsewhere: BTreeSet::new(),
            leaving: Vec::new(),
            site_of,
            links: links.iter().map(idle).collect(),
            counts: vec![vec![Wire::default(); links.len()]; links.len()],
            in_flight: BTreeMap::new(),
            scheduled: 0,
            dice: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    pub fn link(&self, now: Duration, site: usize) -> Link {
        let link = &self.links[site];
        link.schedule.at(now.saturating_sub(link.since))
    }

    /// Packets already queued keep their times.
    pub fn reshape(&mut self, now: Duration, site: usize, schedule: Schedule) {
        (self.links[site].schedule, self.links[site].since) = (schedule, now);
    }

    pub fn wire_between(&self, from: usize, to: usize) -> Wire {
        self.counts[from][to]
    }

    /// What a site has sent to, and received from, all the others. Drops are of what it sent.
    pub fn wire(&self, site: usize) -> Wire {
        let outgoing = self.counts[site].iter().copied().fold(Wire::default(), Add::add);
        let incoming = self.counts.iter().map(|row| row[site]).fold(Wire::default(), Add::add);
        Wire {
            received_bytes: incoming.received_bytes,
            received_packets: incoming.received_packets,
            ..outgoing
        }
    }

    pub fn handle_packet(&mut self, now: Duration, packet: Packet) {
        let (from, to) = (self.site_of[packet.sender], self.site_of[packet.receiver]);
        // Packets for a neighbour are routed here only to be lost.
        if from == to || self.cuts.blocks(now, packet.sender, packet.receiver) {
            return;
        }
        let (near, far) = (self.link(now, from), self.link(now, to));
        let (bytes, up_mbit) = (packet.bytes.len(), near.up_mbit.or(near.rate_mbit));
        let count = &mut self.counts[from][to];
        let has_room = self.in_flight.len() < MAX_PACKETS_IN_FLIGHT;
        let Some(sent) = has_room.then(|| self.links[from].up.admit(now, &near, up_mbit, bytes)).flatten()
        else {
            count.overflow_packets += 1;
            return;
        };
        count.sent_packets += 1;
        count.sent_bytes += bytes as u64;
        if self.dice.random_bool(near.loss_percent.max(far.loss_percent) / 100.0)
            || !near.carries(bytes)
            || !far.carries(bytes)
        {
            count.lost_packets += 1;
            return;
        }
        let one_way = Duration::from_millis(near.round_trip_ms.max(far.round_trip_ms)) / 2;
        let mut arrival = sent + one_way;
        let jitter = Duration::from_millis(near.jitter_ms.max(far.jitter_ms)) / 2;
        if !jitter.is_zero() {
            // As on a real link, a late packet holds up those behind it.
            let last = &mut self.links[from].last_arrivals[to];
            arrival =
                (*last).clamp(arrival + self.dice.random_range(Duration::ZERO..jitter), arrival + jitter);
            *last = arrival;
        }
        match self.elsewhere.contains(&packet.receiver) {
            true => self.leaving.push((arrival, packet)),
            false => self.handle_arrival(arrival, packet),
        }
    }

    /// Takes a packet that reaches its downlink `at` that time.
    pub fn handle_arrival(&mut self, at: Duration, packet: Packet) {
        self.schedule(at, Stage::Downlink, packet);
    }

    /// When [`Self::poll_delivery`] next has work to do.
    pub fn next_due(&self) -> Option<Duration> {
        self.in_flight.first_key_value().map(|((due, _), _)| *due)
    }

    /// The next packet that has arrived by `now`, and when it did.
    pub fn poll_delivery(&mut self, now: Duration) -> Option<(Duration, Packet)> {
        while self.next_due()? <= now {
            let ((due, _), (stage, packet)) = self.in_flight.pop_first()?;
            if self.cuts.blocks(due, packet.sender, packet.receiver) {
                continue;
            }
            let (from, to) = (self.site_of[packet.sender], self.site_of[packet.receiver]);
            let shape = self.link(due, to);
            let (count, link) = (&mut self.counts[from][to], &mut self.links[to]);
            match stage {
                Stage::Downlink => match link.down.admit(due, &shape, shape.rate_mbit, packet.bytes.len()) {
                    Some(arrival) => self.schedule(arrival, Stage::Receiver, packet),
                    None => count.overflow_packets += 1,
                },
                Stage::Receiver => {
                    count.received_packets += 1;
                    count.received_bytes += packet.bytes.len() as u64;
                    return Some((due, packet));
                }
            }
        }
        None
    }

    fn schedule(&mut self, due: Duration, stage: Stage, packet: Packet) {
        self.scheduled += 1;
        self.in_flight.insert((due, self.scheduled), (stage, packet));
    }
}
