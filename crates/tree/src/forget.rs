//! Forgetting old versions and deleted files, and what becomes of an operation that still names one.
//!
//! The primary has a thing forgotten only once every member has said that it is done with it. But a site
//! may then be restored from an older backup, so the rules must have an answer all the same. Forgetting
//! is an operation in the commit order, which makes that answer the same everywhere:
//!
//! - a forgotten version of a file that is still known counts as its first, so a save on it forks;
//! - a save on a file that is forgotten altogether makes it again, under `Recovered/`;
//! - anything else that is done to such a file holds no bytes, and does nothing.
//!
//! Directories are never forgotten, so every place stays valid.

use hawser_model::{Action, Attrs, Genesis, Name, ObjectId, Op, Place, Seen, VersionId};

use crate::View;
use crate::object::{Branch, Dismissal, NoteKind, Object, OldVersion, Version};
use crate::rules::{Context, Outcome, Surroundings, version};

/// Anybody may take a file of their own out of it.
const DIRECTORY_MODE: u16 = 0o1777;

/// Who else could read the file has been forgotten with it.
const FILE_MODE: u16 = 0o600;

impl Object {
    /// `Recovered/`, before any entry. It counts as deleted, and so shows only while something is in it.
    pub(crate) fn recovered(genesis: &Genesis) -> Self {
        let mut object = Self::root(genesis);
        let branch = &mut object.branches[0];
        branch.place.name = Name::new("Recovered").expect("a valid name");
        (branch.head.id, branch.attrs.mode) = (ObjectId::RECOVERED.0, DIRECTORY_MODE);
        branch.dismissed = Some(Dismissal::new(0, branch.head.by));
        object
    }

    /// What stands for a version that has been forgotten. Every other version descends from it.
    pub(crate) fn stand_in(&self, id: VersionId, context: &Context) -> OldVersion {
        let head = &self.trunk().head;
        let first = version(id, &head.body, head.mtime, None, context);
        OldVersion { branch: 0, version: first }
    }
}

impl View<'_> {
    /// The place and attributes that a save on `basis` would begin with. No call can give the owner that it
    /// has if the file is forgotten, so a save that wants any will say so.
    pub(crate) fn beginning_of_save(&self, basis: Seen) -> (Place, Attrs) {
        let Some(mut object) = self.object(basis.object) else {
            return (recovered_place(basis.object), Attrs::new(FILE_MODE, u32::MAX, 0));
        };
        let branch = self.find(&object, basis).map_or(0, |found| found.branch);
        let sibling = object.branches.swap_remove(branch);
        (sibling.place, sibling.attrs)
    }
}

/// Where a forgotten file is made again. Its name is gone too.
fn recovered_place(object: ObjectId) -> Place {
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
    if branch.head.id != seen.version {
        return around.forget_old_version(seen);
    }
    branch.dismissed =
        branch.removal().map(|removal| Dismissal { forgotten: true, ..removal }).or(branch.dismissed);
    // Old versions name their branches by position, so only the last can go.
    while let Some(last) =
        object.branches.pop_if(|last| last.removal().is_some_and(|removal| removal.forgotten))
    {
        around.forget_old_version(Seen { version: last.head.id, ..seen });
    }
    state.take_if(|object| object.branches.is_empty());
}
