//! Whom each job asks: the site that the [`Plan`] names, and when that fails it, every other in turn.
//!
//! So a wrong plan costs only time. If a vessel's hub lacks a file, the vessel asks its standby.
//! A long search keeps returning to the first source, which may only have heard of the file late.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::SiteId;

use super::{Puller, Wants};
use crate::fetch::class::{Class, Way};
use crate::fetch::job::{Job, Key};
use crate::fetch::message::{FileTag, Request};
use crate::hubs::{Plan, Rank, Spread};

/// A chain of a dozen offices adds a second or two, which a smaller file would not make up.
const CHAIN_FROM_BYTES: u64 = 4 << 20;

/// By then those that are likely to have it have been asked. The rest of a large fleet would take a round trip each.
const LIKELY_SOURCES: usize = 6;
/// While any of the rest is left, one ask in so many goes to the first source again.
const RETURN_EVERY: usize = 4;

/// How long the links that a site does without are given to open, when it has asked all others in vain.
const SEEK_FOR: Duration = Duration::from_secs(10);
/// A blob that nobody has is asked for again and again, and must not keep all links open.
const SEEK_REPAIRS_EVERY: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Seeking {
    /// Those that wait for more links.
    pub jobs: Vec<Key>,
    /// Those that have, and may be using them.
    began: BTreeSet<Key>,
    /// When each repair first waited, since this was last emptied. Another blob's search says nothing of who has this one.
    repairs_since: BTreeMap<Key, Duration>,
    repairs_emptied: Duration,
}

impl Seeking {
    /// A version that is wanted needs no more links: every site wants it, and the primary has links to all.
    fn waits(&mut self, now: Duration, key: Key, job: &Job) -> bool {
        if now >= self.repairs_emptied + SEEK_REPAIRS_EVERY {
            (self.repairs_since, self.repairs_emptied) = (BTreeMap::new(), now);
        }
        let since = match key {
            Key::File { .. } => return false,
            Key::Recall(_) => job.advanced_at,
            Key::Repair(_) => *self.repairs_since.entry(key).or_insert(now),
        };
        let waits = now < since + SEEK_FOR;
        if waits {
            self.jobs.push(key);
            self.began.insert(key);
        }
        waits
    }

    pub fn forget(&mut self, key: Key) {
        self.began.remove(&key);
    }
}

impl Puller {
    /// Whether it needs a link to every site, for bytes that no linked one has.
    pub fn is_seeking(&self) -> bool {
        !self.seeking.began.is_empty()
    }

    /// Moves the jobs that the new plan would have elsewhere. A small file is probably on its way, so it is left where
    /// it is, unless that is a slow site or its author has changed hubs.
    pub fn handle_plan(&mut self, plan: Plan) {
        let old = std::mem::replace(&mut self.plan, plan);
        for job in self.jobs.values_mut() {
            // That office may have lacked the file until now. To pass it over would draw a second copy from the author.
            let hub = job.wanted.and_then(|wanted| self.plan.new_hub_of(wanted.author, &old));
            job.route.tried.retain(|site| Some(*site) != hub);
        }
        let is_late = |site: &&SiteId| old.peers.contains_key(site) && !self.plan.peers.contains_key(site);
        let is_replaced = |site: &SiteId| self.jobs.values().any(|job| self.misplaced(job) == Some(*site));
        for site in Vec::from_iter(self.peers.keys().filter(is_late).copied().filter(is_replaced)) {
            self.withdraw_from(site);
            self.handle_new_source();
        }
        let is_worth_it = |job: &Job, source: &SiteId| {
            let has_new_hub = |author| self.plan.new_hub_of(author, &old).is_some();
            self.plan.is_slow(*source)
                || job.wanted.is_some_and(|it| it.class() != Class::Small || has_new_hub(it.author))
        };
        let moves = self.jobs.iter().filter_map(|(key, job)| {
            Some((*key, (job.file, self.misplaced(job).filter(|source| is_worth_it(job, source))?)))
        });
        self.leave_sources(moves.collect());
    }

    /// Has each of these jobs cancel its file at its source, and choose again.
    pub(super) fn leave_sources(&mut self, moves: BTreeMap<Key, (FileTag, SiteId)>) {
        for (&key, &(file, source)) in &moves {
            self.actions.requests.push((source, Request::Cancel(file)));
            self.peers.entry(source).and_modify(|peer| peer.withdraw(file));
            self.leave_source(key);
        }
        // What was asked is asked again at once, since the old source may be slow even to say no.
        let given_up =
            self.in_flight.extract_if(|_, (_, keys)| keys.iter().any(|key| moves.contains_key(key)));
        for key in BTreeSet::from_iter(given_up.flat_map(|(_, (_, keys))| keys)) {
            self.jobs.entry(key).and_modify(|job| job.assembly.retry());
            self.go_on(key);
        }
    }

