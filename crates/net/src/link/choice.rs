//! Whether the next link to a site goes over QUIC or TCP, from how the last ones fared.
//!
//! A handshake proves little: some networks pass that and not much else. So only a link's life counts, and no
//! verdict is for ever. Where a firewall lets a trickle of UDP through, the first link stalls and is reopened, the
//! second stalls and gives way to TCP, and QUIC is tried again after a minute, then after two, and so on.

use std::time::{Duration, Instant};

/// One failure may be chance, or a packet size that the next link finds anew.
const TOLERATED_FAILURES: u32 = 1;
const FIRST_RETRY: Duration = Duration::from_secs(60);
const LAST_RETRY: Duration = Duration::from_secs(1800);

/// What to try first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Preference {
    /// TCP is taken only if QUIC's handshake is long overdue.
    Quic,
    /// QUIC's handshake failed last time, so now it must keep up with TCP's.
    Either,
    Tcp,
}

#[derive(Default)]
pub(super) struct Choice {
    /// Links in a row that failed, on a network that answered.
    quic_failures: u32,
    tcp_failures: u32,
    /// While links use TCP: when QUIC was last tried, and how long it then has to wait.
    retry: Option<(Instant, Duration)>,
    is_udp_blocked: bool,
}

impl Choice {
    pub(super) fn preference(&self, now: Instant) -> Preference {
        if self.distrusts_quic() && !self.is_quic_due(now) {
            Preference::Tcp
        } else if self.is_udp_blocked {
            Preference::Either
        } else {
            Preference::Quic
        }
    }

    pub(super) fn distrusts_quic(&self) -> bool {
        self.quic_failures > TOLERATED_FAILURES
    }

    /// TCP finds a path's packet size only if routers report it, and some do not.
    pub(super) fn needs_small_segments(&self) -> bool {
        self.tcp_failures > TOLERATED_FAILURES
    }

    pub(super) fn is_quic_due(&self, now: Instant) -> bool {
        self.retry.is_some_and(|(tried, pause)| now >= tried + pause)
    }

    /// QUIC is being tried again, or has been passed over.
    pub(super) fn postpone_quic(&mut self, now: Instant) {
        if self.retry.is_none() || self.is_quic_due(now) {
            self.retry = Some((now, self.retry.map_or(FIRST_RETRY, |(_, pause)| LAST_RETRY.min(2 * pause))));
        }
    }

    /// This end has opened a link.
    pub(super) fn dialled(&mut self, now: Instant, is_quic: bool) {
        self.is_udp_blocked = !is_quic;
        if !is_quic || self.distrusts_quic() {
            self.postpone_quic(now);
        }
    }

    pub(super) fn failed(&mut self, is_quic: bool) {
        *if is_quic { &mut self.quic_failures } else { &mut self.tcp_failures } += 1;
    }

    /// A link has worked for long.
    pub(super) fn proved(&mut self, is_quic: bool) {
        if is_quic {
            *self = Self::default();
        } else if !self.needs_small_segments() {
            self.tcp_failures = 0;
        }
    }

    /// A connection was taken, and no handshake came to an end. The node may be paused, or the path very narrow.
    pub(super) fn met_silence(&mut self) {
        (self.quic_failures, self.tcp_failures) = (0, self.tcp_failures + 1);
    }

    /// Nothing gets through, so no transport is to blame, and the network that returns may be another.
    pub(super) fn unreached(&mut self) {
        (self.quic_failures, self.tcp_failures) = (0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quic_is_reopened_once_then_left_and_tried_ever_more_rarely() {
        let (mut choice, mut now) = (Choice::default(), Instant::now());
        choice.failed(true);
        assert_eq!(choice.preference(now), Preference::Quic);
        for minutes in [1, 2, 4, 8, 16, 30, 30] {
            choice.failed(true);
            assert_eq!(choice.preference(now), Preference::Tcp);
            choice.dialled(now, false);
            now += Duration::from_secs(60 * minutes);
            assert!(!choice.is_quic_due(now - Duration::from_secs(1)) && choice.is_quic_due(now));
            choice.dialled(now, true);
        }
        choice.proved(true);
        choice.failed(true);
        assert_eq!(choice.preference(now), Preference::Quic);
    }

    #[test]
    fn outages_are_not_held_against_quic() {
        let mut choice = Choice::default();
        for _ in 0..5 {
            choice.failed(true);
            choice.unreached();
            assert_eq!(choice.preference(Instant::now()), Preference::Quic);
        }
    }
}
