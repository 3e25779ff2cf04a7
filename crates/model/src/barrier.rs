//! The directories that keep people away from what is beneath them.
//!
//! A file of mode 0644 is private if it lies in a directory of mode 0700. So operations say which such
//! directories their author passed, and the rules see to it that nobody else takes work out from under them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{ACCESS_ACL, Attrs, Lamport, codec};

/// The most barriers of one path that are told apart.
const MAX_ON_A_PATH: usize = 16;

/// The most barriers that an operation may list.
pub const MAX_BARRIERS: usize = 1024;

/// The group's and the others' rights to list and enter.
const OPEN_TO_ALL: u16 = 0o055;

const LIST: u16 = 0o4;
const ENTER: u16 = 0o1;
const BROWSE: u16 = LIST | ENTER;

/// The group's and the others' rights to read.
const READABLE_TO_ALL: u16 = 0o044;

/// Something that keeps people from a file's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Barrier {
    /// A hash of the permissions of a directory that not everybody may list and enter. Directories that
    /// admit the same people in the same way are the same barrier.
    Directory([u8; 8]),
    /// The file's own permissions, which are taken to admit only the user who then owned it.
    Owner(u32),
    /// The permissions of a file that not everybody may read.
    File {
        /// Its owner.
        owner: u32,
        /// A hash of whom else they admit.
        readers: [u8; 8],
    },
    /// A directory's barrier that stands again after a [lapse](Lapses): a hash of it, and of when that began. Whoever knew
    /// the barrier only from before has not passed this. It is only ever in a [`Passage`], beside the barrier itself.
    Renewed([u8; 8]),
}

/// The barriers that have at some time stopped protecting what is in a directory, and when each last did.
pub type Lapses = BTreeMap<Barrier, Lamport>;

/// A set of barriers.
pub type Barriers = BTreeSet<Barrier>;

/// The barriers on both sides of an operation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Passage {
    /// Those that the author knew the thing to have been behind.
    pub left: Barriers,
    /// Those above the place where the author wants it.
    pub entered: Barriers,
}

impl Barrier {
    /// The barriers among the directories of a path, given from the root down.
    pub fn along(path: impl IntoIterator<Item = Option<Self>>) -> Barriers {
        let mut found: Vec<Self> = Vec::new();
        for barrier in path.into_iter().flatten() {
            match found.last_mut().copied() {
                _ if found.contains(&barrier) => {}
                // The innermost ones then count as one, which differs if any of them does.
                Some(last) if found.len() == MAX_ON_A_PATH => {
                    found[MAX_ON_A_PATH - 1] = Self::Directory(hash(&(last, barrier)))
                }
                _ => found.push(barrier),
            }
        }
        found.into_iter().collect()
    }

    /// Those barriers of a path, given from the root down, that keep out nobody who has passed one above them. Work does not
    /// rely on them. Under a default access list each user's folders are such barriers, since they differ in their owner.
    pub fn idle_along<'a>(path: impl IntoIterator<Item = &'a Attrs>) -> Barriers {
        let (mut telling, mut idle) = (Vec::<(Self, &Attrs)>::new(), Barriers::new());
        for (barrier, inner) in path.into_iter().filter_map(|it| Some((it.barrier()?, it))) {
            if telling.iter().any(|(other, _)| *other == barrier) {
                continue;
            } else if telling.iter().any(|(_, outer)| inner.adds_nothing_to(outer)) {
                idle.insert(barrier);
            } else if telling.len() < MAX_ON_A_PATH {
                telling.push((barrier, inner));
            }
        }
        idle
    }

    /// The barriers that are `standing`, and a [renewal](Self::Renewed) for each of them that has lapsed before.
    pub fn with_renewals(mut standing: Barriers, lapses: &Lapses) -> Barriers {
        let renewed = lapses.iter().filter(|(barrier, _)| standing.contains(barrier));
        standing.extend(Vec::from_iter(renewed.map(|lapse| Self::Renewed(hash(&lapse)))));
        standing
    }

    /// Whether it is a [renewal](Self::Renewed).
    pub fn is_renewal(&self) -> bool {
        matches!(self, Self::Renewed(_))
    }

    /// Whether it is known to admit this user. Where there is an access list, the hash does not tell.
    pub fn surely_admits(self, uid: u32, groups: &[u32]) -> bool {
        let shared = |owner| groups.iter().map(move |group| Attrs::new(0o750, owner, *group));
        match self {
            Self::Directory(_) => {
                shared(uid).chain([Attrs::new(0o700, uid, 0)]).any(|it| it.barrier() == Some(self))
            }
            Self::Renewed(_) => false,
            Self::Owner(owner) => owner == uid,
            Self::File { owner, .. } => {
                owner == uid || shared(owner).any(|it| it.file_barrier() == Some(self))
            }
        }
    }
}

/// Adds `more` to `lapses`. Of two of one barrier, the later counts.
pub fn add_lapses(lapses: &mut Lapses, more: impl IntoIterator<Item = (Barrier, Lamport)>) {
    for (barrier, at) in more {
        lapses.entry(barrier).and_modify(|known| *known = at.max(*known)).or_insert(at);
    }
}

