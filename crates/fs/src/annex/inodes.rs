//! The annex's inode numbers.
//!
//! Invariant: a number is never given twice, and stands for the same bytes for as long as the kernel has it.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use bytes::Bytes;
use hawser_model::{Name, VersionId};
use hawser_past::Former;
use hawser_tree::Ino;

use super::UnreadFile;
use crate::{Errno, Result};

/// The tree's own stay far below these.
pub(super) const NUMBERS: std::ops::Range<u64> = 1 << 46..1 << 47;

/// Something in the annex.
pub(crate) enum Exhibit {
    /// `.hawser`.
    Top,
    /// `.hawser/past`.
    Times,
    /// `.hawser/status.txt`, for one user at one moment.
    Status { uid: u32, text: Bytes, at: hawser_model::Time },
    /// A file or directory as it was at that second.
    Former(i64, Box<Former>),
    /// `.hawser/unread`, or the folder at this path beneath it. Each user finds their own files there.
    UnreadFolder(Vec<Name>),
    /// One of those, for one user.
    UnreadFile(u32, Arc<UnreadFile>),
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Identity {
    Only,
    Status(u32, Bytes),
    Former(i64, VersionId),
    Unread(Option<u32>, Vec<Name>),
}

struct Inode {
    key: (Ino, Identity),
    exhibit: Arc<Exhibit>,
    lookups: u64,
}

pub(super) struct Inodes {
    known: HashMap<Ino, Inode>,
    numbers: HashMap<(Ino, Identity), Ino>,
    given: u64,
}

impl Default for Inodes {
    /// It begins anywhere, since a file handle can outlast the node.
    fn default() -> Self {
        let given = RandomState::new().hash_one(()) % ((NUMBERS.end - NUMBERS.start) / 2);
        Self { known: HashMap::new(), numbers: HashMap::new(), given }
    }
}

impl Inodes {
    /// Counts one lookup.
    pub fn found(&mut self, dir: Ino, exhibit: Arc<Exhibit>) -> Ino {
        let identity = match &*exhibit {
            Exhibit::Top | Exhibit::Times => Identity::Only,
            Exhibit::Status { uid, text, .. } => Identity::Status(*uid, text.clone()),
            Exhibit::Former(second, former) => Identity::Former(*second, former.version.id),
            Exhibit::UnreadFolder(path) => Identity::Unread(None, path.clone()),
            Exhibit::UnreadFile(uid, file) => Identity::Unread(Some(*uid), file.path.clone()),
        };
        let key = (dir, identity);
        let ino = *self.numbers.entry(key.clone()).or_insert_with(|| {
            self.given += 1;
            Ino(NUMBERS.start + self.given)
        });
        let lookups = self.known.get(&ino).map_or(0, |inode| inode.lookups) + 1;
        self.known.insert(ino, Inode { key, exhibit, lookups });
        ino
    }

    pub fn get(&self, ino: Ino) -> Result<Arc<Exhibit>> {
        self.known.get(&ino).map(|inode| inode.exhibit.clone()).ok_or(Errno::STALE)
    }

    pub fn forget(&mut self, ino: Ino, lookups: u64) {
        let Some(inode) = self.known.get_mut(&ino) else { return };
        inode.lookups = inode.lookups.saturating_sub(lookups);
        if inode.lookups == 0 {
            self.numbers.remove(&inode.key);
            self.known.remove(&ino);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_from_before_a_restart_is_stale() {
        let (mut before, mut after) = (Inodes::default(), Inodes::default());
        let old = before.found(Ino::ROOT, Exhibit::Top.into());
        after.found(Ino::ROOT, Exhibit::Times.into());
        assert!(NUMBERS.contains(&old.0) && after.get(old).is_err());
    }
}
