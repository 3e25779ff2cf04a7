//! The one row of counters that goes with the tree.

use std::fmt;

use hawser_model::{Added, Moment, NameRules, Origin, VersionId};
use serde::{Deserialize, Serialize};

use crate::history::versions::Overlay;
use crate::{DraftId, Ino, Regime};

pub(crate) const HEADER_KEY: &[u8] = b"tree";
pub(crate) const GENESIS_KEY: &[u8] = b"genesis";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub origin: Origin,
    pub names: NameRules,
    /// The last number given to a version, draft or arrival.
    pub serial: u64,
    pub last_ino: Ino,
    /// The last change to a draft.
    pub last_change: Option<Moment>,
    /// See [`hawser_model::Sealed::after`].
    pub began_after: Option<[Moment; 4]>,
    /// Advanced by ticks only, so wall clocks cannot hurry or stall a draft.
    pub clock_ms: u64,
    /// The latest [`crate::shown::record::Maker::new_until_ms`].
    pub new_until_ms: u64,
    /// Places that several directories want. While there are none, no directory is merged.
    pub shared_places: u64,
    pub totals: Totals,
    pub overlay: Overlay,
    pub regime: Regime,
    /// Some directories are marked as having [renamed things](crate::shown::renamed) that have yet to be found.
    #[serde(with = "Added::<6413>")]
    pub has_marks: bool,
}

/// Figures for the whole tree, kept up to date with each change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Of all that is shown.
    pub digest: Digest,
    /// Files, directories and links shown, counting each member of a merged one.
    pub items: u64,
    /// Versions whose bytes are on their way here.
    pub incoming_files: u64,
    /// Their size.
    pub incoming_bytes: u64,
    /// Newest versions whose bytes the primary does not hold.
    pub unstored_files: u64,
    /// The size of those of them that this site holds.
    pub outgoing_bytes: u64,
    /// Versions that the primary is said to hold, and this site does not.
    pub owed_files: u64,
    /// Drafts that a tick will seal.
    pub timed_drafts: u64,
    /// Drafts that [may have been sealed already](crate::DraftInfo::is_in_doubt).
    pub drafts_in_doubt: u64,
    /// Objects whose draft hides bytes that another site has given them.
    pub hiding: u64,
    /// Files that programs at this site have locked.
    pub locked_files: u64,
    /// Databases whose last lock has ended, and that have yet to be cleared up.
    pub left_databases: u64,
    /// Locks, and files that are shown in a forgotten version, for which other sites' changes are [waiting](crate::View::frozen).
    pub frozen: u64,
    /// Grows with each command that may have opened, closed or moved a conflict.
    pub conflict_changes: u64,
    /// Other sites' entries that [wait for bytes](crate::View::is_held).
    #[serde(with = "hawser_model::Added::<7301>")]
    pub held_entries: u64,
    /// Rows that list some of those for a tick to look at.
    #[serde(with = "hawser_model::Added::<7302>")]
    pub overdue_looks: u64,
}

/// The sum of a hash of each thing shown, so a change costs one term however large the tree is.
///
/// It finds accidents. It is no defence against a member that sets out to make two trees collide.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(pub u128);

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl Header {
    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn next_version(&mut self) -> VersionId {
        VersionId { origin: self.origin, serial: self.next_serial() }
    }

    pub fn next_draft(&mut self) -> DraftId {
        DraftId(self.next_serial())
    }

    pub fn next_change(&mut self) -> Moment {
        let count = self.last_change.map_or(0, |last| last.count) + 1;
        *self.last_change.insert(Moment { origin: self.origin, count })
    }

    pub fn next_ino(&mut self) -> Ino {
        self.last_ino.0 += 1;
        self.last_ino
    }
}

impl Totals {
    /// Replaces one object's share. It wraps, so that absurd sizes from a peer cannot stop a node.
    pub(crate) fn exchange(&mut self, old: &Self, new: &Self) {
        let swap = |total: &mut u64, old: u64, new: u64| *total = total.wrapping_sub(old).wrapping_add(new);
        self.digest.0 = self.digest.0.wrapping_sub(old.digest.0).wrapping_add(new.digest.0);
        swap(&mut self.hiding, old.hiding, new.hiding);
        swap(&mut self.owed_files, old.owed_files, new.owed_files);
        swap(&mut self.items, old.items, new.items);
        swap(&mut self.incoming_files, old.incoming_files, new.incoming_files);
        swap(&mut self.incoming_bytes, old.incoming_bytes, new.incoming_bytes);
        swap(&mut self.unstored_files, old.unstored_files, new.unstored_files);
        swap(&mut self.outgoing_bytes, old.outgoing_bytes, new.outgoing_bytes);
    }
}
