//! One thing being fetched, and whom to ask for it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use hawser_content::{Assembly, BlobId};
use hawser_model::{Content, Lamport, ObjectId, Seen, SiteId};

use super::class::Class;
use super::message::{Approach, FileTag};
use super::peer::Peer;
use super::puller::Detour;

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
        Key::File(self.seen.object, self.author)
    }

    pub fn class(&self) -> Class {
        Class::of(self.content.size)
    }
}

/// There is at most one job for each of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    /// What one site saves to one file. A version that is on its way is finished before the next
    /// is begun, so a file that is saved faster than it can be sent still advances.
    File(ObjectId, SiteId),
    /// A blob that is damaged here.
    Repair(BlobId),
    /// An old version that somebody has asked for.
    Recall(BlobId),
}

impl Key {
    pub fn all_of(object: ObjectId) -> RangeInclusive<Self> {
        Self::File(object, SiteId(0))..=Self::File(object, SiteId(u32::MAX))
    }
}

pub struct Job {
    /// Absent for a repair or a recall.
    pub wanted: Option<Wanted>,
    pub file: FileTag,
    pub class: Class,
    pub assembly: Assembly,
    pub detour: Detour,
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
    /// Its file may yet turn out to be temporary, so no chunk is asked for.
    pub settling: bool,
    /// Whether its file has changed since, and must be looked at again afterwards.
    pub outdated: bool,
}

/// Where a job's bytes are being sought.
#[derive(Default)]
pub struct Route {
    pub source: Option<(SiteId, Approach)>,
    /// The peers that have failed it since a blob last arrived.
    pub tried: Vec<SiteId>,
    /// Who referred it, and to whom.
    pub referral: Option<(SiteId, Vec<SiteId>)>,
}

impl Job {
    pub fn new(wanted: Option<Wanted>, file: FileTag, assembly: Assembly) -> Self {
        Self {
            wanted,
            file,
            class: Class::Small,
            assembly,
            detour: Detour::default(),
            route: Route::default(),
            turn: 0,
            started_at: Duration::ZERO,
            advanced_at: Duration::ZERO,
            fetched_bytes: 0,
            begun: false,
            settling: false,
            outdated: false,
        }
    }

    pub fn is_for(&self, wanted: &Wanted) -> bool {
        self.wanted.is_some_and(|own| own.seen == wanted.seen)
    }

    pub fn source(&self) -> Option<SiteId> {
        self.route.source.map(|(site, _)| site)
    }

    /// Whom to ask next. A referral comes first, unless it is to a site that is much further away,
    /// and so probably at sea. Then the primary if it has the bytes, the author, and anyone else.
    pub fn choose_source(
        &self,
        peers: &BTreeMap<SiteId, Peer>,
        primary: SiteId,
    ) -> Option<(SiteId, Approach)> {
        let usable = |site: &SiteId| {
            !self.route.tried.contains(site) && peers.get(site).is_some_and(|peer| !peer.is_silent)
        };
        let round_trip = |site: &SiteId| peers.get(site)?.round_trip;
        if let Some((referrer, sites)) = &self.route.referral {
            let nearest =
                sites.iter().chain([referrer]).filter(|site| usable(site)).filter_map(round_trip).min();
            let limit = nearest.map_or(Duration::MAX, |nearest| nearest * 2 + Duration::from_millis(50));
            let near = |site: &SiteId| round_trip(site).is_none_or(|round_trip| round_trip <= limit);
            if let Some(&site) = sites.iter().rfind(|site| usable(site) && near(site)) {
                return Some((site, Approach::Referred));
            }
        }
        let (author, stored) =
            self.wanted.map_or((None, true), |wanted| (Some(wanted.author), wanted.stored));
        let rank = |&site: &SiteId| {
            (!(stored && site == primary), Some(site) != author, site != primary, round_trip(&site))
        };
        let site = peers.keys().copied().filter(usable).min_by_key(rank)?;
        // A site that has only part of the file would refer to others who are waiting for the rest.
        let has_all = Some(site) == author || (stored && site == primary);
        // A chain goes at its slowest member's pace, which is too much to risk for one copy on shore.
        let is_worth_it = peers.len() > 2 || peers[&site].is_far();
        let may_refer = has_all && is_worth_it && self.route.referral.is_none();
        Some((site, if may_refer { Approach::First } else { Approach::Insisting }))
    }
}
