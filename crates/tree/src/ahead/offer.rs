//! Making a preview of what this site shows.

use hawser_model::{ObjectId, Place, Seen};
use hawser_rules::{Branch, Object, Position};

use super::{Glimpse, Preview, Recall};
use crate::{Companion, View};

/// The largest file that a preview is made for.
pub const MAX_PREVIEW_BYTES: u64 = 1 << 20;

/// The most glimpses in a preview.
pub(super) const MAX_GLIMPSES: usize = 128;

/// The most versions that a glimpse lists, as on other branches or as early.
pub(super) const MAX_LISTED: usize = 512;

/// The most old versions that are looked through, for a file that has forked or may have backups.
pub(super) const MOST_SEARCHED: usize = 4096;

impl View<'_> {
    /// A preview of `subjects`. There is none if that would be too large, or one is a database, whose files must not get out of step.
    pub fn preview(&self, subjects: Vec<ObjectId>, log: &dyn Recall) -> Option<Preview> {
        let mut objects = Vec::new();
        let asked = subjects.iter().copied().take(MAX_GLIMPSES + 1);
        for subject in asked.clone().chain(self.backups_of(asked, log)?) {
            let branches = self.object(subject).into_iter().flat_map(|object| object.branches);
            let above = branches.flat_map(|branch| self.lineage(branch.place.parent)).map(|(id, _)| id);
            for id in above.chain([subject]).filter(|id| *id != ObjectId::ROOT) {
                objects.extend((!objects.contains(&id)).then_some(id));
            }
        }
        let mut glimpses = Vec::new();
        for id in objects {
            let object = self.object(id).filter(|_| !id.is_shown_on_demand())?;
            // A branch that lives must be the one to go on from what the other site has.
            let mut order = Vec::from_iter(0..object.branches.len());
            order.sort_by_key(|index| object.branches[*index].removal().is_some());
            for index in order {
                (glimpses.len() < MAX_GLIMPSES).then_some(())?;
                glimpses.push(self.glimpse(id, &object, index)?);
            }
        }
        Some(Preview { subjects, glimpses })
    }

    fn glimpse(&self, id: ObjectId, object: &Object, index: usize) -> Option<Glimpse> {
        let Branch { place, arrival, attrs, head, pinned_from, guarding, aside, .. } =
            object.branches[index].clone();
        let (seen, dismissed) = (Seen { object: id, version: head.id }, object.branches[index].removal());
        let is_unlogged = head.id.origin.site == self.site() && self.is_early(seen);
        // Only by a new version can the other site tell when a step has reached its log.
        let is_moved_by_step = || {
            let steps = self.layers_of(id).into_iter().filter_map(|number| self.step(number));
            let mut times = steps.map(|step| step.arrival.lamport);
            times.any(|at| at == arrival.lamport || dismissed.is_some_and(|it| it.lamport == at))
        };
        if !is_unlogged && is_moved_by_step() || !object.is_directory() && self.may_be_database(&place) {
            return None;
        }
        // Only its own site can say whether a step is still to be logged.
        let is_anothers_step = self.is_early(seen)
            && self.grafts_of(id).any(|(_, it)| it.glimpse.is_unlogged && it.glimpse.seen() == seen);
        if is_anothers_step && !object.is_directory() {
            return None;
        }
        let newest = Position { branch: index, depth: head.depth };
        let mut others = Vec::new();
        if object.has_forked() {
            let old = Vec::from_iter(self.superseded(id).take(MOST_SEARCHED + 1));
            (old.len() <= MOST_SEARCHED).then_some(())?;
            let heads = (0..object.branches.len()).map(|index| object.head(index));
            let all = old.into_iter().filter_map(|old| self.find(object, old)).chain(heads);
            others.extend(all.filter(|it| !object.descends(newest, it.position())).map(|it| it.version.id));
        }
        let before =
            self.superseded_early(id).into_iter().filter(|it| object.descends(newest, it.position()));
        let mut early = Vec::from_iter(before.map(|old| old.version.id));
        // A graft may have been made from versions that this site has never had.
        let grafts = self.grafts_of(id).map(|(_, graft)| graft.glimpse);
        let line = grafts.filter(|it| it.seen() == seen || early.contains(&it.branch.head.id));
        early.extend(Vec::from_iter(line.flat_map(|it| it.early).filter(|it| !others.contains(it))));
        early.sort();
        early.dedup();
        (others.len().max(early.len()) <= MAX_LISTED).then(|| Glimpse {
            object: id,
            others,
            early,
            barriers: (self.barriers(place.parent), self.root_barrier()),
            holds_name: arrival.csn.is_some() && self.tenants_at(&place).len() == 1 && !object.has_forked(),
            is_unlogged,
            branch: Branch {
                pinned_from,
                guarding,
                aside,
                dismissed,
                ..Branch::new(place, arrival, attrs, head)
            },
        })
    }

    pub(crate) fn root_barrier(&self) -> Option<hawser_model::Barrier> {
        self.object(ObjectId::ROOT)?.trunk().attrs.barrier()
    }

    /// Whether `place` is that of a companion, or has or has had one beside it.
    pub(super) fn may_be_database(&self, place: &Place) -> bool {
        let mut beside = Companion::ALL.into_iter().filter_map(|kind| kind.place_beside(place));
        Companion::of(&place.name).is_some()
            || beside.any(|it| {
                !self.tenants_at(&it).is_empty() || self.remains(it.parent, Some(&it.name)).next().is_some()
            })
    }

    /// The operations of the steps after this number, each with its own number and its user. The parts of a draft come as one.
    pub fn steps_after(&self, after: u64) -> impl Iterator<Item = (u64, u32, Vec<hawser_model::Op>)> {
        let mut last = after;
        self.steps().filter_map(move |first| {
            let uid = (first.0 > last).then_some(first.1.arrival.by.uid)?;
            let parts = self.with_later_parts(first).inspect(|(number, _)| last = *number);
            let ops = parts.flat_map(|(_, step)| step.ops).collect();
            Some((last, uid, ops))
        })
    }
}
