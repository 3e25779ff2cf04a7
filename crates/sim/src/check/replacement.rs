//! A save by replacement makes a new version of the same file.

use hawser_model::ObjectId;
use hawser_tree::{At, Call, Ino, Item, RenameMode, View};

use super::called::Called;
use super::{Checked, Promise::SameFile, ensure};
use crate::history::User;
use crate::shown::{Node, Tree};

/// The name that the last call at a site took from a file which other sites know by that name.
#[derive(Clone, Default)]
pub struct Vacated(Option<(User, At, Ino, ObjectId)>);

impl Vacated {
    /// A draft has been sealed, so no name is sure to be still waiting.
    pub fn expire(&mut self) {
        self.0 = None;
    }

    /// No other site's file comes between the steps. A conflict name is derived, so it can come anywhere.
    pub fn check_still_vacant(&self, before: &Tree, tree: &Tree) -> Checked {
        // A file that has not moved can be there, if its directory has merged with the name's.
        let has_come =
            |node: &&Node| before.node(node.item.ino).is_none_or(|was| was.item.place != node.item.place);
        let holder = self.0.as_ref().and_then(|(_, at, ..)| tree.holder(at)).filter(has_come);
        let intruder = holder.filter(|node| !node.item.body.is_directory() && !node.item.is_copy);
        intruder.map_or(Ok(()), |node| {
            Err(SameFile.broken(format!("{} was refilled by another site", node.path)))
        })
    }

    /// Checks a call that succeeded, and left the site as `view` shows it.
    pub fn check(&mut self, user: User, called: &Called, view: &View) -> Checked {
        let (left, filled) = match called.call {
            Call::Create { at, basis: None, .. } => (None, Some(at)),
            Call::Rename { from, to, mode: RenameMode::Replace, basis } => {
                (Some(from), basis.is_none().then_some(to))
            }
            Call::Unlink(at) => (Some(at), None),
            _ => (None, None),
        };
        let file = |at: &At| {
            called.before.holder(at).map(|node| &node.item).filter(|item| !item.body.is_directory())
        };
        let vacated = self.0.take().filter(|(by, at, ..)| *by == user && Some(at) == filled);
        let original = filled.and_then(file).map(|item| (item.ino, item.seen.object));
        let original = original.or(vacated.map(|(_, _, ino, object)| (ino, object)));
        let saved = called.result.ok().flatten().and_then(|ino| called.after.node(ino));
        if let (Some((ino, object)), Some(saved)) =
            (original, saved.filter(|node| !node.item.body.is_directory()))
        {
            let members = view.members_of(saved.item.ino).unwrap_or_default();
            let same = ino == saved.item.ino || members.iter().any(|(seen, _)| seen.object == object);
            ensure!(same || called.unmasked, SameFile, "{:?} makes {} a new file", called.call, saved.path);
        }
        let logged_there = |(at, item): &(&At, &Item)| {
            view.object(item.seen.object)
                .is_some_and(|object| object.branches.iter().any(|line| line.place.name == at.name))
        };
        let left = left.filter(|at| called.after.holder(at).is_none());
        let known = left.and_then(|at| Some((at, file(at)?))).filter(logged_there);
        // A draft whose calls cancel out can be sealed without an entry.
        let waits = |object| view.drafts().iter().any(|draft| draft.timed && draft.objects.contains(&object));
        let known = known.filter(|(_, item)| waits(item.seen.object));
        self.0 = known.map(|(at, item)| (user, at.clone(), item.ino, item.seen.object));
        Ok(())
    }
}
