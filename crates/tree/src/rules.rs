//! The conflict rules: what each operation does to an object that may not be as its author saw it.
//!
//! An operation changes one object. It reads no other, except that a directory's move walks the
//! ancestors of its target. That keeps replay local, and is possible because two rules are derived
//! rather than applied: a deleted directory is shown for as long as something in it is, and names
//! are made unique when they are listed.

use hawser_model::{
    Action, AttrChange, Body, Csn, Entry, Lamport, ObjectId, Op, Place, Seen, Time, VersionId,
};
use serde::{Deserialize, Serialize};

use crate::forget;
use crate::object::{Arrival, Branch, Dismissal, Doubt, NoteKind, Object, OldVersion, Stamp, Version};

/// What the rules need from outside the object that they change.
pub trait Surroundings {
    /// A version given to [`Self::keep_old_version`].
    fn old_version(&self, seen: Seen) -> Option<OldVersion>;

    /// Remembers a superseded version, replacing any earlier memory of it.
    fn keep_old_version(&mut self, object: ObjectId, old: OldVersion);

    /// Forgets a superseded version, if it is remembered.
    fn forget_old_version(&mut self, seen: Seen);

    /// The parent of a directory at this point in the order, deleted or not.
    fn parent_of(&mut self, directory: ObjectId) -> Option<ObjectId>;
}

/// What an operation takes from its entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Context {
    /// Its position in the order, and its author.
    pub arrival: Arrival,
    /// See [`Entry::ashore`].
    pub ashore: bool,
}

impl Context {
    /// For the operation at `index` in `entry`, which is committed if it has a `csn`.
    pub fn new(entry: &Entry, index: usize, csn: Option<Csn>) -> Self {
        let origin = entry.id.origin;
        let by = Stamp { site: origin.site, uid: entry.uid, seconds: entry.wall_seconds };
        Self {
            arrival: Arrival { csn, lamport: entry.lamport, origin, index: index as u64, by },
            ashore: entry.ashore,
        }
    }
}

/// Which rule decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Outcome {
    /// The object was as its author saw it, or the difference does not matter.
    Applied,
    /// Somebody else had done the same thing.
    AlreadyDone,
    /// Somebody else saved first, so this version starts a fork.
    Forked,
    /// The file had been deleted, and the edit brought it back.
    RevivedByWrite,
    /// It had been deleted, and the move brought it back.
    RevivedByMove,
    /// Skipped, because it had been moved elsewhere.
    MoveMetMove,
    /// Skipped, because the directory would be inside itself.
    MoveMetCycle,
    /// The file is kept, because it has been edited.
    DeleteMetEdit,
    /// It is kept, because it has been moved.
    DeleteMetMove,
    /// The file had been forgotten, so this version begins it again.
    Recovered,
}

/// The operation does not follow from those before it. No honest log has one, and it changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Inapplicable {
    /// See the message.
    #[error("it depends on a file, version or directory that no earlier entry made")]
    Unknown,
    /// See the message.
    #[error("it makes a file or version that exists already")]
    Duplicate,
    /// See the message.
    #[error("it writes to a directory, or puts something inside a file")]
    WrongKind,
}

