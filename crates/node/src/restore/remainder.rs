//! Whether the restore of a directory has anything left to do. It changes nothing, and chooses as the restore does.

use hawser_model::ObjectId;
use hawser_tree::{Item, Remains, View};

use super::choice::{Contents, Line, can_stand_for, contents, directories, is_directory, names_for};
use crate::access::Caller;
use crate::history::Spot;

/// Whether all that was deleted with the directories at `spot` is in `parent` again.
///
/// `allowance` is how many deleted things may still be read. Once that is spent the answer is no.
pub(crate) fn is_all_back(
    caller: &Caller,
    view: &View,
    parent: &Item,
    spot: &Spot,
    allowance: &mut usize,
) -> bool {
    if !afford(view, &spot.dirs, allowance) {
        return false;
    }
    let Some(line) = Line::before_last_removal(view, spot) else { return false };
    let removed = directories(&spot.deleted).into_iter().enumerate();
    let removed = removed.filter(|(rank, old)| *rank == 0 || line.admits(old));
    let mut pending = Vec::from_iter(removed.map(|(_, old)| (parent.clone(), old.clone())));
    while let Some((parent, old)) = pending.pop() {
        let Some(dir) = stand_in(caller, view, &parent, &old) else { return false };
        let Contents { files, deleted_dirs, left_out, .. } =
            contents(caller, view, &dir, &[old.seen.object], &line);
        let is_missing =
            |it: &Remains| it.branch.place.parent == old.seen.object && !has_left_again(view, &dir, it);
        if !left_out.is_empty() || files.iter().any(|(_, file)| is_missing(file)) {
            return false;
        }
        pending.extend(deleted_dirs.into_iter().filter(is_missing).map(|it| (dir.clone(), it)));
    }
    true
}

/// Whether something of that name has since been in `dir`, and gone. That is for the history of `dir` to tell.
fn has_left_again(view: &View, dir: &Item, gone: &Remains) -> bool {
    let members = view.members_of(dir.ino).into_iter().flatten().map(|(seen, _)| seen.object);
    members.filter(|member| *member != gone.branch.place.parent).any(|member| {
        view.restorable(member, Some(gone.name())).next().is_some()
            || !view.vacated_by(member, gone.name()).is_empty()
    })
}

/// Takes what has been deleted beneath `dirs` from `allowance`, and says whether that was enough.
fn afford(view: &View, dirs: &[ObjectId], allowance: &mut usize) -> bool {
    let mut dirs = dirs.to_vec();
    while let Some(dir) = dirs.pop() {
        for remains in view.restorable(dir, None) {
            let Some(left) = allowance.checked_sub(1) else { return false };
            *allowance = left;
            dirs.extend(is_directory(&remains).then_some(remains.seen.object));
        }
    }
    true
}

/// The directory that a restore of `old` would fill, unless it would have to make one.
fn stand_in(caller: &Caller, view: &View, parent: &Item, old: &Remains) -> Option<Item> {
    let mut shown = names_for(view, parent, old).map_while(|name| view.lookup(parent.ino, &name).ok());
    shown.find(|item| can_stand_for(caller, parent, item, old))
}
