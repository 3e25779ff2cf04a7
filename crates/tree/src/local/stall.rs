//! A node that stalls between the steps of a save.
//!
//! The drafts' clock is the site's, and goes on while one node is slow, paused or cut off. A program on that
//! node cannot refill the name that it has just vacated. So such a draft also waits for the node's own stopwatch.

use hawser_model::NodeId;
use serde::{Deserialize, Serialize};

use super::draft::Cause;
use super::edit::Edit;
use crate::storage::{Key, Table, load};
use crate::{DraftId, Tree};

/// How long a program has at least to refill a name, by its node's stopwatch.
pub const LEAST_REFILL_MS: u64 = 1_000;

/// How long a name waits at most, by the drafts' clock. The node may be dead, and `hawser restore` waits too.
const LONGEST_REFILL_MS: u64 = 5_000;

/// How long a node has run, less the time for which it kept its programs waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stopwatch {
    /// The node.
    pub node: NodeId,
    /// Since it started.
    pub ms: u64,
}

/// When a draft last vacated a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Vacated {
    clock_ms: u64,
    stopwatch: Stopwatch,
}

impl Tree<'_> {
    /// Says which node this command comes from, and what its stopwatch read.
    pub fn set_caller(&mut self, stopwatch: Option<Stopwatch>) {
        self.caller = stopwatch;
    }

    pub(super) fn note_stopwatch(&mut self) -> Option<Vacated> {
        let stopwatch = self.caller?;
        self.txn.put(Table::Meta, key_of(stopwatch.node), &stopwatch.ms);
        Some(Vacated { clock_ms: self.header.clock_ms, stopwatch })
    }

    pub(super) fn forget_stopwatch(&mut self, node: NodeId) {
        self.txn.delete(Table::Meta, key_of(node));
    }

    /// Whether the node that vacated a name has given its programs too little time since.
    pub(super) fn has_stalled(&self, Vacated { stopwatch, .. }: Vacated) -> bool {
        self.last_reading(stopwatch.node).is_none_or(|ms| ms < stopwatch.ms + LEAST_REFILL_MS)
    }

    pub(super) fn may_wait(&self, Vacated { clock_ms, stopwatch }: Vacated) -> bool {
        self.header.clock_ms < clock_ms + LONGEST_REFILL_MS && self.last_reading(stopwatch.node).is_some()
    }

    /// There is none of a node that is gone.
    fn last_reading(&self, node: NodeId) -> Option<u64> {
        load(self.rows(), Table::Meta, key_of(node))
    }

    /// Takes each rename to a backup's name for the first step of a save that is slow, or was cut off: the file is deleted, and
    /// the backup is a new one. Sealed as a move, it would take other saves along to a name that is soon deleted.
    pub(super) fn make_backups(&mut self, id: DraftId) -> DraftId {
        let Some(mut edit) = Edit::of_draft(self, id) else { return id };
        let mut renamed = edit.slots();
        renamed.retain(|slot| edit.slot(*slot).is_renamed_to_backup());
        if renamed.is_empty() {
            return id;
        }
        edit.leave_backup(&renamed);
        edit.show(Cause::Sealing).0
    }
}

fn key_of(node: NodeId) -> Vec<u8> {
    [b"stopwatch", Key::new().number(node.0).as_ref()].concat()
}
