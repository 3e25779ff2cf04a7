//! Fresh reads without asking: a reader holds a lease, and a writer waits for every reader.
//!
//! A node that begins a read barrier at time `t`, and afterwards finds itself a renewable *tenant*,
//! may answer from its own rows until `t + LEASE`. In return, a call that has
//! been applied does not return until each tenant has applied it too, or `LEASE` has passed: any lease
//! that is still running by then came from a barrier that included the call.
//!
//! No node grants a lease, so an election changes nothing. A tenant that falls silent, or goes on keeping writers
//! waiting, is given notice through the log, and struck off one lease later. It then asks the leader for each
//! read, and holds nobody up, until it has been quick for a while.
//!
//! The pages of a mapping are read without a look at any lease. So a node that has such pages is waited for even if it
//! is no tenant, for as long as it answers within `LEASE`, and it drops them when it loses touch with the majority.
//! If it is silent only to the writer, whose path to it has failed, the other nodes wait for it in the writer's place.
//!
//! A cache may take long to drop a change. So the writers of a node share only the question whether a tenant has *applied* their
//! calls. If its cache is behind, each then waits by itself, and only for the changes that came after its call began.

mod table;

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{join, join_all};
use hawser_model::{Level, NodeId, codec};
use hawser_net::{Reply, Service};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::order::{Order, has_suspended_holds};
use crate::{NodeStatus, Position, Site, View, address_of, or_wait};
use table::{Standing, Tenancy};
pub(crate) use table::{Step, apply, tenants};

/// The longest that a dead node can delay a save.
const LEASE: Duration = Duration::from_millis(300);

/// A tenant stops this early, for clocks that run at different rates and the kernel's coarse timers.
const MARGIN: Duration = Duration::from_millis(30);

const RENEWAL: Duration = Duration::from_millis(75);

/// A tenant that keeps a writer waiting this long is late, unless the writer's own call was
/// as slow: when the whole site is overloaded, taking leases away only adds to the load.
const PATIENCE: Duration = Duration::from_millis(100);

/// A tenant that has been late each time for this long is given notice. One hiccup is no reason: it is over
/// before the notice takes effect, and reads without a lease are a hundred times slower.
const LONGEST_LATENESS: Duration = Duration::from_secs(1);

/// It comes back after this many barriers within [`PATIENCE`], with none among them that would have cost it its lease again.
/// The number doubles each time that it loses its place before it has renewed as often as the most.
const PROBATION: Range<u32> = 8..64;

/// Every change comes after it.
const EVER: Position = Position(0);

#[derive(Default)]
pub(crate) struct Leases {
    /// When this node's lease ends, by [`now`].
    expiry: Mutex<Duration>,
    /// The tenancies that this node is ending.
    evicting: Mutex<HashSet<Tenancy>>,
    /// How far each tenant is known to have come. Locked while it is asked, so that writers share questions.
    confirmed: Mutex<HashMap<NodeId, Arc<tokio::sync::Mutex<Confirmed>>>>,
    lateness: Mutex<Lateness>,
    /// The nodes that have failed to confirm a change in time, until they next do.
    silent: Mutex<HashSet<NodeId>>,
}

/// A writer's question to another node, which answers once it shows that position.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Question {
    Tenant(Position),
    /// It is answered at once, unless the node's cache [outlasts leases](crate::Cache::outlasts_leases).
    Bystander(Position),
    /// It is answered once that bystander has answered, or is silent to this node too. Earlier releases do not wait.
    PassOn(NodeId, Position),
    /// Like [`Self::Tenant`], but it does not wait for the cache. The answer says whether that is behind.
    Rows(Position),
    /// Like [`Self::Tenant`] or [`Self::Bystander`], but the cache may still be dropping the changes up to `since`.
    Changes {
        since: Position,
        position: Position,
        is_bystander: bool,
    },
}

/// How far a tenant has come.
#[derive(Default)]
struct Confirmed {
    rows: Position,
    cache: Position,
}

impl Confirmed {
    /// `None` if `reply` is no answer.
    fn note(&mut self, question: &Question, reply: &[u8]) -> Option<()> {
        let (position, is_cache_behind) = match *question {
            Question::Rows(position) => (position, codec::decode(reply).ok()?),
            Question::Tenant(position) => (position, codec::decode(reply).map(|()| false).ok()?),
            _ => unreachable!("no other question is shared"),
        };
        self.rows = position;
        if !is_cache_behind {
            self.cache = position;
        }
        Some(())
    }
}

