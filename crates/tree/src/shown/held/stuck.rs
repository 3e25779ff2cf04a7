//! Which held entries some late bytes keep from being admitted.
//!
//! Invariant: an entry is *stuck* only if it would stay held although all other wanted versions had landed.
//!
//! It asks what the [search](super::search) asks, of all held entries at once, and so reads them all.

use std::collections::{BTreeMap, HashMap};

use hawser_model::{EntryRef, ObjectId, Seen};

use super::{HeldEntry, Step};
use crate::{View, Want};

/// A held entry that cannot be admitted until a late version has landed.
pub(crate) struct Stuck {
    /// Those that are [lasting](Step::lasting).
    pub steps: Vec<Step>,
    /// The versions that it needs, and that are not there.
    pub needs: Vec<Seen>,
    /// One of the late versions.
    pub awaited: Want,
}

/// One thing that an entry needs.
struct Demand {
    by: EntryRef,
    /// Admitting any of these held entries would meet it.
    ways: Vec<EntryRef>,
    /// So would this, if it came.
    late: Option<Want>,
}

impl View<'_> {
    /// The entries that are stuck, if the versions that are `late` do not come.
    pub(crate) fn stuck(&self, is_late: impl Fn(&Want) -> bool) -> BTreeMap<EntryRef, Stuck> {
        let (mut entries, mut demands, mut wants) = (HashMap::new(), Vec::new(), HashMap::new());
        for held in self.all_held() {
            let needs = self.unmet_needs(&held);
            let steps = Vec::from_iter(Step::lasting(&held.steps).into_iter().cloned());
            entries.insert(held.at, (steps, Vec::from_iter(needs.iter().map(|(seen, _)| *seen))));
            demands.extend(self.open_demands(&held, needs, &is_late, &mut wants));
        }
        let mut relying_on = HashMap::<EntryRef, Vec<usize>>::new();
        for (index, demand) in demands.iter().enumerate() {
            demand.ways.iter().for_each(|way| relying_on.entry(*way).or_default().push(index));
        }
        let mut ways_left = Vec::from_iter(demands.iter().map(|demand| demand.ways.len()));
        let hopeless = demands.iter().filter(|demand| demand.ways.is_empty());
        let mut due = Vec::from_iter(hopeless.filter_map(|it| Some((it.by, it.late.clone()?))));
        let mut stuck = BTreeMap::new();
        while let Some((entry, awaited)) = due.pop() {
            let Some((steps, needs)) = entries.remove(&entry) else { continue };
            for index in relying_on.remove(&entry).unwrap_or_default() {
                ways_left[index] -= 1;
                due.extend((ways_left[index] == 0).then(|| (demands[index].by, awaited.clone())));
            }
            stuck.insert(entry, Stuck { steps, needs, awaited });
        }
        stuck
    }

    /// Those of an entry's demands that no version meets just by landing in good time. `wants` remembers each object's.
    fn open_demands(
        &self,
        held: &HeldEntry,
        needs: Vec<(Seen, Vec<EntryRef>)>,
        is_late: impl Fn(&Want) -> bool,
        wants: &mut HashMap<ObjectId, Vec<Want>>,
    ) -> Vec<Demand> {
        let (by, earlier) = (held.at, held.follows.iter().filter(|earlier| self.is_held(**earlier)));
        let mut demands = Vec::from_iter(earlier.map(|it| Demand { by, ways: vec![*it], late: None }));
        for (seen, mut ways) in needs {
            let wants = wants.entry(seen.object).or_insert_with(|| self.wants_of(seen.object)).iter();
            let later = wants.filter(|want| want.seen == seen || self.is_made_from(want.seen.version, seen));
            let (late, coming): (Vec<&Want>, Vec<&Want>) = later.partition(|want| is_late(want));
            ways.extend(coming.into_iter().map(Want::entry));
            if ways.iter().all(|way| self.is_held(*way)) {
                demands.push(Demand { by, ways, late: late.last().copied().cloned() });
            }
        }
        demands
    }
}
