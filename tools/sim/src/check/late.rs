//! A name does not vanish only because bytes are late.

use hawser_model::ObjectId;
use hawser_rules::Position;
use hawser_tree::{View, Want};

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
        let mut wants = view.wants_of(node.item.seen.object).into_iter();
        let awaited = wants.any(|want| {
            (want.place.parent, &want.place.name) == (node.item.place.parent, &at.name)
                && !is_third_sites_doing(view, node, &want)
        });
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

/// Whether a file has been deleted or renamed by a site that neither saved nor kept `want`, whose bytes the primary lacks.
/// To wait for those would hide one site's work for as long as another is away.
fn is_third_sites_doing(view: &View, file: &Node, want: &Want) -> bool {
    let Some((own, fork)) = view.branch_of(file.item.seen).zip(view.branch_of(want.seen)) else {
        return false;
    };
    let Some(object) = view.object(file.item.seen.object) else { return false };
    let Some(shown) = view.find(&object, file.item.seen) else { return false };
    let deletes = object.branches.iter().enumerate().filter_map(|(branch, it)| {
        let delete = it.dismissed?;
        let covers_it = object.descends(Position { branch, depth: delete.depth }, shown.position());
        covers_it.then_some((delete.by.site, delete.lamport))
    });
    let is_renamed = own.place != file.item.place && own.pinned_from.is_none();
    let mut deeds = deletes.chain(is_renamed.then_some((own.arrival.by.site, own.arrival.lamport)));
    !want.stored
        && deeds.any(|(site, at)| {
            site != want.author && fork.keepers.iter().all(|it| it.site != site || it.at < at)
        })
}
