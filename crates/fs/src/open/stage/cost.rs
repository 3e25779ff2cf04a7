//! How much of a node's disk the save of a stage may take: its bytes as they are, and the chunks around each run of them.

use std::sync::Arc;

use hawser_content::Saved;

use super::extents::Extent;
use super::{Edit, Stage};

/// A run in the midst of stored bytes has the chunks at its ends made again. Most take far less than this.
const AROUND_RUN_BYTES: u64 = 256 << 10;

/// Headers and lists, of a small file or of a run between holes.
const OVERHEAD_BYTES: u64 = 4 << 10;

impl Stage {
    /// The room that a save needs on each node, of a `stage` if there is one, once it has `edit` too.
    pub fn room_with(stage: Option<&Self>, edit: Option<&Edit>, base_size: u64) -> u64 {
        let old_size = stage.map_or(base_size, |stage| stage.size(base_size));
        let (size, new_bytes) = match edit {
            None => (old_size, 0),
            Some(Edit::Truncate(size)) => (*size, 0),
            Some(edit @ (Edit::Write { data, .. } | Edit::Append(data))) => {
                (edit.reach(old_size).max(old_size), data.len() as u64)
            }
            Some(edit) => (edit.reach(old_size).max(old_size), 0),
        };
        if size == 0 {
            return 0;
        }
        let old_bytes = match stage {
            Some(stage) => {
                let runs = edit.map_or(stage.runs, |edit| stage.runs_with(edit).0);
                let Self { extents, .. } = stage;
                extents.unshared_bytes() + extents.seam_bytes() + runs * stage.room_per_run(base_size)
            }
            None => base_size.clamp(OVERHEAD_BYTES, AROUND_RUN_BYTES),
        };
        (old_bytes + new_bytes).min(size) + OVERHEAD_BYTES + u64::from(hawser_content::SEAL_BYTES)
    }

    /// The part of its room that is for the chunks around its runs, most of which a save would give back.
    pub fn room_around_runs(&self, base_size: u64) -> u64 {
        (self.runs * self.room_per_run(base_size)).min(self.size(base_size))
    }

    fn room_per_run(&self, base_size: u64) -> u64 {
        let stored_bytes = if self.replaces_all() { 0 } else { base_size } + self.extents.seam_bytes();
        stored_bytes.clamp(OVERHEAD_BYTES, AROUND_RUN_BYTES)
    }

    /// The number of runs, and where the last ends, once it has `edit` too.
    pub(super) fn runs_with(&self, edit: &Edit) -> (u64, Option<u64>) {
        if let Edit::Truncate(0) = edit {
            return (0, None);
        }
        let range = edit.range(self.end);
        // Writing the same places again makes no more of them.
        let runs =
            (self.runs + u64::from(self.run_end != Some(range.start))).min(self.extents.count() as u64 + 2);
        (runs, Some(range.end))
    }

    /// The pieces that only this node is known to have stored.
    pub fn unshared_pieces(&self) -> Vec<Arc<Saved>> {
        let unshared = |(_, extent)| match extent {
            Extent::Stored { piece, is_shared: false, .. } => Some(piece),
            _ => None,
        };
        let mut pieces = Vec::from_iter(self.extents.within(0..u64::MAX).filter_map(unshared));
        pieces.sort_unstable_by_key(Arc::as_ptr);
        pieces.dedup_by_key(|piece| Arc::as_ptr(piece));
        pieces
    }

    /// A majority of the site now has those.
    pub fn note_all_shared(&mut self) {
        self.extents.note_all_shared();
    }
}
