//! Gives [`Hubs`] its clock and its links, and hands its decisions to the fetcher and to the keeper of links.

use std::time::{Duration, Instant};

use hawser_model::SiteId;
use hawser_net::{Appetite, Links};
use hawser_site::Site;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{Hubs, Message, Plan, Sources, TICK};
use crate::fetch::Fetcher;
use crate::wait::mark::Marks;

/// When many links open at once, what they change is told together.
const LEAST_PAUSE: Duration = Duration::from_millis(50);
const PAUSE_FOR_EACH_LINK: Duration = Duration::from_millis(4);

pub(crate) struct Steward {
    hubs: Mutex<Hubs>,
    stirred: Notify,
    began: Instant,
}

/// A link, for as long as this lasts.
pub(crate) struct Linked<'a>(&'a Steward, SiteId);

impl Steward {
    pub(crate) fn new(me: SiteId) -> Self {
        Self { hubs: Hubs::new(me).into(), stirred: Notify::new(), began: Instant::now() }
    }

    pub(crate) fn link(&self, peer: SiteId) -> Linked<'_> {
        self.tell(|hubs| hubs.handle_connected(peer));
        Linked(self, peer)
    }

    /// Never returns.
    pub(crate) async fn run(&self, site: &Site, links: &Links, marks: &Marks, fetcher: &Fetcher) {
        let (mut plan, mut next_reading) = (Plan::default(), Instant::now());
        loop {
            let (traffic, before) = (links.traffic(), plan.own.clone());
            {
                let mut hubs = self.hubs.lock();
                // The first link's round trip is all that a new gateway has to go by.
                if Instant::now() >= next_reading || plan.peers.is_empty() {
                    next_reading = Instant::now() + TICK;
                    let rows = site.view();
                    hubs.handle_members(
                        rows.tree().primary(),
                        rows.tree().members().iter().map(|it| it.id).collect(),
                    );
                    hubs.handle_budget(fetcher.has_budget());
                    hubs.handle_traffic(self.began.elapsed(), &traffic);
                }
                let actions = hubs.poll();
                // A new hub is at work before the other offices hear of it, and begin to ask.
                if plan != *hubs.plan() {
                    plan = hubs.plan().clone();
                    fetcher.follow(plan.clone());
                    marks.follow(plan.clone());
                }
                for (peer, message) in actions.messages {
                    if !marks.tell_hubs(peer, message) {
                        hubs.handle_unsent(peer);
                    }
                }
                let (needless, appetite) = match fetcher.is_seeking() {
                    true => (Default::default(), Appetite::All),
                    false => (actions.needless, actions.appetite),
                };
                links.set_needless(&needless, actions.close_after);
                links.set_appetite(appetite);
            }
            let own = &plan.own;
            if (before.is_slow, before.hub) != (own.is_slow, own.hub) {
                tracing::info!(slow = own.is_slow, hub = ?own.hub, kbit_s = own.rate / 125, "this site's role has changed");
            }
            tokio::time::sleep(LEAST_PAUSE.max(PAUSE_FOR_EACH_LINK * traffic.len() as u32).min(TICK)).await;
            let _ = tokio::time::timeout_at(next_reading.into(), self.stirred.notified()).await;
        }
    }

    pub(crate) fn sources(&self) -> Sources {
        self.hubs.lock().sources()
    }

    fn tell(&self, news: impl FnOnce(&mut Hubs)) {
        news(&mut self.hubs.lock());
        self.stirred.notify_one();
    }
}

impl Linked<'_> {
    pub(crate) fn hear(&self, message: Message) {
        self.0.tell(|hubs| hubs.handle_message(self.0.began.elapsed(), self.1, message));
    }
}

impl Drop for Linked<'_> {
    fn drop(&mut self) {
        self.0.tell(|hubs| hubs.handle_disconnected(self.1));
    }
}
