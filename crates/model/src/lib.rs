//! The vocabulary that all of Hawser shares: ids, names, operations and log entries.
//!
//! Everything here is plain data. A value that decodes is well formed by itself; whether it makes
//! sense against a tree is for `hawser-tree` to say.

mod access_change;
mod acl;
mod added;
mod after;
mod attrs;
mod barrier;
mod body;
pub mod bulky;
pub mod codec;
mod entry;
mod fleet;
mod founding;
mod id;
mod membership;
mod mode_change;
mod name;
mod notice;
mod nt_acl;
mod office;
mod op;
mod privileges;
mod release;
mod rule;
mod time;
mod xattr_change;
mod xattr_values;

pub use access_change::AccessChange;
pub use acl::{ACCESS_ACL, Acl, DEFAULT_ACL};
pub use added::Added;
pub use after::{After, EntryRef, MAX_PRECEDENTS, UNIT_XATTR, Unit};
pub use attrs::{AttrChange, Attrs, MAX_XATTR_NAME_BYTES, MAX_XATTR_VALUE_BYTES, is_linux_xattr};
pub use barrier::{Barrier, Barriers, Lapses, MAX_BARRIERS, Passage, add_lapses};
pub use body::{Body, Content, ContentId, Kind, MAX_SYMLINK_BYTES, Special};
pub use entry::{Entry, EntryError, MAX_OPS_PER_ENTRY, Moment, Sealed};
pub use fleet::{BadSiteName, FleetChange, FleetId, Genesis, Member, SiteKey, SiteName};
pub use founding::{Founding, SignedFounding};
pub use id::{Csn, EntryId, Lamport, NodeId, ObjectId, Origin, Seen, SiteId, VersionId};
pub use membership::MEMBER_XATTR;
pub use mode_change::ModeChange;
pub use name::{MAX_NAME_BYTES, Name, NameError, NameRules};
pub use notice::{Document, MAX_NOTICES, Notice, Notices};
pub use office::{SealedAuthority, Succession, Tenure};
pub use op::{Absence, Action, Keeper, Op, Place};
pub use privileges::{CAPABILITY_XATTR, Privileges};
pub use release::{Level, Release};
pub use rule::{
    Account, Cap, LEAST_RATE, LinkRule, LinkRules, MAX_RULE_ITEMS, MAX_RULE_PATH_BYTES, Rule, Selection,
};
pub use time::Time;
pub use xattr_change::XattrChange;
pub use xattr_values::{ValueChange, ValueId, holds_values, marked as marked_xattr, xattr_copy_name};

/// Stands for the author of a change where nothing says who that was. Linux gives this number to no user.
pub const UNKNOWN_USER: u32 = u32::MAX;