/// Those that were [asked ahead](Site::ask_tenants_ahead).
type Questions = HashMap<Tenancy, (Position, (Question, Reply))>;

/// Since when each tenant has been late for every call of this node, by [`now`].
#[derive(Default)]
struct Lateness(HashMap<NodeId, (Tenancy, Duration)>);

impl Lateness {
    /// Notes how a tenant has answered, and returns whether it is to be given notice.
    fn note(&mut self, tenancy: Tenancy, is_late: bool, now: Duration) -> bool {
        let earlier = self.0.remove(&tenancy.node).filter(|(of, _)| *of == tenancy);
        let since = earlier.map_or(now, |(_, since)| since);
        if is_late {
            self.0.insert(tenancy.node, (tenancy, since));
        }
        is_late && now - since >= LONGEST_LATENESS
    }
}

/// Unlike `Instant`, this clock also runs while the machine is suspended.
fn now() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the machine has booted")
}

impl Site {
    /// A view that includes every call that had returned, on any node, when this was called.
    ///
    /// A change that has not returned yet may show on one node a moment before another.
    pub async fn fresh(&self) -> View {
        if self.lease_left().is_zero() { self.confirmed().await } else { self.view() }
    }

    /// A view that includes all that any node had shown when this was called. It asks a majority.
    pub async fn confirmed(&self) -> View {
        let _lap = self.0.stopwatch.time_request();
        self.ready().await;
        or_wait(self.0.log.barrier().await).await;
        // Programs on this node must find their own unfinished files under their names.
        if has_suspended_holds(&self.view(), self.node()) {
            self.submit(Order::Nothing).await;
            or_wait(self.0.log.barrier().await).await;
        }
        self.view()
    }

    /// For how long from now [`Self::view`] includes every call that has returned.
    pub fn lease_left(&self) -> Duration {
        self.0.leases.expiry.lock().saturating_sub(now())
    }

    /// Waits until no node of the site, nor any cache, can answer from before [`Self::view`].
    /// Local calls do this themselves; other sites' work does not.
    pub async fn settle(&self) {
        let position = self.view().position();
        self.reach(EVER, position).await;
        self.wait_for_tenants(EVER, Duration::ZERO, Questions::new()).await;
    }

    /// Waits until this node's views have come to `position`, and its cache has dropped the changes after `since`.
    async fn reach(&self, since: Position, position: Position) {
        self.show(position).await;
        self.cache_caught_up(since).await;
    }

    async fn show(&self, position: Position) {
        or_wait(self.positions().wait_for(|&reached| reached >= position).await.map(drop)).await;
    }

    async fn cache_caught_up(&self, since: Position) {
        if let Some(caught_up) = self.0.published.cache().map(|cache| cache.caught_up(since)) {
            caught_up.await;
        }
    }

    fn may_ask_about_own_changes(&self) -> bool {
        hawser_tree::level(&self.view()) >= Level::OWN_REFRESHES
    }

    fn shared_question(&self, position: Position) -> Question {
        if self.may_ask_about_own_changes() { Question::Rows(position) } else { Question::Tenant(position) }
    }

    /// Asks the tenants to say when they show the next entry. At a quiet site that is the call which this node is
    /// about to make, so their answers are on their way by the time that it has applied that itself.
    pub(crate) fn ask_tenants_ahead(&self) -> Questions {
        let view = self.view();
        let (next, tenants) = (Position(view.position().0 + 1), tenants(&view));
        let question = self.shared_question(next);
        let request = Bytes::from(codec::encode(&question));
        let ask = |node: &NodeStatus| {
            let (tenancy, _) = tenants.get(&node.member.id).filter(|(it, _)| it.node != self.node())?;
            let sent = self.0.net.send(&address_of(node), Service::Lease, request.clone()).now_or_never();
            Some((*tenancy, (next, (question, sent?.ok()?))))
        };
        self.nodes().iter().filter_map(ask).collect()
    }

