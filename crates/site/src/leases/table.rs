//! The replicated list of the nodes that may hold a lease, and so must be waited for.

use std::collections::BTreeMap;

use hawser_model::NodeId;
use hawser_tree::storage::{Rows, Table, Txn, load};
use serde::{Deserialize, Serialize};

use crate::order::Row;

/// One unbroken stay of a node on the list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Tenancy {
    pub node: NodeId,
    /// The log index at which it began, so that a late order cannot end a later one.
    pub since: u64,
}

/// Whether a tenant may renew its lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    Renewable,
    /// It may not, but the lease that it has may still run.
    UnderNotice,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Step {
    /// The node that submits this joins the list.
    Enter,
    /// It leaves the list, having no lease.
    Leave,
    Notice(Tenancy),
    /// A whole lease has passed since the notice.
    End(Tenancy),
}

pub(crate) fn tenants(rows: &dyn Rows) -> BTreeMap<NodeId, (Tenancy, Standing)> {
    load(rows, Table::Host, Row::Tenants.key()).unwrap_or_default()
}

pub(crate) fn apply(txn: &mut Txn, index: u64, by: NodeId, step: Step) {
    let mut tenants = tenants(txn);
    match step {
        Step::Enter => {
            _ = tenants.entry(by).or_insert((Tenancy { node: by, since: index }, Standing::Renewable))
        }
        Step::Leave => _ = tenants.remove(&by),
        Step::Notice(given) => {
            if let Some((_, standing)) = tenants.get_mut(&given.node).filter(|(tenancy, _)| *tenancy == given)
            {
                *standing = Standing::UnderNotice;
            }
        }
        Step::End(ended) => tenants.retain(|_, (tenancy, _)| *tenancy != ended),
    }
    txn.put(Table::Host, Row::Tenants.key(), &tenants);
}
