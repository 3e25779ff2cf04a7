//! What a program gains by being run from a file: the set-id bits, and Linux's capabilities.
//!
//! They are given to bytes that somebody has seen, so on one machine a write takes them away. [`crate::Action::Entrust`] does
//! that for a write at another site.

use serde::{Deserialize, Serialize};

use crate::{Added, AttrChange, Attrs, Level};

/// The extended attribute that holds a file's capabilities.
pub const CAPABILITY_XATTR: &[u8] = b"security.capability";

const SET_UID: u16 = 0o4000;
pub(crate) const SET_GID: u16 = 0o2000;
const SET_ID: u16 = SET_UID | SET_GID;

/// A file's privileges, with the user and group that they stand for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Privileges {
    set_id: u16,
    uid: u32,
    gid: u32,
    capabilities: Option<Vec<u8>>,
    /// Its set-id bits are only for that user and group. Below [`Level::BOUND_PRIVILEGES`] they stay with the file.
    #[serde(with = "Added::<7148>")]
    is_bound: bool,
}

impl Privileges {
    /// Those of a file with `attrs`.
    pub fn of(attrs: &Attrs) -> Self {
        let capabilities = attrs.xattrs.get(CAPABILITY_XATTR).cloned();
        Self { set_id: attrs.mode & SET_ID, uid: attrs.uid, gid: attrs.gid, capabilities, is_bound: false }
    }

    /// As they are logged in a fleet at `level`.
    pub fn logged_at(self, level: Level) -> Self {
        Self { is_bound: self.set_id != 0 && level >= Level::BOUND_PRIVILEGES, ..self }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.set_id == 0 && self.capabilities.is_none()
    }

    /// The changes that take all away.
    pub fn removal() -> [AttrChange; 2] {
        [AttrChange::LimitMode(!SET_ID), AttrChange::Xattr { name: CAPABILITY_XATTR.into(), value: None }]
    }

    /// The change that takes from a file with `attrs` each set-id bit of these that was meant for another user or group, if there is any.
    pub fn limit_for(&self, attrs: &Attrs) -> Option<AttrChange> {
        let of_user = if attrs.uid == self.uid { 0 } else { SET_UID };
        let of_group = if attrs.gid == self.gid { 0 } else { SET_GID };
        let misplaced = self.set_id & (of_user | of_group);
        (self.is_bound && misplaced != 0).then_some(AttrChange::LimitMode(!misplaced))
    }

    /// Takes all from `attrs`, and hands them back.
    pub fn take(attrs: &mut Attrs) -> Self {
        let taken = Self::of(attrs);
        attrs.apply_all(&Self::removal());
        taken
    }

    /// Gives back to `attrs` those of these that are also `meant`, if the file has the user and group that they were meant for.
    pub fn give_back(&self, meant: &Self, attrs: &mut Attrs) {
        if (meant.uid, meant.gid) == (attrs.uid, attrs.gid) {
            attrs.mode |= self.set_id & meant.set_id;
            if let Some(value) = self.capabilities.clone().filter(|_| self.capabilities == meant.capabilities)
            {
                attrs.xattrs.insert(CAPABILITY_XATTR.into(), value);
            }
        }
    }
}

#[test]
fn only_what_both_have_is_given_back_and_only_to_the_same_owner() {
    for (meant, mode) in [((0o6755, 1), 0o4755), ((0o2755, 1), 0o755), ((0o4755, 2), 0o755)] {
        let mut attrs = Attrs::new(0o4755, 1, 20);
        attrs.xattrs.insert(CAPABILITY_XATTR.into(), vec![1]);
        Privileges::take(&mut attrs)
            .give_back(&Privileges::of(&Attrs::new(meant.0, meant.1, 20)), &mut attrs);
        assert_eq!(attrs, Attrs::new(mode, 1, 20), "{meant:?}");
    }
}
