//! What a backup asks of a running node.

use hawser_content::{Blob, BlobId};
use hawser_model::{Action, EntryId, FleetChange, FleetId, SiteName};
use hawser_replica::{Log, Vector};
use hawser_tree::storage::Rows;
use hawser_tree::{Digest, View};
use serde::{Deserialize, Serialize};

use crate::Result;

/// The most blobs in one request.
pub const MAX_BLOBS_ASKED: usize = 64;

/// A running node.
pub trait Source {
    /// Fixes the moment of a backup, which includes every save that has returned at the site.
    fn begin(&mut self, since: Option<&Mark>) -> Result<Opening>;
    /// The next piece of that moment's [rows](hawser_store::Snapshot::export).
    fn rows(&mut self) -> Result<Option<Vec<u8>>>;
    /// What the site has of `ids` now.
    fn blobs(&mut self, ids: &[BlobId]) -> Result<Supply>;
}

/// A node's answer about some blobs. Those that are in neither list it has never had, or has given up.
#[derive(Default, Serialize, Deserialize)]
pub struct Supply {
    /// Those that it or a neighbour could read.
    pub blobs: Vec<Blob>,
    /// Those that it holds, and could not read itself.
    pub damaged: Vec<BlobId>,
}

/// What a node says first.
#[derive(Clone, Serialize, Deserialize)]
pub struct Opening {
    /// Its fleet.
    pub fleet: FleetId,
    /// Its site.
    pub site: SiteName,
    /// What a node needs to take its place, besides rows and bytes. It includes the site's keys.
    pub estate: Vec<u8>,
    /// The state of the tree.
    pub mark: Mark,
    /// The mark that was given [still holds](Mark::holds).
    pub is_unchanged: bool,
}

/// Enough of a site's state to tell later, without reading the tree, that nobody has changed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mark {
    digest: Digest,
    incoming_files: u64,
    held: Vector,
}

impl Mark {
    /// That of `rows`.
    pub fn of(rows: &dyn Rows) -> Self {
        let totals = View::new(rows).totals();
        Self { digest: totals.digest, incoming_files: totals.incoming_files, held: Log::new(rows).held() }
    }

    /// Whether `rows` show the same, and have had nothing since but what an idle fleet does by itself.
    pub fn holds(&self, rows: &dyn Rows) -> bool {
        use FleetChange::{Acknowledge, OpenEpoch, Truncate};
        let (now, log) = (Self::of(rows), Log::new(rows));
        let mut later = now.held.beyond(&self.held).flat_map(|EntryId { origin, seq }| {
            (self.held.get(origin) + 1..=seq).map(move |seq| EntryId { origin, seq })
        });
        let is_upkeep = |entry: hawser_model::Entry| {
            matches!(entry.fleet, None | Some(Acknowledge { .. } | OpenEpoch(..) | Truncate { .. }))
                && entry.ops.iter().all(|op| matches!(op.action, Action::Stored | Action::Forget))
        };
        (now.digest, now.incoming_files) == (self.digest, self.incoming_files)
            && View::new(rows).totals().timed_drafts == 0
            && now.held.covers(&self.held)
            && later.all(|id| log.entry(id).is_some_and(is_upkeep))
    }
}
