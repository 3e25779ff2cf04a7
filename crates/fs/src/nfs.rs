//! What an NFS server is refused. It opens everything as root, and judges its users by the mode alone.
//!
//! Invariant: it gets nothing that the mount would refuse to somebody whom the mode admits. So a drawing of mode 644, whose
//! access list shuts Ola out, is closed to all workstations.

use hawser_model::ACCESS_ACL;
use hawser_tree::Ino;

use crate::callers::process::Process;
use crate::{Caller, Errno, FileSystem, Result};

pub(crate) const READ: u16 = 0o4;
pub(crate) const WRITE: u16 = 0o2;
pub(crate) const SEARCH: u16 = 0o1;

impl FileSystem {
    /// When it makes, moves or removes a name it acts as the user, whom the kernel then judges.
    pub(crate) fn acts_for_workstations(&self, caller: Caller) -> bool {
        caller.uid == 0 && self.0.threads.process_of(caller.thread).is_some_and(Process::is_nfs_server)
    }

    /// Before a file is opened, or a directory read. A handle comes by no path, so the directories above it are checked too.
    pub(crate) fn admit_workstations(&self, caller: Caller, ino: Ino, rights: u16) -> Result<()> {
        if !self.acts_for_workstations(caller) {
            return Ok(());
        }
        let rows = self.0.site.view();
        let view = rows.tree();
        let is_closed = |ino, rights| {
            view.stat(ino)
                .is_ok_and(|it| it.attrs.list_withholds(rights) || view.withheld_version(&it).is_some())
        };
        let mut above = std::iter::successors(view.locate(ino), |at| view.locate(at.dir));
        match is_closed(ino, rights) || above.any(|at| is_closed(at.dir, SEARCH)) {
            true => Err(Errno::ACCESS),
            false => Ok(()),
        }
    }

    /// Before a lookup. To identify every caller would slow those.
    pub(crate) fn admit_workstations_into(&self, caller: Caller, dir: Ino) -> Result<()> {
        let has_list =
            || self.0.site.view().stat(dir).is_ok_and(|it| it.attrs.xattrs.contains_key(ACCESS_ACL));
        if caller.uid == 0 && has_list() { self.admit_workstations(caller, dir, SEARCH) } else { Ok(()) }
    }
}
