//! The file tree of one site, in three layers.
//!
//! 1. [`hawser_rules`] says what an operation does to an [`Object`]. Objects are replicated: two sites that
//!    applied the same operations in the same order have equal ones.
//! 2. An object's *faces* are the versions of it that this site shows, which depends on whose bytes
//!    are here. [`View`] derives a POSIX tree with unique names from the faces.
//! 3. A local [`Call`] edits faces directly, as a draft. Sealing the draft turns the difference
//!    into operations, which go to a [`Journal`] and come back through the rules.
//!
//! All state is in [`storage`], and the work for a call or an operation does not grow with the tree.

mod allotment;
mod header;
mod history;
mod kept;
mod levels;
mod local;
mod office;
mod part;
mod rulings;
mod shown;
pub mod storage;
mod tree;
mod view;

pub use allotment::Allotment;
pub use hawser_rules::{
    Arrival, Ascent, Aside, Branch, Dismissal, Doubt, Note, NoteKind, Object, OldVersion, Position, Stamp,
    Version,
};
pub use header::{Digest, Totals};
pub use history::{MAX_VERSIONS, PastVersion, Reader, Remains, Standing, is_fleeting};
pub use kept::{
    ChangedKeys, ConflictFolder, ConflictList, Filer, Filing, KeptConflict, KeptConflicts, KeptRecord,
    KeptUnread, Refresh, UnreadClass, UnreadCount, UnreadInFolder,
};
pub use levels::level;
pub use local::call::{
    At, Basis, Call, CallError, Event, Fate, Ino, LastSaves, LastShown, Manner, NO_NODE, Overwrites, Remover,
    RenameMode, Save, UNFINISHED_XATTR, Writing,
};
pub use local::rearrange::Arrangement;
pub use local::regrant::Grants;
pub use local::renames::PerhapsClosed;
pub use local::rescue::Rescued;
pub use local::resolution::{Resolution, Unfit};
pub use local::sketch::DraftId;
pub use local::{
    DraftInDoubt, Hindsight, Imported, Journal, LEAST_REFILL_MS, MAX_BACKDATING_S, Plan, Protection, Removal,
    Shipment, Stopwatch, Unread, Witness, check_growth, placeholder,
};
pub use office::{Nomination, Regime};
pub use part::part_size;
pub use rulings::edition_of_rules;
pub use shown::alive::Stranded;
pub use shown::choice::{Forgotten, Forsaken};
pub use shown::companion::{Companion, LOG_MAGIC, may_be_part_of_database};
pub use shown::conflict_name::attributed_name;
pub use shown::depth::MAX_DEPTH;
pub use shown::frozen::Frozen;
pub use shown::held::{Held, Latecomers};
pub use shown::lock_name::{MAX_LOCK_BYTES, is_lock_name};
pub use shown::log_note::{LOG_OF_XATTR, LogNote, Pairing};
pub use shown::record::Admitted;
pub use tree::Tree;
pub use view::wards::{Amount, Ward, WardCount};
pub use view::{
    Conflict, ConflictId, ConflictKind, Cursor, DraftInfo, Holding, Item, Listed, Need, Page, Past, Relative,
    Target, View, Want, kinship,
};
