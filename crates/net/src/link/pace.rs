//! How fast to send: as fast as bytes arrive, corrected so as to keep a short queue in front of the link.
//!
//! Loss says little on a radio link, so the queue itself is measured. Several times a round trip the
//! receiver reports when a packet arrived. The two clocks disagree, but by a constant, so any *transit*
//! time above the shortest is time spent queueing. Neither that nor the rate of arrival depends on
//! how the reports travel, so traffic in the other direction does not disturb this one.
//!
//! The wanted queue keeps the link busy, and makes the rate grow when there is room. It is longer for
//! a slow sender, so that senders who share a link even out.
//!
//! Times are in seconds, and rates in bytes a second.

mod loss;

use std::collections::VecDeque;

use loss::{Loss, Period, Verdict};

const PACKET: f64 = 1350.0;
/// These two are bytes in each round trip.
const FIRST_RATE: f64 = 32.0 * PACKET;
const LEAST_RATE: f64 = 2.0 * PACKET;
/// Ten gigabits a second, whatever a peer reports.
const MOST_RATE: f64 = 1.25e9;
/// The least round trip that is reckoned with: timers and busy machines blur anything shorter.
const LEAST_ROUND_TRIP: f64 = 0.05;
/// How late acknowledgements may be before sending stops.
const LATE_ACKS: f64 = 0.2;
/// Delay that says nothing of a queue.
const NOISE: f64 = 0.004;
/// How fast two clocks may drift apart.
const DRIFT: f64 = 0.0002;
/// A round trip *swamps* the link if it loses this many packets, and this many for each that arrives.
const SWAMPING_PACKETS: f64 = 100.0;
const SWAMPING_RATIO: f64 = 9.0;
/// A short cut also loses all that was in flight, but only once.
const SWAMPED_AFTER_ROUND_TRIPS: u32 = 3;
/// An error in the queue is corrected over this many round trips. Fewer would overshoot.
const CORRECTION: f64 = 2.5;
/// Sending at twice the link's rate for the round trip that it takes to notice just fills a usual buffer.
const CLIMB_GAIN: f64 = 2.0;
/// How long the shortest transit is trusted without being seen again.
const BASE_LIFETIME: f64 = 30.0;
const FASTEST_LIFETIME: f64 = 10.0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    /// Speeds up quickly, until a queue shows.
    Climb,
    /// Holds the queue at its wanted length.
    Cruise,
    /// Empties the queue, to see the shortest transit again. If that never shows, the path is longer now.
    Drain {
        /// When the transit last fell.
        since: f64,
        shortest: f64,
    },
}

/// One packet's journey.
#[derive(Clone, Copy, Debug)]
pub(super) struct Report {
    /// By our clock.
    pub(super) left: f64,
    /// By the receiver's.
    pub(super) arrived: f64,
    /// All the bytes sent before it.
    pub(super) sent: u64,
    /// How often, until then, the sender had fallen behind the pace for want of anything to send.
    pub(super) lulls: u64,
}

impl Report {
    fn transit(&self) -> f64 {
        self.arrived - self.left
    }
}

#[derive(Clone, Debug)]
pub(super) struct Pace {
    phase: Phase,
    rate: Option<f64>,
    round_trip: f64,
    /// Those of the last round trip, and at least three.
    reports: VecDeque<Report>,
    /// The shortest transit, and when it was last seen.
    base: (f64, f64),
    /// Bytes acknowledged and lost since a time, and the overflow that the period before showed.
    tally: (f64, f64, f64),
    overflow: f64,
    loss: Loss,
    has_queue: bool,
    /// How many periods in a row have swamped the link.
    swampings: u32,
    last_acked: f64,
    /// A rate that fades with time, as of when.
    fastest_sent: (f64, f64),
    /// When the queue was last not too short, and not too long.
    last_queued: f64,
    last_bearable: f64,
}

impl Pace {
    pub(super) fn new() -> Self {
        Self {
            phase: Phase::Climb,
            rate: None,
            round_trip: 0.6,
            reports: VecDeque::new(),
            base: (f64::MAX, 0.0),
            tally: (0.0, 0.0, 0.0),
            overflow: 0.0,
            loss: Loss::default(),
            has_queue: false,
            swampings: 0,
            last_acked: 0.0,
            fastest_sent: (0.0, 0.0),
            last_queued: 0.0,
            last_bearable: 0.0,
        }
    }