    /// Waits until every tenant shows what this node does, after a call that began at `since` and took `call_time` so far.
    pub(crate) async fn wait_for_tenants(&self, since: Position, call_time: Duration, mut asked: Questions) {
        let (position, tenants) = {
            let view = self.view();
            (view.position(), tenants(&view))
        };
        let bystanders = self.nodes().into_iter().map(|node| node.member.id);
        let bystanders = bystanders.filter(|node| *node != self.node() && !tenants.contains_key(node));
        let bystanders = join_all(bystanders.map(|node| self.wait_for_bystander(node, since, position)));
        let others = tenants.values().filter(|(tenancy, _)| tenancy.node != self.node());
        let others = others.map(|(tenancy, _)| {
            let asked = asked.remove(tenancy).filter(|(about, _)| *about == position).map(|(_, reply)| reply);
            self.wait_for(*tenancy, since, position, asked, PATIENCE.max(call_time * 2))
        });
        let _ = timeout(LEASE, join(join_all(others), bystanders)).await;
    }

    async fn wait_for_bystander(&self, node: NodeId, since: Position, position: Position) {
        let is_silent = self.0.leases.silent.lock().contains(&node);
        if is_silent {
            self.ask_by_others(node, position).await
        } else {
            self.ask_bystander(node, since, position).await
        }
    }

    async fn ask_by_others(&self, node: NodeId, position: Position) {
        let (silent, mut others) = (self.0.leases.silent.lock().clone(), self.nodes());
        others.retain(|it| ![node, self.node()].contains(&it.member.id) && !silent.contains(&it.member.id));
        let question = Bytes::from(codec::encode(&Question::PassOn(node, position)));
        let addresses = Vec::from_iter(others.iter().map(address_of));
        let answers = addresses.iter().map(|other| self.ask::<()>(other, Service::Lease, question.clone()));
        let _ = timeout(LEASE, join_all(answers)).await;
    }

    async fn ask_bystander(&self, node: NodeId, since: Position, position: Position) {
        let is_silent = self.0.leases.silent.lock().contains(&node);
        let question = match self.may_ask_about_own_changes() {
            true => Question::Changes { since, position, is_bystander: true },
            false => Question::Bystander(position),
        };
        if !is_silent && self.answers(node, question).await == Some(false) {
            self.note_silence(node);
        }
    }

    /// `None` if it is no longer a member.
    pub(crate) async fn answers_in_time(&self, node: NodeId, position: Position) -> Option<bool> {
        self.answers(node, Question::Bystander(position)).await
    }

    async fn answers(&self, node: NodeId, question: Question) -> Option<bool> {
        let node = self.nodes().iter().find(|it| it.member.id == node).map(address_of)?;
        let question = codec::encode(&question).into();
        Some(timeout(LEASE - MARGIN, self.ask(&node, Service::Lease, question)).await == Ok(Some(())))
    }

    fn note_silence(&self, node: NodeId) {
        if !self.0.leases.silent.lock().insert(node) {
            return;
        }
        let site = self.clone();
        self.spawn(async move {
            let position = || site.view().position();
            // If it is dead, they learn that now, and not while a later call waits.
            site.ask_by_others(node, position()).await;
            while site.answers_in_time(node, position()).await == Some(false) {
                sleep(RENEWAL).await;
            }
            site.0.leases.silent.lock().remove(&node);
        });
    }

    async fn wait_for(
        &self,
        tenancy: Tenancy,
        since: Position,
        position: Position,
        asked: Option<(Question, Reply)>,
        patience: Duration,
    ) {
        let confirmed = async {
            let confirmed = self.0.leases.confirmed.lock().entry(tenancy.node).or_default().clone();
            let mut confirmed = confirmed.lock().await;
            if let Some((question, reply)) = asked.filter(|_| confirmed.rows < position)
                && let Ok(reply) = reply.await
            {
                confirmed.note(&question, &reply);
            }
            let node = || self.nodes().iter().find(|node| node.member.id == tenancy.node).map(address_of);
            if confirmed.rows < position {
                let question = self.shared_question(self.view().position());
                let reply = self.0.net.call(&node()?, Service::Lease, codec::encode(&question).into()).await;
                confirmed.note(&question, &reply.ok()?)?;
            }
            if confirmed.cache >= position {
                return Some(());
            }
            drop(confirmed);
            let question = Question::Changes { since, position, is_bystander: false };
            self.ask(&node()?, Service::Lease, codec::encode(&question).into()).await
        };
        let is_reached = async {
            let (began, mut confirmed) = (now(), pin!(confirmed));
            let answer = timeout(LEASE - MARGIN, &mut confirmed).await;
            let is_late = now() - began > patience;
            if answer != Ok(Some(())) {
                self.note_silence(tenancy.node);
            }
            if answer != Ok(Some(())) || self.0.leases.lateness.lock().note(tenancy, is_late, now()) {
                self.evict(tenancy);
            }
            match answer {
                Ok(answer) => answer,
                Err(_) => confirmed.await,
            }
        };
        let struck_off = async {
            let mut positions = self.positions();
            while tenants(&self.view()).values().any(|(current, _)| *current == tenancy) {
                or_wait(positions.changed().await).await;
            }
        };
        tokio::select! {
            Some(()) = is_reached => {}
            () = struck_off => self.wait_for_bystander(tenancy.node, since, position).await,
        }
    }

