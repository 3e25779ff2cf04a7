//! A job's detour by way of a [patch](crate::fetch::patch).
//!
//! From an offer until the rebuild has ended, the job's assembly is the patch's. Whatever then happens, it
//! gets one for its own content back, and that alone says whether the file is here.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hawser_content::{Assembly, BlobId, Pin, Purpose};
use hawser_model::{Content, Place, SiteId};

use super::{Puller, Wants};
use crate::fetch::job::{Job, Key, Wanted};
use crate::fetch::message::{Ask, FileTag};
use crate::fetch::patch::{self, Offer, Rebuild, Wish};

/// How many offers may come to nothing before a job does without.
const MAX_FAILURES: u8 = 3;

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
pub struct Detour {
    is_considered: bool,
    wish: Option<Wish>,
    failures: u8,
    taken: Option<Taken>,
    /// The bases, and the parts of patches that were broken off, which may be offered again.
    pins: Vec<Pin>,
    broken_off: Option<Assembly>,
}

struct Taken {
    offer: Offer,
    from: SiteId,
    plain: Assembly,
    is_rebuilding: bool,
}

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

impl Job {
    /// What goes with the ask for this blob.
    pub fn wish_for(&self, id: BlobId) -> Option<Wish> {
        self.detour.wish.filter(|_| self.wanted.is_some_and(|wanted| id == wanted.content.into()))
    }

    /// The offer that it is following, if that would do for a peer too.
    pub fn offer_for(&self, ask: &Ask) -> Option<&Offer> {
        let (offer, wish) = (&self.detour.taken.as_ref()?.offer, ask.wish.as_ref()?);
        (wish.version == patch::VERSION && wish.is_met_by(offer)).then_some(offer)
    }

    /// Wishes anew, for a patch that does not need `base`.
    fn do_without(&mut self, base: Content) {
        if let Some(wish) = &mut self.detour.wish {
            (wish.base, wish.is_guess) = (wish.base.filter(|&own| own != base), false);
        }
        self.detour.failures += 1;
        self.leave_detour();
    }

    fn leave_detour(&mut self) {
        if let Some(taken) = self.detour.taken.take() {
            self.detour.broken_off = Some(std::mem::replace(&mut self.assembly, taken.plain));
        }
        self.assembly.retry();
        tracing::debug!(file = ?self.file, failures = self.detour.failures, "done with a patch");
        self.detour.wish.take_if(|_| self.detour.failures >= MAX_FAILURES);
    }
}

impl Puller {
    /// Gives new jobs their wishes.
    pub(super) fn make_wishes(&mut self, now: Duration, wants: &dyn Wants) {
        for key in self.sourceless.clone() {
            let Some(job) = self.jobs.get_mut(&key) else { continue };
            let is_new = !std::mem::replace(&mut job.detour.is_considered, true);
            let Some(wanted) = job.wanted.filter(|it| is_new && it.content.size >= patch::LEAST_BYTES) else {
                continue;
            };
            let wish = self.choose_wish(now, key, wanted, wants);
            let pins = Vec::from_iter(wish.and_then(|wish| wish.base).map(|base| self.store.pin(base)));
            self.jobs.entry(key).and_modify(|job| (job.detour.wish, job.detour.pins) = (wish, pins));
        }
    }

    /// Goes on with the jobs whose bases may have come.
    pub(super) fn review_detours(&mut self) {
        std::mem::take(&mut self.patching.to_review).into_iter().for_each(|key| self.go_on(key));
    }

