//! Renames that change only how a name is spelt, in a fleet that ignores case.
//!
//! Linux looks both names up, and if they are one inode it reports success without asking us. So the
//! lookup of the new spelling must find nothing. A request does not say what a lookup is for, but
//! `/proc` says which system call its thread is in, and with what arguments.
//!
//! A directory on the way may be spelt like the new name. The kernel asks for a directory's attributes before each step of a
//! path, but looks up the last parts of a rename's two paths one straight after the other.

use hawser_model::{Name, NameRules};
use hawser_site::View;
use hawser_tree::{At, Item};

use crate::attributes::STICKY;
use crate::callers::inquiry::Inquiry;
use crate::callers::paths::{last_part, paths_of_rename};
use crate::recent::Recent;
use crate::{Caller, FileSystem};

const REMEMBERED_THREADS: usize = 4096;

/// The name that each thread has found with its latest request.
pub(crate) struct LastLookups(Recent<u32, At>);

impl LastLookups {
    pub fn new() -> Self {
        Self(Recent::new(REMEMBERED_THREADS))
    }

    /// `thread` has asked for attributes.
    pub fn note_step(&mut self, thread: u32) {
        self.0.remove(&thread);
    }
}

impl FileSystem {
    /// Whether `caller`, which has looked `found` up by `at`, must find it only by its true spelling.
    pub(crate) async fn needs_true_spelling(
        &self,
        caller: Caller,
        rows: &View,
        at: &At,
        found: &Item,
    ) -> bool {
        if rows.tree().genesis().names == NameRules::Exact {
            return false;
        }
        let is_hidden = self.hides_other_spelling(caller, rows, at, found).await;
        if !is_hidden {
            self.0.last_lookups.lock().0.insert(caller.thread, at.clone());
        }
        is_hidden
    }

    async fn hides_other_spelling(&self, caller: Caller, rows: &View, at: &At, found: &Item) -> bool {
        if found.place.name == at.name || spelling(rows, found) == at.name {
            return false;
        }
        // The kernel checks no right to replace what it does not see, and a caller can forge its arguments.
        let Ok(dir) = rows.stat(at.dir) else { return false };
        if dir.attrs.mode & STICKY != 0 && ![0, dir.attrs.uid, found.attrs.uid].contains(&caller.uid) {
            return false;
        }
        // Samba folds case by itself, and takes any name that it finds for the true one. It would report
        // names as they were typed, and refuse this rename as a collision.
        if self.is_samba(caller) {
            return !self.is_sought_by_samba(caller, at);
        }
        if found.is_copy {
            return false;
        }
        let (rules, name) = (rows.tree().genesis().names, at.name.as_bytes().to_vec());
        let is_source = |it: &At| it.dir == at.dir && it.name != at.name && rules.same(&it.name, &at.name);
        if !self.0.last_lookups.lock().0.get(&caller.thread).is_some_and(is_source) {
            return false;
        }
        let (shared, inquiry) =
            (self.0.clone(), Inquiry::IsRespelling { thread: caller.thread, rules, name });
        hawser_site::blocking(move || shared.inquire(inquiry)).await == Some(true)
    }
}

/// Whether `thread` is in a `rename` to `name` from another spelling of it. `None` if it is in none, or is hidden.
pub(crate) fn is_respelling(thread: u32, rules: NameRules, name: &[u8]) -> Option<bool> {
    Some(is_new_spelling(rules, name, &paths_of_rename(thread)?))
}

/// The name that a listing gives `item`.
pub(crate) fn spelling(rows: &View, item: &Item) -> Name {
    let shown = item.is_copy.then(|| rows.tree().locate(item.ino)).flatten();
    shown.map_or_else(|| item.place.name.clone(), |at| at.name)
}

/// Whether the last part of the new path is `name`, and that of the old is another spelling of it.
fn is_new_spelling(rules: NameRules, name: &[u8], [old, new]: &[Vec<u8>; 2]) -> bool {
    last_part(new) == Some(name)
        && last_part(old).is_some_and(|old| old != name && rules.key(old) == rules.key(name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_part_of_the_new_path_is_hidden() {
        let hides =
            |old: &str, new: &str| is_new_spelling(NameRules::Folded, b"HULL", &[old.into(), new.into()]);
        assert!(hides("a/hull", "a/HULL") && hides("Hull/", "HULL/") && hides("HULL/hull", "HULL/HULL"));
        assert!(!hides("HULL", "keel") && !hides("keel", "HULL") && !hides("hull/a", "HULL/a"));
    }
}
