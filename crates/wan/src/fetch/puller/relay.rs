//! Passing a file on while it is still arriving: a peer's ask waits here for its blob.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use hawser_content::{Blob, BlobId};
use hawser_model::SiteId;

use super::Puller;
use crate::fetch::message::{Approach, FileTag, Request};
use crate::fetch::queue::{Pending, Search};

/// How often those who wait are told that it is worth it.
const REASSURE_EVERY: Duration = Duration::from_secs(5);

/// Nobody waits for a job that has stood still this long. It ends any circle of sites that wait
/// for each other, which referrals from two sources could make.
const MAX_STANDSTILL: Duration = Duration::from_secs(60);

/// Bounded by what each peer may leave unanswered.
#[derive(Default)]
pub(super) struct Parked {
    asks: HashMap<FileTag, HashMap<BlobId, Vec<(SiteId, Pending)>>>,
    tended_at: Duration,
}

impl Parked {
    pub fn forget(&mut self, peer: SiteId) {
        for asks in self.asks.values_mut() {
            asks.values_mut().for_each(|waiting| waiting.retain(|(site, _)| *site != peer));
            asks.retain(|_, waiting| !waiting.is_empty());
        }
    }
}

impl Puller {
    /// A peer has asked for a blob that was not in the store.
    pub fn handle_unmet(&mut self, now: Duration, from: SiteId, pending: Pending) {
        let (file, id) = (pending.ask.file(), pending.ask.id);
        let job = self.by_file.get(&file).and_then(|key| self.jobs.get(key));
        if let Some(list) = job.and_then(|job| job.assembly.waiting(id)) {
            return self.hand_back(from, pending, Search::Found(list.clone()));
        }
        if let Some(offer) = job.and_then(|job| job.offer_for(&pending.ask)) {
            return self.hand_back(from, pending, Search::Offered(offer.clone().into()));
        }
        // Waiting follows a referral, or leads straight to the author, so it does not go in circles.
        let is_coming = job.is_some_and(|job| {
            let from_author = job.wanted.is_some_and(|wanted| job.source() == Some(wanted.author));
            (from_author || pending.ask.approach == Approach::Referred)
                && job.source() != Some(from)
                && now < job.advanced_at + MAX_STANDSTILL
        });
        if is_coming && self.store.get(id).is_err() {
            self.parked.asks.entry(file).or_default().entry(id).or_default().push((from, pending));
        } else {
            self.hand_back(from, pending, Search::Waited);
        }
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

    /// Those who wait for the top of `file` come again, and find that its job is now fetching a patch.
    pub(super) fn pass_on_offer(&mut self, file: FileTag) {
        self.release_parked(file, Search::NotBegun);
    }

    pub(super) fn release_parked(&mut self, file: FileTag, search: Search) {
        let waiting = self.parked.asks.remove(&file).into_iter().flat_map(HashMap::into_values).flatten();
        waiting.for_each(|(site, pending)| self.hand_back(site, pending, search.clone()));
    }

    pub(super) fn tend_parked(&mut self, now: Duration) {
        if now < self.parked.tended_at + REASSURE_EVERY {
            return;
        }
        self.parked.tended_at = now;
        let advances = |file| {
            self.by_file.get(file).is_some_and(|key| now < self.jobs[key].advanced_at + MAX_STANDSTILL)
        };
        for file in self.parked.asks.keys().filter(|file| !advances(file)).copied().collect::<Vec<_>>() {
            self.release_parked(file, Search::Waited);
        }
        let waiting = self.parked.asks.values().flat_map(HashMap::values).flatten();
        let sites: BTreeSet<SiteId> = waiting.map(|(site, _)| *site).collect();
        self.actions.requests.extend(sites.into_iter().map(|site| (site, Request::Coming)));
    }

    fn hand_back(&mut self, site: SiteId, pending: Pending, search: Search) {
        self.actions.returned.push((site, Pending { search, ..pending }));
    }
}