    pub(super) fn round_trip(&self) -> f64 {
        self.round_trip
    }

    pub(super) fn rate(&self) -> f64 {
        self.rate.unwrap_or(FIRST_RATE / self.round_trip)
    }

    /// A climb has proved only part of its rate.
    pub(super) fn proved_rate(&self) -> Option<f64> {
        self.rate.map(|rate| if self.phase == Phase::Climb { rate / CLIMB_GAIN } else { rate })
    }

    /// Whether the link has ever been full.
    pub(super) fn has_queued(&self) -> bool {
        self.last_queued > 0.0
    }

    /// The most bytes to have in flight.
    pub(super) fn window(&self) -> f64 {
        self.rate() * (self.round_trip + self.round_trip.max(LATE_ACKS)) + 8.0 * PACKET
    }

    /// Whether to send more. When acknowledgements stop, the link may be cut, and all more would be wasted.
    pub(super) fn has_room(&self, now: f64, in_flight: f64) -> bool {
        let path = self.rate() * (self.round_trip + LATE_ACKS) + 8.0 * PACKET;
        in_flight < if now > self.last_acked + LATE_ACKS { path } else { self.window() }
    }

    /// Whether the link has become so much slower that what was in flight goes round and round. No rate
    /// helps then: QUIC sends lost bytes again at once, for as long as the connection lasts.
    pub(super) fn is_swamped(&self) -> bool {
        self.swampings >= SWAMPED_AFTER_ROUND_TRIPS
    }

    /// How many packets to send together. More fill them better, but a slow sender must spread its few out.
    pub(super) fn burst_packets(&self) -> usize {
        ((self.rate() * self.report_every() / PACKET) as usize).clamp(1, 6)
    }

    /// How often to ask for a report.
    pub(super) fn report_every(&self) -> f64 {
        self.round_trip / 6.0
    }

    /// Carries on at the rate that an earlier link to the same site had found. A link which comes and goes
    /// would otherwise spend its time speeding up, and overshoot each time.
    pub(super) fn resume(&mut self, now: f64, earlier: &Self) {
        let same_path = (0.4..1.5).contains(&(self.round_trip / earlier.round_trip)) && !earlier.is_swamped();
        self.rate = earlier.proved_rate().filter(|rate| same_path && *rate > self.rate());
        if self.rate.is_some() && earlier.phase != Phase::Climb {
            (self.phase, self.last_queued, self.last_bearable) =
                (Phase::Cruise, now + 4.0 * self.round_trip, now);
        }
    }

    pub(super) fn handle_loss(&mut self, bytes: u64) {
        self.tally.1 += bytes as f64;
    }

    /// `round_trip` is smoothed.
    pub(super) fn handle_ack(&mut self, now: f64, bytes: u64, round_trip: f64) {
        (self.round_trip, self.last_acked) = (round_trip.max(LEAST_ROUND_TRIP), now);
        self.tally.0 += bytes as f64;
        let (delivered, lost, since) = self.tally;
        if now - since >= self.round_trip {
            let (seconds, round_trip, has_queue) = (now - since, self.round_trip, self.has_queue);
            let verdict = self.loss.judge(Period { delivered, lost, seconds, round_trip, has_queue });
            self.overflow = if let Verdict::Overflow(share) = verdict { share } else { 0.0 };
            if verdict == Verdict::Ambient && self.last_queued > now {
                // The rate was lowered for nothing.
                self.phase = Phase::Climb;
            } else if self.overflow > 0.0 {
                // Reports may be lost with the rest, so this cannot wait for one.
                let delivering =
                    ((delivered + lost) * (1.0 - self.overflow) / seconds).max(self.rate() / 2.0);
                self.rate = Some(self.rate().min(delivering).max(LEAST_RATE / self.round_trip));
            }
            let is_swamping = lost > (SWAMPING_PACKETS * PACKET).max(SWAMPING_RATIO * delivered);
            self.swampings = if is_swamping { self.swampings + 1 } else { 0 };
            self.tally = (0.0, 0.0, now);
        }
    }

