//! What an entry says that it must be shown [after](hawser_model::After), at sites whose bytes are late.
//!
//! Invariant: it names only what this site shows. So no site waits for bytes that this one did not have.

use std::collections::BTreeSet;

use hawser_model::{Action, After, EntryRef, Level, MAX_PRECEDENTS, Op, Place, Seen};

use crate::shown::held::Step;
use crate::{Tree, View};

impl Tree<'_> {
    /// The last operation of this site's next entry, if it needs one. `ops` are the others, which have yet to be applied.
    /// If they are only a part of a draft, all of that makes the versions `made`.
    pub fn word_on_order(&mut self, entry: EntryRef, ops: &[Op], made: &[Seen]) -> Option<Op> {
        let steps = Vec::from_iter(ops.iter().filter_map(Step::of));
        if steps.is_empty() || self.view().level() < Level::ARRIVALS {
            return None;
        }
        let mut units = self.units_at(&self.view().places_changed(ops));
        let view = self.view();
        // What takes or keeps a name that the entry leaves must be there first, and so must a side that it chooses.
        let left = Step::lasting(&steps)
            .into_iter()
            .filter_map(Step::left)
            .cloned()
            .chain(std::mem::take(&mut units.relatives));
        let mut versions = BTreeSet::from_iter(left.flat_map(|place| view.versions_at(&place)));
        versions.extend(ops.iter().filter(|op| op.action == Action::Keep).map(|op| op.seen));
        versions.extend(made);
        self.note_newcomers(entry, ops);
        versions.extend(self.revisions_of(ops));
        for step in &steps {
            [step.seen()].into_iter().chain(step.made()).for_each(|own| _ = versions.remove(&own));
        }
        let units = Vec::from_iter(units.all.into_iter().take(MAX_PRECEDENTS));
        let mut entries = self.take_witnessed(entry, &steps, &units);
        entries.truncate(MAX_PRECEDENTS);
        let after = After { units, entries, versions: versions.into_iter().take(MAX_PRECEDENTS).collect() };
        (after != After::default()).then(|| Op { seen: steps[0].seen(), action: Action::After(after) })
    }
}

impl View<'_> {
    /// The places where `ops` change what other sites may have to put off.
    fn places_changed(&self, ops: &[Op]) -> Vec<Place> {
        let shown = |seen: Seen| self.decoded(seen.object).shown().to_vec().into_iter();
        let mut places = Vec::new();
        for op in ops {
            match &op.action {
                Action::Create { place, .. } => places.push(place.clone()),
                Action::Write { version, .. } => {
                    let face =
                        shown(op.seen).find(|face| [*version, op.seen.version].contains(&face.seen.version));
                    places
                        .extend(face.map(|face| face.place).or_else(|| Some(self.branch_of(op.seen)?.place)));
                }
                Action::Move { from, to, .. } if !shown(op.seen).any(|face| face.is_directory()) => {
                    places.extend([from.clone(), to.clone()]);
                }
                Action::Delete { from } => places.push(from.clone()),
                _ => {}
            }
        }
        places
    }

    /// The files that want a place, in the versions that the log has or is about to.
    fn versions_at(&self, place: &Place) -> Vec<Seen> {
        let mut versions = Vec::new();
        for tenant in self.tenants_at(place) {
            let record = self.decoded(tenant.object);
            let face = record.shown().iter().find(|face| face.ino == tenant.ino && !face.is_directory());
            versions.extend(face.and_then(|face| self.base_of_draft(face.seen)));
            versions.extend(face.filter(|_| self.writing(tenant.ino).is_none()).map(|face| face.seen));
        }
        versions
    }
}
