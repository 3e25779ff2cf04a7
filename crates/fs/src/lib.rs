//! POSIX on top of a site.
//!
//! [`FileSystem`] answers calls by inode number and can be used without mounting it. [`mount`] puts
//! it behind FUSE. `docs/semantics.md` says what programs can rely on.
//!
//! The namespace lives in the site, and this crate keeps only what belongs to programs on this node:
//! their handles, the writes that they have not saved yet, and which versions they have seen.

mod annex;
mod attributes;
mod callers;
mod crew;
mod editors;
mod error;
mod file_system;
mod fuse;
mod gate;
mod in_use;
mod locks;
mod names;
mod nfs;
mod open;
mod quotas;
mod recent;
mod samba;
mod sqlite;

pub use annex::{Errand, Steward, UnreadEntry, UnreadFile};
pub use attributes::opening_up::{AskNeighbours, ToSave};
pub use attributes::{Metadata, STATE_XATTR, SetMetadata};
pub use error::{Errno, Result};
pub use file_system::{Caller, FileSystem};
pub use fuse::locate::{
    Located, locate, mount_point_of, mount_points_in_fstab, overlaps, with_short_path, without_links,
};
pub use fuse::risks::{Risk, Unfit};
pub use fuse::{Covered, EarlyMount, Mount, MountError, MountOptions, mount};
pub use gate::{Gate, keep_gate};
pub use hawser_tree::UNFINISHED_XATTR;
pub use in_use::guard::{GUARD_XATTR, InUse, is_guarded};
pub use in_use::watch::{LOOK_EVERY, Watch, document};
pub use locks::LockRequest;
pub use locks::claims::{AskForUses, Claim, Use};
pub use names::listing::{DirItem, Listing};
pub use open::autosave::WritesPaused;
pub use open::handles::{Access, HandleId, Opened};
pub use open::reading::Seek;
pub use open::stage::Edit;
pub use samba::clients::MODULE_IS_MISSING;
pub use samba::share_modes::ShareMode;
