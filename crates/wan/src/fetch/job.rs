//! One thing being fetched.

use std::ops::RangeInclusive;
use std::time::Duration;

use hawser_content::{Assembly, BlobId};
use hawser_model::{Content, Lamport, ObjectId, Seen, SiteId};

use super::class::Class;
use super::haul::Haul;
use super::message::{FileTag, Relayed};
use crate::hubs::Rank;

/// A version whose bytes this site lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wanted {
    pub seen: Seen,
    pub content: Content,
    /// What the site shows meanwhile.
    pub base: Option<Content>,
    pub author: SiteId,
    pub user: u32,
    /// See [`hawser_tree::Want::lamport`].
    pub lamport: Lamport,
    /// The directory that it is in.
    pub folder: ObjectId,
    /// Whether the primary is known to hold it.
    pub stored: bool,
}

impl Wanted {
    pub fn key(&self) -> Key {
        Key::File { object: self.seen.object, author: self.author, is_missing: self.lamport == Lamport(0) }
    }

    pub fn class(&self) -> Class {
        Class::of(self.content.size)
    }
}

/// There is at most one job for each of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    /// What one site saves to one file. A version that is on its way is finished before the next
    /// is begun, so a file that is saved faster than it can be sent still advances. Only an [early](Job::is_early) one gives way.
    ///
    /// The search for a missing version and its stand-ins never ends, so it has a job of its own.
    File { object: ObjectId, author: SiteId, is_missing: bool },
    /// A blob that is damaged here.
    Repair(BlobId),
    /// An old version that somebody has asked for.
    Recall(BlobId),
}

impl Key {
    pub fn all_of(object: ObjectId) -> RangeInclusive<Self> {
        let key = |author, is_missing| Self::File { object, author: SiteId(author), is_missing };
        key(0, false)..=key(u32::MAX, true)
    }
}

pub struct Job {
    /// Absent for a repair or a recall.
    pub wanted: Option<Wanted>,
    pub file: FileTag,
    pub class: Class,
    pub assembly: Haul,
    /// Whether it has been given its wish, if it is to have one.
    pub is_considered: bool,
    pub route: Route,
    /// Its place in the line for its source.
    pub turn: u64,
    pub started_at: Duration,
    /// When it was taken on, or a blob last arrived.
    pub advanced_at: Duration,
    /// The disk space that it has taken.
    pub fetched_bytes: u64,
    /// Whether anything has been asked for yet. Until then a newer version simply replaces it.
    pub begun: bool,
    /// It was taken on while its author's backlog of entries was arriving, and has not lost its source since.
    pub is_early: bool,
    /// Its file may yet turn out to be temporary, so no chunk is asked for.
    pub settling: bool,
    /// Whether its file has changed since, and must be looked at again afterwards.
    pub outdated: bool,
}

/// Where a job's bytes are being sought.
#[derive(Default)]
pub struct Route {
    pub source: Option<SiteId>,
    /// As of when that was chosen.
    pub rank: Rank,
    /// The highest of the asks that it has waited for. Those may be for another author's version of the same bytes, or date from another plan.
    pub shared_rank: Rank,
    /// The peers that have failed it since a blob last arrived.
    pub tried: Vec<SiteId>,
    /// Who last offered it patches.
    pub offered_by: Option<SiteId>,
}

impl Job {
    pub fn new(wanted: Option<Wanted>, file: FileTag, assembly: Assembly) -> Self {
        Self {
            wanted,
            file,
            class: Class::Small,
            assembly: assembly.into(),
            is_considered: false,
            route: Route::default(),
            turn: 0,
            started_at: Duration::ZERO,
            advanced_at: Duration::ZERO,
            fetched_bytes: 0,
            begun: false,
            is_early: false,
            settling: false,
            outdated: false,
        }
    }

    pub fn is_for(&self, wanted: &Wanted) -> bool {
        self.wanted.is_some_and(|own| own.seen == wanted.seen)
    }

    pub fn source(&self) -> Option<SiteId> {
        self.route.source
    }

    /// What to tell its source, unless that is sure to have the bytes already.
    pub fn relayed(&self, primary: SiteId) -> Option<Relayed> {
        let is_there = |wanted: &Wanted| {
            self.route.rank == Rank::FIRST || wanted.stored && self.source() == Some(primary)
        };
        self.wanted
            .filter(|wanted| !is_there(wanted))
            .map(|wanted| Relayed { seen: wanted.seen, rank: self.route.rank })
    }
}
