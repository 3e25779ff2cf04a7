//! Nodes compare what they show, so that a split is an alarm and not a silent wrong answer.
//!
//! The site log sees to it that they apply the same entries. This finds those whose trees differ all the same.
//! Only rows at one position of one era are compared, so a node that lags, or has another history, raises nothing.
//!
//! The tree's digest is a row, which the leader's next change overwrites. So a node first notes how its own had [drifted](drift).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_model::{NodeId, codec};
use hawser_net::{NodeAddr, Service};
use hawser_tree::Digest;
use hawser_tree::storage::{Changes, Rows, Table, Txn, load};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::order::Row;
use crate::{Position, Site, address_of, order};

const COMPARE_EVERY: Duration = Duration::from_secs(1);

/// Busy nodes end their commits at different positions, but among so many some are the same.
const KEPT: usize = 128;

/// After an upgrade a node may differ until it hears so, and then mends itself.
const DIFFERENCES_IN_A_ROW: u32 = 5;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Sample {
    at: (Position, u64),
    digest: Digest,
}

#[derive(Default)]
pub(crate) struct Digests {
    /// Oldest first.
    samples: Mutex<VecDeque<Sample>>,
    differences: Mutex<BTreeMap<NodeId, u32>>,
}

pub(crate) fn of_tree(rows: &dyn Rows) -> Digest {
    if hawser_replica::is_started(rows) {
        hawser_tree::View::new(rows).totals().digest
    } else {
        Digest::default()
    }
}

/// A lasting mark for rows that do not have the digest which the leader's had at the same point.
pub(crate) fn drift(rows: &dyn Rows, leaders: Digest) -> Option<Changes> {
    let drift = of_tree(rows).0 ^ leaders.0;
    (drift != 0).then(|| {
        let mut txn = Txn::new(rows);
        txn.put(Table::Host, Row::Drift.key(), &drift);
        txn.into_changes()
    })
}

impl Digests {
    /// Notes the rows of a commit.
    pub fn note(&self, position: Position, rows: &dyn Rows) {
        if hawser_replica::is_started(rows) {
            let drift: u128 = load(rows, Table::Host, Row::Drift.key()).unwrap_or_default();
            let digest = Digest(of_tree(rows).0 ^ drift.rotate_left(1));
            let (sample, mut samples) =
                (Sample { at: (position, order::era(rows)), digest }, self.samples.lock());
            samples.retain(|earlier| earlier.at.0 < position);
            if samples.len() == KEPT {
                samples.pop_front();
            }
            samples.push_back(sample);
        }
    }

    /// For rows that are thrown away.
    pub fn forget(&self) {
        self.samples.lock().clear();
    }

    /// Goes by the last position that both have, if there is one.
    fn agree_with(&self, theirs: &[Sample]) -> Option<bool> {
        let compare = |ours: &Sample| Some(theirs.iter().find(|it| it.at == ours.at)?.digest == ours.digest);
        self.samples.lock().iter().rev().find_map(compare)
    }
}

impl Site {
    /// The nodes that show another tree than this one after the same entries of the site log.
    pub fn differing_nodes(&self) -> Vec<NodeAddr> {
        let differences = self.0.published.digests.differences.lock().clone();
        let differs = |node: &NodeAddr| differences.get(&node.id) >= Some(&DIFFERENCES_IN_A_ROW);
        self.nodes().iter().map(address_of).filter(differs).collect()
    }

    /// Never returns.
    pub(crate) async fn compare_digests(self) {
        let published = self.0.published.clone();
        self.0.net.serve(Service::Digests, move |_, _| {
            let samples = codec::encode(&*published.digests.samples.lock());
            async move { samples.into() }
        });
        let digests = &self.0.published.digests;
        loop {
            tokio::time::sleep(COMPARE_EVERY).await;
            let mut differences = BTreeMap::new();
            for node in self.nodes().iter().filter(|node| node.applying && node.member.id != self.node()) {
                let node = address_of(node);
                let theirs = self.ask::<Vec<Sample>>(&node, Service::Digests, Default::default());
                let theirs = tokio::time::timeout(COMPARE_EVERY, theirs).await.ok().flatten();
                let before = digests.differences.lock().get(&node.id).copied().unwrap_or(0);
                let now = match theirs.and_then(|theirs| digests.agree_with(&theirs)) {
                    Some(true) => 0,
                    Some(false) => before.saturating_add(1),
                    None => before,
                };
                if before < now && now == DIFFERENCES_IN_A_ROW {
                    tracing::error!(
                        node.address,
                        "ALARM: that node shows another tree after the same entries"
                    );
                }
                differences.insert(node.id, now);
            }
            *digests.differences.lock() = differences;
        }
    }
}
