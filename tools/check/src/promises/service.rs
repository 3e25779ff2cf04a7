//! That calls are answered: not refused, not kept waiting, and not by a node that falls over.

use std::collections::{BTreeMap, BTreeSet};

use rustix::io::Errno;

use super::evidence::{Evidence, LOST_RACE};
use super::outages::{Condition, ever, holds, longest_without};
use super::{Promise, Verdict, Violation, seconds};
use crate::history::{Call, Fault, FaultKind, Micros, Op, Outcome, Pattern, SECOND, Syscall, UNDER_A_LOCK};
use crate::layout::{Area, Collection, Dial, site_of};

/// Far longer than an election on a busy machine, and shorter than most wide-area cuts.
const LONGEST_CALL: Micros = 10 * SECOND;
/// How long a node may take to serve again once nothing is wrong at its site.
const LONGEST_RECOVERY: Micros = 45 * SECOND;

/// For how long SQLite itself tries again, when another node is using a write-ahead log.
const SQLITE_RETRIES: Micros = 11 * SECOND;
/// `docs/sqlite.md` has a program wait out another node's turn of this length at a write-ahead log,
const LONGEST_TURN: Micros = 17 * SECOND;
/// and several turns of this length together.
const LONGEST_QUEUE: Micros = 50 * SECOND;
/// So many calls of one kind cannot all fail by chance.
const ENOUGH_TRIES: usize = 20;

pub fn check(evidence: &Evidence, verdict: &mut Verdict) {
    let end = evidence.end();
    for call in &evidence.calls {
        if matches!(call.outcome, Outcome::Failed(_)) && !may_fail(evidence, call) {
            let promise = match call.op {
                Op::Refill(_) => Promise::DeletingFreesSpace,
                Op::Restore(..) | Op::Recall(_) => Promise::RestoresWork,
                _ if is_database(call) && call.failed_with(&[Errno::UCLEAN]) => Promise::SoundDatabases,
                _ if crowded_out(evidence, call) => Promise::RoomForLocalSaves,
                _ => Promise::NoRefusal,
            };
            verdict.accuse(promise, "a call failed, and no fault explains that", &[call]);
        }
        verdict.count("saves refused for lack of room", usize::from(call.failed_with(&[Errno::NOSPC])));
        if evidence.faults.is_some() && call.end.min(end) - call.start >= LONGEST_CALL / 4 {
            check_wait(evidence, call, call.end.min(end), verdict);
        }
    }
    evidence.faults().iter().for_each(|fault| check_recovery(evidence, fault, end, verdict));

    for node in evidence.fleet.nodes() {
        let calls = || evidence.calls.iter().filter(|call| *call.node == node && call.acknowledged());
        let saved = calls().any(|call| matches!(call.op, Op::Save(_) | Op::Fuzz(_, Syscall::Make, _)));
        if !saved || !calls().any(|call| matches!(call.op, Op::Read(_) | Op::Fuzz(_, Syscall::Look, _))) {
            verdict.accuse(Promise::Exercised, format!("{node} never saved, or never read"), &[]);
        }
    }
    check_attempts(evidence, verdict);
}

/// Some calls may always fail, for a busy lock or a lost race. But if all of a kind do, nothing was tested.
fn check_attempts(evidence: &Evidence, verdict: &mut Verdict) {
    let mut kinds: BTreeMap<_, (usize, bool)> = BTreeMap::new();
    for call in &evidence.calls {
        let kind = match &call.op {
            Op::Add(path, _) if is_database(call) => format!("a commit in mode {:?}", Collection::at(path)),
            Op::Hold(_) => "a lock".into(),
            Op::Resolve { .. } => "`hawser resolve`".into(),
            Op::Confide(..) => "saving a secret".into(),
            Op::Fuzz(_, syscall, _) if *syscall != Syscall::Command => format!("a fuzzer's {syscall:?}"),
            _ => continue,
        };
        let (tries, worked) = kinds.entry(kind).or_default();
        (*tries, *worked) = (*tries + 1, *worked || call.acknowledged());
    }
    for (kind, _) in kinds.iter().filter(|(_, (tries, worked))| *tries >= ENOUGH_TRIES && !worked) {
        verdict.accuse(Promise::Exercised, format!("{kind} never succeeded"), &[]);
    }
}

fn is_database(call: &Call) -> bool {
    Collection::at(call.op.path()).is_some_and(Collection::is_database)
}

/// Whether SQLite failed with `SQLITE_IOERR_READ`, for which a full disk is no excuse.
fn could_not_read(call: &Call) -> bool {
    matches!(&call.outcome, Outcome::Failed(error) if error.text.contains("extended_code: 266"))
}

