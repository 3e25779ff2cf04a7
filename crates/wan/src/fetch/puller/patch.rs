//! A job's detour by way of a [patch](crate::fetch::patch).
//!
//! This chooses its base, and which offers to take. The job's [`Haul`](crate::fetch::haul::Haul) keeps track of them.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hawser_content::{Assembly, Purpose};
use hawser_model::{Content, Place, SiteId};

use super::{Puller, Wants};
use crate::fetch::job::{Job, Key, Wanted};
use crate::fetch::message::FileTag;
use crate::fetch::patch::{self, Offer, Patch, Rebuild, Rebuilt, Wish};

/// How many files that were lately wished for are remembered, as bases for new ones that follow.
const MAX_RECENT: usize = 256;

/// How many of those may wait for one another in a row. They are rebuilt one at a time.
const MAX_CHAIN: u8 = 4;

/// A smaller version, such as an empty one, says nothing of the next.
const LEAST_BASE_BYTES: u64 = 4 << 10;

/// Reading a base or seeking one takes the puller's only thread. Files that come faster need no patches.
const LOOK_EVERY: Duration = Duration::from_millis(20);
const LOOKS_AT_ONCE: u32 = 1024;

#[derive(Default)]
pub(super) struct Patching {
    /// Each with the length of the chain that it ends.
    recent: VecDeque<(Place, Content, u8)>,
    /// Jobs whose patch was here before its base.
    to_review: BTreeSet<Key>,
    /// Until when the looks so far are paid for.
    looked_until: Duration,
}

impl Patching {
    fn may_look(&mut self, now: Duration) -> bool {
        let until = self.looked_until.max(now) + LOOK_EVERY;
        let may = until <= now + LOOK_EVERY * LOOKS_AT_ONCE;
        self.looked_until = if may { until } else { self.looked_until };
        may
    }
}

impl Puller {
    /// Gives new jobs their wishes.
    pub(super) fn make_wishes(&mut self, now: Duration, wants: &dyn Wants) {
        for key in self.sourceless.clone() {
            let Some(job) = self.jobs.get_mut(&key) else { continue };
            let is_new = !std::mem::replace(&mut job.is_considered, true);
            let Some(wanted) = job.wanted.filter(|it| is_new && it.content.size >= patch::LEAST_BYTES) else {
                continue;
            };
            let Some(wish) = self.choose_wish(now, key, wanted, wants) else { continue };
            let base = wish.base.map(|base| self.store.pin(base));
            self.jobs.entry(key).and_modify(|job| job.assembly.wish(wanted.content.into(), wish, base));
        }
    }

    /// Goes on with the jobs whose bases may have come.
    pub(super) fn review_detours(&mut self) {
        std::mem::take(&mut self.patching.to_review).into_iter().for_each(|key| self.go_on(key));
    }

    fn choose_wish(&mut self, now: Duration, key: Key, wanted: Wanted, wants: &dyn Wants) -> Option<Wish> {
        let wish = |base, is_guess| Wish {
            version: patch::VERSION,
            threads: patch::threads(),
            size: wanted.content.size,
            range: 0..wanted.content.size,
            base,
            is_guess,
            level: None,
        };
        let (own, place) = (wanted.base.filter(|&base| self.holds(base)), wants.place(wanted.seen));
        let named = place.as_ref().filter(|place| patch::has_expandable_name(&place.name));
        let wish = match own.filter(|own| own.size >= LEAST_BASE_BYTES) {
            Some(own)
                if named.is_some()
                    || self.patching.may_look(now) && patch::is_expandable(&self.store, own) =>
            {
                wish(Some(own), false)
            }
            Some(_) => return None,
            None => {
                let place = named?;
                wish(self.patching.may_look(now).then(|| self.guess_base(key, place, wants)).flatten(), true)
            }
        };
        let before = self.patching.recent.iter().rfind(|(_, content, _)| Some(*content) == wish.base);
        let chain = before.map_or(0, |(.., chain)| chain.saturating_add(1));
        self.patching.recent.extend(place.map(|place| (place, wanted.content, chain)));
        self.patching.recent.drain(..self.patching.recent.len().saturating_sub(MAX_RECENT));
        Some(wish)
    }

