//! Tells the loss that sending too fast causes from the loss that a link has at any rate.
//!
//! A round trip that sends less than the link has lately delivered cannot overflow it. What such *calm* round trips
//! lose is *ambient*, and only loss beyond that slows the sender. So on a radio link that loses a quarter, the rate
//! falls for two or three round trips, the quarter stays, and the rate comes back.

use super::PACKET;

/// More loss than this, beyond the ambient, is taken to be our own doing.
pub(super) const TOLERATED_LOSS: f64 = 0.08;
/// A calm round trip sends at most this share of what has been delivered.
const CALM: f64 = 0.97;
/// Less is tolerated as it is.
const LEAST_AMBIENT: f64 = 0.06;
/// To lose more means that the link has changed, or was cut.
const MOST_AMBIENT: f64 = 0.35;
/// A round trip this much longer than the shortest shows a full queue. Other senders then cause loss at any rate of ours.
const CROWDED: f64 = 1.6;
/// How long a delivered rate is remembered, in round trips.
const PROOF_LIFETIME: f64 = 40.0;
/// How long the ambient loss is, in seconds, while no queue shows. A wrong one would keep such a link flooded.
const AMBIENT_LIFETIME: f64 = 60.0;
/// The ambient loss is as if measured over at least and at most so many bytes.
const LEAST_SAMPLE: f64 = 20.0 * PACKET;
const MOST_SAMPLE: f64 = 200.0 * PACKET;

#[derive(Clone, Debug, Default)]
pub(super) struct Loss {
    /// The highest rate delivered lately.
    proved: f64,
    shortest_round_trip: Option<f64>,
    ambient: f64,
    /// How many bytes that rests on.
    sample: f64,
}

/// About a round trip.
pub(super) struct Period {
    pub(super) delivered: f64,
    pub(super) lost: f64,
    pub(super) seconds: f64,
    pub(super) round_trip: f64,
    /// The link's queue is what sets the rate.
    pub(super) has_queue: bool,
}

#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    Tolerable,
    /// It was calm, on a link that loses much at any rate.
    Ambient,
    /// This share of what was sent was too much.
    Overflow(f64),
}

impl Loss {
    pub(super) fn judge(&mut self, period: Period) -> Verdict {
        let Period { delivered, lost, seconds, round_trip, has_queue } = period;
        let sent = delivered + lost;
        // A new connection's first round trip is only a guess.
        if sent < 2.0 * PACKET {
            return Verdict::Tolerable;
        }
        let loss = lost / sent;
        let shortest = self.shortest_round_trip.map_or(round_trip, |it| it.min(round_trip));
        if round_trip > CROWDED * shortest
            || lost > MOST_AMBIENT * sent + 3.0 * PACKET
            || self.ambient > MOST_AMBIENT
        {
            *self = Self::default();
        }
        self.shortest_round_trip = Some(shortest);
        let ambient = if self.ambient < LEAST_AMBIENT { 0.0 } else { self.ambient };
        // Chance alone often loses that much more.
        let spread = 2.0 * (ambient * sent * PACKET).sqrt();
        let is_heavy = lost - ambient * sent > (TOLERATED_LOSS * sent).max(spread).max(3.0 * PACKET);
        self.proved *= (-seconds / (PROOF_LIFETIME * round_trip)).exp();
        let is_calm = !has_queue && sent / seconds <= CALM * self.proved;
        self.proved = self.proved.max(delivered / seconds);
        if is_calm {
            self.sample = (self.sample + sent).min(MOST_SAMPLE.max(sent));
            self.ambient += (loss - self.ambient) * sent / self.sample.max(LEAST_SAMPLE);
        } else if !has_queue {
            let fade = (-seconds / AMBIENT_LIFETIME).exp();
            (self.ambient, self.sample) = (self.ambient * fade, self.sample * fade);
        }
        match (is_calm && self.ambient >= LEAST_AMBIENT, is_heavy) {
            (true, _) => Verdict::Ambient,
            (false, true) => Verdict::Overflow((loss - ambient) / (1.0 - ambient)),
            (false, false) => Verdict::Tolerable,
        }
    }
}