    pub(crate) fn evict(&self, tenancy: Tenancy) {
        if !self.0.leases.evicting.lock().insert(tenancy) {
            return;
        }
        tracing::debug!(node = %tenancy.node, "a node is slow to confirm changes: ending its lease");
        let site = self.clone();
        self.spawn(async move {
            site.submit(Order::Lease(Step::Notice(tenancy))).await;
            sleep(LEASE).await;
            site.submit(Order::Lease(Step::End(tenancy))).await;
            site.0.leases.evicting.lock().remove(&tenancy);
        });
    }

    pub(crate) async fn keep_lease(self) {
        let (mut probation, mut quick_barriers, mut renewals) = (0, 0, 0u32);
        let mut in_touch_until = now() + LEASE - MARGIN;
        loop {
            let began = now();
            let tenant = tenants(&self.confirmed_by(in_touch_until).await).remove(&self.node());
            in_touch_until = began + LEASE - MARGIN;
            match tenant {
                Some((_, Standing::Renewable)) => {
                    *self.0.leases.expiry.lock() = began + LEASE - MARGIN;
                    renewals = renewals.saturating_add(1);
                    if renewals == PROBATION.end {
                        probation = PROBATION.start;
                    }
                }
                // Whoever gave the notice may have died since.
                Some((tenancy, Standing::UnderNotice)) => self.evict(tenancy),
                None if quick_barriers >= probation => {
                    self.submit(Order::Lease(Step::Enter)).await;
                    probation = (probation * 2).clamp(PROBATION.start, PROBATION.end);
                    (quick_barriers, renewals) = (0, 0);
                    continue;
                }
                None if now() - began < PATIENCE => quick_barriers += 1,
                None if now() - began < LEASE - MARGIN => {}
                None => quick_barriers = 0,
            }
            sleep(RENEWAL.saturating_sub(now() - began)).await;
        }
    }

    /// Like [`Self::confirmed`], and tells the cache if that is not done by `deadline`.
    async fn confirmed_by(&self, deadline: Duration) -> View {
        let mut confirmed = pin!(self.confirmed());
        if let Ok(view) = timeout(deadline.saturating_sub(now()), &mut confirmed).await {
            return view;
        }
        self.0.published.cache().inspect(|cache| cache.lost_touch());
        confirmed.await
    }

    /// Spares writers the wait for a lease that nothing uses. [`Self::keep_lease`] must not be running.
    pub(crate) async fn give_up_lease(&self) {
        *self.0.leases.expiry.lock() = Duration::ZERO;
        self.submit(Order::Lease(Step::Leave)).await;
    }

    pub(crate) fn serve_leases(&self) {
        let site = self.clone();
        self.0.net.serve(Service::Lease, move |_, request| site.clone().confirm(request));
    }

