//! What `committed` means, and that there is one order of commits.

use std::collections::{BTreeMap, HashMap};

use super::evidence::{Evidence, Saved};
use super::{Promise, Verdict};
use crate::history::{Call, Outcome, Seen, Status};

/// A file's state, and the version that it was about.
pub struct Answer<'a> {
    pub call: &'a Call,
    pub path: &'a str,
    pub saved: Saved<'a>,
    pub committed: bool,
}

/// The answers that came between two reads of one version, with no save of it under way at that site.
pub fn answers<'e>(evidence: &'e Evidence) -> Vec<Answer<'e>> {
    let answer = |calls: &'e [Call]| {
        let [first, call, second] = calls else { return None };
        let (Outcome::Saw(Seen::Whole(version)), Outcome::State(state)) = (&first.outcome, &call.outcome)
        else {
            return None;
        };
        let path = call.op.path();
        let same = first.client == second.client && first.op == second.op && first.outcome == second.outcome;
        let quiet = evidence.saves_of(path).iter().all(|saved| {
            saved.call.site() != call.site()
                || evidence.before(saved.call.end, first.start)
                || evidence.before(second.end, saved.call.start)
        });
        let saved = *evidence.by_version.get(version)?;
        (same && quiet).then_some(Answer { call, path, saved, committed: state == "committed" })
    };
    evidence.calls.windows(3).filter_map(answer).collect()
}

/// The other half of [`Promise::NoEarlyCommit`], what the primary then shows, is in `documents`.
pub fn check(evidence: &Evidence, verdict: &mut Verdict) {
    let mut answers = answers(evidence);
    answers.sort_by_key(|answer| answer.call.end);
    let mut first_committed = HashMap::new();
    for Answer { call, path, saved, committed } in answers {
        verdict.count(if committed { "answers committed" } else { "answers tentative" }, 1);
        let key = (call.site(), path, saved.save.version);
        if committed {
            let first = first_committed.entry(key).or_insert(call);
            if evidence.order_may_change(first, call) {
                *first = call;
            }
            if evidence.kept_from_primary(saved.call, call) {
                let claim = "a version was committed while its site was cut off from the primary";
                verdict.accuse(Promise::NoEarlyCommit, claim, &[call, saved.call]);
            }
        } else if let Some(earlier) =
            first_committed.get(&key).filter(|it| evidence.before(it.end, call.start))
            && !evidence.order_may_change(earlier, call)
        {
            verdict.accuse(
                Promise::CommitIsFinal,
                "a committed version became tentative",
                &[call, earlier, saved.call],
            );
        }
    }
    check_order(evidence, verdict);
}

/// With nothing tentative or incoming, a site's tree is a function of its CSN. And CSNs only grow.
fn check_order(evidence: &Evidence, verdict: &mut Verdict) {
    let mut statuses: Vec<(&Call, &Status)> = Vec::new();
    for call in &evidence.calls {
        if let Outcome::Status(status) = &call.outcome {
            statuses.push((call, status));
        }
    }
    statuses.sort_by_key(|(call, _)| call.start);

    let (mut at_rest, mut last) = (BTreeMap::new(), HashMap::new());
    for (call, status) in statuses {
        if let Some((earlier, csn)) = last.insert(&call.node, (call, status.committed_csn))
            && csn > status.committed_csn
            && !evidence.order_may_change(earlier, call)
        {
            verdict.accuse(Promise::CommitIsFinal, "a node's commit log became shorter", &[call, earlier]);
        }
        if status.tentative_entries == 0 && status.incoming_bytes == 0 {
            let first = at_rest.entry(status.committed_csn).or_insert((call, &status.tree_digest));
            if evidence.order_may_change(first.0, call) {
                *first = (call, &status.tree_digest);
            }
            let (other, digest) = *first;
            verdict.count("digests compared between sites", usize::from(other.site() != call.site()));
            if *digest != status.tree_digest {
                verdict.accuse(Promise::SameOrder, "two trees differ at the same CSN", &[call, other]);
            }
        }
    }
}