    /// The closest relative that is here, or will be first.
    fn guess_base(&self, key: Key, place: &Place, wants: &dyn Wants) -> Option<Content> {
        let (job, recent) = (&self.jobs[&key], self.patching.recent.iter());
        let Wanted { seen, content, .. } = job.wanted?;
        let held = wants.relatives(seen).into_iter().find(|it| self.holds(it.content));
        let ahead = recent.filter(|(_, other, chain)| *chain < MAX_CHAIN && self.comes_first(*other, job));
        let coming = ahead.filter_map(|(other, content, _)| {
            let kinship = hawser_tree::kinship(&place.name, &other.name)?;
            Some(((kinship, other.parent == place.parent), *content))
        });
        let all = coming.chain(held.map(|it| ((it.kinship, true), it.content)));
        all.filter(|(_, it)| *it != content).max_by_key(|(closeness, _)| *closeness).map(|(_, it)| it)
    }

    fn holds(&self, content: Content) -> bool {
        self.store.holds(content).unwrap_or(false)
    }

    /// Whether `base` is on its way in a job that is ahead of `job` in one backlog. So no two wait for each other.
    fn comes_first(&self, base: Content, job: &Job) -> bool {
        let other = self.by_file.get(&FileTag::from(base)).map(|key| &self.jobs[key]);
        !job.class.is_pressing()
            && other.is_some_and(|other| other.class == job.class && other.turn < job.turn)
    }

    pub(super) fn take_offer(&mut self, key: Key, from: SiteId, offer: &Offer) {
        let Some(job) = self.jobs.get(&key) else { return };
        let pin = offer.base.map(|base| self.store.pin(base));
        let lacked_base = offer.base.filter(|&base| !self.comes_first(base, job) && !self.holds(base));
        let (store, Some(job)) = (&self.store, self.jobs.get_mut(&key)) else { return };
        let take = |patch: &Patch| {
            let lacked = patch.samples.iter().filter(|&&id| !store.is_stored(id).unwrap_or(false)).count();
            let share = (lacked as f64 + 0.1) / (patch.samples.len() as f64 + 0.1);
            let pays = (patch.content.size as f64) < patch.plain_bytes.min(patch.file_bytes()) as f64 * share;
            tracing::debug!(?patch.content, ?patch.range, pays, lacked, "a patch is offered");
            pays.then(|| Assembly::new(store, patch.content, Purpose::Incoming).ok())?
        };
        match lacked_base {
            Some(base) => job.assembly.do_without(base),
            None => job.assembly.take(offer, pin, take),
        }
        job.route.offered_by = Some(from);
        self.parked.judge_again(job.file);
    }

    /// If the job was fetching patches, which may be what `from` lacks, it wishes anew, and this returns `true`.
    pub(super) fn break_off_patch(&mut self, key: Key, from: SiteId) -> bool {
        let job = self.jobs.get_mut(&key).filter(|job| job.source() == Some(from));
        if !job.is_some_and(|job| job.assembly.break_off(job.route.offered_by == Some(from))) {
            return false;
        }
        // What is still to be said about the patches must not be taken for word of the file.
        self.in_flight.values_mut().for_each(|(_, keys)| keys.retain(|other| *other != key));
        true
    }

    /// Sees to the job's patches that are all here.
    pub(super) fn apply_patches(&mut self, key: Key) {
        while let Some(job) = self.jobs.get(&key)
            && let Some((Wanted { content, .. }, (patch, base))) = job.wanted.zip(job.assembly.arrived())
        {
            if let Some(base) = base.filter(|&base| !self.holds(base)) {
                if !self.comes_first(base, job) {
                    self.jobs.entry(key).and_modify(|job| job.assembly.do_without(base));
                }
                self.patching.to_review.insert(key);
                return;
            }
            let is_pressing = job.class.is_pressing();
            self.jobs.entry(key).and_modify(|job| job.assembly.handle_applying(patch.range.start));
            self.actions.rebuilds.push((key, Rebuild { content, base, patch, is_pressing }));
        }
    }

    pub fn handle_rebuilt(&mut self, key: Key, Rebuilt { content, start, made }: Rebuilt) {
        let is_for_it = |job: &&mut Job| job.wanted.is_some_and(|wanted| wanted.content == content);
        if let Some(job) =
            self.jobs.get_mut(&key).map(Box::as_mut).or(self.intake.suspended.get_mut(&key)).filter(is_for_it)
        {
            job.assembly.handle_applied(start, made);
            // Peers may be waiting for what it has made.
            self.parked.judge_again(job.file);
            self.go_on(key);
        }
    }
}
