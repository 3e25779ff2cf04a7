//! The commands for what a site shows ahead of its log. `hawser_tree` has the rules, and [`crate::Herald`] the sender's part.

use std::collections::BTreeSet;

use hawser_model::{Entry, EntryId, Lamport, ObjectId, SiteId, Time, VersionId};
use hawser_tree::storage::{Rows, Txn};
use hawser_tree::{Declined, Previews, Prospect, Reached, Recall, Tips, Tree};
use serde::{Deserialize, Serialize};

use crate::log::segment::Entries;
use crate::writer::Writer;
use crate::{Executed, Herald, Log, Reply};

/// The most previews that one command takes in.
pub const MAX_PREVIEWS: usize = 64;

/// How many entries on each side of one are looked at for the rest of its draft.
const OTHER_PARTS: u64 = 2;

/// What becomes of layers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unwinding {
    /// Drops these grafts if the log has caught up with them, and logs the steps that no longer wait.
    Release {
        /// By their numbers.
        grafts: Vec<u64>,
        /// See [`Reached::has_heard`].
        has_heard: bool,
    },
    /// Makes these grafts this site's own work.
    Adopt {
        /// By their numbers.
        grafts: Vec<u64>,
        /// Their source is only out of reach.
        may_come: bool,
    },
    /// Logs all steps now, adopting what they wait for.
    Flush,
}

impl Log<'_> {
    /// The entries held, by their timestamps.
    pub fn tips(&self) -> Tips {
        self.origins().map(|(origin, row)| (origin, row.tip.lamport)).collect()
    }

    /// Previews of each of these sets of objects, as far as they can be made.
    pub fn previews(&self, subjects: impl IntoIterator<Item = Vec<ObjectId>>) -> Previews {
        let subjects = subjects.into_iter().take_while(|_| !self.is_adopting());
        let list =
            subjects.filter_map(|subjects| self.view.preview(subjects, self)).take(MAX_PREVIEWS).collect();
        Previews { source: self.view.site(), csn: self.csn(), tips: self.tips(), list }
    }

    /// See [`Prospect`].
    pub fn prospect(&self) -> Prospect {
        self.view.prospect(self.tips())
    }

    /// What is to be done with the layers now, if anything. It reads through all of them.
    pub fn unwinding(&self, has_heard: bool) -> Option<Unwinding> {
        if !self.view.may_unwind() || self.is_adopting() {
            return None;
        }
        let release = self
            .view
            .due_grafts(&self.reached(has_heard))
            .map(|grafts| Unwinding::Release { grafts, has_heard });
        release.or_else(|| self.view.has_too_many_steps().then_some(Unwinding::Flush))
    }

    /// Whether the log has caught up with a graft that is still shown.
    pub fn has_due_grafts(&self) -> bool {
        self.view.lead().grafts > 0
            && self.view.due_grafts(&self.reached(false)).is_some_and(|due| !due.is_empty())
    }

    fn reached(&self, has_heard: bool) -> Reached {
        let forgotten = self.origins().map(|(origin, row)| VersionId { origin, serial: row.forgotten });
        Reached { held: self.tips(), forgotten: forgotten.collect(), has_heard }
    }
}

impl Recall for Log<'_> {
    fn named_by(&self, entries: &BTreeSet<(SiteId, Lamport)>) -> BTreeSet<ObjectId> {
        let mut named = BTreeSet::new();
        for (origin, row) in self.origins().take_while(|_| !entries.is_empty()) {
            let own = entries.range((origin.site, Lamport(0))..=(origin.site, row.tip.lamport));
            // The parts of a draft have adjacent timestamps.
            let wanted = own.flat_map(|(_, at)| at.0.saturating_sub(OTHER_PARTS)..=at.0 + OTHER_PARTS);
            let found =
                Entries::at(self.rows, EntryId { origin, seq: row.held }, &wanted.map(Lamport).collect());
            let is_meant =
                |parts: &&[Entry]| parts.iter().any(|it| entries.contains(&(origin.site, it.lamport)));
            let drafts = found.chunk_by(Herald::may_be_one_draft).filter(is_meant);
            named.extend(drafts.flatten().flat_map(|entry| &entry.ops).map(|op| op.seen.object));
        }
        named
    }
}

/// Shows each of `previews` that may be shown.
pub(crate) fn accept(rows: &dyn Rows, now: Time, via: SiteId, previews: &Previews) -> Executed {
    let log = Log::new(rows);
    let (held, mut txn, mut events, mut outcomes) = (log.tips(), Txn::new(rows), Vec::new(), Vec::new());
    for preview in previews.list.iter().take(MAX_PREVIEWS) {
        let mut tree = Tree::open(&txn, now);
        let outcome = match log.is_adopting() {
            true => Err(Declined::Unsafe),
            false => tree.accept((via, previews), preview, (&held, log.csn())),
        };
        if outcome.is_ok() {
            let (changes, more) = tree.finish();
            txn.absorb(changes);
            events.extend(more);
        }
        outcomes.push(outcome);
    }
    Executed { reply: Ok(Reply::Previewed(outcomes)), changes: txn.into_changes(), events, log_grew: false }
}

pub(crate) fn unwind(tree: &mut Tree, writer: &mut Writer, unwinding: &Unwinding) {
    let log = Log::new(tree.rows());
    match unwinding {
        // Half-way through an adoption of a state, the log is ahead of the objects.
        _ if log.is_adopting() => {}
        Unwinding::Release { grafts, has_heard } => {
            let reached = log.reached(*has_heard);
            let landed = tree.release(grafts, &reached, writer);
            writer.land(tree, &landed);
        }
        Unwinding::Adopt { grafts, may_come } => {
            let reached = log.reached(false);
            tree.follow_reissued(grafts, &reached.held);
            if !may_come {
                tree.drop_forgotten(grafts, &reached);
            }
            tree.adopt(grafts, *may_come, writer);
        }
        Unwinding::Flush => tree.flush_steps(false, writer),
    }
}
