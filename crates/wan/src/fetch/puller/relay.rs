//! Passing a file on while it is still arriving: a peer's ask waits here for its blob.
//!
//! An ask waits only for a job of a lower [`Rank`](crate::hubs::Rank) than its own, so waiting never goes in a circle.
//! If this site wants the version and has not begun it, it begins at once: a vessel's hub fetches on its behalf.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use hawser_content::{Blob, BlobId};
use hawser_model::SiteId;

use super::{Puller, Wants};
use crate::fetch::class::Class;
use crate::fetch::job::{Job, Wanted};
use crate::fetch::message::{FileTag, Request};
use crate::fetch::queue::{Pending, Search};

/// How often those who wait are told that it is worth it.
const REASSURE_EVERY: Duration = Duration::from_secs(5);

/// Nobody waits for a job that has stood still this long, while its source has sent nothing in bulk either.
const MAX_STANDSTILL: Duration = Duration::from_secs(60);

/// How long an ask waits for an entry that reached the asker first, and how often that is looked for.
const MAX_EARLY: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Bounded by what each peer may leave unanswered.
#[derive(Default)]
pub(super) struct Parked {
    asks: HashMap<FileTag, HashMap<BlobId, Vec<(SiteId, Pending)>>>,
    /// To be judged at the next poll, each with the time at which it came.
    unjudged: Vec<(SiteId, Pending, Duration)>,
    /// Likewise, but their versions were unknown here at the last look.
    early: Vec<(SiteId, Pending, Duration)>,
    looked_at: Duration,
    tended_at: Duration,
}

impl Parked {
    pub fn forget(&mut self, peer: SiteId) {
        for asks in self.asks.values_mut() {
            asks.values_mut().for_each(|waiting| waiting.retain(|(site, _)| *site != peer));
            asks.retain(|_, waiting| !waiting.is_empty());
        }
        self.unjudged.retain(|(site, ..)| *site != peer);
        self.early.retain(|(site, ..)| *site != peer);
    }

    /// They do not go round by their queues, where they might outlast the job and then begin it again.
    pub fn judge_again(&mut self, file: FileTag) {
        let waiting = self.asks.remove(&file).into_iter().flat_map(HashMap::into_values).flatten();
        self.unjudged.extend(waiting.map(|(site, pending)| (site, pending, Duration::ZERO)));
    }

    fn take(&mut self, peer: SiteId, file: FileTag) -> Vec<Pending> {
        let waiting = self.asks.get_mut(&file).into_iter().flat_map(HashMap::values_mut);
        let taken = waiting.flat_map(|waiting| waiting.extract_if(.., |(site, _)| *site == peer));
        let is_meant =
            |(site, pending, _): &mut (SiteId, Pending, _)| *site == peer && pending.ask.file() == file;
        let new = self.unjudged.extract_if(.., is_meant).chain(self.early.extract_if(.., is_meant));
        taken.map(|(_, pending)| pending).chain(new.map(|(_, pending, _)| pending)).collect()
    }
}

impl Puller {
    /// A peer has asked for a blob that was not in the store.
    pub fn handle_unmet(&mut self, now: Duration, from: SiteId, pending: Pending) {
        self.parked.unjudged.push((from, pending, now));
    }

    /// See [`Request::Cancel`].
    pub fn handle_cancelled(&mut self, from: SiteId, file: FileTag) {
        for pending in self.parked.take(from, file) {
            self.hand_back(from, pending, Search::Failed);
        }
    }

    /// See [`Request::Hurry`].
    pub fn handle_hurried(&mut self, now: Duration, from: SiteId, file: FileTag) {
        for pending in self.parked.take(from, file) {
            self.handle_unmet(now, from, Pending { class: Class::Urgent, ..pending });
        }
    }

    /// Begins what peers are waiting for. There is always room for that, or two sites could each be full of what
    /// waits for the other.
    pub(super) fn take_on_for_others(&mut self, now: Duration, wants: &dyn Wants) {
        if now >= self.parked.looked_at + LOOK_EVERY {
            self.parked.looked_at = now;
            self.parked.unjudged.append(&mut self.parked.early);
        }
        for (from, pending, since) in std::mem::take(&mut self.parked.unjudged) {
            let file = pending.ask.file();
            if let Some(seen) = pending.ask.relayed.map(|relayed| relayed.seen)
                && !self.by_file.contains_key(&file)
            {
                match wants.still(seen).filter(|wanted| FileTag::from(wanted.content) == file) {
                    Some(wanted) => self.take_on(now, wanted, pending.class),
                    None if now < since + MAX_EARLY && !wants.knows(seen) => {
                        self.parked.early.push((from, pending, since));
                        continue;
                    }
                    None => {}
                }
            }
            if let Some(&key) = self.by_file.get(&file).filter(|_| pending.class == Class::Urgent) {
                self.hurry(key);
            }
            self.parked.unjudged.push((from, pending, since));
        }
    }

