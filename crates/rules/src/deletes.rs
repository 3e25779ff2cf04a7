//! Deletes. One removes only what its author saw: an edit, a move or a choice to keep the file outlives it.

use hawser_model::Place;

use crate::backup_name::is_backup_of;
use crate::object::{Branch, Dismissal, NoteKind, Version};
use crate::{Context, Outcome};

pub(crate) fn delete(branch: &mut Branch, from: &Place, seen: &Version, context: &Context) -> Outcome {
    let by = context.arrival.by;
    branch.keepers.retain(|keeper| keeper.site != by.site);
    if branch.removal().is_some() {
        return Outcome::AlreadyDone;
    }
    if !branch.is_at(from) {
        // A restored site seals a rename to a backup's name as a delete and an equal file, and may have sealed it as a move.
        if branch.arrival.by.site != by.site || !is_backup_of(&from.name, &branch.place.name) {
            branch.note(NoteKind::DeleteMetMove, by);
        }
        return Outcome::DeleteMetMove;
    }
    if branch.head.id == seen.id && !branch.keepers.is_empty() {
        branch.note(NoteKind::DeleteMetKeep, by);
        return Outcome::DeleteMetKeep;
    }
    if branch.dismissed.is_none_or(|earlier| earlier.depth < seen.depth) {
        branch.dismissed = Some(Dismissal::new(seen.depth, &context.arrival));
    }
    if branch.head.id != seen.id {
        branch.note(NoteKind::DeleteMetEdit, by);
        return Outcome::DeleteMetEdit;
    }
    Outcome::Applied
}

/// Undoes the delete of a file, if there has been one. It comes back as a newcomer, with a record of that `kind`.
pub(crate) fn revive(branch: &mut Branch, kind: NoteKind, context: &Context) -> Outcome {
    let Some(removal) = branch.deletion() else { return Outcome::Applied };
    branch.undelete();
    branch.arrival = context.arrival;
    branch.note(kind, removal.by);
    Outcome::Revived
}

/// Like the save that it stands for, it finds its version wherever that has gone.
pub(crate) fn absorb(branch: &mut Branch, seen: &Version, context: &Context) -> Outcome {
    let earlier = branch.dismissed.filter(|earlier| earlier.depth >= seen.depth);
    let mut dismissal = earlier.unwrap_or(Dismissal::new(seen.depth, &context.arrival));
    dismissal.absorbed |= dismissal.depth == seen.depth;
    branch.dismissed = Some(dismissal);
    Outcome::Applied
}
