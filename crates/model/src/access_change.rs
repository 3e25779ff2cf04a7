//! A change of who may use a file, and what it does if the file changes hands at another site meanwhile.
//!
//! Root gives Ola's private file to Kari, and she saves a secret in it. Ola, at sea, makes it 0666. Field by field
//! that would be Kari's secret with Ola's mode. So where such changes meet, they let in only those whom both admit.

use serde::{Deserialize, Serialize};

use crate::barrier::hash;
use crate::nt_acl::NT_ACL;
use crate::privileges::SET_GID;
use crate::{ACCESS_ACL, Added, AttrChange, Attrs, DEFAULT_ACL, Level};

/// The bits of a mode that give nobody but the owner anything.
const HARMLESS: u16 = 0o1700;

const RUN_BY_GROUP: u16 = 0o010;

/// Changes of attributes, of which some are to the owner, the group, the mode or an access list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessChange {
    /// The changes.
    pub changes: Vec<AttrChange>,
    /// The owner that their author saw.
    pub owner: u32,
    /// Whom their author meant to let in.
    meant: Admitted,
    /// It names a group, and [limits](Self::limit_for_new_group) what that gains. Below [`Level::BOUND_PRIVILEGES`] none does.
    #[serde(with = "Added::<7149>")]
    limits_new_group: bool,
}

/// Who may use a file, besides its owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Admitted {
    mode: u16,
    gid: u32,
    /// A hash of its access lists, if it has any.
    lists: Option<[u8; 8]>,
}

impl Admitted {
    fn by(attrs: &Attrs) -> Self {
        let lists = ([ACCESS_ACL, DEFAULT_ACL].map(|name| attrs.xattrs.get(name)), attrs.nt_acl());
        Self { mode: attrs.mode, gid: attrs.gid, lists: (lists != ([None; 2], None)).then(|| hash(&lists)) }
    }

    /// The bits of its mode that `other` may keep, if it is to let nobody else in.
    fn limit_for(self, other: Self) -> u16 {
        if self.lists != other.lists || self.gid != other.gid && self.lists.is_some() {
            HARMLESS
        } else if self.gid != other.gid {
            let shared = self.mode & self.mode >> 3 & 0o7;
            HARMLESS | shared << 3 | shared
        } else {
            HARMLESS | self.mode
        }
    }
}

impl AccessChange {
    /// For an author who has made `changes` to turn `seen` into `meant`, in a fleet at `level`.
    pub fn new(seen: &Attrs, changes: Vec<AttrChange>, meant: &Attrs, level: Level) -> Self {
        let names_group = changes.iter().any(|change| matches!(change, AttrChange::Gid(_)));
        let limits_new_group = names_group && level >= Level::BOUND_PRIVILEGES;
        Self { changes, owner: seen.uid, meant: Admitted::by(meant), limits_new_group }
    }

    /// What it comes to for a version that has `attrs`, if the user `author` made it.
    ///
    /// A file's `assumed_owner` has it only because its real one has been forgotten. The author knows better.
    pub fn changes_for(&self, attrs: &Attrs, author: u32, assumed_owner: Option<u32>) -> Vec<AttrChange> {
        let limit = |attrs: &Attrs| AttrChange::LimitMode(self.meant.limit_for(Admitted::by(attrs)));
        let mut changes = self.changes.clone();
        if changes.iter().any(|change| matches!(change, AttrChange::Uid(_))) {
            let mut given = attrs.clone();
            given.apply_all(&changes);
            changes.push(limit(&given));
        } else if attrs.uid != self.owner && assumed_owner == Some(attrs.uid) {
            changes.push(AttrChange::Uid(self.owner));
        } else if attrs.uid != self.owner && author != 0 {
            // It also goes to later versions, which the new owner may have closed further. So it only takes away.
            changes.retain(|change| !is_of_access(change));
            changes.push(limit(attrs));
        }
        changes
    }

    /// What goes with it on a file that has been [entrusted](crate::Action::Entrust): a new group gets no set-id bit that its author did not mean.
    /// The bit does nothing until the group may run the file, and a `chgrp` leaves it alone until then. So that counts too.
    pub fn limit_for_new_group(&self) -> Option<AttrChange> {
        let unmeant = [SET_GID, RUN_BY_GROUP].into_iter().find(|bit| self.meant.mode & bit == 0)?;
        self.limits_new_group.then_some(AttrChange::LimitMode(!unmeant))
    }
}

fn is_of_access(change: &AttrChange) -> bool {
    match change {
        AttrChange::Xattr { name, .. } => [ACCESS_ACL, DEFAULT_ACL, NT_ACL].contains(&&name[..]),
        AttrChange::Mtime(_) => false,
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What root's and Ola's changes to his file make of it, in either order.
    fn meeting(seen: &Attrs, roots: &Attrs, olas: &Attrs) -> [Attrs; 2] {
        [[(roots, 0), (olas, 2)], [(olas, 2), (roots, 0)]].map(|order| {
            order.into_iter().fold(seen.clone(), |mut attrs, (meant, author)| {
                let change = AccessChange::new(seen, seen.changes_to(meant), meant, Level::BOUND_PRIVILEGES);
                attrs.apply_all(&change.changes_for(&attrs, author, None));
                attrs
            })
        })
    }

    #[test]
    fn a_set_id_bit_is_limited_only_from_the_level_at_which_every_release_does_that() {
        let (seen, meant) = (Attrs::new(0o2755, 1, 20), Attrs::new(0o755, 1, 30));
        for (level, is_limited) in [(Level(5), false), (Level(6), true)] {
            let change = AccessChange::new(&seen, seen.changes_to(&meant), &meant, level);
            assert_eq!(change.limit_for_new_group().is_some(), is_limited);
            assert_eq!(crate::Privileges::of(&seen).logged_at(level).limit_for(&meant).is_some(), is_limited);
        }
    }

    #[test]
    fn a_former_owner_can_close_a_file_but_not_open_it() {
        let (seen, given) = (Attrs::new(0o640, 2, 20), Attrs::new(0o640, 1, 20));
        let mut listed = seen.clone();
        listed.xattrs.insert(ACCESS_ACL.into(), vec![1]);
        let cases = [
            (Attrs::new(0o4666, 2, 20), 0o640),
            (Attrs::new(0o600, 2, 20), 0o600),
            (Attrs::new(0o640, 2, 30), 0o600),
            (listed, 0o600),
            (seen.clone(), 0o640),
        ];
        for (olas, mode) in cases {
            assert_eq!(meeting(&seen, &given, &olas).map(|it| (it.uid, it.mode)), [(1, mode); 2], "{olas:?}");
        }
    }

    #[test]
    fn a_list_reopens_nothing_that_another_site_has_closed() {
        for (meanwhile, mode) in [(0o755, 0o775), (0o1750, 0o1770), (0o700, 0o720), (0o4777, 0o775)] {
            let mut attrs = Attrs::new(meanwhile, 1, 20);
            attrs.apply_all(&[AttrChange::ModeOfList { seen: 0o755, meant: 0o775 }]);
            assert_eq!(attrs.mode, mode, "{meanwhile:o}");
        }
    }
}
