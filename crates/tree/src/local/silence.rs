//! A node that is silent may only be paused, so its holds are suspended, and not ended.
//!
//! **Silence logs nothing, and the node's return leaves no trace of it.** Meanwhile each name shows its last finished version, under
//! an inode number of its own: the *stand-in*. The unfinished one is [set aside](super::unfinished), and stays held. Before anything else that
//! the node does, it takes the stand-in's place again, wherever that has been moved, and with what has been done to its attributes.
//! If somebody has saved, removed or locked the stand-in, it stays a copy until its program saves it.
//!
//! A version that has just been closed may be a save, and so keeps the name at this site. It may be a half too, and so stays held.

use std::collections::BTreeSet;

use hawser_model::{Attrs, NodeId, Place, Seen};
use serde::{Deserialize, Serialize};

use super::Journal;
use super::edit::{Edit, Inode, SlotRef};
use super::sketch::Hold;
use super::unfinished::{SetAside, unfinished_by};
use crate::shown::face::Face;
use crate::storage::{Key, Table, decode_row};
use crate::view::Thing;
use crate::{Ino, Tree, UNFINISHED_XATTR, View};

/// This begins the rows of `Table::Meta` that list suspended holds, by node and inode.
const SUSPENDED: &[u8] = b"suspended";

#[derive(Serialize, Deserialize)]
pub(super) struct Suspended {
    node: NodeId,
    hold: Hold,
    /// The unfinished file, as it was under its name.
    file: Face,
    /// The version that its copy was made as. An empty file has none.
    copy: Option<Seen>,
    /// A rename of it would have been a save by replacement.
    is_new: bool,
    stand_in: Option<Face>,
    /// See [`SetAside::closes`].
    closes: Vec<Face>,
}

impl Suspended {
    fn key(&self) -> Key {
        Key::new().bytes(SUSPENDED).number(self.node.0).number(self.file.ino.0)
    }

    /// Otherwise there is nothing to undo.
    fn is_set_aside(&self) -> bool {
        !self.hold.awaits_release()
    }
}

impl View<'_> {
    fn suspended(&self) -> impl Iterator<Item = Suspended> {
        self.rows.scan(Table::Meta, SUSPENDED, SUSPENDED).map(|(_, row)| decode_row(Table::Meta, &row))
    }

    /// The nodes that fell silent with unfinished files, and have been neither heard nor restarted since.
    pub fn silent_writers(&self) -> BTreeSet<NodeId> {
        self.suspended().map(|it| it.node).collect()
    }

    /// Whether a silent node's program may be about to go on with the file `ino`.
    pub(super) fn is_suspended(&self, ino: Ino) -> bool {
        self.suspended().any(|it| it.file.ino == ino && it.is_set_aside())
    }

    /// Whether the `copy` that was made for a silent node is as it was, and other sites have not been sent it.
    fn is_unused(&self, copy: &Face, node: NodeId) -> bool {
        self.thing(copy.ino).is_ok_and(|now| now.faces.len() == 1 && now.leader().looks_like(copy))
            && self.hold_on(copy.ino).is_some_and(|hold| hold.holders == [(node, copy.ino)])
    }

    /// The file that was shown as `stand_in`, unless it has been saved or locked since. With another owner or other
    /// privileges it counts as another file, since the writer's bytes must not gain those.
    fn still_standing_in(&self, stand_in: &Face) -> Option<Thing> {
        self.thing(stand_in.ino).ok().filter(|file| {
            (&file.leader().body, powers(&file.leader().attrs)) == (&stand_in.body, powers(&stand_in.attrs))
                && !self.is_locked(file.ino())
                && !self.is_being_written(file.ino())
        })
    }
}

