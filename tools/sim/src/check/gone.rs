//! What the fleet has deleted or overwritten stays gone, whatever old state a site brings when it rejoins.

use std::collections::{HashMap, HashSet};

use hawser_model::{Body, Entry, EntryId, ObjectId};

use super::logs::{Archive, Held, version_made};
use super::{Checked, Promise::NoSupersededSave, ensure};
use crate::shown::{Tree, describe};

/// The bytes that no file had when the fleet last settled, each with the files that had had them.
#[derive(Default)]
pub struct Gone {
    bytes: HashSet<(ObjectId, Body)>,
    /// The entries that had been committed on each file then, in their order.
    orders: HashMap<ObjectId, Vec<EntryId>>,
}

impl Gone {
    /// Notes an entry that a user's action has led to. That may save old bytes again, or revive their file.
    pub fn allow(&mut self, entry: &Entry) {
        for op in &entry.ops {
            let of_file =
                self.bytes.iter().filter(|(object, _)| *object == op.seen.object).map(|(_, body)| body);
            let allowed: HashSet<Body> =
                of_file.chain(version_made(op).map(|(_, body)| body)).cloned().collect();
            self.bytes.retain(|(_, body)| !allowed.contains(body));
        }
    }

    /// These bytes were only missing.
    pub fn allow_found(&mut self, found: &Body) {
        self.bytes.retain(|(_, body)| body != found);
    }

    /// Entries have been lost with the last site that held them, and may have been the deletes.
    pub fn allow_all(&mut self) {
        self.bytes.clear();
    }

    /// Checks a settled tree, and goes on from it.
    pub fn check_settled(&mut self, tree: &Tree, archive: &Archive, held: &Held) -> Checked {
        let mut orders: HashMap<ObjectId, Vec<EntryId>> = HashMap::new();
        for entry in archive.committed(held) {
            entry.ops.iter().for_each(|op| orders.entry(op.seen.object).or_default().push(entry.id));
        }
        // A takeover may commit concurrent changes again in another order, in which a delete gives way to a move.
        let is_reordered = |object| {
            let (was, is) = (self.orders.get(object).into_iter().flatten(), orders.get(object));
            is.is_some_and(|is| !was.clone().eq(is.iter().filter(|id| was.clone().any(|old| old == *id))))
        };
        let excused = HashSet::<Body>::from_iter(
            self.bytes.iter().filter(|(object, _)| is_reordered(object)).map(|(_, body)| body.clone()),
        );
        self.bytes.retain(|(_, body)| !excused.contains(body));
        self.orders = orders;
        let back =
            self.bytes.iter().map(|(_, body)| body).filter(|body| tree.holds(body)).map(describe).min();
        ensure!(back.is_none(), NoSupersededSave, "{back:?} was gone, and all show {tree}");
        let gone = archive.versions().filter(|(_, body)| body.bytes_apart().is_some() && !tree.holds(body));
        self.bytes = gone.map(|(seen, body)| (seen.object, body.clone())).collect();
        Ok(())
    }
}
