//! The bound on every walk from a directory towards the root.

use hawser_model::ObjectId;

/// One such walk. Directories never form a cycle, so it ends. If a bug has made one, it panics instead of going round.
#[derive(Default)]
pub struct Ascent {
    steps: u64,
    /// Where it was when `steps` was last a power of two. A walk round a cycle soon comes back to such a place.
    mark: Option<ObjectId>,
}

impl Ascent {
    /// Notes that the walk has come to `directory`, and returns that.
    pub fn pass(&mut self, directory: ObjectId) -> ObjectId {
        assert_ne!(self.mark, Some(directory), "directories form a cycle");
        self.steps += 1;
        if self.steps.is_power_of_two() {
            self.mark = Some(directory);
        }
        directory
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::VersionId;

    use super::*;

    #[test]
    #[should_panic(expected = "directories form a cycle")]
    fn a_walk_that_enters_a_cycle_stops_within_a_few_rounds() {
        let mut ascent = Ascent::default();
        for serial in (0..100).chain((100..130).cycle().take(100)) {
            ascent.pass(ObjectId(VersionId { serial, ..ObjectId::ROOT.0 }));
        }
    }
}
