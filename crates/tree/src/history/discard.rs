//! Giving up the bytes of deleted files, and what happens if one is revived after all.
//!
//! A move made without knowledge of a delete brings the file back, at its newest version. If a full
//! disk has dropped that version meanwhile, the mover's site saves the one that it had on top of it,
//! or lets the delete stand if it no longer has that either.

use hawser_model::{Action, ObjectId, Op, Seen};
use hawser_rules::{OldVersion, Position, Version};

use crate::{Object, Tree};

impl Tree<'_> {
    /// Forgets that the deleted versions of an object are here, so that their bytes may be dropped.
    /// Returns the operations that tell other sites, if they rely on this one for those bytes.
    pub fn discard(&mut self, id: ObjectId) -> Vec<Op> {
        let view = self.view();
        let mut record = view.record(id);
        let Some(object) = record.object.as_ref().filter(|_| !record.is_kept_as_it_was()) else {
            return Vec::new();
        };
        let (site, is_primary) = (view.site(), view.is_primary());
        let mut ops = Vec::new();
        record.landed.retain(|landed| {
            let Some(found) = object.find(landed.version, || landed.superseded.clone()) else { return true };
            if found.version.body.bytes_apart().is_none() || !object.is_dismissed(found.position()) {
                return true;
            }
            if is_primary || found.version.by.site == site && !found.version.stored {
                ops.push(Op { seen: Seen { object: id, version: landed.version }, action: Action::Dropped });
            }
            false
        });
        self.store(id, record);
        ops
    }

    /// The writes that put back what this site moved, where `committed` shows that the move has kept
    /// a file alive whose newest bytes were dropped. Their versions are here as soon as they are logged.
    pub fn restore(&mut self, id: ObjectId, committed: &Object) -> Vec<Op> {
        let (record, site) = (self.view().record(id), self.view().site());
        let Some(object) = &record.object else { return Vec::new() };
        let mut ops = Vec::new();
        for (index, branch) in committed.branches.iter().enumerate() {
            let head = Position { branch: index, depth: branch.head.depth };
            let lost = branch.head.dropped && branch.removal().is_none() && !record.has_reached(head);
            if !lost || branch.arrival.by.site != site || object.branches[index].head.id != branch.head.id {
                continue;
            }
            let seen = Seen { object: id, version: branch.head.id };
            match record.admitted_versions().find(|(had, _)| object.descends(head, had.position())) {
                Some((had, _)) => ops.extend(self.put_back(object, seen, had)),
                // What it moved has lived on in a fork, so there is nothing to put back.
                None => ops.extend(Op::delete(seen, &branch.place, &branch.keepers)),
            }
        }
        ops
    }

    /// Saves an earlier version again on top of `head`, with the attributes that it had.
    pub(crate) fn put_back(&mut self, object: &Object, head: Seen, earlier: OldVersion) -> Vec<Op> {
        let (version, view) = (self.header.next_version(), self.view());
        let directory = view.branch_of(head).map_or(earlier.parent, |branch| branch.place.parent);
        let attrs = view.attrs_for_reuse(&earlier.version, object.attrs_of(&earlier), directory);
        let credit = view.credit(Seen { version, ..head }, earlier.version.writer());
        let Version { body, mtime, .. } = earlier.version;
        let save = [
            Op { seen: head, action: Action::Write { version, body, mtime } },
            Op { seen: Seen { version, ..head }, action: Action::ReplaceAttrs(attrs) },
        ];
        save.into_iter().chain(credit).collect()
    }
}
