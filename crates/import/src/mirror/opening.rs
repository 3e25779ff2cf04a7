//! Keeps people from what the source had removed, changed or closed before it let them in.
//!
//! Invariant: a directory admits more people only once all beneath it is as at the source. Until then it is remembered with
//! the rights that it has in the tree, so after an interruption the next pass still has it to open.

use std::collections::HashSet;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use hawser_model::{ACCESS_ACL, Attrs, Body, Name};
use hawser_tree::Item;

use super::Pass;
use super::memory::{TOP, Thing};
use super::merge::set;
use super::steps::{Effect, Step};
use crate::Error;
use crate::attributes::OWNER_ONLY;

const STAYS_CLOSED: &str = "it was moved out of a closed directory at the source, and given other rights in the tree, \
    so it is closed to all but its owner";

#[derive(Default)]
pub(super) struct Openings {
    /// Directories, with the attributes that they are to get.
    due: Vec<(PathBuf, u64, Attrs)>,
    /// The things that were closed for a move, and only get back what they had.
    only_moved: HashSet<u64>,
    /// Where the tree may still have what the source no longer has.
    pub outdated: Vec<PathBuf>,
}

impl Pass {
    /// If the source's `directory` admits anybody whom it did not, leaves that for [`Self::open_directories`], and returns true.
    pub(super) fn put_off_opening(
        &mut self,
        path: &Path,
        directory: &mut Thing,
        known: &Thing,
    ) -> Result<bool, Error> {
        let (was, is) = (&known.attrs, &directory.attrs);
        // If the tree has changed its rights too, nobody gains any.
        if admits_nobody_new(is, was) || self.shown(known)?.is_none_or(|shown| !shown.attrs.same_access(was))
        {
            return Ok(false);
        }
        let uid = if lets_in_owner(is, was) { was.uid } else { self.above.uid };
        let meanwhile = if admits_nobody_new(was, is) {
            was.clone()
        } else {
            common_rights(is, was).unwrap_or_else(|| Attrs { uid, ..is.no_wider_than(was) })
        };
        self.openings.due.push((
            path.to_owned(),
            directory.id,
            std::mem::replace(&mut directory.attrs, meanwhile),
        ));
        Ok(true)
    }

    /// Whether moving `shown` would take from behind a barrier what the source may no longer have.
    pub(super) fn would_expose(&self, known: &Thing, thing: &Thing, shown: &Item) -> Result<bool, Error> {
        let may_be_outdated = match (&known.body, &thing.body) {
            // What was saved in the tree stays, with the rights that it has.
            (Body::File(_), _) if shown.body != known.body => !known.attrs.same_access(&thing.attrs),
            (Body::File(was), Body::File(is)) => {
                (was.size, known.mtime, &known.attrs) != (is.size, thing.mtime, &thing.attrs)
            }
            (was, _) => was.is_directory(),
        };
        Ok(may_be_outdated && !self.barriers_left(known, thing)?.is_empty())
    }

    fn barriers_left(&self, known: &Thing, thing: &Thing) -> Result<Vec<Thing>, Error> {
        let entered =
            Vec::from_iter(self.memory.ancestry(thing)?[1..].iter().filter_map(|dir| dir.attrs.barrier()));
        let mut left = self.memory.ancestry(known)?.split_off(1);
        left.retain(|dir| dir.attrs.barrier().is_some_and(|it| !entered.contains(&it)));
        Ok(left)
    }

    /// Has `step` close what it [would expose](Self::would_expose). Merging it with `thing` opens it again.
    pub(super) fn close_for_move(
        &mut self,
        step: &mut Step,
        known: &Thing,
        thing: &Thing,
        shown: &Item,
    ) -> Result<(), Error> {
        let left = self.barriers_left(known, thing)?;
        let (attrs, is_reopened) = (&shown.attrs, known.attrs.same_access(&shown.attrs));
        // An owner is taken to be in the thing's group.
        let was_owner_kept_out =
            attrs.uid != 0 && left.iter().any(|dir| !dir.attrs.grants(attrs.uid, &[attrs.gid], 0o1));
        let uid = if was_owner_kept_out && is_reopened { self.above.uid } else { attrs.uid };
        let mode = attrs.mode & OWNER_ONLY;
        let closing = attrs.changes_to(&Attrs { mode, uid, ..attrs.clone() });
        if closing.is_empty() {
            return Ok(());
        }
        step.calls.extend(set(shown.ino, closing));
        step.target.attrs = Some(Attrs { mode, uid, ..attrs.clone() });
        if is_reopened {
            (step.thing.attrs.mode, step.thing.attrs.uid) = (mode, uid);
            self.openings.only_moved.extend((known.attrs == thing.attrs).then_some(known.id));
        } else {
            step.remark = Some(STAYS_CLOSED);
        }
        Ok(())
    }

    /// For when all else has been changed and removed.
    pub(super) fn open_directories(&mut self) -> Result<(), Error> {
        let mut unready = HashSet::new();
        for path in &self.openings.outdated {
            if self.remembers(path)? {
                unready.extend(path.ancestors().map(Path::to_owned));
            }
        }
        for (path, id, attrs) in std::mem::take(&mut self.openings.due) {
            if unready.contains(&path) {
                self.leave_out(&path, "it gets its new rights once all in it has been brought over");
            } else if let Some(known) = self.memory.get(id)? {
                let effect =
                    if self.openings.only_moved.contains(&id) { Effect::Uncounted } else { Effect::Changed };
                let opened =
                    self.merge_directory(&path, Thing { attrs, ..known.clone() }, Some(known), effect);
                self.excuse(&path, opened.map(drop))?;
            }
        }
        Ok(())
    }

    fn remembers(&self, path: &Path) -> Result<bool, Error> {
        let mut id = TOP;
        for name in path {
            let Ok(name) = Name::new(name.as_bytes()) else { return Ok(false) };
            let Some(known) = self.memory.named(id, &name)? else { return Ok(false) };
            id = known.id;
        }
        Ok(true)
    }
}

/// Whether all who may list or enter a directory with `new` could with `old`.
fn admits_nobody_new(new: &Attrs, old: &Attrs) -> bool {
    new.same_access(old)
        || lets_in_owner(old, new) && [0o4, 0o1].into_iter().all(|it| old.admits_all_of(new, it))
}

/// `new` with only those entries of its access list that `old` has too, unless that gives anybody more than either does.
fn common_rights(new: &Attrs, old: &Attrs) -> Option<Attrs> {
    let mut common = Attrs { mode: new.mode & (old.mode | !0o077), ..new.clone() };
    let list = common.acl()?.shared_with(&old.acl()?);
    common.xattrs.insert(ACCESS_ACL.to_vec(), list.encode());
    let is_within = |it: &Attrs| [0o4, 0o2, 0o1].into_iter().all(|right| it.admits_all_of(&common, right));
    (new.uid == old.uid && is_within(new) && is_within(old)).then_some(common)
}

fn lets_in_owner(directory: &Attrs, of: &Attrs) -> bool {
    [0, directory.uid].contains(&of.uid) || directory.grants(of.uid, &[], 0o5)
}
