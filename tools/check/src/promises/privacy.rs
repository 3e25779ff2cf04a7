//! No user ever opens a secret up, so no other user may ever read it, in whatever way.

use std::collections::HashMap;

use super::evidence::Evidence;
use super::{Promise, Verdict};
use crate::history::{Op, Outcome};

pub fn check(evidence: &Evidence, verdict: &mut Verdict) {
    let mut secrets = HashMap::new();
    for call in &evidence.calls {
        if let Op::Confide(_, owner, version) = call.op {
            secrets.insert(version, (owner, call));
        }
    }
    for peek in &evidence.calls {
        let (Op::Peek(path, user), Outcome::Glimpsed(versions)) = (&peek.op, &peek.outcome) else { continue };
        for &(owner, save) in versions.iter().filter_map(|version| secrets.get(version)) {
            if owner == *user {
                let how = if path.matches('/').count() > 1 { "in the history" } else { "in the mount" };
                verdict.count(&format!("secrets that their owners read {how}"), 1);
            } else if !evidence.before(peek.start, save.start) {
                // A path that was being followed when its directory was taken home leads in there, on any disk.
                verdict.accuse(
                    Promise::PrivateStaysPrivate,
                    format!("{user} read a secret of {owner}"),
                    &[peek, save],
                );
            }
        }
    }
}
