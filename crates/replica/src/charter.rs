//! The commits that have changed the members, their releases, the level, the primary, a rule or the retention, or used a token. They are few, and are kept for good.
//!
//! A site that adopts another's state goes through them, and so takes none of that on the other's word.

use hawser_model::{Entry, FleetChange, Lamport, SiteId, Succession, Tenure};
use hawser_tree::storage::{Rows, Table, Txn, load};
use hawser_tree::{Tree, View};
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

impl Deed {
    fn of(entry: &Entry) -> Option<Self> {
        Some(Self { author: entry.id.origin.site, lamport: entry.lamport, change: entry.fleet.clone()? })
    }
}

impl Charter {
    pub fn load(rows: &dyn Rows) -> Self {
        load(rows, Table::Meta, KEY).unwrap_or_default()
    }

    /// As if `author` had logged these, in this order.
    pub fn of(author: SiteId, changes: &[FleetChange]) -> Self {
        Self(
            changes
                .iter()
                .cloned()
                .zip(1..)
                .map(|(change, at)| Deed { author, lamport: Lamport(at), change })
                .collect(),
        )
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

    /// Its changes of the members that `fleet` lacks, and would accept from the site of `view`. None of them
    /// shuts out a site that has the fleet's authority, or takes a name that the fleet has given to another.
    pub fn to_repeat_in(&self, fleet: &Self, view: &View) -> Vec<FleetChange> {
        let has_authority = |site| site == view.genesis().primary.id || fleet.has_entrusted(site);
        let theirs = || fleet.0.iter().map(|deed| &deed.change);
        let is_fit = |change: &&FleetChange| match change {
            FleetChange::Claim(_) => true,
            _ if !has_authority(view.site()) => false,
            FleetChange::Admit(new) => !theirs().any(|it| match it {
                FleetChange::Admit(old) => {
                    old.id == new.id || old.name.as_str().eq_ignore_ascii_case(new.name.as_str())
                }
                _ => false,
            }),
            FleetChange::Retire(site) | FleetChange::Rekey(site, _) | FleetChange::Revoke(site, ..) => {
                !has_authority(*site)
            }
            _ => false,
        };
        let lacking = self.0.iter().map(|deed| &deed.change).filter(|ours| theirs().all(|it| it != *ours));
        lacking.filter(is_fit).cloned().collect()
    }

    /// The highest level that they reach.
    pub fn level(&self) -> Option<hawser_model::Level> {
        self.0
            .iter()
            .filter_map(|deed| if let FleetChange::Level(level) = deed.change { Some(level) } else { None })
            .max()
    }

    /// The retention that they set, in seconds. That of a primary which has been replaced is committed late, and
    /// shortens no other: whoever set it has not agreed to lose what that other keeps.
    fn retention(&self, view: &View) -> Option<u64> {
        let (mut ruling, mut period) = (Tenure::first(view.genesis().primary.id), None);
        for Deed { author, change, .. } in &self.0 {
            match *change {
                FleetChange::Succession(Succession::HandOver(tenure)) => ruling = ruling.max(tenure),
                FleetChange::Succession(Succession::TakeOver { tenure, .. }) => {
                    ruling = ruling.max(tenure);
                    period = period.or(Some(View::DEFAULT_RETENTION_SECONDS));
                }
                FleetChange::Retain { seconds } if *author == ruling.site => period = Some(seconds),
                FleetChange::Retain { seconds } => period = period.max(Some(seconds)),
                _ => {}
            }
        }
        period
    }

    /// Likewise, once `entry` has been committed too.
    pub fn retention_after(mut self, entry: &Entry, view: &View) -> Option<u64> {
        self.0.extend(Deed::of(entry));
        self.retention(view)
    }

    /// Adds the next commit, if it is one of those.
    pub fn note_commit(txn: &mut Txn, sum: &mut Sum, entry: &Entry) {
        use FleetChange::*;
        let Some(
            Admit(_)
            | Succession(_)
            | Retire(_)
            | Rekey(..)
            | Revoke(..)
            | Retain { .. }
            | Found { .. }
            | Claim(_)
            | Runs(_)
            | Level(_)
            | Rules(_),
        ) = &entry.fleet
        else {
            return;
        };
        let mut charter = Self::load(txn);
        charter.0.extend(Deed::of(entry));
        sum.add(charter.addends().last());
        txn.put(Table::Meta, KEY, &charter);
    }

    /// Makes it this site's. What the site knows besides still holds, since it holds those entries.
    pub fn adopt(&self, tree: &mut Tree) {
        tree.set_retention(self.retention(&tree.view()));
        for Deed { author, lamport, change } in &self.0 {
            crate::office::note(tree, *author, *lamport, change);
        }
        tree.txn().put(Table::Meta, KEY, self);
    }
}
