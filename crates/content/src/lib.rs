//! One node's store of file bytes.
//!
//! A file is a tree of *blobs*, each named by its hash: *chunks* of its bytes at the leaves, and
//! *lists* of children above them. Both are cut where their content says, so equal bytes make the
//! same tree however they were written, and an edit changes only the blobs around it. Blobs are
//! appended to *packs*, which are the truth; the index over them can always be made again.
//!
//! Two rules hold everything together:
//!
//! - **A list is stored only while all that is under it is stored.** So "do we hold this file?" is
//!   one lookup, and a transfer skips every subtree whose top it finds. A chunk that is lost counts as
//!   stored and damaged, so that it does not take the rest of its file with it.
//! - **Whatever is under a [`Pin`] stays.** Anything else stays only if the caller of
//!   [`Store::sweep`] names it.
//!
//! Every call blocks, and may be made from any thread. `docs/content.md` tells the whole story.

mod assembled;
mod assembly;
mod blob;
mod bookmark;
mod bulk;
mod crew;
mod cut;
mod damage;
mod delta;
mod disk;
mod edit;
mod error;
mod fence;
mod flush;
mod forgotten;
mod granted;
mod hint;
mod identify;
mod index;
mod inflow;
mod layout;
mod list;
mod offload;
mod packs;
mod parity;
mod piece;
mod pin;
mod proof;
mod read;
mod reclaim;
mod record;
mod recover;
mod remnants;
mod remote;
mod reserve;
mod scrub;
mod space;
mod store;
mod writer;

pub use assembly::Assembly;
pub use blob::{Blob, BlobId, Checked, MAX_BLOB_BYTES, Nameless};
pub use bulk::{Chunks, Cutter};
pub use cut::MIN_CHUNK_BYTES;
pub use delta::Delta;
pub use edit::Patch;
pub use error::{Error, Result};
pub use fence::{BucketAccess, mark_as_copy};
pub use hint::{Described, Hint};
pub use identify::identify;
pub use offload::Stay;
pub use parity::SEAL_BYTES;
pub use piece::{CheckedPiece, PackPiece};
pub use pin::Pin;
pub use proof::{Proof, Scrutiny};
pub use reclaim::{Effort, Waste};
pub use remote::{Bucket, BucketState, RemoteOptions};
pub use scrub::{ScrubPlace, Scrubbed};
pub use space::{Purpose, Space};
pub use store::{Options, Store};
pub use writer::{Saved, Writer};

/// Whether a file of a closed store will never be written again, so that a copy of the store may share it.
pub fn is_final(path: &std::path::Path) -> bool {
    path.extension().is_some_and(|extension| extension == "pack")
}

/// Whether a path within a store only takes up room, saves time, or is its node's note of where the store is, so that a copy needs none of it.
pub fn is_padding(path: &std::path::Path) -> bool {
    ["ballast", "place", bookmark::DIR, reclaim::outline::DIR].iter().any(|dir| path.starts_with(dir))
}

/// Whether a file, or a part of one, is a run of zeros that every store has without keeping it.
pub fn is_hole(content: hawser_model::Content) -> bool {
    list::zeros(content.into()).is_some()
}
