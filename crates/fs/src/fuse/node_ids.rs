//! The numbers by which the kernel knows inodes.
//!
//! A node id is the inode number, with two exceptions. The kernel keeps each directory under one
//! parent. When a lookup finds it under another, because another node or site has moved it, the kernel
//! moves it too if it can get two locks at once, and otherwise fails the call with `ESTALE`. Inside a
//! `rename` it never can. So such a directory gets a second id, and the kernel takes it for a new one.
//!
//! So does a directory that the kernel takes for removed: it was the target of an `rmdir` or `rename`,
//! and another node or site moved or revived it. The kernel would show it as empty for as long as it
//! kept it.
//!
//! A process may stand in the first, and the kernel answers `..` by itself. So the node has that one
//! [moved](super::cache) by a lookup of its own, which it can try again.

use std::collections::HashMap;

use fuser::INodeNo;
use hawser_tree::Ino;

/// Inode numbers count up from 1 and stay far below this. The bits above tell ids of one inode apart.
const INO_BITS: u32 = 48;

/// The id of the directory in which the node itself [looks inodes up](super::cache).
pub(super) const BY_NUMBER: INodeNo = INodeNo((1 << INO_BITS) - 1);

/// The inode that the kernel means.
pub(super) fn ino(id: INodeNo) -> Ino {
    Ino(id.0 & ((1 << INO_BITS) - 1))
}

/// A name in a directory, as the kernel knows them.
pub(super) type Place = (INodeNo, Vec<u8>);

/// Where the kernel has each directory. It holds those in the kernel's cache, and shrinks with that.
#[derive(Default)]
pub(super) struct Directories {
    ids: HashMap<Ino, Vec<Known>>,
    /// The directory that was the last answer for each name.
    named: HashMap<Place, INodeNo>,
    /// Those that were earlier answers for it, and have been found nowhere since. A call that was under way may still act on one.
    formerly_named: HashMap<Place, Vec<INodeNo>>,
    /// This node's threads that are having the kernel move a directory, with its id and the place that was found.
    pub movers: HashMap<u32, (INodeNo, Option<Place>)>,
}

struct Known {
    id: INodeNo,
    /// It may have lost the name since, but not the parent. `None` once the kernel has removed it.
    place: Option<Place>,
    /// Answers with this id that the kernel has not yet forgotten.
    lookups: u64,
    /// The kernel has it under the wrong parent, and cannot be made to move it.
    is_stranded: bool,
}

impl Directories {
    /// The id with which to tell the kernel that `dir` is at `place`.
    pub fn id_for(&mut self, dir: Ino, place: Place) -> INodeNo {
        let ids = self.ids.entry(dir).or_default();
        let named = self.named.get(&place);
        if let Some(known) = ids.iter_mut().find(|known| Some(&known.id) == named) {
            known.lookups += 1;
            return known.id;
        }
        // A new name under the same parent needs no locks.
        let beside = ids.iter().find(|known| known.place.as_ref().is_some_and(|old| old.0 == place.0));
        let mut all = (0..=u64::MAX >> INO_BITS).map(|high| INodeNo(high << INO_BITS | dir.0));
        let unused = || all.find(|id| ids.iter().all(|known| known.id != *id));
        let id = beside.map(|known| known.id).or_else(unused).unwrap_or(INodeNo(dir.0));
        match ids.iter_mut().find(|known| known.id == id) {
            Some(known) => known.lookups += 1,
            None => ids.push(Known { id, place: None, lookups: 1, is_stranded: false }),
        }
        self.put(Some(id), Some(place));
        id
    }

    /// Like [`Self::id_for`], for a lookup by `thread`.
    pub fn id_found_by(&mut self, thread: u32, dir: Ino, place: Place) -> INodeNo {
        let moving = self.movers.get(&thread).map(|(id, _)| *id).filter(|id| ino(*id) == dir);
        let Some(known) = moving.and_then(|id| self.known(id)) else { return self.id_for(dir, place) };
        known.lookups += 1;
        let id = known.id;
        self.movers.insert(thread, (id, Some(place)));
        id
    }

    /// The directories that the kernel has.
    pub fn all(&self) -> Vec<Ino> {
        self.ids.keys().copied().collect()
    }