impl Tree<'_> {
    /// Resumes the holds of a node that was [silent](Self::node_silent).
    pub fn node_back(&mut self, node: NodeId, journal: &mut dyn Journal) {
        for mut suspended in self.forget_suspended(Some(node)).into_iter().filter(Suspended::is_set_aside) {
            let mut edit = Edit::new(self, suspended.file.author.uid);
            let (unused, used): (Vec<_>, Vec<_>) =
                suspended.closes.drain(..).partition(|copy| edit.tree.view().is_unused(copy, node));
            used.iter().for_each(|copy| suspended.hold.forget_close(&copy.body));
            let is_resumed = edit.resume_hold(suspended);
            if is_resumed {
                unused.iter().for_each(|copy| edit.remove_copy(copy.ino));
            }
            for copy in used.iter().chain(unused.iter().filter(|_| !is_resumed)) {
                edit.release(copy.ino, node, false);
            }
            edit.finish(journal);
        }
    }

    /// `node` will not return, so what was set aside stays so. A file that it had just emptied and closed gets its copy only now.
    pub(super) fn end_suspensions(&mut self, node: NodeId, journal: &mut dyn Journal) {
        for Suspended { hold, file, copy, stand_in, .. } in self.forget_suspended(Some(node)) {
            if copy.is_none() && stand_in.is_some() && hold.was_just_closed() {
                let mut edit = Edit::new(self, file.author.uid);
                edit.keep_copy(&file.place, file.body, &file.attrs, node);
                edit.finish(journal);
            }
        }
    }

    /// Those of one node, or of all.
    pub(super) fn forget_suspended(&mut self, node: Option<NodeId>) -> Vec<Suspended> {
        let all =
            Vec::from_iter(self.view().suspended().filter(|it| node.is_none_or(|node| node == it.node)));
        all.iter().for_each(|it| self.txn.delete(Table::Meta, it.key()));
        all
    }
}

impl Edit<'_, '_> {
    /// Leaves the file in `slot` as it is, if `node` has just closed it. Returns whether it has.
    pub fn suspend_close(&mut self, slot: SlotRef, node: NodeId) -> bool {
        let hold = self.slot(slot).hold.clone().filter(|it| it.is_by(node) && it.awaits_release());
        let Some((hold, file)) = hold.zip(self.slot(slot).now.clone()) else { return false };
        let (copy, is_new, stand_in, closes) = Default::default();
        let suspended = Suspended { node, hold, file, copy, is_new, stand_in, closes };
        self.tree.txn.put(Table::Meta, suspended.key(), &suspended);
        true
    }

    /// Notes how to undo what has just been set aside for `node`, and keeps the copies from other sites.
    pub fn suspend(
        &mut self,
        node: NodeId,
        mut hold: Hold,
        SetAside { file, copy, stand_in, closes }: SetAside,
    ) {
        let shared = hold.shared.take();
        for slot in copy.iter().chain(&closes).copied() {
            let mut silent = Hold::new(node, self.face(slot).ino, true);
            (silent.writing.is_unasked, silent.shared) =
                (true, shared.clone().filter(|_| Some(slot) == copy));
            self.slot(slot).hold = Some(silent);
        }
        let closes = closes.into_iter().map(|slot| self.face(slot).clone()).collect();
        let is_new = self.records.iter().flat_map(|(_, it)| &it.makers).any(|it| it.ino == file.ino);
        let copy = copy.map(|slot| self.face(slot).seen);
        let suspended = Suspended { node, hold, file, copy, is_new, stand_in, closes };
        self.tree.txn.put(Table::Meta, suspended.key(), &suspended);
    }

    fn remove_copy(&mut self, ino: Ino) {
        let Ok(copy) = self.tree.view().thing(ino) else { return };
        let slots = self.slots_to_return(&self.directory_of(&copy), &copy);
        self.take(&slots);
    }

