//! A cache that believes the events is never stale, and an inode number means what it promises.

use hawser_tree::{Event, Ino};

use super::{Checked, Promise::Events, ensure};
use crate::shown::{Node, Tree};

/// Checks that `events` announce every difference between `before` and `after`.
pub fn announced(before: &Tree, after: &Tree, events: &[Event]) -> Checked {
    if events.contains(&Event::Reshuffled) {
        return Ok(());
    }
    let name_announced = |node: &Node| {
        let Some(at) = &node.at else { return true };
        // Nobody can have cached a name in a directory that is new, or look one up in one that is gone.
        let passing = before.node(at.dir).is_none() || after.node(at.dir).is_none();
        passing
            || events.iter().any(|event| match event {
                Event::Name(name) => name.dir == at.dir && before.rules.same(&name.name, &at.name),
                Event::Listing(dir) => *dir == at.dir,
                _ => false,
            })
    };
    for (tree, other) in [(before, after), (after, before)] {
        for node in tree.nodes() {
            let same_name = other.node(node.item.ino).is_some_and(|other| other.at == node.at);
            ensure!(
                same_name || name_announced(node),
                Events,
                "no event for the name {} in {events:?}",
                node.path
            );
        }
    }
    for old in before.nodes() {
        let Some(new) = after.node(old.item.ino) else { continue };
        let (was, is) = (&old.item, &new.item);
        let same = was.body == is.body
            && was.attrs == is.attrs
            && (was.body.is_directory() || was.mtime == is.mtime);
        ensure!(
            same || events.contains(&Event::Inode(was.ino)),
            Events,
            "no event for {} in {events:?}, which was {was:?} and is {is:?}",
            old.path
        );
    }
    Ok(())
}

/// Checks that the bytes under an inode number changed only if this site `saved` to it.
pub fn bytes_stay(before: &Tree, after: &Tree, saved: Option<Ino>) -> Checked {
    for old in before.nodes().filter(|old| Some(old.item.ino) != saved) {
        let same = after.node(old.item.ino).is_none_or(|new| new.item.body == old.item.body);
        ensure!(same, Events, "{} has other bytes under the same inode number in {after}", old.path);
    }
    Ok(())
}
