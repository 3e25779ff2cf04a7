//! Whether two nodes have applied the same entries, and who must give way if not.
//!
//! Raft takes two entries with one term and index for the same. That fails once a whole site has been restored
//! from a backup, since it then uses both again. So each node keeps a *mark* of all that it has applied, and
//! nodes compare marks whenever they probe each other. One with another mark is a *rival*: nothing is taken
//! from it, and it counts as a node with an empty disk.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::admission::{Report, Standing};
use crate::group::is_majority;
use crate::membership::is_voter;

/// A node that is behind by more changes of mark than this is sent a snapshot anyway.
const MOST_MARKS: usize = 4096;

/// The index at which each mark began. There is a new one for each leader and each era, which covers all before.
/// That is enough, since an era is never continued in two ways.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct History(Vec<(u64, u64)>);

/// The last index that a node has applied, and its mark there.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Point {
    pub index: u64,
    mark: u64,
}

impl History {
    /// Begins a new mark at `index`.
    pub fn mix(&mut self, index: u64, words: &[u64]) {
        let mix = |mark: u64, word: &u64| (mark.rotate_left(29) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self.0.push((index, words.iter().fold(self.0.last().map_or(1, |(_, mark)| *mark), mix)));
        if self.0.len() > MOST_MARKS {
            self.0.remove(0);
        }
    }

    pub fn at(&self, index: u64) -> Option<Point> {
        self.0.iter().rfind(|(from, _)| *from <= index).map(|&(_, mark)| Point { index, mark })
    }

    /// Whether this, which is applied up to `applied`, is known not to pass through `point`.
    pub fn contradicts(&self, applied: u64, point: Point) -> bool {
        point.index <= applied && self.at(point.index).is_some_and(|ours| ours.mark != point.mark)
    }
}

/// What a node must do about its rivals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    CarryOn,
    /// The site has gone on with another history, so this node must drop its own, once it has delivered that.
    GiveWay,
    /// It has been confirming commands by itself, beside a site that has other voters.
    RanApart,
    /// A majority has gone on from a time before this node voted, so did not wait to hear what it holds.
    /// It may have the only copy of all that came since.
    Overlooked,
}

/// Decides for node `me`, whose report is `own`. Unless the others' claim is the better by far, it carries on:
/// without a majority that means waiting for an administrator, and nothing is dropped on a guess.
pub(crate) fn judge(me: u64, own: &Report, rivals: &BTreeMap<u64, Report>) -> Verdict {
    let any_majority = |test: &dyn Fn(u64) -> bool| {
        own.applied_roster.get_joint_config().iter().any(|voters| is_majority(voters, test))
    };
    if own.applied_roster.voter_ids().eq([me]) {
        let outranks = |(&id, rival): (&u64, &Report)| {
            rival.standing != Standing::Asking
                && is_voter(&rival.applied_roster, id)
                && rival.founding >= own.founding
        };
        return if rivals.iter().any(outranks) { Verdict::RanApart } else { Verdict::CarryOn };
    }
    let is_backed = |(&id, rival): (&u64, &Report)| {
        any_majority(&|voter| voter == id || rival.kin.contains(&voter) && rivals.contains_key(&voter))
    };
    let has_recovered = |rival: &Report| rival.leading && rival.founding.number() > own.founding.number();
    let side: BTreeSet<u64> = own.kin.iter().copied().chain([me]).collect();
    let was_asked =
        |rival: &Report| is_voter(&rival.applied_roster, me) || !is_voter(&own.applied_roster, me);
    if rivals.values().any(has_recovered) && !any_majority(&|id| side.contains(&id)) {
        return Verdict::GiveWay;
    }
    match rivals.iter().find(|rival| is_backed(*rival)) {
        Some((_, rival)) if was_asked(rival) => Verdict::GiveWay,
        Some(_) => Verdict::Overlooked,
        None => Verdict::CarryOn,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_same_leader_at_the_same_index_is_told_apart_by_an_earlier_era() {
        let life = |nonce| {
            let mut history = History::default();
            [(0, 7), (10, nonce), (20, 8)].into_iter().for_each(|(index, word)| history.mix(index, &[word]));
            history
        };
        let (tuesday, wednesday) = (life(1), life(2));
        let contradicted = [9, 10, 25, 31].map(|index| wednesday.contradicts(30, tuesday.at(index).unwrap()));
        assert_eq!(contradicted, [false, true, true, false]);
    }
}
