//! Notices when two copies of one site are running, as when a machine boots again after its backup has been restored.
//!
//! They have the same keys and the same [founding](crate::links::founding), and take the link from each other in turn.
//! Each hears of the other's saves, and says that the site has lost them. But every cold start has a number of its own,
//! which never comes back once the site has started again. If it does, there are two.
//!
//! Only one of them can be asked at a time, so the primary calls none of their saves missing meanwhile.
//! What a gateway has found out goes into the site's rows, since its successor would need three links to see it again.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use hawser_model::SiteId;
use hawser_site::Site;
use parking_lot::Mutex;

/// How long a copy that has lost the link to another is given to take it back.
const RETURN_LIMIT: Duration = Duration::from_secs(5);
/// After this long without a change of turn, one of the two is taken to have stopped.
const QUIET_FOR: Duration = Duration::from_secs(600);
/// How long each copy keeps the link.
const TURN: Duration = Duration::from_secs(10);
/// The same while its saves are arriving. Somebody may be waiting to switch it off, and each change of turn costs a rejoin.
const BUSY_TURN: Duration = Duration::from_secs(40);
const BUSY_FOR: Duration = Duration::from_secs(4);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const STARTS_KEPT: usize = 16;

#[derive(Default)]
pub(crate) struct Twins(Mutex<HashMap<SiteId, Starts>>);

#[derive(Default)]
struct Starts {
    /// The latest first.
    heard: VecDeque<u64>,
    changed_at: Option<Instant>,
    returned_at: Option<Instant>,
    /// The bytes of the site's saves that have yet to come, and when they last became fewer.
    awaited_bytes: u64,
    supplied_at: Option<Instant>,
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

    /// For each of the [known](Self::known), how long a copy's turn lasts, given how many bytes are `awaited` from that site.
    pub(crate) fn turns(&self, now: Instant, awaited: impl Fn(SiteId) -> u64) -> HashMap<SiteId, Duration> {
        let turn = |(&site, starts): (&SiteId, &mut Starts)| {
            if std::mem::replace(&mut starts.awaited_bytes, awaited(site)) > starts.awaited_bytes {
                starts.supplied_at = Some(now);
            }
            (site, if starts.supplied_at.is_some_and(|at| now < at + BUSY_FOR) { BUSY_TURN } else { TURN })
        };
        self.0.lock().iter_mut().filter(|(_, starts)| starts.has_twin(now)).map(turn).collect()
    }

    /// For a new gateway: takes over what the site's rows say, and keeps them up to date. Never returns.
    pub(crate) async fn remember(&self, site: &Site) {
        let mut written = site.fresh().await.twins();
        let (inherited, since) = (written.clone(), Instant::now());
        for twin in inherited {
            let mut sites = self.0.lock();
            let starts = sites.entry(twin).or_default();
            if !starts.has_twin(since) {
                starts.returned_at = Some(since);
            }
        }
        loop {
            let mut known = self.known(Instant::now());
            known.sort();
            if known != written {
                site.note_twins(known.clone()).await;
                written = known;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// The sites that run twice, for a primary that may be switched off on this word. If the link to the primary
    /// has just changed hands, the copy that had it is given time to take it back.
    pub(crate) async fn testimony(&self, site: &Site) -> Vec<SiteId> {
        let primary = site.view().tree().primary();
        let unproven = |starts: &&Starts| starts.heard.len() > 1 && !starts.has_twin(Instant::now());
        let changed_at = self.0.lock().get(&primary).filter(unproven).and_then(|starts| starts.changed_at);
        if let Some(changed_at) = changed_at {
            tokio::time::sleep_until((changed_at + RETURN_LIMIT).into()).await;
        }
        let written = site.fresh().await.twins();
        [written, self.known(Instant::now())].concat()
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

    #[test]
    fn a_copy_keeps_the_link_while_its_saves_arrive() {
        let (twins, site, now) = (Twins::default(), SiteId(1), Instant::now());
        [1, 2, 1].into_iter().for_each(|start| twins.note(now, site, start));
        let turn = |at, bytes| twins.turns(at, |_| bytes)[&site];
        assert_eq!([turn(now, 9), turn(now, 8), turn(now + BUSY_FOR, 8)], [TURN, BUSY_TURN, TURN]);
    }
}
