//! Renames that concern two objects.
//!
//! Invariant: a rename holds whole or not at all, and a file that is renamed keeps its history.
//!
//! An operation changes one object and reads no other, so an entry says how the two belong together:
//!
//! - `mv draft hull` is a delete and a move, with an [`Action::Replace`]. If the move is skipped, the primary puts `hull` back.
//! - `mv hull hull.old` is [a delete and a new file](Tree::make_backups), with an [`Action::RenamedFrom`].
//!   Its [`Action::BackedUp`] has the primary close `hull.old` if another site has closed `hull` meanwhile, or moved it behind a barrier.
//!   A site that has seen the rename says [`Action::Besides`], and then closes only the file that it names.

use hawser_model::{Action, AttrChange, Entry, Level, ObjectId, Op, Seen, holds_values};

use super::sketch::{Before, Slot};
use crate::shown::face::Face;
use crate::{Arrival, Branch, Object, Tree, View};

/// A slot of a draft that is being sealed, and the face that the entry gives it.
pub(super) type Sealed = (Slot, Option<Face>);

/// A file whose backups an entry may have left more open than it is itself.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct PerhapsClosed {
    file: ObjectId,
    /// The backups that the entry's author knew of, and has left alone.
    known: Vec<ObjectId>,
}

impl PerhapsClosed {
    /// Those that `entry` names.
    pub fn by(entry: &Entry) -> impl Iterator<Item = Self> {
        let besides = |op: &Op| match op.action {
            Action::Besides(backup) => Some((op.seen.object, backup)),
            _ => None,
        };
        let known = Vec::from_iter(entry.ops.iter().filter_map(besides));
        let counts = |op: &&Op| may_close(&op.action) || matches!(op.action, Action::BackedUp { .. });
        entry.ops.iter().filter(counts).map(move |op| {
            let file = op.seen.object;
            Self { file, known: known.iter().filter(|(of, _)| *of == file).map(|(_, it)| *it).collect() }
        })
    }
}

/// Whether it can change who may use a file.
fn may_close(action: &Action) -> bool {
    let is_harmless = |change: &AttrChange| {
        matches!(change, AttrChange::Mtime(_)) || change.xattr().is_some_and(|(name, _)| holds_values(name))
    };
    match action {
        Action::Move { from, to, .. } => from.parent != to.parent,
        Action::SetAttrs(changes) => !changes.iter().all(is_harmless),
        _ => action.changes_attributes(),
    }
}

