//! Changing the site's voters so that a majority of the new ones holds every byte.
//!
//! Raft carries the log over to a new majority, and knows nothing of the bytes. So whoever wants a change:
//!
//! 1. *Proposes* the new voters in the site log. From then on a save needs a majority of those too.
//! 2. Has each of them [fill](crate::bytes) itself with all that was secured before then, named yet or not.
//! 3. Once a majority has, makes sure that no sound copy and no staged write would go with a node that leaves.
//! 4. *Fixes* the proposal, and has Raft make the change.
//!
//! A save that the proposed voters cannot take withdraws the proposal unless it is fixed, and the work begins
//! again. So a new node that dies or fills up holds nobody up for long.

use std::time::Duration;

use futures_util::future::join_all;
use hawser_model::NodeId;
use hawser_sitelog as sitelog;
use hawser_tree::storage::{Rows, Table, Txn, load};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::bytes::{Filled, Filling, OnlyCopies};
use crate::order::{Answer, Order, Row};
use crate::{NodeStatus, Role, Site};

const LOOK_EVERY: Duration = Duration::from_millis(25);
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(250);
const REST_AFTER_REFUSAL: Duration = Duration::from_secs(5);

/// Raft is given this long to make a change, since saves cannot withdraw it meanwhile.
const CHANGE_PATIENCE: Duration = Duration::from_secs(10);

/// The change that is being prepared. There is one at a time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    /// Random.
    pub id: u64,
    pub voters: Vec<NodeId>,
    by: NodeId,
    pub change: Change,
    is_fixed: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Step {
    /// Refused while there is another, except that a removal goes before a node that is joining.
    Propose {
        id: u64,
        change: Change,
        voters: Vec<NodeId>,
    },
    Fix(u64),
    /// Refused if it is fixed.
    Withdraw(u64),
    /// Its proposer is done with it, one way or the other.
    End(u64),
}

/// Why a node was not removed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RemoveError {
    /// The site log would not have it.
    #[error(transparent)]
    Log(#[from] sitelog::RemoveError),
    /// The bytes would be left on too few nodes. It says what kept each of the others from copying them.
    #[error("without that node, files would be on too few of the site's disks: {0}")]
    Bytes(String),
    /// It is down, and no other node has sound bytes of so many files.
    #[error(
        "that node is down, and may have the only copies of {0} file(s) at this site\nhint: start it again. If it is gone \
         for good, add --lose-files: they then come from other sites, or go back to their earlier versions"
    )]
    OnlyCopies(usize),
    /// It is down, and no other node has so many old versions and deleted files.
    #[error(
        "that node is down, and may have the only copies of {0} old version(s) or deleted file(s)\nhint: start it again. \
         If it is gone for good, add --lose-files"
    )]
    OnlyHistory(usize),
    /// It is running, and has not saved all that programs have written there.
    #[error(
        "that node has open files whose last writes it has not been able to save\nhint: make room or close them, and try \
         again. To give those writes up, add --lose-files"
    )]
    Unsaved,
}

impl Proposal {
    pub fn load(rows: &dyn Rows) -> Option<Self> {
        load(rows, Table::Host, Row::Proposal.key())
    }

    pub fn is_majority(&self, nodes: &[NodeId]) -> bool {
        is_majority(&self.voters, nodes)
    }
}

fn is_majority(voters: &[NodeId], nodes: &[NodeId]) -> bool {
    2 * voters.iter().filter(|voter| nodes.contains(voter)).count() > voters.len()
}

/// Returns whether the step was carried out.
pub(crate) fn apply(txn: &mut Txn, by: NodeId, step: &Step) -> bool {
    let next = match (step, Proposal::load(txn)) {
        (Step::Propose { id, change, voters }, present)
            if present
                .as_ref()
                .is_none_or(|it| it.change == Change::Join && *change != Change::Join && !it.is_fixed) =>
        {
            Some(Proposal { id: *id, voters: voters.clone(), by, change: *change, is_fixed: false })
        }
        (Step::Fix(id), Some(it)) if it.id == *id => Some(Proposal { is_fixed: true, ..it }),
        (Step::Withdraw(id), Some(it)) if it.id == *id && !it.is_fixed => None,
        (Step::End(id), Some(it)) if it.id == *id => None,
        _ => return false,
    };
    match next {
        Some(proposal) => txn.put(Table::Host, Row::Proposal.key(), &proposal),
        None => txn.delete(Table::Host, Row::Proposal.key()),
    }
    true
}

