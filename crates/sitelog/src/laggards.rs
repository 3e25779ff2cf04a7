//! Leaves room for a node that is far behind to catch up.
//!
//! Every node executes every command, on one thread. While that thread is always busy at the others, a node that has
//! been away gains nothing on them, and its own calls wait for good. So while there is such a *laggard*, each node
//! holds its batches back until its applier has rested [four times](REST_PER_WORK) as long as it worked. A backlog of
//! 8 s of work is then gone in 10 s, and a site that is not busy never notices.
//!
//! Nobody waits for the laggard itself. A batch is held for [`LONGEST_REST`] at most, only while the laggard gets on,
//! and only in the first [`LONGEST_HELP`] of its trouble.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

/// A node lags if it lacks what this one had applied so long ago.
const FAR_BEHIND: Duration = Duration::from_secs(1);
/// It has caught up once it has what this one had applied so long ago. Reports are up to 100 ms old.
const CLOSE_BEHIND: Duration = Duration::from_millis(300);
/// One that has applied nothing for this long is held up by something else.
const STUCK_AFTER: Duration = Duration::from_secs(2);

const REST_PER_WORK: u32 = 4;
const LONGEST_REST: Duration = Duration::from_millis(750);

/// A node that is simply too slow for its site must not set the pace for good.
const LONGEST_HELP: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Laggards {
    /// How far this node had applied the log at each look, oldest first.
    trail: VecDeque<(Instant, u64)>,
    lagging: BTreeMap<u64, Lag>,
    /// When the applier will have rested enough. `None` while nobody is being helped.
    rested_at: Option<Instant>,
}

struct Lag {
    since: Instant,
    applied: u64,
    advanced_at: Option<Instant>,
}

impl Laggards {
    /// Notes how far this node has applied the log, and each other member that answers.
    pub fn look(&mut self, now: Instant, own: u64, others: &BTreeMap<u64, u64>) {
        self.trail.push_back((now, own));
        while self.trail.get(1).is_some_and(|(at, _)| now - *at >= FAR_BEHIND) {
            self.trail.pop_front();
        }
        let had = |ago| self.trail.iter().rfind(|(at, _)| now - *at >= ago).map_or(0, |(_, index)| *index);
        self.lagging.retain(|id, _| others.get(id).is_some_and(|applied| *applied < had(CLOSE_BEHIND)));
        for (&id, &applied) in others {
            if applied < had(FAR_BEHIND) {
                self.lagging.entry(id).or_insert(Lag { since: now, applied, advanced_at: None });
            }
            if let Some(lag) = self.lagging.get_mut(&id).filter(|lag| lag.applied != applied) {
                (lag.applied, lag.advanced_at) = (applied, Some(now));
            }
        }
        let is_helped = |lag: &Lag| {
            now - lag.since < LONGEST_HELP && lag.advanced_at.is_some_and(|at| now - at < STUCK_AFTER)
        };
        self.rested_at = self.lagging.values().any(is_helped).then(|| self.rested_at.unwrap_or(now));
    }

    /// Notes that the applier has just worked for so long.
    pub fn note_work(&mut self, now: Instant, worked: Duration) {
        if let Some(at) = &mut self.rested_at {
            *at = ((*at + worked).max(now) + REST_PER_WORK * worked).min(now + LONGEST_REST);
        }
    }

    /// How long the next batch is to be held back.
    pub fn hold(&self, now: Instant) -> Duration {
        self.rested_at.map_or(Duration::ZERO, |at| at.saturating_duration_since(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOOK: Duration = Duration::from_millis(100);

    /// This node applies ten entries between looks. Returns the hold after `worked` at each look.
    fn holds(looks: u32, worked: Duration, other: impl Fn(u64) -> Option<u64>) -> Vec<u128> {
        let (start, mut laggards) = (Instant::now(), Laggards::default());
        let look = |look: u32| {
            let (now, own) = (start + LOOK * look, 1000 + 10 * u64::from(look));
            laggards.look(now, own, &other(own).map(|applied| (7, applied)).into_iter().collect());
            laggards.note_work(now, worked);
            laggards.hold(now).as_millis()
        };
        (0..looks).map(look).collect()
    }

    #[test]
    fn batches_are_held_back_only_for_a_node_that_is_far_behind_and_gets_on() {
        let last = |other: fn(u64) -> Option<u64>| holds(50, LOOK / 10, other)[49];
        assert_eq!(last(|own| Some(own - 500)), 40);
        assert_eq!(last(|own| Some(own - 50)), 0, "it is half a second behind");
        assert_eq!(last(|_| Some(5)), 0, "it applies nothing");
        assert_eq!(last(|own| Some(own.min(1200) - 500)), 0, "it has stopped");
        assert_eq!(last(|_| None), 0, "it is silent");
        assert_eq!(last(|own| Some(if own < 1400 { own - 500 } else { own - 10 })), 0, "it has caught up");
    }

    #[test]
    fn neither_long_work_nor_a_slow_node_holds_the_site_for_long() {
        let holds = holds(700, 10 * LOOK, |own| Some(own / 2));
        assert_eq!((holds.iter().max(), holds[699]), (Some(&750), 0));
    }
}
