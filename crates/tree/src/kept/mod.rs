//! What reports need of all conflicts and all lasting records, kept in a node's memory.
//!
//! Invariant: once told of every row that has changed, and refreshed, these equal a search of the whole tree. Nothing here is
//! stored, and no command does any of the work.

mod conflicts;
mod pages;
mod reads;
mod unread;
mod unread_count;

pub use conflicts::{ConflictFolder, ConflictList, KeptConflict, KeptConflicts};
pub use reads::ChangedKeys;
pub use unread::{Filer, Filing, KeptRecord, KeptUnread, UnreadClass, UnreadInFolder};
pub use unread_count::UnreadCount;

use crate::storage::Rows;

/// Something that is derived from the rows, and follows their changes.
pub trait Refresh {
    /// These rows have changed since the last step.
    fn note(&mut self, changed: &ChangedKeys);

    /// Catches up a little, and says whether it is now true of `rows`. Until then nothing is to be read of it.
    fn step(&mut self, rows: &dyn Rows) -> bool;
}
