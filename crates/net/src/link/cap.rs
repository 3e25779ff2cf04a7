//! A site's cap on its own traffic, for a link that is shared or metered.
//!
//! What the site sends passes one [`Throttle`]. What it receives is not its own to slow down, so it
//! shares the cap out among its peers, and each throttles itself to its share.

use std::num::NonZeroU64;
use std::time::{Duration, Instant};

/// Credit that an idle sender may save up, which makes good the coarseness of timers.
const BURST: Duration = Duration::from_millis(50);
/// What a byte costs on the wire, with headers, acknowledgements and the odd lost packet.
pub(super) const WIRE_COST: f64 = 1.07;
/// No share is so small that a peer cannot show that it wants more.
const LEAST_SHARE: u64 = 1000;

pub(super) struct Throttle {
    /// Bytes a second on the wire.
    pub(super) rate: Option<NonZeroU64>,
    /// When the next bytes may go.
    pub(super) free_at: Instant,
}

impl Throttle {
    pub(super) fn new(rate: Option<NonZeroU64>, now: Instant) -> Self {
        Self { rate, free_at: now }
    }

    pub(super) fn charge(&mut self, now: Instant, bytes: usize) {
        if let Some(rate) = self.rate {
            let cost = Duration::from_secs_f64(bytes as f64 * WIRE_COST / rate.get() as f64);
            self.free_at = self.free_at.max(now.checked_sub(BURST).unwrap_or(now)) + cost;
        }
    }
}

/// What one peer was allowed, and what it has lately sent, in bytes a second.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    pub(super) allowed: u64,
    pub(super) used: u64,
}

/// The most that any one peer may send, so that together they send `cap`. What the quiet ones leave
/// goes to those that are held back, in equal parts.
pub(super) fn fair_share(cap: u64, demands: &[Demand]) -> u64 {
    let want = |demand: &Demand| if demand.used * 10 >= demand.allowed * 7 { cap } else { demand.used };
    let mut wants: Vec<_> = demands.iter().map(want).collect();
    wants.sort_unstable();
    let mut left = cap;
    for (served, want) in wants.iter().enumerate() {
        let share = left / (wants.len() - served) as u64;
        if *want >= share || served + 1 == wants.len() {
            return share.max(LEAST_SHARE);
        }
        left -= want;
    }
    cap
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_peers_share_what_quiet_ones_leave() {
        let share = |demands: &[(u64, u64)]| {
            let demands: Vec<_> = demands.iter().map(|&(allowed, used)| Demand { allowed, used }).collect();
            fair_share(100_000, &demands)
        };
        assert_eq!(share(&[(100_000, 0), (100_000, 0)]), 100_000);
        assert_eq!(share(&[(100_000, 93_000), (100_000, 93_000), (100_000, 0)]), 50_000);
        assert_eq!(share(&[(50_000, 47_000), (50_000, 10_000), (50_000, 0)]), 90_000);
    }

    #[test]
    fn idle_time_buys_only_a_short_burst() {
        let start = Instant::now();
        let (mut throttle, mut now) =
            (Throttle::new(NonZeroU64::new(100_000), start), start + Duration::from_secs(60));
        let (end, mut sent) = (now + Duration::from_secs(10), 0);
        while now < end {
            throttle.charge(now, 4000);
            (now, sent) = (now.max(throttle.free_at), sent + 4000);
        }
        assert!((900_000..950_000).contains(&sent), "{sent}");
    }
}
