//! One simulated site: what is on its disks, and what it would lose with the power.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use ed25519_dalek::SigningKey;
use hawser_model::{Content, EntryId, Member, NodeId, ObjectId, Seen, SiteId, SiteKey};
use hawser_replica::{Batch, EFFORT, Exchange};
use hawser_tree::Ino;
use hawser_tree::storage::MemoryRows;

use super::users::Process;
use crate::check::called::Past;
use crate::check::finality::Committed;
use crate::check::holds::Holds;
use crate::check::logs::Held;
use crate::check::replacement::{Created, Vacated};
use crate::check::saves::Mark;
use crate::check::waits::LockWaits;
use crate::history::{SiteIndex, User};
use crate::reference::Withdrawals;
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
    /// The versions that it has ever shown.
    pub ever_shown: HashSet<Seen>,
    /// Other origins' entries that must not be shown yet.
    pub waiting: BTreeSet<EntryId>,
    pub holds: Holds,
    /// The versions that it has stopped showing, or would have but for a draft or a lock.
    /// One that a move revives after the site has acknowledged may be forgotten.
    pub once_hidden: HashSet<Seen>,
    /// The files that are locked, oldest first.
    pub locked: Vec<Ino>,
    /// The objects that have been in a draft ever since it was waiting for a file to be closed.
    pub kept_open: HashSet<ObjectId>,
    pub committed: Committed,
    pub withdrawals: Withdrawals,
    pub lock_waits: LockWaits,
    pub past: Past,
    pub vacated: Vacated,
    pub created: Created,
}

/// What a site can be restored to.
pub struct Backup {
    pub disk: Disk,
    pub bytes: HashSet<Content>,
    /// What the site has held since, and has reclaimed.
    pub later: HashSet<Content>,
    pub mark: Mark,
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
    /// It has been restored since the fleet last settled.
    pub restored: bool,
    /// What it had saved or fetched since the backup that it was restored to, and has not saved again.
    pub orphans: HashSet<Content>,
    /// A restore has taken the fleet's authority from it, and it has not had that again since.
    pub has_lost_authority: bool,
    /// It has been the primary, though it may have forgotten that.
    pub was_primary: bool,
    /// The bytes that it has held as the primary.
    pub ashore: HashSet<Content>,
    pub destroyed: bool,
    /// It has been retired, though it lives.
    pub is_expelled: bool,
    /// How often its keys have been revoked, and how often they had been when it got those that it has.
    pub revocations: u32,
    pub generation: u32,
    /// The nodes whose stopwatches stand still, and what they read.
    pub stalled: BTreeMap<NodeId, u64>,
    /// What it showed after its last command.
    pub shown: Tree,
    pub exchange: Exchange,
    /// What it has been given to ingest in this life.
    pub batches: Vec<Vec<Batch>>,
    /// See [`EFFORT`].
    pub effort: u64,
    pub processes: BTreeMap<User, Process>,

    pub skew_seconds: i64,
    /// The time that has passed for it alone, as its clock went forward.
    pub leaps_ms: u64,
    /// How much of its time its replica has been told of.
    pub counted_ms: u64,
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
            orphans: HashSet::new(),
            has_lost_authority: false,
            was_primary: false,
            ashore: HashSet::new(),
            destroyed: false,
            is_expelled: false,
            revocations: 0,
            generation: 0,
            stalled: BTreeMap::new(),
            shown: Tree::default(),
            batches: Vec::new(),
            effort: EFFORT,
            processes: BTreeMap::new(),

            skew_seconds: 0,
            leaps_ms: 0,
            counted_ms: 0,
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
