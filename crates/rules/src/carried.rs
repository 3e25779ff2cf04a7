//! Versions that Hawser saves again with the bytes that they had, such as the untouched parts of a shapefile.
//!
//! **A version that nobody wrote is still its original.** So whatever keeps the original's bytes private keeps the carried
//! ones too. Kari takes the secret rows out of a table and then opens its folder, while a vessel carries the old table along
//! with new shapes. In either order of the two entries, the carried table is concealed as the old one is.

use hawser_model::{Barriers, MAX_BARRIERS, ObjectId, VersionId};

use crate::object::{Branch, Object, OldVersion, Position, Version};
use crate::{Outcome, Surroundings};

/// Notes that `version`, which has just been made from `original`, only carries its bytes. That was done `behind` barriers.
pub(crate) fn carry(
    (id, object): (ObjectId, &mut Object),
    mut original: OldVersion,
    (version, behind): (VersionId, &Barriers),
    around: &mut impl Surroundings,
) -> Outcome {
    let is_it = |Branch { head, .. }: &Branch| {
        (head.id, head.depth, &head.body) == (version, original.version.depth + 1, &original.version.body)
    };
    let Some(index) = object.branches.iter().position(is_it) else { return Outcome::AlreadyDone };
    let (has_forked, Version { concealed_by, confined_to, body, .. }) =
        (index != original.branch, &original.version);
    // If another site has only carried it too, nobody has taken these bytes back.
    let rival = &object.branches[original.branch];
    let is_current = has_forked
        && rival.removal().is_none()
        && (rival.head.same_as.is_some() && rival.head.body == *body && rival.head.concealed_by.is_empty());
    let head = &mut object.branches[index].head;
    (head.same_as, head.confined_to) = (Some(Box::new(original.version.id)), confined_to.clone());
    head.concealed_by = if is_current { Barriers::new() } else { concealed_by.clone() };
    if has_forked {
        // This has depended on another branch.
        return Outcome::ChangedLate;
    }
    if !behind.is_empty() {
        add_barriers(&mut original.version, behind);
        around.keep_old_version(id, original);
    }
    Outcome::Applied
}

/// Conceals the version `seen` if it is the newest of its branch, and otherwise the newest ones that carry its bytes.
pub(crate) fn conceal(
    object: &mut Object,
    seen: &OldVersion,
    barriers: &Barriers,
    is_forgotten: bool,
) -> Outcome {
    let head = &mut object.branches[seen.branch].head;
    if head.id == seen.version.id {
        add_barriers(head, barriers);
        return Outcome::Applied;
    }
    let mut outcome = Outcome::AlreadyDone;
    for branch in (0..object.branches.len()).filter(|_| !is_forgotten) {
        let head = &object.branches[branch].head;
        if head.same_as.is_some()
            && head.body == seen.version.body
            && object.descends(Position { branch, depth: head.depth }, seen.position())
        {
            add_barriers(&mut object.branches[branch].head, barriers);
            outcome = Outcome::ChangedLate;
        }
    }
    outcome
}

fn add_barriers(version: &mut Version, barriers: &Barriers) {
    let room = MAX_BARRIERS.saturating_sub(version.concealed_by.len());
    version.concealed_by.extend(barriers.iter().take(room));
}
