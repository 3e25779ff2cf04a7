//! Nothing is swapped under a lock.

use std::collections::BTreeSet;

use hawser_model::{Name, ObjectId};
use hawser_tree::{At, Ino};

use super::{Checked, Promise::LocksHold, ensure};
use crate::shown::{Node, Tree};

/// Checks a command that was neither a call nor a node's death: a locked file keeps its name, inode and
/// bytes, and so does its `-wal`, which does not come or go either.
pub fn nothing_is_swapped(locked: &[Ino], before: &Tree, after: &Tree) -> Checked {
    let files = || locked.iter().filter_map(|ino| before.node(*ino));
    for file in files() {
        let (at, path) = (name_of(file), &file.path);
        // Directories that merge may each have a locked file of this name, and only one can keep it.
        let is_namesake = |other: &Node| {
            let has_met = after
                .node(other.item.ino)
                .is_some_and(|it| members(after, name_of(it)).contains(&file.item.place.parent));
            name_of(other).dir != at.dir
                && has_met
                && before.rules.same(&other.item.place.name, &file.item.place.name)
        };
        if files().any(is_namesake) {
            let dir =
                after.nodes().find(|dir| dir.members.iter().any(|it| it.object == file.item.place.parent));
            let holder = dir.and_then(|dir| after.holder(&At { dir: dir.item.ino, ..at.clone() }));
            // Equal files show as one.
            let stays = after.node(file.item.ino).or(holder).is_some_and(|is| is.item.body == file.item.body);
            let is_kept = file.item.is_copy || holder.is_some_and(|it| locked.contains(&it.item.ino));
            ensure!(
                stays && is_kept,
                LocksHold,
                "{path} has gone, or has yielded to no locked file, in {after}"
            );
            continue;
        }
        let now = after.node(file.item.ino).filter(|is| is.item.body == file.item.body);
        let now = name_of(now.ok_or_else(|| LocksHold.broken(format!("{path} has gone from {after}")))?);
        // A conflict name is not its file's own.
        if file.item.is_copy {
            continue;
        }
        ensure!(now.name == at.name, LocksHold, "{path} has lost its name in {after}");

        let Ok(name) = Name::new([at.name.as_bytes(), b"-wal"].concat()) else { continue };
        let [was, is] =
            [(before, at), (after, now)].map(|(tree, at)| tree.holder(&At { name: name.clone(), ..*at }));
        // A database whose log's name is a directory's has no log, and can make none.
        if was.or(is).is_some_and(|it| it.item.body.is_directory()) {
            continue;
        }
        // A log that was copied into another member of a merged directory goes when that parts.
        // A locked file that comes to a log's vacant name keeps it.
        let has_gone = was.is_some_and(|wal| !members(after, now).contains(&wal.item.place.parent));
        let is_locked = is.is_some_and(|wal| {
            was.is_none()
                && locked.contains(&wal.item.ino)
                && before.node(wal.item.ino).is_some_and(|it| name_of(it).dir != at.dir)
        });
        let state = |node: Option<&Node>| node.map(|node| (node.item.ino, node.item.body.clone()));
        ensure!(
            has_gone || is_locked || state(was) == state(is),
            LocksHold,
            "{name} beside {path} differs in {after}"
        );
    }
    Ok(())
}

fn name_of(file: &Node) -> &At {
    file.at.as_ref().expect("the root is not locked")
}

/// The directories that show as the one which a name is in.
fn members(tree: &Tree, at: &At) -> BTreeSet<ObjectId> {
    tree.node(at.dir).into_iter().flat_map(|dir| &dir.members).map(|it| it.object).collect()
}
