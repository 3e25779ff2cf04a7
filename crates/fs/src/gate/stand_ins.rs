//! Locks on directories that the gate holds in the kernel, [in place of other nodes' programs](crate::locks::directories).

use std::collections::HashMap;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::{fs, io};

use hawser_tree::Ino;
use parking_lot::Mutex;
use rustix::fs::{FlockOperation, Mode, OFlags, flock, fstat, makedev};

use super::Device;
use super::flock_starts::FlockStarts;
use crate::locks::directories::Permit;

#[derive(Default)]
pub(super) struct StandIns {
    held: Mutex<HashMap<Ino, StandIn>>,
    watch: Mutex<Weak<FlockStarts>>,
}

struct StandIn {
    descriptor: OwnedFd,
    /// Only root can have one.
    watch: Option<Arc<FlockStarts>>,
}

impl StandIns {
    /// Limits programs to `permit`, or else to what they hold already, and returns which.
    pub fn limit(&self, path: &Path, device: Device, dir: Ino, permit: Permit) -> io::Result<Permit> {
        let held = self.held.lock().remove(&dir);
        if permit == Permit::Exclusive {
            return Ok(permit);
        }
        let StandIn { descriptor, watch } = match held {
            Some(held) => held,
            None => StandIn { descriptor: open(path, device, dir)?, watch: None },
        };
        let stand_ins = [
            (Permit::Nothing, FlockOperation::NonBlockingLockExclusive),
            (Permit::Shared, FlockOperation::NonBlockingLockShared),
        ];
        for (left, lock) in stand_ins {
            if left >= permit && flock(&descriptor, lock).is_ok() {
                let watch = watch.or_else(|| self.watch(device));
                self.held.lock().insert(dir, StandIn { descriptor, watch });
                return Ok(left);
            }
        }
        Ok(Permit::Exclusive)
    }

    fn watch(&self, device: Device) -> Option<Arc<FlockStarts>> {
        let mut shared = self.watch.lock();
        let watch = shared.upgrade().or_else(|| FlockStarts::watch(device).ok().map(Arc::new))?;
        *shared = Arc::downgrade(&watch);
        Some(watch)
    }
}

fn open(path: &Path, (major, minor): Device, dir: Ino) -> io::Result<OwnedFd> {
    let descriptor = rustix::fs::open(path, OFlags::DIRECTORY | OFlags::NOFOLLOW, Mode::empty())?;
    let found = fstat(&descriptor)?;
    let is_meant = (found.st_dev, found.st_ino) == (makedev(major, minor), dir.0);
    if is_meant { Ok(descriptor) } else { Err(io::ErrorKind::NotFound.into()) }
}

/// What each program that waits in `flock` for `dir` needs.
pub(crate) fn awaited_locks((major, minor): Device, dir: Ino) -> Vec<Permit> {
    let inode = format!("{major:02x}:{minor:02x}:{}", dir.0);
    let awaited = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, "->", "FLOCK", _, "WRITE", _, on, ..] if on == inode => Some(Permit::Exclusive),
        [_, "->", "FLOCK", _, "READ", _, on, ..] if on == inode => Some(Permit::Shared),
        _ => None,
    };
    fs::read_to_string("/proc/locks").unwrap_or_default().lines().filter_map(awaited).collect()
}
