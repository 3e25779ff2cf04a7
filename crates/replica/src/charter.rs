//! The commits that have changed the members, the primary or the retention, or used a token. They are few, and are kept for good.
//!
//! A site that adopts another's state goes through them, and so takes none of that on the other's word.

use hawser_model::{Entry, FleetChange, Lamport, SiteId, Succession};
use hawser_tree::Tree;
use hawser_tree::storage::{Rows, Table, Txn, load};
use serde::{Deserialize, Serialize};

use crate::sum::{Addend, Sum};

const KEY: &[u8] = b"charter";

/// In the order of their commits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Charter(Vec<Deed>);

/// One of those changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Deed {
    author: SiteId,
    lamport: Lamport,
    change: FleetChange,
}

impl Charter {
    pub fn load(rows: &dyn Rows) -> Self {
        load(rows, Table::Meta, KEY).unwrap_or_default()
    }

    pub fn addends(&self) -> impl Iterator<Item = Addend<'_>> {
        self.0.iter().enumerate().map(|(index, deed)| Addend::Deed(index, deed))
    }

    /// Whether one of them has given `site` the fleet's authority.
    pub fn has_entrusted(&self, site: SiteId) -> bool {
        self.0.iter().any(|Deed { author, change, .. }| match change {
            FleetChange::Succession(Succession::TakeOver { .. }) => *author == site,
            FleetChange::Succession(Succession::Nominate { heir: Some((heir, _)), .. }) => *heir == site,
            _ => false,
        })
    }

    /// Adds the next commit, if it is one of those.
    pub fn note_commit(txn: &mut Txn, sum: &mut Sum, entry: &Entry) {
        use FleetChange::*;
        let Some(
            change @ (Admit(_)
            | Succession(_)
            | Retire(_)
            | Rekey(..)
            | Retain { .. }
            | Found { .. }
            | Claim(_)),
        ) = &entry.fleet
        else {
            return;
        };
        let mut charter = Self::load(txn);
        charter.0.push(Deed { author: entry.id.origin.site, lamport: entry.lamport, change: change.clone() });
        sum.add(charter.addends().last());
        txn.put(Table::Meta, KEY, &charter);
    }

    /// Makes it this site's. What the site knows besides still holds, since it holds those entries.
    pub fn adopt(&self, tree: &mut Tree) {
        tree.set_retention(None);
        for Deed { author, lamport, change } in &self.0 {
            crate::office::note(tree, *author, *lamport, change);
            if let FleetChange::Retain { seconds } = change {
                tree.set_retention(Some(*seconds));
            }
        }
        tree.txn().put(Table::Meta, KEY, self);
    }
}