    /// The ids of `dir`, each with the parent that the kernel has it under.
    pub fn parents(&self, dir: Ino) -> Vec<(INodeNo, Ino)> {
        let known = self.ids.get(&dir).into_iter().flatten();
        known.filter_map(|known| Some((known.id, ino(known.place.as_ref()?.0)))).collect()
    }

    pub fn strand(&mut self, id: INodeNo) {
        self.known(id).into_iter().for_each(|known| known.is_stranded = true);
    }

    pub fn is_stranded(&mut self, id: INodeNo) -> bool {
        self.known(id).is_some_and(|known| known.is_stranded)
    }

    /// The kernel is being told that no directory is at `place`.
    pub fn none_at(&mut self, place: &Place) {
        if let Some(id) = self.named.remove(place) {
            self.formerly_named.entry(place.clone()).or_default().push(id);
        }
    }

    /// The kernel has moved or removed what it had at `place`. If another thread has looked the name up meanwhile, that may
    /// have been an earlier answer than [`Self::at`] gave. So those get new ids when they are next found.
    pub fn give_up_former(&mut self, place: &Place) {
        for id in self.formerly_named.remove(place).unwrap_or_default() {
            self.put(Some(id), None);
        }
    }

    /// The directory that the kernel has at `place`. Ask when its call to move or remove that
    /// arrives: it goes on to act on this one, whatever the site finds there a moment later.
    pub fn at(&self, place: &Place) -> Option<INodeNo> {
        self.named.get(place).copied()
    }

    /// The kernel moves the directory, if it is one, to `place`, or removes it.
    pub fn put(&mut self, id: Option<INodeNo>, place: Option<Place>) {
        let Some(known) = id.and_then(|id| self.known(id)) else { return };
        known.is_stranded = false;
        let (id, left) = (known.id, std::mem::replace(&mut known.place, place.clone()));
        if let Some(left) = left {
            if self.at(&left) == Some(id) {
                self.named.remove(&left);
            } else if let Some(mut others) = self.formerly_named.remove(&left) {
                others.retain(|other| *other != id);
                self.formerly_named.extend((!others.is_empty()).then_some((left, others)));
            }
        }
        if let Some(place) = place {
            self.none_at(&place);
            self.named.insert(place, id);
        }
    }

    pub fn forget(&mut self, id: INodeNo, lookups: u64) {
        let Some(known) = self.known(id) else { return };
        known.lookups = known.lookups.saturating_sub(lookups);
        if known.lookups == 0 {
            self.put(Some(id), None);
            let mut others = self.ids.remove(&ino(id)).unwrap_or_default();
            others.retain(|known| known.id != id);
            self.ids.extend((!others.is_empty()).then_some((ino(id), others)));
        }
    }

    fn known(&mut self, id: INodeNo) -> Option<&mut Known> {
        self.ids.get_mut(&ino(id))?.iter_mut().find(|known| known.id == id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_id_changes_only_when_the_kernel_has_the_directory_under_another_parent_or_as_removed() {
        let place = |parent, name: &str| (INodeNo(parent), name.into());
        let (mut directories, dir, first) = (Directories::default(), Ino(9), INodeNo(9));
        assert_eq!(directories.id_for(dir, place(1, "a")), first);
        directories.none_at(&place(1, "a"));
        assert_eq!(directories.at(&place(1, "a")), None);
        assert_eq!(directories.id_for(dir, place(1, "b")), first);
        directories.put(directories.at(&place(1, "b")), Some(place(2, "c")));
        assert_eq!(directories.id_for(dir, place(2, "c")), first);

        let second = directories.id_for(dir, place(4, "d"));
        assert!(second != first && ino(second) == dir);
        assert_eq!(directories.id_for(dir, place(4, "d")), second);
        directories.put(Some(second), None);
        let third = directories.id_for(dir, place(4, "d"));
        assert!(third != first && third != second);

        for (id, lookups) in [(third, 1), (first, 3), (second, 1)] {
            directories.forget(id, lookups);
        }
        assert_eq!(directories.ids[&dir].len(), 1);
        directories.forget(second, 1);
        assert!(directories.ids.is_empty() && directories.named.is_empty());
        assert!(directories.formerly_named.is_empty());
    }
}
