//! Modes, owners and extended attributes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::bulky::Bulky;
use crate::nt_acl::{NT_ACL, without_time};
use crate::{
    ACCESS_ACL, DEFAULT_ACL, Level, ModeChange, Time, ValueChange, XattrChange, codec, holds_values,
    xattr_change,
};

/// The longest name of an extended attribute.
pub const MAX_XATTR_NAME_BYTES: usize = 255;
/// The longest value of an extended attribute.
pub const MAX_XATTR_VALUE_BYTES: usize = 65_536;

pub(crate) const STICKY: u16 = 0o1000;

/// The attributes that a version hands on to the next. Its modification time is not among them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attrs {
    /// Permission bits, at most `0o7777`.
    pub mode: u16,
    /// The owner.
    pub uid: u32,
    /// The group.
    pub gid: u32,
    /// Extended attributes, by name.
    pub xattrs: Bulky<BTreeMap<Vec<u8>, Vec<u8>>>,
}

/// A change to one field, so that changes to different fields never compete.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttrChange {
    /// New permission bits.
    Mode(u16),
    /// A new owner.
    Uid(u32),
    /// A new group.
    Gid(u32),
    /// A new modification time, for the version that the author saw.
    Mtime(Time),
    /// Sets or removes an extended attribute.
    Xattr {
        /// Its name.
        name: Vec<u8>,
        /// Its value, or `None` to remove it.
        value: Option<Vec<u8>>,
    },
    /// Clears the permission bits that are not among these.
    LimitMode(u16),
    /// New permission bits that come with an access list. Their author has had to repeat those that they did not mean
    /// to change, so what another site has closed meanwhile stays closed. It is written only at level 3.
    ModeOfList {
        /// The bits that the author saw.
        seen: u16,
        /// What they made of them.
        meant: u16,
    },
    /// New permission bits that merge with what another site has done to the mode and the access list.
    ModeFrom(ModeChange),
    /// Like [`Self::Value`], with a bound on the values that it keeps. It is written only at level 4.
    XattrFrom(XattrChange),
    /// Sets or removes an extended attribute, and keeps the values that other sites have given it meanwhile.
    Value(ValueChange),
}

impl Attrs {
    /// Attributes with no extended ones.
    pub fn new(mode: u16, uid: u32, gid: u32) -> Self {
        Self { mode, uid, gid, xattrs: Bulky::default() }
    }

    /// The size of the extended attributes, with their names.
    pub fn xattr_bytes(&self) -> usize {
        self.xattrs.iter().map(|(name, value)| name.len() + value.len()).sum()
    }

    /// Whether both grant the same rights to the same people, so that merging them reveals nothing.
    pub fn same_access(&self, other: &Self) -> bool {
        (self.mode, self.uid, self.gid) == (other.mode, other.uid, other.gid)
            && self.xattrs.get(ACCESS_ACL) == other.xattrs.get(ACCESS_ACL)
            && self.nt_acl() == other.nt_acl()
    }

