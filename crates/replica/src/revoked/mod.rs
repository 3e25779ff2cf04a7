//! Entries that reach the primary under keys which are void: those of a retired site, or from before a revocation.
//!
//! **Such an entry replaces and removes nothing, and opens nothing up.** It cannot be refused, since the honest site that passes
//! it on may have built on it, and it may be honest itself. So the primary commits it between two [entries of its own](shield),
//! which have only ordinary operations. No other site has to know any of this.
//!
//! A thief saves over `hull.dwg`. The primary first saves the drawing again as it is, so the thief's version is a conflict copy.
//!
//! A site's log key outlives a revocation. Its nodes that have new keys therefore also *endorse* each run that they send.

mod forecast;
mod shield;

use hawser_model::{Entry, EntryId, Lamport, Level, Origin};
use hawser_tree::storage::{Key, Table, load};
use hawser_tree::{Tree, View};

use crate::chain::Statement;
use crate::writer::Writer;
use crate::{BatchError, Chain, Signature};
use shield::Shield;

/// What the primary makes of the keys behind a run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    /// Its site has never been revoked, or a primary has judged it already.
    Good,
    /// Its site has been revoked, and it is from a node with the new keys.
    Endorsed,
    /// It may be a thief's.
    Void,
}

impl Standing {
    /// For a run that its own site has signed, and that ends with `last`, at `chain`.
    pub fn of(
        view: &View,
        last: EntryId,
        endorsement: Option<Signature>,
        chain: impl FnOnce() -> Chain,
    ) -> Self {
        let site = last.origin.site;
        let (is_retired, keys) = (view.is_retired(site), view.endorsing_keys(site));
        if !is_retired && keys.is_empty() || view.level() < Level::ENDORSEMENTS {
            return Self::Good;
        }
        let is_endorsed = endorsement.filter(|_| !is_retired).is_some_and(|signature| {
            let statement = Statement::Entries(last, chain());
            keys.iter().any(|key| statement.is_signed(view.genesis().fleet, key, signature))
        });
        if is_endorsed { Self::Endorsed } else { Self::Void }
    }
}

/// Of the row with the timestamp since which an origin's entries have been void. What it has made since is its own to change.
/// A new primary begins afresh, which costs a few more copies.
fn key(origin: Origin) -> Key {
    Key::new().bytes(b"void since").origin(origin)
}

impl Writer {
    /// For a primary: has `commit` give `entry` its CSN, behind a shield if its `standing` calls for one.
    pub fn commit_as(
        &mut self,
        standing: Standing,
        tree: &mut Tree,
        entry: &Entry,
        commit: impl FnOnce(&mut Self, &mut Tree) -> Result<(), BatchError>,
    ) -> Result<(), BatchError> {
        if standing == Standing::Good || entry.ops.is_empty() {
            return commit(self, tree);
        }
        let key = key(entry.id.origin);
        let since: Option<Lamport> = load(tree.rows(), Table::Meta, &key);
        if standing == Standing::Endorsed {
            since.inspect(|_| tree.txn().delete(Table::Meta, &key));
            return commit(self, tree);
        }
        let since = since.unwrap_or(entry.lamport);
        tree.txn().put(Table::Meta, &key, &since);
        let shield = Shield::raise(self, tree, entry, since)?;
        commit(self, tree)?;
        shield.lower(self, tree)
    }
}
