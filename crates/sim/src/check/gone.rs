//! What the fleet has deleted or overwritten stays gone, whatever old state a site brings when it rejoins.

use std::collections::HashSet;

use hawser_model::{Body, Entry, ObjectId};

use super::logs::{Archive, version_made};
use super::{Checked, Promise::NoSupersededSave, ensure};
use crate::shown::{Tree, describe};

/// The bytes that no file had when the fleet last settled, each with the files that had had them.
#[derive(Default)]
pub struct Gone(HashSet<(ObjectId, Body)>);

impl Gone {
    /// Notes an entry that a user's action has led to. That may save old bytes again, or revive their file.
    pub fn allow(&mut self, entry: &Entry) {
        for op in &entry.ops {
            let of_file = self.0.iter().filter(|(object, _)| *object == op.seen.object).map(|(_, body)| body);
            let allowed: HashSet<Body> =
                of_file.chain(version_made(op).map(|(_, body)| body)).cloned().collect();
            self.0.retain(|(_, body)| !allowed.contains(body));
        }
    }

    /// Entries have been lost with the last site that held them, and may have been the deletes.
    pub fn allow_all(&mut self) {
        self.0.clear();
    }

    /// Checks a settled tree, and goes on from it.
    pub fn check_settled(&mut self, tree: &Tree, archive: &Archive) -> Checked {
        let back = self.0.iter().map(|(_, body)| body).filter(|body| tree.holds(body)).map(describe).min();
        ensure!(back.is_none(), NoSupersededSave, "{back:?} was gone, and all show {tree}");
        let gone = archive.versions().filter(|(_, body)| body.bytes_apart().is_some() && !tree.holds(body));
        self.0 = gone.map(|(seen, body)| (seen.object, body.clone())).collect();
        Ok(())
    }
}
