//! A name does not vanish only because bytes are late.

use hawser_model::ObjectId;
use hawser_tree::View;

use super::{Checked, Promise::LateBytes, ensure};
use crate::shown::{Node, Tree};

/// Checks a command that was not a call: a file that has left its name, when a version of the same
/// file is on its way to that name, has left too early. A conflict name is not its file's own, and may go.
/// The command counts as two for objects that it has shown `in_turns`.
pub fn names_stay(before: &Tree, after: &Tree, view: &View, in_turns: &[ObjectId]) -> Checked {
    for node in before.nodes().filter(|node| !node.item.is_copy && !in_turns.contains(&node.item.seen.object))
    {
        let Some(at) = node.at.as_ref().filter(|at| after.holder(at).is_none()) else { continue };
        // A number can pass to another member of a merged directory, while the file stays in its own.
        let is_its_own = |dir: &&Node| dir.members.iter().any(|seen| seen.object == node.item.place.parent);
        if after.node(at.dir).filter(is_its_own).is_none() {
            continue;
        }
        let mut places = view.wants_of(node.item.seen.object).into_iter().map(|want| want.place);
        let awaited = places.any(|place| place.parent == node.item.place.parent && place.name == at.name);
        // Somebody who deletes a file need not wait for an edit that revives it.
        let forked = view.object(node.item.seen.object).is_some_and(|object| object.has_forked());
        ensure!(
            !(awaited && forked),
            LateBytes,
            "{} is missing from {after} until its bytes land",
            node.path
        );
    }
    Ok(())
}
