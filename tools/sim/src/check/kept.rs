//! What a node keeps in memory for its reports follows every command.

use hawser_tree::storage::{Changes, Rows};
use hawser_tree::{ChangedKeys, KeptConflicts, Refresh, UnreadCount, View};

use super::{Checked, Promise, ensure};

/// What was kept of the rows before a command, and has been told of its changes.
pub(crate) struct Kept(KeptConflicts, UnreadCount);

fn refreshed<T: Refresh>(mut kept: T, rows: &dyn Rows) -> T {
    while !kept.step(rows) {}
    kept
}

impl Kept {
    pub fn before(rows: &dyn Rows, changes: &Changes) -> Self {
        let mut kept =
            Self(refreshed(KeptConflicts::default(), rows), refreshed(UnreadCount::default(), rows));
        let changed = ChangedKeys::of(changes);
        kept.0.note(&changed);
        kept.1.note(&changed);
        kept
    }

    /// It equals a search of the `rows` after that command.
    pub fn compare_with(self, rows: &dyn Rows) -> Checked {
        let (view, list) = (View::new(rows), refreshed(self.0, rows).within(&View::new(rows), &[]));
        let kept = Vec::from_iter(list.iter().map(|it| (it.id(), it.author(), it.conflict(&view))));
        let found = view.conflicts().into_iter();
        let found = Vec::from_iter(found.map(|it| (view.conflict_id(&it), view.author_of(&it).uid, it)));
        ensure!(
            kept == found && list.count() == found.len() as u64,
            Promise::Records,
            "{} conflicts are kept, {kept:?}, and there are {found:?}",
            list.count()
        );
        for folder in list.folders() {
            let shown = view.stat(folder.dir).ok().zip(folder.rights.last());
            let is_current = shown.is_some_and(|(dir, kept)| {
                (dir.attrs.mode, dir.attrs.uid, dir.attrs.gid, dir.attrs.acl())
                    == (kept.mode, kept.uid, kept.gid, kept.acl())
            });
            ensure!(is_current, Promise::Records, "old rights are kept of {:?}", folder.path);
        }
        let (kept, found) = (refreshed(self.1, rows).get(), view.lasting_unread().count() as u64);
        ensure!(kept == found, Promise::Records, "{kept} lasting records are counted, of {found}");
        Ok(())
    }
}
