//! Decides what to fetch, from whom, and in what order.
//!
//! It has no clock, socket or thread, and touches only the content store. Tell it what happened
//! with the `handle_` methods, then call [`Puller::poll`] and carry out what that returns.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use hawser_content::{Assembly, Blob, BlobId, Error, MAX_BLOB_BYTES, Pin, Purpose, Store};
use hawser_model::{ObjectId, SiteId};

use super::job::{Job, Key, Wanted};
use super::message::{Answer, ByClass, Class, MAX_ASKS, Request};
use super::peer::Peer;
use super::sweep::Sweep;

/// How many wants one poll looks at for each class, so that answers are not kept waiting.
const SWEEP_STEP: usize = 2048;

/// How many interrupted files keep what they have received until their source returns.
const MAX_SUSPENDED: usize = 64;

/// How much a large file asks for before the next has its turn.
const TURN_BYTES: u64 = 1 << 20;

/// How long to leave the disk alone after it has failed or filled.
const DISK_PAUSE: Duration = Duration::from_secs(1);

/// How many files are being fetched or landed at once. Each takes a few round trips, so with fewer
/// a long link would idle.
fn max_jobs(class: Class) -> usize {
    match class {
        Class::Small => MAX_ASKS,
        Class::Medium => 512,
        Class::Large => 32,
    }
}

/// What the puller needs to know of the tree.
pub trait Wants {
    /// Visits the wanted versions of the objects that come after `after`, in order, until told `false`.
    fn after(&self, after: Option<ObjectId>, visit: &mut dyn FnMut(Wanted) -> bool);
    fn of(&self, object: ObjectId) -> Vec<Wanted>;
    fn primary(&self) -> SiteId;
}

/// A version whose bytes are all on this node. Land it, then call [`Puller::handle_landed`].
pub struct Arrival {
    pub wanted: Wanted,
    pub _pin: Pin,
}

/// What to do next.
#[derive(Default)]
pub struct Actions {
    pub requests: Vec<(SiteId, Request)>,
    pub arrivals: Vec<Arrival>,
    /// Blobs of large files, for the other nodes of this site, so that the next gateway can resume.
    pub to_share: Vec<BlobId>,
    /// There is more to do without waiting for anything.
    pub poll_again: bool,
}

pub struct Puller {
    store: Store,
    peers: BTreeMap<SiteId, Peer>,
    jobs: BTreeMap<Key, Job>,
    /// The jobs that need a source chosen.
    sourceless: Vec<Key>,
    /// Begun, and without a source for now.
    suspended: HashMap<Key, Job>,
    landing: HashSet<Key>,
    /// Jobs and landings.
    active: ByClass<usize>,
    /// Whom each blob has been asked of, and for which jobs. Files that share one ask for it once.
    in_flight: HashMap<BlobId, (SiteId, Vec<Key>)>,
    /// Objects whose wants may have changed since the last poll.
    changed: Vec<ObjectId>,
    sweeps: ByClass<Sweep>,
    repairs: Sweep,
    paused_until: Duration,
    turns: u64,
    actions: Actions,
}

