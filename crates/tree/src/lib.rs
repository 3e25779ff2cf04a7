//! The file tree of one site, in three layers.
//!
//! 1. [`rules`] says what an operation does to an [`Object`]. Objects are replicated: two sites that
//!    applied the same operations in the same order have equal ones.
//! 2. An object's *faces* are the versions of it that this site shows, which depends on whose bytes
//!    are here. [`View`] derives a POSIX tree with unique names from the faces.
//! 3. A local [`Call`] edits faces directly, as a draft. Sealing the draft turns the difference
//!    into operations, which go to a [`Journal`] and come back through the rules.
//!
//! All state is in [`storage`], and the work for a call or an operation does not grow with the tree.

mod abandon;
mod ascent;
mod awaited;
mod call;
mod choice;
mod companion;
mod conflict_name;
mod depth;
mod discard;
mod face;
mod forget;
mod frozen;
mod guard;
mod header;
mod history;
mod index;
mod local;
mod locked_names;
mod object;
mod office;
mod part;
mod record;
mod renamed;
mod rescue;
mod resolution;
mod retention;
pub mod rules;
mod sketch;
pub mod storage;
mod tree;
mod versions;
mod view;

pub use ascent::Ascent;
pub use call::{
    At, Basis, Call, CallError, Event, Fate, Ino, LastSaves, LastShown, Manner, NO_NODE, Overwrites, Remover,
    RenameMode, Save, UNFINISHED_XATTR, Writing,
};
pub use choice::{Forgotten, Forsaken};
pub use companion::Companion;
pub use conflict_name::attributed_name;
pub use depth::MAX_DEPTH;
pub use frozen::Frozen;
pub use header::{Digest, Totals};
pub use history::{PastVersion, Reader, Remains, Standing};
pub use local::{
    DraftInDoubt, Hindsight, Imported, Journal, LEAST_REFILL_MS, Plan, Protection, Removal, Shipment,
    Stopwatch, Witness, placeholder,
};
pub use object::{
    Arrival, Aside, Branch, Dismissal, Doubt, Note, NoteKind, Object, OldVersion, Position, Stamp, Version,
};
pub use office::{Nomination, Regime};
pub use part::Part;
pub use rescue::Rescued;
pub use resolution::{Resolution, Unfit};
pub use sketch::DraftId;
pub use tree::Tree;
pub use view::{Conflict, ConflictKind, Cursor, DraftInfo, Item, Listed, Need, Page, Past, View, Want};
