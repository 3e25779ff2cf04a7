//! Notices that the memory is older than the tree, as after the node's disk was put back and the node has caught up.
//!
//! Invariant: a pass that changes the tree raises a count before and after, first in the memory and then at the site.
//! So no crash leaves the site's count the higher, and only an old copy of the memory does.

use std::hash::{BuildHasher, RandomState};
use std::path::Path;

use hawser_model::Level;
use hawser_replica::Command;
use hawser_site::Site;
use hawser_tree::Plan;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

use super::Pass;
use super::memory::Thing;
use crate::Error;
use crate::report::{Extent, Finding};

const FORGOTTEN: &str = "this node's disk has been put back, and it has forgotten its last passes; \
    what they added stays even if the source has since deleted or closed it, so look at what only the tree has";

#[derive(Serialize, Deserialize)]
pub(super) struct Tally {
    /// Of this memory. One that is begun anew has another.
    id: u64,
    count: u64,
    /// The site's count was found to be higher, and no pass has brought everything over since.
    was_behind: bool,
}

impl Tally {
    pub fn has_forgotten(&self, site: &Site) -> bool {
        self.was_behind || site.view().tree().tally(self.id) > self.count
    }
}

impl Pass {
    /// Whether `known` is the last that was brought over of `thing`.
    pub(super) fn is_base_sure(&self, known: Option<&Thing>, thing: &Thing) -> bool {
        !self.has_forgotten || known.is_none_or(|it| it.inode == thing.inode && it.inode.changed.is_some())
    }

    /// Call it before each change to the tree.
    pub(super) fn count_start(&self) -> Result<(), Error> {
        if !self.is_counted.get() && self.site.view().tree().level() >= Level::TALLIES {
            self.count(self.has_forgotten)?;
            self.is_counted.set(true);
        }
        Ok(())
    }

    pub(super) fn count_end(&mut self, is_complete: bool) -> Result<(), Error> {
        let has_caught_up = is_complete && self.ledger.counts.failed == 0;
        if self.has_forgotten {
            self.note(Path::new(""), Finding::Short(Extent::Part, FORGOTTEN.into()));
        }
        if self.is_counted.get() || self.has_forgotten && self.applies() {
            self.count(self.has_forgotten && !has_caught_up)?;
        }
        Ok(())
    }

    fn count(&self, was_behind: bool) -> Result<(), Error> {
        let (id, count) =
            self.memory.tally()?.map_or_else(|| (RandomState::new().hash_one(0), 0), |it| (it.id, it.count));
        let count = count.max(self.site.view().tree().tally(id)) + 1;
        self.memory.set_tally(&Tally { id, count, was_behind })?;
        let plan = Plan { tally: Some((id, count)), ..Plan::default() };
        Handle::current()
            .block_on(self.site.execute_remote(Command::CarryOut { uid: self.above.uid, plan }))?;
        Ok(())
    }
}
