//! Changes of attributes. Each is for the version that its author saw, and never reaches another owner's.

use hawser_model::{ACCESS_ACL, AttrChange, Attrs, ObjectId, Privileges, Time};

use crate::object::{Aside, Branch, LateChange, NoteKind, Object, OldVersion, Position, Stamp, Version};
use crate::{Context, Outcome};

/// Leaves a record if the author of a change had not seen that another site put a new file in this one's place.
pub(crate) fn note_if_set_aside(branch: &mut Branch, seen: &Version, context: &Context) {
    let is_unseen = |aside: &Aside| seen.depth <= aside.depth && aside.by.site != context.arrival.by.site;
    if let Some(aside) = branch.aside.as_deref().filter(|aside| is_unseen(aside)) {
        branch.note(NoteKind::ChangeMetReplace(aside.to.clone()), aside.by);
    }
}

/// A change is for the version seen, and for those made from it that have the same owner. So it survives
/// a concurrent edit, and does not reach a file that another user has put in its place.
pub(crate) fn set_attrs(
    object: &mut Object,
    changes: &[AttrChange],
    seen: &OldVersion,
    mut attrs: Attrs,
    by: Stamp,
) -> Outcome {
    let branch = &mut object.branches[seen.branch];
    if branch.head.id == seen.version.id {
        branch.head.mtime = change_newest(branch, changes, by).unwrap_or(branch.head.mtime);
        return Outcome::Applied;
    }
    let owner = attrs.uid;
    if let Some(mtime) = attrs.apply_all(changes) {
        object.branches[seen.branch].late_touch = Some((seen.version.id, mtime));
    }
    let changes: Vec<_> = changes.iter().filter(|it| !matches!(it, AttrChange::Mtime(_))).cloned().collect();
    change_descendants(object, &changes, seen, seen.version.depth, owner, by);
    Outcome::ChangedLate
}

/// Keeps privileges from every version that the author of `meant` has not seen. The one `seen` has this `owner`.
pub(crate) fn entrust(
    object: &mut Object,
    meant: &Privileges,
    seen: &OldVersion,
    owner: u32,
    context: &Context,
) -> Outcome {
    let (branch, arrival) = (&mut object.branches[seen.branch], context.arrival);
    let withheld = branch.withheld.get_or_insert_default();
    if branch.head.id != seen.version.id {
        change_descendants(object, &Privileges::removal(), seen, seen.version.depth + 1, owner, arrival.by);
        return Outcome::ChangedLate;
    }
    if (branch.head.id.origin, branch.head.lamport) == (arrival.origin, arrival.lamport) {
        withheld.give_back(meant, &mut branch.attrs);
    }
    Outcome::Applied
}

/// Changes the versions of `owner` that are or descend from the superseded one `seen`, from some `depth` on.
fn change_descendants(
    object: &mut Object,
    changes: &[AttrChange],
    seen: &OldVersion,
    depth: u64,
    owner: u32,
    by: Stamp,
) {
    for index in 0..object.branches.len() {
        let head = Position { branch: index, depth: object.branches[index].head.depth };
        if changes.is_empty() || !object.descends(head, seen.position()) {
            continue;
        }
        let branch = &mut object.branches[index];
        if branch.attrs.uid == owner {
            change_newest(branch, changes, by);
        }
        let depths = branch.fork.map_or(0, |(_, from)| from.depth + 1).max(depth)..head.depth;
        // Only a newest version keeps a value that a change has met, so that of many late changes the last is enough.
        let changes = Vec::from_iter(changes.iter().map(AttrChange::regardless)).into();
        note_late_change(branch, LateChange { depths, owner, changes });
    }
}

/// Leaves a record if a value that the author had not seen becomes a copy. Hands back the modification time, if one is set.
fn change_newest(branch: &mut Branch, changes: &[AttrChange], by: Stamp) -> Option<Time> {
    let displaces =
        |it: &AttrChange| matches!(it, AttrChange::Value(change) if change.displaces(&branch.attrs));
    // A record is listed at a name, and the root has none.
    if changes.iter().any(displaces) && branch.head.id != ObjectId::ROOT.0 {
        branch.note(NoteKind::ValueMetValue, by);
    }
    branch.attrs.apply_all(changes)
}

/// A site that goes on changing the version that it shows adds to its one change.
fn note_late_change(branch: &mut Branch, new: LateChange) {
    let is_alike = |last: &&mut LateChange| {
        let changes_owner = last.changes.iter().any(|change| matches!(change, AttrChange::Uid(_)));
        (&last.depths, last.owner) == (&new.depths, new.owner) && !changes_owner
    };
    if let Some(last) = branch.late_changes.last_mut().filter(is_alike) {
        // What such a change of mode does depends on the list that it meets, so none of these stands for another.
        let has = |kind: fn(&AttrChange) -> bool| last.changes.iter().chain(new.changes.iter()).any(kind);
        let is_ordered = has(is_merging_mode) && has(is_of_list);
        last.changes.retain(|old| {
            is_ordered && (is_merging_mode(old) || is_of_list(old) || matches!(old, AttrChange::LimitMode(_)))
                || !new.changes.iter().any(|change| change.is_of_same_field(old))
        });
        last.changes.extend_from_slice(&new.changes);
    } else if !new.depths.is_empty() {
        branch.late_changes.push(new);
    }
}

fn is_merging_mode(change: &AttrChange) -> bool {
    matches!(change, AttrChange::ModeFrom(_))
}

fn is_of_list(change: &AttrChange) -> bool {
    matches!(change, AttrChange::Xattr { name, .. } if name == ACCESS_ACL)
}