impl Puller {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            peers: BTreeMap::new(),
            jobs: BTreeMap::new(),
            sourceless: Vec::new(),
            suspended: HashMap::new(),
            landing: HashSet::new(),
            active: ByClass::default(),
            in_flight: HashMap::new(),
            changed: Vec::new(),
            sweeps: ByClass::default(),
            repairs: Sweep::default(),
            paused_until: Duration::ZERO,
            turns: 0,
            actions: Actions::default(),
        }
    }

    /// A new link, in place of any earlier one to the same peer.
    pub fn handle_connected(&mut self, peer: SiteId) {
        self.handle_disconnected(peer);
        self.peers.insert(peer, Peer::default());
        self.jobs.values_mut().for_each(|job| job.tried.retain(|&tried| tried != peer));
        self.handle_unknown_changes();
    }

    pub fn handle_disconnected(&mut self, peer: SiteId) {
        self.withdraw_from(peer);
        self.peers.remove(&peer);
    }

    pub fn handle_changed(&mut self, object: ObjectId) {
        self.changed.push(object);
    }

    /// Anything may have changed.
    pub fn handle_unknown_changes(&mut self) {
        Class::ALL.into_iter().for_each(|class| self.sweeps[class].restart());
        self.repairs.restart();
    }

    /// The store has found more damage.
    pub fn handle_damage(&mut self) {
        self.repairs.restart();
    }

    pub fn handle_news(&mut self) {
        Class::ALL.into_iter().for_each(|class| self.sweeps[class].handle_news());
    }

    /// An arrival has been landed, or could not be. Either way the tree says what is wanted now.
    pub fn handle_landed(&mut self, wanted: Wanted) {
        if self.landing.remove(&wanted.key()) {
            self.active[wanted.class()] -= 1;
            self.changed.push(wanted.seen.object);
        }
    }

    pub fn handle_answer(&mut self, now: Duration, from: SiteId, answer: Answer) {
        let (Answer::Blob(Blob { id, .. }) | Answer::Lack(id)) = answer;
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let was_silent = peer.is_silent;
        if !peer.answer(now, id) {
            return;
        }
        if was_silent {
            self.handle_unknown_changes();
        }
        if self.in_flight.get(&id).is_none_or(|&(asked, _)| asked != from) {
            return;
        }
        for key in self.in_flight.remove(&id).map_or(Vec::new(), |(_, keys)| keys) {
            let Some(job) = self.jobs.get_mut(&key) else { continue };
            let Answer::Blob(blob) = &answer else {
                self.pass_over(key, from);
                continue;
            };
            match job.assembly.accept(blob) {
                Ok(()) => {
                    job.tried.clear();
                    if job.class == Class::Large {
                        self.actions.to_share.push(id);
                    }
                }
                Err(error @ Error::Invalid { .. }) => {
                    tracing::warn!(peer = %from, %error, "a peer sent bad content");
                    self.pass_over(key, from);
                }
                Err(error) => {
                    job.assembly.retry();
                    self.pause(now, &error);
                }
            }
            self.go_on(key);
        }
    }

    /// Takes on what there is room for, and asks for what the links have room for.
    pub fn poll(&mut self, now: Duration, wants: &dyn Wants) -> Actions {
        let overdue = self.peers.iter().filter(|(_, peer)| peer.is_overdue(now));
        for site in overdue.map(|(&site, _)| site).collect::<Vec<_>>() {
            tracing::debug!(peer = %site, "no answers about content for a while; asking others");
            self.withdraw_from(site);
            self.peers.entry(site).and_modify(|peer| peer.is_silent = true);
        }
        for object in std::mem::take(&mut self.changed) {
            self.review(now, object, wants.of(object));
        }
        for class in Class::ALL {
            self.sweep(now, class, wants);
        }
        self.take_on_repairs(now);
        for key in std::mem::take(&mut self.sourceless) {
            self.find_source(now, key, wants.primary());
        }
        if now >= self.paused_until {
            self.ask_all(now);
        }
        self.actions.poll_again |= !self.changed.is_empty();
        std::mem::take(&mut self.actions)
    }

    /// Brings the jobs for `object` into line with what is wanted of it now.
    fn review(&mut self, now: Duration, object: ObjectId, wanted: Vec<Wanted>) {
        let is_stale = |key: &Key, job: &Job| {
            matches!(key, Key::File(of, _) if *of == object)
                && !wanted.iter().any(|wanted| Some(*wanted) == job.wanted)
                && (wanted.is_empty() || !job.begun)
        };
        self.suspended.retain(|key, job| !is_stale(key, job));
        let of_object = Key::File(object, SiteId(0))..=Key::File(object, SiteId(u32::MAX));
        let stale = self.jobs.range(of_object).filter(|(key, job)| is_stale(key, job));
        for key in stale.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.remove(key);
        }
        for wanted in wanted {
            if self.active[wanted.class()] < max_jobs(wanted.class()) {
                self.take_on(now, wanted);
            } else {
                self.sweeps[wanted.class()].restart();
            }
        }
    }

    fn sweep(&mut self, now: Duration, class: Class, wants: &dyn Wants) {
        // Waiting for some room saves opening the list for every file that finishes.
        if self.active[class] > max_jobs(class) * 3 / 4 {
            return;
        }
        let Some(mut cursor) = self.sweeps[class].poll(now) else { return };
        let (mut count, mut stopped) = (0, false);
        wants.after(cursor, &mut |wanted| {
            let enough = count >= SWEEP_STEP || self.active[class] >= max_jobs(class);
            stopped = enough && cursor != Some(wanted.seen.object);
            if !stopped {
                (count, cursor) = (count + 1, Some(wanted.seen.object));
                if wanted.class() == class {
                    self.take_on(now, wanted);
                }
            }
            !stopped
        });
        self.sweeps[class].advance(cursor.filter(|_| stopped));
        self.actions.poll_again |= stopped;
    }

    fn take_on(&mut self, now: Duration, wanted: Wanted) {
        let key = wanted.key();
        if let Some(job) = self.jobs.get_mut(&key) {
            job.outdated |= job.wanted != Some(wanted);
            return;
        }
        if self.landing.contains(&key) {
            return;
        }
        // Only the author is sure to have a version that has been superseded.
        let resumable = |job: &Job| job.wanted == Some(wanted) || self.peers.contains_key(&wanted.author);
        if let Some(mut job) = self.suspended.remove(&key).filter(resumable) {
            job.tried.clear();
            job.outdated = job.wanted != Some(wanted);
            return self.start(key, job);
        }
        match Assembly::new(&self.store, wanted.content, Purpose::Incoming) {
            Ok(assembly) => self.start(key, Job::new(Some(wanted), assembly)),
            Err(error) => {
                self.sweeps[wanted.class()].handle_miss(now);
                self.pause(now, &error);
            }
        }
    }

    fn take_on_repairs(&mut self, now: Duration) {
        if self.repairs.poll(now).is_none() {
            return;
        }
        self.repairs.advance(None);
        for id in self.store.damaged() {
            if self.jobs.contains_key(&Key::Repair(id)) {
                continue;
            }
            match Assembly::repair(&self.store, id) {
                Ok(assembly) if self.active[Class::Small] < 2 * max_jobs(Class::Small) => {
                    self.start(Key::Repair(id), Job::new(None, assembly));
                }
                _ => self.repairs.handle_miss(now),
            }
        }
    }

    fn start(&mut self, key: Key, mut job: Job) {
        self.turns += 1;
        job.turn = self.turns;
        self.active[job.class] += 1;
        self.jobs.insert(key, job);
        self.sourceless.push(key);
        self.go_on(key);
    }

    /// Finishes the job, or puts it in line for its source.
    fn go_on(&mut self, key: Key) {
        let Some(job) = self.jobs.get(&key) else { return };
        if !job.assembly.is_complete() {
            if let Some(peer) = job.source.and_then(|source| self.peers.get_mut(&source)) {
                peer.ready[job.class].insert((job.turn, key));
            }
        } else if let Some(Job { wanted: Some(wanted), assembly, .. }) = self.remove(key) {
            self.active[wanted.class()] += 1;
            self.landing.insert(key);
            self.actions.arrivals.push(Arrival { wanted, _pin: assembly.finish() });
        }
    }

    fn remove(&mut self, key: Key) -> Option<Job> {
        self.leave_source(key);
        let job = self.jobs.remove(&key)?;
        self.active[job.class] -= 1;
        Some(job)
    }

    fn leave_source(&mut self, key: Key) {
        let Some(job) = self.jobs.get_mut(&key) else { return };
        if let Some(peer) = job.source.take().and_then(|source| self.peers.get_mut(&source)) {
            peer.ready[job.class].remove(&(job.turn, key));
        }
    }

    /// `peer` has failed to supply something that the job asked for.
    fn pass_over(&mut self, key: Key, peer: SiteId) {
        let Some(job) = self.jobs.get_mut(&key) else { return };
        job.assembly.retry();
        if job.source != Some(peer) {
            return self.go_on(key);
        }
        job.tried.push(peer);
        self.leave_source(key);
        self.sourceless.push(key);
    }

    /// Stops counting on anything from `site`.
    fn withdraw_from(&mut self, site: SiteId) {
        let lost = self.in_flight.extract_if(|_, (asked, _)| *asked == site).flat_map(|(_, (_, keys))| keys);
        let its_own = self.jobs.iter().filter(|(_, job)| job.source == Some(site)).map(|(&key, _)| key);
        for key in lost.chain(its_own).collect::<BTreeSet<_>>() {
            self.pass_over(key, site);
        }
    }

    fn find_source(&mut self, now: Duration, key: Key, primary: SiteId) {
        let Some(job) = self.jobs.get_mut(&key).filter(|job| job.source.is_none()) else { return };
        let answering = || self.peers.iter().filter(|(_, peer)| !peer.is_silent).map(|(&site, _)| site);
        job.source = job.choose_source(answering(), primary);
        if job.source.is_some() {
            return self.go_on(key);
        }
        let author_lacks = job.wanted.is_some_and(|wanted| answering().any(|site| site == wanted.author));
        let Some(job) = self.remove(key) else { return };
        let Some(wanted) = job.wanted else { return self.repairs.handle_miss(now) };
        self.sweeps[job.class].handle_miss(now);
        if job.outdated && author_lacks {
            self.changed.push(wanted.seen.object);
        } else if job.begun && job.class != Class::Small && self.suspended.len() < MAX_SUSPENDED {
            self.suspended.insert(key, job);
        }
    }

    fn ask_all(&mut self, now: Duration) {
        let space = match self.store.space() {
            Ok(space) => space,
            Err(error) => return self.pause(now, &error),
        };
        let asked_bytes: u64 = self.peers.values().map(Peer::asked_bytes).sum();
        let mut disk_bytes = space.incoming_bytes.saturating_sub(asked_bytes + MAX_BLOB_BYTES as u64);
        let sites: Vec<SiteId> = self.peers.keys().copied().collect();
        for class in Class::ALL {
            for &site in &sites {
                let mut ids = Vec::new();
                if let Err(error) = self.ask(now, site, class, &mut disk_bytes, &mut ids) {
                    self.pause(now, &error);
                }
                if !ids.is_empty() {
                    self.actions.requests.push((site, Request::Blobs(class, ids)));
                }
            }
        }
    }

    /// Fills one peer's window for one class. What the disk has no room for is not asked for.
    fn ask(
        &mut self,
        now: Duration,
        site: SiteId,
        class: Class,
        disk_bytes: &mut u64,
        ids: &mut Vec<BlobId>,
    ) -> Result<(), Error> {
        while let Some(peer) = self.peers.get_mut(&site)
            && let Some((max_blobs, max_bytes)) = peer.room(class)
            && let Some(&(turn, key)) = peer.ready[class].first()
            && (*disk_bytes > 0 || matches!(key, Key::Repair(_)))
        {
            peer.ready[class].remove(&(turn, key));
            let job = self.jobs.get_mut(&key).expect("a job leaves its line when it ends");
            let needed = job.assembly.request(max_blobs, max_bytes.min(TURN_BYTES).min(*disk_bytes + 1));
            if needed.is_empty() {
                continue;
            }
            job.begun = true;
            let mut result = Ok(());
            for id in needed {
                match job.assembly.find(id) {
                    Ok(true) => continue,
                    Ok(false) => {}
                    Err(error) => result = Err(error),
                }
                let (asked, keys) = self.in_flight.entry(id).or_insert((site, Vec::new()));
                if !keys.contains(&key) {
                    keys.push(key);
                }
                let bytes = job.assembly.cost_bytes(id);
                if *asked == site && peer.ask(now, id, class, bytes) {
                    *disk_bytes = disk_bytes.saturating_sub(bytes);
                    ids.push(id);
                }
            }
            if result.is_err() {
                job.assembly.retry();
            }
            // Large files take turns. The rest are better finished one by one.
            if class == Class::Large {
                self.turns += 1;
                job.turn = self.turns;
            }
            self.go_on(key);
            result?;
        }
        Ok(())
    }

    fn pause(&mut self, now: Duration, error: &Error) {
        if now >= self.paused_until {
            tracing::warn!(%error, "cannot store incoming content; trying again shortly");
        }
        self.paused_until = now + DISK_PAUSE;
    }
}
