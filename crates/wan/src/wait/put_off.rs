//! How many of the incoming bytes a rule keeps for an unmetered link. No forecast counts those: they will not cross on this one.

use std::collections::HashMap;

use hawser_model::{Level, ObjectId, SiteId};
use hawser_site::View;

use crate::metered::{Standing, Terms};

/// So many incoming files are looked at for one reading. Of a longer backlog the count is that of the last whole walk.
const FILES_A_READING: usize = 5_000;

/// By the site that saved them.
pub(crate) type Bytes = HashMap<SiteId, u64>;

/// A walk of the incoming files, which goes on with each reading.
#[derive(Default)]
pub(crate) struct PutOff {
    last: Bytes,
    so_far: Bytes,
    after: Option<ObjectId>,
}

impl PutOff {
    pub fn read(&mut self, rows: &View, standing: Standing) -> &Bytes {
        let view = rows.tree();
        if !standing.has_waiting() || view.totals().incoming_files == 0 || view.level() < Level::FORECASTS {
            *self = Self::default();
            return &self.last;
        }
        let terms = Terms::new(standing, rows);
        for (count, want) in view.wants(self.after).enumerate() {
            if count >= FILES_A_READING && self.after != Some(want.seen.object) {
                return &self.last;
            }
            self.after = Some(want.seen.object);
            let source = if want.stored && !view.is_primary() { view.primary() } else { want.author };
            let is_newest = || view.branch_of(want.seen).is_some_and(|it| it.head.id == want.seen.version);
            if terms.waits(want.seen, want.place.parent, source) && is_newest() {
                let bytes = self.so_far.entry(want.author).or_default();
                *bytes = bytes.saturating_add(want.content.size);
            }
        }
        (self.last, self.after) = (std::mem::take(&mut self.so_far), None);
        &self.last
    }
}
