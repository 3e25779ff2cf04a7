//! What a caller may be told or have done: no more than it could learn or do through the mount.

use hawser_model::{AttrChange, Attrs, Name};
use hawser_tree::{At, Call, CallError, Ino, Reader, UNFINISHED_XATTR, View};

const READ: u16 = 0o4;
const WRITE: u16 = 0o2;
const SEARCH: u16 = 0o1;
const STICKY: u16 = 0o1000;
const SET_GROUP: u16 = 0o2000;
const SET_USER: u16 = 0o4000;
const ACCESS_LIST: &[u8] = b"system.posix_acl_access";

/// A process, as the kernel vouches for it.
#[derive(Clone, Debug)]
pub(crate) struct Caller {
    pub(crate) uid: u32,
    /// Its supplementary groups, and last its own.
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
    /// Has every right, as the holder of the console's credential does.
    pub(crate) const ROOT: Self = Self { uid: 0, groups: Vec::new() };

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

    /// The part of `path` up to its first symbolic link, if this caller can reach one. In the history, a
    /// link's name may stand for a deleted directory.
    pub(crate) fn first_link<'a>(
        &self,
        view: &View,
        path: &'a [Name],
        is_in_history: bool,
    ) -> Option<&'a [Name]> {
        let mut item = view.stat(Ino::ROOT).ok()?;
        for (depth, name) in path.iter().enumerate() {
            item = view.lookup(item.ino, name).ok().filter(|_| self.may_search(&item.attrs))?;
            if matches!(item.body, hawser_model::Body::Symlink(_)) {
                let mut deleted = view.remains(item.place.parent, Some(name));
                let was_directory = is_in_history && deleted.any(|it| it.branch.head.body.is_directory());
                return (!was_directory).then_some(&path[..=depth]);
            }
        }
        None
    }

    /// Whether this caller could come upon what is in `dir` by listing directories from the root down.
    pub(crate) fn may_list(&self, view: &View, dir: Ino) -> bool {
        self.may_find(view, dir, 0)
    }

    /// Like [`Self::may_list`] for a caller who has typed the first so many names of the path, and need only pass their directories.
    pub(crate) fn may_find(&self, view: &View, dir: Ino, typed: usize) -> bool {
        let above = std::iter::successors(Some(dir), |dir| Some(view.locate(*dir)?.dir));
        let may_use = |(depth, dir)| view.stat(dir).is_ok_and(|it| self.may_pass(&it.attrs, depth < typed));
        self.is_administrator() || Vec::from_iter(above).into_iter().rev().enumerate().all(may_use)
    }

    /// Likewise, given the attributes of each directory from the root down.
    pub(crate) fn may_find_through(&self, dirs: &[Attrs], typed: usize) -> bool {
        self.is_administrator()
            || dirs.iter().enumerate().all(|(depth, dir)| self.may_pass(dir, depth < typed))
    }

    fn may_pass(&self, dir: &Attrs, knows_name: bool) -> bool {
        dir.grants(self.uid, &self.groups, if knows_name { SEARCH } else { READ | SEARCH })
    }

    /// Whether this caller could list and enter a directory.
    pub(crate) fn may_browse(&self, attrs: &Attrs) -> bool {
        self.may(attrs, READ | SEARCH)
    }

    /// Whether this caller could reach a name that it knows in a directory.
    pub(crate) fn may_search(&self, attrs: &Attrs) -> bool {
        self.may(attrs, SEARCH)
    }

    /// Whether this caller could make something in a directory. Its owner could allow that, and then forbid it again.
    pub(crate) fn may_add_to(&self, attrs: &Attrs) -> bool {
        self.uid == attrs.uid || self.may(attrs, WRITE | SEARCH)
    }

    pub(crate) fn may_read(&self, attrs: &Attrs) -> bool {
        self.may(attrs, READ)
    }

    /// This caller, as somebody who asks about the past.
    pub(crate) fn as_reader(&self) -> Reader<'_> {
        Reader { uid: if self.is_administrator() { 0 } else { self.uid }, groups: &self.groups }
    }

    /// Whether the kernel would let this caller make a call in a directory that it has reached.
    pub(crate) fn may_call(&self, view: &View, call: &Call) -> bool {
        self.may_call_with(view, call, &|attrs, rights| self.may(attrs, rights))
    }

    /// Likewise, if it first made writable what it owns.
    pub(crate) fn may_call_as_owner(&self, view: &View, call: &Call) -> bool {
        self.may_call_with(view, call, &|attrs, rights| self.uid == attrs.uid || self.may(attrs, rights))
    }

    fn may_call_with(&self, view: &View, call: &Call, grants: &dyn Fn(&Attrs, u16) -> bool) -> bool {
        let may = |ino, rights| view.stat(ino).is_ok_and(|item| grants(&item.attrs, rights));
        let may_take = |at: &At| may(at.dir, WRITE | SEARCH) && !self.is_kept_from(view, at);
        match call {
            Call::Unlink(at, _) | Call::RemoveDir(at) => may_take(at),
            Call::Rename { from, to, .. } => {
                let Ok(moved) = view.lookup(from.dir, &from.name) else { return false };
                let changes_parent = moved.body.is_directory() && from.dir != to.dir;
                may_take(from) && may_take(to) && (!changes_parent || may(moved.ino, WRITE))
            }
            Call::Save(save) => may(save.ino, WRITE),
            // Whoever could remove the thing could make its record go too.
            Call::Dismiss { ino, lost: Some(name), .. } => may_take(&At { dir: *ino, name: name.clone() }),
            Call::Dismiss { ino, .. } => view.locate(*ino).is_some_and(|at| may_take(&at)),
            _ => self.is_administrator(),
        }
    }

    /// Whether a sticky directory keeps this caller from emptying or refilling a name.
    fn is_kept_from(&self, view: &View, at: &At) -> bool {
        let Ok(dir) = view.stat(at.dir).map(|dir| dir.attrs) else { return true };
        let is_theirs = || view.lookup(at.dir, &at.name).is_ok_and(|item| item.attrs.uid != self.uid);
        let is_guarded = dir.mode & STICKY != 0 && dir.uid != self.uid && !self.is_administrator();
        is_guarded && is_theirs()
    }

    /// What the kernel takes from a file when this caller writes to it.
    pub(crate) fn toll_for_writing(&self, attrs: &Attrs) -> Vec<AttrChange> {
        let mut left = attrs.clone();
        if !self.is_administrator() {
            left.mode &= !(SET_USER | SET_GROUP);
            left.xattrs.remove(&b"security.capability"[..]);
        }
        attrs.changes_to(&left)
    }

    /// The nearest to `old` that this caller could give something that it makes in `dir`.
    pub(crate) fn nearest_attrs(&self, old: &Attrs, is_directory: bool, dir: &Attrs) -> Attrs {
        let mut new = old.clone();
        if self.is_administrator() {
            return new;
        }
        let inherited = (dir.mode & SET_GROUP != 0).then_some(dir.gid);
        new.uid = self.uid;
        if !self.groups.contains(&old.gid) && inherited != Some(old.gid) {
            new.gid = inherited.or(self.groups.last().copied()).unwrap_or(self.uid);
            // Each user is now in the group or among the others, and may have been in either before.
            let has_list = new.xattrs.remove(ACCESS_LIST).is_some();
            let shared = if has_list { 0 } else { old.mode & (old.mode >> 3) & 0o7 };
            new.mode = old.mode & !(SET_GROUP | 0o77) | shared << 3 | shared;
        }
        if !is_directory {
            new.mode &= !(SET_USER | SET_GROUP);
        }
        new.xattrs
            .retain(|name, _| is_settable(name) || name == b"security.NTACL" || name == UNFINISHED_XATTR);
        new
    }

    /// Those of `changes` that are not to extended attributes which only root may set.
    pub(crate) fn settable(&self, mut changes: Vec<AttrChange>) -> Vec<AttrChange> {
        let is_roots = |it: &AttrChange| matches!(it, AttrChange::Xattr { name, .. } if !is_settable(name));
        changes.retain(|change| self.is_administrator() || !is_roots(change));
        changes
    }

    fn may(&self, attrs: &Attrs, rights: u16) -> bool {
        self.is_administrator() || attrs.grants(self.uid, &self.groups, rights)
    }
}

