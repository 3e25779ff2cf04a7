//! What lets two people's folders of one name show as one.
//!
//! **Only a folder whose owner would have the same rights without owning it merges with another owner's.** So it makes no
//! difference to anybody's access which of the two is shown as the owner. Sites do not know who is in a group, so a folder
//! carries what the kernel said of its owner. For example, Kari's `mkdir` of a 2770 folder notes that she is in its group.

use crate::attrs::STICKY;
use crate::{AttrChange, Attrs, codec};

/// The extended attribute that holds a user, and a group that the user is in. It is never shown.
pub const MEMBER_XATTR: &[u8] = b"hawser.member";

impl Attrs {
    /// The change that notes which of its owner's `groups` has all the owner's rights to this directory, if any has.
    pub fn membership(&self, groups: &[u32]) -> Option<AttrChange> {
        let group = groups.iter().find(|group| self.is_open_to_member(&[**group]))?;
        let value = Some(codec::encode(&(self.uid, *group)));
        self.is_open_to_member(groups).then(|| AttrChange::Xattr { name: MEMBER_XATTR.into(), value })
    }

    /// False if [`Self::membership`] would find nothing, whatever the groups.
    pub fn may_be_a_groups(&self) -> bool {
        self.uid != 0 && self.mode & STICKY == 0 && self.mode >> 6 & !(self.mode >> 3) & 0o7 == 0
    }

    /// Whether both grant the same rights to the same people, though their owners may be two members of a group.
    pub fn admits_the_same(&self, other: &Self) -> bool {
        self.same_access(other)
            || self.is_a_groups()
                && other.is_a_groups()
                && Self { uid: other.uid, ..self.clone() }.same_access(other)
    }

    /// These attributes as they are shown.
    pub fn without_membership(mut self) -> Self {
        if self.xattrs.contains_key(MEMBER_XATTR) {
            self.xattrs.remove(MEMBER_XATTR);
        }
        self
    }

    fn is_a_groups(&self) -> bool {
        let noted = self.xattrs.get(MEMBER_XATTR).and_then(|value| codec::decode::<(u32, u32)>(value).ok());
        noted.is_some_and(|(uid, group)| uid == self.uid && self.is_open_to_member(&[group]))
    }

    /// Whether its owner would keep every right, as a mere member of `groups`.
    fn is_open_to_member(&self, groups: &[u32]) -> bool {
        self.may_be_a_groups()
            && Self { uid: 0, ..self.clone() }.grants(self.uid, groups, self.mode >> 6 & 0o7)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn made(mode: u16, uid: u32, groups: &[u32]) -> Attrs {
        let mut attrs = Attrs::new(mode, uid, 70);
        attrs.apply_all(attrs.membership(groups).as_slice());
        attrs
    }

    #[test]
    fn owners_may_differ_only_where_owning_gives_no_right() {
        for (mode, merges) in
            [(0o2770, true), (0o775, true), (0o550, true), (0o750, false), (0o700, false), (0o1770, false)]
        {
            assert_eq!(made(mode, 1, &[1, 70]).admits_the_same(&made(mode, 2, &[70])), merges, "{mode:o}");
        }
        let karis = made(0o770, 1, &[70]);
        let given_away = Attrs { uid: 3, ..made(0o770, 2, &[70]) };
        for other in [made(0o770, 2, &[2]), made(0o775, 2, &[70]), Attrs::new(0o770, 2, 70), given_away] {
            assert!(!karis.admits_the_same(&other) && !other.admits_the_same(&karis), "{other:?}");
        }
    }
}
