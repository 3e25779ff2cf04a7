//! All that one job brings in: its file's own blobs, and [patches](super::patch) that stand in for some of them.
//!
//! The file's own assembly alone says whether the file is here. It holds back exactly the ranges for which a patch
//! is wished for, on its way or being applied. So when a patch of bytes 0 to 5 MB has been applied, their chunks are
//! found in the store; and if it has failed, they are asked for.

use std::ops::Range;

use hawser_content::{Assembly, Blob, BlobId, Checked, Hint, Pin, Result};
use hawser_model::Content;

use super::patch::{Offer, Patch, VERSION, Wish};

/// How many offers may come to nothing before a job does without.
const MAX_FAILURES: u8 = 3;

pub struct Haul {
    own: Assembly,
    detour: Option<Box<Detour>>,
}

struct Detour {
    top: BlobId,
    /// Its range is empty once there is nothing more to wish for.
    wish: Wish,
    is_asked: bool,
    failures: u8,
    /// In the order of the file.
    parts: Vec<Part>,
    /// The bases, and what patches have made.
    pins: Vec<Pin>,
    /// What has come of patches that may be offered again.
    broken_off: Vec<Assembly>,
}

struct Part {
    patch: Patch,
    base: Option<Content>,
    assembly: Assembly,
    stage: Stage,
}

#[derive(PartialEq, Eq)]
enum Stage {
    Fetching,
    Applying,
    Done,
}

impl Detour {
    fn held(&self) -> Vec<Range<u64>> {
        let parts = self.parts.iter().filter(|it| it.stage != Stage::Done).map(|it| &it.patch.range);
        let mut held = Vec::from_iter(parts.chain([&self.wish.range]).filter(|it| !it.is_empty()).cloned());
        held.sort_unstable_by_key(|range| range.start);
        held.dedup_by(|next, last| {
            (next.start <= last.end).then(|| last.end = last.end.max(next.end)).is_some()
        });
        held
    }

    /// Whether an ask for the top blob is the wish, and not for the sake of that blob.
    fn has_the_top(&self, own: &Assembly) -> bool {
        !self.wish.range.is_empty()
            && (own.waiting(self.top).is_some() || self.held().first() == Some(&(0..self.wish.size)))
    }

    /// Wishes again for these parts. Returns whether there were any.
    fn break_off(&mut self, is_meant: impl Fn(&Part) -> bool) -> bool {
        let before = self.broken_off.len();
        for Part { patch: Patch { range, .. }, assembly, .. } in
            self.parts.extract_if(.., |part| part.stage == Stage::Fetching && is_meant(part))
        {
            let wished = Some(&self.wish.range).filter(|it| !it.is_empty()).unwrap_or(&range);
            self.wish.range = wished.start.min(range.start)..wished.end.max(range.end);
            self.broken_off.push(assembly);
        }
        self.broken_off.len() > before
    }
}

impl From<Assembly> for Haul {
    fn from(own: Assembly) -> Self {
        Self { own, detour: None }
    }
}

/// The way by patches.
impl Haul {
    pub fn wish(&mut self, top: BlobId, wish: Wish, base: Option<Pin>) {
        let (parts, broken_off) = Default::default();
        let pins = Vec::from_iter(base);
        self.detour =
            Some(Detour { top, wish, is_asked: false, failures: 0, parts, pins, broken_off }.into());
        self.change(|_| ());
    }

    fn change<T: Default>(&mut self, change: impl FnOnce(&mut Detour) -> T) -> T {
        let Some(detour) = &mut self.detour else { return T::default() };
        let result = change(detour);
        if detour.failures >= MAX_FAILURES {
            detour.wish.range = 0..0;
        }
        self.own.hold_back(detour.held());
        result
    }

    /// What goes with the ask for this blob.
    pub fn wish_for(&self, id: BlobId) -> Option<&Wish> {
        Some(&self.detour.as_ref().filter(|it| it.top == id && it.has_the_top(&self.own))?.wish)
    }

