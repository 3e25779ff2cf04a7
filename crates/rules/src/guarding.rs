//! What an object remembers of the private directories above it, so that a move by somebody who could not enter them
//! takes nobody's work out. `shown/guard.rs` in `hawser_tree` has an example, and writes the operations.

use std::collections::BTreeMap;

use hawser_model::{Added, Barrier, Barriers, Lamport, Lapses, MAX_BARRIERS, Passage, add_lapses};
use serde::{Deserialize, Serialize};

/// How many of the barriers that a thing has been moved out of are remembered. Forgetting one can only
/// make a guard take the thing back needlessly.
const MAX_PASSED: usize = 32;

/// How many lapses a directory remembers: those of two paths with all the barriers that are told apart.
const MAX_LAPSES: usize = 32;

/// What one branch knows of the barriers above it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guarding {
    /// Those that work in it relies on.
    pub relied_on: Barriers,
    /// Those above it when it last came to another directory.
    entered: Barriers,
    /// Those that it has been moved out of, and when last.
    passed: BTreeMap<Barrier, Lamport>,
    /// See [`hawser_model::Action::Lapse`].
    #[serde(with = "Added::<7143>")]
    pub lapses: Lapses,
}

impl Guarding {
    /// Whether the author of `passage` could have reached all the work in it.
    pub fn admits(&self, passage: &Passage) -> bool {
        passage.covers(&self.relied_on)
    }

    /// Whether that author could also have reached the place that it was last moved to.
    pub fn is_within(&self, passage: &Passage) -> bool {
        self.admits(passage) && passage.covers(&self.entered)
    }

    /// Whether each of `barriers` is still above it, or was passed by somebody who moved it after `since`.
    pub fn honours(&self, barriers: &Barriers, since: Lamport) -> bool {
        let was_passed = |barrier| self.passed.get(barrier).is_some_and(|at| *at > since);
        barriers.iter().all(|barrier| self.entered.contains(barrier) || was_passed(barrier))
    }

    /// Notes that work in it relies on the barriers entered, in place of those left.
    pub(crate) fn rely_on(&mut self, passage: &Passage) {
        self.relied_on.retain(|barrier| !passage.left.contains(barrier));
        let room = MAX_BARRIERS / 2 - self.relied_on.len();
        self.relied_on.extend(passage.entered.iter().take(room));
    }

    /// Notes that it has gone to another directory.
    pub(crate) fn move_through(&mut self, passage: &Passage, at: Lamport) {
        self.relied_on.retain(|barrier| passage.entered.contains(barrier));
        self.entered = passage.entered.clone();
        self.passed.extend(passage.left.iter().map(|barrier| (*barrier, at)));
        keep_latest(&mut self.passed, MAX_PASSED);
    }

    /// Notes the lapses that an entry with the timestamp `now` tells of.
    pub(crate) fn note_lapses(&mut self, lapses: &Lapses, now: Lamport) {
        add_lapses(&mut self.lapses, lapses.iter().map(|(barrier, at)| (*barrier, now.min(*at))));
        keep_latest(&mut self.lapses, MAX_LAPSES);
    }

    /// That of a fork which begins beside this branch, and holds nobody's work but its author's.
    pub(crate) fn for_fork(&self) -> Self {
        Self { relied_on: Barriers::new(), ..self.clone() }
    }
}

fn keep_latest(dated: &mut BTreeMap<Barrier, Lamport>, count: usize) {
    while dated.len() > count {
        let oldest = dated.iter().min_by_key(|(_, at)| **at).map(|(barrier, _)| *barrier);
        dated.remove(&oldest.expect("there are too many"));
    }
}
