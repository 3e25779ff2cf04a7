//! Keeps people from what the source had removed, changed or closed before it let them in.
//!
//! Invariant: a directory admits more people only once all beneath it is as at the source. Until then it is remembered with
//! the rights that it has in the tree, so after an interruption the next pass still has it to open.

use std::collections::HashSet;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use hawser_model::{AttrChange, Attrs, Body, Name};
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
        if !self.applies()
            || admits_nobody_new(is, was)
            || self.shown(known)?.is_none_or(|shown| !shown.attrs.same_access(was))
        {
            return Ok(false);
        }
        let uid = if lets_in_owner(is, was) { was.uid } else { self.above.uid };
        let meanwhile =
            if admits_nobody_new(was, is) { was.clone() } else { Attrs { uid, ..is.no_wider_than(was) } };
        self.openings.due.push((
            path.to_owned(),
            directory.id,
            std::mem::replace(&mut directory.attrs, meanwhile),
        ));
        Ok(true)
    }

    /// Has `step` close what it takes from behind a barrier. Merging it with `thing` opens it again.
    pub(super) fn close_for_move(
        &mut self,
        step: &mut Step,
        known: &Thing,
        thing: &Thing,
        shown: &Item,
    ) -> Result<(), Error> {
        let may_be_outdated = match (&known.body, &thing.body) {
            (Body::File(was), Body::File(is)) => {
                (was.size, known.mtime, &known.attrs) != (is.size, thing.mtime, &thing.attrs)
            }
            (was, _) => was.is_directory(),
        };
        let barriers = |it| -> Result<Vec<_>, Error> {
            Ok(self.memory.ancestry(it)?[1..].iter().filter_map(|dir| dir.attrs.barrier()).collect())
        };
        let (left, entered, mode) = (barriers(known)?, barriers(thing)?, shown.attrs.mode & OWNER_ONLY);
        if !self.applies()
            || !may_be_outdated
            || mode == shown.attrs.mode
            || left.iter().all(|it| entered.contains(it))
        {
            return Ok(());
        }
        step.calls.extend(set(shown.ino, vec![AttrChange::Mode(mode)]));
        if known.attrs.same_access(&shown.attrs) {
            step.thing.attrs.mode = mode;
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

fn lets_in_owner(directory: &Attrs, of: &Attrs) -> bool {
    [0, directory.uid].contains(&of.uid) || directory.grants(of.uid, &[], 0o5)
}
