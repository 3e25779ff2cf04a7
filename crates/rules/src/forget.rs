//! Forgetting old versions and deleted files, and what becomes of an operation that still names one.
//!
//! The primary has a thing forgotten only once every member has said that it is done with it. But a site
//! may then be restored from an older backup, so the rules must have an answer all the same. Forgetting
//! is an operation in the commit order, which makes that answer the same everywhere:
//!
//! - a forgotten version of a file that is still known counts as its first, so a save on it forks. Only its author may read
//!   that, unless its site has saved the same bytes there before. A move of it revives nothing;
//! - but a move, a delete or a change of attributes that names a fork is for that fork, and does nothing once it is forgotten too;
//! - a save on a file that is forgotten altogether makes it again, under `Recovered/`;
//! - anything else that is done to such a file holds no bytes, and does nothing. A site that has moved or kept it
//!   saves it again.
//!
//! Directories are never forgotten, so every place stays valid.

use hawser_model::{Action, Attrs, Name, ObjectId, Op, Place, Seen, VersionId};

use crate::apply::{Context, Outcome, Surroundings};
use crate::object::{Branch, Dismissal, NoteKind, Object, OldVersion, Version};
use crate::saves::version;
use crate::unread::puts_off_forgetting;

/// Who else could read the file has been forgotten with it.
const FILE_MODE: u16 = 0o600;

impl Object {
    /// What stands for a version that has been forgotten. Every other version descends from it.
    pub(crate) fn stand_in(&self, id: VersionId, context: &Context) -> OldVersion {
        let head = &self.trunk().head;
        let first = version(id, &head.body, head.mtime, None, context);
        let attrs = Attrs::new(FILE_MODE, context.arrival.by.uid, 0);
        OldVersion { branch: 0, version: first, attrs, parent: self.trunk().place.parent }
    }

    /// The index of the fork that began with the version `first`.
    pub fn fork_from(&self, first: VersionId) -> Option<usize> {
        self.branches.iter().position(|branch| branch.fork.is_some_and(|(it, _)| it == first))
    }

    /// The branch on which the site that saved `new` on a forgotten version has saved the same bytes already.
    /// A site that is restored from a backup does that. With the rights of that branch, the two show as one file.
    pub(crate) fn twin_of(&self, new: &Version) -> Option<&Branch> {
        self.branches.iter().find(|Branch { place, head, .. }| {
            (place, &head.body, head.by.site) == (&self.trunk().place, &new.body, new.by.site)
        })
    }
}

/// Where a forgotten file is made again. Its name is gone too.
pub fn recovered_place(object: ObjectId) -> Place {
    Place { parent: ObjectId::RECOVERED, name: Name::new(object.to_string()).expect("an id is a valid name") }
}

/// Applies an operation to a file that has been forgotten.
pub(crate) fn recover(object: &mut Option<Object>, op: &Op, context: &Context) -> Outcome {
    let Action::Write { version: id, body, mtime } = &op.action else { return Outcome::AlreadyDone };
    // The first place is left to the stand-in, or a second such save would seem to be made from this one.
    let head = Version { depth: 1, ..version(*id, body, *mtime, None, context) };
    let (arrival, by) = (context.arrival, context.arrival.by);
    let mut branch =
        Branch::new(recovered_place(op.seen.object), arrival, Attrs::new(FILE_MODE, by.uid, 0), head);
    branch.assumed_owner = Some(by.uid);
    branch.note(NoteKind::Recovered, by);
    *object = Some(Object { branches: vec![branch] });
    Outcome::Recovered
}

/// Applies [`Action::Forget`]. The shown and the committed state share the old versions, so it waits for its commit.
pub(crate) fn forget(
    state: &mut Option<Object>,
    seen: Seen,
    context: &Context,
    around: &mut impl Surroundings,
) {
    let is_due = |object: &&mut Object| context.arrival.csn.is_some() && !object.is_directory();
    let Some(object) = state.as_mut().filter(is_due) else { return };
    let Some(found) = object.find(seen.version, || around.old_version(seen)) else { return };
    let branch = &mut object.branches[found.branch];
    if branch.head.id == seen.version {
        if let Some(removal) = branch.removal() {
            branch.dismissed = Some(Dismissal { forgotten: true, ..removal });
            puts_off_forgetting(branch, seen.version);
        }
    } else {
        // Nobody keeps its bytes any more, so no primary can be asked to hold them.
        branch.fallback.take_if(|(_, version)| *version == seen.version);
        let had_record = branch.unread_record(seen.version).is_some();
        if puts_off_forgetting(branch, seen.version) {
            return;
        }
        branch.late_changes.retain(|late| late.depths != (found.version.depth..found.version.depth + 1));
        let begins_here =
            branch.late_changes.iter_mut().filter(|late| late.depths.start == found.version.depth);
        begins_here.for_each(|late| late.depths.start += 1);
        around.forget_old_version(seen);
        // Otherwise no deleted branch has been waiting for it.
        if !had_record {
            return;
        }
    }
    // A version that its record has kept may count as deleted only because one on a later branch is.
    if object.branches.iter().flat_map(|it| &it.unread).any(|record| record.is_overdue) {
        return;
    }
    // Old versions name their branches by position, so only the last can go.
    let may_go = |last: &mut Branch| {
        last.removal().is_some_and(|removal| removal.forgotten) && last.open_unread().next().is_none()
    };
    while let Some(last) = object.branches.pop_if(may_go) {
        around.forget_old_version(Seen { version: last.head.id, ..seen });
    }
    state.take_if(|object| object.branches.is_empty());
}
