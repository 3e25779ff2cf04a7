//! One process saves, deletes and restores its document in turn, so each read has one right answer.

use super::evidence::Evidence;
use super::{Promise, Verdict};
use crate::history::{Op, Outcome, Seen};
use crate::layout::archive;

pub fn check(evidence: &Evidence, verdict: &mut Verdict) {
    for path in evidence.fleet.nodes().iter().map(|node| archive(node)) {
        let mut calls: Vec<_> = evidence.calls.iter().filter(|call| call.op.path() == path).collect();
        calls.sort_by_key(|call| call.start);
        calls.extend(evidence.final_trees().map(|survey| survey.call));

        // What the last change that succeeded left, and then what any since may have.
        let (mut possible, mut last_change) = (vec![Seen::Missing], None);
        for call in calls {
            let (seen, is_change) = match (&call.op, &call.outcome) {
                (Op::Save(save), _) => (Seen::Whole(save.version), true),
                (Op::Restore(_, version), _) => (Seen::Whole(*version), true),
                (Op::Delete(_), _) => (Seen::Missing, true),
                (Op::Read(_), Outcome::Saw(seen)) => (*seen, false),
                (_, Outcome::Tree(tree)) => {
                    (tree.get(&path).and_then(|it| it.seen).unwrap_or(Seen::Missing), false)
                }
                _ => continue,
            };
            if is_change {
                if call.acknowledged() {
                    verdict.count("restores", usize::from(matches!(call.op, Op::Restore(..))));
                    possible.clear();
                    last_change = Some(call);
                }
                possible.push(seen);
            } else if !possible.contains(&seen) {
                let promise = match (last_change.map(|change| &change.op), &call.op) {
                    (Some(Op::Restore(..)), _) => Promise::RestoresWork,
                    (_, Op::Survey) => Promise::NoLostSave,
                    _ => Promise::FreshReads,
                };
                let calls: Vec<_> = [call].into_iter().chain(last_change).collect();
                verdict.accuse(
                    promise,
                    format!("{path} showed {seen:?}, and not one of {possible:?}"),
                    &calls,
                );
            }
        }
    }
}
