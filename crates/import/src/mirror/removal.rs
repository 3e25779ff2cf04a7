//! Removes what the source no longer has.
//!
//! Invariant: only that goes which is still as a pass left it, and where. Whoever moves a directory moves all that is in it,
//! so all of that stays if the source removes or [clears](super::clearing) the directory, and so does what the source moves out of it.
//! While the source works in it, its deletes follow like its edits.
//! A dry run names each thing that would go, or a directory above it that would go too.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use hawser_tree::Call;

use super::Pass;
use super::clearing::is_hidden;
use super::memory::Thing;
use super::steps::{Effect, Step, TO_REMOVE};
use super::walk::os_name;
use crate::Error;
use crate::report::Finding;

const STAYS: &str = "it was deleted at the source and changed in the tree, so it stays";
const STAYS_IN_PART: &str =
    "it was deleted at the source and changed in the tree, so it stays, but without what nobody has changed";
const MOVED_ALONG: &str =
    "it was deleted at the source, and moved in the tree with its directory, so it stays";

struct Pending {
    path: PathBuf,
    known: Thing,
    /// A directory above it has been moved in the tree, and removed or emptied at the source.
    is_moved_along: bool,
    /// It is a directory, and all in it has had its turn.
    is_emptied: bool,
}

impl Pass {
    /// Removes the thing `id` with all beneath it, but for what was saved, moved or made in the tree.
    pub(super) fn remove(&mut self, path: &Path, id: u64) -> Result<(), Error> {
        let Some(known) = self.memory.get(id)? else { return Ok(()) };
        let mut is_moved_along = false;
        for above in &self.memory.ancestry(&known)?[1..] {
            let is_cleared = self.emptied.contains(&above.id);
            // Clearing passes over hidden directories, so what goes from one, such as `.git`, is a program's own work.
            if !is_cleared && os_name(above).is_some_and(is_hidden) {
                break;
            }
            is_moved_along |= is_cleared && self.is_moved_in_tree(above)?;
        }
        let mut pending = vec![Pending { path: path.to_owned(), known, is_moved_along, is_emptied: false }];
        // For each directory that is being emptied, what is to go from it.
        let mut going = HashMap::<u64, Vec<(u64, PathBuf)>>::new();
        while let Some(next) = pending.pop() {
            if self.moved.contains(&next.known.id) {
                continue;
            } else if next.known.body.is_directory() && !next.is_emptied {
                let is_moved_along = next.is_moved_along || self.is_moved_in_tree(&next.known)?;
                let within = Vec::from_iter(self.memory.within(next.known.id)?.into_iter().map(|known| {
                    let path = next.path.join(os_name(&known).unwrap_or_default());
                    Pending { path, known, is_moved_along, is_emptied: false }
                }));
                pending.push(Pending { is_emptied: true, ..next });
                pending.extend(within);
                continue;
            }
            let gone = self.those_gone(going.remove(&next.known.id).unwrap_or_default())?;
            let mut step = self.step_to_remove(&next, next.known.id != id)?;
            if step.as_ref().is_none_or(|it| it.calls.is_empty()) && !gone.is_empty() {
                step.iter_mut().for_each(|it| it.remark = it.remark.and(Some(STAYS_IN_PART)));
                if self.stage.is_rehearsal() {
                    gone.iter().for_each(|path| self.note(path, Finding::Remark(TO_REMOVE)));
                }
            }
            let Some(step) = step else { continue };
            if let Some((parent, _)) = next.known.place.filter(|_| !step.calls.is_empty()) {
                going.entry(parent).or_default().push((next.known.id, next.path));
            }
            self.push(step)?;
        }
        Ok(())
    }

    /// The paths of those `things` whose removal has succeeded.
    fn those_gone(&mut self, things: Vec<(u64, PathBuf)>) -> Result<Vec<PathBuf>, Error> {
        let mut gone = Vec::new();
        if !things.is_empty() {
            self.flush()?;
        }
        for (id, path) in things {
            gone.extend(self.memory.get(id)?.is_none().then_some(path));
        }
        Ok(gone)
    }

    /// `None` for a directory in which something is left for a later pass.
    fn step_to_remove(&mut self, pending: &Pending, is_within_removal: bool) -> Result<Option<Step>, Error> {
        let Pending { path, known, is_moved_along, .. } = pending;
        let is_directory = known.body.is_directory();
        if is_directory {
            self.flush()?;
            if !self.memory.within(known.id)?.is_empty() {
                return Ok(None);
            }
        }
        let mut step = Step { effect: Effect::Removed, is_within_removal, ..Step::new(path, known) };
        if let Some(shown) = self.shown(known)? {
            let is_in_use = is_directory && self.stage.view().tree().list_all(shown.ino).next().is_some();
            match self.unmoved(known, &shown)?.filter(|_| shown.body == known.body && !is_in_use) {
                // What is said of the directory goes for all in it.
                _ if *is_moved_along => step.remark = (!is_within_removal).then_some(MOVED_ALONG),
                Some(at) if is_directory => step.calls.push(Call::RemoveDir(at)),
                Some(at) => step.calls.push(Call::Unlink(at, None)),
                None => step.remark = Some(STAYS),
            }
            step.subject = Some(shown);
        }
        Ok(Some(step))
    }

    /// Whether the source has moved `known` out of a directory that has been moved in the tree, and so took it along.
    pub(super) fn leaves_moved_directory(&self, known: &Thing, now: &Thing) -> Result<bool, Error> {
        let still_above = self.memory.ancestry(now)?;
        for above in &self.memory.ancestry(known)?[1..] {
            if still_above[1..].iter().all(|it| it.id != above.id) && self.is_moved_in_tree(above)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The destination itself may be anywhere.
    fn is_moved_in_tree(&self, directory: &Thing) -> Result<bool, Error> {
        match self.shown(directory)?.filter(|_| directory.place.is_some()) {
            Some(shown) => Ok(self.unmoved(directory, &shown)?.is_none()),
            None => Ok(false),
        }
    }
}