/// Ends the proposal of a node that has restarted or been given up.
pub(crate) fn release(txn: &mut Txn, node: NodeId) {
    if Proposal::load(txn).is_some_and(|proposal| proposal.by == node) {
        txn.delete(Table::Host, Row::Proposal.key());
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Change {
    /// This node gets a vote, in place of any other at its address.
    Join,
    Remove(NodeId),
}

/// Why an attempt at a change came to nothing.
enum Setback {
    /// The next may succeed.
    Passing,
    Lasting(RemoveError),
}

/// Ends a proposal however its proposer's wait ends.
struct Proposed<'a>(&'a Site, u64);

impl Drop for Proposed<'_> {
    fn drop(&mut self) {
        let (site, id) = (self.0.clone(), self.1);
        // Not one of the site's tasks, since it is also dropped when those are ended.
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move {
                tokio::select! {
                    _ = site.submit(Order::Voters(Step::End(id))) => {}
                    _ = site.0.log.stopped() => {}
                }
            });
        }
    }
}

impl Site {
    /// Removes a node for good, once a majority of the others holds all the site's bytes. It tells
    /// `progress` what it is waiting for. A node that is down is not waited for. But unless `may_lose`, it
    /// stays if a file or an old version is on none of the others.
    pub async fn remove_node(
        &self,
        node: NodeId,
        may_lose: bool,
        progress: impl Fn(String),
    ) -> Result<(), RemoveError> {
        self.ready().await;
        let is_up = || self.nodes_up().contains(&node);
        while self.nodes().iter().any(|it| it.member.id == node) {
            let was_up = is_up();
            let remove = async {
                // Filling takes long, and brings nothing that only a node which is down has.
                if !was_up && !may_lose {
                    self.require_other_copies(node, was_up, &progress).await?;
                }
                let progress = &progress;
                let is_safe = |proposal| async move {
                    if was_up || !may_lose {
                        self.require_other_copies(node, was_up, &progress).await?;
                    }
                    if was_up {
                        progress("that node to save its open files".to_owned());
                        if !self.ask_for_last_writes(node, proposal).await && !may_lose {
                            return Err(Setback::Lasting(RemoveError::Unsaved));
                        }
                    }
                    while !was_up && !may_lose && !self.is_leaver_down_for_all(proposal).await {
                        progress(
                            "that node, which is running but cannot be reached from this one".to_owned(),
                        );
                        sleep(TRY_AGAIN_AFTER).await;
                    }
                    Ok(())
                };
                self.change_voters(Change::Remove(node), progress, is_safe).await
            };
            // What has been found holds only for a node that stays up, or down.
            let comes_or_goes = async {
                while is_up() == was_up || self.is_change_fixed() {
                    sleep(LOOK_EVERY).await;
                }
            };
            tokio::select! {
                biased;
                () = comes_or_goes => {}
                removed = remove => match removed {
                    Ok(()) => return Ok(()),
                    Err(Setback::Lasting(error)) => return Err(error),
                    Err(Setback::Passing) => sleep(TRY_AGAIN_AFTER).await,
                },
            }
        }
        Ok(self.0.log.remove(node).await?)
    }

    async fn require_other_copies(
        &self,
        leaver: NodeId,
        is_up: bool,
        progress: &impl Fn(String),
    ) -> Result<(), Setback> {
        progress("this node to see whether the others have every file".to_owned());
        Err(Setback::Lasting(match self.only_copies_on(leaver).await.ok_or(Setback::Passing)? {
            OnlyCopies { files: 0, history: 0 } => return Ok(()),
            OnlyCopies { files, history } if is_up => RemoveError::Bytes(format!(
                "the others have not been able to copy {} version(s) from it (see their logs, and try again)",
                files + history
            )),
            OnlyCopies { files: 0, history } => RemoveError::OnlyHistory(history),
            OnlyCopies { files, .. } => RemoveError::OnlyCopies(files),
        }))
    }

    fn is_change_fixed(&self) -> bool {
        Proposal::load(&self.view()).is_some_and(|proposal| proposal.is_fixed)
    }

    /// Tries to make this node a voter.
    pub(crate) async fn seek_vote(&self) {
        loop {
            match self.change_voters(Change::Join, &drop, |_| async { Ok(()) }).await {
                Ok(()) => return,
                Err(Setback::Lasting(RemoveError::Bytes(why))) => {
                    tracing::warn!("this node cannot count toward the majority yet: {why}");
                    return sleep(REST_AFTER_REFUSAL).await;
                }
                Err(Setback::Lasting(_)) => return,
                Err(Setback::Passing) => sleep(TRY_AGAIN_AFTER).await,
            }
        }
    }

