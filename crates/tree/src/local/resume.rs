//! A rewrite that goes on after its node was taken for dead, below [`hawser_model::Level::UNFINISHED_FILES`].
//! Nodes of the last release may lead the site or write the file, and they know of no [suspension](super::silence).
//!
//! The site [gives the name back](super::hold) to the last whole version. But the node may only have been paused, and its
//! program then finishes the save. That replaces the version which it had set out to replace, and keeps any other as a copy.
//! What was done to that version's attributes meanwhile was meant for the file under the name, and so stays.

use hawser_model::{Attrs, Body, Lamport, NodeId, ObjectId, Place};
use serde::{Deserialize, Serialize};

use super::edit::{Edit, Inode, SlotRef};
use super::save::UNLINKED_SLOTS;
use super::silence::{powers, with_changes_since};
use super::unfinished::mark;
use crate::shown::face::{DRAFT, Face};
use crate::storage::{Key, Table, load};
use crate::view::Thing;
use crate::{Ino, Overwrites, Save, View};

#[derive(Serialize, Deserialize)]
struct Interrupted {
    /// The file that was being written.
    ino: Ino,
    /// What got its name back, if the program had meant to replace that.
    replaced: Option<(ObjectId, Body, Attrs)>,
    /// The node whose program was writing it.
    #[serde(with = "hawser_model::Added::<5232>")]
    node: Option<NodeId>,
}

impl Interrupted {
    /// If `holder` is still what got its name back, the attributes that it had then. With another owner or other
    /// privileges it counts as another file, since the writer's bytes must not gain those.
    fn restored_as(&self, holder: &Thing) -> Option<&Attrs> {
        let (object, body, attrs) = self.replaced.as_ref()?;
        let is_it = |face: &Face| {
            (&face.seen.object, &face.body) == (object, body) && powers(&face.attrs) == powers(attrs)
        };
        holder.faces.iter().any(is_it).then_some(attrs)
    }
}

impl View<'_> {
    fn interrupted(&self, ino: Ino) -> Option<Interrupted> {
        load::<Interrupted>(self.rows, Table::Unlinked, key_of(ino)).filter(|it| it.ino == ino)
    }

    /// The node that was given up while it was rewriting the file `ino`, unless it has gone on with that since.
    pub fn interrupted_on(&self, ino: Ino) -> Option<NodeId> {
        self.interrupted(ino)?.node
    }

    /// Whether the version that the interrupted rewrite `ino` was to replace still has the name, and nobody has locked it.
    /// The rewrite was `last` shown in that place.
    pub fn awaits_rewrite(&self, ino: Ino, last: &Place) -> bool {
        let holder = self.in_place_of(ino, self.thing(ino).ok().as_ref(), Some(last));
        (self.interrupted(ino).zip(holder))
            .is_some_and(|(it, holder)| it.restored_as(&holder).is_some() && !self.is_locked(holder.ino()))
    }

    /// The other file that has the name of the rewrite `ino`, which is shown as `unfinished` or was `last` in that place.
    fn in_place_of(&self, ino: Ino, unfinished: Option<&Thing>, last: Option<&Place>) -> Option<Thing> {
        let (parent, name) = match unfinished {
            Some(copy) => (copy.leader().place.parent, copy.original_name()?),
            None => (last?.parent, &last?.name),
        };
        self.thing_named(&self.directory_of(parent)?, name).filter(|it| !it.is_directory() && it.ino() != ino)
    }

    /// Whether `save` only adds to a half that another node has left. That must not take the name by it.
    pub(super) fn builds_on_anothers_half(&self, save: &Save) -> bool {
        let has_bytes = || self.stat(save.ino).is_ok_and(|half| half.body.bytes_apart().is_some());
        save.overwrites != Overwrites::All
            && (save.manner != crate::Manner::Rewrite || has_bytes())
            && self.interrupted_on(save.ino).zip(save.node()).is_some_and(|(writer, saver)| writer != saver)
    }
}

impl Edit<'_, '_> {
    /// Leaves a version with nothing to fall back to under its name, where its program may look for it.
    pub fn leave_in_place(&mut self, slot: SlotRef, node: NodeId) {
        mark(&mut self.face(slot).attrs, node);
    }

    /// A stale editor's rewrite has no whole version of its own, and took the name from one that it had not seen.
    pub fn give_name_back(&mut self, slot: SlotRef) {
        if self.face(slot).claim != DRAFT {
            return;
        }
        match self.face(slot).body.bytes_apart() {
            Some(_) => self.face(slot).claim = Lamport(0),
            None => self.slot(slot).now = None,
        }
    }

    /// Notes that the file `ino` has lost its name with its node. `whole` is the version that it was to replace.
    pub fn note_interrupted(&mut self, ino: Ino, node: NodeId, whole: Option<&Face>) {
        let replaced = whole.map(|face| (face.seen.object, face.body.clone(), face.attrs.clone()));
        self.tree.txn.put(Table::Unlinked, key_of(ino), &Interrupted { ino, replaced, node: Some(node) });
    }

    /// Gives `inode` its name again, if `save` goes on with such a rewrite, and says whether it has.
    /// What was durable of the rewrite is shown as the conflict copy `unfinished`.
    pub fn resume(&mut self, save: &Save, unfinished: Option<&Thing>, inode: &Inode) -> bool {
        let view = self.tree.view();
        let interrupted =
            view.interrupted(save.ino).filter(|_| save.reclaim && !view.builds_on_anothers_half(save));
        let Some(interrupted) = interrupted else { return false };
        let last = save.last_shown.as_ref().map(|last| &last.place);
        let Some(holder) = view.in_place_of(save.ino, unfinished, last) else {
            self.tree.txn.delete(Table::Unlinked, key_of(save.ino));
            return false;
        };
        let restored = interrupted.restored_as(&holder);
        let is_unchanged = restored.is_some();
        // A conflict copy takes its name back from any other version as it always does, once a program saves it.
        if !is_unchanged && unfinished.is_some() && save.writing.is_unasked {
            return false;
        }
        self.tree.txn.delete(Table::Unlinked, key_of(save.ino));
        if !is_unchanged && (unfinished.is_some() || !self.may_displace(&holder, save)) {
            return false;
        }

        let (dir, mut inode) = (self.directory_of(&holder), inode.clone());
        let slots = self.slots_to_save(&dir, &holder);
        if let Some(copy) = unfinished {
            let copy = self.slots_to_return(&dir, copy);
            self.take(&copy);
        }
        self.reclaim_number(holder.leader().seen, save.ino);
        if let Some(restored) = restored {
            let Face { body, mtime, attrs, .. } = holder.leader().clone();
            inode.attrs = with_changes_since(restored, &attrs, &inode.attrs);
            if let Some(hold) = &mut inode.hold {
                (hold.public, hold.public_attrs) = (Some((body, mtime)), Some(attrs));
            }
            self.put(&dir, &slots, &inode);
        } else {
            self.keep_both(&dir, &slots, inode, None);
        }
        true
    }
}

/// The row is soon of no use, so a bounded number will do.
fn key_of(ino: Ino) -> Key {
    Key::new().number(2 * UNLINKED_SLOTS + ino.0 % UNLINKED_SLOTS)
}