impl View<'_> {
    /// What says that `ops` are not meant for the backups that this site knows their files to have.
    pub(super) fn word_on_backups(&self, ops: &[Op]) -> Vec<Op> {
        let mut word = Vec::new();
        for &Op { seen, .. } in ops.iter().filter(|op| may_close(&op.action)) {
            let record = self.decoded(seen.object);
            let branches = record.admitted_object().into_iter().flat_map(|it| &it.branches);
            // A change to a file that the rename has deleted was made before that showed here.
            let living = branches.filter(|branch| branch.removal().is_none());
            let backups = living.filter_map(|branch| branch.backup.as_deref());
            word.extend(backups.map(|backup| Op { seen, action: Action::Besides(backup.file) }));
        }
        word
    }

    /// What follows a draft's other operations, to tie each file that it deletes to the rename that did so.
    pub(super) fn ties_of_renames(&self, slots: &[&Sealed]) -> Vec<Op> {
        let is_deleted = |slot: &&Slot| slot.now.is_none() && !slot.absorbed;
        let deleted = slots.iter().map(|(slot, _)| slot).filter(is_deleted);
        let deleted = Vec::from_iter(deleted.filter_map(|slot| Some((slot, slot.shown_before()?))));
        if deleted.is_empty() || self.level() < Level::WHOLE_RENAMES {
            return Vec::new();
        }
        let mut ops = Vec::new();
        for (slot, face) in slots.iter().filter_map(|(slot, face)| Some((slot, face.as_ref()?))) {
            match &slot.before {
                Before::New => {
                    let original = deleted
                        .iter()
                        .find(|(slot, was)| slot.backups.contains(&face.ino) && was.body == face.body);
                    let Some((_, was)) = original else { continue };
                    ops.push(Op { seen: face.seen, action: Action::RenamedFrom(was.seen) });
                    let (access, parent) = (was.attrs.access_hash(), was.place.parent);
                    let action = Action::BackedUp { backup: face.seen.object, access, parent };
                    ops.extend(
                        (self.level() >= Level::CARRIED_VERSIONS).then_some(Op { seen: was.seen, action }),
                    );
                }
                Before::Shown(before) if before.place != face.place => {
                    let replaced =
                        deleted.iter().filter(|(slot, _)| self.was_deleted_from_place_of(slot, face));
                    ops.extend(replaced.map(|(_, was)| Op {
                        seen: before.seen,
                        action: Action::Replace { to: face.place.clone(), replaced: was.seen },
                    }));
                }
                Before::Shown(_) | Before::Unshown(_) => {}
            }
        }
        ops
    }

    /// Samba renames over a file by deleting it first, so it does not matter which call did that.
    fn was_deleted_from_place_of(&self, slot: &Slot, face: &Face) -> bool {
        let last = slot.vacancies.last().zip(self.directory_of(face.place.parent));
        last.is_some_and(|(left, dir)| left.is_at(self.header.names, &dir, &face.place.name))
    }

    /// What undoes the delete of `replaced`, given that file's committed state, if that was part of the skipped move `by`.
    /// Nothing does if another site had deleted it first.
    pub fn putting_back(&self, committed: &Object, replaced: Seen, by: &Arrival) -> Vec<Op> {
        let branch = committed.branches.iter().find(|it| it.head.id == replaced.version);
        let deletion = branch.filter(|it| !it.head.body.is_directory()).and_then(|it| it.deletion());
        let Some(deletion) = deletion.filter(|it| it.by.site == by.by.site && it.lamport <= by.lamport)
        else {
            return Vec::new();
        };
        let put_back = Op { seen: replaced, action: Action::PutBack { deleted_at: deletion.lamport } };
        [put_back].into_iter().chain(self.closing_of_reinstated(replaced)).collect()
    }

    /// What cuts the backups of a file down to its own readers, if a site that had not seen the rename has changed its rights or moved it.
    pub fn closing_of_backups(&self, PerhapsClosed { file: id, known }: PerhapsClosed) -> Vec<Op> {
        let (record, mut ops) = (self.decoded(id), Vec::new());
        let Some(object) = &record.object else { return ops };
        let backups = object.branches.iter().filter_map(|branch| branch.backup.as_deref());
        for backup in backups.filter(|backup| !known.contains(&backup.file)) {
            let Some(original) = self.find(object, Seen { object: id, version: backup.of }) else { continue };
            let rights = Some(object.attrs_of(&original)).filter(|it| it.access_hash() != backup.access);
            // The renamer has taken it out from behind the barriers of its former directory on purpose.
            let moved_to =
                Some(object.branches[original.branch].place.parent).filter(|it| *it != backup.parent);
            let behind = moved_to.map(|it| &self.barriers_needed(it) - &self.barriers(backup.parent));
            let behind = behind.unwrap_or_default();
            // Only a file that says so itself is this one's backup.
            let file = self
                .object(backup.file)
                .filter(|_| self.renamed_from(backup.file).is_some_and(|it| it.object == id));
            for Branch { head, attrs, place, .. } in file.into_iter().flat_map(|file| file.branches) {
                let mut closed = rights.as_ref().map_or(attrs.clone(), |rights| attrs.no_wider_than(rights));
                if !behind.is_subset(&self.barriers(place.parent)) {
                    closed.mode &= !0o077;
                }
                let mut changes = attrs.changes_to(&closed);
                changes
                    .retain(|change| !matches!(change, AttrChange::Xattr { name, .. } if holds_values(name)));
                let seen = Seen { object: backup.file, version: head.id };
                ops.extend((!changes.is_empty()).then_some(Op { seen, action: Action::SetAttrs(changes) }));
            }
        }
        ops
    }
}

impl Tree<'_> {
    /// An [`Action::Replace`] has been committed whose move was skipped. Only the primary acts on that.
    pub fn note_skipped_replacement(&mut self, replaced: Seen, by: Arrival) {
        if self.view().is_primary() {
            self.touched.replaced_in_vain.push((replaced, by));
        }
    }

    /// Those of this command.
    pub fn take_skipped_replacements(&mut self) -> Vec<(Seen, Arrival)> {
        std::mem::take(&mut self.touched.replaced_in_vain)
    }
}
