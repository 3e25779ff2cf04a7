//! A save by replacement keeps the spelling of the file's name, as a save in place does.
//!
//! In a fleet that ignores case, `sed -i bid.txt` may mean `Bid.txt`. If the new version took the name as it was typed, that
//! would be a move which nobody meant, and another site's real move would give way to it.

use std::time::{Duration, Instant};

use hawser_model::{Name, NameRules};
use hawser_tree::{At, Ino};

use super::respelling::spelling;
use crate::recent::Recent;
use crate::{Caller, FileSystem};

/// How long a name that a program has vacated waits for it.
const REFILLED_WITHIN: Duration = Duration::from_secs(15);
const REMEMBERED_NAMES: usize = 1024;

/// By the thread, the directory and the name's key.
pub(crate) struct LeftNames(Recent<(u32, Ino, Vec<u8>), Left>);

/// A name from which a file has just been taken, perhaps as the first step of a save.
struct Left {
    file: Ino,
    spelling: Name,
    /// Unless it became a backup, what its program called it. A new file by any other spelling is meant to have that.
    typed: Option<Name>,
    when: Instant,
}

impl LeftNames {
    pub fn new() -> Self {
        Self(Recent::new(REMEMBERED_NAMES))
    }
}

impl FileSystem {
    /// Call it before what is `at` a name is deleted, or renamed `to` another.
    pub(super) fn note_spelling(&self, caller: Caller, at: &At, to: Option<&Name>) {
        let Some(key) = self.key_of(caller, at) else { return };
        let Some((file, spelling)) = self.spelt_file(at) else { return };
        let is_backup = to.is_some_and(|to| hawser_rules::is_backup_of(&at.name, to));
        let left =
            Left { file, spelling, typed: (!is_backup).then(|| at.name.clone()), when: Instant::now() };
        self.0.left_names.lock().0.insert(key, left);
    }

    /// `at`, as a file that is made there, or comes `from` another name, is to be spelt.
    pub(super) fn with_kept_spelling(&self, caller: Caller, at: At, from: Option<&At>) -> At {
        let Some(key) = self.key_of(caller, &at) else { return at };
        let left = self.0.left_names.lock().0.remove(&key).filter(|left| {
            left.when.elapsed() < REFILLED_WITHIN && left.typed.as_ref().is_none_or(|typed| *typed == at.name)
        });
        let present = self.spelt_file(&at);
        let Some((replaced, name)) = present.or(left.map(|left| (left.file, left.spelling))) else {
            return at;
        };
        let source = from.and_then(|from| self.item_at(from));
        if source.is_some_and(|it| it.ino == replaced || it.body.is_directory()) {
            at
        } else {
            At { name, ..at }
        }
    }

    fn spelt_file(&self, at: &At) -> Option<(Ino, Name)> {
        let rows = self.0.site.view();
        let file = rows.lookup(at.dir, &at.name).ok().filter(|it| !it.body.is_directory())?;
        Some((file.ino, spelling(&rows, &file)))
    }

    /// `None` in a fleet that minds case.
    fn key_of(&self, caller: Caller, at: &At) -> Option<(u32, Ino, Vec<u8>)> {
        let rules = self.0.site.view().tree().genesis().names;
        (rules != NameRules::Exact)
            .then(|| (caller.thread, at.dir, rules.key(at.name.as_bytes()).into_owned()))
    }
}
