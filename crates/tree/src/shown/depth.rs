//! The limit on how deep a call may nest directories.
//!
//! Moving a directory walks its ancestors, in the one thread that applies a site's commands, so depth costs
//! every user time. The limit refuses local calls only: concurrent moves at two sites can add up to more.

use std::collections::BTreeMap;

use hawser_model::ObjectId;

use crate::shown::face::Face;
use crate::storage::{Key, Table, load};
use crate::view::{Directory, Thing};
use crate::{Ascent, CallError, Tree, View};

/// The most levels of directories below the root.
pub const MAX_DEPTH: usize = 512;

/// One directory's row: how many of the shown directories in it have each height. A directory with no other
/// in it has a height of 1. All that are too high count as equally so, which bounds the work of a change.
type Heights = BTreeMap<usize, u64>;

impl View<'_> {
    /// A directory and those that it is in, up to the root, which is left out. It stops a step beyond the limit.
    fn ancestry(&self, dir: &Directory) -> Vec<ObjectId> {
        let (mut ancestry, mut next, mut ascent) = (Vec::new(), dir.members[0], Ascent::default());
        while next != ObjectId::ROOT && ancestry.len() <= MAX_DEPTH {
            ancestry.push(ascent.pass(next));
            next = self.object(next).expect("a shown directory is in the log").trunk().place.parent;
        }
        ancestry
    }

    /// Whether a directory may be made in `dir`.
    pub(crate) fn check_depth(&self, dir: &Directory) -> Result<(), CallError> {
        if self.ancestry(dir).len() < MAX_DEPTH { Ok(()) } else { Err(CallError::TooDeep) }
    }

    /// Whether a thing may move from one directory to another. A tree that is too deep may go anywhere but deeper.
    pub(crate) fn check_move(
        &self,
        thing: &Thing,
        from: &Directory,
        to: &Directory,
    ) -> Result<(), CallError> {
        if !thing.is_directory() {
            return Ok(());
        }
        let (members, above) = (thing.as_directory().members, self.ancestry(to));
        let height = self.height_of(&members);
        if members.iter().any(|member| above.contains(member)) {
            Err(CallError::Invalid)
        } else if above.len() > MAX_DEPTH
            || above.len() + height > MAX_DEPTH && above.len() > self.ancestry(from).len()
        {
            Err(CallError::TooDeep)
        } else {
            Ok(())
        }
    }

    /// How many levels of directories these merged ones make, with those in them.
    pub fn height_of(&self, members: &[ObjectId]) -> usize {
        members.iter().map(|member| height(&self.heights(*member))).max().unwrap_or(1)
    }

    fn heights(&self, dir: ObjectId) -> Heights {
        load(self.rows, Table::Heights, Key::of(dir)).unwrap_or_default()
    }
}

impl Tree<'_> {
    /// Has a directory's height count in the parent that `faces` show it in, or cease to.
    pub(crate) fn count_height(&mut self, id: ObjectId, faces: &[Face], counts: bool) {
        let Some(mut dir) = parent_of(faces) else { return };
        let own = Some(height(&self.view().heights(id)));
        let (mut old, mut new) = if counts { (None, own) } else { (own, None) };
        // Each step is about heights that are greater by one, so they are equal within `MAX_DEPTH` steps.
        while old != new && dir != ObjectId::ROOT {
            let mut row = self.view().heights(dir);
            let was = height(&row);
            old.into_iter().for_each(|old| *row.get_mut(&old).expect("it was counted") -= 1);
            new.into_iter().for_each(|new| *row.entry(new).or_default() += 1);
            row.retain(|_, count| *count > 0);
            (old, new) = (Some(was), Some(height(&row)));
            match row.is_empty() {
                true => self.txn.delete(Table::Heights, Key::of(dir)),
                false => self.txn.put(Table::Heights, Key::of(dir), &row),
            }
            // Half-way through a replay directories can form a cycle, which `id` is leaving.
            let faces = if old == new || !counts && dir == id {
                Vec::new()
            } else {
                self.view().record(dir).faces(dir)
            };
            let Some(above) = parent_of(&faces) else { return };
            dir = above;
        }
    }
}

/// The directory that a directory is shown in.
pub(crate) fn parent_of(faces: &[Face]) -> Option<ObjectId> {
    faces.first().filter(|face| face.is_directory()).map(|face| face.place.parent)
}

fn height(row: &Heights) -> usize {
    row.keys().next_back().map_or(1, |highest| (highest + 1).min(MAX_DEPTH + 1))
}
