//! That calls are answered: not refused, not kept waiting, and not by a node that falls over.

use rustix::io::Errno;

use super::evidence::{Evidence, LOST_RACE};
use super::outages::{ever, holds, longest_without};
use super::{Promise, Verdict, Violation, seconds};
use crate::history::{Call, Fault, FaultKind, Micros, Op, Outcome, SECOND};
use crate::layout::{Area, Collection, Dial, site_of};

/// Far longer than an election on a busy machine, and shorter than most wide-area cuts.
const LONGEST_CALL: Micros = 10 * SECOND;
/// How long a node may take to serve again once nothing is wrong at its site.
const LONGEST_RECOVERY: Micros = 45 * SECOND;

pub fn check(evidence: &Evidence, verdict: &mut Verdict) {
    let end = evidence.end();
    for call in &evidence.calls {
        if matches!(call.outcome, Outcome::Failed(_)) && !may_fail(evidence, call) {
            let promise = match call.op {
                Op::Refill(_) => Promise::DeletingFreesSpace,
                _ if crowded_out(evidence, call) => Promise::RoomForLocalSaves,
                _ => Promise::NoRefusal,
            };
            verdict.accuse(promise, "a call failed, and no fault explains that", &[call]);
        }
        verdict.count("saves refused for lack of room", usize::from(call.failed_with(&[Errno::NOSPC])));
        if evidence.faults.is_some() && call.end.min(end) - call.start >= LONGEST_CALL {
            check_wait(evidence, call, call.end.min(end), verdict);
        }
    }
    evidence.faults().iter().for_each(|fault| check_recovery(evidence, fault, end, verdict));

    for node in evidence.fleet.nodes() {
        let calls = || evidence.calls.iter().filter(|call| *call.node == node && call.acknowledged());
        let saved = calls().any(|call| matches!(call.op, Op::Save(_)));
        if !saved || !calls().any(|call| matches!(call.op, Op::Read(_))) {
            verdict.accuse(Promise::Exercised, format!("{node} never saved, or never read"), &[]);
        }
    }
}

fn may_fail(evidence: &Evidence, call: &Call) -> bool {
    let during = |test| ever(evidence, &call.node, call.start, call.end, test);
    let unrecorded = evidence.faults.is_none();
    let path = call.op.path();
    let in_a_race = match Area::of(path) {
        Area::Tree => call.failed_with(LOST_RACE),
        Area::Shared => {
            call.failed_with(&[Errno::NOENT, Errno::EXIST]) && evidence.unravelled(path).is_some()
        }
        Area::Own(_) => call.failed_with(&[Errno::EXIST]) && Collection::at(path) == Some(Collection::Claims),
        Area::Other => call.failed_with(&[Errno::NOENT]) && matches!(call.op, Op::Delete(_)),
    };
    // That the node died is judged once, in `check_recovery`.
    let mount_is_dead = call.failed_with(&[Errno::NOTCONN, Errno::CONNABORTED]);
    let node_is_ending = evidence.faults().iter().any(|fault| {
        fault.kind.ends_nodes()
            && fault.hits(&call.node)
            && fault.began <= call.end
            && call.start <= fault.lifted
    });
    let excused = match call.op {
        Op::Refill(_) => return false,
        Op::Wait => true,
        Op::Status | Op::PathStatus(_) | Op::Attach => {
            unrecorded
                || during(|it| it.is_degraded())
                || matches!(call.op, Op::PathStatus(_)) && was_missing(evidence, call)
        }
        // A dial may turn between the listing and the question.
        Op::State(_) => {
            call.failed_with(&[Errno::NOENT]) && (Dial::around(path).is_some() || was_missing(evidence, call))
        }
        // A lock is lost when its node is given up for dead.
        Op::Add(..) if Collection::at(path) == Some(Collection::Ledger) && call.failed_with(&[Errno::IO]) => {
            unrecorded || during(|it| it.is_stranded())
        }
        _ => call.failed_with(&[Errno::NOSPC]) && lacks_room(evidence, call),
    };
    in_a_race || mount_is_dead || node_is_ending || excused
}

fn crowded_out(evidence: &Evidence, call: &Call) -> bool {
    let met = |fault: &Fault| fault.hits(&call.node) && fault.began <= call.end && call.start <= fault.over;
    call.failed_with(&[Errno::NOSPC])
        && evidence.faults().iter().any(|fault| fault.kind == FaultKind::Influx && met(fault))
}

/// Whether the call needs room, and met a full disk. Reads, renames and deletes need none.
fn lacks_room(evidence: &Evidence, call: &Call) -> bool {
    let needs_room = match &call.op {
        Op::Turn(path, _) => !matches!(Dial::at(path), Some(Dial::Name | Dial::Folder)),
        op => matches!(op, Op::Save(_) | Op::Add(..) | Op::MakeDir(_) | Op::Link(_) | Op::Mark(_)),
    };
    needs_room && ever(evidence, &call.node, call.start, call.end, |it| it.is_full())
}

/// Whether the file may have been without its name, in the gap of a save.
fn was_missing(evidence: &Evidence, call: &Call) -> bool {
    let path = call.op.path();
    evidence.unravelled(path).is_some()
        || evidence.saves_of(path).iter().any(|saved| {
            saved.save.pattern.vacates()
                && saved.call.site() == call.site()
                && evidence.overlap(saved.call, call)
        })
}

fn check_wait(evidence: &Evidence, call: &Call, end: Micros, verdict: &mut Verdict) {
    let takes_lock =
        Collection::at(call.op.path()) == Some(Collection::Ledger) && matches!(call.op, Op::Add(..));
    let waited = longest_without(evidence, call.start, end, |time| {
        holds(
            evidence,
            &call.node,
            time,
            if takes_lock { |it| it.is_degraded() } else { |it| it.is_stranded() },
        )
    });
    if waited >= LONGEST_CALL * evidence.slowness && !matches!(call.op, Op::Wait | Op::Survey) {
        let claim = format!("a call waited {} s while its node could reach a majority", seconds(waited));
        verdict.accuse(Promise::NoWaiting, claim, &[call]);
    }
}

fn check_recovery(evidence: &Evidence, fault: &Fault, end: Micros, verdict: &mut Verdict) {
    let mut accuse = |account| {
        verdict.violations.push(Violation { promise: Promise::NodesRecover, at: fault.began, account });
    };
    let Some(node) = fault.targets.first().filter(|_| fault.kind.disables_nodes()) else { return };
    // A node may stop on finding its data damaged, if it says so.
    let damaged =
        |other: &Fault| other.kind == FaultKind::Damage && other.hits(node) && other.began < fault.began;
    if fault.kind == FaultKind::Exit
        && !(evidence.faults().iter().any(damaged) && fault.detail.contains("damaged"))
    {
        accuse(format!("{node} ended badly or by itself: {}", fault.detail));
    }

    let troubled = |time| {
        evidence.faults().iter().any(|other| {
            (other.kind.disables_nodes() || other.kind.fills_disks())
                && other.targets.iter().any(|target| site_of(target) == site_of(node))
                && (other.began..other.lifted).contains(&time)
        })
    };
    let waited = longest_without(evidence, fault.began, fault.over.min(end).max(fault.began), troubled);
    if waited >= LONGEST_RECOVERY * evidence.slowness {
        let (kind, targets) = (fault.kind, &fault.targets);
        accuse(format!(
            "after {kind:?}, {targets:?} did not serve for {} s with nothing wrong",
            seconds(waited)
        ));
    }
}
