//! Saves. The first that is made from a version continues its branch, and each later one forks, so none replaces another unseen.

use hawser_model::{Attrs, Barriers, Body, Lamport, Privileges, Time, VersionId};

use crate::object::{Branch, NoteKind, Object, OldVersion, Version};
use crate::{Context, Outcome};

pub(crate) fn version(
    id: VersionId,
    body: &Body,
    mtime: Time,
    parent: Option<&Version>,
    context: &Context,
) -> Version {
    let stored = context.ashore || body.bytes_apart().is_none();
    Version {
        id,
        depth: parent.map_or(0, |parent| parent.depth + 1),
        body: body.clone(),
        mtime,
        by: context.arrival.by,
        lamport: context.arrival.lamport,
        claim: parent.map_or(Lamport(0), |parent| parent.claim),
        apart: false,
        stored,
        dropped: false,
        concealed_by: Barriers::new(),
        confined_to: Barriers::new(),
        written_by: None,
        lapsed: false,
        repeat_of: None,
        layer: None,
        same_as: None,
    }
}

pub(crate) fn advance(branch: &mut Branch, new: Version, context: &Context) -> Outcome {
    let removal = branch.removal();
    let old = branch.head.stored.then_some((branch.head.depth, branch.head.id));
    branch.fallback = old.or(branch.fallback).filter(|_| !new.stored);
    // The old version stays dismissed, so the deleter sees nothing until the new bytes arrive.
    branch.doubts.clear();
    (branch.head, branch.absence) = (new, None);
    branch.withheld.iter_mut().for_each(|it| **it = Privileges::take(&mut branch.attrs));
    // An author who knew of the move goes on to say so.
    branch.trail.iter_mut().for_each(|trail| trail.has_strayed = true);
    let Some(removal) = removal else { return Outcome::Applied };
    // It comes back as a newcomer, and cannot take the name from a file made there meanwhile.
    branch.arrival = context.arrival;
    if !removal.absorbed {
        branch.note(NoteKind::DeleteMetEdit, removal.by);
    }
    Outcome::RevivedByWrite
}

pub(crate) fn fork<'a>(
    object: &'a mut Object,
    seen: &OldVersion,
    (new, attrs): (Version, Attrs),
    context: &Context,
) -> &'a mut Branch {
    let sibling = &object.branches[seen.branch];
    let mut fork = Branch::new(sibling.place.clone(), context.arrival, attrs, new);
    fork.withheld = sibling.withheld.as_ref().map(|_| Privileges::take(&mut fork.attrs).into());
    fork.guarding = sibling.guarding.for_fork();
    fork.fork = Some((fork.head.id, seen.position()));
    fork.pinned_from = sibling.pinned_from.clone();
    fork.spellings = sibling.spellings.clone();
    fork.trail = sibling.trail.clone();
    fork.trail.iter_mut().for_each(|trail| trail.has_strayed = true);
    fork.fallback = (!fork.head.stored).then_some((seen.version.depth, seen.version.id));
    if let Some(removal) = sibling.deletion() {
        fork.note(NoteKind::DeleteMetEdit, removal.by);
    }
    object.branches.push(fork);
    object.branches.last_mut().expect("just pushed")
}
