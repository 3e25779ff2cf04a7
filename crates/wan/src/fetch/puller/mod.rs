//! Decides what to fetch, from whom, and in what order.
//!
//! It has no clock, socket or thread, and touches only the content store. Tell it what happened
//! with the `handle_` methods, then call [`Puller::poll`] and carry out what that returns.
//!
//! A want becomes a job when there is room ([`admit`]); the job asks one [`source`] at a time for its
//! blobs ([`ask`]), and passes them on to peers that are waiting for them ([`relay`]).

mod admit;
mod ask;
mod cramp;
mod patch;
mod recall;
mod relay;
mod source;
mod terms;
mod used;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use hawser_content::{BlobId, Error, Pin, Store};
use hawser_model::{ObjectId, Place, Seen, SiteId};
use hawser_tree::Relative;

pub use self::recall::Recalled;
use super::class::{ByClass, Class};
use super::job::{Job, Key, Wanted};
use super::message::{FileTag, Request};
use super::patch::Rebuild;
use super::peer::Peer;
use super::queue::Pending;
use crate::hubs::Plan;
use crate::metered::Terms;

/// How long to leave the disk alone after it has failed or filled.
const DISK_PAUSE: Duration = Duration::from_secs(1);

/// What the puller needs to know of the tree.
pub trait Wants {
    /// Visits the wanted versions of the objects that come after `after`, in order, until told `false`.
    fn after(&self, after: Option<ObjectId>, visit: &mut dyn FnMut(Wanted) -> bool);
    fn of(&self, object: ObjectId) -> Vec<Wanted>;
    /// [`Self::of`] each of `objects`, perhaps on several threads.
    fn of_each(&self, objects: &[ObjectId]) -> Vec<Vec<Wanted>> {
        objects.iter().map(|object| self.of(*object)).collect()
    }
    /// Whether that version's entry has arrived.
    fn knows(&self, seen: Seen) -> bool;
    fn primary(&self) -> SiteId;

    fn place(&self, _: Seen) -> Option<Place> {
        None
    }

    /// What a new file may have been made from, closest first.
    fn relatives(&self, _: Seen) -> Vec<Relative> {
        Vec::new()
    }

    /// An earlier version of the same file, without which held entries cannot be shown.
    fn pinned_before(&self, _: &Wanted) -> Option<Wanted> {
        None
    }

    /// That version, unless it has landed or been superseded.
    fn still(&self, seen: Seen) -> Option<Wanted> {
        self.of(seen.object).into_iter().find(|wanted| wanted.seen == seen)
    }
}

/// A version whose bytes are all on this node. Land it, then call [`Puller::handle_landed`].
pub struct Arrival {
    pub wanted: Wanted,
    pub class: Class,
    pub _pin: Pin,
}

/// What to do next.
#[derive(Default)]
pub struct Actions {
    pub requests: Vec<(SiteId, Request)>,
    pub arrivals: Vec<Arrival>,
    /// Peers' asks, from [`Puller::handle_unmet`], that are to go back into their queues.
    pub returned: Vec<(SiteId, Pending)>,
    /// Blobs of large files that have been stored, for the other nodes of this site.
    pub to_share: Vec<BlobId>,
    /// Call [`Puller::handle_rebuilt`] after each.
    pub rebuilds: Vec<(Key, Rebuild)>,
    /// For each blob that has come: from whom, for which directory and user, and its length.
    pub fetched: Vec<((SiteId, ObjectId, u32), u64)>,
    /// There is more to do without waiting for anything.
    pub poll_again: bool,
}

pub struct Puller {
    store: Store,
    peers: BTreeMap<SiteId, Peer>,
    plan: Plan,
    terms: Terms,
    once_linked: BTreeSet<SiteId>,
    jobs: BTreeMap<Key, Box<Job>>,
    /// One job for each content that is being fetched.
    by_file: HashMap<FileTag, Key>,
    /// The jobs that need a source chosen.
    sourceless: Vec<Key>,
    seeking: source::Seeking,
    landing: HashMap<Key, Class>,
    /// Jobs and landings.
    active: ByClass<usize>,
    /// Whom each blob has been asked of, and for which jobs. Files that share one ask for it once.
    in_flight: HashMap<BlobId, (SiteId, Vec<Key>)>,
    intake: admit::Intake,
    used: used::Used,
    cramp: cramp::Cramp,
    parked: relay::Parked,
    patching: patch::Patching,
    /// Recalls that no peer could supply, and when that was found.
    unrecalled: HashMap<Key, Duration>,
    paused_until: Duration,
    turns: u64,
    actions: Actions,
}

