//! The other way to replay: redo *all* tentative operations for each command that brings anything.

use hawser_model::ObjectId;
use hawser_tree::Tree;
use hawser_tree::storage::{Key, Table};

use super::fold::{Effort, Halt, Joint};
use super::{Layer, Replay, Work};

/// How a replica replays. Every node of a site must be built with the same.
#[derive(Clone, Copy, PartialEq, Eq)]
#[allow(dead_code, reason = "one is chosen when building")]
pub(super) enum Method {
    /// Redo the objects whose inputs changed, beside the live view if that is much.
    Changed,
    /// Redo everything beside the live view, in slices, and switch.
    Beside,
    /// Redo everything in one step.
    Naive,
}

pub(super) const METHOD: Method = Method::Changed;

impl Replay {
    /// Folds every object that has tentative operations.
    pub(super) fn fold_all(
        &mut self,
        tree: &mut Tree,
        joint: &mut Joint,
        effort: &mut Effort,
    ) -> Result<(), Halt> {
        self.fold_jointly(tree, joint, effort)?;
        loop {
            let from = joint.swept.map_or_else(Key::new, |id| Key::of(id).successor());
            let bases = tree.rows().scan(Table::Bases, &[], from.as_ref()).take(128);
            let objects: Vec<ObjectId> = bases.map(|(key, _)| Key::split_object(&key).0).collect();
            for &id in &objects {
                let touched = self.work.contains_key(&id);
                let work = self.work.entry(id).or_insert_with(|| Work::load(tree, id));
                if work.base.is_some() && !work.has_moves() {
                    self.advance(tree, id, Layer::Alone, None, effort)?;
                }
                // What the batch has not touched comes out as it is shown, and need not be stored.
                if !touched {
                    self.work.remove(&id);
                }
                joint.swept = Some(id);
            }
            if objects.is_empty() {
                return Ok(());
            }
        }
    }
}