    /// Whether this is the top blob of a file that has patches, or may get some.
    pub fn is_patched(&self, id: BlobId) -> bool {
        self.detour
            .as_ref()
            .is_some_and(|it| it.top == id && !(it.parts.is_empty() && it.wish.range.is_empty()))
    }

    /// The answer to a peer's wish, if what has been offered here is news to it.
    pub fn offer_for(&self, wish: &Wish) -> Option<Offer> {
        let Detour { wish: own, parts, .. } = self.detour.as_deref()?;
        let parts =
            parts.iter().filter(|it| it.base == own.base && wish.range.contains(&it.patch.range.start));
        let patches = Vec::from_iter(parts.map(|it| it.patch.clone()));
        let rest = wish.range.start.max(own.range.start)..wish.range.end.min(own.range.end);
        let is_met = wish.version == VERSION && (wish.is_guess || wish.base == own.base);
        Offer::new(wish.range.clone(), own.base, patches, rest).filter(|_| is_met)
    }

    /// Goes on to the rest of the wish, and fetches each patch for which `take` gives an assembly.
    pub fn take(&mut self, offer: &Offer, base: Option<Pin>, take: impl Fn(&Patch) -> Option<Assembly>) {
        self.change(|detour| {
            // Jobs for the same bytes share their asks.
            if offer.wished != detour.wish.range {
                return;
            }
            let (mut start, end) = (offer.wished.start, offer.wished.end);
            for patch in &offer.patches {
                let place = detour.parts.binary_search_by_key(&patch.range.start, |it| it.patch.range.start);
                let is_wished =
                    (start..end).contains(&patch.range.start) && detour.parts.len() < Offer::MAX_IN_A_FILE;
                if let Some((place, assembly)) = place.err().filter(|_| is_wished).zip(take(patch)) {
                    let (patch, base) = (patch.clone(), offer.base);
                    detour.parts.insert(place, Part { patch, base, assembly, stage: Stage::Fetching });
                }
                start = start.max(patch.range.end);
                detour.wish.level = Some(patch.level).filter(|_| patch.range == (0..detour.wish.size));
            }
            detour.wish.range = offer.rest.start.max(start)..offer.rest.end.min(end);
            detour.failures += u8::from(detour.wish.range == offer.wished);
            detour.wish.base = offer.base;
            detour.pins.extend(base);
        });
        self.retry();
    }

    /// Wishes anew, for patches that do not need `base`.
    pub fn do_without(&mut self, base: Content) {
        self.change(|detour| {
            detour.wish.base.take_if(|own| *own == base);
            detour.wish.is_guess = false;
            detour.failures += 1;
            detour.break_off(|part| part.base == Some(base));
        });
        self.retry();
    }

    /// Wishes again for the patches that are not all here. Returns whether there were any.
    pub fn break_off(&mut self, is_a_failure: bool) -> bool {
        let were_any = self.change(|detour| {
            let were_any = detour.break_off(|part| !part.assembly.is_complete());
            detour.failures += u8::from(were_any && is_a_failure);
            were_any
        });
        self.retry();
        were_any
    }

    /// A patch that is all here and is not yet being applied, with its base.
    pub fn arrived(&self) -> Option<(Patch, Option<Content>)> {
        let mut parts = self.detour.as_ref()?.parts.iter();
        let part = parts.find(|it| it.stage == Stage::Fetching && it.assembly.is_complete())?;
        Some((part.patch.clone(), part.base))
    }

    /// Of the patch that begins at `start`.
    pub fn handle_applying(&mut self, start: u64) {
        let mut parts = self.detour.iter_mut().flat_map(|it| &mut it.parts);
        parts.find(|it| it.patch.range.start == start).into_iter().for_each(|it| it.stage = Stage::Applying);
    }

    /// With what it has `made`, unless it failed.
    pub fn handle_applied(&mut self, start: u64, made: Option<Pin>) {
        let top = self.change(|detour| {
            let is_it = |it: &&mut Part| it.patch.range.start == start && it.stage == Stage::Applying;
            detour.parts.iter_mut().find(is_it)?.stage = Stage::Done;
            detour.failures = if made.is_some() { 0 } else { detour.failures.saturating_add(1) };
            detour.parts.retain(|it| made.is_some() || it.patch.range.start != start);
            detour.pins.extend(made);
            Some(detour.top)
        });
        // If the store cannot tell, the blobs are asked for.
        let _ = top.map(|top| self.find(top));
    }
}

