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
mod awaited;
mod call;
mod conflict_name;
mod discard;
mod face;
mod forget;
mod header;
mod history;
mod index;
mod local;
mod object;
mod office;
mod part;
mod record;
mod resolution;
mod retention;
pub mod rules;
mod sketch;
pub mod storage;
mod tree;
mod versions;
mod view;

pub use call::{At, Call, CallError, Event, Ino, LastShown, RenameMode, Save};
pub use conflict_name::attributed_name;
pub use header::{Digest, Totals};
pub use history::{PastVersion, Remains, Standing};
pub use local::{Imported, Journal, Plan, Shipment};
pub use object::{
    Arrival, Branch, Dismissal, Doubt, Note, NoteKind, Object, OldVersion, Position, Stamp, Version,
};
pub use office::{Nomination, Office, Regime};
pub use part::Part;
pub use resolution::{Resolution, Unfit};
pub use sketch::DraftId;
pub use tree::Tree;
pub use view::{Conflict, ConflictKind, Cursor, DraftInfo, Item, Listed, Need, Page, Past, View, Want};
