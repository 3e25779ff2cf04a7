//! One thing being fetched, and whom to ask for it.

use hawser_content::{Assembly, BlobId};
use hawser_model::{Content, ObjectId, Seen, SiteId};

use super::message::Class;

/// A version whose bytes this site lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wanted {
    pub seen: Seen,
    pub content: Content,
    pub author: SiteId,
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
}

pub struct Job {
    /// Absent for a repair.
    pub wanted: Option<Wanted>,
    pub class: Class,
    pub assembly: Assembly,
    /// The peer that is being asked.
    pub source: Option<SiteId>,
    /// The peers that have failed it since a blob last arrived.
    pub tried: Vec<SiteId>,
    /// Its place in the line for its source.
    pub turn: u64,
    /// Whether anything has been asked for yet. Until then a newer version simply replaces it.
    pub begun: bool,
    /// Whether its file has changed since, and must be looked at again afterwards.
    pub outdated: bool,
}

impl Job {
    pub fn new(wanted: Option<Wanted>, assembly: Assembly) -> Self {
        let class = wanted.map_or(Class::Small, |wanted| wanted.class());
        Self {
            wanted,
            class,
            assembly,
            source: None,
            tried: Vec::new(),
            turn: 0,
            begun: false,
            outdated: false,
        }
    }

    /// The likeliest of `peers` to have the bytes: the author, then the primary, then anyone.
    pub fn choose_source(&self, peers: impl Iterator<Item = SiteId>, primary: SiteId) -> Option<SiteId> {
        let author = self.wanted.map(|wanted| wanted.author);
        let untried = peers.filter(|peer| !self.tried.contains(peer));
        untried.min_by_key(|&peer| (Some(peer) != author, peer != primary))
    }
}
