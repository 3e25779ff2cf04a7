//! Tells a directory that the source has cleared out from one that it works in.
//!
//! Invariant: only the names that the last pass knew count, and a doubt says "cleared", which keeps files.
//! Clearing is seldom complete: `rm -r *` passes over hidden names, and people leave a note. So a directory is cleared once
//! half of its visible names have gone, or stand for directories that are cleared themselves.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use super::memory::Thing;
use super::walk::os_name;

/// What the source has left of each directory that has been listed, parents first.
#[derive(Default)]
pub(super) struct Remains(Vec<Listed>);

struct Listed {
    id: u64,
    visible: usize,
    gone: usize,
    /// The visible directories that it still has.
    directories: Vec<u64>,
}

impl Remains {
    /// The directory `id` has had the things `known`, and `has` tells which names it has now.
    pub fn note(&mut self, id: u64, known: &[Thing], has: impl Fn(&OsStr) -> bool) {
        let named = known.iter().filter_map(|thing| Some((thing, os_name(thing)?)));
        let has_any = named.clone().any(|(_, name)| has(name));
        let (left, gone): (Vec<_>, Vec<_>) =
            named.filter(|(_, name)| !(has_any && is_hidden(name))).partition(|(_, name)| has(name));
        let directories = left.iter().filter(|(it, _)| it.body.is_directory()).map(|(it, _)| it.id).collect();
        self.0.push(Listed { id, visible: left.len() + gone.len(), gone: gone.len(), directories });
    }

    pub fn cleared(self) -> HashSet<u64> {
        let mut cleared = HashSet::new();
        for Listed { id, visible, gone, directories } in self.0.into_iter().rev() {
            let gone = gone + directories.iter().filter(|it| cleared.contains(*it)).count();
            cleared.extend((gone > 0 && 2 * gone >= visible).then_some(id));
        }
        cleared
    }
}

pub(super) fn is_hidden(name: &OsStr) -> bool {
    name.as_bytes().starts_with(b".")
}
