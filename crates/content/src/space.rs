//! Who may use the last of the disk.
//!
//! As it fills, other sites' work stops first, so that people here can go on saving. Then saves
//! stop, leaving a reserve for the site log, the metadata and compaction: for all that reading and
//! deleting need.

use std::fs::File;
use std::io;

use serde::{Deserialize, Serialize};

const MIB: u64 = 1 << 20;

/// Why bytes are being written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// Somebody at this site saved them.
    Save,
    /// Another site saved them.
    Incoming,
    /// They replace a copy that is damaged or missing, and a read may be waiting.
    Repair,
    /// They are in the site log, which cannot go on until they are stored. They may use the ballast.
    Logged,
    /// They make a file of writes that were taken while there was room. That costs a little more than the writes'
    /// own bytes, for lists and for the chunks around them, so it may use a sixteenth of the reserve.
    Accepted,
    /// Their node is stopping, and they would be lost. They may use the ballast, less the site log's part.
    Last,
    /// They are writes for which room was [set aside](crate::Store::set_aside). Beyond that they count as [`Self::Accepted`].
    /// It is never sent: each node decides whether another's save has a grant.
    Granted,
}

/// The state of the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    /// Its size, less the reserve.
    pub total_bytes: u64,
    /// What saves may still use.
    pub free_bytes: u64,
    /// What other sites' work may still use.
    pub incoming_bytes: u64,
    /// What the file system has left, the reserve included.
    pub available_bytes: u64,
    /// The size of the reserve.
    pub reserve_bytes: u64,
    /// The part of `free_bytes` that other sites' work leaves alone, when there is that much.
    pub headroom_bytes: u64,
    /// What is missing from the reserve, and must be freed before saves get any.
    pub deficit_bytes: u64,
}

impl Space {
    /// Measures the file system that `dir` is on, where the node's files hold `held` bytes of the reserve.
    pub(crate) fn measure(dir: &File, held: u64, reserve: Option<u64>) -> io::Result<Self> {
        let disk = rustix::fs::fstatvfs(dir)?;
        Ok(Self::divide(disk.f_blocks * disk.f_frsize, disk.f_bavail * disk.f_frsize, held, reserve))
    }

    fn divide(total: u64, available_bytes: u64, held: u64, reserve: Option<u64>) -> Self {
        let reserve_bytes = reserve.unwrap_or((total / 16).clamp(32 * MIB, 2048 * MIB));
        let headroom_bytes = (total / 10).min(4096 * MIB);
        let free_bytes = (available_bytes + held).saturating_sub(reserve_bytes).min(available_bytes);
        Self {
            total_bytes: total.saturating_sub(reserve_bytes),
            free_bytes,
            incoming_bytes: free_bytes.saturating_sub(headroom_bytes),
            available_bytes,
            reserve_bytes,
            headroom_bytes,
            deficit_bytes: reserve_bytes.saturating_sub(available_bytes + held),
        }
    }

    /// What may still be written for `purpose`.
    pub fn room(&self, purpose: Purpose) -> u64 {
        match purpose {
            Purpose::Incoming => self.incoming_bytes,
            Purpose::Logged => u64::MAX,
            Purpose::Save => self.free_bytes,
            Purpose::Accepted | Purpose::Granted => {
                let overdraft = (self.reserve_bytes / 16).saturating_sub(self.deficit_bytes);
                (self.free_bytes + overdraft).min(self.available_bytes)
            }
            Purpose::Last => self.available_bytes / 2,
            Purpose::Repair => {
                self.free_bytes.max(self.available_bytes.saturating_sub(self.reserve_bytes / 8 * 3))
            }
        }
    }

    /// Compacting a pack needs room for a copy of it, which must fit well inside the reserve.
    pub(crate) fn pack_bytes(&self) -> u32 {
        (self.reserve_bytes / 16).clamp(MIB, 64 * MIB) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn incoming_work_stops_first_then_saves_then_repairs() {
        let open = |available: u64| {
            let space = Space::divide(1024 * MIB, available * MIB, 0, None);
            [Purpose::Incoming, Purpose::Save, Purpose::Repair].map(|purpose| space.room(purpose) > 0)
        };
        assert_eq!(open(200), [true, true, true]);
        assert_eq!(open(100), [false, true, true]);
        assert_eq!(open(60), [false, false, true]);
        assert_eq!(open(20), [false, false, false]);
    }
}
