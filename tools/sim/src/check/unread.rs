//! Another site's version never goes unread without a trace, its record lasts if it was saved over, and no record outlasts its history.

use hawser_model::{Body, Content, Level, Seen};
use hawser_tree::{Call, Companion, View, is_lock_name};

use super::called::Called;
use super::{Checked, Promise::Unread, ensure};
use crate::shown::Node;

impl Called<'_> {
    /// Checks the records of the site's `view` after a call that succeeded. Those of the `reviewed` versions had been closed before it.
    pub fn check_unread(&self, view: &View, reviewed: &[Seen]) -> Checked {
        let records =
            Vec::from_iter(view.lasting_unread().chain(view.passing_unread()).map(|record| record.version));
        for version in &records {
            ensure!(view.branch_of(*version).is_some(), Unread, "{version:?} has a record, and no history");
        }
        let is_foreign_work = |node: &&Node| {
            node.item.author != self.site
                && ![Body::Directory, Body::File(Content::EMPTY)].contains(&node.item.body)
        };
        let has_lasting_record =
            |it: &Seen| reviewed.contains(it) || view.unread_record(*it).is_some_and(|it| it.is_open);
        // What other sites did behind a draft is not the call's doing.
        for old in self.before.nodes().filter(is_foreign_work).filter(|_| !self.unmasked) {
            let is_shown = self.after.nodes().any(|node| node.item.body == old.item.body);
            let is_accounted_for = old.members.iter().any(|it| {
                records.contains(it)
                    || has_lasting_record(it)
                    || self.has_read(*it)
                    || view.branch_of(*it).is_none()
            });
            ensure!(is_shown || is_accounted_for, Unread, "{:?} left no trace of {}", self.call, old.path);
            let name = old.at.as_ref().map(|at| &at.name);
            let is_saved_over = matches!(self.call, Call::Save(_))
                && name.is_some_and(|name| !is_lock_name(name) && Companion::of(name).is_none());
            let lasts =
                |it: &Seen| has_lasting_record(it) || self.has_read(*it) || view.branch_of(*it).is_none();
            let can_last = view.level() >= Level::LASTING_RECORDS;
            let is_safe = is_shown || !is_saved_over || !can_last || old.members.iter().any(lasts);
            ensure!(is_safe, Unread, "{:?} left no lasting record of {}", self.call, old.path);
        }
        Ok(())
    }

    fn has_read(&self, version: Seen) -> bool {
        let (basis, remover) = match self.call {
            Call::Create { basis, .. } => (*basis, None),
            Call::Save(save) => (save.basis.filter(|_| !save.is_blind), None),
            Call::Unlink(_, remover) => (None, *remover),
            Call::Rename { basis, remover, .. } => (*basis, *remover),
            _ => (None, None),
        };
        basis == Some(version.into()) || remover.is_some_and(|by| by.read == version)
    }
}
