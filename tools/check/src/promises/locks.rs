//! While a program holds a lock, its file keeps its name and nobody else at its site gets the lock.

use super::evidence::Evidence;
use super::outages::ever;
use super::{Promise, Verdict};
use crate::history::{Call, Held, Outcome};

pub fn check(evidence: &Evidence, verdict: &mut Verdict) {
    let mut holds: Vec<(&Call, &Held)> = Vec::new();
    for call in &evidence.calls {
        // A node that is given up for dead loses its locks.
        if let Outcome::Held(held) = &call.outcome
            && !ever(evidence, &call.node, call.start, call.end, |it| it.is_stranded())
        {
            holds.push((call, held));
        }
    }
    verdict.count("locks held", holds.len());
    holds.sort_by_key(|(call, held)| (call.op.path(), call.site(), held.from));
    for &(call, held) in &holds {
        if held.was_shared {
            verdict.accuse(Promise::LocksHold, "a second open of a locked file got its lock", &[call]);
        } else if held.seen[0] != held.seen[1] {
            verdict.accuse(Promise::LocksHold, "a file was swapped under its lock", &[call]);
        }
    }
    for [(first, earlier), (second, later)] in holds.array_windows() {
        if first.op == second.op && first.site() == second.site() && evidence.before(later.from, earlier.to) {
            verdict.accuse(
                Promise::LocksHold,
                "two programs of one site held the same lock",
                &[second, first],
            );
        }
    }
}
