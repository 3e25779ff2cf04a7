//! What an entry is shown after, as far as only its author can know that.
//!
//! None of it changes an object. It decides only when a site whose bytes are late shows the entry.

use serde::{Deserialize, Serialize};

use crate::{Entry, Lamport, Origin, Seen};

/// The most that an [`After`] lists of each kind.
pub const MAX_PRECEDENTS: usize = 4096;

/// The attribute that makes a folder, with all that is beneath it, a [`Unit`].
pub const UNIT_XATTR: &[u8] = b"user.hawser.unit";

/// Files that mean something only together, such as those of a git directory. It is a hash, which the author works out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Unit(#[serde(with = "postcard::fixint::be")] pub u64);

/// Names an entry by its timestamp, which its versions and moves remember. No two of one origin have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EntryRef {
    /// Its timestamp.
    pub lamport: Lamport,
    /// Who made it.
    pub origin: Origin,
}

/// See [`crate::Action::After`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct After {
    /// The units that the entry changes. It follows its origin's last entry in each.
    pub units: Vec<Unit>,
    /// Other origins' entries, whose results its author was shown.
    pub entries: Vec<EntryRef>,
    /// Versions that its author had, and that must not be missing beside its result.
    pub versions: Vec<Seen>,
}

impl After {
    pub(crate) fn is_valid(&self) -> bool {
        self.units.len().max(self.entries.len()).max(self.versions.len()) <= MAX_PRECEDENTS
    }
}

impl From<&Entry> for EntryRef {
    fn from(entry: &Entry) -> Self {
        Self { lamport: entry.lamport, origin: entry.id.origin }
    }
}
