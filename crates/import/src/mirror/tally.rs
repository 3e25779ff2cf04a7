//! Notices that the memory and the tree are of different times, as after a disk was put back.
//!
//! Invariant: a pass that changes the tree raises a count before and after: first in the memory, then at the site, and then
//! the memory notes that the site has it. So no crash leaves the site's count the higher, or below the one that it confirmed.

use std::hash::{BuildHasher, RandomState};
use std::path::Path;

use hawser_model::Level;
use hawser_replica::Command;
use hawser_tree::Plan;
use serde::{Deserialize, Serialize};

use super::Pass;
use super::memory::Thing;
use super::stage::Sight;
use crate::Error;
use crate::report::{Extent, Finding};

const BEHIND: &str = "this node's disk has been put back, and it has forgotten its last passes; \
    what they added stays even if the source has since deleted or closed it, so look at what only the tree has";

const VOID: &str = "this site has been put back or has lost its last changes, so earlier passes are in doubt; \
    where rights differ, only those whom both sides admit get in; look at what only the tree has, and run --compare";

#[derive(Serialize, Deserialize)]
pub(super) struct Tally {
    /// Of this memory. One that is begun anew has another.
    id: u64,
    count: u64,
    /// It was found to be [`Trust::Behind`], and no pass has brought everything over since.
    was_behind: bool,
}

/// Beside the [`Tally`], in a row of its own, which earlier releases pass over.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Witness {
    /// The memory was found to be [`Trust::Void`], and no pass has brought everything over since.
    was_void: bool,
    /// The last count that the site is known to have had.
    confirmed: u64,
    /// [`hawser_replica::Log::own_entries_returned`] when the last pass began.
    returned: u64,
}

/// How far the memory can be believed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trust {
    Sound,
    /// It lacks some passes, which the tree has. What the source has not touched since is remembered rightly.
    Behind,
    /// The site has lost passes, or has got changes of its own back from another. Any record may be wrong.
    Void,
}

impl Tally {
    pub fn trust(&self, witness: &Witness, rows: &Sight) -> Trust {
        let at_site = rows.tree().tally(self.id);
        if witness.was_void
            || at_site < witness.confirmed
            || rows.log().own_entries_returned() != witness.returned
        {
            Trust::Void
        } else if self.was_behind || at_site > self.count {
            Trust::Behind
        } else {
            Trust::Sound
        }
    }
}

impl Pass {
    /// Whether `known` is the last that was brought over of `thing`.
    pub(super) fn is_base_sure(&self, known: Option<&Thing>, thing: &Thing) -> bool {
        known.is_none_or(|known| match self.trust {
            Trust::Sound => true,
            Trust::Behind => known.inode == thing.inode && known.inode.changed.is_some(),
            Trust::Void => false,
        })
    }

    /// Call it before each change to the tree.
    pub(super) fn count_start(&self) -> Result<(), Error> {
        if !self.is_counted.get() && self.stage.view().tree().level() >= Level::TALLIES {
            self.count(self.trust)?;
            self.is_counted.set(true);
        }
        Ok(())
    }

    pub(super) fn count_end(&mut self, is_complete: bool) -> Result<(), Error> {
        let has_caught_up = is_complete && self.ledger.counts.failed == 0;
        let warning = match self.trust {
            Trust::Sound => None,
            Trust::Behind => Some(BEHIND),
            Trust::Void => Some(VOID),
        };
        if let Some(warning) = warning {
            self.note(Path::new(""), Finding::Short(Extent::Part, warning.into()));
        }
        if self.is_counted.get() || warning.is_some() {
            self.count(if has_caught_up { Trust::Sound } else { self.trust })?;
        }
        Ok(())
    }

    fn count(&self, trust: Trust) -> Result<(), Error> {
        let last = self.memory.tally()?.map(|(it, witness)| (it.id, it.count, witness.confirmed));
        let (id, count, confirmed) = last.unwrap_or_else(|| (RandomState::new().hash_one(0), 0, 0));
        let count = count.max(self.stage.view().tree().tally(id)) + 1;
        let (was_behind, was_void) = (trust == Trust::Behind, trust == Trust::Void);
        let (tally, witness) =
            (Tally { id, count, was_behind }, Witness { was_void, confirmed, returned: self.returned });
        self.memory.set_tally(&tally, &witness)?;
        let plan = Plan { tally: Some((id, count)), ..Plan::default() };
        self.stage.execute(Command::CarryOut { uid: self.above.uid, plan })?;
        self.memory.set_tally(&tally, &Witness { confirmed: count, ..witness })
    }
}
