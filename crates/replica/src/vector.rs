//! Version vectors.

use std::collections::BTreeMap;

use hawser_model::{EntryId, Origin, SiteId};
use serde::{Deserialize, Serialize};

/// A set of entries: for each origin, all up to some sequence number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vector(BTreeMap<Origin, u64>);

impl Vector {
    /// How many of an origin's entries are in the set.
    pub fn get(&self, origin: Origin) -> u64 {
        self.0.get(&origin).copied().unwrap_or(0)
    }

    /// Adds an entry, and so all earlier ones of its origin.
    pub fn insert(&mut self, EntryId { origin, seq }: EntryId) {
        if seq > self.get(origin) {
            self.0.insert(origin, seq);
        }
    }

    /// Adds all of `other`.
    pub fn merge(&mut self, other: &Self) {
        other.heads().for_each(|head| self.insert(head));
    }

    /// Whether it has all of `other`.
    pub fn covers(&self, other: &Self) -> bool {
        other.beyond(self).next().is_none()
    }

    /// How many entries it has that `other` lacks.
    pub fn count_beyond(&self, other: &Self) -> u64 {
        self.beyond(other).map(|head| head.seq - other.get(head.origin)).fold(0, u64::saturating_add)
    }

    /// The part that one site made.
    pub fn of_site(&self, site: SiteId) -> Self {
        self.heads().filter(|head| head.origin.site == site).collect()
    }

    /// The last entry of each origin.
    pub fn heads(&self) -> impl Iterator<Item = EntryId> {
        self.0.iter().map(|(&origin, &seq)| EntryId { origin, seq })
    }

    /// The last entry of each origin of which this has more than `other`.
    pub fn beyond(&self, other: &Self) -> impl Iterator<Item = EntryId> {
        self.heads().filter(|head| head.seq > other.get(head.origin))
    }
}

impl FromIterator<EntryId> for Vector {
    fn from_iter<I: IntoIterator<Item = EntryId>>(entries: I) -> Self {
        let mut vector = Self::default();
        entries.into_iter().for_each(|entry| vector.insert(entry));
        vector
    }
}