/// The errors that such a call could get on a local disk, among other users and programs.
fn is_sensible(syscall: Syscall, call: &Call) -> bool {
    const BARRED: &[Errno] = &[Errno::ACCESS, Errno::PERM];
    const BY_NAME: &[Errno] = &[Errno::NOENT, Errno::NOTDIR, Errno::LOOP, Errno::ACCESS];
    // `docs/semantics.md` allows `ESTALE` where another site replaces the file twice during the call.
    let errors: &[&[Errno]] = match syscall {
        Syscall::Open => &[BY_NAME, &[Errno::EXIST, Errno::ISDIR, Errno::STALE]],
        Syscall::Look => &[BY_NAME, &[Errno::ISDIR]],
        Syscall::Make => &[BY_NAME, BARRED, &[Errno::EXIST, Errno::ISDIR, Errno::NOTEMPTY, Errno::STALE]],
        Syscall::Remove => &[BY_NAME, &[Errno::ISDIR, Errno::NOTEMPTY]],
        Syscall::Rename => &[BY_NAME, LOST_RACE],
        Syscall::Mark => &[BY_NAME, BARRED, &[Errno::ISDIR, Errno::NODATA, Errno::STALE]],
        // The fuzzer does not mind in which mode it has opened a file.
        Syscall::Read => &[&[Errno::BADF, Errno::ISDIR]],
        Syscall::Write => &[],
        Syscall::MarkOpen => &[BARRED],
        Syscall::Lock => &[&[Errno::AGAIN, Errno::BADF]],
        Syscall::Command => return is_refusal(call),
    };
    errors.iter().any(|errors| call.failed_with(errors))
}

/// Whether a command said no, as opposed to crashing.
fn is_refusal(call: &Call) -> bool {
    matches!(&call.outcome, Outcome::Failed(error) if error.text.starts_with("exit status: 1:"))
}

/// Whether a site may have to ask the others for an old version: some node of it has had to give its history up.
fn may_lack_history(evidence: &Evidence, call: &Call) -> bool {
    use FaultKind::*;
    let costs_history = |fault: &Fault| {
        (fault.kind.fills_disks()
            || fault.kind.is_disaster()
            || matches!(fault.kind, Influx | EmptyDisk | OldDisk | Damage))
            && fault.targets.iter().any(|node| site_of(node) == call.site())
            && fault.began <= call.end
    };
    evidence.forgets_by(call.end) || evidence.faults().iter().any(costs_history)
}

/// Whether no site may have an old version any more. Others need never have fetched it, so it is enough that
/// a majority of its own site's nodes have lost it.
fn may_be_gone(evidence: &Evidence, call: &Call) -> bool {
    use FaultKind::*;
    let saved = match call.op {
        Op::Restore(_, version) => evidence.by_version.get(&version).map_or(0, |saved| saved.call.start),
        _ => 0,
    };
    let losses = evidence.faults().iter().filter(|fault| {
        // A disk that has been full keeps no history for the next ten minutes.
        let is_full = fault.kind.fills_disks() || fault.kind == Influx;
        let is_lost = fault.kind.is_disaster() || matches!(fault.kind, EmptyDisk | OldDisk | Damage);
        fault.began <= call.end && (is_full || is_lost && saved <= fault.over)
    });
    let nodes = losses.flat_map(|fault| &fault.targets).filter(|node| site_of(node) == call.site());
    evidence.forgets_by(call.end)
        || 2 * nodes.collect::<BTreeSet<_>>().len() > evidence.fleet.size_of(call.site())
}

/// Whether some site, which may be the only one to have a version, may have been out of reach at this moment.
fn is_a_site_away(evidence: &Evidence, time: Micros) -> bool {
    use FaultKind::*;
    let is_on_a_link = |fault: &Fault| {
        matches!(fault.kind, Partition | CutBetween | Flap | BadLink)
            && (fault.began..fault.over).contains(&time)
    };
    let is_stranded = |node: &String| holds(evidence, node, time, |it| it.is_stranded());
    evidence.faults().iter().any(is_on_a_link)
        || evidence.fleet.0.iter().any(|site| site.node_names().iter().all(is_stranded))
}