pub(crate) fn hash(what: &impl Serialize) -> [u8; 8] {
    *blake3::hash(&codec::encode(what)).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

impl Attrs {
    /// Whether this directory's access list admits all who have passed `outer`. As in [`Self::barrier`], the owner of that counts as
    /// one of its group if the group is let in.
    fn adds_nothing_to(&self, outer: &Self) -> bool {
        let groups = outer.grants(!outer.uid, &[outer.gid], BROWSE).then_some(outer.gid);
        self.xattrs.contains_key(ACCESS_ACL)
            && [LIST, ENTER].into_iter().all(|right| self.gives_to_all_of(right, outer, ENTER))
            && (outer.uid == 0 || self.grants(outer.uid, groups.as_slice(), BROWSE))
    }

    /// Whether a directory with these attributes is a barrier, and would not be the same one with `changed`.
    pub fn loses_barrier(&self, changed: &Self) -> bool {
        self.barrier().is_some_and(|barrier| changed.barrier() != Some(barrier))
    }

    /// The barrier that a directory with these attributes is, unless it is open to all.
    pub fn barrier(&self) -> Option<Barrier> {
        let (list, nt_list) = (self.xattrs.get(ACCESS_ACL), self.nt_acl());
        let rights = self.mode & OPEN_TO_ALL;
        // The group makes no difference where it has the same rights as everybody else.
        let group = (list.is_some() || rights >> 3 != rights & 0o7).then_some(self.gid);
        // An owner counts as one of a group that is let in, or each folder of a shared project would be a barrier of its own.
        let owner = (list.is_some() || rights >> 3 != 0o5).then_some(self.uid);
        (rights != OPEN_TO_ALL || list.is_some() || nt_list.is_some())
            .then(|| Barrier::Directory(hash(&(rights, owner, group, list, nt_list))))
    }

    /// The barrier that a file with these attributes is, unless everybody may read it.
    pub fn file_barrier(&self) -> Option<Barrier> {
        let (list, nt_list) = (self.xattrs.get(ACCESS_ACL), self.nt_acl());
        let rights = self.mode & READABLE_TO_ALL;
        let group = (list.is_some() || rights >> 3 != rights & 0o7).then_some(self.gid);
        (rights != READABLE_TO_ALL || list.is_some() || nt_list.is_some())
            .then(|| Barrier::File { owner: self.uid, readers: hash(&(rights, group, list, nt_list)) })
    }
}

impl Passage {
    /// Whether the author passed or knew of all of `barriers`.
    pub fn covers(&self, barriers: &Barriers) -> bool {
        barriers.iter().all(|barrier| self.left.contains(barrier) || self.entered.contains(barrier))
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.left.len() <= MAX_BARRIERS && self.entered.len() <= 2 * MAX_ON_A_PATH
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn barrier(mode: u16, uid: u32, gid: u32) -> Option<Barrier> {
        Attrs::new(mode, uid, gid).barrier()
    }

    #[test]
    fn a_barrier_changes_only_with_whom_it_admits() {
        assert_eq!((barrier(0o755, 1, 1), barrier(0o3777, 1, 1)), (None, None));
        assert_eq!(barrier(0o700, 1, 1), barrier(0o500, 1, 2));
        assert_eq!(barrier(0o750, 1, 1), barrier(0o2770, 2, 1));
        let distinct = [(0o700, 1, 1), (0o700, 2, 1), (0o750, 1, 1), (0o750, 1, 2), (0o711, 1, 1)];
        assert_eq!(Barrier::along(distinct.map(|(mode, uid, gid)| barrier(mode, uid, gid))).len(), 5);
    }

    #[test]
    fn a_folder_is_idle_only_if_its_list_admits_all_who_can_reach_it() {
        let folder = |uid, rules: &str| {
            let list = crate::Acl::from_text(&format!("user::rwx,mask::rwx,other::---,{rules}")).unwrap();
            let mut attrs = Attrs::new(0o2770, uid, 70);
            attrs.xattrs.insert(ACCESS_ACL.into(), list.encode());
            attrs
        };
        let is_idle = |outer, inner| !Barrier::idle_along([&folder(1, outer), &folder(2, inner)]).is_empty();
        let (team, wider) = ("group::rwx,group:71:rwx", "group::rwx,group:71:rwx,user:3:r-x");
        assert!(is_idle(team, team) && is_idle(team, wider) && !is_idle(wider, team));
        assert!(!is_idle(team, "group::rwx,group:71:rwx,user:3:---"));
        assert!(!is_idle("group::---,user:2:rwx", "group::---,user:2:rwx"));
    }

    #[test]
    fn a_long_path_has_few_barriers_and_each_still_counts() {
        let path = |last| (0..100).chain([last]).map(|uid| barrier(0o700, uid, 0));
        assert_eq!(Barrier::along(path(100)).len(), MAX_ON_A_PATH);
        assert_ne!(Barrier::along(path(100)), Barrier::along(path(101)));
    }
}
