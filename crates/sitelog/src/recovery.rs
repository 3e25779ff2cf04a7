//! The way out when a majority is gone for good, or when a restarted site waits for a node that
//! will never come: the survivor with the longest log declares itself the only voter.
//!
//! This is the one place where the log is changed without a majority, so it is never automatic.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use std::{fmt, io};

use hawser_model::{Founding, NodeId};
use openraft::{BasicNode, LogIdOptionExt};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::admission::{self, Report, Standing};
use crate::error::RecoverError;
use crate::group::{Member, is_majority};
use crate::machine::Index;
use crate::node::{Node, member};
use crate::types::{LeaderId, Membership, Vote, first_term, founding_of, membership_entry};
use crate::wal::Record;
use crate::wire::{Request, Response};

const PATIENCE: Duration = Duration::from_secs(60);

/// A node that answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survivor {
    /// Who it is.
    pub member: Member,
    /// Where its log ends.
    pub last: Option<Index>,
    /// Whether it is known to have lost part of its log.
    pub incomplete: bool,
}

/// What a recovery would do, and what it may cost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryPlan {
    /// The nodes that stay. The site carries on from the log of the first.
    pub survivors: Vec<Survivor>,
    /// The nodes that are removed, and can never come back with their present disks.
    pub lost: Vec<Member>,
    /// Whether the lost and the incomplete nodes were a majority, and so may have acknowledged
    /// commands that no survivor has. If not, only an old copy of a disk can have hidden any.
    pub may_lose: bool,
    /// The life of the site that this is to replace, if that is why it is done.
    pub after: Option<Founding>,
}

impl RecoveryPlan {
    /// Logs may grow a little while an administrator reads the plan; that changes nothing.
    fn is_as_good_as(&self, agreed: &Self) -> bool {
        let heir = |plan: &Self| plan.survivors.first().map(|heir| heir.member.id);
        (heir(self), &self.lost, self.may_lose) == (heir(agreed), &agreed.lost, agreed.may_lose)
    }
}

/// For the administrator who must agree to it.
impl fmt::Display for RecoveryPlan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "The site would carry on from the log of the first of these nodes:")?;
        for Survivor { member, last, incomplete } in &self.survivors {
            let log = last.map_or("its log is empty".into(), |last| format!("its log ends at {}", last.0));
            let note = if *incomplete { ", and it is known to have lost entries" } else { "" };
            writeln!(f, "  {} ({}): {log}{note}", member.address, member.id)?;
        }
        if !self.lost.is_empty() {
            writeln!(f, "These would be removed for good. Make sure that none of them is still running:")?;
            for member in &self.lost {
                writeln!(f, "  {} ({})", member.address, member.id)?;
            }
        }
        f.write_str(if self.survivors.iter().all(|survivor| survivor.last.is_none()) {
            "No node above has any data, so the site would refill from other sites.\n\
             SAVES WILL BE MISSING if they had not reached another site."
        } else if self.after.is_some() {
            "The fleet has gone on with other nodes as this site. These would take their place, and those be refused.\n\
             SAVES MAY BE MISSING: those that only the others hold, and those here that the fleet has given up on.\n\
             First run `hawser site rescue` here, and at the others if they still exist."
        } else if self.may_lose {
            "SAVES MAY BE MISSING. A majority has lost its data, and may have acknowledged saves that no node\n\
             above has, or whose bytes none has. Those that had reached another site will come back from there."
        } else {
            "No save will be missing, unless a node above was started from an old copy of its disk."
        })
    }
}

/// A request to the supervisor, which alone may stop Raft.
pub(crate) struct Order {
    pub plan: RecoveryPlan,
    pub done: oneshot::Sender<()>,
}