    fn voters_after(&self, change: Change) -> Vec<NodeId> {
        self.0.log.refresh_group();
        let nodes = self.nodes();
        let me = nodes.iter().find(|node| node.member.id == self.node());
        let votes = |node: &&NodeStatus| match change {
            Change::Join if me.is_some_and(|me| me.member.address == node.member.address) => {
                node.member.id == self.node()
            }
            Change::Join => node.voter,
            Change::Remove(leaver) => node.voter && node.member.id != leaver,
        };
        nodes.iter().filter(votes).map(|node| node.member.id).collect()
    }

    /// `is_safe` is given the proposal, and has the last word before that is fixed.
    async fn change_voters<F: Future<Output = Result<(), Setback>>>(
        &self,
        change: Change,
        progress: &impl Fn(String),
        is_safe: impl FnOnce(u64) -> F,
    ) -> Result<(), Setback> {
        let (id, voters, up) = (rand::random(), self.voters_after(change), self.nodes_up());
        let least = match change {
            Change::Remove(node) if !is_majority(&voters, &up) => {
                return Err(Setback::Lasting(sitelog::RemoveError::Needed(node).into()));
            }
            // Only this takes copies out of reach, so only this waits for room for the history.
            Change::Remove(node) if up.contains(&node) => Filled::Unsure,
            _ => Filled::NoRoomForHistory,
        };
        let _proposed = Proposed(self, id);
        if !self.take_step(Step::Propose { id, change, voters: voters.clone() }).await {
            progress("another change of the site's nodes".to_owned());
            return Err(Setback::Passing);
        }
        // A node that is down and has no vote takes no copy away that a majority could count on.
        let is_idle =
            |it: &NodeStatus| change == Change::Remove(it.member.id) && !it.voter && it.role == Role::Down;
        if !self.nodes().iter().any(is_idle) {
            self.await_filling(id, &voters, least, progress).await?;
        }
        is_safe(id).await?;
        if self.voters_after(change) != voters || !self.take_step(Step::Fix(id)).await {
            return Err(Setback::Passing);
        }
        let make = async {
            match change {
                Change::Join => self.0.log.promote().await.map_err(|_| sitelog::RemoveError::Stopped),
                Change::Remove(node) => self.0.log.remove(node).await,
            }
        };
        let made = timeout(CHANGE_PATIENCE, make).await.map_err(|_| Setback::Passing)?;
        made.map_err(|error| Setback::Lasting(error.into()))
    }

    /// Waits until a majority of `voters` is filled as far as `least`.
    async fn await_filling(
        &self,
        proposal: u64,
        voters: &[NodeId],
        least: Filled,
        progress: &impl Fn(String),
    ) -> Result<(), Setback> {
        while Proposal::load(&self.view()).is_some_and(|present| present.id == proposal) {
            let mut nodes = self.nodes();
            nodes.retain(|node| voters.contains(&node.member.id));
            let answers = join_all(nodes.iter().map(|node| self.ask_filling(node, proposal))).await;
            let (mut filled, mut hopeful, mut notes) = (Vec::new(), Vec::new(), Vec::new());
            for (NodeStatus { member, role, .. }, answer) in nodes.into_iter().zip(answers) {
                let (is_hopeful, note) = match answer {
                    Some(Filling::Done(how_far)) if how_far >= least => {
                        filled.push(member.id);
                        hopeful.push(member.id);
                        continue;
                    }
                    Some(Filling::Done(how_far)) => (false, how_far.to_string()),
                    Some(Filling::Copied { bytes }) => (true, format!("has copied {} MiB", bytes >> 20)),
                    None if role == Role::Down => (false, "is down".to_owned()),
                    None => (true, "does not answer".to_owned()),
                };
                hopeful.extend(is_hopeful.then_some(member.id));
                notes.push(format!("{} {note}", member.address));
            }
            if is_majority(voters, &filled) {
                return Ok(());
            } else if !is_majority(voters, &hopeful) {
                return Err(Setback::Lasting(RemoveError::Bytes(notes.join("; "))));
            }
            progress(format!("the other nodes to hold all of the site's files ({})", notes.join("; ")));
            sleep(LOOK_EVERY).await;
        }
        Err(Setback::Passing)
    }

    /// For a save that the proposed voters cannot take.
    pub(crate) async fn withdraw(&self, proposal: &Proposal) {
        if !proposal.is_fixed {
            self.take_step(Step::Withdraw(proposal.id)).await;
        }
    }

    pub(crate) fn nodes_up(&self) -> Vec<NodeId> {
        self.nodes().iter().filter(|node| node.role != Role::Down).map(|node| node.member.id).collect()
    }

    async fn take_step(&self, step: Step) -> bool {
        matches!(self.submit(Order::Voters(step)).await, Answer::Done)
    }
}
