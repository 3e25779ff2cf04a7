//! The conflict rules: what each operation does to an object that may not be as its author saw it.
//!
//! An operation changes one object. It reads no other, except that a directory's move walks the
//! ancestors of its target. That keeps replay local, and is possible because two rules are derived
//! rather than applied: a deleted directory is shown for as long as something in it is, and names
//! are made unique when they are listed.

use hawser_model::{
    Absence, Action, Added, AttrChange, Csn, Entry, Keeper, Lamport, ObjectId, Op, Seen, VersionId,
};
use serde::{Deserialize, Serialize};

use crate::attributes::{entrust, note_if_set_aside, set_attrs};
use crate::carried::{carry, conceal};
use crate::deletes::{absorb, delete, revive};
use crate::moves::{Move, guard, leave_trail, lies_in, relocate};
use crate::object::{
    Arrival, Aside, Backup, Branch, Doubt, Note, NoteKind, Object, OldVersion, Stamp, Trail, Version,
};
use crate::saves::{advance, fork, version};
use crate::{forget, unread};

/// The most lost files that one directory has records of, since all of those are read with it.
const MAX_LOSSES: usize = 256;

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
    /// See [`Entry::fork_of`].
    #[serde(with = "Added::<8843>")]
    pub fork: Option<VersionId>,
}

