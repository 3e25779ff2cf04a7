//! One simulated site: what is on its disks, and what it would lose with the power.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use ed25519_dalek::SigningKey;
use hawser_model::{Content, Member, Seen, SiteId, SiteKey};
use hawser_replica::{Batch, EFFORT, Exchange};
use hawser_tree::storage::MemoryRows;

use super::users::Process;
use crate::check::called::Past;
use crate::check::holds::Holds;
use crate::check::logs::Held;
use crate::check::replacement::Vacated;
use crate::history::{PRIMARY, SiteIndex, User};
use crate::shown::Tree;

/// The first sites of every fleet. One name is as long as a name can be.
const NAMES: [&str; 5] = ["Bergen", "Skarv", "Terne", "Lunde", "Havhest-the-longest-of-all-names"];

/// A site's rows, and what the checkers know about exactly those rows.
#[derive(Clone, Default)]
pub struct Disk {
    pub rows: MemoryRows,
    pub held: Held,
    /// The versions that were saved or landed here.
    pub here: HashSet<Seen>,
    pub holds: Holds,
    pub past: Past,
    pub vacated: Vacated,
}

/// What a site can be restored to.
pub struct Backup {
    pub disk: Disk,
    pub bytes: HashSet<Content>,
    /// How many saves the fleet had made by then.
    pub mark: usize,
}

pub struct Site {
    pub id: SiteId,
    pub key: SigningKey,
    pub disk: Disk,
    pub backup: Option<Backup>,
    /// What its content store has.
    pub bytes: HashSet<Content>,
    /// Versions that it has fetched and not yet landed.
    pub fetched: Vec<(Seen, Content)>,
    /// It has been restored, so it may hold bytes that its rows do not know of yet.
    pub restored: bool,
    /// It has been given the fleet's authority, though it may have forgotten that.
    pub entrusted: bool,
    pub destroyed: bool,
    /// What it showed after its last command.
    pub shown: Tree,
    pub exchange: Exchange,
    /// What it has been given to ingest in this life.
    pub batches: Vec<Vec<Batch>>,
    /// See [`EFFORT`].
    pub effort: u64,
    pub processes: BTreeMap<User, Process>,

    pub skew_seconds: i64,
}

impl Site {
    pub fn new(index: SiteIndex) -> Self {
        let key = signing_key(index);
        Self {
            id: SiteKey(key.verifying_key().to_bytes()).site_id(),
            exchange: Exchange::new(key.clone(), Duration::ZERO),
            key,
            disk: Disk::default(),
            backup: None,
            bytes: HashSet::new(),
            fetched: Vec::new(),
            restored: false,
            entrusted: index == PRIMARY,
            destroyed: false,
            shown: Tree::default(),
            batches: Vec::new(),
            effort: EFFORT,
            processes: BTreeMap::new(),

            skew_seconds: 0,
        }
    }

    pub fn member(&self, index: SiteIndex) -> Member {
        let name = NAMES.get(index).map_or_else(|| format!("Office{index}"), |name| (*name).to_owned());
        let key = SiteKey(self.key.verifying_key().to_bytes());
        Member { id: self.id, name: name.parse().expect("the names are valid"), key, addresses: Vec::new() }
    }
}

/// The key that a site signs with, in every simulated fleet.
pub fn signing_key(site: SiteIndex) -> SigningKey {
    SigningKey::from_bytes(&[site as u8 + 1; 32])
}