/// `contacts` are all the nodes that have been heard of.
fn plan(
    reports: &BTreeMap<u64, Report>,
    contacts: Vec<Member>,
    after: Option<Founding>,
) -> Result<RecoveryPlan, RecoverError> {
    let electorates = admission::electorates(reports);
    let best =
        reports.values().filter(|report| report.roster.log_id().is_some()).max_by_key(|report| report.last);
    if after.is_none() {
        let best = best.ok_or(RecoverError::NothingLeft)?;
        // A node whose floor is an entry that died with its holder never votes.
        let takes_part = |id| reports.get(&id).is_some_and(|report| report.standing.may_vote_for(best.last));
        if electorates.iter().all(|voters| is_majority(voters, takes_part)) {
            return Err(RecoverError::NotNeeded);
        }
    }

    let nodes = best.map_or(contacts, |best| {
        let nodes: BTreeMap<_, _> = best.applied_roster.nodes().chain(best.roster.nodes()).collect();
        nodes.into_iter().map(member).collect()
    });
    let (mut survivors, mut lost): (Vec<_>, Vec<_>) =
        nodes.into_iter().partition(|member| reports.contains_key(&member.id.0));
    if best.is_none() {
        lost.retain(|former| survivors.iter().all(|survivor| survivor.address != former.address));
    }
    if survivors.is_empty() {
        return Err(RecoverError::NothingLeft);
    }
    // A leader that went on beside the heir could commit what the heir lacks.
    survivors.sort_by_key(|member| {
        let report = &reports[&member.id.0];
        (std::cmp::Reverse((report.leading && after.is_some(), report.last)), member.id)
    });
    let survivors = survivors.into_iter().map(|member| {
        let report = &reports[&member.id.0];
        Survivor { member, last: report.last.index().map(Index), incomplete: report.incomplete }
    });
    let is_gone = |id| reports.get(&id).is_none_or(|report| report.incomplete);
    let may_lose = best.is_none() || electorates.iter().any(|voters| is_majority(voters, is_gone));
    Ok(RecoveryPlan { survivors: survivors.collect(), lost, may_lose, after })
}

impl Node {
    pub fn all_reports(&self) -> BTreeMap<u64, Report> {
        let mut reports = self.link.peers.lock().reports();
        reports.insert(self.id(), self.report());
        reports
    }

    pub fn plan_recovery(&self, after: Option<Founding>) -> Result<RecoveryPlan, RecoverError> {
        if self.is_outdated() {
            return Err(RecoverError::Outdated);
        }
        let contacts = self.contacts().into_values().chain([self.config.me.clone()]).collect();
        plan(&self.all_reports(), contacts, after)
    }

    pub async fn recover(&self, plan: &RecoveryPlan) -> Result<(), RecoverError> {
        let heir = &plan.survivors.first().ok_or(RecoverError::NothingLeft)?.member;
        if heir.id == NodeId(self.id()) {
            return self.carry_on(plan.clone()).await;
        }
        match self.link.call(heir, &Request::Recover(plan.clone()), PATIENCE).await {
            Some(Response::Done) => Ok(()),
            Some(Response::NotRecovered(error)) => Err(error),
            _ => Err(RecoverError::NoAnswer),
        }
    }

    /// Runs on the heir, which must see the site as the administrator did.
    pub async fn carry_on(&self, agreed: RecoveryPlan) -> Result<(), RecoverError> {
        let plan = self.plan_recovery(agreed.after)?;
        if !plan.is_as_good_as(&agreed)
            || plan.survivors.first().is_none_or(|heir| heir.member.id.0 != self.id())
        {
            return Err(RecoverError::PlanChanged);
        }
        let (done, outcome) = oneshot::channel();
        self.recoveries.try_send(Order { plan, done }).map_err(|_| RecoverError::NoAnswer)?;
        outcome.await.map_err(|_| RecoverError::NoAnswer)
    }

    /// With Raft stopped: adds the new membership to the log, and takes all of the log as committed.
    pub async fn take_over(&self, plan: &RecoveryPlan) -> io::Result<()> {
        let mut reports = self.link.peers.lock().rivals().into_values().collect::<Vec<_>>();
        reports.extend(self.all_reports().into_values());
        let latest = reports.iter().filter_map(Report::promise).map(founding_of).chain(plan.after).max();
        let founding = latest.unwrap_or_default().next(rand::random());
        let leader = LeaderId { term: first_term(founding), node_id: self.id() };
        let nodes =
            plan.survivors.iter().map(|node| (node.member.id.0, BasicNode::new(&node.member.address)));
        let membership =
            Membership::new(vec![BTreeSet::from([self.id()])], nodes.collect::<BTreeMap<_, _>>());
        let index = self.store.log().last().next_index();
        tracing::warn!("recovering the site by force, from entry {index} on: {plan:?}");

        self.link.peers.lock().note_cold(Some(index));
        let entry = membership_entry(leader, index, membership.map_err(io::Error::other)?);
        let vote = Vote::new(leader.term, self.id());
        self.store.write(vec![Record::Vote(vote), Record::Append(entry), Record::Incomplete(false)]).await?;
        self.apply_whole_log().await?;
        *self.standing.lock() = Standing::Trusted;
        Ok(())
    }

    /// With Raft stopped: applies the rest of the log, committed or not.
    pub async fn apply_whole_log(&self) -> io::Result<()> {
        loop {
            let next = self.machine.progress.borrow().applied.next_index();
            let Some(entry) = self.store.log().entries.get(&next).cloned() else { return Ok(()) };
            self.machine.apply_entries(vec![entry]).await?;
        }
    }
}