/// As for an [`Assembly`].
impl Haul {
    fn all(&self) -> impl Iterator<Item = &Assembly> {
        [&self.own].into_iter().chain(self.detour.iter().flat_map(|it| &it.parts).map(|it| &it.assembly))
    }

    fn all_mut(&mut self) -> impl Iterator<Item = &mut Assembly> {
        let parts = self.detour.iter_mut().flat_map(|it| &mut it.parts).map(|it| &mut it.assembly);
        [&mut self.own].into_iter().chain(parts.filter(|it| !it.is_complete()))
    }

    fn request_wish(&mut self) -> Option<BlobId> {
        let detour = self.detour.as_mut().filter(|it| !it.is_asked && it.has_the_top(&self.own))?;
        detour.is_asked = true;
        Some(detour.top)
    }

    pub fn request(&mut self, max_blobs: usize, mut max_bytes: u64) -> Vec<BlobId> {
        let mut ids = Vec::from_iter(self.request_wish());
        for assembly in self.all_mut() {
            let before = assembly.requested_bytes();
            ids.extend(assembly.request(max_blobs.saturating_sub(ids.len()), max_bytes));
            max_bytes = max_bytes.saturating_sub(assembly.requested_bytes() - before);
        }
        ids
    }

    pub fn request_way_in(&mut self) -> Vec<BlobId> {
        let wish = self.request_wish();
        Vec::from_iter(wish.or_else(|| self.all_mut().find_map(|it| it.request_way_in().pop())))
    }

    pub fn find(&mut self, id: BlobId) -> Result<bool> {
        self.all_mut().try_fold(true, |is_found, assembly| Ok(assembly.find(id)? && is_found))
    }

    pub fn accept_checked(&mut self, checked: &Checked) -> Result<()> {
        if let Some(detour) = self.detour.as_mut().filter(|it| it.top == checked.blob().id) {
            detour.is_asked = false;
            if detour.has_the_top(&self.own) {
                self.change(|detour| detour.wish.range = 0..0);
            }
        }
        self.all_mut().try_for_each(|assembly| assembly.accept_checked(checked))
    }

    pub fn accept(&mut self, blob: &Blob) -> Result<()> {
        self.all_mut().try_for_each(|assembly| assembly.accept(blob))
    }

    pub fn take_finished_lists(&mut self) -> Vec<BlobId> {
        self.all_mut().flat_map(Assembly::take_finished_lists).collect()
    }

    pub fn retry(&mut self) {
        self.detour.iter_mut().for_each(|detour| detour.is_asked = false);
        self.all_mut().for_each(Assembly::retry);
    }

    pub fn waiting(&self, id: BlobId) -> Option<&Blob> {
        self.all().find_map(|assembly| assembly.waiting(id))
    }

    pub fn cost_bytes(&self, id: BlobId) -> u64 {
        self.all().map(|assembly| assembly.cost_bytes(id)).max().unwrap_or(0)
    }

    pub fn requested_bytes(&self) -> u64 {
        self.all().map(Assembly::requested_bytes).sum()
    }

    pub fn missing_bytes(&self) -> u64 {
        let parts = self.detour.iter().flat_map(|it| &it.parts).filter(|it| it.stage != Stage::Done);
        let spared = |it: &Part| it.patch.file_bytes().saturating_sub(it.assembly.missing_bytes());
        parts.map(spared).fold(self.own.missing_bytes(), u64::saturating_sub)
    }

    pub fn hint(&self, id: BlobId) -> Option<Hint> {
        self.own.hint(id)
    }

    pub fn forget_base(&mut self) {
        self.own.forget_base();
    }

    pub fn is_complete(&self) -> bool {
        self.own.is_complete()
    }

    pub fn finish(self) -> Pin {
        self.own.finish()
    }
}
