//! The restart rule: what a node must hear before it takes part in Raft again.
//!
//! An old disk looks like any restart, so a node that starts may have forgotten votes that it cast
//! and entries that it acknowledged. It asks the others, and gets two floors. It adopts the vote,
//! which is at least any that it cast to any effect. And it helps to elect nobody, itself included,
//! whose log ends below the other. `journal/restart-rule.md` has the argument.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::{Added, Founding};
use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

use crate::fitness::Fitness;
use crate::group::is_majority;
use crate::history::Point;
use crate::types::{LeaderId, LogId, Roster, Vote};

/// How far a node has come since it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    /// It only asks and answers questions.
    Asking,
    /// It runs Raft, but its log has not yet reached the floor.
    CatchingUp { floor: Option<LogId> },
    /// It remembers all that it must.
    Trusted,
}

impl Standing {
    pub fn may_vote_for(self, last: Option<LogId>) -> bool {
        match self {
            Self::Asking => false,
            Self::CatchingUp { floor } => last >= floor,
            Self::Trusted => true,
        }
    }
}

/// What a node says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub run: u64,
    pub standing: Standing,
    /// It knows that it has lost entries.
    pub incomplete: bool,
    /// It answers calls.
    pub ready: bool,
    /// Its owner has said that it holds all that it should, outside the log too.
    pub serves: bool,
    /// It is the leader that `vote` names.
    pub leading: bool,
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
    /// The newest membership in its log, and the newest that it has applied.
    pub roster: Roster,
    pub applied_roster: Roster,
    /// The site may have forgotten entries from this index on.
    pub cold_from: Option<u64>,
    /// By what it has applied.
    pub founding: Founding,
    pub point: Option<Point>,
    /// The nodes that it hears, and that have applied nothing else than it has.
    pub kin: BTreeSet<u64>,
    pub fitness: Fitness,
    /// How long a request that needs its disk must expect to wait.
    pub delay: Duration,
    /// See [`crate::trust`].
    #[serde(with = "Added::<4501>")]
    pub trusts_disk: bool,
    /// See [`crate::upgrade`].
    #[serde(with = "Added::<4505>")]
    pub upgraded_at: Option<u64>,
}

impl Report {
    /// What a node with an empty disk would say.
    pub fn blank(run: u64) -> Self {
        Self {
            run,
            standing: Standing::Asking,
            incomplete: true,
            ready: false,
            serves: false,
            leading: false,
            vote: None,
            last: None,
            roster: Roster::default(),
            applied_roster: Roster::default(),
            cold_from: None,
            founding: Founding::default(),
            point: None,
            kin: BTreeSet::new(),
            fitness: Fitness::default(),
            delay: Duration::ZERO,
            trusts_disk: false,
            upgraded_at: None,
        }
    }

    /// Whether it answers calls, and remembers all that it must.
    pub fn is_sound(&self) -> bool {
        self.ready && self.standing == Standing::Trusted
    }

