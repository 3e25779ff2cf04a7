//! Renames to a backup's name, which the log has as a delete and a new file.
//!
//! Invariant: the past takes the two for one move, and all earlier changes for the new file's, unless the delete has been
//! undone. Then there are two files.

use hawser_model::{Action, Entry, Op, Place, Seen};
use hawser_tree::View;

use crate::rewind::Line;

/// One such rename.
pub(crate) struct Renamed<'a> {
    pub old: Seen,
    pub old_line: Line,
    pub new: Seen,
    pub from: &'a Place,
    pub to: &'a Place,
}

impl<'a> Renamed<'a> {
    pub fn all_in(view: &View, entry: &'a Entry) -> Vec<Self> {
        let renamed = |tie: &Op| {
            let (new, &Action::RenamedFrom(old)) = (tie.seen, &tie.action) else { return None };
            let from = entry.ops.iter().find_map(|op| match &op.action {
                Action::Delete { from } if op.seen == old => Some(from),
                _ => None,
            })?;
            let to = entry.ops.iter().find_map(|op| match &op.action {
                Action::Create { place, .. } if op.seen == new => Some(place),
                _ => None,
            })?;
            let branch = view.object(old.object)?.branches.iter().position(|it| {
                let deleted = it.deletion().map(|it| (it.lamport, it.by.site));
                it.head.id == old.version && deleted == Some((entry.lamport, entry.id.origin.site))
            })?;
            let is_true = view.renamed_from(new.object) == Some(old);
            is_true.then_some(Self { old, old_line: (old.object, branch), new, from, to })
        };
        entry.ops.iter().filter_map(renamed).collect()
    }
}
