//! Notes are never changed, so each must be there in the end unless its only disks were lost,
//! or its site was retired and lists it as unsent.

use std::collections::HashMap;

use super::evidence::Evidence;
use super::{Promise, Verdict};
use crate::history::{Call, Fault, FaultKind, Op, Outcome, SECOND, Seen};
use crate::layout::{ROOT, is_note, name_of, site_of};

pub fn check(evidence: &Evidence, verdict: &mut Verdict) {
    let mut left_home: HashMap<&str, &Call> = HashMap::new();
    for call in evidence.calls.iter().filter(|call| is_note(call.op.path())) {
        if let Outcome::Names(names) = &call.outcome
            && name_of(call.op.path()) != call.site()
        {
            names.iter().for_each(|name| _ = left_home.entry(name).or_insert(call));
        }
    }
    let unsent = evidence.calls.iter().filter_map(|call| match (&call.op, &call.outcome) {
        (Op::Unsent, Outcome::Names(paths)) => Some((call, paths)),
        _ => None,
    });
    let unsent: Vec<_> = unsent.collect();
    let mut notes: Vec<_> = evidence.saves.values().flatten().collect();
    notes.retain(|saved| is_note(&saved.save.path) && saved.call.acknowledged());

    for survey in evidence.final_trees() {
        for saved in &notes {
            let found = survey.tree.get(&saved.save.path).and_then(|entry| entry.seen);
            let witness = left_home.get(name_of(&saved.save.path)).copied();
            let can_be_rescued = !unsent.is_empty()
                && unsent.iter().all(|(call, paths)| {
                    call.site() == saved.call.site() && paths.contains(&format!("{ROOT}/{}", saved.save.path))
                });
            verdict.count("notes left to rescue", usize::from(can_be_rescued && found.is_none()));
            let endangered = evidence.endangered(saved.call).is_some() || can_be_rescued;
            verdict.count("notes that had left a lost site", usize::from(endangered && witness.is_some()));
            verdict.count(
                "notes lost with their disks",
                usize::from(endangered && !can_be_rescued && found.is_none()),
            );
            if found != Some(Seen::Whole(saved.save.version)) && (witness.is_some() || !endangered) {
                let calls: Vec<_> = [saved.call].into_iter().chain(witness).collect();
                verdict.accuse(Promise::NoLostSave, format!("in the end a note is {found:?}"), &calls);
            }
        }
    }

    // A backup that had to wait for its nodes, or fell while the writers rested, proves less.
    for backup in evidence.faults().iter().filter(|fault| fault.kind == FaultKind::Backup) {
        let fresh = |call: &Call| call.start < backup.in_force && backup.began < call.end + SECOND;
        let mut saves = evidence.saves.values().flatten();
        verdict
            .count("busy backups", usize::from(saves.any(|it| backup.hits(&it.call.node) && fresh(it.call))));
    }
    for fault in evidence.faults().iter().filter(|fault| fault.kind.is_disaster()) {
        let after = |call: &Call, fault: &Fault| fault.hits(&call.node) && fault.lifted < call.start;
        if !notes.iter().any(|saved| after(saved.call, fault)) {
            let claim = format!("{} saved nothing after {:?}", site_of(&fault.targets[0]), fault.kind);
            verdict.accuse(Promise::NodesRecover, claim, &[]);
        }
    }
}