    fn choose_wish(&mut self, now: Duration, key: Key, wanted: Wanted, wants: &dyn Wants) -> Option<Wish> {
        let wish = |base, is_guess| Wish {
            version: patch::VERSION,
            size: wanted.content.size,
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
        let Some(job) = self.jobs.get(&key).filter(|job| job.detour.taken.is_none()) else { return };
        let pin = offer.base.map(|base| self.store.pin(base));
        let has_base = offer.base.is_none_or(|base| self.comes_first(base, job) || self.holds(base));
        let lacked = offer.samples.iter().filter(|&&id| !self.store.is_stored(id).unwrap_or(false)).count();
        let plain_bytes =
            offer.plain_bytes as f64 * (lacked as f64 + 0.1) / (offer.samples.len() as f64 + 0.1);
        let pays = (offer.patch.size as f64) < plain_bytes
            && job.detour.wish.is_some_and(|it| offer.patch.size < it.size);
        tracing::debug!(?offer.patch, has_base, pays, lacked, "a patch is offered");
        let assembly = Assembly::new(&self.store, offer.patch, Purpose::Incoming);
        let Some(job) = self.jobs.get_mut(&key) else { return };
        match assembly {
            Ok(assembly) if has_base && pays => {
                let plain = std::mem::replace(&mut job.assembly, assembly);
                job.detour.taken = Some(Taken { offer: offer.clone(), from, plain, is_rebuilding: false });
                job.detour.pins.extend(pin);
                if let Some(wish) = &mut job.detour.wish {
                    (wish.base, wish.level) = (offer.base, Some(offer.level));
                }
                let file = job.file;
                self.parked.judge_again(file);
            }
            Ok(_) if pays && let Some(base) = offer.base => job.do_without(base),
            _ => {
                job.detour.failures = MAX_FAILURES;
                job.leave_detour();
            }
        }
    }

    /// If the job was fetching a patch, which `from` lacks, it wishes anew, and this returns `true`.
    pub(super) fn break_off_patch(&mut self, key: Key, from: SiteId) -> bool {
        let Some(job) = self.jobs.get_mut(&key).filter(|job| job.source() == Some(from)) else {
            return false;
        };
        let Some(taken) = job.detour.taken.as_ref().filter(|_| !job.assembly.is_complete()) else {
            return false;
        };
        job.detour.failures += u8::from(taken.from == from);
        job.leave_detour();
        // What is still to be said about the patch must not be taken for word of the file.
        self.in_flight.values_mut().for_each(|(_, keys)| keys.retain(|other| *other != key));
        true
    }

    /// If all of the job's patch is here, sees to the rebuild, and returns `true`.
    pub(super) fn rebuild(&mut self, key: Key) -> bool {
        let Some(job) = self.jobs.get(&key).filter(|job| job.assembly.is_complete()) else { return false };
        let (Some(wanted), Some(taken)) = (job.wanted, &job.detour.taken) else { return false };
        if taken.is_rebuilding {
            return true;
        }
        if let Some(base) = taken.offer.base.filter(|&base| !self.holds(base)) {
            if !self.comes_first(base, job) {
                self.jobs.entry(key).and_modify(|job| job.do_without(base));
            }
            self.patching.to_review.insert(key);
            return true;
        }
        let rebuild = Rebuild {
            content: wanted.content,
            offer: taken.offer.clone(),
            is_pressing: job.class.is_pressing(),
        };
        self.actions.rebuilds.push((key, rebuild));
        self.jobs
            .get_mut(&key)
            .and_then(|job| job.detour.taken.as_mut())
            .into_iter()
            .for_each(|it| it.is_rebuilding = true);
        true
    }

    /// A rebuild has ended. If it went well, `content` is in the store.
    pub fn handle_rebuilt(&mut self, key: Key, content: Content) {
        let is_for_it = |job: &&mut Job| job.wanted.is_some_and(|wanted| wanted.content == content);
        let job = self.jobs.get_mut(&key).or(self.intake.suspended.get_mut(&key)).filter(is_for_it);
        let Some(job) = job.filter(|job| job.detour.taken.as_ref().is_some_and(|it| it.is_rebuilding)) else {
            return;
        };
        job.detour.failures = MAX_FAILURES;
        job.leave_detour();
        // If the store cannot tell, the blobs are asked for.
        let _ = job.assembly.find(content.into());
        self.go_on(key);
    }
}
