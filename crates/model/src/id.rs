//! One type for each kind of id, so that none can be passed for another.

use std::fmt;

use serde::{Deserialize, Serialize};

/// An office or a vessel: one replica. Derived from the site's first key, so that a primary
/// restored from old disks cannot hand the same id out twice.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SiteId(#[serde(with = "postcard::fixint::be")] pub u32);

/// One process and its disk. Random; a node that is wiped comes back under a new one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

/// One life of a site, from a cold start to the next.
///
/// An old disk looks like any restart, so a site never continues a numbering that it might have
/// forgotten part of. It draws a new `nonce` instead.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// The site.
    pub site: SiteId,
    /// Random.
    #[serde(with = "postcard::fixint::be")]
    pub nonce: u32,
}

/// The name of a log entry. It is the same whether the entry is tentative or committed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EntryId {
    /// Who made the entry.
    pub origin: Origin,
    /// Counts that origin's entries from 1, without gaps.
    pub seq: u64,
}

/// One saved state of a file. It is minted before its entry is numbered, hence its own counter.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VersionId {
    /// Who saved it.
    pub origin: Origin,
    /// Unique within the origin.
    pub serial: u64,
}

/// A file or directory, named after its first version. It survives moves, edits and forks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId(pub VersionId);

impl ObjectId {
    /// The root directory, which no entry creates.
    pub const ROOT: Self = Self(VersionId { origin: Origin { site: SiteId(0), nonce: 0 }, serial: 0 });

    /// `Recovered/`, for saves to files that have been forgotten. No entry creates it either.
    pub const RECOVERED: Self = Self(VersionId { serial: 1, ..Self::ROOT.0 });

    /// `Quarantine/`, for what holds private work of people who may not read each other's.
    pub const QUARANTINE: Self = Self(VersionId { serial: 2, ..Self::ROOT.0 });

    /// Whether this is one of those two directories, which are shown only while something is in them.
    pub fn is_shown_on_demand(self) -> bool {
        self == Self::RECOVERED || self == Self::QUARANTINE
    }
}

/// An object as somebody saw it. After a fork the object's id is ambiguous, and the version is not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seen {
    /// The file or directory.
    pub object: ObjectId,
    /// The version that was shown. A directory only ever has its first.
    pub version: VersionId,
}

/// Commit sequence number: a position in the order that the primary fixes. The first is 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Csn(pub u64);

impl Csn {
    /// The position after this one.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// Logical time: greater than that of every entry which the author's site held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lamport(pub u64);

/// Ids read the same in a log line and in a failed assertion.
macro_rules! formatted_as {
    ($type:ty, |$id:ident| $($format:tt)+) => {
        impl fmt::Display for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                let $id = self;
                write!(f, $($format)+)
            }
        }
        impl fmt::Debug for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}
pub(crate) use formatted_as;

formatted_as!(SiteId, |id| "{:08x}", id.0);
formatted_as!(NodeId, |id| "{:016x}", id.0);
formatted_as!(Origin, |id| "{}.{:x}", id.site, id.nonce);
formatted_as!(EntryId, |id| "{}#{}", id.origin, id.seq);
formatted_as!(VersionId, |id| "{}v{}", id.origin, id.serial);
formatted_as!(ObjectId, |id| "{}o{}", id.0.origin, id.0.serial);