    /// Has each new ask wait or not. Every job must have its source by now.
    pub(super) fn judge_unmet(&mut self, now: Duration) {
        for (from, pending, _) in std::mem::take(&mut self.parked.unjudged) {
            let (file, id) = (pending.ask.file(), pending.ask.id);
            let job = self.by_file.get(&file).and_then(|key| self.jobs.get(key));
            let is_ahead = |job: &Job| {
                pending
                    .ask
                    .relayed
                    .is_some_and(|relayed| job.route.rank.max(job.route.shared_rank) < relayed.rank)
            };
            let wish =
                pending.ask.wish.as_deref().filter(|_| job.is_some_and(|it| it.assembly.is_patched(id)));
            if let Some(list) = job.and_then(|job| job.assembly.waiting(id)).filter(|_| wish.is_none()) {
                self.hand_back(from, pending, Search::Found(list.clone()));
            } else if let Some(offer) = job.and_then(|job| job.assembly.offer_for(wish?)) {
                self.hand_back(from, pending, Search::Offered(offer.into()));
            } else if job.is_some_and(|job| is_ahead(job) && self.advances(now, job))
                && self.store.get(id).is_err()
            {
                self.parked.asks.entry(file).or_default().entry(id).or_default().push((from, pending));
            } else {
                self.hand_back(from, pending, Search::Waited);
            }
        }
    }

    fn advances(&self, now: Duration, job: &Job) -> bool {
        now >= self.paused_until && !self.cramp.is_stopped() && self.is_supplied(now, job)
    }

    fn is_supplied(&self, now: Duration, job: &Job) -> bool {
        let source = job.route.source.and_then(|source| self.peers.get(&source));
        source.is_some_and(|source| now < job.advanced_at.max(source.answered_at) + MAX_STANDSTILL)
    }

    /// Seeks a small file elsewhere if its source only answers other asks. A backlog stays with its hub or author.
    pub(super) fn pass_over_standstills(&mut self, now: Duration) {
        let stands = |job: &Job| {
            let has_choice = |it: Wanted| !self.plan.own.is_slow && job.source() != Some(it.author);
            let is_unheard = job.source().and_then(|it| self.peers.get(&it)).is_some_and(|it| it.is_silent);
            let may_move = |it: Wanted| {
                it.class() == Class::Small && (job.class.is_fresh() || is_unheard || has_choice(it))
            };
            let is_other = |site: &SiteId| job.source() != Some(*site) && self.may_ask(job, *site);
            job.wanted.is_some_and(may_move)
                && job.begun
                && !self.is_supplied(now, job)
                && self.peers.keys().any(is_other)
        };
        let standing = self.jobs.iter().filter(|(_, job)| stands(job));
        let moves =
            BTreeMap::from_iter(standing.filter_map(|(key, job)| Some((*key, (job.file, job.source()?)))));
        for (key, (_, source)) in &moves {
            let job = self.jobs.get_mut(key).expect("it was just found");
            tracing::debug!(%source, class = ?job.class, fetched_bytes = job.fetched_bytes, "a file has stood still");
            job.route.tried.push(*source);
            job.advanced_at = now;
        }
        self.leave_sources(moves);
    }

    pub(super) fn pass_on(&mut self, file: FileTag, blob: &Blob) {
        let Some(waiting) = self.parked.asks.get_mut(&file).and_then(|asks| asks.remove(&blob.id)) else {
            return;
        };
        let job = self.by_file.get(&file).and_then(|key| self.jobs.get(key));
        // What is in the store can wait there for a slow peer, rather than in memory.
        let is_stored = job.is_none_or(|job| job.assembly.waiting(blob.id).is_none());
        for (site, pending) in waiting {
            self.hand_back(
                site,
                pending,
                if is_stored { Search::Waited } else { Search::Found(blob.clone()) },
            );
        }
    }

    pub(super) fn release_parked(&mut self, file: FileTag) {
        let waiting = self.parked.asks.remove(&file).into_iter().flat_map(HashMap::into_values).flatten();
        waiting.for_each(|(site, pending)| self.hand_back(site, pending, Search::Waited));
    }

    pub(super) fn tend_parked(&mut self, now: Duration) {
        if now < self.parked.tended_at + REASSURE_EVERY {
            return;
        }
        self.parked.tended_at = now;
        let advances = |file| self.by_file.get(file).is_some_and(|key| self.advances(now, &self.jobs[key]));
        for file in self.parked.asks.keys().filter(|file| !advances(file)).copied().collect::<Vec<_>>() {
            self.release_parked(file);
        }
        let waiting = self.parked.asks.values().flat_map(HashMap::values).flatten();
        let sites: BTreeSet<SiteId> = waiting.map(|(site, _)| *site).collect();
        self.actions.requests.extend(sites.into_iter().map(|site| (site, Request::Coming)));
    }

    fn hand_back(&mut self, site: SiteId, pending: Pending, search: Search) {
        self.actions.returned.push((site, Pending { search, ..pending }));
    }
}