/// Whether a file's owner may set this extended attribute.
fn is_settable(name: &[u8]) -> bool {
    name.starts_with(b"user.") || name.starts_with(b"system.posix_acl_")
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

    #[test]
    fn what_a_user_restores_gains_no_privilege_and_no_readers() {
        let nearest = |groups: &[u32], mode| {
            let mut old = Attrs::new(mode, 0, 20);
            old.xattrs.insert(b"security.capability".into(), vec![1]);
            Caller { uid: 70_001, groups: groups.to_vec() }.nearest_attrs(
                &old,
                false,
                &Attrs::new(0o777, 0, 0),
            )
        };
        assert_eq!(nearest(&[20, 5], 0o6775), Attrs::new(0o775, 70_001, 20));
        assert_eq!(nearest(&[5], 0o664), Attrs::new(0o644, 70_001, 5));
        assert_eq!(nearest(&[5], 0o606), Attrs::new(0o600, 70_001, 5));
    }

    #[test]
    fn an_access_list_is_restored_or_else_nobody_gets_what_it_may_have_denied() {
        let mut old = Attrs::new(0o664, 70_001, 20);
        old.xattrs.insert(ACCESS_LIST.into(), vec![1]);
        let nearest = |group| Caller { uid: 70_001, groups: vec![group] }.nearest_attrs(&old, false, &old);
        assert_eq!((nearest(20), nearest(5)), (old.clone(), Attrs::new(0o600, 70_001, 5)));
    }
}
