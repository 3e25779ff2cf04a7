//! The number of open conflicts that `hawser status` shows. Counting reads every one, and a vessel can
//! bring home thousands, so the counts are kept until a conflict changes.

use std::collections::BTreeMap;

use hawser_tree::{Ino, View};
use parking_lot::Mutex;

use crate::access::Caller;

/// The counts by directory, and the `conflict_changes` at which they were taken.
#[derive(Default)]
pub(crate) struct ConflictCount(Mutex<(u64, BTreeMap<Ino, u64>)>);

impl ConflictCount {
    /// Those in directories that `caller` could list.
    pub(crate) fn by_directory(&self, caller: &Caller, view: &View) -> BTreeMap<Ino, u64> {
        let (changes, counts) = &mut *self.0.lock();
        if *changes != view.totals().conflict_changes {
            (*changes, *counts) = (view.totals().conflict_changes, view.count_conflicts());
        }
        counts
            .iter()
            .filter(|(dir, _)| caller.may_list(view, **dir))
            .map(|(dir, count)| (*dir, *count))
            .collect()
    }
}
