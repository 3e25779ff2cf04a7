//! Lookups of a directory by another spelling than its own.
//!
//! Invariant: the kernel keeps the directory under its true name. It has one name for each, which it changes to whatever was
//! last looked up, and which `getcwd` gives to every process.
//!
//! So a call that would follow a link is shown one, to the true name. It ends at the same inode, with its locks and watches.
//! Any other gets an [alias](super::node_ids), but for a `rename`, which must move the entry that programs stand in.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;

use fuser::{FileAttr, INodeNo};
use hawser_model::{Kind, Name};
use hawser_tree::Ino;

use super::convert::made_up;
use crate::FileSystem;
use crate::callers::inquiry::Inquiry;
use crate::callers::paths::Purpose;

/// Above the annex's numbers. No inode has these, so nothing can be changed through such a link.
const LINK_IDS: Range<u64> = 2 << 46..3 << 46;

/// How such a lookup is answered.
pub(super) enum Detour {
    /// In a sticky directory the kernel lets everybody follow only the links of that directory's `owner`.
    Link {
        target: Name,
        owner: u32,
    },
    Alias,
    /// With the directory itself, whose name must then be put right.
    None,
}

impl Detour {
    /// For `thread`, which has looked up `typed` in `parent`.
    pub async fn choose(fs: &FileSystem, thread: u32, (parent, typed): (Ino, Vec<u8>), target: Name) -> Self {
        let (shared, inquiry) = (fs.0.clone(), Inquiry::PurposeOfLookup { thread, name: typed });
        match hawser_site::blocking(move || shared.inquire(inquiry)).await {
            Some(Purpose::Follow) => {
                Self::Link { target, owner: fs.0.site.view().stat(parent).map_or(0, |it| it.attrs.uid) }
            }
            Some(Purpose::Other) => Self::Alias,
            Some(Purpose::Move) | None => Self::None,
        }
    }
}

/// The links that the kernel has, each with its target and the answers that it has not yet forgotten.
#[derive(Default)]
pub(super) struct DetourLinks {
    known: HashMap<INodeNo, (Name, u64)>,
    ids: RandomState,
}

impl DetourLinks {
    /// The kernel is about to be given this answer.
    pub fn introduce(&mut self, target: Name, owner: u32) -> FileAttr {
        let hash = self.ids.hash_one((target.as_bytes(), owner));
        let id = INodeNo(LINK_IDS.start + hash % (LINK_IDS.end - LINK_IDS.start));
        let size = target.as_bytes().len() as u64;
        self.known.entry(id).or_insert((target, 0)).1 += 1;
        FileAttr { uid: owner, size, ..made_up(id, Kind::Symlink, 0o777) }
    }

    pub fn target(&self, id: INodeNo) -> Option<Name> {
        self.known.get(&id).map(|(target, _)| target.clone())
    }

    pub fn forget(&mut self, id: INodeNo, lookups: u64) {
        match self.known.get_mut(&id) {
            Some((_, left)) if *left > lookups => *left -= lookups,
            _ => drop(self.known.remove(&id)),
        }
    }
}
