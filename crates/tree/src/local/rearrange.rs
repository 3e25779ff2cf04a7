//! Moving and deleting again what a site has, when the entries that did it can no longer be passed on.
//!
//! A change is repeated only on a file that the fleet has exactly as this site once knew it. For example, this site has
//! renamed `a` to `b`. If the fleet still has `a` where it was, it becomes `b`. If the fleet has moved it too, it stays
//! there with a conflict record, as after any two moves. A file that the fleet has saved or moved is never deleted.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{
    Action, AttrChange, Barriers, Lamport, Name, ObjectId, Op, Origin, Passage, Place, Seen, VersionId,
};
use hawser_rules::Branch;

use crate::{Journal, Tree, View};

/// Where a site had some objects, before it adopted the fleet's state.
pub struct Arrangement {
    objects: BTreeSet<ObjectId>,
    /// The branches that were not deleted, each by its first version.
    living: BTreeSet<VersionId>,
    /// Those of them that the fleet has not seen arrive at their places, each directory before what is in it,
    /// with what protected them there.
    moved: Vec<(ObjectId, Branch, Barriers)>,
    /// The last entry that the site had of each origin.
    known: BTreeMap<Origin, Lamport>,
}

fn first_version(id: ObjectId, branch: &Branch) -> VersionId {
    branch.fork.map_or(id.0, |(first, _)| first)
}

impl View<'_> {
    /// `known` has this site's last entry of each origin, and `latest` gives the fleet's.
    pub fn arrangement(
        &self,
        objects: &[ObjectId],
        known: BTreeMap<Origin, Lamport>,
        latest: impl Fn(Origin) -> Lamport,
    ) -> Arrangement {
        let objects = BTreeSet::from_iter(objects.iter().copied());
        let mut moved = self.living_branches(&objects);
        let living = moved.iter().map(|(id, branch)| first_version(*id, branch)).collect();
        moved.retain(|(_, branch)| branch.arrival.lamport > latest(branch.arrival.origin));
        moved.sort_by_cached_key(|(_, branch)| self.lineage(branch.place.parent).len());
        let with_barriers = |(id, branch): (_, Branch)| {
            let barriers = self.protection(&branch, branch.place.parent);
            (id, branch, barriers)
        };
        Arrangement { objects, living, moved: moved.into_iter().map(with_barriers).collect(), known }
    }

    /// What keeps people from `branch` if it is in `directory`.
    pub(super) fn protection(&self, branch: &Branch, directory: ObjectId) -> Barriers {
        match branch.head.body.is_directory() {
            true => self.barriers(directory).into_iter().chain(branch.attrs.barrier()).collect(),
            false => self.barriers_of_file(&branch.attrs, directory),
        }
    }

    /// What this state has for a branch of another, unless it has been deleted.
    pub(super) fn same_branch(&self, object: ObjectId, other: &Branch) -> Option<Branch> {
        let mut branches = self.living_branches([&object]).into_iter().map(|(_, branch)| branch);
        branches.find(|it| first_version(object, it) == first_version(object, other))
    }

    pub(super) fn living_branches<'a>(
        &self,
        objects: impl IntoIterator<Item = &'a ObjectId>,
    ) -> Vec<(ObjectId, Branch)> {
        let branches =
            |&id| self.object(id).into_iter().flat_map(|it| it.branches).map(move |branch| (id, branch));
        objects.into_iter().flat_map(branches).filter(|(_, branch)| branch.removal().is_none()).collect()
    }
}

impl Arrangement {
    /// Logs the moves and deletes. `remade` has the new id of each directory that the fleet lacked.
    pub fn repeat(self, tree: &mut Tree, remade: &BTreeMap<ObjectId, ObjectId>, journal: &mut dyn Journal) {
        for (object, ours, barriers) in &self.moved {
            let to = Place {
                parent: *remade.get(&ours.place.parent).unwrap_or(&ours.place.parent),
                ..ours.place.clone()
            };
            if let Some(ops) = self.move_to(&tree.view(), *object, ours, barriers, to) {
                journal.append(tree, ours.arrival.by.uid, ops);
            }
        }
        for (object, theirs) in tree.view().living_branches(&self.objects) {
            if !self.living.contains(&first_version(object, &theirs)) && self.is_untouched(&theirs) {
                let (view, seen) = (tree.view(), Seen { object, version: theirs.head.id });
                let face = view.record(object).faces(object).into_iter().find(|face| face.seen == seen);
                let concealment = face.and_then(|face| view.concealment(&face));
                // Who deleted it may have been forgotten.
                journal.append(
                    tree,
                    0,
                    concealment.into_iter().chain(Op::delete(seen, &theirs.place, &[])).collect(),
                );
            }
        }
    }

    fn move_to(
        &self,
        view: &View,
        object: ObjectId,
        ours: &Branch,
        barriers: &Barriers,
        to: Place,
    ) -> Option<Vec<Op>> {
        let theirs = view.same_branch(object, ours).filter(|it| it.place != to)?;
        view.object(to.parent)?;
        // The change that made it safe to move there may be among the entries that are gone.
        let (here, there) =
            (view.protection(&theirs, theirs.place.parent), view.protection(&theirs, to.parent));
        let closing = (!barriers.is_subset(&there) && !here.is_subset(&there))
            .then(|| Action::SetAttrs(vec![AttrChange::LimitMode(0o700)]));
        let from = match self.knew(theirs.arrival.origin, theirs.arrival.lamport) {
            true => theirs.place,
            // Where both moved it from is not kept. Any place at which it is not has the same effect.
            false => {
                Place { name: Name::new(object.to_string()).expect("an id is a valid name"), ..theirs.place }
            }
        };
        // Nor is it known which other private directories the mover could enter, so the move takes no work out of any.
        let entered = if from.parent == to.parent { Barriers::new() } else { view.barriers(to.parent) };
        let left = view.renewed(&view.barriers(from.parent) & &entered, from.parent);
        let passage = Passage { left, entered: view.renewed(entered, to.parent) };
        let seen = Seen { object, version: theirs.head.id };
        let moved = Action::Move { from, to, pin: ours.pinned_from.is_some(), passage };
        let guard = view.guard_for_move(seen, &moved);
        Some(closing.into_iter().chain([moved]).chain(guard).map(|action| Op { seen, action }).collect())
    }

    /// Whether the fleet has done nothing to it that this site had not seen.
    fn is_untouched(&self, Branch { head, arrival, notes, keepers, .. }: &Branch) -> bool {
        self.knew(head.id.origin, head.lamport)
            && self.knew(arrival.origin, arrival.lamport)
            && notes.is_empty()
            && keepers.is_empty()
    }

    fn knew(&self, origin: Origin, entry: Lamport) -> bool {
        self.known.get(&origin).is_some_and(|last| entry <= *last)
    }
}
