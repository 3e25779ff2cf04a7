//! Moves. One is skipped, with a record, if the thing has gone elsewhere, or it would close a loop or expose private work.

use hawser_model::{Lamport, ObjectId, Passage, Place, VersionId};

use crate::object::{Branch, NoteKind, Trail};
use crate::{Ascent, Context, Inapplicable, Outcome, Surroundings};

/// Deleted ancestors count, because they are shown again as soon as something is in them.
pub(crate) fn lies_in(
    mut inner: ObjectId,
    outer: ObjectId,
    around: &mut impl Surroundings,
) -> Result<bool, Inapplicable> {
    let mut ascent = Ascent::default();
    while inner != outer && inner != ObjectId::ROOT {
        inner = around.parent_of(ascent.pass(inner)).ok_or(Inapplicable::Unknown)?;
    }
    Ok(inner == outer)
}

pub(crate) struct Move<'a> {
    pub from: &'a Place,
    pub to: &'a Place,
    pub pin: bool,
    pub passage: &'a Passage,
    pub cycle: bool,
}

pub(crate) fn relocate(
    branch: &mut Branch,
    Move { from, to, pin, passage, cycle }: Move,
    context: &Context,
) -> Outcome {
    let removal = branch.deletion();
    if from == to {
        // Sent by a site that works in a directory which is shown only for what is in it.
        let Some(removal) = removal else { return Outcome::AlreadyDone };
        branch.undelete();
        branch.note(NoteKind::DeleteMetContents, removal.by);
        return Outcome::RevivedByMove;
    }
    if branch.place == *to {
        return Outcome::AlreadyDone;
    }
    let changes_directory = branch.place.parent != to.parent;
    let would_expose = changes_directory && !branch.guarding.admits(passage);
    if would_expose || removal.is_none() && !branch.is_at(from) {
        // Nobody asked for a pin, so nobody needs to hear that it was skipped.
        if !pin {
            branch.note(NoteKind::MoveMetMove(to.clone()), context.arrival.by);
        }
        return Outcome::MoveMetMove;
    }
    if let Some(removal) = removal {
        branch.undelete();
        branch.note(NoteKind::DeleteMetMove, removal.by);
    }
    if cycle {
        branch.note(NoteKind::MoveMetCycle(to.clone()), context.arrival.by);
        return Outcome::MoveMetCycle;
    }
    if changes_directory {
        branch.guarding.move_through(passage, context.arrival.lamport);
    }
    branch.go_to(to.clone(), context.arrival);
    branch.pinned_from = pin.then(|| from.name.clone());
    if removal.is_some() { Outcome::RevivedByMove } else { Outcome::Applied }
}

/// Call it when a file is where somebody who saw the version `seen` has moved it `from` another place.
pub(crate) fn leave_trail(branch: &mut Branch, from: &Place, seen: VersionId) {
    let mut trail = branch.trail.take().map_or(Trail { from: from.clone(), has_strayed: false }, |it| *it);
    // To move it on from where it has strayed to is no sign of having noticed it.
    trail.has_strayed = branch.head.id != seen || trail.has_strayed && trail.from != *from;
    branch.trail = (trail.from != branch.place).then(|| trail.into());
}

/// See [`crate::Guarding`]. `is_inside` tells whether a directory lies in the thing that is guarded.
pub(crate) fn guard(
    branch: &mut Branch,
    (place, since, passage): (&Place, Lamport, &Passage),
    mut is_inside: impl FnMut(ObjectId) -> Result<bool, Inapplicable>,
    context: &Context,
) -> Result<Outcome, Inapplicable> {
    if branch.place.parent == place.parent {
        branch.guarding.rely_on(passage);
        return Ok(Outcome::Applied);
    }
    if branch.guarding.honours(&passage.entered, since) {
        return Ok(Outcome::AlreadyDone);
    }
    let (by, mover) = (context.arrival.by, branch.arrival.by);
    let (to, outcome) = if branch.guarding.admits(passage) && !is_inside(place.parent)? {
        let entering = Passage { left: Default::default(), ..passage.clone() };
        branch.guarding.move_through(&entering, context.arrival.lamport);
        branch.notes.retain(|note| note.by.site != by.site || !matches!(note.kind, NoteKind::MoveMetMove(_)));
        (place.clone(), Outcome::TakenBack)
    } else if branch.place.parent == ObjectId::QUARANTINE || is_inside(ObjectId::QUARANTINE)? {
        branch.guarding.rely_on(passage);
        return Ok(Outcome::AlreadyDone);
    } else {
        branch.note(NoteKind::MoveMetMove(place.clone()), by);
        (Place { parent: ObjectId::QUARANTINE, name: branch.place.name.clone() }, Outcome::Quarantined)
    };
    branch.guarding.rely_on(passage);
    let was_at = branch.go_to(to, context.arrival);
    if mover.site != by.site {
        branch.note(NoteKind::MoveMetMove(was_at), mover);
    }
    branch.pinned_from = None;
    Ok(outcome)
}
