//! Releases, and the levels by which two of them work together.
//!
//! **Nobody stores or logs what a level adds until the primary has committed that level**, which it does only once every site
//! has said that all its nodes know it. So with a fleet at level 2, a release that knows 2 and 3 writes just what its
//! predecessor would, and either can be started on the other's data. See `docs/formats.md`.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Stands for a set of rows, operations and messages. Each has all that the one before has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u32);

impl Level {
    /// Adds the administrator's [rules](crate::Rule), and the ledger of each site's link.
    pub const RULES: Self = Self(3);

    /// Adds [`crate::FleetChange::Revoke`], and what tells a revoked site's own nodes from their thief.
    pub const ENDORSEMENTS: Self = Self(3);
    /// Adds the [note](crate::MEMBER_XATTR) by which folders of different owners merge.
    pub const GROUP_FOLDERS: Self = Self(3);
    /// Adds the call by which an append goes to a site's own side of a conflict.
    pub const OWN_SIDES: Self = Self(3);
    /// Adds [`crate::Action::Backdate`].
    pub const BACKDATING: Self = Self(4);
    /// Adds the tally by which a mirror notices that its memory is an old copy.
    pub const TALLIES: Self = Self(4);
    /// Adds the bytes that a rule keeps waiting to a gateway's account of its links.
    pub const FORECASTS: Self = Self(5);
    /// Adds [`crate::Action::Heir`].
    pub const HEIRS_OF_FOLDERS: Self = Self(4);
    /// Adds [`crate::Action::RestoredAs`].
    pub const RESTORED_FOLDERS: Self = Self(5);
    /// Adds the rows that say when another site's version landed.
    pub const LANDING_TIMES: Self = Self(5);
    /// Adds the command by which the sync of a directory confirms deletes.
    pub const DIRECTORY_SYNCS: Self = Self(4);
    /// Adds [`crate::AttrChange::ModeOfList`].
    pub const MODES_OF_LISTS: Self = Self(3);
    /// Adds [`crate::AttrChange::ModeFrom`].
    pub const MERGED_MODES: Self = Self(4);
    /// Adds [`crate::AttrChange::Value`].
    pub const SETS_OF_VALUES: Self = Self(5);
    /// Adds the note by which a database's log names its version, and the names that follow from it.
    pub const LOGS_NAME_VERSIONS: Self = Self(6);
    /// Adds [`crate::Action::OnFork`].
    pub const WORD_ON_FORKS: Self = Self(4);
    /// Adds the holds that a node's silence only suspends, and the calls that make copies of unfinished files.
    pub const UNFINISHED_FILES: Self = Self(5);
    /// Adds the messages by which a site's nodes set room aside for each other's writes.
    pub const GRANTS: Self = Self(5);
    /// Adds the messages by which a site stops the earlier of two starts of one node.
    pub const FENCED_STARTS: Self = Self(5);
    /// Adds [`crate::Action::Replace`], [`crate::Action::PutBack`], [`crate::Action::Respell`] and [`crate::Action::RenamedFrom`].
    pub const WHOLE_RENAMES: Self = Self(5);
    /// Adds [`crate::Action::Unread`] and [`crate::Action::Reviewed`].
    pub const LASTING_RECORDS: Self = Self(5);
    /// Adds share modes between a site's nodes, and the site's notes of the saves that Samba's clients have begun.
    pub const SAMBA_MODULE: Self = Self(5);
    /// Adds [`crate::Action::After`], and the rows of the entries that wait for bytes.
    pub const ARRIVALS: Self = Self(5);
    /// Adds [`crate::Action::Yield`].
    pub const VOID_NEWCOMERS: Self = Self(5);
    /// Adds [`crate::Action::Entrust`].
    pub const ENTRUSTED_VERSIONS: Self = Self(5);
    /// Adds [`crate::Action::WrittenBy`].
    pub const NAMED_WRITERS: Self = Self(6);
    /// Adds [`crate::Action::Lapsed`], and the mark on a revived version that is not shown until the primary has it again.
    pub const WITHDRAWALS: Self = Self(6);
    /// Adds the row that lists the copies which a cold start has set aside.
    pub const HALVES_IN_DOUBT: Self = Self(6);
    /// Adds [`crate::Action::RepeatOf`].
    pub const NAMED_ORIGINALS: Self = Self(6);
    /// Adds the rows by which `stat` gives a new change time to what a merge of large directories has renamed.
    pub const DATES_OF_MERGES: Self = Self(5);
    /// Adds the messages by which nodes check their clocks against each other.
    pub const WITNESSED_CLOCKS: Self = Self(6);
    /// Adds [`crate::Action::Lapse`] and [`crate::Barrier::Renewed`].
    pub const LAPSES: Self = Self(6);
    /// Adds the guards that a save brings along from the open of its file.
    pub const GUARDS_OF_OPENS: Self = Self(6);
    /// Adds the questions by which a call waits for other nodes' kernels to drop only what it has changed itself.
    pub const OWN_REFRESHES: Self = Self(6);
    /// Adds [`crate::Action::InLayer`], [`crate::Action::SameAs`], [`crate::Action::BackedUp`] and [`crate::Action::Besides`].
    pub const CARRIED_VERSIONS: Self = Self(6);
    /// Adds the marks on [`crate::Privileges`] and an [`crate::AccessChange`] by which a set-id bit passes to no other user or group.
    pub const BOUND_PRIVILEGES: Self = Self(6);
    /// Adds the note by which replay skips the end of a file's tentative operations.
    pub const QUEUE_TAILS: Self = Self(6);
    /// Adds the rows by which a large group of held entries is admitted in stages.
    pub const STAGED_GROUPS: Self = Self(6);
    /// Adds the rows of the entries that wait for a lock.
    pub const WAITS_FOR_LOCKS: Self = Self(6);
    /// Adds the row by which a file that a silent node has just closed stays held.
    pub const SUSPENDED_CLOSES: Self = Self(6);
}