    /// Equal for two that have the [same access](Self::same_access) and hand the same on to what is made in them.
    pub fn access_hash(&self) -> [u8; 16] {
        let lists = [ACCESS_ACL, DEFAULT_ACL].map(|name| self.xattrs.get(name));
        let access = (self.mode, self.uid, self.gid, lists, self.nt_acl());
        *blake3::hash(&codec::encode(&access)).as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    /// These attributes, cut down to let nobody in whom `earlier` kept out.
    pub fn no_wider_than(&self, earlier: &Self) -> Self {
        if (Self { mode: earlier.mode, ..self.clone() }).same_access(earlier) {
            Self { mode: self.mode & (earlier.mode | !0o077), ..self.clone() }
        } else {
            // Other owners or lists cannot be compared, so only the earlier owner is let in.
            Self { mode: earlier.mode & !0o077, ..earlier.clone() }
        }
    }

    /// Its Windows access list, without the time at which Samba stored that.
    pub fn nt_acl(&self) -> Option<(&[u8], &[u8])> {
        self.xattrs.get(NT_ACL).map(|value| without_time(value))
    }

    /// Makes `change`. A modification time is handed back, for the caller to put on its version.
    #[must_use]
    pub fn apply(&mut self, change: &AttrChange) -> Option<Time> {
        match change {
            AttrChange::Mode(mode) => self.mode = *mode,
            AttrChange::LimitMode(limit) => self.mode &= limit,
            AttrChange::ModeOfList { seen, meant } => {
                self.mode = meant & (self.mode | !seen) | self.mode & !seen & STICKY
            }
            AttrChange::ModeFrom(change) => self.mode = change.mode_for(self),
            AttrChange::Uid(uid) => self.uid = *uid,
            AttrChange::Gid(gid) => self.gid = *gid,
            AttrChange::Mtime(time) => return Some(*time),
            AttrChange::Xattr { name, value: Some(value) } => {
                drop(self.xattrs.insert(name.clone(), value.clone()))
            }
            AttrChange::Xattr { name, value: None } => drop(self.xattrs.remove(name)),
            AttrChange::XattrFrom(change) => change.apply_to(self),
            AttrChange::Value(change) => change.apply_to(self),
        }
        None
    }

    /// Makes `changes`, and hands back the last modification time among them.
    pub fn apply_all(&mut self, changes: &[AttrChange]) -> Option<Time> {
        changes.iter().filter_map(|change| self.apply(change)).last()
    }

    /// The changes that turn these attributes into `wanted`.
    pub fn changes_to(&self, wanted: &Self) -> Vec<AttrChange> {
        let mut changes = Vec::new();
        changes.extend((self.mode != wanted.mode).then_some(AttrChange::Mode(wanted.mode)));
        changes.extend((self.uid != wanted.uid).then_some(AttrChange::Uid(wanted.uid)));
        changes.extend((self.gid != wanted.gid).then_some(AttrChange::Gid(wanted.gid)));
        let added = wanted.xattrs.keys().filter(|name| !self.xattrs.contains_key(*name));
        for name in self.xattrs.keys().chain(added) {
            if self.xattrs.get(name) != wanted.xattrs.get(name) {
                changes
                    .push(AttrChange::Xattr { name: name.clone(), value: wanted.xattrs.get(name).cloned() });
            }
        }
        changes
    }

    /// What must go with [`Self::changes_to`] if those remove the access list. The list's mask is kept in the group's
    /// bits of the mode, so one that another site has widened meanwhile would become the group's own rights.
    pub fn limit_without_list(&self, wanted: &Self) -> Option<AttrChange> {
        let is_removed = self.has_list() && !wanted.has_list();
        is_removed.then_some(AttrChange::LimitMode(wanted.mode | !0o070))
    }

    /// Makes those of the [changes to](Self::changes_to) `wanted` that are of users' attributes say what they replace.
    pub fn name_replaced_values(&self, changes: &mut [AttrChange], wanted: &Self, level: Level) {
        for change in changes.iter_mut().filter(|_| level >= xattr_change::FIRST_LEVEL) {
            if let AttrChange::Xattr { name, .. } = change
                && holds_values(name)
            {
                *change = match level >= Level::SETS_OF_VALUES {
                    true => AttrChange::Value(ValueChange::new(name, self, wanted)),
                    false => AttrChange::XattrFrom(XattrChange::new(name, self, wanted)),
                };
            }
        }
        // A copy whose value takes the name is removed only once it has.
        changes.sort_by_key(|change| matches!(change, AttrChange::Value(ValueChange { value: None, .. })));
    }

    /// Whether every field is in range.
    pub fn is_valid(&self) -> bool {
        AttrChange::Mode(self.mode).is_valid()
            && self.xattrs.iter().all(|(name, value)| xattr_is_valid(name, value))
    }
}

impl AttrChange {
    /// The extended attribute that it changes, if any, and the value that it gives.
    pub fn xattr(&self) -> Option<(&[u8], Option<&[u8]>)> {
        match self {
            Self::Xattr { name, value }
            | Self::XattrFrom(XattrChange { name, value, .. })
            | Self::Value(ValueChange { name, value, .. }) => Some((name, value.as_deref())),
            _ => None,
        }
    }

    /// The same change, whatever value of an extended attribute it meets.
    pub fn regardless(&self) -> Self {
        let plain = |(name, value): (&[u8], Option<&[u8]>)| Self::Xattr {
            name: name.into(),
            value: value.map(Into::into),
        };
        self.xattr().map_or_else(|| self.clone(), plain)
    }

    /// Whether it changes the same field as `other`, and so takes its place.
    pub fn is_of_same_field(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Xattr { name, .. }, Self::Xattr { name: other, .. }) => name == other,
            // Each builds on the one before.
            (Self::ModeOfList { .. } | Self::XattrFrom(_) | Self::Value(_), _) => false,
            (Self::ModeFrom(_), _) => self == other,
            (Self::Mode(_), Self::ModeOfList { .. } | Self::ModeFrom(_)) => true,
            _ => std::mem::discriminant(self) == std::mem::discriminant(other),
        }
    }

    /// Whether the new value is in range.
    pub fn is_valid(&self) -> bool {
        match self {
            Self::Mode(mode) | Self::ModeOfList { meant: mode, .. } => *mode <= 0o7777,
            Self::ModeFrom(change) => Self::Mode(change.meant).is_valid(),
            Self::Xattr { .. } | Self::XattrFrom(_) | Self::Value(_) => {
                self.xattr().is_some_and(|(name, value)| xattr_is_valid(name, value.unwrap_or_default()))
            }
            Self::Uid(_) | Self::Gid(_) | Self::Mtime(_) | Self::LimitMode(_) => true,
        }
    }
}

/// Whether programs on Linux can use an extended attribute of this name.
pub fn is_linux_xattr(name: &[u8]) -> bool {
    [ACCESS_ACL, DEFAULT_ACL].contains(&name)
        || ["user.", "security.", "trusted."].iter().any(|space| name.starts_with(space.as_bytes()))
}

fn xattr_is_valid(name: &[u8], value: &[u8]) -> bool {
    (1..=MAX_XATTR_NAME_BYTES).contains(&name.len())
        && !name.contains(&0)
        && value.len() <= MAX_XATTR_VALUE_BYTES
}