/// Whether SQLite may have been trying again and again for the index of a write-ahead log: another node of the
/// site had it open, or this one had lost its locks.
fn may_await_index(evidence: &Evidence, call: &Call) -> bool {
    let path = call.op.path();
    let is_open = |other: &Call| {
        let is_its_close = |it: &&Call| {
            it.client == other.client && it.start >= other.start && it.op == Op::Close(path.into())
        };
        let closed = evidence.calls.iter().filter(is_its_close).map(|close| close.end).min();
        other.start < call.end && closed.is_none_or(|closed| call.start < closed)
    };
    let mut neighbours = evidence.calls.iter().filter(|it| it.site() == call.site() && it.node != call.node);
    Collection::at(path) == Some(Collection::Wal)
        && (neighbours.any(|other| other.op.path() == path && is_open(other))
            || ever(evidence, &call.node, call.exposed_from(), call.end, |it| it.is_stranded()))
}

/// For how long a call on a write-ahead log was behind nodes that then passed its index on to a third. Its wait
/// begins afresh with each such turn, but not so often that a node could have gone ahead of it twice.
fn behind_earlier_turns(evidence: &Evidence, call: &Call) -> Micros {
    let is_next_door =
        |it: &&Call| it.site() == call.site() && it.node != call.node && it.op.path() == call.op.path();
    let (closes, mut uses): (Vec<&Call>, Vec<&Call>) =
        evidence.calls.iter().filter(is_next_door).partition(|it| matches!(it.op, Op::Close(_)));
    // Only a call that succeeded proves that its node had the index.
    uses.retain(|it| it.acknowledged() && it.end < call.end);
    uses.sort_by_key(|it| it.end);
    let handovers = uses.windows(2).filter(|pair| pair[0].node != pair[1].node).filter_map(|pair| {
        let ends_turn =
            |it: &&&Call| it.node == pair[0].node && (pair[0].end..pair[1].end).contains(&it.start);
        closes.iter().filter(ends_turn).map(|close| close.end.min(pair[1].end)).max()
    });
    let most = evidence.fleet.size_of(call.site()).saturating_sub(2);
    let times: Vec<_> =
        [call.start].into_iter().chain(handovers.filter(|time| *time > call.start).take(most)).collect();
    let turns: Micros = times.windows(2).map(|pair| (pair[1] - pair[0]).min(LONGEST_TURN)).sum();
    turns.min(LONGEST_QUEUE - LONGEST_TURN)
}

fn may_fail(evidence: &Evidence, call: &Call) -> bool {
    let during = |test| ever(evidence, &call.node, call.exposed_from(), call.end, test);
    let unrecorded = evidence.faults.is_none();
    let path = call.op.path();
    let in_a_race = match Area::of(path) {
        Area::Tree => call.failed_with(LOST_RACE),
        Area::Shared => {
            call.failed_with(&[Errno::NOENT, Errno::EXIST]) && evidence.unravelled(path).is_some()
        }
        Area::Own(_) => call.failed_with(&[Errno::EXIST]) && Collection::at(path) == Some(Collection::Claims),
        Area::Homes => {
            call.failed_with(LOST_RACE) || call.failed_with(&[Errno::ACCESS, Errno::LOOP]) || is_refusal(call)
        }
        Area::Fuzz => matches!(call.op, Op::Fuzz(_, syscall, _) if is_sensible(syscall, call)),
        Area::Disputed if matches!(call.op, Op::Hold(_)) => call.failed_with(&[Errno::AGAIN]),
        // One site's `--keep both` can rename what another takes for the original, and leave the name vacant.
        Area::Disputed => call.failed_with(&[Errno::NOENT, Errno::EXIST]) && !may_hold_lock(call),
        Area::Archive => false,
        Area::Other => call.failed_with(&[Errno::NOENT]) && matches!(call.op, Op::Delete(_)),
    };
    // That the node died is judged once, in `check_recovery`.
    let mount_is_dead = call.failed_with(&[Errno::NOTCONN, Errno::CONNABORTED]);
    // A disaster kills every node of its site, but is recorded with those that come back. A read that is under way on
    // another may get this error from the kernel.
    let is_lost_in = |fault: &Fault| {
        fault.kind.is_disaster()
            && fault.targets.iter().any(|node| site_of(node) == call.site())
            && call.failed_with(&[Errno::PERM])
    };
    let node_is_ending = evidence.faults().iter().any(|fault| {
        fault.kind.ends_nodes()
            && (fault.hits(&call.node) || is_lost_in(fault))
            && fault.began <= call.end
            && call.exposed_from() <= fault.lifted
    });
    let excused = match call.op {
        Op::Refill(_) => return false,
        // A bundle is applied again until it succeeds.
        Op::Wait | Op::Apply(..) => true,
        // Either version may have changed since the conflict was listed.
        Op::Resolve { .. } => is_refusal(call),
        Op::Restore(..) | Op::Recall(_) => {
            let is_cut_off = || {
                longest_without(evidence, call.start, call.end, |time| !is_a_site_away(evidence, time)) > 0
            };
            unrecorded
                || during(|it| it.is_degraded())
                || is_refusal(call)
                    && (during(|it| it.is_full())
                        || may_be_gone(evidence, call)
                        || may_lack_history(evidence, call) && is_cut_off())
        }
        // SQLite goes by path, writes even to read, and does not pass on which error it got.
        _ if is_database(call) => {
            call.failed_with(&[Errno::AGAIN])
                || unrecorded
                || call.failed_with(&[Errno::IO]) && during(|it| it.is_stranded())
                || call.failed_with(&[Errno::IO, Errno::NOSPC])
                    && !could_not_read(call)
                    && ever(evidence, &call.node, call.start, call.end, |it| it.is_full())
        }
        Op::Status | Op::PathStatus(_) | Op::Attach | Op::Disputes(_) => {
            unrecorded
                || during(|it| it.is_degraded())
                || matches!(call.op, Op::PathStatus(_)) && was_missing(evidence, call)
        }
        // A dial may turn between the listing and the question.
        Op::State(_) => {
            call.failed_with(&[Errno::NOENT]) && (Dial::around(path).is_some() || was_missing(evidence, call))
        }
        // A lock is lost when its node is given up for dead.
        _ if may_hold_lock(call) && call.failed_with(&[Errno::IO]) => {
            unrecorded || during(|it| it.is_stranded())
        }
        Op::Save(_) if call.failed_with(&[Errno::ROFS]) => evidence.is_retired(call.site(), call.end),
        _ => call.failed_with(&[Errno::NOSPC]) && lacks_room(evidence, call),
    };
    in_a_race || mount_is_dead || node_is_ending || excused
}

