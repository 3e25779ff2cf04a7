//! What `hawser conflicts` last showed each user, so that a path settles nothing else than the id would have.
//!
//! Invariant: to forget is safe, since a user who has been shown nothing at a path can discard nothing by it.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;

use hawser_model::{Name, NameRules};
use hawser_tree::ConflictId;
use parking_lot::Mutex;

use crate::who::digest;

/// Some 200 MB. Beyond that, the users who listed longest ago are forgotten.
const MAX_SHOWN: usize = 3_000_000;
/// A folder takes the memory of so many conflicts.
const FOLDER_WEIGHT: usize = 8;

/// Digests of a conflict.
#[derive(Clone, Copy)]
pub(super) struct Shown {
    pub id: ConflictId,
    /// Of all but what has the contested name.
    pub side: u32,
    /// Of the content of that side.
    pub own: u32,
    /// Of the content under the contested name.
    pub holder: u32,
}

struct Noted {
    shown: Shown,
    /// The number of the listing that showed it.
    listing: u32,
    /// Settling one conflict at a path changes the ids of the rest.
    is_partly_settled: bool,
}

/// A digest of a conflict's last name, and its id.
type Slot = (u64, ConflictId);

/// What one user was shown, by folder.
#[derive(Default)]
struct Seen {
    folders: HashMap<Vec<Name>, BTreeMap<Slot, Noted>>,
    conflicts: usize,
    last_listing: u32,
}

#[derive(Default)]
struct Users {
    seen: HashMap<u32, Seen>,
    listings: u32,
}

#[derive(Default)]
pub(crate) struct Listed(Mutex<Users>);

/// One user's listing of the conflicts at or under a path. Until it ends, what earlier ones showed of the rest still counts.
pub(super) struct Listing<'a> {
    listed: &'a Listed,
    rules: NameRules,
    uid: u32,
    under: &'a [Name],
    number: u32,
}

/// The folder of a path, and the slots there of the conflicts at it.
fn locate(rules: NameRules, path: &[Name]) -> Option<(&[Name], RangeInclusive<Slot>)> {
    let (name, folder) = path.split_last()?;
    let name = digest(&rules.key(name.as_bytes()));
    Some((folder, (name, ConflictId(0))..=(name, ConflictId(u32::MAX))))
}

impl Listed {
    pub(super) fn begin<'a>(&'a self, rules: NameRules, uid: u32, under: &'a [Name]) -> Listing<'a> {
        let mut users = self.0.lock();
        users.listings += 1;
        Listing { listed: self, rules, uid, under, number: users.listings }
    }

    /// Whether `now` is one of the conflicts that the user was shown at `path`. `None` if they were shown none there.
    pub(super) fn has_shown(&self, rules: NameRules, uid: u32, path: &[Name], now: &Shown) -> Option<bool> {
        let (users, (folder, slots)) = (self.0.lock(), locate(rules, path)?);
        let noted = Vec::from_iter(users.seen.get(&uid)?.folders.get(folder)?.range(slots).map(|it| it.1));
        let knows_holder = noted.iter().any(|it| it.is_partly_settled)
            && noted.iter().any(|it| [it.shown.own, it.shown.holder].contains(&now.holder));
        let is_same = |it: &&Noted| it.shown.id == now.id || knows_holder && it.shown.side == now.side;
        (!noted.is_empty()).then(|| noted.iter().any(is_same))
    }

    /// The user has settled a conflict at `path`, and so has outdated the listing themselves.
    pub(super) fn note_settled(&self, rules: NameRules, uid: u32, path: &[Name], was_last: bool) {
        let mut users = self.0.lock();
        let Some((seen, (folder, slots))) = users.seen.get_mut(&uid).zip(locate(rules, path)) else { return };
        let Some(folder) = seen.folders.get_mut(folder) else { return };
        let ends = |_: &Slot, noted: &mut Noted| {
            noted.is_partly_settled = true;
            was_last
        };
        seen.conflicts -= folder.extract_if(slots, ends).count();
    }
}

impl Listing<'_> {
    /// Notes that the user is being shown these.
    pub fn note<'p>(&self, conflicts: impl Iterator<Item = (&'p [Name], Shown)>) {
        let users = &mut self.listed.0.lock().seen;
        let seen = users.entry(self.uid).or_default();
        seen.last_listing = seen.last_listing.max(self.number);
        for (path, shown) in conflicts {
            let Some((folder, slots)) = locate(self.rules, path) else { continue };
            let (folder, name) = (seen.folders.entry(folder.to_vec()).or_default(), slots.start().0);
            // Whoever asks for one copy is not shown the others of that name.
            if self.covers(path) {
                seen.conflicts -= folder.extract_if(slots, |_, it| it.listing < self.number).count();
            }
            let slot = (name, shown.id);
            // A slow listing must not take from a later one what that has shown.
            let listing = folder.get(&slot).map_or(self.number, |it| it.listing.max(self.number));
            let known = folder.insert(slot, Noted { shown, listing, is_partly_settled: false });
            seen.conflicts += usize::from(known.is_none());
        }
        while users.values().map(Seen::weight).sum::<usize>() > MAX_SHOWN {
            let others = users.iter().filter(|(uid, _)| **uid != self.uid);
            let Some((&oldest, _)) = others.min_by_key(|(_, seen)| seen.last_listing) else { break };
            users.remove(&oldest);
        }
    }

    /// Those were all that it had to show.
    pub fn end(self) {
        let users = &mut self.listed.0.lock().seen;
        let Some(Seen { folders, conflicts, .. }) = users.get_mut(&self.uid) else { return };
        let asked_for = locate(self.rules, self.under);
        folders.retain(|path, folder| {
            let slots = match &asked_for {
                _ if self.covers(path) => (0, ConflictId(0))..=(u64::MAX, ConflictId(u32::MAX)),
                Some((above, slots)) if self.rules.same_path(above, path) => slots.clone(),
                _ => return true,
            };
            *conflicts -= folder.extract_if(slots, |_, it| it.listing < self.number).count();
            !folder.is_empty()
        });
    }

    fn covers(&self, path: &[Name]) -> bool {
        path.get(..self.under.len()).is_some_and(|start| self.rules.same_path(start, self.under))
    }
}

impl Seen {
    fn weight(&self) -> usize {
        self.conflicts + self.folders.len() * FOLDER_WEIGHT
    }
}
