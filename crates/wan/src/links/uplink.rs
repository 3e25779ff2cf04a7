//! A gateway that cannot reach other sites gives way to a neighbour that can.
//!
//! It does so only once the neighbour has shown that it reaches more, by a test that the gateway has just
//! failed. So nothing changes at a site that is simply offline, and the lead does not come back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hawser_model::{SiteId, codec};
use hawser_net::{Net, NodeAddr, Route, Service};
use hawser_site::{Role, Site};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::links::gateway::{Gateway, distrust};
use crate::{Answer, Question};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Time enough for a lost link to open again, or a new gateway's first.
const OPENING: Duration = Duration::from_secs(8);
/// Knocks may be paid for, so they grow rarer while a site stays away. Those of a site without links are not.
const LONGEST_PAUSE: Duration = Duration::from_secs(240);
const LONGEST_PAUSE_ALONE: Duration = Duration::from_secs(20);
/// Longer than a knock can take.
const ANSWER_LIMIT: Duration = Duration::from_secs(7);

/// For how long a visit speaks for a neighbour, and for the gateway. A site that keeps dialling pauses for
/// less than the difference, so it never seems to get through to the neighbour alone.
const VISIT_TO_NEIGHBOUR: Duration = Duration::from_secs(10);
const VISIT_TO_GATEWAY: Duration = Duration::from_secs(45);

/// Some sites, each with the addresses to knock at. For one with none, only a visit counts.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Survey(Vec<(SiteId, Vec<String>)>);

impl Survey {
    fn of<'a>(routes: impl Iterator<Item = &'a Route>) -> Self {
        Self(routes.map(|route| (route.site, route.addresses.clone())).collect())
    }

    /// The sites that this node reaches, although it is not the gateway.
    pub(crate) async fn answer(self, site: &Site, net: &Net) -> BTreeSet<SiteId> {
        distrust(site, net);
        self.take(net, VISIT_TO_NEIGHBOUR).await
    }

    async fn take(self, net: &Net, visit_lasts: Duration) -> BTreeSet<SiteId> {
        let test = |(site, addresses)| {
            let net = net.clone();
            async move {
                (net.was_visited_by(site, visit_lasts) || net.is_answered_at(addresses).await).then_some(site)
            }
        };
        JoinSet::from_iter(self.0.into_iter().map(test)).join_all().await.into_iter().flatten().collect()
    }

    /// The sites that `node` reaches.
    async fn put_to(self, net: &Net, node: &NodeAddr) -> BTreeSet<SiteId> {
        let call = net.call(node, Service::Gateway, codec::encode(&Question::Survey(self)).into());
        match timeout(ANSWER_LIMIT, call).await.ok().and_then(|reply| codec::decode(&reply.ok()?).ok()?) {
            Some(Answer::Reached(sites)) => sites,
            _ => BTreeSet::new(),
        }
    }
}

/// The time for which the gateway has had no link to a site.
struct Absence {
    began: Instant,
    knocked: Instant,
}

impl Absence {
    fn takes_knock(&mut self, now: Instant, longest_pause: Duration) -> bool {
        let is_due = now - self.knocked >= ((now - self.began) / 4).clamp(OPENING, longest_pause);
        self.knocked = if is_due { now } else { self.knocked };
        is_due
    }
}

/// Reaching the primary counts most, since nothing is committed without it.
fn worth(reached: &BTreeSet<SiteId>, routes: &[Route]) -> (bool, usize) {
    (routes.iter().any(|route| route.vital && reached.contains(&route.site)), reached.len())
}

impl Gateway {
    pub(crate) async fn watch_uplink(&self) {
        let mut absences = BTreeMap::<SiteId, Absence>::new();
        loop {
            sleep(LOOK_EVERY).await;
            let (now, linked, mut missing) = (Instant::now(), self.linked(), self.routes());
            missing.retain(|route| !linked.contains(&route.site));
            absences.retain(|site, _| !linked.contains(site));
            let longest_pause = if linked.is_empty() { LONGEST_PAUSE_ALONE } else { LONGEST_PAUSE };
            missing.retain_mut(|route| {
                let absence = absences.entry(route.site).or_insert(Absence { began: now, knocked: now });
                if !absence.takes_knock(now, longest_pause) {
                    route.addresses.clear();
                }
                now - absence.began >= OPENING && !self.net.was_visited_by(route.site, VISIT_TO_GATEWAY)
            });
            if missing.is_empty() {
                continue;
            }
            for node in self.site.nodes().into_iter().filter(|node| node.role == Role::Follower) {
                let node = NodeAddr { id: node.member.id, address: node.member.address };
                let found = Survey::of(missing.iter()).put_to(&self.net, &node).await;
                if !found.is_empty()
                    && self.is_outdone_by(&node, &found).await
                    && self.site.hand_over_to(&node).await
                {
                    tracing::warn!(
                        to = node.address,
                        "a neighbour reaches more sites; handing the lead over"
                    );
                    break;
                }
            }
        }
    }

    /// Whether `node`, which has `found` some missing sites, would be the better gateway.
    async fn is_outdone_by(&self, node: &NodeAddr, found: &BTreeSet<SiteId>) -> bool {
        let (routes, mut ours) = (self.routes(), self.linked());
        let unlinked = Survey::of(routes.iter().filter(|route| !ours.contains(&route.site)));
        ours.extend(unlinked.take(&self.net, VISIT_TO_GATEWAY).await);
        if found.is_subset(&ours) {
            return false;
        }
        let theirs = Survey::of(routes.iter()).put_to(&self.net, node).await;
        ours.extend(self.linked());
        worth(&theirs, &routes) > worth(&ours, &routes)
    }

    /// The sites that have a link, or need none.
    fn linked(&self) -> BTreeSet<SiteId> {
        self.links.connected().into_iter().chain(self.links.spared()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_that_stays_away_is_knocked_at_ever_more_rarely() {
        let began = Instant::now();
        let mut absence = Absence { began, knocked: began };
        let knocks =
            (1..86_400).filter(|&at| absence.takes_knock(began + Duration::from_secs(at), LONGEST_PAUSE));
        let knocks = Vec::from_iter(knocks);
        assert_eq!(knocks[..3], [8, 16, 24]);
        assert!(knocks.len() < 400, "{} in a day", knocks.len());
    }
}