    pub fn promise(&self) -> Option<LeaderId> {
        self.vote.map(|vote| vote.leader_id)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Floors {
    pub promise: Option<LeaderId>,
    pub log: Option<LogId>,
    /// Set if a majority has restarted, so that the site as a whole may have forgotten something.
    pub cold_from: Option<u64>,
}

/// The sets of voters that may still decide anything: the last that is known to be committed, and
/// any that may replace it.
pub(crate) fn electorates(reports: &BTreeMap<u64, Report>) -> Vec<&BTreeSet<u64>> {
    deciding_rosters(reports).flat_map(Roster::get_joint_config).collect()
}

fn deciding_rosters(reports: &BTreeMap<u64, Report>) -> impl Iterator<Item = &Roster> {
    let committed =
        reports.values().map(|report| &report.applied_roster).max_by_key(|roster| *roster.log_id());
    let newest = reports.values().max_by_key(|report| report.last).map(|report| &report.roster);
    committed.into_iter().chain(newest)
}

/// Adds a report for each voter whose address is now a newer node's. That is the same machine with a new disk,
/// so the voter will never answer, and counts as having said that it has lost everything.
pub(crate) fn speak_for_replaced(
    reports: &mut BTreeMap<u64, Report>,
    address_of: impl Fn(u64) -> Option<String>,
) {
    let mut replaced = BTreeMap::new();
    for roster in deciding_rosters(reports) {
        for voters in roster.get_joint_config() {
            let newcomers = || reports.iter().filter(|(id, _)| !voters.contains(id));
            for &voter in voters.iter().filter(|voter| !reports.contains_key(voter)) {
                let address = roster.get_node(&voter).map(|node| node.addr.clone());
                let successor = newcomers().find(|(id, _)| address.is_some() && address_of(**id) == address);
                replaced.extend(successor.map(|(_, report)| (voter, Report::blank(report.run))));
            }
        }
    }
    reports.extend(replaced);
}

/// Decides on `reports`, which include the asking node's own, and were all given after it started.
/// `None` means that it must wait. `has_waited` says that the other nodes have had time to start.
pub(crate) fn floors(me: u64, reports: &BTreeMap<u64, Report>, has_waited: bool) -> Option<Floors> {
    let electorates = electorates(reports);
    let voters: BTreeSet<u64> = electorates.iter().copied().flatten().copied().collect();
    // Witnesses are enough when no majority could have decided anything without one of them.
    let witnessed = |is_witness: &dyn Fn(u64, &Report) -> bool| {
        let absent = |id| !reports.get(&id).is_some_and(|report| is_witness(id, report));
        !voters.is_empty() && !electorates.iter().any(|voters| is_majority(voters, absent))
    };
    let is_trusted = |id, report: &Report| id != me && report.standing == Standing::Trusted;

    let heard = || voters.iter().filter_map(|id| reports.get(id));
    let promise = reports.values().map(Report::promise).max()?;
    let warm = witnessed(&is_trusted);
    // Only the leader is sure to hold an entry that is still on its way to a majority.
    let from_leader = warm && heard().any(|report| report.leading && report.promise() == promise);
    let from_everyone = heard().count() == voters.len() && witnessed(&|_, report| !report.incomplete);
    // This node's own word would do. With a majority's, a copy from before the promise was taken back is not enough.
    let is_whole = |id| reports.get(&id).is_some_and(|report| report.trusts_disk && !report.incomplete);
    let from_whole_disks =
        has_waited && is_whole(me) && electorates.iter().all(|voters| is_majority(voters, is_whole));

    let log = heard().map(|report| report.last).max()?;
    (from_leader || from_everyone || from_whole_disks).then_some(Floors {
        promise,
        log,
        cold_from: (!warm).then(|| log.next_index()),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Membership;

    fn floors(me: u64, reports: &BTreeMap<u64, Report>) -> Option<Floors> {
        super::floors(me, reports, true)
    }

    fn at(term: u64, index: u64) -> Option<LogId> {
        Some(LogId::new(LeaderId { term, node_id: 2 }, index))
    }

    fn roster(index: u64, voters: u64) -> Roster {
        Roster::new(at(1, index), Membership::new_with_defaults(vec![(1..=voters).collect()], []))
    }

    /// One letter for each of nodes 1, 2 and so on: Leader, Trusted, Restarted, Incomplete or down.
    /// Node 1 is asking, and its disk is old.
    fn site(nodes: &str) -> BTreeMap<u64, Report> {
        let report = |id, state| Report {
            run: 0,
            standing: if matches!(state, 'L' | 'T') { Standing::Trusted } else { Standing::Asking },
            incomplete: state == 'I',
            ready: false,
            serves: false,
            leading: state == 'L',
            vote: Some(Vote::new_committed(if id == 1 { 1 } else { 5 }, 2)),
            last: if id == 1 { at(1, 10) } else { at(5, 90) },
            roster: roster(3, nodes.len() as u64),
            applied_roster: roster(3, nodes.len() as u64),
            ..Report::blank(0)
        };
        (1..)
            .zip(nodes.chars())
            .filter(|(_, state)| *state != '-')
            .map(|(id, state)| (id, report(id, state)))
            .collect()
    }

    #[test]
    fn who_is_admitted_and_when_it_is_cold() {
        for nodes in ["RLT", "ILT", "RTT", "RL", "IT", "RLTT-", "ILTTR", "RTTTT"] {
            let promise = Some(LeaderId { term: 5, node_id: 2 });
            assert_eq!(
                floors(1, &site(nodes)),
                Some(Floors { promise, log: at(5, 90), cold_from: None }),
                "{nodes}"
            );
        }
        for nodes in ["RRR", "IRR", "RLR", "RRRTT", "IIRRR"] {
            assert_eq!(floors(1, &site(nodes)).unwrap().cold_from, Some(91), "{nodes}");
        }
        assert_eq!(floors(1, &site("R")).unwrap().cold_from, Some(11));
        for nodes in ["I", "R-", "RL-", "RR-", "IIL", "RLT--", "RLTR-", "RTTT-", "IIIRR"] {
            assert_eq!(floors(1, &site(nodes)), None, "{nodes}");
        }
    }

    #[test]
    fn a_majority_of_trusted_disks_does_without_the_rest() {
        let is_admitted = |nodes, trusted: &[u64], has_waited| {
            let mut reports = site(nodes);
            trusted.iter().for_each(|id| reports.get_mut(id).unwrap().trusts_disk = true);
            super::floors(1, &reports, has_waited).is_some()
        };
        assert!(is_admitted("RR-", &[1, 2], true) && is_admitted("RL-", &[1, 2], true));
        assert!(is_admitted("RRR--", &[1, 2, 3], true) && is_admitted("RRRI-", &[1, 2, 3, 4], true));
        assert!(!is_admitted("RR-", &[1, 2], false));
        assert!(!is_admitted("RR-", &[1], true) && !is_admitted("RR-", &[2], true));
        assert!(!is_admitted("IR-", &[1, 2], true) && !is_admitted("RI-", &[1, 2], true));
        assert!(!is_admitted("R--", &[1], true) && !is_admitted("RRRR-", &[2, 3, 4], true));
    }

    #[test]
    fn a_leader_that_may_have_been_deposed_is_no_authority() {
        let mut reports = site("RLTT-");
        reports.get_mut(&3).unwrap().vote = Some(Vote::new(6, 5));
        assert_eq!(floors(1, &reports), None);
    }

    #[test]
    fn members_that_an_old_disk_does_not_know_must_be_heard_too() {
        let mut reports = site("RRR");
        reports.get_mut(&3).unwrap().roster = roster(50, 5);
        assert_eq!(floors(1, &reports), None);
    }

    #[test]
    fn a_member_that_was_removed_need_not_be() {
        let mut reports = site("RR-");
        for id in [1, 2] {
            reports.get_mut(&id).unwrap().roster = roster(9, 2);
        }
        assert_eq!(floors(1, &reports), None, "the removal may not be committed");
        reports.get_mut(&2).unwrap().applied_roster = roster(9, 2);
        assert!(floors(1, &reports).is_some());
    }
}