    pub(super) fn handle_report(&mut self, now: f64, report: Report) {
        let previous = self.reports.back().copied().unwrap_or(report);
        if report.left <= previous.left && !self.reports.is_empty() {
            return;
        }
        self.reports.push_back(report);
        while self.reports.len() > 3 && report.left - self.reports[1].left >= self.round_trip * 0.8 {
            self.reports.pop_front();
        }
        self.note_transit(now, report.transit());

        let first = self.reports[0];
        if self.reports.len() < 3 || report.arrived <= first.arrived {
            return;
        }
        let arriving =
            (report.sent - first.sent) as f64 / (report.arrived - first.arrived) * (1.0 - self.overflow);
        let arriving = arriving
            .min(self.most_believable(now, (report.sent - first.sent) as f64 / (report.left - first.left)));
        let queue = report.transit().min(previous.transit()) - self.base.0;
        let wanted = wanted_queue(arriving, (self.round_trip - queue).max(LEAST_ROUND_TRIP));
        self.phase = self.next_phase(now, queue, wanted);
        let toward = |wanted: f64| (1.0 + (wanted - queue) / (CORRECTION * self.round_trip)).clamp(0.5, 1.5);
        let rate = match self.phase {
            Phase::Climb => self.rate().max(arriving * CLIMB_GAIN),
            Phase::Cruise => arriving * toward(wanted),
            Phase::Drain { .. } => arriving * toward(-wanted / 2.0),
        };
        // If the sender, not the link, set the rate, that shows what the link can do but not what it cannot.
        let lulled = report.lulls != first.lulls && queue < 2.0 * wanted && self.overflow == 0.0;
        let least = if lulled { self.rate() } else { LEAST_RATE / self.round_trip };
        self.rate = Some(rate.max(least).min(MOST_RATE));
    }

    /// A receiver that was held up reports many packets as arriving at once. But bytes cannot
    /// arrive for long much faster than they have lately been sent.
    fn most_believable(&mut self, now: f64, sending: f64) -> f64 {
        let (fastest, at) = self.fastest_sent;
        self.fastest_sent = (sending.max(fastest * ((at - now) / FASTEST_LIFETIME).exp()), now);
        1.1 * self.fastest_sent.0
    }

    fn note_transit(&mut self, now: f64, transit: f64) {
        let (base, seen) = self.base;
        if let Phase::Drain { since, shortest } = &mut self.phase {
            *since = if transit < *shortest - 2.0 * NOISE { now } else { *since };
            *shortest = shortest.min(transit);
        }
        let age = now - seen;
        if transit - NOISE - DRIFT * age <= base {
            self.base = (transit.min(base + DRIFT * age), now);
            self.phase = if self.phase == Phase::Climb { Phase::Climb } else { Phase::Cruise };
        }
    }

    fn next_phase(&mut self, now: f64, queue: f64, wanted: f64) -> Phase {
        let round_trips_since = |then: f64| (now - then) / self.round_trip;
        let standing = self.reports.iter().map(Report::transit).fold(f64::MAX, f64::min) - self.base.0;
        self.has_queue = standing > wanted / 4.0;
        if self.has_queue {
            self.last_queued = self.last_queued.max(now);
        }
        if self.overflow > 0.0 {
            // A link with no room for a queue overflows instead. Do not soon take that for idleness.
            self.last_queued = now + 10.0 * self.round_trip;
        }
        if queue < 1.5 * wanted {
            self.last_bearable = now;
        }
        match self.phase {
            Phase::Climb if queue > wanted / 2.0 || self.overflow > 0.0 => Phase::Cruise,
            Phase::Cruise if round_trips_since(self.last_queued) > 4.0 => Phase::Climb,
            Phase::Cruise
                if now - self.base.1 > BASE_LIFETIME || round_trips_since(self.last_bearable) > 4.0 =>
            {
                Phase::Drain { since: now, shortest: f64::MAX }
            }
            Phase::Drain { since, shortest } if round_trips_since(since) > 4.0 => {
                (self.base, self.last_bearable) = ((shortest, now), now);
                Phase::Climb
            }
            phase => phase,
        }
    }
}

/// A tenth of the round trip, more or less, and some packets more.
fn wanted_queue(rate: f64, round_trip: f64) -> f64 {
    let packets = (rate * round_trip / PACKET).max(1.0);
    round_trip * (0.08 + 1.0 / packets.sqrt()) + 2.0 * NOISE
}

#[cfg(test)]
mod tests;
