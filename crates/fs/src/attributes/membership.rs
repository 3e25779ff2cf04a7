//! Notes on a folder that its owner is in a group which has all the owner's rights, so that another member's may merge with it.
//!
//! Only the owner's own call is believed, by the groups that the kernel has given the caller. See [`hawser_model::MEMBER_XATTR`].

use hawser_model::{AttrChange, Attrs, Level};
use hawser_tree::Ino;

use super::{STICKY, is_acl};
use crate::callers::process::groups_of;
use crate::{Caller, FileSystem};

impl FileSystem {
    /// The note for a directory that `caller` gives `attrs`, in one that has `parent`.
    pub(crate) fn membership(&self, caller: Caller, attrs: &Attrs, parent: &Attrs) -> Option<AttrChange> {
        // In a sticky directory, whoever is shown as the owner could take the other's folder away.
        if caller.uid != attrs.uid
            || !attrs.may_be_a_groups()
            || parent.mode & STICKY != 0
            || self.0.site.view().tree().level() < Level::GROUP_FOLDERS
        {
            return None;
        }
        attrs.membership(&[vec![caller.gid], groups_of(caller.thread)?].concat())
    }

    /// The note that goes with `changes`, if they are to a directory's rights.
    pub(super) fn membership_after(
        &self,
        caller: Caller,
        ino: Ino,
        changes: &[AttrChange],
    ) -> Option<AttrChange> {
        changes.iter().find(|change| match change {
            AttrChange::Xattr { name, .. } => is_acl(name),
            other => !matches!(other, AttrChange::Mtime(_)),
        })?;
        let rows = self.0.site.view();
        let mut attrs = rows.stat(ino).ok().filter(|item| item.body.is_directory())?.attrs;
        attrs.apply_all(changes);
        self.membership(caller, &attrs, &rows.stat(rows.tree().locate(ino)?.dir).ok()?.attrs)
    }
}
