//! Notices when two copies of one site are running, as when a machine boots again after its backup has been restored.
//!
//! They have the same keys and the same [founding](crate::links::founding), and take the link from each other in turn.
//! Each hears of the other's saves, and says that the site has lost them. But every cold start has a number of its own,
//! which never comes back once the site has started again. If it does, there are two.
//!
//! Only one of them can be asked at a time, so the primary calls none of their saves missing meanwhile.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use hawser_model::SiteId;
use parking_lot::Mutex;

/// How long a copy that has lost the link to another is given to take it back.
const RETURN_LIMIT: Duration = Duration::from_secs(5);
/// After this long without a change of turn, one of the two is taken to have stopped.
const QUIET_FOR: Duration = Duration::from_secs(600);
const STARTS_KEPT: usize = 16;

#[derive(Default)]
pub(crate) struct Twins(Mutex<HashMap<SiteId, Starts>>);

#[derive(Default)]
struct Starts {
    /// The latest first.
    heard: VecDeque<u64>,
    changed_at: Option<Instant>,
    returned_at: Option<Instant>,
}

impl Starts {
    fn has_twin(&self, now: Instant) -> bool {
        self.returned_at.is_some_and(|at| now < at + QUIET_FOR)
    }
}

impl Twins {
    /// A new link to `site` has said which cold start it is from.
    pub(crate) fn note(&self, now: Instant, site: SiteId, cold_start: u64) {
        let mut sites = self.0.lock();
        let starts = sites.entry(site).or_default();
        if starts.heard.front() == Some(&cold_start) {
            return;
        } else if starts.heard.contains(&cold_start) {
            starts.returned_at = Some(now);
        }
        starts.changed_at = Some(now);
        starts.heard.retain(|earlier| *earlier != cold_start);
        starts.heard.truncate(STARTS_KEPT - 1);
        starts.heard.push_front(cold_start);
    }

    /// The sites of which two copies are running.
    pub(crate) fn known(&self, now: Instant) -> Vec<SiteId> {
        self.sites(|starts| starts.has_twin(now))
    }

    /// Those, and the sites of which that may be about to show.
    pub(crate) fn possible(&self, now: Instant) -> Vec<SiteId> {
        self.sites(|starts| {
            starts.has_twin(now) || starts.changed_at.is_some_and(|at| now < at + RETURN_LIMIT)
        })
    }

    fn sites(&self, counts: impl Fn(&Starts) -> bool) -> Vec<SiteId> {
        self.0.lock().iter().filter(|(_, starts)| counts(starts)).map(|(site, _)| *site).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_start_that_comes_back_shows_a_twin() {
        let (twins, site, now) = (Twins::default(), SiteId(1), Instant::now());
        [1, 1, 2, 3, 3].into_iter().for_each(|start| twins.note(now, site, start));
        assert_eq!((twins.known(now), twins.possible(now)), (vec![], vec![site]));
        assert_eq!(twins.possible(now + RETURN_LIMIT), []);
        twins.note(now, site, 2);
        assert_eq!(twins.known(now + RETURN_LIMIT), [site]);
        assert_eq!(twins.possible(now + QUIET_FOR), []);
    }
}