/// What a program, or a whole site, can work with. It is in every greeting, so it never gains a field.
///
/// The lesser of two is the older.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    /// The last level that it knows.
    pub highest: Level,
    /// The first that it can keep to.
    pub lowest: Level,
    /// As `hawser --version` prints it.
    pub version: [u16; 3],
}

impl Release {
    /// This program. Those before level 2 cannot negotiate.
    pub const THIS: Self = Self {
        highest: Level(6),
        lowest: Level(2),
        version: [
            number(env!("CARGO_PKG_VERSION_MAJOR")),
            number(env!("CARGO_PKG_VERSION_MINOR")),
            number(env!("CARGO_PKG_VERSION_PATCH")),
        ],
    };

    /// The same, in a fleet that has reached `level`.
    pub fn at(self, level: Level) -> Self {
        Self { lowest: self.lowest.max(level), ..self }
    }

    /// The level of the messages between the two, if they can work together.
    pub fn agree(self, other: Self) -> Option<Level> {
        Some(self.highest.min(other.highest)).filter(|level| *level >= self.lowest.max(other.lowest))
    }
}

const fn number(digits: &str) -> u16 {
    match u16::from_str_radix(digits, 10) {
        Ok(number) => number,
        Err(_) => panic!("a version's numbers have 16 bits"),
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.version;
        write!(f, "{major}.{minor}.{patch}")
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "level {}", self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn releases_agree_on_the_highest_level_that_both_may_use() {
        let release =
            |lowest, highest| Release { lowest: Level(lowest), highest: Level(highest), ..Release::THIS };
        let (old, new, later) = (release(2, 2), release(2, 3), release(3, 4));
        assert_eq!([old.agree(new), new.agree(old), new.agree(later)], [2, 2, 3].map(|it| Some(Level(it))));
        assert_eq!([old.agree(later), old.agree(new.at(Level(3))), new.at(Level(3)).agree(old)], [None; 3]);
    }
}
