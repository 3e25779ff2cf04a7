//! What is held, and what for: the answers for `status` and `fetch`. No command asks them.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{Barrier, Barriers, EntryRef, Lamport, ObjectId, Place, Seen};

use super::{HeldEntry, Step};
use crate::shown::guard::has_passed;
use crate::{Ino, Reader, View, Want};

/// An entry that is in the log, and is not shown yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Held {
    /// The entry.
    pub entry: EntryRef,
    /// The things that it makes, saves, moves or removes.
    pub objects: Vec<ObjectId>,
    /// The places that it takes them from, or brings them to.
    named: Vec<Place>,
}

impl From<HeldEntry> for Held {
    fn from(HeldEntry { at, steps, .. }: HeldEntry) -> Self {
        let objects = BTreeSet::from_iter(steps.iter().map(|step| step.seen().object));
        Self {
            entry: at,
            objects: objects.into_iter().collect(),
            named: steps.iter().flat_map(Step::places).cloned().collect(),
        }
    }
}

impl Held {
    /// The places where it changes something.
    pub fn places(&self, view: &View) -> impl Iterator<Item = Place> {
        self.named.iter().cloned().chain(self.objects.iter().flat_map(|id| view.places_of(*id)))
    }

    /// Where its objects are in `reader`'s listings, or are going to be. Other names may have been private.
    pub fn places_listed_for(&self, view: &View, reader: Reader) -> Vec<Place> {
        let mut places = Vec::new();
        for record in self.objects.iter().map(|id| view.decoded(*id)) {
            let listed = record.shown().iter().filter(|face| !view.is_unlisted_for(face.ino, reader));
            places.extend(listed.map(|face| &face.place).chain(record.living().map(|it| &it.place)).cloned());
        }
        places
    }
}

impl View<'_> {
    /// All that are held: site by site, and the oldest first.
    pub fn held(&self) -> impl Iterator<Item = Held> {
        self.all_held().map(Held::from)
    }

    /// Likewise, each with a version that it waits for.
    pub fn held_for(&self) -> impl Iterator<Item = (Held, Option<Want>)> {
        let mut known = BTreeMap::<EntryRef, Option<Want>>::new();
        self.all_held().map(move |held| {
            let earlier = held.follows.last().and_then(|earlier| known.get(earlier)?.clone());
            let want = earlier.or_else(|| self.awaited_by([held.at]).next());
            known.insert(held.at, want.clone());
            (held.into(), want)
        })
    }

    pub(super) fn all_held(&self) -> impl Iterator<Item = HeldEntry> {
        let sites = if self.header.totals.held_entries > 0 { self.members_ever() } else { Vec::new() };
        sites.into_iter().flat_map(|site| self.held_of(site.id, Lamport(0)))
    }

    /// The versions that are being fetched, and with which `entries` would be admitted. It reads entries only as it goes on.
    pub fn awaited_by(&self, entries: impl IntoIterator<Item = EntryRef>) -> impl Iterator<Item = Want> {
        let mut due = Vec::from_iter(entries);
        let (mut met, mut found) = (BTreeSet::new(), BTreeSet::new());
        let next = move || {
            let Some(held) = Some(due.pop()?).filter(|at| met.insert(*at)).and_then(|at| self.held_entry(at))
            else {
                return Some(Vec::new());
            };
            due.extend(&held.follows);
            let mut wants = Vec::new();
            for (seen, ways) in self.unmet_needs(&held) {
                let is_later = |want: &Want| want.seen == seen || self.is_made_from(want.seen.version, seen);
                for want in
                    self.wants_of(seen.object).into_iter().filter(is_later).filter(|it| found.insert(it.seen))
                {
                    due.push(want.entry());
                    wants.push(want);
                }
                due.extend(ways.last());
            }
            Some(wants)
        };
        std::iter::from_fn(next).flatten()
    }

    pub(super) fn unmet_needs(&self, held: &HeldEntry) -> Vec<(Seen, Vec<EntryRef>)> {
        held.needs().into_iter().filter_map(|seen| Some((seen, self.ways_to(seen)?))).collect()
    }

    /// Whether a held entry would change what is shown of an object, with the bytes that are here.
    pub fn is_held_back(&self, id: ObjectId) -> bool {
        self.header.totals.held_entries > 0 && self.decoded(id).is_held_back()
    }

    /// Whether a name must be left out of `reader`'s listings. It was moved or deleted where they could not have
    /// seen it, and is still shown, though the way to it has been opened since.
    pub fn is_unlisted_for(&self, ino: Ino, reader: Reader) -> bool {
        let Some(id) = (self.header.totals.held_entries > 0).then(|| self.owner_of(ino)).flatten() else {
            return false;
        };
        let record = self.decoded(id);
        let Some((admitted, face)) =
            record.admitted.as_ref().zip(record.shown().iter().find(|it| it.ino == ino))
        else {
            return false;
        };
        let branch = self.branch_of(face.seen).filter(|it| it.place != face.place || it.dismissed.is_some());
        branch.is_some_and(|branch| {
            // A file's own permissions never hid its name.
            let folders = branch.head.concealed_by.iter().filter(|it| matches!(it, Barrier::Directory(_)));
            let behind = Barriers::from_iter(admitted.behind.iter().chain(folders).copied());
            !has_passed(reader, &(&behind - &self.barriers(face.place.parent)), face.author.uid)
        })
    }
}
