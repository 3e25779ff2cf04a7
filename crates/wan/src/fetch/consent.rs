//! Whether a site lets its peer squeeze the text in its parcels. It has no clock.
//!
//! That spares a tenth to a third of the bytes, but takes as long to undo as to do, and the sender cannot see the
//! receiver's processor. So the receiver consents, and takes that back when parcels pile up. A vessel with a feeble
//! computer then gets zstd for a minute, and tries again.

use std::time::Duration;

use hawser_model::Level;

use super::message::Request;

/// The first that has [`Request::Squeeze`].
pub const LEVEL: Level = Level(3);

/// Longer than it takes to work off what one lost packet has held up.
const PATIENCE: Duration = Duration::from_secs(3);
const REFUSE_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Consent {
    is_given: bool,
    /// How much longer parcels have waited for this site than it has for them.
    arrears: Duration,
    last_begun_at: Duration,
    refused_until: Duration,
}

impl Consent {
    /// A parcel was taken from the link, and the one before it was opened by `now`. Returns what to tell the sender.
    pub fn handle_parcel(
        &mut self,
        taken_at: Duration,
        now: Duration,
        is_worth_it: impl FnOnce() -> bool,
    ) -> Option<Request> {
        let idle = taken_at.saturating_sub(std::mem::replace(&mut self.last_begun_at, now));
        self.arrears = PATIENCE.min(self.arrears.saturating_sub(idle) + now.saturating_sub(taken_at));
        if self.arrears == PATIENCE {
            self.refused_until = now + REFUSE_FOR;
        }
        let is_given = now >= self.refused_until && is_worth_it();
        let is_news = std::mem::replace(&mut self.is_given, is_given) != is_given;
        is_news.then_some(Request::Squeeze(is_given.then_some(hawser_squeeze::VERSION)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_taken_back_for_a_while_when_parcels_keep_waiting() {
        let mut consent = Consent::default();
        let word = |second: u64| {
            let waited = u64::from(second == 5 || (10..13).contains(&second));
            let [taken_at, now] = [second - waited, second].map(Duration::from_secs);
            Some((second, consent.handle_parcel(taken_at, now, || second > 1)? != Request::Squeeze(None)))
        };
        assert_eq!(Vec::from_iter((0..100).filter_map(word)), [(2, true), (12, false), (72, true)]);
    }
}
