//! A file that stays open, and is never synced: by when each of its lines must show where.

use std::collections::{HashMap, HashSet};

use super::documents::NODE_LAG;
use super::evidence::{Evidence, OPEN_FILE_SAVED};
use super::outages::{first_without, holds};
use super::{Promise, Verdict};
use crate::history::{Call, Fault, FaultKind, Micros, NEVER, Op, Outcome, SECOND};
use crate::layout::{open_log, site_of};

/// A line is readable at every site after so long without a fault.
const EVERYWHERE: Micros = 60 * SECOND;

/// One line that was written. A time that never came is `NEVER`.
struct Line<'a> {
    item: u64,
    call: &'a Call,
    /// When it was on a majority of its site's disks.
    durable: Micros,
    /// When every site had it.
    everywhere: Micros,
    /// The first answer after it that its file was committed.
    committed: Option<&'a Call>,
}

pub fn check(evidence: &Evidence, verdict: &mut Verdict) {
    for node in evidence.fleet.nodes() {
        let path = open_log(&node);
        let (mut writer, mut looks) = (Vec::new(), Vec::new());
        for call in evidence.calls.iter().filter(|call| call.op.path() == path) {
            match (&call.op, &call.outcome) {
                (Op::Items(_), Outcome::Items(items)) => looks.push((call, &items[..])),
                (Op::Items(_), _) => {}
                _ => writer.push(call),
            }
        }
        for survey in evidence.final_trees() {
            let items = survey.tree.get(&path).and_then(|entry| entry.items.as_deref());
            looks.push((survey.call, items.unwrap_or_default()));
        }
        writer.sort_by_key(|call| call.start);
        let lines = lines(evidence, &writer);
        let position = |(position, call): (usize, &&Call)| match call.op {
            Op::Append(_, item) => Some((item, position)),
            _ => None,
        };
        let positions: HashMap<_, _> = writer.iter().enumerate().filter_map(position).collect();
        for (look, items) in looks {
            let mut order: Vec<_> = items.iter().map(|item| positions.get(&(*item)?)).collect();
            if writer.iter().any(|write| write.node == look.node && evidence.overlap(write, look)) {
                order.pop_if(|last| last.is_none());
            }
            if order.contains(&None) || !order.is_sorted_by(|a, b| a < b) {
                let claim = format!("{path} holds a line twice, out of order, or that nobody wrote");
                verdict.accuse(Promise::WholeVersions, claim, &[look]);
            }
            check_due(evidence, &lines, look, &items.iter().flatten().collect(), verdict);
        }
    }
}

fn check_due(
    evidence: &Evidence,
    lines: &[Line],
    look: &Call,
    present: &HashSet<&u64>,
    verdict: &mut Verdict,
) {
    let is_past = |time| evidence.before(time + NODE_LAG, look.start);
    let (mut counted, at_the_end) = (false, look.op == Op::Survey);
    for line in lines {
        let at_home = look.site() == line.call.site();
        let is_ashore = |answer: &Call| evidence.primary(answer.start, answer.end) == Some(look.site());
        let promise = if is_past(if at_home || at_the_end { line.durable } else { line.everywhere }) {
            counted |= !at_home && !at_the_end && !evidence.settled_within(line.call.end, look.start);
            Promise::WrittenIsSoonSafe
        } else if line.committed.is_some_and(|it| is_past(it.end) && (at_home || at_the_end || is_ashore(it)))
        {
            Promise::NoEarlyCommit
        } else {
            continue;
        };
        if !present.contains(&line.item) {
            let calls: Vec<_> = [look, line.call].into_iter().chain(line.committed).collect();
            return verdict.accuse(promise, format!("a line of {} is overdue", line.call.op.path()), &calls);
        }
    }
    verdict.count("open logs that were due elsewhere", usize::from(counted));
}

/// Follows each descriptor from its first line to the call that closed it or failed.
fn lines<'a>(evidence: &Evidence, writer: &[&'a Call]) -> Vec<Line<'a>> {
    let is_last = |call: &Call| matches!(call.op, Op::Close(_)) || !call.acknowledged();
    let mut lines = Vec::new();
    for life in writer.chunk_by(|call, next| call.client == next.client && !is_last(call)) {
        let last = life[life.len() - 1];
        let closed = if matches!(last.op, Op::Close(_)) && last.acknowledged() { last.end } else { NEVER };
        for (index, &call) in life.iter().enumerate().filter(|(_, call)| call.acknowledged()) {
            let Op::Append(_, item) = call.op else { continue };
            let cannot_save = |time| holds(evidence, &call.node, time, |it| it.is_stranded() || it.is_full());
            let is_faulty = |time| {
                evidence
                    .faults()
                    .iter()
                    .any(|it| !it.kind.is_harmless() && (it.began..it.over).contains(&time))
            };
            let after = |length: Micros, excuse: &dyn Fn(Micros) -> bool| {
                let time = first_without(evidence, call.end, last.start, length * evidence.slowness, excuse);
                time.filter(|_| evidence.faults.is_some()).unwrap_or(NEVER)
            };
            lines.push(Line {
                item,
                call,
                durable: closed
                    .min(after(OPEN_FILE_SAVED, &cannot_save))
                    .min(clean_stop(evidence, call, last)),
                everywhere: after(EVERYWHERE, &is_faulty),
                committed: life[index..]
                    .iter()
                    .copied()
                    .find(|it| it.outcome == Outcome::State("committed".into())),
            });
        }
    }
    lines
}

/// When the node had stopped on SIGTERM with this line's file open, if nothing else was wrong at its site.
fn clean_stop(evidence: &Evidence, write: &Call, last: &Call) -> Micros {
    let is_clean = |stop: &&Fault| {
        let hinders = |other: &Fault| {
            (other.kind.disables_nodes() || other.kind.fills_disks())
                && other.targets.iter().any(|node| site_of(node) == write.site())
                && other.began <= stop.in_force
                && write.start <= other.over
        };
        stop.kind == FaultKind::Stop
            && stop.hits(&write.node)
            && (write.end..last.end).contains(&stop.began)
            && !evidence.faults().iter().any(|other| other != *stop && hinders(other))
    };
    evidence.faults().iter().find(is_clean).map_or(NEVER, |stop| stop.in_force)
}
