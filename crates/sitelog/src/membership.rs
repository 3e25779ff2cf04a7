//! Changes of membership: what a node asks for itself, and what the leader does about it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hawser_model::NodeId;
use openraft::{BasicNode, ChangeMembers};

use crate::admission::Standing;
use crate::error::RemoveError;
use crate::group::is_majority;
use crate::node::Node;
use crate::types::{Raft, Roster};
use crate::wire::{Change, Request, Response};

const PERIOD: Duration = Duration::from_millis(50);
/// A change that has not been committed by then is left to whoever asks next.
const CHANGE_PATIENCE: Duration = Duration::from_secs(10);

pub(crate) fn is_voter(roster: &Roster, id: u64) -> bool {
    roster.get_joint_config().last().is_some_and(|voters| voters.contains(&id))
}

/// Keeps this node a member at its present address, and makes it a voter when its owner says so.
pub(crate) async fn enlist(node: Arc<Node>) {
    loop {
        tokio::time::sleep(PERIOD).await;
        if node.standing() == Standing::Asking {
            continue;
        }
        let (roster, address) = (node.roster(), node.config.me.address.clone());
        let change = if roster.get_node(&node.id()).is_none_or(|known| known.addr != address) {
            Change::Admit { address }
        } else if !is_voter(&roster, node.id())
            && Arc::strong_count(&node.promotions) > 1
            && *node.ready.borrow()
        {
            Change::Promote
        } else {
            continue;
        };
        // A newcomer's Raft hears from no leader until it is admitted, so go by the reports.
        let reports = node.link.peers.lock().reports();
        let leader =
            reports.iter().filter(|(_, report)| report.leading).max_by_key(|(_, report)| report.promise());
        if node.is_leading() {
            node.lead(node.id(), Request::Change(change)).await;
        } else if let Some(leader) = leader.and_then(|(id, _)| node.contacts().remove(id)) {
            node.link.call_slow(&leader, &Request::Change(change)).await;
        }
    }
}

impl Node {
    /// Takes one step on the leader, and answers only once nothing is left to do.
    pub async fn change(self: Arc<Self>, raft: Raft, from: u64, change: Change) -> Option<Response> {
        let _changing = self.changing.try_lock().ok()?;
        let members = self.machine.members();
        let roster = &members.roster;
        let settled = self.is_leading() && self.roster().log_id() == roster.log_id();
        let ([voters], true) = (&roster.get_joint_config()[..], settled) else { return None };

        let edit = match change {
            Change::Admit { address } => {
                let node = BasicNode::new(address);
                if roster.get_node(&from) == Some(&node) || members.removed.contains(&from) {
                    return Some(Response::Done);
                }
                if roster.get_node(&from).is_none() {
                    self.spare_newcomer_the_log(&raft).await;
                }
                ChangeMembers::SetNodes(BTreeMap::from([(from, node)]))
            }
            Change::Promote if voters.contains(&from) => return Some(Response::Done),
            Change::Promote => {
                let report = self.link.peers.lock().report(from)?.clone();
                if !report.is_sound() {
                    return None;
                }
                // A node that answers at another's address is that machine with a new disk.
                let address = roster.get_node(&from)?;
                let replaced = roster.nodes().filter(|(id, node)| *node == address && **id != from);
                let replaced: BTreeSet<u64> = replaced.map(|(id, _)| *id).collect();
                if replaced.iter().any(|id| self.is_up(*id)) {
                    return None;
                }
                let voters = voters.difference(&replaced).copied().chain([from]).collect();
                without(voters, replaced)
            }
            Change::Remove(id) if members.removed.contains(&id) => return Some(Response::Done),
            Change::Remove(id) if roster.get_node(&id).is_none() => {
                return Some(Response::NotRemoved(RemoveError::Unknown(NodeId(id))));
            }
            Change::Remove(id) => {
                let voters = voters.iter().copied().filter(|voter| *voter != id).collect();
                if !is_majority(&voters, |voter| self.is_up(voter)) {
                    return Some(Response::NotRemoved(RemoveError::Needed(NodeId(id))));
                }
                without(voters, BTreeSet::from([id]))
            }
        };
        tracing::info!("changing the site's nodes: {edit}");
        commit(&raft, edit).await.then_some(Response::Done)
    }

    /// Completes a change of voters that an earlier leader left half-way.
    pub async fn finish_change(&self, raft: &Raft) {
        if let Ok(_changing) = self.changing.try_lock()
            && self.roster().get_joint_config().len() > 1
        {
            commit(raft, ChangeMembers::AddVoterIds(BTreeSet::new())).await;
        }
    }

    fn is_up(&self, id: u64) -> bool {
        id == self.id()
            || self.link.peers.lock().report(id).is_some_and(|report| report.standing != Standing::Asking)
    }
}

fn without(voters: BTreeSet<u64>, gone: BTreeSet<u64>) -> ChangeMembers<u64, BasicNode> {
    ChangeMembers::Batch(vec![ChangeMembers::ReplaceAllVoters(voters), ChangeMembers::RemoveNodes(gone)])
}

async fn commit(raft: &Raft, edit: ChangeMembers<u64, BasicNode>) -> bool {
    let outcome = tokio::time::timeout(CHANGE_PATIENCE, raft.change_membership(edit, false)).await;
    if let Ok(Err(error)) = &outcome {
        tracing::info!("the change of nodes will have to be tried again: {error}");
    }
    matches!(outcome, Ok(Ok(_)))
}