    pub(super) fn find_source(&mut self, now: Duration, key: Key, wants: &dyn Wants) {
        let Some(job) = self.jobs.get(&key).filter(|job| job.route.source.is_none()) else { return };
        // A hub never fetches what has been superseded, and nobody else should draw that from a slow link.
        if let Some(wanted) = job.wanted
            && job.fetched_bytes == 0
            && job.route.tried.len() >= if self.plan.is_slow(wanted.author) { 1 } else { LIKELY_SOURCES }
            && wants.still(wanted.seen).is_none()
        {
            return self.move_on(now, key, wants);
        }
        let answering = self.planned(job).or_else(|| self.stand_in(job, wants.primary()));
        let Some(source) = answering.or_else(|| self.last_resort(job)) else {
            if !(self.plan.spares_links && self.seeking.waits(now, key, job)) {
                self.give_up(now, key);
            }
            return;
        };
        let source = self.first_source_again(job).unwrap_or(source);
        let rank = job.wanted.map_or(Rank::FIRST, |wanted| self.plan.rank(wanted.author, source));
        self.jobs.entry(key).and_modify(|job| (job.route.source, job.route.rank) = (Some(source), rank));
        self.go_on(key);
    }

    /// Drops the job, for its version's successor if that has been waiting for it.
    fn move_on(&mut self, now: Duration, key: Key, wants: &dyn Wants) {
        let (Some(job), Key::File { object, .. }) = (self.remove(key), key) else { return };
        // Its successor may have another key by now.
        self.handle_changed(object);
        for wanted in wants.of(object).into_iter().filter(|wanted| job.outdated && wanted.key() == key) {
            let class = if job.wanted.is_some_and(|old| old.class() == wanted.class()) {
                job.class
            } else {
                wanted.class()
            };
            self.take_on(now, wanted, class);
        }
    }

    /// Its source, if the plan names another that it could ask, or gives it another rank.
    fn misplaced(&self, job: &Job) -> Option<SiteId> {
        let (source, planned) = (job.route.source?, self.planned(job)?);
        let rank = self.plan.rank(job.wanted?.author, planned);
        ((source, job.route.rank) != (planned, rank)).then_some(source)
    }

    fn planned(&self, job: &Job) -> Option<SiteId> {
        self.planned_after(job.route.tried.len(), job).filter(|site| self.may_ask(job, *site))
    }

    fn first_source_again(&self, job: &Job) -> Option<SiteId> {
        let is_due = job.route.tried.len().checked_sub(LIKELY_SOURCES)? % RETURN_EVERY == 0;
        self.planned_after(0, job).filter(|site| is_due && self.is_open(job, *site))
    }

    fn planned_after(&self, failures: usize, job: &Job) -> Option<SiteId> {
        let wanted = job.wanted?;
        let spread = match job.class {
            class if class.way() == Way::Express => Spread::Star,
            Class::Urgent => Spread::Star,
            _ if wanted.content.size < CHAIN_FROM_BYTES => Spread::Tree,
            _ => Spread::Chain,
        };
        self.plan.source_after(failures, wanted.author, spread)
    }

    /// Those that are sure to have it, or to be fetching it, come first. Slow sites come last.
    fn stand_in(&self, job: &Job, primary: SiteId) -> Option<SiteId> {
        let (author, stored) = job.wanted.map_or((None, true), |wanted| (Some(wanted.author), wanted.stored));
        let root = author.and_then(|author| self.plan.root(author));
        let order = |&site: &SiteId| {
            let is_likely = stored && site == primary || Some(site) == root;
            let is_relay = self.plan.is_slow(site) && Some(site) != author;
            let reaches = author.is_some_and(|author| self.plan.reaches(site, author));
            let is_prompt = self.plan.peers.contains_key(&site);
            (is_relay, !is_prompt, !is_likely, Some(site) != author, !reaches, site != primary)
        };
        self.peers.keys().copied().filter(|site| self.may_ask(job, *site)).min_by_key(order)
    }

    /// A peer is silent until it answers, so one that has overlooked an ask must be given another.
    fn last_resort(&self, job: &Job) -> Option<SiteId> {
        job.wanted.filter(|wanted| wanted.class() == Class::Small)?;
        self.peers.keys().copied().find(|site| !job.route.tried.contains(site) && !self.is_barred(job, *site))
    }

    pub(super) fn may_ask(&self, job: &Job, site: SiteId) -> bool {
        !job.route.tried.contains(&site) && self.is_open(job, site)
    }

    fn is_open(&self, job: &Job, site: SiteId) -> bool {
        self.peers.get(&site).is_some_and(|peer| !peer.is_silent) && !self.is_barred(job, site)
    }
}
