//! Documents whose conflicts are settled, or that are edited under locks. A version may go only by the
//! hand of somebody who had read it: an editor who saves over it, or a `resolve` that does not keep it.

use std::collections::HashSet;

use super::evidence::{Evidence, Saved};
use super::outages::ever;
use super::{Promise, Verdict};
use crate::history::{Call, Op, Outcome, Pattern, Version};
use crate::layout::{Area, file_key};

pub fn check(evidence: &Evidence, verdict: &mut Verdict) {
    let changes = evidence.calls.iter().filter(|call| {
        Area::of(call.op.path()) == Area::Disputed && matches!(call.op, Op::Save(_) | Op::Resolve { .. })
    });
    let changes: Vec<_> = changes.collect();
    let is_settling = |call: &&&Call| matches!(call.op, Op::Resolve { .. }) && call.acknowledged();
    verdict.count("conflicts settled", changes.iter().filter(is_settling).count());

    for survey in evidence.final_trees() {
        let remaining: HashSet<_> = survey.versions().map(|(_, version)| version).collect();
        for &change in changes.iter().filter(|call| has_succeeded(call)) {
            // What `resolve` keeps is saved once more, so that no other site's choice can remove it.
            let version = match &change.op {
                Op::Save(save) => save.version,
                Op::Resolve { kept: Some(kept), .. } => *kept,
                _ => continue,
            };
            let removes = |other: &&Call| {
                file_key(other.op.path()) == file_key(change.op.path())
                    && !std::ptr::eq(*other, change)
                    && may_remove(evidence, other, version)
                    // An editor who had read that very version replaces it, however often it has been kept.
                    && (evidence.could_see(other, change) || matches!(&other.op, Op::Save(it) if it.parent.is_some()))
            };
            if !remaining.contains(&version) && !changes.iter().any(removes) {
                let claim = format!("{version:?} is gone, and nobody who had read it removed it");
                verdict.accuse(Promise::NoLostSave, claim, &[change, survey.call]);
            }
        }
    }
}

fn has_succeeded(call: &Call) -> bool {
    call.acknowledged() || matches!(&call.op, Op::Save(save) if Saved { call, save }.saved_by_close())
}

fn may_remove(evidence: &Evidence, call: &Call, version: Version) -> bool {
    // A call that was refused on a sound node did nothing.
    let may_have_worked = |is_partial: bool| {
        !matches!(call.outcome, Outcome::Failed(_))
            || is_partial
            || evidence.faults.is_none()
            || ever(evidence, &call.node, call.start, call.end, |it| it.is_stranded())
    };
    match &call.op {
        Op::Save(save) if save.pattern != Pattern::Create => {
            let saved = Saved { call, save };
            save.parent.is_none_or(|parent| parent == version)
                && may_have_worked(saved.cut_short() || saved.saved_by_close())
        }
        Op::Resolve { dropped, .. } => *dropped == Some(version) && may_have_worked(false),
        _ => false,
    }
}
