//! Whether a QUIC link that answers also carries what it is given.
//!
//! Small or rare packets can pass where the rest do not: in a tunnel that has become narrower, or through a firewall
//! that rations UDP. Such a link has a pulse, but goes on losing much of what it sends however far the pace falls.
//! Or it hears the other end, which does not hear it.
//! A cut or an overflowing queue loses as much, but only once. A poor radio link loses as much, and still carries a lot.
//! A very slow link overflows for many periods. But its packets wait in a queue, which a ration's do not, and they arrive.

use std::time::{Duration, Instant};

/// A period is long enough for a loss to be noticed, and the packet to be lost again.
const SHORTEST_PERIOD: Duration = Duration::from_secs(2);
const PERIOD_ROUND_TRIPS: u32 = 4;
const STALLED_AFTER_PERIODS: u32 = 3;
/// A period is bad if it loses one part in so many.
const BAD_SHARE: u64 = 5;
/// Unless it loses under half, and this many bytes get through in each round trip, either way. That is three times
/// the least pace, to which a ration brings a link.
const USEFUL_BYTES: f64 = 8000.0;
const LEAST_ROUND_TRIP: Duration = Duration::from_millis(50);
/// A link is only full if this many bytes a second get through, after a wait of this long and of its shortest round trip.
const TRICKLE_BYTES: f64 = 2000.0;
const LEAST_QUEUE: Duration = Duration::from_millis(250);
/// Less than this may be a few pings.
const LEAST_LOST: Traffic = Traffic { bytes: 1200, packets: 8 };

/// Bytes show the loss of a few large packets among small ones, and packets that of acknowledgements.
#[derive(Clone, Copy, Default)]
pub(super) struct Traffic {
    pub(super) bytes: u64,
    pub(super) packets: u64,
}

/// A connection's, since it opened.
#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    pub(super) sent: Traffic,
    pub(super) lost: Traffic,
    pub(super) received_bytes: u64,
    pub(super) shortest_round_trip: Duration,
    /// Nothing counts as lost until something later is acknowledged.
    pub(super) unacknowledged_since: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Flow {
    Moving,
    /// It is new, or has just had a bad period.
    Unsure,
    Stalled,
}

pub(super) struct StallWatch {
    /// When this period began, and how things stood then.
    start: (Instant, Totals),
    /// How many of the last periods were bad, once there has been a period.
    bad_periods: Option<u32>,
}

impl StallWatch {
    pub(super) fn new(now: Instant) -> Self {
        Self { start: (now, Totals::default()), bad_periods: None }
    }

    pub(super) fn judge(&mut self, now: Instant, round_trip: Duration, totals: Totals) -> Flow {
        let (began, before) = self.start;
        if now >= began + SHORTEST_PERIOD.max(PERIOD_ROUND_TRIPS * round_trip) {
            let delivered =
                (totals.sent.bytes - before.sent.bytes).saturating_sub(totals.lost.bytes - before.lost.bytes);
            let carried = delivered.max(totals.received_bytes - before.received_bytes);
            let round_trips = (now - began).div_duration_f64(round_trip.max(LEAST_ROUND_TRIP));
            let share = if carried as f64 >= USEFUL_BYTES * round_trips { 2 } else { BAD_SHARE };
            let is_bad_in = |unit: fn(Traffic) -> u64| {
                let sent = unit(totals.sent) - unit(before.sent);
                unit(totals.lost) - unit(before.lost) >= unit(LEAST_LOST).max(sent / share)
            };
            let is_unheard = totals.unacknowledged_since.is_some_and(|since| since <= began);
            let shortest = totals.shortest_round_trip;
            let is_full = round_trip >= shortest + shortest.max(LEAST_QUEUE)
                && delivered as f64 >= TRICKLE_BYTES * (now - began).as_secs_f64();
            let is_bad = is_unheard || !is_full && (is_bad_in(|it| it.bytes) || is_bad_in(|it| it.packets));
            self.bad_periods = Some(if is_bad { self.bad_periods.unwrap_or(0) + 1 } else { 0 });
            self.start = (now, totals);
        }
        match self.bad_periods {
            Some(0) => Flow::Moving,
            Some(STALLED_AFTER_PERIODS..) => Flow::Stalled,
            _ => Flow::Unsure,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a link stalls that sends and loses so many packets of `size` in each period.
    fn stalls(size: u64, periods: &[(u64, u64)]) -> bool {
        stalls_behind(Duration::ZERO, size, periods)
    }

    fn stalls_behind(queue: Duration, size: u64, periods: &[(u64, u64)]) -> bool {
        let (mut now, mut totals) = (Instant::now(), (0, 0));
        let (mut watch, traffic) =
            (StallWatch::new(now), |packets| Traffic { bytes: packets * size, packets });
        periods.iter().any(|(sent, lost)| {
            (now, totals) = (now + SHORTEST_PERIOD, (totals.0 + sent, totals.1 + lost));
            let totals = Totals { sent: traffic(totals.0), lost: traffic(totals.1), ..Totals::default() };
            watch.judge(now, queue, totals) == Flow::Stalled
        })
    }

    #[test]
    fn only_heavy_loss_that_goes_on_is_a_stall() {
        assert!(stalls(1350, &[(40, 34); 3]), "rationed packets");
        assert!(stalls(1350, &[(1, 1); 3]), "one packet that is too large");
        assert!(stalls(30, &[(40, 34); 3]), "rationed acknowledgements");
        assert!(!stalls(1350, &[(400, 40); 50]), "a poor radio link");
        assert!(!stalls(1350, &[(400, 120); 50]), "a very poor one");
        assert!(stalls(1350, &[(80, 24); 3]), "a ration just under the least pace");
        assert!(stalls(1350, &[(4000, 2400); 3]), "all large packets, among many");
        assert!(!stalls(30, &[(2, 1); 50]), "lost pings");
        assert!(!stalls(1350, &[(400, 300), (400, 100), (400, 4), (400, 300), (400, 4)]), "short cuts");
    }

    #[test]
    fn a_full_link_on_which_bytes_arrive_is_not_stalled() {
        let queue = Duration::from_millis(500);
        assert!(!stalls_behind(queue, 1350, &[(100, 82); 50]), "0.1 Mbit/s");
        assert!(stalls_behind(queue, 1350, &[(100, 99); 3]), "next to nothing arrives");
        assert!(stalls_behind(queue / 5, 1350, &[(100, 82); 3]), "a ration, with some jitter");
    }
}
