//! Whether the other end of a link is still there.
//!
//! The transport cannot say: after an outage it waits for up to minutes before it tries again. So whatever is
//! sent must draw some answer soon, and an idle link is pinged, as rarely as the data plan demands.

use std::time::{Duration, Instant};

/// How long a receiver may wait for something of its own to send, before it sends a bare answer.
const ANSWER_AFTER: Duration = Duration::from_millis(500);
/// For a delayed acknowledgement, and a busy machine.
const LAG_MARGIN: Duration = Duration::from_millis(100);
/// Without an answer for this long, a replacement is dialled. The link stays until one is ready.
const SUSPECT_AFTER: Duration = Duration::from_secs(3);
/// Soon after, it is closed, so that its users turn to other sites. Reopening it costs only a handshake.
const DEAD_AFTER: Duration = Duration::from_secs(5);
/// Those two suit round trips up to this, and grow in proportion beyond it.
const USUAL_ROUND_TRIP: Duration = Duration::from_millis(1200);

/// A gateway that hears from nobody for this long pings one site, to learn whether it is cut off.
const ALL_QUIET_AFTER: Duration = Duration::from_secs(3);
/// If that draws no answer by now, it pings them all.
const ALL_LOST_AFTER: Duration = Duration::from_millis(4500);
/// Each link is pinged after this much silence times the number of links, so that the bytes spent on
/// idling hardly grow with the fleet.
const SILENCE_PER_LINK: Duration = Duration::from_secs(3);
/// But never after more than this, which is how long some NATs remember a UDP flow.
const LONGEST_SILENCE: Duration = Duration::from_secs(25);
/// A little less than [`ALL_QUIET_AFTER`], so that this ping serves as that one too.
const VITAL_SILENCE: Duration = Duration::from_millis(2800);
/// The end that was dialled waits this much longer, so that the two ends do not both ping.
const COURTESY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Well,
    Suspect,
    Dead,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Pulse {
    /// It leads to the primary. Sites trade with each other only once both know that they have lost it.
    pub(super) vital: bool,
    pub(super) round_trip: Duration,
    dialled_here: bool,
    heard: Instant,
    expecting_since: Option<Instant>,
    /// The same, leaving pings out.
    message_since: Option<Instant>,
    owing_since: Option<Instant>,
}

impl Pulse {
    pub(super) fn new(now: Instant, dialled_here: bool) -> Self {
        Self {
            vital: false,
            round_trip: Duration::ZERO,
            dialled_here,
            heard: now,
            expecting_since: None,
            message_since: None,
            owing_since: None,
        }
    }

    pub(super) fn sent(&mut self, now: Instant, is_message: bool) {
        self.owing_since = None;
        if is_message {
            self.expect(now);
            self.message_since.get_or_insert(now);
        }
    }

    pub(super) fn heard(&mut self, now: Instant, expects_answer: bool) {
        (self.heard, self.expecting_since, self.message_since) = (now, None, None);
        self.owing_since = self.owing_since.or(expects_answer.then_some(now));
    }

    /// Counts the wait for an answer from now, even if the question cannot be written yet.
    pub(super) fn expect(&mut self, now: Instant) {
        self.expecting_since.get_or_insert(now);
    }

    pub(super) fn owes_answer(&self, now: Instant) -> bool {
        self.owing_since.is_some_and(|since| now - since >= ANSWER_AFTER)
    }

    /// A lost ping does not count: on an idle link that would raise a false alarm every few minutes.
    pub(super) fn lags(&self, now: Instant, round_trip: Duration) -> bool {
        self.message_since.is_some_and(|since| now - since > round_trip * 3 / 2 + LAG_MARGIN)
    }

    pub(super) fn health(&self, now: Instant) -> Health {
        let stretch = self.round_trip.div_duration_f64(USUAL_ROUND_TRIP).max(1.0);
        match self.expecting_since.map(|since| (now - since).div_f64(stretch)) {
            Some(waited) if waited >= DEAD_AFTER => Health::Dead,
            Some(waited) if waited >= SUSPECT_AFTER => Health::Suspect,
            _ => Health::Well,
        }
    }
}

/// Which of a gateway's links to ping now, by index.
pub(super) fn due_for_ping(pulses: &[Pulse], now: Instant) -> Vec<usize> {
    let silence = |index: &usize| now - pulses[*index].heard;
    let all_quiet_for = (0..pulses.len()).map(|index| silence(&index)).min().unwrap_or_default();
    let idle = (0..pulses.len()).filter(|&index| pulses[index].expecting_since.is_none());
    if all_quiet_for >= ALL_LOST_AFTER {
        idle.collect()
    } else if all_quiet_for >= ALL_QUIET_AFTER && idle.clone().count() == pulses.len() {
        idle.max_by_key(silence).into_iter().collect()
    } else {
        let limit = LONGEST_SILENCE.min(SILENCE_PER_LINK * pulses.len() as u32);
        let limit = |index: usize| match pulses[index] {
            Pulse { vital: true, .. } => VITAL_SILENCE,
            Pulse { dialled_here: true, .. } => limit,
            _ => limit + COURTESY,
        };
        idle.filter(|index| silence(index) >= limit(*index)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a gateway whose pings are answered 600 ms later until `cut`, and returns how many it sent.
    fn idle(pulses: &mut [Pulse], start: Instant, cut: Duration, end: Duration) -> usize {
        let mut pings = 0;
        for elapsed in (0..end.as_millis() as u64).step_by(100).map(Duration::from_millis) {
            let now = start + elapsed;
            for pulse in pulses.iter_mut().filter(|_| elapsed < cut) {
                if pulse.expecting_since.is_some_and(|since| now - since >= Duration::from_millis(600)) {
                    pulse.heard(now, false);
                }
            }
            for index in due_for_ping(pulses, now) {
                pulses[index].expect(now);
                pings += 1;
            }
        }
        pings
    }

    #[test]
    fn an_idle_gateway_pings_less_than_once_a_second_in_a_fleet_of_twenty() {
        let (start, hour) = (Instant::now(), Duration::from_secs(3600));
        for links in [1, 2, 19] {
            let pings = idle(&mut vec![Pulse::new(start, true); links], start, hour, hour);
            assert!((900..3000).contains(&pings), "{links} links took {pings} pings");
        }
    }

    #[test]
    fn a_long_path_is_given_time_to_repeat_a_lost_packet() {
        let (start, round_trip) = (Instant::now(), Duration::from_secs(10));
        let mut pulse = Pulse { round_trip, ..Pulse::new(start, true) };
        pulse.expect(start);
        assert_eq!(pulse.health(start + round_trip * 9 / 4), Health::Well);
        assert_eq!(pulse.health(start + round_trip * 5), Health::Dead);
    }

    #[test]
    fn a_gateway_that_is_cut_off_soon_suspects_every_link() {
        let (start, cut) = (Instant::now(), Duration::from_secs(100));
        let (mut pulses, end) = ([Pulse::new(start, true); 19], cut + Duration::from_secs(8));
        idle(&mut pulses, start, cut, end);
        assert!(pulses.iter().all(|pulse| pulse.health(start + end) >= Health::Suspect));
    }
}