    /// Replies to a [`Question`], with `()` unless that says otherwise.
    async fn confirm(self, request: Bytes) -> Bytes {
        let done = async {
            let is_concerned = || self.0.published.cache().is_some_and(|cache| cache.outlasts_leases());
            match codec::decode(&request).ok()? {
                Question::PassOn(node, position) => self.ask_bystander(node, EVER, position).await,
                Question::Bystander(_) | Question::Changes { is_bystander: true, .. } if !is_concerned() => {}
                Question::Tenant(position) | Question::Bystander(position) => {
                    self.reach(EVER, position).await
                }
                Question::Changes { since, position, .. } => self.reach(since, position).await,
                Question::Rows(position) => {
                    self.show(position).await;
                    return Some(codec::encode(&self.cache_caught_up(EVER).now_or_never().is_none()).into());
                }
            }
            Some(codec::encode(&()).into())
        };
        timeout(LEASE, done).await.ok().flatten().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;
    use std::sync::Weak;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use super::*;
    use crate::testing::{Group, until};
    use crate::{Cache, Change};

    /// Notes whether anybody has waited for it.
    #[derive(Default)]
    struct Pages(AtomicBool);

    impl Cache for Pages {
        fn changed(&self, _: &Change) {}

        fn caught_up(&self, _: Position) -> Pin<Box<dyn Future<Output = ()> + Send>> {
            self.0.store(true, Relaxed);
            Box::pin(async {})
        }

        fn outlasts_leases(&self) -> bool {
            true
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_node_with_mapped_pages_is_waited_for_although_it_is_no_tenant() {
        let group = Group::start(3).await;
        let (writer, reader, pages) = (group.site(0), group.site(1), Arc::new(Pages::default()));
        reader.attach(Arc::downgrade(&pages) as Weak<dyn Cache>);
        let tenancy = || tenants(&writer.view()).remove(&reader.node()).map(|(tenancy, _)| tenancy);
        until("it is waited for", async || {
            if let Some(tenancy) = tenancy() {
                writer.evict(tenancy);
                return false;
            }
            pages.0.store(false, Relaxed);
            writer.settle().await;
            pages.0.load(Relaxed) && tenancy().is_none()
        })
        .await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_node_with_mapped_pages_is_waited_for_although_the_writer_cannot_reach_it() {
        let group = Group::start(3).await;
        let (writer, reader, pages) = (group.site(0), group.site(1), Arc::new(Pages::default()));
        reader.attach(Arc::downgrade(&pages) as Weak<dyn Cache>);
        let (unheard, site) = (writer.node(), reader.clone());
        group.net(1).serve(Service::Lease, move |from, request| {
            let site = site.clone();
            async move { if from == unheard { std::future::pending().await } else { site.confirm(request).await } }
        });
        let tenancy = || tenants(&writer.view()).remove(&reader.node());
        until("it is waited for", async || {
            let is_given_up = tenancy().is_none() && writer.0.leases.silent.lock().contains(&reader.node());
            pages.0.store(false, Relaxed);
            writer.settle().await;
            is_given_up && pages.0.load(Relaxed)
        })
        .await;
    }

    /// It never finishes dropping the changes up to `stuck_at`.
    struct SlowPages {
        stuck_at: Position,
        /// Of the last question that it could answer.
        asked_since: Mutex<Option<Position>>,
    }

    impl Cache for SlowPages {
        fn changed(&self, _: &Change) {}

        fn caught_up(&self, since: Position) -> Pin<Box<dyn Future<Output = ()> + Send>> {
            if since < self.stuck_at {
                return Box::pin(std::future::pending());
            }
            *self.asked_since.lock() = Some(since);
            Box::pin(async {})
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_call_waits_for_a_cache_to_drop_its_own_change_and_no_earlier_one() {
        let group = Group::start(3).await;
        let (writer, reader) = (group.site(0), group.site(1));
        writer.claim(rand::random()).await;
        let pages = Arc::new(SlowPages { stuck_at: writer.view().position(), asked_since: None.into() });
        reader.attach(Arc::downgrade(&pages) as Weak<dyn Cache>);
        until("a call asks about its own change", async || {
            pages.asked_since.lock().take();
            let before = writer.view().position();
            writer.claim(rand::random()).await;
            let asked = *pages.asked_since.lock();
            asked.is_some_and(|since| (before..writer.view().position()).contains(&since))
        })
        .await;
    }

    #[test]
    fn only_a_tenant_that_stays_late_is_given_notice() {
        let [first, second] = [1, 2].map(|since| Tenancy { node: NodeId(7), since });
        let mut lateness = Lateness::default();
        let mut note = |tenancy, is_late, ms| lateness.note(tenancy, is_late, Duration::from_millis(ms));
        assert!(!note(first, true, 0) && !note(first, true, 900));
        assert!(!note(first, false, 1000) && !note(first, true, 1100), "one quick answer makes up for it");
        assert!(note(first, true, 2100));
        assert!(!note(second, true, 9000), "a new tenancy starts afresh");
    }
}