impl Puller {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            peers: BTreeMap::new(),
            plan: Plan::default(),
            terms: Terms::default(),
            once_linked: BTreeSet::new(),
            jobs: BTreeMap::new(),
            by_file: HashMap::new(),
            sourceless: Vec::new(),
            seeking: source::Seeking::default(),
            landing: HashMap::new(),
            active: ByClass::default(),
            in_flight: HashMap::new(),
            intake: admit::Intake::default(),
            used: used::Used::default(),
            cramp: cramp::Cramp::default(),
            parked: relay::Parked::default(),
            patching: patch::Patching::default(),
            unrecalled: HashMap::new(),
            paused_until: Duration::ZERO,
            turns: 0,
            actions: Actions::default(),
        }
    }

    /// A new link, in place of any earlier one to the same peer.
    pub fn handle_connected(&mut self, peer: SiteId) {
        self.handle_disconnected(peer);
        self.peers.insert(peer, Peer::default());
        self.once_linked.insert(peer);
        self.jobs.values_mut().for_each(|job| job.route.tried.retain(|&tried| tried != peer));
        self.handle_new_source();
    }

    pub fn handle_disconnected(&mut self, peer: SiteId) {
        self.withdraw_from(peer);
        self.peers.remove(&peer);
        self.parked.forget(peer);
        self.actions.requests.retain(|(to, _)| *to != peer);
        self.actions.returned.retain(|(to, _)| *to != peer);
    }

    /// An arrival has been landed, or could not be. Either way the tree says what is wanted now.
    pub fn handle_landed(&mut self, wanted: Wanted) {
        if let Some(class) = self.landing.remove(&wanted.key()) {
            self.active[class] -= 1;
            self.handle_changed(wanted.seen.object);
        }
    }

    /// How much of the versions of `objects` that are on their way is here.
    pub fn arrived_bytes(&self, objects: &[ObjectId]) -> u64 {
        let jobs = objects.iter().flat_map(|&object| self.jobs.range(Key::all_of(object)));
        let arrived = |job: &Job| Some(job.wanted?.content.size.saturating_sub(job.assembly.missing_bytes()));
        jobs.filter_map(|(_, job)| arrived(job)).fold(0, u64::saturating_add)
    }

    /// How much of the versions that are on their way is here, by author.
    pub fn arrived_by_author(&self) -> HashMap<SiteId, u64> {
        let mut arrived = HashMap::<SiteId, u64>::new();
        for (wanted, job) in self.jobs.values().filter_map(|job| Some((job.wanted?, job))) {
            let bytes = arrived.entry(wanted.author).or_default();
            *bytes = bytes.saturating_add(wanted.content.size.saturating_sub(job.assembly.missing_bytes()));
        }
        arrived
    }

    /// Takes on what there is room for, and asks for what the links have room for.
    pub fn poll(&mut self, now: Duration, wants: &dyn Wants) -> Actions {
        self.pass_over_the_silent(now);
        self.admit(now, wants);
        self.take_on_for_others(now, wants);
        self.review_detours();
        self.sourceless.append(&mut self.seeking.jobs);
        while !self.sourceless.is_empty() {
            self.make_wishes(now, wants);
            std::mem::take(&mut self.sourceless)
                .into_iter()
                .for_each(|key| self.find_source(now, key, wants));
        }
        if now >= self.paused_until {
            self.ask_all(now, wants.primary());
        }
        self.judge_unmet(now);
        self.tend_parked(now);
        std::mem::take(&mut self.actions)
    }

    fn start(&mut self, now: Duration, key: Key, class: Class, job: Job) {
        self.turns += 1;
        self.active[class] += 1;
        job.wanted.inspect(|wanted| self.intake.handle_started(class, wanted));
        self.by_file.entry(job.file).or_insert(key);
        self.jobs
            .insert(key, Job { class, turn: self.turns, started_at: now, advanced_at: now, ..job }.into());
        self.sourceless.push(key);
        self.go_on(key);
    }

    /// Finishes the job, or puts it in line for its source.
    fn go_on(&mut self, key: Key) {
        self.apply_patches(key);
        let Some(job) = self.jobs.get(&key) else { return };
        if !job.assembly.is_complete() {
            if let Some(peer) = job.source().and_then(|source| self.peers.get_mut(&source)) {
                peer.ready[job.class].insert((job.turn, key));
            }
        } else if let Some(Job {
            wanted: Some(wanted),
            class,
            assembly,
            route,
            started_at,
            advanced_at,
            ..
        }) = self.remove(key)
        {
            tracing::debug!(content = ?wanted.content, ?class, source = ?route.source, took = ?advanced_at - started_at, "fetched");
            self.active[class] += 1;
            if route.source.is_some() {
                self.intake.backlogs[class].handle_fetched(advanced_at, &wanted);
            }
            self.landing.insert(key, class);
            self.actions.arrivals.push(Arrival { wanted, class, _pin: assembly.finish() });
        }
    }

    fn remove(&mut self, key: Key) -> Option<Job> {
        self.leave_line(key);
        let job = *self.jobs.remove(&key)?;
        self.seeking.forget(key);
        self.active[job.class] -= 1;
        job.wanted.inspect(|wanted| self.intake.handle_ended(job.class, wanted));
        if self.by_file.get(&job.file) == Some(&key) {
            self.by_file.remove(&job.file);
            self.release_parked(job.file);
        }
        Some(job)
    }

    fn leave_line(&mut self, key: Key) {
        let Some(job) = self.jobs.get(&key) else { return };
        if let Some(peer) = job.source().and_then(|source| self.peers.get_mut(&source)) {
            peer.ready[job.class].remove(&(job.turn, key));
        }
    }

    fn pause(&mut self, now: Duration, error: &Error) {
        if now >= self.paused_until {
            tracing::warn!(%error, "cannot store incoming content; trying again shortly");
        }
        self.paused_until = now + DISK_PAUSE;
    }
}
