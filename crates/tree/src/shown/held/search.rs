//! Whether an entry can be admitted, and with which others.
//!
//! Only the newest version of a file is fetched. So an entry may need a later one, which has superseded its own version and
//! in turn follows it. The search takes each entry that it meets to be admissible until one of its demands cannot be met,
//! and then tries the next way to meet those that relied on it. It meets each entry once, and stops when the first has failed.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{EntryRef, ObjectId, Seen};
use hawser_rules::Position;

use super::HeldEntry;
use crate::{Ino, View};

/// What a search has come to.
pub(super) enum Found {
    /// These can be admitted together.
    Group(Vec<HeldEntry>),
    Lack(Lack),
    /// It has given up, after meeting these.
    TooMany(BTreeSet<EntryRef>),
}

/// Why an entry cannot be admitted.
#[derive(Default)]
pub(super) struct Lack {
    /// It cannot be until a version of one of these has come to be there.
    pub objects: BTreeSet<ObjectId>,
    /// Or until one of these files has been unlocked.
    pub locks: BTreeSet<Ino>,
    /// Versions that it needs, and that nobody would fetch: another site has replaced them by bytes which may be at sea.
    pub stranded: Vec<Seen>,
}

/// One thing that an entry needs.
struct Demand {
    by: EntryRef,
    /// Unless it is only to follow an entry, or for a lock to end.
    version: Option<Seen>,
    /// Admitting any of these too would meet it. The last is tried next.
    ways: Vec<EntryRef>,
}

struct Met {
    /// `None` once it has failed.
    held: Option<HeldEntry>,
    /// The demands that count on it.
    relied_on_by: Vec<Demand>,
}

impl View<'_> {
    /// Finds the entries that can be admitted together with `first`, which is held. Adds those others' steps to `spent`.
    pub(super) fn search(&self, first: EntryRef, spent: &mut usize) -> Found {
        let (began, mut limit) = (*spent, None);
        let (mut met, mut lacking, mut locks) =
            (BTreeMap::<EntryRef, Met>::new(), Vec::new(), BTreeSet::new());
        let mut demands = vec![Demand { by: first, version: None, ways: vec![first] }];
        while let Some(mut demand) = demands.pop() {
            if met.get(&demand.by).is_some_and(|it| it.held.is_none()) {
                continue;
            }
            let Some(way) = demand.ways.pop() else {
                lacking.extend(demand.version.map(|seen| (demand.by, seen)));
                if demand.by == first {
                    return Found::Lack(self.lack_of(first, &lacking, locks));
                }
                let failed = met.get_mut(&demand.by).expect("its demands were made when it was met");
                failed.held = None;
                demands.append(&mut failed.relied_on_by);
                continue;
            };
            match met.get_mut(&way) {
                Some(Met { held: None, .. }) => demands.push(demand),
                Some(other) => other.relied_on_by.push(demand),
                None => {
                    let Some(held) = self.held_entry(way) else { continue };
                    if way != first {
                        if *spent - began > *limit.get_or_insert_with(|| self.search_limit(first)) {
                            return Found::TooMany(met.into_keys().collect());
                        }
                        *spent += held.steps.len();
                    }
                    match self.lock_in_way_of(&held) {
                        Some(lock) => {
                            locks.insert(lock);
                            demands.push(Demand { by: way, version: None, ways: Vec::new() });
                        }
                        None => demands.extend(self.demands_of(&held)),
                    }
                    met.insert(way, Met { held: Some(held), relied_on_by: vec![demand] });
                }
            }
        }
        Found::Group(met.into_values().filter_map(|it| it.held).collect())
    }

    /// Those that are likeliest to fail come last.
    fn demands_of(&self, held: &HeldEntry) -> Vec<Demand> {
        let by = held.at;
        let follows = held.follows.iter().map(|earlier| Demand { by, version: None, ways: vec![*earlier] });
        let needs = held.needs().into_iter();
        let needs =
            needs.filter_map(|seen| Some(Demand { by, version: Some(seen), ways: self.ways_to(seen)? }));
        let mut demands = Vec::from_iter(follows.chain(needs));
        demands.sort_by_key(|demand| demand.ways.is_empty());
        demands
    }

    /// The held entries with any of which a version would be there, the oldest last. `None` if it is there.
    pub(super) fn ways_to(&self, seen: Seen) -> Option<Vec<EntryRef>> {
        let record = self.decoded(seen.object);
        let object = record.object.as_ref()?;
        let position = self.find(object, seen)?.position();
        if record.has_admitted(position) {
            return None;
        }
        let landed = record.landed_versions().filter(|(here, _)| object.descends(here.position(), position));
        let mut ways = Vec::from_iter(landed.map(|(here, _)| here.version.entry()));
        for (branch, it) in object.branches.iter().enumerate() {
            let is_later = |depth| object.descends(Position { branch, depth }, position);
            if it.is_missing() && it.removal().is_none() && is_later(it.head.depth) {
                return None;
            }
            if let Some(delete) = it.dismissed.filter(|delete| is_later(delete.depth)) {
                ways.push(self.held_delete(seen.object, delete)?);
            }
        }
        ways.sort_by_key(|way| std::cmp::Reverse(*way));
        Some(ways)
    }

    /// `lacking` has each version that was not there, with the entry that needed it.
    fn lack_of(&self, first: EntryRef, lacking: &[(EntryRef, Seen)], locks: BTreeSet<Ino>) -> Lack {
        let (own, others): (Vec<_>, Vec<_>) =
            lacking.iter().partition(|(by, _)| by.origin.site == first.origin.site);
        let is_at_sea =
            |(_, seen): &(EntryRef, Seen)| self.decoded(seen.object).incoming().any(|it| !it.head.stored);
        let stranded =
            own.into_iter().map(|(_, seen)| seen).filter(|seen| self.ways_to(*seen) != Some(Vec::new()));
        Lack {
            locks,
            objects: lacking.iter().map(|(_, seen)| seen.object).collect(),
            stranded: if others.iter().any(is_at_sea) { stranded.collect() } else { Vec::new() },
        }
    }
}