    /// Returns whether the file is held as it was before.
    fn resume_hold(
        &mut self,
        Suspended { node, mut hold, file, copy: made_as, is_new, stand_in, .. }: Suspended,
    ) -> bool {
        let view = self.tree.view();
        let copy = view.thing(file.ino).ok();
        let place = match &copy {
            Some(copy) => copy
                .original_name()
                .filter(|_| unfinished_by(copy.leader()) == Some(node))
                .map(|name| Place { parent: copy.leader().place.parent, name: name.clone() }),
            // Whoever has removed the copy has not removed the file that the program is writing.
            None => {
                let was_copy = stand_in.is_none() && unfinished_by(&file).is_some();
                let name = file.pinned_from.clone().filter(|_| was_copy).unwrap_or(file.place.name.clone());
                Some(Place { name, ..file.place })
            }
        };
        // Somebody has renamed or rewritten the copy, or removed its directory.
        let Some((dir, place)) = place.and_then(|it| Some((view.directory_of(it.parent)?, it))) else {
            return false;
        };
        let replaced = stand_in.and_then(|was| Some((view.still_standing_in(&was)?, was.attrs)));
        let holder = view.thing_named(&dir, &place.name).filter(|_| replaced.is_none());
        let is_taken = holder.is_some();
        // Files that had merged are suspended one by one, and the first resumes them all.
        let is_resumed = holder.is_some_and(|it| view.hold_on(it.ino()).is_some_and(|it| it.is_by(node)));
        if is_resumed || is_taken && copy.is_some() {
            return false;
        }

        let Face { ino, body, mtime, attrs, .. } = file;
        let mut inode = Inode { ino, body, mtime, attrs, hold: None };
        if let Some(copy) = &copy {
            let slots = self.slots_to_return(&dir, copy);
            inode = Inode { ino, ..self.take(&slots) };
        } else if let Some(removed) = made_as {
            self.reclaim_number(removed, ino);
        }
        inode.attrs.xattrs.remove(UNFINISHED_XATTR);
        // Programs on other nodes have gone on with the copy, or have let go of it.
        let since = inode.hold.take().unwrap_or(Hold { holders: Vec::new(), ..Hold::new(node, ino, true) });
        hold.holders.retain(|(by, _)| *by == node);
        hold.holders.extend(since.holders.into_iter().filter(|(by, _)| *by != node));
        hold.rewriters.retain(|by| *by == node);
        hold.rewriters.extend(since.rewriters);
        (hold.shared, hold.public, hold.public_attrs) = (since.shared, None, None);

        if let Some((replaced, attrs_then)) = replaced {
            let (dir, Face { seen, body, mtime, attrs, .. }) =
                (self.directory_of(&replaced), replaced.leader().clone());
            let slots = self.slots_to_save(&dir, &replaced);
            self.reclaim_number(seen, ino);
            inode.attrs = with_changes_since(&attrs_then, &attrs, &inode.attrs);
            (hold.public, hold.public_attrs) = (Some((body, mtime)), Some(attrs));
            self.put(&dir, &slots, &Inode { hold: Some(hold), ..inode });
        } else {
            let slot = self.add(place, Inode { hold: Some(hold), ..inode }, None);
            if is_taken {
                self.mark_as_copy(slot, node, true);
            }
        }
        self.keep_new(ino, is_new);
        true
    }
}

/// The owner and the privileges that a file's bytes run with.
pub(super) fn powers(attrs: &Attrs) -> impl PartialEq {
    let set_gid = (attrs.mode & 0o2000 != 0).then_some(attrs.gid);
    (attrs.uid, attrs.mode & 0o4000, set_gid, attrs.xattrs.get(&b"security.capability"[..]).cloned())
}

/// The unfinished file's `own` attributes, with what has changed from `then` to `now`. If both have had their rights changed, the narrower hold.
pub(super) fn with_changes_since(then: &Attrs, now: &Attrs, own: &Attrs) -> Attrs {
    let mut attrs = own.clone();
    attrs.apply_all(&then.changes_to(now));
    // A new group repeats no bits of the old mode, so it cannot undo what the writer has closed.
    let now = &Attrs { gid: then.gid, ..now.clone() };
    if [own, now].iter().any(|it| it.same_access(then)) { attrs } else { attrs.no_wider_than(own) }
}
