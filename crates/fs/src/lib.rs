//! POSIX on top of a site.
//!
//! [`FileSystem`] answers calls by inode number and can be used without mounting it. [`mount`] puts
//! it behind FUSE. `docs/semantics.md` says what programs can rely on.
//!
//! The namespace lives in the site, and this crate keeps only what belongs to programs on this node:
//! their handles, the writes that they have not saved yet, and which versions they have seen.

mod appends;
mod attributes;
mod autosave;
mod change_times;
mod database;
mod dead_files;
mod deputies;
mod duplicates;
mod editors;
mod editors_file;
mod error;
mod file;
mod file_system;
mod fuse;
mod gate;
mod handles;
mod inquiry;
mod links;
mod listing;
mod locate;
mod lock_files;
mod locks;
mod lost_locks;
mod mappings;
mod nameless;
mod names;
mod open_files;
mod opening_up;
mod overlaps;
mod pages;
mod process;
mod progress;
mod recent;
mod recovery;
mod refusals;
mod removals;
mod respelling;
mod running;
mod samba;
mod save;
mod stage;
mod stand_ins;
mod strays;
mod system_call;
mod truncation;
mod twins;
mod writers;

pub use attributes::{Metadata, STATE_XATTR, SetMetadata};
pub use autosave::WritesPaused;
pub use deputies::{AskForReaders, WhoHasRead};
pub use error::{Errno, Result};
pub use file_system::{Caller, FileSystem};
pub use fuse::{EarlyMount, Mount, MountError, MountOptions, mount};
pub use gate::{Gate, keep_gate};
pub use handles::{Access, HandleId, Opened, Seek};
pub use hawser_tree::UNFINISHED_XATTR;
pub use listing::{DirItem, Listing};
pub use locate::{Located, locate, overlaps};
pub use locks::LockRequest;
pub use opening_up::AskNeighbours;
pub use stage::Edit;
