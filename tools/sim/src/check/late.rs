//! A name does not vanish only because bytes are late, whoever has changed what.

use std::collections::BTreeMap;

use hawser_model::{Action, Entry, EntryId, Place, Seen};
use hawser_rules::Position;
use hawser_tree::{LogNote, View, Want};

use super::logs::version_made;
use super::{Checked, Promise::LateBytes, ensure};
use crate::shown::{Node, Tree};

/// For each entry, the files that its author had at the names from which it took something.
#[derive(Default)]
pub struct Successors(BTreeMap<EntryId, Vec<(Place, Seen)>>);

impl Successors {
    /// Notes an entry that a site has just made, by a command that has turned `before` into `after`.
    pub fn record(&mut self, entry: &Entry, before: &Tree, after: &Tree) {
        let is_left = |place: &Place| {
            let mut actions = entry.ops.iter().map(|op| &op.action);
            actions
                .any(|it| matches!(it, Action::Move { from, .. } | Action::Delete { from } if from == place))
        };
        let was_had = |seen: Seen| {
            before.nodes().any(|node| node.item.seen == seen)
                || entry.ops.iter().filter_map(version_made).any(|(made, _)| made == seen)
        };
        let files = after.nodes().map(|node| &node.item).filter(|it| !it.body.is_directory());
        let successors = files.filter(|it| is_left(&it.place) && was_had(it.seen));
        self.0.insert(entry.id, successors.map(|it| (it.place.clone(), it.seen)).collect());
    }

    /// Checks a command that has `admitted` some entries. A name that one of them has left empty here, and
    /// not at its own site, has gone too early if the file that it had there is on its way to it.
    pub fn names_stay(&self, admitted: &[Entry], before: &Tree, after: &Tree, view: &View) -> Checked {
        for entry in admitted {
            for (place, seen) in self.0.get(&entry.id).into_iter().flatten() {
                let is_at = |tree: &Tree| tree.nodes().any(|node| node.item.place == *place);
                let is_awaited = view.wants_of(seen.object).iter().any(|want| {
                    want.place == *place
                        && (want.seen == *seen || view.is_made_from(want.seen.version, *seen))
                });
                // Its author may have had it only as a draft, and anybody may have deleted it since.
                let is_due = view.object(seen.object).is_some_and(|object| {
                    let found = view.find(&object, *seen).filter(|it| it.version.lamport <= entry.lamport);
                    found.is_some_and(|it| !object.is_dismissed(it.position()))
                });
                ensure!(
                    !(is_at(before) && !is_at(after) && is_awaited && is_due && !view.has_shown(*seen)),
                    LateBytes,
                    "{} is missing from {after} until its bytes land",
                    place.name
                );
            }
        }
        Ok(())
    }
}

/// Checks a slice of an adoption, which has no entries to say who had what. A file that has forked has left its name
/// too early if another side is on its way to that name. A conflict name is not its file's own, and may go.
pub fn names_outlast_adoption(before: &Tree, after: &Tree, view: &View) -> Checked {
    for node in before.nodes().filter(|node| !node.item.is_copy) {
        let Some(at) = node.at.as_ref().filter(|at| after.holder(at).is_none()) else { continue };
        // A number can pass to another member of a merged directory, while the file stays in its own.
        let is_its_own = |dir: &&Node| dir.members.iter().any(|seen| seen.object == node.item.place.parent);
        let (id, place) = (node.item.seen.object, Place { name: at.name.clone(), ..node.item.place });
        // A log must leave with its database.
        let is_kept_away = |Node { item, .. }: &Node| {
            item.seen == node.item.seen && item.is_copy && LogNote::on(&item.body, &item.attrs).is_some()
        };
        let is_early = after.node(at.dir).filter(is_its_own).is_some()
            && !after.node(node.item.ino).is_some_and(is_kept_away)
            && view
                .wants_of(id)
                .iter()
                .any(|want| want.place == place && !is_third_sites_doing(view, node, want))
            && view.object(id).is_some_and(|object| object.has_forked());
        ensure!(!is_early, LateBytes, "{} is missing from {after} until its bytes land", node.path);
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