fn may_hold_lock(call: &Call) -> bool {
    match &call.op {
        // A file that is made with `O_EXCL` is a lock until it is saved.
        Op::Add(path, _) => matches!(Collection::at(path), Some(Collection::Ledger | Collection::Claims)),
        Op::Save(save) => Area::of(&save.path) == Area::Disputed && save.pattern == Pattern::Patch,
        Op::Fuzz(_, Syscall::Write | Syscall::Lock, _) => true,
        Op::Fuzz(_, Syscall::Look | Syscall::Read, _) => false,
        _ => matches!(&call.outcome, Outcome::Failed(error) if error.text.starts_with(UNDER_A_LOCK)),
    }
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
        Op::Fuzz(_, syscall, _) => !matches!(syscall, Syscall::Look | Syscall::Remove | Syscall::Rename),
        Op::Append(..) | Op::Close(_) | Op::Confide(..) | Op::Meddle(..) => true,
        op => matches!(op, Op::Save(_) | Op::Add(..) | Op::MakeDir(_) | Op::Link(_) | Op::Mark(_)),
    };
    // A fuzzer goes on with a descriptor whose writes were dropped, and that reports the error until it is closed.
    let from = if matches!(call.op, Op::Fuzz(..)) { call.exposed_from() } else { call.start };
    needs_room && ever(evidence, &call.node, from, call.end, |it| it.is_full())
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
    // These fetch an old version from another site, if this one lacks it.
    let may_fetch = match &call.op {
        Op::Fuzz(_, Syscall::Command, how) | Op::Meddle(_, _, how) => how == "restore",
        Op::Restore(..) | Op::Recall(_) => may_lack_history(evidence, call),
        _ => false,
    };
    let waited = longest_without(evidence, call.start, end, |time| {
        let test: fn(&Condition) -> bool =
            if takes_lock { |it| it.is_degraded() } else { |it| it.is_stranded() };
        holds(evidence, &call.node, time, test) || may_fetch && is_a_site_away(evidence, time)
    });
    let for_index =
        may_await_index(evidence, call).then(|| SQLITE_RETRIES + behind_earlier_turns(evidence, call));
    let waited = waited.saturating_sub(for_index.unwrap_or(0));
    // A link takes about as long to come back as a node does.
    let limit = if may_fetch { LONGEST_RECOVERY } else { LONGEST_CALL };
    if matches!(call.op, Op::Wait | Op::Apply(..) | Op::Survey) {
        return;
    }
    let nearest = verdict.counts.entry("longest wait, in % of its limit".into()).or_default();
    *nearest = (waited * 100 / (limit * evidence.slowness)).max(*nearest);
    if waited >= limit * evidence.slowness {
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