impl Context {
    /// For the operation at `index` in `entry`, which is committed if it has a `csn`.
    pub fn new(entry: &Entry, index: usize, csn: Option<Csn>) -> Self {
        let origin = entry.id.origin;
        let by = Stamp { site: origin.site, uid: entry.uid, seconds: entry.wall_seconds };
        Self {
            arrival: Arrival { csn, lamport: entry.lamport, origin, index: index as u64, by, yields: false },
            ashore: entry.ashore,
            fork: entry.fork_of(index),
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
    /// Likewise, from a version that has been forgotten. Its rights depend on what the other branches hold.
    ForkedFromForgotten,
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
    /// It is kept, because another site chose it over the other side of a conflict.
    DeleteMetKeep,
    /// It had been deleted, and is back as it was.
    Revived,
    /// The file had been forgotten, so this version begins it again.
    Recovered,
    /// Attributes were changed on a version that has been superseded, and on those made from it.
    ChangedLate,
    /// It had been moved out from behind a barrier by somebody who had not passed that, and is back.
    TakenBack,
    /// Likewise, but it cannot go back, and is where only an administrator can reach it.
    Quarantined,
    /// The file is not where it was to replace another, so that one is to be put back.
    ReplaceMetMove,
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
    if let Some(fork) = context.fork.filter(|_| is_forgotten) {
        let Some(branch) = object.fork_from(fork) else { return Ok(Outcome::AlreadyDone) };
        seen.branch = branch;
    }
    // Late changes are to real versions. A stand-in has only the depth of one.
    let attrs_seen = |object: &Object, seen: &OldVersion| {
        if is_forgotten { seen.attrs.clone() } else { object.attrs_of(seen) }
    };
    let branch = &mut object.branches[seen.branch];
    match &op.action {
        // A member has saved this file before it was made, which looks the same as after it was forgotten.
        Action::Create { place, body, mtime, attrs } if is_forgotten && !body.is_directory() => {
            let head = version(op.seen.version, body, *mtime, Some(&seen.version), context);
            let fork = Some((head.id, seen.position()));
            object
                .branches
                .push(Branch { fork, ..Branch::new(place.clone(), context.arrival, attrs.clone(), head) });
            Ok(Outcome::Forked)
        }
        Action::Create { .. } => Err(Inapplicable::Duplicate),
        Action::Write { .. }
        | Action::Absorb
        | Action::Keep
        | Action::Reinstate
        | Action::PutBack { .. }
        | Action::Entrust(_)
        | Action::Respell { .. }
            if branch.head.body.is_directory() =>
        {
            Err(Inapplicable::WrongKind)
        }
        Action::Write { version: id, body, mtime } => {
            let new = version(*id, body, *mtime, Some(&seen.version), context);
            if branch.head.id != seen.version.id {
                let twin = object.twin_of(&new).filter(|_| is_forgotten);
                let attrs = twin.map_or_else(|| attrs_seen(object, &seen), |twin| twin.attrs.clone());
                let assumed_owner = if is_forgotten {
                    Some(context.arrival.by.uid)
                } else {
                    object.branches[seen.branch].assumed_owner
                };
                fork(object, &seen, (new, attrs), context).assumed_owner = assumed_owner;
                return Ok(if is_forgotten { Outcome::ForkedFromForgotten } else { Outcome::Forked });
            }
            around.keep_old_version(op.seen.object, seen);
            Ok(advance(branch, new, context))
        }
        // The version may have been another fork's, so this is no reason to undo a delete, or to make a copy of this one.
        Action::Move { pin, .. } if is_forgotten && (*pin || branch.removal().is_some()) => {
            Ok(Outcome::AlreadyDone)
        }
        Action::Move { from, to, pin, passage } => {
            let cycle =
                branch.head.body.is_directory() && from != to && lies_in(to.parent, op.seen.object, around)?;
            let outcome = relocate(branch, Move { from, to, pin: *pin, passage, cycle }, context);
            if !pin && from != to && branch.place == *to && !branch.head.body.is_directory() {
                leave_trail(branch, from, seen.version.id);
            }
            if outcome == Outcome::Applied && !pin && !is_forgotten {
                note_if_set_aside(branch, &seen.version, context);
            }
            Ok(outcome)
        }
        Action::Replace { .. } | Action::Respell { .. } if is_forgotten => Ok(Outcome::AlreadyDone),
        Action::Replace { to, .. } => {
            Ok(if branch.is_at(to) { Outcome::Applied } else { Outcome::ReplaceMetMove })
        }
        Action::PutBack { deleted_at } => {
            let is_that_delete = branch.deletion().is_some_and(|it| it.lamport == *deleted_at);
            Ok(match is_that_delete && branch.head.id == seen.version.id {
                true => revive(branch, NoteKind::ReplaceMetMove, context),
                false => Outcome::AlreadyDone,
            })
        }
        Action::Respell { from, to } if branch.is_at(from) && branch.place.name != *to => {
            branch.respell(to, context.arrival);
            Ok(Outcome::Applied)
        }
        Action::Respell { .. } => Ok(Outcome::AlreadyDone),
        Action::Guard { place, since, passage, is_open } => {
            let is_directory = branch.head.body.is_directory();
            let is_inside = |dir| Ok(is_directory && lies_in(dir, op.seen.object, around)?);
            // A file that is only moved has no new work yet. A save that follows has a guard of its own.
            let has_work =
                is_directory || *is_open || !is_forgotten && seen.version.lamport == context.arrival.lamport;
            if !has_work && (branch.place.parent == place.parent || !branch.guarding.is_within(passage)) {
                return Ok(Outcome::AlreadyDone);
            }
            guard(branch, (place, *since, passage), is_inside, context)
        }
        Action::Delete { from } => {
            let outcome = delete(branch, from, &seen.version, context);
            if branch.head.id == seen.version.id && branch.removal().is_none() {
                branch.head.concealed_by.clear();
            }
            Ok(outcome)
        }
        Action::Absorb | Action::Keep | Action::Reinstate if is_forgotten => Ok(Outcome::AlreadyDone),
        Action::Keep => {
            let Arrival { by, lamport, .. } = context.arrival;
            branch.keepers.retain(|keeper| keeper.site != by.site);
            branch.keepers.push(Keeper { site: by.site, at: lamport });
            Ok(revive(branch, NoteKind::DeleteMetKeep, context))
        }
        Action::Overrule(overruled) => {
            branch.keepers.retain(|keeper| keeper != overruled);
            Ok(Outcome::Applied)
        }
        Action::Reinstate => Ok(revive(branch, NoteKind::Lost, context)),
        Action::Absorb => Ok(absorb(branch, &seen.version, context)),
        Action::SetAttrs(changes) => {
            if !is_forgotten && changes.iter().any(|change| !matches!(change, AttrChange::Mtime(_))) {
                note_if_set_aside(branch, &seen.version, context);
            }
            let old = attrs_seen(object, &seen);
            Ok(set_attrs(object, changes, &seen, old, context.arrival.by))
        }
        Action::SetAccess(change) => {
            let assumed_owner = branch.assumed_owner;
            if !is_forgotten {
                note_if_set_aside(branch, &seen.version, context);
            }
            let old = attrs_seen(object, &seen);
            let mut changes = match is_forgotten {
                true => change.changes.clone(),
                false => change.changes_for(&old, context.arrival.by.uid, assumed_owner),
            };
            let is_entrusted = object.branches.iter().any(|it| it.withheld.is_some());
            changes.extend(change.limit_for_new_group().filter(|_| is_entrusted));
            Ok(set_attrs(object, &changes, &seen, old, context.arrival.by))
        }
        Action::ReplaceAttrs(attrs) => {
            let old = attrs_seen(object, &seen);
            Ok(set_attrs(object, &old.changes_to(attrs), &seen, old, context.arrival.by))
        }
        Action::Entrust(meant) => {
            let old = attrs_seen(object, &seen);
            let owner = old.uid;
            if let Some(limit) = meant.limit_for(&old) {
                set_attrs(object, &[limit], &seen, old, context.arrival.by);
            }
            Ok(entrust(object, meant, &seen, owner, context))
        }
        // The save that follows will fork, which is a record already.
        Action::SetAside { .. } if branch.head.id != seen.version.id => Ok(Outcome::AlreadyDone),
        Action::SetAside { from, attrs, to } => {
            let by = context.arrival.by;
            if !branch.is_at(from) || branch.attrs != *attrs {
                branch.note(NoteKind::ChangeMetReplace(to.clone()), by);
            }
            branch.aside = Some(Box::new(Aside { depth: seen.version.depth, to: to.clone(), by }));
            Ok(Outcome::Applied)
        }
        Action::Conceal(barriers) => Ok(conceal(object, &seen, barriers, is_forgotten)),
        Action::SameAs { .. } | Action::BackedUp { .. } if is_forgotten => Ok(Outcome::AlreadyDone),
        Action::SameAs { version, .. } if version.origin != context.arrival.origin => {
            Ok(Outcome::AlreadyDone)
        }
        Action::SameAs { version, behind } => {
            Ok(carry((op.seen.object, object), seen, (*version, behind), around))
        }
        &Action::BackedUp { backup, access, parent } => {
            branch.backup = Some(Box::new(Backup { of: seen.version.id, access, parent, file: backup }));
            Ok(Outcome::Applied)
        }
        Action::Confine(_) if branch.head.id != seen.version.id => Ok(Outcome::AlreadyDone),
        Action::Confine(barriers) => {
            branch.head.confined_to = barriers.clone();
            Ok(Outcome::Applied)
        }
        Action::SavedAt(_) | Action::CopiedBack if branch.head.id != seen.version.id => {
            Ok(Outcome::AlreadyDone)
        }
        Action::SavedAt(place) => {
            let trail = Trail { from: place.clone(), has_strayed: true };
            branch.trail = (branch.place != *place).then(|| trail.into());
            Ok(Outcome::Applied)
        }
        Action::CopiedBack => {
            branch.trail.iter_mut().for_each(|trail| trail.has_strayed = false);
            Ok(Outcome::Applied)
        }
        Action::SavedBy(_) | Action::Backdate { .. } | Action::RenamedFrom(_)
            if (branch.head.id, branch.head.id.origin, branch.head.lamport)
                != (op.seen.version, context.arrival.origin, context.arrival.lamport) =>
        {
            Ok(Outcome::Applied)
        }
        Action::SavedBy(uid) => {
            branch.head.by.uid = *uid;
            Ok(Outcome::Applied)
        }
        Action::Backdate { saved, .. } => {
            branch.head.by.seconds = context.arrival.by.seconds.min(*saved.max(&0));
            Ok(Outcome::Applied)
        }
        Action::WrittenBy { .. } | Action::RepeatOf(_)
            if (branch.head.id, branch.head.id.origin) != (op.seen.version, context.arrival.origin) =>
        {
            Ok(Outcome::Applied)
        }
        Action::RepeatOf(original) => {
            branch.head.repeat_of = Some(Box::new(*original));
            Ok(Outcome::Applied)
        }
        &Action::WrittenBy { site, uid, seconds } => {
            branch.head.written_by = Some(Box::new(Stamp { site, uid, seconds }));
            Ok(Outcome::Applied)
        }
        Action::RestoredAs(remake) => {
            branch.restored_as = Some(Box::new(*remake));
            Ok(Outcome::Applied)
        }
        Action::RenamedFrom(version) => {
            branch.renamed_from = Some(Box::new(*version));
            Ok(Outcome::Applied)
        }
        Action::Lapse(lapses) => {
            branch.guarding.note_lapses(lapses, context.arrival.lamport);
            Ok(Outcome::Applied)
        }
        Action::Heir(heir) => {
            branch.heir = Some(Box::new(*heir));
            Ok(Outcome::Applied)
        }
        Action::Claim { apart } => {
            if branch.head.id == seen.version.id {
                (branch.head.claim, branch.head.apart) = (context.arrival.lamport, *apart);
            }
            Ok(Outcome::Applied)
        }
        Action::InLayer(layer) => {
            if branch.head.id == seen.version.id {
                branch.head.layer = Some(Box::new(*layer));
            }
            Ok(Outcome::Applied)
        }
        Action::Yield if !context.ashore || branch.head.id != seen.version.id => Ok(Outcome::AlreadyDone),
        Action::Yield => {
            (branch.arrival.yields, branch.head.claim) = (true, Lamport(0));
            Ok(Outcome::Applied)
        }
        Action::Dropped => {
            // Only the primary can take back its word that it holds a version.
            if branch.head.id == seen.version.id && (context.ashore || !branch.head.stored) {
                (branch.head.stored, branch.head.dropped) = (false, true);
            }
            Ok(Outcome::Applied)
        }
        Action::Missing | Action::Lapsed if is_forgotten => Ok(Outcome::AlreadyDone),
        Action::Missing | Action::Lapsed => {
            seen.version.stored = seen.version.body.bytes_apart().is_none();
            seen.version.lapsed |= op.action == Action::Lapsed && !seen.version.stored;
            if branch.head.id == seen.version.id {
                branch.head = seen.version;
            } else {
                branch.fallback.take_if(|(_, version)| *version == seen.version.id);
                keep_if_committed(op.seen.object, seen, context, around);
            }
            Ok(Outcome::Applied)
        }
        Action::OnFork(_) | Action::After(_) | Action::Besides(_) => Ok(Outcome::Applied),
        Action::Unread | Action::Reviewed if is_forgotten => Ok(Outcome::AlreadyDone),
        Action::Unread => Ok(unread::open(branch, &seen.version, context)),
        Action::Reviewed => Ok(unread::close(branch, seen.version.id)),
        Action::Lack { has } => {
            if branch.head.id == seen.version.id && !branch.head.stored {
                let site = context.arrival.by.site;
                branch.doubts.retain(|doubt| doubt.site != site);
                branch.doubts.push(Doubt { site, has: *has });
            }
            Ok(Outcome::Applied)
        }
        Action::Absent(_) if branch.head.id != seen.version.id || branch.head.stored => {
            Ok(Outcome::AlreadyDone)
        }
        Action::Absent(Absence::Noticed) if !branch.is_missing() => Ok(Outcome::AlreadyDone),
        Action::Absent(absence) => {
            branch.absence = branch.absence.max(Some(*absence));
            Ok(Outcome::Applied)
        }
        Action::Abandon => {
            branch.note(NoteKind::Lost, seen.version.by);
            Ok(Outcome::Applied)
        }
        Action::NoteLoss { name, site, uid, seconds } => {
            let by = Stamp { site: *site, uid: *uid, seconds: *seconds };
            let note = Note { kind: NoteKind::LostFile(name.clone()), by };
            if branch.notes.len() < MAX_LOSSES && !branch.notes.contains(&note) {
                branch.notes.push(note);
            }
            Ok(Outcome::Applied)
        }
        Action::Close { site, seconds } => {
            branch.notes.retain(|note| (note.by.site, note.by.seconds) != (*site, *seconds));
            Ok(Outcome::Applied)
        }
        Action::Forget => unreachable!("dealt with above"),
        Action::Stored if is_forgotten => Ok(Outcome::AlreadyDone),
        Action::Stored => {
            seen.version = Version { stored: true, dropped: false, lapsed: false, ..seen.version };
            if branch.head.id == seen.version.id {
                (branch.head, branch.fallback, branch.doubts) = (seen.version, None, Vec::new());
                branch.absence = None;
            } else {
                if !branch.head.stored {
                    branch.fallback = branch.fallback.max(Some((seen.version.depth, seen.version.id)));
                }
                keep_if_committed(op.seen.object, seen, context, around);
            }
            Ok(Outcome::Applied)
        }
    }
}

/// The committed state shares the old versions, and must not take a tentative word on bytes, which may
/// be that of a deposed primary.
fn keep_if_committed(object: ObjectId, old: OldVersion, context: &Context, around: &mut impl Surroundings) {
    if context.arrival.csn.is_some() {
        around.keep_old_version(object, old);
    }
}
