//! Another site's version never goes unread without a trace, and its record ends with its history.

use hawser_model::{Body, Content, Seen};
use hawser_tree::{Call, View};

use super::called::Called;
use super::{Checked, Promise::Unread, ensure};
use crate::shown::Node;

impl Called<'_> {
    /// Checks the records of the site's `view` after a call that succeeded.
    pub fn check_unread(&self, view: &View) -> Checked {
        let records = Vec::from_iter(view.unread().map(|record| record.version));
        for version in &records {
            ensure!(view.branch_of(*version).is_some(), Unread, "{version:?} has a record, and no history");
        }
        let is_foreign_work = |node: &&Node| {
            node.item.author != self.site
                && ![Body::Directory, Body::File(Content::EMPTY)].contains(&node.item.body)
        };
        // What other sites did behind a draft is not the call's doing.
        for old in self.before.nodes().filter(is_foreign_work).filter(|_| !self.unmasked) {
            let is_shown = self.after.nodes().any(|node| node.item.body == old.item.body);
            let is_accounted_for = old
                .members
                .iter()
                .any(|it| records.contains(it) || self.has_read(*it) || view.branch_of(*it).is_none());
            ensure!(is_shown || is_accounted_for, Unread, "{:?} left no trace of {}", self.call, old.path);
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
