//! What a caller may be told: no more than it could learn through the mount.

use hawser_model::{Attrs, Name};
use hawser_tree::{CallError, Ino, View};

const READ: u16 = 0o4;
const SEARCH: u16 = 0o1;

/// A process, as the kernel vouches for it.
#[derive(Clone, Debug)]
pub(crate) struct Caller {
    pub(crate) uid: u32,
    /// Its own group and its supplementary ones.
    pub(crate) groups: Vec<u32>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum PathError {
    #[error("permission denied")]
    Denied,
    #[error(transparent)]
    Tree(#[from] CallError),
}

impl Caller {
    /// Has the rights that everybody has.
    pub(crate) const ANYBODY: Self = Self { uid: u32::MAX, groups: Vec::new() };

    /// Root and the node's own user can read the data directory, so nothing is kept from them.
    pub(crate) fn is_administrator(&self) -> bool {
        self.uid == 0 || self.uid == rustix::process::geteuid().as_raw()
    }

    /// Finds `path` as `lstat` would for this caller, except that no symbolic link is followed.
    pub(crate) fn resolve(&self, view: &View, path: &[Name]) -> Result<Ino, PathError> {
        let mut item = view.stat(Ino::ROOT)?;
        for name in path {
            if item.body.is_directory() && !self.may(&item.attrs, SEARCH) {
                return Err(PathError::Denied);
            }
            item = view.lookup(item.ino, name)?;
        }
        Ok(item.ino)
    }

    /// Whether this caller could come upon what is in `dir` by listing directories from the root down.
    pub(crate) fn may_list(&self, view: &View, dir: Ino) -> bool {
        let mut above = std::iter::successors(Some(dir), |dir| Some(view.locate(*dir)?.dir));
        self.is_administrator()
            || above.all(|dir| view.stat(dir).is_ok_and(|dir| self.may_browse(&dir.attrs)))
    }

    /// Whether this caller could list and enter a directory.
    pub(crate) fn may_browse(&self, attrs: &Attrs) -> bool {
        self.may(attrs, READ | SEARCH)
    }

    fn may(&self, attrs: &Attrs, rights: u16) -> bool {
        self.is_administrator() || attrs.grants(self.uid, &self.groups, rights)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_class_that_a_caller_belongs_to_decides() {
        let may = |uid, groups: &[u32], mode| {
            Caller { uid, groups: groups.to_vec() }.may(&Attrs::new(mode, 70_001, 20), READ | SEARCH)
        };
        assert!(may(0, &[], 0o000) && may(70_001, &[], 0o500));
        assert!(may(70_002, &[5, 20], 0o050) && may(70_002, &[5], 0o005));
        assert!(!may(70_001, &[20], 0o077) && !may(70_002, &[20], 0o707));
        assert!(!may(70_002, &[5], 0o771) && !may(70_002, &[5], 0o774));
    }
}
