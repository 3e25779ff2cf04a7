//! An alarm in `hawser status` needs a cause among the faults. Any other is false, or else tells of a bug.

use super::evidence::Evidence;
use super::outages::ever;
use super::{Promise, Verdict};
use crate::history::{Call, Fault, FaultKind, Micros, Outcome, SECOND};
use crate::layout::site_of;

/// For how long an alarm may outlast the outage that raised it.
const AFTERMATH: Micros = 10 * SECOND;

pub fn check(evidence: &Evidence, verdict: &mut Verdict) {
    for call in evidence.calls.iter().filter(|_| evidence.faults.is_some()) {
        let Outcome::Status(status) = &call.outcome else { continue };
        verdict.count("alarms", status.alarms.len());
        for alarm in status.alarms.iter().filter(|alarm| !has_cause(evidence, call, &alarm.kind)) {
            let claim = format!("no fault explains the alarm {}: {}", alarm.kind, alarm.message);
            verdict.accuse(Promise::NoFalseAlarm, claim, &[call]);
        }
    }
}

fn has_cause(evidence: &Evidence, call: &Call, kind: &str) -> bool {
    let start = call.start.saturating_sub(AFTERMATH * evidence.slowness);
    let damaged_here = |fault: &Fault| {
        fault.kind == FaultKind::Damage && site_of(&fault.targets[0]) == call.site() && fault.began < call.end
    };
    match kind {
        "no-majority" | "behind" | "node-down" => {
            ever(evidence, &call.node, start, call.end, |it| it.is_degraded())
        }
        "disk-full" => ever(evidence, &call.node, start, call.end, |it| it.is_full()),
        "forked" => evidence.may_be_forked(start, call.end),
        "older-than-log" => evidence.may_be_adopting(start, call.end),
        "retired" => evidence.is_retired(call.site(), call.end),
        _ => kind.starts_with("damaged") && evidence.faults().iter().any(damaged_here),
    }
}