/// Applies `op` to the object that it names, which is `None` until it has been created.
/// Whoever calls must have checked that what it names was made, since that looks the same as forgotten.
pub fn apply(
    object: &mut Option<Object>,
    op: &Op,
    context: &Context,
    around: &mut impl Surroundings,
) -> Result<Outcome, Inapplicable> {
    if op.action == Action::Forget {
        forget::forget(object, op.seen, context, around);
        return Ok(Outcome::Applied);
    }
    let Some(object) = object else {
        let Action::Create { place, body, mtime, attrs } = &op.action else {
            return Ok(forget::recover(object, op, context));
        };
        let head = version(op.seen.version, body, *mtime, None, context);
        *object =
            Some(Object { branches: vec![Branch::new(place.clone(), context.arrival, attrs.clone(), head)] });
        return Ok(Outcome::Applied);
    };
    // The version decides the branch: all that an author does after a fork stays on that fork.
    let found = object.find(op.seen.version, || around.old_version(op.seen));
    let is_forgotten = found.is_none();
    let mut seen = found.unwrap_or_else(|| object.stand_in(op.seen.version, context));
    let branch = &mut object.branches[seen.branch];
    match &op.action {
        Action::Create { .. } => Err(Inapplicable::Duplicate),
        Action::Write { .. } | Action::Absorb if branch.head.body.is_directory() => {
            Err(Inapplicable::WrongKind)
        }
        Action::Write { version: id, body, mtime } => {
            let new = version(*id, body, *mtime, Some(&seen.version), context);
            if branch.head.id != seen.version.id {
                return Ok(fork(object, &seen, new, context));
            }
            around.keep_old_version(op.seen.object, seen);
            Ok(advance(branch, new, context))
        }
        Action::Move { from, to, pin } => {
            let cycle =
                branch.head.body.is_directory() && from != to && lies_in(to.parent, op.seen.object, around)?;
            Ok(relocate(branch, Move { from, to, pin: *pin, cycle }, context))
        }
        Action::Delete { from } => Ok(delete(branch, from, &seen.version, context)),
        Action::Absorb if is_forgotten => Ok(Outcome::AlreadyDone),
        Action::Absorb => Ok(absorb(branch, &seen.version, context)),
        Action::SetAttrs(changes) => Ok(set_attrs(branch, changes, &seen.version)),
        Action::Claim { apart } => {
            if branch.head.id == seen.version.id {
                (branch.head.claim, branch.head.apart) = (context.arrival.lamport, *apart);
            }
            Ok(Outcome::Applied)
        }
        Action::Dropped => {
            // Only the primary can take back its word that it holds a version.
            if branch.head.id == seen.version.id && (context.ashore || !branch.head.stored) {
                (branch.head.stored, branch.head.dropped) = (false, true);
            }
            Ok(Outcome::Applied)
        }
        Action::Missing if is_forgotten => Ok(Outcome::AlreadyDone),
        Action::Missing => {
            seen.version.stored = seen.version.body.bytes_apart().is_none();
            if branch.head.id == seen.version.id {
                branch.head = seen.version;
            } else {
                branch.fallback.take_if(|(_, version)| *version == seen.version.id);
                around.keep_old_version(op.seen.object, seen);
            }
            Ok(Outcome::Applied)
        }
        Action::Lack { has } => {
            if branch.head.id == seen.version.id && !branch.head.stored {
                let site = context.arrival.by.site;
                branch.doubts.retain(|doubt| doubt.site != site);
                branch.doubts.push(Doubt { site, has: *has });
            }
            Ok(Outcome::Applied)
        }
        Action::Abandon => {
            branch.note(NoteKind::Lost, seen.version.by);
            Ok(Outcome::Applied)
        }
        Action::Close { site, seconds } => {
            branch.notes.retain(|note| (note.by.site, note.by.seconds) != (*site, *seconds));
            Ok(Outcome::Applied)
        }
        Action::Forget => unreachable!("dealt with above"),
        Action::Stored if is_forgotten => Ok(Outcome::AlreadyDone),
        Action::Stored => {
            seen.version = Version { stored: true, dropped: false, ..seen.version };
            if branch.head.id == seen.version.id {
                (branch.head, branch.fallback, branch.doubts) = (seen.version, None, Vec::new());
            } else {
                if !branch.head.stored {
                    branch.fallback = branch.fallback.max(Some((seen.version.depth, seen.version.id)));
                }
                around.keep_old_version(op.seen.object, seen);
            }
            Ok(Outcome::Applied)
        }
    }
}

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
    }
}

fn advance(branch: &mut Branch, new: Version, context: &Context) -> Outcome {
    let removal = branch.removal();
    let old = branch.head.stored.then_some((branch.head.depth, branch.head.id));
    branch.fallback = old.or(branch.fallback).filter(|_| !new.stored);
    // The old version stays dismissed, so the deleter sees nothing until the new bytes arrive.
    branch.doubts.clear();
    branch.head = new;
    let Some(removal) = removal else { return Outcome::Applied };
    // It comes back as a newcomer, and cannot take the name from a file made there meanwhile.
    branch.arrival = context.arrival;
    if !removal.absorbed {
        branch.note(NoteKind::DeleteMetEdit, removal.by);
    }
    Outcome::RevivedByWrite
}

fn fork(object: &mut Object, seen: &OldVersion, new: Version, context: &Context) -> Outcome {
    let sibling = &object.branches[seen.branch];
    let mut fork = Branch::new(sibling.place.clone(), context.arrival, sibling.attrs.clone(), new);
    fork.fork = Some((fork.head.id, seen.position()));
    fork.pinned_from = sibling.pinned_from.clone();
    fork.fallback = (!fork.head.stored).then_some((seen.version.depth, seen.version.id));
    if let Some(removal) = sibling.deletion() {
        fork.note(NoteKind::DeleteMetEdit, removal.by);
    }
    object.branches.push(fork);
    Outcome::Forked
}

/// Deleted ancestors count, because they are shown again as soon as something is in them.
fn lies_in(
    mut inner: ObjectId,
    outer: ObjectId,
    around: &mut impl Surroundings,
) -> Result<bool, Inapplicable> {
    while inner != outer && inner != ObjectId::ROOT {
        inner = around.parent_of(inner).ok_or(Inapplicable::Unknown)?;
    }
    Ok(inner == outer)
}

struct Move<'a> {
    from: &'a Place,
    to: &'a Place,
    pin: bool,
    cycle: bool,
}

fn relocate(branch: &mut Branch, Move { from, to, pin, cycle }: Move, context: &Context) -> Outcome {
    let removal = branch.deletion();
    if from == to {
        // Sent by a site that works in a directory which is shown only for what is in it.
        let Some(removal) = removal else { return Outcome::AlreadyDone };
        branch.dismissed = None;
        branch.note(NoteKind::DeleteMetContents, removal.by);
        return Outcome::RevivedByMove;
    }
    if branch.place == *to {
        return Outcome::AlreadyDone;
    }
    if let Some(removal) = removal {
        branch.dismissed = None;
        branch.note(NoteKind::DeleteMetMove, removal.by);
    } else if branch.place != *from {
        // Nobody asked for a pin, so nobody needs to hear that it was skipped.
        if !pin {
            branch.note(NoteKind::MoveMetMove(to.clone()), context.arrival.by);
        }
        return Outcome::MoveMetMove;
    }
    if cycle {
        branch.note(NoteKind::MoveMetCycle(to.clone()), context.arrival.by);
        return Outcome::MoveMetCycle;
    }
    branch.place = to.clone();
    branch.arrival = context.arrival;
    branch.pinned_from = pin.then(|| from.name.clone());
    if removal.is_some() { Outcome::RevivedByMove } else { Outcome::Applied }
}

fn delete(branch: &mut Branch, from: &Place, seen: &Version, context: &Context) -> Outcome {
    let by = context.arrival.by;
    if branch.removal().is_some() {
        return Outcome::AlreadyDone;
    }
    if branch.place != *from {
        branch.note(NoteKind::DeleteMetMove, by);
        return Outcome::DeleteMetMove;
    }
    if branch.dismissed.is_none_or(|earlier| earlier.depth < seen.depth) {
        branch.dismissed = Some(Dismissal::new(seen.depth, by));
    }
    if branch.head.id != seen.id {
        branch.note(NoteKind::DeleteMetEdit, by);
        return Outcome::DeleteMetEdit;
    }
    Outcome::Applied
}

/// Like the save that it stands for, it finds its version wherever that has gone.
fn absorb(branch: &mut Branch, seen: &Version, context: &Context) -> Outcome {
    let earlier = branch.dismissed.filter(|earlier| earlier.depth >= seen.depth);
    let mut dismissal = earlier.unwrap_or(Dismissal::new(seen.depth, context.arrival.by));
    dismissal.absorbed |= dismissal.depth == seen.depth;
    branch.dismissed = Some(dismissal);
    Outcome::Applied
}

fn set_attrs(branch: &mut Branch, changes: &[AttrChange], seen: &Version) -> Outcome {
    for change in changes {
        match branch.attrs.apply(change) {
            Some(mtime) if branch.head.id == seen.id => branch.head.mtime = mtime,
            Some(mtime) => branch.late_touch = Some((seen.id, mtime)),
            None => {}
        }
    }
    Outcome::Applied
}
